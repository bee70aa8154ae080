//! Answers peers' requests for batches, final blocks, slices and snapshots.

use std::{sync::Arc, time::Duration};

use rubicon_engine::Application;
use rubicon_network::Channel;
use rubicon_types::{Hash, ShardId, decode, encode};
use tokio::sync::Semaphore;

use crate::{
    context::ShardMap,
    process::Process,
    protocol::{BlockResponse, CompactSlice, MAX_BLOCK_BATCHES, MAX_REQUESTED_SLICES, Request},
    snapshot::{self, Snapshots},
};

/// A requester can learn of finality before this process does. Its request waits this long.
pub(crate) const FINALITY_TIMEOUT_MS: u64 = 400;
const MAX_REQUESTS_PER_PEER: usize = 256;
/// Each read of batches holds up to `max_external_bytes` in memory. A peer's further ones wait.
const MAX_BATCH_READS_PER_PEER: usize = 8;
/// Above the size of a request for one block's batches or [`MAX_REQUESTED_SLICES`] slices.
const MAX_REQUEST_BYTES: usize = 64 << 10;
/// A slice response is closed once it is this large. The requester asks again for the rest.
const SLICE_RESPONSE_BYTES: usize = 8 << 20;
/// The slices that one peer's incomplete responses may hold. A response that would exceed it is closed.
const MAX_SLICE_BYTES_PER_PEER: usize = 32 << 20;

pub(crate) fn start(process: &Arc<Process>, shards: &ShardMap<Snapshots<impl Application>>) {
    let shards = shards.clone();
    let (mut requests, process) = (process.network.serve(Channel::ShardData), process.clone());
    let permits: Vec<_> = process
        .topology
        .nodes
        .iter()
        .map(|_| {
            [
                MAX_REQUESTS_PER_PEER,
                MAX_BATCH_READS_PER_PEER,
                MAX_SLICE_BYTES_PER_PEER,
            ]
            .map(|count| Arc::new(Semaphore::new(count)))
        })
        .collect();
    process.runtime.clone().spawn("server", async move {
        while let Some((peer, bytes, responder)) = requests.recv().await {
            let [request_permits, batch_permits, slice_bytes] = permits[peer.index()].clone();
            let (Some(Ok(request)), Ok(permit)) = (
                (bytes.len() <= MAX_REQUEST_BYTES).then(|| decode(&bytes)),
                request_permits.try_acquire_owned(),
            ) else {
                // Dropping the responder refuses the request, which differs from lacking the data.
                continue;
            };
            let (task_process, shards) = (process.clone(), shards.clone());
            process.runtime.spawn("request", async move {
                if let Request::Block { shard, height } = request
                    && let Some(snapshots) = shards.get(&shard)
                    && !(snapshots.chain.blocks)
                        .wait_if_next(height, Duration::from_millis(FINALITY_TIMEOUT_MS))
                        .await
                {
                    return;
                }
                let _batch_permit = match request {
                    Request::Batches { .. } => batch_permits.acquire().await.ok(),
                    _ => None,
                };
                responder.respond(
                    answer_request(&task_process, &shards, request, &slice_bytes)
                        .await
                        .into(),
                );
                drop(permit);
            });
        }
    });
}

async fn answer_request(
    process: &Process,
    shards: &ShardMap<Snapshots<impl Application>>,
    request: Request,
    slice_bytes: &Semaphore,
) -> Vec<u8> {
    match request {
        Request::Batches { shard, hashes } => encode(&read_batches(shards, shard, &hashes).await),
        Request::Block { shard, height } => encode(&read_block(shards, shard, height).await),
        Request::Slices {
            destination,
            sources,
        } => encode(&Some(
            read_slices(process, shards, destination, &sources, slice_bytes).await,
        )),
        Request::Snapshot {
            shard,
            height,
            offset,
        } => encode(&match shards.get(&shard) {
            Some(snapshots) => snapshot::serve_chunk(snapshots, height, offset).await,
            None => None,
        }),
    }
}

async fn read_batches(
    shards: &ShardMap<Snapshots<impl Application>>,
    shard: ShardId,
    hashes: &[Hash],
) -> Option<Vec<Vec<u8>>> {
    let shard = &shards.get(&shard)?.chain.blocks;
    if hashes.len() > MAX_BLOCK_BATCHES {
        return None;
    }
    // They are not decoded: the requester checks them, and a catch-up asks for millions of payments.
    let (mut batches, mut remaining_bytes) = (Vec::new(), shard.get_max_external_bytes());
    for hash in hashes {
        let bytes = shard.archive.read_encoded_batch(hash).await?;
        remaining_bytes = remaining_bytes.checked_sub(bytes.len() as u64)?;
        batches.push(bytes.into());
    }
    Some(batches)
}

async fn read_block(
    shards: &ShardMap<Snapshots<impl Application>>,
    shard: ShardId,
    height: u64,
) -> Option<BlockResponse> {
    let shard = &shards.get(&shard)?.chain.blocks;
    let (hash, finality) = shard.archive.read_finality(height).await?;
    Some(BlockResponse {
        master_height: finality.master_height,
        body: shard.archive.read_body(height, hash).await?,
    })
}

/// Reads a prefix of `sources`. Each byte that it holds takes a permit of `slice_bytes`.
async fn read_slices(
    process: &Process,
    shards: &ShardMap<Snapshots<impl Application>>,
    destination: ShardId,
    sources: &[(ShardId, u64)],
    slice_bytes: &Semaphore,
) -> Vec<Option<CompactSlice>> {
    let deadline_ms = process.runtime.now_ms() + FINALITY_TIMEOUT_MS;
    let (mut slices, mut permits, mut total_bytes) = (Vec::new(), Vec::new(), 0);
    for &(source, height) in sources.iter().take(MAX_REQUESTED_SLICES) {
        let timeout = Duration::from_millis(deadline_ms.saturating_sub(process.runtime.now_ms()));
        let slice = match shards.get(&source).map(|snapshots| &snapshots.chain.blocks) {
            Some(source) if source.wait_if_next(height, timeout).await => {
                source.read_compact_slice(height, destination).await
            }
            _ => None,
        };
        let byte_count = slice
            .as_ref()
            .map_or(0, |slice| slice.expanded_length as usize);
        // The response ends at a slice of this size, so no larger one is held during a wait.
        match slice_bytes.try_acquire_many(byte_count.min(SLICE_RESPONSE_BYTES) as u32) {
            Ok(permit) => permits.push(permit),
            Err(_) => break,
        }
        total_bytes += byte_count;
        slices.push(slice);
        if total_bytes >= SLICE_RESPONSE_BYTES {
            break;
        }
    }
    slices
}
