//! Following the master chain: makes the shard's blocks final in order, wherever they come from.
//!
//! A block that was not built here is applied from its commit record. A replica that has no state,
//! is far behind or cannot find a block installs a snapshot.

use std::collections::VecDeque;

use rubicon_master::TIMING;
use rubicon_types::MonotonicMs;

use crate::{
    action::Action,
    builder::Builder,
    candidates::{Candidates, Stage},
    context::Context,
    event::{BatchSummary, FinalBlockId},
};

/// Beyond this many blocks behind, a snapshot is cheaper than the blocks.
pub const MAX_CATCH_UP_BLOCKS: u64 = 64;
/// Beyond this many blocks behind, a replica stops voting and answering until it has caught up.
const MAX_SYNCED_LAG_BLOCKS: u64 = 8;
/// A replica that keeps up lacks at most this many final blocks.
pub const MAX_CURRENT_LAG_BLOCKS: u64 = 1;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Request {
    List,
    Block,
    Snapshot,
}

#[derive(Default)]
pub(crate) struct Synchronizer {
    pub is_master_synced: bool,
    pub is_synced: bool,
    /// The next final blocks.
    blocks: VecDeque<FinalBlockId>,
    listed_at_ms: MonotonicMs,
    /// The shard's final height when `blocks` were last requested, until the local state has reached it.
    listed_tip_height: Option<u64>,
    outstanding: Option<Request>,
    /// The last request, if it failed.
    failed: Option<Request>,
    /// The time of the first request since the final block advanced.
    waiting_since_ms: Option<MonotonicMs>,
    retry_at_ms: MonotonicMs,
}

/// The number of final blocks that the local state lacks.
pub(crate) fn compute_lag<B>(context: &Context<B>, builder: &Builder) -> u64 {
    (context.get_entry().header.height).saturating_sub(builder.final_height())
}

impl Synchronizer {
    pub fn update_status<B>(&mut self, context: &Context<B>, builder: &Builder) {
        // On a long link, further blocks can always become final while the listed ones are fetched.
        let has_listed_blocks = (self.listed_tip_height)
            .take_if(|height| builder.final_height() >= *height)
            .is_some();
        let max_lag = if self.is_synced || has_listed_blocks {
            MAX_SYNCED_LAG_BLOCKS
        } else {
            0
        };
        let is_synced = self.is_master_synced
            && builder.tip.is_some()
            && compute_lag(context, builder) <= max_lag;
        if std::mem::replace(&mut self.is_synced, is_synced) != is_synced {
            let (shard, height) = (context.config.shard.0, builder.final_height());
            tracing::info!(shard, height, is_synced, "sync status changed");
        }
    }

    /// Whether several final blocks are missing. A replica whose requests fail does not count,
    /// because more CPU time would not help it.
    pub fn is_behind<B>(&self, context: &Context<B>, builder: &Builder) -> bool {
        let built_count = builder.count_unfinalized_blocks() as u64;
        self.failed.is_none()
            && compute_lag(context, builder) > built_count + MAX_CURRENT_LAG_BLOCKS
    }

    /// Takes the next step towards the master chain's tip. A local build that is slower than the
    /// quorum gets `build_timeout_ms` to finish, before its result is fetched.
    pub fn request_next_step<B: BatchSummary>(
        &mut self,
        context: &mut Context<B>,
        builder: &mut Builder,
        candidates: &Candidates<B>,
        build_timeout_ms: u64,
    ) {
        let is_current = builder.tip.is_some() && compute_lag(context, builder) == 0;
        if is_current
            || !self.is_master_synced
            || self.outstanding.is_some()
            || !context.poll_deadline(self.retry_at_ms)
        {
            return;
        }
        let Some(&block) = self.blocks.front() else {
            return self.request_list_or_snapshot(context, builder);
        };
        if !builder.is_idle() {
            return;
        }
        let candidate = candidates.find_by_height(block.height);
        let is_building = self.is_synced
            && candidate
                .is_some_and(|entry| entry.proposal.is_sealed && entry.stage == Stage::Building);
        let action = if builder.is_oldest_unfinalized(block.hash) {
            Action::FinalizeBlock(block)
        } else if is_building && !context.poll_deadline(self.listed_at_ms + build_timeout_ms) {
            return;
        } else {
            let batches = candidate.iter().flat_map(|entry| entry.batches.values());
            Action::ApplyBlock(block, batches.cloned().collect())
        };
        self.start_request(context, Request::Block);
        builder.start_sync_job(context, action);
    }

    fn request_list_or_snapshot<B>(&mut self, context: &mut Context<B>, builder: &mut Builder) {
        let (lag, finalized_at) = (
            compute_lag(context, builder),
            context.get_entry().finalized_at,
        );
        let is_pruned = self.failed.is_some()
            && (self.waiting_since_ms).is_some_and(|since_ms| {
                context.now.monotonic_ms >= since_ms + TIMING.pruned_timeout_ms
            });
        // While no peer can serve a snapshot, for example after a restart of all of them, the log may still have the block.
        let usable_tip = builder.tip.filter(|tip| {
            let is_far_behind = lag > MAX_CATCH_UP_BLOCKS && !tip.has_stored_child;
            self.failed == Some(Request::Snapshot) || !(is_far_behind || is_pruned)
        });
        if let Some(tip) = usable_tip {
            let first_height = if lag == 1 {
                finalized_at
            } else {
                tip.master_height.max(1)
            };
            self.start_request(context, Request::List);
            self.listed_tip_height = Some(context.get_entry().header.height);
            context.push_action(Action::ListFinalBlocks {
                final_height: tip.height,
                master_heights: first_height..=finalized_at,
            });
        } else if builder.is_idle() {
            self.start_request(context, Request::Snapshot);
            builder.start_sync_job(context, Action::InstallSnapshot);
        }
    }

    fn start_request<B>(&mut self, context: &Context<B>, request: Request) {
        self.outstanding = Some(request);
        self.waiting_since_ms
            .get_or_insert(context.now.monotonic_ms);
    }

    pub fn handle_list(
        &mut self,
        now_ms: MonotonicMs,
        final_height: u64,
        blocks: Vec<FinalBlockId>,
    ) {
        match blocks
            .first()
            .is_some_and(|block| block.height == final_height + 1)
        {
            true => {
                (self.blocks, self.listed_at_ms, self.outstanding) = (blocks.into(), now_ms, None)
            }
            false => self.handle_failure(now_ms),
        }
    }

    /// The final block has advanced.
    pub fn handle_progress(&mut self) {
        self.blocks.pop_front();
        (self.outstanding, self.failed, self.waiting_since_ms) = (None, None, None);
    }

    pub fn handle_failure(&mut self, now_ms: MonotonicMs) {
        self.blocks.clear();
        self.failed = self.outstanding.take();
        self.retry_at_ms = now_ms + TIMING.sync_retry_delay_ms;
    }
}
