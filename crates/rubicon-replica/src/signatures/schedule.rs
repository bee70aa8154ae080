//! When a job starts, and which batches it takes.
//!
//! A large job is cheaper per signature, but takes longer to fill and to run. So a batch's *slack*,
//! the time until its tick, limits how long it waits for others and how large its job grows.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use rubicon_engine::Application;
use rubicon_types::MonotonicMs;

use crate::batch::Batch;

/// After the tick, jobs of this many externals spread the work over all threads.
pub(super) const MIN_JOB_LENGTH: usize = 1024;
/// A job takes batches until it has this many externals. More would gain nothing.
pub(super) const MAX_JOB_LENGTH: usize = 16_384;
/// With AVX-512, a job then runs for about a tenth of the slack, and with AVX2 for a third.
const EXTERNALS_PER_SLACK_MS: usize = 80;
/// A batch waits for others for at most its slack divided by this.
const WAIT_DIVISOR: u64 = 16;

/// A batch, and the collator index of its shard's owner.
pub(super) type OwnedBatch<A> = (u16, Arc<Batch<A>>);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// Submit a job that calls `start_job` and then `finish_job`.
    SubmitJob,
    /// Call `handle_timer` at this time.
    SetTimer(MonotonicMs),
}

/// A job starts at `deadline_ms`, or once `job_length` externals wait.
#[derive(Clone, Copy)]
struct Trigger {
    deadline_ms: MonotonicMs,
    job_length: usize,
}

impl Trigger {
    const NEVER: Self = Self {
        deadline_ms: MonotonicMs::MAX,
        job_length: MAX_JOB_LENGTH,
    };

    fn min(self, other: Self) -> Self {
        Self {
            deadline_ms: self.deadline_ms.min(other.deadline_ms),
            job_length: self.job_length.min(other.job_length),
        }
    }
}

struct Entry<A: Application> {
    owner: u16,
    /// A batch is freed once its height is final, so a verifier that is behind the quorum skips it.
    batch: Weak<Batch<A>>,
    external_count: usize,
    trigger: Trigger,
}

/// The waiting batches of one priority.
pub(super) struct Schedule<A: Application> {
    thread_count: usize,
    entries: VecDeque<Entry<A>>,
    /// The sum over `entries`.
    external_count: usize,
    /// The minimum over `entries`.
    trigger: Trigger,
    /// Whether a submitted job has yet to start. It submits the next one when it does.
    is_job_queued: bool,
    running_count: usize,
    timer_ms: Option<MonotonicMs>,
}

impl<A: Application> Schedule<A> {
    pub fn new(thread_count: usize) -> Self {
        Self {
            thread_count,
            entries: VecDeque::new(),
            external_count: 0,
            trigger: Trigger::NEVER,
            is_job_queued: false,
            running_count: 0,
            timer_ms: None,
        }
    }

    /// Queues `batch`, unless a job has taken it.
    pub fn push_batch(
        &mut self,
        now_ms: MonotonicMs,
        slack_ms: u64,
        owner: u16,
        batch: &Arc<Batch<A>>,
    ) {
        if batch.is_claimed() {
            return;
        }
        let job_length = slack_ms as usize * EXTERNALS_PER_SLACK_MS;
        let trigger = Trigger {
            deadline_ms: now_ms + slack_ms / WAIT_DIVISOR,
            job_length: job_length.clamp(MIN_JOB_LENGTH, MAX_JOB_LENGTH),
        };
        self.trigger = self.trigger.min(trigger);
        self.external_count += batch.externals.len();
        self.entries.push_back(Entry {
            owner,
            batch: Arc::downgrade(batch),
            external_count: batch.externals.len(),
            trigger,
        });
    }

    /// Call it after each change. Less than a job's externals also wait for the running jobs to end.
    pub fn poll_step(&mut self, now_ms: MonotonicMs) -> Option<Step> {
        let Trigger {
            deadline_ms,
            job_length,
        } = self.trigger;
        let is_full = self.external_count >= job_length;
        if self.is_job_queued || self.entries.is_empty() || (!is_full && self.running_count > 0) {
            None
        } else if is_full || now_ms >= deadline_ms {
            self.is_job_queued = true;
            Some(Step::SubmitJob)
        } else if self.timer_ms.is_none_or(|at_ms| deadline_ms < at_ms) {
            self.timer_ms = Some(deadline_ms);
            Some(Step::SetTimer(deadline_ms))
        } else {
            None
        }
    }

    pub fn handle_timer(&mut self, at_ms: MonotonicMs) {
        self.timer_ms.take_if(|timer_ms| *timer_ms == at_ms);
    }

    /// Claims the oldest batches. A backlog for every thread makes the job larger, whatever the slack.
    pub fn start_job(&mut self) -> Vec<OwnedBatch<A>> {
        let share = self.external_count / self.thread_count;
        let job_length = share.clamp(self.trigger.job_length, MAX_JOB_LENGTH);
        let (mut batches, mut external_count) = (Vec::new(), 0);
        while external_count < job_length
            && let Some(entry) = self.entries.pop_front()
        {
            self.external_count -= entry.external_count;
            if let Some(batch) = entry.batch.upgrade().filter(|batch| batch.claim_check()) {
                external_count += entry.external_count;
                batches.push((entry.owner, batch));
            }
        }
        let triggers = self.entries.iter().map(|entry| entry.trigger);
        self.trigger = triggers.fold(Trigger::NEVER, Trigger::min);
        (self.is_job_queued, self.running_count) = (false, self.running_count + 1);
        batches
    }

    pub fn finish_job(&mut self) {
        self.running_count -= 1;
    }
}
