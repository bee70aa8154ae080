//! The parameters of a process's replicas.

use std::sync::Arc;

use bytes::Bytes;
use rubicon_consensus::MasterChain;
use rubicon_master::VoteSigner;
use rubicon_network::Network;
use rubicon_runtime::Runtime;
use rubicon_store::Store;
use rubicon_types::{Epoch, Genesis, SecretKey, ShardId, Topology};

/// Returns a shard's genesis state snapshot, if this machine has it. May block.
pub type GenesisStateLoader = Arc<dyn Fn(ShardId) -> Option<Bytes> + Send + Sync>;

/// What a process does with its shards.
pub enum ReplicaRole {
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

/// The services and parameters of [`Replicas::start`](crate::Replicas::start).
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
    pub role: ReplicaRole,
    /// Used when the store has no snapshot. If it has no state either, the shard syncs from peers.
    pub load_genesis_state: GenesisStateLoader,
    /// Runs a block's slots in parallel.
    pub slot_pool: Option<Arc<rubicon_engine::SlotPool>>,
    /// The size of each shard's cache of inbound slices, beyond those that its next blocks read.
    pub inbound_cache_bytes: usize,
}

impl ReplicaConfig {
    pub(crate) fn is_verifier(&self) -> bool {
        matches!(self.role, ReplicaRole::Verifier { .. })
    }
}
