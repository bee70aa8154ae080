//! The bodies of the admin endpoints.

use rubicon_types::{Hash, ShardId, ShardSet};
use serde::{Deserialize, Serialize};

use crate::ProcessUsage;

/// The body of `GET /status`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    /// The process's name in the topology.
    pub name: String,
    /// The chain id.
    pub chain_id: Hash,
    /// Whether the process has caught up, and so `GET /ready` succeeds.
    pub is_ready: bool,
    /// Why the process is not ready.
    pub not_ready_reason: Option<String>,
    /// The last final master height.
    pub master_height: u64,
    /// The master leader's validator index, if known.
    pub master_leader: Option<u16>,
    /// Each shard's owner, as a collator index. Empty on a process without the master chain.
    pub shard_owners: Vec<u16>,
    /// The shards whose state the process holds.
    pub shards: Vec<ReplicaStatus>,
    /// This incarnation's CPU time and memory.
    pub usage: ProcessUsage,
    /// The size of the data directory.
    pub disk_bytes: u64,
}

/// One shard on one process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReplicaStatus {
    /// The shard.
    pub shard: ShardId,
    /// Whether the replica has caught up with the master chain.
    pub is_synced: bool,
    /// The ownership term, while this process owns the shard.
    pub owner_term: Option<u64>,
    /// The last final height that the replica has applied.
    pub final_height: u64,
}

/// The body of `POST /faults`. It replaces the previous settings; the default clears them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultSettings {
    /// Cuts the process off from its peers.
    pub partitioned: bool,
    /// Withholds inbound slices.
    pub slices: Vec<SliceFault>,
    /// Makes a collator admit payments to congested destinations, as a Byzantine owner can.
    pub ignores_back_pressure: bool,
    /// Delays everything that the process sends to its peers.
    pub send_delay_us: u32,
    /// Further delays, by the name of the recipient's site.
    pub site_delays_us: std::collections::BTreeMap<String, u32>,
}

/// A fault in the delivery of slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
pub enum SliceFault {
    /// Deliveries are held until the fault ends, and then released newest first.
    Delay {
        /// The destinations.
        shards: ShardSet,
        /// The sources.
        from_shards: ShardSet,
    },
    /// Deliveries are discarded.
    Drop {
        /// The destinations.
        shards: ShardSet,
        /// The sources.
        from_shards: ShardSet,
    },
}
