//! A hash index from addresses to account indexes.
//!
//! It differs from a library map in three ways that a block's deadline needs. An entry holds 32
//! bits of its hash, so a lookup touches one cache line and growth reads no account. The index has
//! 64 partitions that grow at different loads, so no insertion rehashes more than one of them. And
//! [`AddressIndex::prefetch`] lets a batch of lookups overlap their cache misses.
//!
//! The hash is seeded per index, so chosen addresses cannot collide. The seed affects only speed.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use rubicon_types::Address;

const PARTITION_COUNT: usize = 64;
const EMPTY: u32 = u32::MAX;

#[derive(Clone, Copy, Debug)]
#[repr(align(8))]
struct Entry {
    hash: u32,
    account: u32,
}

/// A table with linear probing. Its length is a power of two.
#[derive(Clone, Debug)]
struct Partition {
    entries: Vec<Entry>,
    count: usize,
}

#[derive(Clone, Debug)]
pub(super) struct AddressIndex {
    partitions: Vec<Partition>,
    hasher: RandomState,
}

impl Default for AddressIndex {
    fn default() -> Self {
        Self {
            partitions: vec![Partition::new(4); PARTITION_COUNT],
            hasher: RandomState::default(),
        }
    }
}

impl AddressIndex {
    #[inline]
    pub fn hash_address(&self, address: &Address) -> u64 {
        self.hasher.hash_one(address)
    }

    /// Returns the hash of `address`, and starts loading the first entry that its lookup reads.
    #[inline]
    pub fn prefetch(&self, address: &Address) -> u64 {
        let hash = self.hash_address(address);
        let entries = &self.partitions[get_partition(hash)].entries;
        crate::prefetch::prefetch(&entries[hash as usize & (entries.len() - 1)]);
        hash
    }

    /// The first account with `hash` for which `is_match` holds.
    #[inline]
    pub fn find(&self, hash: u64, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        let partition = &self.partitions[get_partition(hash)];
        let slot = partition.probe(hash as u32, |entry| {
            entry.hash == hash as u32 && is_match(entry.account)
        });
        Some(partition.entries[slot].account).filter(|&account| account != EMPTY)
    }

    /// Adds `account`, whose address must not be present.
    pub fn insert(&mut self, hash: u64, account: u32) {
        let partition_index = get_partition(hash);
        let partition = &mut self.partitions[partition_index];
        // The load limits span a factor of two, from 0.375 to 0.75.
        let max_count = partition.entries.len() * 3 * (PARTITION_COUNT + partition_index)
            / (8 * PARTITION_COUNT);
        if partition.count >= max_count {
            let old = std::mem::replace(partition, Partition::new(2 * partition.entries.len()));
            old.entries
                .into_iter()
                .filter(|entry| entry.account != EMPTY)
                .for_each(|entry| partition.insert(entry));
        }
        partition.insert(Entry {
            hash: hash as u32,
            account,
        });
    }

    /// Removes `account`, which must be present.
    pub fn remove(&mut self, hash: u64, account: u32) {
        let partition = &mut self.partitions[get_partition(hash)];
        let mask = partition.entries.len() - 1;
        let mut slot = partition.probe(hash as u32, |entry| entry.account == account);
        partition.take(slot);
        // Later entries of the cluster may have probed past the removed one.
        loop {
            slot = (slot + 1) & mask;
            if partition.entries[slot].account == EMPTY {
                return;
            }
            let entry = partition.take(slot);
            partition.insert(entry);
        }
    }
}

#[inline]
fn get_partition(hash: u64) -> usize {
    (hash >> 32) as usize % PARTITION_COUNT
}

impl Partition {
    fn new(capacity: usize) -> Self {
        Self {
            entries: vec![
                Entry {
                    hash: 0,
                    account: EMPTY
                };
                capacity
            ],
            count: 0,
        }
    }

    /// The first slot on the probe sequence of `hash` that is empty or satisfies `is_match`.
    #[inline]
    fn probe(&self, hash: u32, is_match: impl Fn(Entry) -> bool) -> usize {
        let mask = self.entries.len() - 1;
        let mut slot = hash as usize & mask;
        while self.entries[slot].account != EMPTY && !is_match(self.entries[slot]) {
            slot = (slot + 1) & mask;
        }
        slot
    }

    fn insert(&mut self, entry: Entry) {
        let slot = self.probe(entry.hash, |_| false);
        self.entries[slot] = entry;
        self.count += 1;
    }

    fn take(&mut self, slot: usize) -> Entry {
        self.count -= 1;
        std::mem::replace(
            &mut self.entries[slot],
            Entry {
                hash: 0,
                account: EMPTY,
            },
        )
    }
}
