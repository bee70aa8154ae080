//! Translates between addresses and account indexes, which count the accounts in order of creation.

use std::{collections::VecDeque, sync::Arc};

use rubicon_types::{Address, MAX_UNFINALIZED_BLOCKS};

use super::{
    MappedAddresses, ShardState,
    address_book::{AddressBook, LOOKUP_BATCH_LENGTH},
    index::NO_INDEX,
};
use crate::Executor;

/// The addresses of a shard's final accounts.
///
/// A final account's index never changes, so all replicas that know it agree on it. The directory
/// shares the state's addresses and index, and can be read while a build holds the state.
#[derive(Clone, Debug, Default)]
pub struct AccountDirectory {
    book: Option<Arc<AddressBook>>,
    /// The number of accounts after each of the last updates, oldest first.
    recent_counts: VecDeque<usize>,
}

impl AccountDirectory {
    /// Adds the new final accounts of `state`, which must be on the same chain as the earlier states.
    pub fn add_accounts(&mut self, state: &ShardState<impl Executor>) {
        let mut account_count = state.final_header.account_count as usize;
        match self.recent_counts.back() {
            Some(&known_count) if known_count > account_count => account_count = known_count,
            _ => self.book = Some(state.columns.book.clone()),
        }
        if self.recent_counts.len() > MAX_UNFINALIZED_BLOCKS {
            self.recent_counts.pop_front();
        }
        self.recent_counts.push_back(account_count);
    }

    /// The index of each of `addresses`. It leaves out the accounts of the last
    /// [`MAX_UNFINALIZED_BLOCKS`] updates, which a replica that can vote may not yet know as final.
    pub fn find_indexes(&self, addresses: &[Address]) -> Vec<Option<u32>> {
        let mut indexes = vec![NO_INDEX; addresses.len()];
        if let (Some(book), Some(&count)) = (&self.book, self.recent_counts.front()) {
            let batches = indexes.chunks_mut(LOOKUP_BATCH_LENGTH);
            for (addresses, indexes) in addresses.chunks(LOOKUP_BATCH_LENGTH).zip(batches) {
                book.find_batch(addresses, count, indexes, |_| {});
            }
        }
        (indexes.into_iter())
            .map(|index| (index != NO_INDEX).then_some(index))
            .collect()
    }

    /// Like [`Self::find_indexes`], for the first account with each of the [`keys`](rubicon_types::absence::compute_key).
    /// Several addresses can have one key, so the caller must compare them.
    pub fn find_indexes_by_key(&self, keys: &[u32]) -> Vec<Option<u32>> {
        let (Some(book), Some(&count)) = (&self.book, self.recent_counts.front()) else {
            return vec![None; keys.len()];
        };
        let mut indexes = vec![NO_INDEX; keys.len()];
        (book.lock_tables().index).find_candidates(keys.iter().copied(), &mut indexes, |_| {});
        (indexes.into_iter())
            .map(|index| ((index as usize) < count).then_some(index))
            .collect()
    }

    /// The addresses of the accounts at `indexes`, if the directory has all of them, and none is damaged.
    pub fn get_addresses(&self, indexes: &[u32]) -> Option<Vec<Address>> {
        match indexes {
            [] => Some(Vec::new()),
            _ => self.find_book(indexes)?.get_addresses(indexes).ok(),
        }
    }

    /// Like [`Self::get_addresses`], but it does not detect damage. The caller must check the addresses.
    pub fn read_unchecked_addresses(&self, indexes: &[u32]) -> Option<Vec<Address>> {
        let (book, mut addresses) = (
            self.find_book(indexes)?,
            vec![Address::default(); indexes.len()],
        );
        let batches = addresses.chunks_mut(LOOKUP_BATCH_LENGTH);
        (indexes.chunks(LOOKUP_BATCH_LENGTH).zip(batches))
            .for_each(|(indexes, addresses)| book.read_addresses(indexes, addresses));
        Some(addresses)
    }

    /// A view of most of the addresses, as [`Self::read_unchecked_addresses`] returns them.
    pub fn map_addresses(&self) -> Option<Arc<dyn MappedAddresses>> {
        self.book.as_ref()?.map_addresses()
    }

    /// The book, if all of `indexes` are final in it.
    fn find_book(&self, indexes: &[u32]) -> Option<&AddressBook> {
        let account_count = *self.recent_counts.back()?;
        let are_known = (indexes.iter()).all(|&index| (index as usize) < account_count);
        self.book.as_deref().filter(|_| are_known)
    }
}
