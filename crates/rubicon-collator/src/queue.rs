//! The in-memory part of a shard's inbound queue.

use std::{collections::BTreeMap, sync::Arc};

use rubicon_types::{QueueKey, ShardId, Slice};

/// One source block's messages to this shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InboundSlice {
    /// The shard of the source block.
    pub source_shard: ShardId,
    /// The height of the source block.
    pub source_height: u64,
    /// The messages.
    pub slice: Slice,
}

impl InboundSlice {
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
    /// The number of messages.
    pub fn count_messages(&self) -> usize {
        self.slices.iter().map(|inbound| inbound.slice.len()).sum()
    }

    /// The size of the slices' encodings.
    pub fn count_bytes(&self) -> usize {
        self.slices
            .iter()
            .map(|inbound| inbound.slice.as_bytes().len())
            .sum()
    }

    /// The slices with messages at or above `key`: each with its index in the segment and the
    /// index of the first such message.
    pub(crate) fn iterate_from(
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
                (index, inbound, start.min(inbound.slice.len()))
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
