//! The holders of each shard, and typed requests to them.

use std::{sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_fetch::{Demand, FetchError, Fetcher};
use rubicon_network::{Channel, Network};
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
        let deadline_us = self.runtime.monotonic_us() + self.get_timeout(demand).as_micros() as u64;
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
