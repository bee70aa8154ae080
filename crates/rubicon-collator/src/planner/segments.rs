//! The segments that a plan has opened, and the messages that they hold.

use std::{collections::BTreeMap, sync::Arc};

use crate::{InboundQueue, PlanError, Segment};

pub(super) struct OpenedSegments<'a> {
    queue: &'a InboundQueue,
    /// Master heights and segments, in the order in which they were opened.
    pub list: Vec<(u64, Arc<Segment>)>,
    indexes: BTreeMap<u64, u32>,
    /// The messages in the segments opened in the current step, plus one per segment.
    pub scanned_count: u64,
}

impl<'a> OpenedSegments<'a> {
    pub fn new(queue: &'a InboundQueue) -> Self {
        Self {
            queue,
            list: Vec::new(),
            indexes: BTreeMap::new(),
            scanned_count: 0,
        }
    }

    /// Returns the segment at `master_height` with its index in the list, or `None` if it is not
    /// open yet and `scanned_count` has reached `max_scanned_count`.
    pub fn open(
        &mut self,
        master_height: u64,
        max_scanned_count: u64,
    ) -> Result<Option<(u32, &'a Segment)>, PlanError> {
        let known_index = self.indexes.get(&master_height).copied();
        if known_index.is_none() && self.scanned_count >= max_scanned_count.max(1) {
            return Ok(None);
        }
        let segment = self
            .queue
            .get(master_height)
            .ok_or(PlanError::MissingSegment { master_height })?;
        let index = known_index.unwrap_or_else(|| {
            let index = self.list.len() as u32;
            self.scanned_count += segment.count_messages() as u64 + 1;
            self.indexes.insert(master_height, index);
            self.list.push((master_height, Arc::clone(segment)));
            index
        });
        Ok(Some((index, segment)))
    }
}
