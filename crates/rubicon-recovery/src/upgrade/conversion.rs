//! Builds the first blocks of the current protocol version: each shard's conversion block, the
//! blocks that run its messages in flight, and the master blocks that list them.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result};
use rayon::prelude::*;
use rubicon_engine::{Block, BlockInputs, Engine, InboundQueue, InboundSlice, Segment, ShardState};
use rubicon_master::{FinalMasterBlock, MasterState};
use rubicon_replica::ShardStore;
use rubicon_store::Store;
use rubicon_types::{
    BaseConfig, Epoch, EpochConfig, EpochStart, Genesis, PROTOCOL_VERSION, ShardId, ShardSet,
    Slice, StartReason, StateRoots, Upgrade,
};

use super::{
    SOURCE_ADVICE, Upgradable, old_chain::OldChain, old_logs::OldLogs, old_shard::OldShard,
};

const MAX_PENDING_BYTES: u64 = 64 << 20;

/// The slices in flight from one shard, by master height, source height and destination.
type Outbox = BTreeMap<(u64, u64, ShardId), Slice>;

/// The chain after an upgrade. It depends only on the old chain, so every approver gets the same.
pub(super) struct Conversion<A: Upgradable> {
    pub start: EpochStart,
    /// The state after the last of `master_blocks`.
    pub state: Arc<MasterState>,
    pub master_blocks: Vec<Arc<FinalMasterBlock>>,
    shards: Vec<ConvertedShard<A>>,
}

struct ConvertedShard<A: Upgradable> {
    /// The conversion block, and those that follow it.
    blocks: Vec<Arc<Block<A::Executor>>>,
    state: ShardState<A::Executor>,
}

/// Restores the last old state of each shard of `chain`.
pub(super) fn restore_shards<'a, A: Upgradable>(
    application: &A,
    logs: &'a OldLogs,
    genesis: &Genesis,
    chain: &OldChain,
) -> Result<Vec<OldShard<'a, A>>> {
    (chain.headers.par_iter())
        .map(|tip| OldShard::restore(application, logs, genesis, tip))
        .collect()
}

impl<A: Upgradable> Conversion<A> {
    /// Continues `chain`, whose latest epoch is `previous`, from `old_shards`.
    pub fn build(
        application: &A,
        previous: &Epoch,
        chain: &OldChain,
        old_shards: Vec<OldShard<'_, A>>,
    ) -> Result<Self> {
        let config = Arc::new(EpochConfig {
            protocol_version: PROTOCOL_VERSION,
            ..previous.config.create_successor()
        });
        let base_config = Arc::new(BaseConfig::from(&*config));
        let first_heights = Vec::from_iter(
            (old_shards.iter()).map(|shard| shard.get_tip().position.oldest_master_height()),
        );
        let outboxes: Vec<_> = (old_shards.par_iter().enumerate())
            .map(|(index, shard)| read_outbox(chain, ShardId(index as u8), shard, &first_heights))
            .collect::<Result<_>>()?;
        let convert = |(index, old_shard)| {
            let shard = ShardId(index as u8);
            let queue = create_queue(&outboxes, shard, first_heights[index], chain.end.height);
            ConvertedShard::build(application, &base_config, chain, shard, old_shard, &queue)
                .with_context(|| format!("cannot convert shard {shard}"))
        };
        let shards: Vec<_> =
            (old_shards.into_par_iter().enumerate().map(convert)).collect::<Result<_>>()?;
        let list_headers = |shard: &ConvertedShard<A>| {
            Vec::from_iter(shard.blocks.iter().map(|block| block.header.clone()))
        };
        let shard_headers = Vec::from_iter(shards.iter().map(list_headers));
        let (master_blocks, state) =
            (chain.end).build_upgrade_blocks(&base_config, &shard_headers)?;
        let state_roots = (chain.headers.iter().zip(&shard_headers))
            .map(|(old, headers)| StateRoots {
                old: old.state_root,
                new: headers[0].state_root,
            })
            .collect();
        let start = EpochStart {
            previous_id: previous.id,
            reason: StartReason::Upgrade,
            config,
            parent_height: chain.end.height,
            parent_hash: chain.end.block_hash,
            dropped_blocks: Vec::new(),
            recovery: Default::default(),
            upgrade: Some(Upgrade {
                base_height: state.height,
                base_hash: state.block_hash,
                state_roots,
            }),
        };
        Ok(Self {
            start,
            state: Arc::new(state),
            master_blocks: master_blocks.into_iter().map(Arc::new).collect(),
            shards,
        })
    }

    /// Each shard's blocks, oldest first.
    pub fn iter_shard_blocks(&self) -> impl Iterator<Item = (ShardId, &[Arc<Block<A::Executor>>])> {
        ((0..).map(ShardId)).zip(self.shards.iter().map(|shard| &shard.blocks[..]))
    }

    /// Appends the master blocks to `store`, and a checkpoint after them.
    pub fn write_master_blocks(&self, store: &Store) {
        for block in &self.master_blocks {
            rubicon_consensus::append_final_block(store, block);
        }
        if let Some(last) = self.master_blocks.last() {
            rubicon_consensus::append_checkpoint(store, last.clone(), self.state.clone());
        }
    }

    /// Writes the blocks of `shards` to `store`. The snapshots come last, so a store with one has the rest.
    pub async fn write_shards(&self, store: &Store, shards: ShardSet) -> Result<()> {
        let outputs = Vec::from_iter(
            shards
                .iter()
                .map(|id| (id, ShardStore::<A>::new(store, &[], id))),
        );
        for (shard, output) in &outputs {
            let listed = self.master_blocks.iter().flat_map(|listing| {
                let block = &listing.block;
                (block.get_shard_headers(*shard).iter()).map(|certified| (block.height, certified))
            });
            for ((height, certified), block) in listed.zip(&self.shards[shard.index()].blocks) {
                output.append_final_block(block.clone(), height, certified);
                if store.pending_bytes() > MAX_PENDING_BYTES {
                    store.sync().await?;
                }
            }
        }
        store.sync().await?;
        for (shard, output) in &outputs {
            let master_height = self.state.shards[shard.index()].finalized_at;
            (output.write_snapshot(&self.shards[shard.index()].state, master_height)).await?;
        }
        Ok(())
    }
}

impl<A: Upgradable> ConvertedShard<A> {
    /// Converts the accounts, and runs every message of `queue`. The last block needs no old slice.
    fn build(
        application: &A,
        config: &BaseConfig,
        chain: &OldChain,
        shard: ShardId,
        old_shard: OldShard<'_, A>,
        queue: &InboundQueue,
    ) -> Result<Self> {
        let create_engine = |parent_master_ref| {
            let config = chain.end.revisions.revise_config(config, parent_master_ref);
            Engine::new(application.create_executor(&config), shard, &config)
        };
        let tip = old_shard.get_tip();
        let engine = create_engine(tip.master_ref);
        let (block, mut state) = engine.convert_state(tip, old_shard.into_state())?;
        let mut blocks = vec![Arc::new(block)];
        // The planner advances in every block, so this ends.
        while blocks.len() == 1
            || state.final_header().retain_from_master_height <= chain.end.height
        {
            let parent = state.final_header();
            let inputs = BlockInputs::new(parent.chain_time_ms + 1, chain.end.height, Vec::new());
            let engine = create_engine(parent.master_ref);
            blocks.push(Arc::new(
                engine.build_block(&mut state, &inputs, queue, None)?,
            ));
            state.finalize_oldest();
        }
        Ok(Self { blocks, state })
    }
}

/// Reads each slice of `source` that a destination may read from its entry of `first_heights` on.
fn read_outbox<A: Upgradable>(
    chain: &OldChain,
    source: ShardId,
    shard: &OldShard<'_, A>,
    first_heights: &[u64],
) -> Result<Outbox> {
    let mut outbox = Outbox::new();
    for master_height in first_heights.iter().copied().min().unwrap_or(1)..=chain.end.height {
        let master_block = chain.blocks.get(&master_height).with_context(|| {
            format!("master block {master_height} is in no data directory; {SOURCE_ADVICE}")
        })?;
        for header in master_block.iter_shard_headers(source) {
            let block = std::cell::LazyCell::new(|| shard.read_block(header));
            let is_in_flight = |id: &ShardId| first_heights[id.index()] <= master_height;
            for destination in header.destinations.iter().filter(is_in_flight) {
                let slice = (block
                    .as_ref()
                    .and_then(|block| block.get_slice(destination)))
                .or_else(|| shard.read_slice(header, destination));
                let slice = slice.with_context(|| {
                    format!(
                        "the slice of block {} of shard {source} for shard {destination} is in no data directory; {SOURCE_ADVICE}",
                        header.height
                    )
                })?;
                outbox.insert((master_height, header.height, destination), slice);
            }
        }
    }
    Ok(outbox)
}

/// The segments of `destination` from `first_height` to `last_height`.
fn create_queue(
    outboxes: &[Outbox],
    destination: ShardId,
    first_height: u64,
    last_height: u64,
) -> InboundQueue {
    let mut segments = BTreeMap::from_iter(
        (first_height..=last_height).map(|height| (height, Segment::default())),
    );
    for (source, outbox) in (0..).map(ShardId).zip(outboxes) {
        for (&(master_height, source_height, shard), slice) in outbox {
            if shard == destination {
                (segments.entry(master_height).or_default().slices).push(InboundSlice::new(
                    source,
                    source_height,
                    slice.clone(),
                ));
            }
        }
    }
    let mut queue = InboundQueue::new();
    for (height, segment) in segments {
        queue.insert(height, Arc::new(segment));
    }
    queue
}
