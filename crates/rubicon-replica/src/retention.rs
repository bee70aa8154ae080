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

use std::sync::Arc;

use rubicon_engine::Application;
use rubicon_store::{Pruner, StoreError};

use crate::{
    context::ShardMapWatch,
    outbox::{copy_outgoing_slices, repair_outbox},
    retention_rules::{KeptHeights, compute_max_replay_cost},
    snapshot::{Snapshots, write_snapshot},
};

/// Takes snapshots to bound the restart time, and keeps the outgoing slices complete.
pub(crate) async fn run(snapshots: Arc<Snapshots<impl Application>>) {
    // The store reports its own failure, and the process then stops.
    let _ = futures::try_join!(repair_outbox(&snapshots), take_snapshots(&snapshots));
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
        Some(&height) if shard.log.is_final_block_retained(height).await => height,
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
    copy_outgoing_slices(shard).await;
    shard.process.store.sync().await
}
