//! Lanes, the columns of the channel table, and the failures of requests.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{MemberStatus, Role};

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

/// The processes that may send a channel's messages and requests. Unless stated, only active ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Senders {
    /// Every process of the topology, including those that are joining or leaving.
    All,
    /// The verifiers that run master consensus, including those that are leaving: after a power loss,
    /// `members.json` can be ahead of every log, and the old epoch must then end again.
    Validators,
    /// Verifiers.
    Verifiers,
    /// Collators.
    Collators,
    /// Verifiers and collators.
    Replicas,
    /// Verifiers and collators, including those that are joining or leaving.
    Holders,
    /// Archivers.
    Archivers,
    /// Indexers.
    Indexers,
    /// Archivers and indexers.
    Readers,
}

impl Senders {
    /// Whether a process with `role` and `status` is among these.
    pub fn contains(self, role: Role, status: MemberStatus) -> bool {
        match (self, role) {
            (Self::All, _) | (Self::Holders, Role::Verifier { .. } | Role::Collator { .. }) => true,
            (Self::Validators, Role::Verifier { runs_consensus, .. }) => {
                runs_consensus && status != MemberStatus::Joining
            }
            _ if status != MemberStatus::Active => false,
            (Self::Verifiers | Self::Replicas, Role::Verifier { .. })
            | (Self::Collators | Self::Replicas, Role::Collator { .. })
            | (Self::Archivers | Self::Readers, Role::Archiver { .. })
            | (Self::Indexers | Self::Readers, Role::Indexer { .. }) => true,
            _ => false,
        }
    }
}

/// Whether a channel's multicasts may use relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Routing {
    /// The origin sends every copy.
    Direct,
    /// Recipients forward copies for the origin.
    Relayed,
}

/// Whether a channel's messages pass between processes that run different epochs. Requests always do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EpochScope {
    /// They pass.
    AnyEpoch,
    /// They are dropped, so a signature that fails in the recipient's epoch is the origin's fault.
    SameEpoch,
}

/// The limits of one channel.
#[derive(Clone, Copy, Debug)]
pub struct ChannelPolicy {
    /// Who may send messages and requests.
    pub senders: Senders,
    /// The lane of the messages, requests and responses.
    pub lane: Lane,
    /// Whether multicasts may use relays.
    pub routing: Routing,
    /// Whether messages pass between epochs.
    pub epoch_scope: EpochScope,
    /// The maximum payload of a message or request. A response has the lane's limit.
    pub max_bytes: usize,
    /// The estimated CPU time of the costliest useless message that does not get its origin muted.
    pub message_cost_us: u64,
    /// The additional CPU time per KiB of a message, request or response.
    pub kib_cost_us: u64,
    /// The cost that one origin may cause per second. Its further messages are dropped.
    pub budget_ms_per_s: u64,
}

impl ChannelPolicy {
    /// The CPU time that is charged for a message or request of `payload_bytes`.
    pub const fn compute_cost_us(&self, payload_bytes: usize) -> u64 {
        self.message_cost_us + self.compute_byte_cost_us(payload_bytes)
    }

    pub(crate) const fn compute_byte_cost_us(&self, byte_count: usize) -> u64 {
        self.kib_cost_us * byte_count as u64 / 1024
    }

    /// The size of one origin's receive queue from which its messages are dropped.
    pub fn get_max_queued_bytes(&self) -> usize {
        (256 * self.max_bytes).min(self.lane.get_max_message_bytes())
    }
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
    /// The payload exceeds [`ChannelPolicy::max_bytes`].
    #[error("request of {0} bytes exceeds the channel's limit")]
    TooLarge(usize),
}

pub(crate) fn count_dropped_message(reason: &'static str) {
    metrics::counter!("rubicon_network_dropped_messages_total", "reason" => reason).increment(1);
}
