//! `members.json`: the last known membership, kept beside `topology.json`.
//!
//! With it a process finds its peers after a restart, even if its data directory is empty and every
//! member of the genesis has left. It exists only once the members have changed.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rubicon_types::{Genesis, Hash, Membership, Topology};
use serde::{Deserialize, Serialize};

/// The file's name.
pub const MEMBERS_FILE: &str = "members.json";
const FORMAT_VERSION: u32 = 2;
/// The format of releases up to 0.6.0.
const VERSION_WITHOUT_CHECKSUM: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    format_version: u32,
    chain_id: Hash,
    membership: Membership,
    checksum: Option<Hash>,
}

impl Contents {
    fn compute_checksum(&self) -> Result<Option<Hash>> {
        let fields = serde_json::to_vec(&(self.format_version, self.chain_id, &self.membership))?;
        Ok((self.format_version != VERSION_WITHOUT_CHECKSUM).then(|| Hash::of(&fields)))
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let text = str::from_utf8(bytes)?.trim_start_matches('\u{feff}');
        let contents: Self = serde_json::from_str(text)?;
        ensure!(
            contents.checksum == contents.compute_checksum()?,
            "the checksum does not match the fields"
        );
        Ok(contents)
    }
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

    /// The outer error is that of reading the file, and the inner one is damage.
    fn read_contents(&self) -> Result<Option<Result<Contents>>> {
        let path = self.get_path();
        if !path.exists() {
            return Ok(None);
        }
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let contents = Contents::decode(&bytes);
        Ok(Some(
            contents.with_context(|| format!("{} is damaged", path.display())),
        ))
    }

    /// Fails if the file is damaged.
    pub fn check_integrity(&self) -> Result<()> {
        self.read_contents()?.transpose().map(drop)
    }

    /// Returns the file's membership. A damaged file counts as absent, because its members would outrank those in the log.
    pub fn read_membership(&self) -> Result<Option<Membership>> {
        let path = self.get_path();
        let log_damage = |error: &anyhow::Error| {
            tracing::warn!(error = format!("{error:#}"), "ignored a damaged file")
        };
        let Some(Contents {
            format_version,
            chain_id,
            membership,
            ..
        }) = (self.read_contents()?).and_then(|contents| contents.inspect_err(log_damage).ok())
        else {
            return Ok(None);
        };
        ensure!(
            format_version <= FORMAT_VERSION && chain_id == self.chain_id,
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
        let mut contents = Contents {
            format_version: FORMAT_VERSION,
            chain_id: self.chain_id,
            membership: membership.clone(),
            checksum: None,
        };
        contents.checksum = contents.compute_checksum()?;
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

#[cfg(test)]
mod tests {
    use rubicon_types::EpochConfig;

    use super::*;

    #[test]
    fn flipped_bit_never_gives_other_members_or_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let file = MembersFile {
            topology_file: directory.path().join("topology.json"),
            chain_id: Hash::ZERO,
            genesis_membership: Membership::new(&EpochConfig::new(1)),
        };
        let expected = Membership {
            epoch: 2,
            master_height: 30,
            previous: Some(file.genesis_membership.current.clone()),
            ..file.genesis_membership.clone()
        };
        file.write_membership(&expected).unwrap();
        let original = fs::read(file.get_path()).unwrap();
        for offset in 0..original.len() {
            let mut bytes = original.clone();
            bytes[offset] ^= 1 << (offset % 8);
            fs::write(file.get_path(), bytes).unwrap();
            let actual = file.read_membership().unwrap();
            assert_eq!(file.check_integrity().is_ok(), actual.is_some());
            assert!(
                actual.is_none_or(|actual| actual == expected),
                "offset {offset}"
            );
        }

        // Release 0.6.0 appended a line of spaces and tabs.
        let old = serde_json::json!({"format_version": 1, "chain_id": Hash::ZERO, "membership": expected});
        for bytes in [original, format!("{old}\n \t\t \n").into_bytes()] {
            fs::write(file.get_path(), bytes).unwrap();
            assert_eq!(file.read_membership().unwrap().as_ref(), Some(&expected));
        }
    }
}
