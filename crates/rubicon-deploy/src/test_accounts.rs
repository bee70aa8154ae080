//! The funded accounts of a test chain: their balances, and which of them are in a shard.

use rayon::prelude::*;
use rubicon_ledger::TestAccounts;
use rubicon_types::{Address, ShardId, ShardSet};
use serde::{Deserialize, Serialize};

use crate::ChainSpec;

/// Addresses are derived in parallel chunks, one wave at a time, which bounds temporary memory.
const CHUNK_LENGTH: u64 = 8192;
const CHUNKS_PER_WAVE: u64 = 512;

/// The contents of a test chain's `opening.json`, which load generators and audits need.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpeningAccounts {
    /// The seed of the [`TestAccounts`].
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

    /// The other funded accounts of `shard`.
    pub fn iter_listed_balances(
        &self,
        shard: ShardId,
        shard_count: u8,
    ) -> impl Iterator<Item = (Address, u64)> {
        (self.opening_balances.iter().copied())
            .filter(move |(address, _)| address.shard(shard_count) == shard)
    }
}

/// Lists the ascending indexes of each shard's accounts among the first `account_count` of `accounts`.
/// Shards outside `shards` are left empty. An address decides its shard, so this derives every one.
pub fn list_test_indexes(
    accounts: &TestAccounts,
    account_count: u32,
    shard_count: u8,
    shards: ShardSet,
) -> Vec<Vec<u32>> {
    let mut indexes = vec![Vec::new(); shard_count.into()];
    let end = if shards.is_empty() {
        0
    } else {
        u64::from(account_count)
    };
    for shard in shards.iter() {
        indexes[shard.index()].reserve((end / u64::from(shard_count) * 51 / 50) as usize);
    }
    let list_shards = |start: u64| {
        let addresses = accounts.derive_addresses(start..end.min(start + CHUNK_LENGTH));
        Vec::from_iter(addresses.iter().map(|address| address.shard(shard_count)))
    };
    for wave_start in (0..end).step_by((CHUNK_LENGTH * CHUNKS_PER_WAVE) as usize) {
        let chunk_count = (end - wave_start)
            .div_ceil(CHUNK_LENGTH)
            .min(CHUNKS_PER_WAVE);
        let chunks: Vec<Vec<ShardId>> = (0..chunk_count)
            .into_par_iter()
            .map(|chunk| list_shards(wave_start + chunk * CHUNK_LENGTH))
            .collect();
        for (index, shard) in (wave_start..).zip(chunks.into_iter().flatten()) {
            if shards.contains(shard) {
                indexes[shard.index()].push(index as u32);
            }
        }
    }
    indexes
}
