//! The values of the database's rows.

use std::{borrow::Cow, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_ledger::{ExecutedMessage, Outcome, Recipient, SignedPayment};
use rubicon_master::HeaderProof;
use rubicon_types::{
    Address, ByteReader, Charge, DecodeError, Genesis, Hash, Header, OutcomeLeaf,
    ProcessingPosition, ShardId, merkle, varint,
};

use crate::{IndexerError, error::Result};

/// The messages or payments in one row. A page of payments is a subtree of the outcome tree.
pub(crate) const PAGE_LENGTH: u32 = 32;

pub(crate) fn decode_row<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    rubicon_types::decode(bytes).map_err(|error| IndexerError::Damaged(error.0))
}

/// The encoding of one partition's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RowFormat {
    /// That of releases 0.4.0 to 0.6.0, which is only read.
    Old,
    Compact,
}

/// The value of a row that is not a page.
pub(crate) trait RowValue: Sized + 'static {
    fn decode(bytes: &[u8], format: RowFormat) -> Result<Self, DecodeError>;
}

impl<T: BorshDeserialize + 'static> RowValue for T {
    fn decode(bytes: &[u8], _: RowFormat) -> Result<Self, DecodeError> {
        rubicon_types::decode(bytes)
    }
}

/// Finds a stored block by height or time.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockEntry {
    pub master_height: u64,
    pub chain_time_ms: u64,
}

/// The reference of a payment of a shard that is not indexed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReferenceRow<'a> {
    /// Releases up to 0.6.0 stored the time of the payment's master block here.
    pub unused: u64,
    pub reference: Cow<'a, [u8]>,
}

/// What the next block of a shard is planned from.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockHead {
    pub header: Header,
    pub position: ProcessingPosition,
}

impl BlockHead {
    pub fn from_genesis(genesis: &Genesis, shard: ShardId) -> Arc<Self> {
        Arc::new(Self {
            header: genesis.get_header(shard),
            ..Self::default()
        })
    }

    /// Whether the block executed a message or left one waiting. Only such blocks and their
    /// children are stored.
    pub fn is_busy(&self) -> bool {
        self.header.external_count > 0
            || self.header.internal_count > 0
            || !self.position.open_ranges.is_empty()
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockRow {
    pub head: BlockHead,
    pub inclusion: HeaderProof,
    /// The first height of the consecutive stored blocks that end with this one.
    pub run_start_height: u64,
    /// In the first block of a run: its parent, unless that is lost. A settlement proof can start there.
    pub parent: Option<BlockHead>,
}

/// Consecutive messages of one account in one block: internal messages, then payments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SlotRow {
    pub message_count: u32,
    /// The change of the balance, modulo 2^64.
    pub change: u64,
}

impl SlotRow {
    pub fn append_to(&self, output: &mut Vec<u8>) {
        varint::write(output, self.message_count.into());
        varint::write_delta(output, 0, self.change);
    }
}

impl RowValue for SlotRow {
    fn decode(bytes: &[u8], format: RowFormat) -> Result<Self, DecodeError> {
        let reader = &mut ByteReader::new(bytes);
        // An old row also has the account's next sequence number.
        let (message_count, change) = match format {
            RowFormat::Old => reader.read_borsh()?,
            RowFormat::Compact => (varint::read(reader)? as u32, varint::read_delta(reader, 0)?),
        };
        Ok(Self {
            message_count,
            change,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct StoredMessage {
    /// The change of the balance by the earlier messages of the slot, modulo 2^64.
    pub prior_change: u64,
    pub body: MessageBody,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum MessageBody {
    Payment {
        input_index: u32,
    },
    Transfer(StoredTransfer),
    /// An internal message whose source block is lost, so that nothing verifies its content.
    Unverified,
}

/// Names an internal message. An account executes its messages in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshDeserialize)]
pub(crate) struct Emission {
    pub master_height: u64,
    pub shard: ShardId,
    pub lt: u64,
}

/// An executed credit, forward or bounce.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct StoredTransfer {
    pub emission: Emission,
    pub lt: u64,
    pub outcome: Outcome,
    /// An `EntryKind`.
    pub kind: u8,
    pub amount: u64,
    /// The destination and amount of the forward or bounce that it caused.
    pub emitted: Option<(Address, u64)>,
    pub origin: Origin,
}

/// Where the [`PaymentDetails`] of a transfer are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    Inline(PaymentDetails),
    /// They are those of a payment in the emitting block, which is in the same partition.
    Linked {
        height: u64,
        input_index: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PaymentDetails {
    pub reference: Vec<u8>,
    pub payment_id: Hash,
    /// The account that emitted the transfer.
    pub sender: Address,
}

impl StoredTransfer {
    /// This row, which ran on `account` in `shard`.
    pub fn to_message(&self, shard: ShardId, account: Address) -> ExecutedMessage<'static> {
        ExecutedMessage::Transfer {
            shard,
            account,
            amount: self.amount,
            emitted: (self.emitted).map(|(address, amount)| Recipient { address, amount }),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct StoredPayment<'a> {
    pub lt: u64,
    pub outcome: Outcome,
    pub charge: Charge,
    pub bytes: Cow<'a, [u8]>,
}

impl StoredPayment<'_> {
    /// The leaf of this row, whose bytes are `payment`.
    pub fn to_leaf(&self, payment: &SignedPayment) -> OutcomeLeaf {
        payment.to_leaf(self.lt, self.outcome.into(), self.charge)
    }
}

/// The level of the tree over `leaves` that has one node per page.
pub(crate) fn compute_page_roots(leaves: &[Hash]) -> Vec<Hash> {
    (0..PAGE_LENGTH.ilog2()).fold(leaves.to_vec(), |level, _| {
        let join = |pair: &[Hash]| merkle::join_pair(&pair[0], pair.get(1).unwrap_or(&Hash::ZERO));
        merkle::hash_blocks(&Vec::from_iter(level.chunks(2).map(join)))
    })
}
