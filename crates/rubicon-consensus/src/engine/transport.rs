//! The engine's three network channels.

use std::{collections::BTreeMap, fmt, io, num::NonZeroUsize, sync::Arc, time::SystemTime};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::IoBufs;
use commonware_utils::NZUsize;
use parking_lot::Mutex;
use rubicon_network::Channel;
use rubicon_types::MonotonicMs;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::blocker::MutingBlocker;
use super::scheme::{Identity, decode_identity, encode_identity};
use crate::node::Node;

const MAX_QUEUED_MESSAGES: NonZeroUsize = NZUsize!(2048);
/// Together with as many responses, this is within a peer's budget for [`Channel::Resolver`].
const MAX_REQUESTS_PER_PEER_PER_S: u32 = 64;
/// In a resolver message, the payload's tag follows a `u64` id.
const PAYLOAD_TAG_OFFSET: usize = 8;
const REQUEST_TAG: u8 = 0;

/// The origin's validator index, the payload, and its share of [`MAX_QUEUED_MESSAGES`].
type QueuedMessage = (u16, Bytes, Option<OwnedSemaphorePermit>);

/// The sending side of an [`InputReceiver`].
pub(super) struct Input {
    sender: mpsc::UnboundedSender<QueuedMessage>,
    permits: Arc<Semaphore>,
    local_validator: u16,
}

/// Skips what a peer has queued before it was blocked.
pub(super) struct InputReceiver(mpsc::UnboundedReceiver<QueuedMessage>, MutingBlocker);

impl fmt::Debug for InputReceiver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Input {
    pub fn new(node: &Node, blocker: &MutingBlocker) -> (Self, InputReceiver) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let input = Self {
            sender,
            permits: Arc::new(Semaphore::new(MAX_QUEUED_MESSAGES.get())),
            local_validator: node.members.get_local_validator(),
        };
        (input, InputReceiver(receiver, blocker.clone()))
    }

    /// Queues a message from validator index `origin`. A peer's is dropped if the queue is full.
    /// A local one never is: a restart replays every logged certificate, and may have the only copy.
    pub fn deliver(&self, origin: u16, payload: Bytes) {
        let permit = Arc::clone(&self.permits).try_acquire_owned().ok();
        let is_admitted = permit.is_some() || origin == self.local_validator;
        if !is_admitted || self.sender.send((origin, payload, permit)).is_err() {
            metrics::counter!("rubicon_master_dropped_messages_total").increment(1);
        }
    }
}

impl Receiver for InputReceiver {
    type Error = io::Error;
    type PublicKey = Identity;

    async fn recv(&mut self) -> io::Result<Message<Identity>> {
        loop {
            let (origin, payload, _) = self.0.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
            if !self.1.is_blocked(origin) {
                return Ok((encode_identity(origin), payload.into()));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        MAX_QUEUED_MESSAGES
    }
}

/// Discards the engine's broadcasts, because the machine routes votes and certificates.
#[derive(Clone)]
pub(super) struct DiscardingSender;

impl LimitedSender for DiscardingSender {
    type PublicKey = Identity;
    type Checked<'a> = Self;

    fn check(&mut self, _: Recipients<Identity>) -> Result<Self, SystemTime> {
        Ok(Self)
    }
}

impl CheckedSender for DiscardingSender {
    type PublicKey = Identity;

    fn recipients(&self) -> Vec<Identity> {
        Vec::new()
    }

    fn send(self, _: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        Unreliable::new(Feedback::Ok)
    }
}

/// Limits the rate of certificate requests. The resolver requests all missing certificates at once.
/// A peer reads messages over its budget slowly, so every response would then time out.
#[derive(Default)]
struct RequestLimiter {
    window_end_ms: MonotonicMs,
    /// By validator index.
    request_counts: BTreeMap<u16, u32>,
}

impl RequestLimiter {
    fn admit_request(&mut self, peer: u16, now_ms: MonotonicMs) -> bool {
        if now_ms >= self.window_end_ms {
            self.window_end_ms = now_ms + 1_000;
            self.request_counts.clear();
        }
        let request_count = self.request_counts.entry(peer).or_default();
        *request_count += 1;
        *request_count <= MAX_REQUESTS_PER_PEER_PER_S
    }
}

/// Sends the engine's certificate requests and responses, each of which has one recipient.
#[derive(Clone)]
pub(super) struct ResolverSender {
    node: Arc<Node>,
    limiter: Arc<Mutex<RequestLimiter>>,
    recipient: Option<Identity>,
}

impl ResolverSender {
    pub fn start(node: &Arc<Node>, blocker: &MutingBlocker) -> (Self, InputReceiver) {
        let (input, receiver) = Input::new(node, blocker);
        let mut inbox = node.network.register(Channel::Resolver);
        let members = Arc::clone(&node.members);
        node.runtime.spawn("master_resolver", async move {
            while let Some((origin, payload)) = inbox.recv().await {
                if let Some(peer) = members.find_validator(origin) {
                    input.deliver(peer, payload);
                }
            }
        });
        let sender = Self {
            node: Arc::clone(node),
            limiter: Arc::default(),
            recipient: None,
        };
        (sender, receiver)
    }
}

impl LimitedSender for ResolverSender {
    type PublicKey = Identity;
    type Checked<'a> = Self;

    fn check(&mut self, recipients: Recipients<Identity>) -> Result<Self, SystemTime> {
        let recipient = match recipients {
            Recipients::One(recipient) => Some(recipient),
            Recipients::All | Recipients::Some(_) => None,
        };
        let node = &self.node;
        Ok(Self {
            node: Arc::clone(&self.node),
            limiter: Arc::clone(&self.limiter),
            // An empty recipient list makes the resolver try another peer at once.
            recipient: recipient.filter(|peer| node.is_reachable(decode_identity(peer))),
        })
    }
}

impl CheckedSender for ResolverSender {
    type PublicKey = Identity;

    fn recipients(&self) -> Vec<Identity> {
        self.recipient.iter().cloned().collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        if let Some(recipient) = &self.recipient {
            let node = &self.node;
            let peer = decode_identity(recipient);
            let payload: Bytes = message.into().coalesce().into();
            // The resolver repeats a dropped request after its timeout.
            if payload.get(PAYLOAD_TAG_OFFSET) != Some(&REQUEST_TAG)
                || (self.limiter.lock()).admit_request(peer, node.monotonic_ms())
            {
                (node.network).send(node.members.get_node(peer), Channel::Resolver, payload);
            }
        }
        Unreliable::new(Feedback::Ok)
    }
}
