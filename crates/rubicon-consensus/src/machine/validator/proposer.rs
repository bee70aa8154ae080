//! Builds the leader's block of one view, once it is due.

use std::sync::Arc;

use rubicon_master::{MasterBlock, MasterState, Mempool, TIMING};
use rubicon_types::{Hash, MonotonicMs};

use super::{proposals::Proposals, schedule_updates::ScheduleUpdates};
use crate::machine::context::Context;

pub(super) struct Proposer {
    view: u64,
    parent_hash: Hash,
    parent: Option<Arc<MasterState>>,
    requested_at_ms: MonotonicMs,
    /// The parent's time, unless its leader has dated it ahead of the local clock.
    parent_time_ms: u64,
}

impl Proposer {
    pub fn new(context: &Context, view: u64, parent_hash: Hash) -> Self {
        Self {
            view,
            parent_hash,
            parent: None,
            requested_at_ms: context.now.monotonic_ms,
            parent_time_ms: context.now.chain_ms,
        }
    }

    /// If the block is due, adds it to `proposals` and returns its hash.
    pub fn poll_block(
        &mut self,
        context: &mut Context,
        proposals: &mut Proposals,
        mempool: &Mempool,
        updates: &ScheduleUpdates,
        disk_allowance_ms: u64,
    ) -> Option<Hash> {
        if self.parent.is_none() && context.is_clock_set {
            self.parent = proposals.poll_state(context, self.parent_hash);
        }
        let (parent, now_ms) = (self.parent.as_ref()?, context.now.chain_ms);
        // A quorum has found the parent at most `max_time_lead_ms` ahead. Beyond that, this clock is wrong.
        let min_time_ms = parent.time_ms.saturating_sub(TIMING.max_time_lead_ms);
        self.parent_time_ms = (self.parent_time_ms.min(now_ms)).clamp(min_time_ms, parent.time_ms);
        let has_ended_epoch = parent.config.epoch > context.members.epoch.number();
        // An empty block gets no early child, or slow finalizations would cause an endless series of them.
        let is_parent_awaited = has_ended_epoch
            || (parent.shards.iter()).any(|entry| entry.finalized_at > context.get_height());
        let round_trip_ms = context.round_trip.get_allowance_ms(1);
        let timeout_ms = TIMING.parent_finality_timeout_ms + round_trip_ms.max(disk_allowance_ms);
        let is_parent_overdue =
            is_parent_awaited && context.poll_deadline(self.requested_at_ms + timeout_ms);
        if has_ended_epoch {
            return is_parent_overdue.then_some(self.parent_hash);
        }
        let due_ms =
            mempool.get_proposal_time_ms(parent, self.parent_time_ms, round_trip_ms, now_ms);
        if !is_parent_overdue && !context.poll_chain_time(due_ms) {
            return None;
        }
        let config = &context.members.epoch.config;
        let content = MasterBlock {
            schedule_update: updates.create_update(context, self.view, parent),
            ..mempool.select_content(config, parent, now_ms)
        };
        let (block, state) = (parent.complete_block(config, now_ms, content))
            .expect("the content has passed the transition's checks");
        let hash = state.block_hash;
        proposals.insert(hash, Arc::new(block), Some(Arc::new(state)));
        Some(hash)
    }
}
