//! Clock, tasks, CPU work and randomness for node code.
//!
//! Code that uses only a [`Runtime`] and `tokio::sync` channels runs unchanged in production
//! ([`run`]), in a `#[tokio::test]` ([`Runtime::for_tokio`]) and in the
//! seeded simulator ([`simulate`], [`SimulatedProcess`]).

mod executor;
mod pool;
mod production;
mod simulated;

use std::future::Future;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;

use production::TokioBackend;
pub use production::{RuntimeConfig, run, set_helper_thread_priority};
use simulated::SimulatedBackend;
pub use simulated::{SIMULATION_START_MS, SimulatedContext, SimulatedProcess, simulate};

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
    /// Work that is done later if it is not done now. It gets little but otherwise idle cores.
    Idle,
}

/// A handle to the executor of one process. Cloning is cheap.
#[derive(Clone)]
pub struct Runtime {
    backend: Backend,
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
        Self {
            backend: Backend::Tokio(Arc::new(TokioBackend::new(compute_thread_count))),
        }
    }

    /// Returns the wall clock in milliseconds since the Unix epoch.
    pub fn now_ms(&self) -> u64 {
        self.now_us() / 1000
    }

    /// Returns the wall clock in microseconds since the Unix epoch.
    pub fn now_us(&self) -> u64 {
        match &self.backend {
            Backend::Tokio(_) => production::read_wall_clock_us(),
            Backend::Simulated(backend) => backend.read_wall_clock_us(),
        }
    }

    /// Returns a monotonic clock in microseconds. Only differences between values are meaningful.
    pub fn monotonic_us(&self) -> u64 {
        match &self.backend {
            Backend::Tokio(_) => production::read_monotonic_clock_us(),
            Backend::Simulated(backend) => backend.read_monotonic_clock_us(),
        }
    }

    /// Returns a future that completes `duration` after this call.
    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        match &self.backend {
            Backend::Tokio(backend) => backend.sleep(duration),
            Backend::Simulated(backend) => backend.sleep(duration),
        }
    }

    /// Returns a future that completes once [`Self::now_ms`] is at least `deadline_ms`.
    pub fn sleep_until_ms(&self, deadline_ms: u64) -> BoxFuture<'static, ()> {
        // Bounds the time for which a step of the wall clock goes unnoticed.
        const MAX_SLEEP_US: u64 = 10_000_000;
        let runtime = self.clone();
        let deadline_us = deadline_ms.saturating_mul(1000);
        async move {
            while let remaining_us @ 1.. = deadline_us.saturating_sub(runtime.now_us()) {
                let duration = Duration::from_micros(remaining_us.min(MAX_SLEEP_US));
                runtime.sleep(duration).await;
            }
        }
        .boxed()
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

    /// Starts a detached task. It runs until it completes or its (simulated) process ends,
    /// independently of the calling task.
    pub fn spawn(&self, name: &'static str, future: impl Future<Output = ()> + Send + 'static) {
        tracing::trace!(name, "task spawned");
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

    /// Returns the maximum number of compute threads per [`Priority`]; 1 in simulation.
    pub fn thread_count(&self) -> usize {
        match &self.backend {
            Backend::Tokio(backend) => backend.compute_thread_count,
            Backend::Simulated(_) => 1,
        }
    }
}
