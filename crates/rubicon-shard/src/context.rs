//! What every part of the state machine reads, and the queue to which it writes.

use std::{collections::VecDeque, sync::Arc};

use rubicon_master::{MasterState, OwnerFault, ShardEntry};
use rubicon_types::{Header, Limits, MonotonicMs, NodeId, TICK_MS};

use crate::{action::Action, config::ShardConfig, event::InboundView, proposal::ProposalId};

/// A reading of the process's clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// The chain clock, which defines ticks. It can step.
    pub chain_ms: u64,
    /// The clock of timeouts.
    pub monotonic_ms: MonotonicMs,
}

impl Now {
    /// The last tick.
    pub(crate) fn tick_ms(self) -> u64 {
        self.chain_ms / TICK_MS * TICK_MS
    }
}

pub(crate) struct Context<B> {
    pub config: ShardConfig,
    pub now: Now,
    pub master: Arc<MasterState>,
    /// See [`Event::MasterProposed`](crate::Event::MasterProposed).
    pub proposed_master_height: u64,
    pub inbound: InboundView,
    /// The number of changes of `inbound`.
    pub inbound_version: u64,
    pub actions: VecDeque<Action<B>>,
    /// The arguments of each outstanding [`Action::SyncLog`].
    pub pending_syncs: Vec<(ProposalId, u32)>,
    /// The proposal of each outstanding [`Action::CheckSignatures`].
    pub pending_checks: Vec<ProposalId>,
    /// The earliest monotonic time that a pending decision waits for.
    pub deadline_ms: Option<MonotonicMs>,
}

impl<B> Context<B> {
    /// The shard's entry in the final master state.
    pub fn get_entry(&self) -> &ShardEntry {
        &self.master.shards[self.config.shard.index()]
    }

    /// The limits of a block whose parent has `parent_master_ref`.
    pub fn get_limits(&self, parent_master_ref: u64) -> &Limits {
        (self.master.revisions).find_limits(&self.master.config, parent_master_ref)
    }

    /// The subject of a vote against the current owner, at the final `height`.
    pub fn create_owner_fault(&self, height: u64) -> OwnerFault {
        OwnerFault {
            shard: self.config.shard,
            term: self.get_entry().term,
            height,
        }
    }

    /// Whether `header` can never become final, because its epoch has ended without it.
    pub fn is_lapsed(&self, header: &Header) -> bool {
        header.epoch < self.master.config.epoch && header.height > self.get_entry().header.height
    }

    pub fn is_owner(&self, node: NodeId) -> bool {
        self.config.find_collator_index(node) == Some(self.get_entry().owner)
    }

    pub fn push_action(&mut self, action: Action<B>) {
        self.actions.push_back(action);
    }

    /// Returns whether the monotonic clock has reached `deadline_ms`. If not, requests a timeout then.
    pub fn poll_deadline(&mut self, deadline_ms: MonotonicMs) -> bool {
        let is_reached = self.now.monotonic_ms >= deadline_ms;
        if !is_reached {
            self.deadline_ms = Some(deadline_ms.min(self.deadline_ms.unwrap_or(MonotonicMs::MAX)));
        }
        is_reached
    }

    /// Like [`Self::poll_deadline`], for the chain clock. A step of that clock is noticed within a tick.
    pub fn poll_chain_time(&mut self, chain_time_ms: u64) -> bool {
        let delay_ms = chain_time_ms.saturating_sub(self.now.chain_ms);
        self.poll_deadline(self.now.monotonic_ms + delay_ms.min(TICK_MS))
    }

    /// Records that a phase of the block of tick `chain_time_ms` has just ended.
    pub fn record_phase(&self, phase: &'static str, chain_time_ms: u64) {
        record_block_phase(phase, chain_time_ms, self.now.chain_ms);
    }
}

/// Records the time from a block's tick to the end of one of its phases.
pub fn record_block_phase(phase: &'static str, chain_time_ms: u64, ended_at_ms: u64) {
    metrics::histogram!("rubicon_block_phase_seconds", "phase" => phase)
        .record(ended_at_ms.saturating_sub(chain_time_ms) as f64 / 1e3);
}
