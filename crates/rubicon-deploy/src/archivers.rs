//! The copies of the archive: their number, hosts and directories, and adding one to a deployment.

use std::{cmp::Reverse, collections::BTreeSet, net::SocketAddr};

use anyhow::{Context, Result, ensure};
use rubicon_api::read_key_file;
use rubicon_archive::ArchiveConfig;
use rubicon_types::{NodeEntry, NodeId, Role, SecretKey};

use crate::{
    ChainSpec, Deployment, HostList, NodeConfig, RoleKind,
    deployment::{HostFile, TOPOLOGY_FILE, create_default_config},
    files, keys,
};

/// `archive/` or `archive-1/` in the deployment directory, relative to a configuration file. The
/// names differ, because hosts on one machine can share that directory.
pub(crate) fn get_default_archive(copy: u8) -> ArchiveConfig {
    ArchiveConfig::Directory(match copy {
        0 => "../../archive".into(),
        _ => format!("../../archive-{copy}").into(),
    })
}

/// How the archivers of a new deployment form copies. They are its last processes, in the order of the copies.
#[derive(Clone, Copy)]
pub(crate) struct ArchiveLayout {
    pub copy_count: u8,
    pub archivers_per_copy: u16,
}

impl ArchiveLayout {
    /// Several hosts keep two copies, unless they name an object store, or a directory that several archivers share.
    pub fn new(spec: &ChainSpec, hosts: &HostList) -> Self {
        let is_shared = match hosts.archive {
            None => false,
            Some(ArchiveConfig::Directory(_)) => spec.archiver_count > 1,
            Some(ArchiveConfig::S3(_)) => true,
        };
        match is_shared || hosts.hosts.len() < 2 || spec.archiver_count == 0 {
            true => Self {
                copy_count: 1,
                archivers_per_copy: spec.archiver_count,
            },
            false => Self {
                copy_count: 2,
                archivers_per_copy: (spec.archiver_count.div_ceil(2))
                    .max(spec.archiver_group_count.into()),
            },
        }
    }

    pub fn count_archivers(self) -> u16 {
        self.archivers_per_copy
            .saturating_mul(self.copy_count.into())
    }

    /// The copy that process `node_index` of `node_count` writes, if it is an archiver.
    pub fn find_copy(self, node_index: usize, node_count: usize) -> Option<u8> {
        let index = (node_index + usize::from(self.count_archivers())).checked_sub(node_count)?;
        Some((index / usize::from(self.archivers_per_copy)) as u8)
    }

    /// The hosts of the placed archivers of `copy`.
    pub fn list_hosts(self, copy: u8, placement: &[Option<usize>]) -> BTreeSet<usize> {
        let is_in_copy = |index: &usize| self.find_copy(*index, placement.len()) == Some(copy);
        ((0..placement.len())
            .filter(is_in_copy)
            .filter_map(|index| placement[index]))
        .collect()
    }

    /// Checks that each copy has one storage, since replicas prune what any of its archivers has stored,
    /// and that no host has two copies.
    pub fn check_placement(self, hosts: &HostList, placement: &[Option<usize>]) -> Result<()> {
        let [first, second] = [0, 1].map(|copy| self.list_hosts(copy, placement));
        ensure!(
            hosts.archive.is_some() || first.len().max(second.len()) <= 1,
            "archivers of one copy on several hosts need a shared archive; add an [archive] table to the host \
             list, or put archiver-0 to archiver-{} on one host and the others on a second",
            self.archivers_per_copy.saturating_sub(1)
        );
        if let Some(index) = first.intersection(&second).next() {
            anyhow::bail!(
                "host {} has both copies of the archive; list archiver-{} on another host",
                hosts.hosts[*index].name,
                self.archivers_per_copy
            );
        }
        Ok(())
    }

    /// The host for an archiver of `copy`: that of another of its archivers, or else one without the other
    /// copy. It prefers another site, then a host that lists the role, another machine, and the host of
    /// an indexer, which can read the directory itself.
    pub fn choose_host(
        self,
        hosts: &HostList,
        copy: u8,
        nodes: &[(String, Role)],
        placement: &[Option<usize>],
    ) -> usize {
        if let Some(index) = self.list_hosts(copy, placement).first() {
            return *index;
        }
        let other_index = self.list_hosts(copy ^ 1, placement).first().copied();
        let other = other_index.map(|index| &hosts.hosts[index]);
        let indexer_host = (nodes.iter().zip(placement))
            .find_map(|((_, role), index)| index.filter(|_| matches!(role, Role::Indexer { .. })));
        let rank_host = |index: &usize| {
            let host = &hosts.hosts[*index];
            let accepts_role = host.accepts_role(RoleKind::Archiver);
            (
                other.is_some_and(|other| other.site != host.site),
                host.roles.is_some() && accepts_role,
                other.is_some_and(|other| other.get_address() != host.get_address()),
                indexer_host == Some(*index),
                other.is_some() && accepts_role,
                Reverse(*index),
            )
        };
        ((0..hosts.hosts.len()).filter(|index| Some(*index) != other_index))
            .max_by_key(rank_host)
            .unwrap_or(0)
    }
}

impl Deployment {
    /// Adds an archiver for all shards to `host`, with the first or second copy of the archive, and returns its entry.
    /// The topology is written last, so an interrupted call can be repeated.
    pub fn add_archiver(&mut self, host: &str) -> Result<NodeEntry> {
        let archivers = self.topology.list_archivers();
        let copy = self.topology.list_archive_copies().len() as u8;
        ensure!(
            copy < 2,
            "the topology already has two copies of the archive"
        );
        let name = format!("archiver-{}", archivers.len());
        ensure!(
            self.topology.find_named_node(&name).is_none(),
            "the topology already has a process {name}"
        );
        let mut host_file: HostFile = files::read_toml(&self.get_host_path(host))?;
        host_file.nodes.retain(|listed| *listed != name);
        ensure!(
            (archivers.iter()).all(|node| !host_file.nodes.contains(&self.get_entry(*node).name)),
            "host {host} already has an archiver; put the second copy of the archive on another host"
        );
        let (sibling, _) = (self.topology.iter())
            .find(|(_, entry)| host_file.nodes.contains(&entry.name))
            .with_context(|| format!("host {host} has no process"))?;
        let (address, peer_port) = self
            .find_next_address(sibling)
            .with_context(|| format!("host {host} has no free port"))?;
        let sibling_config: NodeConfig = files::read_toml(&self.get_config_path(sibling))?;
        let set_port = |address: Option<SocketAddr>, port| {
            address.map(|address| SocketAddr::new(address.ip(), port))
        };
        let config = NodeConfig {
            peer_listen_address: set_port(sibling_config.peer_listen_address, peer_port),
            admin_listen_address: set_port(sibling_config.admin_listen_address, peer_port + 1),
            archive: Some(get_default_archive(copy)),
            ..create_default_config(name.clone(), RoleKind::Archiver)
        };
        let key_path = self
            .get_node_directory(sibling)
            .with_file_name(&name)
            .join(&config.key_file);
        let key = read_key_file(&key_path).unwrap_or_else(|_| SecretKey::generate());
        keys::store_key(&key_path, &key)?;
        let entry = NodeEntry {
            name: name.clone(),
            archive_copy: copy,
            role: Role::Archiver { shards: None },
            public_key: key.public_key(),
            peer_address: format!("{address}:{peer_port}"),
            admin_address: format!("{address}:{}", peer_port + 1),
            api_url: None,
            site: self.get_entry(sibling).site.clone(),
        };
        let node = self.topology.add_node(entry.clone());
        files::write_toml(&self.get_config_path(node), &config)?;
        host_file.nodes.push(name);
        files::write_toml(&self.get_host_path(host), &host_file)?;
        files::write_json(&self.directory.join(TOPOLOGY_FILE), &self.topology)?;
        Ok(entry)
    }

    /// The host address of `node`, and the first of two ports above all of that address's ports.
    fn find_next_address(&self, node: NodeId) -> Option<(String, u16)> {
        let (address, _) = self.get_entry(node).peer_address.rsplit_once(':')?;
        let get_port = |text: &String| {
            text.strip_prefix(address)?
                .strip_prefix(':')?
                .parse::<u16>()
                .ok()
        };
        let addresses = (self.topology.nodes.iter())
            .chain(self.topology.iter().map(|(_, entry)| entry))
            .flat_map(|entry| [&entry.peer_address, &entry.admin_address]);
        let admin_port = addresses.filter_map(get_port).max()?.checked_add(2)?;
        Some((address.to_owned(), admin_port - 1))
    }
}
