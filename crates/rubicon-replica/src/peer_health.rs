//! The order in which to ask peers, from their failures and latencies. This module has no I/O.

use std::collections::BTreeMap;

use rubicon_types::{MonotonicMs, NodeId};

/// A provider that delivers slices this quickly is kept without trying others.
const ACCEPTABLE_LATENCY_MS: u64 = 30;
/// Otherwise the quickest of this many is chosen. Each one tried costs a connection.
const MAX_COMPARED_PROVIDERS: usize = 4;
const LATENCY_LIFETIME_MS: u64 = 60_000;

#[derive(Default)]
pub(crate) struct PeerHealth {
    /// Peers that recently failed to deliver in time.
    suspects: BTreeMap<NodeId, Suspicion>,
    slice_latencies: BTreeMap<NodeId, Latency>,
}

struct Latency {
    average_ms: u64,
    expires_at_ms: MonotonicMs,
}

#[derive(Default)]
struct Suspicion {
    failed_at_ms: MonotonicMs,
    expires_at_ms: MonotonicMs,
}

impl PeerHealth {
    /// Moves `peer` to the end of the provider order for at least `duration_ms`.
    pub fn suspect_peer(&mut self, now_ms: MonotonicMs, peer: NodeId, duration_ms: u64) {
        let suspicion = self.suspects.entry(peer).or_default();
        suspicion.failed_at_ms = now_ms;
        suspicion.expires_at_ms = suspicion.expires_at_ms.max(now_ms + duration_ms);
    }

    pub fn record_latency(&mut self, now_ms: MonotonicMs, peer: NodeId, sample_ms: u64) {
        let previous_ms = self.get_latency_ms(now_ms, peer).unwrap_or(sample_ms);
        let latency = Latency {
            average_ms: (3 * previous_ms + sample_ms) / 4,
            expires_at_ms: now_ms + LATENCY_LIFETIME_MS,
        };
        self.slice_latencies.insert(peer, latency);
    }

    /// Keeps the order of the healthy `providers`. The suspects follow, the most recent one last,
    /// and then the unreachable ones.
    pub fn rank_providers(
        &self,
        now_ms: MonotonicMs,
        providers: &[NodeId],
        is_reachable: impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        let mut ranked = providers.to_vec();
        ranked
            .sort_by_cached_key(|&peer| (!is_reachable(peer), self.get_failure_time(now_ms, peer)));
        ranked
    }

    /// The provider to ask for slices: the first healthy one that is not known to be slow.
    pub fn choose_provider(
        &self,
        now_ms: MonotonicMs,
        providers: impl Iterator<Item = NodeId> + Clone,
        is_reachable: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let get_rank = |peer: &NodeId| (!is_reachable(*peer), self.get_failure_time(now_ms, *peer));
        let healthy = (providers.clone())
            .filter(|peer| get_rank(peer) == (false, None))
            .take(MAX_COMPARED_PROVIDERS)
            .min_by_key(|&peer| {
                self.get_latency_ms(now_ms, peer)
                    .max(Some(ACCEPTABLE_LATENCY_MS))
            });
        healthy.or_else(|| providers.min_by_key(get_rank))
    }

    fn get_latency_ms(&self, now_ms: MonotonicMs, peer: NodeId) -> Option<u64> {
        let latency = self.slice_latencies.get(&peer)?;
        (now_ms < latency.expires_at_ms).then_some(latency.average_ms)
    }

    fn get_failure_time(&self, now_ms: MonotonicMs, peer: NodeId) -> Option<MonotonicMs> {
        let suspicion = self.suspects.get(&peer)?;
        (now_ms < suspicion.expires_at_ms).then_some(suspicion.failed_at_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: MonotonicMs = MonotonicMs::ZERO;

    /// Ranks peers 0 to 3, of which peer 0 is unreachable.
    fn rank_peers(health: &PeerHealth, elapsed_ms: u64) -> Vec<NodeId> {
        health.rank_providers(START + elapsed_ms, &[0, 1, 2, 3].map(NodeId), |peer| {
            peer.0 != 0
        })
    }

    fn choose_peer(health: &PeerHealth, elapsed_ms: u64) -> NodeId {
        health
            .choose_provider(START + elapsed_ms, (0..6).map(NodeId), |_| true)
            .unwrap()
    }

    #[test]
    fn suspects_rank_between_healthy_and_unreachable_peers_until_their_suspicion_expires() {
        let mut health = PeerHealth::default();
        health.suspect_peer(START, NodeId(2), 100);
        health.suspect_peer(START + 1, NodeId(1), 100);
        assert_eq!(rank_peers(&health, 99), [3, 2, 1, 0].map(NodeId));
        assert_eq!(rank_peers(&health, 100), [2, 3, 1, 0].map(NodeId));
        assert_eq!(rank_peers(&health, 101), [1, 2, 3, 0].map(NodeId));
    }

    #[test]
    fn short_suspicion_does_not_end_a_long_one() {
        let mut health = PeerHealth::default();
        health.suspect_peer(START, NodeId(1), 1_000);
        health.suspect_peer(START + 1, NodeId(1), 10);
        assert_eq!(rank_peers(&health, 999), [2, 3, 1, 0].map(NodeId));
    }

    #[test]
    fn provider_with_acceptable_latency_is_kept() {
        let mut health = PeerHealth::default();
        health.record_latency(START, NodeId(0), ACCEPTABLE_LATENCY_MS);
        health.record_latency(START, NodeId(1), 1);
        assert_eq!(choose_peer(&health, 0), NodeId(0));
    }

    #[test]
    fn quickest_of_four_slow_providers_is_chosen_until_the_latencies_expire() {
        let mut health = PeerHealth::default();
        for (peer, latency_ms) in [(0, 90), (1, 80), (2, 50), (3, 70)] {
            assert_eq!(choose_peer(&health, 0), NodeId(peer));
            health.record_latency(START, NodeId(peer), latency_ms);
        }
        assert_eq!(choose_peer(&health, LATENCY_LIFETIME_MS - 1), NodeId(2));
        assert_eq!(choose_peer(&health, LATENCY_LIFETIME_MS), NodeId(0));
    }

    #[test]
    fn earliest_suspect_is_chosen_if_all_providers_are_suspects() {
        let mut health = PeerHealth::default();
        for (elapsed_ms, peer) in (0..).zip([4, 0, 1, 2, 3, 5]) {
            health.suspect_peer(START + elapsed_ms, NodeId(peer), 100);
        }
        assert_eq!(choose_peer(&health, 10), NodeId(4));
    }
}
