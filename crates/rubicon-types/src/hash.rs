//! BLAKE3 digests.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, de};

/// A BLAKE3 digest, written as 64 hexadecimal digits.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[repr(transparent)]
pub struct Hash(
    #[serde(
        serialize_with = "hex::serialize",
        deserialize_with = "deserialize_digits"
    )]
    pub [u8; 32],
);

impl Hash {
    /// The all-zero value: the parent of a genesis block and the root of an empty tree.
    pub const ZERO: Self = Self([0; 32]);

    /// Hashes `bytes`.
    #[inline]
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    /// Hashes `prefix || message`.
    pub fn of_prefixed(prefix: &[u8], message: &[u8]) -> Self {
        Self(
            blake3::Hasher::new()
                .update(prefix)
                .update(message)
                .finalize()
                .into(),
        )
    }

    /// Hashes `prefix || message` for each message. Inputs of up to 1 KiB share SIMD instructions.
    pub fn of_many(prefix: &[u8], messages: &[&[u8]]) -> Vec<Self> {
        match rubicon_crypto::Kernel::get_default() {
            Some(kernel) => {
                (kernel.hash_messages(prefix, messages).into_iter().map(Self)).collect()
            }
            None => (messages
                .iter()
                .map(|message| Self::of_prefixed(prefix, message)))
            .collect(),
        }
    }

    /// Hashes the Borsh encoding of `(domain, value)`.
    pub fn of_value<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> Self {
        Self::of(&crate::encode(&(domain, value)))
    }
}

/// Unlike a byte slice, a pair of integers is hashed inline.
impl std::hash::Hash for Hash {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        for &half in self.0.as_chunks().0 {
            hasher.write_u128(u128::from_le_bytes(half));
        }
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..6]))
    }
}

impl FromStr for Hash {
    type Err = crate::DecodeError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_digits(text).map(Self).map_err(crate::DecodeError)
    }
}

fn parse_digits(text: &str) -> Result<[u8; 32], String> {
    let bytes = hex::FromHex::from_hex(text).map(|crate::digits::HexArray(bytes)| bytes);
    bytes.map_err(|error| match text.chars().count() {
        64 => format!("expected 64 hexadecimal digits: {error}"),
        count => format!("expected 64 hexadecimal digits, but the length is {count}"),
    })
}

fn deserialize_digits<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 32], D::Error> {
    parse_digits(&<String as Deserialize>::deserialize(deserializer)?).map_err(de::Error::custom)
}
