//! Turns a proxy's HTTP error page into a gRPC status that names it.

use tonic::{
    Code, Status,
    body::Body,
    codegen::http::{Response, StatusCode},
};

/// Without this, tonic reads the page as a message, and reports an invalid compression flag.
pub(crate) fn convert_http_error(response: Response<Body>) -> Response<Body> {
    let status = response.status();
    if status == StatusCode::OK || response.headers().contains_key(Status::GRPC_STATUS) {
        return response;
    }
    let code = match status.as_u16() {
        401 => Code::Unauthenticated,
        403 => Code::PermissionDenied,
        408 => Code::DeadlineExceeded,
        429 => Code::ResourceExhausted,
        413 | 414 | 431 => Code::InvalidArgument,
        300..500 => Code::Unimplemented,
        _ => Code::Unavailable,
    };
    let message = format!("a proxy or another server answered HTTP {status} instead of gRPC");
    Status::new(code, message).into_http()
}
