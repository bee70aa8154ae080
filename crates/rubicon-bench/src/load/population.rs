//! The funded accounts of a workload, divided into hot sets and ordinary accounts.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use rayon::prelude::*;
use rubicon_deploy::list_test_indexes;
use rubicon_ledger::{AddressTable, TestAccounts};
use rubicon_types::{Address, ShardId, ShardSet};

use super::ranking::Ranking;
use crate::workload::{Distribution, Workload};

/// A test account, with the index that gives its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Account {
    pub address: Address,
    pub index: u32,
}

/// Every funded account. An ordinary account's *position* is its index, not counting the hot accounts.
pub(crate) struct Population {
    pub(super) keys: TestAccounts,
    pub(super) shard_count: u8,
    pub(super) hot_sets: BTreeMap<String, Vec<Account>>,
    /// The indexes of each shard's ordinary accounts. It is empty for a shard that is not loaded.
    pub(super) ordinary: Vec<Vec<u32>>,
    account_count: u32,
    /// For each hot account in the order of their indexes, the number of ordinary accounts before it.
    hot_positions: Vec<u32>,
    hot_indexes: Vec<u32>,
    pub table: AddressTable,
}

impl Population {
    /// Chooses the hot sets among the accounts of `key_seed`, which is the seed of the chain's genesis.
    pub fn new(workload: &Workload, key_seed: u64) -> Result<Self> {
        let keys = TestAccounts::new(key_seed);
        let mut population = Self {
            shard_count: workload.shards,
            hot_sets: BTreeMap::new(),
            ordinary: vec![Vec::new(); workload.shards.into()],
            account_count: workload.accounts,
            hot_positions: Vec::new(),
            hot_indexes: Vec::new(),
            table: keys.create_address_table(workload.accounts),
            keys,
        };
        let (mut hot_indexes, mut sets) =
            (BTreeSet::new(), Vec::from_iter(list_hot_sets(workload)?));
        // A set of any shard could otherwise take the accounts that a set of one shard needs.
        sets.sort_by_key(|(_, (_, shard))| shard.is_none());
        for (set, (size, shard)) in sets {
            let ranking = Ranking::new(workload.seed, &format!("hot {set}"), workload.accounts);
            let candidates = (0..workload.accounts).map(|rank| ranking.get_position(rank));
            let accounts: Vec<_> = (population.iter_accounts(candidates))
                .filter(|account| {
                    shard.is_none_or(|shard| population.get_shard(account).0 == shard)
                })
                .filter(|account| hot_indexes.insert(account.index))
                .take(size as usize)
                .collect();
            ensure!(
                accounts.len() == size as usize,
                "hot set {set:?} has n = {size}, but only {} accounts are available",
                accounts.len()
            );
            population.hot_sets.insert(set.to_owned(), accounts);
        }
        population.hot_positions = (0..)
            .zip(&hot_indexes)
            .map(|(count, index)| index - count)
            .collect();
        population.hot_indexes = hot_indexes.into_iter().collect();
        Ok(population)
    }

    /// Like [`Self::new`], and lists the ordinary accounts of `shards` and of each shard that a
    /// distribution names. That derives the shard of every account.
    pub fn load(workload: &Workload, key_seed: u64, mut shards: ShardSet) -> Result<Self> {
        for distribution in workload.list_distributions() {
            if let Distribution::OneShard { shard } = distribution {
                shards.insert(ShardId(*shard));
            }
        }
        let mut population = Self::new(workload, key_seed)?;
        let (table, count) = (&population.table, population.account_count);
        population.ordinary = list_test_indexes(table, count, workload.shards, shards);
        (population.ordinary.par_iter_mut()).for_each(|indexes| {
            indexes.retain(|index| population.hot_indexes.binary_search(index).is_err());
        });
        Ok(population)
    }

    /// Iterates over the ascending indexes of the loaded `shard`'s funded accounts, hot ones included.
    pub fn iter_indexes(&self, shard: ShardId) -> impl Iterator<Item = u32> {
        let hot_accounts =
            (self.hot_sets.values().flatten()).filter(|account| self.get_shard(account) == shard);
        let mut hot_indexes = Vec::from_iter(hot_accounts.map(|account| account.index));
        hot_indexes.sort_unstable();
        let mut hot = hot_indexes.into_iter().peekable();
        let mut ordinary = self.ordinary[shard.index()].iter().copied().peekable();
        std::iter::from_fn(move || {
            let next_ordinary = ordinary.peek().copied().unwrap_or(u32::MAX);
            (hot.next_if(|index| *index < next_ordinary)).or_else(|| ordinary.next())
        })
    }

    /// Iterates over the funded accounts of the loaded `shard`, hot ones first.
    pub fn list_accounts(&self, shard: ShardId) -> impl Iterator<Item = Account> {
        let hot_accounts = (self.hot_sets.values().flatten().copied())
            .filter(move |account| self.get_shard(account) == shard);
        hot_accounts.chain(self.iter_accounts(self.ordinary[shard.index()].iter().copied()))
    }

    /// Iterates over the accounts with `indexes`. It takes those a batch ahead.
    pub(super) fn iter_accounts(
        &self,
        mut indexes: impl Iterator<Item = u32>,
    ) -> impl Iterator<Item = Account> {
        let derive_batch = move || {
            let batch = Vec::from_iter(indexes.by_ref().take(AddressTable::BATCH_LENGTH));
            (!batch.is_empty()).then(|| self.table.derive_addresses(&batch).into_iter().zip(batch))
        };
        (std::iter::from_fn(derive_batch).flatten())
            .map(|(address, index)| Account { address, index })
    }

    pub(super) fn get_shard(&self, account: &Account) -> ShardId {
        account.address.shard(self.shard_count)
    }

    pub(super) fn get_ordinary_count(&self) -> u32 {
        self.account_count - self.hot_indexes.len() as u32
    }

    /// Returns the index of the ordinary account at `position`.
    pub(super) fn get_index(&self, position: u32) -> u32 {
        position + self.hot_positions.partition_point(|hot| *hot <= position) as u32
    }

    /// Returns the position of the ordinary account `index`.
    pub(super) fn get_position(&self, index: u32) -> u32 {
        index - self.hot_indexes.partition_point(|hot| *hot < index) as u32
    }
}

/// Lists each hot set's size and shard. A class that names a smaller `n` draws from a prefix.
fn list_hot_sets(workload: &Workload) -> Result<BTreeMap<&str, (u32, Option<u8>)>> {
    let mut sets = BTreeMap::new();
    for distribution in workload.list_distributions() {
        if let Distribution::Hot { n, set, shard } = distribution {
            let (size, set_shard) = sets.entry(set.as_str()).or_insert((*n, *shard));
            *size = (*size).max(*n);
            *set_shard = set_shard.or(*shard);
            ensure!(
                shard.is_none() || shard == set_shard,
                "hot set {set:?} is placed in two shards, {set_shard:?} and {shard:?}"
            );
        }
    }
    Ok(sets)
}
