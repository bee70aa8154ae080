//! Clock, tasks, CPU work and randomness for node code.
//!
//! Code that uses only a [`Runtime`] and `tokio::sync` channels runs unchanged in production
//! ([`run`]), in a `#[tokio::test]` ([`Runtime::for_tokio`]) and in the
//! seeded simulator ([`simulate`], [`SimulatedProcess`]).

mod clock;
mod executor;
pub mod name_cache;
mod pool;
mod production;
mod scope;
mod simulated;
mod simulated_cpu;
pub mod socket;

use std::future::Future;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::time::Duration;

use futures::future::BoxFuture;

use production::TokioBackend;
pub use production::{RuntimeConfig, run, set_helper_thread_priority};
pub use scope::TaskScope;
use simulated::SimulatedBackend;
pub use simulated::{SIMULATION_START_MS, SimulatedContext, SimulatedProcess, simulate};
pub use simulated_cpu::SimulatedCpu;

/// One work unit is defined as about 100 ns of one core.
const NOMINAL_WORK_PER_MS: u64 = 10_000;

/// Scheduling class of CPU work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Short checks that master consensus waits for. Never queues behind shard work, of which a
    /// restart or an outage leaves seconds.
    Consensus,
    /// Work between a tick and finality. Never queues behind `Background` work.
    Critical,
    /// Work with slack. Runs on separate threads at a lower operating system priority.
    Background,
    /// Work for others that no new block waits for, such as decoding old blocks. It has its own
    /// threads, which get about a tenth of the cores while the other classes want them all.
    Service,
}

/// A handle to the executor of one process. Cloning is cheap.
#[derive(Clone)]
pub struct Runtime {
    backend: Backend,
    /// The chain clock minus the boot clock.
    clock_offset_us: Arc<AtomicI64>,
    /// The error that a fault hook adds to the wall clock.
    wall_clock_offset_us: Arc<AtomicI64>,
    scope: Option<TaskScope>,
}

#[derive(Clone)]
enum Backend {
    Tokio(Arc<TokioBackend>),
    Simulated(Arc<SimulatedBackend>),
}

impl Runtime {
    /// Wraps the current tokio runtime, with `compute_thread_count` threads per [`Priority`].
    ///
    /// # Panics
    ///
    /// Panics if called outside a tokio runtime.
    pub fn for_tokio(compute_thread_count: usize) -> Self {
        Self::new(Backend::Tokio(Arc::new(TokioBackend::new(
            compute_thread_count,
        ))))
    }

    fn new(backend: Backend) -> Self {
        let runtime = Self {
            backend,
            clock_offset_us: Arc::default(),
            wall_clock_offset_us: Arc::default(),
            scope: None,
        };
        runtime.adjust_clock(runtime.read_wall_clock_us() as i64 - runtime.now_us() as i64);
        runtime
    }

    /// Returns a future that completes `duration` after this call.
    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        match &self.backend {
            Backend::Tokio(backend) => backend.sleep(duration),
            Backend::Simulated(backend) => backend.sleep(duration),
        }
    }

    /// Returns the output of `future`, or `None` if `duration` elapses first.
    pub fn timeout<F: Future>(
        &self,
        duration: Duration,
        future: F,
    ) -> impl Future<Output = Option<F::Output>> + use<F> {
        let timer = self.sleep(duration);
        async move {
            tokio::select! {
                biased;
                output = future => Some(output),
                () = timer => None,
            }
        }
    }

    /// Returns a runtime with the same clock, whose tasks end when the returned scope is cancelled.
    pub fn create_scope(&self) -> (Self, TaskScope) {
        let scope = TaskScope::default();
        (
            Self {
                scope: Some(scope.clone()),
                ..self.clone()
            },
            scope,
        )
    }

    /// Starts a detached task. It runs until it completes, or its scope or (simulated) process ends,
    /// independently of the calling task.
    pub fn spawn(&self, name: &'static str, future: impl Future<Output = ()> + Send + 'static) {
        tracing::trace!(name, "task spawned");
        match self.scope.clone() {
            Some(scope) => self.spawn_unscoped(scope.run_task(Box::pin(future) as BoxFuture<()>)),
            None => self.spawn_unscoped(future),
        }
    }

    fn spawn_unscoped(&self, future: impl Future<Output = ()> + Send + 'static) {
        match &self.backend {
            Backend::Tokio(backend) => backend.spawn(future),
            Backend::Simulated(backend) => backend.spawn(future),
        }
    }

    /// Submits `work` to the CPU pool. The work runs even if the returned future is dropped.
    ///
    /// The queue holds one entry per outstanding call, so callers bound their concurrency. In
    /// simulation `work` runs inside this call and its result is available after a seeded delay.
    pub fn compute<T, F>(&self, priority: Priority, work: F) -> BoxFuture<'static, T>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        match &self.backend {
            Backend::Tokio(backend) => backend.get_pool(priority).submit(work),
            Backend::Simulated(backend) => backend.run_inline(work),
        }
    }

    /// Like [`Self::compute`], for a `job` that returns its output and the work units that it did. Those
    /// are passed to `on_finish` when it ends. In simulation it queues for a core of the
    /// [`SimulatedCpu`], and occupies it in proportion to them.
    pub fn compute_work<T: Send + 'static>(
        &self,
        priority: Priority,
        job: impl FnOnce() -> (T, u64) + Send + 'static,
        on_finish: impl FnOnce(u64) + Send + 'static,
    ) -> BoxFuture<'static, T> {
        match &self.backend {
            Backend::Tokio(backend) => backend.get_pool(priority).submit(|| {
                let (output, work) = job();
                on_finish(work);
                output
            }),
            Backend::Simulated(backend) => backend.run_on_core(priority, job, on_finish),
        }
    }

    /// Returns the work units that one thread is assumed to do per millisecond, before any measurement.
    pub fn nominal_work_per_ms(&self) -> u64 {
        match &self.backend {
            Backend::Tokio(_) => NOMINAL_WORK_PER_MS,
            Backend::Simulated(backend) => backend.get_cpu().nominal_work_per_ms,
        }
    }

    /// Like [`Self::compute`], for `work` that blocks on disk I/O.
    pub fn run_blocking<T, F>(&self, work: F) -> BoxFuture<'static, T>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        match &self.backend {
            Backend::Tokio(backend) => backend.blocking_pool.submit(work),
            Backend::Simulated(backend) => backend.run_inline(work),
        }
    }

    /// Accounts for work that the calling task does inline. In simulation, no task of the process is
    /// polled for `duration_us`. In production the work takes its own time, and this does nothing.
    pub fn charge_cpu_time(&self, duration_us: u64) {
        if let Backend::Simulated(backend) = &self.backend {
            backend.charge_cpu_time(duration_us);
        }
    }

    /// Returns a random number: cryptographically secure in production, seeded in simulation.
    pub fn random_u64(&self) -> u64 {
        match &self.backend {
            Backend::Tokio(_) => rand::random(),
            Backend::Simulated(backend) => backend.generate_u64(),
        }
    }

    /// Returns the number of threads that one shard's execution may use; 1 in simulation.
    pub fn build_thread_count(&self) -> usize {
        match &self.backend {
            Backend::Tokio(backend) => backend.build_thread_count,
            Backend::Simulated(_) => 1,
        }
    }

    /// Returns the maximum number of compute threads per [`Priority`].
    pub fn thread_count(&self) -> usize {
        match &self.backend {
            Backend::Tokio(backend) => backend.compute_thread_count,
            Backend::Simulated(backend) => backend.get_cpu().core_count,
        }
    }
}
