//! The layout of a deployment directory.
//!
//! ```text
//! genesis.json, topology.json
//! opening.json, accounts/N.key    a test chain's funded accounts
//! genesis_state/shard-N.snapshot
//! hosts/HOST.toml                 the processes of one host
//! hosts/HOST/                     a deployment directory with only that host's keys
//! archive/                        the default archive
//! nodes/NAME/{config.toml, key, validator_key, first_start, data/, log}
//! ```

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rubicon_types::{
    Genesis, NodeId, Role, SecretKey, ShardId, ShardSet, Topology, derive_account_key,
};
use serde::{Deserialize, Serialize};

use crate::{OpeningAccounts, files, keys};

/// The file, beside a validator's configuration, that allows one start from an empty data directory.
pub const FIRST_START_FILE: &str = "first_start";
pub(crate) const GENESIS_FILE: &str = "genesis.json";
pub(crate) const OPENING_FILE: &str = "opening.json";
pub(crate) const TOPOLOGY_FILE: &str = "topology.json";
pub(crate) const GENESIS_STATE_DIRECTORY: &str = "genesis_state";

/// A deployment directory with its genesis and topology.
#[derive(Clone, Debug)]
pub struct Deployment {
    /// The directory.
    pub directory: PathBuf,
    /// The genesis.
    pub genesis: Genesis,
    /// The topology.
    pub topology: Topology,
}

/// The contents of `hosts/HOST.toml`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct HostFile {
    pub nodes: Vec<String>,
}

impl Deployment {
    /// Whether `directory` holds a complete deployment. The genesis is the last file written.
    pub fn exists(directory: &Path) -> bool {
        directory.join(GENESIS_FILE).exists()
    }

    /// Reads the deployment in `directory`.
    pub fn open(directory: &Path) -> Result<Self> {
        let genesis = read_genesis(&directory.join(GENESIS_FILE))?;
        let topology = read_topology(&directory.join(TOPOLOGY_FILE), &genesis)?;
        Ok(Self {
            directory: directory.to_owned(),
            genesis,
            topology,
        })
    }

    /// The processes that run on `host`.
    pub fn list_host_nodes(&self, host: &str) -> Result<Vec<NodeId>> {
        let path = self.get_host_path(host);
        let find_node = |name: &String| {
            let node = self.topology.iter().find(|(_, entry)| entry.name == *name);
            node.map(|(id, _)| id).with_context(|| {
                format!("{}: the topology has no process {name:?}", path.display())
            })
        };
        files::read_toml::<HostFile>(&path)?
            .nodes
            .iter()
            .map(find_node)
            .collect()
    }

    /// The directory with `node`'s configuration, key, data and log.
    pub fn get_node_directory(&self, node: NodeId) -> PathBuf {
        self.directory
            .join("nodes")
            .join(&self.topology.nodes[node.index()].name)
    }

    /// `node`'s configuration file.
    pub fn get_config_path(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join("config.toml")
    }

    /// The file to which a supervisor sends `node`'s output.
    pub(crate) fn get_log_path(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join("log")
    }

    /// The first gateway's URL.
    pub fn get_gateway_url(&self) -> Option<&str> {
        let gateway = self
            .topology
            .nodes
            .iter()
            .find(|entry| entry.role == Role::Gateway)?;
        gateway.api_url.as_deref()
    }

    /// The key file of a test chain's account `index`.
    pub fn get_account_key_path(&self, index: u64) -> PathBuf {
        self.directory.join("accounts").join(format!("{index}.key"))
    }

    /// Returns the first `count` keys of [`derive_account_key`], and writes those not yet on disk.
    pub fn create_account_keys(&self, count: u64) -> Result<Vec<SecretKey>> {
        let OpeningAccounts { seed, .. } = files::read_json(&self.directory.join(OPENING_FILE))?;
        let create_key = |index| {
            let key = derive_account_key(seed, index);
            keys::store_key(&self.get_account_key_path(index), &key).map(|()| key)
        };
        (0..count).map(create_key).collect()
    }

    pub(crate) fn get_host_path(&self, host: &str) -> PathBuf {
        self.directory.join("hosts").join(format!("{host}.toml"))
    }
}

pub(crate) fn get_snapshot_path(genesis_state_directory: &Path, shard: ShardId) -> PathBuf {
    genesis_state_directory.join(format!("shard-{shard}.snapshot"))
}

/// Reads and validates a genesis file.
pub fn read_genesis(path: &Path) -> Result<Genesis> {
    Genesis::from_json(files::read_text(path)?.as_bytes())
        .with_context(|| path.display().to_string())
}

pub(crate) fn read_topology(path: &Path, genesis: &Genesis) -> Result<Topology> {
    let topology = files::read_json(path)?;
    check_topology(&topology, genesis).with_context(|| format!("{} is invalid", path.display()))?;
    Ok(topology)
}

/// Checks that each duty in `genesis` has exactly one process, since two could sign conflicting votes.
pub(crate) fn check_topology(topology: &Topology, genesis: &Genesis) -> Result<()> {
    let (version, expected_version) = (topology.format_version, Topology::FORMAT_VERSION);
    ensure!(
        version == expected_version,
        "format_version is {version}; expected {expected_version}"
    );
    ensure!(
        topology.nodes.len() < usize::from(u16::MAX),
        "nodes has over 65,534 entries"
    );
    let (mut names, mut keys) = (BTreeSet::new(), BTreeSet::new());
    let mut consensus_counts = vec![0; genesis.config.validators.len()];
    for entry in &topology.nodes {
        let name = &entry.name;
        ensure!(names.insert(name), "two processes are named {name}");
        ensure!(
            keys.insert(entry.public_key),
            "{name} has the public_key of another process"
        );
        match entry.role {
            Role::Collator { index } => ensure!(
                genesis.config.collators.get(usize::from(index)) == Some(&entry.public_key),
                "{name} does not have the key of collator {index} in the genesis"
            ),
            Role::Verifier {
                validator,
                shards,
                runs_consensus,
            } => {
                let count = consensus_counts.get_mut(usize::from(validator));
                *count.with_context(|| format!("{name} names unknown validator {validator}"))? +=
                    u32::from(runs_consensus);
                ensure!(
                    shards.iter().all(|shard| shard.0 < genesis.shard_count()),
                    "{name} names an unknown shard"
                );
            }
            Role::Indexer {
                shards: Some(shards),
            }
            | Role::Archiver {
                shards: Some(shards),
            } => ensure!(
                !shards.is_empty() && shards.iter().all(|shard| shard.0 < genesis.shard_count()),
                "{name} names an unknown shard, or none"
            ),
            Role::Gateway | Role::Indexer { .. } | Role::Archiver { .. } => {}
        }
    }
    for (validator, count) in consensus_counts.into_iter().enumerate() {
        ensure!(
            count == 1,
            "validator {validator} has {count} processes with runs_consensus; expected 1"
        );
    }
    for index in 0..genesis.config.collators.len() {
        ensure!(
            topology.find_collator(index as u16).is_some(),
            "collator {index} has no process"
        );
    }
    let archivers = topology.list_archivers();
    for shard in ShardSet::all(genesis.shard_count()).iter() {
        let has_shard = |node: &NodeId| {
            topology
                .list_archived_shards(*node, genesis.shard_count())
                .contains(shard)
        };
        ensure!(
            archivers.is_empty() || archivers.iter().any(has_shard),
            "no archiver has shard {shard}"
        );
        let mut validators: Vec<_> = topology
            .list_verifiers(shard)
            .into_iter()
            .map(|(_, index)| index)
            .collect();
        validators.sort_unstable();
        let committee = &genesis.config.shards[shard.index()].committee;
        ensure!(
            validators == *committee,
            "shard {shard} has verifiers of validators {validators:?}; its committee is {committee:?}"
        );
    }
    Ok(())
}
