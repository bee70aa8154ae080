//! Keeps an intact copy of each master block that a shard may still read, whichever shards the process holds.

use std::{ops::RangeInclusive, sync::Arc};

use futures::future::join_all;
use rubicon_archive::protocol::MasterBlocks;
use rubicon_fetch::{Demand, FetchError};
use rubicon_master::FinalMasterBlock;
use rubicon_shard::MissingSlice;
use rubicon_store::StoreError;
use rubicon_types::{NodeId, ShardId};

use crate::{
    blocks::HISTORY_TIMEOUT,
    keeper::{Collection, PassKind},
    peers::RETRY_DELAY,
    process::{MasterCoverage, Process},
    protocol::Request,
};

pub(crate) const MAX_MASTER_BLOCKS_PER_TICK: u64 = 4;
const MAX_REQUESTED_BLOCKS: usize = 64;
/// A response takes no further block once it is this large.
const MAX_RESPONSE_BYTES: usize = 2 << 20;
/// The number of blocks that are requested singly, at once, if no peer answers a request for several.
const MAX_SINGLE_REQUESTS: usize = 8;

/// Reads the response to [`Request::MasterBlocks`]. Returns `None` if the first block is absent.
pub(crate) async fn collect_master_blocks<F: Future<Output = Option<Arc<FinalMasterBlock>>>>(
    heights: &[u64],
    read_block: impl Fn(u64) -> F,
) -> Option<MasterBlocks> {
    let (mut blocks, mut byte_count) = (Vec::new(), 0);
    while byte_count < MAX_RESPONSE_BYTES
        && blocks.len() < heights.len().min(MAX_REQUESTED_BLOCKS)
        && let Some(block) = read_block(heights[blocks.len()]).await
    {
        byte_count += borsh::object_length(&block).ok()?;
        blocks.push(block);
    }
    (!blocks.is_empty()).then_some(blocks)
}

/// Stores the final block at `height`, which must not be above the head's, from the log of `peer`.
pub(crate) async fn import_master_block(
    process: &Process,
    peer: NodeId,
    height: u64,
) -> Result<(), FetchError> {
    let request = Request::MasterBlocks {
        heights: vec![height],
    };
    let mut blocks: MasterBlocks = process
        .peers
        .request_from(peer, &request, Demand::Stored)
        .await?;
    let block = blocks.pop().filter(|block| block.block.height == height);
    let is_stored = (process
        .master
        .import_block(block.ok_or(FetchError::Failed)?))
    .await;
    is_stored.then_some(()).ok_or(FetchError::Failed)
}

/// Returns the final block at the first of `heights`. If the log has no intact copy, this fetches it
/// with the following missing ones, from any replica or from the archive.
pub(crate) async fn restore_master_block(
    process: &Process,
    heights: impl Iterator<Item = u64>,
) -> Option<Arc<FinalMasterBlock>> {
    let (master, peers) = (&process.master, &process.peers);
    let mut heights = heights.take(MAX_REQUESTED_BLOCKS).peekable();
    let height = *heights.peek()?;
    let read_block =
        async || (master.read_block(height).await).filter(|_| master.is_stored(height));
    if let Some(block) = read_block().await {
        return Some(block);
    }
    let heights = &Vec::from_iter(heights.filter(|height| !master.is_stored(*height)));
    let request = Request::MasterBlocks {
        heights: heights.clone(),
    };
    let fetch = |peer| peers.request_from::<MasterBlocks>(peer, &request, Demand::Stored);
    let import = |blocks: MasterBlocks| async move {
        for (block, &expected_height) in blocks.into_iter().zip(heights) {
            let is_stored = block.block.height == expected_height
                && (master.is_stored(expected_height) || master.import_block(block).await);
            if !is_stored {
                break;
            }
        }
        master.is_stored(height).then_some(())
    };
    // Every replica is a holder. Repeated calls reach those of every shard.
    let shard = process.runtime.random_u64() % u64::from(process.genesis.shard_count());
    let mut providers = peers.get_holders(ShardId(shard as u8)).providers.clone();
    providers.extend(process.network.get_topology().list_archivers());
    let result = peers.fetch_and_validate(providers, Demand::Stored, fetch, import);
    if result.await.is_err() {
        // This reaches the validators that hold no shard.
        let heights = &heights[..heights.len().min(MAX_SINGLE_REQUESTS)];
        let fetch_block = |height: &u64| master.fetch_block(*height, HISTORY_TIMEOUT);
        join_all(Vec::from_iter(heights.iter().map(fetch_block))).await;
    }
    read_block().await
}

/// Fetches the missing blocks at `heights` together. A process tries each height once for all of its
/// shards, which wait for that attempt.
pub(crate) async fn prefetch_master_blocks(process: &Process, heights: RangeInclusive<u64>) {
    let mut prefetched_height = process.prefetched_master_height.lock().await;
    let missing = Vec::from_iter(
        heights.filter(|height| *height > *prefetched_height && !process.master.is_stored(*height)),
    );
    *prefetched_height = missing.last().copied().unwrap_or(*prefetched_height);
    let restore = |heights: &[u64]| restore_master_block(process, Vec::from(heights).into_iter());
    let requests = Vec::from_iter(missing.chunks(MAX_REQUESTED_BLOCKS).map(restore));
    (process.runtime.timeout(HISTORY_TIMEOUT, join_all(requests))).await;
}

/// The blocks from `retain_from_master_height`, for [`Process::check_master_blocks`].
pub(crate) struct NeededMasterBlocks<'a>(pub &'a Process);

impl Collection for NeededMasterBlocks<'_> {
    async fn wait_until_current(&self) -> Result<(), StoreError> {
        let (process, master) = (self.0, &self.0.master);
        while !master.is_synced() {
            process.runtime.sleep(RETRY_DELAY).await;
        }
        // That keeps each later check short.
        let height = master.get_state().height;
        if self.is_complete() {
            self.mark_complete(height);
        }
        Ok(())
    }

    fn is_complete(&self) -> bool {
        self.0.find_unverified_master_height().is_none()
    }

    async fn restore_objects(&self, kind: PassKind) -> Option<MissingSlice> {
        let (process, master) = (self.0, &self.0.master);
        let state = master.get_state();
        let first_height = match kind {
            PassKind::Fetch => process.find_unverified_master_height()?,
            _ => state.retain_from_master_height().max(1),
        };
        let mut missing_height = None;
        for height in first_height..=state.height {
            if kind != PassKind::Fetch {
                master.read_block(height).await;
            }
            let is_needed = || height >= master.get_state().retain_from_master_height();
            if !master.is_stored(height) && missing_height.is_none() && is_needed() {
                *process.master_coverage.lock() = MasterCoverage::UnverifiedFrom(height);
                let block = restore_master_block(process, height..=state.height).await;
                missing_height = (block.is_none() && is_needed()).then_some(height);
            }
        }
        missing_height.map(|master_height| MissingSlice {
            source_block: None,
            master_height,
        })
    }

    fn mark_complete(&self, master_height: u64) {
        *self.0.master_coverage.lock() = MasterCoverage::VerifiedTo(master_height);
    }
}
