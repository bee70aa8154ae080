//! How much a process requests at once while it catches up. This module has no I/O.
//!
//! One block at a time costs several round trips per block. More than the link delivers before the
//! requests time out makes it carry every block several times.

use std::time::Duration;

use parking_lot::Mutex;

/// The blocks in flight, for all shards.
const MAX_BLOCKS: u64 = 256;
/// Their estimated messages before the link's rate is known: about 1 MB.
const INITIAL_MESSAGES: u64 = 16_000;
const MAX_MESSAGES: u64 = 200_000;
/// How long the blocks after the first should take.
const TARGET_TRANSFER_MS: u64 = 1_500;
/// Up to this time until the first block counts as latency: three round trips of 499 ms, and a slow start.
const MAX_LATENCY_MS: u64 = 2_000;
/// Above the sum of those, and below the timeout of a request.
const MAX_DURATION_MS: u64 = 4_000;
const MAX_GROWTH_FACTOR: u64 = 4;

/// The estimated messages that all shards of a process may have in flight.
pub(crate) struct DownloadWindow(Mutex<u64>);

impl Default for DownloadWindow {
    fn default() -> Self {
        Self(Mutex::new(INITIAL_MESSAGES))
    }
}

impl DownloadWindow {
    /// The blocks of `block_messages` each that one of `shard_count` shards may request at once.
    pub fn count_blocks(&self, block_messages: u64, shard_count: u64) -> u64 {
        let count_fitting =
            |messages: u64| MAX_BLOCKS.min(messages / block_messages.max(1)) / shard_count;
        // One block alone would not show the link's rate.
        let min_count = count_fitting(MAX_MESSAGES).clamp(1, 2);
        count_fitting(*self.0.lock()).max(min_count)
    }

    /// How long the link needs at most for `message_count`, which is at most the window.
    pub fn estimate_duration(&self, message_count: u64) -> Duration {
        let window = (*self.0.lock()).max(1);
        Duration::from_millis(MAX_DURATION_MS * message_count.min(window) / window)
    }

    /// Records that the download of a window of `message_count` took `elapsed_ms`, of which its first
    /// block took `first_block_ms`.
    pub fn record_download(&self, message_count: u64, first_block_ms: u64, elapsed_ms: u64) {
        let transfer_ms = elapsed_ms - first_block_ms.min(MAX_LATENCY_MS);
        let rate_ms = transfer_ms.max(TARGET_TRANSFER_MS / MAX_GROWTH_FACTOR);
        let fitting_count = (message_count * TARGET_TRANSFER_MS / rate_ms).min(MAX_MESSAGES);
        let mut window = self.0.lock();
        *window = match transfer_ms > TARGET_TRANSFER_MS {
            true => fitting_count,
            false => fitting_count.max(*window),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The blocks of the last of five windows, on a link with `latency_ms` and `block_ms` per block.
    fn count_blocks_after_adapting(latency_ms: u64, block_ms: u64) -> u64 {
        let window = DownloadWindow::default();
        for _ in 0..5 {
            let count = window.count_blocks(5_000, 2);
            let elapsed_ms = latency_ms + count * block_ms;
            window.record_download(count * 10_000, latency_ms + block_ms, elapsed_ms);
        }
        window.count_blocks(5_000, 2)
    }

    #[test]
    fn window_follows_the_rate_of_a_link_and_not_its_latency() {
        assert_eq!(
            count_blocks_after_adapting(2_200, 20),
            MAX_MESSAGES / 10_000
        );
        assert!((3..=6).contains(&count_blocks_after_adapting(10, 400)));
    }
}
