//! File operations whose errors name the path.

use std::{
    ffi::OsString,
    fs,
    io::{self, Write},
    path::Path,
};

use anyhow::{Context, Result};
pub use rubicon_node::files::*;
use serde::Serialize;

pub(crate) fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = toml::to_string(value)?;
    write_atomically(path, |writer| writer.write_all(text.as_bytes()))
}

/// Replaces the file at `path` atomically.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(value)?;
    write_atomically(path, |writer| writeln!(writer, "{text}"))
}

/// Calls [`rubicon_api::write_atomically`].
pub fn write_atomically(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> Result<()> {
    rubicon_api::write_atomically(path, write)
        .with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn create_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))
}

/// The names in the directory at `path`; none if it is missing.
pub fn list_directory(path: &Path) -> Result<Vec<OsString>> {
    let names = fs::read_dir(path)
        .and_then(|entries| entries.map(|entry| Ok(entry?.file_name())).collect());
    ignore_missing(names).with_context(|| format!("cannot list {}", path.display()))
}

/// Removes the directory at `path` with its contents, if it exists.
pub fn remove_directory(path: &Path) -> Result<()> {
    ignore_missing(fs::remove_dir_all(path))
        .with_context(|| format!("cannot remove {}", path.display()))
}

/// Copies a tree in name order, skipping what is missing or what its owner deletes meanwhile.
pub(crate) fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    let mut entries =
        ignore_missing(fs::read_dir(source).and_then(Iterator::collect::<io::Result<Vec<_>>>))?;
    entries.sort_by_key(fs::DirEntry::file_name);
    for entry in entries {
        let (source, destination) = (entry.path(), destination.join(entry.file_name()));
        match source.is_dir() {
            true => copy_directory(&source, &destination)?,
            false => ignore_missing(fs::copy(source, destination).map(drop))?,
        }
    }
    Ok(())
}

fn ignore_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}
