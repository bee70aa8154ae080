//! Which log segments the archive still needs, and what a filling disk does. This module has no I/O.

use std::collections::VecDeque;

use super::coverage::Floor;

/// The state of one process at one moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Observation {
    /// The log's last segment, read before `master_height`.
    pub current_segment: u64,
    pub master_height: u64,
    /// The master height up to which the archivers have acknowledged every local shard.
    pub archived_height: u64,
    /// The oldest segment with a part of an unacknowledged shard block.
    pub first_block_segment: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct DiskUsage {
    /// The size of the segments that the archive needs.
    pub unarchived_bytes: u64,
    pub budget_bytes: u64,
    pub free_bytes: u64,
}

#[derive(Default)]
pub(super) struct RetentionPolicy {
    /// Pairs of a master height and a segment at or after which every higher master block is.
    samples: VecDeque<(u64, u64)>,
    master_height: u64,
    archived_height: u64,
    /// The master height at which this process last gave up unarchived blocks.
    released_height: u64,
    is_short_of_space: bool,
    /// The oldest segment that the archive needed before the process started.
    initial_segment: u64,
}

impl RetentionPolicy {
    /// The policy of a process that last gave up unarchived blocks at `released_height`, or 0, and
    /// that last logged `floor`.
    pub fn new(released_height: u64, floor: Floor) -> Self {
        Self {
            released_height,
            samples: [(floor.master_height, floor.segment)].into(),
            initial_segment: floor.segment,
            ..Self::default()
        }
    }

    pub fn released_height(&self) -> u64 {
        self.released_height
    }

    /// Returns the oldest segment that the archive needs.
    pub fn handle_observation(&mut self, observation: Observation) -> u64 {
        (self.master_height, self.archived_height) =
            (observation.master_height, observation.archived_height);
        if self
            .samples
            .back()
            .is_none_or(|(_, segment)| *segment < observation.current_segment)
        {
            self.samples
                .push_back((self.master_height, observation.current_segment));
        }
        let archived_count = self
            .samples
            .partition_point(|(height, _)| *height <= self.archived_height);
        let Some(outdated_count) = archived_count.checked_sub(1) else {
            return 0;
        };
        self.samples.drain(..outdated_count);
        self.samples[0]
            .1
            .min(observation.first_block_segment.max(self.initial_segment))
    }

    /// Returns whether this process cannot be counted on to keep all history until it is archived.
    /// A full disk needs half a budget more to recover, because each snapshot moves the free space.
    pub fn update_fullness(&mut self, usage: DiskUsage) -> bool {
        let half_budget_count = 4 + u64::from(self.is_short_of_space);
        self.is_short_of_space =
            usage.is_short_of(usage.budget_bytes.saturating_mul(half_budget_count) / 2);
        self.is_short_of_space || self.has_released_blocks()
    }

    /// Whether this process has given up blocks that are still unarchived.
    pub fn has_released_blocks(&self) -> bool {
        self.archived_height < self.released_height
    }

    /// Returns whether to prune unarchived blocks, because the disk is about to fill and
    /// `is_kept_elsewhere`. Pruning itself needs up to a budget of free space for its copies.
    pub fn decide_release(&mut self, usage: DiskUsage, is_kept_elsewhere: bool) -> bool {
        let should_release = is_kept_elsewhere && usage.is_short_of(usage.budget_bytes);
        if should_release {
            self.released_height = self.released_height.max(self.master_height);
        }
        should_release
    }
}

impl DiskUsage {
    pub fn is_archive_behind(self) -> bool {
        self.unarchived_bytes > self.budget_bytes / 2
    }

    /// Whether the disk is within a budget of counting as full.
    pub fn is_filling(self) -> bool {
        self.is_short_of(self.budget_bytes.saturating_mul(3))
    }

    /// Whether less than `min_free_bytes` is free while the archive is behind.
    fn is_short_of(self, min_free_bytes: u64) -> bool {
        self.is_archive_behind() && self.free_bytes < min_free_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn observe_log(
        policy: &mut RetentionPolicy,
        current_segment: u64,
        master_height: u64,
        archived_height: u64,
    ) -> u64 {
        policy.handle_observation(Observation {
            current_segment,
            master_height,
            archived_height,
            first_block_segment: 8,
        })
    }

    #[test]
    fn segments_are_needed_until_their_blocks_are_acknowledged() {
        let mut policy = RetentionPolicy::default();
        assert_eq!(observe_log(&mut policy, 5, 100, 0), 0);
        assert_eq!(observe_log(&mut policy, 6, 110, 99), 0);
        assert_eq!(observe_log(&mut policy, 7, 120, 109), 5);
        assert_eq!(observe_log(&mut policy, 7, 125, 120), 7);
        assert_eq!(observe_log(&mut policy, 9, 130, 130), 8);
        // An archiver with an empty archive acknowledges less than before.
        assert_eq!(observe_log(&mut policy, 9, 130, 3), 0);
    }

    #[test]
    fn archived_segments_are_not_needed_again_after_a_restart() {
        let floor = Floor {
            master_height: 100,
            segment: 9,
        };
        let mut policy = RetentionPolicy::new(0, floor);
        // The archive may have been lost meanwhile, so nothing is pruned before an acknowledgement.
        assert_eq!(observe_log(&mut policy, 10, 120, 0), 0);
        assert_eq!(observe_log(&mut policy, 10, 121, 100), 9);
    }

    #[test]
    fn replica_that_released_blocks_is_full_until_they_are_archived() {
        let create_usage = |unarchived_bytes, free_bytes| DiskUsage {
            unarchived_bytes,
            budget_bytes: 100,
            free_bytes,
        };
        let mut policy = RetentionPolicy::default();
        observe_log(&mut policy, 1, 50, 10);
        assert!(
            !policy.update_fullness(create_usage(500, 200))
                && !policy.update_fullness(create_usage(10, 10))
        );
        assert!(policy.update_fullness(create_usage(500, 199)));
        assert!(policy.update_fullness(create_usage(500, 249)));
        assert!(!policy.update_fullness(create_usage(500, 250)));
        assert!(!policy.decide_release(create_usage(500, 199), true));
        assert!(!policy.decide_release(create_usage(500, 1), false));
        assert!(policy.decide_release(create_usage(500, 99), true));
        assert!(policy.update_fullness(create_usage(40, 500)));
        observe_log(&mut policy, 2, 60, 50);
        assert!(!policy.update_fullness(create_usage(40, 500)));
    }
}
