//! `checkpoint.json`: the known epoch starts, kept beside `topology.json`.
//!
//! Without it, a process with an empty data directory would trust the validators of the genesis,
//! whose keys may have leaked since they left.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rubicon_master::FinalityVerifier;
use rubicon_types::{ApprovedEpochStart, Checkpoint};

use crate::{NodeSetup, files};

impl NodeSetup {
    /// The `checkpoint.json` of this process's deployment directory.
    pub fn get_checkpoint_path(&self) -> PathBuf {
        self.config.topology_file.with_file_name("checkpoint.json")
    }
}

/// The unverified starts in the file at `path`. A damaged file counts as absent.
pub(crate) fn read_checkpoint_starts(path: &Path) -> Vec<ApprovedEpochStart> {
    if !path.exists() {
        return Vec::new();
    }
    files::read_json::<Checkpoint>(path)
        .inspect_err(|error| tracing::warn!(error = format!("{error:#}"), "ignored a damaged file"))
        .map_or(Vec::new(), |checkpoint| checkpoint.epoch_starts)
}

/// Like [`save_epochs`], but only once the members have changed. The replicas of a host share its file, and
/// must not refuse a further recovery from an older backup.
pub fn save_checkpoint(finality: &FinalityVerifier, path: &Path) -> Result<()> {
    match finality.iter_epochs().count() > finality.iter_restart_epochs().count() {
        true => save_epochs(finality, path),
        false => Ok(()),
    }
}

/// Writes the epochs of `finality` to `path`, unless it has them or there is only that of the genesis.
pub fn save_epochs(finality: &FinalityVerifier, path: &Path) -> Result<()> {
    let checkpoint = finality.create_checkpoint();
    let is_current = |stored: Checkpoint| {
        stored.epoch > checkpoint.epoch || stored.epoch_id == checkpoint.epoch_id
    };
    if checkpoint.epoch_starts.is_empty() || files::read_json(path).is_ok_and(is_current) {
        return Ok(());
    }
    let text = serde_json::to_string_pretty(&checkpoint)?;
    rubicon_api::write_atomically(path, |writer| writeln!(writer, "{text}"))
        .with_context(|| format!("cannot write {}", path.display()))
}
