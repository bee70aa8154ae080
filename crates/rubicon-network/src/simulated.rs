//! An in-memory transport with latency, jitter, loss, bandwidth limits and partitions.
//!
//! Connections behave like TCP: loss delays a record by a retransmission, a partition holds records
//! until it heals, and killing a process closes its connections. The fabric works with simulated
//! and tokio runtimes alike.
//!
//! ```
//! use rubicon_network::{Channel, simulated::Fabric};
//! use rubicon_runtime::{SimulatedProcess, simulate};
//! use rubicon_types::NodeId;
//!
//! const VOTES: Channel = Channel::Consensus;
//! simulate(1, |context| async move {
//!     let fabric = Fabric::new(2);
//!     let [first, second] = [0, 1]
//!         .map(|id| fabric.start_node(&SimulatedProcess::start(&context).runtime(), NodeId(id)));
//!     let mut inbox = second.register(VOTES);
//!     first.send(NodeId(1), VOTES, "vote".into());
//!     assert_eq!(inbox.recv().await, Some((NodeId(0), "vote".into())));
//! });
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rubicon_runtime::Runtime;
use rubicon_types::{Hash, MonotonicUs, NodeEntry, NodeId, PublicKey, Role, SecretKey, Topology};
use tokio::sync::{mpsc, oneshot};

pub use crate::delivery::{Delivery, DeliveryKind};
use crate::endpoint::Endpoint;
use crate::gate::Gate;
use crate::link::LinkHost;
use crate::multicast;
use crate::transport::{
    Dialer, DialerClaim, PeerAddress, RecordReader, RecordStream, RecordWriter,
};
use crate::{Identity, Lane, Network};

const RETRANSMISSION_DELAY_US: u64 = 200_000;
/// Records in flight per connection and direction before a write blocks.
const WINDOW_RECORDS: usize = 1024;

/// The conditions of one direction between two nodes.
#[derive(Clone, Copy, Debug)]
pub struct LinkConditions {
    /// The minimum one-way delay.
    pub latency: Duration,
    /// The maximum additional, uniformly distributed delay.
    pub jitter: Duration,
    /// The percentage of records that are delayed by a retransmission.
    pub loss_percent: u8,
}

impl Default for LinkConditions {
    fn default() -> Self {
        Self {
            latency: Duration::from_millis(1),
            jitter: Duration::from_millis(1),
            loss_percent: 0,
        }
    }
}

type Filter = Arc<dyn Fn(Delivery) -> Option<Bytes> + Send + Sync>;
type DialRequest = (NodeId, Lane, RecordStream, oneshot::Sender<()>);

/// The simulated network between a set of nodes. Cloning is cheap.
#[derive(Clone)]
pub struct Fabric {
    /// The topology with which each node starts.
    topology: Arc<Topology>,
    create_gate: fn() -> Gate,
    state: Arc<Mutex<FabricState>>,
}

#[derive(Default)]
struct FabricState {
    listeners: BTreeMap<NodeId, (Runtime, mpsc::UnboundedSender<DialRequest>)>,
    /// Derived once, because every node needs every other's.
    public_keys: BTreeMap<NodeId, PublicKey>,
    /// The nodes that dial from the address of another node.
    hosts: BTreeMap<NodeId, NodeId>,
    default_conditions: LinkConditions,
    link_conditions: BTreeMap<(NodeId, NodeId), LinkConditions>,
    /// The index of each node's site in `site_round_trips_ms`.
    sites: BTreeMap<NodeId, usize>,
    site_round_trips_ms: Vec<Vec<u64>>,
    /// The bytes sent, by the sender's and the recipient's site.
    site_bytes: BTreeMap<(usize, usize), u64>,
    blocked_links: BTreeSet<(NodeId, NodeId)>,
    /// Tasks to wake when a link is unblocked. A list, so that they wake in a reproducible order.
    blocked_tasks: Vec<oneshot::Sender<()>>,
    uplinks: BTreeMap<NodeId, AccessLink>,
    downlinks: BTreeMap<NodeId, AccessLink>,
    filter: Option<Filter>,
}

impl FabricState {
    fn get_sites(&self, sender: NodeId, recipient: NodeId) -> (usize, usize) {
        let get_site = |node| self.sites.get(&node).copied().unwrap_or(0);
        (get_site(sender), get_site(recipient))
    }
}

#[derive(Default)]
struct AccessLink {
    bytes_per_second: Option<u64>,
    busy_until_us: MonotonicUs,
    sent_bytes: u64,
}

impl AccessLink {
    /// Returns the time at which the link has transmitted `byte_count` more bytes.
    fn reserve_bytes(&mut self, now_us: MonotonicUs, byte_count: u64) -> MonotonicUs {
        self.sent_bytes += byte_count;
        let Some(bytes_per_second) = self.bytes_per_second else {
            return now_us;
        };
        self.busy_until_us =
            self.busy_until_us.max(now_us) + byte_count * 1_000_000 / bytes_per_second.max(1);
        self.busy_until_us
    }
}

impl Fabric {
    /// Creates a fabric for the nodes `0..node_count`, each of which may send on every channel.
    pub fn new(node_count: usize) -> Self {
        Self {
            create_gate: Gate::without_role_checks,
            ..Self::for_topology(&create_topology(node_count))
        }
    }

    /// Creates a fabric with the roles of `topology`. It derives the network keys itself.
    pub fn for_topology(topology: &Topology) -> Self {
        Self {
            topology: Arc::new(topology.clone()),
            create_gate: Gate::default,
            state: Arc::default(),
        }
    }

    /// Starts, or restarts, the network of node `id` on `runtime`.
    pub fn start_node(&self, runtime: &Runtime, id: NodeId) -> Network {
        let identity = Identity {
            chain_id: Hash::ZERO,
            local_id: id,
            secret_key: derive_node_key(id),
        };
        let dialer = Arc::new(FabricDialer {
            fabric: self.clone(),
            runtime: runtime.clone(),
            local_id: id,
        });
        let fabric = self.clone();
        let filter = Box::new(move |delivery| fabric.apply_filter(delivery));
        let endpoint = Endpoint::new(
            runtime,
            identity,
            Topology::clone(&self.topology),
            (self.create_gate)(),
            dialer,
            multicast::handle_frame,
            Some(filter),
        );
        let (sender, receiver) = mpsc::unbounded_channel();
        self.state
            .lock()
            .listeners
            .insert(id, (runtime.clone(), sender));
        runtime.spawn(
            "network_listener",
            run_listener(self.clone(), Arc::clone(&endpoint), receiver),
        );
        Network { endpoint }
    }

    /// Makes `node` dial from the address of `host`. By default, each node has its own.
    pub fn set_host(&self, node: NodeId, host: NodeId) {
        self.state.lock().hosts.insert(node, host);
    }

    fn get_client_address(&self, node: NodeId) -> IpAddr {
        let host = self.state.lock().hosts.get(&node).copied().unwrap_or(node);
        Ipv4Addr::from_bits(host.0.into()).into()
    }

    /// Sets the conditions of every link, removing those set by [`Self::set_link_conditions`].
    pub fn set_conditions(&self, conditions: LinkConditions) {
        let mut state = self.state.lock();
        state.default_conditions = conditions;
        state.link_conditions.clear();
    }

    /// Sets the conditions of the traffic from `sender` to `recipient`.
    pub fn set_link_conditions(
        &self,
        sender: NodeId,
        recipient: NodeId,
        conditions: LinkConditions,
    ) {
        self.state
            .lock()
            .link_conditions
            .insert((sender, recipient), conditions);
    }

    /// Puts `node` in the site with index `site`. By default, every node is in site 0.
    pub fn set_site(&self, node: NodeId, site: usize) {
        self.state.lock().sites.insert(node, site);
    }

    /// Sets the round trips between sites, with a row and a column for each. A link's latency is
    /// then at least half of its sites' round trip, whatever its [`LinkConditions`].
    pub fn set_site_round_trips_ms(&self, round_trips_ms: Vec<Vec<u64>>) {
        self.state.lock().site_round_trips_ms = round_trips_ms;
    }

    /// Returns the number of bytes that the nodes of site `source` have sent to those of `destination`.
    pub fn get_site_bytes(&self, source: usize, destination: usize) -> u64 {
        (self.state.lock().site_bytes.get(&(source, destination))).map_or(0, |bytes| *bytes)
    }

    /// Limits the total rate at which `node` sends; `None` removes the limit.
    pub fn set_uplink_rate(&self, node: NodeId, bytes_per_second: Option<u64>) {
        self.state
            .lock()
            .uplinks
            .entry(node)
            .or_default()
            .bytes_per_second = bytes_per_second;
    }

    /// Limits the total rate at which `node` receives; `None` removes the limit.
    pub fn set_downlink_rate(&self, node: NodeId, bytes_per_second: Option<u64>) {
        let mut state = self.state.lock();
        state.downlinks.entry(node).or_default().bytes_per_second = bytes_per_second;
    }

    /// Returns the number of bytes that were sent to `node`.
    pub fn get_received_bytes(&self, node: NodeId) -> u64 {
        (self.state.lock().downlinks.get(&node)).map_or(0, |downlink| downlink.sent_bytes)
    }

    /// Returns the number of bytes that `node` has sent.
    pub fn get_sent_bytes(&self, node: NodeId) -> u64 {
        self.state
            .lock()
            .uplinks
            .get(&node)
            .map_or(0, |uplink| uplink.sent_bytes)
    }

    /// Blocks or unblocks the traffic from `sender` to `recipient`.
    pub fn set_link_blocked(&self, sender: NodeId, recipient: NodeId, is_blocked: bool) {
        let mut state = self.state.lock();
        if is_blocked {
            state.blocked_links.insert((sender, recipient));
        } else if state.blocked_links.remove(&(sender, recipient)) {
            state.blocked_tasks.clear();
        }
    }

    /// Blocks the traffic between `side` and all other nodes, in addition to earlier partitions.
    pub fn partition(&self, side: &[NodeId]) {
        let mut others: BTreeSet<_> = self.state.lock().listeners.keys().copied().collect();
        others.extend(self.topology.iter_all().map(|(id, ..)| id));
        for other in others.into_iter().filter(|id| !side.contains(id)) {
            for member in side {
                self.set_link_blocked(*member, other, true);
                self.set_link_blocked(other, *member, true);
            }
        }
    }

    /// Unblocks every link.
    pub fn heal(&self) {
        let mut state = self.state.lock();
        state.blocked_links.clear();
        state.blocked_tasks.clear();
    }

    /// Passes every payload through `filter`, which returns the bytes to deliver or `None` to drop it.
    pub fn set_filter(&self, filter: impl Fn(Delivery) -> Option<Bytes> + Send + Sync + 'static) {
        self.state.lock().filter = Some(Arc::new(filter));
    }

    fn get_public_key(&self, id: NodeId) -> PublicKey {
        let keys = &mut self.state.lock().public_keys;
        *keys
            .entry(id)
            .or_insert_with(|| derive_node_key(id).public_key())
    }

    fn apply_filter(&self, delivery: Delivery) -> Option<Bytes> {
        let filter = self.state.lock().filter.clone();
        match filter {
            Some(filter) => filter(delivery),
            None => Some(delivery.payload),
        }
    }
}

/// A topology of `node_count` processes whose roles, keys and addresses are not used.
pub(crate) fn create_topology(node_count: usize) -> Topology {
    let entry = NodeEntry::new(String::new(), Role::Gateway, PublicKey([0; 32]));
    Topology::new(vec![entry; node_count])
}

fn derive_node_key(id: NodeId) -> SecretKey {
    SecretKey::from_seed(&Hash::of_value("rubicon/fabric-key", &id).0)
}

async fn run_listener(
    fabric: Fabric,
    endpoint: Arc<Endpoint>,
    mut dials: mpsc::UnboundedReceiver<DialRequest>,
) {
    while let Some((id, lane, stream, confirmation)) = dials.recv().await {
        let dialer = DialerClaim {
            id,
            lane,
            public_key: fabric.get_public_key(id),
        };
        let client = fabric.get_client_address(id);
        if endpoint.accepts_dialer(&dialer, client)
            && !endpoint.is_partitioned()
            && confirmation.send(()).is_ok()
        {
            endpoint.add_dialer(dialer, client, stream);
        }
    }
}

/// One direction between two nodes.
#[derive(Clone)]
struct Path {
    fabric: Fabric,
    sender: NodeId,
    recipient: NodeId,
}

impl Path {
    fn sample_delay_us(&self, runtime: &Runtime) -> u64 {
        let state = self.fabric.state.lock();
        let conditions = state.link_conditions.get(&(self.sender, self.recipient));
        let conditions = conditions.unwrap_or(&state.default_conditions);
        let jitter_us = runtime.random_u64() % (conditions.jitter.as_micros() as u64 + 1);
        let is_lost = runtime.random_u64() % 100 < u64::from(conditions.loss_percent);
        let (source, destination) = state.get_sites(self.sender, self.recipient);
        let site_latency_us =
            (state.site_round_trips_ms.get(source)).map_or(0, |row| row[destination] * 1000 / 2);
        site_latency_us.max(conditions.latency.as_micros() as u64)
            + jitter_us
            + u64::from(is_lost) * RETRANSMISSION_DELAY_US
    }

    /// Returns the time at which the sender's uplink and the recipient's downlink have transmitted
    /// `byte_count` more bytes.
    fn reserve_links(&self, now_us: MonotonicUs, byte_count: u64) -> MonotonicUs {
        let mut state = self.fabric.state.lock();
        let sites = state.get_sites(self.sender, self.recipient);
        *state.site_bytes.entry(sites).or_default() += byte_count;
        let sent_at_us =
            (state.uplinks.entry(self.sender).or_default()).reserve_bytes(now_us, byte_count);
        let downlink = state.downlinks.entry(self.recipient).or_default();
        sent_at_us.max(downlink.reserve_bytes(now_us, byte_count))
    }

    async fn wait_until_unblocked(&self) {
        loop {
            let wakeup = {
                let mut state = self.fabric.state.lock();
                if !state.blocked_links.contains(&(self.sender, self.recipient)) {
                    return;
                }
                let (sender, receiver) = oneshot::channel();
                state.blocked_tasks.push(sender);
                receiver
            };
            let _ = wakeup.await;
        }
    }

    async fn traverse(&self, runtime: &Runtime) {
        runtime
            .sleep(Duration::from_micros(self.sample_delay_us(runtime)))
            .await;
        self.wait_until_unblocked().await;
    }
}

/// A record with its arrival time.
type TimedRecord = (MonotonicUs, Vec<u8>);

struct FabricDialer {
    fabric: Fabric,
    runtime: Runtime,
    local_id: NodeId,
}

impl Dialer for FabricDialer {
    fn get_public_key(&self, id: NodeId, _entry: &NodeEntry) -> PublicKey {
        self.fabric.get_public_key(id)
    }

    fn dial<'a>(
        &'a self,
        peer: &'a PeerAddress,
        lane: Lane,
    ) -> BoxFuture<'a, io::Result<RecordStream>> {
        let peer = peer.id;
        let [outbound, inbound] =
            [(self.local_id, peer), (peer, self.local_id)].map(|(sender, recipient)| Path {
                fabric: self.fabric.clone(),
                sender,
                recipient,
            });
        async move {
            inbound.wait_until_unblocked().await;
            outbound.traverse(&self.runtime).await;
            let listener = self.fabric.state.lock().listeners.get(&peer).cloned();
            let (remote_runtime, listener) = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
            let (local_writer, remote_reader) =
                create_pipe(&outbound, &self.runtime, &remote_runtime);
            let (remote_writer, local_reader) =
                create_pipe(&inbound, &remote_runtime, &self.runtime);
            let remote_stream = RecordStream {
                reader: remote_reader,
                writer: remote_writer,
            };
            let (confirmation, confirmed) = oneshot::channel();
            drop(listener.send((self.local_id, lane, remote_stream, confirmation)));
            let result = confirmed.await;
            inbound.traverse(&self.runtime).await;
            result.map_err(|_| io::ErrorKind::ConnectionRefused)?;
            Ok(RecordStream {
                reader: local_reader,
                writer: local_writer,
            })
        }
        .boxed()
    }
}

fn create_pipe(
    path: &Path,
    writer_runtime: &Runtime,
    reader_runtime: &Runtime,
) -> (Box<dyn RecordWriter>, Box<dyn RecordReader>) {
    let (sender, receiver) = mpsc::channel(WINDOW_RECORDS);
    let writer = PipeEnd {
        path: path.clone(),
        runtime: writer_runtime.clone(),
        channel: sender,
    };
    let reader = PipeEnd {
        path: path.clone(),
        runtime: reader_runtime.clone(),
        channel: receiver,
    };
    (Box::new(writer), Box::new(reader))
}

struct PipeEnd<C> {
    path: Path,
    runtime: Runtime,
    channel: C,
}

impl<C> PipeEnd<C> {
    fn sleep_until_us(&self, deadline_us: MonotonicUs) -> BoxFuture<'static, ()> {
        match deadline_us.saturating_sub(self.runtime.monotonic_us()) {
            0 => std::future::ready(()).boxed(),
            delay_us => self.runtime.sleep(Duration::from_micros(delay_us)),
        }
    }
}

impl RecordWriter for PipeEnd<mpsc::Sender<TimedRecord>> {
    fn write_record(&mut self, record: Vec<u8>) -> BoxFuture<'_, io::Result<()>> {
        async move {
            let sent_at_us = self
                .path
                .reserve_links(self.runtime.monotonic_us(), record.len() as u64);
            self.sleep_until_us(sent_at_us).await;
            let arrives_at_us = sent_at_us + self.path.sample_delay_us(&self.runtime);
            // The reader reports a closed connection, once a partition lets it find out.
            let _ = self.channel.send((arrives_at_us, record)).await;
            Ok(())
        }
        .boxed()
    }
}

impl RecordReader for PipeEnd<mpsc::Receiver<TimedRecord>> {
    fn read_record(&mut self) -> BoxFuture<'_, io::Result<Vec<u8>>> {
        async move {
            let next = self.channel.recv().await;
            if let Some((arrives_at_us, _)) = &next {
                self.sleep_until_us(*arrives_at_us).await;
            }
            self.path.wait_until_unblocked().await;
            let (_, record) = next.ok_or(io::ErrorKind::UnexpectedEof)?;
            Ok(record)
        }
        .boxed()
    }
}
