//! Serves the chunks of a shard's final state, to replicas, archivers and indexers alike.

use std::{sync::Arc, time::Duration};

use borsh::BorshSerialize;
use rubicon_engine::Application;
use rubicon_fetch::snapshot::{ChunkPiece, MAX_PIECE_BYTES, SnapshotOffer, SnapshotRequest};
use rubicon_runtime::Priority;
use rubicon_types::NodeId;

use crate::{
    blocks::BlockStore,
    captures::{Capture, CaptureUsage, IDLE_TIMEOUT_MS, select_evictions},
    chain::SharedChain,
    context::ShardMapWatch,
    process::Process,
};

const EVICTION_INTERVAL: Duration = Duration::from_secs(1);

/// The value that a [`SnapshotRequest`] names. Its encoding has no tag.
pub(crate) enum SnapshotResponse {
    Empty,
    Offer(SnapshotOffer),
    Piece(ChunkPiece),
}

impl SnapshotResponse {
    /// The bytes that were encoded but are not sent. The service rate counts them too.
    pub fn count_unsent_bytes(&self) -> usize {
        match self {
            Self::Piece(piece) => piece.total_bytes as usize - piece.bytes.len(),
            _ => 0,
        }
    }
}

impl BorshSerialize for SnapshotResponse {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        match self {
            Self::Empty => Ok(()),
            Self::Offer(offer) => offer.serialize(writer),
            Self::Piece(piece) => piece.serialize(writer),
        }
    }
}

/// Returns `None` if this replica has no state, or the capture for `peer` lacks the requested chunk.
pub(crate) async fn answer_request(
    chain: &SharedChain<impl Application>,
    peer: NodeId,
    request: SnapshotRequest,
) -> Option<SnapshotResponse> {
    let (shard, runtime) = (&chain.blocks, &chain.blocks.process.runtime);
    match request {
        SnapshotRequest::Capture => {
            (capture_state(chain, peer).await).map(|_| SnapshotResponse::Empty)
        }
        SnapshotRequest::Manifest => {
            let capture = capture_state(chain, peer).await?;
            Some(SnapshotResponse::Offer(SnapshotOffer {
                master_height: capture.master_height,
                manifest: capture.snapshot.manifest().encode(),
            }))
        }
        SnapshotRequest::Chunk {
            id,
            hash,
            offset,
            byte_count,
        } => {
            let mut captures = shard.captures.lock().await;
            let (capture, used_at_ms) = captures.get_mut(&peer)?;
            (capture.snapshot.manifest().get_chunk_hash(id)? == hash).then_some(())?;
            *used_at_ms = runtime.monotonic_ms();
            let capture = capture.clone();
            drop(captures);
            let read_piece = move || {
                let mut bytes = capture.snapshot.read_chunk(id).ok()?;
                let total_bytes = bytes.len() as u64;
                bytes.drain(..offset.min(total_bytes) as usize);
                bytes.truncate(byte_count.min(MAX_PIECE_BYTES) as usize);
                Some(SnapshotResponse::Piece(ChunkPiece { total_bytes, bytes }))
            };
            runtime.compute(Priority::Service, read_piece).await
        }
        SnapshotRequest::Release => {
            shard.captures.lock().await.remove(&peer);
            Some(SnapshotResponse::Empty)
        }
    }
}

/// Replaces the capture for `peer` by one of the final state.
async fn capture_state<A: Application>(
    shared: &SharedChain<A>,
    peer: NodeId,
) -> Option<Arc<Capture<A::Executor>>> {
    // The peer's first requests for chunks wait for this lock.
    let mut captures = shared.blocks.captures.lock().await;
    let guard = shared.lock.read().await;
    let chain = guard.as_ref()?;
    let mut existing = captures.values().map(|(capture, _)| capture);
    let current = existing.find(|capture| capture.snapshot.header() == chain.state.final_header());
    let capture = (current.cloned()).or_else(|| chain.capture_state().map(Arc::new))?;
    let now_ms = shared.blocks.process.runtime.monotonic_ms();
    captures.insert(peer, (capture.clone(), now_ms));
    Some(capture)
}

/// Frees the idle captures, and those above the memory limit.
pub(crate) async fn evict_captures(
    process: Arc<Process>,
    shard_watch: ShardMapWatch<BlockStore<impl Application>>,
) {
    loop {
        process.runtime.sleep(EVICTION_INTERVAL).await;
        let (shards, mut usages) = (shard_watch.borrow().clone(), Vec::new());
        for shard in shards.values() {
            let mut captures = shard.captures.lock().await;
            let now_ms = process.runtime.monotonic_ms();
            captures.retain(|_, (_, used_at_ms)| now_ms < *used_at_ms + IDLE_TIMEOUT_MS);
            usages.extend(
                captures
                    .iter()
                    .map(|(&peer, (capture, used_at_ms))| CaptureUsage {
                        shard: shard.id,
                        peer,
                        height: capture.snapshot.header().height,
                        retained_bytes: capture.snapshot.count_retained_bytes(),
                        used_at_ms: *used_at_ms,
                    }),
            );
        }
        for (shard, peer) in select_evictions(usages) {
            tracing::warn!(
                shard = shard.0,
                peer = peer.0,
                "freed a peer's snapshot to bound the memory"
            );
            shards[&shard].captures.lock().await.remove(&peer);
        }
    }
}
