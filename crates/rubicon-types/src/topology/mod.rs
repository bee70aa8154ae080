//! Which processes run a chain, and where. Unlike the genesis, this can change.
//!
//! `topology.json` lists the processes of the genesis. [`Topology::apply_membership`] adds those
//! that joined later, and derives every replica's role from its member's key.

mod placement;
mod sites;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, fmt};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::placement::{MemberStatus, Placement};
use self::sites::SiteIndex;
pub use self::sites::{DEFAULT_SITE, SiteId, check_site_name};
use crate::{BaseConfig, EpochConfig, Genesis, Membership, PublicKey, ShardId, ShardSet};

/// A process's index in [`Topology::nodes`], or the identifier that the chain assigned when it joined.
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
    /// The identifier of the first process that joins a running chain.
    pub const FIRST_JOINED: Self = Self(0x8000);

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
    /// Owns or stands by for the shards that the configuration assigns to it.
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
    /// The name of the process's site. `None` is [`DEFAULT_SITE`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    /// The copy of the archive that an archiver writes. Archivers with one number share their storage.
    #[serde(default, skip_serializing_if = "is_first_copy")]
    pub archive_copy: u8,
}

fn is_first_copy(copy: &u8) -> bool {
    *copy == 0
}

impl NodeEntry {
    /// A process without addresses, as on a simulated network.
    pub fn new(name: String, role: Role, public_key: PublicKey) -> Self {
        Self {
            name,
            role,
            public_key,
            peer_address: String::new(),
            admin_address: String::new(),
            api_url: None,
            archive_copy: 0,
            site: None,
        }
    }

    /// The name of the process's site.
    pub fn get_site_name(&self) -> &str {
        self.site.as_deref().unwrap_or(DEFAULT_SITE)
    }
}

/// Every process of a deployment. Stored as JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "TopologyFile")]
pub struct Topology {
    /// [`Topology::FORMAT_VERSION`].
    pub format_version: u32,
    /// The processes of the file, indexed by [`NodeId`], with their roles in the genesis.
    /// Sites are indexed on construction, so extend it only through [`Self::add_node`].
    pub nodes: Vec<NodeEntry>,
    /// If not empty, every API port serves reads of accounts only with a token that one of these keys has signed.
    /// It is empty by default, because clients without tokens could then read no balance. Set it if
    /// untrusted clients can reach an API port (`journal/decisions/api/read-tokens.md`).
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub read_token_keys: Vec<crate::Address>,
    /// If set, it replaces the collators and verifiers in `nodes`.
    #[serde(skip)]
    membership: Option<Membership>,
    /// The collators and verifiers of `membership`.
    #[serde(skip)]
    placements: BTreeMap<NodeId, Placement>,
    #[serde(skip)]
    sites: SiteIndex,
}

/// The stored fields of a [`Topology`].
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TopologyFile {
    format_version: u32,
    nodes: Vec<NodeEntry>,
    #[serde(default)]
    read_token_keys: Vec<crate::Address>,
}

impl From<TopologyFile> for Topology {
    fn from(file: TopologyFile) -> Self {
        Self {
            format_version: file.format_version,
            read_token_keys: file.read_token_keys,
            ..Self::new(file.nodes)
        }
    }
}

impl Topology {
    /// The version of the topology format.
    pub const FORMAT_VERSION: u32 = 1;

    /// The topology of a genesis.
    pub fn new(nodes: Vec<NodeEntry>) -> Self {
        let mut topology = Self {
            format_version: Self::FORMAT_VERSION,
            nodes: Vec::with_capacity(nodes.len()),
            read_token_keys: Vec::new(),
            membership: None,
            placements: BTreeMap::new(),
            sites: SiteIndex::default(),
        };
        for entry in nodes {
            topology.add_node(entry);
        }
        topology
    }

    /// Appends a process to those of the file, and returns its identifier.
    pub fn add_node(&mut self, entry: NodeEntry) -> NodeId {
        let node = NodeId(self.nodes.len() as u16);
        self.sites.add_node(node, &entry);
        self.nodes.push(entry);
        node
    }

    /// This topology with the collators and verifiers of `membership`.
    #[must_use]
    pub fn apply_membership(&self, genesis: &Genesis, membership: &Membership) -> Self {
        let mut topology = Self {
            membership: Some(membership.clone()),
            placements: placement::compute_placements(&self.nodes, &genesis.config, membership),
            read_token_keys: self.read_token_keys.clone(),
            ..Self::new(self.nodes.clone())
        };
        for (node, placement) in topology.placements.range(NodeId::FIRST_JOINED..) {
            topology.sites.add_node(*node, &placement.entry);
        }
        topology
    }

    /// This topology with the members of `config` as the active ones. It lacks the processes of
    /// members that are unknown, or that joined and have been retired.
    #[must_use]
    pub fn select_members(&self, genesis: &Genesis, config: &BaseConfig) -> Self {
        let mut membership =
            (self.membership.clone()).unwrap_or_else(|| Membership::new(&genesis.config));
        membership.current = config.into();
        self.apply_membership(genesis, &membership)
    }

    /// The argument of the last [`Self::apply_membership`].
    pub fn get_membership(&self) -> Option<&Membership> {
        self.membership.as_ref()
    }

    /// The collators and verifiers of [`Self::get_membership`], except the retired ones.
    pub fn get_placements(&self) -> &BTreeMap<NodeId, Placement> {
        &self.placements
    }

    /// Every process that may connect, including those that are joining or leaving.
    pub fn iter_all(&self) -> impl Iterator<Item = (NodeId, &NodeEntry, MemberStatus)> {
        let joined = self.placements.range(NodeId::FIRST_JOINED..);
        ((0..self.nodes.len() as u16).map(NodeId))
            .chain(joined.map(|(id, _)| *id))
            .filter_map(|id| {
                self.find_entry(id)
                    .map(|(entry, status)| (id, entry, status))
            })
    }

    /// The active processes with their identifiers.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &NodeEntry)> {
        (self.iter_all()).filter_map(|(id, entry, status)| {
            (status == MemberStatus::Active).then_some((id, entry))
        })
    }

    /// The entry of `node`, unless it is unknown or retired.
    pub fn get_node(&self, node: NodeId) -> Option<&NodeEntry> {
        Some(self.find_entry(node)?.0)
    }

    /// The process called `name`, unless it is retired. Of two, it is the one that joined last.
    pub fn find_named_node(&self, name: &str) -> Option<(NodeId, &NodeEntry)> {
        let (id, entry, _) = self
            .iter_all()
            .filter(|(_, entry, _)| entry.name == name)
            .last()?;
        Some((id, entry))
    }

    /// The role of `node`, unless it is unknown or retired.
    pub fn get_role(&self, node: NodeId) -> Option<Role> {
        Some(self.get_node(node)?.role)
    }

    /// The status of `node`, unless it is unknown or retired.
    pub fn get_status(&self, node: NodeId) -> Option<MemberStatus> {
        Some(self.find_entry(node)?.1)
    }

    /// The site of `node`, or the first site if `node` is unknown.
    pub fn get_site(&self, node: NodeId) -> SiteId {
        self.sites.get_site(node)
    }

    /// The sites' names, indexed by [`SiteId`]. A site may have no active process left.
    pub fn get_site_names(&self) -> &[String] {
        &self.sites.names
    }

    /// The site called `name`.
    pub fn find_site(&self, name: &str) -> Option<SiteId> {
        let index = self.sites.names.iter().position(|known| known == name)?;
        Some(SiteId(index as u16))
    }

    /// The member's key and the site of each collator and verifier of the file that has a label.
    pub fn list_member_sites(&self, genesis: &Genesis) -> Vec<(PublicKey, String)> {
        let members = placement::group_file_processes(&self.nodes, &(&genesis.config).into());
        (members.into_iter())
            .flat_map(|(key, processes)| {
                (processes.into_iter()).filter_map(move |(_, entry)| Some((key, entry.site?)))
            })
            .collect()
    }

    /// Whether the chain no longer needs `node`, which was one of its processes.
    pub fn is_released(&self, node: NodeId) -> bool {
        let is_previous_released =
            (self.membership.as_ref()).is_some_and(|membership| membership.is_previous_released);
        (self.get_status(node))
            .is_none_or(|status| status == MemberStatus::Leaving && is_previous_released)
    }

    fn find_entry(&self, node: NodeId) -> Option<(&NodeEntry, MemberStatus)> {
        if let Some(placement) = self.placements.get(&node) {
            return Some((&placement.entry, placement.status));
        }
        let entry = self.nodes.get(node.index())?;
        let is_replica = matches!(entry.role, Role::Collator { .. } | Role::Verifier { .. });
        (self.membership.is_none() || !is_replica).then_some((entry, MemberStatus::Active))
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
        match self.get_role(node) {
            Some(Role::Collator { index }) => BaseConfig::from(config).list_collator_shards(index),
            Some(Role::Verifier { shards, .. }) => shards,
            _ => ShardSet::default(),
        }
    }

    /// The shards that `node` indexes, of a chain with `shard_count` shards.
    pub fn list_indexed_shards(&self, node: NodeId, shard_count: u8) -> ShardSet {
        match self.get_role(node) {
            Some(Role::Indexer { shards }) => shards.unwrap_or(ShardSet::all(shard_count)),
            _ => ShardSet::default(),
        }
    }

    /// The shards that `node` archives, of a chain with `shard_count` shards.
    pub fn list_archived_shards(&self, node: NodeId, shard_count: u8) -> ShardSet {
        match self.get_role(node) {
            Some(Role::Archiver { shards }) => shards.unwrap_or(ShardSet::all(shard_count)),
            _ => ShardSet::default(),
        }
    }

    /// The archivers of each copy of the archive.
    pub fn list_archive_copies(&self) -> Vec<Vec<NodeId>> {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for node in self.list_archivers() {
            let copy = self.nodes[node.index()].archive_copy;
            copies.entry(copy).or_default().push(node);
        }
        copies.into_values().collect()
    }

    /// The archiver processes.
    pub fn list_archivers(&self) -> Vec<NodeId> {
        let archivers =
            (self.iter()).filter(|(_, node)| matches!(node.role, Role::Archiver { .. }));
        archivers.map(|(id, _)| id).collect()
    }
}
