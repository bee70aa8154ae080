//! The chain's record of its own interruptions.
//!
//! Validators that resume from a backup continue an old block after a gap in time. Their branch
//! therefore lists an outage that the original chain lacks, and two states show that they are on
//! different branches even when every block between them has been pruned.
//!
//! A block's `state_hash` ends with a *branch tag*, which names its last outage.
//! A list of outages then decides whether a single summary is on its branch.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::Hash;

use crate::BlockSummary;

/// The number of outages that a state lists.
pub const MAX_OUTAGES: usize = 64;

/// The number of evenly spaced ancestors whose times a recovery lists.
const SAMPLE_COUNT: usize = 64;
/// The maximum length of [`Outages::select_ancestor_times`].
pub const MAX_ANCESTOR_TIMES: usize = 2 * MAX_OUTAGES + SAMPLE_COUNT;

/// The smallest gap that the list records. The state hash depends on it.
pub(crate) const MIN_OUTAGE_MS: u64 = 3_000;

/// The index of the branch tag in a state hash. The bytes before it are a 224-bit hash.
const BRANCH_TAG_OFFSET: usize = 28;

/// Replaces the end of `state_hash` with the low 32 bits of the time at which its branch last resumed.
pub(crate) fn set_branch_tag(mut state_hash: Hash, resumption_time_ms: u64) -> Hash {
    state_hash.0[BRANCH_TAG_OFFSET..].copy_from_slice(&(resumption_time_ms as u32).to_le_bytes());
    state_hash
}

/// The first block after an outage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Resumption {
    pub height: u64,
    pub time_ms: u64,
}

/// The latest blocks that came 3 s or more after their parents or are the first of a recovery, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outages(pub(crate) Vec<Resumption>);

impl FromIterator<(u64, u64)> for Outages {
    /// Collects the height and time of the block after each outage, oldest first.
    fn from_iter<T: IntoIterator<Item = (u64, u64)>>(resumptions: T) -> Self {
        let mut outages = Self::default();
        (resumptions.into_iter())
            .for_each(|(height, time_ms)| outages.record_resumption(height, time_ms));
        outages
    }
}

impl Outages {
    pub(crate) fn record_resumption(&mut self, height: u64, time_ms: u64) {
        if self.0.len() == MAX_OUTAGES {
            self.0.remove(0);
        }
        self.0.push(Resumption { height, time_ms });
    }

    /// The height and `time_ms` of the first block after each listed outage, ascending.
    pub fn iter_resumptions(&self) -> impl DoubleEndedIterator<Item = (u64, u64)> {
        self.0.iter().map(|entry| (entry.height, entry.time_ms))
    }

    /// The heights and times that tell this chain from its forks. `ancestors` are consecutive, and begin
    /// with this state's block. A fork that ran during an outage is out of order with a block next to that
    /// outage. One that ran at the same time lags or leads, which the evenly spaced samples show.
    pub fn select_ancestor_times(&self, ancestors: &[BlockSummary]) -> BTreeSet<(u64, u64)> {
        let samples = (ancestors.iter()).step_by(ancestors.len().div_ceil(SAMPLE_COUNT).max(1));
        let last_blocks = (ancestors.iter())
            .filter(|block| self.0.iter().any(|entry| entry.height == block.height + 1));
        (samples.chain(last_blocks))
            .map(|block| (block.height, block.time_ms))
            .chain(self.iter_resumptions())
            .collect()
    }

    /// Whether every outage that ended at `height` or above is still listed.
    pub fn covers_height(&self, height: u64) -> bool {
        self.0.len() < MAX_OUTAGES || self.0[0].height <= height
    }

    /// The lowest height, up to `max_height`, of an outage that only one of the lists has although
    /// both cover it. Both states must be at `max_height` or above.
    pub fn find_divergence(&self, other: &Self, max_height: u64) -> Option<u64> {
        let heights = [(self, other), (other, self)]
            .map(|(own, other)| own.find_missing_outage(max_height, other));
        heights.into_iter().flatten().min()
    }

    /// Whether `other` lists an outage that this list, of the state at `height`, should have too.
    pub(crate) fn lacks_outage_of(&self, height: u64, other: &Self) -> bool {
        self.find_missing_outage(height, other).is_some()
    }

    fn find_missing_outage(&self, height: u64, other: &Self) -> Option<u64> {
        let entry = other.0.iter().find(|entry| {
            entry.height <= height && self.covers_height(entry.height) && !self.0.contains(entry)
        });
        entry.map(|entry| entry.height)
    }
}
