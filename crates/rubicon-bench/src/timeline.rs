//! The workload's phases laid out in time, and the clock that a run measures with.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use crate::workload::Workload;

/// One phase's interval and class rates. Times are seconds from the first phase's start.
#[derive(Clone, Debug)]
pub(crate) struct PhaseSpan {
    pub start_s: f64,
    pub end_s: f64,
    ramp_s: f64,
    /// Submissions per second by class index, at the phase's start.
    pub initial_rates: Vec<f64>,
    /// Submissions per second by class index, once the ramp is over.
    pub target_rates: Vec<f64>,
}

impl PhaseSpan {
    /// Returns the submissions per second of class `class_index` at `time_s`.
    pub fn get_rate(&self, class_index: usize, time_s: f64) -> f64 {
        let target_rate = self.target_rates[class_index];
        let elapsed_s = time_s - self.start_s;
        if elapsed_s >= self.ramp_s {
            return target_rate;
        }
        let initial_rate = self.initial_rates[class_index];
        initial_rate + (target_rate - initial_rate) * elapsed_s / self.ramp_s
    }
}

/// All phases, in order.
#[derive(Clone, Debug)]
pub(crate) struct Timeline {
    pub phases: Vec<PhaseSpan>,
}

impl Timeline {
    pub fn new(workload: &Workload) -> Self {
        let mut phases: Vec<PhaseSpan> = Vec::new();
        for phase in &workload.phases {
            let weight_sum = phase.weights.values().sum::<f64>().max(f64::MIN_POSITIVE);
            let target_rates = (workload.classes.iter())
                .map(|class| {
                    phase.weights.get(&class.name).unwrap_or(&0.0) / weight_sum * phase.rate
                })
                .collect();
            let (start_s, initial_rates) = match phases.last() {
                Some(previous) => (previous.end_s, previous.target_rates.clone()),
                None => (0.0, vec![0.0; workload.classes.len()]),
            };
            phases.push(PhaseSpan {
                start_s,
                end_s: start_s + phase.duration_s,
                ramp_s: phase.ramp_s,
                initial_rates,
                target_rates,
            });
        }
        Self { phases }
    }

    pub fn get_duration_s(&self) -> f64 {
        self.phases.last().map_or(0.0, |phase| phase.end_s)
    }

    /// Returns the index of the phase that contains `time_s`.
    pub fn find_phase(&self, time_s: f64) -> Option<usize> {
        let index = self.phases.partition_point(|phase| phase.end_s <= time_s);
        (time_s >= 0.0 && index < self.phases.len()).then_some(index)
    }
}

/// Returns the wall-clock time in microseconds since the Unix epoch.
pub(crate) fn get_unix_us() -> u64 {
    let elapsed = SystemTime::now().duration_since(UNIX_EPOCH);
    elapsed.unwrap_or_default().as_micros() as u64
}

/// A monotonic clock whose zero is the first phase's start.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RunClock {
    start: Instant,
    pub start_unix_ms: u64,
}

impl RunClock {
    /// Creates a clock that starts at `start_unix_ms`, or now if that is in the past.
    pub fn new(start_unix_ms: u64) -> Self {
        let delay_us = start_unix_ms
            .saturating_mul(1000)
            .saturating_sub(get_unix_us());
        let start = Instant::now() + Duration::from_micros(delay_us);
        Self {
            start,
            start_unix_ms,
        }
    }

    /// Returns the microseconds since the start; 0 before it.
    pub fn get_elapsed_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub fn get_elapsed_s(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    /// Fails if the wall clock has stepped so far since the start that expiry times were wrong.
    pub fn check_wall_clock(&self) -> anyhow::Result<()> {
        const MAX_STEP_MS: u64 = 1_000;
        let expected_unix_ms = self.start_unix_ms + self.get_elapsed_us() / 1000;
        let step_ms = expected_unix_ms.abs_diff(get_unix_us() / 1000);
        anyhow::ensure!(
            step_ms <= MAX_STEP_MS,
            "the wall clock stepped by {step_ms} ms during the run, expected at most {MAX_STEP_MS}"
        );
        Ok(())
    }

    /// Sleeps until `time_s` after the start, or until the start if `time_s` is negative.
    pub async fn sleep_until(&self, time_s: f64) {
        let deadline = self.start + Duration::from_secs_f64(time_s.max(0.0));
        tokio::time::sleep_until(deadline.into()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_of_the_wall_clock_fails_the_run() {
        let mut clock = RunClock::new(get_unix_us() / 1000);
        clock.start_unix_ms -= 60_000;
        assert!(clock.check_wall_clock().is_err());
    }
}
