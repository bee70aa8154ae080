//! The default archive, and an archiver for a deployment that has none.

use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use rubicon_api::read_key_file;
use rubicon_archive::ArchiveConfig;
use rubicon_types::{NodeEntry, NodeId, Role, SecretKey};

use crate::{
    Deployment, NodeConfig, RoleKind,
    deployment::{HostFile, TOPOLOGY_FILE, create_default_config},
    files, keys,
};

const ARCHIVER_NAME: &str = "archiver-0";

/// `archive/` in the deployment directory, relative to a configuration file.
pub(crate) fn get_default_archive() -> ArchiveConfig {
    ArchiveConfig::Directory("../../archive".into())
}

impl Deployment {
    /// Adds `archiver-0` for all shards to `host`, with the default archive, and returns its entry.
    /// The topology is written last, so an interrupted call can be repeated.
    pub fn add_archiver(&mut self, host: &str) -> Result<NodeEntry> {
        ensure!(
            self.topology.list_archivers().is_empty(),
            "the topology already has an archiver"
        );
        let mut host_file: HostFile = files::read_toml(&self.get_host_path(host))?;
        host_file.nodes.retain(|name| name != ARCHIVER_NAME);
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
            archive: Some(get_default_archive()),
            ..create_default_config(ARCHIVER_NAME.into(), RoleKind::Archiver)
        };
        let key_path = self
            .get_node_directory(sibling)
            .with_file_name(ARCHIVER_NAME)
            .join(&config.key_file);
        let key = read_key_file(&key_path).unwrap_or_else(|_| SecretKey::generate());
        keys::store_key(&key_path, &key)?;
        let entry = NodeEntry {
            name: ARCHIVER_NAME.into(),
            role: Role::Archiver { shards: None },
            public_key: key.public_key(),
            peer_address: format!("{address}:{peer_port}"),
            admin_address: format!("{address}:{}", peer_port + 1),
            api_url: None,
            site: self.get_entry(sibling).site.clone(),
        };
        let node = self.topology.add_node(entry.clone());
        files::write_toml(&self.get_config_path(node), &config)?;
        host_file.nodes.push(ARCHIVER_NAME.into());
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
