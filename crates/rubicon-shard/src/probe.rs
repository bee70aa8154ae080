//! The message with which a standby learns whether the owner is alive.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::ShardId;

/// A standby's probe, or the owner's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Probe {
    /// The shard.
    pub shard: ShardId,
    /// The standby's monotonic clock, which the reply repeats.
    pub sent_at_ms: u64,
    /// Whether the owner sends it.
    pub is_reply: bool,
}
