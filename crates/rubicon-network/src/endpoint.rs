//! The state that one process's tasks share, and the dispatch of frames.

use std::collections::BTreeMap;
use std::future::Future;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rubicon_runtime::Runtime;
use rubicon_types::{MemberStatus, NodeEntry, NodeId, Topology};
use tokio::sync::{oneshot, watch};

use crate::channel::count_dropped_message;
use crate::connection::Direction;
use crate::delay_line::{DelayLines, SendDelays};
use crate::delivery::{Delivery, DeliveryFilter, DeliveryKind};
use crate::early_messages::EarlyMessages;
use crate::frame::{Frame, FrameKind, UNKNOWN_EPOCH};
use crate::gate::{Gate, Rejection};
use crate::inbox::{ReplySender, Responder, Router};
use crate::link::{LinkHost, Peer};
use crate::reassembly::ReassemblyBudget;
use crate::relays::MulticastState;
use crate::transport::{Dialer, DialerClaim, PeerAddress, RecordStream};
use crate::unlisted::{UNLISTED_NODE, UnlistedDialer, UnlistedSlot};
use crate::{Channel, EpochScope, Identity, Lane, RequestError};

/// What the simulation charges for receiving and decoding a message, besides its cost per byte.
/// Handlers charge for the signatures that they verify.
const DELIVERY_COST_US: u64 = 10;

/// Handles [`FrameKind::Relay`] and [`FrameKind::Forward`] frames.
type MulticastHandler = fn(&Arc<Endpoint>, NodeId, Frame) -> Result<(), Rejection>;

pub(crate) struct Endpoint {
    pub(crate) runtime: Runtime,
    pub(crate) identity: Identity,
    /// Distinguishes this run of the process from earlier ones.
    incarnation: u64,
    dialer: Arc<dyn Dialer>,
    pub(crate) messages: Router<(NodeId, Bytes)>,
    pub(crate) requests: Router<(NodeId, Bytes, Responder)>,
    pub(crate) multicast: MulticastState,
    pub(crate) reassembly: ReassemblyBudget,
    pub(crate) gate: Gate,
    epoch: AtomicU32,
    early_messages: Mutex<EarlyMessages>,
    pub(crate) topology: watch::Sender<Arc<Topology>>,
    /// The processes of `topology`.
    peers: RwLock<BTreeMap<NodeId, Arc<Peer>>>,
    pub(crate) unlisted: UnlistedSlot,
    /// The bytes sent, by the name of the recipients' site.
    pub(crate) site_counters: Mutex<BTreeMap<String, Arc<AtomicU64>>>,
    next_request_id: AtomicU64,
    is_partitioned: AtomicBool,
    delay_lines: RwLock<Option<DelayLines<(NodeId, Frame)>>>,
    multicast_handler: MulticastHandler,
    filter: Option<DeliveryFilter>,
}

impl Endpoint {
    pub(crate) fn new(
        runtime: &Runtime,
        identity: Identity,
        topology: Topology,
        gate: Gate,
        dialer: Arc<dyn Dialer>,
        multicast_handler: MulticastHandler,
        filter: Option<DeliveryFilter>,
    ) -> Arc<Self> {
        // An alert on an increase needs a sample from before it.
        metrics::counter!("rubicon_network_duplicate_identities_total").increment(0);
        let topology = Arc::new(topology);
        let endpoint = Arc::new(Self {
            runtime: runtime.clone(),
            identity,
            incarnation: runtime.random_u64(),
            dialer,
            messages: Router::new(),
            requests: Router::new(),
            multicast: MulticastState::default(),
            reassembly: ReassemblyBudget::default(),
            gate,
            epoch: AtomicU32::new(UNKNOWN_EPOCH),
            early_messages: Mutex::default(),
            topology: watch::Sender::new(topology.clone()),
            peers: RwLock::default(),
            unlisted: UnlistedSlot::default(),
            site_counters: Mutex::default(),
            // Random, so that a response to an earlier incarnation matches no request.
            next_request_id: AtomicU64::new(runtime.random_u64()),
            is_partitioned: AtomicBool::new(false),
            delay_lines: RwLock::default(),
            multicast_handler,
            filter,
        });
        endpoint.replace_peers(&topology);
        endpoint
    }

    /// Replaces the topology with the result of `update`, if it has one.
    pub(crate) fn update_topology(&self, update: impl FnOnce(&Topology) -> Option<Topology>) {
        self.topology.send_if_modified(|topology| {
            let updated = update(topology).inspect(|updated| self.replace_peers(updated));
            updated
                .map(|updated| *topology = Arc::new(updated))
                .is_some()
        });
    }

    /// Disconnects the peers that `topology` lacks, or lists with another key or address.
    fn replace_peers(&self, topology: &Topology) {
        self.gate.set_origins(topology);
        let mut peers = self.peers.write();
        let mut removed = std::mem::take(&mut *peers);
        for (id, entry, _) in topology.iter_all() {
            let address = PeerAddress {
                id,
                public_key: self.dialer.get_public_key(id, entry),
                host_and_port: entry.peer_address.clone(),
            };
            let unchanged = removed
                .extract_if(id..=id, |_, peer| peer.address == address)
                .next();
            peers.insert(
                id,
                unchanged.map_or_else(|| Peer::new(address), |(_, peer)| peer),
            );
        }
        drop(peers);
        removed.values().for_each(|peer| peer.close_links());
        self.unlisted.drop_candidate();
    }

    pub(crate) fn get_peer(&self, id: NodeId) -> Option<Arc<Peer>> {
        match id {
            UNLISTED_NODE => self.unlisted.get_peer(),
            _ => self.get_listed_peer(id),
        }
    }

    fn get_listed_peer(&self, id: NodeId) -> Option<Arc<Peer>> {
        self.peers.read().get(&id).cloned()
    }

    /// Whether a dialer of `client` may connect, once it has proved its key.
    pub(crate) fn accepts_dialer(&self, dialer: &DialerClaim, client: IpAddr) -> bool {
        match self.get_listed_peer(dialer.id) {
            Some(peer) => peer.address.public_key == dialer.public_key,
            None => {
                dialer.id >= NodeId::FIRST_JOINED
                    && dialer.lane == Lane::Control
                    && (self.unlisted).accepts_client(client, self.runtime.monotonic_us())
            }
        }
    }

    /// Starts the connection of an accepted `dialer`. The topology may have changed during its handshake.
    pub(crate) fn add_dialer(
        self: &Arc<Self>,
        dialer: DialerClaim,
        client: IpAddr,
        stream: RecordStream,
    ) {
        match self.get_listed_peer(dialer.id) {
            Some(peer) if peer.address.public_key == dialer.public_key => {
                (peer.get_link(dialer.lane)).add_connection(self, Direction::Accepted, stream);
            }
            None if self.accepts_dialer(&dialer, client) => {
                self.unlisted.offer_dialer(UnlistedDialer {
                    client,
                    public_key: dialer.public_key,
                    stream,
                    connected_at_us: self.runtime.monotonic_us(),
                });
            }
            _ => {}
        }
    }

    pub(crate) fn set_send_delays(self: &Arc<Self>, delays: SendDelays) {
        let mut lines = self.delay_lines.write();
        if lines.as_ref().map(|lines| &lines.delays) != Some(&delays) {
            let endpoint = Arc::clone(self);
            let release = move |(recipient, frame)| endpoint.enqueue_frame(recipient, frame);
            *lines = (delays != SendDelays::default())
                .then(|| DelayLines::start(&self.runtime, delays, release));
        }
    }

    pub(crate) fn set_partitioned(&self, is_partitioned: bool) {
        self.is_partitioned.store(is_partitioned, Ordering::Relaxed);
    }

    pub(crate) fn set_epoch(&self, epoch: u32) {
        let mut early_messages = self.early_messages.lock();
        if self.epoch.swap(epoch, Ordering::Relaxed) != epoch {
            (Channel::ALL.iter())
                .filter(|channel| channel.get_policy().epoch_scope == EpochScope::SameEpoch)
                .for_each(|&channel| self.messages.discard_all(channel));
        }
        for (origin, frame) in early_messages.take_messages(self.runtime.monotonic_us()) {
            if let Err(rejection) = self.deliver_in_epoch(origin, frame, epoch) {
                count_dropped_message(rejection.get_label());
            }
        }
    }

    pub(crate) fn create_message(&self, channel: Channel, payload: Bytes) -> Frame {
        Frame {
            epoch: self.epoch.load(Ordering::Relaxed),
            ..Frame::new(FrameKind::Message, channel, payload)
        }
    }

    pub(crate) fn send_frame(self: &Arc<Self>, recipient: NodeId, frame: Frame) {
        if frame.is_oversized() {
            let (channel, payload_bytes) = (frame.channel, frame.payload.len());
            tracing::error!(
                ?channel,
                payload_bytes,
                "message exceeds the channel's limit"
            );
            count_dropped_message("oversized");
        } else if recipient == self.identity.local_id {
            let _ = self.handle_frame(recipient, frame);
        } else if let Some(lines) = &*self.delay_lines.read() {
            let topology = self.topology.borrow().clone();
            let entry = topology.get_node(recipient);
            lines.push(
                entry.map_or("", NodeEntry::get_site_name),
                (recipient, frame),
            );
        } else {
            self.enqueue_frame(recipient, frame);
        }
    }

    fn enqueue_frame(self: &Arc<Self>, recipient: NodeId, frame: Frame) {
        if let Some(peer) = self.get_peer(recipient)
            && !self.is_partitioned()
        {
            peer.get_link(frame.channel.get_lane()).enqueue(self, frame);
        }
    }

    /// Sends `frame` with a new request id. The returned future has no timeout.
    pub(crate) fn send_request(
        self: &Arc<Self>,
        recipient: NodeId,
        mut frame: Frame,
    ) -> impl Future<Output = Result<Bytes, RequestError>> + Send + use<> {
        let (sender, receiver) = oneshot::channel();
        frame.request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let guard = RequestGuard {
            endpoint: Arc::clone(self),
            recipient,
            lane: frame.channel.get_lane(),
            request_id: frame.request_id,
        };
        if frame.is_oversized() {
            let _ = sender.send(Err(RequestError::TooLarge(frame.payload.len())));
        } else if let Some(peer) = self.get_peer(recipient) {
            peer.get_link(guard.lane).insert_request(
                frame.request_id,
                self.runtime.monotonic_us(),
                sender,
            );
            self.send_frame(recipient, frame);
        }
        async move {
            let _guard = guard;
            receiver.await.unwrap_or(Err(RequestError::Unreachable))
        }
    }

    /// Checks a message or request against the channel table, and charges its cost to `origin`.
    fn admit_frame(&self, origin: NodeId, frame: &Frame) -> Result<(), Rejection> {
        if origin != self.identity.local_id {
            let (channel, byte_count) = (frame.channel, frame.payload.len());
            let now_us = self.runtime.monotonic_us();
            self.gate
                .check_message(origin, channel, byte_count, now_us)?;
            let cost_us = channel.get_policy().compute_cost_us(byte_count);
            self.gate.charge_cost(origin, channel, cost_us, now_us);
            let byte_cost_us = channel.get_policy().compute_byte_cost_us(byte_count);
            self.runtime
                .charge_cpu_time(DELIVERY_COST_US + byte_cost_us);
        }
        Ok(())
    }

    /// Queues a [`FrameKind::Message`] from the authenticated `origin`.
    pub(crate) fn deliver_message(&self, origin: NodeId, frame: Frame) -> Result<(), Rejection> {
        // The lock orders this message after those that `set_epoch` releases, or before it discards.
        let mut early_messages = self.early_messages.lock();
        let local_epoch = self.epoch.load(Ordering::Relaxed);
        if local_epoch.checked_add(1) == Some(frame.epoch)
            && self.needs_next_epoch(origin, &frame)?
        {
            early_messages.push_message(self.runtime.monotonic_us(), origin, frame);
            return Ok(());
        }
        if frame.channel.get_policy().epoch_scope == EpochScope::AnyEpoch {
            drop(early_messages);
        }
        self.deliver_in_epoch(origin, frame, local_epoch)
    }

    /// Whether `frame`, a message of the next epoch, can be delivered only in that epoch. If so,
    /// `origin` is charged for it.
    fn needs_next_epoch(&self, origin: NodeId, frame: &Frame) -> Result<bool, Rejection> {
        let (channel, byte_count) = (frame.channel, frame.payload.len());
        let (policy, now_us) = (channel.get_policy(), self.runtime.monotonic_us());
        let is_joining = self.topology.borrow().get_status(origin) == Some(MemberStatus::Joining);
        if policy.epoch_scope == EpochScope::AnyEpoch && !is_joining {
            return Ok(false);
        }
        self.gate
            .check_limits(origin, channel, byte_count, now_us)?;
        (self.gate).charge_cost(origin, channel, policy.compute_cost_us(byte_count), now_us);
        Ok(true)
    }

    fn deliver_in_epoch(
        &self,
        origin: NodeId,
        frame: Frame,
        local_epoch: u32,
    ) -> Result<(), Rejection> {
        self.admit_frame(origin, &frame)?;
        let Frame {
            channel,
            epoch,
            payload,
            ..
        } = frame;
        if channel.get_policy().epoch_scope == EpochScope::SameEpoch
            && epoch != local_epoch
            && ![epoch, local_epoch].contains(&UNKNOWN_EPOCH)
        {
            count_dropped_message("other_epoch");
        } else if let Some(payload) =
            self.apply_filter(DeliveryKind::Message, origin, channel, payload)
        {
            self.messages
                .deliver(origin, channel, payload.len(), (origin, payload));
        }
        Ok(())
    }

    fn deliver_request(self: &Arc<Self>, caller: NodeId, frame: Frame) -> Result<(), Rejection> {
        // Dropping a responder refuses the request.
        let create_responder = || Responder::new(self, caller, &frame);
        self.admit_frame(caller, &frame)
            .inspect_err(|_| drop(create_responder()))?;
        let (channel, payload) = (frame.channel, frame.payload.clone());
        if let Some(payload) = self.apply_filter(DeliveryKind::Request, caller, channel, payload) {
            let responder = create_responder();
            self.requests
                .deliver(caller, channel, payload.len(), (caller, payload, responder));
        }
        Ok(())
    }

    fn deliver_response(&self, sender: NodeId, frame: Frame) {
        let result = if frame.kind == FrameKind::Refusal {
            Some(Err(RequestError::Refused))
        } else if frame.payload.is_empty() {
            Some(Ok(frame.payload))
        } else {
            self.apply_filter(DeliveryKind::Response, sender, frame.channel, frame.payload)
                .map(Ok)
        };
        if let Some(result) = result {
            self.complete_request(sender, frame.channel.get_lane(), frame.request_id, result);
        }
    }

    fn complete_request(
        &self,
        peer: NodeId,
        lane: Lane,
        request_id: u64,
        result: Result<Bytes, RequestError>,
    ) {
        let peer = self.get_peer(peer);
        if let Some(sender) = peer.and_then(|peer| peer.get_link(lane).remove_request(request_id)) {
            let _ = sender.send(result);
        }
    }

    fn apply_filter(
        &self,
        kind: DeliveryKind,
        origin: NodeId,
        channel: Channel,
        payload: Bytes,
    ) -> Option<Bytes> {
        let Some(filter) = &self.filter else {
            return Some(payload);
        };
        filter(Delivery {
            kind,
            origin,
            recipient: self.identity.local_id,
            epoch: self.epoch.load(Ordering::Relaxed),
            channel,
            payload,
        })
    }
}

impl LinkHost for Endpoint {
    fn runtime(&self) -> &Runtime {
        &self.runtime
    }

    fn incarnation(&self) -> u64 {
        self.incarnation
    }

    fn dialer(&self) -> &dyn Dialer {
        &*self.dialer
    }

    fn reassembly(&self) -> &ReassemblyBudget {
        &self.reassembly
    }

    fn is_partitioned(&self) -> bool {
        self.is_partitioned.load(Ordering::Relaxed)
    }

    fn get_site_counter(&self, peer: NodeId) -> Arc<AtomicU64> {
        let topology = self.topology.borrow().clone();
        let site = &topology.get_site_names()[topology.get_site(peer).index()];
        Arc::clone(self.site_counters.lock().entry(site.clone()).or_default())
    }

    fn handle_frame(self: &Arc<Self>, sender: NodeId, frame: Frame) -> Result<(), Rejection> {
        if sender == UNLISTED_NODE && !self.unlisted.is_awaited_response(&frame) {
            return Err(Rejection::WrongRole);
        }
        match frame.kind {
            FrameKind::Response | FrameKind::Refusal => {
                self.deliver_response(sender, frame);
                Ok(())
            }
            FrameKind::Message => self.deliver_message(sender, frame),
            FrameKind::Request => self.deliver_request(sender, frame),
            FrameKind::Relay | FrameKind::Forward => (self.multicast_handler)(self, sender, frame),
        }
    }
}

impl ReplySender for Endpoint {
    fn send_reply(self: Arc<Self>, recipient: NodeId, frame: Frame) {
        let cost_us = frame
            .channel
            .get_policy()
            .compute_byte_cost_us(frame.payload.len());
        self.gate.charge_cost(
            recipient,
            frame.channel,
            cost_us,
            self.runtime.monotonic_us(),
        );
        self.send_frame(recipient, frame);
    }
}

/// Removes a pending request when its future is dropped.
struct RequestGuard {
    endpoint: Arc<Endpoint>,
    recipient: NodeId,
    lane: Lane,
    request_id: u64,
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        let result = Err(RequestError::Timeout);
        self.endpoint
            .complete_request(self.recipient, self.lane, self.request_id, result);
    }
}
