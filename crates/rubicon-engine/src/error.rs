//! The engine's errors. None of them leaves a change in the state.

use rubicon_types::{Address, DecodeError, Hash, QueueKey};

/// A part of the inbound queue that a plan needs and that is not in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum MissingInput {
    /// The segment at this master height.
    #[error("the inbound segment at master height {0} is missing")]
    Segment(u64),
    /// The messages of the slice with this first key.
    #[error("the slice from shard {} at height {} is missing (master height {})", .0.source_shard, .0.source_height, .0.master_height)]
    Slice(QueueKey),
    /// The number of messages of the slice with this first key.
    #[error("the length of the slice from shard {} at height {} is unknown (master height {})", .0.source_shard, .0.source_height, .0.master_height)]
    SliceLength(QueueKey),
}

impl MissingInput {
    /// The master height of the segment that is missing or incomplete.
    pub fn get_master_height(&self) -> u64 {
        match self {
            Self::Segment(master_height) => *master_height,
            Self::Slice(key) | Self::SliceLength(key) => key.master_height,
        }
    }
}

/// The [`AddressStore`](crate::AddressStore) returned a wrong address. It says nothing about a block's validity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the stored addresses chunk {chunk_number} is damaged")]
pub struct DamagedAddresses {
    /// The chunk to pass to [`ShardState::repair_addresses`](crate::ShardState::repair_addresses).
    pub chunk_number: u32,
}

/// A block cannot be planned.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// The plan needs more of the queue.
    #[error(transparent)]
    Missing(#[from] MissingInput),
    /// The queue holds fewer messages than an open range counts.
    #[error("the queue lacks {pending_count} messages of the open range of {account}")]
    InconsistentRange {
        /// The range's account.
        account: Address,
        /// The number of messages that were not found.
        pending_count: u64,
    },
    /// More externals are said to precede the queue than the block has.
    #[error("leading_external_count is {leading_count}, but there are {external_count} externals")]
    TooFewExternals {
        /// The number of externals before the queue.
        leading_count: u32,
        /// The number of externals.
        external_count: usize,
    },
}

/// A block cannot be built from the given inputs.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BuildError {
    /// Planning failed.
    #[error(transparent)]
    Plan(#[from] PlanError),
    /// This replica's addresses need repair. The open block is aborted.
    #[error(transparent)]
    DamagedAddresses(#[from] DamagedAddresses),
    /// An input is below the minimum that the parent block sets.
    #[error("{name} is {value}; the parent block requires at least {minimum}")]
    InputTooLow {
        /// The input's name.
        name: &'static str,
        /// The input's value.
        value: u64,
        /// The lowest valid value.
        minimum: u64,
    },
    /// The queue's budget is below the protocol's minimum.
    #[error("inbound_work_budget is {value}; expected at least {minimum}")]
    BudgetTooLow {
        /// The budget.
        value: u64,
        /// The lowest valid value.
        minimum: u64,
    },
    /// The calls that build a block in pieces are out of order.
    #[error("{0}")]
    CallOrder(&'static str),
    /// The externals exceed a limit.
    #[error("the externals need {value}, but {name} is {limit}")]
    LimitExceeded {
        /// The limit's name.
        name: &'static str,
        /// The externals' total.
        value: u64,
        /// The limit.
        limit: u64,
    },
}

/// A stored or received block is malformed, or disagrees with its header or parent.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    /// The record is malformed.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// Planning failed.
    #[error(transparent)]
    Plan(#[from] PlanError),
    /// This replica's addresses need repair.
    #[error(transparent)]
    DamagedAddresses(#[from] DamagedAddresses),
    /// This replica could not store addresses, or read a snapshot.
    #[error("{0}")]
    Storage(String),
    /// A chunk is not part of the state that it was meant for.
    #[error("{id} does not match the state_root of block {height}")]
    ChunkMismatch {
        /// The chunk.
        id: crate::ChunkId,
        /// The height of the state.
        height: u64,
    },
    /// A computed value differs from the header's.
    #[error("{field} of block {height} is {expected}, but the computed value is {computed}")]
    Mismatch {
        /// The header field.
        field: &'static str,
        /// The block's height.
        height: u64,
        /// The header's value.
        expected: String,
        /// The computed value.
        computed: String,
    },
}

impl From<std::io::Error> for BlockError {
    fn from(error: std::io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}

/// A snapshot is malformed or disagrees with the header that it contains.
pub type SnapshotError = BlockError;

/// Fails if the input `name` has a `value` below `minimum`.
pub(crate) fn check_minimum(
    name: &'static str,
    value: u64,
    minimum: u64,
) -> Result<(), BuildError> {
    match value < minimum {
        true => Err(BuildError::InputTooLow {
            name,
            value,
            minimum,
        }),
        false => Ok(()),
    }
}

/// Fails if the externals' total `value` exceeds the `limit` called `name`.
pub(crate) fn check_limit(name: &'static str, value: u64, limit: u64) -> Result<(), BuildError> {
    match value > limit {
        true => Err(BuildError::LimitExceeded { name, value, limit }),
        false => Ok(()),
    }
}

/// Fails unless the `expected` value of a header's `field` equals the `computed` one.
pub(crate) fn check_field<T: PartialEq + std::fmt::Display>(
    field: &'static str,
    height: u64,
    expected: T,
    computed: T,
) -> Result<(), BlockError> {
    if expected == computed {
        return Ok(());
    }
    Err(BlockError::Mismatch {
        field,
        height,
        expected: expected.to_string(),
        computed: computed.to_string(),
    })
}

/// Fails unless `header` names `parent_hash` as its parent.
pub(crate) fn check_parent(
    header: &rubicon_types::Header,
    parent_hash: Hash,
) -> Result<(), BlockError> {
    check_field(
        "parent_hash",
        header.height,
        header.parent_hash,
        parent_hash,
    )
}
