//! The one estimate of the network's delay, from which every timeout takes its allowance.

use crate::TIMING;

/// A validator samples the round trip that completes a quorum, a follower that to its provider, and a
/// standby or a verifier that to the owner.
/// A sample includes the peer's CPU load.
#[derive(Clone, Copy, Debug, Default)]
pub struct RoundTripEstimator {
    estimate_ms: Option<u64>,
}

impl RoundTripEstimator {
    /// The estimate rises at once, and decays slowly.
    pub fn record_sample(&mut self, round_trip_ms: u64) {
        let decayed_ms = self.estimate_ms.unwrap_or(0) * 3 / 4;
        self.estimate_ms = Some(round_trip_ms.max(decayed_ms));
    }

    /// Whether any round trip has been measured.
    pub fn has_sample(self) -> bool {
        self.estimate_ms.is_some()
    }

    /// The time that `round_trip_count` round trips add to a timeout.
    pub fn get_allowance_ms(self, round_trip_count: u64) -> u64 {
        (round_trip_count * self.estimate_ms.unwrap_or(0)).min(TIMING.max_round_trip_allowance_ms)
    }
}
