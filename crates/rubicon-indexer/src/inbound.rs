//! One shard's inbound queue, derived from the source blocks, and the traces that follow from it.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use rubicon_engine::{BlockError, InboundQueue, InboundSlice, PlanError, Segment, SliceContent};
use rubicon_ledger::{Payments, PaymentsEngine};
use rubicon_types::{
    Address, BlockTrace, DecodeError, EpochConfig, Hash, Message, QueueKey, ShardId, ShardSet,
};
use tokio::task::spawn_blocking;

use crate::{
    IndexerError,
    error::Result,
    legacy::{OldContent, OldInboundSlice},
    rows::BlockHead,
    source::{BlockSource, LoadedBlock, LoadedMasterBlock},
};

/// What one master block appends to one shard's queue. The slice of a lost block is unknown.
#[derive(Default)]
pub(crate) struct InboundSegment {
    slices: Arc<Segment>,
    /// The same slices for the planner of their version, if that is old.
    old_slices: Vec<OldInboundSlice>,
    /// The payments that emitted its credits, by id.
    payments: HashMap<Hash, SourcePayment>,
}

/// A payment in a source block.
pub(crate) struct SourcePayment {
    pub shard: ShardId,
    pub height: u64,
    pub input_index: u32,
    pub sender: Address,
    pub reference: Box<[u8]>,
}

/// The segment that `loaded` appends to the queue of each of `shards`, in shard order.
pub(crate) fn split_segments(
    loaded: &LoadedMasterBlock,
    shards: ShardSet,
    shard_count: u8,
) -> Vec<InboundSegment> {
    let mut segments = Vec::from_iter(shards.iter().map(|shard| {
        let sources = loaded.master.headers.iter().zip(&loaded.blocks);
        let sources = sources.filter(|(header, _)| header.destinations.contains(shard));
        let old_slices = (sources.clone())
            .filter(|(header, _)| header.format.is_old())
            .map(|(header, block)| OldInboundSlice {
                source_shard: header.shard,
                source_height: header.height,
                slice: match block {
                    Some(LoadedBlock::Old(block)) => {
                        block.get_slices(shard).map(|(old, _)| old.clone())
                    }
                    _ => None,
                },
            });
        let slices = sources.map(|(header, block)| {
            let slice = block.as_ref().and_then(|block| block.get_slice(shard));
            InboundSlice {
                source_shard: header.shard,
                source_height: header.height,
                content: slice
                    .cloned()
                    .map_or(SliceContent::Unknown, SliceContent::Messages),
            }
        });
        InboundSegment {
            slices: Arc::new(Segment {
                slices: slices.collect(),
            }),
            old_slices: old_slices.collect(),
            payments: HashMap::new(),
        }
    }));
    for (header, block) in loaded.master.headers.iter().zip(&loaded.blocks) {
        for (input_index, payment) in (0..).zip(block.iter().flat_map(LoadedBlock::payments)) {
            for recipient in payment.recipients() {
                if let Some(index) = shards.find_index(recipient.address.shard(shard_count)) {
                    let entry = segments[index].payments.entry(*payment.id());
                    entry.or_insert_with(|| SourcePayment {
                        shard: header.shard,
                        height: header.height,
                        input_index,
                        sender: payment.sender(),
                        reference: payment.reference().into(),
                    });
                }
            }
        }
    }
    segments
}

/// A block's trace cannot be derived from the cached segments and the known revisions.
pub(crate) enum TraceError {
    MissingSegment(u64),
    Mismatch(String),
}

impl From<DecodeError> for TraceError {
    fn from(error: DecodeError) -> Self {
        Self::Mismatch(error.0)
    }
}

/// A cache of one shard's segments, which loads those that a block needs. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Inbound {
    shard: ShardId,
    /// By master height; `None` if the master block is lost.
    segments: BTreeMap<u64, Option<Arc<InboundSegment>>>,
}

/// Empties the largest of `caches` if together they exceed `max_bytes`.
pub(crate) fn limit_caches(caches: &mut [Inbound], max_bytes: usize) {
    if caches.iter().map(Inbound::count_bytes).sum::<usize>() > max_bytes
        && let Some(largest) = caches.iter_mut().max_by_key(|cache| cache.count_bytes())
    {
        largest.segments.clear();
    }
}

impl Inbound {
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard,
            segments: BTreeMap::new(),
        }
    }

    pub fn count_bytes(&self) -> usize {
        /// Makes the empty segments of a stalled shard count.
        const MIN_SEGMENT_BYTES: usize = 16 << 10;
        let segments = self.segments.values().flatten();
        segments
            .map(|segment| {
                let payment_bytes =
                    segment.payments.capacity() * size_of::<(Hash, SourcePayment)>();
                (segment.slices.count_bytes() + payment_bytes).max(MIN_SEGMENT_BYTES)
            })
            .sum()
    }

    pub fn add_segment(&mut self, master_height: u64, segment: InboundSegment) {
        self.segments.insert(master_height, Some(Arc::new(segment)));
    }

    /// Frees the segments that no block after `head` reads.
    pub fn release_segments(&mut self, head: &BlockHead) {
        self.segments = self
            .segments
            .split_off(&head.position.oldest_master_height());
    }

    fn get_segment(&self, master_height: u64) -> Option<&InboundSegment> {
        self.segments.get(&master_height)?.as_deref()
    }

    /// The message at `key`, which a traced block executed, unless its source block is lost.
    pub fn get_message(&self, key: QueueKey) -> Option<Message<'_>> {
        let (_, inbound, index) = self
            .get_segment(key.master_height)?
            .slices
            .iterate_from(key)
            .next()?;
        let slice = inbound.get_slice()?;
        (inbound.get_key(key.master_height, index) == key && index < slice.len())
            .then(|| slice.get_message(index))
    }

    /// The payment `id`, which emitted the credit at `key`.
    pub fn get_payment(&self, key: QueueKey, id: &Hash) -> Option<&SourcePayment> {
        self.get_segment(key.master_height)?.payments.get(id)
    }

    /// The reference of that payment.
    pub fn get_reference(&self, key: QueueKey, id: &Hash) -> &[u8] {
        (self.get_payment(key, id)).map_or(&[], |payment| &payment.reference)
    }

    /// Loads the segment at `master_height`, and returns false if it was cached.
    async fn load_segment(
        &mut self,
        source: &impl BlockSource,
        master_height: u64,
    ) -> Result<bool> {
        if self.segments.contains_key(&master_height) {
            return Ok(false);
        }
        let mut segment = None;
        if let Some(master) = source.load_master_block(master_height).await? {
            let loaded = LoadedMasterBlock::load(source, master).await?;
            let shard_count = source.reader().genesis().shard_count();
            segment = split_segments(&loaded, ShardSet::from_iter([self.shard]), shard_count).pop();
        }
        self.segments.insert(master_height, segment.map(Arc::new));
        Ok(true)
    }

    /// The trace of `block`, unless it depends on a lost block. Its segments are cached afterwards.
    pub async fn trace_block(
        &mut self,
        source: &impl BlockSource,
        parent: Option<&Arc<BlockHead>>,
        block: &LoadedBlock,
    ) -> Result<Option<BlockTrace>> {
        if let LoadedBlock::Old(old) = block
            && let OldContent::Trace {
                trace,
                source_master_heights,
            } = &old.content
        {
            for &master_height in source_master_heights {
                self.load_segment(source, master_height).await?;
            }
            return Ok(Some(BlockTrace::clone(trace)));
        }
        let head = block.to_head();
        if head.header.external_count == 0 && head.header.internal_count == 0 {
            let bytes = head.header.encode_prefix(&head.position);
            return (BlockTrace::decode(bytes.into()).map(Some))
                .map_err(IndexerError::new_invalid_block);
        }
        let Some(parent) = parent else {
            return Ok(None);
        };
        let epoch = source
            .reader()
            .verifier()
            .get_epoch(head.header.epoch)
            .expect("its master block was verified");
        // The header commits to all that a revision can change in a plan. So the known revisions
        // are tried first, and newer ones are read only after a mismatch.
        let (mut state, master_ref) = (source.get_revision_state(), parent.header.master_ref);
        loop {
            let revised = (state.as_ref())
                .map(|state| state.revisions.revise_config(&epoch.config, master_ref));
            let config = revised.unwrap_or_else(|| epoch.config.to_unrevised_config());
            let (inbound, parent, block) = (self.clone(), parent.clone(), block.clone());
            match spawn_blocking(move || inbound.replan_block(&config, &parent, &block)).await? {
                Ok(trace) => return Ok(Some(trace)),
                Err(TraceError::MissingSegment(master_height)) => {
                    if !self.load_segment(source, master_height).await? {
                        return Ok(None);
                    }
                }
                Err(_) if state.as_ref().is_none_or(|state| state.height < master_ref) => {
                    state = Some(source.load_revision_state(master_ref).await?);
                }
                Err(TraceError::Mismatch(reason)) => {
                    return Err(IndexerError::new_invalid_block(reason));
                }
            }
        }
    }

    fn replan_block(
        &self,
        config: &EpochConfig,
        parent: &BlockHead,
        block: &LoadedBlock,
    ) -> Result<BlockTrace, TraceError> {
        let segments = (self.segments.iter())
            .filter_map(|(&master_height, segment)| Some((master_height, segment.as_deref()?)));
        let block = match block {
            LoadedBlock::Full(block) => block,
            LoadedBlock::Old(block) => {
                let queue = segments.map(|(height, segment)| (height, segment.old_slices.clone()));
                return block.trace_block(config, parent, &queue.collect());
            }
        };
        let mut queue = InboundQueue::new();
        segments.for_each(|(height, segment)| queue.insert(height, segment.slices.clone()));
        let engine = PaymentsEngine::new(Payments::new(config), self.shard, config);
        match engine.trace_block(&parent.header, &parent.position, block, &queue) {
            Ok(bytes) => Ok(BlockTrace::decode(bytes)?),
            Err(BlockError::Plan(PlanError::Missing(input))) => {
                Err(TraceError::MissingSegment(input.get_master_height()))
            }
            Err(error) => Err(TraceError::Mismatch(error.to_string())),
        }
    }
}
