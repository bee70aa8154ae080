//! Lists executed messages from the archive alone, without a database or a running chain.

use std::{ops::RangeInclusive, sync::Arc};

use rubicon_archive::{ArchivedMasterBlock, StateSummary};
use rubicon_master::BlockSummary;
use rubicon_types::{Header, ShardId, ShardSet};

use crate::{
    ArchiveReader, IndexerError,
    error::Result,
    inbound::{Inbound, split_segments},
    message_rows::{BlockMessages, list_messages},
    rows::BlockHead,
    source::{BlockSource, LoadedBlock, LoadedMasterBlock},
};

/// Unlike a `History`, it returns each error instead of retrying.
struct ArchiveSource {
    reader: ArchiveReader,
    latest_state: Option<Arc<StateSummary>>,
}

impl BlockSource for ArchiveSource {
    fn reader(&self) -> &ArchiveReader {
        &self.reader
    }

    async fn load_master_block(&self, height: u64) -> Result<Option<Arc<ArchivedMasterBlock>>> {
        Ok(self.reader.read_master_block(height).await?)
    }

    async fn load_block(&self, header: &Header) -> Result<Option<LoadedBlock>> {
        Ok(LoadedBlock::read(&self.reader, header).await?)
    }

    fn get_revision_state(&self) -> Option<Arc<StateSummary>> {
        self.latest_state.clone()
    }

    async fn load_revision_state(&self, min_height: u64) -> Result<Arc<StateSummary>> {
        Err(IndexerError::new_invalid_block(format!(
            "the archive has no master state at or above height {min_height}"
        )))
    }
}

/// Reads the archive in master-height order, and verifies every block against the genesis.
pub struct ArchiveScanner {
    source: ArchiveSource,
    shards: ShardSet,
    /// In shard order.
    shard_scanners: Vec<ShardScanner>,
    next_master_height: u64,
    last_master_height: u64,
    /// The last master block that was read.
    previous_master: Option<Arc<ArchivedMasterBlock>>,
}

impl ArchiveScanner {
    /// Starts a scan of those blocks of `shards` at `heights` that are archived by now.
    pub async fn open(
        reader: ArchiveReader,
        shards: ShardSet,
        heights: RangeInclusive<u64>,
    ) -> Result<Self> {
        let reader = reader.with_damage_policy(true);
        reader.check_epochs().await?;
        let progress = reader.read_progress().await?;
        let archived_heights = shards.iter().map(|shard| progress[shard.index()]);
        let last_master_height = archived_heights.min().unwrap_or(0);
        let latest_state = read_state(&reader, progress.into_iter().max().unwrap_or(0)).await?;
        let source = ArchiveSource {
            reader,
            latest_state,
        };
        let first_height = (*heights.start()).max(1);
        let (mut shard_scanners, mut next_master_height) = (Vec::new(), u64::MAX);
        for shard in shards.iter() {
            let (master_height, parent) = find_head(&source, shard, first_height - 1).await?;
            next_master_height = next_master_height.min(master_height);
            shard_scanners.push(ShardScanner {
                inbound: Inbound::new(shard),
                parent,
                next_height: first_height,
                last_height: *heights.end(),
                gaps: Vec::new(),
                follows_master_gap: false,
            });
        }
        Ok(Self {
            source,
            shards,
            shard_scanners,
            next_master_height,
            last_master_height,
            previous_master: None,
        })
    }

    /// The master height up to which the shards are archived; 0 if one of them is not archived.
    pub fn get_last_master_height(&self) -> u64 {
        self.last_master_height
    }

    /// The selected blocks that the next master block lists, or `None` at the end of the scan.
    pub async fn read_blocks(&mut self) -> Result<Option<Vec<BlockMessages>>> {
        let (first, last) = (self.next_master_height, self.last_master_height);
        let is_finished = |scanner: &ShardScanner| scanner.next_height > scanner.last_height;
        if first > last || self.shard_scanners.iter().all(is_finished) {
            for scanner in &mut self.shard_scanners {
                if std::mem::take(&mut scanner.follows_master_gap) {
                    scanner.add_gap(scanner.next_height..=scanner.last_height);
                }
            }
            return Ok(None);
        }
        let reader = &self.source.reader;
        let height = (reader.find_next_master_height(first, last + 1).await?).unwrap_or(last);
        let master = reader.read_master_block(height).await?;
        self.next_master_height = height + 1;
        for scanner in &mut self.shard_scanners {
            scanner.follows_master_gap |= height > first || master.is_none();
        }
        let Some(master) = master else {
            return Ok(Some(Vec::new()));
        };
        if let Some(previous) = self.previous_master.replace(master.clone()) {
            self.check_same_branch(&previous.summary, &master.summary)
                .await?;
        }
        let loaded = LoadedMasterBlock::load(&self.source, master).await?;
        let segments = split_segments(&loaded, self.shards, reader.genesis().shard_count());
        for (scanner, segment) in self.shard_scanners.iter_mut().zip(segments) {
            scanner.inbound.add_segment(height, segment);
        }
        let mut blocks = Vec::new();
        for (header, block) in loaded.master.headers.iter().zip(&loaded.blocks) {
            if let Some(index) = self.shards.find_index(header.shard) {
                let scanner = &mut self.shard_scanners[index];
                blocks.extend(
                    scanner
                        .scan_block(&self.source, header, block.as_ref())
                        .await?,
                );
            }
        }
        Ok(Some(blocks))
    }

    /// Fails if `previous` is no ancestor of `next`. Across a gap, only the outages show that.
    async fn check_same_branch(&self, previous: &BlockSummary, next: &BlockSummary) -> Result<()> {
        let is_fork = match next.height == previous.height + 1 {
            true => next.parent_hash != previous.hash(),
            false => {
                let checkpoint = read_state(&self.source.reader, previous.height).await?;
                (checkpoint.zip(self.source.latest_state.as_ref())).is_some_and(
                    |(state, latest)| {
                        let max_height = state.height.min(latest.height);
                        latest
                            .outages
                            .find_divergence(&state.outages, max_height)
                            .is_some()
                    },
                )
            }
        };
        match is_fork {
            true => Err(IndexerError::new_invalid_block(format!(
                "archived master blocks {} and {} are on different branches of a fork",
                previous.height, next.height
            ))),
            false => Ok(()),
        }
    }

    /// The heights scanned so far that lack messages, because a block or one of its inputs is lost.
    pub fn list_gaps(&self) -> impl Iterator<Item = (ShardId, &RangeInclusive<u64>)> {
        (self.shards.iter().zip(&self.shard_scanners))
            .flat_map(|(shard, scanner)| scanner.gaps.iter().map(move |gap| (shard, gap)))
    }
}

/// The newest master state up to about `max_height`. An old one is not verified; the headers commit to
/// all that its revisions change.
async fn read_state(reader: &ArchiveReader, max_height: u64) -> Result<Option<Arc<StateSummary>>> {
    Ok(match reader.find_checkpoint(max_height).await? {
        Some((_, state)) => Some(Arc::new((&*state).into())),
        None => reader.read_state_summary(max_height).await?,
    })
}

/// The master height from which the blocks after block `height` are listed, and that block's head.
async fn find_head(
    source: &ArchiveSource,
    shard: ShardId,
    height: u64,
) -> Result<(u64, Option<Arc<BlockHead>>)> {
    if height == 0 {
        return Ok((
            1,
            Some(BlockHead::from_genesis(source.reader.genesis(), shard)),
        ));
    }
    let Some((master, index)) = source.reader.find_header(shard, height).await? else {
        return Ok((1, None));
    };
    let block = source.load_block(&master.headers[index]).await?;
    Ok((master.summary.height, block.map(|block| block.to_head())))
}

struct ShardScanner {
    inbound: Inbound,
    /// The block before `next_height`, unless it is lost.
    parent: Option<Arc<BlockHead>>,
    next_height: u64,
    last_height: u64,
    gaps: Vec<RangeInclusive<u64>>,
    /// Whether a master block is missing since the last one that listed the shard.
    follows_master_gap: bool,
}

impl ShardScanner {
    async fn scan_block(
        &mut self,
        source: &ArchiveSource,
        header: &Header,
        block: Option<&LoadedBlock>,
    ) -> Result<Option<BlockMessages>> {
        self.follows_master_gap = false;
        if header.height < self.next_height {
            return Ok(None);
        }
        let parent = self
            .parent
            .take()
            .filter(|_| header.height == self.next_height);
        self.add_gap(self.next_height..=self.last_height.min(header.height - 1));
        self.next_height = header.height + 1;
        if header.height > self.last_height {
            return Ok(None);
        }
        let mut messages = None;
        if let Some(block) = block {
            if let Some(trace) = self
                .inbound
                .trace_block(source, parent.as_ref(), block)
                .await?
            {
                messages = Some(list_messages(
                    source.reader.genesis(),
                    block,
                    &trace,
                    &self.inbound,
                )?);
            }
            self.inbound
                .release_segments(self.parent.insert(block.to_head()));
        }
        if messages
            .as_ref()
            .is_none_or(|messages| !messages.is_complete)
        {
            self.add_gap(header.height..=header.height);
        }
        Ok(messages)
    }

    fn add_gap(&mut self, heights: RangeInclusive<u64>) {
        if !heights.is_empty() {
            let adjacent = self.gaps.pop_if(|gap| gap.end() + 1 == *heights.start());
            self.gaps
                .push(*adjacent.as_ref().unwrap_or(&heights).start()..=*heights.end());
        }
    }
}
