//! Simulated processes on commonware's deterministic executor.

use std::future::{Future, pending, poll_fn};
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::{Duration, SystemTime};

use commonware_runtime::{Clock, Handle, Runner, Spawner, Supervisor, deterministic};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::production::convert_to_unix_us;
use crate::{Backend, Runtime};

/// The commonware context of a simulation.
pub type SimulatedContext = deterministic::Context;

/// The wall clock at the start of every simulation, in milliseconds since the Unix epoch.
pub const SIMULATION_START_MS: u64 = 1_800_000_000_000;

/// Simulated time that one round of task polls takes.
const POLL_CYCLE: Duration = Duration::from_micros(10);
/// Simulated time after which a simulation panics, so that a livelock ends.
const SIMULATION_TIMEOUT: Duration = Duration::from_secs(3600);
const DEFAULT_MAX_WORK_DELAY_US: u64 = 500;

/// Runs `main` in simulated time on the calling thread. The same `seed` gives the same execution.
///
/// # Panics
///
/// Panics if a task panics, if no task can make progress, or after one simulated hour.
pub fn simulate<F: Future>(seed: u64, main: impl FnOnce(SimulatedContext) -> F) -> F::Output {
    let config = deterministic::Config::new()
        .with_seed(seed)
        .with_cycle(POLL_CYCLE)
        .with_start_time(SystemTime::UNIX_EPOCH + Duration::from_millis(SIMULATION_START_MS))
        .with_timeout(Some(SIMULATION_TIMEOUT));
    deterministic::Runner::new(config).start(main)
}

/// A group of simulated tasks with one clock, which can be paused or killed together.
///
/// Dropping this handle leaves the process running.
pub struct SimulatedProcess {
    backend: Arc<SimulatedBackend>,
    root_task: Handle<()>,
}

impl SimulatedProcess {
    /// Starts a process with no tasks. It ends at the latest with the task that owns `context`.
    pub fn start(context: &SimulatedContext) -> Self {
        let mut process_context = context.child("process");
        let backend = Arc::new(SimulatedBackend {
            context: Mutex::new(None),
            state: Mutex::new(ProcessState {
                rng: SmallRng::seed_from_u64(process_context.next_u64()),
                clock_offset_us: 0,
                last_time_us: convert_to_unix_us(context.current()),
                max_work_delay_us: DEFAULT_MAX_WORK_DELAY_US,
                paused_tasks: None,
            }),
        });
        let guard = ContextGuard(Arc::clone(&backend));
        let root_task = process_context.spawn(move |context| {
            *guard.0.context.lock() = Some(context);
            async move {
                let _guard = guard;
                pending::<()>().await
            }
        });
        Self { backend, root_task }
    }

    /// Returns the runtime of this process.
    pub fn runtime(&self) -> Runtime {
        Runtime {
            backend: Backend::Simulated(Arc::clone(&self.backend)),
        }
    }

    /// Returns a commonware context whose tasks end with this process. They are not affected by
    /// [`Self::set_paused`] or [`Self::set_clock_offset_ms`].
    ///
    /// # Panics
    ///
    /// Panics if the process has been killed.
    pub fn create_context(&self) -> SimulatedContext {
        let context = self.backend.context.lock();
        context.as_ref().expect("process is killed").child("node")
    }

    /// Sets the difference between this process's wall clock and simulated time.
    pub fn set_clock_offset_ms(&self, offset_ms: i64) {
        self.backend.state.lock().clock_offset_us = offset_ms.saturating_mul(1000);
    }

    /// Sets the maximum latency of [`Runtime::compute`] and [`Runtime::run_blocking`].
    pub fn set_max_work_delay(&self, delay: Duration) {
        self.backend.state.lock().max_work_delay_us = delay.as_micros() as u64;
    }

    /// Stops or resumes polling of the tasks started with [`Runtime::spawn`].
    pub fn set_paused(&self, is_paused: bool) {
        let mut state = self.backend.state.lock();
        if is_paused {
            state.paused_tasks.get_or_insert_default();
        } else {
            let wakers = state.paused_tasks.take().unwrap_or_default();
            wakers.into_iter().for_each(Waker::wake);
        }
    }

    /// Aborts every task of this process. None of them is polled again.
    pub fn kill(&self) {
        self.root_task.abort();
        self.backend.release_context();
    }
}

/// Releases the context when the root task ends. The executor panics at exit if a context is
/// still alive, which a reference cycle through a [`Runtime`] would otherwise cause.
struct ContextGuard(Arc<SimulatedBackend>);

impl Drop for ContextGuard {
    fn drop(&mut self) {
        self.0.release_context();
    }
}

pub(crate) struct SimulatedBackend {
    /// `None` once the process has ended.
    context: Mutex<Option<SimulatedContext>>,
    state: Mutex<ProcessState>,
}

struct ProcessState {
    rng: SmallRng,
    clock_offset_us: i64,
    last_time_us: u64,
    max_work_delay_us: u64,
    /// `Some` while paused: the tasks to wake on resume.
    paused_tasks: Option<Vec<Waker>>,
}

impl SimulatedBackend {
    fn release_context(&self) {
        let context = self.context.lock().take();
        drop(context);
    }

    pub(crate) fn read_monotonic_clock_us(&self) -> u64 {
        let mut state = self.state.lock();
        if let Some(context) = &*self.context.lock() {
            state.last_time_us = convert_to_unix_us(context.current());
        }
        state.last_time_us
    }

    pub(crate) fn read_wall_clock_us(&self) -> u64 {
        let time_us = self.read_monotonic_clock_us();
        time_us.saturating_add_signed(self.state.lock().clock_offset_us)
    }

    pub(crate) fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        match &*self.context.lock() {
            Some(context) if duration <= SIMULATION_TIMEOUT => context.sleep(duration).boxed(),
            _ => pending().boxed(),
        }
    }

    pub(crate) fn spawn(self: &Arc<Self>, mut future: BoxFuture<'static, ()>) {
        // One fixed label: commonware restricts label characters and keeps metrics per label.
        let context = self.context.lock().as_ref().map(|root| root.child("task"));
        let Some(context) = context else { return };
        let backend = Arc::clone(self);
        context.spawn(move |_| {
            poll_fn(move |task_context| {
                if backend.context.lock().is_none() {
                    return Poll::Ready(());
                }
                if let Some(wakers) = &mut backend.state.lock().paused_tasks {
                    wakers.push(task_context.waker().clone());
                    return Poll::Pending;
                }
                future.poll_unpin(task_context)
            })
        });
    }

    pub(crate) fn run_inline<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T,
    ) -> BoxFuture<'static, T> {
        let output = work();
        let max_delay_us = self.state.lock().max_work_delay_us;
        let delay = Duration::from_micros(self.generate_u64() % (max_delay_us + 1));
        self.sleep(delay).map(move |()| output).boxed()
    }

    pub(crate) fn generate_u64(&self) -> u64 {
        self.state.lock().rng.next_u64()
    }
}
