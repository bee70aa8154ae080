//! The verified blocks that wait to be written, and when to write them. This module has no I/O.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use rubicon_master::{BlockSummary, MasterState};
use rubicon_types::{Header, MonotonicUs, ShardId};

use crate::{
    ArchiveError, ArchivedMasterBlock, Result, is_idle, master_blocks::FullEntry,
    progress::ArchiveProgress,
};

/// Bounds the archiver's memory, and what a reader caches.
const MAX_BUFFERED_BYTES: usize = 128 << 20;
/// About 5 minutes of an idle chain.
const MAX_MASTER_BLOCKS: u64 = 512;
/// The longest that a block with messages or a revision waits, which is what a loss of every replica can lose.
const MAX_DELAY_US: u64 = 5_000_000;
/// A snapshot is due once a restore would apply this many messages per account. Snapshots then
/// take about 2% of the archive.
const REPLAY_MESSAGES_PER_ACCOUNT: u64 = 24;
const MIN_REPLAY_MESSAGES: u64 = 1_000_000;
/// What reading one more block adds to a restore, in messages.
const BLOCK_REPLAY_COST: u64 = 10;

/// One master block with the archiver's shard blocks that it lists, except the idle ones.
pub(super) struct FetchedBlocks {
    pub master_block: Arc<ArchivedMasterBlock>,
    /// The shard, height and encoding of each block. A lost one has no encoding.
    pub shard_blocks: Vec<(ShardId, u64, Option<Bytes>)>,
    /// The heights of the lost master blocks just before this one, and its own if a shard block is lost.
    pub lost_heights: Range<u64>,
}

pub(super) struct Buffer {
    /// The progress once the buffer is written.
    pub progress: ArchiveProgress,
    pub master_entries: Vec<FullEntry>,
    pub shard_entries: BTreeMap<ShardId, Vec<(u64, Bytes)>>,
    master_block_count: u64,
    byte_count: usize,
    deadline_us: Option<MonotonicUs>,
}

impl Buffer {
    /// Creates an empty buffer after `progress`. It is due soon, even if the chain is idle, if a
    /// shard lacks a snapshot, the archiver `is_unready`, or the archive has no block to witness.
    pub fn new(progress: ArchiveProgress, is_unready: bool, now_us: MonotonicUs) -> Self {
        let lacks_snapshot = progress.iter_unrestorable_shards().next().is_some();
        let is_urgent = lacks_snapshot || is_unready || progress.master_height == 0;
        Self {
            progress,
            master_entries: Vec::new(),
            shard_entries: BTreeMap::new(),
            master_block_count: 0,
            byte_count: 0,
            deadline_us: is_urgent.then_some(now_us + MAX_DELAY_US),
        }
    }

    /// Fails if the block with `summary` has the next height, but another parent.
    pub fn check_parent(&self, summary: &BlockSummary) -> Result<()> {
        match self.progress.master_hash {
            Some(hash)
                if summary.height == self.progress.master_height + 1
                    && summary.parent_hash != hash =>
            {
                Err(ArchiveError::Conflict(format!(
                    "the parent of master block {} is {}; expected {hash}",
                    summary.height, summary.parent_hash
                )))
            }
            _ => Ok(()),
        }
    }

    /// Adds the next master block that is not lost, unless it conflicts with the last one.
    pub fn push_blocks(&mut self, fetched: FetchedBlocks, now_us: MonotonicUs) -> Result<()> {
        let FetchedBlocks {
            master_block,
            shard_blocks,
            ..
        } = fetched;
        self.check_parent(&master_block.summary)?;
        let follows_gap = master_block.summary.height > self.progress.master_height + 1;
        let changes_config = (master_block.full.as_ref()).is_some_and(|full| {
            full.block.config_change.is_some() || full.block.epoch_end.is_some()
        });
        // Another archiver's shards count too, since a replica's shards share one log.
        if follows_gap || changes_config || !master_block.headers.iter().all(is_idle) {
            self.deadline_us.get_or_insert(now_us + MAX_DELAY_US);
        }
        if follows_gap {
            self.progress
                .shards
                .values_mut()
                .for_each(|shard| shard.replay_message_count = None);
        }
        for header in &master_block.headers {
            if let Some(shard) = self.progress.shards.get_mut(&header.shard) {
                let cost = BLOCK_REPLAY_COST
                    + u64::from(header.external_count)
                    + u64::from(header.internal_count);
                shard.height = shard.height.max(header.height);
                shard.replay_message_count = shard.replay_message_count.map(|count| count + cost);
            }
        }
        for (shard, height, bytes) in shard_blocks {
            let Some(bytes) = bytes else {
                self.request_snapshot(shard, now_us);
                continue;
            };
            self.byte_count += bytes.len();
            let entries = self.shard_entries.entry(shard).or_default();
            entries.push((height, bytes));
        }
        // Only the archive has reduced blocks.
        if let Some(block) = master_block.full.clone() {
            self.byte_count += borsh::object_length(&block).unwrap_or(0);
            self.master_entries.push(FullEntry { block, state: None });
        }
        self.master_block_count += 1;
        self.progress.master_height = master_block.summary.height;
        self.progress.master_hash = Some(master_block.summary.hash());
        Ok(())
    }

    /// Makes the last master block a checkpoint, if `state` is its result.
    pub fn attach_state(&mut self, state: Arc<MasterState>) {
        if let Some(entry) = self.master_entries.last_mut()
            && self.progress.master_hash == Some(state.block_hash)
        {
            entry.state = Some(state);
        }
    }

    pub fn is_due(&self, now_us: MonotonicUs) -> bool {
        self.byte_count >= MAX_BUFFERED_BYTES
            || self.master_block_count >= MAX_MASTER_BLOCKS
            || (self.master_block_count > 0
                && self
                    .deadline_us
                    .is_some_and(|deadline_us| now_us >= deadline_us))
    }

    /// Whether the shard with the latest final `header` belongs to this archiver and needs a snapshot.
    pub fn needs_snapshot(&self, header: &Header) -> bool {
        let max_count = MIN_REPLAY_MESSAGES.max(header.account_count * REPLAY_MESSAGES_PER_ACCOUNT);
        let shard = self
            .progress
            .shards
            .get(&header.shard)
            .filter(|_| header.height > 0);
        shard.is_some_and(|shard| {
            shard
                .replay_message_count
                .is_none_or(|count| count >= max_count)
        })
    }

    /// Makes a snapshot of `shard` due soon.
    pub fn request_snapshot(&mut self, shard: ShardId, now_us: MonotonicUs) {
        let progress = self.progress.shards.entry(shard).or_default();
        progress.replay_message_count = None;
        self.request_write(now_us);
    }

    /// Makes the buffer due soon, even if the chain is idle.
    pub fn request_write(&mut self, now_us: MonotonicUs) {
        self.deadline_us.get_or_insert(now_us + MAX_DELAY_US);
    }

    pub fn record_snapshot(&mut self, shard: ShardId) {
        self.progress
            .shards
            .entry(shard)
            .or_default()
            .replay_message_count = Some(0);
    }
}
