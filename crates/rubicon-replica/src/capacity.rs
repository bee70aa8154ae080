//! Meters this process's jobs, computes its grant, and exchanges grants with other processes.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rubicon_network::{Channel, Network};
use rubicon_runtime::Runtime;
use rubicon_shard::window::{Allocator, Grant, GrantAnnouncer, GrantTable, Meter, Size};
use rubicon_types::{NodeId, Placement, Role, ShardId, TICK_MS, decode, encode};
use tokio::sync::oneshot;

use crate::{
    config::ReplicaConfig,
    job_queue::{JobClass, JobQueue},
};

/// How often the grant is recomputed, besides at each batch.
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// When in the tick a grant is refreshed: after master consensus, and before the last flushes.
const REFRESH_OFFSET_MS: u64 = 400;

/// Hands a job to the runtime.
type JobStart = Box<dyn FnOnce(&Arc<Capacity>) + Send>;

pub(crate) struct Capacity {
    runtime: Runtime,
    network: Network,
    is_verifier: bool,
    meter: Mutex<Meter>,
    jobs: Mutex<JobQueue<JobStart>>,
    allocation: Mutex<Allocation>,
    /// On a collator: the grants of the verifiers.
    received_grants: Mutex<GrantTable>,
}

#[derive(Default)]
struct Allocation {
    allocator: Allocator,
    announcer: GrantAnnouncer,
}

impl Capacity {
    pub fn start(config: &ReplicaConfig) -> Arc<Self> {
        let runtime = &config.runtime;
        let is_verifier = config.is_verifier();
        // A host's verifiers are all busy at once, but usually only some of its collators.
        let thread_count = match is_verifier {
            true => runtime.thread_count(),
            false => runtime.thread_count().max(runtime.build_thread_count()),
        };
        let capacity = Arc::new(Self {
            runtime: runtime.clone(),
            network: config.network.clone(),
            is_verifier,
            meter: Mutex::new(Meter::new(
                thread_count,
                thread_count as u64 * runtime.nominal_work_per_ms(),
            )),
            jobs: Mutex::new(JobQueue::new(runtime.thread_count())),
            allocation: Mutex::default(),
            received_grants: Mutex::default(),
        });
        let (receiver, updater) = (capacity.clone(), capacity.clone());
        let mut inbox = config.network.register(Channel::Grant);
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
        runtime.spawn("grant_refresh", capacity.clone().refresh_grants());
        capacity
    }

    pub fn record_vote(&self) {
        self.allocation.lock().announcer.record_vote();
    }

    async fn refresh_grants(self: Arc<Self>) {
        loop {
            let tick_ms = (self.runtime.now_ms() + 1)
                .saturating_sub(REFRESH_OFFSET_MS)
                .next_multiple_of(TICK_MS);
            self.runtime
                .sleep_until_ms(tick_ms + REFRESH_OFFSET_MS)
                .await;
            let mut allocation = self.allocation.lock();
            if let Some(grant) = allocation
                .announcer
                .refresh_grant(self.runtime.monotonic_ms())
            {
                self.send_grant(grant);
            }
        }
    }

    fn send_grant(&self, grant: Grant) {
        let message = Bytes::from(encode(&grant.to_bits()));
        let topology = self.network.get_topology();
        let placements = topology.get_placements();
        let Some(local) = placements
            .get(&self.network.local_id())
            .filter(|_| self.is_verifier)
        else {
            return;
        };
        // A collator that is joining needs the grants for its first block.
        let get_shard_bits =
            |placement: &Placement| placement.current_shards.0 | placement.next_shards.0;
        for (node, placement) in placements {
            if matches!(placement.entry.role, Role::Collator { .. })
                && get_shard_bits(placement) & local.current_shards.0 != 0
            {
                self.network.send(*node, Channel::Grant, message.clone());
            }
        }
    }

    /// Runs and meters `job`, which returns its output and its work. It runs even if the future is dropped.
    pub fn compute<T: Send + 'static>(
        self: &Arc<Self>,
        class: JobClass,
        job: impl FnOnce() -> (T, u64) + Send + 'static,
    ) -> BoxFuture<'static, T> {
        self.meter.lock().start_job(self.runtime.monotonic_us());
        let (sender, receiver) = oneshot::channel();
        let start = move |capacity: &Arc<Self>| {
            let (runtime, capacity) = (&capacity.runtime, capacity.clone());
            let on_finish = move |work| capacity.finish_job(class, work);
            let _ = sender.send(runtime.compute_work(class.get_priority(), job, on_finish));
        };
        (self.jobs.lock()).push_job(self.runtime.now_ms(), class, Box::new(start));
        self.start_jobs();
        (receiver.then(|output| output.expect("every queued job starts"))).boxed()
    }

    fn finish_job(self: &Arc<Self>, class: JobClass, work: u64) {
        (self.meter.lock()).finish_job(self.runtime.monotonic_us(), work);
        self.jobs.lock().finish_job(class);
        self.start_jobs();
    }

    fn start_jobs(self: &Arc<Self>) {
        let pop_job = || self.jobs.lock().pop_job();
        std::iter::from_fn(pop_job).for_each(|start| start(self));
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
        self.allocation.lock().announcer.get_grant()
    }

    pub fn record_grant(&self, verifier: NodeId, grant: Grant) {
        (self.received_grants.lock()).record_grant(self.runtime.monotonic_ms(), verifier, grant);
    }

    /// The highest grant that a quorum of `verifiers` allows.
    pub fn get_quorum_grant(&self, verifiers: &[NodeId]) -> Grant {
        (self.received_grants.lock()).get_quorum_grant(self.runtime.monotonic_ms(), verifiers)
    }

    /// Applies `update_demand`, and then computes the grant and sends it if due. Returns the capacity.
    fn update_grant(&self, update_demand: impl FnOnce(&mut Allocator)) -> u64 {
        let (now_ms, mut allocation) = (self.runtime.now_ms(), self.allocation.lock());
        let Allocation {
            allocator,
            announcer,
        } = &mut *allocation;
        update_demand(allocator);
        let capacity = {
            let mut meter = self.meter.lock();
            meter.advance_time(self.runtime.monotonic_us());
            meter.set_limiting(allocator.is_overloaded(now_ms));
            meter.get_capacity()
        };
        let grant = allocator.compute_grant(now_ms, capacity);
        let is_overloaded = allocator.is_overloaded(now_ms);
        if let Some(grant) =
            announcer.update_grant(self.runtime.monotonic_ms(), grant, is_overloaded)
        {
            metrics::counter!("rubicon_work_limits_total").increment(1);
            self.send_grant(grant);
        }
        capacity
    }
}
