//! What an owner learns about the blocks that it has submitted.

use rubicon_types::{Hash, ShardId};

/// An input of a shard's owner from the vote path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnerEvent {
    /// A member of the committee says that it has stored a block that is late to become final.
    Acknowledged {
        /// The block's shard.
        shard: ShardId,
        /// The member's validator index.
        validator: u16,
        /// The block's header hash.
        block_hash: Hash,
    },
    /// The last submitted block has a verified quorum, or is final. The owner may build on it.
    Certified {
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
    pub fn get_block(&self) -> (ShardId, Hash) {
        let (Self::Acknowledged {
            shard, block_hash, ..
        }
        | Self::Certified {
            shard, block_hash, ..
        }) = *self;
        (shard, block_hash)
    }
}
