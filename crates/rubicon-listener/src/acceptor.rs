//! One listening port: its limits, its accept loop and its drain.

use std::{
    collections::HashMap,
    convert::Infallible,
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{Router, extract::Request, response::Response};
use futures::{FutureExt, future::BoxFuture};
use rubicon_api::credential::verify_credential;
use rubicon_types::{Hash, NodeId, PublicKey, Role, Topology};
use rustix::{
    io::Errno,
    process::{Resource, getrlimit},
};
use tokio::{
    net::TcpListener,
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use crate::{
    Limit, TlsConfig, TlsError, TrustedProxies, caller::Connection, connection::ConnectionService,
    large_answer::LargeAnswer, shares::Capacity, tls::Certificate,
};

const LISTEN_BACKLOG: u32 = 16_384;
/// The open files that connections leave to the process, unless that is over a quarter of its limit.
const MIN_RESERVED_FILES: u64 = 1024;
/// The connections that are closed when the process has no file left for a new one.
const EXHAUSTION_EVICTION_COUNT: usize = 64;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a drain waits for results: over twice the time in which a payment normally settles.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
/// How long it then waits for handlers to answer with what they know.
const LAST_ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long it then lets connections write their last responses.
const FLUSH_DURATION: Duration = Duration::from_millis(100);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The settings of one port.
#[derive(Clone, Debug)]
pub struct PortConfig {
    /// The names of `max_connections` and `max_buffered_mib` in refusals and metrics.
    pub limit_names: [&'static str; 2],
    /// Open connections. It is lowered to leave a part of the limit on open files to the process.
    pub max_connections: u32,
    /// The memory of all requests, unanswered payments and unsent responses.
    pub max_buffered_mib: u32,
    /// Serves HTTPS instead of HTTP.
    pub tls: Option<TlsConfig>,
    /// The processes for which the port reserves capacity.
    pub peers: Option<Peers>,
    /// The proxies whose clients each get their own share of the limits.
    pub trusted_proxies: TrustedProxies,
    /// The paths whose handlers keep so little state that a request is charged a third of the usual,
    /// and do so little work that it can run in its connection's task.
    pub small_paths: &'static [&'static str],
}

impl Default for PortConfig {
    fn default() -> Self {
        Self {
            limit_names: ["max_connections", "max_buffered_mib"],
            max_connections: 2048,
            max_buffered_mib: 384,
            tls: None,
            peers: None,
            trusted_proxies: TrustedProxies::default(),
            small_paths: &[],
        }
    }
}

/// What a port needs to verify [credentials](rubicon_api::credential).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peers {
    /// The chain id.
    pub chain_id: Hash,
    /// The port's URL in `topology`.
    pub api_url: String,
    /// The processes and their keys, until [`Acceptor::set_topology`] replaces them.
    pub topology: Topology,
}

/// Starts to serve a request, whose caller is the [current](crate::Caller::current) one.
pub type Handler = Arc<dyn Fn(Request) -> BoxFuture<'static, Response> + Send + Sync>;

/// Passes `request` to `router`.
pub fn call_router(router: &Router, request: Request) -> BoxFuture<'static, Response> {
    let response = router.clone().oneshot(request);
    response.map(|Ok(response)| response).boxed()
}

/// What a port's connections share.
pub(crate) struct Port {
    pub connections: Limit,
    pub bytes: Limit,
    pub large_answers: Limit,
    /// The answers that clients are waiting for.
    pub work_count: AtomicUsize,
    pub drain_deadline: CancellationToken,
    pub drained: CancellationToken,
    pub trusted_proxies: TrustedProxies,
    pub small_paths: &'static [&'static str],
    is_draining: AtomicBool,
    peers: Option<Peers>,
    /// The processes for which the port reserves capacity, and whether each is a gateway.
    pub node_ids: watch::Sender<HashMap<PublicKey, (NodeId, bool)>>,
}

fn collect_node_ids(topology: &Topology) -> HashMap<PublicKey, (NodeId, bool)> {
    topology
        .iter()
        .map(|(id, node)| (node.public_key, (id, node.role == Role::Gateway)))
        .collect()
}

impl Port {
    pub fn new(config: PortConfig) -> Arc<Self> {
        let max_files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let reserved_files = (max_files / 16).max(MIN_RESERVED_FILES).min(max_files / 4);
        let max_connections =
            u64::from(config.max_connections).min(max_files - reserved_files) as usize;
        let [connections_name, bytes_name] = config.limit_names;
        let node_ids = config
            .peers
            .as_ref()
            .map(|peers| collect_node_ids(&peers.topology));
        Arc::new(Self {
            connections: Limit::with_capacity(
                connections_name,
                max_connections,
                Capacity::from_total(max_connections),
            ),
            bytes: Limit::from_mib(bytes_name, config.max_buffered_mib as usize),
            large_answers: LargeAnswer::create_limit(config.max_buffered_mib as usize),
            work_count: AtomicUsize::new(0),
            drain_deadline: CancellationToken::new(),
            drained: CancellationToken::new(),
            is_draining: AtomicBool::new(false),
            node_ids: watch::Sender::new(node_ids.unwrap_or_default()),
            peers: config.peers,
            trusted_proxies: config.trusted_proxies,
            small_paths: config.small_paths,
        })
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
    }

    /// The peers, if their topology requires read tokens.
    pub fn get_private_peers(&self) -> Option<&Peers> {
        (self.peers.as_ref()).filter(|peers| !peers.topology.read_token_keys.is_empty())
    }

    /// The key that signed `credential` for this port.
    pub fn verify_credential(&self, credential: &[u8]) -> Option<PublicKey> {
        let peers = self.peers.as_ref()?;
        verify_credential(&peers.chain_id, &peers.api_url, credential)
    }

    async fn wait_for_answers(&self, timeout: Duration) {
        let deadline = Instant::now() + timeout;
        while self.work_count.load(Relaxed) > 0 && Instant::now() < deadline {
            sleep(DRAIN_POLL_INTERVAL).await;
        }
    }
}

/// Listens on `address`, with a queue that holds a burst of connections. Needs a Tokio runtime.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    rubicon_runtime::socket::bind_listener(address, LISTEN_BACKLOG)
}

/// Accepts HTTP/1 and HTTP/2 connections. Clones share the limits.
#[derive(Clone)]
pub struct Acceptor {
    port: Arc<Port>,
    certificate: Option<Arc<Certificate>>,
}

impl Acceptor {
    /// Reads the TLS files, if any.
    pub fn new(mut config: PortConfig) -> Result<Self, TlsError> {
        Ok(Self {
            certificate: config.tls.take().map(Certificate::load).transpose()?,
            port: Port::new(config),
        })
    }

    /// The certificate, if the port serves TLS.
    pub fn certificate(&self) -> Option<&Certificate> {
        self.certificate.as_deref()
    }

    /// Reserves capacity for the active processes of `topology`, and closes the connections of former ones.
    pub fn set_topology(&self, topology: &Topology) {
        self.port.node_ids.send_replace(collect_node_ids(topology));
    }

    /// Calls [`set_topology`](Self::set_topology) with the current and each later value of `topologies`.
    pub async fn follow_topology(
        &self,
        mut topologies: watch::Receiver<Arc<Topology>>,
    ) -> Infallible {
        topologies.mark_changed();
        while topologies.changed().await.is_ok() {
            self.set_topology(&topologies.borrow());
        }
        std::future::pending().await
    }

    /// Passes each request on `listener` to `router`, until the future is dropped. Needs a Tokio runtime.
    pub async fn serve_connections(&self, listener: TcpListener, router: Router) {
        let handler = Arc::new(move |request| call_router(&router, request));
        self.serve_with_handler(listener, handler).await;
    }

    /// Like [`serve_connections`](Self::serve_connections), without the allocations of a router.
    pub async fn serve_with_handler(&self, listener: TcpListener, handler: Handler) {
        let mut tasks = JoinSet::new();
        loop {
            let (stream, peer) = match listener.accept().await {
                Ok(connection) => connection,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    if Errno::from_io_error(&error) == Some(Errno::MFILE) {
                        (self.port.connections).evict_connections(EXHAUSTION_EVICTION_COUNT);
                    }
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            while tasks.try_join_next().is_some() {}
            let connection = Connection::new(self.port.clone(), peer.ip());
            let Ok(service) = ConnectionService::new(connection, handler.clone()) else {
                continue;
            };
            let tls = self.certificate().map(Certificate::get_acceptor);
            tasks.spawn(async move {
                let open_connections = metrics::gauge!("rubicon_api_connections");
                open_connections.increment(1);
                if let Err(error) = service.serve_stream(stream, tls).await {
                    tracing::debug!(%peer, %error, "API connection failed");
                }
                open_connections.decrement(1);
            });
        }
    }

    /// Whether [`drain_requests`](Self::drain_requests) has started.
    pub fn is_draining(&self) -> bool {
        self.port.is_draining()
    }

    /// Refuses new requests and payments, and returns once the open ones are answered, within 5 s.
    pub async fn drain_requests(&self) {
        self.port.is_draining.store(true, Relaxed);
        self.port.wait_for_answers(DRAIN_TIMEOUT).await;
        self.port.drain_deadline.cancel();
        self.port.wait_for_answers(LAST_ANSWER_TIMEOUT).await;
        self.port.drained.cancel();
        sleep(FLUSH_DURATION).await;
    }
}
