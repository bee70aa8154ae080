//! Detects a step back of the chain clock, in every role, so that no later term executes expired payments.

use crate::{context::Now, proposal::has_clock_stepped_back};

#[derive(Default)]
pub(crate) struct ClockGuard {
    /// The chain time at the last event. The monotonic clock extrapolates it, also across a pause of the process.
    previous: Now,
    /// Whether `previous` comes from a chain clock that was set.
    has_reading: bool,
    /// The time from which the chain clock has stepped back. Earlier blocks take no externals, because
    /// that time may have been right, and they would execute expired ones.
    pub stepped_from_ms: u64,
    /// Set by a step back, until an owner has handled it.
    pub has_unhandled_step: bool,
}

impl ClockGuard {
    /// Records a reading of a chain clock that is set. Returns the size of a step back, in milliseconds.
    pub fn record_reading(&mut self, now: Now) -> Option<u64> {
        let expected_ms = self.extrapolate_ms(now);
        (self.previous, self.has_reading) = (now, true);
        has_clock_stepped_back(expected_ms, now.chain_ms).then(|| {
            self.stepped_from_ms = self.stepped_from_ms.max(expected_ms);
            self.has_unhandled_step = true;
            expected_ms - now.chain_ms
        })
    }

    /// Records that chain time has reached `final_time_ms`, while `now.chain_ms` may not be set.
    pub fn record_final_time(&mut self, now: Now, final_time_ms: u64) {
        self.previous = Now {
            chain_ms: self.extrapolate_ms(now).max(final_time_ms),
            ..now
        };
    }

    /// Before the first reading, limits the expected time to `wall_clock_ms`. The last final block may be
    /// ahead of right wall clocks, and the validators then start earlier without any error.
    pub fn record_wall_clock(&mut self, now: Now, wall_clock_ms: u64) {
        if !self.has_reading {
            let chain_ms = self.extrapolate_ms(now).min(wall_clock_ms);
            self.previous = Now { chain_ms, ..now };
        }
    }

    fn extrapolate_ms(&self, now: Now) -> u64 {
        self.previous.chain_ms + (now.monotonic_ms).saturating_sub(self.previous.monotonic_ms)
    }
}
