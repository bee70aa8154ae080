//! Choosing the peers to fetch from, and hedged requests to them.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rubicon_network::{Channel, Network, RequestError};
use rubicon_runtime::Runtime;
use rubicon_types::{MonotonicMs, NodeId, ShardId, ShardSet, Topology, decode, encode};

use crate::{
    config::ReplicaConfig,
    holders::ShardPeers,
    peer_health::PeerHealth,
    protocol::{Request, Response},
};

/// A request still unanswered after this long is also sent to the next peer.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(150);
/// The pause before starting over when no peer had the data. It bounds the delay once the data arrives.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(50);
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const SUSPECT_DURATION_MS: u64 = 3_000;
/// Far above [`REQUEST_TIMEOUT`], so that waiting for some silent peers does not outlast the suspicion of others.
const SILENT_SUSPECT_DURATION_MS: u64 = 60_000;
const MAX_HEDGED_REQUESTS: usize = 3;

/// Why a peer did not deliver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FetchError {
    /// It answered that it lacks the data.
    Absent,
    /// It refused, timed out or sent invalid data.
    Failed,
}

/// The holders of every shard, and how they have answered this process.
pub(crate) struct Peers {
    runtime: Runtime,
    network: Network,
    shard_count: u8,
    holders: Mutex<HolderCache>,
    health: Mutex<PeerHealth>,
}

#[derive(Default)]
struct HolderCache {
    source: Option<Arc<Topology>>,
    /// Indexed by shard.
    holders: Vec<Arc<ShardPeers>>,
}

impl Peers {
    pub fn new(config: &ReplicaConfig) -> Self {
        Self {
            runtime: config.runtime.clone(),
            network: config.network.clone(),
            shard_count: config.genesis.shard_count(),
            holders: Mutex::default(),
            health: Mutex::default(),
        }
    }

    /// The holders of `shard` in the network's current topology.
    pub fn get_holders(&self, shard: ShardId) -> Arc<ShardPeers> {
        let HolderCache { source, holders } = &mut *self.holders.lock();
        let topology = self.network.get_topology();
        if !source
            .as_ref()
            .is_some_and(|source| Arc::ptr_eq(source, &topology))
        {
            let create_holders =
                |shard| Arc::new(ShardPeers::new(&topology, self.network.local_id(), shard));
            *holders = ShardSet::all(self.shard_count)
                .iter()
                .map(create_holders)
                .collect();
            *source = Some(topology);
        }
        holders[shard.index()].clone()
    }

    /// Moves `peer` to the end of the provider order for a while.
    pub fn suspect_peer(&self, peer: NodeId) {
        self.suspect_peer_for(peer, SUSPECT_DURATION_MS);
    }

    fn suspect_peer_for(&self, peer: NodeId, duration_ms: u64) {
        (self.health.lock()).suspect_peer(self.runtime.monotonic_ms(), peer, duration_ms);
    }

    /// Orders `providers` with the suspects and the unreachable ones last.
    pub fn rank_providers(&self, providers: &[NodeId]) -> Vec<NodeId> {
        let is_reachable = |peer| self.network.is_reachable(peer);
        (self.health.lock()).rank_providers(self.runtime.monotonic_ms(), providers, is_reachable)
    }

    /// Records that `peer` has just answered a request for slices that was sent at `sent_at_ms`.
    pub fn record_slice_response(&self, peer: NodeId, sent_at_ms: MonotonicMs) {
        let now_ms = self.runtime.monotonic_ms();
        (self.health.lock()).record_latency(now_ms, peer, now_ms - sent_at_ms);
    }

    /// The provider to ask for slices.
    pub fn choose_provider(
        &self,
        providers: impl Iterator<Item = NodeId> + Clone,
    ) -> Option<NodeId> {
        let is_reachable = |peer| self.network.is_reachable(peer);
        (self.health.lock()).choose_provider(self.runtime.monotonic_ms(), providers, is_reachable)
    }

    /// Whether `peer` is in another site than this process.
    pub fn is_remote(&self, peer: NodeId) -> bool {
        let topology = self.network.get_topology();
        topology.get_site(peer) != topology.get_site(self.network.local_id())
    }

    /// Sends one request. Returns `None` if the peer fails, lacks the data or sends garbage.
    pub async fn request_from<T: BorshDeserialize>(
        &self,
        peer: NodeId,
        request: &Request,
    ) -> Option<T> {
        self.try_request_from(peer, request).await.ok()
    }

    /// Like [`Self::request_from`], with the reason for a failure. A busy peer is asked again
    /// until [`REQUEST_TIMEOUT`].
    pub async fn try_request_from<T: BorshDeserialize>(
        &self,
        peer: NodeId,
        request: &Request,
    ) -> Result<T, FetchError> {
        (self.request_within(peer, request, REQUEST_TIMEOUT)).await
    }

    /// Like [`Self::try_request_from`], with another `timeout`.
    pub async fn request_within<T: BorshDeserialize>(
        &self,
        peer: NodeId,
        request: &Request,
        timeout: Duration,
    ) -> Result<T, FetchError> {
        let request = Bytes::from(encode(request));
        let deadline_us = self.runtime.monotonic_us() + timeout.as_micros() as u64;
        loop {
            let response = (self.network)
                .request(peer, Channel::ShardData, request.clone(), timeout)
                .await;
            let delay = match response.map(|bytes| decode(&bytes)) {
                Ok(Ok(Response::Found(value))) => return Ok(value),
                Ok(Ok(Response::Absent)) => return Err(FetchError::Absent),
                Ok(Ok(Response::Busy { retry_after_ms })) => {
                    RETRY_DELAY.max(Duration::from_millis(retry_after_ms.into()))
                }
                Err(RequestError::Timeout) => break,
                _ => return Err(FetchError::Failed),
            };
            if self.runtime.monotonic_us() + delay.as_micros() as u64 >= deadline_us {
                break;
            }
            self.runtime.sleep(delay).await;
        }
        self.suspect_peer_for(peer, SILENT_SUSPECT_DURATION_MS);
        Err(FetchError::Failed)
    }

    /// Runs `fetch` against each of `peers` in turn until one succeeds. The next peer starts when
    /// one fails, or `hedge_delay` after the previous start.
    ///
    /// Unreachable peers come last and cost no `hedge_delay`. Only a few of those that are still
    /// unreachable at their turn are asked; not none, because just after a partition all are.
    pub async fn fetch_hedged<T, F: Future<Output = Option<T>>>(
        &self,
        peers: Vec<NodeId>,
        hedge_delay: Duration,
        fetch: impl Fn(NodeId) -> F,
    ) -> Option<T> {
        let accept = |value| std::future::ready(Some(value));
        (self.fetch_and_decode(peers, hedge_delay, fetch, accept)).await
    }

    /// Like [`Self::fetch_and_decode`]. The error is [`FetchError::Absent`] only if every one of
    /// `holders` has answered so: one that is down may have the last copy.
    pub async fn fetch_from_holders<R, T, F, D>(
        &self,
        peers: Vec<NodeId>,
        holders: &[NodeId],
        hedge_delay: Duration,
        fetch: impl Fn(NodeId) -> F,
        decode: impl Fn(R) -> D,
    ) -> Result<T, FetchError>
    where
        F: Future<Output = Result<R, FetchError>>,
        D: Future<Output = Option<T>>,
    {
        let undecided = Mutex::new(holders.to_vec());
        let fetch = async |peer| {
            let result = fetch(peer).await;
            if matches!(result, Err(FetchError::Absent)) {
                undecided.lock().retain(|holder| *holder != peer);
            }
            result.ok()
        };
        let value = self
            .fetch_and_decode(peers, hedge_delay, &fetch, decode)
            .await;
        value.ok_or(match undecided.into_inner().is_empty() {
            true => FetchError::Absent,
            false => FetchError::Failed,
        })
    }

    /// Like [`Self::fetch_hedged`], until `decode` accepts a response. No further peer is asked while
    /// it runs, because a slow local processor would then have to decode several copies.
    pub async fn fetch_and_decode<R, T, F, D>(
        &self,
        peers: Vec<NodeId>,
        hedge_delay: Duration,
        fetch: impl Fn(NodeId) -> F,
        decode: impl Fn(R) -> D,
    ) -> Option<T>
    where
        F: Future<Output = Option<R>>,
        D: Future<Output = Option<T>>,
    {
        let is_reachable = |peer: &NodeId| self.network.is_reachable(*peer);
        let (reachable, unreachable): (Vec<_>, Vec<_>) = peers.into_iter().partition(is_reachable);
        let mut attempts = 0..MAX_HEDGED_REQUESTS;
        let unreachable = (unreachable.into_iter())
            .filter(|peer| is_reachable(peer) || attempts.next().is_some());
        let peers = reachable.into_iter().chain(unreachable);
        (self.fetch_in_order(peers, hedge_delay, is_reachable, fetch, decode)).await
    }

    /// Like [`Self::fetch_and_decode`], for all of `peers` in their order. The next one starts without
    /// `hedge_delay` after a peer for which `is_awaited` is false. A hedge for a peer of the local
    /// site goes to another site, because the peers of one site often wait for the same data.
    pub async fn fetch_in_order<R, T, F, D>(
        &self,
        mut peers: impl Iterator<Item = NodeId>,
        hedge_delay: Duration,
        is_awaited: impl Fn(&NodeId) -> bool,
        fetch: impl Fn(NodeId) -> F,
        decode: impl Fn(R) -> D,
    ) -> Option<T>
    where
        F: Future<Output = Option<R>>,
        D: Future<Output = Option<T>>,
    {
        let mut in_flight = FuturesUnordered::new();
        let (mut newest_peer, mut next_peers) = (None, VecDeque::new());
        let has_sites = self.network.get_topology().get_site_names().len() > 1;
        loop {
            while in_flight.len() < MAX_HEDGED_REQUESTS
                && let Some(peer) = next_peers.pop_front().or_else(|| peers.next())
            {
                in_flight.push(fetch(peer));
                newest_peer = Some(peer);
                if is_awaited(&peer) {
                    break;
                }
            }
            match self.runtime.timeout(hedge_delay, in_flight.next()).await {
                Some(None) => return None,
                Some(Some(Some(response))) => {
                    if let Some(value) = decode(response).await {
                        return Some(value);
                    }
                }
                Some(Some(None)) => {}
                None => {
                    let Some(peer) = newest_peer.take() else {
                        continue;
                    };
                    self.suspect_peer(peer);
                    if has_sites && !self.is_remote(peer) {
                        next_peers.extend(peers.by_ref());
                        let is_preferred =
                            |peer: &NodeId| self.is_remote(*peer) && is_awaited(peer);
                        if let Some(index) = next_peers.iter().position(is_preferred) {
                            next_peers.make_contiguous()[..=index].rotate_right(1);
                        }
                    }
                }
            }
        }
    }
}
