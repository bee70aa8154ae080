//! The state that one process's tasks share, and the dispatch of frames.

use std::future::Future;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use rubicon_runtime::Runtime;
use rubicon_types::{NodeId, PublicKey};
use tokio::sync::oneshot;

use crate::channel::count_dropped_message;
use crate::delay_line::DelayLine;
use crate::delivery::{Delivery, DeliveryFilter, DeliveryKind};
use crate::frame::{Frame, FrameKind};
use crate::inbox::{ReplySender, Responder, Router};
use crate::link::{LinkHost, Peer};
use crate::reassembly::ReassemblyBudget;
use crate::relays::MulticastState;
use crate::transport::Dialer;
use crate::{Channel, Identity, Lane, RequestError};

/// Handles [`FrameKind::Relay`] and [`FrameKind::Forward`] frames.
type MulticastHandler = fn(&Arc<Endpoint>, NodeId, Frame);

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
    peers: Vec<Peer>,
    next_request_id: AtomicU64,
    is_partitioned: AtomicBool,
    delay_line: RwLock<Option<DelayLine<(NodeId, Frame)>>>,
    multicast_handler: MulticastHandler,
    filter: Option<DeliveryFilter>,
}

impl Endpoint {
    pub(crate) fn new(
        runtime: &Runtime,
        identity: Identity,
        public_keys: &[PublicKey],
        dialer: Arc<dyn Dialer>,
        multicast_handler: MulticastHandler,
        filter: Option<DeliveryFilter>,
    ) -> Arc<Self> {
        // An alert on an increase needs a sample from before it.
        metrics::counter!("rubicon_network_duplicate_identities_total").increment(0);
        let peers = (0..=u16::MAX).zip(public_keys);
        Arc::new(Self {
            runtime: runtime.clone(),
            identity,
            incarnation: runtime.random_u64(),
            dialer,
            messages: Router::new(),
            requests: Router::new(),
            multicast: MulticastState::default(),
            reassembly: ReassemblyBudget::default(),
            peers: peers.map(|(id, key)| Peer::new(NodeId(id), *key)).collect(),
            // Random, so that a response to an earlier incarnation matches no request.
            next_request_id: AtomicU64::new(runtime.random_u64()),
            is_partitioned: AtomicBool::new(false),
            delay_line: RwLock::default(),
            multicast_handler,
            filter,
        })
    }

    pub(crate) fn set_send_delay(self: &Arc<Self>, delay: Duration) {
        let mut line = self.delay_line.write();
        if line.as_ref().map_or(Duration::ZERO, |line| line.delay) != delay {
            let endpoint = Arc::clone(self);
            let release = move |(recipient, frame)| endpoint.enqueue_frame(recipient, frame);
            *line = (!delay.is_zero()).then(|| DelayLine::start(&self.runtime, delay, release));
        }
    }

    pub(crate) fn set_partitioned(&self, is_partitioned: bool) {
        self.is_partitioned.store(is_partitioned, Ordering::Relaxed);
    }

    pub(crate) fn send_frame(self: &Arc<Self>, recipient: NodeId, frame: Frame) {
        if frame.is_oversized() && frame.kind != FrameKind::Forward {
            let (channel, payload_bytes) = (frame.channel, frame.payload.len());
            tracing::error!(?channel, payload_bytes, "message exceeds the lane's limit");
            count_dropped_message("oversized");
        } else if recipient == self.identity.local_id {
            self.handle_frame(recipient, frame);
        } else if let Some(line) = &*self.delay_line.read() {
            line.push((recipient, frame));
        } else {
            self.enqueue_frame(recipient, frame);
        }
    }

    fn enqueue_frame(self: &Arc<Self>, recipient: NodeId, frame: Frame) {
        if let Some(peer) = self.get_peer(recipient)
            && !self.is_partitioned()
        {
            peer.get_link(frame.channel.lane).enqueue(self, frame);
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
            lane: frame.channel.lane,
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

    pub(crate) fn deliver_message(&self, origin: NodeId, channel: Channel, payload: Bytes) {
        if let Some(payload) = self.apply_filter(DeliveryKind::Message, origin, channel, payload) {
            self.messages
                .deliver(origin, channel, payload.len(), (origin, payload));
        }
    }

    fn deliver_request(self: &Arc<Self>, caller: NodeId, frame: Frame) {
        let (channel, payload) = (frame.channel, frame.payload.clone());
        if let Some(payload) = self.apply_filter(DeliveryKind::Request, caller, channel, payload) {
            let responder = Responder::new(self, caller, &frame);
            self.requests
                .deliver(caller, channel, payload.len(), (caller, payload, responder));
        }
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
            self.complete_request(sender, frame.channel.lane, frame.request_id, result);
        }
    }

    fn complete_request(
        &self,
        peer: NodeId,
        lane: Lane,
        request_id: u64,
        result: Result<Bytes, RequestError>,
    ) {
        let link = self.get_peer(peer).map(|peer| peer.get_link(lane));
        if let Some(sender) = link.and_then(|link| link.remove_request(request_id)) {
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

    fn get_peer(&self, id: NodeId) -> Option<&Peer> {
        self.peers.get(id.index())
    }

    fn is_partitioned(&self) -> bool {
        self.is_partitioned.load(Ordering::Relaxed)
    }

    fn handle_frame(self: &Arc<Self>, sender: NodeId, frame: Frame) {
        match frame.kind {
            FrameKind::Message => self.deliver_message(sender, frame.channel, frame.payload),
            FrameKind::Request => self.deliver_request(sender, frame),
            FrameKind::Response | FrameKind::Refusal => self.deliver_response(sender, frame),
            FrameKind::Relay | FrameKind::Forward => (self.multicast_handler)(self, sender, frame),
        }
    }
}

impl ReplySender for Endpoint {
    fn send_reply(self: Arc<Self>, recipient: NodeId, frame: Frame) {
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
