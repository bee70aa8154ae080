//! Authenticated, best-effort messaging between the processes of a chain.
//!
//! A [`Network`] sends messages, requests and multicasts on numbered [`Channel`]s. Each peer has
//! one lazily dialed link per [`Lane`]. The same code runs over TCP ([`Network::bind`]) and over
//! the in-memory [`simulated::Fabric`]. Any message can be lost, so every protocol above this
//! crate retries or repairs.

mod connection;
mod endpoint;
mod frame;
#[doc(hidden)]
pub mod fuzzing;
mod handshake;
mod inbox;
mod incarnations;
mod link;
mod multicast;
mod reassembly;
pub mod simulated;
mod tcp;
mod transport;

use std::future::Future;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rubicon_runtime::Runtime;
use rubicon_types::{Hash, NodeId, SecretKey, Topology};

use endpoint::Endpoint;
use frame::{Frame, FrameKind};
pub use inbox::{Inbox, Receiver, Requests, Responder};

/// The maximum payload on [`Lane::Bulk`].
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// The maximum payload on [`Lane::Control`].
pub const MAX_CONTROL_MESSAGE_BYTES: usize = 8 << 20;

/// A traffic class. Lanes use separate connections, so neither queues behind the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    /// Small, latency-critical messages, such as votes and certificates.
    Control,
    /// Large messages, such as payment batches, slices and snapshots.
    Bulk,
}

impl Lane {
    /// Returns the maximum payload length on this lane.
    pub const fn get_max_message_bytes(self) -> usize {
        match self {
            Self::Control => MAX_CONTROL_MESSAGE_BYTES,
            Self::Bulk => MAX_MESSAGE_BYTES,
        }
    }
}

/// Identifies one kind of message. Ids 0-15 belong to consensus, 16-31 to the replica and 32-47 to the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Channel {
    /// The channel number.
    pub id: u8,
    /// The lane that carries this channel's messages, requests and responses.
    pub lane: Lane,
}

/// Why a request has no response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// The timeout elapsed.
    #[error("request timed out")]
    Timeout,
    /// The connection could not be established, or was lost.
    #[error("peer is unreachable")]
    Unreachable,
    /// The peer does not serve the channel, is overloaded, or dropped the [`Responder`].
    #[error("peer refused the request")]
    Refused,
    /// The payload exceeds [`Lane::get_max_message_bytes`].
    #[error("request of {0} bytes exceeds the lane's limit")]
    TooLarge(usize),
}

/// The identity of the local process within a chain.
#[derive(Clone, Debug)]
pub struct Identity {
    /// Peers of another chain cannot connect.
    pub chain_id: Hash,
    /// The local process's index in the topology.
    pub local_id: NodeId,
    /// The secret key for the local process's `public_key` in the topology.
    pub secret_key: SecretKey,
}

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
        let frame = Frame::new(FrameKind::Message, channel, payload);
        self.endpoint.send_frame(recipient, frame);
    }

    /// Sends `payload` to every recipient: directly to a few, through relays to many.
    /// Relayed messages arrive at most once, in any order, with the local process as origin.
    pub fn multicast(&self, recipients: &[NodeId], channel: Channel, payload: Bytes) {
        multicast::send_multicast(&self.endpoint, recipients, channel, payload);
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

    /// Returns `false` if `peer` recently failed and nothing has arrived from it since.
    pub fn is_reachable(&self, peer: NodeId) -> bool {
        let now_us = self.endpoint.runtime.monotonic_us();
        let peer = self.endpoint.get_peer(peer);
        peer.is_some_and(|peer| peer.is_reachable(now_us))
    }

    /// Fault hook: while set, all traffic to and from other processes is silently discarded.
    pub fn set_partitioned(&self, is_partitioned: bool) {
        self.endpoint.set_partitioned(is_partitioned);
    }
}
