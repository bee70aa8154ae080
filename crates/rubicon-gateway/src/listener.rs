//! Passes each request to the gRPC or the HTTP service.

use std::{
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use axum::{
    Router,
    body::Body,
    http::{Request, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use rubicon_listener::Incoming;
use tokio::net::TcpListener;
use tower::ServiceExt;

use crate::{Gateway, grpc, http::ApiError};

struct Services {
    gateway: Gateway,
    grpc: Router,
    http: Router,
}

pub(crate) async fn serve_connections(gateway: &Gateway, listener: TcpListener, http: Router) {
    let services = Arc::new(Services {
        gateway: gateway.clone(),
        grpc: grpc::create_router(gateway.clone()),
        http,
    });
    let handle_request =
        move |request, peer: SocketAddr| dispatch_request(services.clone(), request, peer.ip());
    gateway
        .0
        .acceptor
        .serve_connections(listener, handle_request)
        .await;
}

async fn dispatch_request(
    services: Arc<Services>,
    request: Request<Incoming>,
    peer: IpAddr,
) -> Result<Response, Infallible> {
    let content_type = request.headers().get(CONTENT_TYPE);
    let is_grpc =
        content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"));
    let protocol = if is_grpc { "grpc" } else { "http" };
    metrics::counter!("rubicon_gateway_requests_total", "protocol" => protocol).increment(1);
    match (services.gateway.0.limits.admit_request(peer), is_grpc) {
        (Ok(_permit), true) => services.grpc.clone().oneshot(request).await,
        (Ok(_permit), false) => services.http.clone().oneshot(request).await,
        (Err(error), true) => Ok(tonic::Status::from(error).into_http::<Body>()),
        (Err(error), false) => Ok(ApiError::from(error).into_response()),
    }
}
