//! Accepts connections, and passes each request to the gRPC or the HTTP service.

use std::{convert::Infallible, io, net::IpAddr, sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    http::{Request, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use hyper::{body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    task::JoinSet,
    time::timeout,
};
use tower::ServiceExt;

use crate::{Gateway, grpc, http::ApiError};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_STREAMS_PER_CONNECTION: u32 = 4096;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
const MAX_FRAME_BYTES: u32 = 256 << 10;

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
    let permits = Arc::new(Semaphore::new(gateway.0.config.max_connections as usize));
    let mut connections = JoinSet::new();
    while let Ok(permit) = permits.clone().acquire_owned().await {
        while connections.try_join_next().is_some() {}
        let (stream, peer) = match listener.accept().await {
            Ok(connection) => connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let services = services.clone();
        connections.spawn(async move {
            let open_connections = metrics::gauge!("rubicon_gateway_connections");
            open_connections.increment(1);
            if let Err(error) = serve_connection(services, stream, peer.ip()).await {
                tracing::debug!(%peer, %error, "API connection failed");
            }
            open_connections.decrement(1);
            drop(permit);
        });
    }
}

async fn serve_connection(
    services: Arc<Services>,
    stream: TcpStream,
    peer: IpAddr,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    match services.gateway.0.tls.clone() {
        Some(acceptor) => {
            let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
            serve_requests(services, stream, peer).await
        }
        None => {
            timeout(HANDSHAKE_TIMEOUT, stream.readable()).await??;
            serve_requests(services, stream, peer).await
        }
    }
}

async fn serve_requests(
    services: Arc<Services>,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    peer: IpAddr,
) -> io::Result<()> {
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new());
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES);
    let service = service_fn(move |request| dispatch_request(services.clone(), request, peer));
    let connection = builder.serve_connection(TokioIo::new(stream), service);
    connection.await.map_err(io::Error::other)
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
