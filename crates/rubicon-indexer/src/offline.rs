//! Reads an index from another process, so that a recovery knows the blocks that only it holds.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::symlink,
    path::Path,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use rubicon_master::{FinalityVerifier, ForkEvidence};
use rubicon_types::{Genesis, Header, ShardSet};
use tempfile::TempDir;
use tokio::time::Instant;

use crate::{
    IndexerError, database::Database, error::Result, fork::EVIDENCE_FILE,
    master_blocks::IndexedMasterBlock, tip::Tip,
};

/// In the data directory. It has one subdirectory per generation.
pub(crate) const INDEX_DIRECTORY: &str = "index";
/// In the data directory. A running indexer holds its lock.
pub(crate) const LOCK_FILE: &str = "index.lock";
/// In the data directory. A running indexer deletes it once its tip is durable.
pub(crate) const CHECKPOINT_REQUEST_FILE: &str = "checkpoint_request";
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A running indexer can replace files while they are linked.
const MAX_ATTEMPT_COUNT: usize = 3;

/// The last checkpoint of an index. Nothing that it returns is verified.
pub struct IndexSnapshot {
    database: Arc<Database>,
    /// Opening a tree deletes its unreferenced files, so the database is a copy.
    _directory: TempDir,
}

impl IndexSnapshot {
    /// Opens the index in `data_directory`, if there is one, and adds its epoch starts to
    /// `verifier`. A running indexer writes a checkpoint first.
    pub async fn open(
        data_directory: &Path,
        genesis: &Genesis,
        verifier: &FinalityVerifier,
    ) -> Result<Option<Self>, IndexerError> {
        let directory = std::path::absolute(data_directory.join(INDEX_DIRECTORY))?;
        if !directory.try_exists()? {
            return Ok(None);
        }
        request_checkpoint(data_directory).await?;
        let open = || Self::open_newest_generation(&directory, genesis, verifier);
        let snapshot = (1..MAX_ATTEMPT_COUNT).find_map(|_| open().ok());
        snapshot.map_or_else(open, Ok)
    }

    /// Whether `data_directory` has a database of release 0.3.0, which [`Self::open`] does not read.
    pub fn has_unmigrated_history(data_directory: &Path) -> bool {
        data_directory
            .join(crate::legacy::HISTORY_DIRECTORY)
            .is_dir()
    }

    /// The evidence of a fork in `data_directory`, if there is any. Adds its epoch starts to `verifier`.
    pub fn read_fork_evidence(
        data_directory: &Path,
        verifier: &FinalityVerifier,
    ) -> io::Result<Option<ForkEvidence>> {
        let bytes = match fs::read(data_directory.join(EVIDENCE_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        (ForkEvidence::decode_with_starts(&bytes, verifier).map(Some))
            .map_err(|error| io::Error::other(format!("{EVIDENCE_FILE}: {error}")))
    }

    fn open_newest_generation(
        index_directory: &Path,
        genesis: &Genesis,
        verifier: &FinalityVerifier,
    ) -> Result<Option<Self>> {
        let Some(generation) = list_generations(index_directory)?.pop() else {
            return Ok(None);
        };
        let copy = TempDir::new()?;
        copy_database(&index_directory.join(generation.to_string()), copy.path())?;
        let empty_tip = Tip::new(genesis, ShardSet::default(), u64::MAX);
        Ok(Some(Self {
            database: Arc::new(Database::open(copy.path(), empty_tip, verifier.clone())?),
            _directory: copy,
        }))
    }

    /// The highest stored master block below `end_height`. Of the idle ones, only the tip is stored.
    pub async fn find_master_block(
        &self,
        end_height: u64,
    ) -> Result<Option<IndexedMasterBlock>, IndexerError> {
        (self.database)
            .run_job(move |reader| reader.find_master_block(end_height))
            .await
    }

    /// The encoding and outcome of each payment of the stored block with `header`, in input order.
    pub async fn read_payments(&self, header: &Header) -> Result<Vec<(Bytes, u8)>, IndexerError> {
        let header = header.clone();
        let job = (self.database).run_job(move |reader| reader.read_block_payments(&header));
        Ok((job.await?.into_iter())
            .map(|row| (row.bytes.into_owned().into(), row.outcome.into()))
            .collect())
    }
}

/// The generations in `index_directory`, ascending.
pub(crate) fn list_generations(index_directory: &Path) -> io::Result<Vec<u64>> {
    let mut generations = Vec::new();
    for entry in fs::read_dir(index_directory)? {
        generations.extend(entry?.file_name().to_string_lossy().parse::<u64>());
    }
    generations.sort_unstable();
    Ok(generations)
}

fn is_indexer_running(data_directory: &Path) -> io::Result<bool> {
    let file = match File::open(data_directory.join(LOCK_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        result => result?,
    };
    match file.try_lock_shared() {
        Ok(()) => file.unlock().map(|()| false),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Returns once the indexer has made its tip durable, or is not running.
async fn request_checkpoint(data_directory: &Path) -> io::Result<()> {
    if !is_indexer_running(data_directory)? {
        return Ok(());
    }
    let path = data_directory.join(CHECKPOINT_REQUEST_FILE);
    File::create(&path)?;
    let deadline = Instant::now() + CHECKPOINT_TIMEOUT;
    while path.try_exists()? && is_indexer_running(data_directory)? {
        if Instant::now() >= deadline {
            return Err(io::Error::other(format!(
                "the running indexer wrote no checkpoint within {CHECKPOINT_TIMEOUT:?}; stop it with SIGTERM"
            )));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Links the tables, which are large and immutable, and copies the other files.
fn copy_database(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    let mut entries = fs::read_dir(source)?.collect::<io::Result<Vec<_>>>()?;
    // The reverse of the order in which a checkpoint writes them.
    entries.sort_by_key(|entry| !matches!(entry.file_name().to_str(), Some("index" | "current")));
    for entry in entries {
        let (path, target) = (entry.path(), destination.join(entry.file_name()));
        if path.is_dir() {
            copy_database(&path, &target)?;
        } else if source.ends_with("tables") {
            symlink(path, target)?;
        } else {
            fs::copy(path, target)?;
        }
    }
    Ok(())
}
