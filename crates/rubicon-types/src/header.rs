//! Shard block headers.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{ByteReader, DecodeError, Hash, ProcessingPosition, Progress, ShardId, ShardSet};

/// The layout of a header, and of its block's record, trace and snapshot. Those start with its number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "u8", try_from = "u8")]
#[repr(u8)]
pub enum BlockFormat {
    /// Protocol version 1, and height 0 of every chain that began before version 5.
    V1 = 1,
    /// Protocol versions 2 to 4.
    V2 = 2,
    /// Protocol version 5, the only format that this program builds.
    #[default]
    V5 = 5,
}

impl BlockFormat {
    /// Whether only `rubicon-legacy` can check a block, state or proof against such a header.
    #[inline]
    pub fn is_old(self) -> bool {
        self != Self::V5
    }
}

impl From<BlockFormat> for u8 {
    fn from(format: BlockFormat) -> Self {
        format as u8
    }
}

impl TryFrom<u8> for BlockFormat {
    type Error = DecodeError;

    fn try_from(number: u8) -> Result<Self, DecodeError> {
        match number {
            1 => Ok(Self::V1),
            2 => Ok(Self::V2),
            5 => Ok(Self::V5),
            _ => Err(DecodeError(format!(
                "the block format is {number}; expected 1, 2 or 5"
            ))),
        }
    }
}

/// Commits to a shard block's inputs and results. It holds no builder identity or batch boundary.
///
/// It also decodes the headers of earlier releases, and encodes them to the same bytes, because an
/// index, an export and a settlement proof can span an upgrade.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// In [`BlockFormat::V1`], the fields after `progress` are zeros.
    pub format: BlockFormat,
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
    /// The BLAKE3 hash of the externals' concatenated signatures.
    pub externals_hash: Hash,
    /// The Merkle root of each external's [`OutcomeLeaf`](crate::OutcomeLeaf), in input order.
    pub outcomes_root: Hash,
    /// The hash of the queue's groups, their slots, their messages' keys, and [those messages](crate::hash_inbound_messages).
    pub groups_hash: Hash,
    /// The [commitment](crate::state_tree) to the accounts after this block.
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
    /// Only in [`BlockFormat::V2`]: the root of the address buckets after this block. Otherwise zeros.
    pub addresses_root: Hash,
    /// The number of externals that run before the queue. The others run after it.
    pub leading_external_count: u32,
    /// The work that the owner gave the inbound queue, up to `max_block_work`.
    pub inbound_work_budget: u64,
    /// The sum of `fees` over this block and its ancestors since protocol version 2, modulo 2^64.
    pub total_fees: u64,
}

/// A header starts with this `u32` plus its format. An old one starts with its epoch, which is lower.
const FORMAT_TAG_BASE: u32 = 0xffff_ff00;

/// Implements Borsh for the fields of every format, followed by those that only the named formats have.
macro_rules! implement_encoding {
    ($($field:ident)*; $($added_field:ident: $($format:ident)|+,)*) => {
        impl BorshSerialize for Header {
            fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
                let Self { format, epoch, $($field,)* $($added_field,)* } = self;
                if !format.is_old() {
                    BorshSerialize::serialize(&(FORMAT_TAG_BASE + *format as u32), writer)?;
                }
                BorshSerialize::serialize(epoch, writer)?;
                $(BorshSerialize::serialize($field, writer)?;)*
                $(if matches!(format, $(BlockFormat::$format)|+) {
                    BorshSerialize::serialize($added_field, writer)?;
                })*
                Ok(())
            }
        }

        impl BorshDeserialize for Header {
            fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
                let mut header = Self::default();
                (header.format, header.epoch) = read_format_and_epoch(reader)?;
                $(header.$field = BorshDeserialize::deserialize_reader(reader)?;)*
                $(if matches!(header.format, $(BlockFormat::$format)|+) {
                    header.$added_field = BorshDeserialize::deserialize_reader(reader)?;
                })*
                Ok(header)
            }
        }
    };
}

implement_encoding! {
    shard height parent_hash chain_time_ms master_ref retain_from_master_height end_lt
    external_count internal_count fees account_count externals_hash outcomes_root groups_hash
    state_root position_hash record_hash diff_root destinations progress;
    bounce_count: V2 | V5,
    bounces_root: V2 | V5,
    last_bounce_master_height: V2 | V5,
    addresses_root: V2,
    leading_external_count: V2 | V5,
    inbound_work_budget: V2 | V5,
    total_fees: V2 | V5,
}

fn read_format_and_epoch(reader: &mut impl io::Read) -> io::Result<(BlockFormat, u32)> {
    const V5_TAG: u32 = FORMAT_TAG_BASE + BlockFormat::V5 as u32;
    match u32::deserialize_reader(reader)? {
        0 => Ok((BlockFormat::V1, 0)),
        epoch @ 1..FORMAT_TAG_BASE => Ok((BlockFormat::V2, epoch)),
        V5_TAG => Ok((BlockFormat::V5, u32::deserialize_reader(reader)?)),
        tag => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!(
                "a header has format {}; this program reads formats up to 5",
                tag - FORMAT_TAG_BASE
            ),
        )),
    }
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
        match self.format {
            BlockFormat::V1 => self.master_ref,
            BlockFormat::V2 | BlockFormat::V5 => self.last_bounce_master_height,
        }
    }

    /// Encodes the format version, header and `position` that start a record, trace or snapshot.
    pub fn encode_prefix(&self, position: &ProcessingPosition) -> Vec<u8> {
        crate::encode(&(u8::from(self.format), self, position))
    }

    /// Reads what [`encode_prefix`](Self::encode_prefix) wrote. Errors name `format_name`.
    pub fn read_prefix(
        reader: &mut ByteReader<'_>,
        format_name: &str,
    ) -> Result<(Self, ProcessingPosition), DecodeError> {
        let describe = |error: DecodeError| DecodeError(format!("{format_name}: {}", error.0));
        let format = BlockFormat::try_from(reader.read_u8()?).map_err(describe)?;
        let (header, position): (Self, _) = reader.read_borsh()?;
        if header.format != format {
            return Err(DecodeError(format!(
                "{format_name} has format {}, but its header has format {}",
                format as u8, header.format as u8
            )));
        }
        Ok((header, position))
    }

    /// The block's identity.
    pub fn hash(&self) -> Hash {
        Hash::of_value("rubicon/header", self)
    }
}
