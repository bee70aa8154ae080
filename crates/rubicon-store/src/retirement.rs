//! Moving a closed store out of use without deleting it.

use crate::{Disk, Result, error::IoContext};

/// The beginning of the name of each subdirectory that [`retire_files`] creates.
pub const RETIRED_DIRECTORY_PREFIX: &str = "retired-";

/// Moves every file of `disk` to the subdirectory `retired-TIME_MS`.
pub fn retire_files(disk: &dyn Disk, time_ms: u64) -> Result<()> {
    let directory = format!("{RETIRED_DIRECTORY_PREFIX}{time_ms}");
    let mut names = disk
        .list_files()
        .with_context("list", "the store directory")?;
    names.retain(|name| !name.starts_with(RETIRED_DIRECTORY_PREFIX));
    if names.is_empty() {
        return Ok(());
    }
    disk.create_subdirectory(&directory)
        .with_context("create", &directory)?;
    for name in names {
        (disk.rename_file(&name, &format!("{directory}/{name}"))).with_context("move", &name)?;
    }
    disk.sync_directory()
        .with_context("sync", "the store directory")
}
