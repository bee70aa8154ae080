//! The peer port of a process, and the API port of a collator, gateway or indexer.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{FutureExt, future::BoxFuture};
use rubicon_api::proto::{
    ChainInfo, MAX_REQUEST_BYTES,
    rubicon_server::{Rubicon, RubiconServer},
};
use rubicon_listener::{Acceptor, Peers, PortConfig, TlsConfig, bind_listener};
use rubicon_network::{Identity, Network};
use rubicon_runtime::Runtime;
use rubicon_types::Topology;
use tokio::{net::TcpListener, sync::watch};
use tonic::service::Routes;

use crate::{MembersFile, NodeSetup, save_changes};

impl NodeSetup {
    /// The `members.json` of this process's deployment directory.
    pub fn create_members_file(&self) -> MembersFile {
        MembersFile::new(&self.config.topology_file, &self.genesis)
    }

    /// Opens the peer port, and saves each later membership of the network.
    pub fn bind_network(&self, runtime: &Runtime) -> Result<Network> {
        let identity = Identity {
            chain_id: self.genesis.compute_chain_id(),
            local_id: self.node_id,
            secret_key: self.key.clone(),
        };
        let peer_address = self.peer_listen_address;
        let network = Network::bind(runtime, identity, &self.topology, peer_address)
            .with_context(|| format!("peer_listen_address: cannot listen on {peer_address}"))?;
        let file = self.create_members_file();
        let save = move |topology: &Arc<Topology>| {
            (topology.get_membership()).map_or(Ok(()), |members| file.write_membership(members))
        };
        let task = save_changes(runtime.clone(), network.watch_topology(), save);
        runtime.spawn("members_file", task);
        Ok(network)
    }

    /// The description of the deployment that the API port serves.
    pub fn describe_chain(&self) -> ChainInfo {
        ChainInfo {
            test_accounts_json: self.read_test_accounts_json(),
            ..rubicon_admission::describe_chain(&self.genesis, &self.topology)
        }
    }

    /// Binds the API port.
    pub fn bind_api_listener(&self) -> Result<TcpListener> {
        let address = (self.api_listen_address)
            .context("api_listen_address: the topology has no api_url for this process")?;
        bind_listener(address)
            .with_context(|| format!("api_listen_address: cannot listen on {address}"))
    }

    /// The TLS files and the known peers of the API port.
    pub fn create_port_config(&self) -> PortConfig {
        PortConfig {
            tls: self.config.api_tls.clone().map(|files| TlsConfig {
                certificate_file: files.certificate_file,
                key_file: files.key_file,
            }),
            peers: self.entry().api_url.clone().map(|api_url| Peers {
                chain_id: self.genesis.compute_chain_id(),
                api_url,
                topology: self.topology.clone(),
            }),
            ..PortConfig::default()
        }
    }

    /// Opens the API port. The returned future serves `service` on it, and never completes.
    pub fn open_grpc_port(
        &self,
        service: impl Rubicon,
        topologies: watch::Receiver<Arc<Topology>>,
    ) -> Result<(Acceptor, BoxFuture<'static, Result<()>>)> {
        let service = RubiconServer::new(service).max_decoding_message_size(MAX_REQUEST_BYTES);
        let router = Routes::new(service).prepare().into_axum_router();
        let listener = self.bind_api_listener()?;
        let acceptor = Acceptor::new(self.create_port_config())?;
        let server = acceptor.clone();
        let task = async move {
            tokio::select! {
                () = server.serve_connections(listener, router) => {}
                never = server.follow_topology(topologies) => match never {},
            }
        };
        Ok((acceptor, task.map(Ok).boxed()))
    }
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
