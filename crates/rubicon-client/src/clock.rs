//! Estimates the chain's time, which does not follow steps of any wall clock.

use std::time::Duration;

use tokio::time::{Instant, timeout};

use crate::{Client, get_unix_time_ms};

/// A wall clock this close to the newest verified master block is used as it is.
const MAX_WALL_CLOCK_OFFSET_MS: u64 = 3_000;
/// How long an estimate waits to see the chain advance.
const ADVANCE_TIMEOUT: Duration = Duration::from_secs(2);
/// Slightly slow, so that drift cannot carry the estimate ahead of the chain.
const CLOCK_RATE: f64 = 0.99;

/// The time of a master block that was new when it arrived.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TimeSample {
    time_ms: u64,
    received_at: Instant,
}

impl TimeSample {
    /// The sample after a block at `time_ms` has arrived. A delayed block does not set it back.
    pub fn advance(previous: Option<Self>, time_ms: u64) -> Self {
        Self {
            time_ms: previous.map_or(0, Self::extrapolate_ms).max(time_ms),
            received_at: Instant::now(),
        }
    }

    pub fn get_age(self) -> Duration {
        self.received_at.elapsed()
    }

    pub fn extrapolate_ms(self) -> u64 {
        self.time_ms + self.get_age().mul_f64(CLOCK_RATE).as_millis() as u64
    }
}

impl Client {
    /// The chain's time now, in Unix milliseconds. It is the wall clock until this client has seen
    /// the master chain advance, and never before a verified block.
    pub fn get_time_ms(&self) -> u64 {
        let sample = self.routing().get_time_sample();
        let time_ms = sample.map_or_else(get_unix_time_ms, TimeSample::extrapolate_ms);
        time_ms.max(self.verifier().get_newest_position().time_ms)
    }

    /// Like [`get_time_ms`](Self::get_time_ms), but unless a verified block is close to the wall clock,
    /// it first waits up to 2 s to see the chain advance. Use it for `expires_at_ms`.
    pub async fn estimate_time_ms(&self) -> u64 {
        let is_reliable = || {
            let verified_ms = self.verifier().get_newest_position().time_ms;
            let sample = self.routing().get_time_sample();
            verified_ms.abs_diff(get_unix_time_ms()) <= MAX_WALL_CLOCK_OFFSET_MS
                || sample.is_some_and(|sample| sample.get_age() <= ADVANCE_TIMEOUT)
        };
        if !is_reliable() {
            let mut states = self.watch_states();
            let _ = timeout(ADVANCE_TIMEOUT, states.wait_for_state(|_| is_reliable())).await;
        }
        self.get_time_ms()
    }
}
