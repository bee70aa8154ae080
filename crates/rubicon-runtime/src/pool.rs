//! A FIFO thread pool whose threads start on demand and exit when idle.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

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

    fn push_job(self: &Arc<Self>, job: Job) {
        let mut state = self.state.lock();
        state.jobs.push_back(job);
        if self.job_available.notify_one() || state.thread_count == self.max_thread_count {
            return;
        }
        let pool = Arc::clone(self);
        let builder = std::thread::Builder::new().name(self.name.to_owned());
        match builder.spawn(move || pool.run_worker()) {
            Ok(_) => state.thread_count += 1,
            // An existing thread will run the job.
            Err(_) if state.thread_count > 0 => {}
            Err(error) => panic!("cannot start a thread for pool {}: {error}", self.name),
        }
    }

    fn run_worker(&self) {
        lower_thread_priority(self.nice_increment);
        let mut state = self.state.lock();
        loop {
            if let Some(job) = state.jobs.pop_front() {
                MutexGuard::unlocked(&mut state, job);
            } else if self
                .job_available
                .wait_for(&mut state, IDLE_TIMEOUT)
                .timed_out()
                && state.jobs.is_empty()
            {
                state.thread_count -= 1;
                return;
            }
        }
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
