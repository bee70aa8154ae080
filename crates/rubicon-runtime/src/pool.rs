//! A FIFO thread pool whose threads start on demand and exit when idle.
//!
//! Async threads submit jobs to threads of a lower priority, so they must never wait for one. The lock
//! is therefore held over no system call. It is the standard library's, because `parking_lot` hands a
//! lock to a thread that is not running, and yields the core while it waits
//! (`journal/decisions/runtime/thread-priorities.md`).

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::oneshot;

const UNPOISONED: &str = "no job runs under the pool's lock";
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

type Job = Box<dyn FnOnce() + Send>;

pub(crate) struct Pool {
    name: &'static str,
    max_thread_count: usize,
    nice_increment: i32,
    state: Mutex<PoolState>,
    job_available: Condvar,
}

#[derive(Default)]
struct PoolState {
    jobs: VecDeque<Job>,
    thread_count: usize,
    /// The threads that wait for a job, or have been woken and not yet taken one.
    idle_count: usize,
}

impl Pool {
    pub(crate) fn new(
        name: &'static str,
        max_thread_count: usize,
        nice_increment: i32,
    ) -> Arc<Self> {
        Arc::new(Self {
            name,
            max_thread_count,
            nice_increment,
            state: Mutex::default(),
            job_available: Condvar::new(),
        })
    }

    /// Queues `work`. A panic in `work` resumes in the task that awaits the result.
    pub(crate) fn submit<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let (sender, receiver) = oneshot::channel();
        self.push_job(Box::new(move || {
            let _ = sender.send(catch_unwind(AssertUnwindSafe(work)));
        }));
        receiver
            .map(|result| {
                result
                    .expect("the pool runs every queued job")
                    .unwrap_or_else(|panic| resume_unwind(panic))
            })
            .boxed()
    }

    fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock().expect(UNPOISONED)
    }

    fn push_job(self: &Arc<Self>, job: Job) {
        let mut state = self.lock_state();
        state.jobs.push_back(job);
        if state.jobs.len() <= state.idle_count {
            drop(state);
            self.job_available.notify_one();
        } else if state.thread_count < self.max_thread_count {
            state.thread_count += 1;
            drop(state);
            self.start_thread();
        }
    }

    fn start_thread(self: &Arc<Self>) {
        let pool = Arc::clone(self);
        let builder = std::thread::Builder::new().name(self.name.to_owned());
        if let Err(error) = builder.spawn(move || pool.run_worker()) {
            let mut state = self.lock_state();
            state.thread_count -= 1;
            // An existing thread will run the job.
            assert!(
                state.thread_count > 0,
                "cannot start a thread for pool {}: {error}",
                self.name
            );
        }
    }

    fn run_worker(&self) {
        lower_thread_priority(self.nice_increment);
        while let Some(job) = self.wait_for_job() {
            job();
        }
    }

    /// Returns `None` once the calling thread has been idle for [`IDLE_TIMEOUT`], and must exit.
    fn wait_for_job(&self) -> Option<Job> {
        let mut state = self.lock_state();
        state.idle_count += 1;
        let (mut state, _) = (self.job_available)
            .wait_timeout_while(state, IDLE_TIMEOUT, |state| state.jobs.is_empty())
            .expect(UNPOISONED);
        state.idle_count -= 1;
        let job = state.jobs.pop_front();
        state.thread_count -= usize::from(job.is_none());
        job
    }
}

/// Sets the calling thread's nice value relative to the main thread's, because a new thread
/// inherits that of whichever thread started it. Only Linux has a value per thread.
pub(crate) fn lower_thread_priority(nice_increment: i32) {
    if cfg!(target_os = "linux") && nice_increment > 0 {
        // SAFETY: neither call has memory effects. On failure the priority is unchanged.
        unsafe {
            let main_thread_nice = libc::getpriority(libc::PRIO_PROCESS, std::process::id() as _);
            libc::setpriority(libc::PRIO_PROCESS, 0, main_thread_nice + nice_increment);
        }
    }
}
