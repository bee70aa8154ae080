//! How much a process requests at once while it catches up. This module has no I/O.
//!
//! Small requests cost many round trips. More than the link delivers before the requests time out
//! makes it carry every block several times.

use std::time::Duration;

use parking_lot::Mutex;

/// The window before the link's rate is known. Three hedged copies pass 2 Mbit/s before the timeout.
const INITIAL_BYTES: u64 = 256 << 10;
const MIN_BYTES: u64 = 64 << 10;
const MAX_BYTES: u64 = 32 << 20;
/// How long a request should take, including a round trip of up to 499 ms.
const TARGET_DURATION_MS: u64 = 2_000;
/// Above that, and below the timeout of a request.
const MAX_DURATION_MS: u64 = 4_000;
const MAX_GROWTH_FACTOR: u64 = 8;

/// The bytes that all shards of a process may have in flight.
pub(crate) struct DownloadWindow(Mutex<WindowState>);

struct WindowState {
    window_bytes: u64,
    /// The sum over all responses, for all shards.
    received_bytes: u64,
}

/// The window's received bytes when a request was sent.
pub(crate) struct RequestStart(u64);

impl Default for DownloadWindow {
    fn default() -> Self {
        Self(Mutex::new(WindowState {
            window_bytes: INITIAL_BYTES,
            received_bytes: 0,
        }))
    }
}

impl DownloadWindow {
    /// Returns the bytes that one of `shard_count` shards may request, and the argument of [`Self::finish_request`].
    pub fn start_request(&self, shard_count: u64) -> (u64, RequestStart) {
        let state = self.0.lock();
        (
            state.window_bytes / shard_count,
            RequestStart(state.received_bytes),
        )
    }

    /// How long the link needs at most for `byte_count`, or for the window if that is smaller.
    pub fn estimate_duration(&self, byte_count: u64) -> Duration {
        let window_bytes = self.0.lock().window_bytes;
        Duration::from_millis(MAX_DURATION_MS * byte_count.min(window_bytes) / window_bytes)
    }

    /// Records that a request delivered `byte_count` after `elapsed_ms`. The link's rate follows from
    /// all responses since `start`. A quick response never shrinks the window: its request may have been small.
    pub fn finish_request(&self, start: RequestStart, byte_count: u64, elapsed_ms: u64) {
        let mut state = self.0.lock();
        state.received_bytes += byte_count;
        let fitting_bytes = (state.received_bytes - start.0) * TARGET_DURATION_MS
            / elapsed_ms.max(TARGET_DURATION_MS / MAX_GROWTH_FACTOR);
        let min_bytes = match elapsed_ms > TARGET_DURATION_MS {
            true => state.window_bytes / MAX_GROWTH_FACTOR,
            false => state.window_bytes,
        };
        state.window_bytes = fitting_bytes.max(min_bytes).clamp(MIN_BYTES, MAX_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after five requests from `window_bytes`, on a link with `round_trip_ms` and `bytes_per_ms`.
    fn measure_window_bytes(window_bytes: u64, round_trip_ms: u64, bytes_per_ms: u64) -> u64 {
        let window = DownloadWindow::default();
        window.0.lock().window_bytes = window_bytes;
        for _ in 0..5 {
            let (byte_count, start) = window.start_request(1);
            window.finish_request(start, byte_count, round_trip_ms + byte_count / bytes_per_ms);
        }
        window.start_request(1).0
    }

    #[test]
    fn three_copies_of_the_first_window_pass_a_slow_link_in_time() {
        let (byte_count, _) = DownloadWindow::default().start_request(1);
        assert!(3 * byte_count / 250 <= MAX_DURATION_MS);
    }

    #[test]
    fn window_follows_the_rate_of_a_link_and_not_its_latency() {
        assert_eq!(measure_window_bytes(INITIAL_BYTES, 499, 100_000), MAX_BYTES);
        // At 499 ms the window converges to 600,400 bytes, which it approaches from below if it starts smaller.
        for (first_bytes, min_bytes) in [(2 << 20, 600_000), (INITIAL_BYTES, 599_000)] {
            for round_trip_ms in [5, 499] {
                let window_bytes = measure_window_bytes(first_bytes, round_trip_ms, 400);
                assert!(
                    (min_bytes..=800_000).contains(&window_bytes),
                    "{window_bytes}"
                );
            }
        }
    }
}
