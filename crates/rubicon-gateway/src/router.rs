//! Passes each request to the gRPC or the HTTP service.

use axum::{Router, extract::Request, response::IntoResponse};
use rubicon_listener::is_grpc_request;
use tower::ServiceExt;

use crate::{Gateway, grpc, http};

pub(crate) fn create_router(gateway: Gateway) -> Router {
    let grpc_router = grpc::create_router(gateway.clone());
    let http_router = http::create_router(gateway.clone());
    Router::new().fallback(move |request: Request| async move {
        let is_grpc = is_grpc_request(request.headers());
        let protocol = if is_grpc { "grpc" } else { "http" };
        metrics::counter!("rubicon_gateway_requests_total", "protocol" => protocol).increment(1);
        match (gateway.0.limits.admit_request(), is_grpc) {
            (Ok(_permit), true) => grpc_router.oneshot(request).await,
            (Ok(_permit), false) => http_router.oneshot(request).await,
            (Err(refusal), true) => Ok(refusal.into_http()),
            (Err(refusal), false) => Ok(http::ApiError::from(refusal).into_response()),
        }
    })
}
