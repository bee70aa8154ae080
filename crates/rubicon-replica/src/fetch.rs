//! The state machine's actions that read from the master chain, the log and peers.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesOrdered};
use rubicon_engine::{Application, decode_record_header};
use rubicon_runtime::Priority;
use rubicon_shard::{FinalBlockId, FinalTip, MAX_CATCH_UP_BLOCKS};
use rubicon_types::{Hash, NodeId};

use crate::{
    batch::Batch,
    blocks::{BLOCK_HEDGE_DELAY, BlockStore, HISTORY_TIMEOUT, create_finality},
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

/// Fetches the final block at `height` from one of `providers`, and logs it without decoding its batches.
pub(crate) async fn download_final_block(
    shard: &BlockStore<impl Application>,
    providers: Vec<NodeId>,
    height: u64,
    hedge_delay: Duration,
) -> Option<FinalBlockId> {
    let fetch = |peer| fetch_encoded_block(shard, peer, height);
    let (id, body, batches) = (shard.process.peers)
        .fetch_hedged(providers, hedge_delay, fetch)
        .await?;
    wait_for_disk(shard).await;
    shard
        .log
        .store_encoded_block(height, id.hash, body, batches);
    Some(id)
}

/// Fetches the id, body and encoded batches of the final block at `height` from `peer`.
///
/// The record is verified against the master chain. The batches may name accounts that the local
/// state lacks, so only [`apply_final_block`] verifies that they hold the block's externals.
async fn fetch_encoded_block(
    shard: &BlockStore<impl Application>,
    peer: NodeId,
    height: u64,
) -> Option<(FinalBlockId, BlockBody, Vec<Bytes>)> {
    let process = &shard.process;
    let request = Request::Block {
        shard: shard.id,
        height,
    };
    let BlockResponse {
        master_height,
        body,
    } = process.peers.request_from(peer, &request).await?;
    let certified = shard.find_final_header(master_height, height).await?;
    let record = Bytes::from(body.record.clone());
    let decode = move || decode_record_header(&record).ok();
    if process
        .runtime
        .compute(Priority::Background, decode)
        .await?
        != certified.header
        || body.batch_hashes.len() > MAX_BLOCK_BATCHES
    {
        return None;
    }
    let batches = (shard.collect_encoded_batches(&body.batch_hashes, peer)).await;
    let id = FinalBlockId {
        height,
        hash: certified.header.hash(),
        finality: create_finality(master_height, &certified, 0),
    };
    Some((id, body, batches.ok()?))
}

/// The number of blocks above `final_height` to download at once, going by the size of the newest one.
/// Also returns their messages, if every shard of the process did the same.
fn size_download(shard: &ShardContext, final_height: u64) -> (u64, u64) {
    let held_shards = shard
        .process
        .get_placement()
        .map(|placement| placement.list_held_shards());
    let shard_count = held_shards.unwrap_or_default().iter().count().max(1) as u64;
    shard.read_master_entry(|entry| {
        let header = &entry.header;
        let message_count =
            (u64::from(header.external_count) + u64::from(header.internal_count)).max(1);
        let block_count = match header.height - final_height {
            // A snapshot will replace the further blocks.
            lag if lag > MAX_CATCH_UP_BLOCKS => 1,
            lag => (shard
                .process
                .download_window
                .count_blocks(message_count, shard_count))
            .min(lag),
        };
        (block_count, block_count * message_count * shard_count)
    })
}

/// Downloads the blocks at `heights` concurrently, and returns those before the first failure.
async fn download_final_blocks(
    shard: &BlockStore<impl Application>,
    heights: RangeInclusive<u64>,
    message_count: u64,
) -> Vec<FinalBlockId> {
    let started_at_ms = shard.process.runtime.monotonic_ms();
    let block_count = heights.clone().count() as u64;
    // A response also waits for the others of the window. One block per hedge delay stays the least rate.
    let hedge_delay = (shard.process.download_window)
        .estimate_duration(message_count)
        .min(BLOCK_HEDGE_DELAY * block_count as u32)
        .max(BLOCK_HEDGE_DELAY);
    let providers = (shard.process.peers).rank_providers(&shard.get_holders().block_providers);
    let download =
        |height| download_final_block(shard, providers.clone(), height, hedge_delay).boxed();
    let (mut downloads, mut blocks) =
        (FuturesOrdered::from_iter(heights.map(download)), Vec::new());
    let get_elapsed_ms = || shard.process.runtime.monotonic_ms() - started_at_ms;
    let mut first_block_ms = None;
    while let Some(Some(block)) = downloads.next().await {
        first_block_ms.get_or_insert_with(get_elapsed_ms);
        blocks.push(block);
    }
    let received_count = message_count * blocks.len() as u64 / block_count.max(1);
    (shard.process.download_window).record_download(
        received_count,
        first_block_ms.unwrap_or(0),
        get_elapsed_ms(),
    );
    blocks
}

/// The shard's next blocks above `final_height`. One of `master_heights` lists the first.
pub(crate) async fn list_final_blocks(
    shard: &BlockStore<impl Application>,
    final_height: u64,
    master_heights: RangeInclusive<u64>,
) -> Option<Vec<FinalBlockId>> {
    let (process, mut master_height) = (&shard.process, *master_heights.start());
    let (block_count, message_count) = size_download(shard, final_height);
    let lacks_several_blocks = block_count > 1
        && !shard.status.borrow().is_synced
        && !shard.log.has_block_at(final_height + 2);
    let mut may_download = master_heights.start() < master_heights.end();
    while master_heights.contains(&master_height) {
        // A peer names each block's master block, whereas a search costs a round trip for each missing one.
        if (lacks_several_blocks || !process.master.is_stored(master_height))
            && std::mem::take(&mut may_download)
        {
            let blocks = download_final_blocks(
                shard,
                final_height + 1..=final_height + block_count,
                message_count,
            )
            .await;
            if !blocks.is_empty() {
                return Some(blocks);
            }
        }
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
