//! The collator's API port.

use std::net::SocketAddr;

use rubicon_client::proto::{
    MAX_REQUEST_BYTES,
    rubicon_server::{Rubicon, RubiconServer},
};
use rubicon_listener::{Acceptor, Incoming, TlsConfig, TlsError};
use tokio::net::TcpListener;
use tonic::{codegen::http::Request, service::Routes};
use tower::ServiceExt;

const MAX_CONNECTIONS: u32 = 2048;

/// Serves `service` on `listener` until the future is dropped. Needs a Tokio runtime.
pub async fn serve_api(
    listener: TcpListener,
    service: impl Rubicon,
    tls: Option<TlsConfig>,
) -> Result<(), TlsError> {
    let service = RubiconServer::new(service).max_decoding_message_size(MAX_REQUEST_BYTES);
    let router = Routes::new(service).prepare().into_axum_router();
    let handle_request = move |mut request: Request<Incoming>, peer: SocketAddr| {
        request.extensions_mut().insert(peer);
        router.clone().oneshot(request)
    };
    Acceptor::new(MAX_CONNECTIONS, tls.as_ref())?
        .serve_connections(listener, handle_request)
        .await;
    Ok(())
}
