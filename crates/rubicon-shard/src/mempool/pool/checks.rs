//! Decides when queued externals are checked, and how many.

use super::{EXPRESS_DIVISOR, FULL_BATCH_COUNT, Mempool};
use crate::{
    context::Now,
    mempool::{
        Batching, Candidate,
        flush::Step,
        queue::{Allowance, Selection},
    },
    window::{BindingLimit, Size},
};

/// A larger check costs less per signature. So before a tick's last interval, a full batch waits for
/// this many externals. The first call after [`LARGE_BATCH_WAIT_MS`], or the next step, ends the wait,
/// because verifiers idle meanwhile (`journal/measurements/cpu-per-payment.md`).
const LARGE_BATCH_COUNT: u64 = 2048;
const LARGE_BATCH_WAIT_MS: u64 = 50;
/// An express batch has at most this many externals.
const MAX_EXPRESS_COUNT: u64 = 512;
/// It serves the connections that have at most this part of the mean connection's backlog.
const SHORT_QUEUE_DIVISOR: u64 = 4;

impl<X> Mempool<X> {
    /// Does what is due at `now`. Returns the next candidates to check: an [express](Candidate::is_express) batch, or
    /// another one if `has_free_thread`.
    pub fn poll_check(&mut self, now: Now, has_free_thread: bool) -> Option<Vec<Candidate<X>>> {
        while let Some(step) = self.schedule.poll_step(now.chain_ms) {
            self.start_step(now, step);
        }
        self.senders.release_gaps(self.compute_gap_barrier_ms(now));
        // Deferred externals come first, but leave half of the window to the queue.
        let deferred_limit = self
            .window
            .get_limit()
            .scale_by(self.schedule.get_fractions().0 / 2.0);
        self.release_externals(now, deferred_limit - self.senders.totals.deferred_size);
        let batch = (self.dequeue_express_batch(now))
            .or_else(|| has_free_thread.then(|| self.dequeue_batch(now)).flatten());
        if let Some(candidates) = batch {
            self.checking_size += candidates.iter().map(|candidate| candidate.size).sum();
            return Some(candidates);
        }
        if self.schedule.is_last_step() {
            self.release_externals(now, Size::MAX);
            self.binding_limit = self.find_admission_limit(now);
        }
        if self.checking_size.count == 0 {
            self.schedule.record_checks_finished(now.chain_ms);
        }
        None
    }

    fn start_step(&mut self, now: Now, step: Step) {
        let shed = self.queue.shed_overdue(now.monotonic_ms);
        self.reject_shed(shed);
        self.unusable_space = None;
        match step {
            Step::Flush => {
                self.has_backlog = self.checking_size.count > 0 || self.has_due_externals();
                self.is_express_due = self.has_backlog;
                (self.previous_due_ms, self.due_ms) = (self.due_ms, now.monotonic_ms);
            }
            Step::Tick => {
                self.queue.start_tick();
                self.senders.start_tick();
            }
        }
    }

    /// Makes the released externals ready, with deferred ones up to `deferred_space` and the window.
    fn release_externals(&mut self, now: Now, deferred_space: Size) {
        self.collect_released(now);
        let allowance = self.get_allowance(now, Size::default());
        // The last deferred external could exceed a limit that no external may exceed.
        let free_space = match allowance.max_space.total_work {
            u64::MAX => allowance.paced_space,
            _ => Size::default(),
        };
        self.senders
            .release_deferred(deferred_space.min(free_space));
        self.collect_released(now);
    }

    /// What is left for the next tick's block, besides `reserved_size`.
    fn get_allowance(&self, now: Now, reserved_size: Size) -> Allowance {
        let mut used = reserved_size + self.checking_size + self.ready_size;
        if self.block_time_ms > now.chain_ms {
            used += self.block_size;
        }
        // After its tick, the largest external's block is no longer part of `used`.
        let uncounted_work = match self.largest_work <= used.total_work {
            true => self.get_uncounted_work(),
            false => 0,
        };
        used.total_work -= uncounted_work;
        let (limit, (paced_fraction, max_fraction)) =
            (self.get_block_limit(), self.schedule.get_fractions());
        let mut max_space = limit.scale_by(max_fraction) - used;
        if uncounted_work == 0 {
            max_space.total_work = u64::MAX;
        }
        Allowance {
            paced_space: limit.scale_by(paced_fraction) - used,
            max_space,
            is_block_empty: used.count == 0,
        }
    }

    /// Whether `candidate`, which has just left the queue, was already due at an earlier flush.
    pub fn has_missed_flush(&self, candidate: &Candidate<X>) -> bool {
        candidate.arrived_ms < self.previous_due_ms
    }

    fn has_due_externals(&self) -> bool {
        (self.queue.get_oldest_arrival_ms()).is_some_and(|arrived_ms| arrived_ms <= self.due_ms)
    }

    fn can_use_allowance(&self, allowance: &Allowance) -> bool {
        !allowance.paced_space.is_exhausted()
            && !(self.unusable_space).is_some_and(|space| allowance.max_space.fits_in(space))
    }

    /// The number of externals like the queued ones that fit in a block.
    fn count_block_externals(&self) -> u64 {
        self.window.get_limit().count_fitting(self.queue.size())
    }

    /// The most externals in an express batch, and in a queue that gets a turn there.
    fn compute_express_limits(&self) -> (u64, u64) {
        let max_count = (self.count_block_externals() / EXPRESS_DIVISOR).min(MAX_EXPRESS_COUNT);
        let mean_backlog = (self.queue.size().count + self.checking_size.count)
            / self.queue.count_waiting_connections().max(1);
        (max_count, max_count.min(mean_backlog / SHORT_QUEUE_DIVISOR))
    }

    fn dequeue_express_batch(&mut self, now: Now) -> Option<Vec<Candidate<X>>> {
        if !std::mem::take(&mut self.is_express_due) {
            return None;
        }
        let (max_count, max_length) = self.compute_express_limits();
        self.queue.set_block_count(self.count_block_externals());
        let mut allowance = self.get_allowance(now, self.senders.totals.reserved_size);
        // The backlog may have spent the window before the grant fell.
        let work = self.window.get_limit().total_work / EXPRESS_DIVISOR;
        (
            allowance.paced_space.total_work,
            allowance.max_space.total_work,
        ) = (work, work);
        allowance.is_block_empty = false;
        let mut candidates = (self.queue).take_batch(
            max_count,
            Selection::ShortQueues { max_length },
            allowance,
            now.monotonic_ms,
        );
        candidates
            .iter_mut()
            .for_each(|candidate| candidate.is_express = true);
        (!candidates.is_empty()).then_some(candidates)
    }

    fn dequeue_batch(&mut self, now: Now) -> Option<Vec<Candidate<X>>> {
        let mut allowance = self.get_allowance(now, self.senders.totals.reserved_size);
        let max_batch = Size {
            count: match self.schedule.is_last_interval() {
                true => FULL_BATCH_COUNT,
                false => LARGE_BATCH_COUNT,
            },
            ..self.full_batch
        };
        self.full_since_ms = ((self.full_batch - self.queue.size()).is_exhausted())
            .then(|| self.full_since_ms.unwrap_or(now.monotonic_ms));
        let is_due = (max_batch - self.queue.size()).is_exhausted()
            || (self.full_since_ms)
                .is_some_and(|since_ms| since_ms + LARGE_BATCH_WAIT_MS <= now.monotonic_ms)
            || self.has_due_externals();
        if !is_due || !self.can_use_allowance(&allowance) {
            return None;
        }
        allowance.paced_space = allowance.paced_space.min(max_batch);
        self.queue.set_block_count(self.count_block_externals());
        // The next step's express batch is accepted sooner than this one.
        let selection = match self.has_backlog {
            true => {
                let (total_length, max_length) = self.compute_express_limits();
                Selection::ExceptShortQueues {
                    max_length,
                    total_length,
                    after_ms: self.due_ms,
                }
            }
            false => Selection::All,
        };
        // A search for forgeries costs enough without smaller batches.
        let max_cost = max_batch.count * Batching::Screened.get_cost();
        let candidates = (self.queue).take_batch(max_cost, selection, allowance, now.monotonic_ms);
        self.unusable_space = candidates.is_empty().then_some(allowance.max_space);
        (!candidates.is_empty()).then_some(candidates)
    }

    fn find_admission_limit(&self, now: Now) -> BindingLimit {
        let allowance = self.get_allowance(now, self.senders.totals.reserved_size);
        if !self.has_due_externals() && !self.senders.has_deferred() {
            BindingLimit::None
        } else if self.can_use_allowance(&allowance) {
            BindingLimit::OwnerChecks
        } else {
            let sample = self.block_size + self.ready_size + self.queue.size();
            self.window
                .find_binding_limit(allowance.paced_space, sample)
        }
    }
}
