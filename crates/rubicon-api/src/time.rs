//! The wall clock and timeouts of API clients.

use std::time::{Duration, SystemTime};

/// How long a read tries before it fails.
pub const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// The wall clock, in the unit of `expires_at_ms`.
pub fn get_unix_time_ms() -> u64 {
    let elapsed = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    elapsed.as_millis() as u64
}
