//! Limits an owner's externals to what its own link carries.
//!
//! It measures how long batches wait to be written, which neither the distance to the verifiers nor
//! a late master chain changes. Votes would show a full link only after a block that can outlast a term.

use rubicon_types::{MonotonicMs, TICK_MS};

/// The part of a tick for which a block's batches may occupy the link.
const TARGET_BUSY_MS: u64 = TICK_MS * 4 / 5;
/// A batch that waits longer than this shows that the link is full.
const MAX_WAIT_MS: u64 = TICK_MS / 3;
/// A batch that waits at most this long cannot lower the measured rate.
const MAX_HARMLESS_WAIT_MS: u64 = MAX_WAIT_MS / 4;
/// The time constant with which measurements are forgotten.
const MEMORY_MS: f64 = 2_000.0;
/// The limit stays in force while the link is busier than this, and for [`LIMIT_DURATION_MS`] longer.
const MIN_UTILIZATION: f64 = 0.25;
const LIMIT_DURATION_MS: u64 = 20_000;

/// The rate of one process's batches while any of them waits for the link. Times are monotonic.
#[derive(Default)]
pub struct UplinkMeter {
    work: f64,
    busy_ms: f64,
    sent_at_ms: MonotonicMs,
    limiting_until_ms: MonotonicMs,
}

impl UplinkMeter {
    /// Records that a batch with `work` waited for the link from `queued_at_ms` to `sent_at_ms`.
    pub fn record_batch(&mut self, queued_at_ms: MonotonicMs, sent_at_ms: MonotonicMs, work: u64) {
        let decay = MEMORY_MS / (MEMORY_MS + sent_at_ms.saturating_sub(self.sent_at_ms) as f64);
        let busy_ms = sent_at_ms.saturating_sub(queued_at_ms.max(self.sent_at_ms));
        // A small batch takes mostly fixed costs. If it lowered the rate, the next ones would be smaller still.
        let busy_ms = match sent_at_ms <= queued_at_ms + MAX_HARMLESS_WAIT_MS && self.work > 0.0 {
            true => (busy_ms as f64).min(work as f64 * self.busy_ms / self.work),
            false => busy_ms as f64,
        };
        self.work = self.work * decay + work as f64;
        self.busy_ms = self.busy_ms * decay + busy_ms;
        self.sent_at_ms = self.sent_at_ms.max(sent_at_ms);
        let is_busy =
            sent_at_ms < self.limiting_until_ms && self.busy_ms > MIN_UTILIZATION * MEMORY_MS;
        if is_busy || sent_at_ms > queued_at_ms + MAX_WAIT_MS {
            self.limiting_until_ms = sent_at_ms + LIMIT_DURATION_MS;
        }
    }

    /// The limit on the total work of a block's externals, or `u64::MAX`. The oldest unsent batch
    /// has been waiting since `queued_at_ms`.
    pub fn get_limit(&self, now_ms: MonotonicMs, queued_at_ms: Option<MonotonicMs>) -> u64 {
        let queued_at_ms = queued_at_ms.unwrap_or(now_ms);
        let excess_wait_ms = now_ms.saturating_sub(queued_at_ms + MAX_WAIT_MS);
        if excess_wait_ms == 0 && now_ms >= self.limiting_until_ms {
            return u64::MAX;
        }
        let busy_ms =
            self.busy_ms + now_ms.saturating_sub(queued_at_ms.max(self.sent_at_ms)) as f64;
        let available_ms = TARGET_BUSY_MS.saturating_sub(excess_wait_ms);
        (self.work / busy_ms.max(1.0) * available_ms as f64) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_ms(elapsed_ms: u64) -> MonotonicMs {
        MonotonicMs::from_origin(elapsed_ms)
    }

    #[test]
    fn short_waits_set_no_limit() {
        let mut meter = UplinkMeter::default();
        meter.record_batch(at_ms(0), at_ms(MAX_WAIT_MS), 100);
        let now_ms = at_ms(2 * MAX_WAIT_MS);
        assert_eq!(meter.get_limit(now_ms, Some(at_ms(MAX_WAIT_MS))), u64::MAX);
    }

    #[test]
    fn limit_follows_the_rate_of_a_full_link_and_falls_with_its_backlog() {
        let mut meter = UplinkMeter::default();
        assert_eq!(meter.get_limit(at_ms(300), Some(at_ms(0))), 0);
        meter.record_batch(at_ms(0), at_ms(1_000), 10_000);
        let limits = [None, Some(at_ms(700)), Some(at_ms(0))]
            .map(|queued_at_ms| meter.get_limit(at_ms(1_000), queued_at_ms));
        assert_eq!(limits, [4_800, 3_800, 0]);
    }

    #[test]
    fn limit_does_not_collapse_with_small_batches() {
        let mut meter = UplinkMeter::default();
        meter.record_batch(at_ms(0), at_ms(1_000), 1_000);
        for start_ms in (1_200..4_000).step_by(200) {
            meter.record_batch(at_ms(start_ms), at_ms(start_ms + 40), 1);
        }
        let limit = meter.get_limit(at_ms(4_000), None);
        assert!((479..=480).contains(&limit), "limit is {limit}");
    }

    #[test]
    fn limit_lasts_while_the_link_stays_busy() {
        for (busy_ms, is_limited) in [(MAX_WAIT_MS, true), (10, false)] {
            let mut meter = UplinkMeter::default();
            meter.record_batch(at_ms(0), at_ms(500), 1_000);
            for start_ms in (TICK_MS..60_000).step_by(TICK_MS as usize) {
                meter.record_batch(at_ms(start_ms), at_ms(start_ms + busy_ms), 1_000);
            }
            assert_eq!(meter.get_limit(at_ms(60_000), None) < u64::MAX, is_limited);
        }
    }
}
