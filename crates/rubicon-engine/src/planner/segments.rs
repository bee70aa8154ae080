//! The segments that a plan has opened, and the messages that they hold.

use std::{collections::BTreeMap, sync::Arc};

use crate::{InboundQueue, MissingInput, Segment};

pub(super) struct OpenedSegments<'a> {
    queue: &'a InboundQueue,
    /// Master heights and segments, in the order in which they were opened.
    pub list: Vec<(u64, Arc<Segment>)>,
    /// By master height: the number of the slices in the segments that precede it in `list`.
    first_slice_numbers: BTreeMap<u64, u32>,
    slice_count: u32,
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
            first_slice_numbers: BTreeMap::new(),
            slice_count: 0,
            scanned_count: 0,
            missing_length: None,
        }
    }

    pub fn start_step(&mut self) {
        (self.scanned_count, self.missing_length) = (0, None);
    }

    /// Returns the segment at `master_height` with the number of its first slice, or `None` if it is not
    /// open yet and `scanned_count` has reached `max_scanned_count`.
    pub fn open(
        &mut self,
        master_height: u64,
        max_scanned_count: u64,
    ) -> Result<Option<(u32, &'a Segment)>, MissingInput> {
        let known_number = self.first_slice_numbers.get(&master_height).copied();
        if known_number.is_none() {
            if self.scanned_count >= max_scanned_count.max(1) {
                return Ok(None);
            }
            self.missing_length.map_or(Ok(()), Err)?;
        }
        let segment = self
            .queue
            .get(master_height)
            .ok_or(MissingInput::Segment(master_height))?;
        let number = known_number.unwrap_or_else(|| {
            let number = self.slice_count;
            self.slice_count += segment.slices.len() as u32;
            self.scanned_count += segment.count_messages() as u64 + 1;
            self.missing_length = (segment.slices.iter())
                .find_map(|inbound| inbound.require_length(master_height).err());
            self.first_slice_numbers.insert(master_height, number);
            self.list.push((master_height, Arc::clone(segment)));
            number
        });
        Ok(Some((number, segment)))
    }
}
