//! The measured latencies and the recent failures of peers.

use std::collections::BTreeMap;

use rubicon_types::{MonotonicMs, NodeId, SiteId};

use super::RequestClass;

/// Latencies up to this one count as equal, so that a process keeps its providers and their connections.
const ACCEPTABLE_LATENCY_MS: u64 = 30;
/// The longest supported round trip. A slower response says nothing about the distance.
const MAX_LATENCY_MS: u64 = 500;
/// The quickest of this many providers is chosen. Each one that is tried costs a connection.
const MAX_COMPARED_PROVIDERS: usize = 4;
const LATENCY_LIFETIME_MS: u64 = 60_000;

/// A peer as the network sees it now.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Provider {
    pub id: NodeId,
    pub site: SiteId,
    /// Whether `site` is not the local one.
    pub is_remote: bool,
    pub is_reachable: bool,
    pub is_connected: bool,
}

#[derive(Default)]
pub(crate) struct PeerTable {
    /// Peers that recently failed to deliver in time.
    suspects: BTreeMap<NodeId, Suspicion>,
    peer_latencies: Latencies<NodeId>,
    site_latencies: Latencies<SiteId>,
}

#[derive(Default)]
struct Suspicion {
    failed_at_ms: MonotonicMs,
    expires_at_ms: MonotonicMs,
}

/// Moving averages in milliseconds, each with its expiry.
struct Latencies<K>(BTreeMap<K, (u64, MonotonicMs)>);

impl<K> Default for Latencies<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> Latencies<K> {
    fn get_average_ms(&self, now_ms: MonotonicMs, key: &K) -> Option<u64> {
        let (average_ms, expires_at_ms) = self.0.get(key)?;
        (now_ms < *expires_at_ms).then_some(*average_ms)
    }

    fn add_sample(&mut self, now_ms: MonotonicMs, key: K, sample_ms: u64) {
        let previous_ms = self.get_average_ms(now_ms, &key).unwrap_or(sample_ms);
        let average_ms = (3 * previous_ms + sample_ms) / 4;
        (self.0).insert(key, (average_ms, now_ms + LATENCY_LIFETIME_MS));
    }
}

impl PeerTable {
    /// Moves `peer` behind the healthy providers for at least `duration_ms`.
    pub fn suspect_peer(&mut self, now_ms: MonotonicMs, peer: NodeId, duration_ms: u64) {
        let suspicion = self.suspects.entry(peer).or_default();
        suspicion.failed_at_ms = now_ms;
        suspicion.expires_at_ms = suspicion.expires_at_ms.max(now_ms + duration_ms);
    }

    pub fn record_latency(&mut self, now_ms: MonotonicMs, provider: Provider, sample_ms: u64) {
        let sample_ms = sample_ms.min(MAX_LATENCY_MS);
        (self.peer_latencies).add_sample(now_ms, provider.id, sample_ms);
        (self.site_latencies).add_sample(now_ms, provider.site, sample_ms);
    }

    /// The latency of `provider`, else that of its site, else 0.
    pub fn estimate_latency_ms(&self, now_ms: MonotonicMs, provider: Provider) -> u64 {
        (self.peer_latencies.get_average_ms(now_ms, &provider.id))
            .or_else(|| self.site_latencies.get_average_ms(now_ms, &provider.site))
            .unwrap_or(0)
    }

    /// The time after which a request to `provider` is overdue, apart from its transfer.
    pub fn compute_hedge_delay_ms(
        &self,
        now_ms: MonotonicMs,
        provider: Provider,
        class: RequestClass,
    ) -> u64 {
        class.get_queueing_allowance_ms() + self.estimate_latency_ms(now_ms, provider)
    }

    /// Orders sites by distance: the local one, then the unmeasured ones, then the others.
    pub fn get_site_rank(&self, now_ms: MonotonicMs, provider: Provider) -> Option<u64> {
        let latency_ms = self.site_latencies.get_average_ms(now_ms, &provider.site);
        (provider.is_remote).then(|| latency_ms.unwrap_or(0) / ACCEPTABLE_LATENCY_MS)
    }

    /// Orders the healthy providers first, then the suspects with the most recent one last, and then
    /// the unreachable ones.
    pub fn get_health_rank(
        &self,
        now_ms: MonotonicMs,
        provider: Provider,
    ) -> (bool, Option<MonotonicMs>) {
        let suspicion = self.suspects.get(&provider.id);
        let failed_at_ms = (suspicion.filter(|suspicion| now_ms < suspicion.expires_at_ms))
            .map(|suspicion| suspicion.failed_at_ms);
        (!provider.is_reachable, failed_at_ms)
    }

    /// The provider for a stream of small requests: the first healthy one that is not known to be slow.
    pub fn choose_provider(
        &self,
        now_ms: MonotonicMs,
        providers: impl Iterator<Item = Provider> + Clone,
    ) -> Option<NodeId> {
        let get_rank = |provider: &Provider| self.get_health_rank(now_ms, *provider);
        let get_latency_ms = |provider: &Provider| {
            let site_latency_ms = self.site_latencies.get_average_ms(now_ms, &provider.site);
            (self.peer_latencies.get_average_ms(now_ms, &provider.id))
                .or(site_latency_ms.filter(|_| provider.is_remote))
                .max(Some(ACCEPTABLE_LATENCY_MS))
        };
        let healthy = (providers.clone())
            .filter(|provider| get_rank(provider) == (false, None))
            .take(MAX_COMPARED_PROVIDERS)
            .min_by_key(get_latency_ms);
        Some(healthy.or_else(|| providers.min_by_key(get_rank))?.id)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub const START: MonotonicMs = MonotonicMs::ZERO;

    /// Each site has ten peers. Site 0 is the local one.
    pub fn create_provider(id: u16) -> Provider {
        Provider {
            id: NodeId(id),
            site: SiteId(id / 10),
            is_remote: id >= 10,
            is_reachable: true,
            is_connected: true,
        }
    }

    /// Ranks peers 0 to 3, of which peer 0 is unreachable.
    fn rank_peers(table: &PeerTable, elapsed_ms: u64) -> [u16; 4] {
        let mut ids = [0, 1, 2, 3];
        ids.sort_by_key(|&id| {
            let provider = Provider {
                is_reachable: id != 0,
                ..create_provider(id)
            };
            table.get_health_rank(START + elapsed_ms, provider)
        });
        ids
    }

    fn choose_peer(table: &PeerTable, elapsed_ms: u64) -> u16 {
        let providers = (0..6).map(create_provider);
        (table
            .choose_provider(START + elapsed_ms, providers)
            .unwrap())
        .0
    }

    #[test]
    fn suspects_rank_between_healthy_and_unreachable_peers_until_their_suspicion_expires() {
        let mut table = PeerTable::default();
        table.suspect_peer(START, NodeId(2), 100);
        table.suspect_peer(START + 1, NodeId(1), 100);
        assert_eq!(rank_peers(&table, 99), [3, 2, 1, 0]);
        assert_eq!(rank_peers(&table, 100), [2, 3, 1, 0]);
        assert_eq!(rank_peers(&table, 101), [1, 2, 3, 0]);
    }

    #[test]
    fn short_suspicion_does_not_end_a_long_one() {
        let mut table = PeerTable::default();
        table.suspect_peer(START, NodeId(1), 1_000);
        table.suspect_peer(START + 1, NodeId(1), 10);
        assert_eq!(rank_peers(&table, 999), [2, 3, 1, 0]);
    }

    #[test]
    fn provider_with_acceptable_latency_is_kept() {
        let mut table = PeerTable::default();
        table.record_latency(START, create_provider(0), ACCEPTABLE_LATENCY_MS);
        table.record_latency(START, create_provider(1), 1);
        assert_eq!(choose_peer(&table, 0), 0);
    }

    #[test]
    fn quickest_of_four_slow_providers_is_chosen_until_the_latencies_expire() {
        let mut table = PeerTable::default();
        for (id, latency_ms) in [(0, 90), (1, 80), (2, 50), (3, 70)] {
            assert_eq!(choose_peer(&table, 0), id);
            table.record_latency(START, create_provider(id), latency_ms);
        }
        assert_eq!(choose_peer(&table, LATENCY_LIFETIME_MS - 1), 2);
        assert_eq!(choose_peer(&table, LATENCY_LIFETIME_MS), 0);
    }

    #[test]
    fn earliest_suspect_is_chosen_if_all_providers_are_suspects() {
        let mut table = PeerTable::default();
        for (elapsed_ms, id) in (0..).zip([4, 0, 1, 2, 3, 5]) {
            table.suspect_peer(START + elapsed_ms, NodeId(id), 100);
        }
        assert_eq!(choose_peer(&table, 10), 4);
    }

    #[test]
    fn unmeasured_peer_has_the_latency_of_its_site() {
        let mut table = PeerTable::default();
        table.record_latency(START, create_provider(10), 200);
        let estimates = [11, 20].map(|id| table.estimate_latency_ms(START, create_provider(id)));
        assert_eq!(estimates, [200, 0]);
    }
}
