//! What the replicas of one process share.

use std::sync::{Arc, atomic::AtomicBool};

use rubicon_master::Committees;
use rubicon_shard::Now;
use rubicon_types::{Hash, Role};
use tokio::sync::{Semaphore, watch};

use crate::{
    backlog::Backlog, capacity::Capacity, config::ReplicaConfig, faults::SliceFaults, peers::Peers,
    service::ServiceQueue,
};

const MAX_CONCURRENT_DOWNLOADS: usize = 8;

pub(crate) struct Process {
    pub config: ReplicaConfig,
    pub chain_id: Hash,
    pub peers: Peers,
    pub committees: Committees,
    pub capacity: Arc<Capacity>,
    /// Whether this is a verifier of a chain with an archive.
    pub keeps_history: bool,
    pub backlog: Backlog,
    pub service: ServiceQueue,
    /// Limits the snapshots that are downloaded at once.
    pub download_permits: Semaphore,
    pub slice_faults: SliceFaults,
    pub ignores_back_pressure: AtomicBool,
    /// Set to the reason when an internal check fails and the process must stop.
    pub failure: watch::Sender<Option<String>>,
}

impl Process {
    pub fn new(config: ReplicaConfig) -> Self {
        let peers = Peers::new(&config);
        let topology = &config.topology;
        let shards = topology.list_shards(&config.epoch.config, config.network.local_id());
        let archiver_flags =
            (topology.nodes.iter()).map(|node| matches!(node.role, Role::Archiver { .. }));
        Self {
            keeps_history: config.is_verifier() && !topology.list_archivers().is_empty(),
            backlog: Backlog::new(shards.iter().count()),
            service: ServiceQueue::new(config.runtime.clone(), archiver_flags),
            capacity: Capacity::start(&config, &peers),
            chain_id: config.genesis.compute_chain_id(),
            peers,
            committees: Committees::new(&config.epoch),
            download_permits: Semaphore::new(MAX_CONCURRENT_DOWNLOADS),
            slice_faults: SliceFaults::default(),
            ignores_back_pressure: AtomicBool::new(false),
            failure: watch::Sender::new(None),
            config,
        }
    }

    pub fn read_clocks(&self) -> Now {
        Now {
            chain_ms: self.runtime.now_ms(),
            monotonic_ms: self.runtime.monotonic_us() / 1000,
        }
    }
}

impl std::ops::Deref for Process {
    type Target = ReplicaConfig;

    fn deref(&self) -> &ReplicaConfig {
        &self.config
    }
}
