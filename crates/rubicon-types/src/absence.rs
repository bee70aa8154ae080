//! The commitment to the set of a shard's addresses, which proves that an account does not exist.
//!
//! Addresses fall into [`BUCKET_COUNT`] buckets. A bucket's hash starts as zeros, and each created
//! account changes it to `BLAKE3(hash || address)`. [`Header::addresses_root`] is the Merkle root
//! of these hashes, so only a block that creates accounts does any hashing.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Address, Hash, Header, merkle};

/// The number of buckets.
pub const BUCKET_COUNT: usize = 4096;

/// The bucket of `address`: its bytes 8 and 9, little-endian, modulo [`BUCKET_COUNT`].
#[inline]
pub fn get_bucket_index(address: &Address) -> usize {
    usize::from(u16::from_le_bytes([address.0[8], address.0[9]])) % BUCKET_COUNT
}

/// The hash of a bucket with `bucket_hash` after the creation of the account `address`.
#[inline]
pub fn extend_bucket(bucket_hash: Hash, address: &Address) -> Hash {
    Hash::of(&merkle::join_pair(&bucket_hash, &Hash(address.0)))
}

/// All addresses of one bucket, and its Merkle path.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbsenceProof {
    /// In order of creation.
    pub addresses: Vec<Address>,
    /// The path to [`Header::addresses_root`].
    pub siblings: Vec<Hash>,
}

impl AbsenceProof {
    /// Whether the account `address` does not exist in the shard of `header` after that block.
    /// Always false at height 0, where `addresses_root` is zeros.
    #[must_use]
    pub fn verify(&self, header: &Header, address: &Address) -> bool {
        !self.addresses.contains(address)
            && merkle::verify_proof(
                &header.addresses_root,
                BUCKET_COUNT as u64,
                get_bucket_index(address) as u64,
                self.addresses.iter().fold(Hash::ZERO, extend_bucket),
                &self.siblings,
            )
    }
}
