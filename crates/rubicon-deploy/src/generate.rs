//! Generates a deployment directory.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use rubicon_master::Committees;
use rubicon_node::{FIRST_START_FILE, OPENING_FILE, check_topology, read_genesis};
use rubicon_types::{
    EpochConfig, Genesis, GenesisError, GenesisShard, NodeEntry, NodeId, Role, ShardAssignment,
    ShardSet, Topology,
};

use crate::{
    ChainSpec, Deployment, Host, HostList, KeySource, NodeConfig, OpeningAccounts, RoleKind,
    archivers::{self, ArchiveLayout},
    committees,
    deployment::{self, GENESIS_FILE, GENESIS_STATE_DIRECTORY, HostFile, TOPOLOGY_FILE},
    files, hosts,
    keys::{self, NodeKey},
    opening_state::{self, OpeningState},
    ports::{self, NodePorts},
    sites,
};

/// Selects the files that [`create_deployment`] writes.
#[derive(Clone, Debug, Default)]
pub struct OutputOptions {
    /// Writes only this host's configurations, keys and snapshots.
    pub only_host: Option<String>,
    /// A genesis from an earlier run with the same parameters. With `only_host`, it supplies the
    /// state roots of the other shards, which saves building them. The result must equal it.
    pub expected_genesis_file: Option<PathBuf>,
    /// Writes no opening state, for a run that only produces an `expected_genesis_file`.
    pub skips_states: bool,
    /// Sets [`NodeConfig::enable_fault_hooks`].
    pub enable_fault_hooks: bool,
}

impl OutputOptions {
    fn includes_host(&self, host: &Host) -> bool {
        self.only_host
            .as_ref()
            .is_none_or(|name| host.name == *name)
    }

    fn validate(&self, spec: &ChainSpec, hosts: &HostList) -> Result<()> {
        ensure!(
            spec.keys == KeySource::Seed || !self.enable_fault_hooks,
            "fault hooks require a test chain"
        );
        ensure!(
            spec.keys != KeySource::Random || (self.only_host.is_none() && !self.skips_states),
            "random keys would be lost for the other hosts"
        );
        ensure!(
            hosts.hosts.iter().any(|host| self.includes_host(host)),
            "the host list has no host {}",
            self.only_host.as_deref().unwrap_or("at all")
        );
        Ok(())
    }
}

struct PlannedNode {
    name: String,
    role: Role,
    host_index: usize,
    site: Option<String>,
    /// `None` unless it is an archiver.
    archive_copy: Option<u8>,
    ports: NodePorts,
    key: NodeKey,
}

/// Writes a new deployment to `directory`. Unless the keys are [`KeySource::Random`], the files
/// depend only on the arguments, so each host can generate its own copy.
pub fn create_deployment(
    spec: &ChainSpec,
    hosts: &HostList,
    options: &OutputOptions,
    directory: &Path,
) -> Result<Deployment> {
    spec.validate()?;
    options.validate(spec, hosts)?;
    ensure!(
        !Deployment::exists(directory),
        "{} already holds a chain",
        directory.display()
    );
    let validator_sites = sites::choose_validator_sites(spec, hosts);
    let committees = committees::draw_committees(spec, &validator_sites);
    let nodes = plan_nodes(spec, hosts, options, &committees, &validator_sites)?;
    check_ports(hosts, &nodes)?;
    let mut deployment = Deployment {
        directory: directory.to_owned(),
        genesis: create_genesis(spec, &nodes, committees),
        topology: create_topology(spec, hosts, &nodes),
    };
    let config = &deployment.genesis.config;
    (config.validate())
        .and_then(|()| config.limits.check_payment_fits(config.execution_rounds))
        .and_then(|()| {
            rubicon_ledger::compute_size_bounds(config.execution_rounds)
                .check_limits(&config.limits)
        })
        .map_err(|error| GenesisError(error.0))?;
    check_topology(&deployment.topology, &deployment.genesis)?;
    Committees::verify_possession(&deployment.genesis.config)?;
    let selected: Vec<NodeId> = (deployment.topology.iter().map(|(id, _)| id))
        .filter(|id| options.includes_host(&hosts.hosts[nodes[id.index()].host_index]))
        .collect();
    add_opening_states(&mut deployment, spec, options, &selected)?;
    selected
        .par_iter()
        .try_for_each(|&id| write_node(&deployment, hosts, options, &nodes, id))?;
    for (index, host) in hosts.hosts.iter().enumerate() {
        if options.includes_host(host) {
            write_host(
                &deployment,
                host,
                nodes.iter().filter(|node| node.host_index == index),
            )?;
        }
    }
    if deployment.genesis.is_test_chain {
        files::write_json(&directory.join(OPENING_FILE), &OpeningAccounts::from(spec))?;
    }
    files::write_json(&directory.join(TOPOLOGY_FILE), &deployment.topology)?;
    files::write_json(&directory.join(GENESIS_FILE), &deployment.genesis)?;
    Ok(deployment)
}

/// Lists collators in index order, then each validator's verifiers, then gateways, indexers and archivers.
/// `capacities` has the cores of each verifier process, in order.
fn list_roles(
    spec: &ChainSpec,
    layout: ArchiveLayout,
    committees: &[Vec<u16>],
    capacities: &[f64],
) -> Vec<(String, Role)> {
    let collators = (0..spec.get_collator_count())
        .map(|index| (format!("collator-{index}"), Role::Collator { index }));
    let verifiers = (0..)
        .zip(capacities.chunks(spec.verifiers_per_validator.into()))
        .flat_map(|(validator, capacities)| {
            let processes = committees::split_shards(spec, committees, validator, capacities)
                .into_iter()
                .enumerate();
            processes.map(move |(index, shards)| {
                let role = Role::Verifier {
                    validator,
                    shards,
                    runs_consensus: index == 0,
                };
                (format_verifier_name(validator, index), role)
            })
        });
    let gateways = (0..spec.gateway_count).map(|index| (format!("gateway-{index}"), Role::Gateway));
    let indexers = (0..spec.indexer_count).map(|index| {
        let shards = select_shards(spec, spec.indexer_group_count, index);
        (format!("indexer-{index}"), Role::Indexer { shards })
    });
    let archivers = (0..layout.count_archivers()).map(|index| {
        let shards = select_shards(
            spec,
            spec.archiver_group_count,
            index % layout.archivers_per_copy,
        );
        (format!("archiver-{index}"), Role::Archiver { shards })
    });
    collators
        .chain(verifiers)
        .chain(gateways)
        .chain(indexers)
        .chain(archivers)
        .collect()
}

pub(crate) fn format_verifier_name(validator: u16, process_index: usize) -> String {
    format!("verifier-{validator}-{process_index}")
}

/// The shards of process `index` among processes that form `group_count` groups. `None` is all.
fn select_shards(spec: &ChainSpec, group_count: u8, index: u16) -> Option<ShardSet> {
    let shards = ShardSet::all(spec.shard_count).iter();
    let group =
        shards.filter(|shard| u16::from(shard.0 % group_count) == index % u16::from(group_count));
    (group_count > 1).then(|| group.collect())
}

fn plan_nodes(
    spec: &ChainSpec,
    hosts: &HostList,
    options: &OutputOptions,
    committees: &[Vec<u16>],
    validator_sites: &[Option<&str>],
) -> Result<Vec<PlannedNode>> {
    let verifier_count =
        usize::from(spec.validator_count) * usize::from(spec.verifiers_per_validator);
    let layout = ArchiveLayout::new(spec, hosts);
    let roles = list_roles(spec, layout, committees, &vec![1.0; verifier_count]);
    let required_sites = sites::list_required_sites(spec, &roles, validator_sites);
    let placement = hosts.place_nodes(spec, &roles, &required_sites)?;
    // Placement needs only each validator's total load, which dividing its shards again keeps.
    let roles = list_roles(
        spec,
        layout,
        committees,
        &hosts.list_verifier_cores(spec, &roles, &placement),
    );
    let mut allocators: Vec<_> = hosts
        .hosts
        .iter()
        .map(|host| ports::SequentialPorts::new(host.first_port))
        .collect();
    let keys: Vec<_> = roles
        .par_iter()
        .map(|(name, role)| {
            // The genesis does not hold an archiver's key, and the key lists of 0.3.0 have none.
            let can_generate = matches!(role, Role::Archiver { .. }) && options.only_host.is_none();
            spec.keys.obtain_key(spec.seed, name, can_generate)
        })
        .collect();
    let plan_node = |(index, ((name, role), key)): (usize, ((String, Role), Result<NodeKey>))| {
        let host_index = placement[index];
        let host = &hosts.hosts[host_index];
        let ports = allocators[host_index].allocate(role.into());
        let ports = ports
            .with_context(|| format!("host {}: the ports of {name} exceed 65535", host.name))?;
        let site = host.site.as_deref().or(required_sites[index]);
        Ok(PlannedNode {
            name,
            role,
            host_index,
            site: site.map(String::from),
            archive_copy: layout.find_copy(index, placement.len()),
            ports,
            key: key?,
        })
    };
    (roles.into_iter().zip(keys).enumerate())
        .map(plan_node)
        .collect()
}

/// Checks that hosts with the same address, such as two on one machine, have separate ports.
fn check_ports(hosts: &HostList, nodes: &[PlannedNode]) -> Result<()> {
    let mut host_names = BTreeMap::new();
    for node in nodes {
        let (host, NodePorts { peer, admin, api }) = (&hosts.hosts[node.host_index], node.ports);
        for port in [peer, admin].into_iter().chain(api) {
            let (name, address) = (&host.name, host.format_address(port));
            if let Some(other_name) = host_names.insert(address.clone(), name) {
                bail!(
                    "hosts {other_name} and {name} both use {address}; change an address or first_port"
                );
            }
        }
    }
    Ok(())
}

/// Creates the genesis with empty opening states.
fn create_genesis(spec: &ChainSpec, nodes: &[PlannedNode], committees: Vec<Vec<u16>>) -> Genesis {
    let collators = &nodes[..spec.get_collator_count().into()];
    let standbys = match collators.iter().all(|node| node.site == collators[0].site) {
        true => hosts::choose_standbys(&Vec::from_iter(
            collators.iter().map(|node| node.host_index),
        )),
        false => hosts::choose_standbys(&Vec::from_iter(collators.iter().map(|node| &node.site))),
    };
    let validators = nodes.iter().filter(|node| {
        matches!(
            node.role,
            Role::Verifier {
                runs_consensus: true,
                ..
            }
        )
    });
    let create_shard = |(index, committee): (usize, Vec<u16>)| ShardAssignment {
        collators: vec![index as u16, standbys[index]],
        committee,
    };
    let shards = vec![GenesisShard::default(); committees.len()];
    Genesis {
        name: spec.name.clone(),
        is_test_chain: spec.keys == KeySource::Seed,
        config: EpochConfig {
            fee: spec.fee,
            money: spec.money.clone(),
            free_account_count: spec.free_account_count,
            min_opening_amount: spec.min_opening_amount,
            execution_rounds: spec.execution_rounds,
            limits: spec.limits.clone(),
            vote_scheme: spec.get_vote_scheme(),
            validators: validators.map(|node| node.key.public.clone()).collect(),
            collators: collators
                .iter()
                .map(|node| node.key.public.signing_key)
                .collect(),
            shards: committees
                .into_iter()
                .enumerate()
                .map(create_shard)
                .collect(),
            ..EpochConfig::new(0)
        },
        shards,
    }
}

fn create_topology(spec: &ChainSpec, hosts: &HostList, nodes: &[PlannedNode]) -> Topology {
    let create_entry = |node: &PlannedNode| {
        let mut entry = NodeEntry {
            name: node.name.clone(),
            role: node.role,
            public_key: node.key.public.signing_key,
            peer_address: String::new(),
            admin_address: String::new(),
            api_url: None,
            site: node.site.clone(),
            archive_copy: node.archive_copy.unwrap_or(0),
        };
        node.ports
            .advertise(&hosts.hosts[node.host_index], &mut entry);
        entry
    };
    let mut topology = Topology::new(nodes.iter().map(create_entry).collect());
    topology.read_token_keys.clone_from(&spec.read_token_keys);
    topology
}

/// Writes the snapshots that the `selected` processes need, and completes the genesis.
fn add_opening_states(
    deployment: &mut Deployment,
    spec: &ChainSpec,
    options: &OutputOptions,
    selected: &[NodeId],
) -> Result<()> {
    let written_shards = match options.skips_states {
        true => ShardSet::default(),
        false => deployment.list_opening_shards(selected),
    };
    let Deployment {
        directory, genesis, ..
    } = deployment;
    let expected = options
        .expected_genesis_file
        .as_deref()
        .map(read_genesis)
        .transpose()?;
    let built_shards = if expected.is_some() {
        written_shards
    } else {
        ShardSet::all(spec.shard_count)
    };
    let state_directory = directory.join(GENESIS_STATE_DIRECTORY);
    let states =
        opening_state::build_opening_states(spec, built_shards, written_shards, &state_directory)?;
    for (index, (shard, state)) in genesis.shards.iter_mut().zip(states).enumerate() {
        let known = expected
            .as_ref()
            .and_then(|expected| expected.shards.get(index));
        if let Some(OpeningState {
            state_root,
            account_count,
            supply,
        }) = state
        {
            (shard.state_root, shard.account_count, shard.supply) =
                (state_root, account_count, supply);
        } else if let Some(known) = known {
            (shard.state_root, shard.account_count, shard.supply) =
                (known.state_root, known.account_count, known.supply);
        }
    }
    ensure!(
        expected.is_none_or(|expected| expected == *genesis),
        "these parameters do not produce the expected genesis"
    );
    Ok(genesis.validate()?)
}

fn write_host<'a>(
    deployment: &Deployment,
    host: &Host,
    nodes: impl Iterator<Item = &'a PlannedNode>,
) -> Result<()> {
    let nodes = nodes.map(|node| node.name.clone()).collect();
    files::write_toml(&deployment.get_host_path(&host.name), &HostFile { nodes })
}

fn write_node(
    deployment: &Deployment,
    hosts: &HostList,
    options: &OutputOptions,
    nodes: &[PlannedNode],
    id: NodeId,
) -> Result<()> {
    let node = &nodes[id.index()];
    let host = &hosts.hosts[node.host_index];
    let validator_node = match node.role {
        Role::Verifier {
            validator,
            runs_consensus: false,
            ..
        } => deployment.topology.find_consensus_node(validator),
        _ => None,
    };
    let role = RoleKind::from(node.role);
    let is_sibling = |other: &&PlannedNode| {
        other.host_index == node.host_index && RoleKind::from(other.role) == role
    };
    let local_copy = (nodes.iter()).find_map(|other| {
        other
            .archive_copy
            .filter(|_| other.host_index == node.host_index)
    });
    let archive = hosts
        .archive
        .clone()
        .or(local_copy.map(archivers::get_default_archive));
    let mut config = NodeConfig {
        validator_key_file: validator_node.map(|_| "validator_key".into()),
        enable_fault_hooks: options.enable_fault_hooks,
        archive: archive.filter(|_| matches!(role, RoleKind::Archiver | RoleKind::Indexer)),
        ..create_host_config(host, node.ports, node.name.clone(), role)
    };
    if let Some(core_count) = host.cores {
        let sibling_count = nodes.iter().filter(is_sibling).count();
        size_thread_pools(&mut config, core_count.get(), sibling_count);
        let is_alone = (nodes
            .iter()
            .filter(|other| other.host_index == node.host_index))
        .count()
            == 1;
        config.min_resident_mib = size_resident_memory(
            &deployment.genesis,
            role,
            core_count.get(),
            sibling_count,
            is_alone,
        );
    }
    let key_files = [
        (Some(&config.key_file), Some(id)),
        (config.validator_key_file.as_ref(), validator_node),
    ];
    for (file, key_owner) in key_files {
        if let Some((file, secret)) =
            file.zip(key_owner.and_then(|id| nodes[id.index()].key.secret.as_ref()))
        {
            keys::store_key(&deployment.get_node_directory(id).join(file), secret)?;
        }
    }
    if role == RoleKind::Verifier && validator_node.is_none() {
        let path = deployment.get_node_directory(id).join(FIRST_START_FILE);
        files::write_atomically(&path, |file| match deployment.genesis.is_test_chain {
            true => Ok(()),
            false => rubicon_node::write_first_start_expiry(file),
        })?;
    }
    files::write_toml(&deployment.get_config_path(id), &config)
}

/// The configuration of a process that listens on `ports` of `host`.
pub(crate) fn create_host_config(
    host: &Host,
    ports: NodePorts,
    name: String,
    role: RoleKind,
) -> NodeConfig {
    NodeConfig {
        peer_listen_address: Some(SocketAddr::new(host.get_listen_ip(), ports.peer)),
        admin_listen_address: Some(SocketAddr::new(host.get_admin_listen_ip(), ports.admin)),
        api_listen_address: (ports.api).map(|port| SocketAddr::new(host.get_listen_ip(), port)),
        disk_budget_mib: host.disk_budget_mib,
        ..deployment::create_default_config(name, role)
    }
}

/// About what a process needs when its share of the host's cores is fully loaded. A small chain,
/// such as a devnet, reserves nothing.
pub(crate) fn size_resident_memory(
    genesis: &Genesis,
    role: RoleKind,
    core_count: usize,
    sibling_count: usize,
    is_alone_on_host: bool,
) -> u64 {
    const MIN_ACCOUNT_COUNT: u64 = 500_000;
    let account_count: u64 = genesis.shards.iter().map(|shard| shard.account_count).sum();
    let (mib_per_core, max_mib) = match (role, is_alone_on_host) {
        _ if account_count < MIN_ACCOUNT_COUNT => (0, 0),
        (RoleKind::Collator, false) => (320, 384),
        (RoleKind::Collator, true) => (800, 2400),
        (RoleKind::Verifier, false) => (320, 768),
        (RoleKind::Verifier, true) => (640, 3840),
        _ => (0, 0),
    };
    (mib_per_core * core_count / sibling_count).min(max_mib) as u64
}

/// Gives a process twice its share of the cores, because load is uneven across shards.
/// `sibling_count` counts the host's processes of the same role, this one included.
pub(crate) fn size_thread_pools(config: &mut NodeConfig, core_count: usize, sibling_count: usize) {
    let compute_thread_count = (2 * core_count)
        .div_ceil(sibling_count)
        .max(2)
        .min(core_count);
    config.compute_thread_count = NonZeroUsize::new(compute_thread_count);
    // Nearly half of a collator's work is async, so one thread would saturate before its cores do.
    let min_worker_count = match config.role {
        RoleKind::Collator => (core_count / sibling_count).clamp(1, 2),
        _ => 1,
    };
    config.worker_thread_count = NonZeroUsize::new(match config.role {
        // All of a gateway's work is async, and a tick's results are due at once.
        RoleKind::Gateway => compute_thread_count.min(16),
        _ => (compute_thread_count / 2).clamp(min_worker_count, 4),
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn collator_with_two_cores_of_its_own_gets_two_async_threads() {
        for (role, core_count, sibling_count, expected) in [
            (RoleKind::Collator, 1, 1, 1),
            (RoleKind::Collator, 2, 1, 2),
            (RoleKind::Collator, 3, 1, 2),
            (RoleKind::Collator, 32, 64, 1),
            (RoleKind::Verifier, 3, 1, 1),
        ] {
            let mut config = deployment::create_default_config(String::new(), role);
            size_thread_pools(&mut config, core_count, sibling_count);
            assert_eq!(config.worker_thread_count, NonZeroUsize::new(expected));
        }
    }
}
