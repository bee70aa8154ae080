//! Decodes one shard's streamed batches on the compute threads, one at a time.
//!
//! A decode reads addresses, which may be on disk, and must wait for the last tick's jobs like any
//! other work of a draft. So the shard's task does not run it.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use futures::future::BoxFuture;
use rubicon_engine::Application;
use rubicon_network::Channel;
use rubicon_shard::{BatchUse, ProposalId, window::Size};
use rubicon_types::{Hash, NodeId};

use crate::{
    batch::{Batch, Delivery, MAX_BATCH_BYTES},
    blocks::BlockStore,
    chain::SharedChain,
    context::{ShardMap, ShardMapWatch},
    indexed_batches::restore_indexed_batch,
    job_queue::{JobClass, Stage},
    protocol::BatchForm,
};

/// Further batches are dropped, and fetched if a block needs them.
const MAX_QUEUED_BATCHES: usize = 128;

/// The attachment of a proposal. The network authenticates only the proposal and the hints.
pub(crate) struct ReceivedBatch {
    pub origin: NodeId,
    /// The last hash of the proposal.
    pub hash: Hash,
    pub form: BatchForm,
    pub bytes: Bytes,
    pub delivery: Delivery,
}

/// A batch that has the hash that its proposal lists.
pub(crate) enum CheckedBatch<A: Application> {
    Decoded(Arc<Batch<A>>, Size),
    /// For [`BatchUse::Store`].
    Encoded(Hash, Bytes),
}

pub(crate) struct BatchDecoder<A: Application> {
    chain: Arc<SharedChain<A>>,
    /// The process's shards, which resolve an indexed batch.
    shards: ShardMapWatch<BlockStore<A>>,
    queue: VecDeque<ReceivedBatch>,
    /// The running job, with its batch's hash. It gives `None` for an invalid batch.
    job: Option<(Hash, BoxFuture<'static, Option<CheckedBatch<A>>>)>,
    /// The proposals whose fetches wait for the queue.
    deferred_fetches: Vec<ProposalId>,
}

impl<A: Application> BatchDecoder<A> {
    pub fn new(chain: Arc<SharedChain<A>>, shards: ShardMapWatch<BlockStore<A>>) -> Self {
        Self {
            chain,
            shards,
            queue: VecDeque::new(),
            job: None,
            deferred_fetches: Vec::new(),
        }
    }

    /// Queues `batch` if it is within the shard's quota.
    pub fn push_batch(&mut self, batch: ReceivedBatch) {
        if charge_bytes(&self.chain.blocks, batch.bytes.len())
            && self.queue.len() < MAX_QUEUED_BATCHES
        {
            self.queue.push_back(batch);
        }
    }

    /// Starts the oldest batch that still has a use, unless a job is running.
    pub fn start_job(&mut self, get_use: impl Fn(NodeId, Hash) -> Option<BatchUse>) {
        while self.job.is_none()
            && let Some(batch) = self.queue.pop_front()
        {
            // Invalid batches may have used up the quota since this one was queued.
            let Some(batch_use) =
                get_use(batch.origin, batch.hash).filter(|_| charge_bytes(&self.chain.blocks, 0))
            else {
                continue;
            };
            let (chain, shard, hash) = (self.chain.clone(), &self.chain.blocks, batch.hash);
            let class =
                JobClass::for_block(shard.get_priority(), batch.delivery.tick_ms, Stage::Decode);
            let shards = self.shards.borrow().clone();
            let job = move || (check_batch(&chain, &shards, batch, batch_use), 0);
            self.job = Some((hash, shard.process.capacity.compute(class, job)));
        }
    }

    /// Completes when the running job does, and never without one. It is safe to cancel.
    pub async fn wait_for_batch(&mut self) -> Option<CheckedBatch<A>> {
        let Some((_, job)) = &mut self.job else {
            return std::future::pending().await;
        };
        let batch = job.await;
        self.job = None;
        if batch.is_none() {
            // No candidate counts an invalid batch, which may have expanded to this size.
            charge_bytes(&self.chain.blocks, MAX_BATCH_BYTES);
        }
        batch
    }

    /// Defers the fetch of `hashes` for the proposal `id` if one of them is here. Returns whether it did.
    pub fn defer_fetch(&mut self, id: ProposalId, hashes: &[Hash]) -> bool {
        let running = self.job.iter().map(|(hash, _)| hash);
        let is_here = (running.chain(self.queue.iter().map(|batch| &batch.hash)))
            .any(|hash| hashes.contains(hash));
        self.deferred_fetches.extend(is_here.then_some(id));
        is_here
    }

    /// The deferred fetches, once no batch is left.
    pub fn take_deferred_fetches(&mut self) -> Vec<ProposalId> {
        match self.job {
            Some(_) => Vec::new(),
            None => std::mem::take(&mut self.deferred_fetches),
        }
    }
}

/// Returns whether `shard` is still within its quota.
fn charge_bytes(shard: &BlockStore<impl Application>, byte_count: usize) -> bool {
    let (now_ms, max_block_bytes) = (
        shard.process.runtime.monotonic_ms(),
        shard.get_max_external_bytes(),
    );
    (shard.batch_quota.lock()).charge_bytes(now_ms, byte_count, max_block_bytes)
}

/// Returns the stored form of `received`, if it has its hash.
fn restore_batch<A: Application>(
    shard: &BlockStore<A>,
    shards: &ShardMap<BlockStore<A>>,
    received: &ReceivedBatch,
) -> Option<Bytes> {
    let (process, has_hash) = (&shard.process, |bytes: &Bytes| {
        Hash::of(bytes) == received.hash
    });
    if received.form == BatchForm::Stored {
        return Some(received.bytes.clone()).filter(has_hash);
    }
    let restored = restore_indexed_batch(process, shards, &received.bytes);
    let Some(bytes) = restored.filter(has_hash) else {
        metrics::counter!("rubicon_index_failures_total").increment(1);
        (process.network).send(received.origin, Channel::IndexFailure, Bytes::new());
        return None;
    };
    charge_bytes(shard, bytes.len().saturating_sub(received.bytes.len()));
    Some(bytes)
}

fn check_batch<A: Application>(
    chain: &SharedChain<A>,
    shards: &ShardMap<BlockStore<A>>,
    received: ReceivedBatch,
    batch_use: BatchUse,
) -> Option<CheckedBatch<A>> {
    let (hash, bytes) = (
        received.hash,
        restore_batch(&chain.blocks, shards, &received)?,
    );
    if batch_use == BatchUse::Store {
        return Some(CheckedBatch::Encoded(hash, bytes));
    }
    let mut delivery = received.delivery;
    if received.form == BatchForm::Indexed {
        // The hints would keep the whole message in memory, beside the restored batch.
        delivery.hints = Bytes::copy_from_slice(&delivery.hints);
    }
    drop(received.bytes);
    let batch = (chain
        .blocks
        .codec
        .decode_hashed_batch(hash, bytes, delivery))
    .ok()?;
    let sizes = batch.externals.iter().map(chain.create_external_meter());
    let size = sizes.sum();
    Some(CheckedBatch::Decoded(batch, size))
}
