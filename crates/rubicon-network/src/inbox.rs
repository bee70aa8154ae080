//! Receive queues. Each origin has its own, bounded in bytes, and they are read in round-robin order.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rubicon_types::NodeId;
use tokio::sync::Notify;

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
    route: Arc<Route<T>>,
}

impl<T> Receiver<T> {
    /// Returns the next item, or `None` if the channel was registered again. Cancel-safe.
    pub async fn recv(&mut self) -> Option<T> {
        // A flood must not keep the receiving task from yielding its thread.
        tokio::task::coop::consume_budget().await;
        loop {
            if let Some(item) = self.try_recv() {
                return Some(item);
            }
            if self.route.queues.lock().is_closed {
                return None;
            }
            self.route.signal.notified().await;
        }
    }

    /// Returns the next item if one is queued.
    pub fn try_recv(&mut self) -> Option<T> {
        self.route.queues.lock().pop_item()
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

struct OriginQueue<T> {
    /// Each item with the bytes that it is charged. Never empty.
    items: VecDeque<(T, usize)>,
    byte_count: usize,
}

struct Queues<T> {
    by_origin: BTreeMap<NodeId, OriginQueue<T>>,
    /// The keys of `by_origin`, in the order in which they are read.
    read_order: VecDeque<NodeId>,
    total_bytes: usize,
    is_closed: bool,
}

impl<T> Queues<T> {
    fn has_capacity(&self, origin: NodeId, byte_count: usize, channel: Channel) -> bool {
        let origin_bytes = self
            .by_origin
            .get(&origin)
            .map_or(0, |queue| queue.byte_count);
        origin_bytes < channel.get_policy().get_max_queued_bytes()
            && (self.total_bytes < 4 * channel.get_lane().get_max_message_bytes()
                || origin_bytes + byte_count <= RESERVED_BYTES_PER_ORIGIN)
    }

    fn push_item(&mut self, origin: NodeId, byte_count: usize, item: T) {
        let queue = self.by_origin.entry(origin).or_insert_with(|| {
            self.read_order.push_back(origin);
            OriginQueue {
                items: VecDeque::new(),
                byte_count: 0,
            }
        });
        queue.items.push_back((item, byte_count));
        queue.byte_count += byte_count;
        self.total_bytes += byte_count;
    }

    fn pop_item(&mut self) -> Option<T> {
        let origin = self.read_order.pop_front()?;
        let queue = self.by_origin.get_mut(&origin)?;
        let (item, byte_count) = queue.items.pop_front()?;
        queue.byte_count -= byte_count;
        self.total_bytes -= byte_count;
        if queue.items.is_empty() {
            self.by_origin.remove(&origin);
        } else {
            self.read_order.push_back(origin);
        }
        Some(item)
    }

    fn remove_queue(&mut self, origin: NodeId) -> Option<OriginQueue<T>> {
        let queue = self.by_origin.remove(&origin)?;
        self.read_order.retain(|other| *other != origin);
        self.total_bytes -= queue.byte_count;
        Some(queue)
    }
}

struct Route<T> {
    queues: Mutex<Queues<T>>,
    signal: Notify,
}

/// The registered receivers, by channel.
pub(crate) struct Router<T> {
    routes: RwLock<BTreeMap<Channel, Weak<Route<T>>>>,
}

impl<T> Router<T> {
    pub(crate) fn new() -> Self {
        Self {
            routes: RwLock::default(),
        }
    }

    pub(crate) fn register(&self, channel: Channel) -> Receiver<T> {
        let route = Arc::new(Route {
            queues: Mutex::new(Queues {
                by_origin: BTreeMap::new(),
                read_order: VecDeque::new(),
                total_bytes: 0,
                is_closed: false,
            }),
            signal: Notify::new(),
        });
        let replaced = self.routes.write().insert(channel, Arc::downgrade(&route));
        if let Some(replaced) = replaced.as_ref().and_then(Weak::upgrade) {
            replaced.queues.lock().is_closed = true;
            replaced.signal.notify_one();
        }
        Receiver { route }
    }

    fn find_route(&self, channel: Channel) -> Option<Arc<Route<T>>> {
        self.routes.read().get(&channel)?.upgrade()
    }

    pub(crate) fn discard_queue(&self, origin: NodeId, channel: Channel) {
        // Dropping a responder sends a frame, so the items outlive the lock.
        let route = self.find_route(channel);
        drop(route.and_then(|route| route.queues.lock().remove_queue(origin)));
    }

    pub(crate) fn discard_all(&self, channel: Channel) {
        if let Some(route) = self.find_route(channel) {
            while route.queues.lock().pop_item().is_some() {}
        }
    }

    /// Queues `item`, or drops it if `channel` has no receiver or `origin` is over its limit.
    pub(crate) fn deliver(&self, origin: NodeId, channel: Channel, payload_bytes: usize, item: T) {
        let Some(route) = self.find_route(channel) else {
            return count_dropped_message("unregistered_channel");
        };
        let byte_count = payload_bytes + MESSAGE_OVERHEAD_BYTES;
        let mut queues = route.queues.lock();
        if !queues.has_capacity(origin, byte_count, channel) {
            return count_dropped_message("inbox_full");
        }
        queues.push_item(origin, byte_count, item);
        drop(queues);
        route.signal.notify_one();
    }
}
