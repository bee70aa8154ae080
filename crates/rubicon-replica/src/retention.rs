//! What a replica must keep, and the snapshots that let it drop the rest.
//!
//! Before log segments are pruned, each shard has a snapshot that needs none of them, and has
//! appended again whatever is still needed from them: its last two final blocks (for the re-plan
//! at restart), its unfinalized blocks (it may have voted for them), and the outgoing slices that
//! their destinations may still read.
//!
//! All shards of a process share the log, so pruning never waits for a shard to sync or for a peer
//! to send a slice. It copies only what the log holds. `archival` keeps the store from requesting
//! segments with unarchived final blocks.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use rubicon_engine::Application;
use rubicon_runtime::Priority;
use rubicon_store::{Pruner, StoreError};
use rubicon_types::{Header, QueueDiff, ShardId, TICK_MS};
use tokio::sync::OnceCell;

use crate::{
    blocks::{BlockStore, HISTORY_TIMEOUT},
    context::ShardMapWatch,
    peers::RETRY_DELAY,
    protocol::ProvenSlice,
    retention_rules::{KeptHeights, compute_max_replay_cost},
    slices::fetch_slice,
    snapshot::{Snapshots, write_snapshot},
};

/// While the process catches up, a repair waits this long. Running destinations consume their slices meanwhile.
const MAX_REPAIR_DELAY: Duration = Duration::from_millis(4 * TICK_MS);
/// If this many peers lack a block, it is probably pruned, and they store its slices instead.
const MAX_BLOCK_ATTEMPTS: usize = 3;

/// What to do about an outgoing slice that is needed, but not in the log.
#[derive(Clone, Copy, PartialEq, Eq)]
enum MissingSlicePolicy {
    /// Retry until a peer sends it.
    Fetch,
    /// Leave it to [`repair_outbox`].
    Defer,
}

/// Takes snapshots to bound the restart time, and completes the outgoing slices after a restart or sync.
pub(crate) async fn run(snapshots: Arc<Snapshots<impl Application>>) {
    // The store reports its own failure, and the process then stops.
    let _ = futures::try_join!(repair_outbox(&snapshots), take_snapshots(&snapshots));
}

async fn repair_outbox(snapshots: &Snapshots<impl Application>) -> Result<(), StoreError> {
    let shard = &snapshots.chain.blocks;
    loop {
        shard.wait_for_status(|status| status.is_synced).await;
        let mut catch_up = shard.process.backlog.watch_catch_up();
        let wait = async { drop(catch_up.wait_for(|is_catching_up| !is_catching_up).await) };
        shard.process.runtime.timeout(MAX_REPAIR_DELAY, wait).await;
        keep_outgoing_slices(snapshots, MissingSlicePolicy::Fetch).await;
        let publish_completion = |is_complete| {
            (shard.status).send_modify(|status| status.has_outgoing_slices = is_complete)
        };
        if snapshots.outbox_repair.notified().now_or_never().is_none() {
            publish_completion(true);
            snapshots.outbox_repair.notified().await;
            publish_completion(false);
        }
        // A synced state is on no local disk yet.
        write_snapshot(snapshots).await?;
    }
}

async fn take_snapshots(snapshots: &Snapshots<impl Application>) -> Result<(), StoreError> {
    let shard = &snapshots.chain.blocks;
    loop {
        let account_count = shard.read_master_entry(|entry| entry.header.account_count);
        let max_replay_cost =
            compute_max_replay_cost(account_count, shard.process.runtime.random_u64());
        while !shard.status.borrow().is_synced
            || *snapshots.chain.replay_cost.lock() <= max_replay_cost
        {
            shard.height_advanced.notified().await;
        }
        write_snapshot(snapshots).await?;
    }
}

/// Releases log segments when the store asks. Shards take turns, which spreads the snapshot writes.
pub(crate) async fn run_pruner(
    mut pruner: Pruner,
    shard_watch: ShardMapWatch<Snapshots<impl Application>>,
) {
    loop {
        let segment = pruner.wait_for_request().await;
        let shards = shard_watch.borrow().clone();
        for snapshots in shards.values() {
            if prepare_pruning(snapshots, segment).await.is_err() {
                return;
            }
        }
        pruner.release(segment);
        shards
            .values()
            .for_each(|snapshots| snapshots.chain.blocks.log.finish_pruning());
    }
}

async fn prepare_pruning(
    snapshots: &Snapshots<impl Application>,
    segment: u64,
) -> Result<(), StoreError> {
    let shard = &snapshots.chain.blocks;
    let _ = snapshots
        .chain
        .is_recovered
        .subscribe()
        .wait_for(|is_recovered| *is_recovered)
        .await;
    shard.log.start_pruning(segment);
    let has_state = shard.status.borrow().has_state;
    let snapshot_height = match shard.process.store.list_snapshots(shard.id.0).last() {
        _ if !has_state => 0,
        Some(&height) if is_final_block_retained(shard, height).await => height,
        _ => write_snapshot(snapshots).await?,
    };
    let kept_heights = KeptHeights {
        snapshot_height,
        final_height: shard.final_height(),
        download_start_height: *snapshots.download_start_height.lock(),
        unarchived_height: shard.log.find_unarchived_height(segment),
    };
    let mut blocks = shard.log.list_blocks_from(kept_heights.get_first_height());
    blocks.retain(|(height, _)| kept_heights.contains(*height));
    for (height, hash) in blocks {
        let is_final_height = height <= shard.final_height();
        let finality = shard
            .log
            .read_finality(height)
            .await
            .filter(|(final_hash, _)| *final_hash == hash);
        let is_abandoned = is_final_height && finality.is_none();
        if !is_abandoned && !shard.log.is_block_retained(height, hash).await {
            shard.log.copy_block(height, hash).await;
        }
    }
    keep_outgoing_slices(snapshots, MissingSlicePolicy::Defer).await;
    shard.process.store.sync().await
}

async fn is_final_block_retained(shard: &BlockStore<impl Application>, height: u64) -> bool {
    match shard.log.read_finality(height).await {
        Some((hash, _)) => shard.log.is_block_retained(height, hash).await,
        None => false,
    }
}

/// Gives each outgoing slice that is still needed a record of its own, unless its block stays in the log.
async fn keep_outgoing_slices(snapshots: &Snapshots<impl Application>, policy: MissingSlicePolicy) {
    let shard = &snapshots.chain.blocks;
    let (master, runtime) = (&shard.process.master, &shard.process.runtime);
    // The log of a replica that is behind can hold blocks above its own final one.
    let last_master_height = shard.read_master_entry(|entry| entry.finalized_at);
    let mut master_height = 1;
    loop {
        master_height =
            master_height.max(master.watch_state().borrow().retain_from_master_height());
        if master_height > last_master_height {
            return;
        }
        let Some(master_block) = master.fetch_block(master_height, HISTORY_TIMEOUT).await else {
            runtime.sleep(RETRY_DELAY).await;
            continue;
        };
        let headers = master_block
            .block
            .headers
            .iter()
            .map(|certified| &certified.header);
        for header in headers.filter(|header| header.shard == shard.id) {
            let is_kept = match header.height <= shard.final_height() {
                true => is_final_block_retained(shard, header.height).await,
                false => {
                    policy == MissingSlicePolicy::Fetch
                        || shard
                            .log
                            .is_block_retained(header.height, header.hash())
                            .await
                }
            };
            if !is_kept {
                keep_slices(snapshots, header, master_height, policy).await;
            }
        }
        master_height += 1;
    }
}

/// Returns once each slice of a block is in a kept record, is no longer needed, or is deferred by `policy`.
async fn keep_slices(
    snapshots: &Snapshots<impl Application>,
    header: &Header,
    master_height: u64,
    policy: MissingSlicePolicy,
) {
    let shard = &snapshots.chain.blocks;
    let (process, height) = (&shard.process, header.height);
    let is_needed = |destination: ShardId| {
        process.master.watch_state().borrow().shards[destination.index()]
            .header
            .retain_from_master_height
            <= master_height
    };
    let diff = OnceCell::new();
    for destination in header.destinations.iter() {
        while is_needed(destination) && !shard.log.is_slice_retained(height, destination) {
            let slice = match shard.read_stored_slice(height, destination).await {
                Some(slice) => Some(slice),
                None => match diff.get_or_init(|| load_diff(shard, header, policy)).await {
                    Some(diff) => ProvenSlice::from_diff(diff, destination),
                    None if policy == MissingSlicePolicy::Fetch => {
                        fetch_slice(shard, header, destination).await
                    }
                    None => {
                        if height <= shard.final_height() {
                            snapshots.outbox_repair.notify_one();
                        }
                        // The block may be intact, and name accounts that the state does not have yet.
                        shard.log.copy_block(height, header.hash()).await;
                        break;
                    }
                },
            };
            match slice {
                Some(slice) => shard.log.store_slice(height, destination, &slice),
                None => process.runtime.sleep(RETRY_DELAY).await,
            }
        }
    }
}

/// Derives the diff of a final block that is in memory, in the log or, if `policy` allows, at a peer.
async fn load_diff(
    shard: &Arc<BlockStore<impl Application>>,
    header: &Header,
    policy: MissingSlicePolicy,
) -> Option<QueueDiff> {
    let (height, priority) = (header.height, Priority::Background);
    if let Some(recent) = shard.cache.get_recent_block(height) {
        return Some(recent.block.diff.clone());
    }
    // A block that was voted for, and then skipped by a snapshot, has no finality record.
    let mut prepared = shard
        .read_stored_block(priority, height, header.hash())
        .await;
    if prepared.is_none() && policy == MissingSlicePolicy::Fetch {
        let fetch = shard.fetch_block(priority, MAX_BLOCK_ATTEMPTS, height, None, &[]);
        prepared = fetch.await.ok().map(|(prepared, _)| prepared);
    }
    Some(prepared?.block.diff.clone())
}
