//! What a replica must keep, and the saved states that let it drop the rest.
//!
//! Before log segments are pruned, each shard has a saved state that needs none of them, and has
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
    retention_rules::{
        KeptHeights, compute_max_change_file_cost, compute_max_log_cost, is_first_snapshot_due,
    },
    snapshot::{Snapshots, add_snapshot, save_state},
    state_files::SaveProgress,
};

/// Saves the state to bound the restart time, and keeps the outgoing slices complete.
pub(crate) async fn run(snapshots: Arc<Snapshots<impl Application>>) {
    // The store reports its own failure, and the process then stops.
    let _ = futures::try_join!(
        repair_outbox(&snapshots),
        limit_log_replay(&snapshots),
        limit_change_files(&snapshots)
    );
}

async fn limit_log_replay(snapshots: &Snapshots<impl Application>) -> Result<(), StoreError> {
    loop {
        let max_cost = compute_max_log_cost(snapshots.chain.blocks.process.runtime.random_u64());
        wait_for_progress(snapshots, |progress| progress.log_cost > max_cost).await;
        save_state(snapshots).await?;
    }
}

async fn limit_change_files(snapshots: &Snapshots<impl Application>) -> Result<(), StoreError> {
    let shard = &snapshots.chain.blocks;
    loop {
        let random_value = shard.process.runtime.random_u64();
        let is_due = |progress: &SaveProgress| {
            let account_count = shard.read_master_entry(|entry| entry.header.account_count);
            let cost = progress.change_file_cost;
            match progress.has_snapshot {
                true => cost > compute_max_change_file_cost(account_count, random_value),
                // Without its outgoing slices, a replica may be about to save a downloaded state.
                false => {
                    is_first_snapshot_due(account_count, cost)
                        && (cost > 0 || shard.status.borrow().has_outgoing_slices)
                }
            }
        };
        wait_for_progress(snapshots, is_due).await;
        add_snapshot(snapshots).await?;
    }
}

/// Waits until the replica is synced, and `condition` holds.
async fn wait_for_progress(
    snapshots: &Snapshots<impl Application>,
    condition: impl Fn(&SaveProgress) -> bool,
) {
    let shard = &snapshots.chain.blocks;
    while !shard.status.borrow().is_synced || !condition(&snapshots.chain.save_progress.lock()) {
        shard.height_advanced.notified().await;
    }
}

/// Releases log segments when the store asks. Shards take turns, which spreads the writes.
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
    snapshots.chain.wait_until_recovered().await;
    shard.log.start_pruning(segment);
    let has_state = shard.status.borrow().has_state;
    let saved_height = snapshots.chain.save_progress.lock().saved_height;
    let saved_height = match saved_height {
        _ if !has_state => 0,
        Some(height) if shard.log.is_final_block_retained(height).await => height,
        _ => save_state(snapshots).await?,
    };
    let kept_heights = KeptHeights {
        saved_height,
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
