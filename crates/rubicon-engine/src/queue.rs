//! The in-memory part of a shard's inbound queue.

use std::{collections::BTreeMap, sync::Arc};

use rubicon_types::{QueueKey, ShardId, Slice};

use crate::MissingInput;

/// What is in memory of a slice. A plan is the same whichever it is, or fails for lack of more.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SliceContent {
    /// Nothing.
    Unknown,
    /// The number of messages.
    Length(usize),
    /// The messages.
    Messages(Slice),
}

/// One source block's messages to this shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InboundSlice {
    /// The shard of the source block.
    pub source_shard: ShardId,
    /// The height of the source block.
    pub source_height: u64,
    /// The messages, if they are in memory.
    pub content: SliceContent,
}

impl InboundSlice {
    /// Creates an entry whose messages are in memory.
    pub fn new(source_shard: ShardId, source_height: u64, slice: Slice) -> Self {
        Self {
            source_shard,
            source_height,
            content: SliceContent::Messages(slice),
        }
    }

    /// The messages, if they are in memory.
    #[inline]
    pub fn get_slice(&self) -> Option<&Slice> {
        match &self.content {
            SliceContent::Messages(slice) => Some(slice),
            _ => None,
        }
    }

    /// The number of messages, if it is known.
    pub fn get_length(&self) -> Option<usize> {
        match &self.content {
            SliceContent::Unknown => None,
            SliceContent::Length(length) => Some(*length),
            SliceContent::Messages(slice) => Some(slice.len()),
        }
    }

    /// Frees the messages, and keeps their number.
    pub fn drop_messages(&mut self) {
        self.content = self
            .get_length()
            .map_or(SliceContent::Unknown, SliceContent::Length);
    }

    pub(crate) fn require_slice(&self, master_height: u64) -> Result<&Slice, MissingInput> {
        self.get_slice()
            .ok_or(MissingInput::Slice(self.get_key(master_height, 0)))
    }

    pub(crate) fn require_length(&self, master_height: u64) -> Result<usize, MissingInput> {
        self.get_length()
            .ok_or(MissingInput::SliceLength(self.get_key(master_height, 0)))
    }

    /// The key of the message at `index`, given the `master_height` of the slice's segment.
    #[inline]
    pub fn get_key(&self, master_height: u64, index: usize) -> QueueKey {
        QueueKey {
            master_height,
            source_shard: self.source_shard,
            source_height: self.source_height,
            index_in_slice: index as u32,
        }
    }
}

/// The slices that one master block appends to the queue.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Segment {
    /// The slices in ascending (`source_shard`, `source_height`) order. May be empty.
    pub slices: Vec<InboundSlice>,
}

impl Segment {
    /// The number of messages in the slices whose length is known.
    pub fn count_messages(&self) -> usize {
        self.slices
            .iter()
            .filter_map(InboundSlice::get_length)
            .sum()
    }

    /// The size of the encodings of the slices that are in memory.
    pub fn count_bytes(&self) -> usize {
        self.slices
            .iter()
            .filter_map(|inbound| Some(inbound.get_slice()?.as_bytes().len()))
            .sum()
    }

    /// The slices with messages at or above `key`: each with its index in the segment and the
    /// index of the first such message.
    pub fn iterate_from(
        &self,
        key: QueueKey,
    ) -> impl Iterator<Item = (usize, &InboundSlice, usize)> {
        let source = (key.source_shard, key.source_height);
        let get_source = |inbound: &InboundSlice| (inbound.source_shard, inbound.source_height);
        let first = self
            .slices
            .partition_point(|inbound| get_source(inbound) < source);
        self.slices
            .iter()
            .enumerate()
            .skip(first)
            .map(move |(index, inbound)| {
                let start = if get_source(inbound) == source {
                    key.index_in_slice as usize
                } else {
                    0
                };
                (
                    index,
                    inbound,
                    start.min(inbound.get_length().unwrap_or(usize::MAX)),
                )
            })
    }
}

/// Segments by master height. It is only a cache: a plan is the same whatever else it holds.
/// Cloning takes constant time.
#[derive(Clone, Debug, Default)]
pub struct InboundQueue(Arc<BTreeMap<u64, Arc<Segment>>>);

impl InboundQueue {
    /// An empty queue.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets the segment at `master_height`.
    pub fn insert(&mut self, master_height: u64, segment: Arc<Segment>) {
        let sources = segment
            .slices
            .iter()
            .map(|inbound| (inbound.source_shard, inbound.source_height));
        assert!(
            sources.is_sorted_by(|left, right| left < right),
            "the slices at master height {master_height} are not in key order"
        );
        Arc::make_mut(&mut self.0).insert(master_height, segment);
    }

    /// The segment at `master_height`, if it is present.
    pub fn get(&self, master_height: u64) -> Option<&Arc<Segment>> {
        self.0.get(&master_height)
    }

    /// Removes and returns the segment at `master_height`.
    pub fn remove(&mut self, master_height: u64) -> Option<Arc<Segment>> {
        Arc::make_mut(&mut self.0).remove(&master_height)
    }

    /// Keeps only the segments whose master height satisfies `should_keep`.
    pub fn retain(&mut self, mut should_keep: impl FnMut(u64) -> bool) {
        Arc::make_mut(&mut self.0).retain(|&master_height, _| should_keep(master_height));
    }

    /// The segments in ascending master height.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (u64, &Arc<Segment>)> {
        self.0
            .iter()
            .map(|(&master_height, segment)| (master_height, segment))
    }
}
