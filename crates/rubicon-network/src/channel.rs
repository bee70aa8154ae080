//! Lanes, channels and the failures of requests on them.

use borsh::{BorshDeserialize, BorshSerialize};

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
    /// The peer does not serve the channel, is overloaded, or dropped the [`Responder`](crate::Responder).
    #[error("peer refused the request")]
    Refused,
    /// The payload exceeds [`Lane::get_max_message_bytes`].
    #[error("request of {0} bytes exceeds the lane's limit")]
    TooLarge(usize),
}

pub(crate) fn count_dropped_message(reason: &'static str) {
    metrics::counter!("rubicon_network_dropped_messages_total", "reason" => reason).increment(1);
}
