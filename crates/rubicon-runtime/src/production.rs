//! The tokio backend and the entry point of a production process.

use std::future::Future;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};

use crate::pool::{Pool, lower_thread_priority};
use crate::{Priority, Runtime};

/// Each step of 5 leaves a thread a third of the CPU share. Async tasks, the log writer and
/// consensus checks keep the process's own value, so that messages never wait for builds.
const CRITICAL_NICE_INCREMENT: i32 = 5;
const BACKGROUND_NICE_INCREMENT: i32 = 10;
/// A service thread weighs as much as a background thread, and a third of a critical one. With one
/// per four cores, the class gets 6% to 20% of them, depending on which other classes are busy.
const COMPUTE_THREADS_PER_SERVICE_THREAD: usize = 4;
/// A full block can need far more than its process's share of the cores, so it may use this many.
const MIN_BUILD_THREAD_COUNT: usize = 8;
const MAX_BLOCKING_THREAD_COUNT: usize = 16;

/// Thread counts of a process.
#[derive(Clone, Copy, Debug)]
pub struct RuntimeConfig {
    /// Threads that poll async tasks.
    pub worker_thread_count: usize,
    /// Maximum compute threads per [`Priority`]. They start on demand.
    pub compute_thread_count: usize,
}

impl Default for RuntimeConfig {
    fn default() -> Self {
        let core_count = count_cores();
        Self {
            worker_thread_count: core_count.min(2),
            compute_thread_count: core_count,
        }
    }
}

/// Runs `main` on a new tokio runtime and cancels the remaining tasks when it returns.
///
/// # Errors
///
/// Returns an error if the operating system refuses the runtime's resources.
pub fn run<F: Future>(
    config: RuntimeConfig,
    main: impl FnOnce(Runtime) -> F,
) -> std::io::Result<F::Output> {
    let executor = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(config.worker_thread_count.max(1))
        .enable_all()
        .build()?;
    let output =
        executor.block_on(async { main(Runtime::for_tokio(config.compute_thread_count)).await });
    executor.shutdown_background();
    Ok(output)
}

/// Lowers the calling thread's priority below that of [`Priority::Critical`] work. It is for the
/// threads that help a large build, so that small builds of other shards finish first.
pub fn set_helper_thread_priority() {
    lower_thread_priority(BACKGROUND_NICE_INCREMENT);
}

pub(crate) struct TokioBackend {
    handle: tokio::runtime::Handle,
    consensus_pool: Arc<Pool>,
    critical_pool: Arc<Pool>,
    background_pool: Arc<Pool>,
    service_pool: Arc<Pool>,
    pub(crate) blocking_pool: Arc<Pool>,
    pub(crate) compute_thread_count: usize,
    pub(crate) build_thread_count: usize,
}

impl TokioBackend {
    pub(crate) fn new(compute_thread_count: usize) -> Self {
        let compute_thread_count = compute_thread_count.max(1);
        let build_thread_count =
            compute_thread_count.max(count_cores().min(MIN_BUILD_THREAD_COUNT));
        Self {
            handle: tokio::runtime::Handle::current(),
            consensus_pool: Pool::new("consensus", compute_thread_count, 0),
            critical_pool: Pool::new("critical", compute_thread_count, CRITICAL_NICE_INCREMENT),
            background_pool: Pool::new(
                "background",
                compute_thread_count,
                BACKGROUND_NICE_INCREMENT,
            ),
            service_pool: Pool::new(
                "service",
                compute_thread_count.div_ceil(COMPUTE_THREADS_PER_SERVICE_THREAD),
                BACKGROUND_NICE_INCREMENT,
            ),
            blocking_pool: Pool::new("blocking", MAX_BLOCKING_THREAD_COUNT, 0),
            compute_thread_count,
            build_thread_count,
        }
    }

    pub(crate) fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let _guard = self.handle.enter();
        tokio::time::sleep(duration).boxed()
    }

    pub(crate) fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.handle.spawn(future);
    }

    pub(crate) fn get_pool(&self, priority: Priority) -> &Arc<Pool> {
        match priority {
            Priority::Consensus => &self.consensus_pool,
            Priority::Critical => &self.critical_pool,
            Priority::Background => &self.background_pool,
            Priority::Service => &self.service_pool,
        }
    }
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub(crate) fn read_monotonic_clock_us() -> u64 {
    static STARTED_AT: LazyLock<Instant> = LazyLock::new(Instant::now);
    STARTED_AT.elapsed().as_micros() as u64
}

pub(crate) fn read_wall_clock_us() -> u64 {
    let since_epoch = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH);
    since_epoch.unwrap_or_default().as_micros() as u64
}

#[cfg(target_os = "linux")]
pub(crate) fn is_wall_clock_synchronized() -> bool {
    /// A daemon can report synchronization while it still slews a large error away.
    const MAX_ERROR_US: libc::c_long = 2_000_000;
    // SAFETY: `timex` consists of integers. With `modes` 0, the call only reads the kernel's state.
    let (result, state) = unsafe {
        let mut state: libc::timex = std::mem::zeroed();
        (libc::adjtimex(&mut state), state)
    };
    result >= 0 && state.status & libc::STA_UNSYNC == 0 && state.maxerror <= MAX_ERROR_US
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn is_wall_clock_synchronized() -> bool {
    false
}

pub(crate) fn read_boot_clock_us() -> u64 {
    #[cfg(target_os = "linux")]
    let time = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

pub(crate) fn read_boot_id() -> Option<u128> {
    let uuid = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    u128::from_str_radix(&uuid.trim().replace('-', ""), 16).ok()
}
