//! The keys and values of the history database. Integers in keys are big-endian.
//!
//! ```text
//! keyspace   key                                         value
//! summary    "format"                                    borsh(version:u32 chain_id)
//!            "tip"                                       borsh(Tip)
//!            "row_counts"                                borsh(Tip RowCounts)
//! blocks     shard:u8 height:u64                         borsh(BlockRow)
//! content    master_height:u64                           borsh(FinalMasterBlock)
//!            block 0 0 page:u32                          message{<= 32}
//!            block 1 destination_shard:u8 page:u32       (ordinal:u32 emission:u8){<= 1024}
//! payments   id[..8] shard:u8 height:u40 ordinal:u24     empty
//! slots      shard:u8 BLAKE3(account)[..7] height:u40 ordinal:u24      varint(2 * length + has_debit)
//!
//! block      = master_height:u64 shard:u8 height:u64
//! message    = flags:u8 outcome:u8 lt:delta (external | internal)
//! external   = input_index:varint length:varint payment
//! internal   = master_height:delta source_shard:u8 source_height:delta index_in_slice:varint
//!              [inbound message] [emitted message]
//! ```
//!
//! An *ordinal* is a message's index in its block's execution order. A payment is stored once: a
//! credit holds only its queue key, which the source block's slice pages map to an ordinal. The
//! `content` keys rise with time, so compaction never rewrites them.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rubicon_collator::varint;
use rubicon_types::{
    Address, ByteReader, DecodeError, Hash, Header, Message, ProcessingPosition, QueueKey, ShardId,
};

pub(crate) const FORMAT_VERSION: u32 = 1;
pub(crate) const MESSAGES_PER_PAGE: u32 = 32;
pub(crate) const ORIGINS_PER_PAGE: u32 = 1024;
pub(crate) const ORIGIN_BYTES: usize = 5;
pub(crate) const MAX_HEIGHT: u64 = (1 << 40) - 1;
pub(crate) const MAX_ORDINAL: u32 = (1 << 24) - 1;

const STARTS_GROUP: u8 = 1;
const STARTS_SLOT: u8 = 2;
const IS_INTERNAL: u8 = 4;
const HAS_INBOUND: u8 = 8;
const HAS_EMITTED: u8 = 16;

/// How far the store has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tip {
    /// Every master block up to this one is stored with all of its shard blocks, or is in a gap.
    pub master_height: u64,
    /// The newest stored height of each shard. While one shard is unreachable, the others' blocks
    /// can be in master blocks above `master_height`.
    pub heights: Vec<u64>,
    /// The first and last master height of each gap, ascending.
    pub gaps: Vec<(u64, u64)>,
}

/// The number of rows in `blocks`, `payments` and `slots`, where a missing row would change an
/// answer. A missing row of `content` fails the read.
pub(crate) type RowCounts = [u64; 3];

pub(crate) fn is_in_gap(gaps: &[(u64, u64)], master_height: u64) -> bool {
    gaps.iter()
        .any(|&(first, last)| (first..=last).contains(&master_height))
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockRow {
    pub master_height: u64,
    pub header: Header,
    pub position: ProcessingPosition,
}

impl BlockRow {
    pub fn id(&self) -> BlockId {
        BlockId {
            master_height: self.master_height,
            shard: self.header.shard,
            height: self.header.height,
        }
    }

    pub fn count_messages(&self) -> u32 {
        self.header.external_count + self.header.internal_count
    }
}

pub(crate) fn encode_block_key(shard: ShardId, height: u64) -> Vec<u8> {
    [&[shard.0][..], &height.to_be_bytes()].concat()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct BlockId {
    pub master_height: u64,
    pub shard: ShardId,
    pub height: u64,
}

impl BlockId {
    /// The block that emitted the message at `key`.
    pub fn of_source(key: &QueueKey) -> Self {
        Self {
            master_height: key.master_height,
            shard: key.source_shard,
            height: key.source_height,
        }
    }

    pub fn get_queue_key(self, index_in_slice: u32) -> QueueKey {
        QueueKey {
            master_height: self.master_height,
            source_shard: self.shard,
            source_height: self.height,
            index_in_slice,
        }
    }

    pub fn encode_message_page_key(self, page: u32) -> Vec<u8> {
        self.encode_page_key([0, 0], page)
    }

    pub fn encode_slice_page_key(self, destination: ShardId, page: u32) -> Vec<u8> {
        self.encode_page_key([1, destination.0], page)
    }

    fn encode_page_key(self, kind: [u8; 2], page: u32) -> Vec<u8> {
        let (master_height, height) = (self.master_height.to_be_bytes(), self.height.to_be_bytes());
        [
            &master_height[..],
            &[self.shard.0],
            &height,
            &kind,
            &page.to_be_bytes(),
        ]
        .concat()
    }
}

/// A message's height and ordinal within its shard. It sorts in execution order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location(pub u64);

impl Location {
    pub fn new(height: u64, ordinal: u32) -> Self {
        Self(height << 24 | u64::from(ordinal))
    }

    pub fn height(self) -> u64 {
        self.0 >> 24
    }

    pub fn ordinal(self) -> u32 {
        self.0 as u32 & MAX_ORDINAL
    }

    /// The location at the end of a key of `payments` or `slots`.
    pub fn from_key(key: &[u8]) -> Result<Self, DecodeError> {
        let bytes = key
            .last_chunk()
            .ok_or_else(|| DecodeError(format!("an index key has {} bytes", key.len())))?;
        Ok(Self(u64::from_be_bytes(*bytes)))
    }
}

/// The start of the keys of a payment. Other ids may share it, so a reader compares the whole id.
pub(crate) fn get_payment_prefix(id: &Hash) -> &[u8] {
    &id.0[..8]
}

pub(crate) fn encode_payment_key(id: &Hash, shard: ShardId, location: Location) -> [u8; 17] {
    let mut key = [shard.0; 17];
    key[..8].copy_from_slice(get_payment_prefix(id));
    key[9..].copy_from_slice(&location.0.to_be_bytes());
    key
}

/// The address is hashed because anyone can pay to addresses that share a prefix with another's.
pub(crate) fn encode_slot_key(account: &Address, shard: ShardId, location: Location) -> [u8; 16] {
    let mut key = [shard.0; 16];
    key[1..8].copy_from_slice(&Hash::of(&account.0).0[..7]);
    key[8..].copy_from_slice(&location.0.to_be_bytes());
    key
}

/// The value of a row of `slots`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SlotRow {
    pub length: u32,
    /// Whether a payment in the slot consumed its sequence number.
    pub has_debit: bool,
}

impl SlotRow {
    pub fn write_to(self, output: &mut Vec<u8>) {
        varint::write(
            output,
            2 * u64::from(self.length) + u64::from(self.has_debit),
        );
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let value = varint::read(&mut ByteReader::new(bytes))?;
        Ok(Self {
            length: (value / 2) as u32 & MAX_ORDINAL,
            has_debit: value % 2 == 1,
        })
    }
}

/// The message that emitted an entry of a slice, and which of its emissions that is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Origin {
    pub ordinal: u32,
    pub emission_index: u8,
}

impl Origin {
    pub fn encode(self) -> [u8; ORIGIN_BYTES] {
        let [a, b, c, d] = self.ordinal.to_le_bytes();
        [a, b, c, d, self.emission_index]
    }

    pub fn decode([a, b, c, d, emission_index]: [u8; ORIGIN_BYTES]) -> Self {
        Self {
            ordinal: u32::from_le_bytes([a, b, c, d]),
            emission_index,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StoredSource<'a> {
    External {
        input_index: u32,
        payment: &'a [u8],
    },
    Internal {
        key: QueueKey,
        /// The collator's unverified copy of the message, unless its source block was stored first.
        inbound: Option<Message<'a>>,
        /// Its bounce or forward.
        emitted: Option<Message<'a>>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StoredMessage<'a> {
    pub starts_group: bool,
    pub starts_slot: bool,
    pub outcome: u8,
    pub lt: u64,
    pub source: StoredSource<'a>,
}

impl<'a> StoredMessage<'a> {
    /// Appends the message to a page of `block`. `previous_lt` is 0 at the start of a page.
    pub fn write_to(&self, page: &mut Vec<u8>, block: BlockId, previous_lt: u64) {
        let flags_offset = page.len();
        page.extend([
            u8::from(self.starts_group) * STARTS_GROUP + u8::from(self.starts_slot) * STARTS_SLOT,
            self.outcome,
        ]);
        varint::write_delta(page, previous_lt, self.lt);
        match self.source {
            StoredSource::External {
                input_index,
                payment,
            } => {
                varint::write(page, input_index.into());
                varint::write(page, payment.len() as u64);
                page.extend_from_slice(payment);
            }
            StoredSource::Internal {
                key,
                inbound,
                emitted,
            } => {
                page[flags_offset] |= IS_INTERNAL;
                varint::write_delta(page, block.master_height, key.master_height);
                page.push(key.source_shard.0);
                varint::write_delta(page, block.height, key.source_height);
                varint::write(page, key.index_in_slice.into());
                for (flag, message) in [(HAS_INBOUND, inbound), (HAS_EMITTED, emitted)] {
                    if let Some(message) = message {
                        page[flags_offset] |= flag;
                        message.write_to(page);
                    }
                }
            }
        }
    }

    fn read_from(
        reader: &mut ByteReader<'a>,
        block: BlockId,
        previous_lt: u64,
    ) -> Result<Self, DecodeError> {
        let (flags, outcome, lt) = (
            reader.read_u8()?,
            reader.read_u8()?,
            varint::read_delta(reader, previous_lt)?,
        );
        let source = if flags & IS_INTERNAL == 0 {
            let (input_index, length) =
                (varint::read(reader)? as u32, varint::read(reader)? as usize);
            StoredSource::External {
                input_index,
                payment: reader.read_bytes(length)?,
            }
        } else {
            let key = QueueKey {
                master_height: varint::read_delta(reader, block.master_height)?,
                source_shard: ShardId(reader.read_u8()?),
                source_height: varint::read_delta(reader, block.height)?,
                index_in_slice: varint::read(reader)? as u32,
            };
            let mut read_optional = |flag: u8| {
                (flags & flag != 0)
                    .then(|| Message::read_from(reader))
                    .transpose()
            };
            StoredSource::Internal {
                key,
                inbound: read_optional(HAS_INBOUND)?,
                emitted: read_optional(HAS_EMITTED)?,
            }
        };
        Ok(Self {
            starts_group: flags & STARTS_GROUP != 0,
            starts_slot: flags & STARTS_SLOT != 0,
            outcome,
            lt,
            source,
        })
    }
}

/// A page of one block's messages.
#[derive(Clone, Debug)]
pub(crate) struct MessagePage {
    pub block: BlockId,
    pub bytes: Bytes,
}

impl MessagePage {
    /// The messages in order. The iterator ends after the first error.
    pub fn iter(&self) -> impl Iterator<Item = Result<StoredMessage<'_>, DecodeError>> {
        let (mut reader, mut lt) = (ByteReader::new(&self.bytes), 0);
        std::iter::from_fn(move || {
            (!reader.remaining().is_empty()).then(|| {
                let message = StoredMessage::read_from(&mut reader, self.block, lt);
                message
                    .inspect(|message| lt = message.lt)
                    .inspect_err(|_| reader = ByteReader::new(&[]))
            })
        })
    }

    /// The message at `ordinal` of the block, which must belong to this page.
    pub fn get_message(&self, ordinal: u32) -> Result<StoredMessage<'_>, DecodeError> {
        let message = self.iter().nth((ordinal % MESSAGES_PER_PAGE) as usize);
        message.ok_or_else(|| {
            DecodeError(format!("message {ordinal} of {:?} is missing", self.block))
        })?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_match_their_golden_bytes() {
        let block = BlockId {
            master_height: 9,
            shard: ShardId(3),
            height: 5,
        };
        let key = QueueKey {
            master_height: 8,
            source_shard: ShardId(1),
            source_height: 6,
            index_in_slice: 300,
        };
        let external = StoredSource::External {
            input_index: 2,
            payment: &[7, 7],
        };
        let first = StoredMessage {
            starts_group: true,
            starts_slot: true,
            outcome: 0,
            lt: 10,
            source: external,
        };
        let internal = StoredSource::Internal {
            key,
            inbound: None,
            emitted: None,
        };
        let second = StoredMessage {
            starts_group: false,
            starts_slot: false,
            outcome: 7,
            lt: 12,
            source: internal,
        };
        let mut bytes = Vec::new();
        first.write_to(&mut bytes, block, 0);
        second.write_to(&mut bytes, block, first.lt);
        assert_eq!(bytes, [3, 0, 20, 2, 2, 7, 7, 4, 7, 4, 1, 1, 2, 0xac, 2]);
        for length in 0..=bytes.len() {
            let page = MessagePage {
                block,
                bytes: bytes[..length].to_vec().into(),
            };
            let decoded: Result<Vec<_>, _> = page.iter().collect();
            assert_eq!(decoded == Ok(vec![first, second]), length == bytes.len());
        }

        let expected_page_key = [
            0, 0, 0, 0, 0, 0, 0, 9, 3, 0, 0, 0, 0, 0, 0, 0, 5, 1, 2, 0, 0, 0, 4,
        ];
        assert_eq!(
            block.encode_slice_page_key(ShardId(2), 4),
            expected_page_key
        );
        let location = Location::new(5, 6);
        let payment_key = encode_payment_key(&Hash([1; 32]), block.shard, location);
        assert_eq!(
            payment_key,
            [1, 1, 1, 1, 1, 1, 1, 1, 3, 0, 0, 0, 0, 5, 0, 0, 6]
        );
        let slot_key = encode_slot_key(&Address([0; 32]), block.shard, location);
        assert_eq!(
            slot_key,
            [
                3, 0x2a, 0xda, 0x83, 0xc1, 0x81, 0x9a, 0x53, 0, 0, 0, 0, 5, 0, 0, 6
            ]
        );
    }
}
