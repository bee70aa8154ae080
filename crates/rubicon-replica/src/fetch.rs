//! The state machine's actions that read from the master chain, the log and peers.

use std::{ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use futures::FutureExt;
use rubicon_engine::{Application, decode_record_header};
use rubicon_runtime::Priority;
use rubicon_shard::{FinalBlockId, FinalTip};
use rubicon_types::{Hash, NodeId};

use crate::{
    batch::Batch,
    blocks::{BlockStore, HISTORY_TIMEOUT, create_finality},
    chain::SharedChain,
    context::ShardContext,
    peers::HEDGE_DELAY,
    protocol::{BlockBody, BlockResponse, MAX_BLOCK_BATCHES, Request},
    shard_log::MAX_UNWRITTEN_BYTES,
};

/// Fetches batches that `owner` has listed in a proposal.
pub(crate) async fn fetch_batches<A: Application>(
    shard: &Arc<BlockStore<A>>,
    owner: NodeId,
    hashes: &[Hash],
) -> Option<Vec<Arc<Batch<A>>>> {
    let peers = &shard.process.peers;
    // Another verifier is asked first, because the owner cannot serve the whole committee.
    let mut providers = peers.rank_providers(&shard.get_holders().providers);
    providers.retain(|peer| *peer != owner);
    providers.insert(providers.len().min(1), owner);
    providers.truncate(3);
    let fetch = |peer| shard.collect_batches(hashes, &[], peer).map(Result::ok);
    let decode = |batches| shard.decode_batches(shard.get_priority(), batches);
    peers
        .fetch_and_decode(providers, HEDGE_DELAY, fetch, decode)
        .await
}

/// Fetches the hash, body and encoded batches of the final block at `height` from `peer`.
///
/// The record is verified against the master chain. The batches may name accounts that the local
/// state lacks, so only [`apply_final_block`] verifies that they hold the block's externals.
pub(crate) async fn fetch_encoded_block(
    shard: &BlockStore<impl Application>,
    peer: NodeId,
    height: u64,
) -> Option<(Hash, BlockBody, Vec<Bytes>)> {
    let process = &shard.process;
    let request = Request::Block {
        shard: shard.id,
        height,
    };
    let BlockResponse {
        master_height,
        body,
    } = process.peers.request_from(peer, &request).await?;
    let header = shard.find_final_header(master_height, height).await?.header;
    let record = Bytes::from(body.record.clone());
    let decode = move || decode_record_header(&record).ok();
    if process
        .runtime
        .compute(Priority::Background, decode)
        .await?
        != header
        || body.batch_hashes.len() > MAX_BLOCK_BATCHES
    {
        return None;
    }
    let batches = (shard.collect_encoded_batches(&body.batch_hashes, peer)).await;
    Some((header.hash(), body, batches.ok()?))
}

/// The shard's blocks above `final_height` in the first of `master_heights` that has any.
pub(crate) async fn list_final_blocks(
    shard: &ShardContext,
    final_height: u64,
    master_heights: RangeInclusive<u64>,
) -> Option<Vec<FinalBlockId>> {
    let (process, mut master_height) = (&shard.process, *master_heights.start());
    while master_heights.contains(&master_height) {
        let Some(master_block) = process
            .master
            .fetch_block(master_height, HISTORY_TIMEOUT)
            .await
        else {
            // After a long stall of this shard, the search can start in pruned master blocks.
            let retained_height = process.master.get_state().retain_from_master_height();
            master_height = (master_height < retained_height).then_some(retained_height)?;
            continue;
        };
        let is_live = shard.status.borrow().is_synced;
        let finalized_at_ms = if is_live { process.runtime.now_ms() } else { 0 };
        let blocks: Vec<_> = (master_block.block.get_shard_headers(shard.id).iter())
            .filter(|certified| certified.header.height > final_height)
            .map(|certified| FinalBlockId {
                height: certified.header.height,
                hash: certified.header.hash(),
                finality: create_finality(master_height, certified, finalized_at_ms),
            })
            .collect();
        if !blocks.is_empty() {
            return Some(blocks);
        }
        master_height += 1;
    }
    None
}

/// Reads a final block from the log or a peer, and applies it. `known_batches` need no fetch.
pub(crate) async fn apply_final_block<A: Application>(
    chain: &Arc<SharedChain<A>>,
    FinalBlockId {
        height,
        hash,
        finality,
    }: FinalBlockId,
    known_batches: &[Arc<Batch<A>>],
) -> Option<FinalTip> {
    let shard = &chain.blocks;
    metrics::counter!("rubicon_blocks_applied_total").increment(1);
    let prepared = match shard
        .read_stored_block(shard.get_priority(), height, hash)
        .await
    {
        Some(prepared) => prepared,
        None => {
            let (priority, known) = (shard.get_priority(), Some((hash, finality)));
            let fetch = shard.fetch_block(priority, usize::MAX, height, known, known_batches);
            let (prepared, _) = fetch.await.ok()?;
            shard.log.replace_block(&prepared);
            prepared
        }
    };
    wait_for_disk(shard).await;
    Some(chain.apply_block(prepared, finality).await)
}

/// Keeps finality from outrunning a slow disk.
pub(crate) async fn wait_for_disk(shard: &ShardContext) {
    if shard.process.store.pending_bytes() > MAX_UNWRITTEN_BYTES {
        sync_log(shard).await;
    }
}

/// Completes once the log is durable. It never does after a failure, which stops the process.
pub(crate) async fn sync_log(shard: &ShardContext) {
    if shard.process.store.sync().await.is_err() {
        std::future::pending().await
    }
}
