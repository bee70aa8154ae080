//! The parameters of a process's replicas.

use std::sync::Arc;

use rubicon_archive::OpeningStateLoader;
use rubicon_consensus::MasterChain;
use rubicon_network::Network;
use rubicon_runtime::Runtime;
use rubicon_store::Store;
use rubicon_types::{Genesis, SecretKey};

/// What a process does with its shards.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReplicaRole {
    /// Owns each shard while the master chain says so, and stands by otherwise.
    Collator,
    /// Re-executes, stores and votes.
    Verifier,
}

/// The services and parameters of [`Replicas::start`](crate::Replicas::start).
pub struct ReplicaConfig {
    /// The clock and executors.
    pub runtime: Runtime,
    /// The peer network. The placement of its local id in its topology selects the shards.
    pub network: Network,
    /// The process's log and snapshots.
    pub store: Store,
    /// The master chain.
    pub master: MasterChain,
    /// The chain's parameters.
    pub genesis: Arc<Genesis>,
    /// Collator or verifier.
    pub role: ReplicaRole,
    /// The collator's or validator's key.
    pub member_key: SecretKey,
    /// Used when the store has no snapshot. If it has no state either, the shard syncs from peers.
    pub load_genesis_state: OpeningStateLoader,
    /// Runs a block's slots in parallel.
    pub slot_pool: Option<Arc<rubicon_engine::SlotPool>>,
    /// The size of each shard's cache of inbound slices, beyond those that its next blocks read.
    pub inbound_cache_bytes: usize,
    /// How many final blocks of a shard without an indexer a collator keeps, beyond the disk budget.
    pub recent_block_count: usize,
}

impl ReplicaConfig {
    pub(crate) fn is_verifier(&self) -> bool {
        self.role == ReplicaRole::Verifier
    }
}
