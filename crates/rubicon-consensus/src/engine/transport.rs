//! The engine's three network channels.

use std::{fmt, io, num::NonZeroUsize, sync::Arc, time::SystemTime};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::IoBufs;
use commonware_utils::NZUsize;
use rubicon_network::Channel;
use tokio::sync::mpsc;

use super::blocker::MutingBlocker;
use super::scheme::{Identity, decode_identity, encode_identity};
use crate::node::Node;

const MAX_QUEUED_MESSAGES: NonZeroUsize = NZUsize!(2048);

/// The sending side of an [`InputReceiver`].
pub(super) struct Input(mpsc::Sender<(u16, Bytes)>);

/// Skips what a peer has queued before it was blocked.
pub(super) struct InputReceiver(mpsc::Receiver<(u16, Bytes)>, MutingBlocker);

impl fmt::Debug for InputReceiver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Input {
    pub fn new(blocker: &MutingBlocker) -> (Self, InputReceiver) {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_MESSAGES.get());
        (Self(sender), InputReceiver(receiver, blocker.clone()))
    }

    /// Queues a message from validator index `origin`, or drops it if the queue is full.
    pub fn deliver(&self, origin: u16, payload: Bytes) {
        if self.0.try_send((origin, payload)).is_err() {
            metrics::counter!("rubicon_master_dropped_messages_total").increment(1);
        }
    }
}

impl Receiver for InputReceiver {
    type Error = io::Error;
    type PublicKey = Identity;

    async fn recv(&mut self) -> io::Result<Message<Identity>> {
        loop {
            let (origin, payload) = self.0.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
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

/// Sends the engine's certificate requests and responses, each of which has one recipient.
#[derive(Clone)]
pub(super) struct ResolverSender {
    node: Arc<Node>,
    recipient: Option<Identity>,
}

impl ResolverSender {
    pub fn start(node: &Arc<Node>, blocker: &MutingBlocker) -> (Self, InputReceiver) {
        let (input, receiver) = Input::new(blocker);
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
            let (recipient, payload) = (decode_identity(recipient), message.into().coalesce());
            (node.network).send(
                node.members.get_node(recipient),
                Channel::Resolver,
                payload.into(),
            );
        }
        Unreliable::new(Feedback::Ok)
    }
}
