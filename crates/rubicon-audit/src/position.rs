//! Checks processing positions against the messages that blocks execute.
//!
//! A block may execute only messages that its parent's position lists as unexecuted and its own
//! lists as executed, and positions only advance. So no message runs twice, and a skipped message
//! can never run later, which leaves a difference between the source's and the destination's totals.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use parking_lot::RwLock;
use rubicon_types::{Address, Header, OpenRange, ProcessingPosition, QueueKey, ShardId};
use serde::{Deserialize, Serialize};

use crate::{
    ViolationKind,
    violation::{Violations, check},
};

/// A shard's processing position after one of its blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPosition {
    /// The shard.
    pub shard: ShardId,
    /// The block's height.
    pub height: u64,
    /// The position.
    pub position: ProcessingPosition,
}

/// The latest known position of every shard, from which sources learn what is still in flight.
pub(crate) struct PositionTable(RwLock<Vec<Arc<ShardPosition>>>);

impl PositionTable {
    pub fn new(shard_count: u8) -> Self {
        let create = |index| {
            Arc::new(ShardPosition {
                shard: ShardId(index),
                ..Default::default()
            })
        };
        Self(RwLock::new((0..shard_count).map(create).collect()))
    }

    /// Ignores a position that is not newer than the known one.
    pub fn update_position(&self, position: ShardPosition) {
        if let Some(entry) = self.0.write().get_mut(position.shard.index())
            && entry.height < position.height
        {
            *entry = Arc::new(position);
        }
    }

    pub fn list_positions(&self) -> Vec<Arc<ShardPosition>> {
        self.0.read().clone()
    }
}

fn find_range<'a>(ranges: &'a [OpenRange], account: &Address) -> Option<&'a OpenRange> {
    ranges
        .binary_search_by(|range| range.account.cmp(account))
        .ok()
        .map(|index| &ranges[index])
}

/// Returns the key below which exactly the executed messages of `account` lie.
pub(crate) fn get_watermark(position: &ProcessingPosition, account: &Address) -> QueueKey {
    find_range(&position.open_ranges, account).map_or(position.read_to, |range| range.from)
}

/// The `pending_count` values of one account that later executions have yet to confirm.
#[derive(Default)]
struct RangeRecount {
    executed_count: u64,
    /// Each block's `read_to`, with the `executed_count` expected when execution reaches it.
    checkpoints: VecDeque<(QueueKey, u64)>,
}

impl RangeRecount {
    /// Checks the counts for the messages below `key`, all of which have been executed.
    fn check_counts(&mut self, account: &Address, key: QueueKey, violations: &mut Violations) {
        let actual = self.executed_count;
        while let Some((read_to, expected)) = self.checkpoints.pop_front_if(|entry| entry.0 <= key)
        {
            check!(
                violations,
                Position,
                actual == expected,
                "the open range of {account} had {actual} messages below {read_to:?}; \
                 its pending_count implies {expected}"
            );
        }
    }
}

/// Follows one shard's position.
#[derive(Default)]
pub(crate) struct PositionChecker {
    /// The position after the last finished block.
    pub position: ProcessingPosition,
    recounts: BTreeMap<Address, RangeRecount>,
}

impl PositionChecker {
    /// Checks one message of the block that ends at `next`.
    pub fn check_execution(
        &mut self,
        account: &Address,
        key: QueueKey,
        next: &ProcessingPosition,
        violations: &mut Violations,
    ) {
        check!(
            violations,
            ExactlyOnce,
            key >= get_watermark(&self.position, account),
            "account {account} ran {key:?}, which the parent's position lists as executed"
        );
        check!(
            violations,
            Position,
            key < get_watermark(next, account),
            "account {account} ran {key:?}, which the position lists as unexecuted"
        );
        if let Some(recount) = self.recounts.get_mut(account) {
            recount.check_counts(account, key, violations);
            recount.executed_count += 1;
        }
    }

    pub fn finish_block(
        &mut self,
        header: &Header,
        next: &ProcessingPosition,
        violations: &mut Violations,
    ) {
        self.check_advance(header, next, violations);
        check_progress(header, next, violations);
        self.recounts.retain(|account, recount| {
            recount.check_counts(account, get_watermark(next, account), violations);
            !recount.checkpoints.is_empty()
        });
        for range in &next.open_ranges {
            let recount = self.recounts.entry(range.account).or_default();
            let checkpoint = (
                next.read_to,
                recount.executed_count.saturating_add(range.pending_count),
            );
            if recount.checkpoints.back() != Some(&checkpoint) {
                recount.checkpoints.push_back(checkpoint);
            }
        }
        self.position.clone_from(next);
    }

    fn check_advance(
        &self,
        header: &Header,
        next: &ProcessingPosition,
        violations: &mut Violations,
    ) {
        let (read_to, previous) = (next.read_to, &self.position);
        check!(
            violations,
            Position,
            read_to >= previous.read_to,
            "read_to moved back from {:?} to {read_to:?}",
            previous.read_to
        );
        check!(
            violations,
            Finality,
            read_to <= QueueKey::start_of(header.master_ref.saturating_add(1)),
            "read_to {read_to:?} is beyond master_ref {}",
            header.master_ref
        );
        check!(
            violations,
            Position,
            header.retain_from_master_height <= previous.oldest_master_height(),
            "retain_from_master_height is {}; the parent's position needs {}",
            header.retain_from_master_height,
            previous.oldest_master_height()
        );
        check!(
            violations,
            Position,
            next.open_ranges
                .is_sorted_by(|left, right| left.account < right.account),
            "open_ranges is not in strictly ascending account order"
        );
        for range in &next.open_ranges {
            let bounds = get_watermark(previous, &range.account)..read_to;
            check!(
                violations,
                Position,
                range.pending_count > 0 && bounds.contains(&range.from),
                "{range:?} is empty or starts outside {bounds:?}"
            );
        }
    }
}

/// Checks that the published summary claims no more than the position. Settlement relies on it.
fn check_progress(header: &Header, position: &ProcessingPosition, violations: &mut Violations) {
    let (progress, ranges) = (&header.progress, &position.open_ranges);
    let (kind, range_count) = (ViolationKind::Position, progress.open_range_count as usize);
    violations.check_equal(kind, "progress.open_range_count", range_count, ranges.len());
    let (listed, unlisted): (Vec<&OpenRange>, Vec<_>) = ranges
        .iter()
        .partition(|range| find_range(&progress.oldest_ranges, &range.account).is_some());
    violations.check_equal(
        kind,
        "progress.oldest_ranges",
        progress.oldest_ranges.iter().collect(),
        listed,
    );
    let executed_to = unlisted
        .iter()
        .map(|range| range.from)
        .fold(position.read_to, Ord::min);
    violations.check_equal(
        kind,
        "progress.executed_to",
        progress.executed_to,
        executed_to,
    );
    let pending_count: u128 = ranges
        .iter()
        .map(|range| u128::from(range.pending_count))
        .sum();
    check!(
        violations,
        Position,
        u128::from(progress.backlog_count) >= pending_count,
        "progress.backlog_count is {}; the open ranges hold {pending_count}",
        progress.backlog_count
    );
}
