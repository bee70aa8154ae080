//! Runs one replica for each shard that the topology gives this process.

use std::sync::{Arc, atomic::Ordering};

use rubicon_engine::Application;
use rubicon_network::Lane;
use rubicon_shard::MAX_CURRENT_LAG_BLOCKS;
use rubicon_store::{Location, Pruner, RecordKey};
use rubicon_types::{NodeId, ShardId, ShardSet};
use tokio::sync::{mpsc, watch};

use crate::{
    address_repair::keep_addresses,
    archival,
    batch_decoder::BatchDecoder,
    blocks::BlockStore,
    chain::SharedChain,
    config::{ReplicaConfig, ReplicaRole},
    context::ShardMap,
    driver::{Driver, Message, VotePath},
    faults::SliceFault,
    handle::ShardHandle,
    inbound::Inbound,
    indexed_batches::{BatchSender, serve_queries},
    keeper::keep_collection,
    master_blocks::NeededMasterBlocks,
    process::Process,
    recent_blocks::keep_recent_blocks,
    retention, router, server,
    signatures::SignatureChecks,
    slices::SliceLoader,
    snapshot::Snapshots,
    snapshot_server::evict_captures,
};

/// The running replicas of one process. Cloning is cheap.
#[derive(Clone)]
pub struct Replicas<A: Application> {
    application: A,
    process: Arc<Process>,
    checks: Arc<SignatureChecks<A>>,
    batch_sender: Arc<BatchSender>,
    vote_path: VotePath,
    stores: watch::Sender<ShardMap<BlockStore<A>>>,
    snapshots: watch::Sender<ShardMap<Snapshots<A>>>,
    mailboxes: watch::Sender<ShardMap<mpsc::Sender<Message>>>,
    /// In shard order.
    handles: watch::Sender<Vec<ShardHandle<A>>>,
}

/// Sets or removes the entry of `shard`.
fn set_entry<T>(map: &watch::Sender<ShardMap<T>>, shard: ShardId, value: Option<Arc<T>>) {
    map.send_modify(|map| {
        match value {
            Some(value) => Arc::make_mut(map).insert(shard, value),
            None => Arc::make_mut(map).remove(&shard),
        };
    });
}

impl<A: Application> Replicas<A> {
    /// Starts every replica. `records` is what opening the store returned. The network's topology
    /// must have a membership.
    pub fn start(
        application: &A,
        config: ReplicaConfig,
        records: &[(RecordKey, Location)],
        pruner: Pruner,
    ) -> Self {
        let recent_block_count = config.recent_block_count;
        let process = Arc::new(Process::new(config));
        let (vote_path, owner_events) = match process.role {
            ReplicaRole::Verifier => {
                let signer = process.get_epoch_keys().signer.clone();
                (VotePath::Verifier(process.master.start_voter(signer)), None)
            }
            ReplicaRole::Collator => {
                let (submitter, events) = process.master.start_submitter();
                (VotePath::Collator(submitter), Some(events))
            }
        };
        let replicas = Self {
            application: application.clone(),
            checks: Arc::new(SignatureChecks::new(&process.runtime, &process.capacity)),
            batch_sender: BatchSender::start(&process),
            process: process.clone(),
            vote_path,
            stores: watch::Sender::default(),
            snapshots: watch::Sender::default(),
            mailboxes: watch::Sender::default(),
            handles: watch::Sender::default(),
        };
        let (follower, mut topology) = (replicas.clone(), process.network.watch_topology());
        replicas.update_shards(records);
        let snapshots = replicas.snapshots.subscribe();
        server::start(&process, snapshots.clone());
        archival::start(
            &process,
            replicas.stores.subscribe(),
            snapshots.clone(),
            records,
        );
        if process.is_verifier() {
            serve_queries(&process, replicas.stores.subscribe());
        }
        router::start(&process, replicas.mailboxes.subscribe(), owner_events);
        (process.runtime).spawn("pruner", retention::run_pruner(pruner, snapshots));
        let task_process = process.clone();
        process.runtime.spawn("master_blocks", async move {
            // The store reports its own failure, and the process then stops.
            let _ = keep_collection(&task_process, NeededMasterBlocks(&task_process)).await;
        });
        let eviction = evict_captures(process.clone(), replicas.stores.subscribe());
        process.runtime.spawn("captures", eviction);
        if process.role == ReplicaRole::Collator && recent_block_count > 0 {
            let retention = keep_recent_blocks(
                process.clone(),
                replicas.stores.subscribe(),
                recent_block_count,
            );
            process.runtime.spawn("recent_blocks", retention);
        }
        process.runtime.spawn("placement", async move {
            while topology.changed().await.is_ok() {
                follower.update_shards(&[]);
            }
        });
        replicas
    }

    /// Starts and stops replicas to match the topology.
    fn update_shards(&self, records: &[(RecordKey, Location)]) {
        let (assigned, held) = (self.process.get_placement())
            .map(|placement| (placement.current_shards, placement.list_held_shards()))
            .unwrap_or_default();
        self.process.backlog.set_assigned_shards(assigned);
        let handles = self.handles();
        let running: ShardSet = handles.iter().map(ShardHandle::shard).collect();
        for handle in handles
            .iter()
            .filter(|handle| !held.contains(handle.shard()))
        {
            self.stop_replica(handle);
        }
        for shard in held.iter().filter(|shard| !running.contains(*shard)) {
            self.start_replica(shard, records);
        }
    }

    fn start_replica(&self, id: ShardId, records: &[(RecordKey, Location)]) {
        let shard = Arc::new(BlockStore::new(
            &self.application,
            self.process.clone(),
            id,
            records,
        ));
        archival::track_shard(&shard);
        // A dial takes several round trips, which then overlap with those of the master chain's catch-up.
        let holders = shard.get_holders();
        let is_remote = |peer: &&NodeId| self.process.peers.is_remote(**peer);
        let providers = (holders.block_providers.iter().take(2))
            .chain(holders.providers.iter().take(2))
            .chain(holders.block_providers.iter().find(is_remote));
        for peer in providers {
            self.process.network.connect(*peer, Lane::Bulk);
        }
        self.process.backlog.record_change(id, false);
        let inbound = Arc::new(Inbound::new(SliceLoader::new(
            shard.clone(),
            self.stores.subscribe(),
        )));
        let snapshots = Arc::new(Snapshots::new(Arc::new(SharedChain::new(inbound.clone()))));
        let (driver, mailbox) = Driver::new(
            snapshots.clone(),
            self.checks.clone(),
            BatchDecoder::new(snapshots.chain.clone(), self.stores.subscribe()),
            self.batch_sender.clone(),
            self.vote_path.clone(),
        );
        let handle = ShardHandle {
            chain: snapshots.chain.clone(),
            mempool: driver.mempool.subscribe(),
        };
        set_entry(&self.stores, id, Some(shard.clone()));
        set_entry(&self.snapshots, id, Some(snapshots.clone()));
        set_entry(&self.mailboxes, id, Some(Arc::new(mailbox)));
        shard.spawn_task("replica", driver.run());
        shard.spawn_task("inbound", inbound.run());
        let addresses = keep_addresses(snapshots.chain.clone(), self.snapshots.subscribe());
        shard.spawn_task("addresses", addresses);
        shard.spawn_task("retention", retention::run(snapshots));
        self.handles.send_modify(|handles| {
            handles.push(handle);
            handles.sort_by_key(ShardHandle::shard);
        });
    }

    fn stop_replica(&self, handle: &ShardHandle<A>) {
        let id = handle.shard();
        tracing::info!(shard = id.0, "this process no longer holds the shard");
        (self.handles).send_modify(|handles| handles.retain(|other| other.shard() != id));
        set_entry(&self.mailboxes, id, None);
        set_entry(&self.snapshots, id, None);
        set_entry(&self.stores, id, None);
        handle.chain.blocks.stop_tasks();
        // A pruning pass may be waiting for the recovery.
        handle.chain.is_recovered.send_replace(true);
        let store = self.process.store.clone();
        self.process.runtime.spawn("state_deletion", async move {
            // The store reports its own failure, and the process then stops.
            let _ = store.delete_shard_files(id.0).await;
        });
    }

    /// The replicas in shard order.
    pub fn handles(&self) -> Vec<ShardHandle<A>> {
        self.handles.borrow().clone()
    }

    /// Subscribes to [`Self::handles`].
    pub fn watch_handles(&self) -> watch::Receiver<Vec<ShardHandle<A>>> {
        self.handles.subscribe()
    }

    /// This process's shards in the next epoch that it could serve now. A shard that it gains also
    /// needs all the data that readiness requires, so that the leaving members can stop.
    pub fn list_prepared_shards(&self) -> ShardSet {
        let Some(placement) = self.process.get_placement() else {
            return ShardSet::default();
        };
        let is_prepared = |handle: &&ShardHandle<A>| {
            let (shard, status) = (handle.shard(), handle.watch_status().borrow().clone());
            let has_all_data = handle.chain.blocks.check_stored_data().is_ok();
            placement.next_shards.contains(shard)
                && status.is_synced
                && handle.chain.blocks.compute_lag() <= MAX_CURRENT_LAG_BLOCKS
                && (has_all_data || placement.current_shards.contains(shard))
        };
        self.handles()
            .iter()
            .filter(is_prepared)
            .map(ShardHandle::shard)
            .collect()
    }

    /// Fails, with the reason, until every shard has caught up, and the disk holds all that the chain
    /// still needs of this process. Another process's disk may then be replaced.
    pub fn check_readiness(&self) -> Result<(), String> {
        let shards = self.stores.borrow().clone();
        if let Some(shard) = shards
            .values()
            .find(|shard| !shard.status.borrow().is_synced)
        {
            return Err(format!("catching up with shard {}", shard.id));
        }
        self.process.check_master_blocks()?;
        shards
            .values()
            .try_for_each(|shard| shard.check_stored_data())
    }

    /// Fault hook: withholds inbound slices. `faults` replaces the previous ones.
    pub fn set_slice_faults(&self, faults: Vec<SliceFault>) {
        self.process.slice_faults.replace(faults);
    }

    /// Fault hook: sets what [`ShardHandle::ignores_back_pressure`] returns.
    pub fn set_ignores_back_pressure(&self, is_ignored: bool) {
        self.process
            .ignores_back_pressure
            .store(is_ignored, Ordering::Relaxed);
    }

    /// Returns the reason once an internal check has failed. The caller must stop the process.
    pub async fn wait_for_failure(&self) -> String {
        let mut failure = self.process.failure.subscribe();
        let reason = failure
            .wait_for(Option::is_some)
            .await
            .expect("self holds the sender");
        reason.clone().unwrap_or_default()
    }
}
