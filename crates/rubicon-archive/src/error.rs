//! The failures of an archive operation.

use std::fmt::Display;

/// The result of an archive operation.
pub type Result<T, E = ArchiveError> = std::result::Result<T, E>;

/// An archive operation has failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    /// The storage did not complete a request. A retry may succeed.
    #[error("the archive is unavailable: {0}")]
    Unavailable(String),
    /// Data is damaged, has an unknown format version, or does not verify.
    #[error("{name} is invalid: {reason}")]
    Invalid {
        /// The object, block or file.
        name: String,
        /// The failed check.
        reason: String,
    },
    /// Two final blocks conflict.
    #[error("the chain conflicts with the archive: {0}")]
    Conflict(String),
}

/// Reports a damaged object, and treats it as missing.
pub(crate) fn ignore_invalid<T>(result: Result<Option<T>>) -> Result<Option<T>> {
    if let Err(error @ ArchiveError::Invalid { .. }) = &result {
        error.report_failure();
        return Ok(None);
    }
    result
}

impl ArchiveError {
    pub(crate) fn report_failure(&self) {
        metrics::counter!("rubicon_archive_failures_total").increment(1);
        tracing::warn!(error = %self, "an archive operation failed");
    }

    pub(crate) fn new_invalid(name: impl Display, reason: impl Display) -> Self {
        Self::Invalid {
            name: name.to_string(),
            reason: reason.to_string(),
        }
    }
}

impl From<object_store::Error> for ArchiveError {
    fn from(error: object_store::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}
