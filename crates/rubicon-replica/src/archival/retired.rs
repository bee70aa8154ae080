//! The blocks in the stores that recoveries have retired. The archive may lack them, and only
//! `recover apply` copies them to the new store.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rubicon_master::FinalMasterBlock;
use rubicon_store::{Location, Store};
use rubicon_types::{Hash, ShardId, ShardSet, StartReason};
use tokio::sync::Mutex;

use crate::{process::Process, protocol::BlockBody, shard_log::ShardLog};

/// Indexes the retired stores at the first request, and again after one has been deleted.
#[derive(Default)]
pub(super) struct RetiredCache(Mutex<Arc<RetiredHistory>>);

#[derive(Default)]
pub(super) struct RetiredHistory {
    directory_names: Vec<String>,
    shard_logs: Vec<(ShardId, ShardLog)>,
    /// The master blocks of the kept chain, by height.
    master_blocks: BTreeMap<u64, (Store, Location)>,
}

impl RetiredCache {
    pub async fn load_history(&self, process: &Process) -> Arc<RetiredHistory> {
        let mut starts = process.master.finality().iter_starts_after(0);
        if !starts.any(|approved| approved.start.reason == StartReason::Recovery) {
            return Arc::default();
        }
        let mut history = self.0.lock().await;
        let names = process.store.list_retired_stores().await;
        if history.directory_names != names {
            *history = Arc::new(RetiredHistory::read(process, names).await);
        }
        history.clone()
    }
}

impl RetiredHistory {
    async fn read(process: &Process, directory_names: Vec<String>) -> Self {
        let (mut history, mut locations) = (Self::default(), Vec::new());
        for name in &directory_names {
            let result = process.store.open_retired_store(name.clone()).await;
            let Ok((store, records)) = result
                .inspect_err(|error| tracing::warn!(name, %error, "cannot read a retired store"))
            else {
                continue;
            };
            let shards = ShardSet::all(process.genesis.shard_count()).iter();
            (history.shard_logs)
                .extend(shards.map(|shard| (shard, ShardLog::new(store.clone(), shard, &records))));
            let blocks = rubicon_consensus::list_stored_blocks(&records);
            locations.extend(blocks.map(|(height, location)| (height, store.clone(), location)));
        }
        locations.sort_by_key(|(height, ..)| Reverse(*height));
        let finality = process.master.finality();
        for (height, store, location) in locations {
            let Some(block) = rubicon_consensus::read_stored_block(&store, location).await else {
                continue;
            };
            if !finality.is_dropped(&block.block.summarize()) {
                history.master_blocks.insert(height, (store, location));
            }
        }
        Self {
            directory_names,
            ..history
        }
    }

    pub async fn read_master_block(&self, height: u64) -> Option<Arc<FinalMasterBlock>> {
        let (store, location) = self.master_blocks.get(&height)?;
        rubicon_consensus::read_stored_block(store, *location).await
    }

    /// The lowest height from `height` that has a master block.
    pub fn find_master_height(&self, height: u64) -> Option<u64> {
        Some(*self.master_blocks.range(height..).next()?.0)
    }

    /// Like [`ShardLog::read_block`]. The requester has taken `hash` from a final master block.
    pub async fn read_shard_block(
        &self,
        shard: ShardId,
        height: u64,
        hash: Hash,
    ) -> Option<(BlockBody, Vec<Bytes>)> {
        for (_, log) in self.shard_logs.iter().filter(|(other, _)| *other == shard) {
            if let Some(block) = log.read_block(height, hash).await {
                return Some(block);
            }
        }
        None
    }
}
