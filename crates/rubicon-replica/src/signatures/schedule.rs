//! When a job starts, and which batches it takes.
//!
//! A large job is cheaper per signature, but takes longer to fill and to run. So a batch's *slack*,
//! the time until its tick, limits how long it waits for others and how large its job grows.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use rubicon_engine::Application;
use rubicon_runtime::Priority;
use rubicon_types::MonotonicMs;

use crate::batch::Batch;

/// After the tick, jobs of this many externals spread the work over all threads.
pub(super) const MIN_JOB_LENGTH: usize = 1024;
/// A job takes batches until it has this many externals. More would gain nothing.
pub(super) const MAX_JOB_LENGTH: usize = 32_768;
/// A vote waits for the background jobs that have taken its batches, and they keep their low priority.
const MAX_LATE_BACKGROUND_JOB_LENGTH: usize = 4096;
/// With AVX-512, a job then runs for about an eighth of the slack, and with AVX2 for a third.
const EXTERNALS_PER_SLACK_MS: usize = 128;
/// A batch waits for others for at most its slack divided by this.
const WAIT_DIVISOR: u64 = 4;

/// A batch, and the collator index of its shard's owner.
pub(super) type OwnedBatch<A> = (u16, Arc<Batch<A>>);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// Submit a job that calls `start_job` and then `finish_job`.
    SubmitJob,
    /// Call `handle_timer` at this time.
    SetTimer(MonotonicMs),
}

/// A job starts at `deadline_ms`, or once enough externals wait for the slack that is left until `tick_ms`.
#[derive(Clone, Copy)]
struct Trigger {
    deadline_ms: MonotonicMs,
    tick_ms: MonotonicMs,
}

impl Trigger {
    const NEVER: Self = Self {
        deadline_ms: MonotonicMs::MAX,
        tick_ms: MonotonicMs::MAX,
    };

    fn min(self, other: Self) -> Self {
        Self {
            deadline_ms: self.deadline_ms.min(other.deadline_ms),
            tick_ms: self.tick_ms.min(other.tick_ms),
        }
    }

    fn compute_job_length(self, now_ms: MonotonicMs) -> usize {
        let slack_ms = self.tick_ms.saturating_sub(now_ms) as usize;
        (slack_ms.saturating_mul(EXTERNALS_PER_SLACK_MS)).clamp(MIN_JOB_LENGTH, MAX_JOB_LENGTH)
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
    /// The most that a job takes because of a backlog.
    max_share: usize,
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
    pub fn new(thread_count: usize, priority: Priority) -> Self {
        Self {
            thread_count,
            max_share: match priority {
                Priority::Critical => MAX_JOB_LENGTH,
                _ => MAX_LATE_BACKGROUND_JOB_LENGTH,
            },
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
        let trigger = Trigger {
            deadline_ms: now_ms + slack_ms / WAIT_DIVISOR,
            tick_ms: now_ms + slack_ms,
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
        let deadline_ms = self.trigger.deadline_ms;
        let is_full = self.external_count >= self.trigger.compute_job_length(now_ms);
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
    pub fn start_job(&mut self, now_ms: MonotonicMs) -> Vec<OwnedBatch<A>> {
        let share = (self.external_count / self.thread_count).min(self.max_share);
        let job_length = share.max(self.trigger.compute_job_length(now_ms));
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
