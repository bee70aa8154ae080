//! Where a process's time goes: when it finished each step of the recent ticks, and what it used.
//!
//! The block path records the steps as histograms. [`ProfileRecorder`] passes those on, and also
//! files each sample under its tick.

mod counters;
mod recorder;
mod tick_log;

use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use rubicon_runtime::Runtime;
use serde::{Deserialize, Serialize};

pub use self::counters::ProfileCounters;
pub(crate) use self::recorder::ProfileRecorder;
pub use self::tick_log::{FINAL_STEP, TickSteps};
use self::tick_log::{SlowTick, TickLog};

/// The body of `GET /profile`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Profile {
    /// The ticks of the last minute, oldest first.
    pub ticks: Vec<TickSteps>,
    /// The totals so far.
    pub counters: ProfileCounters,
}

/// What [`ProfileRecorder`] has seen. Like the recorder, it exists once per process.
struct Samples {
    ticks: TickLog,
    sync_count: f64,
    sync_s: f64,
}

static SAMPLES: Mutex<Samples> = Mutex::new(Samples {
    ticks: TickLog::new(),
    sync_count: 0.0,
    sync_s: 0.0,
});
static CLOCK: OnceLock<Runtime> = OnceLock::new();

fn lock_samples() -> MutexGuard<'static, Samples> {
    SAMPLES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Starts to file the steps under the ticks of `runtime`'s chain clock.
pub(crate) fn start_profile(runtime: &Runtime) {
    CLOCK.get_or_init(|| runtime.clone());
}

/// Returns the profile with the ticks from `from_ms` on, and without the sent bytes. It reads `/proc`.
pub(crate) fn read_profile(from_ms: u64) -> Profile {
    let counters = ProfileCounters::read();
    let samples = lock_samples();
    Profile {
        ticks: samples.ticks.list_ticks(from_ms),
        counters: ProfileCounters {
            sync_count: samples.sync_count,
            sync_s: samples.sync_s,
            ..counters
        },
    }
}

/// Counts and logs each slow tick that has ended since the last call.
pub(crate) fn report_slow_ticks(now_ms: u64) {
    let slow_ticks = lock_samples().ticks.take_slow_ticks(now_ms);
    for SlowTick {
        tick_ms,
        final_ms,
        step,
        step_excess_ms,
    } in slow_ticks
    {
        tracing::info!(tick_ms, final_ms, step, step_excess_ms, "slow tick");
        metrics::counter!("rubicon_slow_ticks_total", "step" => step).increment(1);
    }
}
