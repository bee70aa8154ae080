//! The error of an API call.

use rubicon_types::DecodeError;
use tonic::{Code, Status};

/// A call did not produce an answer. It says nothing about whether a payment was executed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct ClientError {
    /// The gRPC status code; `proto/rubicon.proto` lists their meanings.
    pub code: Code,
    /// The cause.
    pub message: String,
}

impl ClientError {
    /// Creates an error.
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self {
            code,
            message: message.into(),
        }
    }

    /// Whether the same call may succeed later or on another server.
    pub fn is_retryable(&self) -> bool {
        !matches!(
            self.code,
            Code::InvalidArgument
                | Code::AlreadyExists
                | Code::NotFound
                | Code::OutOfRange
                | Code::Unimplemented
                | Code::PermissionDenied
                | Code::Unauthenticated
                | Code::DataLoss
        )
    }

    /// The error for a response that is malformed or does not verify.
    pub fn from_response(reason: impl std::fmt::Display) -> Self {
        Self::new(Code::DataLoss, format!("invalid response: {reason}"))
    }
}

impl From<Status> for ClientError {
    fn from(status: Status) -> Self {
        // A status with a source was made by the local transport, and its root cause says the most.
        let causes =
            std::iter::successors(std::error::Error::source(&status), |error| error.source());
        match causes.last() {
            Some(cause) => Self::new(Code::Unavailable, format!("connection failed: {cause}")),
            None => Self::new(status.code(), status.message()),
        }
    }
}

impl From<DecodeError> for ClientError {
    fn from(error: DecodeError) -> Self {
        Self::new(Code::InvalidArgument, error.0)
    }
}

impl From<ClientError> for Status {
    fn from(error: ClientError) -> Self {
        Self::new(error.code, error.message)
    }
}
