//! The index of a shard's addresses. The state root commits to it, so it proves that an account does not exist.
//!
//! ```text
//! bucket = (account_index:u32 key:u32)*          ascending by key, then by the account's address
//! ```
//!
//! It is a table with linear hashing: it gains one bucket per [`BUCKET_ACCOUNT_COUNT`] accounts, by splitting
//! one. So it depends only on the list of addresses, and never rehashes more than a block adds.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Address, Hash, Header,
    state_tree::{BUCKET_ACCOUNT_COUNT, Column, TreePath, combine_roots},
};

/// The key of `address`. Anyone can choose addresses with equal keys, which cost a binary search.
#[inline]
pub fn compute_key(address: &Address) -> u32 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let mix_word = |state: u64, word: &[u8; 8]| {
        let product = (state ^ u64::from_le_bytes(*word)).wrapping_mul(MULTIPLIER);
        product ^ (product >> 32)
    };
    let state = address.0.as_chunks().0.iter().fold(MULTIPLIER, mix_word);
    (state.wrapping_mul(MULTIPLIER) >> 32) as u32
}

/// The buckets of a shard with `account_count` accounts.
#[inline]
pub fn count_buckets(account_count: usize) -> usize {
    account_count.div_ceil(BUCKET_ACCOUNT_COUNT)
}

/// The bucket of `key`, among `bucket_count` buckets, of which there must be at least one.
#[inline]
pub fn get_bucket_index(key: u32, bucket_count: usize) -> usize {
    let mask = bucket_count.next_power_of_two() - 1;
    let index = key as usize & mask;
    std::hint::select_unpredictable(index < bucket_count, index, index & (mask >> 1))
}

/// An account's entry in a bucket, in its encoding.
pub type IndexEntry = [u8; 8];

/// The entry of the account at `account_index`, whose address has `key`.
#[inline]
pub fn encode_entry(account_index: u32, key: u32) -> IndexEntry {
    (u64::from(key) << 32 | u64::from(account_index)).to_le_bytes()
}

/// The key in `entry`.
#[inline]
pub fn get_entry_key(entry: &IndexEntry) -> u32 {
    (u64::from_le_bytes(*entry) >> 32) as u32
}

/// The account's index in `entry`.
#[inline]
pub fn get_entry_index(entry: &IndexEntry) -> u32 {
    u64::from_le_bytes(*entry) as u32
}

/// The positions in `bucket` of the entries with `key`.
pub fn find_key_range(bucket: &[IndexEntry], key: u32) -> Range<usize> {
    bucket.partition_point(|entry| get_entry_key(entry) < key)
        ..bucket.partition_point(|entry| get_entry_key(entry) <= key)
}

/// The entries of `bucket` that have `key` and are next to `position`. `None` if an address with
/// `key` cannot sort there.
pub fn find_neighbors(bucket: &[IndexEntry], key: u32, position: usize) -> Option<Range<usize>> {
    let range = find_key_range(bucket, key);
    (range.start <= position && position <= range.end)
        .then(|| position.saturating_sub(1).max(range.start)..(position + 1).min(range.end))
}

/// The bucket that would hold an address, with the addresses that could be mistaken for it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbsenceProof {
    /// The bucket.
    pub bucket: Vec<IndexEntry>,
    /// The bucket's path.
    pub bucket_path: TreePath,
    /// Where the address would be in the bucket.
    pub position: u32,
    /// The address and path of each of its [neighbors](find_neighbors). There is rarely one.
    pub neighbors: Vec<(Address, TreePath)>,
    /// The root of the accounts.
    pub accounts_root: Hash,
    /// The root of the addresses.
    pub addresses_root: Hash,
}

impl AbsenceProof {
    /// Whether the account `address` does not exist in the shard of `header` after that block.
    #[must_use]
    pub fn verify(&self, header: &Header, address: &Address) -> bool {
        let count = header.account_count;
        !header.format.is_old()
            && (count == 0 || self.compute_state_root(count, address) == Some(header.state_root))
    }

    fn compute_state_root(&self, account_count: u64, address: &Address) -> Option<Hash> {
        let (key, position) = (compute_key(address), self.position as usize);
        let positions = find_neighbors(&self.bucket, key, position)?;
        if positions.len() != self.neighbors.len() {
            return None;
        }
        for (neighbor_position, (neighbor, path)) in positions.zip(&self.neighbors) {
            let index = get_entry_index(&self.bucket[neighbor_position]).into();
            let root =
                Column::Addresses.compute_path_root(account_count, index, Hash(neighbor.0), path);
            let is_in_order = match neighbor_position < position {
                true => neighbor < address,
                false => address < neighbor,
            };
            if !is_in_order || root != Some(self.addresses_root) {
                return None;
            }
        }
        let bucket_count = count_buckets(usize::try_from(account_count).ok()?);
        let index_root = Column::Index.compute_path_root(
            account_count,
            get_bucket_index(key, bucket_count) as u64,
            Hash::of(self.bucket.as_flattened()),
            &self.bucket_path,
        )?;
        Some(combine_roots(
            self.accounts_root,
            self.addresses_root,
            index_root,
        ))
    }
}
