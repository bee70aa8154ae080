//! The indexer's errors.

use rubicon_client::ClientError;
use rubicon_types::DecodeError;
use tonic::Status;

/// Why the indexer cannot start, continue or answer.
#[derive(Debug, thiserror::Error)]
pub enum IndexerError {
    /// The database failed.
    #[error("history database: {0}")]
    Database(#[from] fjall::Error),
    /// A stored row is missing or malformed.
    #[error("the history database is damaged; delete it to rebuild it: {0}")]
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

pub(crate) type Result<T, E = IndexerError> = std::result::Result<T, E>;

impl From<IndexerError> for Status {
    fn from(error: IndexerError) -> Self {
        match error {
            IndexerError::Client(error) => error.into(),
            other => Self::internal(other.to_string()),
        }
    }
}
