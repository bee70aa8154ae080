//! Simulated processes: groups of tasks with their own clock, which can be paused or killed.

use std::future::Future;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tracing::{Instrument, Span};

use crate::executor::{Executor, ProcessId, ProcessStatus};
use crate::simulated_cpu::{CoreSchedule, SimulatedCpu};
use crate::{Backend, Priority, Runtime};

/// The wall clock at the start of every simulation, in milliseconds since the Unix epoch.
pub const SIMULATION_START_MS: u64 = 1_800_000_000_000;

/// A handle to a running simulation, from which processes are started.
#[derive(Clone)]
pub struct SimulatedContext {
    executor: Arc<Executor>,
}

/// Runs `main` in simulated time on the calling thread. The same `seed` gives the same execution.
///
/// # Panics
///
/// Panics if a task panics, if no task can make progress, or after one simulated hour.
pub fn simulate<F: Future>(seed: u64, main: impl FnOnce(SimulatedContext) -> F) -> F::Output {
    let executor = Executor::new(seed);
    let context = SimulatedContext {
        executor: Arc::clone(&executor),
    };
    executor.block_on(main(context))
}

/// A group of simulated tasks with one clock. Dropping this handle leaves the process running.
#[derive(Clone)]
pub struct SimulatedProcess {
    backend: Arc<SimulatedBackend>,
    runtime: Runtime,
}

impl SimulatedProcess {
    /// The initial value for [`Self::set_max_work_delay`].
    pub const DEFAULT_MAX_WORK_DELAY: Duration = Duration::from_micros(500);

    /// Starts a process with no tasks. Its tasks will run inside the current `tracing` span.
    pub fn start(context: &SimulatedContext) -> Self {
        let backend = Arc::new(SimulatedBackend {
            executor: Arc::clone(&context.executor),
            process: context.executor.add_process(),
            span: Span::current(),
            boot_id: AtomicU64::new(0),
            is_clock_synchronized: AtomicBool::new(false),
            cores: Mutex::default(),
            max_work_delay_us: AtomicU64::new(Self::DEFAULT_MAX_WORK_DELAY.as_micros() as u64),
        });
        let runtime = Runtime::new(Backend::Simulated(Arc::clone(&backend)));
        Self { backend, runtime }
    }

    /// Returns the runtime of this process.
    pub fn runtime(&self) -> Runtime {
        self.runtime.clone()
    }

    /// Sets the difference between this process's wall clock and simulated time.
    pub fn set_clock_offset_ms(&self, offset_ms: i64) {
        self.runtime.set_wall_clock_offset_ms(offset_ms);
    }

    /// Sets what [`Runtime::read_boot_id`] returns. It is initially 0.
    pub fn set_boot_id(&self, boot_id: u64) {
        self.backend.boot_id.store(boot_id, Ordering::Relaxed);
    }

    /// Sets what [`Runtime::is_wall_clock_synchronized`] returns. It is initially `false`.
    pub fn set_clock_synchronized(&self, is_synchronized: bool) {
        (self.backend.is_clock_synchronized).store(is_synchronized, Ordering::Relaxed);
    }

    /// Sets the maximum latency of [`Runtime::compute`] and [`Runtime::run_blocking`].
    pub fn set_max_work_delay(&self, delay: Duration) {
        self.backend
            .max_work_delay_us
            .store(delay.as_micros() as u64, Ordering::Relaxed);
    }

    /// Sets the cores on which later calls of [`Runtime::compute_work`] run.
    pub fn set_cpu(&self, cpu: SimulatedCpu) {
        self.backend.cores.lock().cpu = cpu;
    }

    /// Stops or resumes polling of this process's tasks.
    pub fn set_paused(&self, is_paused: bool) {
        self.set_status(if is_paused {
            ProcessStatus::Paused
        } else {
            ProcessStatus::Running
        });
    }

    /// Aborts every task of this process. None of them is polled again.
    pub fn kill(&self) {
        self.set_status(ProcessStatus::Killed);
    }

    fn set_status(&self, status: ProcessStatus) {
        self.backend
            .executor
            .set_status(self.backend.process, status);
    }
}

pub(crate) struct SimulatedBackend {
    executor: Arc<Executor>,
    process: ProcessId,
    span: Span,
    boot_id: AtomicU64,
    pub(crate) is_clock_synchronized: AtomicBool,
    cores: Mutex<CoreSchedule>,
    max_work_delay_us: AtomicU64,
}

impl SimulatedBackend {
    pub(crate) fn read_monotonic_clock_us(&self) -> u64 {
        self.executor.get_elapsed_us()
    }

    pub(crate) fn read_wall_clock_us(&self) -> u64 {
        SIMULATION_START_MS * 1000 + self.executor.get_elapsed_us()
    }

    pub(crate) fn read_boot_id(&self) -> u128 {
        self.boot_id.load(Ordering::Relaxed).into()
    }

    pub(crate) fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let duration_us = duration
            .as_nanos()
            .div_ceil(1000)
            .try_into()
            .unwrap_or(u64::MAX);
        self.executor.sleep(duration_us).boxed()
    }

    pub(crate) fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.executor
            .spawn(self.process, future.instrument(self.span.clone()).boxed());
    }

    pub(crate) fn run_inline<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T,
    ) -> BoxFuture<'static, T> {
        self.delay_output(work(), 0)
    }

    pub(crate) fn run_on_core<T: Send + 'static>(
        &self,
        priority: Priority,
        job: impl FnOnce() -> (T, u64),
        on_finish: impl FnOnce(u64) + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let (output, work) = job();
        let delay_us =
            (self.cores.lock()).schedule_job(self.executor.get_elapsed_us(), priority, work);
        self.spawn(self.executor.sleep(delay_us).map(move |()| on_finish(work)));
        self.delay_output(output, delay_us)
    }

    pub(crate) fn charge_cpu_time(&self, duration_us: u64) {
        self.executor.charge_cpu_time(self.process, duration_us);
    }

    pub(crate) fn get_cpu(&self) -> SimulatedCpu {
        self.cores.lock().cpu
    }

    /// Returns `output` after `min_delay_us` and a seeded delay.
    fn delay_output<T: Send + 'static>(
        &self,
        output: T,
        min_delay_us: u64,
    ) -> BoxFuture<'static, T> {
        let jitter_us = self.generate_u64() % (self.max_work_delay_us.load(Ordering::Relaxed) + 1);
        let timer = self.executor.sleep(min_delay_us + jitter_us);
        timer.map(move |()| output).boxed()
    }

    pub(crate) fn generate_u64(&self) -> u64 {
        self.executor.generate_u64()
    }
}
