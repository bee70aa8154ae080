//! Reading one shard's blocks and outgoing slices from memory or the log.

use std::{sync::Arc, time::Duration};

use rubicon_engine::{AccountDirectory, Application};
use rubicon_master::CertifiedHeader;
use rubicon_runtime::Priority;
use rubicon_shard::Finality;
use rubicon_store::{Location, RecordKey};
use rubicon_types::{Hash, NodeId, ShardId};

use crate::{
    batch::{Batch, BatchCodec},
    block_cache::{BlockCache, FinalBlock},
    captures::Captures,
    context::ShardContext,
    engines::EngineSelector,
    prepared_block::PreparedBlock,
    process::Process,
    protocol::ProvenSlice,
    shard_log::ShardLog,
};

/// How long to look for an old master block or an old block's slices.
pub(crate) const HISTORY_TIMEOUT: Duration = Duration::from_secs(2);
/// What the simulation charges for decoding a block and deriving its diff. It is an estimate.
const DECODE_WORK_PER_EXTERNAL: u64 = 15;

pub(crate) fn create_finality(
    master_height: u64,
    certified: &CertifiedHeader,
    finalized_at_ms: u64,
) -> Finality {
    Finality {
        master_height,
        certified_at_ms: certified.certified_at_ms,
        finalized_at_ms,
        signer_count: certified.signers.iter().count() as u32,
    }
}

/// A final block cannot be returned.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// No replica has the block, or the slices that it read.
    #[error("no replica has the block or its inbound slices; it has been pruned")]
    Pruned,
    /// A quorum of the verifiers lacks the block, and another replica does not answer. Clients get it as unavailable.
    #[error("most replicas have pruned the block, and the others do not answer")]
    ProbablyPruned,
    /// The block's inbound slices did not arrive in time, or a replica that may have the data does not answer.
    #[error("the block or its inbound slices are unavailable")]
    Unavailable,
    /// Re-planning the block gave other groups than its header commits to.
    #[error("re-planning the block failed: {0}")]
    Inconsistent(String),
}

/// One shard's blocks.
pub(crate) struct BlockStore<A: Application> {
    context: ShardContext,
    pub engines: EngineSelector<A>,
    pub cache: BlockCache<A>,
    pub log: ShardLog,
    pub codec: BatchCodec,
    pub captures: tokio::sync::Mutex<Captures<A::Executor>>,
}

impl<A: Application> std::ops::Deref for BlockStore<A> {
    type Target = ShardContext;

    fn deref(&self) -> &ShardContext {
        &self.context
    }
}

/// The view would keep the address file of a shard that has left the process.
impl<A: Application> Drop for BlockStore<A> {
    fn drop(&mut self) {
        self.process.address_table.replace_view(self.id, None);
    }
}

impl<A: Application> BlockStore<A> {
    pub fn new(
        application: &A,
        process: Arc<Process>,
        id: ShardId,
        records: &[(RecordKey, Location)],
    ) -> Self {
        let directory = AccountDirectory::default();
        Self {
            engines: EngineSelector::new(application, process.clone(), id),
            cache: BlockCache::new(process.is_verifier()),
            log: ShardLog::new(process.store.clone(), id, records),
            codec: BatchCodec::new(process.chain_id, directory),
            captures: Default::default(),
            context: ShardContext::new(process, id),
        }
    }

    /// Like `wait_if_next`, but gives up once the block at `height` is final and this replica has not
    /// stored it. It may then have to fetch the block itself, possibly from the peer that is asking.
    pub async fn wait_for_stored_block(&self, height: u64, timeout: Duration) -> bool {
        let wait_until_lacking = async {
            let mut states = self.process.master.watch_state();
            let is_final = (states
                .wait_for(|state| state.shards[self.id.index()].header.height >= height))
            .await
            .is_ok();
            if !is_final || self.log.has_block_at(height) {
                std::future::pending().await
            }
        };
        tokio::select! {
            biased;
            is_final = self.wait_if_next(height, timeout) => is_final,
            () = wait_until_lacking => false,
        }
    }

    /// An upper bound on the size of a block's externals, under any known revision.
    pub fn get_max_external_bytes(&self) -> u64 {
        let master = self.process.master.get_state();
        (master.revisions).find_max_limit(&master.config, |limits| limits.max_external_bytes)
    }

    /// Returns the final block at `height` from memory, or decodes it from the log at `priority`.
    pub async fn read_local_block(
        self: &Arc<Self>,
        priority: Priority,
        height: u64,
    ) -> Option<Arc<FinalBlock<A>>> {
        let decode = async {
            let (hash, finality) = self.log.read_finality(height).await?;
            metrics::counter!("rubicon_old_blocks_decoded_total").increment(1);
            let prepared = self.read_stored_block(priority, height, hash).await?;
            Some(FinalBlock::new(&prepared, finality))
        };
        self.cache.get_or_decode_block(height, decode).await
    }

    /// Returns the block `hash` from the log, whether it is final or not.
    pub async fn read_stored_block(
        self: &Arc<Self>,
        priority: Priority,
        height: u64,
        hash: Hash,
    ) -> Option<PreparedBlock<A>> {
        let (body, batches) = self.log.read_block(height, hash).await?;
        let shard = self.clone();
        let decode_batches = move || shard.codec.decode_batches(batches);
        let batches = self
            .process
            .runtime
            .compute(priority, decode_batches)
            .await?;
        self.decode_block(priority, hash, body.record, batches, None)
            .await
    }

    /// Returns the slice for `destination` of this shard's final block at `height`.
    pub async fn read_outgoing_slice(
        self: &Arc<Self>,
        height: u64,
        destination: ShardId,
    ) -> Option<ProvenSlice> {
        if let Some(recent) = self.cache.get_recent_block(height) {
            return ProvenSlice::from_diff(&recent.block.diff, destination);
        }
        match self.read_stored_slice(height, destination).await {
            None => (self.derive_slice(Priority::Background, height, destination)).await,
            slice => slice,
        }
    }

    /// Returns a slice of a block that has left memory, if that needs no decoding.
    pub async fn read_stored_slice(
        &self,
        height: u64,
        destination: ShardId,
    ) -> Option<ProvenSlice> {
        if let Some(diff) = self.cache.get_recent_diff(height) {
            return ProvenSlice::from_diff(&diff, destination);
        }
        self.log.read_slice(height, destination).await
    }

    /// Returns a slice of the final block at `height`, which it may have to decode at `priority`.
    pub async fn derive_slice(
        self: &Arc<Self>,
        priority: Priority,
        height: u64,
        destination: ShardId,
    ) -> Option<ProvenSlice> {
        let local = self.read_local_block(priority, height).await?;
        ProvenSlice::from_diff(&local.block.diff, destination)
    }

    pub async fn decode_block(
        self: &Arc<Self>,
        priority: Priority,
        hash: Hash,
        record: Vec<u8>,
        batches: Vec<Arc<Batch<A>>>,
        peer: Option<NodeId>,
    ) -> Option<PreparedBlock<A>> {
        let shard = self.clone();
        let external_count: usize = batches.iter().map(|batch| batch.externals.len()).sum();
        let work = external_count as u64 * DECODE_WORK_PER_EXTERNAL;
        let decode = move || {
            (
                PreparedBlock::decode(&shard.engines.record_engine, hash, record, batches),
                work,
            )
        };
        let result = (self.process.runtime.compute_work(priority, decode, drop)).await;
        result
            .inspect_err(
                |error| tracing::warn!(shard = self.id.0, ?peer, %error, "refused a block record"),
            )
            .ok()
    }
}
