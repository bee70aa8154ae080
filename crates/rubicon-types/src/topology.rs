//! Which processes run a chain, and where. Unlike the genesis, this can change.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{EpochConfig, PublicKey, ShardId, ShardSet};

/// A process's index in [`Topology::nodes`].
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct NodeId(pub u16);

impl NodeId {
    /// The index into [`Topology::nodes`].
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// What a process does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Role {
    /// Owns or stands by for the shards that the genesis assigns to it.
    Collator {
        /// The index into [`EpochConfig::collators`].
        index: u16,
    },
    /// Re-executes and signs blocks for a validator.
    Verifier {
        /// The index into [`EpochConfig::validators`].
        validator: u16,
        /// This process's part of the validator's shards.
        shards: ShardSet,
        /// Whether this is the validator's one process in master consensus.
        runs_consensus: bool,
    },
    /// Serves the client API for all shards.
    Gateway,
    /// Answers questions about the history.
    Indexer {
        /// The indexed shards. `None` is all of them.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        shards: Option<ShardSet>,
    },
    /// Copies final blocks to the archive.
    Archiver {
        /// The archived shards. `None` is all of them.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        shards: Option<ShardSet>,
    },
}

/// One process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEntry {
    /// A unique label, such as `collator-3`.
    pub name: String,
    /// The role.
    pub role: Role,
    /// Authenticates the process's peer connections.
    pub public_key: PublicKey,
    /// The `host:port` that peers dial.
    pub peer_address: String,
    /// The `host:port` of the status and metrics endpoints.
    pub admin_address: String,
    /// The URL of the client API. Verifiers have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub api_url: Option<String>,
}

/// Every process of a deployment. Stored as JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// [`Topology::FORMAT_VERSION`].
    pub format_version: u32,
    /// The processes, indexed by [`NodeId`].
    pub nodes: Vec<NodeEntry>,
}

impl Topology {
    /// The version of the topology format.
    pub const FORMAT_VERSION: u32 = 1;

    /// The processes with their identifiers.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &NodeEntry)> {
        (0..).map(NodeId).zip(&self.nodes)
    }

    /// The process of collator `index`.
    pub fn find_collator(&self, index: u16) -> Option<NodeId> {
        self.iter()
            .find(|(_, node)| node.role == Role::Collator { index })
            .map(|(id, _)| id)
    }

    /// The process through which `validator` takes part in master consensus.
    pub fn find_consensus_node(&self, validator: u16) -> Option<NodeId> {
        self.iter()
            .find(|(_, node)| matches!(node.role, Role::Verifier { validator: index, runs_consensus: true, .. } if index == validator))
            .map(|(id, _)| id)
    }

    /// The verifier processes of `shard`, each with its validator index.
    pub fn list_verifiers(&self, shard: ShardId) -> Vec<(NodeId, u16)> {
        let select = |(id, node): (NodeId, &NodeEntry)| match node.role {
            Role::Verifier {
                validator, shards, ..
            } if shards.contains(shard) => Some((id, validator)),
            _ => None,
        };
        self.iter().filter_map(select).collect()
    }

    /// The shards whose state `node` holds.
    pub fn list_shards(&self, config: &EpochConfig, node: NodeId) -> ShardSet {
        match self.nodes[node.index()].role {
            Role::Collator { index } => config.list_collator_shards(index),
            Role::Verifier { shards, .. } => shards,
            _ => ShardSet::default(),
        }
    }

    /// The shards that `node` indexes, of a chain with `shard_count` shards.
    pub fn list_indexed_shards(&self, node: NodeId, shard_count: u8) -> ShardSet {
        match self.nodes[node.index()].role {
            Role::Indexer { shards } => shards.unwrap_or(ShardSet::all(shard_count)),
            _ => ShardSet::default(),
        }
    }

    /// The shards that `node` archives, of a chain with `shard_count` shards.
    pub fn list_archived_shards(&self, node: NodeId, shard_count: u8) -> ShardSet {
        match self.nodes[node.index()].role {
            Role::Archiver { shards } => shards.unwrap_or(ShardSet::all(shard_count)),
            _ => ShardSet::default(),
        }
    }

    /// The archiver processes.
    pub fn list_archivers(&self) -> Vec<NodeId> {
        let archivers =
            (self.iter()).filter(|(_, node)| matches!(node.role, Role::Archiver { .. }));
        archivers.map(|(id, _)| id).collect()
    }
}
