//! The holders of each shard, and typed requests to them.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rubicon_fetch::{Demand, FetchError, Fetcher};
use rubicon_network::{Channel, Network, RequestError};
use rubicon_runtime::Runtime;
use rubicon_types::{NodeId, ShardId, ShardSet, Topology, decode, encode};

use crate::{
    config::ReplicaConfig,
    holders::ShardPeers,
    protocol::{Request, Response},
};

/// The pause before starting over when no peer had the data. It bounds the delay once the data arrives.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The process's [`Fetcher`], with the replicas' protocol.
pub(crate) struct Peers {
    runtime: Runtime,
    network: Network,
    shard_count: u8,
    holders: Mutex<HolderCache>,
    fetcher: Fetcher,
}

impl std::ops::Deref for Peers {
    type Target = Fetcher;

    fn deref(&self) -> &Fetcher {
        &self.fetcher
    }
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
            fetcher: Fetcher::new(config.runtime.clone(), config.network.clone()),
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

    /// Sends one request. A busy peer is asked again until the request's timeout.
    pub async fn request_from<T: BorshDeserialize>(
        &self,
        peer: NodeId,
        request: &Request,
        demand: Demand<'_>,
    ) -> Result<T, FetchError> {
        let request = Bytes::from(encode(request));
        let deadline_us = self.runtime.monotonic_us() + demand.get_timeout().as_micros() as u64;
        loop {
            let response = self.send_request(peer, Channel::ShardData, request.clone(), demand);
            let delay = match response.await.map(|bytes| decode(&bytes)) {
                Ok(Ok(Response::Found(value))) => return Ok(value),
                Ok(Ok(Response::Absent)) => return Err(FetchError::Absent),
                Ok(Ok(Response::Busy { retry_after_ms })) => {
                    RETRY_DELAY.max(Duration::from_millis(retry_after_ms.into()))
                }
                _ => return Err(FetchError::Failed),
            };
            if self.runtime.monotonic_us() + delay.as_micros() as u64 >= deadline_us {
                self.demote_peer(peer);
                return Err(FetchError::Failed);
            }
            self.runtime.sleep(delay).await;
        }
    }
}

const MAX_HEDGED_REQUESTS: usize = 3;

/// For snapshots, whose size the fetcher does not know.
impl Peers {
    /// Like [`Self::request_from`], with another `timeout`.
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
        self.demote_peer(peer);
        Err(FetchError::Failed)
    }

    /// Like [`Fetcher::fetch_and_validate`], for all of `peers` in their order. The next one starts without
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
