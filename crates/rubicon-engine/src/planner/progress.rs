//! The summary of a position that a header publishes, and the back-pressure controller.

use std::cmp::Reverse;

use rubicon_types::{
    AddressFilter, CongestedAccount, ProcessingPosition, Progress, ProgressFilters,
};

use super::{
    Planner,
    reader::{Reading, Unread},
};
use crate::Executor;

/// The backlog that admission aims for, in blocks of the drain rate.
const TARGET_BACKLOG_BLOCKS: u64 = 3;
/// Each tick corrects this fraction of the distance to the target. A count takes two or three
/// ticks to affect the backlog, so a higher gain overshoots and empties it.
const CORRECTION_DIVISOR: u64 = 4;

/// The transfers to admit per tick for a destination that executes `drain_count` per block.
fn compute_admit_count(drain_count: u64, backlog_count: u64) -> u32 {
    let refusal_backlog = drain_count.saturating_mul(TARGET_BACKLOG_BLOCKS + CORRECTION_DIVISOR);
    u32::try_from(refusal_backlog.saturating_sub(backlog_count) / CORRECTION_DIVISOR)
        .unwrap_or(u32::MAX)
}

/// A throttle starts above one block of backlog, and lasts until the backlog is empty.
fn is_congested(was_congested: bool, drain_count: u64, backlog_count: u64) -> bool {
    backlog_count > if was_congested { 0 } else { drain_count }
}

impl<E: Executor> Planner<'_, E> {
    /// Summarizes `position`. The forwarding edges are left empty, since they need execution.
    pub(super) fn summarize_progress(
        &self,
        position: &ProcessingPosition,
        reading: &Reading,
        unread: &Unread,
    ) -> Progress {
        let mut oldest_ranges = position.open_ranges.clone();
        oldest_ranges.sort_unstable_by_key(|range| (range.from, range.account));
        let first_unlisted = oldest_ranges.get(Progress::MAX_LISTED);
        let executed_to =
            first_unlisted.map_or(position.read_to, |range| range.from.min(position.read_to));
        oldest_ranges.truncate(Progress::MAX_LISTED);
        oldest_ranges.sort_unstable_by_key(|range| range.account);

        let pending_count: u64 = position
            .open_ranges
            .iter()
            .map(|range| range.pending_count)
            .sum();
        let backlog_count = pending_count + unread.count;
        let (congested_accounts, unlisted_filters) = self.list_congested_accounts();
        let was_congested = self.inputs.parent.progress.is_shard_congested;
        let shard_admit_count = if unread.is_truncated {
            Some(0)
        } else {
            is_congested(was_congested, reading.passed_count, unread.count)
                .then(|| compute_admit_count(reading.passed_count, unread.count))
        };
        Progress {
            executed_to,
            oldest_ranges,
            open_range_count: position.open_ranges.len() as u32,
            backlog_count,
            is_shard_congested: shard_admit_count.is_some(),
            shard_admit_count: shard_admit_count.unwrap_or(0),
            congested_accounts,
            forwarding_edges: Vec::new(),
            filters: unlisted_filters.unwrap_or_default(),
        }
    }

    /// The congested accounts with the largest backlogs, and the filter of any others.
    fn list_congested_accounts(&self) -> (Vec<CongestedAccount>, Option<ProgressFilters>) {
        let parent = &self.inputs.parent.progress;
        let mut candidates = Vec::new();
        for &(range, buffer) in &self.ranges {
            let was_congested = parent.is_account_congested(&range.account);
            let drain_count = self.buffers[buffer].internal_count.into();
            if is_congested(was_congested, drain_count, range.pending_count) {
                candidates.push((Reverse(range.pending_count), range.account, drain_count));
            }
        }
        candidates.sort_unstable();
        let describe = |&(Reverse(pending_count), account, drain_count)| CongestedAccount {
            account,
            admit_count: compute_admit_count(drain_count, pending_count),
        };
        let listed_count = match candidates.len() {
            count @ ..=Progress::MAX_LISTED => count,
            _ => Progress::MAX_LISTED_WITH_FILTER,
        };
        let (listed, unlisted) = candidates.split_at(listed_count);
        let mut listed = Vec::from_iter(listed.iter().map(describe));
        listed.sort_unstable_by_key(|entry| entry.account);
        let filters = (!unlisted.is_empty()).then(|| ProgressFilters {
            unlisted_accounts: AddressFilter::new(unlisted.iter().map(|(_, account, _)| *account)),
            unlisted_admit_count: compute_admit_count(
                unlisted.iter().map(|(.., drain_count)| drain_count).sum(),
                unlisted
                    .iter()
                    .map(|(pending_count, ..)| pending_count.0)
                    .sum(),
            ),
            ..ProgressFilters::default()
        });
        (listed, filters)
    }
}
