//! The state machine's actions that read from the master chain, the log and peers.

use std::{ops::RangeInclusive, sync::Arc};

use rubicon_engine::Application;
use rubicon_fetch::Demand;
use rubicon_shard::{FinalBlockId, FinalTip, MAX_CATCH_UP_BLOCKS};
use rubicon_types::{Hash, NodeId};

use crate::{
    batch::Batch,
    blocks::{BlockStore, HISTORY_TIMEOUT, create_finality},
    catch_up::download_final_blocks,
    chain::SharedChain,
    context::wait_for_disk,
    master_blocks::MAX_MASTER_BLOCKS_PER_TICK,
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
    let fetch = |peer| shard.collect_batches(hashes, &[], peer, Demand::Live);
    let decode = |batches| shard.decode_batches(shard.get_priority(), batches);
    (peers
        .fetch_and_validate(providers, Demand::Live, fetch, decode)
        .await)
        .ok()
}

/// The shard's next blocks above `final_height`. One of `master_heights` lists the first.
pub(crate) async fn list_final_blocks(
    shard: &BlockStore<impl Application>,
    final_height: u64,
    master_heights: RangeInclusive<u64>,
) -> Option<Vec<FinalBlockId>> {
    let (process, mut master_height) = (&shard.process, *master_heights.start());
    let block_count = match shard.read_master_entry(|entry| entry.header.height) - final_height {
        // A snapshot will replace the further blocks.
        lag if lag > MAX_CATCH_UP_BLOCKS => 1,
        lag => lag,
    };
    // A member that joins or leaves gets no batches from the owner.
    let receives_batches = (process.get_placement())
        .is_some_and(|placement| placement.current_shards.contains(shard.id));
    let lacks_batches = (!receives_batches
        || (block_count > 1 && !shard.status.borrow().is_synced))
        && !shard.log.has_block_at(final_height + block_count.min(2));
    let mut may_download = lacks_batches || master_heights.start() < master_heights.end();
    while master_heights.contains(&master_height) {
        // A peer names each block's master block, whereas a search costs a round trip for each missing one.
        if (lacks_batches || !process.master.is_stored(master_height))
            && std::mem::take(&mut may_download)
        {
            let blocks = download_final_blocks(
                shard,
                final_height + 1..=final_height + block_count,
                master_height
                    ..=(*master_heights.end())
                        .min(master_height + MAX_MASTER_BLOCKS_PER_TICK * block_count),
            )
            .await;
            match blocks {
                Some(blocks) if !blocks.is_empty() => return Some(blocks),
                // Applying the block would wait for the silent providers again.
                None if !shard.log.has_block_at(final_height + 1) => return None,
                // So would the search for a pruned master block.
                None if !process.master.is_stored(master_height) => {
                    let retained_height = process.master.get_state().retain_from_master_height();
                    master_height = master_height.max(retained_height);
                }
                _ => {}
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
