//! Copies the unarchived blocks that a verifier's log lacks from its peers.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream};
use rubicon_engine::Application;
use rubicon_master::{CertifiedHeader, FinalMasterBlock};
use rubicon_runtime::Priority;
use rubicon_types::ShardId;

use crate::{
    blocks::{BlockStore, HISTORY_TIMEOUT, create_finality},
    context::ShardMap,
    fetch::wait_for_disk,
    process::Process,
};

const MAX_CONCURRENT_BLOCKS: usize = 4;
/// The rate at which each of those is read to check it.
const SCRUB_BYTES_PER_US: usize = 8;

/// One pass over the blocks above master block `floor_height`, newest first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Repair {
    pub floor_height: u64,
    /// Whether it reads the stored blocks to find damage. Otherwise it trusts the log's index.
    pub is_scrub: bool,
}

impl Repair {
    /// Returns each shard's height at `floor_height` if every later block is now durable here.
    pub async fn restore_blocks<A: Application>(
        self,
        process: Arc<Process>,
        shards: ShardMap<BlockStore<A>>,
    ) -> Option<BTreeMap<ShardId, u64>> {
        let state = process.master.get_state();
        let get_height = |id: &ShardId| (*id, state.shards[id.index()].header.height);
        let mut floor_heights: BTreeMap<_, _> = shards.keys().map(get_height).collect();
        let mut is_complete = true;
        for master_height in (self.floor_height.saturating_add(1)..=state.height).rev() {
            let master_block = (process.master.fetch_block(master_height, HISTORY_TIMEOUT)).await?;
            for certified in master_block.block.headers.iter().rev() {
                if let Some(height) = floor_heights.get_mut(&certified.header.shard) {
                    *height = certified.header.height - 1;
                }
            }
            is_complete &= self.restore_listed_blocks(&shards, &master_block).await;
        }
        process.store.sync().await.ok()?;
        is_complete.then_some(floor_heights)
    }

    /// Copies blocks from master block `master_height` down to the floor, until no peer has one.
    /// Returns the height above which every block is now durable here.
    pub async fn restore_older_blocks<A: Application>(
        self,
        process: Arc<Process>,
        shards: ShardMap<BlockStore<A>>,
        mut master_height: u64,
    ) -> Option<u64> {
        while master_height > self.floor_height
            && let Some(block) = (process.master.fetch_block(master_height, HISTORY_TIMEOUT)).await
            && self.restore_listed_blocks(&shards, &block).await
        {
            master_height -= 1;
        }
        process.store.sync().await.ok()?;
        Some(master_height)
    }

    /// Returns whether the log now has each block of `shards` that `master_block` lists.
    async fn restore_listed_blocks<A: Application>(
        self,
        shards: &ShardMap<BlockStore<A>>,
        master_block: &FinalMasterBlock,
    ) -> bool {
        let mut jobs = Vec::new();
        for certified in master_block.block.headers.iter().rev() {
            if let Some(shard) = shards.get(&certified.header.shard) {
                let job = self.restore_block(shard, master_block.block.height, certified);
                jobs.push(job.boxed());
            }
        }
        let mut results = stream::iter(jobs).buffer_unordered(MAX_CONCURRENT_BLOCKS);
        let mut is_complete = true;
        while let Some(result) = results.next().await {
            is_complete &= result.is_some();
        }
        is_complete
    }

    /// Returns `None` if neither the log nor a peer has the block.
    async fn restore_block(
        self,
        shard: &Arc<BlockStore<impl Application>>,
        master_height: u64,
        certified: &CertifiedHeader,
    ) -> Option<()> {
        let (height, hash, log) = (certified.header.height, certified.header.hash(), &shard.log);
        // The driver stores the blocks above its state.
        if height > shard.final_height() || (!self.is_scrub && log.has_final_block(height)) {
            return Some(());
        }
        if log.read_finality(height).await.is_some()
            && let Some((body, batches)) = log.read_block(height, hash).await
        {
            let byte_count =
                body.record.len() + batches.iter().map(|batch| batch.len()).sum::<usize>();
            let delay = Duration::from_micros((byte_count / SCRUB_BYTES_PER_US) as u64);
            shard.process.runtime.sleep(delay).await;
            return Some(());
        }
        let known = Some((hash, create_finality(master_height, certified, 0)));
        let fetch = shard.fetch_block(Priority::Service, usize::MAX, height, known, &[]);
        let (prepared, finality) = fetch.await.ok()?;
        wait_for_disk(shard).await;
        log.replace_block(&prepared);
        log.store_final_block(&prepared, &finality);
        Some(())
    }
}
