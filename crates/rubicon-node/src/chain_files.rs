//! The files that all processes of a chain share: the genesis, the topology and the opening states.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rubicon_store::DiskFile;
use rubicon_types::{Genesis, NodeId, Role, ShardId, ShardSet, Topology};

use crate::{files, members_file::MembersFile};

/// The file, beside a test chain's genesis, that lists its funded accounts.
pub const OPENING_FILE: &str = "opening.json";

/// The file of `shard`'s opening snapshot.
pub fn get_snapshot_path(genesis_state_directory: &Path, shard: ShardId) -> PathBuf {
    genesis_state_directory.join(format!("shard-{shard}.snapshot"))
}

/// An opening snapshot. Once a large one is closed, it leaves the page cache, where it would displace addresses.
pub(crate) struct OpeningFile(pub File);

impl Read for OpeningFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Drop for OpeningFile {
    fn drop(&mut self) {
        /// The processes of a local cluster share the smaller ones.
        const MIN_EVICTED_BYTES: u64 = 128 << 20;
        if self
            .0
            .get_length()
            .is_ok_and(|length| length >= MIN_EVICTED_BYTES)
        {
            self.0.evict_from_cache();
        }
    }
}

/// Reads and validates a genesis file.
pub fn read_genesis(path: &Path) -> Result<Genesis> {
    Genesis::from_json(files::read_text(path)?.as_bytes())
        .with_context(|| path.display().to_string())
}

/// Reads a topology file, checks it against `genesis`, and applies the `members.json` beside it.
pub fn read_topology(path: &Path, genesis: &Genesis) -> Result<Topology> {
    let topology: Topology = files::read_json(path)?;
    check_topology(&topology, genesis).with_context(|| format!("{} is invalid", path.display()))?;
    Ok(match MembersFile::new(path, genesis).read_membership()? {
        Some(membership) => topology.apply_membership(genesis, &membership),
        None => topology,
    })
}

/// Checks that each role in `genesis` has exactly one process, since two could sign conflicting votes.
pub fn check_topology(topology: &Topology, genesis: &Genesis) -> Result<()> {
    let (version, expected_version) = (topology.format_version, Topology::FORMAT_VERSION);
    ensure!(
        version == expected_version,
        "format_version is {version}; expected {expected_version}"
    );
    ensure!(
        topology.nodes.len() <= NodeId::FIRST_JOINED.index(),
        "nodes has over {} entries",
        NodeId::FIRST_JOINED
    );
    let (mut names, mut keys) = (BTreeSet::new(), BTreeSet::new());
    let mut consensus_counts = vec![0; genesis.config.validators.len()];
    for entry in &topology.nodes {
        let name = &entry.name;
        ensure!(names.insert(name), "two processes are named {name}");
        rubicon_types::check_site_name(entry.get_site_name()).with_context(|| name.clone())?;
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
    let copies = topology.list_archive_copies();
    for shard in ShardSet::all(genesis.shard_count()).iter() {
        let has_shard = |node: &NodeId| {
            topology
                .list_archived_shards(*node, genesis.shard_count())
                .contains(shard)
        };
        ensure!(
            copies
                .iter()
                .all(|archivers| archivers.iter().any(has_shard)),
            "no archiver has shard {shard}, in at least one copy of the archive"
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
