//! A workload's accounts and payments without a cluster, for measuring formats.

use std::sync::Arc;

use anyhow::Result;
use rubicon_ledger::SignedPayment;
use rubicon_types::{Address, EpochConfig, Hash, ShardId, ShardSet};

use super::{Population, ShardGenerator};
use crate::Workload;

/// The payments that a run of a workload would submit to the chain [`Hash::ZERO`].
pub struct Traffic {
    population: Arc<Population>,
    generators: Vec<ShardGenerator>,
    start_unix_ms: u64,
}

impl Traffic {
    /// Starts a run at `start_unix_ms`.
    pub fn new(workload: &Workload, start_unix_ms: u64) -> Result<Self> {
        let population = Arc::new(Population::load(
            workload,
            workload.seed,
            ShardSet::all(workload.shards),
        )?);
        let config = EpochConfig::new(workload.shards);
        let generators = (ShardSet::all(workload.shards).iter())
            .map(|shard| {
                ShardGenerator::new(workload, population.clone(), Hash::ZERO, &config, shard)
            })
            .collect::<Result<_>>()?;
        Ok(Self {
            population,
            generators,
            start_unix_ms,
        })
    }

    /// The genesis accounts of `shard`.
    pub fn list_addresses(&self, shard: ShardId) -> impl Iterator<Item = Address> {
        self.population
            .list_accounts(shard)
            .map(|account| account.address)
    }

    /// The next payments of `shard`, up to `elapsed_ms` after the start.
    pub fn take_payments(&mut self, shard: ShardId, elapsed_ms: u64) -> Vec<SignedPayment> {
        let generator = &mut self.generators[shard.index()];
        std::iter::from_fn(|| generator.take_due(self.start_unix_ms, elapsed_ms * 1000))
            .map(|submission| submission.payment)
            .collect()
    }
}
