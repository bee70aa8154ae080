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
    /// Present, with `OUT_OF_RANGE`, if a recovery has dropped the block of a statement cursor.
    pub resume_point: Option<Box<ResumePoint>>,
}

const RESUME_CURSOR_KEY: &str = "rubicon-resume-cursor";
const RESUME_HEIGHT_KEY: &str = "rubicon-resume-height";

/// Where the reader of a statement continues after a recovery has dropped entries that it has read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResumePoint {
    /// The cursor to resume from. It is empty for the statement's start.
    pub cursor: Vec<u8>,
    /// The reader first discards every entry whose `height` is above this one.
    pub height: u64,
}

impl ResumePoint {
    fn from_status(status: &Status) -> Option<Box<Self>> {
        let get_text = |key| status.metadata().get(key)?.to_str().ok();
        Some(Box::new(Self {
            cursor: hex::decode(get_text(RESUME_CURSOR_KEY)?).ok()?,
            height: get_text(RESUME_HEIGHT_KEY)?.parse().ok()?,
        }))
    }

    fn attach_to(&self, status: &mut Status) {
        let cursor = hex::encode(&self.cursor)
            .parse()
            .expect("hexadecimal is ASCII");
        status.metadata_mut().insert(RESUME_CURSOR_KEY, cursor);
        status
            .metadata_mut()
            .insert(RESUME_HEIGHT_KEY, self.height.into());
    }
}

impl From<ResumePoint> for ClientError {
    fn from(point: ResumePoint) -> Self {
        Self {
            code: Code::OutOfRange,
            message: format!(
                "a recovery has replaced the history at this cursor; discard the entries above \
                 height {}, and resume from cursor \"{}\"",
                point.height,
                hex::encode(&point.cursor)
            ),
            resume_point: Some(Box::new(point)),
        }
    }
}

impl ClientError {
    /// Creates an error.
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self {
            code,
            resume_point: None,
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
            None => Self {
                resume_point: ResumePoint::from_status(&status),
                ..Self::new(status.code(), status.message())
            },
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
        let mut status = Self::new(error.code, error.message);
        if let Some(point) = error.resume_point {
            point.attach_to(&mut status);
        }
        status
    }
}
