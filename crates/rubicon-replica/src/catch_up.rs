//! Downloading final blocks into the log, without decoding their batches.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::try_join, stream::FuturesOrdered};
use parking_lot::Mutex;
use rubicon_engine::{Application, decode_record_header};
use rubicon_fetch::{Demand, FetchError};
use rubicon_master::compute_quorum;
use rubicon_runtime::Priority;
use rubicon_shard::FinalBlockId;
use rubicon_types::{Hash, NodeId, TICK_MS};

use crate::{
    blocks::{BlockStore, create_finality},
    context::{ShardContext, wait_for_disk},
    master_blocks::prefetch_master_blocks,
    protocol::{BlockBody, BlockResponse, BlockWithBatches, MAX_BLOCK_BATCHES, Request},
};

/// Estimates of a block's size, for when no response has told it yet.
const BYTES_PER_BLOCK: u64 = 512;
const BYTES_PER_MESSAGE: u64 = 64;
/// A provider that needs longer for each block of a short response barely outruns the chain.
const MAX_BLOCK_DURATION_MS: u64 = 2 * TICK_MS / 3;
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(400);

/// A block whose record matches the master chain. The batches may name accounts that the local state
/// lacks, so only applying the block verifies that they hold its externals.
struct EncodedBlock {
    id: FinalBlockId,
    body: BlockBody,
    batches: Vec<Bytes>,
}

impl EncodedBlock {
    fn count_bytes(&self) -> u64 {
        (self.body.record.len() + self.batches.iter().map(Bytes::len).sum::<usize>()) as u64
    }

    async fn store(self, shard: &BlockStore<impl Application>) -> FinalBlockId {
        wait_for_disk(shard).await;
        (shard.log).store_encoded_block(self.id.height, self.id.hash, self.body, self.batches);
        self.id
    }
}

/// Logs the first of the final blocks at `heights`, as many as the download window allows. They
/// became final in `master_heights`. Returns `None` if only silent providers can still have the first.
pub(crate) async fn download_final_blocks(
    shard: &BlockStore<impl Application>,
    heights: RangeInclusive<u64>,
    master_heights: RangeInclusive<u64>,
) -> Option<Vec<FinalBlockId>> {
    let (process, block_count) = (&shard.process, heights.clone().count() as u64);
    let block_bytes = estimate_block_bytes(shard);
    let max_bytes = process.peers.get_window_bytes() / count_held_shards(shard);
    // A response ends with the block that passes `max_bytes`.
    let byte_count = (block_count * block_bytes).min(max_bytes.max(block_bytes));
    let reservation = process.peers.reserve_bytes(byte_count).await;
    let (demand, providers) = (
        Demand::Bulk(&reservation),
        shard.get_holders().block_providers.clone(),
    );
    let lacking = Mutex::new(Vec::new());
    let fetch = async |peer| {
        let result = fetch_blocks(
            shard,
            peer,
            heights.clone(),
            master_heights.clone(),
            max_bytes,
            demand,
        )
        .await;
        (lacking.lock()).extend(matches!(result, Err(FetchError::Absent)).then_some(peer));
        result
    };
    let wait_for_silence = async {
        let is_silent = || awaits_only_silent_providers(shard, &lacking.lock());
        while !is_silent() {
            process.runtime.sleep(SILENCE_CHECK_INTERVAL).await;
        }
    };
    let blocks = tokio::select! {
        biased;
        blocks = process.peers.fetch(providers, demand, &fetch) => blocks,
        () = wait_for_silence => return None,
    };
    drop(reservation);
    let mut ids = Vec::new();
    for block in blocks.unwrap_or_default() {
        ids.push(block.store(shard).await);
    }
    Some(ids)
}

/// Whether the providers in `lacking` are a quorum of the verifiers with this process, and no other
/// provider is connected. A snapshot is then quicker than the timeouts of the others.
fn awaits_only_silent_providers(shard: &ShardContext, lacking: &[NodeId]) -> bool {
    let (network, holders) = (&shard.process.network, shard.get_holders());
    let lacking_count = (holders.verifiers.keys())
        .filter(|peer| lacking.contains(peer) || **peer == network.local_id())
        .count();
    !lacking.is_empty()
        && lacking_count >= compute_quorum(holders.verifiers.len())
        && (holders.block_providers.iter())
            .all(|peer| lacking.contains(peer) || !network.is_connected(*peer))
}

/// The size of the shard's newest block, going by its header, or of the last downloaded ones if they were larger.
fn estimate_block_bytes(shard: &ShardContext) -> u64 {
    let message_count = shard.read_master_entry(|entry| {
        u64::from(entry.header.external_count) + u64::from(entry.header.internal_count)
    });
    (BYTES_PER_BLOCK + message_count * BYTES_PER_MESSAGE).max(*shard.downloaded_block_bytes.lock())
}

fn count_held_shards(shard: &ShardContext) -> u64 {
    let shards = (shard.process.get_placement()).map(|placement| placement.list_held_shards());
    shards.unwrap_or_default().iter().count().max(1) as u64
}

/// Fetches a prefix of `heights` from `peer`. Fails if that is empty.
async fn fetch_blocks(
    shard: &BlockStore<impl Application>,
    peer: NodeId,
    heights: RangeInclusive<u64>,
    master_heights: RangeInclusive<u64>,
    max_bytes: u64,
    demand: Demand<'_>,
) -> Result<Vec<EncodedBlock>, FetchError> {
    let process = &shard.process;
    let started_at_ms = process.runtime.monotonic_ms();
    let request = Request::Blocks {
        shard: shard.id,
        first_height: *heights.start(),
        last_height: *heights.end(),
        max_bytes,
        known_batches: shard.log.list_recent_batches(),
    };
    let send_request =
        (process.peers).request_from::<Vec<BlockWithBatches>>(peer, &request, demand);
    let prefetch = prefetch_master_blocks(process, master_heights).map(Ok);
    let response = try_join(send_request, prefetch).await;
    let error = response.as_ref().err().copied();
    let received = response.map(|(blocks, ())| blocks).unwrap_or_default();
    let mut downloads: FuturesOrdered<_> = (heights.clone().zip(received))
        .map(|(height, block)| complete_block(shard, peer, height, block))
        .collect();
    let mut blocks = Vec::new();
    while let Some(Some(block)) = downloads.next().await {
        blocks.push(block);
    }
    let byte_count: u64 = blocks.iter().map(EncodedBlock::count_bytes).sum();
    if let Some(block_bytes) = byte_count.checked_div(blocks.len() as u64) {
        *shard.downloaded_block_bytes.lock() = block_bytes;
    }
    // A short response can arrive within the hedge delay, and still be below the least rate.
    if blocks.len() < heights.count()
        && process.runtime.monotonic_ms() - started_at_ms
            > MAX_BLOCK_DURATION_MS * blocks.len().max(1) as u64
    {
        process.peers.suspect_peer(peer);
    }
    ((!blocks.is_empty()).then_some(blocks)).ok_or(error.unwrap_or(FetchError::Failed))
}

/// Verifies what `peer` sent as the final block at `height`, and adds the batches that it left out.
async fn complete_block(
    shard: &BlockStore<impl Application>,
    peer: NodeId,
    height: u64,
    BlockWithBatches { block, batches }: BlockWithBatches,
) -> Option<EncodedBlock> {
    let BlockResponse {
        master_height,
        body,
    } = block;
    if body.batch_hashes.len().max(batches.len()) > MAX_BLOCK_BATCHES {
        return None;
    }
    let certified = shard.find_final_header(master_height, height).await?;
    let record = Bytes::from(body.record.clone());
    let decode = move || {
        let index_batch = |bytes: Vec<u8>| (Hash::of(&bytes), Bytes::from(bytes));
        let received = BTreeMap::from_iter(batches.into_iter().map(index_batch));
        Some((decode_record_header(&record).ok()?, received))
    };
    let (header, received) = (shard.process.runtime.compute(Priority::Background, decode)).await?;
    if header != certified.header {
        return None;
    }
    let batches =
        shard.collect_encoded_batches(&body.batch_hashes, &received, peer, Demand::Stored);
    let batches = batches.await.ok()?;
    let id = FinalBlockId {
        height,
        hash: header.hash(),
        finality: create_finality(master_height, &certified, 0),
    };
    Some(EncodedBlock { id, body, batches })
}
