//! Runs in an archiver, and answers replicas that find a block or a slice on no other replica.

use std::time::Duration;

use rubicon_archive::{ArchiveReader, Result};
use rubicon_engine::Application;
use rubicon_network::{Channel, Network, Requests};
use rubicon_runtime::Runtime;
use rubicon_types::{decode, encode};

use crate::{
    master_blocks::collect_master_blocks,
    protocol::{ArchivedBlock, CompactSlice, Request, Response},
};

/// The cached objects are dropped after this long without a request.
const CACHE_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Exceeds a requester's timeout, so that a slow download ends in the cache and serves its retry.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// Starts to answer the replicas' requests from `reader`, one at a time.
pub fn start_archive_provider(
    runtime: &Runtime,
    network: &Network,
    reader: ArchiveReader<impl Application>,
) {
    let task = serve_requests(runtime.clone(), network.serve(Channel::ShardData), reader);
    runtime.spawn("archive_provider", task);
}

async fn serve_requests(
    runtime: Runtime,
    mut requests: Requests,
    mut reader: ArchiveReader<impl Application>,
) {
    loop {
        let (bytes, responder) = match runtime.timeout(CACHE_IDLE_TIMEOUT, requests.recv()).await {
            Some(Some((_, bytes, responder))) => (bytes, responder),
            Some(None) => return,
            None => {
                reader = reader.clone_without_cache();
                continue;
            }
        };
        let started_at_us = runtime.monotonic_us();
        // Dropping the responder refuses the request.
        if let Ok(request) = decode(&bytes)
            && let Some(Some(response)) =
                (runtime.timeout(READ_TIMEOUT, answer_request(&reader, request))).await
        {
            responder.respond(response.into());
        }
        // This limits all requests together to half of one thread.
        let elapsed_us = runtime.monotonic_us() - started_at_us;
        runtime.sleep(Duration::from_micros(elapsed_us)).await;
    }
}

async fn answer_request<A: Application>(
    reader: &ArchiveReader<A>,
    request: Request,
) -> Option<Vec<u8>> {
    // A recovery may have started an epoch since the last request.
    log_failure(reader.read_epoch_starts().await);
    let read_master_block = async |height| log_failure(reader.read_master_block(height).await)?;
    match request {
        Request::MasterBlocks { heights } => {
            let read_block = |height| async move { read_master_block(height).await?.full.clone() };
            let blocks = collect_master_blocks(&heights, read_block).await?;
            Some(encode(&Response::Found(blocks)))
        }
        Request::ArchivedSlice {
            master_height,
            source_block,
            destination,
        } => {
            let master_block = read_master_block(master_height).await?;
            let header = (master_block.headers.iter())
                .find(|header| (header.shard, header.height) == source_block)?;
            let block = log_failure(reader.read_shard_block(header).await)??;
            let slice = CompactSlice::from_block::<A>(&block, destination)?;
            Some(encode(&Response::Found(slice)))
        }
        Request::ArchivedBlock { shard, height } => {
            let found = log_failure(reader.find_header(shard, height).await)?;
            let Some((master_block, index)) = found else {
                return Some(encode(&Response::<ArchivedBlock>::Absent));
            };
            let block = log_failure(reader.read_shard_block(&master_block.headers[index]).await)??;
            let externals: Vec<&[u8]> = block.externals.iter().map(AsRef::as_ref).collect();
            Some(encode(&Response::Found(ArchivedBlock {
                master_block,
                record: block.record.to_vec(),
                externals: externals.concat(),
            })))
        }
        Request::ReducedMasterBlock { height } => {
            let block = (read_master_block(height).await).filter(|block| block.full.is_none());
            Some(encode(&block.map_or(Response::Absent, Response::Found)))
        }
        _ => None,
    }
}

fn log_failure<T>(result: Result<T>) -> Option<T> {
    result
        .inspect_err(|error| tracing::warn!(%error, "cannot read the archive for a replica"))
        .ok()
}
