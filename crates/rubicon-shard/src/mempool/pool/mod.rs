//! Moves externals between the mempool's states, within the window.

mod blocks;
mod checks;

use std::collections::VecDeque;

use rubicon_engine::{ExternalSummary, OutcomeClass};
use rubicon_types::{Address, Hash, Limits, MonotonicMs, ShardId};

use super::{
    candidate::{Candidate, Chunk, ConnectionId, Rejection, Released, SessionId, SubmissionId},
    flush::FlushSchedule,
    funds::{Coverage, Funding},
    queue::{FullFlag, Queue},
    senders::Senders,
};
use crate::{
    context::Now,
    window::{BindingLimit, Size, Window},
};

/// A batch is checked and sent without waiting for a flush once it has this many externals, or
/// this part of `max_block_work`.
const FULL_BATCH_COUNT: u64 = 1024;
const FULL_BATCH_WORK_DIVISOR: u64 = 50;
/// An express batch has at most this part of a block's externals, and of its window.
const EXPRESS_DIVISOR: u64 = 16;
/// How long gaps wait at the start of a term, while all clients reconnect and replay.
const RECONNECT_WAIT_MS: u64 = 250;
/// Externals that arrive this early in a term count as replayed. Their successors wait for them,
/// because a copy on a shorter queue would otherwise supersede them (`journal/decisions/admission/admission.md`).
const REPLAY_WINDOW_MS: u64 = 1_000;

struct ReadyExternal<X> {
    external: X,
    size: Size,
    /// `None` for those of abandoned blocks, which come first. Nothing overtakes them.
    sender_key: Option<u64>,
    is_express: bool,
    /// It enters no block with an earlier chain time, even if that block is late.
    released_at_ms: u64,
}

/// The mempool of one term, for externals of type `X`.
///
/// Admission calls [`push_chunk`](Self::push_chunk), and after every call and at
/// [`get_timeout_ms`](Self::get_timeout_ms) drains [`poll_check`](Self::poll_check) and
/// [`take_rejections`](Self::take_rejections). It ends each candidate's check with
/// [`accept_candidate`](Self::accept_candidate) or [`drop_candidate`](Self::drop_candidate), and passes
/// final outcomes to [`remove_external`](Self::remove_external).
///
/// The owner calls [`take_batch`](Self::take_batch) at each flush and
/// [`finish_block`](Self::finish_block) after the last one. It gives the externals of abandoned blocks
/// to [`restore_externals`](Self::restore_externals).
pub struct Mempool<X> {
    /// The limits of the next block.
    pub window: Window,
    queue: Queue<X>,
    senders: Senders<X>,
    ready: VecDeque<ReadyExternal<X>>,
    schedule: FlushSchedule,
    full_batch: Size,
    started_ms: MonotonicMs,
    /// Externals that arrived up to this monotonic time are due, even in a small batch.
    due_ms: MonotonicMs,
    /// The same for the flush before.
    previous_due_ms: MonotonicMs,
    /// Whether the last step found earlier externals still queued or being checked.
    has_backlog: bool,
    /// Whether that step's express batch has yet to be taken.
    is_express_due: bool,
    /// The monotonic time since which a full batch has been queued.
    full_since_ms: Option<MonotonicMs>,
    checking_size: Size,
    ready_size: Size,
    /// The externals of the unfinished block, and its chain time.
    block_size: Size,
    block_time_ms: u64,
    /// See [`Self::limit_block_work`].
    block_work_limit: u64,
    /// The declared work of the last finished block's externals.
    previous_block_work: u64,
    /// The highest total work of an external that is ready or in the unfinished block.
    largest_work: u64,
    /// A free space that no queued external fitted in, since the last step.
    unusable_space: Option<Size>,
    /// What kept due externals out at the last step of the schedule.
    binding_limit: BindingLimit,
}

impl<X> Mempool<X> {
    /// Creates the mempool of a term of `shard` that starts while `stalled_shard_count` shards have missed blocks.
    pub fn new(
        now: Now,
        limits: &Limits,
        shard: ShardId,
        shard_count: u8,
        stalled_shard_count: usize,
    ) -> Self {
        let mut queue = Queue::new(shard_count);
        if stalled_shard_count > 1 {
            queue.expect_backlog(now.monotonic_ms);
        }
        Self {
            window: Window::new(limits, shard_count, stalled_shard_count),
            queue,
            senders: Senders::new(limits.max_account_work.max(1)),
            ready: VecDeque::new(),
            schedule: FlushSchedule::new(now.chain_ms, shard),
            full_batch: Size {
                count: FULL_BATCH_COUNT,
                total_work: limits.max_block_work.div_ceil(FULL_BATCH_WORK_DIVISOR),
                ..Size::MAX
            },
            started_ms: now.monotonic_ms,
            due_ms: MonotonicMs::ZERO,
            previous_due_ms: MonotonicMs::ZERO,
            has_backlog: false,
            is_express_due: false,
            full_since_ms: None,
            checking_size: Size::default(),
            ready_size: Size::default(),
            block_size: Size::default(),
            block_time_ms: 0,
            block_work_limit: u64::MAX,
            previous_block_work: 0,
            largest_work: 0,
            unusable_space: None,
            binding_limit: BindingLimit::None,
        }
    }

    /// Sets the limits of the unfinished block and of those after it.
    pub fn set_limits(&mut self, limits: &Limits) {
        self.window.set_limits(limits);
        self.senders.max_sender_work = limits.max_account_work.max(1);
        self.full_batch.total_work = limits.max_block_work.div_ceil(FULL_BATCH_WORK_DIVISOR);
    }

    /// Whether an external of `size` fits in an empty block.
    fn fits_in_block(&self, size: Size) -> bool {
        size.fits_in(Size {
            total_work: u64::MAX,
            ..self.window.get_limit()
        })
    }

    /// Forgets every submission and outstanding check, after their sessions were closed. Ready externals stay.
    pub fn forget_submissions(&mut self, now: Now) {
        self.queue.clear();
        self.senders.clear();
        (self.checking_size, self.started_ms) = (Size::default(), now.monotonic_ms);
    }

    /// The number of queued externals.
    pub fn queued_count(&self) -> u64 {
        self.queue.size().count
    }

    /// The externals that wait for a block.
    pub fn ready_size(&self) -> Size {
        self.ready_size
    }

    /// The number of accepted externals that are not yet in a final block.
    pub fn pending_count(&self) -> usize {
        self.senders.pending_count()
    }

    /// Whether the external with `id` is accepted and not yet in a final block.
    pub fn contains_external(&self, id: &Hash) -> bool {
        self.senders.contains_external(id)
    }

    /// What the sender of an external can pay of it. `None` if it is a copy of an accepted one.
    pub fn get_coverage(&self, summary: &ExternalSummary, funding: &Funding) -> Option<Coverage> {
        (!self.contains_external(&summary.id))
            .then(|| self.senders.get_coverage(&summary.sender, funding))
    }

    /// The flag that tells the sessions of `connection` to refuse externals.
    pub fn get_full_flag(&mut self, connection: ConnectionId) -> FullFlag {
        self.queue.get_full_flag(connection)
    }

    /// The chain time at which to call [`Self::poll_check`] even if nothing else has happened.
    pub fn get_timeout_ms(&self) -> u64 {
        self.schedule.get_next_step_ms()
    }

    /// Removes and returns the submissions that have been dropped.
    pub fn take_rejections(&mut self) -> Vec<(SubmissionId, Rejection)> {
        std::mem::take(&mut self.senders.totals.rejected)
    }

    /// Makes the `min_next_sequence` of each candidate of `chunk` apply to its copies on other sessions.
    /// Call it for every chunk, also one that is refused.
    pub fn record_bounds(
        &mut self,
        now: Now,
        chunk: &Chunk<X>,
        is_open: impl Fn(SessionId) -> bool,
    ) {
        for candidate in &chunk.candidates {
            (self.senders.totals.bounds).record_bound(now.monotonic_ms, candidate, &is_open);
        }
    }

    /// Queues `chunk`, which arrived on `connection`.
    pub fn push_chunk(&mut self, now: Now, connection: ConnectionId, chunk: Chunk<X>) {
        if now.monotonic_ms < self.started_ms + REPLAY_WINDOW_MS {
            (chunk.candidates.iter())
                .for_each(|candidate| self.senders.expect_external(&candidate.summary));
        }
        let shed = self.queue.push_chunk(connection, chunk, now.monotonic_ms);
        self.reject_shed(shed);
    }

    /// Lets queued externals wait as long as after an outage.
    pub fn expect_backlog(&mut self, now: Now) {
        self.queue.expect_backlog(now.monotonic_ms);
    }

    fn reject_shed(&mut self, submissions: Vec<SubmissionId>) {
        if !submissions.is_empty() {
            self.senders.forget_all_expected();
        }
        let rejections = submissions
            .into_iter()
            .map(|submission| (submission, Rejection::Overloaded));
        self.senders.totals.rejected.extend(rejections);
    }

    /// Externals that arrived before this monotonic time no longer wait for a gap to be filled.
    fn compute_gap_barrier_ms(&self, now: Now) -> MonotonicMs {
        if now.monotonic_ms < self.started_ms + RECONNECT_WAIT_MS {
            return MonotonicMs::ZERO;
        }
        (now.monotonic_ms + 1).subtract_duration(self.schedule.get_gap_wait_ms(now.chain_ms))
    }

    fn collect_released(&mut self, now: Now) {
        for Released {
            external,
            size,
            sender_key,
            is_express,
        } in self.senders.totals.released.drain(..)
        {
            self.ready_size += size;
            self.largest_work = self.largest_work.max(size.total_work);
            self.ready.push_back(ReadyExternal {
                external,
                size,
                sender_key: Some(sender_key),
                is_express,
                released_at_ms: now.chain_ms,
            });
        }
    }

    /// One external that exceeds the whole window counts as half of it, so that it does not keep all
    /// others out of its block. Those must then fit.
    fn get_uncounted_work(&self) -> u64 {
        let window_work = self.window.get_limit().total_work;
        match self.largest_work > window_work {
            true => self.largest_work - window_work / 2,
            false => 0,
        }
    }

    /// Charges bad signatures to the connection that sent them.
    pub fn record_signatures(
        &mut self,
        connection: ConnectionId,
        checked_count: usize,
        bad_count: usize,
    ) {
        self.queue
            .record_signatures(connection, checked_count, bad_count);
    }

    /// Sets [`Candidate::is_gap_wait_over`] for a checked batch, whose `candidates` are accepted next
    /// in this order. Calling it is optional: it only saves holding and releasing them.
    pub fn mark_ended_gap_waits<'a>(
        &self,
        now: Now,
        candidates: impl DoubleEndedIterator<Item = &'a mut Candidate<X>>,
    ) where
        X: 'a,
    {
        let barrier_ms = self.compute_gap_barrier_ms(now);
        // One bit per 16-bit part of an address. A collision only causes a hold.
        let mut later_senders = vec![0u64; (1 << u16::BITS) / 64];
        for candidate in candidates.rev() {
            let bit = usize::from(u16::from_le_bytes(
                candidate.summary.sender.0.as_chunks().0[4],
            ));
            let (word, mask) = (&mut later_senders[bit / 64], 1 << (bit % 64));
            candidate.is_gap_wait_over = *word & mask == 0 && candidate.arrived_ms < barrier_ms;
            *word |= mask;
        }
    }

    /// Ends the check of `candidate`, whose signature is valid and which final blocks leave open.
    pub fn accept_candidate(
        &mut self,
        candidate: Candidate<X>,
        final_next_sequence: u64,
        funding: &Funding,
    ) {
        let Candidate {
            summary,
            size,
            submission,
            ..
        } = candidate;
        self.checking_size -= size;
        // The queue reorders connections, so a predecessor may come later in the same checked batch.
        self.senders.hold_gaps();
        let result = match self.fits_in_block(size) {
            true => self
                .senders
                .add_external(candidate, final_next_sequence, funding),
            false => Err(Rejection::TooLarge),
        };
        (self.senders.totals.rejected)
            .extend(result.err().map(|rejection| (submission, rejection)));
        self.senders.forget_expected(&summary);
    }

    /// Returns the block space of `candidate`, which will not be accepted, before its check ends.
    pub fn free_space(&mut self, candidate: &mut Candidate<X>) {
        self.checking_size -= std::mem::take(&mut candidate.size);
    }

    /// Ends the check of `candidate`, which the caller answers.
    pub fn drop_candidate(&mut self, candidate: &mut Candidate<X>) {
        self.free_space(candidate);
        self.senders.forget_expected(&candidate.summary);
    }

    /// Speeds up the next calls of [`Self::remove_external`], for a few dozen `summaries`.
    pub fn prefetch_externals(&self, summaries: &[ExternalSummary]) {
        self.senders.prefetch_externals(summaries);
    }

    /// Removes an external that a final block gave `outcome`. Returns who waits for it, and whether the
    /// caller must pass its sender's new balance to [`Self::update_balance`].
    pub fn remove_external(
        &mut self,
        summary: &ExternalSummary,
        outcome: OutcomeClass,
    ) -> Option<(impl Iterator<Item = SubmissionId> + use<X>, bool)> {
        self.senders.remove_external(summary, outcome)
    }

    /// Sets the final `balance` of a sender for which [`Self::remove_external`] asked.
    pub fn update_balance(&mut self, sender: Address, balance: u64) {
        self.senders.update_balance(sender, balance);
    }

    /// Rejects the accepted externals of `sender` that are not yet ready, because a change of its
    /// keys is about to overtake them.
    pub fn reject_held_externals(&mut self, sender: Address) {
        self.senders.reject_all_held(sender);
    }

    /// The limit on the externals of the unfinished block.
    fn get_block_limit(&self) -> Size {
        let block_limit = Size {
            declared_work: self.block_work_limit,
            ..Size::MAX
        };
        self.window.get_limit().min(block_limit)
    }
}
