//! Canonical encoding: Borsh for structures, and a cursor for the hand-written layouts.

use borsh::{BorshDeserialize, BorshSerialize};

/// Input bytes are not a canonical encoding.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(pub String);

/// Encodes `value` with Borsh.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a vector cannot fail")
}

/// Decodes a Borsh value that spans all of `bytes`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(|error| DecodeError(error.to_string()))
}

/// A bounds-checked cursor over bytes. Integers are little-endian.
#[derive(Clone, Debug)]
pub struct ByteReader<'a> {
    remaining: &'a [u8],
}

impl<'a> ByteReader<'a> {
    /// Starts at the first byte of `bytes`.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remaining: bytes }
    }

    /// The bytes not yet read.
    #[inline]
    pub fn remaining(&self) -> &'a [u8] {
        self.remaining
    }

    /// Reads `length` bytes.
    #[inline]
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        let Some((head, tail)) = self.remaining.split_at_checked(length) else {
            return Err(self.describe_truncation(length));
        };
        self.remaining = tail;
        Ok(head)
    }

    /// Reads `N` bytes.
    #[inline]
    pub fn read_array<const N: usize>(&mut self) -> Result<&'a [u8; N], DecodeError> {
        Ok(self.read_bytes(N)?.try_into().expect("length is N"))
    }

    /// Reads one byte.
    #[inline]
    pub fn read_u8(&mut self) -> Result<u8, DecodeError> {
        Ok(self.read_array::<1>()?[0])
    }

    /// Reads a 16-bit integer.
    #[inline]
    pub fn read_u16(&mut self) -> Result<u16, DecodeError> {
        Ok(u16::from_le_bytes(*self.read_array()?))
    }

    /// Reads a 32-bit integer.
    #[inline]
    pub fn read_u32(&mut self) -> Result<u32, DecodeError> {
        Ok(u32::from_le_bytes(*self.read_array()?))
    }

    /// Reads a 64-bit integer.
    #[inline]
    pub fn read_u64(&mut self) -> Result<u64, DecodeError> {
        Ok(u64::from_le_bytes(*self.read_array()?))
    }

    /// Reads a Borsh value.
    pub fn read_borsh<T: BorshDeserialize>(&mut self) -> Result<T, DecodeError> {
        T::deserialize(&mut self.remaining).map_err(|error| DecodeError(error.to_string()))
    }

    /// Fails unless every byte has been read.
    pub fn expect_end(&self) -> Result<(), DecodeError> {
        match self.remaining.len() {
            0 => Ok(()),
            count => Err(DecodeError(format!("{count} trailing bytes"))),
        }
    }

    #[cold]
    fn describe_truncation(&self, length: usize) -> DecodeError {
        DecodeError(format!(
            "expected {length} more bytes, found {}",
            self.remaining.len()
        ))
    }
}
