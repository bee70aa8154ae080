//! The funded accounts of a test chain: their balances, and which of them are in a shard.

use rayon::prelude::*;
use rubicon_ledger::AddressTable;
use rubicon_types::{Address, ShardId, ShardSet};
use serde::{Deserialize, Serialize};

use crate::ChainSpec;

/// Addresses are derived in parallel chunks, one wave at a time, which bounds temporary memory.
const CHUNK_LENGTH: u32 = 1 << 16;
const CHUNKS_PER_WAVE: usize = 256;

/// The contents of a test chain's `opening.json`, which load generators and audits need.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpeningAccounts {
    /// The seed of the [`TestAccounts`](rubicon_ledger::TestAccounts).
    pub seed: u64,
    /// The number of funded test accounts.
    pub test_account_count: u64,
    /// The balance of each.
    pub test_account_balance: u64,
    /// The indexes of the test accounts that also share [`Self::BUSY_SUPPLY`], in ascending order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub busy_test_accounts: Vec<u32>,
    /// The other funded accounts.
    pub opening_balances: Vec<(Address, u64)>,
}

impl From<&ChainSpec> for OpeningAccounts {
    fn from(spec: &ChainSpec) -> Self {
        Self {
            seed: spec.seed,
            test_account_count: spec.test_account_count,
            test_account_balance: spec.get_test_account_balance(),
            busy_test_accounts: spec.busy_test_accounts.iter().copied().collect(),
            opening_balances: spec.opening_balances.clone(),
        }
    }
}

impl OpeningAccounts {
    /// What the test accounts share equally, unless the chain names a balance.
    pub const SHARED_SUPPLY: u64 = 1 << 62;
    /// What the busy test accounts share equally, in addition.
    pub const BUSY_SUPPLY: u64 = 1 << 61;

    /// The opening balance of test account `index`.
    pub fn get_test_balance(&self, index: u32) -> u64 {
        let busy_accounts = &self.busy_test_accounts;
        let addition = (busy_accounts.binary_search(&index))
            .map_or(0, |_| Self::BUSY_SUPPLY / busy_accounts.len() as u64);
        self.test_account_balance.saturating_add(addition)
    }

    /// The other funded accounts of `shard`, in ascending order of their addresses.
    pub(crate) fn list_other_balances(
        &self,
        shard: ShardId,
        shard_count: u8,
    ) -> Vec<(Address, u64)> {
        let balances = self.opening_balances.iter().copied();
        let mut balances =
            Vec::from_iter(balances.filter(|(address, _)| address.shard(shard_count) == shard));
        balances.sort_unstable();
        balances
    }

    /// Iterates over the accounts of `shard` in order of creation. `test_indexes` are the ascending
    /// indexes of its test accounts, which come last.
    pub fn iter_balances(
        &self,
        shard: ShardId,
        shard_count: u8,
        table: &AddressTable,
        mut test_indexes: impl Iterator<Item = u32>,
    ) -> impl Iterator<Item = (Address, u64)> {
        let derive_chunk = move || {
            let indexes = Vec::from_iter(test_indexes.by_ref().take(CHUNK_LENGTH as usize));
            (!indexes.is_empty()).then(|| table.derive_addresses(&indexes).into_iter().zip(indexes))
        };
        let test_balances = (std::iter::from_fn(derive_chunk).flatten())
            .map(|(address, index)| (address, self.get_test_balance(index)));
        (self.list_other_balances(shard, shard_count).into_iter()).chain(test_balances)
    }
}

/// Lists the ascending indexes of each shard's accounts among the first `account_count` of `table`.
/// Shards outside `shards` are left empty. An address decides its shard, so this visits every account.
pub fn list_test_indexes(
    table: &AddressTable,
    account_count: u32,
    shard_count: u8,
    shards: ShardSet,
) -> Vec<Vec<u32>> {
    let mut indexes = vec![Vec::new(); shard_count.into()];
    if shards.is_empty() {
        return indexes;
    }
    for shard in shards.iter() {
        indexes[shard.index()].reserve(account_count as usize / usize::from(shard_count) * 51 / 50);
    }
    let list_chunk = |&start: &u32| {
        let chunk = start..account_count.min(start.saturating_add(CHUNK_LENGTH));
        let mut lists = vec![Vec::new(); shard_count.into()];
        for (index, shard) in chunk.clone().zip(table.derive_shards(chunk, shard_count)) {
            if shards.contains(shard) {
                lists[shard.index()].push(index);
            }
        }
        lists
    };
    let starts = Vec::from_iter((0..account_count).step_by(CHUNK_LENGTH as usize));
    for wave in starts.chunks(CHUNKS_PER_WAVE) {
        let chunks: Vec<Vec<Vec<u32>>> = wave.par_iter().map(list_chunk).collect();
        (indexes.par_iter_mut().enumerate()).for_each(|(shard, indexes)| {
            (chunks.iter()).for_each(|lists| indexes.extend_from_slice(&lists[shard]));
        });
    }
    indexes
}
