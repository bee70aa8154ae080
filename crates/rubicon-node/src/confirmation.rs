//! The operators' confirmation that a validator's data directory is its newest.

use std::{fs, io, path::Path, sync::Arc};

use anyhow::{Context, Result};
use rubicon_api::get_unix_time_ms;
use rubicon_consensus::StoredHeights;
use rubicon_store::{Confirmation, Disk, FileDisk, OldDisk, Store};
use rubicon_types::{ApprovedEpochStart, Genesis};

use crate::{NodeConfig, RoleKind};

/// The file, beside a validator's configuration, that allows one start from an empty data directory.
pub const FIRST_START_FILE: &str = "first_start";

/// A backup of the deployment keeps the file, and must not start a second chain much later.
const FIRST_START_LIFETIME_S: u64 = 24 * 3600;

/// Writes the contents of a [`FIRST_START_FILE`] that expires. An empty one does not.
pub fn write_first_start_expiry(file: &mut dyn io::Write) -> io::Result<()> {
    writeln!(
        file,
        "{}",
        get_unix_time_ms() / 1000 + FIRST_START_LIFETIME_S
    )
}

/// Deletes the file with which `rubicon genesis` allows one start from an empty data directory,
/// and confirms that start.
pub(crate) fn consume_first_start(config_path: &Path, data_directory: &Path) -> Result<()> {
    let path = config_path.with_file_name(FIRST_START_FILE);
    let expires_at_s = fs::read_to_string(&path)
        .ok()
        .and_then(|text| text.trim().parse::<u64>().ok());
    match fs::remove_file(&path) {
        Ok(()) if expires_at_s.is_some_and(|time_s| time_s < get_unix_time_ms() / 1000) => {
            tracing::warn!(path = %path.display(), "file ignored, as it has expired");
        }
        Ok(()) if open_log(data_directory)?.is_none() => {
            write_confirmation(data_directory, Confirmation::Start)?
        }
        Err(error) if error.kind() != io::ErrorKind::NotFound && path.exists() => {
            // A file that stayed would confirm every later start from a wiped directory too.
            tracing::warn!(%error, path = %path.display(), "file ignored, as it cannot be deleted");
        }
        _ => {}
    }
    Ok(())
}

/// Confirms the current or next start of the validator with `data_directory`.
pub fn write_confirmation(data_directory: &Path, confirmation: Confirmation) -> Result<()> {
    let path = data_directory.join(confirmation.file_name());
    (fs::create_dir_all(data_directory).and_then(|()| fs::write(&path, "")))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Returns `None` if the directory is missing or has no log.
fn open_log(data_directory: &Path) -> Result<Option<Arc<dyn Disk>>> {
    if !data_directory.is_dir() {
        return Ok(None);
    }
    let mut disk: Arc<dyn Disk> = Arc::new(FileDisk::open_read_only(data_directory)?);
    // An operator confirms an earlier release's directory before its upgrade.
    if rubicon_store::contains_old_store(&*disk)? {
        disk = Arc::new(OldDisk(disk));
    }
    Ok(rubicon_store::contains_log(&*disk)?.then_some(disk))
}

/// The master heights and the epoch starts in the log of the process with `config`, if it has a log.
pub async fn read_stored_chain(
    config: &NodeConfig,
    genesis: &Genesis,
) -> Result<Option<(StoredHeights, Vec<ApprovedEpochStart>)>> {
    if !matches!(config.role, RoleKind::Collator | RoleKind::Verifier) {
        return Ok(None);
    }
    let Some(disk) = open_log(&config.data_directory)? else {
        return Ok(None);
    };
    let (store, records) = Store::open_read_only(disk, genesis.compute_chain_id())
        .with_context(|| format!("cannot open {}", config.data_directory.display()))?;
    let epochs = rubicon_consensus::read_epoch_starts(&store, &records, genesis).await;
    Ok(Some((
        StoredHeights::new(&records),
        epochs.finality.list_epoch_starts(),
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unexpired_first_start_confirms() {
        let mut unexpired = Vec::new();
        write_first_start_expiry(&mut unexpired).unwrap();
        for (contents, is_confirmed) in [(&unexpired[..], true), (b"1000\n", false)] {
            let directory = tempfile::tempdir().unwrap();
            let [file, config, data] =
                [FIRST_START_FILE, "config.toml", "data"].map(|name| directory.path().join(name));
            fs::write(&file, contents).unwrap();
            consume_first_start(&config, &data).unwrap();
            assert_eq!(
                data.join(Confirmation::Start.file_name()).exists(),
                is_confirmed
            );
            assert!(!file.exists());
        }
    }
}
