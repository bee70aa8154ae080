//! When to read needed records again, so that damage is repaired while a peer still has a copy.

use rubicon_types::MonotonicMs;

use crate::process::Process;

const MIN_PAUSE_MS: u64 = 10_000;
const MAX_PAUSE_MS: u64 = 86_400_000;
/// Between those bounds, the pause is this multiple of the last scrub's duration.
const PAUSE_FACTOR: u64 = 50;

pub(crate) struct ScrubTimer<'a> {
    process: &'a Process,
    started_at_ms: MonotonicMs,
    due_at_ms: MonotonicMs,
    /// The store's number of damaged records when the last scrub started.
    damaged_record_count: usize,
}

impl<'a> ScrubTimer<'a> {
    /// Creates a timer that is due.
    pub fn new(process: &'a Process) -> Self {
        Self {
            process,
            started_at_ms: MonotonicMs::ZERO,
            due_at_ms: MonotonicMs::ZERO,
            damaged_record_count: 0,
        }
    }

    /// Whether the pause has ended, or any read has found a damaged record since the last scrub started.
    pub fn is_due(&self) -> bool {
        self.process.store.count_damaged_records() > self.damaged_record_count
            || self.process.runtime.monotonic_ms() >= self.due_at_ms
    }

    pub fn start_scrub(&mut self) {
        self.started_at_ms = self.process.runtime.monotonic_ms();
        self.damaged_record_count = self.process.store.count_damaged_records();
    }

    /// `is_local` is false if the scrub may have waited for peers, so that its duration overstates its cost.
    pub fn finish_scrub(&mut self, is_local: bool) {
        let now_ms = self.process.runtime.monotonic_ms();
        let pause_ms = (now_ms - self.started_at_ms) * if is_local { PAUSE_FACTOR } else { 1 };
        self.due_at_ms = now_ms + pause_ms.clamp(MIN_PAUSE_MS, MAX_PAUSE_MS);
    }
}
