//! The indexer's errors.

use rubicon_client::ClientError;
use rubicon_types::DecodeError;
use tonic::{Code, Status};

const REBUILD_ADVICE: &str = "move the directory `history` out of data_directory and restart. The \
    indexer rebuilds it from what the collators still have; to keep older history, copy the directory \
    of a stopped indexer instead";

/// Why the indexer cannot start, continue or answer.
#[derive(Debug, thiserror::Error)]
pub enum IndexerError {
    /// The database failed.
    #[error(
        "the history database failed ({0}). If its disk is writable and has free space, it is damaged: {REBUILD_ADVICE}"
    )]
    Database(fjall::Error),
    /// Another process has the database open.
    #[error("the history database is locked; stop the other indexer that uses this data_directory")]
    Locked,
    /// A stored row is missing or malformed.
    #[error("the history database is damaged ({0}): {REBUILD_ADVICE}")]
    Damaged(#[from] DecodeError),
    /// The directory belongs to another chain or format version.
    #[error("the history database has {name} {found}; expected {expected}")]
    Incompatible {
        /// What differs.
        name: &'static str,
        /// The stored value.
        found: String,
        /// This process's value.
        expected: String,
    },
    /// A request is invalid or has no answer here.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// A background task was cancelled or panicked.
    #[error(transparent)]
    Task(#[from] tokio::task::JoinError),
}

impl IndexerError {
    /// Whether this is a request's error with `code`.
    pub(crate) fn has_code(&self, code: Code) -> bool {
        matches!(self, Self::Client(error) if error.code == code)
    }
}

pub(crate) type Result<T, E = IndexerError> = std::result::Result<T, E>;

impl From<fjall::Error> for IndexerError {
    fn from(error: fjall::Error) -> Self {
        match error {
            fjall::Error::Locked => Self::Locked,
            other => Self::Database(other),
        }
    }
}

impl From<IndexerError> for Status {
    fn from(error: IndexerError) -> Self {
        match error {
            IndexerError::Client(error) => error.into(),
            other => Self::internal(other.to_string()),
        }
    }
}
