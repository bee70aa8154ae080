//! The client API's port on any role: a connection limit, timeouts, HTTP/2 settings and TLS.

mod tls;

use std::{convert::Infallible, io, net::SocketAddr, sync::Arc, time::Duration};

use axum::{http::Request, response::Response};
pub use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto,
};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    task::JoinSet,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

pub use tls::{TlsConfig, TlsError};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_STREAMS_PER_CONNECTION: u32 = 4096;
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
const MAX_FRAME_BYTES: u32 = 256 << 10;

/// Accepts HTTP/1 and HTTP/2 connections.
#[derive(Clone)]
pub struct Acceptor {
    max_connections: u32,
    tls: Option<TlsAcceptor>,
}

impl Acceptor {
    /// Reads the TLS files, if any. Connections above `max_connections` wait in the listen queue.
    pub fn new(max_connections: u32, tls: Option<&TlsConfig>) -> Result<Self, TlsError> {
        Ok(Self {
            max_connections,
            tls: tls.map(TlsConfig::load).transpose()?,
        })
    }

    /// Passes each request on `listener`, with its peer's address, to `handle_request`, until the
    /// future is dropped. Needs a Tokio runtime.
    pub async fn serve_connections<H, F>(&self, listener: TcpListener, handle_request: H)
    where
        H: Fn(Request<Incoming>, SocketAddr) -> F + Clone + Send + 'static,
        F: Future<Output = Result<Response, Infallible>> + Send + 'static,
    {
        let permits = Arc::new(Semaphore::new(self.max_connections as usize));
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
            let (tls, handle_request) = (self.tls.clone(), handle_request.clone());
            connections.spawn(async move {
                let open_connections = metrics::gauge!("rubicon_api_connections");
                open_connections.increment(1);
                let handle_request = move |request| handle_request(request, peer);
                if let Err(error) = serve_connection(stream, tls, handle_request).await {
                    tracing::debug!(%peer, %error, "API connection failed");
                }
                open_connections.decrement(1);
                drop(permit);
            });
        }
    }
}

async fn serve_connection<F>(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    handle_request: impl Fn(Request<Incoming>) -> F,
) -> io::Result<()>
where
    F: Future<Output = Result<Response, Infallible>> + Send + 'static,
{
    stream.set_nodelay(true)?;
    // hyper has no timeout for an HTTP/1 body, so a peer that lost power while sending one would hold
    // its connection forever. Some sandboxed kernels lack the option.
    let keepalive = TcpKeepalive::new()
        .with_time(KEEP_ALIVE_INTERVAL)
        .with_interval(KEEP_ALIVE_INTERVAL);
    let _ = SockRef::from(&stream).set_tcp_keepalive(&keepalive);
    match tls {
        Some(acceptor) => {
            let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
            serve_requests(stream, handle_request).await
        }
        None => {
            timeout(HANDSHAKE_TIMEOUT, stream.readable()).await??;
            serve_requests(stream, handle_request).await
        }
    }
}

async fn serve_requests<F>(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    handle_request: impl Fn(Request<Incoming>) -> F,
) -> io::Result<()>
where
    F: Future<Output = Result<Response, Infallible>> + Send + 'static,
{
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
    let connection = builder.serve_connection(TokioIo::new(stream), service_fn(handle_request));
    connection.await.map_err(io::Error::other)
}
