//! When a shard's state is saved, and which blocks survive pruning. This module has no I/O.
//!
//! A *replay cost* is in bytes of account changes, which a restart reads and applies.

use rubicon_types::Header;

/// The state is saved once the blocks that only the log holds cost this much.
const MAX_LOG_COST: u64 = 4 << 20;
/// The cost of finding one block in the log.
pub(crate) const BLOCK_READ_COST: u64 = 2 << 10;
/// A smaller state takes only a few round trips to download, and little memory.
pub(crate) const LARGE_STATE_BYTES: u64 = 2 << 20;
const MESSAGE_COST: u64 = 10;
const SNAPSHOT_BYTES_PER_ACCOUNT: u64 = 25;
/// The most that snapshots write for each byte of change files; the mean is 8. A byte of changes takes
/// about six times as long to apply as one of a snapshot takes to load (`journal/decisions/state/saved-states.md`).
const SNAPSHOT_BYTES_PER_CHANGE_BYTE: u64 = 12;
/// The first snapshot of an opening state of this size takes over a second.
const MIN_EARLY_SNAPSHOT_BYTES: u64 = 64 << 20;
/// A change file costs at least this fraction of the log's budget, or [`MAX_LOG_COST`]. That bounds
/// the number of files of a shard whose blocks are small.
const CHANGE_FILES_PER_BUDGET: u64 = 256;
/// Exceeds the distance from a replica's final block to any block that it has voted for: it votes
/// only while synced (at most 8 blocks behind), and at most 4 blocks ahead.
const MAX_VOTE_LEAD_BLOCKS: u64 = 16;

/// What the block with `header` adds to a restart from the log.
pub(crate) fn estimate_block_cost(header: &Header) -> u64 {
    let message_count = u64::from(header.external_count) + u64::from(header.internal_count);
    message_count * MESSAGE_COST + BLOCK_READ_COST
}

pub(crate) fn compute_change_file_cost(file_bytes: usize, budget_bytes: u64) -> u64 {
    (file_bytes as u64).max(MAX_LOG_COST.min(budget_bytes / CHANGE_FILES_PER_BUDGET))
}

pub(crate) fn estimate_snapshot_bytes(account_count: u64) -> u64 {
    account_count * SNAPSHOT_BYTES_PER_ACCOUNT
}

/// Adds less than `max_percent` of `cost`, so that shards and processes do not all write at once.
fn add_jitter(cost: u64, max_percent: u64, random_value: u64) -> u64 {
    cost * (100 + random_value % max_percent) / 100
}

/// The cost of the unsaved blocks above which the state is saved.
pub(crate) fn compute_max_log_cost(random_value: u64) -> u64 {
    add_jitter(MAX_LOG_COST, 50, random_value)
}

/// The cost of the change files above which a snapshot is due.
pub(crate) fn compute_max_change_file_cost(account_count: u64, random_value: u64) -> u64 {
    add_jitter(
        estimate_snapshot_bytes(account_count) / SNAPSHOT_BYTES_PER_CHANGE_BYTE,
        100,
        random_value,
    )
}

/// Whether a replica that has only its opening state, which is outside the store, needs a snapshot.
/// A large one does not wait for the first change file, which all replicas would write at once under load.
pub(crate) fn is_first_snapshot_due(account_count: u64, change_file_cost: u64) -> bool {
    change_file_cost > 0 || estimate_snapshot_bytes(account_count) >= MIN_EARLY_SNAPSHOT_BYTES
}

/// The heights whose blocks must be copied out of the segments that are pruned.
pub(crate) struct KeptHeights {
    /// The last height that the snapshots and change files reach.
    pub saved_height: u64,
    /// The replica's own final height.
    pub final_height: u64,
    /// The first height that the latest snapshot download logs, or 0.
    pub download_start_height: u64,
    /// The lowest unarchived height in those segments. A block that became final after the
    /// pruning request may have been stored before it.
    pub unarchived_height: Option<u64>,
}

impl KeptHeights {
    pub fn get_first_height(&self) -> u64 {
        (self.saved_height.saturating_sub(1)).min(self.unarchived_height.unwrap_or(u64::MAX))
    }

    pub fn contains(&self, height: u64) -> bool {
        // The snapshot that is being downloaded replaces these blocks, which failed attempts logged.
        let replaced_heights =
            self.final_height + MAX_VOTE_LEAD_BLOCKS..self.download_start_height.saturating_sub(1);
        height >= self.get_first_height() && !replaced_heights.contains(&height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SYNCED: KeptHeights = KeptHeights {
        saved_height: 100,
        final_height: 110,
        download_start_height: 0,
        unarchived_height: None,
    };

    #[test]
    fn snapshot_threshold_grows_with_the_accounts() {
        assert_eq!(compute_max_change_file_cost(1_200_000, 100), 2_500_000);
        assert_eq!(compute_max_change_file_cost(2_400_000, 99), 9_950_000);
    }

    #[test]
    fn only_a_large_opening_state_gets_a_snapshot_before_its_first_change_file() {
        let results = [(1_000_000, 0), (1_000_000, 1), (16_000_000, 0)]
            .map(|(account_count, cost)| is_first_snapshot_due(account_count, cost));
        assert_eq!(results, [false, true, true]);
    }

    #[test]
    fn small_change_file_costs_a_bounded_share_of_the_budget() {
        let costs = [(100, 256 << 10), (5_000, 256 << 10), (100, 1 << 40)]
            .map(|(file_bytes, budget_bytes)| compute_change_file_cost(file_bytes, budget_bytes));
        assert_eq!(costs, [1 << 10, 5_000, 4 << 20]);
    }

    #[test]
    fn blocks_are_kept_from_the_parent_of_the_saved_state() {
        let results = [98, 99, 110, 1_000].map(|height| SYNCED.contains(height));
        assert_eq!(results, [false, true, true, true]);
    }

    #[test]
    fn unarchived_block_only_lowers_the_first_kept_height() {
        let first_heights = [40, 105].map(|height| {
            KeptHeights {
                unarchived_height: Some(height),
                ..SYNCED
            }
            .get_first_height()
        });
        assert_eq!(first_heights, [40, 99]);
    }

    #[test]
    fn download_drops_only_blocks_that_the_replica_cannot_have_voted_for() {
        let kept_heights = KeptHeights {
            download_start_height: 500,
            ..SYNCED
        };
        let results = [125, 126, 498, 499].map(|height| kept_heights.contains(height));
        assert_eq!(results, [true, false, false, true]);
    }
}
