//! How far a shard has processed its inbound queue.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Address, AddressFilter, Hash, ShardId, address_filter::BYTES_PER_ADDRESS};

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

/// The sets of accounts that can be too large for a header's lists.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ProgressFilters {
    /// The congested accounts that [`Progress::congested_accounts`] omits.
    pub unlisted_accounts: AddressFilter,
    /// The [`CongestedAccount::admit_count`] of all those together.
    pub unlisted_admit_count: u32,
    /// The accounts that closed, or removed or redirected their forwarding rule, in the block.
    pub ended_rules: AddressFilter,
}

impl ProgressFilters {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// The bounded summary of a position that a header publishes, for settlement and back-pressure.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    /// The block's heaviest forwarding edges, at most [`Self::MAX_LISTED`]. An edge
    /// to itself says that an account's messages were mostly bounces of its own payments.
    pub forwarding_edges: Vec<ForwardingEdge>,
    /// Each filter takes its bytes from one of the lists, so the largest header stays the same.
    #[serde(default, skip_serializing_if = "ProgressFilters::is_default")]
    pub filters: ProgressFilters,
}

/// The bits of the byte that encodes `is_shard_congested`.
const IS_SHARD_CONGESTED: u8 = 1;
const HAS_FILTERS: u8 = 2;

impl BorshSerialize for Progress {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let has_filters = !self.filters.is_default();
        let flags = (u8::from(self.is_shard_congested) * IS_SHARD_CONGESTED)
            | (u8::from(has_filters) * HAS_FILTERS);
        let fields = (
            self.executed_to,
            &self.oldest_ranges,
            self.open_range_count,
            self.backlog_count,
            flags,
            self.shard_admit_count,
            &self.congested_accounts,
            &self.forwarding_edges,
        );
        borsh::to_writer(&mut *writer, &fields)?;
        match has_filters {
            true => borsh::to_writer(writer, &self.filters),
            false => Ok(()),
        }
    }
}

impl BorshDeserialize for Progress {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut progress = Self::default();
        let flags: u8;
        (
            progress.executed_to,
            progress.oldest_ranges,
            progress.open_range_count,
            progress.backlog_count,
            flags,
            progress.shard_admit_count,
            progress.congested_accounts,
            progress.forwarding_edges,
        ) = BorshDeserialize::deserialize_reader(reader)?;
        progress.is_shard_congested = flags & IS_SHARD_CONGESTED != 0;
        if flags & HAS_FILTERS != 0 {
            progress.filters = ProgressFilters::deserialize_reader(reader)?;
        }
        let expected = u8::from(!progress.filters.is_default()) * HAS_FILTERS;
        if flags & !IS_SHARD_CONGESTED != expected {
            let message =
                format!("the flags of progress are {flags}; expected {expected}, or 1 more");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(progress)
    }
}

impl Progress {
    /// The maximum length of each list.
    pub const MAX_LISTED: usize = 128;
    /// The length of `congested_accounts` if more than [`Self::MAX_LISTED`] accounts are congested.
    /// The filter of the others fits in the bytes of the omitted entries.
    pub const MAX_LISTED_WITH_FILTER: usize = 16;

    /// The congested accounts, listed or not. A filter counts as at most 1,000.
    pub fn count_congested_accounts(&self) -> usize {
        self.congested_accounts.len()
            + self.filters.unlisted_accounts.byte_count() / BYTES_PER_ADDRESS
    }

    /// Whether `account` is listed as congested, or matches the filter of the unlisted ones.
    pub fn is_account_congested(&self, account: &Address) -> bool {
        (self.congested_accounts)
            .binary_search_by_key(account, |entry| entry.account)
            .is_ok()
            || self.filters.unlisted_accounts.may_contain(account)
    }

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
