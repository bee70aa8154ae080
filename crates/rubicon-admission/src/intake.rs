//! The owner's path from a queued payment to the replica's pool, for one ownership term.

use std::{collections::VecDeque, sync::Arc};

use futures::{StreamExt, future::BoxFuture, stream::FuturesOrdered};
use rubicon_api::proto::Reason;
use rubicon_ledger::{DEBIT_WORK, Outcome, SignedPayment};
use rubicon_master::{Congested, Congestion, MasterState, Throttle};
use rubicon_replica::ShardStatus;
use rubicon_types::{Address, Limits, TICK_MS};

use crate::{
    answers::Answers,
    capacity::{BlockSpace, FlushSchedule, Phase, Size, WorkBudget},
    check::{Candidate, CheckedBatch, OVERLOADED, Refusal, SignatureState, UNFUNDED, check_batch},
    follower::spawn_with_result,
    funds::{Coverage, Funding},
    handle::Shared,
    pool::Pool,
    queue::{Chunk, FairQueue},
    session::{ConnectionId, Ticket},
    window::{Execution, OutcomeWindow, Resolution},
};

/// The payments that are checked together, and that trigger a flush between the scheduled ones.
const BATCH_PAYMENTS: usize = 1024;
/// The encoded size of a payment with one transfer.
const SINGLE_TRANSFER_BYTES: u64 = 157;
/// The submissions that wait for the window to decide them.
const MAX_RECHECKS: usize = 1 << 18;
/// How long gaps wait at the start of a term, while all clients reconnect and replay.
const RECONNECT_WAIT_US: u64 = 250_000;
/// Payments that arrive this early in a term count as replayed. Their successors wait for them,
/// because a copy on a shorter queue would otherwise supersede them (`journal/admission.md`).
const REPLAY_WINDOW_US: u64 = 1_000_000;

pub(crate) struct Intake {
    shared: Arc<Shared>,
    pub term: u64,
    started_us: u64,
    pub queue: FairQueue,
    pub pool: Pool,
    budget: WorkBudget,
    space: BlockSpace,
    /// A free space that no queued payment fitted in, since the last point of the flush schedule.
    unusable_space: Option<Size>,
    pub schedule: FlushSchedule,
    /// `None` while no destination is congested.
    congestion: Option<Congestion>,
    throttle: Throttle,
    /// Whether the committee's disks have no room for more blocks that are not archived.
    is_storage_full: bool,
    /// The inbound messages of the shard's last final block.
    internal_count: u32,
    /// Results arrive in the order of dispatch, which keeps each session's order.
    checks: FuturesOrdered<BoxFuture<'static, CheckedBatch>>,
    checking: Size,
    /// Submissions to resolve again against newer state. None of them can enter the pool.
    rechecks: VecDeque<Candidate>,
    /// Payments that arrived up to this monotonic time are due, even in a small batch.
    flush_to_us: u64,
    /// The scheduled time of a last flush that has not completed.
    last_flush_at_ms: Option<u64>,
}

impl Intake {
    pub fn new(shared: Arc<Shared>, term: u64) -> Self {
        let Limits {
            max_external_work,
            max_external_bytes,
            max_account_work,
            ..
        } = shared.config.limits;
        let transfer_work = DEBIT_WORK + u64::from(shared.config.execution_rounds);
        let block_payment_count =
            (max_external_work / transfer_work).min(max_external_bytes / SINGLE_TRANSFER_BYTES);
        let shard_count = shared.genesis.shard_count();
        Self {
            started_us: shared.runtime.monotonic_us(),
            space: BlockSpace::new(&shared.config.limits),
            unusable_space: None,
            shared,
            term,
            queue: FairQueue::new(shard_count, block_payment_count),
            pool: Pool::new(max_account_work.max(1)),
            budget: WorkBudget::new(max_external_work, transfer_work, shard_count),
            schedule: FlushSchedule::new(),
            congestion: None,
            throttle: Throttle::default(),
            is_storage_full: false,
            internal_count: 0,
            checks: FuturesOrdered::new(),
            checking: Size::default(),
            rechecks: VecDeque::new(),
            flush_to_us: 0,
            last_flush_at_ms: None,
        }
    }

    pub fn apply_master_state(&mut self, state: &MasterState) {
        self.internal_count = state.shards[self.shared.shard.shard().index()]
            .header
            .internal_count;
        let congestion = Congestion::new(state);
        let is_enforced = !congestion.is_empty() && !self.shared.shard.ignores_back_pressure();
        self.congestion = is_enforced.then_some(congestion);
    }

    pub fn queue_chunk(&mut self, connection: ConnectionId, chunk: Chunk, answers: &mut Answers) {
        let now_us = self.shared.runtime.monotonic_us();
        if now_us < self.started_us + REPLAY_WINDOW_US {
            (chunk.candidates.iter())
                .for_each(|candidate| self.pool.expect_payment(&candidate.payment));
        }
        let shed = self.queue.push_chunk(connection, chunk, now_us);
        self.refuse_shed(shed, answers);
    }

    fn refuse_shed(&mut self, tickets: Vec<Ticket>, answers: &mut Answers) {
        if !tickets.is_empty() {
            self.pool.forget_all_expected();
        }
        for ticket in tickets {
            answers.refuse_payment(ticket, OVERLOADED);
        }
    }

    /// Handles the point of the flush schedule at `scheduled_ms`.
    pub fn start_phase(
        &mut self,
        scheduled_ms: u64,
        phase: Phase,
        status: &ShardStatus,
        answers: &mut Answers,
    ) {
        let now_us = self.shared.runtime.monotonic_us();
        let shed = self.queue.shed_overdue(now_us);
        self.refuse_shed(shed, answers);
        self.space.start_phase(phase);
        self.unusable_space = None;
        if phase == Phase::Tick {
            self.queue.start_tick();
            self.pool.start_tick();
            self.budget.start_tick(self.internal_count);
            self.report_metrics();
        } else {
            self.flush_to_us = now_us;
        }
        if phase == Phase::LastFlush {
            self.budget.record_certification(status.certification_ms);
        }
        self.dispatch_checks(status);
        if phase != Phase::Tick && self.has_due_payments() {
            // A light connection must not miss its tick because another has used up the capacity.
            let (max_count, max_work) = self.budget.get_reserve();
            let allowance = (self.space).get_allowance(max_work, status.pool_work, self.checking);
            let candidates = self.queue.take_short_queues(max_count, allowance, now_us);
            self.screen_and_check(candidates);
        }
        self.last_flush_at_ms = match phase {
            Phase::LastFlush if !self.checks.is_empty() => Some(scheduled_ms),
            Phase::Tick => self.last_flush_at_ms,
            _ => None,
        };
        if self.checks.is_empty() || phase == Phase::LastFlush {
            self.release_payments(answers);
        }
        self.dispatch_rechecks();
    }

    /// Starts checks while payments are due, and the tick's budget and the CPU pool have room.
    pub fn dispatch_checks(&mut self, status: &ShardStatus) {
        self.is_storage_full = status.is_storage_full;
        self.budget.set_block_limit(status.max_pool_work);
        while self.checks.len() <= self.shared.runtime.thread_count()
            && status.paused_until_ms <= self.shared.runtime.now_ms()
            && let max_work @ 1.. = self
                .budget
                .get_available_work(status.pool_work)
                .saturating_sub(self.checking.work)
            && self.has_due_payments()
            && let allowance = (self.space).get_allowance(max_work, status.pool_work, self.checking)
            && !(self.unusable_space).is_some_and(|space| allowance.space.fits_in(space))
        {
            let now_us = self.shared.runtime.monotonic_us();
            let candidates = self.queue.take_batch(BATCH_PAYMENTS, allowance, now_us);
            self.unusable_space = candidates.is_empty().then_some(allowance.space);
            self.screen_and_check(candidates);
        }
    }

    /// Marks the candidates that would be refused, which spares their signatures, and checks them.
    fn screen_and_check(&mut self, mut candidates: Vec<Candidate>) {
        let now_ms = self.shared.runtime.now_ms();
        let now_us = self.shared.runtime.monotonic_us();
        for candidate in &mut candidates {
            // Behind a backlog, a payment must not take capacity in the next block only to expire there.
            let min_expiry_ms = match candidate.arrived_us + TICK_MS * 1000 <= now_us {
                true => (now_ms + 1).next_multiple_of(TICK_MS),
                false => now_ms,
            };
            // A copy of a pooled payment adds no load, and waits for that payment's result.
            let refusal = self
                .find_refusal(&candidate.payment, min_expiry_ms, now_ms)
                .filter(|_| !self.pool.contains_payment(candidate.payment.id()));
            candidate.refusal = candidate.refusal.or(refusal);
        }
        if !candidates.is_empty() {
            self.spawn_check(candidates);
        }
    }

    fn has_due_payments(&self) -> bool {
        self.queue.payment_count() >= BATCH_PAYMENTS
            || self
                .queue
                .get_oldest_arrival_us()
                .is_some_and(|arrived_us| arrived_us <= self.flush_to_us)
    }

    fn find_refusal(
        &self,
        payment: &SignedPayment,
        min_expiry_ms: u64,
        now_ms: u64,
    ) -> Option<Refusal> {
        if payment.expires_at_ms() < min_expiry_ms {
            return Some(Refusal::new(Reason::Expiring, 2 * TICK_MS));
        }
        if self.is_storage_full {
            return Some(OVERLOADED);
        }
        let verdict = self.throttle.check_payment(
            self.congestion.as_ref()?,
            list_destinations(payment),
            now_ms,
        );
        verdict.err().map(refuse_congested)
    }

    pub fn dispatch_rechecks(&mut self) {
        while self.checks.len() <= 2 * self.shared.runtime.thread_count()
            && !self.rechecks.is_empty()
        {
            let candidates = self
                .rechecks
                .drain(..self.rechecks.len().min(8 * BATCH_PAYMENTS))
                .collect();
            self.spawn_check(candidates);
        }
    }

    fn spawn_check(&mut self, candidates: Vec<Candidate>) {
        self.checking = self.checking.saturating_add(sum_sizes(&candidates));
        let check = check_batch(
            self.shared.runtime.clone(),
            self.shared.shard.clone(),
            self.shared.config.fee,
            candidates,
        );
        self.checks.push_back(spawn_with_result(
            &self.shared.runtime,
            "admission_check",
            check,
        ));
    }

    /// Returns the oldest outstanding check, or `None` at once if there is none.
    pub async fn receive_checked(&mut self) -> Option<CheckedBatch> {
        self.checks.next().await
    }

    /// Answers or pools the payments of `batch`.
    pub fn commit_batch(
        &mut self,
        batch: CheckedBatch,
        window: &OutcomeWindow,
        answers: &mut Answers,
    ) {
        self.checking = self.checking.saturating_sub(sum_sizes(&batch.candidates));
        self.charge_signatures(&batch.candidates);
        let is_current =
            (batch.state_block).is_some_and(|block| block.height == window.last_block().height);
        for candidate in batch.candidates {
            let (sender, sequence) = (candidate.payment.sender(), candidate.payment.sequence());
            if candidate.signature == SignatureState::Invalid {
                answers.refuse_payment(candidate.ticket, Refusal::new(Reason::BadSignature, 0));
            } else {
                let resolution = batch.state_block.map_or(Resolution::Undecided, |block| {
                    window.resolve_payment(&candidate.payment, &block, candidate.next_sequence)
                });
                self.commit_candidate(candidate, resolution, is_current, window, answers);
            }
            self.pool.forget_expected(sender, sequence);
        }
        self.release_payments(answers);
        if self.checks.is_empty()
            && let Some(scheduled_ms) = self.last_flush_at_ms.take()
        {
            self.schedule.record_flush(
                self.shared
                    .runtime
                    .now_us()
                    .saturating_sub(scheduled_ms * 1000),
            );
        }
    }

    fn commit_candidate(
        &mut self,
        candidate: Candidate,
        resolution: Resolution,
        is_state_current: bool,
        window: &OutcomeWindow,
        answers: &mut Answers,
    ) {
        let is_verified = candidate.signature == SignatureState::Valid;
        match resolution {
            Resolution::Open { next_sequence } => match (candidate.refusal, next_sequence) {
                (None, Some(next_sequence)) if is_verified => {
                    self.admit_candidate(candidate, next_sequence, is_state_current, answers)
                }
                (refusal, _) => {
                    let refusal =
                        refusal.unwrap_or(Refusal::new(Reason::UnknownSender, 2 * TICK_MS));
                    answers.refuse_payment(candidate.ticket, refusal);
                }
            },
            Resolution::Undecided => self.queue_recheck(candidate, OVERLOADED, answers),
            Resolution::Executed(_) if !is_verified => {
                self.queue_recheck(candidate, OVERLOADED, answers)
            }
            _ => answers.answer_payment(
                candidate.ticket,
                &candidate.payment,
                resolution,
                &window.last_block(),
            ),
        }
    }

    /// Only a verified payment uses up a destination's allowance, so forgeries cannot exhaust it.
    fn admit_candidate(
        &mut self,
        candidate: Candidate,
        next_sequence: u64,
        is_state_current: bool,
        answers: &mut Answers,
    ) {
        let (payment, size) = (&candidate.payment, Size::of(&candidate));
        let fee = self.shared.executor.compute_fee(payment);
        let funding = Funding::new(payment, fee, candidate.balance, is_state_current);
        if !self.pool.contains_payment(payment.id())
            && let Err(refusal) = self.charge_destinations(payment, &funding)
        {
            return answers.refuse_payment(candidate.ticket, refusal);
        }
        if self.pool.add_payment(candidate, next_sequence, &funding) {
            self.budget.record_admission(size.work);
            self.space.record_admission(size);
        }
    }

    /// Takes the allowance of congested destinations for a payment that its sender can afford. One that
    /// would fail gets none, and may not pass without any, because a credit could make it succeed.
    fn charge_destinations(
        &mut self,
        payment: &SignedPayment,
        funding: &Funding,
    ) -> Result<(), Refusal> {
        let mut destinations = list_destinations(payment);
        let verdict = match (
            self.pool.get_coverage(&payment.sender(), funding),
            &self.congestion,
        ) {
            (Coverage::None, _) => return Err(UNFUNDED),
            (_, None) => Ok(()),
            (Coverage::FeeOnly, Some(congestion)) => {
                destinations.try_for_each(|address| congestion.check_destination(&address))
            }
            (Coverage::Full, Some(congestion)) => (self.throttle).admit_payment(
                congestion,
                destinations,
                self.shared.runtime.now_ms(),
            ),
        };
        verdict.map_err(refuse_congested)
    }

    /// Resolves `candidate` again later. It gets `refusal` if final blocks leave it open.
    fn queue_recheck(&mut self, candidate: Candidate, refusal: Refusal, answers: &mut Answers) {
        match self.rechecks.len() < MAX_RECHECKS {
            true => self.rechecks.push_back(Candidate {
                refusal: Some(refusal),
                work: 0,
                ..candidate
            }),
            false => answers.refuse_payment(candidate.ticket, OVERLOADED),
        }
    }

    fn charge_signatures(&mut self, candidates: &[Candidate]) {
        for run in candidates.chunk_by(|left, right| left.connection == right.connection) {
            let count = |state| {
                run.iter()
                    .filter(|candidate| candidate.signature == state)
                    .count()
            };
            let bad_count = count(SignatureState::Invalid);
            let checked_count = count(SignatureState::Valid) + bad_count;
            (self.queue).record_signatures(run[0].connection, checked_count, bad_count);
        }
    }

    fn release_payments(&mut self, answers: &mut Answers) {
        let runtime = &self.shared.runtime;
        let wait_us = self.schedule.get_gap_wait_us(runtime.now_ms());
        let now_us = runtime.monotonic_us();
        if now_us >= self.started_us + RECONNECT_WAIT_US {
            self.pool.release_gaps((now_us + 1).saturating_sub(wait_us));
        }
        for (ticket, refusal) in self.pool.refused.drain(..) {
            answers.refuse_payment(ticket, refusal);
        }
        if !self.pool.released.is_empty() {
            self.shared
                .shard
                .submit_batch(self.term, std::mem::take(&mut self.pool.released));
        }
    }

    /// Answers whoever waits for `payment`, to which the window's last block gave `outcome`.
    pub fn apply_outcome(
        &mut self,
        index: usize,
        payment: &SignedPayment,
        outcome: Outcome,
        window: &OutcomeWindow,
        answers: &mut Answers,
    ) {
        let Some(tickets) = self.pool.remove_payment(payment, outcome) else {
            return;
        };
        let block = window.last_block();
        for ticket in tickets.iter() {
            let reason = match outcome {
                Outcome::Executed | Outcome::InsufficientFunds => {
                    let execution = Execution {
                        block,
                        index,
                        has_failed: outcome != Outcome::Executed,
                    };
                    answers.answer_payment(
                        ticket,
                        payment,
                        Resolution::Executed(execution),
                        &block,
                    );
                    continue;
                }
                Outcome::LifetimeTooLong => Reason::LifetimeTooLong,
                Outcome::UnknownSender => Reason::UnknownSender,
                _ => Reason::SequenceGap,
            };
            let candidate = Candidate {
                signature: SignatureState::Valid,
                ..Candidate::new(payment.clone(), ticket, 0)
            };
            self.queue_recheck(candidate, Refusal::new(reason, TICK_MS), answers);
        }
    }

    fn report_metrics(&self) {
        let labels = [("shard", self.shared.shard.shard().to_string())];
        metrics::gauge!("rubicon_admission_queued_payments", &labels)
            .set(self.queue.payment_count() as f64);
        metrics::gauge!("rubicon_admission_pending_payments", &labels)
            .set(self.pool.payment_count() as f64);
        metrics::gauge!("rubicon_admission_work_budget", &labels).set(self.budget.budget() as f64);
    }
}

fn list_destinations(payment: &SignedPayment) -> impl Iterator<Item = Address> {
    payment.recipients().map(|recipient| recipient.address)
}

fn refuse_congested(congested: Congested) -> Refusal {
    Refusal::new(Reason::DestinationCongested, congested.retry_after_ms)
}

fn sum_sizes(candidates: &[Candidate]) -> Size {
    (candidates.iter().map(Size::of)).fold(Size::default(), Size::saturating_add)
}
