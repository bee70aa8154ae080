//! A sealed block of the owner that is not final yet.

use std::{collections::BTreeSet, sync::Arc};

use rubicon_master::{OwnerEvent, SupportReport, TIMING, compute_quorum};
use rubicon_types::{Hash, Header, MonotonicMs, TICK_MS};

use super::draft::Draft;
use crate::{
    action::Action,
    context::{Context, record_block_phase},
    proposal::Proposal,
};

/// Another block is final at the height of the attempt, or of its ancestor.
pub(super) const LOST_RACE_REASON: &str = "lost_race";
/// The epoch has ended without the attempt's ancestor.
pub(super) const EPOCH_END_REASON: &str = "epoch_ended";
/// The attempt named a master height early, and a slice of it has not arrived.
pub(super) const MISSING_SLICE_REASON: &str = "missing_slice";

/// Whether the slices that a sealed proposal names can be read.
#[derive(Clone, Copy)]
enum QueueState {
    /// They were here at the seal, or the block has been built.
    Available,
    /// `master_ref` is not final.
    AwaitingFinality,
    /// `master_ref` has been final, and the block sealed, since this time.
    AwaitingSlices(MonotonicMs),
}

pub(super) struct Attempt<B> {
    pub proposal: Proposal,
    pub batches: Vec<Arc<B>>,
    /// The header and its hash, once the owner has built the block.
    pub built: Option<(Arc<Header>, Hash)>,
    pub is_durable: bool,
    /// When a quorum had stored the block, by a collector's report or by the master block.
    certified_at_ms: Option<u64>,
    /// The chain clock when a report showed that.
    reported_at_ms: Option<u64>,
    /// The live time of the first master block that could have included this block, and has not.
    omitted_at_live_ms: Option<u64>,
    is_final: bool,
    /// When the block would have been sealed if the owner had learned of its parent's quorum at once.
    due_at_ms: u64,
    /// When the block was sealed and its `master_ref` was final.
    started_at_ms: u64,
    /// The slices above this master height were not here at the seal.
    complete_height: u64,
    queue_state: QueueState,
    binding_limit: &'static str,
    /// The chain clock when the owner submitted the header.
    submitted_at_ms: Option<u64>,
    /// The validators that any report has named.
    supporters: BTreeSet<u16>,
    resend_at_ms: MonotonicMs,
    full_resend_at_ms: Option<MonotonicMs>,
}

impl<B> Attempt<B> {
    /// `parent_stored_at_ms` is the parent's [storage time](Self::get_storage_times_ms).
    pub fn new(draft: Draft<B>, context: &Context<B>, parent_stored_at_ms: u64) -> Self {
        let now_ms = context.now.monotonic_ms;
        let complete_height = (context.inbound.complete_master_height).max(draft.parent_master_ref);
        let queue_state = match get_master_ref(&draft.proposal) {
            height if height > context.master.height => QueueState::AwaitingFinality,
            height if height > complete_height => QueueState::AwaitingSlices(now_ms),
            _ => QueueState::Available,
        };
        Self {
            due_at_ms: draft.proposal.chain_time_ms.max(parent_stored_at_ms),
            started_at_ms: context.now.chain_ms,
            complete_height,
            queue_state,
            proposal: draft.proposal,
            batches: draft.batches,
            built: None,
            is_durable: false,
            certified_at_ms: None,
            reported_at_ms: None,
            omitted_at_live_ms: None,
            is_final: false,
            binding_limit: draft.binding_limit,
            submitted_at_ms: None,
            supporters: BTreeSet::new(),
            full_resend_at_ms: Some(now_ms + TIMING.full_resend_delay_ms),
            resend_at_ms: now_ms + TIMING.first_resend_delay_ms,
        }
    }

    /// Forgets the built block and its votes, and sends the proposal to the current verifiers.
    pub fn restart(&mut self, context: &mut Context<B>) {
        (self.built, self.certified_at_ms) = (None, None);
        (self.is_durable, self.submitted_at_ms) = (false, None);
        (self.reported_at_ms, self.omitted_at_live_ms) = (None, None);
        self.supporters.clear();
        self.resend_proposal(context);
    }

    /// Whether the block is final, or a quorum is reported to have stored it.
    pub fn is_supported(&self) -> bool {
        self.certified_at_ms.is_some()
    }

    /// Returns whether `omission_timeout_ms` has passed. Only master blocks count that were proposed
    /// after the report, and after the block's parent and `master_ref`.
    pub fn poll_omission_timeout(&mut self, context: &Context<B>) -> bool {
        let (master, entry) = (&context.master, context.get_entry());
        let is_omitted = self.proposal.height == entry.header.height + 1
            && entry.finalized_at.max(get_master_ref(&self.proposal)) < master.height
            && (self.reported_at_ms).is_some_and(|time_ms| time_ms <= master.time_ms);
        let now_ms = master.clock.now_ms();
        is_omitted
            && now_ms >= *self.omitted_at_live_ms.get_or_insert(now_ms) + TIMING.omission_timeout_ms
    }

    pub fn has_hash(&self, hash: &Hash) -> bool {
        (self.built.as_ref()).is_some_and(|(_, built_hash)| built_hash == hash)
    }

    /// Whether the block was sealed in expectation of the slices of `master_height`.
    pub fn expects_slices(&self, master_height: u64) -> bool {
        master_height > self.complete_height
    }

    /// Returns whether the slices have been final for a tick, and the block is still not built.
    pub fn poll_slice_timeout(&self, context: &mut Context<B>) -> bool {
        matches!(self.queue_state, QueueState::AwaitingSlices(since_ms) if context.poll_deadline(since_ms + TICK_MS))
    }

    /// Returns whether the verifiers have had `min_vote_timeout_ms` since they could execute the block. That also
    /// holds while `master_ref` is not final, because a chain that has stopped must not keep an attempt forever.
    pub fn poll_vote_timeout(&self, context: &mut Context<B>) -> bool {
        context.poll_chain_time(self.started_at_ms + TIMING.min_vote_timeout_ms)
    }

    fn update_queue_state(&mut self, context: &Context<B>) {
        let master_ref = get_master_ref(&self.proposal);
        if matches!(self.queue_state, QueueState::AwaitingFinality)
            && master_ref <= context.master.height
        {
            self.started_at_ms = context.now.chain_ms;
            self.queue_state = QueueState::AwaitingSlices(context.now.monotonic_ms);
        }
        if self.built.is_some() || master_ref <= context.inbound.complete_master_height {
            self.queue_state = QueueState::Available;
        }
    }

    /// The block's tick, and when the owner and a quorum had stored it, less its waits for the master chain.
    /// Unlike the arrival of the votes, that time depends only on the block's size and its way to the verifiers.
    pub fn get_storage_times_ms(&self) -> (u64, u64) {
        let stored_at_ms = self.certified_at_ms.max(self.submitted_at_ms).unwrap_or(0);
        (
            self.proposal.chain_time_ms,
            stored_at_ms.saturating_sub(self.started_at_ms.saturating_sub(self.due_at_ms)),
        )
    }

    pub fn handle_support(&mut self, context: &Context<B>, event: &OwnerEvent) {
        match *event {
            OwnerEvent::Supported(ref report) => self.handle_report(context, report),
            OwnerEvent::Finalized {
                certified_at_ms, ..
            } => self.record_finality(context, certified_at_ms),
        }
    }

    fn handle_report(&mut self, context: &Context<B>, report: &SupportReport) {
        let members = &context.master.config.shards[context.config.shard.index()].committee;
        let indexes = report.supporters.iter();
        (self.supporters).extend(indexes.filter_map(|index| members.get(index)));
        if !self.is_supported() && self.supporters.len() >= compute_quorum(members.len()) {
            let now_ms = context.now.chain_ms;
            self.certified_at_ms = Some(report.certified_at_ms.unwrap_or(now_ms).min(now_ms));
            self.reported_at_ms = Some(now_ms);
        }
    }

    /// Submits the block once the owner's own copy is durable, and asks for missing votes.
    pub fn advance(&mut self, context: &mut Context<B>) {
        self.update_queue_state(context);
        if let Some((header, _)) = &self.built
            && self.is_durable
            && self.submitted_at_ms.is_none()
        {
            self.submitted_at_ms = Some(context.now.chain_ms);
            context.push_action(Action::SubmitHeader(header.clone()));
        }
        // Nobody can vote before `master_ref` is final.
        if matches!(self.queue_state, QueueState::AwaitingFinality)
            || self.proposal.height <= context.get_entry().header.height
        {
            return;
        }
        if (self
            .full_resend_at_ms
            .take_if(|at_ms| context.poll_deadline(*at_ms)))
        .is_some()
        {
            let age_ms = (context.now.chain_ms).saturating_sub(self.proposal.chain_time_ms);
            self.full_resend_at_ms = (age_ms + TICK_MS <= TIMING.max_proposal_clock_difference_ms)
                .then_some(context.now.monotonic_ms + TICK_MS)
                .filter(|at_ms| !context.poll_deadline(*at_ms));
            self.resend_at_ms = context.now.monotonic_ms + TIMING.resend_interval_ms;
            let recipients = context.config.verifiers.keys().copied().collect();
            context.push_action(Action::SendProposal(self.proposal.clone(), recipients));
        }
        while !self.is_supported() && context.poll_deadline(self.resend_at_ms) {
            self.resend_proposal(context);
        }
    }

    fn resend_proposal(&mut self, context: &mut Context<B>) {
        self.resend_at_ms = context.now.monotonic_ms + TIMING.resend_interval_ms;
        let recipients = (context.config.verifiers.iter())
            .filter(|(_, validator)| !self.supporters.contains(validator))
            .map(|(node, _)| *node);
        context.push_action(Action::SendProposal(
            self.proposal.clone(),
            recipients.collect(),
        ));
    }

    /// Marks the built block as final, and logs that the first time. A quorum had stored it by
    /// `certified_at_ms`, or by the time in a report.
    pub fn record_finality(&mut self, context: &Context<B>, certified_at_ms: u64) {
        let (Some((header, _)), false) = (&self.built, self.is_final) else {
            return;
        };
        self.is_final = true;
        let certified_at_ms = certified_at_ms.min(self.certified_at_ms.unwrap_or(u64::MAX));
        self.certified_at_ms = Some(certified_at_ms);
        record_block_phase("certified", header.chain_time_ms, certified_at_ms);
        context.record_phase("produced", header.chain_time_ms);
        count_attempt("produced", "certified");
        tracing::info!(
            shard = header.shard.0,
            height = header.height,
            term = self.proposal.term,
            outcome = "produced",
            external_count = header.external_count,
            internal_count = header.internal_count,
            open_range_count = header.progress.open_range_count,
            limit = self.binding_limit,
            certification_ms = certified_at_ms.saturating_sub(header.chain_time_ms),
            "attempt"
        );
    }

    pub fn log_abandonment(&self, reason: &'static str) {
        if self.is_final {
            return;
        }
        let Proposal {
            shard,
            height,
            term,
            ..
        } = self.proposal;
        // Verifiers vote for a sealed proposal even if its header is never submitted.
        let outcome = match reason {
            LOST_RACE_REASON | EPOCH_END_REASON => "abandoned",
            _ => "undecided",
        };
        count_attempt(outcome, reason);
        tracing::warn!(shard = shard.0, height, term, outcome, reason, "attempt");
    }
}

fn get_master_ref(sealed: &Proposal) -> u64 {
    sealed.queue.map_or(0, |queue| queue.master_ref)
}

pub(super) fn count_attempt(outcome: &'static str, reason: &'static str) {
    metrics::counter!("rubicon_attempts_total", "outcome" => outcome, "reason" => reason)
        .increment(1);
}
