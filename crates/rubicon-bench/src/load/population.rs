//! The funded accounts of a workload, divided into hot sets and the ordinary accounts of each shard.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rand::RngExt;
use rayon::prelude::*;
use rubicon_ledger::TestAccounts;
use rubicon_types::{Address, ShardId};

use super::create_random;
use crate::workload::{Distribution, Workload};

/// Addresses are derived in parallel chunks, one wave at a time, which bounds temporary memory.
const CHUNK_LENGTH: u64 = 8192;
const CHUNKS_PER_WAVE: u64 = 128;

/// A test account, with the index that gives its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Account {
    pub address: Address,
    pub index: u32,
}

/// Every funded account. Ordinary accounts have *positions*, which run through the shards in order.
pub(crate) struct Population {
    pub(super) keys: TestAccounts,
    pub(super) ordinary: Vec<Vec<Account>>,
    /// The first position of each shard, and then the number of ordinary accounts.
    pub(super) shard_offsets: Vec<u32>,
    pub(super) hot_sets: BTreeMap<String, Vec<Account>>,
}

impl Population {
    /// Derives the accounts of `key_seed`, which is the seed of the chain's genesis.
    pub fn new(workload: &Workload, key_seed: u64) -> Result<Self> {
        let keys = TestAccounts::new(key_seed);
        let mut ordinary = derive_accounts(&keys, workload.accounts.into(), workload.shards);
        let mut hot_sets = BTreeMap::new();
        for (set, (size, shard)) in list_hot_sets(workload)? {
            let accounts = take_hot_set(&mut ordinary, workload.seed, set, size, shard)?;
            hot_sets.insert(set.to_owned(), accounts);
        }
        let mut shard_offsets = vec![0];
        for (shard, accounts) in ordinary.iter().enumerate() {
            shard_offsets.push(shard_offsets[shard] + accounts.len() as u32);
        }
        Ok(Self {
            keys,
            ordinary,
            shard_offsets,
            hot_sets,
        })
    }

    /// Iterates over the funded accounts of `shard`, hot ones included.
    pub fn list_addresses(&self, shard: ShardId) -> impl Iterator<Item = Address> {
        let hot_accounts = (self.hot_sets.values().flatten())
            .filter(move |account| account.address.shard(self.get_shard_count()) == shard);
        (hot_accounts.chain(&self.ordinary[shard.index()])).map(|account| account.address)
    }

    pub(super) fn get_shard_count(&self) -> u8 {
        self.ordinary.len() as u8
    }

    pub(super) fn get_ordinary_count(&self) -> u32 {
        self.shard_offsets[self.ordinary.len()]
    }

    pub(super) fn get_ordinary(&self, position: u32) -> &Account {
        let shard = self
            .shard_offsets
            .partition_point(|offset| *offset <= position)
            - 1;
        &self.ordinary[shard][(position - self.shard_offsets[shard]) as usize]
    }
}

fn derive_accounts(keys: &TestAccounts, count: u64, shard_count: u8) -> Vec<Vec<Account>> {
    let capacity = (count / u64::from(shard_count)) as usize * 51 / 50;
    let mut shards: Vec<_> = (0..shard_count)
        .map(|_| Vec::with_capacity(capacity))
        .collect();
    for wave_start in (0..count).step_by((CHUNK_LENGTH * CHUNKS_PER_WAVE) as usize) {
        let chunks: Vec<Vec<Address>> = (0..CHUNKS_PER_WAVE)
            .into_par_iter()
            .map(|chunk| wave_start + chunk * CHUNK_LENGTH)
            .map(|start| keys.derive_addresses(start..count.min(start + CHUNK_LENGTH)))
            .collect();
        for (index, address) in (wave_start..).zip(chunks.into_iter().flatten()) {
            let account = Account {
                address,
                index: index as u32,
            };
            shards[address.shard(shard_count).index()].push(account);
        }
    }
    shards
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

fn take_hot_set(
    ordinary: &mut [Vec<Account>],
    seed: u64,
    set: &str,
    size: u32,
    shard: Option<u8>,
) -> Result<Vec<Account>> {
    let shards = match shard {
        Some(shard) => &mut ordinary[shard.into()..=shard.into()],
        None => ordinary,
    };
    let candidate_count: usize = shards.iter().map(Vec::len).sum();
    ensure!(
        size as usize <= candidate_count,
        "hot set {set:?} has n = {size}, but only {candidate_count} accounts are available"
    );
    let mut random = create_random(seed, &format!("hot {set}"), 0);
    let mut accounts = Vec::new();
    while accounts.len() < size as usize {
        let candidates = &mut shards[random.random_range(0..shards.len())];
        if !candidates.is_empty() {
            accounts.push(candidates.swap_remove(random.random_range(0..candidates.len())));
        }
    }
    Ok(accounts)
}
