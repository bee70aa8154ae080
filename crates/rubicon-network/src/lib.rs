//! Authenticated, best-effort messaging between the processes of a chain.
//!
//! A [`Network`] sends messages, requests and multicasts on the [`Channel`]s of one table. Each peer has
//! one lazily dialed link per [`Lane`]. The same code runs over TCP ([`Network::bind`]) and over
//! the in-memory [`simulated::Fabric`]. Any message can be lost, so every protocol above this
//! crate retries or repairs.

mod channel;
mod connection;
mod delay_line;
mod delivery;
mod early_messages;
mod endpoint;
mod frame;
#[doc(hidden)]
pub mod fuzzing;
mod gate;
mod handshake;
mod identity;
mod inbox;
mod incarnations;
mod link;
mod multicast;
mod reassembly;
mod relay_groups;
mod relays;
mod send_progress;
pub mod simulated;
mod table;
mod tcp;
mod transport;
mod unlisted;

use std::collections::BTreeMap;
use std::future::Future;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use rubicon_runtime::Runtime;
use rubicon_types::{Genesis, Membership, NodeId, Topology};
use tokio::sync::watch;

pub use channel::{
    ChannelPolicy, EpochScope, Lane, MAX_CONTROL_MESSAGE_BYTES, MAX_MESSAGE_BYTES, RequestError,
    Routing, Senders,
};
pub use delay_line::SendDelays;
use endpoint::Endpoint;
use frame::{Frame, FrameKind};
pub use gate::MUTE_DURATION_MS;
pub use identity::Identity;
pub use inbox::{Inbox, Receiver, Requests, Responder};
pub use send_progress::{SendProgress, SendState};
pub use table::Channel;
pub use unlisted::{UNLISTED_NODE, UnlistedPeer};

/// One process's handle to its peers. Cloning is cheap.
#[derive(Clone)]
pub struct Network {
    endpoint: Arc<Endpoint>,
}

impl Network {
    /// Listens on `listen_address` and reaches the peers of `topology` over TCP.
    ///
    /// # Errors
    ///
    /// Returns an error if the address cannot be bound or `identity` does not match `topology`.
    pub fn bind(
        runtime: &Runtime,
        identity: Identity,
        topology: &Topology,
        listen_address: std::net::SocketAddr,
    ) -> std::io::Result<Self> {
        let listener = tcp::bind_listener(listen_address)?;
        Self::from_listener(runtime, identity, topology, listener)
    }

    /// Like [`Self::bind`], with a listener that is already bound.
    ///
    /// # Errors
    ///
    /// Returns an error if `identity` does not match `topology`.
    pub fn from_listener(
        runtime: &Runtime,
        identity: Identity,
        topology: &Topology,
        listener: tokio::net::TcpListener,
    ) -> std::io::Result<Self> {
        let endpoint = tcp::start_endpoint(runtime, identity, topology, listener)?;
        Ok(Self { endpoint })
    }

    /// Returns the local process's id.
    pub fn local_id(&self) -> NodeId {
        self.endpoint.identity.local_id
    }

    /// Returns the processes that may connect now.
    pub fn get_topology(&self) -> Arc<Topology> {
        self.endpoint.topology.borrow().clone()
    }

    /// Subscribes to [`Self::get_topology`].
    pub fn watch_topology(&self) -> watch::Receiver<Arc<Topology>> {
        self.endpoint.topology.subscribe()
    }

    /// Applies `membership` to the topology, unless that has an equal or a later one. Retired peers
    /// are disconnected, and cannot connect again.
    pub fn update_membership(&self, genesis: &Genesis, membership: &Membership) {
        self.endpoint.update_topology(|topology| {
            (topology.get_membership())
                .is_none_or(|known| membership.supersedes(known))
                .then(|| topology.apply_membership(genesis, membership))
        });
    }

    /// Waits up to `timeout` for a dialer that claims a joined process's id which the topology lacks.
    /// Requests to [`UNLISTED_NODE`] then reach it. It is not authenticated, so verify its responses.
    pub async fn accept_unlisted_peer(&self, timeout: Duration) -> Option<UnlistedPeer> {
        let (runtime, slot) = (&self.endpoint.runtime, &self.endpoint.unlisted);
        let dialer = slot.open(runtime.monotonic_us());
        let dialer = runtime.timeout(timeout, dialer).await?.ok()?;
        Some(slot.admit_dialer(&self.endpoint, dialer))
    }

    /// Starts receiving `channel`'s messages, replacing any earlier inbox. Messages that arrive
    /// before this call are dropped.
    pub fn register(&self, channel: Channel) -> Inbox {
        self.endpoint.messages.register(channel)
    }

    /// Starts receiving `channel`'s requests. A channel can carry both messages and requests.
    pub fn serve(&self, channel: Channel) -> Requests {
        self.endpoint.requests.register(channel)
    }

    /// Queues `payload` for `recipient`, which may be the local process. Messages on one lane
    /// arrive in order, except across a reconnection.
    pub fn send(&self, recipient: NodeId, channel: Channel, payload: Bytes) {
        let frame = self.endpoint.create_message(channel, payload);
        self.endpoint.send_frame(recipient, frame);
    }

    /// Sends `payload` to every recipient: directly to a few, through relays to many.
    /// Relayed messages arrive at most once, in any order, with the local process as origin.
    pub fn multicast(&self, recipients: &[NodeId], channel: Channel, payload: Bytes) {
        let message = self.endpoint.create_message(channel, payload);
        multicast::send_multicast(&self.endpoint, recipients, message, 0);
    }

    /// Multicasts the concatenation of `message` and `attachment`. A relay can alter the attachment,
    /// so `message` must hold its hash, and recipients must check it.
    pub fn multicast_with_attachment(
        &self,
        recipients: &[NodeId],
        channel: Channel,
        message: &[u8],
        attachment: &[u8],
    ) -> SendProgress {
        let payload = [message, attachment].concat().into();
        let progress = SendProgress::default();
        let frame = Frame {
            progress: Some(progress.clone()),
            ..self.endpoint.create_message(channel, payload)
        };
        multicast::send_multicast(&self.endpoint, recipients, frame, attachment.len());
        progress
    }

    /// Queues a request now and returns a future of its response.
    pub fn request(
        &self,
        recipient: NodeId,
        channel: Channel,
        payload: Bytes,
        timeout: Duration,
    ) -> impl Future<Output = Result<Bytes, RequestError>> + Send + use<> {
        let frame = Frame::new(FrameKind::Request, channel, payload);
        let response = self.endpoint.send_request(recipient, frame);
        let response = self.endpoint.runtime.timeout(timeout, response);
        async move { response.await.unwrap_or(Err(RequestError::Timeout)) }
    }

    /// Sets the epoch that this process runs. See [`EpochScope`]. It delivers that epoch's messages
    /// of the last second, so register their inboxes first. It discards those of the earlier epoch.
    pub fn set_epoch(&self, epoch: u32) {
        self.endpoint.set_epoch(epoch);
    }

    /// Drops the queued messages and requests of `origin` on `channel`, and those of the next
    /// [`MUTE_DURATION_MS`]. Call it only for a message that no honest process could have sent:
    /// never for an attachment, which a relay can alter, or for a client's invalid signature.
    pub fn mute(&self, origin: NodeId, channel: Channel, reason: &str) {
        if origin == self.local_id() || self.is_muted(origin, channel) {
            return;
        }
        tracing::warn!(%origin, ?channel, reason, "peer muted");
        metrics::counter!("rubicon_network_mutes_total").increment(1);
        let endpoint = &self.endpoint;
        endpoint
            .gate
            .mute(origin, channel, endpoint.runtime.monotonic_us());
        endpoint.messages.discard_queue(origin, channel);
        endpoint.requests.discard_queue(origin, channel);
    }

    /// Whether a call of [`Self::mute`] is in effect.
    pub fn is_muted(&self, origin: NodeId, channel: Channel) -> bool {
        let now_us = self.endpoint.runtime.monotonic_us();
        self.endpoint.gate.is_muted(origin, channel, now_us)
    }

    /// Starts one attempt to connect to `peer` on `lane`, ahead of the first message. An open connection
    /// gets an empty record instead, because firewalls and tunnels discard the state of an idle one.
    pub fn connect(&self, peer: NodeId, lane: Lane) {
        if let Some(peer) = self.endpoint.get_peer(peer) {
            let link = peer.get_link(lane);
            link.send_keepalive();
            link.connect(&self.endpoint);
        }
    }

    /// Returns `false` if `peer` recently failed and nothing has arrived from it since.
    pub fn is_reachable(&self, peer: NodeId) -> bool {
        let now_us = self.endpoint.runtime.monotonic_us();
        let peer = self.endpoint.get_peer(peer);
        peer.is_some_and(|peer| peer.is_reachable(now_us))
    }

    /// Like [`Self::is_reachable`], but also `false` while no handshake with `peer` has completed.
    pub fn is_connected(&self, peer: NodeId) -> bool {
        let lanes = [Lane::Control, Lane::Bulk];
        self.is_reachable(peer)
            && (self.endpoint.get_peer(peer))
                .is_some_and(|peer| lanes.iter().any(|lane| peer.get_link(*lane).is_connected()))
    }

    /// Returns the bytes sent so far, by the name of the recipients' site.
    pub fn count_sent_bytes(&self) -> BTreeMap<String, u64> {
        (self.endpoint.site_counters.lock().iter())
            .map(|(site, counter)| (site.clone(), counter.load(Ordering::Relaxed)))
            .collect()
    }

    /// Fault hook: everything that is sent to other processes leaves after `delay`.
    pub fn set_send_delay(&self, delay: Duration) {
        self.set_send_delays(SendDelays {
            common: delay,
            ..SendDelays::default()
        });
    }

    /// Fault hook: like [`Self::set_send_delay`], with a delay for each site of a recipient.
    pub fn set_send_delays(&self, delays: SendDelays) {
        self.endpoint.set_send_delays(delays);
    }

    /// Fault hook: while set, all traffic to and from other processes is silently discarded.
    pub fn set_partitioned(&self, is_partitioned: bool) {
        self.endpoint.set_partitioned(is_partitioned);
    }
}
