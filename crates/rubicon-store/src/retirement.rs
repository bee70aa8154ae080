//! Moving a closed store out of use without deleting it.

use crate::{
    Disk, Result,
    completeness::{create_empty_file, sync_directory},
    error::IoContext,
    file_name::VERSION_MARKER_NAME,
};

/// The beginning of the name of each subdirectory that [`retire_files`] creates.
pub const RETIRED_DIRECTORY_PREFIX: &str = "retired-";
/// An empty file, named by this and a subdirectory, exists while files are being moved to that subdirectory.
/// Earlier releases do not know this name, so they cannot move the version marker away.
const INTENT_FILE_PREFIX: &str = "retiring-to.";

/// Moves every file of `disk` but its version marker to the subdirectory `retired-TIME_MS`. If that is interrupted, the
/// next call or [`Store::open`](crate::Store::open) completes it.
pub fn retire_files(disk: &dyn Disk, time_ms: u64) -> Result<()> {
    complete_retirement(disk)?;
    if list_current_files(disk)?.is_empty() {
        return Ok(());
    }
    create_empty_file(
        disk,
        &format!("{INTENT_FILE_PREFIX}{RETIRED_DIRECTORY_PREFIX}{time_ms}"),
    )?;
    sync_directory(disk)?;
    complete_retirement(disk)
}

/// Moves the remaining files if a retirement has begun.
pub(crate) fn complete_retirement(disk: &dyn Disk) -> Result<()> {
    let names = list_current_files(disk)?;
    let Some(intent_name) = names
        .iter()
        .find(|name| name.starts_with(INTENT_FILE_PREFIX))
    else {
        return Ok(());
    };
    let directory = &intent_name[INTENT_FILE_PREFIX.len()..];
    disk.create_subdirectory(directory)
        .with_context("create", directory)?;
    for name in names.iter().filter(|name| *name != intent_name) {
        (disk.rename_file(name, &format!("{directory}/{name}"))).with_context("move", name)?;
    }
    sync_directory(disk)?;
    disk.remove_file(intent_name)
        .with_context("remove", intent_name)?;
    sync_directory(disk)
}

fn list_current_files(disk: &dyn Disk) -> Result<Vec<String>> {
    let mut names = disk
        .list_files()
        .with_context("list", "the store directory")?;
    names.retain(|name| !name.starts_with(RETIRED_DIRECTORY_PREFIX) && name != VERSION_MARKER_NAME);
    Ok(names)
}
