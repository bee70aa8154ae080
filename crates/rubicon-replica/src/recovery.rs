//! Restart: load a snapshot, apply the later commit records, and re-plan the last block. Nothing is executed.

use std::{sync::Arc, time::Duration};

use rubicon_archive::read_opening_state;
use rubicon_engine::Application;
use rubicon_runtime::Priority;
use rubicon_shard::FinalTip;

use crate::{
    blocks::ReadError,
    chain::{Chain, SharedChain},
    inbound::Inbound,
    replan::replan_block,
    state_files::FinalState,
};

/// How long a starting collator waits for the slices that its last block read.
const REPLAN_TIMEOUT: Duration = Duration::from_secs(1);

/// Restores as much as the disk holds, unless that is below `min_height`. Whatever is missing or
/// damaged comes from peers afterwards.
pub(crate) async fn recover_state(
    shared: &Arc<SharedChain<impl Application>>,
    min_height: u64,
) -> Option<FinalTip> {
    let (shard, files) = (&shared.blocks, &shared.files);
    let (store, runtime) = (&shard.process.store, &shard.process.runtime);
    for height in files.list_snapshots() {
        let error = match files.load_snapshot(height, runtime).await {
            Ok(Some(start)) => match install_state(shared, start, true, min_height).await {
                Ok(tip) => return Some(tip),
                Err(error) => {
                    tracing::warn!(shard = shard.id.0, height, %error, "cannot continue a snapshot");
                    None
                }
            },
            result => result.err(),
        };
        if store.watch_failure().borrow().is_some() {
            // The snapshot may be intact, and the process is stopping.
            return std::future::pending().await;
        }
        if let Some(error) = error {
            tracing::warn!(shard = shard.id.0, height, %error, "skipped a damaged snapshot");
            // Rotation keeps the newest snapshots. The store reports its own failure.
            let _ = store.delete_snapshot(shard.id.0, height).await;
        }
    }
    let (task_shard, addresses) = (shard.clone(), files.addresses.clone());
    let load_genesis = move || {
        let (process, id) = (&task_shard.process, task_shard.id);
        let reader = (process.load_genesis_state)(id)?;
        let state = read_opening_state(reader, &process.genesis.get_header(id), addresses);
        Some(state.map(|state| FinalState {
            state,
            master_height: 0,
        }))
    };
    if let Some(result) = runtime.compute(Priority::Critical, load_genesis).await {
        match async { install_state(shared, result?, false, min_height).await }.await {
            Ok(tip) => return Some(tip),
            Err(error) => tracing::warn!(shard = shard.id.0, %error, "skipped the genesis state"),
        }
    }
    tracing::info!(shard = shard.id.0, "no usable snapshot; syncing from peers");
    None
}

/// Applies the stored records to `start`, and installs the result.
async fn install_state<A: Application>(
    shared: &Arc<SharedChain<A>>,
    start: FinalState<A::Executor>,
    has_snapshot: bool,
    min_height: u64,
) -> Result<FinalTip, String> {
    let (shard, snapshot_height) = (&shared.blocks, start.state.final_header().height);
    let runtime = Some(&shard.process.runtime);
    let restore = (shared.files).apply_records(&shard.log, start, u64::MAX, runtime);
    let (end, mut progress) = restore.await.map_err(|error| error.to_string())?;
    let height = end.state.final_header().height;
    if height < min_height {
        return Err(format!(
            "the stored records end at height {height}; expected {min_height}"
        ));
    }
    progress.has_snapshot = has_snapshot;
    let saved_height = progress.saved_height;
    *shared.save_progress.lock() = progress;
    let tip = (shared.install_chain(Chain::new(end.state, end.master_height))).await;
    tracing::info!(
        shard = shard.id.0,
        snapshot_height,
        saved_height,
        height = tip.height,
        "recovered from disk"
    );
    Ok(tip)
}

/// Rebuilds the last final block's groups from its parent's position, and fails if they differ
/// from its `groups_hash`. The state is already checked against the header, so missing data only
/// skips this second check.
pub(crate) async fn check_last_plan(inbound: &Inbound<impl Application>) -> Result<(), String> {
    let shard = &inbound.loader.shard;
    let height = shard.final_height();
    if height == 0 {
        return Ok(());
    }
    let replan = replan_block(
        inbound,
        height,
        Priority::Critical,
        |engine, header, position, block, queue| {
            engine.replan(header, position, block, queue).map(drop)
        },
    );
    match shard
        .process
        .runtime
        .timeout(REPLAN_TIMEOUT, replan)
        .await
        .unwrap_or(Err(ReadError::Unavailable))
    {
        Ok((last, ())) => {
            let open_range_count = last.block.position.open_ranges.len();
            tracing::info!(
                shard = shard.id.0,
                height,
                open_range_count,
                "rebuilt the last block's groups without execution"
            );
        }
        Err(error @ ReadError::Inconsistent(_)) => {
            return Err(format!("shard {} at height {height}: {error}", shard.id));
        }
        Err(error) => {
            tracing::warn!(shard = shard.id.0, height, %error, "could not re-plan the last block")
        }
    }
    Ok(())
}
