//! Tells the origin of a multicast how long its copies wait for the local links.

use std::sync::Arc;

use parking_lot::Mutex;
use rubicon_types::MonotonicUs;

/// A multicast counts as sent once one in this many copies is written. A slow uplink delays them
/// all, whereas slow or faulty recipients delay only their own.
const SENT_COPY_DIVISOR: usize = 3;

/// The copies of one multicast that were queued on open connections.
#[derive(Clone, Debug, Default)]
pub struct SendProgress(Arc<Mutex<Copies>>);

#[derive(Debug, Default)]
struct Copies {
    first_queued_at_us: Option<MonotonicUs>,
    queued_count: usize,
    /// Ascending.
    written_at_us: Vec<MonotonicUs>,
}

/// How far a multicast has come. Times are monotonic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SendState {
    /// No copy has been queued on an open connection yet.
    Starting,
    /// It has been waiting for the links since this time.
    Queued(MonotonicUs),
    /// It was queued at the first time, and the links had taken it at the second.
    Sent(MonotonicUs, MonotonicUs),
    /// Its copies were dropped, or had to wait for a connection.
    Unmeasured,
}

impl SendProgress {
    /// The current state. `Sent` and `Unmeasured` are last.
    pub fn get_state(&self) -> SendState {
        let (has_frames, copies) = (Arc::strong_count(&self.0) > 1, self.0.lock());
        let index = copies.queued_count.saturating_sub(1) / SENT_COPY_DIVISOR;
        match (copies.first_queued_at_us, copies.written_at_us.get(index)) {
            (Some(queued_at_us), Some(&sent_at_us)) => SendState::Sent(queued_at_us, sent_at_us),
            _ if !has_frames => SendState::Unmeasured,
            (Some(queued_at_us), None) => SendState::Queued(queued_at_us),
            (None, _) => SendState::Starting,
        }
    }

    pub(crate) fn record_queued_copy(&self, now_us: MonotonicUs) {
        let mut copies = self.0.lock();
        copies.first_queued_at_us.get_or_insert(now_us);
        copies.queued_count += 1;
    }

    pub(crate) fn record_written_copy(&self, now_us: MonotonicUs) {
        self.0.lock().written_at_us.push(now_us);
    }
}
