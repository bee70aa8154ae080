//! Translates between addresses and account indexes, which count the accounts in order of creation.
//!
//! Only final accounts have an index. It never changes, so all replicas that know it agree on it.

use rubicon_types::Address;

use super::ShardState;
use crate::{
    Executor,
    prefetch::{pair_batches, prefetch},
};

impl<E: Executor> ShardState<E> {
    /// The index of each of `addresses` that is among the first `account_count` final accounts.
    pub fn find_final_indexes(
        &self,
        addresses: &[Address],
        account_count: u64,
    ) -> Vec<Option<u32>> {
        let account_count = account_count.min(self.final_header.account_count);
        let mut indexes = Vec::with_capacity(addresses.len());
        self.accounts.find_all(addresses, |found| {
            let index = found.map(|(index, _)| index);
            indexes.push(index.filter(|&index| u64::from(index) < account_count));
        });
        indexes
    }

    /// The addresses of the accounts at `indexes`, if all of them are final.
    pub fn get_final_addresses(&self, indexes: &[u32]) -> Option<Vec<Address>> {
        let account_count = self.final_header.account_count;
        if (indexes.iter()).any(|&index| u64::from(index) >= account_count) {
            return None;
        }
        let get_address = |&index: &u32| &self.accounts.entries[index as usize].address;
        let mut addresses = Vec::with_capacity(indexes.len());
        for (batch, upcoming) in pair_batches(indexes) {
            upcoming.iter().map(get_address).for_each(prefetch);
            addresses.extend(batch.iter().map(get_address));
        }
        Some(addresses)
    }
}
