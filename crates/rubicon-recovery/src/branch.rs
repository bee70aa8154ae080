//! A final master block with those of its ancestors that have survived.

use std::{collections::BTreeMap, iter, sync::Arc};

use anyhow::Result;
use rubicon_archive::{ArchiveError, ArchiveReader, ArchivedMasterBlock};
use rubicon_engine::Application;
use rubicon_master::{BlockSummary, FinalMasterBlock, MasterState};
use rubicon_types::{Hash, Header};

use crate::Sources;

/// Bounds the time that listing ancestors spends on the archive. It is 2.7 hours at one block per tick.
const MAX_ARCHIVED_ANCESTORS: usize = 16_384;

/// Every block that it returns is linked to the tip by parent hashes.
#[derive(Clone)]
pub(crate) struct Branch<'a, A: Application> {
    pub sources: &'a Sources<A>,
    pub tip: BlockSummary,
    /// The consecutive hashes up to the tip that the data directories determine, by height.
    hashes: BTreeMap<u64, Hash>,
    /// The archive holds this branch up to this height.
    archive_height: u64,
}

impl<'a, A: Application> Branch<'a, A> {
    /// Follows the parents of `tip` through the data directories, and finds where they join the archive.
    pub async fn trace(sources: &'a Sources<A>, tip: BlockSummary) -> Result<Self> {
        let parents =
            iter::successors(Some(&tip), |child| sources.find_summary(&child.parent_hash));
        let hashes: BTreeMap<_, _> = (parents.take_while(|child| child.height > 1))
            .map(|child| (child.height - 1, child.parent_hash))
            .chain([(tip.height, tip.hash())])
            .collect();
        let mut archive_height = 0;
        for (&height, &hash) in hashes.range(..=sources.get_max_archive_height()).rev() {
            if read_archived_hash(sources, height).await? == Some(hash) {
                archive_height = height;
                break;
            }
        }
        Ok(Self {
            sources,
            tip,
            hashes,
            archive_height,
        })
    }

    /// The hashes of the archive's chain that the data directories determine, by height. They
    /// replace the archive's missing and damaged blocks.
    pub async fn collect_archive_hashes(sources: &'a Sources<A>) -> Result<BTreeMap<u64, Hash>> {
        let mut hashes = BTreeMap::new();
        for tip in sources.list_tips() {
            if hashes.get(&tip.height) != Some(&tip.hash()) {
                let branch = Self::trace(sources, tip).await?;
                for (&height, &hash) in branch.hashes.range(..=branch.archive_height) {
                    hashes.entry(height).or_insert(hash);
                }
            }
        }
        Ok(hashes)
    }

    pub fn joins_archive(&self) -> bool {
        self.archive_height > 0
    }

    /// The height from which the data directories hold every summary up to the tip.
    pub fn get_lowest_traced_height(&self) -> u64 {
        self.hashes
            .keys()
            .nth(1)
            .copied()
            .unwrap_or(self.tip.height)
    }

    /// The height up to which the archive holds this branch, with the blocks of every shard. The
    /// progress markers do not show damage, so it reads each block that a data directory could replace.
    pub async fn find_archived_height(&self) -> Result<u64> {
        let marker_height =
            (self.sources.archive_progress.iter().copied()).fold(self.archive_height, u64::min);
        let mut logged_blocks =
            Vec::from_iter((self.sources.blocks.values()).filter_map(|known| known.full.as_ref()));
        logged_blocks.retain(|logged| logged.block.height <= marker_height);
        logged_blocks.sort_by_key(|logged| logged.block.height);
        for logged in logged_blocks {
            let (height, hash) = (logged.block.height, logged.block.hash());
            if self.read_hash(height).await? == Some(hash)
                && !self.is_archived(height, hash).await?
            {
                return Ok(height - 1);
            }
        }
        Ok(marker_height)
    }

    /// Whether the archive has an intact copy of that master block, and of its shard blocks.
    async fn is_archived(&self, height: u64, hash: Hash) -> Result<bool> {
        let check_block = async |archive: &ArchiveReader<A>| {
            let block = archive.read_master_block(height).await?;
            let Some(block) = block.filter(|block| block.summary.hash() == hash) else {
                return Ok(false);
            };
            for header in &block.headers {
                if archive.read_shard_block(header).await?.is_none() {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        (self.sources)
            .read_archive(async |archive| match check_block(archive).await {
                Err(ArchiveError::Invalid { .. }) => Ok(false),
                result => result,
            })
            .await
    }

    pub async fn read_hash(&self, height: u64) -> Result<Option<Hash>> {
        match self.hashes.get(&height) {
            None if height <= self.archive_height => read_archived_hash(self.sources, height).await,
            hash => Ok(hash.copied()),
        }
    }

    pub async fn read_summary(&self, height: u64) -> Result<Option<BlockSummary>> {
        let hash = self.read_hash(height).await?;
        match hash.and_then(|hash| self.sources.find_summary(&hash)) {
            Some(summary) => Ok(Some(summary.clone())),
            None => {
                Ok((self.read_archived_block(height).await?).map(|block| block.summary.clone()))
            }
        }
    }

    /// The summaries of the block at `height` and of its consecutive ancestors, newest first.
    pub async fn list_ancestors(&self, height: u64) -> Result<Vec<BlockSummary>> {
        let (mut summaries, mut archived_count) = (Vec::new(), 0);
        let mut next = self.read_summary(height).await?;
        while let Some(summary) = next {
            let (height, hash) = (summary.height - 1, summary.parent_hash);
            summaries.push(summary);
            next = self.sources.find_summary(&hash).cloned();
            if next.is_none() && height > 0 && archived_count < MAX_ARCHIVED_ANCESTORS {
                archived_count += 1;
                next = (self.sources)
                    .read_archive(
                        async |archive| match archive.read_summary(height, hash).await {
                            // No state depends on this block. An approver reports what it cannot compare.
                            Err(ArchiveError::Invalid { .. }) => Ok(None),
                            result => result,
                        },
                    )
                    .await?;
            }
        }
        Ok(summaries)
    }

    /// The block at `height` with its certificates, which the archive omits from idle blocks.
    pub async fn read_block(&self, height: u64) -> Result<Option<Arc<FinalMasterBlock>>> {
        match self.read_logged_block(height).await? {
            None => {
                Ok((self.read_archived_block(height).await?).and_then(|block| block.full.clone()))
            }
            block => Ok(block),
        }
    }

    /// The shard headers that the block at `height` made final.
    pub async fn read_headers(&self, height: u64) -> Result<Option<Vec<Header>>> {
        let Some(block) = self.read_logged_block(height).await? else {
            return Ok((self.read_archived_block(height).await?).map(|block| block.headers.clone()));
        };
        let entries = block.block.headers.iter();
        Ok(Some(entries.map(|entry| entry.header.clone()).collect()))
    }

    async fn read_logged_block(&self, height: u64) -> Result<Option<Arc<FinalMasterBlock>>> {
        let hash = self.read_hash(height).await?;
        Ok(hash.and_then(|hash| self.sources.blocks.get(&hash)?.full.clone()))
    }

    async fn read_archived_block(&self, height: u64) -> Result<Option<Arc<ArchivedMasterBlock>>> {
        let expected_hash = self.hashes.get(&height);
        if height > self.archive_height {
            return Ok(
                expected_hash.and_then(|hash| self.sources.excluded_blocks.get(hash).cloned())
            );
        }
        let block = self.sources.read_archived_block(height).await?;
        Ok(block.filter(|block| expected_hash.is_none_or(|hash| *hash == block.summary.hash())))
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

/// The hash at `height` of the archive's chain.
async fn read_archived_hash(
    sources: &Sources<impl Application>,
    height: u64,
) -> Result<Option<Hash>> {
    if let Some(hash) = sources.archive_hashes.get(&height) {
        return Ok(Some(*hash));
    }
    if let Some(block) = sources.read_archived_block(height).await? {
        return Ok(Some(block.summary.hash()));
    }
    let child = sources.read_archived_block(height + 1).await?;
    Ok(child.map(|child| child.summary.parent_hash))
}
