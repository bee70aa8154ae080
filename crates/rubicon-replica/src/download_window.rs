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
/// Above three round trips of 499 ms, and below half of the timeout of a request.
const TARGET_DURATION_MS: u64 = 2_000;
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
        (MAX_BLOCKS.min(*self.0.lock() / block_messages.max(1)) / shard_count).max(1)
    }

    /// How long the link needs for `message_count`, which is at most the window.
    pub fn estimate_duration(&self, message_count: u64) -> Duration {
        let window = (*self.0.lock()).max(1);
        Duration::from_millis(TARGET_DURATION_MS * message_count.min(window) / window)
    }

    /// Records that the download of a window of `message_count` took `elapsed_ms`.
    pub fn record_download(&self, message_count: u64, elapsed_ms: u64) {
        let rate_ms = elapsed_ms.max(TARGET_DURATION_MS / MAX_GROWTH_FACTOR);
        let fitting_count = (message_count * TARGET_DURATION_MS / rate_ms).min(MAX_MESSAGES);
        let mut window = self.0.lock();
        *window = match elapsed_ms > TARGET_DURATION_MS {
            true => fitting_count,
            false => fitting_count.max(*window),
        };
    }
}
