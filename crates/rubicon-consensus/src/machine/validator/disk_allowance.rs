//! How much slow disks add to the leader timeouts. Probes do not measure them.

use rubicon_master::TIMING;
use rubicon_types::MonotonicMs;

/// A proposal, a notarize vote and a finalize vote each wait for a sync, which can queue behind another.
const VOTE_DELAY_FACTOR: u64 = 6;
/// The peers' syncs may be slower than the local ones.
const SYNC_FACTOR: u64 = 3;

#[derive(Default)]
pub(super) struct DiskAllowance {
    /// When the first nullify vote of the current view was due.
    pub timed_out_at_ms: Option<MonotonicMs>,
    /// The time from that vote to the end of the view, in the last views since a finalization.
    /// Several are kept, because an outage makes one of them long.
    vote_delays_ms: [u64; 3],
    peer_allowance_ms: u64,
    /// The durations of the last local syncs.
    syncs_ms: [u64; 4],
}

impl DiskAllowance {
    /// Covers the delays of a quorum's nullify votes, and the local syncs, which show without any failed
    /// view that all disks are slow.
    pub fn get_allowance_ms(&self) -> u64 {
        let allowances_ms = (self.syncs_ms)
            .map(|time_ms| u64::from(time_ms >= TIMING.min_slow_sync_ms) * SYNC_FACTOR * time_ms);
        let lasting_ms = allowances_ms
            .into_iter()
            .fold(TIMING.max_disk_allowance_ms, u64::min);
        let stall_ms = allowances_ms.into_iter().fold(0, u64::max);
        (self.peer_allowance_ms.max(lasting_ms))
            .max(stall_ms.min(TIMING.max_disk_stall_allowance_ms))
    }

    pub fn record_sync(&mut self, duration_ms: u64) {
        self.syncs_ms.rotate_right(1);
        self.syncs_ms[0] = duration_ms;
    }

    /// Forgets the peers' delays. Call it when the network explains them.
    pub fn discard_vote_delays(&mut self) {
        *self = Self {
            syncs_ms: self.syncs_ms,
            ..Self::default()
        };
    }

    /// A block is final `latency_ms` after its proposal.
    pub fn handle_finalization(&mut self, latency_ms: u64) {
        let allowance_ms = self.peer_allowance_ms;
        self.peer_allowance_ms = (4 * latency_ms).clamp(allowance_ms / 2, allowance_ms);
        self.vote_delays_ms.fill(0);
    }

    pub fn handle_failed_view(&mut self, now_ms: MonotonicMs) {
        self.vote_delays_ms.rotate_right(1);
        self.vote_delays_ms[0] = self.timed_out_at_ms.map_or(0, |time_ms| now_ms - time_ms);
        let delay_ms = self.vote_delays_ms.into_iter().min().unwrap_or(0);
        if delay_ms >= TIMING.min_slow_vote_ms {
            self.peer_allowance_ms = (VOTE_DELAY_FACTOR * delay_ms)
                .clamp(self.peer_allowance_ms, TIMING.max_disk_allowance_ms);
        }
    }
}
