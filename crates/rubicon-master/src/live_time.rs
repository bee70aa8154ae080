//! Live time: master chain time without the periods in which the master chain itself stood still.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::TICK_MS;

/// A healthy master chain has a block in every tick, so a longer gap between blocks is a stall.
pub(crate) const MAX_LIVE_GAP_MS: u64 = 1000;

/// What a stall adds. It is not zero, so that timeouts still expire on a persistently slow chain.
const STALL_INCREMENT_MS: u64 = TICK_MS / 2;

/// The minimum live time between checkpoints, and so the resolution of an age.
const CHECKPOINT_INTERVAL_MS: u64 = TICK_MS / 4;

/// The largest age that [`LiveClock::is_older_than`] can judge.
pub(crate) const MAX_AGE_MS: u64 = 3600;

/// Counts live time, and remembers when recent master heights were reached.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LiveClock {
    now_ms: u64,
    /// (live time, master height), ascending. At most the first is older than [`MAX_AGE_MS`].
    checkpoints: Vec<(u64, u64)>,
}

impl LiveClock {
    /// The live time since genesis.
    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    /// Whether a block above `master_height` has existed for at least `age_ms` of live time.
    /// `age_ms` is at most 3,600.
    pub fn is_older_than(&self, master_height: u64, age_ms: u64) -> bool {
        self.checkpoints
            .iter()
            .any(|&(time_ms, height)| height > master_height && self.now_ms - time_ms >= age_ms)
    }

    /// The live time since the block at `master_height`, up to [`MAX_AGE_MS`]. It can be too high by
    /// under [`CHECKPOINT_INTERVAL_MS`].
    pub(crate) fn get_age_ms(&self, master_height: u64) -> u64 {
        let checkpoint = (self.checkpoints.iter()).rfind(|&&(_, height)| height <= master_height);
        checkpoint.map_or(MAX_AGE_MS, |(time_ms, _)| {
            (self.now_ms - time_ms).min(MAX_AGE_MS)
        })
    }

    /// Accounts for the block at `height`, whose time is `gap_ms` after its parent's.
    pub(crate) fn advance(&mut self, height: u64, gap_ms: u64) {
        self.now_ms += if gap_ms <= MAX_LIVE_GAP_MS {
            gap_ms
        } else {
            STALL_INCREMENT_MS
        };
        let is_recent = |&(time_ms, _): &(u64, u64)| self.now_ms - time_ms < CHECKPOINT_INTERVAL_MS;
        if !self.checkpoints.last().is_some_and(is_recent) {
            self.checkpoints.push((self.now_ms, height));
        }
        let old_count = self
            .checkpoints
            .partition_point(|&(time_ms, _)| self.now_ms - time_ms >= MAX_AGE_MS);
        self.checkpoints.drain(..old_count.saturating_sub(1));
    }
}
