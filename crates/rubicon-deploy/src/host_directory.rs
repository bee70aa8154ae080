//! One host's part of a deployment, as a deployment directory of its own.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use rubicon_node::{OPENING_FILE, get_snapshot_path};
use rubicon_types::{NodeId, ShardSet};

use crate::{
    Deployment,
    deployment::{GENESIS_FILE, GENESIS_STATE_DIRECTORY, TOPOLOGY_FILE},
    files,
};

impl Deployment {
    /// Writes `hosts/HOST/` with all that `host` needs, and no other host's key. Returns its path.
    pub fn write_host_directory(&self, host: &str) -> Result<PathBuf> {
        let nodes = self.list_host_nodes(host)?;
        let directory = self.get_host_path(host).with_file_name(host);
        let state_directory = self.directory.join(GENESIS_STATE_DIRECTORY);
        let snapshots = self
            .list_opening_shards(&nodes)
            .iter()
            .map(|shard| get_snapshot_path(&state_directory, shard));
        let shared =
            [OPENING_FILE, TOPOLOGY_FILE, GENESIS_FILE].map(|name| self.directory.join(name));
        let sources = (nodes.iter().map(|node| self.get_node_directory(*node)))
            .chain(snapshots)
            .chain([self.get_host_path(host)])
            .chain(shared.into_iter().filter(|path| path.exists()));
        for source in sources {
            let destination = directory.join(source.strip_prefix(&self.directory)?);
            files::create_directory(files::get_parent(&destination))?;
            // A snapshot is large and never changes, so the hosts share one copy where they can.
            if source.starts_with(&state_directory) && fs::hard_link(&source, &destination).is_ok()
            {
                continue;
            }
            let copy = match source.is_dir() {
                true => files::copy_directory(&source, &destination),
                false => fs::copy(&source, &destination).map(drop),
            };
            copy.with_context(|| format!("cannot write {}", destination.display()))?;
        }
        Ok(directory)
    }

    /// The shards whose opening states `nodes` execute or archive.
    pub(crate) fn list_opening_shards(&self, nodes: &[NodeId]) -> ShardSet {
        let Self {
            genesis, topology, ..
        } = self;
        let list_sets = |&node| {
            [
                topology.list_shards(&genesis.config, node),
                topology.list_archived_shards(node, genesis.shard_count()),
            ]
        };
        nodes
            .iter()
            .flat_map(list_sets)
            .flat_map(ShardSet::iter)
            .collect()
    }
}
