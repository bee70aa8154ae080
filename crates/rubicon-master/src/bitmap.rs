//! Sets of indexes into a list that both sides know.

use borsh::{BorshDeserialize, BorshSerialize};

/// A set of indexes, least significant bit first.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Bitmap(pub Vec<u8>);

/// A bitmap of indexes into a shard's committee.
pub type SignerSet = Bitmap;

impl Bitmap {
    /// The set of `indexes`, which must be below `length`.
    pub fn new(length: usize, indexes: impl IntoIterator<Item = usize>) -> Self {
        let mut bytes = vec![0; length.div_ceil(8)];
        for index in indexes {
            bytes[index / 8] |= 1 << (index % 8);
        }
        Self(bytes)
    }

    /// Whether the set has `index`.
    pub fn contains(&self, index: usize) -> bool {
        self.0
            .get(index / 8)
            .is_some_and(|byte| (byte >> (index % 8)) & 1 == 1)
    }

    /// The indexes in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        (0..self.0.len() * 8).filter(|&index| self.contains(index))
    }

    /// Whether this is the canonical encoding of a set of indexes below `length`.
    pub fn is_canonical(&self, length: usize) -> bool {
        self.0.len() == length.div_ceil(8)
            && !(length..self.0.len() * 8).any(|index| self.contains(index))
    }
}
