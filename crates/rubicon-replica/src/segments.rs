//! Segments of which only some slices are in memory.
//!
//! One master block can release millions of messages to a shard, while a block reads one or two of
//! its slices. Headers do not hold slice lengths, so those are learned by loading the slices.

use std::collections::BTreeSet;

use rubicon_engine::{InboundSlice, Segment, SliceContent};
use rubicon_master::FinalMasterBlock;
use rubicon_types::{Header, ShardId};

/// One load of a [`Selection::limit`] brings about this many messages, or one slice.
const MAX_LOAD_MESSAGES: usize = 1 << 17;

/// The slices of a segment to load.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Selection {
    All,
    /// By index in the segment.
    Only(BTreeSet<usize>),
}

impl Selection {
    /// Loads only the list of slices.
    pub const NONE: Self = Self::Only(BTreeSet::new());

    /// Selects as many of the first `indexes` of `segment` as one load should hold in memory.
    pub fn limit(segment: &Segment, indexes: impl Iterator<Item = usize>) -> Self {
        let count = MAX_LOAD_MESSAGES / estimate_slice_length(segment).max(1);
        Self::Only(indexes.take(count.max(1)).collect())
    }

    pub fn contains(&self, index: usize) -> bool {
        match self {
            Self::All => true,
            Self::Only(indexes) => indexes.contains(&index),
        }
    }
}

/// The longest known slice's length, or `usize::MAX` if none is known.
pub(crate) fn estimate_slice_length(segment: &Segment) -> usize {
    let lengths = segment.slices.iter().filter_map(InboundSlice::get_length);
    lengths.max().unwrap_or(usize::MAX)
}

/// The indexes of the slices whose length is unknown.
pub(crate) fn list_uncounted(segment: &Segment) -> impl Iterator<Item = usize> {
    (0..segment.slices.len()).filter(|&index| segment.slices[index].get_length().is_none())
}

/// The headers of the blocks whose slices `master_block` releases to `destination`, in key order.
pub(crate) fn list_sources(
    master_block: &FinalMasterBlock,
    destination: ShardId,
) -> impl Iterator<Item = &Header> {
    (master_block.block.headers.iter())
        .map(|certified| &certified.header)
        .filter(move |header| header.destinations.contains(destination))
}

/// Completes `loaded` with whatever `known`, an earlier copy of the same segment, has of other slices.
pub(crate) fn merge_segment(loaded: &mut Segment, known: &Segment) {
    for (inbound, known) in loaded.slices.iter_mut().zip(&known.slices) {
        if inbound.content == SliceContent::Unknown {
            inbound.content = known.content.clone();
        }
    }
}
