//! The in-memory part of a shard's inbound queue.

use std::{collections::BTreeMap, sync::Arc};

use rubicon_types::{Address, QueueKey, ShardId, Slice};

use crate::MissingInput;

/// What is in memory of a slice. A plan is the same whichever it is, or fails for lack of more.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SliceContent {
    /// Nothing.
    Unknown,
    /// The number of messages.
    Length(usize),
    /// Their number, and enough of their destinations for a range to pass the slice.
    Summary {
        /// The number of messages.
        length: usize,
        /// The distinct first 8 bytes of the destinations, as big-endian integers, ascending.
        prefixes: Arc<[u64]>,
    },
    /// The messages.
    Messages(Slice),
}

fn get_prefix(address: &[u8; 32]) -> u64 {
    u64::from_be_bytes(address.as_chunks().0[0])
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
            SliceContent::Length(length) | SliceContent::Summary { length, .. } => Some(*length),
            SliceContent::Messages(slice) => Some(slice.len()),
        }
    }

    /// Frees the messages, and keeps their [summary](SliceContent::Summary).
    pub fn drop_messages(&mut self) {
        let Some(slice) = self.get_slice() else {
            return;
        };
        let mut prefixes =
            Vec::from_iter((0..slice.len()).map(|index| get_prefix(slice.get_destination(index))));
        prefixes.dedup();
        self.content = SliceContent::Summary {
            length: slice.len(),
            prefixes: prefixes.into(),
        };
    }

    /// False if the slice has no message for any of `accounts`, and `None` if neither
    /// its messages nor their summary is in memory.
    pub fn may_contain(&self, accounts: &[Address]) -> Option<bool> {
        match &self.content {
            SliceContent::Unknown | SliceContent::Length(_) => None,
            SliceContent::Summary { prefixes, .. } => Some(
                (accounts.iter())
                    .any(|account| prefixes.binary_search(&get_prefix(&account.0)).is_ok()),
            ),
            SliceContent::Messages(slice) => {
                Some((accounts.iter()).any(|account| !slice.find_run(account).is_empty()))
            }
        }
    }

    /// The size of the summary, if that is what is in memory.
    pub fn count_summary_bytes(&self) -> usize {
        match &self.content {
            SliceContent::Summary { prefixes, .. } => size_of_val::<[u64]>(prefixes),
            _ => 0,
        }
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
