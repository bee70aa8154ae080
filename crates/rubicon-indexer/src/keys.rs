//! The keys of a partition's two trees, and of the balance tree. Their integers are big-endian.
//! Values are Borsh-encoded, except for slots and [pages](crate::pages). [`crate::legacy::rows`] has the rows of earlier releases.
//!
//! ```text
//! index     0                                           version:u32 Tip
//!           1 shard:u8 location                         BlockEntry
//!           2 keyed BLAKE3(id)[..12]                    shard:u8 location
//!           3 shard:u8 H(account) location              SlotRow without a debit
//!           4 shard:u8 H(account) location              SlotRow with a debit
//!           5 shard:u8 H(account reference) location    empty
//!           7 shard:u8 H(account) location              SlotRow of one key change
//!           7 shard:u8 H(counter) location              SlotRow of one payment under another named counter
//!           8 id[..16]                                  ReferenceRow
//!           9 shard:u8 H(account id) location           empty: a refund of the payment
//!           252                                         empty: the rows are not those of an earlier release
//!           253                                         the time of the partition's first master block
//!           254                                         the master height up to which those rows are complete
//!           255                                         GapDetails Vec<ApprovedEpochStart>
//! content   master_height:u64                           FinalityProof
//!           block 0 0:u32                               BlockRow
//!           block 1 page:u32                            32 StoredMessages, in execution order
//!           block 2 page:u32                            32 StoredPayments, in input order
//!           block 3 0:u32                               the outcome tree's node above each payment page
//!           block 4 0:u32                               the block's Bounces
//! balances  0                                           master_height:u64 BTreeMap<ShardId, Anchor>
//!           6 shard:u8 H(account) Location:u64          the balance before the location
//!
//! location  = (height - the shard's first height in the partition):n ordinal:n
//! n         = the shortest of 0b00 u14, 0b01 u22 and 0b1 u47
//! block     = master_height:u64 shard:u8 height:u64
//! H(x)      = BLAKE3(x)[..10], keyed by the database's random salt so that nobody can find a collision
//! ```
//!
//! An *ordinal* is a message's index in its block's execution order. The `content` keys rise with
//! time, so compaction never rewrites them.

use rubicon_api::entry_id::ORDINAL_BITS;
use rubicon_ledger::Counter;
use rubicon_types::{Address, Hash, ShardId, SourceBlock};

pub(crate) const TIP_KEY: [u8; 1] = [0];
pub(crate) const ANCHORS_KEY: [u8; 1] = [0];
pub(crate) const COMPACT_FORMAT_KEY: [u8; 1] = [252];
pub(crate) const FIRST_TIME_KEY: [u8; 1] = [253];
pub(crate) const REFERENCE_HEIGHT_KEY: [u8; 1] = [254];
pub(crate) const TIP_DETAILS_KEY: [u8; 1] = [255];
pub(crate) const BLOCK_TAG: u8 = 1;
pub(crate) const PAYMENT_TAG: u8 = 2;
pub(crate) const BALANCE_TAG: u8 = 6;
const REFERENCE_TAG: u8 = 8;
pub(crate) const ACCOUNT_PREFIX_BYTES: usize = 12;
pub(crate) const MAX_ORDINAL: u32 = (1 << ORDINAL_BITS) - 1;

/// A message's height and ordinal within its shard. It sorts in execution order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location(pub u64);

impl Location {
    pub fn new(height: u64, ordinal: u32) -> Self {
        Self(height << ORDINAL_BITS | u64::from(ordinal))
    }

    /// The first location above the block at `height`.
    pub fn after_block(height: u64) -> Self {
        Self::new(height + 1, 0)
    }

    pub fn height(self) -> u64 {
        self.0 >> ORDINAL_BITS
    }

    pub fn ordinal(self) -> u32 {
        self.0 as u32 & MAX_ORDINAL
    }

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// How one shard's locations are encoded in one tree. Both encodings preserve their order.
#[derive(Clone, Copy, Debug)]
pub(crate) enum LocationCodec {
    /// Eight bytes.
    Fixed,
    /// Relative to the shard's first height in the partition. A lower location has the key of no row.
    Relative { first_height: u64 },
}

/// For each form of an integer in a relative location: its bytes, its leading marker bits and its exclusive limit.
const INTEGER_FORMS: [(usize, u64, u64); 3] = [
    (2, 0, 1 << 14),
    (3, 1 << 22, 1 << 22),
    (6, 1 << 47, 1 << 47),
];

fn read_integer(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let (length, marker, _) = INTEGER_FORMS[usize::from(bytes.first()? >> 6).min(2)];
    let (field, rest) = bytes.split_at_checked(length)?;
    let value = (field.iter()).fold(0, |value, byte| value << 8 | u64::from(*byte));
    Some((value - marker, rest))
}

impl LocationCodec {
    /// `prefix`, which has at most 12 bytes, followed by `location`.
    pub fn encode_key(self, prefix: &[u8], location: Location) -> lsm_tree::Slice {
        let (mut key, mut length) = ([0; 24], 0);
        let mut append = |bytes: &[u8]| {
            key[length..][..bytes.len()].copy_from_slice(bytes);
            length += bytes.len();
        };
        append(prefix);
        match self {
            Self::Fixed => append(&location.0.to_be_bytes()),
            Self::Relative { first_height } => {
                let offset = Location(location.0.wrapping_sub(Location::new(first_height, 0).0));
                for value in [offset.height(), offset.ordinal().into()] {
                    let (byte_count, marker, _) = (INTEGER_FORMS.into_iter())
                        .find(|(_, _, limit)| value < *limit)
                        .expect("a height has 40 bits");
                    append(&(marker | value).to_be_bytes()[8 - byte_count..]);
                }
            }
        }
        key[..length].into()
    }

    /// Decodes the part of a key after its prefix.
    pub fn decode_location(self, bytes: &[u8]) -> Option<Location> {
        match self {
            Self::Fixed => Some(Location(u64::from_be_bytes(bytes.try_into().ok()?))),
            Self::Relative { first_height } => {
                let (height, rest) = read_integer(bytes)?;
                let (ordinal, _) = read_integer(rest)?;
                Some(Location::new(first_height + height, ordinal as u32))
            }
        }
    }
}

/// The kinds of index rows that belong to one account.
#[derive(Clone, Copy, Debug)]
pub(crate) enum AccountIndex<'a> {
    /// The slots without a payment under [`Counter::Payments`].
    CreditSlots,
    /// The slots with one; for a named counter, a row of the same form for each of its payments.
    Counter(Counter),
    Reference(&'a [u8]),
    Balances,
    /// The account's executed refunds of the payment with this id.
    Refunds(&'a Hash),
}

/// The start of the keys of `index` for `account`, which is in `shard`.
pub(crate) fn encode_account_prefix(
    salt: &Hash,
    index: AccountIndex<'_>,
    shard: ShardId,
    account: &Address,
) -> [u8; ACCOUNT_PREFIX_BYTES] {
    let (tag, hash) = match index {
        AccountIndex::CreditSlots => (3, blake3::keyed_hash(&salt.0, &account.0)),
        AccountIndex::Counter(Counter::Payments) => (4, blake3::keyed_hash(&salt.0, &account.0)),
        AccountIndex::Counter(Counter::Keys) => (7, blake3::keyed_hash(&salt.0, &account.0)),
        AccountIndex::Counter(
            counter @ (Counter::Hold(_) | Counter::Grant(_) | Counter::Control),
        ) => (
            7,
            blake3::keyed_hash(&salt.0, &counter.derive_address(*account).0),
        ),
        AccountIndex::Refunds(id) => (
            9,
            blake3::keyed_hash(&salt.0, [account.0, id.0].as_flattened()),
        ),
        AccountIndex::Reference(reference) => (
            5,
            blake3::keyed_hash(&salt.0, &[&account.0, reference].concat()),
        ),
        AccountIndex::Balances => (BALANCE_TAG, blake3::keyed_hash(&salt.0, &account.0)),
    };
    let mut prefix = [tag; ACCOUNT_PREFIX_BYTES];
    prefix[1] = shard.0;
    prefix[2..].copy_from_slice(&hash.as_bytes()[..10]);
    prefix
}

pub(crate) fn encode_block_prefix(shard: ShardId) -> [u8; 2] {
    [BLOCK_TAG, shard.0]
}

/// The shard of an account's or a block's prefix.
pub(crate) fn get_prefix_shard(prefix: &[u8]) -> ShardId {
    ShardId(prefix[1])
}

/// Another id may have the same key, so a reader compares the whole id.
pub(crate) fn encode_payment_key(salt: &Hash, id: &Hash) -> [u8; 13] {
    let mut key = [PAYMENT_TAG; 13];
    key[1..].copy_from_slice(&blake3::keyed_hash(&salt.0, &id.0).as_bytes()[..12]);
    key
}

pub(crate) fn encode_reference_key(id: &Hash) -> [u8; 17] {
    let mut key = [REFERENCE_TAG; 17];
    key[1..].copy_from_slice(&id.0[..16]);
    key
}

/// The kinds of content rows of one block.
#[derive(Clone, Copy, Debug)]
pub(crate) enum BlockPart {
    Header = 0,
    Messages = 1,
    Payments = 2,
    PageRoots = 3,
    Bounces = 4,
}

pub(crate) fn encode_master_key(master_height: u64) -> [u8; 8] {
    master_height.to_be_bytes()
}

pub(crate) fn encode_content_key(block: SourceBlock, part: BlockPart, page_index: u32) -> Vec<u8> {
    [
        &encode_master_key(block.master_height)[..],
        &[block.shard.0],
        &block.height.to_be_bytes(),
        &[part as u8],
        &page_index.to_be_bytes(),
    ]
    .concat()
}
