//! What is needed to revert a block, or to read the state before it.

use std::{hash::BuildHasher, sync::OnceLock};

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use super::{address_book::AddressUndo, tree::TreeUndo};

/// The previous states of the accounts that a block, or a piece of one, updated. Each occurs once.
#[derive(Clone, Debug, Default)]
pub(super) struct AccountLog<A> {
    pub entries: Vec<(u32, A)>,
    /// The positions in `entries`. It is built at the first read, so only an owner pays for it.
    table: OnceLock<(RandomState, HashTable<u32>)>,
}

impl<A> AccountLog<A> {
    pub fn new(entries: Vec<(u32, A)>) -> Self {
        Self {
            entries,
            table: OnceLock::new(),
        }
    }

    /// The previous state of the account at `index`, if it was updated.
    #[inline]
    pub fn get_account(&self, index: u32) -> Option<&A> {
        let (hasher, table) = self.table.get_or_init(|| self.build_table());
        let is_match = |&position: &u32| self.entries[position as usize].0 == index;
        Some(&self.entries[*table.find(hasher.hash_one(index), is_match)? as usize].1)
    }

    fn build_table(&self) -> (RandomState, HashTable<u32>) {
        let (hasher, mut table) = (
            RandomState::default(),
            HashTable::with_capacity(self.entries.len()),
        );
        let hash_entry = |&position: &u32| hasher.hash_one(self.entries[position as usize].0);
        for position in 0..self.entries.len() as u32 {
            table.insert_unique(hash_entry(&position), position, hash_entry);
        }
        (hasher, table)
    }
}

#[derive(Clone, Debug)]
pub(super) struct BlockUndo<A> {
    /// The accounts before the block.
    pub account_count: usize,
    pub accounts: AccountLog<A>,
    /// Oldest first.
    pub account_tree: Vec<TreeUndo>,
    pub addresses: AddressUndo,
}
