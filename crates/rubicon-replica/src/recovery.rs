//! Restart: load a snapshot, apply the logged commit records, and re-plan the last block. Nothing is executed.

use std::{sync::Arc, time::Duration};

use rubicon_engine::{Application, ShardState};
use rubicon_runtime::Priority;
use rubicon_shard::FinalTip;
use rubicon_store::StoreError;

use crate::{
    blocks::{BlockStore, ReadError},
    chain::{Chain, SharedChain},
    inbound::Inbound,
    replan::replan_block,
    snapshot::decode_snapshot,
};

/// How long a starting collator waits for the slices that its last block read.
const REPLAN_TIMEOUT: Duration = Duration::from_secs(1);

/// Restores as much as the disk holds. Whatever is missing or damaged comes from peers afterwards.
pub(crate) async fn recover_state(shared: &Arc<SharedChain<impl Application>>) -> Option<FinalTip> {
    let shard = &shared.blocks;
    let Some(mut chain) = load_newest_snapshot(shard).await else {
        tracing::info!(shard = shard.id.0, "no usable snapshot; syncing from peers");
        return None;
    };
    let snapshot_height = chain.state.final_header().height;
    let mut is_applied = true;
    while is_applied {
        (chain, is_applied) = apply_next_record(shared, chain).await;
    }
    let tip = shared.install_chain(chain).await;
    tracing::info!(
        shard = shard.id.0,
        snapshot_height,
        height = shard.final_height(),
        "recovered from disk"
    );
    Some(tip)
}

async fn load_newest_snapshot<A: Application>(shard: &Arc<BlockStore<A>>) -> Option<Chain<A>> {
    let (store, runtime) = (&shard.process.store, &shard.process.runtime);
    for height in store.list_snapshots(shard.id.0).into_iter().rev() {
        let result = match store.read_snapshot(shard.id.0, height).await {
            Ok(bytes) => {
                runtime
                    .compute(Priority::Critical, move || decode_snapshot(&bytes))
                    .await
            }
            // The snapshot may be intact. The store has failed, and the process is stopping.
            Err(StoreError::Io { .. }) => std::future::pending().await,
            Err(error) => Err(error.to_string()),
        };
        match result {
            Ok(chain) => return Some(chain),
            Err(error) => {
                tracing::warn!(shard = shard.id.0, height, %error, "skipped a damaged snapshot");
                // Pruning trusts the newest snapshot. The store reports its own failure.
                let _ = store.delete_snapshot(shard.id.0, height).await;
            }
        }
    }
    let task_shard = shard.clone();
    let load_genesis = move || {
        let bytes = (task_shard.process.load_genesis_state)(task_shard.id)?;
        let result = decode_genesis_state(&task_shard.process.genesis, task_shard.id, &bytes);
        result.inspect_err(|error| tracing::warn!(shard = task_shard.id.0, %error, "skipped the genesis state")).ok()
    };
    runtime.compute(Priority::Critical, load_genesis).await
}

pub(crate) fn decode_genesis_state<A: Application>(
    genesis: &rubicon_types::Genesis,
    shard: rubicon_types::ShardId,
    bytes: &[u8],
) -> Result<Chain<A>, String> {
    let state = ShardState::from_snapshot(bytes).map_err(|error| error.to_string())?;
    if *state.final_header() != genesis.get_header(shard) {
        return Err(format!(
            "the opening state of shard {shard} belongs to another genesis"
        ));
    }
    Ok(Chain::new(state, 0))
}

/// Applies the account changes of the next final block in the log, and returns whether there was one.
async fn apply_next_record<A: Application>(
    shared: &Arc<SharedChain<A>>,
    mut chain: Chain<A>,
) -> (Chain<A>, bool) {
    let shard = &shared.blocks;
    let height = chain.state.final_header().height + 1;
    let read_record = async {
        let (hash, finality) = shard.log.read_finality(height).await?;
        Some((shard.log.read_body(height, hash).await?.record, finality))
    };
    let Some((record, finality)) = read_record.await else {
        return (chain, false);
    };
    let (task_shard, shared) = (shard.clone(), shared.clone());
    let apply = move || {
        let result = task_shard
            .engines
            .record_engine
            .apply_record(&mut chain.state, &record.into());
        match &result {
            Ok(()) => shared.finalize_oldest(&mut chain, &finality),
            Err(error) => {
                tracing::warn!(shard = task_shard.id.0, height, %error, "skipped a logged block")
            }
        }
        (chain, result.is_ok())
    };
    shard
        .process
        .runtime
        .compute(Priority::Critical, apply)
        .await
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
