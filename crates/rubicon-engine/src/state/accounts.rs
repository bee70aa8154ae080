//! A shard's accounts in order of creation, with their index and Merkle tree.

use std::sync::{Arc, OnceLock};

use rubicon_types::{Address, Hash, absence::BUCKET_COUNT};

use super::{
    buckets::{AddressBuckets, BucketTable},
    find_by_index,
    index::AddressIndex,
    index_filter::IndexFilter,
    pages::PagedArray,
    tree::{StateTree, TreeUndo},
};
use crate::{
    AccountState,
    prefetch::{BATCH_LENGTH, prefetch},
};

/// Aligned, so that an account of up to 32 bytes takes one cache miss.
#[derive(Clone, Debug, Default)]
#[repr(align(64))]
pub(super) struct Entry<A> {
    pub address: Address,
    pub account: A,
}

/// What a block, or a piece of one, does to the accounts.
#[derive(Debug, Default)]
pub(super) struct Changes<A> {
    /// The new states of existing accounts, by ascending index.
    pub updated: Vec<(u32, A)>,
    pub created: Vec<Entry<A>>,
}

/// How much of the hashing an update does.
#[derive(Clone, Copy, Debug)]
pub(super) enum Hashing {
    /// All that is outstanding, so that the roots are valid.
    Complete,
    /// What later pieces are unlikely to repeat, in a block that changes about this many accounts.
    Partial { expected_change_count: usize },
}

/// What is needed to revert [`Changes`], or to read the state before them.
#[derive(Clone, Debug)]
pub(crate) struct Undo<A> {
    pub(super) account_count: usize,
    /// The previous states of the updated accounts, by ascending index.
    pub(super) accounts: Vec<(u32, A)>,
    pub(super) tree: TreeUndo,
    pub(super) bucket_table: Arc<BucketTable>,
    /// The indexes of `accounts`. It is built at the first read, so only an owner pays for it.
    filter: OnceLock<IndexFilter>,
}

impl<A> Undo<A> {
    /// The previous state of the account at `index`, if it was updated.
    #[inline]
    pub(super) fn get_account(&self, index: u32) -> Option<&A> {
        let create_filter = || IndexFilter::new(self.accounts.iter().map(|&(index, _)| index));
        match self.filter.get_or_init(create_filter).may_contain(index) {
            true => find_by_index(&self.accounts, index),
            false => None,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Accounts<A> {
    pub entries: PagedArray<Entry<A>>,
    pub tree: StateTree,
    pub buckets: AddressBuckets,
    index: AddressIndex,
}

impl<A: AccountState> Accounts<A> {
    /// Stores `entries` in order. Fails with the first address that occurs twice.
    pub fn from_entries(entries: impl IntoIterator<Item = Entry<A>>) -> Result<Self, Address> {
        const CHUNK_LENGTH: usize = 1 << 14;
        let mut accounts = Self::default();
        let mut entries = entries.into_iter().peekable();
        while entries.peek().is_some() {
            let changes = Changes {
                updated: Vec::new(),
                created: entries.by_ref().take(CHUNK_LENGTH).collect(),
            };
            accounts.apply(changes, Hashing::Complete)?;
        }
        Ok(accounts)
    }

    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    pub fn find(&self, address: &Address) -> Option<u32> {
        self.find_hashed(address, self.index.hash_address(address))
    }

    #[inline]
    fn find_hashed(&self, address: &Address, hash: u64) -> Option<u32> {
        self.index.find(hash, |index| {
            self.entries[index as usize].address == *address
        })
    }

    /// Looks up each of `addresses`, and calls `visit` with its index and account, if it exists.
    #[inline]
    pub fn find_all<'a>(
        &'a self,
        addresses: &[Address],
        mut visit: impl FnMut(Option<(u32, &'a A)>),
    ) {
        // Three passes over each chunk: index entries, then accounts, are requested before use.
        const CHUNK_LENGTH: usize = 4 * BATCH_LENGTH;
        let (mut hashes, mut candidates) = ([0; CHUNK_LENGTH], [None; CHUNK_LENGTH]);
        for chunk in addresses.chunks(CHUNK_LENGTH) {
            hashes
                .iter_mut()
                .zip(chunk)
                .for_each(|(hash, address)| *hash = self.index.prefetch(address));
            for (candidate, &hash) in candidates.iter_mut().zip(&hashes[..chunk.len()]) {
                *candidate = self
                    .index
                    .find(hash, |_| true)
                    .inspect(|&index| prefetch(&self.entries[index as usize]));
            }
            for ((address, &hash), &candidate) in chunk.iter().zip(&hashes).zip(&candidates) {
                let index = match candidate {
                    Some(index) if self.entries[index as usize].address != *address => {
                        self.find_hashed(address, hash)
                    }
                    _ => candidate,
                };
                visit(index.map(|index| (index, &self.entries[index as usize].account)));
            }
        }
    }

    /// Applies `changes`. Fails, without a change, with a created address that already exists.
    pub fn apply(&mut self, changes: Changes<A>, hashing: Hashing) -> Result<Undo<A>, Address> {
        let account_count = self.entries.len();
        self.create(changes.created)?;
        let bucket_table = self.buckets.table.clone();
        // Adding any address rehashes the tree of all buckets.
        let (min_address_count, min_level_length) = match hashing {
            Hashing::Complete => (0, 0),
            Hashing::Partial {
                expected_change_count,
            } => (BUCKET_COUNT / 8, expected_change_count),
        };
        let new_indexes = bucket_table.account_count..self.entries.len();
        if new_indexes.len() >= min_address_count {
            (self.buckets).add_addresses(new_indexes.map(|index| self.entries[index].address));
        }
        let mut accounts = changes.updated;
        let updated_indexes: Vec<u32> = accounts.iter().map(|&(index, _)| index).collect();
        self.entries
            .update_scattered(&updated_indexes, &mut accounts, |entry, (_, account)| {
                std::mem::swap(&mut entry.account, account)
            });
        let changed_indexes = updated_indexes
            .into_iter()
            .chain(account_count as u32..self.entries.len() as u32);
        let tree = self
            .tree
            .update(&self.entries, changed_indexes, min_level_length);
        Ok(Undo {
            account_count,
            accounts,
            tree,
            bucket_table,
            filter: OnceLock::new(),
        })
    }

    fn create(&mut self, created: Vec<Entry<A>>) -> Result<(), Address> {
        let start = self.entries.len();
        assert!(
            start + created.len() < u32::MAX as usize,
            "a shard holds fewer than 2^32 accounts"
        );
        self.entries.extend(created.into_iter());
        let mut hashes = [0; BATCH_LENGTH];
        for batch_start in (start..self.entries.len()).step_by(BATCH_LENGTH) {
            let batch = batch_start..self.entries.len().min(batch_start + BATCH_LENGTH);
            for (hash, index) in hashes.iter_mut().zip(batch.clone()) {
                *hash = self.index.prefetch(&self.entries[index].address);
            }
            for (index, hash) in batch.zip(hashes) {
                let address = self.entries[index].address;
                if self.find_hashed(&address, hash).is_some() {
                    self.entries.resize(index);
                    self.truncate(start);
                    return Err(address);
                }
                self.index.insert(hash, index as u32);
            }
        }
        Ok(())
    }

    /// Reverts the last changes applied, which returned `undo_logs` in this order.
    pub fn revert(&mut self, undo_logs: Vec<Undo<A>>) {
        for undo in undo_logs.into_iter().rev() {
            self.truncate(undo.account_count);
            self.entries
                .update(undo.accounts, |_, entry, account| entry.account = account);
            self.tree.revert(undo.tree, undo.account_count);
            self.buckets.restore_table(undo.bucket_table);
        }
    }

    fn truncate(&mut self, account_count: usize) {
        for index in account_count..self.entries.len() {
            self.index.remove(
                self.index.hash_address(&self.entries[index].address),
                index as u32,
            );
        }
        self.entries.resize(account_count);
    }
}
