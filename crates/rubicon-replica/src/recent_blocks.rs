//! Keeps a collator's recent final blocks beyond the disk budget, if no indexer can prove their results.

use std::{sync::Arc, time::Duration};

use rubicon_engine::Application;
use rubicon_types::{MAX_UNFINALIZED_BLOCKS, TICK_MS};

use crate::{
    blocks::BlockStore, context::ShardMapWatch, master_blocks::MAX_MASTER_BLOCKS_PER_TICK,
    process::Process,
};

/// The least chain time for which a collator knows and proves outcomes.
pub const OUTCOME_WINDOW_MS: u64 = 90_000;
/// The [`recent_block_count`](crate::ReplicaConfig::recent_block_count) for that time. A block's batches
/// precede its finality record by a few blocks.
pub const RECENT_BLOCK_COUNT: usize =
    (OUTCOME_WINDOW_MS / TICK_MS) as usize + 2 * MAX_UNFINALIZED_BLOCKS;
/// A stopped shard keeps nothing after this many master blocks.
const MAX_STOPPED_MASTER_BLOCKS: u64 = MAX_MASTER_BLOCKS_PER_TICK * OUTCOME_WINDOW_MS / TICK_MS;
/// With an archive, the recent blocks take at most this many disk budgets, and the archiver serves the others.
const MAX_BUDGET_COUNT_WITH_ARCHIVE: u64 = 2;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The oldest segment with a part of the shard's recent blocks, or of their master blocks.
fn find_needed_segment(shard: &BlockStore<impl Application>, block_count: usize) -> Option<u64> {
    let state = shard.process.master.get_state();
    let is_stopped =
        state.shards[shard.id.index()].finalized_at + MAX_STOPPED_MASTER_BLOCKS < state.height;
    (shard.log.find_recent_segment(block_count))
        .filter(|_| shard.keeps_recent_data() && !is_stopped)
}

/// Results give way once less than two budgets are free, because pruning needs space for its copies.
pub(crate) async fn keep_recent_blocks(
    process: Arc<Process>,
    shard_watch: ShardMapWatch<BlockStore<impl Application>>,
    block_count: usize,
) {
    let store = &process.store;
    let budget_count = match process.has_archive {
        true => MAX_BUDGET_COUNT_WITH_ARCHIVE,
        false => u64::MAX,
    };
    loop {
        let has_space = store.read_free_bytes().await >= store.budget_bytes().saturating_mul(2);
        let shards = shard_watch.borrow().clone();
        let segments =
            (shards.values()).filter_map(|shard| find_needed_segment(shard, block_count));
        let max_bytes = store.budget_bytes().saturating_mul(budget_count);
        let first_segment = segments.min().filter(|_| has_space).and_then(|segment| {
            (segment.max(store.first_segment())..)
                .find(|&segment| store.count_bytes_from(segment) <= max_bytes)
        });
        store.retain_recent_segments(first_segment.unwrap_or(u64::MAX));
        process.runtime.sleep(POLL_INTERVAL).await;
    }
}
