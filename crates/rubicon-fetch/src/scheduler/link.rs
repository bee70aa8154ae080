//! The measured rate of the local link, and the bulk bytes that may be in flight on it.
//!
//! Small requests cost many round trips. More than the link delivers soon delays the live data on
//! the same connections, and makes requests time out.

use rubicon_types::MonotonicMs;

/// The rate before the first measurement, in bytes per millisecond. It gives a window of 250 kB.
const INITIAL_RATE: u64 = 500;
const MIN_RATE: u64 = 16;
const MIN_WINDOW_BYTES: u64 = 64 << 10;
const MAX_WINDOW_BYTES: u64 = 48 << 20;
/// A window should take this long to arrive, plus [`TARGET_ROUND_TRIPS`].
const TARGET_DURATION_MS: u64 = 500;
const TARGET_ROUND_TRIPS: u64 = 3;
/// The largest change of the rate that one response causes.
const MAX_CHANGE_FACTOR: u64 = 8;
/// Other traffic makes the rate vary. A late response doubles the allowance up to this margin, since
/// the copy that it caused has only loaded the link further.
const MAX_MARGIN_PERCENT: u64 = 300;
/// Without a measurement, a silent provider is likelier than a link that needs longer.
const MAX_UNMEASURED_TRANSFER_MS: u64 = 1_500;

#[derive(Default)]
pub(crate) struct LinkEstimate {
    /// In bytes per millisecond.
    rate: Option<u64>,
    /// The latency of the last provider.
    latency_ms: u64,
    /// What the transfer allowance gets in addition, in percent, because late responses have arrived.
    margin_percent: u64,
    reserved_bytes: u64,
    /// What the running downloads have yet to receive.
    admitted_bytes: u64,
    /// The sum over all bulk responses.
    received_bytes: u64,
}

/// The state of the link when a bulk request was sent.
#[derive(Clone, Copy)]
pub(crate) struct TransferStart {
    sent_at_ms: MonotonicMs,
    received_bytes: u64,
    allowance_ms: u64,
}

impl LinkEstimate {
    fn get_target_duration_ms(&self) -> u64 {
        TARGET_DURATION_MS + TARGET_ROUND_TRIPS * self.latency_ms
    }

    pub fn get_window_bytes(&self) -> u64 {
        (self.rate.unwrap_or(INITIAL_RATE) * self.get_target_duration_ms())
            .clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }

    /// The largest response to request of a divisible object. A small first one measures the rate
    /// before it is overdue, since a hedge would fill a slow link with copies.
    pub fn get_max_piece_bytes(&self) -> u64 {
        self.rate
            .map_or(MIN_WINDOW_BYTES, |_| self.get_window_bytes())
    }

    /// Reserves `byte_count` if the window has room, or is empty. Returns all reserved bytes.
    pub fn try_reserve(&mut self, byte_count: u64) -> Option<u64> {
        (self.reserved_bytes == 0 || self.reserved_bytes + byte_count <= self.get_window_bytes())
            .then(|| self.reserve_bytes(byte_count))
    }

    /// Like [`Self::try_reserve`], even if the window is full.
    pub fn reserve_bytes(&mut self, byte_count: u64) -> u64 {
        self.reserved_bytes += byte_count;
        self.reserved_bytes
    }

    pub fn release_bytes(&mut self, byte_count: u64) {
        self.reserved_bytes -= byte_count;
    }

    /// Starts a download of `byte_count`, unless the running ones need two windows or more.
    pub fn try_admit_download(&mut self, byte_count: u64) -> bool {
        let is_admitted = self.admitted_bytes < 2 * self.get_window_bytes();
        self.admitted_bytes += byte_count * u64::from(is_admitted);
        is_admitted
    }

    pub fn record_download_progress(&mut self, byte_count: u64) {
        self.admitted_bytes -= byte_count;
    }

    /// Twice the time that a response may wait for the link, if `queued_bytes` were reserved with it.
    /// Later requests to other peers share the link too.
    pub fn compute_transfer_allowance_ms(&self, queued_bytes: u64) -> u64 {
        let allowance_ms = 2 * queued_bytes.max(self.reserved_bytes) * (100 + self.margin_percent)
            / 100
            / self.rate.unwrap_or(INITIAL_RATE);
        match self.rate {
            Some(_) => allowance_ms,
            None => allowance_ms.min(MAX_UNMEASURED_TRANSFER_MS),
        }
    }

    pub fn start_transfer(&self, now_ms: MonotonicMs) -> TransferStart {
        TransferStart {
            sent_at_ms: now_ms,
            received_bytes: self.received_bytes,
            allowance_ms: self.compute_transfer_allowance_ms(0),
        }
    }

    /// Records a response of `byte_count`, or a timeout with 0, from a provider with `latency_ms`. The
    /// rate follows from all responses since `start`. A quick one never lowers it: its request may have been small.
    pub fn finish_transfer(
        &mut self,
        now_ms: MonotonicMs,
        start: TransferStart,
        byte_count: u64,
        latency_ms: u64,
    ) {
        self.received_bytes += byte_count;
        self.latency_ms = latency_ms;
        let (elapsed_ms, target_ms) = (now_ms - start.sent_at_ms, self.get_target_duration_ms());
        let sample = (self.received_bytes - start.received_bytes)
            / elapsed_ms.max(target_ms / MAX_CHANGE_FACTOR);
        let is_late = elapsed_ms > target_ms.max(latency_ms + start.allowance_ms);
        self.margin_percent = match is_late && byte_count > 0 {
            true => MAX_MARGIN_PERCENT.min(2 * self.margin_percent + 100),
            false => self.margin_percent * 15 / 16,
        };
        let previous = self.rate.unwrap_or(INITIAL_RATE);
        if elapsed_ms > target_ms {
            self.rate = Some(sample.max(previous / MAX_CHANGE_FACTOR).max(MIN_RATE));
        } else if sample > previous || (self.rate.is_none() && byte_count >= MIN_WINDOW_BYTES) {
            self.rate = Some(sample);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after ten requests for a whole one, on a link with `round_trip_ms` and `bytes_per_ms`.
    fn measure_window_bytes(rate: Option<u64>, round_trip_ms: u64, bytes_per_ms: u64) -> u64 {
        let mut link = LinkEstimate {
            rate,
            ..LinkEstimate::default()
        };
        for _ in 0..10 {
            let byte_count = link.get_window_bytes();
            let start = link.start_transfer(MonotonicMs::ZERO);
            let now_ms = MonotonicMs::from_origin(round_trip_ms + byte_count / bytes_per_ms);
            link.finish_transfer(now_ms, start, byte_count, round_trip_ms);
        }
        link.get_window_bytes()
    }

    #[test]
    fn window_follows_the_rate_and_the_round_trip_of_a_link() {
        assert_eq!(measure_window_bytes(None, 499, 100_000), MAX_WINDOW_BYTES);
        for rate in [None, Some(MIN_RATE), Some(100_000)] {
            for (round_trip_ms, expected) in [(5, 195_000..=206_000), (499, 590_000..=610_000)] {
                let window_bytes = measure_window_bytes(rate, round_trip_ms, 400);
                assert!(expected.contains(&window_bytes), "{window_bytes}");
            }
        }
    }

    #[test]
    fn late_response_raises_the_allowance_but_a_timeout_does_not() {
        let margins_percent =
            [(100_000, 400), (100_000, 2_000), (0, 2_000)].map(|(byte_count, elapsed_ms)| {
                let mut link = LinkEstimate::default();
                link.try_reserve(100_000);
                let start = link.start_transfer(MonotonicMs::ZERO);
                link.finish_transfer(MonotonicMs::from_origin(elapsed_ms), start, byte_count, 0);
                link.margin_percent
            });
        assert_eq!(margins_percent, [0, 100, 0]);
    }

    #[test]
    fn empty_window_admits_one_request_of_any_size() {
        let mut link = LinkEstimate::default();
        assert_eq!(link.try_reserve(1 << 30), Some(1 << 30));
        assert_eq!(link.try_reserve(1), None);
        assert_eq!(link.compute_transfer_allowance_ms(1 << 30), 1_500);
        link.release_bytes(1 << 30);
        let reservations = [200_000, 50_001, 50_000].map(|bytes| link.try_reserve(bytes));
        assert_eq!(reservations, [Some(200_000), None, Some(250_000)]);
    }
}
