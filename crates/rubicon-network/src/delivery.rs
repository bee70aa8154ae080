//! The hook through which a simulation inspects payloads.

use bytes::Bytes;
use rubicon_types::NodeId;

use crate::Channel;

/// What a [`Delivery`] carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeliveryKind {
    /// A message or multicast.
    Message,
    /// A request.
    Request,
    /// A non-empty response.
    Response,
}

/// A payload about to be handed to its recipient. See [`crate::simulated::Fabric::set_filter`].
#[derive(Clone, Debug)]
pub struct Delivery {
    /// The kind of payload.
    pub kind: DeliveryKind,
    /// The authenticated origin.
    pub origin: NodeId,
    /// The receiving node.
    pub recipient: NodeId,
    /// The epoch that the recipient runs.
    pub epoch: u32,
    /// The channel.
    pub channel: Channel,
    /// The payload.
    pub payload: Bytes,
}

/// Inspects a payload before delivery, and can replace or drop it. Only the fabric sets one.
pub(crate) type DeliveryFilter = Box<dyn Fn(Delivery) -> Option<Bytes> + Send + Sync>;
