//! The segments that a plan has opened, and the messages that they hold.

use std::{collections::BTreeMap, sync::Arc};

use crate::{InboundQueue, MissingInput, Segment};

pub(super) struct OpenedSegments<'a> {
    queue: &'a InboundQueue,
    /// Master heights and segments, in the order in which they were opened.
    pub list: Vec<(u64, Arc<Segment>)>,
    indexes: BTreeMap<u64, u32>,
    /// The messages in the segments opened in the current step, plus one per segment.
    scanned_count: u64,
    /// The first length that `scanned_count` lacks. It matters only for opening a further segment.
    missing_length: Option<MissingInput>,
}

impl<'a> OpenedSegments<'a> {
    pub fn new(queue: &'a InboundQueue) -> Self {
        Self {
            queue,
            list: Vec::new(),
            indexes: BTreeMap::new(),
            scanned_count: 0,
            missing_length: None,
        }
    }

    pub fn start_step(&mut self) {
        (self.scanned_count, self.missing_length) = (0, None);
    }

    /// Returns the segment at `master_height` with its index in the list, or `None` if it is not
    /// open yet and `scanned_count` has reached `max_scanned_count`.
    pub fn open(
        &mut self,
        master_height: u64,
        max_scanned_count: u64,
    ) -> Result<Option<(u32, &'a Segment)>, MissingInput> {
        let known_index = self.indexes.get(&master_height).copied();
        if known_index.is_none() {
            if self.scanned_count >= max_scanned_count.max(1) {
                return Ok(None);
            }
            self.missing_length.map_or(Ok(()), Err)?;
        }
        let segment = self
            .queue
            .get(master_height)
            .ok_or(MissingInput::Segment(master_height))?;
        let index = known_index.unwrap_or_else(|| {
            let index = self.list.len() as u32;
            self.scanned_count += segment.count_messages() as u64 + 1;
            self.missing_length = (segment.slices.iter())
                .find_map(|inbound| inbound.require_length(master_height).err());
            self.indexes.insert(master_height, index);
            self.list.push((master_height, Arc::clone(segment)));
            index
        });
        Ok(Some((index, segment)))
    }
}
