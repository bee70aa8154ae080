//! File writes that survive a power loss.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::{self, Path},
};

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    let path = path::absolute(path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}

/// Replaces `path`, and creates its missing ancestors. After a power loss the file has its old or
/// its new contents, and the new ones if this function has returned.
pub fn write_atomically(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    create_ancestors(&path::absolute(path)?)?;
    let temporary_path = path.with_added_extension("partial");
    let mut writer = BufWriter::with_capacity(1 << 20, File::create(&temporary_path)?);
    write(&mut writer)?;
    writer.into_inner()?.sync_data()?;
    fs::rename(temporary_path, path)?;
    sync_parent_directory(path)
}

fn create_ancestors(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|parent| !parent.is_dir()) else {
        return Ok(());
    };
    create_ancestors(parent)?;
    fs::create_dir_all(parent)?;
    sync_parent_directory(parent)
}
