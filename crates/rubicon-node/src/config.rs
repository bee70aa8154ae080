//! One process's configuration file.

use std::{
    fmt, fs,
    net::SocketAddr,
    num::{NonZeroU64, NonZeroUsize},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use rubicon_api::{is_key_file_exposed, read_key_file};
use rubicon_archive::{ArchiveConfig, OpeningStateLoader, OpeningStateReader};
use rubicon_types::{
    Genesis, Hash, NodeEntry, NodeId, PublicKey, Role, SecretKey, ShardId, Topology,
};
use serde::{Deserialize, Serialize};

use crate::{chain_files, files};

/// A role without its parameters. Its text form is the subcommand that runs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoleKind {
    /// [`Role::Collator`].
    Collator,
    /// [`Role::Verifier`].
    Verifier,
    /// [`Role::Gateway`].
    Gateway,
    /// [`Role::Indexer`].
    Indexer,
    /// [`Role::Archiver`].
    Archiver,
}

impl From<Role> for RoleKind {
    fn from(role: Role) -> Self {
        match role {
            Role::Collator { .. } => Self::Collator,
            Role::Verifier { .. } => Self::Verifier,
            Role::Gateway => Self::Gateway,
            Role::Indexer { .. } => Self::Indexer,
            Role::Archiver { .. } => Self::Archiver,
        }
    }
}

impl fmt::Display for RoleKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Collator => "collator",
            Self::Verifier => "verifier",
            Self::Gateway => "gateway",
            Self::Indexer => "indexer",
            Self::Archiver => "archiver",
        })
    }
}

/// The format of the log on standard error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    /// One line of text per event.
    #[default]
    Text,
    /// One JSON object per event.
    Json,
}

/// The PEM files with which the client API is served over TLS.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The certificate chain.
    pub certificate_file: PathBuf,
    /// The private key.
    pub key_file: PathBuf,
}

/// The contents of a `config.toml`. Relative paths in the file are relative to the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// This process's name in the topology.
    pub name: String,
    /// Must match the topology.
    pub role: RoleKind,
    /// The chain's genesis.
    pub genesis_file: PathBuf,
    /// The deployment's topology.
    pub topology_file: PathBuf,
    /// This process's secret key. Other users must have no access to it.
    pub key_file: PathBuf,
    /// A verifier's validator key. Defaults to `key_file`.
    pub validator_key_file: Option<PathBuf>,
    /// Where the process keeps its log and snapshots.
    pub data_directory: PathBuf,
    /// The shards' opening snapshots. A process without them syncs from its peers.
    pub genesis_state_directory: Option<PathBuf>,
    /// Accepts peers. Defaults to loopback and the topology's port.
    pub peer_listen_address: Option<SocketAddr>,
    /// Serves status and metrics, without authentication. Defaults to loopback and the topology's port.
    pub admin_listen_address: Option<SocketAddr>,
    /// Serves the client API. Defaults to loopback and the topology's port.
    pub api_listen_address: Option<SocketAddr>,
    /// Threads for async tasks. Defaults to the runtime's choice for the machine.
    pub worker_thread_count: Option<NonZeroUsize>,
    /// Threads for signatures and execution. Defaults to the number of cores.
    pub compute_thread_count: Option<NonZeroUsize>,
    /// Memory that the process touches in advance, so that a burst does not wait for new pages. It is 0 by
    /// default, because it delays the start and is never returned. Set it on a virtual machine under heavy
    /// load, as `genesis` does for a large chain (`journal/decisions/runtime/allocator.md`).
    #[serde(default)]
    pub min_resident_mib: u64,
    /// The size to which the log is pruned. See [`disk_budget_bytes`](Self::disk_budget_bytes).
    pub disk_budget_mib: Option<NonZeroU64>,
    /// How long an indexer keeps the history, which bounds its disk. By default it keeps all of it, because
    /// it cannot answer for a deleted period. Set it if the index outgrows the disk
    /// (`journal/decisions/history/index-partitions.md`).
    pub retention_hours: Option<NonZeroU64>,
    /// The chain time that one partition of an indexer's database covers. By default a day.
    pub partition_duration_s: Option<NonZeroU64>,
    /// The log format.
    #[serde(default)]
    pub log_format: LogFormat,
    /// Serves `POST /faults`. A chain that is not a test chain refuses this setting.
    #[serde(default)]
    pub enable_fault_hooks: bool,
    /// For a process that joins a running chain: the gateways or collators that it asks until a change admits it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub join_api_urls: Vec<String>,
    /// Serves the client API over TLS.
    pub api_tls: Option<TlsFiles>,
    /// Where the archive is. An archiver needs it; an indexer without it reads through the archivers.
    pub archive: Option<ArchiveConfig>,
    /// The gateway's limits, which the gateway parses.
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    pub gateway: toml::Table,
}

impl NodeConfig {
    /// Reads the file at `path` and resolves its relative paths.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = files::read_toml(path)?;
        let required = [
            &mut config.genesis_file,
            &mut config.topology_file,
            &mut config.key_file,
            &mut config.data_directory,
        ];
        let optional = config
            .validator_key_file
            .iter_mut()
            .chain(&mut config.genesis_state_directory)
            .chain(config.archive.as_mut().map(ArchiveConfig::get_path_mut));
        let tls = config
            .api_tls
            .iter_mut()
            .flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]);
        for configured_path in required.into_iter().chain(optional).chain(tls) {
            *configured_path = files::get_parent(path).join(&configured_path);
        }
        Ok(config)
    }

    /// The log's budget: by default 3 GiB for a verifier and 384 MiB for any other role.
    pub fn disk_budget_bytes(&self) -> u64 {
        let default_mib = if self.role == RoleKind::Verifier {
            3072
        } else {
            384
        };
        self.disk_budget_mib
            .map_or(default_mib, u64::from)
            .saturating_mul(1 << 20)
    }

    /// The directory that this process fills: its data directory, or an archiver's archive.
    pub fn get_storage_directory(&self) -> &Path {
        match (self.role, &self.archive) {
            (RoleKind::Archiver, Some(ArchiveConfig::Directory(directory))) => directory,
            _ => &self.data_directory,
        }
    }

    /// Opens `shard`'s opening snapshot, if this machine has it. The caller verifies it.
    pub fn open_genesis_state(&self, shard: ShardId) -> Option<OpeningStateReader> {
        let directory = self.genesis_state_directory.as_ref()?;
        let file = fs::File::open(chain_files::get_snapshot_path(directory, shard)).ok()?;
        Some(Box::new(std::io::BufReader::new(chain_files::OpeningFile(
            file,
        ))))
    }

    /// Wraps [`open_genesis_state`](Self::open_genesis_state) for replicas, archivers and indexers.
    pub fn create_genesis_loader(&self) -> OpeningStateLoader {
        let config = self.clone();
        Arc::new(move |shard| config.open_genesis_state(shard))
    }
}

/// A configuration with the files that it names, checked against each other.
#[derive(Clone, Debug)]
pub struct NodeSetup {
    /// The configuration file.
    pub config_path: PathBuf,
    /// The configuration.
    pub config: NodeConfig,
    /// The genesis.
    pub genesis: Genesis,
    /// The topology.
    pub topology: Topology,
    /// This process's identifier in `topology`.
    pub node_id: NodeId,
    /// The network identity, and a collator's signing key.
    pub key: SecretKey,
    /// A verifier's key for shard votes and master consensus.
    pub validator_key: Option<SecretKey>,
    /// The address for peers.
    pub peer_listen_address: SocketAddr,
    /// The address for the admin endpoints.
    pub admin_listen_address: SocketAddr,
    /// The address for the client API. Verifiers have none.
    pub api_listen_address: Option<SocketAddr>,
}

impl NodeSetup {
    /// Loads the configuration at `path` for a process that runs as `role`.
    pub fn load(path: &Path, role: RoleKind) -> Result<Self> {
        let config = NodeConfig::load(path)?;
        Self::resolve(path, config, role).with_context(|| format!("in {}", path.display()))
    }

    /// This process's entry in the topology.
    pub fn entry(&self) -> &NodeEntry {
        self.topology
            .get_node(self.node_id)
            .expect("node_id is in the topology")
    }

    /// Reads the `opening.json` beside a test chain's genesis. Empty if there is none.
    pub(crate) fn read_test_accounts_json(&self) -> String {
        let path = self
            .config
            .genesis_file
            .with_file_name(chain_files::OPENING_FILE);
        let json = self
            .genesis
            .is_test_chain
            .then(|| fs::read_to_string(path).ok());
        json.flatten().unwrap_or_default()
    }

    fn resolve(config_path: &Path, config: NodeConfig, role: RoleKind) -> Result<Self> {
        let genesis = chain_files::read_genesis(&config.genesis_file).context("genesis_file")?;
        let topology =
            chain_files::read_topology(&config.topology_file, &genesis).context("topology_file")?;
        let name = &config.name;
        // The chain does not know the names in `topology.json`, so a joined process can have one of them.
        let public_key = rubicon_api::read_key_file(&config.key_file)
            .ok()
            .map(|key| key.public_key());
        let own_node = topology.iter_all().find_map(|(id, entry, _)| {
            (entry.name == *name && Some(entry.public_key) == public_key).then_some((id, entry))
        });
        let node = own_node.or_else(|| topology.find_named_node(name));
        let (node_id, entry) =
            node.with_context(
                || match topology.nodes.iter().any(|entry| entry.name == *name) {
                    true => format!("name: {name} has left the chain"),
                    false => format!("name: the topology has no process {name:?}"),
                },
            )?;
        let topology_role = RoleKind::from(entry.role);
        ensure!(
            config.role == role && topology_role == role,
            "role is {}, and {topology_role} in the topology, but the command is `rubicon {role}`",
            config.role
        );
        ensure!(
            genesis.is_test_chain || !config.enable_fault_hooks,
            "enable_fault_hooks is true, but the genesis is not that of a test chain"
        );
        ensure!(
            role != RoleKind::Archiver || config.archive.is_some(),
            "archive: an archiver needs this table"
        );
        let key = read_node_key(&config.key_file, &entry.public_key).context("key_file")?;
        let validator_key = match entry.role {
            Role::Verifier { validator, .. } => {
                let path = config
                    .validator_key_file
                    .as_ref()
                    .unwrap_or(&config.key_file);
                let public_key = match topology.get_placements().get(&node_id) {
                    Some(placement) => &placement.member_key,
                    None => &genesis.config.validators[usize::from(validator)].signing_key,
                };
                Some(read_node_key(path, public_key).context("validator_key_file")?)
            }
            _ => None,
        };
        let resolve_api = |url: &String| resolve_listen_address(config.api_listen_address, url);
        Ok(Self {
            peer_listen_address: resolve_listen_address(
                config.peer_listen_address,
                &entry.peer_address,
            )?,
            admin_listen_address: resolve_listen_address(
                config.admin_listen_address,
                &entry.admin_address,
            )?,
            api_listen_address: entry.api_url.as_ref().map(resolve_api).transpose()?,
            config_path: config_path.to_owned(),
            config,
            genesis,
            topology,
            node_id,
            key,
            validator_key,
        })
    }
}

/// Returns `configured`, or else loopback with the port of the topology's address `advertised`.
pub fn resolve_listen_address(
    configured: Option<SocketAddr>,
    advertised: &str,
) -> Result<SocketAddr> {
    let port = advertised
        .rsplit_once(':')
        .and_then(|(_, port)| port.parse().ok());
    configured
        .or(port.map(|port| SocketAddr::from(([127, 0, 0, 1], port))))
        .with_context(|| {
            format!("the topology's address {advertised} has no port; set the listen address")
        })
}

fn read_node_key(path: &Path, expected: &PublicKey) -> Result<SecretKey> {
    let key = read_key_file(path)?;
    let path_text = path.display();
    ensure!(
        !is_key_file_exposed(path),
        "other users can access {path_text}; run chmod 600 on it"
    );
    ensure!(
        key.public_key() == *expected,
        "{path_text} has the public key {}; expected {}",
        Hash(key.public_key().0),
        Hash(expected.0)
    );
    Ok(key)
}
