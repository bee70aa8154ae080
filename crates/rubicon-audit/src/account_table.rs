//! A shard's accounts in order of creation, in at most 28 bytes of memory each.

use std::{cell::Cell, fs::File, hash::BuildHasher, os::unix::fs::FileExt};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use rubicon_types::{Address, state_tree::CHUNK_ACCOUNT_COUNT};

/// The addresses go to the file in steps of this many, 8 MiB. So a small shard has no file.
const SPILL_LENGTH: usize = 16 * CHUNK_ACCOUNT_COUNT;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Account {
    pub balance: u64,
    pub next_sequence: u64,
}

#[derive(Default)]
pub(crate) struct AccountTable {
    /// Each but the last has [`CHUNK_ACCOUNT_COUNT`] accounts.
    chunks: Vec<Vec<Account>>,
    addresses: AddressList,
    /// The accounts' indexes, by the hash of their addresses.
    indexes: HashTable<u32>,
    hasher: RandomState,
    /// One message looks its account up several times.
    last_lookup: Cell<Option<(Address, Option<u32>)>>,
}

impl AccountTable {
    pub fn len(&self) -> usize {
        self.addresses.stored_count + self.addresses.recent.len()
    }

    pub fn find_index(&self, address: &Address) -> Option<usize> {
        let index = match self.last_lookup.get() {
            Some((last_address, index)) if last_address == *address => index,
            _ => {
                let has_address = |index: &u32| self.read_address(*index as usize) == *address;
                (self
                    .indexes
                    .find(self.hasher.hash_one(address), has_address))
                .copied()
            }
        };
        self.last_lookup.set(Some((*address, index)));
        index.map(|index| index as usize)
    }

    pub fn contains(&self, address: &Address) -> bool {
        self.find_index(address).is_some()
    }

    pub fn get(&self, address: &Address) -> Option<Account> {
        let index = self.find_index(address)?;
        Some(self.chunks[index / CHUNK_ACCOUNT_COUNT][index % CHUNK_ACCOUNT_COUNT])
    }

    /// Creates an empty account if `address` has none.
    pub fn get_or_create(&mut self, address: Address) -> &mut Account {
        let index = (self.find_index(&address)).unwrap_or_else(|| self.append_account(address));
        &mut self.chunks[index / CHUNK_ACCOUNT_COUNT][index % CHUNK_ACCOUNT_COUNT]
    }

    fn append_account(&mut self, address: Address) -> usize {
        let index = self.len();
        if index == self.indexes.capacity() {
            self.rebuild_indexes(2 * index + 1);
        }
        if index.is_multiple_of(CHUNK_ACCOUNT_COUNT) {
            self.chunks.push(Vec::new());
        }
        self.chunks[index / CHUNK_ACCOUNT_COUNT].push(Account::default());
        self.addresses.append_address(address);
        insert_index(&mut self.indexes, self.hasher.hash_one(address), index);
        self.last_lookup.set(Some((address, Some(index as u32))));
        index
    }

    /// The table's own growth would read the addresses one by one, in random order.
    fn rebuild_indexes(&mut self, capacity: usize) {
        self.indexes = HashTable::new();
        let mut indexes = HashTable::with_capacity(capacity);
        let addresses = self.iter_chunks().flat_map(|(addresses, _)| addresses);
        for (index, address) in addresses.enumerate() {
            insert_index(&mut indexes, self.hasher.hash_one(address), index);
        }
        self.indexes = indexes;
    }

    pub fn read_address(&self, index: usize) -> Address {
        let mut bytes = [[0; 32]];
        self.addresses.read_range(index, &mut bytes);
        Address(bytes[0])
    }

    pub fn iter_accounts(&self) -> impl Iterator<Item = &Account> {
        self.chunks.iter().flatten()
    }

    /// Iterates over the addresses and the values of each [`CHUNK_ACCOUNT_COUNT`] accounts.
    pub fn iter_chunks(&self) -> impl Iterator<Item = (Vec<Address>, &[Account])> {
        self.chunks.iter().enumerate().map(|(number, accounts)| {
            let mut bytes = vec![[0; 32]; accounts.len()];
            (self.addresses).read_range(number * CHUNK_ACCOUNT_COUNT, &mut bytes);
            (bytes.into_iter().map(Address).collect(), &accounts[..])
        })
    }
}

fn insert_index(indexes: &mut HashTable<u32>, hash: u64, index: usize) {
    let index = u32::try_from(index).expect("a shard holds fewer than 2^32 accounts");
    indexes.insert_unique(hash, index, |_| unreachable!("the capacity is reserved"));
}

/// Addresses in an unnamed file in `TMPDIR`. Those that cannot be written stay in memory.
#[derive(Default)]
struct AddressList {
    file: Option<File>,
    /// A multiple of [`SPILL_LENGTH`].
    stored_count: usize,
    recent: Vec<[u8; 32]>,
}

impl AddressList {
    fn append_address(&mut self, address: Address) {
        self.recent.push(address.0);
        if !self.recent.len().is_multiple_of(SPILL_LENGTH) {
            return;
        }
        self.file = self.file.take().or_else(|| tempfile::tempfile().ok());
        let (bytes, offset) = (self.recent.as_flattened(), 32 * self.stored_count as u64);
        if (self.file.as_ref()).is_some_and(|file| file.write_all_at(bytes, offset).is_ok()) {
            self.stored_count += self.recent.len();
            self.recent.clear();
        }
    }

    /// The range must lie within one chunk.
    fn read_range(&self, first_index: usize, output: &mut [[u8; 32]]) {
        match (first_index.checked_sub(self.stored_count), &self.file) {
            (Some(offset), _) => output.copy_from_slice(&self.recent[offset..][..output.len()]),
            (None, file) => (file.as_ref().expect("addresses are stored"))
                .read_exact_at(output.as_flattened_mut(), 32 * first_index as u64)
                .expect("cannot read the audit's address file in TMPDIR"),
        }
    }
}
