//! Account addresses and their checksummed text form.

use std::{fmt, str::FromStr};

use bech32::{
    Bech32m, ByteIterExt, Checksum, Fe32IterExt, Hrp, primitives::decode::CheckedHrpstring,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{PublicKey, ShardId, digits::create_value_table};

const PREFIX: Hrp = Hrp::parse_unchecked("rub");
/// The prefix, the separator, 52 characters of data and 6 of checksum.
const TEXT_BYTES: usize = 62;
const CHARACTER_VALUES: [u8; 256] = create_value_table(&[b"qpzry9x8gf2tvdw0s3jn54khce6mua7l"]);
/// The checksum's state after the prefix.
const PREFIX_RESIDUE: u32 = 0x04dd7a1b;
/// For each value of the state's top 5 bits, the sum of the generators that they select.
const GENERATOR_SUMS: [u32; 32] = {
    let (mut sums, mut index) = ([0; 32], 1_usize);
    while index < 32 {
        sums[index] =
            sums[index & (index - 1)] ^ Bech32m::GENERATOR_SH[index.trailing_zeros() as usize];
        index += 1;
    }
    sums
};

/// An account's Ed25519 public key. The text form is Bech32m with the prefix `rub`.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
#[repr(transparent)]
pub struct Address(pub [u8; 32]);

/// Text is not a valid address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid address: {0}")]
pub struct AddressError(&'static str);

impl Address {
    /// The first four bytes, little-endian.
    #[inline(always)]
    pub fn get_prefix(&self) -> u32 {
        // A shorter read makes the compiler copy the address in overlapping parts, which stalls store forwarding.
        u128::from_le_bytes(self.0.as_chunks().0[0]) as u32
    }

    /// The account's shard: its first four bytes, little-endian, modulo `shard_count`.
    #[inline]
    pub fn shard(&self, shard_count: u8) -> ShardId {
        ShardId((self.get_prefix() % u32::from(shard_count)) as u8)
    }

    /// Passes the text form to `write` in one piece. A serializer would escape each character separately.
    fn write_text<T>(&self, write: impl FnOnce(&str) -> T) -> T {
        let (mut text, elements) = ([0; TEXT_BYTES], self.0.into_iter().bytes_to_fes());
        let characters = elements.with_checksum::<Bech32m>(&PREFIX).bytes();
        (text.iter_mut().zip(characters)).for_each(|(byte, character)| *byte = character);
        write(str::from_utf8(&text).expect("Bech32m is ASCII"))
    }

    /// Parses a valid address in lower case, in one pass. Returns `None` for any other `text`.
    fn parse_lower_case(text: &str) -> Option<Self> {
        let characters: &[u8; 58] = text.strip_prefix("rub1")?.as_bytes().try_into().ok()?;
        let values = characters.map(|character| CHARACTER_VALUES[usize::from(character)]);
        let residue = values.iter().fold(PREFIX_RESIDUE, |residue, &value| {
            (residue & 0x1ff_ffff) << 5 ^ u32::from(value) ^ GENERATOR_SUMS[residue as usize >> 25]
        });
        let has_padding = values[51] & 0b1111 != 0;
        if values.contains(&u8::MAX) || residue != Bech32m::TARGET_RESIDUE || has_padding {
            return None;
        }
        Some(Self(std::array::from_fn(|index| {
            let (start, offset) = (8 * index / 5, 8 * index % 5);
            let bits = (values[start..start + 3].iter())
                .fold(0, |bits, &value| bits << 5 | u16::from(value));
            (bits >> (7 - offset)) as u8
        })))
    }

    /// Parses `text` in either case with the `bech32` crate, and names the cause of a failure.
    fn parse_any_case(text: &str) -> Result<Self, AddressError> {
        let parsed = CheckedHrpstring::new::<Bech32m>(text)
            .map_err(|_| AddressError("the Bech32m checksum does not match; check for a typo"))?;
        if parsed.hrp() != PREFIX {
            return Err(AddressError("expected the prefix rub1"));
        }
        // `byte_iter` drops the padding, which would give each account 16 spellings. The 52nd
        // character must be the last, and encode 0b00000 or 0b10000.
        if !matches!(
            parsed.data_part_ascii_no_checksum().get(51..),
            Some([b'q' | b'Q' | b's' | b'S'])
        ) {
            return Err(AddressError(
                "expected a 32-byte key and 4 zero bits of padding",
            ));
        }
        let bytes: Vec<u8> = parsed.byte_iter().collect();
        bytes
            .try_into()
            .map(Self)
            .map_err(|_| AddressError("expected a 32-byte key"))
    }
}

impl std::hash::Hash for Address {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        std::hash::Hash::hash(&crate::Hash(self.0), hasher);
    }
}

impl From<PublicKey> for Address {
    fn from(key: PublicKey) -> Self {
        Self(key.0)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_text(|text| formatter.write_str(text))
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        Self::parse_lower_case(text).map_or_else(|| Self::parse_any_case(text), Ok)
    }
}

impl Serialize for Address {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.write_text(|text| serializer.serialize_str(text))
    }
}

impl<'de> Deserialize<'de> for Address {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <String as Deserialize>::deserialize(deserializer)?
            .parse()
            .map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use bech32::Fe32;

    use super::*;

    #[test]
    fn both_parsers_agree_on_every_changed_character() {
        for seed in 0..16 {
            let address = Address(crate::Hash::of(&[seed]).0);
            let text = address.to_string();
            assert_eq!(Address::parse_lower_case(&text), Some(address));
            for (index, character) in (0..TEXT_BYTES)
                .flat_map(|index| ('\0'..='\u{ff}').map(move |character| (index, character)))
            {
                let changed = format!("{}{character}{}", &text[..index], &text[index + 1..]);
                let expected = Address::parse_any_case(&changed).ok();
                assert_eq!(Address::parse_lower_case(&changed), expected, "{changed}");
            }
        }
    }

    #[test]
    fn only_zero_padding_is_accepted() {
        for address in [Address([6; 32]), Address([7; 32])] {
            assert_eq!(address.to_string().to_uppercase().parse(), Ok(address));
            for padding in 0..16 {
                let mut elements = Vec::from_iter(address.0.into_iter().bytes_to_fes());
                elements[51] = Fe32::try_from(elements[51].to_u8() | padding).unwrap();
                let text = String::from_iter(
                    elements
                        .into_iter()
                        .with_checksum::<Bech32m>(&PREFIX)
                        .chars(),
                );
                assert_eq!(
                    text.parse().ok(),
                    (padding == 0).then_some(address),
                    "{text}"
                );
            }
        }
    }
}
