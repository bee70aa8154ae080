//! Spaces a lane's small requests while the owner's next block is far off.
//!
//! A request wakes both ends, which costs as much as dozens of payments. A payment that waits early
//! in a tick still enters the same block (`journal/decisions/api/submission-path.md`).

use std::time::Duration;

use rubicon_types::TICK_MS;

/// The fixed cost of a request with this many payments is negligible.
const MIN_LARGE_REQUEST_PAYMENTS: usize = 256;
/// This is also the most that a wrong clock can add to a payment's latency on average.
const MAX_DELAY_MS: u64 = 50;
/// No delay extends past this offset in a tick, which leaves time to reach a distant owner.
const LAST_OFFSET_MS: u64 = 380;

/// Returns the delay after a request with `payment_count` payments.
///
/// `chain_time_ms` is the client's estimate, which lags by the time to finality. So the offset in the
/// tick comes from `unix_time_ms`, and there is no delay unless the two agree.
pub(super) fn compute_request_delay(
    payment_count: usize,
    unix_time_ms: u64,
    chain_time_ms: u64,
) -> Duration {
    let is_clock_plausible = (chain_time_ms..chain_time_ms + TICK_MS).contains(&unix_time_ms);
    if payment_count >= MIN_LARGE_REQUEST_PAYMENTS || !is_clock_plausible {
        return Duration::ZERO;
    }
    Duration::from_millis(
        LAST_OFFSET_MS
            .saturating_sub(unix_time_ms % TICK_MS)
            .min(MAX_DELAY_MS),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_small_request_early_in_a_tick_delays_the_next() {
        for (payment_count, unix_time_ms, chain_time_ms, expected_ms) in [
            (10, 6_000, 5_900, 50),
            (10, 6_370, 6_270, 10),
            (10, 6_380, 6_280, 0),
            (10, 6_599, 6_499, 0),
            (256, 6_000, 5_900, 0),
            (10, 6_000, 6_001, 0),
            (10, 6_000, 5_400, 0),
        ] {
            let delay = compute_request_delay(payment_count, unix_time_ms, chain_time_ms);
            assert_eq!(delay.as_millis(), expected_ms, "at {unix_time_ms}");
        }
    }
}
