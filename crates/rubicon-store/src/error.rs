//! The store's error type.

use std::{io, sync::Arc};

use rubicon_types::Hash;

use crate::Location;

/// The result of a store operation.
pub type Result<T, E = StoreError> = std::result::Result<T, E>;

/// The reason that a store operation failed.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages describe the variants and their fields.
pub enum StoreError {
    #[error("cannot {operation} {file_name}: {cause}")]
    Io {
        operation: &'static str,
        file_name: String,
        cause: Arc<io::Error>,
    },
    #[error("directory {directory} is locked by another process")]
    Locked { directory: String },
    #[error("{file_name} belongs to chain {actual}, expected chain {expected}")]
    WrongChain {
        file_name: String,
        expected: Hash,
        actual: Hash,
    },
    #[error("{file_name} has an unsupported format version")]
    UnsupportedVersion { file_name: String },
    #[error(
        "it holds the data of release 0.6.0 or earlier; stop every process of the chain, and run `rubicon upgrade`"
    )]
    Unconverted,
    #[error("log segment {segment} has been pruned")]
    Pruned { segment: u64 },
    #[error("record at offset {} of log segment {} is damaged", location.offset, location.segment)]
    Damaged { location: Location },
    #[error("{file_name} does not exist")]
    FileNotFound { file_name: String },
    #[error("{file_name} is damaged")]
    FileDamaged { file_name: String },
    #[error("record of kind {kind} with {length_bytes} bytes has a reserved kind or is too large")]
    InvalidRecord { kind: u8, length_bytes: usize },
    #[error("{pending_bytes} bytes are waiting for the disk, over the limit of {limit_bytes}")]
    Overloaded {
        pending_bytes: u64,
        limit_bytes: u64,
    },
    #[error("store is read-only or closed")]
    NotWritable,
}

/// Adds the operation and the file name to an I/O error.
pub(crate) trait IoContext<T> {
    fn with_context(self, operation: &'static str, file_name: &str) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn with_context(self, operation: &'static str, file_name: &str) -> Result<T> {
        self.map_err(|cause| StoreError::Io {
            operation,
            file_name: file_name.to_owned(),
            cause: Arc::new(cause),
        })
    }
}

impl StoreError {
    /// Returns whether this is an I/O error for a file that does not exist.
    pub(crate) fn is_file_not_found(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }
}
