//! Routes events to the parts of a replica, and orders their decisions.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use rubicon_engine::BuildError;
use rubicon_master::{MasterState, TIMING};
use rubicon_types::{Hash, Header, MonotonicMs, NodeId, TICK_MS};

use crate::{
    action::Action,
    builder::Builder,
    candidates::{Candidates, Stage},
    clock_guard::ClockGuard,
    config::ShardConfig,
    context::{Context, Now},
    event::{BatchSummary, Event, FinalTip, Flush, InboundView, Probe},
    failover_voter::FailoverVoter,
    owner::{AttemptLimiter, Owner},
    proposal::{Proposal, ProposalId},
    standby::Standby,
    sync::{MAX_CURRENT_LAG_BLOCKS, Synchronizer, compute_lag},
    verifier,
};

/// One replica of one shard: an owner, a standby or a verifier.
///
/// A driver repeats these steps:
///
/// 1. Call [`Self::handle_event`] for whatever has happened.
/// 2. Call [`Self::poll_action`] until it returns `None`, and start each action.
/// 3. Wait for the next event, at most until [`Self::get_deadline_ms`].
pub struct ShardMachine<B> {
    context: Context<B>,
    candidates: Candidates<B>,
    builder: Builder,
    synchronizer: Synchronizer,
    role: Role<B>,
    limiter: AttemptLimiter,
    clock_guard: ClockGuard,
    /// Each collator's last sealed proposal that overtook the master block that starts its term.
    early_proposals: BTreeMap<NodeId, Proposal>,
    voted_height: u64,
    has_new_events: bool,
    /// The time of the first event.
    started_at_ms: MonotonicMs,
    /// See [`Event::CatchUpChanged`].
    is_catching_up: bool,
}

/// What to do with a batch that has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchUse {
    /// Decode it for [`Event::BatchReceived`].
    Decode,
    /// Log it as it is, so that the catch-up need not fetch it. It may name accounts that the state lacks.
    Store,
}

enum Role<B> {
    Verifier(FailoverVoter),
    /// A collator that has not caught up since it started.
    Starting,
    CheckingLastPlan,
    Standby(Standby),
    Owner(Box<Owner<B>>),
}

/// What a replica reports about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MachineStatus {
    /// Whether the replica has caught up with the master chain. Until then it neither votes nor answers.
    pub is_synced: bool,
    /// Whether this verifier is working through several final blocks that it did not build.
    pub is_behind: bool,
    /// The ownership term, while this process owns the shard.
    pub owner_term: Option<u64>,
    /// The chain time of the owner's last block that is final or has a reported quorum.
    pub certified_tick_ms: u64,
    /// When the owner and a quorum had stored that block, less its waits for the master chain. Nothing proves it.
    pub certified_stored_at_ms: u64,
    /// The height of the last block that this verifier voted for since it started.
    pub voted_height: u64,
}

/// Removes `key` once from `pending`, and returns whether that was its last request. A proposal's id can
/// repeat after a step back of the clock, so an earlier result may be that of other inputs.
fn complete_request<K: PartialEq>(pending: &mut Vec<K>, key: K) -> bool {
    if let Some(index) = pending.iter().position(|other| *other == key) {
        pending.swap_remove(index);
    }
    !pending.contains(&key)
}

impl<B: BatchSummary> ShardMachine<B> {
    /// Creates a replica without a state. Its first action is [`Action::LoadState`].
    pub fn new(config: ShardConfig, master: Arc<MasterState>) -> Self {
        let mut machine = Self {
            role: if config.is_verifier {
                Role::Verifier(FailoverVoter::default())
            } else {
                Role::Starting
            },
            context: Context {
                config,
                now: Now::default(),
                master,
                proposed_master_height: 0,
                inbound: InboundView::default(),
                inbound_version: 0,
                actions: VecDeque::new(),
                pending_syncs: Vec::new(),
                pending_checks: Vec::new(),
                deadline_ms: None,
            },
            candidates: Candidates::new(),
            builder: Builder::default(),
            synchronizer: Synchronizer::default(),
            limiter: AttemptLimiter::default(),
            clock_guard: ClockGuard::default(),
            early_proposals: BTreeMap::new(),
            voted_height: 0,
            has_new_events: false,
            started_at_ms: MonotonicMs::MAX,
            is_catching_up: false,
        };
        (machine.builder).start_sync_job(&mut machine.context, Action::LoadState);
        machine
    }

    /// Records `event`. Decisions wait for [`Self::poll_action`], so that events which arrive
    /// together cause one build job.
    pub fn handle_event(&mut self, now: Now, event: Event<B>) {
        (self.context.now, self.has_new_events) = (now, true);
        self.started_at_ms = self.started_at_ms.min(now.monotonic_ms);
        match event {
            Event::Timeout => {}
            Event::CatchUpChanged(is_catching_up) => self.is_catching_up = is_catching_up,
            Event::ConfigChanged(config) => {
                self.context.config = config;
                (self.candidates.iter_mut()).for_each(|candidate| candidate.start_count = 0);
            }
            Event::MasterChanged { state, is_synced } => self.handle_master_state(state, is_synced),
            Event::MasterProposed(height) => self.context.proposed_master_height = height,
            Event::InboundChanged(view) => {
                self.context.inbound = view;
                self.context.inbound_version += 1;
            }
            Event::ProposalReceived(origin, proposal) => self.handle_proposal(origin, proposal),
            Event::ProbeReceived(origin, probe) => self.handle_probe(origin, probe),
            Event::FailoverVoteRequested(origin, fault) => {
                if let Role::Verifier(voter) = &mut self.role {
                    voter.handle_request(&self.context, origin, fault);
                }
            }
            Event::FailoverCertified(fault, certificate) => {
                if let Role::Standby(standby) = &mut self.role {
                    standby.handle_certificate(&self.context, fault, certificate);
                }
            }
            Event::BatchReceived(batch) => self.handle_batch(batch),
            Event::SupportChanged(event) => {
                if let Role::Owner(owner) = &mut self.role {
                    owner.handle_support(&self.context, event);
                }
            }
            Event::ExternalsReady => {
                if let Role::Owner(owner) = &mut self.role {
                    owner.handle_ready_externals();
                }
            }
            Event::ExternalsTaken(flush) => self.handle_flush(flush),
            Event::CommitteeProbed(has_quorum) => {
                (self.limiter).handle_probe_result(&mut self.context, has_quorum)
            }
            Event::BatchesFetched(id, batches) => {
                if let Some(candidate) = self.candidates.find_by_id(id) {
                    candidate.schedule_fetch(now.monotonic_ms);
                }
                batches
                    .into_iter()
                    .for_each(|batch| self.handle_batch(batch));
            }
            Event::BuildEnded(result) => self.handle_build_result(result),
            Event::SignaturesChecked(id, are_valid) => {
                let is_last = complete_request(&mut self.context.pending_checks, id);
                if let Some(candidate) = self.candidates.find_by_id(id) {
                    verifier::handle_signature_result(candidate, are_valid, is_last);
                }
            }
            Event::LogSynced(id, epoch) => self.handle_log_sync(id, epoch),
            Event::FinalBlocksListed(blocks) => (self.synchronizer).handle_list(
                now.monotonic_ms,
                self.builder.final_height(),
                blocks,
            ),
            Event::StateReplaced(tip) => {
                let old_hash = self.builder.tip.map(|tip| tip.hash);
                self.builder.handle_replacement(tip);
                match tip.filter(|tip| Some(tip.hash) != old_hash) {
                    Some(tip) => self.handle_final_block(tip),
                    None => self.synchronizer.handle_failure(now.monotonic_ms),
                }
            }
            Event::BlockFinalized(tip) => {
                self.builder.handle_finalization(tip);
                self.handle_final_block(tip);
            }
            Event::LastPlanChecked => self.role = Role::Standby(Standby::default()),
        }
        self.track_chain_time();
    }

    /// Records the host's wall clock. Call it just before each [`Event::MasterChanged`] with `is_synced`.
    pub fn record_wall_clock(&mut self, now: Now, wall_clock_ms: u64) {
        self.clock_guard.record_wall_clock(now, wall_clock_ms);
    }

    /// Returns the next action, if there is one.
    pub fn poll_action(&mut self) -> Option<Action<B>> {
        if self.context.actions.is_empty() && std::mem::take(&mut self.has_new_events) {
            self.make_decisions();
        }
        self.context.actions.pop_front()
    }

    /// The monotonic time at which the machine needs [`Event::Timeout`].
    pub fn get_deadline_ms(&self) -> Option<MonotonicMs> {
        self.context.deadline_ms
    }

    /// Whether a build or an owner's forecast waits for [`Event::InboundChanged`]. If not, that event
    /// may be deferred until the next one.
    pub fn is_waiting_for_inbound(&self) -> bool {
        let is_incomplete =
            self.context.inbound.complete_master_height < self.context.master.height;
        self.builder.is_waiting_for_inbound
            || (is_incomplete && matches!(self.role, Role::Owner(_)))
    }

    /// The use of the batch `hash` from `origin`, after its proposal was handled. `None` if it has none.
    pub fn get_batch_use(&self, origin: NodeId, hash: Hash) -> Option<BatchUse> {
        let is_needed = self.context.is_owner(origin) && self.candidates.needs_batch(hash);
        is_needed.then_some(match self.synchronizer.is_synced {
            true => BatchUse::Decode,
            false => BatchUse::Store,
        })
    }

    /// Whether this replica is synced, and `origin` owns the shard.
    pub fn accepts_batches_from(&self, origin: NodeId) -> bool {
        self.synchronizer.is_synced && self.context.is_owner(origin)
    }

    /// The status after the last action.
    pub fn get_status(&self) -> MachineStatus {
        let (owner_term, (certified_tick_ms, certified_stored_at_ms)) = match &self.role {
            Role::Owner(owner) => (Some(owner.term), owner.last_certified_ms),
            _ => (None, (0, 0)),
        };
        MachineStatus {
            is_synced: self.synchronizer.is_synced,
            is_behind: matches!(self.role, Role::Verifier(_))
                && self.synchronizer.is_behind(&self.context, &self.builder),
            owner_term,
            certified_tick_ms,
            certified_stored_at_ms,
            voted_height: self.voted_height,
        }
    }

    fn track_chain_time(&mut self) {
        let (context, guard) = (&self.context, &mut self.clock_guard);
        if !self.synchronizer.is_master_synced {
            guard.record_final_time(context.now, context.master.time_ms);
        } else if let Some(step_ms) = guard.record_reading(context.now)
            && !context.config.is_verifier
        {
            tracing::warn!(
                shard = context.config.shard.0,
                step_ms,
                "the chain clock has stepped back; blocks take no payments for step_ms, or until this collator is restarted"
            );
        }
    }

    fn handle_master_state(&mut self, state: Arc<MasterState>, is_synced: bool) {
        (self.context.master, self.synchronizer.is_master_synced) = (state, is_synced);
        for (origin, proposal) in std::mem::take(&mut self.early_proposals) {
            self.handle_proposal(origin, proposal);
        }
    }

    fn handle_proposal(&mut self, origin: NodeId, proposal: Proposal) {
        let (term, context) = (self.context.get_entry().term, &mut self.context);
        // Until the master chain is synced, neither the term nor the chain clock is known.
        if !self.synchronizer.is_master_synced {
            return;
        }
        if proposal.term == term && context.is_owner(origin) {
            if let Role::Verifier(voter) = &mut self.role {
                voter.handle_proposal(context, &proposal);
            }
            self.candidates.insert_proposal(context, origin, proposal);
        } else if proposal.term > term
            && proposal.is_sealed
            && context.config.find_collator_index(origin).is_some()
        {
            self.early_proposals.insert(origin, proposal);
        }
    }

    fn handle_probe(&mut self, origin: NodeId, probe: Probe) {
        match (&mut self.role, probe.is_reply) {
            (Role::Owner(_), false) => self.context.push_action(Action::SendProbe(
                origin,
                Probe {
                    is_reply: true,
                    ..probe
                },
            )),
            (Role::Standby(standby), true) if self.context.is_owner(origin) => {
                standby.handle_reply(self.context.now.monotonic_ms, probe)
            }
            (Role::Verifier(voter), true) if self.context.is_owner(origin) => {
                voter.handle_reply(&self.context, probe)
            }
            _ => {}
        }
    }

    fn handle_batch(&mut self, batch: Arc<B>) {
        if !self.candidates.insert_batch(&self.context, &batch) {
            return;
        }
        // The batch that completes a block is checked at once.
        let is_last = (self.candidates.iter_mut())
            .any(|entry| entry.is_complete() && entry.batches.contains_key(&batch.hash()));
        if matches!(self.role, Role::Verifier(_))
            && !is_last
            && !self.is_catching_up
            && compute_lag(&self.context, &self.builder) <= MAX_CURRENT_LAG_BLOCKS
        {
            self.context
                .push_action(Action::PrecheckSignatures(batch.clone()));
        }
        self.context.push_action(Action::StoreBatch(batch));
    }

    fn handle_flush(&mut self, flush: Flush<B>) {
        if let Role::Owner(owner) = &mut self.role
            && let Some((proposal, batches)) = owner.handle_flush(&mut self.context, flush)
        {
            if proposal.is_sealed {
                self.limiter.handle_attempt(&mut self.context);
            }
            self.handle_proposal(self.context.config.local_id, proposal);
            batches
                .into_iter()
                .for_each(|batch| self.handle_batch(batch));
        }
    }

    fn handle_build_result(&mut self, result: Result<Option<Arc<Header>>, BuildError>) {
        let sealed_id =
            (self.builder).handle_build_result(&mut self.context, &mut self.candidates, &result);
        match (&mut self.role, sealed_id, result) {
            (Role::Owner(owner), Some(id), result) => {
                owner.handle_build_result(&mut self.context, id, result)
            }
            (Role::Verifier(_), _, Ok(Some(header))) => {
                self.context.record_phase("built", header.chain_time_ms)
            }
            _ => {}
        }
    }

    fn handle_log_sync(&mut self, id: ProposalId, epoch: u32) {
        if !complete_request(&mut self.context.pending_syncs, (id, epoch)) {
            return;
        }
        (self.candidates).vote_for_replaced_block(&mut self.context, id, epoch);
        if let Some(candidate) = self.candidates.find_by_id(id)
            && let Stage::Built(header) = &candidate.stage
            && header.epoch == epoch
        {
            candidate.stage = Stage::Durable(header.clone());
        }
        if let Role::Owner(owner) = &mut self.role {
            owner.handle_log_sync(id, epoch);
        }
    }

    fn handle_final_block(&mut self, tip: FinalTip) {
        self.synchronizer.handle_progress();
        self.limiter.handle_final_block();
        self.candidates.remove_final(tip.height);
        if let Role::Owner(owner) = &mut self.role {
            owner.handle_final_block(&mut self.context, tip);
        }
    }

    fn make_decisions(&mut self) {
        self.context.deadline_ms = None;
        self.synchronizer
            .update_status(&self.context, &self.builder);
        self.update_role();
        self.candidates.restart_lapsed_blocks(&self.context);
        if let Role::Owner(owner) = &mut self.role {
            owner.restart_lapsed_block(&mut self.context);
        }
        let is_member = self.context.config.is_in_committee();
        let is_verifying = is_member && (!self.is_catching_up || self.poll_overdue_block());
        let Self {
            context,
            candidates,
            builder,
            synchronizer,
            role,
            ..
        } = self;
        // A standby executes nothing: it applies each block's commit record once that is final.
        let build_timeout_ms = match role {
            Role::Verifier(_) if is_verifying => Some(TIMING.verifier_build_timeout_ms),
            Role::Owner(_) => Some(TIMING.owner_build_timeout_ms),
            _ => None,
        };
        synchronizer.request_next_step(context, builder, candidates, build_timeout_ms.unwrap_or(0));
        if let Role::Verifier(voter) = role
            && is_member
        {
            voter.advance(context);
        }
        if !synchronizer.is_synced {
            return;
        }
        if build_timeout_ms.is_some() {
            candidates
                .iter_mut()
                .for_each(|candidate| candidate.request_batches(context));
            builder.request_build(context, candidates);
        }
        match role {
            Role::Verifier(voter) if is_verifying => {
                for candidate in candidates.iter_mut() {
                    verifier::request_signature_check(context, builder, candidate);
                    if verifier::request_vote(context, candidate) {
                        self.voted_height = candidate.proposal.height;
                        voter.record_stored_block(&candidate.proposal);
                    }
                }
            }
            Role::Owner(owner) => owner.advance(
                context,
                builder.final_height(),
                &self.limiter,
                &mut self.clock_guard,
            ),
            Role::Standby(standby) => standby.advance(context, builder.final_height()),
            Role::Verifier(_) | Role::Starting | Role::CheckingLastPlan => {}
        }
    }

    /// Returns whether the other verifiers have failed to make a block final in time.
    fn poll_overdue_block(&mut self) -> bool {
        let final_height = self.context.get_entry().header.height;
        (self.candidates.find_oldest_seal_ms(final_height)).is_some_and(|sealed_at_ms| {
            self.context
                .poll_deadline(sealed_at_ms + TIMING.overdue_block_ms)
        })
    }

    /// Follows the master state's ownership.
    fn update_role(&mut self) {
        let (term, context) = (self.context.get_entry().term, &mut self.context);
        if matches!(&self.role, Role::Owner(owner) if owner.term != term)
            && let Role::Owner(owner) =
                std::mem::replace(&mut self.role, Role::Standby(Standby::default()))
        {
            owner.end_term(context);
        }
        match self.role {
            _ if !self.synchronizer.is_synced => {}
            Role::Starting => {
                self.role = Role::CheckingLastPlan;
                context.push_action(Action::CheckLastPlan);
            }
            Role::Standby(_) if context.is_owner(context.config.local_id) => {
                let last_block_age_ms =
                    (context.now.chain_ms).saturating_sub(context.get_entry().header.chain_time_ms);
                tracing::info!(
                    shard = context.config.shard.0,
                    term,
                    last_block_age_ms,
                    "term started"
                );
                // The chain clock may have been set since the start.
                let uptime_ms = context.now.monotonic_ms - self.started_at_ms;
                let start_tick_ms =
                    context.now.chain_ms.saturating_sub(uptime_ms) / TICK_MS * TICK_MS;
                self.role = Role::Owner(Box::new(Owner::new(term, start_tick_ms)));
            }
            _ => {}
        }
    }
}
