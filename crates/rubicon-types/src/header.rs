//! Shard block headers.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, ProcessingPosition, Progress, ShardId, ShardSet};

/// Commits to a shard block's inputs and results. It holds no builder identity or batch boundary.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Header {
    /// Selects the validator set and limits. Always 0.
    pub epoch: u32,
    /// The shard.
    pub shard: ShardId,
    /// The parent's height plus one; 0 at genesis.
    pub height: u64,
    /// The parent header's hash.
    pub parent_hash: Hash,
    /// The block's tick. Strictly above the parent's.
    pub chain_time_ms: u64,
    /// The last master height of the inbound queue as this block sees it. At least the parent's.
    pub master_ref: u64,
    /// The oldest master height that planning this block from its parent's position may read.
    /// Once this block is final, the shard needs no older slice.
    pub retain_from_master_height: u64,
    /// An exclusive upper bound on the block's logical times.
    pub end_lt: u64,
    /// The number of externals in the inputs.
    pub external_count: u32,
    /// The number of internal messages executed.
    pub internal_count: u32,
    /// The fees collected by this block.
    pub fees: u64,
    /// The number of accounts after this block.
    pub account_count: u64,
    /// The BLAKE3 hash of the concatenated externals, signatures included.
    pub externals_hash: Hash,
    /// The Merkle root of each external's id and outcome, in input order.
    pub outcomes_root: Hash,
    /// The hash of the plan: the groups, their slots and their messages.
    pub groups_hash: Hash,
    /// The Merkle root of the accounts after this block.
    pub state_root: Hash,
    /// The hash of the processing position after this block.
    pub position_hash: Hash,
    /// The BLAKE3 hash of the commit record's body: every outcome and account change.
    pub record_hash: Hash,
    /// The Merkle root of the non-empty outgoing slices.
    pub diff_root: Hash,
    /// The shards with a non-empty outgoing slice.
    pub destinations: ShardSet,
    /// The published summary of the position after this block.
    pub progress: Progress,
}

impl Header {
    /// The header at height 0 of a shard with the given opening state.
    pub fn genesis(shard: ShardId, state_root: Hash, account_count: u64) -> Self {
        let position = ProcessingPosition::default();
        Self {
            shard,
            state_root,
            account_count,
            retain_from_master_height: position.oldest_master_height(),
            position_hash: position.hash(),
            progress: Progress {
                executed_to: position.read_to,
                ..Progress::default()
            },
            ..Self::default()
        }
    }

    /// The block's identity.
    pub fn hash(&self) -> Hash {
        Hash::of_value("rubicon/header", self)
    }
}
