//! Starts the replicas of one process.

use std::sync::{Arc, atomic::Ordering};

use rubicon_engine::Application;
use rubicon_store::{Location, Pruner, RecordKey};

use crate::{
    archival,
    blocks::BlockStore,
    chain::SharedChain,
    config::{ReplicaConfig, ReplicaRole},
    context::{ShardMap, ShardStatus},
    driver::{Driver, VotePath},
    faults::SliceFault,
    handle::ShardHandle,
    inbound::Inbound,
    process::Process,
    retention, router, server,
    signatures::SignatureChecks,
    slices::SliceLoader,
    snapshot::Snapshots,
};

/// The running replicas of one process.
pub struct Replicas<A: Application> {
    process: Arc<Process>,
    handles: Vec<ShardHandle<A>>,
}

impl<A: Application> Clone for Replicas<A> {
    fn clone(&self) -> Self {
        Self {
            process: self.process.clone(),
            handles: self.handles.clone(),
        }
    }
}

impl<A: Application> Replicas<A> {
    /// Starts every replica. `records` is what opening the store returned.
    pub fn start(
        application: &A,
        config: ReplicaConfig,
        records: &[(RecordKey, Location)],
        pruner: Pruner,
    ) -> Self {
        let process = Arc::new(Process::new(config));
        let shards =
            (process.topology).list_shards(&process.epoch.config, process.network.local_id());
        let create_store = |id| {
            (
                id,
                Arc::new(BlockStore::new(application, process.clone(), id, records)),
            )
        };
        let stores: ShardMap<_> = Arc::new(shards.iter().map(create_store).collect());
        let create_snapshots = |id| {
            let inbound = Arc::new(Inbound::new(SliceLoader::new(id, stores.clone())));
            (
                id,
                Arc::new(Snapshots::new(Arc::new(SharedChain::new(inbound)))),
            )
        };
        let snapshots: ShardMap<_> = Arc::new(shards.iter().map(create_snapshots).collect());
        server::start(&process, &snapshots);
        archival::start(&process, &stores, &snapshots, records);
        let runtime = &process.runtime;
        let (vote_path, owner_events) = match &process.role {
            ReplicaRole::Verifier { signer } => (
                VotePath::Verifier(process.master.start_voter(signer.clone())),
                None,
            ),
            ReplicaRole::Collator { .. } => {
                let (certifier, events) = process.master.start_certifier();
                (VotePath::Collator(certifier), Some(events))
            }
        };
        let checks = Arc::new(SignatureChecks::new(process.capacity.clone()));
        let start_replica = |id| {
            let snapshots = &snapshots[&id];
            let (driver, mailbox) =
                Driver::new(snapshots.clone(), checks.clone(), vote_path.clone());
            let handle = ShardHandle {
                chain: snapshots.chain.clone(),
                mempool: driver.mempool.subscribe(),
            };
            runtime.spawn("replica", driver.run());
            runtime.spawn("inbound", snapshots.chain.inbound.clone().run());
            runtime.spawn("retention", retention::run(snapshots.clone()));
            (handle, (id, mailbox))
        };
        let (handles, mailboxes) = shards.iter().map(start_replica).unzip();
        router::start(&process, mailboxes, owner_events);
        runtime.spawn("pruner", retention::run_pruner(pruner, snapshots));
        Self { process, handles }
    }

    /// The replicas in shard order.
    pub fn handles(&self) -> &[ShardHandle<A>] {
        &self.handles
    }

    /// Fails, with the reason, until every shard has caught up and has its unarchived blocks.
    pub fn check_readiness(&self) -> Result<(), String> {
        let find_shard = |condition: fn(&ShardStatus) -> bool| {
            let is_match = |handle: &&ShardHandle<A>| condition(&handle.watch_status().borrow());
            self.handles.iter().find(is_match).map(ShardHandle::shard)
        };
        if let Some(shard) = find_shard(|status| !status.is_synced) {
            return Err(format!("catching up with shard {shard}"));
        }
        match find_shard(|status| status.lacks_history) {
            Some(_) => Err("copying the blocks that are not archived yet".into()),
            None => Ok(()),
        }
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
