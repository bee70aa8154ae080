//! Answers archivers and indexers. Blocks and snapshots take a slot of the service queue.

use std::{sync::Arc, time::Duration};

use borsh::BorshSerialize;
use bytes::Bytes;
use rubicon_archive::protocol::{Answer, HistoryRequest, MASTER_WAIT, MasterBlocks};
use rubicon_engine::Application;
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_types::{NodeId, Role, decode, encode};
use tokio::sync::Semaphore;

use super::retired::RetiredCache;
use crate::{
    blocks::BlockStore,
    context::{ShardMap, ShardMapWatch},
    process::Process,
    protocol::BlockBody,
    server::FINALITY_TIMEOUT_MS,
    service::ServiceSlot,
    snapshot::Snapshots,
    snapshot_server,
};

const MAX_REQUESTS_PER_PEER: usize = 1024;
/// Each read holds a response in memory. A peer's further ones wait.
const MAX_READS_PER_PEER: usize = 8;
const MAX_MASTER_BLOCKS: u64 = 64;
/// A response takes no further master block once it is this large.
const MASTER_RESPONSE_BYTES: usize = 2 << 20;

pub(super) fn start(process: &Arc<Process>, shards: ShardMapWatch<Snapshots<impl Application>>) {
    let (mut requests, process) = (process.network.serve(Channel::History), process.clone());
    let create_permits = |role| {
        let is_reader = matches!(role, Role::Archiver { .. } | Role::Indexer { .. });
        is_reader.then(|| {
            [MAX_REQUESTS_PER_PEER, MAX_READS_PER_PEER].map(|count| Arc::new(Semaphore::new(count)))
        })
    };
    let permits: Vec<_> = process
        .network
        .get_topology()
        .nodes
        .iter()
        .map(|node| create_permits(node.role))
        .collect();
    if permits.iter().all(Option::is_none) {
        return;
    }
    let retired = Arc::new(RetiredCache::default());
    process.runtime.clone().spawn("history_server", async move {
        while let Some((peer, bytes, responder)) = requests.recv().await {
            if let Some([request_permits, read_permits]) =
                permits.get(peer.index()).cloned().flatten()
                && let Ok(request) = decode(&bytes)
                && let Ok(request_permit) = request_permits.try_acquire_owned()
            {
                let (task_process, shards) = (process.clone(), shards.borrow().clone());
                let retired = retired.clone();
                process.runtime.spawn("history_request", async move {
                    let _permits = (request_permit, read_permits.acquire().await);
                    let mut slot = None;
                    let response =
                        answer_request(&task_process, &shards, &retired, peer, request, &mut slot)
                            .await;
                    let byte_count = response.len();
                    responder.respond(response);
                    if let Some(slot) = slot {
                        slot.charge_response(byte_count).await;
                    }
                });
            }
        }
    });
}

/// Puts the service slot that it takes into `slot`. If none is free, the answer is [`Answer::Pending`].
async fn answer_request<'a>(
    process: &'a Process,
    shards: &ShardMap<Snapshots<impl Application>>,
    retired: &RetiredCache,
    peer: NodeId,
    request: HistoryRequest,
    slot: &mut Option<ServiceSlot<'a>>,
) -> Bytes {
    let master = &process.master;
    match request {
        HistoryRequest::EpochStarts => encode_response(
            process,
            Some(Answer::Found(master.finality().list_epoch_starts())),
        ),
        HistoryRequest::MasterBlocks { height } => {
            encode_response(process, read_master_blocks(process, retired, height).await)
        }
        HistoryRequest::MasterState => {
            encode_response(process, master.prove_state().1.map(Answer::Found))
        }
        HistoryRequest::Block {
            shard,
            height,
            hash,
        }
        | HistoryRequest::BlockChunk {
            shard,
            height,
            hash,
            ..
        } => {
            let read = async {
                let blocks = &shards.get(&shard)?.chain.blocks;
                let timeout = Duration::from_millis(FINALITY_TIMEOUT_MS);
                let is_final = blocks.wait_if_next(height, timeout).await;
                *slot = Some(process.service.acquire_slot(peer).await.ok()?);
                let mut stored = blocks.log.read_block(height, hash).await;
                if stored.is_none() && is_final {
                    // The first request indexes the retired stores, which must not hold up a slot.
                    *slot = None;
                    let history = retired.load_history(process).await;
                    *slot = Some(process.service.acquire_slot(peer).await.ok()?);
                    stored = history.read_shard_block(shard, height, hash).await;
                }
                match expand_block(blocks, stored).await {
                    Some(bytes) => Some(request.create_block_answer(bytes.into())),
                    None => is_final.then(|| Answer::Absent {
                        next_height: height + 1,
                    }),
                }
            };
            encode_response(process, read.await)
        }
        HistoryRequest::Snapshot { shard, request } => {
            let read = async {
                let chain = &shards.get(&shard)?.chain;
                *slot = Some(process.service.acquire_slot(peer).await.ok()?);
                let response = snapshot_server::answer_request(chain, peer, request).await;
                Some(response.map_or(Answer::Absent { next_height: 0 }, Answer::Found))
            };
            encode_response(process, read.await)
        }
    }
}

/// Encodes `answer`, or [`Answer::Pending`] if there is none.
fn encode_response(process: &Process, answer: Option<Answer<impl BorshSerialize>>) -> Bytes {
    let epoch = process.master.finality().latest_epoch().number();
    encode(&(epoch, answer.unwrap_or(Answer::Pending))).into()
}

async fn read_master_blocks(
    process: &Process,
    retired: &RetiredCache,
    first_height: u64,
) -> Option<Answer<MasterBlocks>> {
    let master = &process.master;
    let wait = async {
        master
            .watch_state()
            .wait_for(|state| state.height >= first_height)
            .await
            .ok()
            .map(drop)
    };
    process.runtime.timeout(MASTER_WAIT, wait).await??;
    let (mut blocks, mut byte_count) = (Vec::new(), 0);
    let history = match master.read_block(first_height).await {
        Some(_) => Arc::default(),
        None => retired.load_history(process).await,
    };
    let mut heights = first_height..first_height + MAX_MASTER_BLOCKS;
    while byte_count < MASTER_RESPONSE_BYTES
        && let Some(height) = heights.next()
        && let Some(block) = match master.read_block(height).await {
            None => history.read_master_block(height).await,
            block => block,
        }
    {
        byte_count += borsh::object_length(&block).ok()?;
        blocks.push(block);
    }
    Some(match blocks.is_empty() {
        true => Answer::Absent {
            next_height: (master.find_stored_height(first_height + 1).into_iter())
                .chain(history.find_master_height(first_height + 1))
                .min()
                .unwrap_or(first_height + 1),
        },
        false => Answer::Found(blocks),
    })
}

/// Expands the batches of a `stored` block, because the requester has no accounts. The requester verifies it.
async fn expand_block<A: Application>(
    shard: &Arc<BlockStore<A>>,
    stored: Option<(BlockBody, Vec<Bytes>)>,
) -> Option<Vec<u8>> {
    let (body, batches) = stored?;
    let (runtime, shard) = (&shard.process.runtime, shard.clone());
    let expand = move || {
        let mut parts = vec![Bytes::from(encode(&body.record))];
        for batch in &batches {
            parts.push(shard.codec.expand_batch::<A>(batch).ok()?);
        }
        Some(parts.concat())
    };
    runtime.compute(Priority::Service, expand).await
}
