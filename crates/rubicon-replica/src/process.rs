//! What the replicas of one process share.

use std::sync::{Arc, atomic::AtomicBool};

use parking_lot::Mutex;
use rubicon_master::{Committees, VoteSigner};
use rubicon_shard::Now;
use rubicon_types::{Epoch, Hash, Placement};
use tokio::sync::watch;

use crate::{
    backlog::Backlog, capacity::Capacity, config::ReplicaConfig, faults::SliceFaults,
    indexed_batches::AddressTable, peers::Peers, service::ServiceQueue, uplink::Uplink,
};

/// Signs and verifies in one epoch.
pub(crate) struct EpochKeys {
    pub epoch: Epoch,
    pub committees: Committees,
    pub signer: VoteSigner,
}

impl EpochKeys {
    fn new(config: &ReplicaConfig) -> Self {
        let epoch = config.master.epoch().clone();
        Self {
            committees: Committees::new(&epoch),
            signer: VoteSigner::new(&epoch, &config.member_key),
            epoch,
        }
    }
}

/// The result of the last check of the master blocks that a shard may still read.
#[derive(Clone, Copy)]
pub(crate) enum MasterCoverage {
    /// The block at this height is missing, unread or not durable.
    UnverifiedFrom(u64),
    /// All were intact and durable when this was the final height.
    VerifiedTo(u64),
}

pub(crate) struct Process {
    pub config: ReplicaConfig,
    pub chain_id: Hash,
    pub peers: Peers,
    epoch_keys: Mutex<Arc<EpochKeys>>,
    pub capacity: Arc<Capacity>,
    pub uplink: Uplink,
    pub has_archive: bool,
    /// Whether this is a verifier of a chain with an archive.
    pub keeps_history: bool,
    pub master_coverage: Mutex<MasterCoverage>,
    pub backlog: Backlog,
    pub service: ServiceQueue,
    /// The highest master block that a catch-up has requested in advance. It is locked during that request.
    pub prefetched_master_height: tokio::sync::Mutex<u64>,
    pub address_table: AddressTable,
    /// Held by the shard that writes a periodic snapshot. The others capture theirs only afterwards.
    pub periodic_snapshot_lock: tokio::sync::Mutex<()>,
    pub slice_faults: SliceFaults,
    pub ignores_back_pressure: AtomicBool,
    /// Set to the reason when an internal check fails and the process must stop.
    pub failure: watch::Sender<Option<String>>,
}

impl Process {
    pub fn new(config: ReplicaConfig) -> Self {
        let peers = Peers::new(&config);
        let archivers = config.network.get_topology().list_archivers();
        Self {
            has_archive: !archivers.is_empty(),
            keeps_history: config.is_verifier() && !archivers.is_empty(),
            master_coverage: Mutex::new(MasterCoverage::UnverifiedFrom(1)),
            backlog: Backlog::default(),
            service: ServiceQueue::new(config.runtime.clone(), archivers),
            capacity: Capacity::start(&config),
            uplink: Uplink::default(),
            chain_id: config.genesis.compute_chain_id(),
            peers,
            epoch_keys: Mutex::new(Arc::new(EpochKeys::new(&config))),
            prefetched_master_height: Default::default(),
            address_table: AddressTable::default(),
            periodic_snapshot_lock: Default::default(),
            slice_faults: SliceFaults::default(),
            ignores_back_pressure: AtomicBool::new(false),
            failure: watch::Sender::new(None),
            config,
        }
    }

    /// The keys of the epoch that the network stamps on this process's messages.
    pub fn get_epoch_keys(&self) -> Arc<EpochKeys> {
        let mut keys = self.epoch_keys.lock();
        if keys.epoch.id != self.master.epoch().id {
            *keys = Arc::new(EpochKeys::new(self));
        }
        keys.clone()
    }

    /// This process's shards, unless it is retired.
    pub fn get_placement(&self) -> Option<Placement> {
        (self
            .network
            .get_topology()
            .get_placements()
            .get(&self.network.local_id()))
        .cloned()
    }

    /// Fails, with the reason, unless the log holds every master block that a shard may still read.
    pub fn check_master_blocks(&self) -> Result<(), String> {
        match self.find_unverified_master_height() {
            Some(height) => Err(format!(
                "copying master block {height}, which a shard may still read"
            )),
            None => Ok(()),
        }
    }

    /// The lowest master height that a shard may still read, and whose block is not known to be intact here.
    pub fn find_unverified_master_height(&self) -> Option<u64> {
        let (state, coverage) = (self.master.get_state(), *self.master_coverage.lock());
        let list_heights = |first: u64| first.max(state.retain_from_master_height())..=state.height;
        match coverage {
            MasterCoverage::UnverifiedFrom(height) => list_heights(height).next(),
            // A checkpoint from a peer leaves a gap.
            MasterCoverage::VerifiedTo(height) => {
                list_heights(height + 1).find(|height| !self.master.is_stored(*height))
            }
        }
    }

    pub fn read_clocks(&self) -> Now {
        Now {
            chain_ms: self.runtime.now_ms(),
            monotonic_ms: self.runtime.monotonic_ms(),
        }
    }
}

impl std::ops::Deref for Process {
    type Target = ReplicaConfig;

    fn deref(&self) -> &ReplicaConfig {
        &self.config
    }
}
