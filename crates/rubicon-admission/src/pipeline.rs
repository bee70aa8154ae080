//! Runs the checks that one term's mempool asks for, and answers for its externals.

use std::{collections::VecDeque, sync::Arc};

use rubicon_api::proto::Reason;
use rubicon_engine::{Application, Executor, ExternalOf, ExternalSummary, OutcomeClass};
use rubicon_replica::SharedMempool;
use rubicon_runtime::Priority;
use rubicon_shard::{
    mempool::{Candidate, Funding, Mempool, Rejection},
    window::Size,
};
use rubicon_types::TICK_MS;

use crate::{
    check::{Check, CheckedBatch, get_sender, read_final_state, spawn_batch},
    context::AdmissionContext,
    dispatcher::ResultDispatcher,
    filter::AdmissionFilter,
    key_changes::PendingKeyChanges,
    outcome_window::{Execution, OutcomeWindow, Resolution},
    refusal::{BAD_SIGNATURE, OVERLOADED, Refusal},
    resend_rules::ResendRules,
    running_checks::RunningChecks,
};

/// The submissions that wait for the outcome window to decide them.
const MAX_RECHECKS: usize = 1 << 18;
/// The submissions in one batch that need only their sender's state.
const MAX_UNVERIFIED_BATCH_COUNT: usize = 8192;
/// The outcomes whose mempool entries are loaded into the cache together.
const PREFETCH_COUNT: usize = 32;

pub(crate) struct AdmissionPipeline<A: Application> {
    context: Arc<AdmissionContext<A>>,
    pub mempool: Arc<SharedMempool<A>>,
    pub filter: AdmissionFilter<A>,
    key_changes: PendingKeyChanges,
    resend_rules: ResendRules,
    running: RunningChecks<CheckedBatch<ExternalOf<A>>>,
    /// Submissions to resolve again against newer state. None of them can be accepted.
    rechecks: VecDeque<Check<ExternalOf<A>>>,
}

impl<A: Application> AdmissionPipeline<A> {
    pub fn new(context: Arc<AdmissionContext<A>>, mempool: Arc<SharedMempool<A>>) -> Self {
        let iter_starts = || context.master.finality().iter_starts_after(0);
        let rules =
            iter_starts().flat_map(|approved| approved.start.recovery.resend_rules.iter().copied());
        let expiries = iter_starts().map(|approved| {
            let ranges = approved.start.recovery.iter_refused_expiries().collect();
            (ranges, approved.start.recovery.sender_filter.clone())
        });
        Self {
            resend_rules: ResendRules::new(rules, expiries.collect()),
            filter: AdmissionFilter::new(context.clone()),
            context,
            mempool,
            key_changes: PendingKeyChanges::default(),
            running: RunningChecks::new(),
            rechecks: VecDeque::new(),
        }
    }

    /// Starts the checks that are due, and answers what the mempool has dropped. Returns the chain
    /// time at which to call it again.
    pub fn poll_mempool(&mut self, dispatcher: &mut ResultDispatcher) -> u64 {
        let shared = self.mempool.clone();
        let (mut mempool, now) = shared.lock();
        let max_batch_count = self.context.runtime.thread_count() + 1;
        let (mut batch, mut refused_count) = (Vec::new(), 0);
        while let Some(candidates) =
            mempool.poll_check(now, self.running.batch_count() < max_batch_count)
        {
            let (candidate_count, is_express) = (candidates.len(), candidates[0].is_express);
            let mut checks = self.filter.filter_candidates(now, &mut mempool, candidates);
            for check in checks.iter_mut().filter(|check| check.refusal.is_some()) {
                mempool.free_space(&mut check.candidate);
                refused_count += 1;
            }
            if is_express {
                // The conflicts of an express batch are only known for running checks.
                self.spawn_checks(std::mem::take(&mut batch));
                (batch, refused_count) = (self.spawn_express_checks(checks), 0);
                continue;
            }
            match batch.is_empty() {
                true => batch = checks,
                false => batch.append(&mut checks),
            }
            // Refused candidates need no signature check, so a flood of them must not occupy the threads.
            if batch.len() - refused_count >= candidate_count
                || refused_count >= MAX_UNVERIFIED_BATCH_COUNT
            {
                self.spawn_checks(std::mem::take(&mut batch));
                refused_count = 0;
            }
        }
        self.spawn_checks(batch);
        if mempool.has_full_batch() {
            shared.request_flush();
        }
        let (rejections, timeout_ms) = (mempool.take_rejections(), mempool.get_timeout_ms());
        drop(mempool);
        for (submission, rejection) in rejections {
            dispatcher.refuse_submission(submission, rejection.into());
        }
        timeout_ms
    }

    pub fn dispatch_rechecks(&mut self) {
        while self.running.batch_count() <= 2 * self.context.runtime.thread_count()
            && !self.rechecks.is_empty()
        {
            let checks = (self.rechecks)
                .drain(..self.rechecks.len().min(MAX_UNVERIFIED_BATCH_COUNT))
                .collect();
            self.spawn_checks(checks);
        }
    }

    fn spawn_checks(&mut self, checks: Vec<Check<ExternalOf<A>>>) {
        if checks.is_empty() {
            return;
        }
        let senders = Vec::from_iter(checks.iter().map(get_sender::<A>));
        let batch = spawn_batch(&self.context, checks, Priority::Background);
        self.running.push_batch(&senders, batch);
    }

    /// Returns the `checks` that must stay behind the running ones.
    fn spawn_express_checks(
        &mut self,
        mut checks: Vec<Check<ExternalOf<A>>>,
    ) -> Vec<Check<ExternalOf<A>>> {
        let conflicts = (self.running).extract_conflicts(&mut checks, get_sender::<A>);
        let batch = spawn_batch(&self.context, checks, Priority::Critical);
        self.running.push_express_batch(batch);
        conflicts
    }

    /// Returns the next checked batch, or `None` at once if none is outstanding.
    pub async fn receive_checked(&mut self) -> Option<CheckedBatch<ExternalOf<A>>> {
        self.running.receive_result().await
    }

    /// Answers or accepts the externals of `batch`.
    pub fn commit_batch(
        &mut self,
        mut batch: CheckedBatch<ExternalOf<A>>,
        outcomes: &OutcomeWindow,
        dispatcher: &mut ResultDispatcher,
    ) {
        let shared = self.mempool.clone();
        let (mut mempool, now) = shared.lock();
        charge_signatures(&mut mempool, &batch.checks);
        let candidates = batch.checks.iter_mut().map(|check| &mut check.candidate);
        mempool.mark_ended_gap_waits(now, candidates);
        let is_current =
            (batch.state_block).is_some_and(|block| block.height == outcomes.last_block().height);
        for mut check in batch.checks {
            let resolution = batch.state_block.map_or(Resolution::Undecided, |block| {
                let next_sequence = check.sender.map(|sender| sender.next_sequence);
                outcomes.resolve_external(&check.candidate.summary, &block, next_sequence)
            });
            if self
                .key_changes
                .blocks_external(&mempool, &check.candidate.summary)
            {
                check
                    .refusal
                    .get_or_insert(Rejection::SequencePending.into());
            }
            let refusal = self.resend_rules.check_external(
                &check.candidate.summary,
                check.sender.map_or(0, |sender| sender.next_sequence),
                |id| mempool.contains_external(id) || outcomes.find_execution(id).is_some(),
            );
            check.refusal = check.refusal.or(refusal);
            if let Resolution::Open {
                next_sequence: Some(next_sequence),
            } = resolution
                && let (None, Some(true), Some(sender)) =
                    (check.refusal, check.is_signature_valid, check.sender)
            {
                let funding = Funding {
                    debit: check.debit,
                    balance: sender.balance,
                    is_current,
                    shared: (sender.shared_balance)
                        .map(|shared| (A::Executor::get_sender(&check.candidate.external), shared)),
                };
                let get_coverage = || mempool.get_coverage(&check.candidate.summary, &funding);
                check.refusal = (self.filter)
                    .charge_destinations(now.chain_ms, &check.candidate.external, get_coverage)
                    .err();
                if check.refusal.is_none() {
                    let id = check.candidate.summary.id;
                    mempool.accept_candidate(check.candidate, next_sequence, &funding);
                    for counter in check.overtaken_counters {
                        self.key_changes.add_change(&mut mempool, counter, id);
                    }
                    continue;
                }
            }
            mempool.drop_candidate(&mut check.candidate);
            self.answer_check(check, resolution, outcomes, dispatcher);
        }
    }

    fn answer_check(
        &mut self,
        check: Check<ExternalOf<A>>,
        resolution: Resolution,
        outcomes: &OutcomeWindow,
        dispatcher: &mut ResultDispatcher,
    ) {
        let submission = check.candidate.submission;
        match (resolution, check.is_signature_valid) {
            (_, Some(false)) => dispatcher.refuse_submission(submission, BAD_SIGNATURE),
            (Resolution::Open { .. }, _) => {
                let unknown_sender = Refusal::new(Reason::UnknownSender, 2 * TICK_MS);
                dispatcher.refuse_submission(submission, check.refusal.unwrap_or(unknown_sender));
            }
            _ if needs_recheck(resolution, check.is_signature_valid) => self.queue_recheck(
                Check {
                    refusal: Some(OVERLOADED),
                    ..check
                },
                dispatcher,
            ),
            _ => dispatcher.answer_submission::<A::Executor>(
                submission,
                &check.candidate.external,
                resolution,
                &outcomes.last_block(),
            ),
        }
    }

    /// Resolves `check` again later. It gets its refusal if final blocks leave it open.
    fn queue_recheck(&mut self, check: Check<ExternalOf<A>>, dispatcher: &mut ResultDispatcher) {
        match self.rechecks.len() < MAX_RECHECKS {
            true => self.rechecks.push_back(check),
            false => dispatcher.refuse_submission(check.candidate.submission, OVERLOADED),
        }
    }

    /// Answers whoever waits for `externals`, each with its index and outcome in the last block of
    /// `outcomes`. Returns those to pass to [`Self::update_balance`].
    pub fn apply_outcomes<'a>(
        &mut self,
        externals: impl Iterator<Item = (usize, (&'a ExternalOf<A>, &'a u8))> + Clone,
        outcomes: &OutcomeWindow,
        dispatcher: &mut ResultDispatcher,
    ) -> Vec<&'a ExternalOf<A>> {
        let (shared, block, mut unsecured) =
            (self.mempool.clone(), outcomes.last_block(), Vec::new());
        let (mut mempool, _) = shared.lock();
        let mut upcoming =
            (externals.clone()).map(|(_, (external, _))| ExternalSummary::new::<A>(external));
        let mut summaries = Vec::with_capacity(PREFETCH_COUNT);
        for (offset, (index, (external, outcome))) in externals.enumerate() {
            if offset % PREFETCH_COUNT == 0 {
                summaries.clear();
                summaries.extend(upcoming.by_ref().take(PREFETCH_COUNT));
                mempool.prefetch_externals(&summaries);
            }
            let (summary, class) = (
                summaries[offset % PREFETCH_COUNT],
                A::classify_outcome(*outcome),
            );
            let Some((submissions, needs_balance)) = mempool.remove_external(&summary, class)
            else {
                continue;
            };
            unsecured.extend(needs_balance.then_some(external));
            for submission in submissions {
                if class == OutcomeClass::Skipped {
                    let candidate =
                        Candidate::new(external.clone(), summary, Size::default(), submission);
                    self.recheck_skipped(candidate, block.chain_time_ms, dispatcher);
                } else {
                    let execution = Execution {
                        block,
                        index,
                        has_failed: class == OutcomeClass::Failed,
                        fee: outcomes.get_last_fee(index),
                    };
                    dispatcher.answer_submission::<A::Executor>(
                        submission,
                        external,
                        Resolution::Executed(execution),
                        &block,
                    );
                }
            }
        }
        unsecured
    }

    /// Ends the handling of a final block, after [`Self::apply_outcomes`].
    pub fn finish_block(&mut self) {
        self.key_changes.remove_finished(&self.mempool.lock().0);
        self.dispatch_rechecks();
    }

    /// Handles a verified external that the block at `chain_time_ms` contains but did not run.
    fn recheck_skipped(
        &mut self,
        candidate: Candidate<ExternalOf<A>>,
        chain_time_ms: u64,
        dispatcher: &mut ResultDispatcher,
    ) {
        let verdict = (self.filter).check_lifetime(candidate.summary.expires_at_ms, chain_time_ms);
        let refusal = verdict
            .err()
            .or(Some(Refusal::new(Reason::SequenceGap, TICK_MS)));
        self.queue_recheck(
            Check {
                is_signature_valid: Some(true),
                ..Check::new(candidate, refusal)
            },
            dispatcher,
        );
    }

    /// Gives the mempool the final balance of the sender of `external`.
    pub async fn update_balance(&mut self, external: &ExternalOf<A>) {
        let (engine, mut balance) = (self.context.shard.get_latest_engine(), 0);
        read_final_state(&self.context.shard, |state| {
            let account = state.get_final_account(&A::Executor::get_sender(external));
            let chain_time_ms = state.final_header().chain_time_ms;
            balance = A::read_sender(engine.executor(), account.as_ref(), external, chain_time_ms)
                .map_or(0, |sender| sender.balance);
            account.is_some()
        })
        .await;
        let counter = A::Executor::get_sequence_owner(external);
        self.mempool.lock().0.update_balance(counter, balance);
    }

    pub fn report_metrics(&self) {
        let labels = [("shard", self.context.shard.shard().to_string())];
        let (mempool, _) = self.mempool.lock();
        let limit = mempool.window.get_limit();
        metrics::gauge!("rubicon_admission_queued_payments", &labels)
            .set(mempool.queued_count() as f64);
        metrics::gauge!("rubicon_admission_pending_payments", &labels)
            .set(mempool.pending_count() as f64);
        metrics::gauge!("rubicon_shard_pool_work", &labels)
            .set(mempool.ready_size().declared_work as f64);
        metrics::gauge!("rubicon_admission_work_budget", &labels).set(limit.total_work as f64);
    }
}

fn charge_signatures<X>(mempool: &mut Mempool<X>, checks: &[Check<X>]) {
    for run in
        checks.chunk_by(|left, right| left.candidate.connection == right.candidate.connection)
    {
        let verdicts = run.iter().filter_map(|check| check.is_signature_valid);
        let bad_count = verdicts.clone().filter(|is_valid| !is_valid).count();
        mempool.record_signatures(run[0].candidate.connection, verdicts.count(), bad_count);
    }
}

/// Whether an external with `resolution` must be checked again instead of answered. An answer that
/// shows a payment of the sender must not go to an external whose signature is unchecked.
fn needs_recheck(resolution: Resolution, is_signature_valid: Option<bool>) -> bool {
    match resolution {
        Resolution::Undecided => true,
        Resolution::Executed(_) | Resolution::Displaced { .. } => is_signature_valid.is_none(),
        Resolution::Open { .. } | Resolution::Expired | Resolution::Pruned => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::outcome_window::BlockSummary;

    /// A refused external's signature is not checked, and its sequence number can be used just afterwards.
    #[test]
    fn unchecked_signature_gets_no_answer_that_shows_a_payment_of_the_sender() {
        let block = BlockSummary::default();
        let executed = Resolution::Executed(Execution {
            block,
            index: 0,
            has_failed: false,
            fee: 1,
        });
        let displaced = [false, true].map(|is_expired| Resolution::Displaced { block, is_expired });
        for resolution in displaced.into_iter().chain([executed]) {
            assert!(needs_recheck(resolution, None), "{resolution:?}");
            assert!(!needs_recheck(resolution, Some(true)), "{resolution:?}");
        }
    }
}
