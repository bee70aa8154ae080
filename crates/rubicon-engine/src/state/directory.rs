//! Translates between addresses and account indexes, which count the accounts in order of creation.

use std::collections::VecDeque;

use rubicon_types::{Address, MAX_UNFINALIZED_BLOCKS};

use super::{ShardState, index::AddressIndex, pages::PagedArray};
use crate::{
    Executor,
    prefetch::{pair_batches, prefetch},
};

/// The addresses of a shard's final accounts.
///
/// A final account's index never changes, so all replicas that know it agree on it. The directory
/// is a copy, which can be read while a build holds the state.
#[derive(Debug, Default)]
pub struct AccountDirectory {
    addresses: PagedArray<Address>,
    index: Option<AddressIndex>,
    /// The number of accounts after each of the last updates, oldest first.
    recent_counts: VecDeque<usize>,
}

impl AccountDirectory {
    /// An empty directory that can also [find indexes](Self::find_indexes). The default finds none.
    pub fn with_index() -> Self {
        Self {
            index: Some(AddressIndex::default()),
            ..Self::default()
        }
    }

    /// Adds the new final accounts of `state`, which must be on the same chain as the earlier states.
    pub fn add_accounts(&mut self, state: &ShardState<impl Executor>) {
        let new_indexes = self.addresses.len()..state.final_header.account_count as usize;
        let entries = &state.accounts.entries;
        (self.addresses).extend(new_indexes.clone().map(|index| entries[index].address));
        if let Some(index) = &mut self.index {
            for account in new_indexes {
                index.insert(index.hash_address(&self.addresses[account]), account as u32);
            }
        }
        if self.recent_counts.len() > MAX_UNFINALIZED_BLOCKS {
            self.recent_counts.pop_front();
        }
        self.recent_counts.push_back(self.addresses.len());
    }

    /// The index of each of `addresses`. It leaves out the accounts of the last
    /// [`MAX_UNFINALIZED_BLOCKS`] updates, which a replica that can vote may not yet know as final.
    pub fn find_indexes(&self, addresses: &[Address]) -> Vec<Option<u32>> {
        let (Some(index), Some(&count)) = (&self.index, self.recent_counts.front()) else {
            return vec![None; addresses.len()];
        };
        let hashes = Vec::from_iter(addresses.iter().map(|address| index.prefetch(address)));
        for candidate in hashes.iter().filter_map(|&hash| index.find(hash, |_| true)) {
            prefetch(&self.addresses[candidate as usize]);
        }
        let find_index = |(address, hash): (&Address, u64)| {
            (index.find(hash, |account| self.addresses[account as usize] == *address))
                .filter(|&account| (account as usize) < count)
        };
        addresses.iter().zip(hashes).map(find_index).collect()
    }

    /// The addresses of the accounts at `indexes`, if the directory has all of them.
    pub fn get_addresses(&self, indexes: &[u32]) -> Option<Vec<Address>> {
        let get_address = |&index: &u32| self.addresses.get(index as usize);
        let mut addresses = Vec::with_capacity(indexes.len());
        for (batch, upcoming) in pair_batches(indexes) {
            upcoming.iter().filter_map(get_address).for_each(prefetch);
            addresses.extend(batch.iter().filter_map(get_address));
        }
        (addresses.len() == indexes.len()).then_some(addresses)
    }
}
