//! The indexer's errors.

use std::io;

use rubicon_api::{ClientError, Code};
use rubicon_types::Hash;
use rustix::io::Errno;
use tonic::Status;

/// Why the indexer cannot start, continue or answer.
#[derive(Debug, thiserror::Error)]
pub enum IndexerError {
    /// The disk refused an operation.
    #[error("cannot use data_directory")]
    Io(#[from] io::Error),
    /// Another process has the database open.
    #[error("data_directory is locked; stop the other indexer that uses it")]
    Locked,
    /// A stored file or row is missing or malformed.
    #[error("the index is damaged ({0}), and is being rebuilt from the archive")]
    Damaged(String),
    /// The same, within one partition.
    #[error(
        "the index's partition after master height {start_height} is damaged ({reason}), and is being rebuilt from the archive"
    )]
    DamagedPartition {
        /// The master height before the partition.
        start_height: u64,
        /// What is missing or malformed.
        reason: String,
    },
    /// A read needs the partition after this master height.
    #[error("the index's partition after master height {0} is being rebuilt from the archive")]
    RebuildingPartition(u64),
    /// One partition and all later ones must be rebuilt.
    #[error("the index is being rebuilt after master height {start_height}: {reason}")]
    InvalidPartitions {
        /// The master height before the first of them.
        start_height: u64,
        /// Why they are invalid.
        reason: String,
    },
    /// The directory belongs to another chain.
    #[error("data_directory has chain id {found}; expected {expected}")]
    WrongChain {
        /// The stored chain id.
        found: Hash,
        /// The chain id of the genesis.
        expected: Hash,
    },
    /// The database of version 0.3.0 cannot be read.
    #[error(
        "cannot migrate the database in `history` ({0}). Replace that directory with a copy from \
         another indexer, or move it away to continue without the blocks that only it holds"
    )]
    Migration(String),
    /// A final block does not follow from its parent and its inbound queue.
    #[error("cannot index a final block: {0}")]
    InvalidBlock(String),
    /// The chain lacks an epoch start that this process has verified. The caller must start it again.
    #[error("another recovery has replaced a known epoch")]
    EpochReplaced,
    /// A request is invalid or has no answer here.
    #[error(transparent)]
    Request(#[from] ClientError),
    /// A background task was cancelled or panicked.
    #[error(transparent)]
    Task(#[from] tokio::task::JoinError),
}

pub(crate) type Result<T, E = IndexerError> = std::result::Result<T, E>;

impl IndexerError {
    pub(crate) fn new_request(code: Code, message: impl ToString) -> Self {
        ClientError::new(code, message.to_string()).into()
    }

    pub(crate) fn new_invalid_block(reason: impl ToString) -> Self {
        Self::InvalidBlock(reason.to_string())
    }

    /// Attributes any damage to the partition after `start_height`.
    pub(crate) fn locate_damage(self, start_height: u64) -> Self {
        match self {
            Self::Damaged(reason) => Self::DamagedPartition {
                start_height,
                reason,
            },
            other => other,
        }
    }

    /// Whether a read has failed because a partition is being rebuilt, or will be.
    pub(crate) fn is_rebuilding(&self) -> bool {
        matches!(
            self,
            Self::RebuildingPartition(_) | Self::DamagedPartition { .. }
        )
    }

    /// A full disk or a lack of file descriptors is no reason to delete the database. A truncated
    /// file causes `InvalidInput`, from a seek to its trailer.
    pub(crate) fn from_read_error(error: io::Error) -> Self {
        use io::ErrorKind::{InvalidInput, NotFound};
        let is_damage = error.raw_os_error().is_none()
            || matches!(error.kind(), NotFound | InvalidInput)
            || is_media_error(&error);
        match is_damage {
            true => Self::Damaged(error.to_string()),
            false => Self::Io(error),
        }
    }

    /// A failed write leaves the last checkpoint intact, and a rebuild could not write either.
    pub(crate) fn from_flush_error(error: lsm_tree::Error) -> Self {
        match error {
            lsm_tree::Error::Io(error) if is_media_error(&error) => Self::Io(error),
            other => other.into(),
        }
    }
}

/// Whether `error` reports a bad sector, or a checksum mismatch in the file system.
fn is_media_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG))
}

impl From<lsm_tree::Error> for IndexerError {
    fn from(error: lsm_tree::Error) -> Self {
        match error {
            lsm_tree::Error::Io(error) => Self::from_read_error(error),
            other => Self::Damaged(other.to_string()),
        }
    }
}

impl From<IndexerError> for Status {
    fn from(error: IndexerError) -> Self {
        match error {
            IndexerError::Request(error) => error.into(),
            IndexerError::Io(ref cause) => Self::unavailable(format!("{error}: {cause}")),
            other => Self::unavailable(other.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::error::Error;

    use super::*;

    /// The process restarts itself, instead of exiting, only if it finds that cause.
    #[test]
    fn full_disk_is_the_source_of_a_flush_error() {
        let error = IndexerError::from_flush_error(lsm_tree::Error::Io(Errno::NOSPC.into()));
        let cause = error.source().and_then(|cause| cause.downcast_ref());
        assert_eq!(cause.map(io::Error::kind), Some(io::ErrorKind::StorageFull));
    }
}
