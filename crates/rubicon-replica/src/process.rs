//! What the replicas of one process share, and their start-up.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use rubicon_consensus::MasterChain;
use rubicon_master::{Committees, VoteSigner};
use rubicon_network::Network;
use rubicon_runtime::Runtime;
use rubicon_store::{Location, Pruner, RecordKey, Store};
use rubicon_types::{Epoch, Genesis, Hash, SecretKey, ShardId, ShardSet, Topology};
use tokio::sync::{Semaphore, watch};

use crate::{
    ShardHandle, SliceFault, archival,
    capacity::{self, Capacity},
    finality, inbound, owner,
    peers::{ShardPeers, Suspects},
    recovery, retention, router, server,
    shard::Shard,
    signatures::CheckQueue,
    verifier,
};

const MAX_CONCURRENT_DOWNLOADS: usize = 8;

/// Returns a shard's genesis state snapshot, if this machine has it. May block.
pub type GenesisStateLoader = Arc<dyn Fn(ShardId) -> Option<Bytes> + Send + Sync>;

/// What a process does with its shards.
pub enum Duty {
    /// Owns each shard while the master chain says so, and stands by otherwise.
    Collator {
        /// The index into the epoch's collators.
        index: u16,
        /// Signs readiness attestations.
        key: Box<SecretKey>,
    },
    /// Re-executes, stores and votes.
    Verifier {
        /// Signs votes.
        signer: VoteSigner,
    },
}

/// The services and parameters of [`Replicas::start`].
pub struct ReplicaConfig {
    /// The clock and executors.
    pub runtime: Runtime,
    /// The peer network. The topology entry of its local id selects the shards.
    pub network: Network,
    /// The process's log and snapshots.
    pub store: Store,
    /// The master chain.
    pub master: MasterChain,
    /// The chain's parameters.
    pub genesis: Arc<Genesis>,
    /// The epoch in which the process runs.
    pub epoch: Epoch,
    /// The chain's processes.
    pub topology: Arc<Topology>,
    /// Collator or verifier.
    pub duty: Duty,
    /// Used when the store has no snapshot. If it has no state either, the shard syncs from peers.
    pub load_genesis_state: GenesisStateLoader,
    /// Runs a block's slots in parallel.
    pub slot_pool: Option<Arc<rubicon_engine::SlotPool>>,
    /// The size of each shard's cache of inbound slices, beyond those that its next blocks read.
    pub inbound_cache_bytes: usize,
}

pub(crate) struct Process {
    pub config: ReplicaConfig,
    pub chain_id: Hash,
    pub committees: Committees,
    /// Indexed by shard.
    pub peers: Vec<Arc<ShardPeers>>,
    pub suspects: Suspects,
    pub checks: CheckQueue,
    pub capacity: Capacity,
    /// Limits the snapshots that are downloaded at once.
    pub download_permits: Semaphore,
    pub slice_faults: watch::Sender<Vec<SliceFault>>,
    pub ignores_back_pressure: AtomicBool,
    /// Set to the reason when an internal check fails and the process must stop.
    pub failure: watch::Sender<Option<String>>,
    shards: OnceLock<BTreeMap<ShardId, std::sync::Weak<Shard>>>,
}

impl std::ops::Deref for Process {
    type Target = ReplicaConfig;

    fn deref(&self) -> &ReplicaConfig {
        &self.config
    }
}

impl Process {
    /// This process's replica of `shard`, if it has one.
    pub fn get_shard(&self, shard: ShardId) -> Option<Arc<Shard>> {
        self.shards.get()?.get(&shard)?.upgrade()
    }

    pub fn list_shards(&self) -> impl Iterator<Item = Arc<Shard>> {
        let shards = self.shards.get().into_iter().flat_map(BTreeMap::values);
        shards.filter_map(std::sync::Weak::upgrade)
    }
}

/// The running replicas of one process.
#[derive(Clone)]
pub struct Replicas {
    process: Arc<Process>,
    handles: Vec<ShardHandle>,
}

impl Replicas {
    /// Starts every replica. `records` is what opening the store returned.
    pub fn start(config: ReplicaConfig, records: &[(RecordKey, Location)], pruner: Pruner) -> Self {
        let process = Arc::new(Process {
            chain_id: config.genesis.compute_chain_id(),
            committees: Committees::new(&config.epoch),
            peers: ShardSet::all(config.genesis.shard_count())
                .iter()
                .map(|shard| Arc::new(ShardPeers::new(&config, shard)))
                .collect(),
            suspects: Suspects::default(),
            checks: CheckQueue::default(),
            capacity: Capacity::new(&config),
            download_permits: Semaphore::new(MAX_CONCURRENT_DOWNLOADS),
            slice_faults: watch::Sender::new(Vec::new()),
            ignores_back_pressure: AtomicBool::new(false),
            failure: watch::Sender::new(None),
            shards: OnceLock::new(),
            config,
        });
        let shard_ids = process
            .topology
            .list_shards(&process.epoch.config, process.network.local_id());
        let (shards, mailboxes): (Vec<_>, Vec<_>) = shard_ids
            .iter()
            .map(|id| Shard::new(process.clone(), id, records))
            .unzip();
        process.shards.get_or_init(|| {
            shards
                .iter()
                .map(|shard| (shard.id, Arc::downgrade(shard)))
                .collect()
        });
        router::start(&process);
        server::start(&process);
        archival::start(&process);
        (process.runtime).spawn("capacity", capacity::run(process.clone()));
        for (shard, mailbox) in shards.iter().cloned().zip(mailboxes) {
            process
                .runtime
                .spawn("replica", run_replica(shard, mailbox));
        }
        process
            .runtime
            .spawn("pruner", retention::run_pruner(pruner, shards.clone()));
        Self {
            process,
            handles: shards.into_iter().map(ShardHandle).collect(),
        }
    }

    /// The replicas in shard order.
    pub fn handles(&self) -> &[ShardHandle] {
        &self.handles
    }

    /// Fault hook: withholds inbound slices. `faults` replaces the previous ones.
    pub fn set_slice_faults(&self, faults: Vec<SliceFault>) {
        self.process.slice_faults.send_replace(faults);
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

async fn run_replica(shard: Arc<Shard>, mailbox: owner::Mailbox) {
    recovery::recover_state(&shard).await;
    let runtime = &shard.process.runtime;
    runtime.spawn("finality", finality::run(shard.clone()));
    runtime.spawn("inbound", inbound::run(shard.clone()));
    runtime.spawn("verifier", verifier::run(shard.clone()));
    runtime.spawn("retention", retention::run(shard.clone()));
    if let Duty::Collator { index, key } = &shard.process.duty {
        owner::run(&shard, *index, key, mailbox).await;
    }
}
