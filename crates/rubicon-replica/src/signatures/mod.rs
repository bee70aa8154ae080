//! A verifier's signature checks.
//!
//! Batches of all shards share one queue per priority. A job verifies several as one, because
//! the cost per signature falls with the size of a check (`journal/decisions/signatures/signature-jobs.md`).

mod job;
mod schedule;
#[cfg(test)]
mod tests;

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rubicon_engine::Application;
use rubicon_runtime::{Priority, Runtime};
use rubicon_shard::window::SIGNATURE_WORK;
use rubicon_types::{MonotonicMs, TICK_MS};

use crate::{
    batch::Batch,
    capacity::Capacity,
    job_queue::{JobClass, Stage},
};
use job::{IsolatedOwners, verify_batches};
use schedule::{Schedule, Step};

/// A verifier process's unfinished checks. The shards' limits on accepted batches bound them.
pub(crate) struct SignatureChecks<A: Application> {
    before_tick: Arc<CheckQueue<A>>,
    after_tick: Arc<CheckQueue<A>>,
}

impl<A: Application> SignatureChecks<A> {
    pub fn new(runtime: &Runtime, capacity: &Arc<Capacity>) -> Self {
        let isolated_owners = Arc::default();
        let create_queue = |priority| {
            Arc::new(CheckQueue {
                runtime: runtime.clone(),
                capacity: capacity.clone(),
                priority,
                isolated_owners: Arc::clone(&isolated_owners),
                schedule: Mutex::new(Schedule::new(runtime.thread_count(), priority)),
            })
        };
        Self {
            before_tick: create_queue(Priority::Background),
            after_tick: create_queue(Priority::Critical),
        }
    }

    /// Verifies `batch` in the background. `owner` is the collator index of its shard's owner.
    pub fn precheck_batch(&self, owner: u16, batch: &Arc<Batch<A>>) {
        let queue = &self.before_tick;
        let slack_ms = (batch
            .delivery
            .tick_ms
            .saturating_sub(queue.runtime.now_ms()))
        .min(TICK_MS);
        queue.update_schedule(|schedule, now_ms| {
            schedule.push_batch(now_ms, slack_ms, owner, batch)
        });
    }

    /// Whether all of `batches` are valid. Those that no job has taken are verified at `priority`.
    pub fn check_batches(
        &self,
        priority: Priority,
        owner: u16,
        batches: Vec<Arc<Batch<A>>>,
    ) -> impl Future<Output = bool> + use<A> {
        let queue = match priority {
            Priority::Critical => &self.after_tick,
            _ => &self.before_tick,
        };
        queue.update_schedule(|schedule, now_ms| {
            (batches.iter()).for_each(|batch| schedule.push_batch(now_ms, 0, owner, batch))
        });
        async move {
            for batch in &batches {
                if !*batch.has_valid_signatures.wait().await {
                    return false;
                }
            }
            true
        }
    }
}

struct CheckQueue<A: Application> {
    runtime: Runtime,
    capacity: Arc<Capacity>,
    priority: Priority,
    isolated_owners: Arc<IsolatedOwners>,
    schedule: Mutex<Schedule<A>>,
}

impl<A: Application> CheckQueue<A> {
    /// Applies `update`, and then submits a job or sets a timer if the schedule needs one.
    fn update_schedule<T>(
        self: &Arc<Self>,
        update: impl FnOnce(&mut Schedule<A>, MonotonicMs) -> T,
    ) -> T {
        let mut schedule = self.schedule.lock();
        let now_ms = self.runtime.monotonic_ms();
        let output = update(&mut schedule, now_ms);
        let step = schedule.poll_step(now_ms);
        drop(schedule);
        if let Some(step) = step {
            self.clone().start_step(step, now_ms);
        }
        output
    }

    fn start_step(self: Arc<Self>, step: Step, now_ms: MonotonicMs) {
        match step {
            Step::SubmitJob => {
                let class = match self.priority {
                    Priority::Critical => JobClass::Block(0, Stage::Execute),
                    _ => JobClass::Precheck,
                };
                drop((self.capacity.clone()).compute(class, move || ((), self.run_job())))
            }
            Step::SetTimer(at_ms) => self.runtime.clone().spawn("signature_timer", async move {
                let delay = Duration::from_millis(at_ms - now_ms);
                self.runtime.sleep(delay).await;
                self.update_schedule(|schedule, _| schedule.handle_timer(at_ms));
            }),
        }
    }

    /// Returns the work that it did.
    fn run_job(self: &Arc<Self>) -> u64 {
        let (batches, now_ms) =
            self.update_schedule(|schedule, now_ms| (schedule.start_job(now_ms), now_ms));
        let repeated_count = verify_batches(&batches, &self.isolated_owners, now_ms);
        self.update_schedule(|schedule, _| schedule.finish_job());
        let external_count: usize = (batches.iter())
            .map(|(_, batch)| batch.externals.len())
            .sum();
        metrics::counter!("rubicon_signature_jobs_total").increment(1);
        metrics::counter!("rubicon_signature_checks_total")
            .increment((external_count + repeated_count) as u64);
        external_count as u64 * SIGNATURE_WORK
    }
}
