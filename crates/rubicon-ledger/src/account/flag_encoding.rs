//! The encodings of an account up to protocol version 4.
//!
//! ```text
//! account   = flags:u8 balance:u64 next_sequence:u64 extension [key_set, if flags & 64]
//! extension = [target:32 share_basis_points:u16]     if flags & 2
//!             [digest:32]                            if flags & 4
//!             [minted:u128 burned:u128]              if flags & 32
//!             [next_key_sequence:u64 payment_sequence:u64]  if flags & 128
//! key_set   = threshold:u8 count:u8 key:32{count}
//! change    = flags:u8 balance:delta [next_sequence:delta] [extension] [key_set]
//! ```
//!
//! Bit 0 of `flags` is set for a closed account. In a change, bit 3 says that `next_sequence` is
//! present, and bit 4 that bits 0-2, 5 and 7 and the extension are; otherwise they stay as they were.
//! Bit 6 then says that the key set is present, so a new digest does not repeat it.

use rubicon_types::{AccountState, ByteReader, DecodeError, Extension, Extensions, encode, varint};

use crate::{
    Account, ForwardingRule, Issuance, KeySet,
    counter::KeyCounter,
    extension::{Closed, Digest},
};

const CLOSED: u8 = 1;
const HAS_FORWARDING: u8 = 2;
const HAS_DIGEST: u8 = 4;
const SEQUENCE_CHANGED: u8 = 8;
const EXTENSION_CHANGED: u8 = 16;
const HAS_ISSUANCE: u8 = 32;
const HAS_KEYS: u8 = 64;
const HAS_KEY_CHANGES: u8 = 128;

/// Appends the fields of `extensions`, and returns their flags.
fn write_fields(extensions: &Extensions, has_keys: bool, output: &mut Vec<u8>) -> u8 {
    fn write_field<T: Extension>(extensions: &Extensions, flag: u8, output: &mut Vec<u8>) -> u8 {
        let value = extensions
            .get::<T>()
            .inspect(|value| output.extend(encode(value)));
        value.map_or(0, |_| flag)
    }
    let flags = write_field::<Closed>(extensions, CLOSED, output)
        | write_field::<ForwardingRule>(extensions, HAS_FORWARDING, output)
        | write_field::<Digest>(extensions, HAS_DIGEST, output)
        | write_field::<Issuance>(extensions, HAS_ISSUANCE, output)
        | write_field::<KeyCounter>(extensions, HAS_KEY_CHANGES, output);
    let key_set = extensions.get::<KeySet>().filter(|_| has_keys);
    flags | (key_set.inspect(|key_set| key_set.write_to(output))).map_or(0, |_| HAS_KEYS)
}

#[cold]
fn read_fields(reader: &mut ByteReader<'_>, flags: u8) -> Result<Extensions, DecodeError> {
    fn read_field<T: Extension>(
        reader: &mut ByteReader<'_>,
        flag: u8,
    ) -> Result<Option<T>, DecodeError> {
        (flag != 0).then(|| reader.read_borsh()).transpose()
    }
    if flags & (SEQUENCE_CHANGED | EXTENSION_CHANGED) != 0 {
        return Err(DecodeError(format!(
            "account flags {flags} do not match the fields"
        )));
    }
    let mut extensions = Extensions::default();
    extensions.set::<Closed>(read_field(reader, flags & CLOSED)?);
    extensions.set::<ForwardingRule>(read_field(reader, flags & HAS_FORWARDING)?);
    extensions.set::<Digest>(read_field(reader, flags & HAS_DIGEST)?);
    extensions.set::<Issuance>(read_field(reader, flags & HAS_ISSUANCE)?);
    extensions.set::<KeyCounter>(read_field(reader, flags & HAS_KEY_CHANGES)?);
    if flags & HAS_KEYS != 0 {
        extensions.set(Some(KeySet::read_from(reader)?));
    }
    Ok(extensions)
}

pub(super) fn write_account(account: &Account, output: &mut Vec<u8>) {
    let flags_offset = output.len();
    output.extend(encode(&(0u8, account.balance, account.next_sequence)));
    output[flags_offset] = write_fields(&account.extensions, true, output);
}

#[inline]
pub(super) fn read_account(reader: &mut ByteReader<'_>) -> Result<Account, DecodeError> {
    let flags = reader.read_u8()?;
    Ok(Account {
        balance: reader.read_u64()?,
        next_sequence: reader.read_u64()?,
        extensions: match flags {
            0 => Extensions::default(),
            _ => read_fields(reader, flags)?,
        },
    })
}

/// Appends the change from `old` to `account`, whose extensions differ.
pub(super) fn write_change(account: &Account, old: &Account, output: &mut Vec<u8>) {
    let flags_offset = output.len();
    (account.as_parts().0).write_change(&old.as_parts().0, output);
    let flags = write_fields(
        &account.extensions,
        account.key_set() != old.key_set(),
        output,
    );
    output[flags_offset] |= EXTENSION_CHANGED | flags;
}

#[inline]
pub(super) fn read_change(
    old: &Account,
    reader: &mut ByteReader<'_>,
) -> Result<Account, DecodeError> {
    let (flags, mut account) = (reader.read_u8()?, old.clone());
    account.balance = varint::read_delta(reader, old.balance)?;
    if flags & SEQUENCE_CHANGED != 0 {
        account.next_sequence = varint::read_delta(reader, old.next_sequence)?;
    }
    if flags & EXTENSION_CHANGED != 0 {
        account.extensions = read_fields(reader, flags & !(SEQUENCE_CHANGED | EXTENSION_CHANGED))?;
        if flags & HAS_KEYS == 0 {
            account.extensions.set(old.key_set());
        }
    }
    Ok(account)
}
