//! Following the master chain: makes the shard's blocks final in order, wherever they come from.
//!
//! A block comes from the unfinalized stack if it was built here, else from the log, else from a
//! peer. A replica that has no state, is far behind or cannot find a block installs a snapshot.

use std::{sync::Arc, time::Duration};

use rubicon_master::CertifiedHeader;
use rubicon_types::Hash;

use crate::{
    Finality, archive::MAX_UNWRITTEN_BYTES, blocks::HISTORY_TIMEOUT, chain::PreparedBlock,
    peers::RETRY_DELAY, shard::Shard, snapshot,
};

/// Beyond this many blocks behind, a snapshot is cheaper than the blocks.
const MAX_CATCH_UP_BLOCKS: u64 = 64;
/// Beyond this many blocks behind, a replica stops voting and answering until it has caught up.
const MAX_SYNCED_LAG_BLOCKS: u64 = 8;
/// How long to let a build that is slower than the quorum finish, before fetching its result.
const OWN_BUILD_TIMEOUT: Duration = Duration::from_millis(100);
/// Once no peer has had the next block, or its master block, for this long, it is taken to be pruned.
const PRUNED_TIMEOUT_US: u64 = 600_000;
const MASTER_SYNC_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) async fn run(shard: Arc<Shard>) {
    let process = &shard.process;
    let mut master_state = process.master.watch_state();
    let mut failing_since_us = None;
    let mut snapshot_providers = shard.peers.providers.clone();
    loop {
        if !process.master.is_synced() {
            set_synced(&shard, false);
            process.runtime.sleep(MASTER_SYNC_POLL_INTERVAL).await;
            continue;
        }
        master_state.mark_unchanged();
        let (target_height, finalized_at) =
            shard.read_master_entry(|entry| (entry.header.height, entry.finalized_at));
        let has_state = shard.status.borrow().has_state;
        let lag = target_height.saturating_sub(shard.final_height());
        if has_state && lag == 0 {
            set_synced(&shard, true);
            if master_state.changed().await.is_err() {
                return;
            }
            continue;
        }
        if lag > MAX_SYNCED_LAG_BLOCKS {
            set_synced(&shard, false);
        }
        let is_far_behind =
            lag > MAX_CATCH_UP_BLOCKS && !shard.archive.has_block_at(shard.final_height() + 1);
        let now_us = process.runtime.monotonic_us();
        let is_pruned =
            failing_since_us.is_some_and(|since_us| now_us >= since_us + PRUNED_TIMEOUT_US);
        let needs_snapshot = !has_state || is_far_behind || is_pruned;
        // While no peer can serve a snapshot, for example after a restart of all of them, the log may still have the block.
        if (needs_snapshot && snapshot::sync_from_peers(&shard, &mut snapshot_providers).await)
            || (has_state
                && finalize_next_blocks(&shard, lag, finalized_at)
                    .await
                    .is_some())
        {
            failing_since_us = None;
        } else {
            failing_since_us.get_or_insert(now_us);
            process.runtime.sleep(RETRY_DELAY).await;
        }
    }
}

fn set_synced(shard: &Shard, is_synced: bool) {
    if shard
        .status
        .send_if_modified(|status| std::mem::replace(&mut status.is_synced, is_synced) != is_synced)
    {
        tracing::info!(
            shard = shard.id.0,
            height = shard.final_height(),
            is_synced,
            "sync status changed"
        );
    }
}

/// Makes final the blocks of the next master block that lists any. The last of the `lag` missing
/// blocks is in master block `finalized_at`.
async fn finalize_next_blocks(shard: &Arc<Shard>, lag: u64, finalized_at: u64) -> Option<()> {
    let (final_height, final_master_height) = {
        let status = shard.status.borrow();
        (status.final_height, status.final_master_height)
    };
    let mut master_height = if lag == 1 {
        finalized_at
    } else {
        final_master_height.max(1)
    };
    let master = &shard.process.master;
    while master_height <= finalized_at {
        let Some(master_block) = master.fetch_block(master_height, HISTORY_TIMEOUT).await else {
            // After a long stall of this shard, the search can start in pruned master blocks.
            let retained_height = master.get_state().retain_from_master_height();
            master_height = (master_height < retained_height).then_some(retained_height)?;
            continue;
        };
        let is_new = |certified: &&CertifiedHeader| {
            certified.header.shard == shard.id && certified.header.height > final_height
        };
        for certified in master_block.block.headers.iter().filter(is_new) {
            if certified.header.height != shard.final_height() + 1 {
                return None;
            }
            finalize_header(shard, master_height, certified).await?;
        }
        if shard.final_height() > final_height {
            return Some(());
        }
        master_height += 1;
    }
    None
}

async fn finalize_header(
    shard: &Arc<Shard>,
    master_height: u64,
    certified: &CertifiedHeader,
) -> Option<()> {
    let (header, runtime) = (&certified.header, &shard.process.runtime);
    let is_synced = shard.status.borrow().is_synced;
    let finality = Finality::new(
        master_height,
        certified,
        if is_synced { runtime.now_ms() } else { 0 },
    );
    let prepared = find_block(shard, header.height, header.hash(), finality).await?;
    if shard.process.store.pending_bytes() > MAX_UNWRITTEN_BYTES {
        shard.process.store.sync().await.ok()?;
    }
    let result = shard.finalize_block(prepared, finality).await;
    if is_synced {
        shard.record_phase("final", header.chain_time_ms, finality.finalized_at_ms);
    }
    result.inspect_err(|error| tracing::warn!(shard = shard.id.0, height = header.height, %error, "refused a block record")).ok()
}

async fn find_block(
    shard: &Arc<Shard>,
    height: u64,
    hash: Hash,
    finality: Finality,
) -> Option<Arc<PreparedBlock>> {
    let find_pending = || shard.read_chain(|chain| chain.find_pending(hash));
    if let Some(prepared) = find_pending().await {
        return Some(prepared);
    }
    if shard.status.borrow().is_synced {
        let build_finished = shard.wait_for_proposals(|queue| !queue.contains_height(height));
        shard
            .process
            .runtime
            .timeout(OWN_BUILD_TIMEOUT, build_finished)
            .await;
        if let Some(prepared) = find_pending().await {
            return Some(prepared);
        }
    }
    metrics::counter!("rubicon_blocks_applied_total").increment(1);
    if let Some(prepared) = shard.read_stored_block(height, hash).await {
        return Some(prepared);
    }
    let fetched = shard
        .fetch_from_providers(|peer| shard.fetch_block_from(peer, height, Some((hash, finality))))
        .await;
    fetched.map(|(prepared, _)| prepared)
}
