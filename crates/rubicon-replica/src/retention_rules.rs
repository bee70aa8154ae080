//! When a snapshot is due, and which blocks survive pruning. This module has no I/O.

/// A snapshot is due when a restart would apply this many messages per account, plus up to half as
/// many again so that shards and processes do not all write at once.
const REPLAY_MESSAGES_PER_ACCOUNT: u64 = 6;
const MIN_REPLAY_COST: u64 = 200_000;
/// Exceeds the distance from a replica's final block to any block that it has voted for: it votes
/// only while synced (at most 8 blocks behind), and at most 4 blocks ahead.
const MAX_VOTE_LEAD_BLOCKS: u64 = 16;

/// The number of logged messages above which a snapshot is due.
pub(crate) fn compute_max_replay_cost(account_count: u64, random_value: u64) -> u64 {
    let percent = 100 + random_value % 50;
    MIN_REPLAY_COST.max(account_count * REPLAY_MESSAGES_PER_ACCOUNT) * percent / 100
}

/// The heights whose blocks must be copied out of the segments that are pruned.
pub(crate) struct KeptHeights {
    pub snapshot_height: u64,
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
        (self.snapshot_height.saturating_sub(1)).min(self.unarchived_height.unwrap_or(u64::MAX))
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
        snapshot_height: 100,
        final_height: 110,
        download_start_height: 0,
        unarchived_height: None,
    };

    #[test]
    fn snapshot_threshold_has_a_minimum_and_grows_with_the_accounts() {
        assert_eq!(compute_max_replay_cost(0, 0), 200_000);
        assert_eq!(compute_max_replay_cost(1_000_000, 50), 6_000_000);
        assert_eq!(compute_max_replay_cost(1_000_000, 49), 8_940_000);
    }

    #[test]
    fn blocks_are_kept_from_the_parent_of_the_snapshot() {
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
