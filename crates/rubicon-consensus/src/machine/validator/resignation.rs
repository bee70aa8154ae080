//! Decides when a leader ends its own term because it is slower than the leaders before it.
//!
//! Near capacity, a quorum does not wait for the slowest machines, but everyone waits for the
//! leader, and the timeouts are too long to replace it (`journal/triple-load.md`).

use std::collections::VecDeque;

use rubicon_types::MonotonicMs;

/// The number of blocks whose median latency is the reference.
const SAMPLE_COUNT: usize = 33;
/// A leader resigns once a block exceeds that median by this much, and by half.
const MAX_EXCESS_MS: u64 = 100;
/// Nobody resigns for this long after a nullification, in case every leader has become slower.
const MIN_INTERVAL_MS: u64 = 5_000;

/// All times are on the monotonic clock.
#[derive(Default)]
pub(super) struct Resignation {
    latencies_ms: VecDeque<u64>,
    blocked_until_ms: MonotonicMs,
}

impl Resignation {
    pub fn handle_nullification(&mut self, now_ms: MonotonicMs) {
        self.blocked_until_ms = now_ms + MIN_INTERVAL_MS;
    }

    /// Records a block's time from its tick to finality. Returns whether its leader should resign.
    pub fn record_latency(&mut self, latency_ms: u64, now_ms: MonotonicMs) -> bool {
        self.latencies_ms.push_front(latency_ms);
        self.latencies_ms.truncate(SAMPLE_COUNT);
        let mut sorted_ms = Vec::from(self.latencies_ms.clone());
        sorted_ms.sort_unstable();
        let median_ms = sorted_ms[sorted_ms.len() / 2];
        sorted_ms.len() == SAMPLE_COUNT
            && now_ms >= self.blocked_until_ms
            && latency_ms > median_ms + MAX_EXCESS_MS.max(median_ms / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leader_resigns_when_slow_but_not_repeatedly_when_all_are() {
        let mut resignation = Resignation::default();
        assert!(
            (0..40)
                .all(|index| !resignation.record_latency(150 + index % 2 * 90, MonotonicMs::ZERO))
        );
        let mut times_ms = Vec::new();
        for now_ms in (0..60_000).step_by(600) {
            if resignation.record_latency(450, MonotonicMs::from_origin(now_ms)) {
                resignation.handle_nullification(MonotonicMs::from_origin(now_ms));
                times_ms.push(now_ms);
            }
        }
        assert_eq!(times_ms, [0, 5_400]);
    }
}
