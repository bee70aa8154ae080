//! How far a shard has processed its inbound queue.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Address, Hash, ShardId};

/// A message's index in its destination shard's totally ordered inbound queue.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct QueueKey {
    /// The master block that finalized the source block.
    pub master_height: u64,
    /// The shard that emitted the message.
    pub source_shard: ShardId,
    /// The block that emitted the message.
    pub source_height: u64,
    /// The message's index in the slice.
    pub index_in_slice: u32,
}

impl QueueKey {
    /// The lowest key at `master_height`.
    pub const fn start_of(master_height: u64) -> Self {
        Self {
            master_height,
            source_shard: ShardId(0),
            source_height: 0,
            index_in_slice: 0,
        }
    }
}

/// A backlogged account: its messages in `[from, read_to)` have not been executed.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct OpenRange {
    /// The account.
    pub account: Address,
    /// Every message to `account` below this key has been executed.
    pub from: QueueKey,
    /// The number of unexecuted messages in the range.
    pub pending_count: u64,
}

/// A message has been executed if and only if its key is below `read_to` and in no open range.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ProcessingPosition {
    /// No message at or above this key has been read.
    pub read_to: QueueKey,
    /// The open ranges, in ascending account order.
    pub open_ranges: Vec<OpenRange>,
    /// Ranges are served round-robin, starting with the first account at or above this one.
    pub cursor: Address,
}

impl Default for ProcessingPosition {
    /// The position at genesis. Master block 0 finalizes no messages.
    fn default() -> Self {
        Self {
            read_to: QueueKey::start_of(1),
            open_ranges: Vec::new(),
            cursor: Address::default(),
        }
    }
}

impl ProcessingPosition {
    /// The value of [`Header::position_hash`](crate::Header::position_hash).
    pub fn hash(&self) -> Hash {
        Hash::of_value("rubicon/position", self)
    }

    /// The lowest master height that planning from this position may read.
    pub fn oldest_master_height(&self) -> u64 {
        self.open_ranges
            .iter()
            .map(|range| range.from.master_height)
            .fold(self.read_to.master_height, u64::min)
    }
}

/// An account that forwarded credits in a block.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ForwardingEdge {
    /// The forwarding account.
    pub from: Address,
    /// The account that it forwarded to.
    pub to: Address,
}

/// An account whose backlog exceeds what it can execute in about one block.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct CongestedAccount {
    /// The account.
    pub account: Address,
    /// The number of new transfers to it that all shards together should admit per tick. It
    /// steers the backlog towards three blocks, which keeps the account busy and its delay short.
    pub admit_count: u32,
}

/// The bounded summary of a position that a header publishes, for settlement and back-pressure.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Progress {
    /// Every message below this key has been executed, except those in `oldest_ranges`. It is
    /// `read_to`, or the lowest `from` of the open ranges that are not listed.
    pub executed_to: QueueKey,
    /// The open ranges with the lowest `from`, at most [`Self::MAX_LISTED`], in ascending account order.
    pub oldest_ranges: Vec<OpenRange>,
    /// The number of open ranges, listed or not.
    pub open_range_count: u32,
    /// Messages in open ranges, plus a lower bound on the unread ones up to `master_ref`.
    pub backlog_count: u64,
    /// Whether the shard as a whole is overloaded.
    pub is_shard_congested: bool,
    /// If `is_shard_congested`: the number of new transfers into the shard that all shards
    /// together should admit per tick.
    pub shard_admit_count: u32,
    /// Accounts to which new payments are limited, at most [`Self::MAX_LISTED`], ascending.
    pub congested_accounts: Vec<CongestedAccount>,
    /// The block's heaviest forwarding edges, at most [`Self::MAX_LISTED`]. From protocol version 4,
    /// an account whose rule has ended comes first, with an edge to itself.
    pub forwarding_edges: Vec<ForwardingEdge>,
}

impl Progress {
    /// The maximum length of each list.
    pub const MAX_LISTED: usize = 128;
    /// The most ended rules in `forwarding_edges`. With this many, there may be more.
    pub const MAX_ENDED_RULES: usize = 64;

    /// Whether the message to `account` at `key` has certainly been executed. A false answer can
    /// be late, but only while more than [`Self::MAX_LISTED`] ranges are open.
    pub fn is_executed(&self, account: &Address, key: &QueueKey) -> bool {
        *key < self.executed_to
            && match self
                .oldest_ranges
                .binary_search_by(|range| range.account.cmp(account))
            {
                Ok(index) => *key < self.oldest_ranges[index].from,
                Err(_) => true,
            }
    }
}
