//! Who sent the request that is being handled.

use std::{
    hash::{BuildHasher, RandomState},
    net::{IpAddr, Ipv4Addr},
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use rubicon_types::NodeId;
use tokio::{task::futures::TaskLocalFuture, time::Instant};
use tokio_util::sync::CancellationToken;
use tonic::Status;

use crate::{
    Permit, PortConfig, acceptor::Port, read_access::Authorization, shares::Priority,
    streams::get_stream_token,
};

tokio::task_local! {
    static CURRENT: Caller;
}

static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);

fn get_monotonic_us() -> u64 {
    START_TIME.elapsed().as_micros() as u64
}

/// A keyed hash of an IPv4 address, or of the /64 prefix of an IPv6 address.
pub(crate) type ClientId = u32;

fn identify_client(address: IpAddr) -> ClientId {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    HASHER.hash_one(rubicon_runtime::socket::get_client_prefix(address)) as ClientId
}

/// The state of a TCP connection that decides whether it is closed to make room for another. Each
/// request that a trusted proxy forwards counts as a connection of its client.
pub(crate) struct Connection {
    pub port: Arc<Port>,
    pub client: ClientId,
    pub number: u32,
    pub closed: CancellationToken,
    /// A child of the port's token, so that waiting requests share no lock with other connections.
    drain_deadline: CancellationToken,
    /// Whether the peer is a trusted proxy.
    pub is_proxy: bool,
    /// The proxy's connection, if this is a forwarded request.
    parent: Option<Arc<Connection>>,
    /// The number of [`WorkGuard`]s.
    work_count: AtomicUsize,
    active_at_us: AtomicU64,
}

impl Connection {
    pub fn new(port: Arc<Port>, address: IpAddr) -> Arc<Self> {
        let drain_deadline = port.drain_deadline.child_token();
        Arc::new(Self {
            is_proxy: port.trusted_proxies.contains(address),
            ..Self::create(port, address, CancellationToken::new(), drain_deadline)
        })
    }

    /// Creates the connection of one request that this proxy forwards for the client at `address`.
    /// Evicting it resets the request's HTTP/2 stream, or closes its HTTP/1 connection.
    pub fn create_forwarded(self: &Arc<Self>, address: IpAddr) -> Arc<Self> {
        let closed = get_stream_token().unwrap_or_else(|| self.closed.clone());
        Arc::new(Self {
            parent: Some(self.clone()),
            ..Self::create(
                self.port.clone(),
                address,
                closed,
                self.drain_deadline.clone(),
            )
        })
    }

    fn create(
        port: Arc<Port>,
        address: IpAddr,
        closed: CancellationToken,
        drain_deadline: CancellationToken,
    ) -> Self {
        static NEXT_NUMBER: AtomicU32 = AtomicU32::new(1);
        Self {
            port,
            client: identify_client(address),
            number: NEXT_NUMBER.fetch_add(1, Relaxed),
            closed,
            drain_deadline,
            is_proxy: false,
            parent: None,
            work_count: AtomicUsize::new(0),
            active_at_us: get_monotonic_us().into(),
        }
    }

    fn iter_with_parent(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(self.parent.as_deref())
    }

    /// Whether the client is waiting for an answer.
    pub fn is_busy(&self) -> bool {
        self.work_count.load(Relaxed) > 0
    }

    /// When the connection was opened, or last started a request or got an answer.
    pub fn active_at_us(&self) -> u64 {
        self.active_at_us.load(Relaxed)
    }

    pub fn get_idle_duration(&self) -> Duration {
        Duration::from_micros(get_monotonic_us().saturating_sub(self.active_at_us()))
    }

    pub fn record_activity(&self) {
        let time_us = get_monotonic_us();
        for connection in self.iter_with_parent() {
            connection.active_at_us.store(time_us, Relaxed);
        }
    }
}

/// The origin of a request.
#[derive(Clone)]
pub struct Caller {
    pub(crate) connection: Arc<Connection>,
    /// The process of the topology whose credential the request has.
    pub(crate) node: Option<NodeId>,
    /// The client for which that process calls, if it is a gateway.
    pub(crate) forwarded_client: Option<ClientId>,
    /// Set only on a port that requires read tokens.
    pub(crate) authorization: Option<Arc<Authorization>>,
}

impl Caller {
    /// The caller of the request handler that is running. Response streams and spawned tasks are not
    /// part of a handler. Outside one, each call returns a new local caller with its own port.
    pub fn current() -> Self {
        CURRENT.try_with(Self::clone).unwrap_or_else(|_| {
            let port = Port::new(PortConfig::default());
            Self::new(Connection::new(port, Ipv4Addr::LOCALHOST.into()))
        })
    }

    /// A caller without a credential or a token.
    pub(crate) fn new(connection: Arc<Connection>) -> Self {
        Self {
            connection,
            node: None,
            forwarded_client: None,
            authorization: None,
        }
    }

    /// Calls `start_handler`, and runs the future that it returns, with this caller as the current one.
    pub(crate) fn run_handler<F: Future>(
        self,
        start_handler: impl FnOnce() -> F,
    ) -> TaskLocalFuture<Self, F> {
        let handler = CURRENT.sync_scope(self.clone(), start_handler);
        CURRENT.scope(self, handler)
    }

    /// Identifies the client's IP address, or the /64 prefix of an IPv6 address.
    pub fn client_id(&self) -> u32 {
        self.connection.client
    }

    /// Like [`client_id`](Self::client_id), but for a gateway's request it identifies the gateway's client.
    pub fn original_client_id(&self) -> u32 {
        self.forwarded_client.unwrap_or(self.connection.client)
    }

    /// Identifies the connection. The upper 32 bits are the [`client_id`](Self::client_id).
    pub fn id(&self) -> u64 {
        u64::from(self.connection.client) << 32 | u64::from(self.connection.number)
    }

    /// Whether the request has a valid credential of a process of the topology.
    pub fn is_topology_process(&self) -> bool {
        self.node.is_some()
    }

    /// Charges `byte_count` to the port's byte budget while the permit exists.
    pub fn reserve_bytes(&self, byte_count: usize) -> Result<Permit, Status> {
        (self.connection.port.bytes).acquire_units(self, byte_count, Priority::Request)
    }

    /// Like [`reserve_bytes`](Self::reserve_bytes), for data that the caller can do without. It leaves a
    /// quarter of the connection's share to the responses.
    pub fn reserve_optional_bytes(&self, byte_count: usize) -> Option<Permit> {
        let budget = &self.connection.port.bytes;
        let max_bytes = budget.capacity().per_connection / 4 * 3;
        (budget.count_connection_units(self) + byte_count <= max_bytes)
            .then(|| self.reserve_bytes(byte_count).ok())?
    }

    /// Records that the caller waits for an answer, until the guard is dropped. Its connection is then
    /// the last to be closed for another, and a drain waits for it.
    pub fn begin_work(&self) -> WorkGuard {
        for connection in self.connection.iter_with_parent() {
            connection.work_count.fetch_add(1, Relaxed);
        }
        self.connection.port.work_count.fetch_add(1, Relaxed);
        WorkGuard(self.connection.clone())
    }

    /// Completes when the port is about to close, and open requests must be answered with what is known.
    pub async fn wait_for_drain_deadline(&self) {
        self.connection.drain_deadline.cancelled().await;
    }
}

/// See [`Caller::begin_work`].
pub struct WorkGuard(Arc<Connection>);

impl Drop for WorkGuard {
    fn drop(&mut self) {
        self.0.record_activity();
        for connection in self.0.iter_with_parent() {
            connection.work_count.fetch_sub(1, Relaxed);
        }
        self.0.port.work_count.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ipv6_prefix_is_one_client() {
        let identify = |address: &str| identify_client(address.parse().unwrap());
        assert_eq!(identify("2001:db8::1"), identify("2001:db8::2:3"));
        assert_ne!(identify("2001:db8::1"), identify("2001:db8:0:1::1"));
        assert_eq!(identify("::ffff:192.0.2.1"), identify("192.0.2.1"));
        assert_ne!(identify("::ffff:192.0.2.1"), identify("::ffff:192.0.2.2"));
    }
}
