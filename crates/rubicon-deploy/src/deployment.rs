//! The layout of a deployment directory.
//!
//! ```text
//! genesis.json, topology.json
//! members.json                    the last known members, once they have changed
//! opening.json, accounts/N.key    a test chain's funded accounts
//! genesis_state/shard-N.snapshot
//! hosts/HOST.toml                 the processes of one host
//! hosts/HOST/                     a deployment directory with only that host's keys
//! hosts/HOST.json                 the public keys and addresses of a host that joined later
//! archive/                        the default archive
//! nodes/NAME/{config.toml, key, validator_key, first_start, data/, log}
//! ```

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rubicon_node::{
    LogFormat, MembersFile, NodeConfig, OPENING_FILE, RoleKind, read_genesis, read_topology,
};
use rubicon_types::{
    Genesis, Membership, NodeEntry, NodeId, Role, SecretKey, Topology, derive_account_key,
};
use serde::{Deserialize, Serialize};

use crate::{OpeningAccounts, files, keys};

pub(crate) const CONFIG_FILE: &str = "config.toml";
pub(crate) const GENESIS_FILE: &str = "genesis.json";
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

    /// The deployment's `members.json`.
    pub fn get_members_file(&self) -> MembersFile {
        MembersFile::new(&self.directory.join(TOPOLOGY_FILE), &self.genesis)
    }

    /// Replaces `members.json`, unless it has an equal or a later membership.
    pub fn write_membership(&self, membership: &Membership) -> Result<()> {
        self.get_members_file().write_membership(membership)
    }

    /// The processes that run on `host`, without those that have left the chain.
    pub fn list_host_nodes(&self, host: &str) -> Result<Vec<NodeId>> {
        let (path, mut nodes) = (self.get_host_path(host), Vec::new());
        for name in files::read_toml::<HostFile>(&path)?.nodes {
            match self.topology.find_named_node(&name) {
                Some((node, _)) => nodes.push(node),
                None => ensure!(
                    self.topology.get_membership().is_some()
                        && self.get_named_directory(&name).exists(),
                    "{}: the topology has no process {name:?}",
                    path.display()
                ),
            }
        }
        nodes.retain(|node| !self.topology.is_released(*node));
        Ok(nodes)
    }

    /// The configuration file of each process that `host` lists, whether it is a member or not.
    pub fn list_host_config_paths(&self, host: &str) -> Result<Vec<PathBuf>> {
        let names = files::read_toml::<HostFile>(&self.get_host_path(host))?.nodes;
        Ok(names
            .iter()
            .map(|name| self.get_named_directory(name).join(CONFIG_FILE))
            .collect())
    }

    /// The entry of `node`. A retired process of the genesis has that of the file.
    pub(crate) fn get_entry(&self, node: NodeId) -> &NodeEntry {
        (self.topology.get_node(node)).unwrap_or_else(|| &self.topology.nodes[node.index()])
    }

    /// The directory with `node`'s configuration, key, data and log.
    pub fn get_node_directory(&self, node: NodeId) -> PathBuf {
        self.get_named_directory(&self.get_entry(node).name)
    }

    pub(crate) fn get_named_directory(&self, name: &str) -> PathBuf {
        self.directory.join("nodes").join(name)
    }

    /// The configuration files on this machine, including those of processes that have left the chain
    /// or not joined it yet. Those of `topology.json` come first, in its order.
    pub fn list_local_config_paths(&self) -> Result<Vec<PathBuf>> {
        let directory = self.directory.join("nodes");
        let mut names = files::list_directory(&directory)?;
        names.sort_by_cached_key(|name| {
            let index = (self.topology.nodes.iter()).position(|entry| *name == *entry.name);
            (index.unwrap_or(usize::MAX), name.clone())
        });
        let paths = (names.iter()).map(|name| directory.join(name).join(CONFIG_FILE));
        Ok(paths.filter(|path| path.is_file()).collect())
    }

    /// `node`'s configuration file.
    pub fn get_config_path(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join(CONFIG_FILE)
    }

    /// The file to which a supervisor sends `node`'s output.
    pub(crate) fn get_log_path(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join("log")
    }

    /// The API URLs of the gateways and collators, any of which describes the chain to a client.
    pub fn list_api_urls(&self) -> Vec<&str> {
        (self.topology.iter().map(|(_, entry)| entry))
            .filter(|entry| matches!(entry.role, Role::Gateway | Role::Collator { .. }))
            .filter_map(|entry| entry.api_url.as_deref())
            .collect()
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

    /// Writes [`derive_account_key`] `index` to `accounts/NAME.key` and returns that path, if the genesis has
    /// that key as its issuer or as a controller.
    pub fn create_role_key(&self, name: &str, index: u64) -> Result<Option<PathBuf>> {
        let OpeningAccounts { seed, .. } = files::read_json(&self.directory.join(OPENING_FILE))?;
        let (key, money) = (derive_account_key(seed, index), &self.genesis.config.money);
        let mut addresses = (money.issuer.iter().map(|issuer| &issuer.address))
            .chain(money.controllers.iter().flat_map(|set| &set.keys));
        if !addresses.any(|address| *address == key.address()) {
            return Ok(None);
        }
        let path = (self.get_account_key_path(index)).with_file_name(format!("{name}.key"));
        keys::store_key(&path, &key).map(|()| Some(path))
    }

    pub(crate) fn get_host_path(&self, host: &str) -> PathBuf {
        self.directory.join("hosts").join(format!("{host}.toml"))
    }
}

/// The default configuration of the process `name` in a deployment directory.
pub(crate) fn create_default_config(name: String, role: RoleKind) -> NodeConfig {
    let root = Path::new("../..");
    NodeConfig {
        name,
        role,
        genesis_file: root.join(GENESIS_FILE),
        topology_file: root.join(TOPOLOGY_FILE),
        key_file: "key".into(),
        validator_key_file: None,
        data_directory: "data".into(),
        genesis_state_directory: Some(root.join(GENESIS_STATE_DIRECTORY)),
        peer_listen_address: None,
        admin_listen_address: None,
        api_listen_address: None,
        worker_thread_count: None,
        compute_thread_count: None,
        min_resident_mib: 0,
        disk_budget_mib: None,
        retention_hours: None,
        partition_duration_s: None,
        log_format: LogFormat::Text,
        enable_fault_hooks: false,
        join_api_urls: Vec::new(),
        api_tls: None,
        archive: None,
        gateway: toml::Table::new(),
    }
}

/// The configuration files of the nodes in `directory`: a deployment, a node's directory or its data directory.
pub fn list_config_paths(directory: &Path) -> Result<Vec<PathBuf>> {
    if Deployment::exists(directory) {
        let deployment = Deployment::open(directory)?;
        let paths = deployment
            .topology
            .iter()
            .map(|(node, _)| deployment.get_config_path(node));
        return Ok(paths.filter(|path| path.is_file()).collect());
    }
    let candidates = [
        directory.join(CONFIG_FILE),
        directory.join("..").join(CONFIG_FILE),
    ];
    let path = candidates.into_iter().find(|path| path.is_file());
    Ok(vec![path.with_context(|| {
        format!(
            "{} is not a devnet's or a node's directory",
            directory.display()
        )
    })?])
}
