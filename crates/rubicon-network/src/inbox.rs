//! Receive queues, bounded in bytes so that one origin cannot crowd out the others.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rubicon_types::NodeId;
use tokio::sync::mpsc;

use crate::Channel;
use crate::channel::count_dropped_message;
use crate::frame::{Frame, FrameKind};

/// Charged per queued message in addition to its payload.
const MESSAGE_OVERHEAD_BYTES: usize = 256;
/// Each origin may queue this much even when the queue as a whole is over its limit.
const RESERVED_BYTES_PER_ORIGIN: usize = 128 << 10;

/// The messages of one channel.
pub type Inbox = Receiver<(NodeId, Bytes)>;
/// The requests of one channel.
pub type Requests = Receiver<(NodeId, Bytes, Responder)>;

/// The receiving end of a channel. Each item starts with the authenticated origin.
pub struct Receiver<T> {
    receiver: mpsc::UnboundedReceiver<(T, Reservation)>,
}

impl<T> Receiver<T> {
    /// Returns the next item, or `None` if the channel was registered again. Cancel-safe.
    pub async fn recv(&mut self) -> Option<T> {
        self.receiver.recv().await.map(|(item, _)| item)
    }

    /// Returns the next item if one is queued.
    pub fn try_recv(&mut self) -> Option<T> {
        self.receiver.try_recv().ok().map(|(item, _)| item)
    }
}

/// Where a [`Responder`] sends its reply.
pub(crate) trait ReplySender: Send + Sync {
    fn send_reply(self: Arc<Self>, recipient: NodeId, frame: Frame);
}

/// Answers one request. Dropping it gives the caller [`crate::RequestError::Refused`].
pub struct Responder {
    endpoint: Weak<dyn ReplySender>,
    caller: NodeId,
    /// The frame that `drop` sends.
    reply: Frame,
}

impl Responder {
    pub(crate) fn new(
        endpoint: &Arc<impl ReplySender + 'static>,
        caller: NodeId,
        request: &Frame,
    ) -> Self {
        Self {
            endpoint: Arc::downgrade(endpoint) as _,
            caller,
            reply: Frame {
                request_id: request.request_id,
                ..Frame::new(FrameKind::Refusal, request.channel, Bytes::new())
            },
        }
    }

    /// Sends `payload` as the response.
    pub fn respond(mut self, payload: Bytes) {
        self.reply.kind = FrameKind::Response;
        self.reply.payload = payload;
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if let Some(endpoint) = self.endpoint.upgrade() {
            endpoint.send_reply(self.caller, self.reply.clone());
        }
    }
}

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    origin_bytes: BTreeMap<NodeId, usize>,
}

/// Queue capacity that is returned on drop.
struct Reservation {
    usage: Arc<Mutex<Usage>>,
    origin: NodeId,
    byte_count: usize,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut usage = self.usage.lock();
        usage.total_bytes -= self.byte_count;
        *usage.origin_bytes.entry(self.origin).or_default() -= self.byte_count;
    }
}

struct Route<T> {
    sender: mpsc::UnboundedSender<(T, Reservation)>,
    usage: Arc<Mutex<Usage>>,
}

impl<T> Route<T> {
    fn reserve(
        &self,
        origin: NodeId,
        byte_count: usize,
        limit_bytes: usize,
    ) -> Option<Reservation> {
        let mut usage = self.usage.lock();
        let is_queue_full = usage.total_bytes >= 4 * limit_bytes;
        let origin_bytes = usage.origin_bytes.entry(origin).or_default();
        if *origin_bytes >= limit_bytes
            || (is_queue_full && *origin_bytes + byte_count > RESERVED_BYTES_PER_ORIGIN)
        {
            return None;
        }
        *origin_bytes += byte_count;
        usage.total_bytes += byte_count;
        Some(Reservation {
            usage: Arc::clone(&self.usage),
            origin,
            byte_count,
        })
    }
}

/// The registered receivers, by channel.
pub(crate) struct Router<T> {
    routes: RwLock<BTreeMap<Channel, Route<T>>>,
}

impl<T> Router<T> {
    pub(crate) fn new() -> Self {
        Self {
            routes: RwLock::default(),
        }
    }

    pub(crate) fn register(&self, channel: Channel) -> Receiver<T> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let usage = Arc::default();
        self.routes.write().insert(channel, Route { sender, usage });
        Receiver { receiver }
    }

    /// Queues `item`, or drops it if `channel` has no receiver or `origin` is over its limit.
    pub(crate) fn deliver(&self, origin: NodeId, channel: Channel, payload_bytes: usize, item: T) {
        let routes = self.routes.read_recursive();
        let Some(route) = routes.get(&channel) else {
            return count_dropped_message("unregistered_channel");
        };
        let byte_count = payload_bytes + MESSAGE_OVERHEAD_BYTES;
        match route.reserve(origin, byte_count, channel.lane.get_max_message_bytes()) {
            Some(reservation) => drop(route.sender.send((item, reservation))),
            None => count_dropped_message("inbox_full"),
        }
    }
}
