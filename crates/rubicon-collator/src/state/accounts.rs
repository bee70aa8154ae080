//! A shard's accounts in order of creation, with their index and Merkle tree.

use std::hint::black_box;

use rubicon_types::{Address, Hash};

use super::{
    index::AddressIndex,
    pages::PagedArray,
    tree::{StateTree, TreeUndo},
};
use crate::{AccountState, workers::Workers};

/// The lookups whose cache misses overlap.
const PREFETCH_BATCH_LENGTH: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Entry<A> {
    pub address: Address,
    pub account: A,
}

/// What a block does to the accounts.
#[derive(Debug, Default)]
pub(super) struct Changes<A> {
    /// The new states of existing accounts, by ascending index.
    pub updated: Vec<(u32, A)>,
    pub created: Vec<Entry<A>>,
}

/// What is needed to revert a block, or to read the state before it.
#[derive(Clone, Debug)]
pub(crate) struct Undo<A> {
    pub(super) account_count: usize,
    /// The previous states of the updated accounts, by ascending index.
    pub(super) accounts: Vec<(u32, A)>,
    pub(super) tree: TreeUndo,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Accounts<A> {
    pub entries: PagedArray<Entry<A>>,
    pub tree: StateTree,
    index: AddressIndex,
}

impl<A: AccountState> Accounts<A> {
    /// Stores `entries` in order. Fails with the first address that occurs twice.
    pub fn from_entries(entries: impl IntoIterator<Item = Entry<A>>) -> Result<Self, Address> {
        const BATCH_LENGTH: usize = 1 << 14;
        let mut accounts = Self::default();
        let mut entries = entries.into_iter().peekable();
        while entries.peek().is_some() {
            let changes = Changes {
                updated: Vec::new(),
                created: entries.by_ref().take(BATCH_LENGTH).collect(),
            };
            accounts.apply(changes, Workers::default())?;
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
    pub fn find_all(&self, addresses: &[Address], mut visit: impl FnMut(Option<(u32, &A)>)) {
        for batch in addresses.chunks(PREFETCH_BATCH_LENGTH) {
            let hashes = self.prefetch_index(batch.iter());
            let mut candidates = [None; PREFETCH_BATCH_LENGTH];
            for (candidate, &hash) in candidates.iter_mut().zip(&hashes[..batch.len()]) {
                *candidate = self.index.find(hash, |_| true);
            }
            // An entry can span two cache lines; the next entry's start is in the second.
            let get_byte = |index: u32| {
                self.entries
                    .get(index as usize)
                    .map_or(0, |entry| entry.address.0[0])
            };
            black_box(candidates.iter().flatten().fold(0, |bits, &index| {
                bits ^ get_byte(index) ^ get_byte(index + 1)
            }));
            for ((address, hash), candidate) in batch.iter().zip(hashes).zip(candidates) {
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

    /// Hashes one batch of addresses, and loads their index entries.
    #[inline]
    fn prefetch_index<'a>(
        &self,
        batch: impl ExactSizeIterator<Item = &'a Address>,
    ) -> [u64; PREFETCH_BATCH_LENGTH] {
        let length = batch.len();
        let mut hashes = [0; PREFETCH_BATCH_LENGTH];
        hashes
            .iter_mut()
            .zip(batch)
            .for_each(|(hash, address)| *hash = self.index.hash_address(address));
        black_box(
            hashes[..length]
                .iter()
                .fold(0, |bits, &hash| bits ^ self.index.prefetch(hash)),
        );
        hashes
    }

    /// Applies `changes`. Fails, without a change, with a created address that already exists.
    pub fn apply(&mut self, changes: Changes<A>, workers: Workers<'_>) -> Result<Undo<A>, Address> {
        let account_count = self.entries.len();
        self.create(changes.created)?;
        let mut accounts = changes.updated;
        let swaps = accounts
            .iter_mut()
            .map(|(index, account)| (*index, account));
        self.entries.update(swaps, |_, entry, account| {
            std::mem::swap(&mut entry.account, account)
        });
        let created_indexes = account_count as u32..self.entries.len() as u32;
        let changed_indexes = accounts
            .iter()
            .map(|&(index, _)| index)
            .chain(created_indexes);
        let tree = self.tree.update(&self.entries, changed_indexes, workers);
        Ok(Undo {
            account_count,
            accounts,
            tree,
        })
    }

    fn create(&mut self, created: Vec<Entry<A>>) -> Result<(), Address> {
        let start = self.entries.len();
        assert!(
            start + created.len() < u32::MAX as usize,
            "a shard holds fewer than 2^32 accounts"
        );
        self.entries.extend(created.into_iter());
        for batch_start in (start..self.entries.len()).step_by(PREFETCH_BATCH_LENGTH) {
            let batch = batch_start..self.entries.len().min(batch_start + PREFETCH_BATCH_LENGTH);
            let hashes =
                self.prefetch_index(batch.clone().map(|index| &self.entries[index].address));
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

    /// Reverts the changes that returned `undo`, which must be the last ones applied.
    pub fn revert(&mut self, undo: Undo<A>) {
        self.truncate(undo.account_count);
        self.entries
            .update(undo.accounts, |_, entry, account| entry.account = account);
        self.tree.revert(undo.tree, undo.account_count);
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
