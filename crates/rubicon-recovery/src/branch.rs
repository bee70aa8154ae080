//! A final master block with those of its ancestors that have survived.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Result;
use rubicon_engine::Application;
use rubicon_master::{BlockSummary, FinalMasterBlock, MasterState};
use rubicon_types::{Hash, Header};

use crate::Sources;

/// Every block that it returns is linked to the tip by parent hashes.
#[derive(Clone)]
pub(crate) struct Branch<'a, A: Application> {
    pub sources: &'a Sources<A>,
    pub tip: BlockSummary,
    /// The part above `archive_height`, by height.
    hashes: BTreeMap<u64, Hash>,
    /// The archive holds this branch up to this height.
    archive_height: u64,
}

impl<'a, A: Application> Branch<'a, A> {
    /// Follows the parents of `tip` until they join the archive's chain or are missing.
    pub async fn trace(sources: &'a Sources<A>, tip: BlockSummary) -> Result<Self> {
        let (mut hashes, mut archive_height, mut hash) = (BTreeMap::new(), 0, tip.hash());

        for height in (1..=tip.height).rev() {
            if height <= sources.get_max_archive_height()
                && read_archived_hash(sources, height).await? == Some(hash)
            {
                archive_height = height;
                break;
            }
            hashes.insert(height, hash);
            match sources.blocks.get(&hash) {
                Some(known) => hash = known.proven.summary.parent_hash,
                None => break,
            }
        }
        Ok(Self {
            sources,
            tip,
            hashes,
            archive_height,
        })
    }

    /// The height up to which the archive holds this branch, with the blocks of every shard.
    pub fn get_archived_height(&self) -> u64 {
        (self.sources.archive_progress.iter().copied()).fold(self.archive_height, u64::min)
    }

    pub async fn read_hash(&self, height: u64) -> Result<Option<Hash>> {
        if height > self.archive_height {
            return Ok(self.hashes.get(&height).copied());
        }
        read_archived_hash(self.sources, height).await
    }

    /// The block at `height` with its certificates, which the archive omits from idle blocks.
    pub async fn read_block(&self, height: u64) -> Result<Option<Arc<FinalMasterBlock>>> {
        let find_block = |hash: &Hash| self.sources.blocks.get(hash)?.full.clone();
        if height > self.archive_height {
            return Ok(self.hashes.get(&height).and_then(find_block));
        }
        let block = self.sources.read_archived_block(height).await?;
        Ok(block.and_then(|block| {
            block
                .full
                .clone()
                .or_else(|| find_block(&block.summary.hash()))
        }))
    }

    /// The shard headers that the block at `height` made final.
    pub async fn read_headers(&self, height: u64) -> Result<Option<Vec<Header>>> {
        if height > self.archive_height {
            let block = self.read_block(height).await?;
            return Ok(block.map(|block| {
                block
                    .block
                    .headers
                    .iter()
                    .map(|entry| entry.header.clone())
                    .collect()
            }));
        }
        let block = self.sources.read_archived_block(height).await?;
        Ok(block.map(|block| block.headers.clone()))
    }

    /// The newest master state up to `max_height` that follows from a surviving checkpoint.
    pub async fn compute_state(&self, max_height: u64) -> Result<Arc<MasterState>> {
        let mut state = self.find_checkpoint(max_height).await?;
        while state.height < max_height
            && let Some(block) = self.read_block(state.height + 1).await?
            && let Some(epoch) = self.sources.finality.get_epoch(block.block.epoch)
        {
            state = Arc::new(state.apply(&epoch.config, &block.block)?);
        }
        Ok(state)
    }

    async fn find_checkpoint(&self, max_height: u64) -> Result<Arc<MasterState>> {
        let (sources, archive_height) = (self.sources, max_height.min(self.archive_height));
        let archived = sources
            .read_archive(async |archive| archive.find_checkpoint(archive_height).await)
            .await?;
        let mut states: Vec<_> = (sources.blocks.values())
            .filter_map(|known| known.proven.state.clone())
            .chain(archived.map(|(_, state)| state))
            .filter(|state| state.height <= max_height)
            .collect();
        states.sort_by_key(|state| state.height);
        while let Some(state) = states.pop() {
            if self.read_hash(state.height).await? == Some(state.block_hash) {
                return Ok(state);
            }
        }
        Ok(Arc::new(MasterState::genesis(&sources.genesis)))
    }
}

async fn read_archived_hash(
    sources: &Sources<impl Application>,
    height: u64,
) -> Result<Option<Hash>> {
    Ok(sources
        .read_archived_block(height)
        .await?
        .map(|block| block.summary.hash()))
}
