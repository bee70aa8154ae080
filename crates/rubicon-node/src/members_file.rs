//! `members.json`: the last known membership, kept beside `topology.json`.
//!
//! With it a process finds its peers after a restart, even if its data directory is empty and every
//! member of the genesis has left. It exists only once the members have changed.

use std::{
    fs::File,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rubicon_types::{Genesis, Hash, Membership, Topology};
use serde::{Deserialize, Serialize};

use crate::files;

/// The file's name.
pub const MEMBERS_FILE: &str = "members.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    format_version: u32,
    chain_id: Hash,
    membership: Membership,
}

/// The `members.json` of one deployment directory, which its processes share.
#[derive(Clone)]
pub struct MembersFile {
    topology_file: PathBuf,
    chain_id: Hash,
    genesis_membership: Membership,
}

impl MembersFile {
    /// The file beside `topology_file`.
    pub fn new(topology_file: &Path, genesis: &Genesis) -> Self {
        Self {
            topology_file: topology_file.to_owned(),
            chain_id: genesis.compute_chain_id(),
            genesis_membership: Membership::new(&genesis.config),
        }
    }

    fn get_path(&self) -> PathBuf {
        self.topology_file.with_file_name(MEMBERS_FILE)
    }

    /// Returns the file's membership, if the file exists.
    pub fn read_membership(&self) -> Result<Option<Membership>> {
        let path = self.get_path();
        if !path.exists() {
            return Ok(None);
        }
        let Contents {
            format_version,
            chain_id,
            membership,
        } = files::read_json(&path)?;
        ensure!(
            (format_version, chain_id) == (FORMAT_VERSION, self.chain_id),
            "{} has format_version {format_version} and chain_id {chain_id}; expected {FORMAT_VERSION} and {}",
            path.display(),
            self.chain_id
        );
        let shard_count = self.genesis_membership.current.shards.len();
        let mut sets = std::iter::once(&membership.current)
            .chain(&membership.next)
            .chain(&membership.previous);
        ensure!(
            sets.all(|set| set.shards.len() == shard_count),
            "{} does not list {shard_count} shards",
            path.display()
        );
        Ok(Some(membership))
    }

    /// Replaces the file, unless it has an equal or a later membership. It blocks.
    pub fn write_membership(&self, membership: &Membership) -> Result<()> {
        // The lock orders the processes of one host. A file system without locks only loses that order.
        let _lock = File::open(&self.topology_file).and_then(|file| file.lock().map(|()| file));
        let stored = self.read_membership().ok().flatten();
        if !membership.supersedes(stored.as_ref().unwrap_or(&self.genesis_membership)) {
            return Ok(());
        }
        let contents = Contents {
            format_version: FORMAT_VERSION,
            chain_id: self.chain_id,
            membership: membership.clone(),
        };
        let (path, text) = (self.get_path(), serde_json::to_string_pretty(&contents)?);
        rubicon_api::write_atomically(&path, |writer| writeln!(writer, "{text}"))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Like [`Self::write_membership`], for a running process, which only logs a failure.
    pub fn save_membership(&self, membership: &Membership) {
        if let Err(error) = self.write_membership(membership) {
            tracing::warn!(
                error = format!("{error:#}"),
                "the members are not saved for a restart"
            );
        }
    }

    pub(crate) fn save_topology(&self, topology: &Topology) {
        if let Some(membership) = topology.get_membership() {
            self.save_membership(membership);
        }
    }
}
