//! The chain's record of its own interruptions.
//!
//! Validators that resume from a backup continue an old block after a gap in time. Their branch
//! therefore lists an outage that the original chain lacks, and two states show that they are on
//! different branches even when every block between them has been pruned.

use borsh::{BorshDeserialize, BorshSerialize};

/// The number of outages that a state lists.
pub const MAX_OUTAGES: usize = 64;

/// The smallest gap that the list records. The state hash depends on it.
pub(crate) const MIN_OUTAGE_MS: u64 = 3_000;

/// The first block after an outage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Resumption {
    pub height: u64,
    pub time_ms: u64,
}

/// The latest blocks that came 3 s or more after their parents, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outages(pub(crate) Vec<Resumption>);

impl Outages {
    pub(crate) fn record_resumption(&mut self, height: u64, time_ms: u64) {
        if self.0.len() == MAX_OUTAGES {
            self.0.remove(0);
        }
        self.0.push(Resumption { height, time_ms });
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
