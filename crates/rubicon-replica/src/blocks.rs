//! Reading final blocks and their batches from memory, the log or peers.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_engine::{AccountDirectory, Application, Block, Engine, EngineOf};
use rubicon_master::{CertifiedHeader, compute_quorum};
use rubicon_runtime::Priority;
use rubicon_shard::{BatchSummary, Finality, MAX_BLOCK_BATCHES};
use rubicon_store::{Location, RecordKey};
use rubicon_types::{Hash, NodeId, QueueDiff, Revisions, ShardId};

use crate::{
    archive::Archive,
    batch::{Batch, BatchCodec},
    context::ShardContext,
    peers::FetchError,
    prepared_block::PreparedBlock,
    process::Process,
    protocol::{BlockResponse, ProvenSlice, Request},
};

/// How long to look for an old master block or an old block's slices.
pub(crate) const HISTORY_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const BLOCK_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// A collator's blocks are also read by admission and export; a verifier's only for their slices.
const COLLATOR_RECENT_BLOCKS: usize = 8;
const VERIFIER_RECENT_BLOCKS: usize = 2;
/// The diffs of this many further blocks stay in memory, for destinations that are a little late.
const RECENT_DIFFS: usize = 3;
const DECODED_BLOCKS: usize = 2;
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
        signer_count: certified.certificate.signers().iter().count() as u32,
    }
}

/// A block that the master chain has made final.
pub struct FinalBlock<A: Application> {
    /// The block.
    pub block: Arc<Block<A::Executor>>,
    /// When and where it became final.
    pub finality: Finality,
}

impl<A: Application> FinalBlock<A> {
    pub(crate) fn new(prepared: &PreparedBlock<A>, finality: Finality) -> Arc<Self> {
        Arc::new(Self {
            block: prepared.block.clone(),
            finality,
        })
    }
}

/// A final block cannot be returned.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// Neither this replica nor a reachable peer has the block, or the slices that it read.
    #[error("no reachable replica has the block or its inbound slices; it has been pruned")]
    Pruned,
    /// The block's inbound slices did not arrive in time, or too few of its holders are reachable.
    #[error("the block or its inbound slices are unavailable")]
    Unavailable,
    /// Re-planning the block gave other groups than its header commits to.
    #[error("re-planning the block failed: {0}")]
    Inconsistent(String),
}

/// A batch whose hash has been checked.
pub(crate) enum CollectedBatch<A: Application> {
    Decoded(Arc<Batch<A>>),
    Encoded(Bytes),
}

/// What a peer sent as the final block `hash`.
struct FetchedBlock<A: Application> {
    peer: NodeId,
    hash: Hash,
    finality: Finality,
    record: Vec<u8>,
    batches: Vec<CollectedBatch<A>>,
}

/// One shard's blocks.
pub(crate) struct BlockStore<A: Application> {
    context: ShardContext,
    application: A,
    /// Decodes and applies commit records, which depends on no revision.
    pub record_engine: Arc<EngineOf<A>>,
    /// The last engine that was used, with the master height of its revision.
    cached_engine: Mutex<(Option<u64>, Arc<EngineOf<A>>)>,
    pub archive: Archive,
    pub codec: BatchCodec,
    recent: Mutex<VecDeque<Arc<FinalBlock<A>>>>,
    /// By height: the diffs of the last blocks that have left `recent`.
    recent_diffs: Mutex<BTreeMap<u64, QueueDiff>>,
    /// The last blocks read from the log. The lock makes the readers of one block's slices decode it once.
    decoded: tokio::sync::Mutex<VecDeque<Arc<FinalBlock<A>>>>,
}

impl<A: Application> std::ops::Deref for BlockStore<A> {
    type Target = ShardContext;

    fn deref(&self) -> &ShardContext {
        &self.context
    }
}

fn find_block<A: Application>(
    blocks: &VecDeque<Arc<FinalBlock<A>>>,
    height: u64,
) -> Option<Arc<FinalBlock<A>>> {
    blocks
        .iter()
        .rev()
        .find(|entry| entry.block.header.height == height)
        .cloned()
}

fn push_block<A: Application>(
    blocks: &mut VecDeque<Arc<FinalBlock<A>>>,
    block: Arc<FinalBlock<A>>,
    capacity: usize,
) -> Option<Arc<FinalBlock<A>>> {
    blocks.push_back(block);
    (blocks.len() > capacity)
        .then(|| blocks.pop_front())
        .flatten()
}

impl<A: Application> BlockStore<A> {
    pub fn new(
        application: &A,
        process: Arc<Process>,
        id: ShardId,
        records: &[(RecordKey, Location)],
    ) -> Self {
        let config = &process.epoch.config;
        let directory = match process.is_verifier() {
            true => AccountDirectory::default(),
            false => AccountDirectory::with_index(),
        };
        let engine = Arc::new(Engine::new(application.create_executor(config), id, config));
        Self {
            application: application.clone(),
            record_engine: engine.clone(),
            cached_engine: Mutex::new((None, engine)),
            archive: Archive::new(process.store.clone(), id, records),
            codec: BatchCodec::new(process.chain_id, directory),
            recent: Mutex::default(),
            recent_diffs: Mutex::default(),
            decoded: Default::default(),
            context: ShardContext::new(process, id),
        }
    }

    /// The engine that plans and executes a block whose parent has `parent_master_ref`. `None`
    /// while the local master chain is below that height, because a revision may be unknown.
    pub fn get_engine(&self, parent_master_ref: u64) -> Option<Arc<EngineOf<A>>> {
        let master = self.process.master.get_state();
        (parent_master_ref <= master.height)
            .then(|| self.select_engine(&master.revisions, parent_master_ref))
    }

    /// The engine of the latest known revision.
    pub fn get_latest_engine(&self) -> Arc<EngineOf<A>> {
        self.select_engine(&self.process.master.get_state().revisions, u64::MAX)
    }

    fn select_engine(&self, revisions: &Revisions, master_height: u64) -> Arc<EngineOf<A>> {
        let key = (revisions.find_revision(master_height)).map(|revision| revision.master_height);
        let mut cached = self.cached_engine.lock();
        if cached.0 != key {
            let config = revisions.revise_config(&self.process.epoch.config, master_height);
            let executor = self.application.create_executor(&config);
            *cached = (key, Arc::new(Engine::new(executor, self.id, &config)));
        }
        cached.1.clone()
    }

    /// An upper bound on the size of a block's externals, under any known revision.
    pub fn get_max_external_bytes(&self) -> u64 {
        let (master, config) = (self.process.master.get_state(), &self.process.epoch.config);
        (master.revisions).find_max_limit(&config.limits, |limits| limits.max_external_bytes)
    }

    pub fn cache_recent_block(&self, block: Arc<FinalBlock<A>>) {
        let capacity = match self.process.is_verifier() {
            false => COLLATOR_RECENT_BLOCKS,
            true => VERIFIER_RECENT_BLOCKS,
        };
        // Freed after the lock is released.
        let evicted = push_block(&mut self.recent.lock(), block, capacity);
        if let Some(evicted) = evicted.filter(|_| self.process.is_verifier()) {
            let mut diffs = self.recent_diffs.lock();
            diffs.insert(evicted.block.header.height, evicted.block.diff.clone());
            if diffs.len() > RECENT_DIFFS {
                diffs.pop_first();
            }
        }
        // A decoded block holds its whole diff, which must not stay after its readers have finished.
        let _expired = (self.decoded.try_lock().ok()).and_then(|mut decoded| decoded.pop_front());
    }

    pub fn get_recent_block(&self, height: u64) -> Option<Arc<FinalBlock<A>>> {
        find_block(&self.recent.lock(), height)
    }

    /// Returns the final block at `height` from memory, or decodes it from the log at `priority`.
    async fn read_local_block(
        self: &Arc<Self>,
        priority: Priority,
        height: u64,
    ) -> Option<Arc<FinalBlock<A>>> {
        if let Some(block) = self.get_recent_block(height) {
            return Some(block);
        }
        let mut decoded = self.decoded.lock().await;
        if let Some(block) = find_block(&decoded, height) {
            return Some(block);
        }
        let (hash, finality) = self.archive.read_finality(height).await?;
        metrics::counter!("rubicon_old_blocks_decoded_total").increment(1);
        let block = FinalBlock::new(
            &self.read_stored_block(priority, height, hash).await?,
            finality,
        );
        push_block(&mut decoded, block.clone(), DECODED_BLOCKS);
        Some(block)
    }

    /// Returns the block `hash` from the log, whether it is final or not.
    pub async fn read_stored_block(
        self: &Arc<Self>,
        priority: Priority,
        height: u64,
        hash: Hash,
    ) -> Option<PreparedBlock<A>> {
        let (body, batches) = self.archive.read_block(height, hash).await?;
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

    async fn fetch_block_from(
        &self,
        peer: NodeId,
        height: u64,
        known: Option<(Hash, Finality)>,
        known_batches: &[Arc<Batch<A>>],
    ) -> Result<FetchedBlock<A>, FetchError> {
        let response: BlockResponse = self
            .process
            .peers
            .try_request_from(
                peer,
                &Request::Block {
                    shard: self.id,
                    height,
                },
            )
            .await?;
        let (hash, finality) = match known {
            Some(known) => known,
            None => {
                // A block that has outlived its master block can no longer be verified.
                let retained_height = self.process.master.get_state().retain_from_master_height();
                let error = match response.master_height < retained_height {
                    true => FetchError::Absent,
                    false => FetchError::Failed,
                };
                let certified = self
                    .find_final_header(response.master_height, height)
                    .await
                    .ok_or(error)?;
                (
                    certified.header.hash(),
                    create_finality(response.master_height, &certified, 0),
                )
            }
        };
        let batch_hashes = &response.body.batch_hashes;
        Ok(FetchedBlock {
            batches: self
                .collect_batches(batch_hashes, known_batches, peer)
                .await?,
            record: response.body.record,
            peer,
            hash,
            finality,
        })
    }

    /// Fetches the final block at `height` from one of the first `peer_count` providers, and checks it
    /// against the master chain. `known` spares the look-up of the master block.
    pub async fn fetch_block(
        self: &Arc<Self>,
        priority: Priority,
        peer_count: usize,
        height: u64,
        known: Option<(Hash, Finality)>,
        known_batches: &[Arc<Batch<A>>],
    ) -> Result<(PreparedBlock<A>, Finality), ReadError> {
        let (peers, holders) = (&self.process.peers, self.get_holders());
        let lacking_count = AtomicUsize::new(0);
        let fetch = async |peer| {
            let fetched = self
                .fetch_block_from(peer, height, known, known_batches)
                .await;
            if holders.verifiers.contains_key(&peer) && matches!(fetched, Err(FetchError::Absent)) {
                lacking_count.fetch_add(1, Ordering::Relaxed);
            }
            fetched.ok()
        };
        let decode = |block: FetchedBlock<A>| async move {
            let batches = self.decode_batches(priority, block.batches).await?;
            let prepared = self.decode_block(
                priority,
                block.hash,
                block.record,
                batches,
                Some(block.peer),
            );
            Some((prepared.await?, block.finality))
        };
        let mut providers = peers.rank_providers(&holders.block_providers);
        providers.truncate(peer_count);
        let block = peers
            .fetch_and_decode(providers, BLOCK_HEDGE_DELAY, &fetch, decode)
            .await;
        // An indexer makes a permanent gap of a pruned block, so an outage must not look like one.
        block.ok_or(
            match lacking_count.into_inner() >= compute_quorum(holders.verifiers.len()) {
                true => ReadError::Pruned,
                false => ReadError::Unavailable,
            },
        )
    }

    /// This shard's header at `height`, if master block `master_height` lists it.
    pub async fn find_final_header(
        &self,
        master_height: u64,
        height: u64,
    ) -> Option<CertifiedHeader> {
        let master_block = self
            .process
            .master
            .fetch_block(master_height, HISTORY_TIMEOUT)
            .await?;
        let is_match = |certified: &&CertifiedHeader| {
            certified.header.shard == self.id && certified.header.height == height
        };
        master_block.block.headers.iter().find(is_match).cloned()
    }

    /// Returns the final block at `height`, which must not be above the shard's final height.
    pub async fn read_final_block(
        self: &Arc<Self>,
        height: u64,
    ) -> Result<Arc<FinalBlock<A>>, ReadError> {
        if let Some(block) = self.read_local_block(Priority::Service, height).await {
            return Ok(block);
        }
        let fetch = self.fetch_block(Priority::Service, usize::MAX, height, None, &[]);
        let (prepared, finality) = fetch.await?;
        Ok(FinalBlock::new(&prepared, finality))
    }

    /// Returns the slice for `destination` of this shard's final block at `height`.
    pub async fn read_outgoing_slice(
        self: &Arc<Self>,
        height: u64,
        destination: ShardId,
    ) -> Option<ProvenSlice> {
        if let Some(recent) = self.get_recent_block(height) {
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
        if let Some(diff) = self.recent_diffs.lock().get(&height) {
            return ProvenSlice::from_diff(diff, destination);
        }
        self.archive.read_slice(height, destination).await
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

    /// Returns the batches `hashes` in order, from `known`, the log or `peer`. Fails if one is
    /// unavailable, or if they exceed the number or size of one block's batches.
    pub async fn collect_batches(
        &self,
        hashes: &[Hash],
        known: &[Arc<Batch<A>>],
        peer: NodeId,
    ) -> Result<Vec<CollectedBatch<A>>, FetchError> {
        if hashes.len() > MAX_BLOCK_BATCHES {
            return Err(FetchError::Failed);
        }
        let find_batch = |hash: &Hash| known.iter().find(|batch| batch.hash == *hash).cloned();
        let mut missing = hashes.to_vec();
        missing.retain(|hash| find_batch(hash).is_none());
        let mut encodings = (self.collect_encoded_batches(&missing, peer).await?).into_iter();
        let select_batch = |hash| match find_batch(hash) {
            Some(batch) => CollectedBatch::Decoded(batch),
            None => CollectedBatch::Encoded(encodings.next().expect("one per missing hash")),
        };
        Ok(hashes.iter().map(select_batch).collect())
    }

    /// Returns `None` if one of `batches` is invalid, or if they exceed the size of one block's.
    pub async fn decode_batches(
        self: &Arc<Self>,
        priority: Priority,
        batches: Vec<CollectedBatch<A>>,
    ) -> Option<Vec<Arc<Batch<A>>>> {
        let is_decoded = (batches.iter()).all(|batch| matches!(batch, CollectedBatch::Decoded(_)));
        let (shard, mut remaining_bytes) = (self.clone(), self.get_max_external_bytes());
        let decode_batch = move |batch| {
            let batch: Arc<Batch<A>> = match batch {
                CollectedBatch::Decoded(batch) => batch,
                CollectedBatch::Encoded(bytes) => shard.codec.decode_batch(bytes).ok()?,
            };
            remaining_bytes = remaining_bytes.checked_sub(batch.byte_count())?;
            Some(batch)
        };
        let decode = move || batches.into_iter().map(decode_batch).collect();
        match is_decoded {
            true => decode(),
            false => self.process.runtime.compute(priority, decode).await,
        }
    }

    /// Like [`Self::collect_batches`], for the batches as they are stored.
    pub async fn collect_encoded_batches(
        &self,
        hashes: &[Hash],
        peer: NodeId,
    ) -> Result<Vec<Bytes>, FetchError> {
        let mut remaining_bytes = self.get_max_external_bytes();
        let mut charge_batch = |bytes: Bytes| {
            remaining_bytes =
                (remaining_bytes.checked_sub(bytes.len() as u64)).ok_or(FetchError::Failed)?;
            Ok(bytes)
        };
        let (mut batches, mut missing) = (Vec::new(), Vec::new());
        for hash in hashes {
            let stored = self.archive.read_encoded_batch(hash).await;
            missing.extend(stored.is_none().then_some(*hash));
            batches.push(stored.map(&mut charge_batch).transpose()?);
        }
        let mut fetched: Vec<Vec<u8>> = Vec::new();
        if !missing.is_empty() {
            metrics::counter!("rubicon_batches_fetched_total").increment(missing.len() as u64);
            let request = Request::Batches {
                shard: self.id,
                hashes: missing,
            };
            fetched = self.process.peers.try_request_from(peer, &request).await?;
        }
        let mut fetched = fetched.into_iter();
        let fill_gap = |(stored, hash): (Option<Bytes>, &Hash)| match stored {
            Some(bytes) => Ok(bytes),
            None => {
                let bytes = fetched.next().filter(|bytes| Hash::of(bytes) == *hash);
                charge_batch(bytes.ok_or(FetchError::Failed)?.into())
            }
        };
        batches.into_iter().zip(hashes).map(fill_gap).collect()
    }

    async fn decode_block(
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
                PreparedBlock::decode(&shard.record_engine, hash, record, batches),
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
