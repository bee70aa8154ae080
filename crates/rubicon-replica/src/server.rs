//! Answers peers' requests for batches, final blocks, master blocks, slices and snapshots.
//!
//! What a current replica needs for its next block is answered at once, within the peer's live
//! allowance. The rest takes a slot of the [service queue](crate::service).

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use borsh::BorshSerialize;
use bytes::Bytes;
use rubicon_engine::Application;
use rubicon_network::{Channel, Responder};
use rubicon_runtime::Priority;
use rubicon_shard::MAX_CATCH_UP_BLOCKS;
use rubicon_types::{Hash, NodeId, ShardId, decode, encode};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{
    address_repair::read_address_chunk,
    blocks::BlockStore,
    context::{ShardMap, ShardMapWatch},
    master_blocks::collect_master_blocks,
    process::Process,
    protocol::{
        BatchPrefix, BlockResponse, BlockWithBatches, CompactSlice, MAX_BLOCK_BATCHES,
        MAX_RECORDS_RESPONSE_BYTES, MAX_REQUESTED_SLICES, Request, Response, SnapshotRequest,
    },
    service::{Busy, RETRY_AFTER_MS, ServiceSlot, discount_state_bytes},
    snapshot::Snapshots,
    snapshot_server::{self, SnapshotResponse},
};

/// A requester can learn of finality before this process does. Its request waits this long.
pub(crate) const FINALITY_TIMEOUT_MS: u64 = 400;
const MAX_REQUESTS_PER_PEER: usize = 256;
/// Each read of batches or of a record holds up to a block in memory. A peer's further ones wait.
const MAX_BLOCK_READS_PER_PEER: usize = 8;
/// What looking up one block, batch or slice is charged, besides its bytes.
const LOOKUP_COST_BYTES: usize = 4 << 10;
/// A slice response is closed once it is this large. The requester asks again for the rest.
const SLICE_RESPONSE_BYTES: usize = 8 << 20;
/// A response takes no further block once it is this large.
const BLOCKS_RESPONSE_BYTES: u64 = 8 << 20;
/// It leaves out the batches that would take it above this size, which is below the lane's message limit.
const MAX_BLOCKS_RESPONSE_BYTES: u64 = 48 << 20;
/// The slices that one peer's incomplete responses may hold. A response that would exceed it is closed.
const MAX_SLICE_BYTES_PER_PEER: usize = 32 << 20;
/// Standbys and verifiers that are current fetch the records of this many newest blocks.
const LIVE_BLOCK_COUNT: u64 = 2;

/// What one peer may hold.
struct PeerPermits {
    requests: Arc<Semaphore>,
    block_reads: Semaphore,
    slice_bytes: Semaphore,
}

pub(crate) fn start(process: &Arc<Process>, shards: ShardMapWatch<Snapshots<impl Application>>) {
    let (mut requests, process) = (process.network.serve(Channel::ShardData), process.clone());
    let create_permits = || {
        Arc::new(PeerPermits {
            requests: Arc::new(Semaphore::new(MAX_REQUESTS_PER_PEER)),
            block_reads: Semaphore::new(MAX_BLOCK_READS_PER_PEER),
            slice_bytes: Semaphore::new(MAX_SLICE_BYTES_PER_PEER),
        })
    };
    let mut permits = BTreeMap::new();
    process.runtime.clone().spawn("server", async move {
        while let Some((peer, bytes, responder)) = requests.recv().await {
            let permits = permits.entry(peer).or_insert_with(create_permits).clone();
            let (Ok(request), Ok(permit)) =
                (decode(&bytes), permits.requests.clone().try_acquire_owned())
            else {
                // Dropping the responder refuses the request, which differs from lacking the data.
                continue;
            };
            let (task_process, shards) = (process.clone(), shards.borrow().clone());
            process.runtime.spawn("request", async move {
                let handler = RequestHandler {
                    process: &task_process,
                    shards: &shards,
                    peer,
                    permits: &permits,
                    slot: None,
                    unsent_cost_bytes: 0,
                };
                handler.answer_request(request, responder).await;
                drop(permit);
            });
        }
    });
}

/// Why a request gets no data.
enum Failure {
    Absent,
    Busy,
    /// The block is not final here yet.
    Pending,
}

impl From<Busy> for Failure {
    fn from(_: Busy) -> Self {
        Self::Busy
    }
}

fn encode_response(result: Result<impl BorshSerialize, Failure>) -> Option<Vec<u8>> {
    Some(encode(&match result {
        Ok(value) => Response::Found(value),
        Err(Failure::Absent) => Response::Absent,
        Err(Failure::Busy) => Response::Busy {
            retry_after_ms: RETRY_AFTER_MS,
        },
        Err(Failure::Pending) => return None,
    }))
}

struct RequestHandler<'a, A: Application> {
    process: &'a Process,
    shards: &'a ShardMap<Snapshots<A>>,
    peer: NodeId,
    permits: &'a PeerPermits,
    slot: Option<ServiceSlot<'a>>,
    /// What the work since `slot` was taken costs besides the response.
    unsent_cost_bytes: usize,
}

impl<'a, A: Application> RequestHandler<'a, A> {
    async fn answer_request(mut self, request: Request, responder: Responder) {
        let is_state = matches!(request, Request::Snapshot { .. });
        let response = match request {
            Request::Batches { shard, hashes } => {
                encode_response(self.read_batches(shard, &hashes).await)
            }
            Request::Block { shard, height } => {
                encode_response(self.read_block(shard, height).await)
            }
            Request::Blocks {
                shard,
                first_height,
                last_height,
                max_bytes,
                known_batches,
            } => {
                let (heights, known) = (
                    first_height..=last_height,
                    BTreeSet::from_iter(known_batches),
                );
                encode_response(self.read_blocks(shard, heights, max_bytes, &known).await)
            }
            Request::Slices {
                destination,
                sources,
            } => encode_response(self.read_slices(destination, &sources).await),
            Request::Snapshot { shard, request } => {
                encode_response(self.read_snapshot(shard, request).await)
            }
            Request::Addresses { shard, number } => {
                let read_chunk = async {
                    let snapshots = self.shards.get(&shard).ok_or(Failure::Absent)?;
                    self.acquire_slot().await?;
                    (read_address_chunk(&snapshots.chain, number).await).ok_or(Failure::Absent)
                };
                encode_response(read_chunk.await)
            }
            Request::Records {
                shard,
                first_height,
                last_height,
                max_bytes,
                max_record_bytes,
            } => encode_response(
                self.read_records(
                    shard,
                    first_height..=last_height,
                    max_bytes,
                    max_record_bytes,
                )
                .await,
            ),
            Request::MasterBlocks { heights } => {
                let master = &self.process.master;
                let read_blocks = async {
                    self.acquire_slot().await?;
                    let blocks =
                        collect_master_blocks(&heights, |height| master.read_block(height));
                    blocks.await.ok_or(Failure::Absent)
                };
                encode_response(read_blocks.await)
            }
            Request::ArchivedSlice { .. }
            | Request::ArchivedBlock { .. }
            | Request::ReducedMasterBlock { .. } => None,
        };
        let Some(response) = response else { return };
        let mut byte_count = response.len() + self.unsent_cost_bytes;
        if is_state {
            let thread_count = self.process.runtime.thread_count();
            byte_count = discount_state_bytes(byte_count, self.count_last_messages(), thread_count);
        }
        responder.respond(response.into());
        if let Some(slot) = self.slot {
            slot.charge_response(byte_count).await;
        }
    }

    /// The messages in the last final blocks of this process's shards.
    fn count_last_messages(&self) -> u64 {
        let state = self.process.master.get_state();
        (self
            .shards
            .keys()
            .map(|shard| &state.shards[shard.index()].header))
        .map(|header| u64::from(header.external_count) + u64::from(header.internal_count))
        .sum()
    }

    /// Makes the rest of this request service work.
    async fn acquire_slot(&mut self) -> Result<(), Busy> {
        if self.slot.is_none() {
            self.slot = Some(self.process.service.acquire_slot(self.peer).await?);
        }
        Ok(())
    }

    /// A slot already bounds its request, and must not wait for a permit whose holder waits for a slot.
    async fn acquire_read_permit(&self) -> Option<SemaphorePermit<'a>> {
        match self.slot {
            Some(_) => None,
            None => self.permits.block_reads.acquire().await.ok(),
        }
    }

    /// Charges one lookup, to a slot if the peer has used up its live allowance.
    async fn admit_lookup(&mut self) -> Result<(), Busy> {
        if !self.process.service.has_live_allowance(self.peer) {
            self.acquire_slot().await?;
        }
        self.unsent_cost_bytes += LOOKUP_COST_BYTES * usize::from(self.slot.is_some());
        self.charge_live_bytes(LOOKUP_COST_BYTES);
        Ok(())
    }

    /// A request with a slot pays for its whole response instead.
    fn charge_live_bytes(&self, byte_count: usize) {
        if self.slot.is_none() {
            (self.process.service).charge_live_bytes(self.peer, byte_count);
        }
    }

    fn get_shard(&self, shard: ShardId) -> Result<&'a Arc<BlockStore<A>>, Failure> {
        Ok(&self.shards.get(&shard).ok_or(Failure::Absent)?.chain.blocks)
    }

    async fn read_snapshot(
        &mut self,
        shard: ShardId,
        request: SnapshotRequest,
    ) -> Result<SnapshotResponse, Failure> {
        let chain = &self.shards.get(&shard).ok_or(Failure::Absent)?.chain;
        if !matches!(request, SnapshotRequest::Release) {
            self.acquire_slot().await?;
        }
        let response = snapshot_server::answer_request(chain, self.peer, request);
        let response = response.await.ok_or(Failure::Absent)?;
        self.unsent_cost_bytes += LOOKUP_COST_BYTES + response.count_unsent_bytes();
        Ok(response)
    }

    async fn read_records(
        &mut self,
        shard: ShardId,
        heights: RangeInclusive<u64>,
        max_bytes: u64,
        max_record_bytes: u64,
    ) -> Result<Vec<Bytes>, Failure> {
        let chain = &self.shards.get(&shard).ok_or(Failure::Absent)?.chain;
        let timeout = Duration::from_millis(FINALITY_TIMEOUT_MS);
        if !chain.blocks.wait_if_next(*heights.end(), timeout).await {
            return Err(Failure::Absent);
        }
        self.acquire_slot().await?;
        let max_bytes = max_bytes.min(MAX_RECORDS_RESPONSE_BYTES) as usize;
        let read = (chain.files).read_records_backward(
            &chain.blocks.log,
            heights,
            max_bytes,
            &mut self.unsent_cost_bytes,
        );
        let records = read.await.ok_or(Failure::Absent)?;
        if (records.iter()).any(|record| record.len() as u64 > max_record_bytes) {
            self.unsent_cost_bytes += records.iter().map(Bytes::len).sum::<usize>();
            return Err(Failure::Absent);
        }
        Ok(records)
    }

    async fn read_batches(
        &mut self,
        shard: ShardId,
        hashes: &[Hash],
    ) -> Result<Vec<Vec<u8>>, Failure> {
        let shard = self.get_shard(shard)?;
        if hashes.len() > MAX_BLOCK_BATCHES {
            return Err(Failure::Absent);
        }
        if shard.log.has_old_batch(hashes) {
            self.acquire_slot().await?;
        }
        let _permit = self.acquire_read_permit().await;
        // They are not decoded: the requester checks them, and a catch-up asks for millions of payments.
        let (mut batches, mut remaining_bytes) = (Vec::new(), shard.get_max_external_bytes());
        for hash in hashes {
            self.admit_lookup().await?;
            let bytes = (shard.log.read_encoded_batch(hash).await).ok_or(Failure::Absent)?;
            self.charge_live_bytes(bytes.len());
            remaining_bytes =
                (remaining_bytes.checked_sub(bytes.len() as u64)).ok_or(Failure::Absent)?;
            batches.push(bytes.into());
        }
        Ok(batches)
    }

    async fn read_block(&mut self, shard: ShardId, height: u64) -> Result<BlockResponse, Failure> {
        let shard = self.get_shard(shard)?;
        let timeout = Duration::from_millis(FINALITY_TIMEOUT_MS);
        if !shard.wait_for_stored_block(height, timeout).await {
            return Err(Failure::Pending);
        }
        shard.log.get_final_hash(height).ok_or(Failure::Absent)?;
        if height + LIVE_BLOCK_COUNT <= shard.final_height() {
            self.acquire_slot().await?;
        }
        let _permit = self.acquire_read_permit().await;
        self.admit_lookup().await?;
        let (hash, finality) = (shard.log.read_finality(height).await).ok_or(Failure::Absent)?;
        let body = (shard.log.read_body(height, hash).await).ok_or(Failure::Absent)?;
        self.charge_live_bytes(body.record.len());
        Ok(BlockResponse {
            master_height: finality.master_height,
            body,
        })
    }

    /// Reads a prefix of `heights`, with the batches that are not `known`.
    async fn read_blocks(
        &mut self,
        shard: ShardId,
        heights: RangeInclusive<u64>,
        max_bytes: u64,
        known: &BTreeSet<BatchPrefix>,
    ) -> Result<Vec<BlockWithBatches>, Failure> {
        let (store, timeout) = (
            self.get_shard(shard)?,
            Duration::from_millis(FINALITY_TIMEOUT_MS),
        );
        if !store.wait_for_stored_block(*heights.start(), timeout).await {
            return Err(Failure::Absent);
        }
        // The loop ends at any failure, so a requester learns only here that this process is busy.
        if heights.start() + LIVE_BLOCK_COUNT <= store.final_height()
            || !self.process.service.has_live_allowance(self.peer)
        {
            self.acquire_slot().await?;
        }
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        for height in heights.take(MAX_CATCH_UP_BLOCKS as usize) {
            if height > store.final_height() || byte_count > max_bytes.min(BLOCKS_RESPONSE_BYTES) {
                break;
            }
            let Ok(block) = self.read_block(shard, height).await else {
                break;
            };
            let mut hashes = block.body.batch_hashes.clone();
            hashes.retain(|hash| !known.contains(&hash.into()));
            let Ok(mut batches) = self.read_batches(shard, &hashes).await else {
                break;
            };
            byte_count += block.body.record.len() as u64;
            batches.retain(|bytes| {
                byte_count += bytes.len() as u64;
                byte_count <= MAX_BLOCKS_RESPONSE_BYTES
            });
            blocks.push(BlockWithBatches { block, batches });
        }
        (!blocks.is_empty())
            .then_some(blocks)
            .ok_or(Failure::Absent)
    }

    /// Reads a prefix of `sources`. Each byte that it holds takes a permit of `slice_bytes`.
    async fn read_slices(
        &mut self,
        destination: ShardId,
        sources: &[(ShardId, u64)],
    ) -> Result<Vec<Option<CompactSlice>>, Failure> {
        let (runtime, slice_bytes) = (&self.process.runtime, &self.permits.slice_bytes);
        let deadline_ms = runtime.monotonic_ms() + FINALITY_TIMEOUT_MS;
        let (mut slices, mut permits, mut total_bytes) = (Vec::new(), Vec::new(), 0);
        for &(source, height) in sources.iter().take(MAX_REQUESTED_SLICES) {
            let timeout = Duration::from_millis(deadline_ms.saturating_sub(runtime.monotonic_ms()));
            let source = match self.get_shard(source) {
                Ok(source) if source.wait_if_next(height, timeout).await => Some(source),
                _ => None,
            };
            let slice = match self.read_slice(source, height, destination).await {
                Err(Busy) if !slices.is_empty() => break,
                result => result?,
            };
            let byte_count = slice
                .as_ref()
                .map_or(0, |slice| slice.expanded_length as usize);
            // The response ends at a slice of this size, so no larger one is held during a wait.
            match slice_bytes.try_acquire_many(byte_count.min(SLICE_RESPONSE_BYTES) as u32) {
                Ok(permit) => permits.push(permit),
                Err(_) => break,
            }
            self.charge_live_bytes(byte_count);
            total_bytes += byte_count;
            slices.push(slice);
            if total_bytes >= SLICE_RESPONSE_BYTES {
                break;
            }
        }
        Ok(slices)
    }

    async fn read_slice(
        &mut self,
        source: Option<&Arc<BlockStore<A>>>,
        height: u64,
        destination: ShardId,
    ) -> Result<Option<CompactSlice>, Busy> {
        self.admit_lookup().await?;
        let Some(source) = source else {
            return Ok(None);
        };
        if let Some(recent) = source.cache.get_recent_block(height) {
            return Ok(CompactSlice::from_block::<A>(&recent.block, destination));
        }
        let mut slice = source.read_stored_slice(height, destination).await;
        // A peer without the source's accounts cannot derive the slice from the block.
        if slice.is_none() && source.log.has_block_at(height) {
            self.acquire_slot().await?;
            slice = (source.derive_slice(Priority::Service, height, destination)).await;
        }
        Ok(slice.map(CompactSlice::from))
    }
}
