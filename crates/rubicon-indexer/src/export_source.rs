//! The blocks that all exports of an indexer read, from the archive first and through one cache.
//!
//! A block's inbound messages come from the blocks of every shard, and a feed makes one export per block.
//! Without the cache, it would load and verify each block once per shard, and more often behind a backlog.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use rubicon_archive::{ArchivedMasterBlock, StateSummary};
use rubicon_types::{Hash, Header, ShardId};

use crate::{
    ArchiveReader, History,
    error::Result,
    source::{BlockSource, ListedHeader, LoadedBlock},
};

const MAX_CACHED_BYTES: u64 = 256 << 20;
/// Estimates of a decoded block's memory.
const BLOCK_BYTES: u64 = 16 << 10;
const MESSAGE_BYTES: u64 = 160;
/// A header this near to the last one is found by reading the master blocks in between.
const MAX_SCANNED_BLOCKS: u64 = 32;

#[derive(Clone, Default)]
struct BlockWeighter;

impl Weighter<Hash, LoadedBlock> for BlockWeighter {
    fn weight(&self, _: &Hash, block: &LoadedBlock) -> u64 {
        let payments = block.payments().iter();
        let message_count = payments.map(|payment| 2 + payment.recipients().len() as u64);
        let internal_count = u64::from(block.to_head().header.internal_count);
        BLOCK_BYTES + MESSAGE_BYTES * (message_count.sum::<u64>() + internal_count)
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct ExportSource {
    history: History,
    /// By the hash of the header, so a recovery invalidates none.
    blocks: Arc<Cache<Hash, LoadedBlock, BlockWeighter>>,
    /// That of the last header that was found.
    last_master_height: Arc<AtomicU64>,
}

impl ExportSource {
    pub fn new(history: History) -> Self {
        let options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity((MAX_CACHED_BYTES / BLOCK_BYTES) as usize)
            .weight_capacity(MAX_CACHED_BYTES)
            .build()
            .expect("both capacities are set");
        let blocks = Cache::with_options(
            options,
            BlockWeighter,
            Default::default(),
            Default::default(),
        );
        Self {
            history,
            blocks: Arc::new(blocks),
            last_master_height: Arc::default(),
        }
    }

    /// A bisection of the whole archive would replace the reader's few cached objects.
    async fn find_nearby_header(&self, shard: ShardId, height: u64) -> Option<ListedHeader> {
        let (mut master_height, mut step) = (self.last_master_height.load(Ordering::Relaxed), 1);
        for _ in 0..MAX_SCANNED_BLOCKS {
            let read = self.reader().read_master_block(master_height.max(1));
            let master = read.await.ok()??;
            let headers = master.headers.iter().enumerate();
            let nearest = (headers.filter(|(_, header)| header.shard == shard))
                .map(|(index, header)| (header.height.abs_diff(height), header.height, index))
                .min();
            match nearest {
                Some((0, _, index)) => return Some((master, index)),
                Some((MAX_SCANNED_BLOCKS.., ..)) => return None,
                Some((_, listed_height, _)) => step = if listed_height < height { 1 } else { -1 },
                None => {}
            }
            master_height = master.summary.height.saturating_add_signed(step);
        }
        None
    }
}

/// [`History`] asks the replicas first while the indexer follows the chain, but they have pruned these blocks.
impl BlockSource for ExportSource {
    fn reader(&self) -> &ArchiveReader {
        self.history.reader()
    }

    async fn load_master_block(&self, height: u64) -> Result<Option<Arc<ArchivedMasterBlock>>> {
        match self.reader().read_master_block(height).await {
            Ok(Some(block)) => Ok(Some(block)),
            _ => self.history.load_master_block(height).await,
        }
    }

    async fn load_block(&self, header: &Header) -> Result<Option<LoadedBlock>> {
        let load = async {
            match LoadedBlock::read(self.reader(), header).await {
                Ok(Some(block)) => Ok(block),
                _ => LoadedBlock::load(&self.history, header).await.ok_or(()),
            }
        };
        Ok((self.blocks.get_or_insert_async(&header.hash(), load).await).ok())
    }

    async fn find_header(
        &self,
        shard: ShardId,
        height: u64,
    ) -> rubicon_archive::Result<Option<ListedHeader>> {
        let found = match self.find_nearby_header(shard, height).await {
            None => self.reader().find_header(shard, height).await?,
            found => found,
        };
        if let Some((master, _)) = &found {
            (self.last_master_height).store(master.summary.height, Ordering::Relaxed);
        }
        Ok(found)
    }

    fn get_revision_state(&self) -> Option<Arc<StateSummary>> {
        BlockSource::get_revision_state(&self.history)
    }

    async fn load_revision_state(&self, min_height: u64) -> Result<Arc<StateSummary>> {
        BlockSource::load_revision_state(&self.history, min_height).await
    }
}
