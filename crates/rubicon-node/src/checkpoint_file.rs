//! `checkpoint.json`: the known epoch starts, kept beside `topology.json`.
//!
//! Without it, a process with an empty data directory would trust the validators of the genesis,
//! whose keys may have leaked since they left.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rubicon_master::FinalityVerifier;
use rubicon_types::{ApprovedEpochStart, Checkpoint, StartReason};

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
/// must neither refuse a further recovery from an older backup nor take a drill's from it. So it omits
/// the recoveries after the last change of members.
pub fn save_checkpoint(finality: &FinalityVerifier, path: &Path) -> Result<()> {
    if finality.iter_epochs().count() == finality.iter_restart_epochs().count() {
        return Ok(());
    }
    let mut checkpoint = finality.create_checkpoint();
    while let [.., previous, last] = &checkpoint.epoch_starts[..]
        && last.start.reason == StartReason::Recovery
        && last.start.config.validators == previous.start.config.validators
    {
        (checkpoint.epoch, checkpoint.epoch_id) =
            (previous.start.config.epoch, last.start.previous_id);
        checkpoint.epoch_starts.pop();
    }
    write_checkpoint(finality, &checkpoint, path)
}

/// Writes the epochs of `finality` to `path`, unless it has them or there is only that of the genesis.
/// Fails if the file has an epoch that conflicts with them.
pub fn save_epochs(finality: &FinalityVerifier, path: &Path) -> Result<()> {
    write_checkpoint(finality, &finality.create_checkpoint(), path)
}

fn write_checkpoint(
    finality: &FinalityVerifier,
    checkpoint: &Checkpoint,
    path: &Path,
) -> Result<()> {
    if checkpoint.epoch_starts.is_empty() {
        return Ok(());
    }
    if let Ok(stored) = files::read_json::<Checkpoint>(path) {
        if stored.epoch > checkpoint.epoch || stored.epoch_id == checkpoint.epoch_id {
            return Ok(());
        }
        // Retired keys may have signed the epochs of `finality`.
        let is_extended =
            (finality.get_epoch(stored.epoch)).is_some_and(|epoch| epoch.id == stored.epoch_id);
        ensure!(
            is_extended || stored.chain_id != checkpoint.chain_id,
            "epoch {} of {} is not that of this process; delete the file only if a recovery has replaced that epoch",
            stored.epoch,
            path.display()
        );
    }
    let text = serde_json::to_string_pretty(checkpoint)?;
    rubicon_api::write_atomically(path, |writer| writeln!(writer, "{text}"))
        .with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use rubicon_types::SecretKey;

    use super::*;
    use crate::membership_refresh::tests::{create_genesis, create_recovery_start};

    #[test]
    fn checkpoint_is_extended_but_not_replaced_by_conflicting_epochs() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("checkpoint.json");
        let [retired, current, forged] = [1, 2, 3].map(|byte| SecretKey::from_seed(&[byte; 32]));
        let save_chain = |successors: &[&SecretKey]| {
            let (finality, mut signer) =
                (FinalityVerifier::new(&create_genesis(&retired)), &retired);
            for successor in successors {
                let start = create_recovery_start(finality.latest_epoch(), signer, successor);
                finality.add_epoch_starts(&[start]).unwrap();
                signer = successor;
            }
            save_epochs(&finality, &path)
        };
        save_chain(&[&current]).unwrap();
        let trusted_starts = read_checkpoint_starts(&path);
        for forged_chain in [&[&forged][..], &[&forged, &forged]] {
            assert!(save_chain(forged_chain).is_err());
            assert_eq!(read_checkpoint_starts(&path), trusted_starts);
        }
        save_chain(&[&current, &current]).unwrap();
        assert_eq!(read_checkpoint_starts(&path).len(), 2);
    }
}
