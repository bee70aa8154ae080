//! What an owner learns about the blocks that it has submitted.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Hash, ShardId};

use crate::{BlockKey, SignerSet};

/// A collector's claim about a block that is late to become final. Nothing proves it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SupportReport {
    /// The block's shard.
    pub shard: ShardId,
    /// The block's header hash.
    pub block_hash: Hash,
    /// The members of the committee whose tick votes list the block.
    pub supporters: SignerSet,
    /// When a quorum of them had stored it, if they are that many.
    pub certified_at_ms: Option<u64>,
}

/// An input of a shard's owner from the vote path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OwnerEvent {
    /// A validator that was sent the block's header has answered.
    Supported(SupportReport),
    /// A submitted block is final.
    Finalized {
        /// The block's shard.
        shard: ShardId,
        /// The block's header hash.
        block_hash: Hash,
        /// When a quorum had stored it.
        certified_at_ms: u64,
    },
}

impl OwnerEvent {
    /// The block's shard and header hash.
    pub fn get_block(&self) -> BlockKey {
        let (Self::Supported(SupportReport {
            shard, block_hash, ..
        })
        | Self::Finalized {
            shard, block_hash, ..
        }) = *self;
        (shard, block_hash)
    }
}
