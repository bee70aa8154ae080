//! A verifier's signature checks.
//!
//! Batches of all shards share one queue per priority. A job verifies several as one, because
//! the cost per signature falls with the size of a check (`journal/signature-batches.md`).

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use rubicon_engine::Application;
use rubicon_runtime::Priority;
use rubicon_shard::window::SIGNATURE_WORK;

use crate::{
    batch::{Batch, verify_batches},
    capacity::Capacity,
};

/// A further job starts for each this many waiting externals.
const JOB_EXTERNALS: usize = 1024;
/// A background job that finds a backlog takes batches until it has this many externals.
const MAX_JOB_EXTERNALS: usize = 4096;

/// A verifier process's unfinished checks. The shards' limits on accepted batches bound them.
pub(crate) struct SignatureChecks<A: Application> {
    before_tick: Arc<CheckQueue<A>>,
    after_tick: Arc<CheckQueue<A>>,
}

impl<A: Application> SignatureChecks<A> {
    pub fn new(capacity: Arc<Capacity>) -> Self {
        Self {
            before_tick: Arc::new(CheckQueue::new(capacity.clone(), Priority::Background)),
            after_tick: Arc::new(CheckQueue::new(capacity, Priority::Critical)),
        }
    }

    /// Verifies `batch` in the background.
    pub fn precheck_batch(&self, batch: &Arc<Batch<A>>) {
        self.before_tick.push_batch(batch);
    }

    /// Whether all of `batches` are valid. Those without a verdict are verified at `priority`.
    pub fn check_batches(
        &self,
        priority: Priority,
        batches: Vec<Arc<Batch<A>>>,
    ) -> impl Future<Output = bool> + use<A> {
        let queue = match priority {
            Priority::Critical => &self.after_tick,
            _ => &self.before_tick,
        };
        let unchecked = batches
            .iter()
            .filter(|batch| !batch.has_valid_signatures.initialized());
        unchecked.for_each(|batch| queue.push_batch(batch));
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
    capacity: Arc<Capacity>,
    priority: Priority,
    state: Mutex<QueueState<A>>,
}

struct QueueState<A: Application> {
    /// A batch is freed once its height is final, so a verifier that is behind the quorum skips it.
    waiting: VecDeque<Weak<Batch<A>>>,
    /// The jobs that are submitted or running. It is not zero while a check waits.
    job_count: usize,
    /// The externals queued since the last job was submitted.
    unassigned_count: usize,
}

impl<A: Application> QueueState<A> {
    /// Returns whether another job is needed, and if so counts it.
    fn reserve_job(&mut self) -> bool {
        let is_needed = !self.waiting.is_empty()
            && (self.job_count == 0 || self.unassigned_count >= JOB_EXTERNALS);
        if is_needed {
            self.job_count += 1;
            self.unassigned_count = 0;
        }
        is_needed
    }

    fn take_batches(&mut self, max_external_count: usize) -> Vec<Arc<Batch<A>>> {
        let (mut batches, mut external_count) = (Vec::new(), 0);
        while external_count < max_external_count
            && let Some(waiting) = self.waiting.pop_front()
        {
            batches.extend(
                (waiting.upgrade()).inspect(|batch| external_count += batch.externals.len()),
            );
        }
        batches
    }
}

impl<A: Application> CheckQueue<A> {
    fn new(capacity: Arc<Capacity>, priority: Priority) -> Self {
        let state = QueueState {
            waiting: VecDeque::new(),
            job_count: 0,
            unassigned_count: 0,
        };
        Self {
            capacity,
            priority,
            state: Mutex::new(state),
        }
    }

    fn push_batch(self: &Arc<Self>, batch: &Arc<Batch<A>>) {
        self.update_queue(|state| {
            state.unassigned_count += batch.externals.len();
            state.waiting.push_back(Arc::downgrade(batch));
        });
    }

    /// Applies `update`, and submits a job if one is needed then.
    fn update_queue(self: &Arc<Self>, update: impl FnOnce(&mut QueueState<A>)) {
        let mut state = self.state.lock();
        update(&mut state);
        if state.reserve_job() {
            drop(state);
            let queue = self.clone();
            drop(
                self.capacity
                    .compute(self.priority, move || ((), queue.run_job())),
            );
        }
    }

    /// Returns the work that it did.
    fn run_job(self: &Arc<Self>) -> u64 {
        // After the tick, small jobs spread the work over all threads.
        let max_external_count = match self.priority {
            Priority::Critical => JOB_EXTERNALS,
            _ => MAX_JOB_EXTERNALS,
        };
        let batches = self.state.lock().take_batches(max_external_count);
        let signature_count = verify_batches(&batches);
        self.update_queue(|state| state.job_count -= 1);
        signature_count * SIGNATURE_WORK
    }
}
