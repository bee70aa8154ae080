//! A sealed block of the owner that is not final yet.

use std::{collections::BTreeSet, sync::Arc};

use rubicon_master::OwnerEvent;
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
/// Without a quorum, the proposal goes again, directly, to those who have not voted.
const RESEND_INTERVAL_MS: u64 = 250;
/// Allows for the acknowledgements, which verifiers send 400 ms after the tick.
const FIRST_RESEND_DELAY_MS: u64 = 550;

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
    /// The chain clock when the quorum was complete.
    pub certified_at_ms: Option<u64>,
    /// The time from the tick until `master_ref` was final, if it was not final at the seal.
    master_wait_ms: u64,
    /// The slices above this master height were not here at the seal.
    complete_height: u64,
    queue_state: QueueState,
    binding_limit: &'static str,
    /// The chain clock when the owner submitted the header.
    submitted_at_ms: Option<u64>,
    acknowledging_validators: BTreeSet<u16>,
    resend_at_ms: MonotonicMs,
}

impl<B> Attempt<B> {
    pub fn new(draft: Draft<B>, context: &Context<B>) -> Self {
        let now_ms = context.now.monotonic_ms;
        let complete_height = (context.inbound.complete_master_height).max(draft.parent_master_ref);
        let queue_state = match get_master_ref(&draft.proposal) {
            height if height > context.master.height => QueueState::AwaitingFinality,
            height if height > complete_height => QueueState::AwaitingSlices(now_ms),
            _ => QueueState::Available,
        };
        Self {
            master_wait_ms: 0,
            complete_height,
            queue_state,
            proposal: draft.proposal,
            batches: draft.batches,
            built: None,
            is_durable: false,
            certified_at_ms: None,
            binding_limit: draft.binding_limit,
            submitted_at_ms: None,
            acknowledging_validators: BTreeSet::new(),
            resend_at_ms: now_ms + FIRST_RESEND_DELAY_MS,
        }
    }

    /// Forgets the built block and its votes, and sends the proposal to the current verifiers.
    pub fn restart(&mut self, context: &mut Context<B>) {
        (self.built, self.certified_at_ms) = (None, None);
        (self.is_durable, self.submitted_at_ms) = (false, None);
        self.acknowledging_validators.clear();
        self.resend_proposal(context);
    }

    pub fn is_certified(&self) -> bool {
        self.certified_at_ms.is_some()
    }

    /// Whether the block was sealed in expectation of the slices of `master_height`.
    pub fn expects_slices(&self, master_height: u64) -> bool {
        master_height > self.complete_height
    }

    /// Returns whether the slices have been final for a tick, and the block is still not built.
    pub fn poll_slice_timeout(&self, context: &mut Context<B>) -> bool {
        matches!(self.queue_state, QueueState::AwaitingSlices(since_ms) if context.poll_deadline(since_ms + TICK_MS))
    }

    fn update_queue_state(&mut self, context: &Context<B>) {
        let master_ref = get_master_ref(&self.proposal);
        if matches!(self.queue_state, QueueState::AwaitingFinality)
            && master_ref <= context.master.height
        {
            self.master_wait_ms =
                (context.now.chain_ms).saturating_sub(self.proposal.chain_time_ms);
            self.queue_state = QueueState::AwaitingSlices(context.now.monotonic_ms);
        }
        if self.built.is_some() || master_ref <= context.inbound.complete_master_height {
            self.queue_state = QueueState::Available;
        }
    }

    /// The block's tick, and when the owner and a quorum had stored it, less its wait for `master_ref`.
    /// Unlike the arrival of the votes, that time depends only on the block's size and its way to the verifiers.
    pub fn get_storage_times_ms(&self) -> (u64, u64) {
        let stored_at_ms = self.certified_at_ms.max(self.submitted_at_ms).unwrap_or(0);
        (
            self.proposal.chain_time_ms,
            stored_at_ms.saturating_sub(self.master_wait_ms),
        )
    }

    pub fn handle_support(&mut self, context: &Context<B>, event: OwnerEvent) {
        if (self.built.as_ref()).is_none_or(|(_, hash)| *hash != event.get_block().1) {
            return;
        }
        match event {
            OwnerEvent::Acknowledged { validator, .. } => {
                self.acknowledging_validators.insert(validator);
            }
            OwnerEvent::Certified {
                certified_at_ms, ..
            } => self.record_certification(context, certified_at_ms),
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
        let may_have_votes = !matches!(self.queue_state, QueueState::AwaitingFinality);
        while may_have_votes && !self.is_certified() && context.poll_deadline(self.resend_at_ms) {
            self.resend_proposal(context);
        }
    }

    fn resend_proposal(&mut self, context: &mut Context<B>) {
        self.resend_at_ms = context.now.monotonic_ms + RESEND_INTERVAL_MS;
        let recipients = (context.config.verifiers.iter())
            .filter(|(_, validator)| !self.acknowledging_validators.contains(validator))
            .map(|(node, _)| *node);
        context.push_action(Action::SendProposal(
            self.proposal.clone(),
            recipients.collect(),
        ));
    }

    /// Marks the built block as certified, and logs that the first time.
    pub fn record_certification(&mut self, context: &Context<B>, certified_at_ms: u64) {
        let (Some((header, _)), None) = (&self.built, self.certified_at_ms) else {
            return;
        };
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
