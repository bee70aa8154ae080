//! The API port of a collator, gateway or indexer.

use anyhow::{Context, Result};
use futures::{FutureExt, future::BoxFuture};
use rubicon_api::proto::{
    MAX_REQUEST_BYTES,
    rubicon_server::{Rubicon, RubiconServer},
};
use rubicon_deploy::NodeSetup;
use rubicon_listener::{Acceptor, Peers, PortConfig, TlsConfig, bind_listener};
use tokio::net::TcpListener;
use tonic::service::Routes;

pub(crate) fn bind_api_listener(setup: &NodeSetup) -> Result<TcpListener> {
    let address = (setup.api_listen_address)
        .context("api_listen_address: the topology has no api_url for this process")?;
    bind_listener(address)
        .with_context(|| format!("api_listen_address: cannot listen on {address}"))
}

pub(crate) fn create_port_config(setup: &NodeSetup) -> PortConfig {
    PortConfig {
        tls: setup.config.api_tls.clone().map(|files| TlsConfig {
            certificate_file: files.certificate_file,
            key_file: files.key_file,
        }),
        peers: setup.entry().api_url.clone().map(|api_url| Peers {
            chain_id: setup.genesis.compute_chain_id(),
            api_url,
            topology: setup.topology.clone(),
        }),
        ..PortConfig::default()
    }
}

/// Opens the API port. The returned future serves `service` on it, and never completes.
pub(crate) fn open_grpc_port(
    setup: &NodeSetup,
    service: impl Rubicon,
) -> Result<(Acceptor, BoxFuture<'static, Result<()>>)> {
    let service = RubiconServer::new(service).max_decoding_message_size(MAX_REQUEST_BYTES);
    let router = Routes::new(service).prepare().into_axum_router();
    let listener = bind_api_listener(setup)?;
    let acceptor = Acceptor::new(create_port_config(setup))?;
    let server = acceptor.clone();
    let task = async move { server.serve_connections(listener, router).await };
    Ok((acceptor, task.map(Ok).boxed()))
}

/// Reads the certificate of `api` again, and logs the result.
pub(crate) fn reload_certificate(api: Option<&Acceptor>) {
    let Some(certificate) = api.and_then(Acceptor::certificate) else {
        return tracing::info!("SIGHUP ignored: this process has no api_tls");
    };
    match certificate.reload_files() {
        Ok(()) => tracing::info!(
            expires_at_s = certificate.expires_at_s(),
            "certificate reloaded"
        ),
        Err(error) => {
            tracing::error!(%error, "certificate not reloaded; the previous one stays in use")
        }
    }
}
