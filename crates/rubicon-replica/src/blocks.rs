//! Reading final blocks from memory, the log or peers, and re-planning them.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rubicon_engine::{
    Block, BlockError, InboundQueue, InboundSlice, MissingInput, PlanError, Segment,
};
use rubicon_ledger::{Payments, PaymentsEngine};
use rubicon_master::{CertifiedHeader, compute_quorum};
use rubicon_runtime::Priority;
use rubicon_types::{Hash, Header, NodeId, ProcessingPosition};

use crate::{
    Duty,
    batch::Batch,
    chain::PreparedBlock,
    protocol::{BlockResponse, Request},
    segments::{Selection, list_uncounted, merge_segment},
    shard::Shard,
    slices,
};

/// How long to look for an old master block or an old block's slices.
pub(crate) const HISTORY_TIMEOUT: Duration = Duration::from_secs(2);
/// How long an old segment may take before asking whether it still exists. Longer than a tick.
const PRUNING_CHECK_DELAY: Duration = Duration::from_millis(800);
pub(crate) const BLOCK_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// A collator's blocks are also read by admission and export; a verifier's only for their slices.
const COLLATOR_RECENT_BLOCKS: usize = 8;
const VERIFIER_RECENT_BLOCKS: usize = 2;
const DECODED_BLOCKS: usize = 2;

/// When and where a block became final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finality {
    /// The master block that lists the block.
    pub master_height: u64,
    /// When the owner had the certificate, on its clock.
    pub certified_at_ms: u64,
    /// When this replica learned that the block is final; 0 if it was not following live.
    pub finalized_at_ms: u64,
    /// The number of signers in the certificate.
    pub signer_count: u32,
}

impl Finality {
    pub(crate) fn new(
        master_height: u64,
        certified: &CertifiedHeader,
        finalized_at_ms: u64,
    ) -> Self {
        Self {
            master_height,
            certified_at_ms: certified.certified_at_ms,
            finalized_at_ms,
            signer_count: certified.certificate.signers().iter().count() as u32,
        }
    }
}

/// A block that the master chain has made final.
pub struct FinalBlock {
    /// The block.
    pub block: Arc<Block<Payments>>,
    /// When and where it became final.
    pub finality: Finality,
}

impl FinalBlock {
    pub(crate) fn new(prepared: &PreparedBlock, finality: Finality) -> Arc<Self> {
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

#[derive(Default)]
pub(crate) struct BlockCache {
    recent: Mutex<VecDeque<Arc<FinalBlock>>>,
    /// The last blocks read from the log. The lock makes the readers of one block's slices decode it once.
    decoded: tokio::sync::Mutex<VecDeque<Arc<FinalBlock>>>,
}

fn find_block(blocks: &VecDeque<Arc<FinalBlock>>, height: u64) -> Option<Arc<FinalBlock>> {
    blocks
        .iter()
        .rev()
        .find(|entry| entry.block.header.height == height)
        .cloned()
}

fn push_block(
    blocks: &mut VecDeque<Arc<FinalBlock>>,
    block: Arc<FinalBlock>,
    capacity: usize,
) -> Option<Arc<FinalBlock>> {
    blocks.push_back(block);
    (blocks.len() > capacity)
        .then(|| blocks.pop_front())
        .flatten()
}

impl Shard {
    pub fn cache_recent_block(&self, block: Arc<FinalBlock>) {
        let capacity = match self.process.duty {
            Duty::Collator { .. } => COLLATOR_RECENT_BLOCKS,
            Duty::Verifier { .. } => VERIFIER_RECENT_BLOCKS,
        };
        // Freed after the lock is released.
        let _evicted = push_block(&mut self.blocks.recent.lock(), block, capacity);
        // A decoded block holds its whole diff, which must not stay after its readers have finished.
        let _expired =
            (self.blocks.decoded.try_lock().ok()).and_then(|mut decoded| decoded.pop_front());
    }

    pub fn get_recent_block(&self, height: u64) -> Option<Arc<FinalBlock>> {
        find_block(&self.blocks.recent.lock(), height)
    }

    /// Returns the final block at `height` from memory or the log.
    pub async fn read_local_block(self: &Arc<Self>, height: u64) -> Option<Arc<FinalBlock>> {
        if let Some(block) = self.get_recent_block(height) {
            return Some(block);
        }
        let mut decoded = self.blocks.decoded.lock().await;
        if let Some(block) = find_block(&decoded, height) {
            return Some(block);
        }
        let (hash, finality) = self.archive.read_finality(height).await?;
        let block = FinalBlock::new(&*self.read_stored_block(height, hash).await?, finality);
        push_block(&mut decoded, block.clone(), DECODED_BLOCKS);
        Some(block)
    }

    /// Returns the block `hash` from the log, whether it is final or not.
    pub async fn read_stored_block(
        self: &Arc<Self>,
        height: u64,
        hash: Hash,
    ) -> Option<Arc<PreparedBlock>> {
        let (record, batches) = self
            .archive
            .read_block(&self.process.chain_id, height, hash)
            .await?;
        self.decode_block(hash, record, batches, None).await
    }

    /// Fetches the final block at `height` from `peer`, and checks it against the master chain.
    /// `known` spares the look-up of the master block.
    pub async fn fetch_block_from(
        self: &Arc<Self>,
        peer: NodeId,
        height: u64,
        known: Option<(Hash, Finality)>,
    ) -> Option<(Arc<PreparedBlock>, Finality)> {
        let response: BlockResponse = self
            .process
            .request_from(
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
                let certified = self
                    .find_final_header(response.master_height, height)
                    .await?;
                (
                    certified.header.hash(),
                    Finality::new(response.master_height, &certified, 0),
                )
            }
        };
        let body = response.body;
        let batches = self.collect_batches(&body.batch_hashes, Some(peer)).await?;
        let prepared = self
            .decode_block(hash, body.record, batches, Some(peer))
            .await?;
        Some((prepared, finality))
    }

    /// Runs `fetch` against the shard's other holders until one succeeds.
    pub async fn fetch_from_providers<T, F: Future<Output = Option<T>>>(
        &self,
        fetch: impl Fn(NodeId) -> F,
    ) -> Option<T> {
        self.process
            .fetch_hedged(
                self.process.rank_providers(&self.peers.providers),
                BLOCK_HEDGE_DELAY,
                fetch,
            )
            .await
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

    async fn decode_block(
        self: &Arc<Self>,
        hash: Hash,
        record: Vec<u8>,
        batches: Vec<Arc<Batch>>,
        peer: Option<NodeId>,
    ) -> Option<Arc<PreparedBlock>> {
        let shard = self.clone();
        let decode = move || PreparedBlock::decode(&shard.engine, hash, record, batches);
        let result = self
            .process
            .runtime
            .compute(Priority::Critical, decode)
            .await;
        result
            .inspect_err(
                |error| tracing::warn!(shard = self.id.0, ?peer, %error, "refused a block record"),
            )
            .ok()
    }
}

/// Returns the final block at `height`, which must not be above the shard's final height.
pub(crate) async fn read_final_block(
    shard: &Arc<Shard>,
    height: u64,
) -> Result<Arc<FinalBlock>, ReadError> {
    if let Some(block) = shard.read_local_block(height).await {
        return Ok(block);
    }
    let lacking_count = AtomicUsize::new(0);
    let fetch = async |peer| {
        let fetched = shard.fetch_block_from(peer, height, None).await;
        if shard.peers.verifiers.contains_key(&peer) && shard.process.network.is_reachable(peer) {
            lacking_count.fetch_add(1, Ordering::Relaxed);
        }
        fetched
    };
    if let Some((prepared, finality)) = shard.fetch_from_providers(&fetch).await {
        return Ok(FinalBlock::new(&prepared, finality));
    }
    // An indexer makes a permanent gap of a pruned block, so an outage must not look like one.
    match lacking_count.into_inner() >= compute_quorum(shard.peers.verifiers.len()) {
        true => Err(ReadError::Pruned),
        false => Err(ReadError::Unavailable),
    }
}

/// A function of the parent's header and position, a block and its inbound queue.
type Replan<T> = fn(
    &PaymentsEngine,
    &Header,
    &ProcessingPosition,
    &Block<Payments>,
    &InboundQueue,
) -> Result<T, BlockError>;

/// Calls `replan` with the final block at `height`, its parent and the segments that its plan reads.
pub(crate) async fn replan_block<T: Send + 'static>(
    shard: &Arc<Shard>,
    height: u64,
    priority: Priority,
    replan: Replan<T>,
) -> Result<(Arc<FinalBlock>, T), ReadError> {
    let parent = Arc::new(match height.checked_sub(1).ok_or(ReadError::Pruned)? {
        0 => (
            shard.process.genesis.get_header(shard.id),
            ProcessingPosition::default(),
        ),
        parent_height => {
            let parent = read_final_block(shard, parent_height).await?;
            (parent.block.header.clone(), parent.block.position.clone())
        }
    });
    let final_block = read_final_block(shard, height).await?;
    let runtime = &shard.process.runtime;
    let mut queue = shard.inbound.get_view().queue;
    loop {
        let arguments = (
            shard.clone(),
            parent.clone(),
            final_block.clone(),
            queue.clone(),
        );
        let job = move || {
            let (shard, parent, final_block, queue) = arguments;
            replan(
                &shard.engine,
                &parent.0,
                &parent.1,
                &final_block.block,
                &queue,
            )
        };
        let error = match runtime.compute(priority, job).await {
            Ok(value) => return Ok((final_block, value)),
            Err(error) => error,
        };
        let BlockError::Plan(PlanError::Missing(input)) = error else {
            return Err(ReadError::Inconsistent(error.to_string()));
        };
        let master_height = input.get_master_height();
        let known = queue.get(master_height).cloned().unwrap_or_default();
        let selection = select_slices(input, &known, parent.0.master_ref);
        let mut segment = load_old_segment(shard, master_height, &selection).await?;
        if let MissingInput::SliceLength(_) = input {
            segment
                .slices
                .iter_mut()
                .for_each(InboundSlice::drop_messages);
        }
        merge_segment(&mut segment, &known);
        queue.insert(master_height, Arc::new(segment));
    }
}

/// What to load for `input`. A segment that the parent block's queue already had is a backlog, of
/// which one block reads little.
fn select_slices(input: MissingInput, known: &Segment, parent_master_ref: u64) -> Selection {
    match input {
        MissingInput::Segment(height) if height > parent_master_ref => Selection::All,
        MissingInput::Segment(_) => Selection::NONE,
        MissingInput::SliceLength(_) => Selection::limit(known, list_uncounted(known)),
        MissingInput::Slice(key) => {
            let absent = known
                .iterate_from(key)
                .filter(|(_, inbound, _)| inbound.get_slice().is_none());
            Selection::limit(known, absent.map(|(index, ..)| index))
        }
    }
}

/// Loads a segment that a final block has read. Its sources may have pruned it, although the block remains.
async fn load_old_segment(
    shard: &Arc<Shard>,
    master_height: u64,
    selection: &Selection,
) -> Result<Segment, ReadError> {
    let runtime = &shard.process.runtime;
    let get_complete_height = || shard.inbound.get_view().complete_master_height;
    let is_pruned = async {
        let complete_height = get_complete_height();
        runtime.sleep(PRUNING_CHECK_DELAY).await;
        // While new segments do not arrive either, the cause may be an outage.
        get_complete_height() > complete_height
            && master_height
                < shard.read_master_entry(|entry| entry.header.retain_from_master_height)
            && slices::check_segment(shard, master_height).await.is_none()
    };
    // No new block waits for this load, so it reports no slice as missing.
    let load = slices::load_segment(shard, master_height, selection, drop);
    tokio::select! {
        biased;
        Some(segment) = runtime.timeout(HISTORY_TIMEOUT, load) => Ok(segment),
        true = is_pruned => Err(ReadError::Pruned),
        else => Err(ReadError::Unavailable),
    }
}
