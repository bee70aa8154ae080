//! Shard block headers and processing positions.

use std::{fmt::Debug, io};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Address, ByteReader, Hash, ShardId, ShardSet, encode};

use crate::{Result, check_condition};

/// A message's index in its destination shard's inbound queue.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct QueueKey {
    pub master_height: u64,
    pub source_shard: ShardId,
    pub source_height: u64,
    pub index_in_slice: u32,
}

impl QueueKey {
    pub(crate) fn start_of(master_height: u64) -> Self {
        Self {
            master_height,
            ..Self::default()
        }
    }
}

/// An account whose messages in `[from, read_to)` have not been executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct OpenRange {
    pub account: Address,
    pub from: QueueKey,
    pub pending_count: u64,
}

/// How far a shard has processed its inbound queue.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct Position {
    pub read_to: QueueKey,
    pub open_ranges: Vec<OpenRange>,
    pub cursor: Address,
}

impl Position {
    /// The value of [`Header::position_hash`].
    pub fn hash(&self) -> Hash {
        Hash::of_value("rubicon/position", self)
    }

    /// The lowest master height that has an unexecuted message, or may get one.
    pub fn get_oldest_master_height(&self) -> u64 {
        (self.open_ranges.iter())
            .map(|range| range.from.master_height)
            .fold(self.read_to.master_height, u64::min)
    }
}

/// The summary of a position in a header. Readers need only its first field.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// It is the position's `read_to` if no range is open.
    pub executed_to: QueueKey,
    ranges: (Vec<OpenRange>, u32, u64),
    flags: u8,
    congestion: Congestion,
    filters: (Vec<u8>, u32, Vec<u8>),
}

/// `shard_admit_count`, the congested accounts and the forwarding edges.
type Congestion = (u32, Vec<(Address, u32)>, Vec<(Address, Address)>);

const HAS_FILTERS: u8 = 2;

impl BorshSerialize for Progress {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.executed_to, &self.ranges, self.flags, &self.congestion).serialize(writer)?;
        match self.flags & HAS_FILTERS {
            0 => Ok(()),
            _ => self.filters.serialize(writer),
        }
    }
}

impl BorshDeserialize for Progress {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (executed_to, ranges, flags, congestion): (_, _, u8, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            executed_to,
            ranges,
            flags,
            congestion,
            filters: match flags & HAS_FILTERS {
                0 => Default::default(),
                _ => BorshDeserialize::deserialize_reader(reader)?,
            },
        })
    }
}

/// A shard block's header. In version 1, the fields after `progress` are zeros and are not encoded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct Header {
    pub epoch: u32,
    pub shard: ShardId,
    pub height: u64,
    pub parent_hash: Hash,
    pub chain_time_ms: u64,
    pub master_ref: u64,
    pub retain_from_master_height: u64,
    pub end_lt: u64,
    pub external_count: u32,
    pub internal_count: u32,
    pub fees: u64,
    pub account_count: u64,
    pub externals_hash: Hash,
    pub outcomes_root: Hash,
    pub groups_hash: Hash,
    pub state_root: Hash,
    pub position_hash: Hash,
    pub record_hash: Hash,
    pub diff_root: Hash,
    pub destinations: ShardSet,
    pub progress: Progress,
    pub bounce_count: u32,
    pub bounces_root: Hash,
    pub last_bounce_master_height: u64,
    pub addresses_root: Hash,
    pub leading_external_count: u32,
    pub inbound_work_budget: u64,
    pub total_fees: u64,
}

/// Implements Borsh for the fields of every version, followed by those that version 2 added.
macro_rules! implement_encoding {
    ($($field:ident)*; $($added_field:ident)*) => {
        impl BorshSerialize for Header {
            fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
                $(self.$field.serialize(writer)?;)*
                if !self.is_version_1() {
                    $(self.$added_field.serialize(writer)?;)*
                }
                Ok(())
            }
        }

        impl BorshDeserialize for Header {
            fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
                let mut header = Self::default();
                $(header.$field = BorshDeserialize::deserialize_reader(reader)?;)*
                if !header.is_version_1() {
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
    /// The block's identity.
    pub fn hash(&self) -> Hash {
        Hash::of_value("rubicon/header", self)
    }

    /// Whether the header has the layout of protocol version 1, as every header at height 0 does.
    pub fn is_version_1(&self) -> bool {
        self.epoch == 0
    }

    /// Whether the block executes nothing and leaves no open range. The archive does not store it.
    pub fn is_idle(&self) -> bool {
        self.external_count == 0
            && self.internal_count == 0
            && self.record_hash == Hash::of(self.get_idle_body())
            && self.position_hash == self.derive_idle_position().hash()
    }

    /// The commit record of a block that [is idle](Self::is_idle).
    pub fn encode_idle_record(&self) -> Vec<u8> {
        let mut record = self.encode_prefix(&self.derive_idle_position());
        record.extend(self.get_idle_body());
        record
    }

    pub(crate) fn derive_idle_position(&self) -> Position {
        Position {
            read_to: self.progress.executed_to,
            ..Position::default()
        }
    }

    /// The body that counts no emitted message, bounce or changed account.
    fn get_idle_body(&self) -> &'static [u8] {
        match self.is_version_1() {
            true => &[0; 2],
            false => &[0; 3],
        }
    }

    pub(crate) fn get_format_version(&self) -> u8 {
        if self.is_version_1() { 1 } else { 2 }
    }

    /// Encodes the format version, header and `position` that start a record, trace or snapshot.
    pub(crate) fn encode_prefix(&self, position: &Position) -> Vec<u8> {
        encode(&(self.get_format_version(), self, position))
    }

    /// Reads what [`Self::encode_prefix`] wrote, and checks the position. Errors name `format_name`.
    pub(crate) fn read_prefix(
        reader: &mut ByteReader<'_>,
        format_name: &str,
    ) -> Result<(Self, Position)> {
        let version = reader.read_u8()?;
        check_condition(matches!(version, 1 | 2), || {
            format!("{format_name} version is {version}; expected 1 or 2")
        })?;
        let (header, position): (Self, Position) = reader.read_borsh()?;
        header.check_field("format version", header.get_format_version(), version)?;
        header.check_field("position_hash", header.position_hash, position.hash())?;
        Ok((header, position))
    }

    /// Fails unless the value `derived` from the block's content equals the header's `expected` one.
    pub(crate) fn check_field<T: PartialEq + Debug>(
        &self,
        name: &str,
        expected: T,
        derived: T,
    ) -> Result<()> {
        check_condition(expected == derived, || {
            format!(
                "block {} of shard {} has {name} {expected:?}, but its content gives {derived:?}",
                self.height, self.shard
            )
        })
    }
}
