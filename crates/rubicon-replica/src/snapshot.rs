//! Saves a running replica's state, so that a restart needs only the newest blocks of the log.

use std::sync::Arc;

use parking_lot::Mutex;
use rubicon_engine::Application;
use rubicon_store::StoreError;
use tokio::sync::Notify;

use crate::{
    chain::SharedChain,
    retention_rules::{compute_change_file_cost, estimate_snapshot_bytes},
};

/// Writes the snapshots and change files of one shard.
pub(crate) struct Snapshots<A: Application> {
    pub chain: Arc<SharedChain<A>>,
    /// The first height that the latest attempt to download a snapshot logs; 0 before any attempt.
    pub download_start_height: Mutex<u64>,
    /// Tells the retention task that a downloaded state is on no local disk, and may lack outgoing slices.
    pub outbox_repair: Notify,
    snapshot_lock: tokio::sync::Mutex<()>,
    change_file_lock: tokio::sync::Mutex<()>,
}

impl<A: Application> Snapshots<A> {
    pub fn new(chain: Arc<SharedChain<A>>) -> Self {
        Self {
            download_start_height: Mutex::new(0),
            outbox_repair: Notify::new(),
            snapshot_lock: Default::default(),
            change_file_lock: Default::default(),
            chain,
        }
    }
}

/// Saves the final state as a snapshot, and returns its height, unless it cannot be captured now.
pub(crate) async fn write_snapshot(
    snapshots: &Snapshots<impl Application>,
) -> Result<Option<u64>, StoreError> {
    let _guard = snapshots.snapshot_lock.lock().await;
    save_as_snapshot(&snapshots.chain).await
}

/// Writes a snapshot that only shortens a restart. The change files continue across it, so the
/// previous snapshot stays usable.
pub(crate) async fn add_snapshot(
    snapshots: &Snapshots<impl Application>,
) -> Result<(), StoreError> {
    let process = &snapshots.chain.blocks.process;
    let _process_guard = process.periodic_snapshot_lock.lock().await;
    let _guard = snapshots.snapshot_lock.lock().await;
    write_snapshot_file(&snapshots.chain).await.map(drop)
}

async fn save_as_snapshot(
    chain: &SharedChain<impl Application>,
) -> Result<Option<u64>, StoreError> {
    chain.save_progress.lock().log_cost = 0;
    let height = write_snapshot_file(chain).await?;
    Ok(height.inspect(|height| chain.save_progress.lock().record_saved_height(*height)))
}

async fn write_snapshot_file(
    chain: &SharedChain<impl Application>,
) -> Result<Option<u64>, StoreError> {
    chain.save_progress.lock().change_file_cost = 0;
    let Some(capture) = chain.capture_state().await else {
        return Ok(None);
    };
    let height = capture.get_height();
    // The snapshot's block must be durable first: its outgoing slices are not in the snapshot.
    chain.blocks.process.store.sync().await?;
    chain.files.write_snapshot(capture).await?;
    chain.save_progress.lock().has_snapshot = true;
    Ok(Some(height))
}

/// Saves the final state, and returns the saved height. That takes a snapshot if it is smaller than the
/// unsaved account changes, or if the log lacks one of them. If it cannot be captured, that height may be lower.
pub(crate) async fn save_state(snapshots: &Snapshots<impl Application>) -> Result<u64, StoreError> {
    let (chain, shard) = (&snapshots.chain, &snapshots.chain.blocks);
    let account_count = shard.read_master_entry(|entry| entry.header.account_count);
    let log_cost = chain.save_progress.lock().log_cost as usize;
    let changes_cost = compute_change_file_cost(log_cost, shard.process.store.budget_bytes());
    if estimate_snapshot_bytes(account_count) <= changes_cost
        && let Some(height) = write_snapshot(snapshots).await?
    {
        return Ok(height);
    }
    if let Some(height) = write_changes(snapshots).await? {
        return Ok(height);
    }
    // A snapshot that is being written may cover the missing record.
    let _guard = snapshots.snapshot_lock.lock().await;
    let height = match write_changes(snapshots).await? {
        None => save_as_snapshot(chain).await?,
        height => height,
    };
    Ok(height
        .or(chain.save_progress.lock().saved_height)
        .unwrap_or(0))
}

/// Continues the saved state up to the final height, and returns that, unless a record is missing.
async fn write_changes(snapshots: &Snapshots<impl Application>) -> Result<Option<u64>, StoreError> {
    let (chain, shard) = (&snapshots.chain, &snapshots.chain.blocks);
    let _guard = snapshots.change_file_lock.lock().await;
    chain.save_progress.lock().log_cost = 0;
    let final_height = shard.final_height();
    // As for a snapshot, the blocks must be durable first.
    shard.process.store.sync().await?;
    loop {
        let saved_height = chain.save_progress.lock().saved_height;
        let Some(first_height) =
            (saved_height.map(|height| height + 1)).filter(|height| *height <= final_height)
        else {
            return Ok(saved_height);
        };
        let write = (chain.files).write_changes(&shard.log, first_height..=final_height);
        let Some((last_height, cost)) = write.await? else {
            return Ok(None);
        };
        let mut progress = chain.save_progress.lock();
        progress.record_saved_height(last_height);
        progress.change_file_cost += cost;
    }
}
