//! Errors of the HTTP API.

use axum::{
    Json,
    extract::rejection::{PathRejection, QueryRejection},
    http::{
        HeaderValue, StatusCode,
        header::{RETRY_AFTER, WWW_AUTHENTICATE},
    },
    response::{IntoResponse, Response},
};
use rubicon_client::{ClientError, Code};
use serde::Serialize;
use utoipa::ToSchema;

const RETRY_AFTER_MS: u32 = 1000;

/// A request that produced no answer. It decides nothing about any payment.
#[derive(Debug, Serialize, ToSchema)]
pub(crate) struct ApiError {
    #[serde(skip)]
    status: StatusCode,
    /// `invalid_request`, `unauthenticated`, `forbidden`, `not_found`, `pruned`, `history_dropped`, `limit_reached`, `not_served` or `unavailable`.
    error: &'static str,
    /// The cause.
    message: String,
    /// Present if repeating the request can help: the delay before doing so.
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_ms: Option<u32>,
    /// With `history_dropped`: discard the statement entries whose `height` is above this one.
    #[serde(skip_serializing_if = "Option::is_none")]
    resume_height: Option<u64>,
    /// With `history_dropped`: the cursor to resume from afterwards.
    #[serde(skip_serializing_if = "Option::is_none")]
    resume_cursor: Option<String>,
}

impl ApiError {
    pub fn from_invalid_request(message: impl Into<String>) -> Self {
        ClientError::new(Code::InvalidArgument, message).into()
    }
}

impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        let (status, name) = match error.code {
            _ if error.resume_point.is_some() => (StatusCode::GONE, "history_dropped"),
            Code::InvalidArgument => (StatusCode::BAD_REQUEST, "invalid_request"),
            Code::Unauthenticated => (StatusCode::UNAUTHORIZED, "unauthenticated"),
            Code::PermissionDenied => (StatusCode::FORBIDDEN, "forbidden"),
            Code::NotFound => (StatusCode::NOT_FOUND, "not_found"),
            Code::OutOfRange => (StatusCode::GONE, "pruned"),
            Code::ResourceExhausted => (StatusCode::TOO_MANY_REQUESTS, "limit_reached"),
            Code::Unimplemented => (StatusCode::NOT_IMPLEMENTED, "not_served"),
            _ => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
        };
        Self {
            status,
            error: name,
            retry_after_ms: error.is_retryable().then_some(RETRY_AFTER_MS),
            resume_height: error.resume_point.as_ref().map(|point| point.height),
            resume_cursor: error.resume_point.map(|point| hex::encode(point.cursor)),
            message: error.message,
        }
    }
}

impl From<tonic::Status> for ApiError {
    fn from(status: tonic::Status) -> Self {
        ClientError::from(status).into()
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self::from_invalid_request(rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::from_invalid_request(rejection.body_text())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        create_response(self.status, self.retry_after_ms, &self)
    }
}

/// Creates a JSON response, with a `Retry-After` header if `retry_after_ms` is set.
pub(super) fn create_response(
    status: StatusCode,
    retry_after_ms: Option<u32>,
    body: &impl Serialize,
) -> Response {
    let mut response = (status, Json(body)).into_response();
    if status == StatusCode::UNAUTHORIZED {
        (response.headers_mut()).insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    if let Some(delay_ms) = retry_after_ms {
        let seconds = HeaderValue::from(delay_ms.div_ceil(1000));
        response.headers_mut().insert(RETRY_AFTER, seconds);
    }
    response
}
