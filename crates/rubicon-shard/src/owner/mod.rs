//! One ownership term: fills a draft between ticks, seals it at the tick, and submits it.
//!
//! Every attempt is logged with `outcome` set to `produced` (final), `abandoned`
//! (its externals return to the mempool), `undecided` (the same, but it may be or become
//! final) or `aborted` (it could not be built).

mod attempt;
mod draft;
mod forecast;
mod limiter;

use std::{collections::VecDeque, fmt::Display, sync::Arc};

use rubicon_engine::{BuildError, PlanError};
use rubicon_master::{OVERLOAD_TIMEOUT_MS, OwnerEvent, TIMING};
use rubicon_types::{Header, MAX_UNFINALIZED_BLOCKS, TICK_MS};

pub(crate) use self::limiter::AttemptLimiter;
use self::{
    attempt::{Attempt, EPOCH_END_REASON, LOST_RACE_REASON, MISSING_SLICE_REASON, count_attempt},
    draft::Draft,
    forecast::SliceForecast,
};
use crate::{
    action::Action,
    clock_guard::ClockGuard,
    context::Context,
    event::{BatchSummary, FinalTip, Flush},
    proposal::{Proposal, ProposalId},
};

const TIMEOUT_REASON: &str = "no_certificate";
/// After this many timeouts, the owner waits for a master block. Every replica keeps each attempt until its height is final.
const MAX_TIMEOUTS_PER_MASTER_BLOCK: u32 = 3;

pub(crate) struct Owner<B> {
    pub term: u64,
    /// The [storage times](Attempt::get_storage_times_ms) of the last block that is final or has a reported quorum.
    pub last_certified_ms: (u64, u64),
    /// Oldest first. Only the last one can lack a reported quorum.
    attempts: VecDeque<Attempt<B>>,
    /// The child of the last attempt, or of the final block if there is none.
    draft: Option<Draft<B>>,
    forecast: SliceForecast,
    /// The chain time of the last sealed proposal. Verifiers accept one per tick.
    sealed_tick_ms: u64,
    /// The tick of the last `aborted` event, so that retries within a tick log once.
    aborted_tick_ms: u64,
    /// The attempts that have timed out since the master chain reached `master_height`.
    timeout_count: u32,
    master_height: u64,
    /// How long the master block at `master_height` took to become final. Slow syncs delay a
    /// certificate by less than that.
    master_delay_ms: u64,
}

impl<B: BatchSummary> Owner<B> {
    /// An earlier run of the process may have sealed the ticks up to `sealed_tick_ms` in `term`.
    pub fn new(term: u64, sealed_tick_ms: u64) -> Self {
        Self {
            term,
            last_certified_ms: (0, 0),
            forecast: SliceForecast::default(),
            attempts: VecDeque::new(),
            draft: None,
            sealed_tick_ms,
            aborted_tick_ms: 0,
            timeout_count: 0,
            master_height: 0,
            master_delay_ms: 0,
        }
    }

    /// Takes every step that is due. The local final block has `final_height`.
    pub fn advance(
        &mut self,
        context: &mut Context<B>,
        final_height: u64,
        limiter: &AttemptLimiter,
        clock_guard: &mut ClockGuard,
    ) {
        self.forecast.update(context);
        self.attempts
            .iter_mut()
            .for_each(|attempt| attempt.advance(context));
        let previous_height = std::mem::replace(&mut self.master_height, context.master.height);
        if previous_height != context.master.height {
            self.timeout_count = 0;
            // The age of the term's first master state may include a stop of the chain.
            if previous_height > 0 {
                self.master_delay_ms = context.now.chain_ms.saturating_sub(context.master.time_ms);
            }
        }
        if std::mem::take(&mut clock_guard.has_unhandled_step) {
            self.handle_clock_step(context);
        }
        if let Some(index) =
            (self.attempts.iter_mut()).position(|entry| entry.poll_omission_timeout(context))
        {
            self.abandon_from(context, index, "omitted");
        }
        if let Some(last) = self.attempts.back() {
            if last.is_supported() {
                self.last_certified_ms = last.get_storage_times_ms();
            } else if last.poll_slice_timeout(context) {
                self.log_missing_slice(context, last.proposal.height);
                self.abandon_from(context, self.attempts.len() - 1, MISSING_SLICE_REASON);
            } else if poll_certificate_timeout(context, last.proposal.chain_time_ms)
                && context.poll_chain_time(last.proposal.chain_time_ms + self.master_delay_ms)
                && last.poll_vote_timeout(context)
            {
                self.abandon_from(context, self.attempts.len() - 1, TIMEOUT_REASON);
                self.timeout_count += 1;
            }
        }
        self.open_draft(context, final_height, limiter);
        let may_seal = self.attempts.back().is_none_or(Attempt::is_supported);
        if let Some(draft) = &mut self.draft {
            let takes_externals = draft.proposal.chain_time_ms >= clock_guard.stepped_from_ms;
            draft.request_flush(context, may_seal, takes_externals);
        }
    }

    /// Resumes at the current tick, after the chain clock has stepped back.
    fn handle_clock_step(&mut self, context: &mut Context<B>) {
        self.sealed_tick_ms = context.now.tick_ms();
        let supported = self.attempts.iter().filter(|entry| entry.is_supported());
        self.abandon_from(context, supported.count(), "clock_stepped");
    }

    /// Fixes the next block's parent and tick, as soon as the parent has been built.
    fn open_draft(
        &mut self,
        context: &mut Context<B>,
        final_height: u64,
        limiter: &AttemptLimiter,
    ) {
        let (entry, tick_ms) = (context.get_entry(), context.now.tick_ms());
        let (parent, parent_hash) = match self.attempts.back().map(|last| &last.built) {
            Some(Some((header, hash))) => (&**header, *hash),
            None if final_height == entry.header.height => (&entry.header, entry.header_hash),
            _ => return,
        };
        let previous_ms = parent.chain_time_ms.max(self.sealed_tick_ms);
        let chain_time_ms = (previous_ms + 1).next_multiple_of(TICK_MS).max(tick_ms);
        if self.attempts.len() < MAX_UNFINALIZED_BLOCKS
            && self.timeout_count < MAX_TIMEOUTS_PER_MASTER_BLOCK
            && limiter.allows_attempt()
        {
            let create_draft = || Draft::new(self.term, parent, parent_hash, chain_time_ms);
            return self
                .draft
                .get_or_insert_with(create_draft)
                .set_chain_time(chain_time_ms);
        }
        let height = parent.height + 1;
        context.poll_chain_time(tick_ms + TICK_MS);
        if chain_time_ms == tick_ms {
            let (reason, detail) = match limiter.allows_attempt() {
                true => (
                    "not_final",
                    "the master chain has not finalized the previous blocks",
                ),
                false => ("no_quorum", "no quorum of the shard's committee answers"),
            };
            self.log_abort(context, height, reason, &detail);
        }
    }

    pub fn handle_ready_externals(&mut self) {
        if let Some(draft) = &mut self.draft {
            draft.has_ready_externals = true;
        }
    }

    /// Sends the flush. Returns the proposal, which the owner builds like any other replica, with its
    /// new batches. A sealed one has all of them, because replicas ignore a tick's second draft.
    pub fn handle_flush(
        &mut self,
        context: &mut Context<B>,
        flush: Flush<B>,
    ) -> Option<(Proposal, Vec<Arc<B>>)> {
        let draft = self.draft.as_mut()?;
        draft.handle_flush(context, &flush, &self.forecast);
        let (proposal, mut batches) = (draft.proposal.clone(), flush.batches);
        if let Some(sealed) = self.draft.take_if(|_| proposal.is_sealed) {
            batches.clone_from(&sealed.batches);
            self.sealed_tick_ms = proposal.chain_time_ms;
            self.attempts
                .push_back(Attempt::new(sealed, context, self.last_certified_ms.1));
            // The block with the newest master block cannot be built. This one reads the newest complete one.
            self.log_missing_slice(context, proposal.height);
        }
        Some((proposal, batches))
    }

    /// Handles the end of a job for the sealed proposal `id`.
    pub fn handle_build_result(
        &mut self,
        context: &mut Context<B>,
        id: ProposalId,
        result: Result<Option<Arc<Header>>, BuildError>,
    ) {
        let Some(last) = self
            .attempts
            .back_mut()
            .filter(|last| last.proposal.id() == id)
        else {
            return;
        };
        let height = last.proposal.height;
        match result {
            Ok(header) => last.built = header.map(|header| (header.clone(), header.hash())),
            Err(BuildError::Plan(PlanError::Missing(input)))
                if last.expects_slices(input.get_master_height()) => {}
            Err(BuildError::Plan(PlanError::Missing(input))) => {
                self.log_abort(context, height, MISSING_SLICE_REASON, &input)
            }
            Err(error) => {
                self.log_abort(context, height, "build_failed", &error);
                self.abandon_from(context, self.attempts.len() - 1, "build_failed");
            }
        }
    }

    pub fn handle_log_sync(&mut self, id: ProposalId, epoch: u32) {
        for attempt in &mut self.attempts {
            let is_built =
                (attempt.built.as_ref()).is_some_and(|(header, _)| header.epoch == epoch);
            attempt.is_durable |= attempt.proposal.id() == id && is_built;
        }
    }

    /// Proposes the oldest lapsed block again. Its hash changes with the epoch, so its descendants are abandoned.
    pub fn restart_lapsed_block(&mut self, context: &mut Context<B>) {
        let is_lapsed = |attempt: &Attempt<B>| {
            (attempt.built.as_ref()).is_some_and(|(header, _)| context.is_lapsed(header))
        };
        if let Some(index) = self.attempts.iter().position(is_lapsed) {
            self.abandon_from(context, index + 1, EPOCH_END_REASON);
            self.attempts[index].restart(context);
        }
    }

    pub fn handle_support(&mut self, context: &Context<B>, event: OwnerEvent) {
        let hash = event.get_block().1;
        if let Some(attempt) = self.attempts.iter_mut().find(|entry| entry.has_hash(&hash)) {
            attempt.handle_support(context, &event);
        }
    }

    /// Forgets the attempt that became final, or abandons them all if another block won its height.
    pub fn handle_final_block(&mut self, context: &mut Context<B>, tip: FinalTip) {
        let is_final = |oldest: &mut Attempt<B>| oldest.has_hash(&tip.hash);
        let Some(mut attempt) = self.attempts.pop_front_if(is_final) else {
            let has_lost = (self.attempts.front()).is_some_and(|oldest| {
                oldest.built.is_some() && oldest.proposal.height == tip.height
            });
            let reason = if has_lost {
                LOST_RACE_REASON
            } else {
                "state_replaced"
            };
            return self.abandon_from(context, 0, reason);
        };
        attempt.record_finality(context, context.master.time_ms);
        self.last_certified_ms = self.last_certified_ms.max(attempt.get_storage_times_ms());
    }

    /// The externals are dropped with the mempool, and clients resend them in order.
    pub fn end_term(self, context: &Context<B>) {
        // The master block that ends the term can also make the owner's last blocks final.
        let final_hash = context.get_entry().header_hash;
        let final_index = (self.attempts.iter()).position(|entry| entry.has_hash(&final_hash));
        for (index, mut attempt) in self.attempts.into_iter().enumerate() {
            match Some(index) <= final_index {
                true => attempt.record_finality(context, context.master.time_ms),
                false => attempt.log_abandonment("term_ended"),
            }
        }
        tracing::info!(
            shard = context.config.shard.0,
            term = self.term,
            "term ended"
        );
    }

    /// Abandons the draft, and the attempts from `index`.
    fn abandon_from(&mut self, context: &mut Context<B>, index: usize, reason: &'static str) {
        let mut batches = Vec::new();
        for attempt in self.attempts.drain(index..) {
            attempt.log_abandonment(reason);
            batches.extend(attempt.batches);
        }
        batches.extend(
            self.draft
                .take()
                .into_iter()
                .flat_map(|draft| draft.batches),
        );
        context.push_action(Action::ReturnExternals {
            batches,
            is_timeout: reason == TIMEOUT_REASON,
        });
    }

    fn log_missing_slice(&mut self, context: &Context<B>, height: u64) {
        if let Some(missing) = context.inbound.missing_slice {
            self.log_abort(context, height, MISSING_SLICE_REASON, &missing);
        }
    }

    fn log_abort(
        &mut self,
        context: &Context<B>,
        height: u64,
        reason: &'static str,
        detail: &dyn Display,
    ) {
        let tick_ms = context.now.tick_ms();
        if std::mem::replace(&mut self.aborted_tick_ms, tick_ms) != tick_ms {
            count_attempt("aborted", reason);
            tracing::warn!(shard = context.config.shard.0, height, term = self.term, outcome = "aborted", reason, %detail, "attempt");
        }
    }
}

/// Returns whether to give up the block at `chain_time_ms`. While the master chain runs and many shards
/// are late, the verifiers are probably still checking it, and a new block would only add to their work.
fn poll_certificate_timeout<B>(context: &mut Context<B>, chain_time_ms: u64) -> bool {
    let master = &context.master;
    let are_verifiers_slow =
        master.time_ms > chain_time_ms && master.has_many_late_shards(context.now.chain_ms);
    context.poll_chain_time(chain_time_ms + TIMING.attempt_timeout_ms)
        && (!are_verifiers_slow || context.poll_chain_time(chain_time_ms + OVERLOAD_TIMEOUT_MS))
}
