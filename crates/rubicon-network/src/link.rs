//! Peers and links. A link is the send queue, connections and pending requests of one peer and lane.
//!
//! A link redials only while it has something to send. It holds at most one dialed and one accepted
//! connection, reads from both and writes to the older, so simultaneous dials need no tie-break.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_runtime::Runtime;
use rubicon_types::{MonotonicUs, NodeId};
use tokio::sync::oneshot;

use crate::channel::count_dropped_message;
use crate::connection::{
    Connection, ConnectionContext, ConnectionOwner, Direction, REPLY_TIMEOUT_US,
};
use crate::frame::Frame;
use crate::gate::Rejection;
use crate::incarnations::Incarnations;
use crate::reassembly::ReassemblyBudget;
use crate::transport::{Dialer, PeerAddress, RecordStream};
use crate::{Lane, RequestError};

const DIAL_INTERVAL_US: u64 = 200_000;
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a peer counts as unreachable after a failure, unless it is heard from.
const UNREACHABLE_DURATION_US: u64 = 2_000_000;
/// Queued frames older than this are dropped after a failed dial.
const MAX_DISCONNECTED_AGE_US: u64 = 1_000_000;
/// Queued frames older than this are dropped instead of written.
const MAX_CONNECTED_AGE_US: u64 = 10_000_000;
const MAX_QUEUED_FRAMES: usize = 1 << 16;

type ResponseSender = oneshot::Sender<Result<Bytes, RequestError>>;

/// The process to which links belong.
pub(crate) trait LinkHost: Send + Sync + 'static {
    fn runtime(&self) -> &Runtime;
    /// Distinguishes this run of the process from earlier ones.
    fn incarnation(&self) -> u64;
    fn dialer(&self) -> &dyn Dialer;
    fn reassembly(&self) -> &ReassemblyBudget;
    fn is_partitioned(&self) -> bool;
    /// The counter of the bytes sent to the site of `peer`.
    fn get_site_counter(&self, peer: NodeId) -> Arc<AtomicU64>;
    /// Dispatches a frame from the authenticated peer `sender`.
    fn handle_frame(self: &Arc<Self>, sender: NodeId, frame: Frame) -> Result<(), Rejection>;
}

pub(crate) struct Peer {
    pub(crate) address: PeerAddress,
    links: [Arc<Link>; 2],
    unreachable_until_us: AtomicU64,
    incarnations: Mutex<Incarnations>,
}

impl Peer {
    pub(crate) fn new(address: PeerAddress) -> Arc<Self> {
        Arc::new_cyclic(|peer| Self {
            links: [Lane::Control, Lane::Bulk].map(|lane| {
                Arc::new(Link {
                    peer: peer.clone(),
                    lane,
                    state: Mutex::default(),
                })
            }),
            address,
            unreachable_until_us: AtomicU64::new(0),
            incarnations: Mutex::default(),
        })
    }

    /// Closes the connections, fails the pending requests, and refuses any further connection.
    pub(crate) fn close_links(&self) {
        for link in &self.links {
            let mut state = link.state.lock();
            state.close_connections(|_| true);
            *state = LinkState {
                is_closed: true,
                ..LinkState::default()
            };
        }
    }

    pub(crate) fn get_link(&self, lane: Lane) -> &Arc<Link> {
        &self.links[lane as usize]
    }

    pub(crate) fn is_reachable(&self, now_us: MonotonicUs) -> bool {
        now_us >= MonotonicUs::from_origin(self.unreachable_until_us.load(Ordering::Relaxed))
    }

    /// Whether nothing has arrived since the peer last failed, however long ago that was.
    pub(crate) fn has_failed(&self) -> bool {
        self.unreachable_until_us.load(Ordering::Relaxed) > 0
    }

    pub(crate) fn mark_reachable(&self) {
        self.unreachable_until_us.store(0, Ordering::Relaxed);
    }

    pub(crate) fn mark_unreachable(&self, now_us: MonotonicUs) {
        self.unreachable_until_us.store(
            now_us.since_origin() + UNREACHABLE_DURATION_US,
            Ordering::Relaxed,
        );
    }

    /// Closes the connections to any incarnation of this peer other than `incarnation`.
    pub(crate) fn close_other_incarnations(&self, incarnation: u64) {
        if self.incarnations.lock().detect_duplicate(incarnation) {
            let (peer, public_key) = (self.address.id, self.address.public_key);
            tracing::error!(%peer, ?public_key, "two processes use the key of one peer");
            metrics::counter!("rubicon_network_duplicate_identities_total").increment(1);
        }
        for link in &self.links {
            let mut state = link.state.lock();
            state.close_connections(|connection| connection.has_other_incarnation(incarnation));
        }
    }
}

pub(crate) struct Link {
    peer: Weak<Peer>,
    pub(crate) lane: Lane,
    state: Mutex<LinkState>,
}

#[derive(Default)]
struct LinkState {
    /// Frames with their enqueue times.
    queue: VecDeque<(MonotonicUs, Frame)>,
    queued_bytes: usize,
    /// Oldest first. The first one drains `queue`.
    connections: Vec<Arc<Connection>>,
    /// By request id, with their start times.
    pending_requests: BTreeMap<u64, (MonotonicUs, ResponseSender)>,
    is_dialing: bool,
    /// Whether the peer has been removed from the topology.
    is_closed: bool,
    next_dial_at_us: MonotonicUs,
}

impl LinkState {
    fn pop_frame(&mut self) -> Option<Frame> {
        let (_, frame) = self.queue.pop_front()?;
        self.queued_bytes -= frame.get_encoded_length();
        Some(frame)
    }

    fn drop_oldest_frame(&mut self, reason: &'static str) {
        self.pop_frame();
        count_dropped_message(reason);
    }

    fn drop_frames_older_than(&mut self, now_us: MonotonicUs, max_age_us: u64) {
        while self
            .queue
            .front()
            .is_some_and(|(queued_at_us, _)| *queued_at_us + max_age_us < now_us)
        {
            self.drop_oldest_frame("stale");
        }
    }

    /// Closes the matching connections. Pending requests then fail, as their frames may be lost.
    fn close_connections(&mut self, is_match: impl Fn(&Arc<Connection>) -> bool) {
        for connection in self
            .connections
            .extract_if(.., |connection| is_match(connection))
        {
            connection.close();
            self.pending_requests.clear();
        }
        if let Some(connection) = self.connections.first() {
            connection.wake_writer();
        }
    }
}

impl Link {
    pub(crate) fn is_connected(&self) -> bool {
        !self.state.lock().connections.is_empty()
    }

    pub(crate) fn send_keepalive(&self) {
        if let Some(connection) = self.state.lock().connections.first() {
            connection.send_keepalive();
        }
    }

    pub(crate) fn insert_request(
        &self,
        request_id: u64,
        now_us: MonotonicUs,
        sender: ResponseSender,
    ) {
        self.state
            .lock()
            .pending_requests
            .insert(request_id, (now_us, sender));
    }

    pub(crate) fn has_request(&self, request_id: u64) -> bool {
        self.state.lock().pending_requests.contains_key(&request_id)
    }

    pub(crate) fn remove_request(&self, request_id: u64) -> Option<ResponseSender> {
        let (_, sender) = self.state.lock().pending_requests.remove(&request_id)?;
        Some(sender)
    }

    /// Queues `frame`, dropping the oldest frames if the queue is full.
    pub(crate) fn enqueue(self: &Arc<Self>, endpoint: &Arc<impl LinkHost>, mut frame: Frame) {
        let now_us = endpoint.runtime().monotonic_us();
        let mut state = self.state.lock();
        frame.progress.take_if(|_| state.connections.is_empty());
        if let Some(progress) = &frame.progress {
            progress.record_queued_copy(now_us);
        }
        state.queued_bytes += frame.get_encoded_length();
        state.queue.push_back((now_us, frame));
        while state.queued_bytes > 2 * self.lane.get_max_message_bytes()
            || state.queue.len() > MAX_QUEUED_FRAMES
        {
            state.drop_oldest_frame("send_queue_full");
        }
        if let Some(connection) = state.connections.first() {
            return connection.wake_writer();
        }
        drop(state);
        self.connect(endpoint);
    }

    /// Returns the next frame to write, if `connection` is the one that drains the queue.
    pub(crate) fn dequeue(
        &self,
        connection: &Arc<Connection>,
        now_us: MonotonicUs,
    ) -> Option<Frame> {
        let mut state = self.state.lock();
        if !Arc::ptr_eq(state.connections.first()?, connection) {
            return None;
        }
        state.drop_frames_older_than(now_us, MAX_CONNECTED_AGE_US);
        state.pop_frame()
    }

    /// Starts dialing unless the link is connected or dialing already.
    pub(crate) fn connect(self: &Arc<Self>, endpoint: &Arc<impl LinkHost>) {
        let mut state = self.state.lock();
        if state.is_dialing || state.is_closed || !state.connections.is_empty() {
            return;
        }
        let Some(peer) = self.peer.upgrade() else {
            return;
        };
        state.is_dialing = true;
        drop(state);
        let task = Arc::clone(self).run_dialer(Arc::clone(endpoint), peer);
        endpoint.runtime().spawn("network_dialer", task);
    }

    /// Dials until the link is connected or nothing waits for it.
    async fn run_dialer(self: Arc<Self>, endpoint: Arc<impl LinkHost>, peer: Arc<Peer>) {
        let runtime = endpoint.runtime();
        loop {
            let next_dial_at_us = self.state.lock().next_dial_at_us;
            if let delay_us @ 1.. = next_dial_at_us.saturating_sub(runtime.monotonic_us()) {
                runtime.sleep(Duration::from_micros(delay_us)).await;
            }
            let dialed_at_us = runtime.monotonic_us();
            self.state.lock().next_dial_at_us = dialed_at_us + DIAL_INTERVAL_US;
            if !self.is_connected() && !endpoint.is_partitioned() {
                let has_failed =
                    next_dial_at_us > MonotonicUs::ZERO || !peer.is_reachable(dialed_at_us);
                tokio::select! {
                    biased;
                    () = self.dial(&endpoint, &peer.address) => {}
                    never = self.run_redial_watchdog(&endpoint), if has_failed => match never {},
                }
            }
            let now_us = runtime.monotonic_us();
            let mut state = self.state.lock();
            if state.connections.is_empty() {
                // A request that is newer than this attempt gets an attempt of its own.
                self.report_unreachable(&endpoint, &mut state, dialed_at_us);
                state.drop_frames_older_than(now_us, MAX_DISCONNECTED_AGE_US);
            }
            if !state.connections.is_empty()
                || (state.queue.is_empty() && state.pending_requests.is_empty())
            {
                state.is_dialing = false;
                return;
            }
        }
    }

    /// A paused peer accepts the socket and stalls the handshake. Once it has failed, its callers
    /// should not wait for [`DIAL_TIMEOUT`] again at each request.
    async fn run_redial_watchdog(&self, endpoint: &Arc<impl LinkHost>) -> Infallible {
        let runtime = endpoint.runtime();
        loop {
            runtime.sleep(Duration::from_micros(REPLY_TIMEOUT_US)).await;
            let mut state = self.state.lock();
            if state.connections.is_empty() {
                self.report_unreachable(endpoint, &mut state, runtime.monotonic_us());
            }
        }
    }

    /// Marks the peer, and fails the requests that started at or before `cutoff_us`.
    fn report_unreachable(
        &self,
        endpoint: &Arc<impl LinkHost>,
        state: &mut LinkState,
        cutoff_us: MonotonicUs,
    ) {
        self.mark_unreachable(endpoint);
        (state.pending_requests).retain(|_, (started_at_us, _)| *started_at_us > cutoff_us);
    }

    fn mark_unreachable(&self, endpoint: &Arc<impl LinkHost>) {
        if let Some(peer) = self.peer.upgrade() {
            peer.mark_unreachable(endpoint.runtime().monotonic_us());
        }
    }

    async fn dial(self: &Arc<Self>, endpoint: &Arc<impl LinkHost>, address: &PeerAddress) {
        let (peer, lane) = (address.id, self.lane);
        let attempt = endpoint.dialer().dial(address, lane);
        match endpoint.runtime().timeout(DIAL_TIMEOUT, attempt).await {
            Some(Ok(stream)) => self.add_connection(endpoint, Direction::Dialed, stream),
            Some(Err(error)) => tracing::debug!(%peer, ?lane, %error, "dial failed"),
            None => tracing::debug!(%peer, ?lane, "dial timed out"),
        }
    }

    /// Starts a connection, which replaces any earlier one in the same direction.
    pub(crate) fn add_connection(
        self: &Arc<Self>,
        endpoint: &Arc<impl LinkHost>,
        direction: Direction,
        stream: RecordStream,
    ) {
        let connection = Connection::new(direction);
        let mut state = self.state.lock();
        let Some(peer) = self.peer.upgrade().filter(|_| !state.is_closed) else {
            return;
        };
        state.close_connections(|other| other.direction == direction);
        state.connections.push(Arc::clone(&connection));
        drop(state);
        peer.mark_reachable();
        metrics::counter!("rubicon_network_connections_total").increment(1);

        let (link, task_endpoint) = (Arc::clone(self), Arc::clone(endpoint));
        endpoint.runtime().spawn("network_connection", async move {
            let context = ConnectionContext {
                runtime: task_endpoint.runtime(),
                incarnation: task_endpoint.incarnation(),
                lane: link.lane,
                reassembly: task_endpoint.reassembly(),
                site_sent_bytes: &task_endpoint.get_site_counter(peer.address.id),
                owner: &HostedLink {
                    endpoint: &task_endpoint,
                    link: &link,
 peer: &peer,
                },
            };
            let error = connection.run(&context, stream).await;
            tracing::debug!(peer = %peer.address.id, lane = ?link.lane, %error, "connection closed");
            link.remove_connection(&task_endpoint, &connection);
        });
    }

    fn remove_connection(
        self: &Arc<Self>,
        endpoint: &Arc<impl LinkHost>,
        connection: &Arc<Connection>,
    ) {
        let mut state = self.state.lock();
        let was_last = matches!(&state.connections[..], [only] if Arc::ptr_eq(only, connection));
        state.close_connections(|other| Arc::ptr_eq(other, connection));
        let has_frames = !state.queue.is_empty();
        drop(state);
        if was_last {
            self.mark_unreachable(endpoint);
        }
        if has_frames {
            self.connect(endpoint);
        }
    }
}

/// A link as its connections see it.
struct HostedLink<'a, H> {
    endpoint: &'a Arc<H>,
    link: &'a Link,
    peer: &'a Peer,
}

impl<H: LinkHost> ConnectionOwner for HostedLink<'_, H> {
    fn dequeue_frame(&self, connection: &Arc<Connection>, now_us: MonotonicUs) -> Option<Frame> {
        self.link.dequeue(connection, now_us)
    }

    fn is_partitioned(&self) -> bool {
        self.endpoint.is_partitioned()
    }

    fn handle_record(&self, incarnation: Option<u64>) {
        self.peer.mark_reachable();
        if let Some(incarnation) = incarnation {
            self.peer.close_other_incarnations(incarnation);
        }
    }

    fn handle_frame(&self, frame: Frame) -> Result<(), Rejection> {
        self.endpoint.handle_frame(self.peer.address.id, frame)
    }

    fn handle_silence(&self, now_us: MonotonicUs) {
        self.peer.mark_unreachable(now_us);
    }
}
