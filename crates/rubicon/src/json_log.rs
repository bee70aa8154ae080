//! An append-only JSON Lines file that survives a kill or a power loss at any moment.

use std::{
    fs::{File, TryLockError},
    io::{self, Read, Write},
    marker::PhantomData,
    path::Path,
};

use anyhow::{Context, Result, bail};
use serde::{Serialize, de::DeserializeOwned};

/// Another process has the file open.
#[derive(Debug, thiserror::Error)]
#[error("another process is making the same payments")]
pub struct LogLocked;

/// A file of entries of type `T`, locked while it is open.
pub struct JsonLog<T> {
    file: File,
    entry_type: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> JsonLog<T> {
    /// Opens or creates the file, and returns its entries once they are durable.
    pub fn open(path: &Path) -> Result<(Self, Vec<T>)> {
        let mut file = (File::options().read(true).append(true).create(true)).open(path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!(LogLocked),
            outcome => outcome?,
        }
        let mut contents = Vec::new();
        file.read_to_end(&mut contents)?;
        let lines = strip_torn_line(&contents);
        file.set_len(lines.len() as u64)?;
        // A complete line may still be unsynced if its writer was killed.
        file.sync_all()?;
        rubicon_api::sync_parent_directory(path)?;
        let log = Self {
            file,
            entry_type: PhantomData,
        };
        Ok((log, Self::parse_lines(lines)?))
    }

    /// Reads the entries without locking or changing the file. A missing file has none.
    pub fn read_entries(path: &Path) -> Result<Vec<T>> {
        match std::fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            contents => Self::parse_lines(strip_torn_line(&contents?)),
        }
    }

    /// Durably appends `entry`. So a power loss can damage only the last line.
    pub fn append(&mut self, entry: &T) -> io::Result<()> {
        let mut line = serde_json::to_vec(entry)?;
        line.push(b'\n');
        self.file.write_all(&line)?;
        self.file.sync_data()
    }

    fn parse_lines(lines: &[u8]) -> Result<Vec<T>> {
        (1..)
            .zip(lines.split_inclusive(|&byte| byte == b'\n'))
            .map(|(number, line)| {
                serde_json::from_slice(line).with_context(|| format!("line {number} is damaged"))
            })
            .collect()
    }
}

/// A last line without its end, or with the zeros of a lost page, was never synced, so nothing has
/// acted on it.
fn strip_torn_line(contents: &[u8]) -> &[u8] {
    match contents.split_inclusive(|&byte| byte == b'\n').next_back() {
        Some(line) if !line.ends_with(b"\n") || line.contains(&0) => {
            &contents[..contents.len() - line.len()]
        }
        _ => contents,
    }
}
