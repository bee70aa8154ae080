//! A set of any number of addresses in a bounded number of bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Address, Hash};

/// One in 40,000 other addresses then matches, until the filter has reached its largest size.
pub(crate) const BYTES_PER_ADDRESS: usize = 4;
const MIN_BYTES: usize = 64;
const PROBE_COUNT: u32 = 6;
/// 2^64 divided by the golden ratio.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// The first 8 bytes of an address's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct AddressDigest(u64);

impl From<&Address> for AddressDigest {
    fn from(address: &Address) -> Self {
        Self(u64::from_le_bytes(Hash::of(&address.0).0.as_chunks().0[0]))
    }
}

impl AddressDigest {
    /// The index and the mask of each byte that the address sets in a filter of `byte_count` bytes.
    fn list_bits(self, byte_count: usize) -> impl Iterator<Item = (usize, u8)> {
        (0..PROBE_COUNT).map(move |index| {
            let bit = self.0.wrapping_mul(MULTIPLIER.wrapping_pow(index)) >> 32;
            let bit = bit % (8 * byte_count as u64);
            (bit as usize / 8, 1 << (bit % 8))
        })
    }
}

/// A Bloom filter. It matches every address that it was built from, and rarely another.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct AddressFilter(#[serde(with = "hex")] Vec<u8>);

impl AddressFilter {
    /// The largest size. With 4,096 addresses, it matches 2.4% of the others.
    pub const MAX_BYTES: usize = 4000;

    /// Builds the filter of `addresses`. That of none has no bytes.
    pub fn new(addresses: impl ExactSizeIterator<Item = Address>) -> Self {
        let byte_count = match addresses.len() {
            0 => 0,
            count => (count * BYTES_PER_ADDRESS).clamp(MIN_BYTES, Self::MAX_BYTES),
        };
        let mut bytes = vec![0; byte_count];
        for address in addresses {
            for (index, mask) in AddressDigest::from(&address).list_bits(byte_count) {
                bytes[index] |= mask;
            }
        }
        Self(bytes)
    }

    /// The size, without the length prefix.
    pub fn byte_count(&self) -> usize {
        self.0.len()
    }

    /// Whether it was built from no address.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// False only if the filter was not built from `address`.
    #[inline]
    pub fn may_contain(&self, address: impl Into<AddressDigest>) -> bool {
        !self.is_empty()
            && (address.into().list_bits(self.0.len()))
                .all(|(index, mask)| self.0[index] & mask != 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_address(index: u32) -> Address {
        let mut address = Address::default();
        address.0[..4].copy_from_slice(&index.to_le_bytes());
        address
    }

    #[test]
    fn filter_matches_its_addresses_and_few_others() {
        for (count, max_match_count) in [(0, 0), (1, 0), (16, 20), (1_000, 20), (4_096, 2_600)] {
            let filter = AddressFilter::new((0..count).map(create_address));
            assert!(filter.byte_count() <= AddressFilter::MAX_BYTES);
            let is_matched = |index: &u32| filter.may_contain(&create_address(*index));
            assert!((0..count).all(|index| is_matched(&index)));
            let match_count = (count..count + 100_000).filter(is_matched).count();
            assert!(match_count <= max_match_count, "{count}: {match_count}");
        }
    }
}
