//! A payments account, in snapshots, state leaves and commit records.

use rubicon_types::{Address, ByteReader, Hash, varint};

use super::payment::read_list;
use crate::{Result, check_condition};

const CLOSED: u8 = 1;
const HAS_FORWARDING: u8 = 2;
const HAS_DIGEST: u8 = 4;
const SEQUENCE_CHANGED: u8 = 8;
const EXTENSION_CHANGED: u8 = 16;
const HAS_ISSUANCE: u8 = 32;
const HAS_KEYS: u8 = 64;
const HAS_KEY_SEQUENCE: u8 = 128;

/// The state of a payments account.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Account {
    /// The spendable amount.
    pub balance: u64,
    /// The lowest unused sequence number.
    pub next_sequence: u64,
    /// `None` instead of the default value.
    pub extension: Option<Box<Extension>>,
}

/// The fields that most accounts do not use.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extension {
    /// Whether credits bounce.
    pub is_closed: bool,
    /// The target, and its share in basis points.
    pub forwarding: Option<(Address, u16)>,
    /// The result of the last message's execution rounds.
    pub digest: Option<Hash>,
    /// `minted` and `burned`.
    pub issuance: Option<(u128, u128)>,
    /// `next_key_sequence` and `payment_sequence`.
    pub key_sequence: Option<(u64, u64)>,
    /// The threshold and the keys.
    pub key_set: Option<(u8, Vec<Address>)>,
}

impl Account {
    /// Decodes the encoding to which a state leaf commits.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let mut reader = ByteReader::new(bytes);
        let account = Self::read_from(&mut reader)?;
        reader.expect_end().map(|()| account)
    }

    pub(super) fn read_from(reader: &mut ByteReader<'_>) -> Result<Self> {
        let flags = reader.read_u8()?;
        check_condition(flags & (SEQUENCE_CHANGED | EXTENSION_CHANGED) == 0, || {
            format!("an account has the flags {flags}")
        })?;
        Ok(Self {
            balance: reader.read_u64()?,
            next_sequence: reader.read_u64()?,
            extension: Extension::read_from(reader, flags)?.into_box(),
        })
    }

    pub(super) fn write_to(&self, output: &mut Vec<u8>) {
        output.push((self.extension.as_deref()).map_or(0, Extension::get_flags));
        output.extend(self.balance.to_le_bytes());
        output.extend(self.next_sequence.to_le_bytes());
        if let Some(extension) = &self.extension {
            extension.write_to(output);
        }
    }

    /// A change omits a key set that stays the same.
    pub(super) fn apply_change(&mut self, reader: &mut ByteReader<'_>) -> Result<()> {
        let flags = reader.read_u8()?;
        self.balance = varint::read_delta(reader, self.balance)?;
        if flags & SEQUENCE_CHANGED != 0 {
            self.next_sequence = varint::read_delta(reader, self.next_sequence)?;
        }
        if flags & EXTENSION_CHANGED != 0 {
            let mut extension = Extension::read_from(reader, flags)?;
            let old_key_set = self.extension.take().and_then(|old| old.key_set);
            extension.key_set = extension.key_set.or(old_key_set);
            self.extension = extension.into_box();
        }
        Ok(())
    }
}

impl Extension {
    fn into_box(self) -> Option<Box<Self>> {
        (self.get_flags() != 0).then(|| Box::new(self))
    }

    fn get_flags(&self) -> u8 {
        (u8::from(self.is_closed) * CLOSED)
            | self.forwarding.map_or(0, |_| HAS_FORWARDING)
            | self.digest.map_or(0, |_| HAS_DIGEST)
            | self.issuance.map_or(0, |_| HAS_ISSUANCE)
            | self.key_sequence.map_or(0, |_| HAS_KEY_SEQUENCE)
            | self.key_set.as_ref().map_or(0, |_| HAS_KEYS)
    }

    fn read_from(reader: &mut ByteReader<'_>, flags: u8) -> Result<Self> {
        let has_flag = |flag: u8| flags & flag != 0;
        let read_key_set = |reader: &mut ByteReader<'_>| -> Result<_> {
            let threshold = reader.read_u8()?;
            let keys = read_list(reader, size_of::<Address>())?.as_chunks().0;
            Ok((threshold, keys.iter().copied().map(Address).collect()))
        };
        Ok(Self {
            is_closed: has_flag(CLOSED),
            forwarding: (has_flag(HAS_FORWARDING).then(|| reader.read_borsh())).transpose()?,
            digest: (has_flag(HAS_DIGEST).then(|| reader.read_borsh())).transpose()?,
            issuance: (has_flag(HAS_ISSUANCE).then(|| reader.read_borsh())).transpose()?,
            key_sequence: (has_flag(HAS_KEY_SEQUENCE).then(|| reader.read_borsh())).transpose()?,
            key_set: (has_flag(HAS_KEYS).then(|| read_key_set(reader))).transpose()?,
        })
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        let fields = [
            self.forwarding.as_ref().map(rubicon_types::encode),
            self.digest.as_ref().map(rubicon_types::encode),
            self.issuance.as_ref().map(rubicon_types::encode),
            self.key_sequence.as_ref().map(rubicon_types::encode),
        ];
        output.extend(fields.into_iter().flatten().flatten());
        if let Some((threshold, keys)) = &self.key_set {
            output.extend([*threshold, keys.len() as u8]);
            output.extend(keys.iter().flat_map(|key| key.0));
        }
    }
}
