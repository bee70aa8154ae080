//! The directories of releases up to 0.6.0, which only an upgrade reads.
//!
//! Their files have today's framing under the version `v1`, and their payloads have old formats.

use std::{io, sync::Arc};

use rubicon_types::Hash;

use crate::{
    Confirmation, Disk, DiskFile, Result,
    completeness::{
        INCOMPLETE_FILE, add_missing_ends, create_empty_file, find_loss, sync_directory,
    },
    error::IoContext,
    file_name::{FORMAT_VERSION, VERSION_MARKER_NAME},
    recovery::recover_store,
};

const OLD_FORMAT_VERSION: &str = "v1";
/// Releases 0.5.0 and 0.6.0 created it, so that 0.4.0 refused their directories.
const OLD_VERSION_MARKER_NAME: &str = "log.v3.newer-release.required";

/// `name` with the version `to`, if it is a segment or snapshot of the version `from`.
fn replace_version(name: &str, from: &str, to: &str) -> Option<String> {
    let (kind, rest) = name.split_once('.')?;
    let rest = rest.strip_prefix(from)?.strip_prefix('.')?;
    matches!(kind, "log" | "snapshot").then(|| format!("{kind}.{to}.{rest}"))
}

/// Whether `disk` has a file that only an earlier release writes.
pub fn contains_old_store(disk: &dyn Disk) -> Result<bool> {
    let names = (disk.list_files()).with_context("list", "the store directory")?;
    Ok(names.iter().any(|name| is_old_name(name)))
}

pub(crate) fn is_old_name(name: &str) -> bool {
    name == OLD_VERSION_MARKER_NAME
        || replace_version(name, OLD_FORMAT_VERSION, FORMAT_VERSION).is_some()
}

/// Durably makes every earlier release refuse `disk`. Each refuses a name `log.VERSION.*.*` whose
/// version it does not know, before it changes any file.
pub fn lock_out_old_releases(disk: &dyn Disk) -> Result<()> {
    create_empty_file(disk, VERSION_MARKER_NAME)?;
    sync_directory(disk)
}

/// Whether `disk` has the file of [`lock_out_old_releases`].
pub fn is_locked_against_old_releases(disk: &dyn Disk) -> bool {
    disk.open_file(VERSION_MARKER_NAME).is_ok()
}

/// Undoes [`lock_out_old_releases`].
pub fn unlock_old_releases(disk: &dyn Disk) -> Result<()> {
    match disk.remove_file(VERSION_MARKER_NAME) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        result => result.with_context("remove", VERSION_MARKER_NAME)?,
    }
    sync_directory(disk)
}

/// A read-only view of an earlier release's directory, which [`Store::open_read_only`](crate::Store::open_read_only) accepts.
pub struct OldDisk(pub Arc<dyn Disk>);

impl OldDisk {
    /// Whether the directory [may lack synced records](crate::Store::is_incomplete), unless an operator
    /// has confirmed it. Release 0.3.0 wrote no markers, so its chains need `allows_unmarked_log`.
    pub fn is_incomplete(&self, chain_id: Hash, allows_unmarked_log: bool) -> Result<bool> {
        if self.open_file(Confirmation::Start.file_name()).is_ok() {
            return Ok(false);
        }
        let mut recovery = recover_store(self, chain_id)?;
        add_missing_ends(self, &mut recovery)?;
        let loss = find_loss(self, &recovery, allows_unmarked_log)?;
        Ok(loss.cause.is_some() || self.open_file(INCOMPLETE_FILE).is_ok())
    }
}

fn refuse_write<T>() -> io::Result<T> {
    Err(io::ErrorKind::ReadOnlyFilesystem.into())
}

impl Disk for OldDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = self.0.list_files()?;
        names.retain(|name| {
            name != OLD_VERSION_MARKER_NAME
                && replace_version(name, FORMAT_VERSION, OLD_FORMAT_VERSION).is_none()
        });
        let rename = |name: String| {
            replace_version(&name, OLD_FORMAT_VERSION, FORMAT_VERSION).unwrap_or(name)
        };
        Ok(names.into_iter().map(rename).collect())
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let old_name = replace_version(name, FORMAT_VERSION, OLD_FORMAT_VERSION);
        self.0.open_file(old_name.as_deref().unwrap_or(name))
    }

    fn create_file(&self, _name: &str) -> io::Result<Arc<dyn DiskFile>> {
        refuse_write()
    }

    fn rename_file(&self, _old_name: &str, _new_name: &str) -> io::Result<()> {
        refuse_write()
    }

    fn remove_file(&self, _name: &str) -> io::Result<()> {
        refuse_write()
    }

    fn sync_directory(&self) -> io::Result<()> {
        refuse_write()
    }

    fn read_free_bytes(&self) -> io::Result<u64> {
        self.0.read_free_bytes()
    }

    fn is_blocking(&self) -> bool {
        self.0.is_blocking()
    }
}
