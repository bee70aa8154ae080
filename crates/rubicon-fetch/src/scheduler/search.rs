//! The order in which one fetch asks its providers.

use std::collections::BTreeMap;

use rubicon_types::{MonotonicMs, NodeId, SiteId};

use super::{PeerTable, Provider, RequestClass};

const MAX_CONCURRENT_REQUESTS: usize = 3;
/// Not none, because just after a partition every peer counts as unreachable.
const MAX_UNREACHABLE_PROVIDERS: usize = 3;
/// The peers of one site often lack the same data. So the search moves to another site after one
/// overdue request, or after this many quick failures.
const FAILURES_PER_SITE: usize = 4;
/// Replicas prune at about the same time, so each denial makes an exhaustive search ask this many more at once.
const REQUESTS_PER_DENIAL: usize = 4;
const MAX_REQUESTS_AFTER_DENIALS: usize = 16;

/// One pass over the providers of an object. Each is asked at most once.
pub(crate) struct Search {
    class: RequestClass,
    /// The providers that have not been asked, in the caller's order.
    remaining: Vec<NodeId>,
    is_exhaustive: bool,
    /// Up to this many requests run without waiting for one to be overdue.
    min_running_count: usize,
    running_count: usize,
    unreachable_count: usize,
    failure_counts: BTreeMap<SiteId, usize>,
    /// The newest request with its start time, until it is overdue or any request fails.
    awaited: Option<(Provider, MonotonicMs)>,
}

impl Search {
    pub fn new(class: RequestClass, providers: Vec<NodeId>) -> Self {
        Self {
            class,
            remaining: providers,
            is_exhaustive: false,
            min_running_count: 1,
            running_count: 0,
            unreachable_count: 0,
            failure_counts: BTreeMap::new(),
            awaited: None,
        }
    }

    /// A search that asks every provider before it fails.
    pub fn new_exhaustive(class: RequestClass, providers: Vec<NodeId>) -> Self {
        Self {
            is_exhaustive: true,
            ..Self::new(class, providers)
        }
    }

    /// Returns the provider to ask now, if any.
    pub fn poll_provider(
        &mut self,
        now_ms: MonotonicMs,
        peers: &PeerTable,
        describe_peer: impl Fn(NodeId) -> Provider,
    ) -> Option<Provider> {
        let is_waiting = self.awaited.is_some() || self.running_count >= MAX_CONCURRENT_REQUESTS;
        if is_waiting && self.running_count >= self.min_running_count {
            return None;
        }
        let get_rank = |(_, provider): &(usize, Provider)| {
            let failure_count = self.failure_counts.get(&provider.site).unwrap_or(&0);
            let site_rank = peers.get_site_rank(now_ms, *provider);
            (
                peers.get_health_rank(now_ms, *provider),
                // A paused provider stalls its first handshake, which would cost a whole transfer allowance.
                self.class == RequestClass::Bulk && !provider.is_connected,
                failure_count / FAILURES_PER_SITE,
                // Old data comes from all other sites alike, so that a returning site overloads none.
                site_rank.map(|rank| rank * u64::from(self.class == RequestClass::Live)),
            )
        };
        let providers = self.remaining.iter().map(|peer| describe_peer(*peer));
        let (index, provider) = providers.enumerate().min_by_key(get_rank)?;
        if !provider.is_reachable && !self.is_exhaustive {
            if self.unreachable_count == MAX_UNREACHABLE_PROVIDERS {
                return None;
            }
            self.unreachable_count += 1;
        }
        self.remaining.remove(index);
        self.running_count += 1;
        // Behind a full link every provider counts as unreachable, and copies would keep it full.
        self.awaited = (provider.is_reachable || self.class == RequestClass::Bulk)
            .then_some((provider, now_ms));
        Some(provider)
    }

    /// When the newest request is overdue, given the link's `transfer_allowance_ms` for its response.
    pub fn get_deadline_ms(
        &self,
        peers: &PeerTable,
        transfer_allowance_ms: u64,
    ) -> Option<MonotonicMs> {
        let (provider, sent_at_ms) = self.awaited?;
        let delay_ms = peers.compute_hedge_delay_ms(sent_at_ms, provider, self.class);
        Some(sent_at_ms + delay_ms + transfer_allowance_ms)
    }

    /// Stops waiting for the newest request, which stays in flight. Returns its provider.
    pub fn handle_deadline(&mut self) -> Option<NodeId> {
        let (provider, _) = self.awaited.take()?;
        *self.failure_counts.entry(provider.site).or_default() += FAILURES_PER_SITE;
        Some(provider.id)
    }

    /// Records that a provider lacks the object.
    pub fn record_denial(&mut self) {
        if self.is_exhaustive {
            self.min_running_count =
                MAX_REQUESTS_AFTER_DENIALS.min(self.min_running_count + REQUESTS_PER_DENIAL);
        }
    }

    pub fn handle_failure(&mut self, provider: Provider) {
        *self.failure_counts.entry(provider.site).or_default() += 1;
        self.running_count -= 1;
        self.awaited = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduler::peers::tests::{START, create_provider};

    /// Searches three sites of ten peers. Site 2 is nearer than site 1.
    fn start_search(class: RequestClass) -> (Search, PeerTable) {
        let mut peers = PeerTable::default();
        peers.record_latency(START, create_provider(19), 200);
        peers.record_latency(START, create_provider(29), 70);
        (Search::new(class, (0..30).map(NodeId).collect()), peers)
    }

    fn poll_provider(search: &mut Search, peers: &PeerTable) -> Option<Provider> {
        search.poll_provider(START, peers, |peer| create_provider(peer.0))
    }

    #[test]
    fn overdue_live_requests_go_to_the_nearest_other_sites_until_three_are_running() {
        let (mut search, peers) = start_search(RequestClass::Live);
        for (expected_id, expected_delay_ms) in [(0, 150), (20, 220), (10, 350)] {
            let provider = poll_provider(&mut search, &peers).unwrap();
            assert_eq!(provider.id.0, expected_id);
            assert!(poll_provider(&mut search, &peers).is_none());
            let deadline_ms = search.get_deadline_ms(&peers, 0);
            assert_eq!(deadline_ms, Some(START + expected_delay_ms));
            assert_eq!(search.handle_deadline(), Some(provider.id));
        }
        assert!(poll_provider(&mut search, &peers).is_none());
    }

    #[test]
    fn search_leaves_a_site_after_four_failures_and_asks_every_peer_once() {
        let (mut search, peers) = start_search(RequestClass::Stored);
        let mut ids = Vec::new();
        while let Some(provider) = poll_provider(&mut search, &peers) {
            ids.push(provider.id.0);
            search.handle_failure(provider);
        }
        assert_eq!(ids[..13], [0, 1, 2, 3, 10, 11, 12, 13, 20, 21, 22, 23, 4]);
        ids.sort_unstable();
        assert_eq!(ids, Vec::from_iter(0..30));
    }

    #[test]
    fn exhaustive_search_widens_with_each_denial_and_asks_every_unreachable_peer() {
        let (_, peers) = start_search(RequestClass::Bulk);
        let mut search = Search::new_exhaustive(RequestClass::Bulk, (0..30).map(NodeId).collect());
        let describe_peer = |peer: NodeId| Provider {
            is_reachable: peer.0 < 20,
            ..create_provider(peer.0)
        };
        let mut round_sizes = Vec::new();
        for _ in 0..5 {
            let poll = || search.poll_provider(START, &peers, describe_peer);
            let asked = Vec::from_iter(std::iter::from_fn(poll));
            round_sizes.push(asked.len());
            for provider in asked {
                search.record_denial();
                search.handle_failure(provider);
            }
        }
        assert_eq!(round_sizes, [1, 5, 16, 8, 0]);
    }

    #[test]
    fn three_unreachable_providers_are_asked_at_once_unless_the_response_is_large() {
        for (class, expected_count) in [(RequestClass::Live, 3), (RequestClass::Bulk, 1)] {
            let (mut search, peers) = start_search(class);
            let describe_peer = |peer: NodeId| Provider {
                is_reachable: false,
                ..create_provider(peer.0)
            };
            let poll = || search.poll_provider(START, &peers, describe_peer);
            assert_eq!(std::iter::from_fn(poll).count(), expected_count);
        }
    }
}
