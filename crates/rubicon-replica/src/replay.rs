//! Offline replay: rebuilds a stored block from its parent state and inputs, and compares the bytes.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use rubicon_archive::{BlockSource, OpeningStateLoader, load_opening_state, restore_state};
use rubicon_engine::{
    Application, BlockInputs, BuildError, Engine, EngineOf, InboundQueue, InboundSlice, PlanError,
    Segment, ShardState, create_revised_engine,
};
use rubicon_master::{FinalMasterBlock, FinalityVerifier};
use rubicon_store::{Location, RecordKey, Store};
use rubicon_types::{EpochConfig, Genesis, Hash, Header, Revisions, ShardId, ShardSet, Slice};

use crate::{offline::ShardStore, prepared_block::PreparedBlock, segments::list_sources};

/// A block cannot be replayed, or the result differs.
#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    /// No directory has the block, or a block between the nearest snapshot and it.
    #[error(
        "block {height} of shard {shard} is not stored as final; it has been pruned or does not exist yet"
    )]
    MissingBlock {
        /// The shard.
        shard: ShardId,
        /// The height.
        height: u64,
    },
    /// No directory has a state below the block.
    #[error("no snapshot or genesis state of shard {0} precedes the block")]
    MissingState(ShardId),
    /// No directory has a master block that the plan reads.
    #[error("master block {0} is not stored")]
    MissingMasterBlock(u64),
    /// No directory has the start of the block's epoch.
    #[error("the start of epoch {0} is not stored")]
    MissingEpoch(u32),
    /// The engine refused the stored data.
    #[error("{0}")]
    Invalid(String),
    /// The rebuilt block has other bytes.
    #[error("the rebuilt block {rebuilt} differs from the stored block {stored}")]
    Mismatch {
        /// The stored header's hash.
        stored: Hash,
        /// The rebuilt header's hash.
        rebuilt: Hash,
    },
}

/// A block that was rebuilt with identical bytes.
#[derive(Debug)]
pub struct ReplayReport {
    /// The block's header.
    pub header: Header,
    /// The size of the compared commit record.
    pub record_bytes: usize,
}

/// The union of one or more nodes' stores, opened read-only.
pub struct StoredChain<A> {
    /// Executes the blocks.
    pub application: A,
    /// The chain's parameters.
    pub genesis: Arc<Genesis>,
    /// The epochs that the stores know.
    pub finality: FinalityVerifier,
    /// The revisions that the stores know.
    pub revisions: Revisions,
    /// Each store with the records that opening it returned.
    pub stores: Vec<(Store, Vec<(RecordKey, Location)>)>,
    /// The stored master blocks by height.
    pub master_blocks: BTreeMap<u64, Arc<FinalMasterBlock>>,
    /// Provides the state at height 0.
    pub load_genesis_state: OpeningStateLoader,
}

impl<A: Application> StoredChain<A> {
    /// Executes the final block at `height` again, with its slots on `slot_pool`.
    pub async fn replay_block(
        &self,
        shard: ShardId,
        height: u64,
        slot_pool: Option<&rubicon_engine::SlotPool>,
    ) -> Result<ReplayReport, ReplayError> {
        let reader = Reader::new(self);
        let stored = reader.read_block(shard, height).await?;
        let header = &stored.block.header;
        let epoch = (self.finality.get_epoch(header.epoch))
            .ok_or(ReplayError::MissingEpoch(header.epoch))?;
        let mut state = reader.load_state(shard, height - 1).await?;
        let parent_master_ref = state.final_header().master_ref;
        let engine = create_revised_engine(
            &self.application,
            shard,
            &epoch.config,
            &self.revisions,
            parent_master_ref,
        );
        let inputs = BlockInputs::from_header(header, stored.block.externals.to_vec());
        let mut queue = InboundQueue::default();
        let rebuilt = loop {
            match engine.build_block(&mut state, &inputs, &queue, slot_pool) {
                Ok(block) => break block,
                Err(BuildError::Plan(PlanError::Missing(input))) => {
                    let master_height = input.get_master_height();
                    queue.insert(
                        master_height,
                        reader.read_segment(shard, master_height).await?,
                    );
                }
                Err(error) => return Err(ReplayError::Invalid(error.to_string())),
            }
        };
        if rebuilt.record != stored.block.record || rebuilt.diff != stored.block.diff {
            return Err(ReplayError::Mismatch {
                stored: stored.hash,
                rebuilt: rebuilt.header.hash(),
            });
        }
        Ok(ReplayReport {
            record_bytes: rebuilt.record.len(),
            header: rebuilt.header,
        })
    }

    fn load_opening_state(&self, shard: ShardId) -> Option<ShardState<A::Executor>> {
        load_opening_state(&*self.load_genesis_state, &self.genesis.get_header(shard))
    }

    fn create_engine(&self, config: &EpochConfig, shard: ShardId) -> EngineOf<A> {
        Engine::new(self.application.create_executor(config), shard, config)
    }
}

/// Reads a [`StoredChain`]'s blocks and slices. It indexes a shard's records on first use.
struct Reader<'a, A: Application> {
    chain: &'a StoredChain<A>,
    chain_id: Hash,
    shards: Vec<OnceLock<StoredShard<A>>>,
}

/// The blocks of one shard up to `last_height`.
struct StoredBlocks<'a, A: Application> {
    reader: &'a Reader<'a, A>,
    shard: ShardId,
    last_height: u64,
}

impl<A: Application> BlockSource for StoredBlocks<'_, A> {
    type Error = ReplayError;

    async fn read_records(&mut self, height: u64) -> Result<Vec<Bytes>, ReplayError> {
        if height > self.last_height {
            return Ok(Vec::new());
        }
        let stored = self.reader.read_block(self.shard, height).await?;
        Ok(vec![stored.block.record.clone()])
    }
}

struct StoredShard<A: Application> {
    /// Decodes the blocks of any epoch.
    engine: EngineOf<A>,
    stores: Vec<ShardStore<A>>,
}

impl<'a, A: Application> Reader<'a, A> {
    fn new(chain: &'a StoredChain<A>) -> Self {
        let shards = ShardSet::all(chain.genesis.shard_count());
        Self {
            chain,
            chain_id: chain.genesis.compute_chain_id(),
            shards: shards.iter().map(|_| OnceLock::new()).collect(),
        }
    }

    fn get_shard(&self, shard: ShardId) -> &StoredShard<A> {
        self.shards[shard.index()].get_or_init(|| StoredShard {
            engine: self.chain.create_engine(
                &self
                    .chain
                    .finality
                    .latest_epoch()
                    .config
                    .to_unrevised_config(),
                shard,
            ),
            stores: (self.chain.stores.iter())
                .map(|(store, records)| ShardStore::new(store, records, shard))
                .collect(),
        })
    }

    /// The state after the block at `height`: the newest one in any store, with the blocks of all.
    async fn load_state(
        &self,
        shard: ShardId,
        height: u64,
    ) -> Result<ShardState<A::Executor>, ReplayError> {
        let stores = &self.get_shard(shard).stores;
        let store =
            (stores.iter()).max_by_key(|store| store.list_saved_heights(height).first().copied());
        let read_opening_state = || self.chain.load_opening_state(shard);
        let store = store.ok_or(ReplayError::MissingState(shard))?;
        let state = store.restore_state(height, read_opening_state).await;
        let state = state.ok_or(ReplayError::MissingState(shard))?;
        let mut source = StoredBlocks {
            reader: self,
            shard,
            last_height: height,
        };
        (restore_state(state, &mut source, None).await?)
            .map_err(|error| ReplayError::Invalid(error.to_string()))
    }

    async fn read_block(
        &self,
        shard: ShardId,
        height: u64,
    ) -> Result<PreparedBlock<A>, ReplayError> {
        let StoredShard { engine, stores } = self.get_shard(shard);
        let read_opening_state = || self.chain.load_opening_state(shard);
        for log in stores.iter().map(|store| &store.log) {
            if let Some(hash) = log.get_final_hash(height)
                && let Some((body, batches)) = log.read_block(height, hash).await
            {
                // The accounts that the batches name may be in another store.
                for store in stores {
                    let codec = store.load_codec(self.chain_id, read_opening_state);
                    if let Some(batches) = codec.await.decode_batches(batches.clone()) {
                        return PreparedBlock::decode(engine, hash, body.record, batches)
                            .map_err(ReplayError::Invalid);
                    }
                }
            }
        }
        Err(ReplayError::MissingBlock { shard, height })
    }

    async fn read_segment(
        &self,
        destination: ShardId,
        master_height: u64,
    ) -> Result<Arc<Segment>, ReplayError> {
        let master_block = (self.chain.master_blocks.get(&master_height))
            .ok_or(ReplayError::MissingMasterBlock(master_height))?;
        let mut slices = Vec::new();
        for header in list_sources(master_block, destination) {
            let slice = self.read_slice(header, destination).await?;
            slices.push(InboundSlice::new(header.shard, header.height, slice));
        }
        Ok(Arc::new(Segment { slices }))
    }

    async fn read_slice(
        &self,
        header: &Header,
        destination: ShardId,
    ) -> Result<Slice, ReplayError> {
        let (shard, height) = (header.shard, header.height);
        for store in &self.get_shard(shard).stores {
            if let Some(slice) = store.log.read_slice(height, destination).await {
                return Slice::decode(slice.bytes.into())
                    .map_err(|error| ReplayError::Invalid(error.to_string()));
            }
        }
        let source = self.read_block(shard, height).await?;
        let slice = source.block.diff.get_slice(destination).cloned();
        slice.ok_or(ReplayError::MissingBlock { shard, height })
    }
}
