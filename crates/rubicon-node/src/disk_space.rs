//! The free space of a data directory's file system.

use std::path::Path;

/// A process does not start writing with less free space than this.
const MIN_FREE_BYTES: u64 = 32 << 20;

/// The size of a file system, and the part that this process may still use.
pub(crate) struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

/// Measures the file system of `directory`, or of its nearest ancestor that exists.
pub(crate) fn measure_disk_space(directory: &Path) -> Option<DiskSpace> {
    let directory = std::path::absolute(directory).ok()?;
    let statistics = (directory.ancestors()).find_map(|path| rustix::fs::statvfs(path).ok())?;
    Some(DiskSpace {
        free_bytes: statistics.f_bavail * statistics.f_frsize,
        total_bytes: statistics.f_blocks * statistics.f_frsize,
    })
}

/// Fails, with the reason, if the file system of `directory` is full.
pub(crate) fn check_disk_space(directory: &Path) -> Result<(), String> {
    match measure_disk_space(directory) {
        Some(space) if space.free_bytes < MIN_FREE_BYTES.min(space.total_bytes) => Err(format!(
            "the disk is full: {} has {} MiB free, and needs {} MiB",
            directory.display(),
            space.free_bytes >> 20,
            MIN_FREE_BYTES >> 20
        )),
        _ => Ok(()),
    }
}
