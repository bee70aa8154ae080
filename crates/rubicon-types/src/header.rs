//! Shard block headers.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{ByteReader, DecodeError, Hash, ProcessingPosition, Progress, ShardId, ShardSet, v1};

/// Commits to a shard block's inputs and results. It holds no builder identity or batch boundary.
///
/// In epoch 0, the fields after `progress` are zeros and are not encoded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Selects the validator set, the limits, and the protocol version of the block.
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
    /// The BLAKE3 hash of the externals' concatenated signatures; in epoch 0, of their whole encodings.
    pub externals_hash: Hash,
    /// The Merkle root of each external's [`OutcomeLeaf`](crate::OutcomeLeaf), in input order.
    pub outcomes_root: Hash,
    /// The hash of the queue's groups, their slots and their messages; before protocol version 3,
    /// of each message only its key.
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
    /// The number of credits that this block bounced.
    pub bounce_count: u32,
    /// The root of their [`BounceList`](crate::BounceList).
    pub bounces_root: Hash,
    /// No block up to this one bounced a credit whose queue key has a higher master height.
    pub last_bounce_master_height: u64,
    /// The root of the [address buckets](crate::absence) after this block. Zeros at height 0.
    pub addresses_root: Hash,
    /// The number of externals that run before the queue. The others run after it.
    pub leading_external_count: u32,
    /// The work that the owner gave the inbound queue, up to `max_block_work`.
    pub inbound_work_budget: u64,
    /// The sum of `fees` over this block and its ancestors after epoch 0, modulo 2^64.
    pub total_fees: u64,
}

/// Implements Borsh for the fields of every version, followed by those that version 2 added.
macro_rules! implement_encoding {
    ($($field:ident)*; $($added_field:ident)*) => {
        impl BorshSerialize for Header {
            fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
                let Self { $($field,)* $($added_field,)* } = self;
                $(BorshSerialize::serialize($field, writer)?;)*
                if self.epoch != v1::EPOCH {
                    $(BorshSerialize::serialize($added_field, writer)?;)*
                }
                Ok(())
            }
        }

        impl BorshDeserialize for Header {
            fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
                let mut header = Self::default();
                $(header.$field = BorshDeserialize::deserialize_reader(reader)?;)*
                if header.epoch != v1::EPOCH {
                    $(header.$added_field = BorshDeserialize::deserialize_reader(reader)?;)*
                }
                Ok(header)
            }
        }
    };
}

implement_encoding! {
    epoch shard height parent_hash chain_time_ms master_ref retain_from_master_height end_lt
    external_count internal_count fees account_count externals_hash outcomes_root groups_hash
    state_root position_hash record_hash diff_root destinations progress;
    bounce_count bounces_root last_bounce_master_height addresses_root leading_external_count
    inbound_work_budget total_fees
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

    /// A master height above which no block up to this one bounced a credit. Version 1 does not
    /// record bounces, so any credit that it could read counts.
    #[inline]
    pub fn get_bounce_bound(&self) -> u64 {
        match self.epoch {
            v1::EPOCH => self.master_ref,
            _ => self.last_bounce_master_height,
        }
    }

    /// The work that the queue may use. Version 1 has no budget.
    pub fn get_inbound_work_budget(&self) -> u64 {
        match self.epoch {
            v1::EPOCH => u64::MAX,
            _ => self.inbound_work_budget,
        }
    }

    /// The format version of the block's record, trace and snapshot.
    pub fn get_format_version(&self) -> u8 {
        match self.epoch {
            v1::EPOCH => 1,
            _ => 2,
        }
    }

    /// Encodes the format version, header and `position` that start a record, trace or snapshot.
    pub fn encode_prefix(&self, position: &ProcessingPosition) -> Vec<u8> {
        crate::encode(&(self.get_format_version(), self, position))
    }

    /// Reads what [`encode_prefix`](Self::encode_prefix) wrote. Errors name `format_name`.
    pub fn read_prefix(
        reader: &mut ByteReader<'_>,
        format_name: &str,
    ) -> Result<(Self, ProcessingPosition), DecodeError> {
        let version = reader.read_u8()?;
        let describe_mismatch = |expected: &dyn std::fmt::Display| {
            DecodeError(format!(
                "{format_name} version is {version}; expected {expected}"
            ))
        };
        if !matches!(version, 1 | 2) {
            return Err(describe_mismatch(&"1 or 2"));
        }
        let (header, position): (Self, _) = reader.read_borsh()?;
        match header.get_format_version() {
            expected if expected == version => Ok((header, position)),
            expected => Err(describe_mismatch(&expected)),
        }
    }

    /// The block's identity.
    pub fn hash(&self) -> Hash {
        Hash::of_value("rubicon/header", self)
    }
}
