//! Meters this process's jobs, computes its grant, and exchanges grants with other processes.
//!
//! A verifier's grant travels with its votes. While its shards exceed its capacity, it also sends
//! each change at once, so that the change applies to the blocks that are being filled.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rubicon_network::Network;
use rubicon_runtime::{Priority, Runtime};
use rubicon_shard::window::{Allocator, Grant, GrantTable, Meter, Size};
use rubicon_types::{NodeId, ShardId, decode, encode};

use crate::{
    config::{ReplicaConfig, ReplicaRole},
    peers::Peers,
    protocol::GRANT_CHANNEL,
};

/// How often the grant is recomputed, besides at each batch.
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Capacity {
    runtime: Runtime,
    network: Network,
    /// The collators of the shards that this process verifies.
    recipients: BTreeSet<NodeId>,
    meter: Mutex<Meter>,
    allocation: Mutex<Allocation>,
    /// On a collator: the grants of the verifiers.
    received_grants: Mutex<GrantTable>,
}

struct Allocation {
    allocator: Allocator,
    grant: Grant,
    /// The last grant that was sent during the current overload.
    sent_grant: Option<Grant>,
}

impl Capacity {
    pub fn start(config: &ReplicaConfig, peers: &Peers) -> Arc<Self> {
        let runtime = &config.runtime;
        let is_verifier = matches!(config.role, ReplicaRole::Verifier { .. });
        let shards = (config.topology).list_shards(&config.epoch.config, config.network.local_id());
        let collators = shards
            .iter()
            .flat_map(|shard| &peers.get_holders(shard).collators);
        // A host's verifiers are all busy at once, but usually only some of its collators.
        let thread_count = match is_verifier {
            true => runtime.thread_count(),
            false => runtime.thread_count().max(runtime.build_thread_count()),
        };
        let capacity = Arc::new(Self {
            runtime: runtime.clone(),
            network: config.network.clone(),
            recipients: collators
                .map(|(node, _)| *node)
                .filter(|_| is_verifier)
                .collect(),
            meter: Mutex::new(Meter::new(
                thread_count,
                thread_count as u64 * runtime.nominal_work_per_ms(),
            )),
            allocation: Mutex::new(Allocation {
                allocator: Allocator::default(),
                grant: Grant::MAX,
                sent_grant: None,
            }),
            received_grants: Mutex::default(),
        });
        let (receiver, updater) = (capacity.clone(), capacity.clone());
        let mut inbox = config.network.register(GRANT_CHANNEL);
        runtime.spawn("grants", async move {
            while let Some((origin, bytes)) = inbox.recv().await {
                if let Ok(bits) = decode(&bytes) {
                    receiver.record_grant(origin, Grant::from_bits(bits));
                }
            }
        });
        runtime.spawn("capacity", async move {
            loop {
                let work = updater.update_grant(|_| {});
                metrics::gauge!("rubicon_execution_capacity_work").set(work as f64);
                updater.runtime.sleep(UPDATE_INTERVAL).await;
            }
        });
        capacity
    }

    /// Runs and meters `job`, which returns its output and its work.
    pub fn compute<T: Send + 'static>(
        self: &Arc<Self>,
        priority: Priority,
        job: impl FnOnce() -> (T, u64) + Send + 'static,
    ) -> BoxFuture<'static, T> {
        self.meter.lock().start_job(self.runtime.monotonic_us());
        let capacity = self.clone();
        self.runtime.compute_work(priority, job, move |work| {
            (capacity.meter.lock()).finish_job(capacity.runtime.monotonic_us(), work)
        })
    }

    /// Counts externals of `size`, which may be zero, toward the block of `shard` at `chain_time_ms`.
    pub fn record_externals(&self, shard: ShardId, chain_time_ms: u64, size: Size) {
        self.update_grant(|allocator| allocator.record_externals(shard, chain_time_ms, size));
    }

    pub fn record_inbound_work(&self, shard: ShardId, work: u64) {
        self.allocation
            .lock()
            .allocator
            .record_inbound_work(shard, work);
    }

    /// This process's grant.
    pub fn get_grant(&self) -> Grant {
        self.allocation.lock().grant
    }

    pub fn record_grant(&self, verifier: NodeId, grant: Grant) {
        (self.received_grants.lock()).record_grant(
            self.runtime.monotonic_us() / 1000,
            verifier,
            grant,
        );
    }

    /// The highest grant that a quorum of `verifiers` allows.
    pub fn get_quorum_grant(&self, verifiers: &[NodeId]) -> Grant {
        (self.received_grants.lock())
            .get_quorum_grant(self.runtime.monotonic_us() / 1000, verifiers)
    }

    /// Applies `update_demand`, and then computes the grant and sends it if due. Returns the capacity.
    fn update_grant(&self, update_demand: impl FnOnce(&mut Allocator)) -> u64 {
        let (now_ms, mut allocation) = (self.runtime.now_ms(), self.allocation.lock());
        let Allocation {
            allocator,
            grant,
            sent_grant,
        } = &mut *allocation;
        update_demand(allocator);
        let capacity = {
            let mut meter = self.meter.lock();
            meter.advance_time(self.runtime.monotonic_us());
            meter.set_limiting(allocator.is_overloaded(now_ms));
            meter.get_capacity()
        };
        *grant = allocator.compute_grant(now_ms, capacity);
        let limiting_grant = allocator.is_overloaded(now_ms).then_some(*grant);
        let is_due = match (*sent_grant, limiting_grant) {
            (Some(sent), Some(new)) => !new.is_close_to(sent),
            (sent, new) => sent != new,
        };
        if is_due {
            *sent_grant = limiting_grant;
            metrics::counter!("rubicon_work_limits_total").increment(1);
            let message = Bytes::from(encode(&grant.to_bits()));
            for recipient in &self.recipients {
                self.network
                    .send(*recipient, GRANT_CHANNEL, message.clone());
            }
        }
        capacity
    }
}
