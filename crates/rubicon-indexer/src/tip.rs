//! What the database covers. Rows are written before the tip that includes them is published, and
//! a reader ignores every row outside the tip with which it started.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_api::Code;
use rubicon_master::{BlockSummary, FinalityProof};
use rubicon_types::{Genesis, Hash, Header, ShardId, ShardSet};

use crate::{IndexerError, error::Result, gaps::Gap, keys::Location, rows::BlockHead};

/// An indexer whose newest master block is older than this is lagging.
const MAX_LAG_MS: u64 = 5000;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tip {
    pub chain_id: Hash,
    pub shard_count: u8,
    /// The key of the hashes in index keys.
    pub salt: Hash,
    /// `u64::MAX` keeps everything.
    pub retention_ms: u64,
    /// The newest indexed master block.
    pub master_block: Option<Arc<(BlockSummary, FinalityProof)>>,
    /// No retained block is at a lower master height.
    pub first_master_height: u64,
    pub shards: BTreeMap<ShardId, ShardTip>,
    /// The master heights at which a block of any shard was lost. Stored with [`GapDetails`].
    #[borsh(skip)]
    pub lost_blocks: Vec<Gap>,
}

/// [`Tip::lost_blocks`], and the times of these and of each shard's gaps.
pub(crate) type GapDetails = (Vec<Gap>, Vec<(u64, Option<u64>)>);

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ShardTip {
    /// The newest indexed block, and its time.
    pub height: u64,
    pub chain_time_ms: u64,
    /// That block, unless it is lost.
    pub head: Option<Arc<BlockHead>>,
    /// The heights of the newest consecutive stored blocks.
    pub stored_run: Range<u64>,
    /// The blocks up to this height are outside the retention window.
    pub expired_height: u64,
    /// No entry above this height is missing.
    pub incomplete_height: u64,
    /// Each part in which entries may be missing, ascending.
    pub gaps: Vec<Gap>,
    /// The block after which every account has a balance row.
    pub anchor: Option<Anchor>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Anchor {
    pub height: u64,
    pub chain_time_ms: u64,
}

impl Tip {
    /// The tip of an empty database.
    pub fn new(genesis: &Genesis, shards: ShardSet, retention_ms: u64) -> Self {
        let create_shard = |shard| {
            let head = Some(BlockHead::from_genesis(genesis, shard));
            (
                shard,
                ShardTip {
                    head,
                    ..ShardTip::default()
                },
            )
        };
        Self {
            chain_id: genesis.compute_chain_id(),
            shard_count: genesis.shard_count(),
            salt: Hash(rand::random()),
            retention_ms,
            master_block: None,
            first_master_height: 0,
            shards: shards.iter().map(create_shard).collect(),
            lost_blocks: Vec::new(),
        }
    }

    pub fn get_gap_details(&self) -> GapDetails {
        let gaps = self.shards.values().flat_map(|shard| &shard.gaps);
        let times = self.lost_blocks.iter().chain(gaps).map(|gap| gap.times_ms);
        (self.lost_blocks.clone(), times.collect())
    }

    /// A database of version 0.4.0 has no `details`. Each of its unexpired gaps counts as lost.
    pub fn set_gap_details(&mut self, details: Option<GapDetails>) {
        let Some((lost_blocks, times)) = details else {
            let gaps = self.shards.values().flat_map(|shard| &shard.gaps);
            return gaps
                .filter(|gap| gap.first_height > 1 || self.retention_ms == u64::MAX)
                .for_each(|gap| gap.merge_into(&mut self.lost_blocks));
        };
        self.lost_blocks = lost_blocks;
        let gaps = self.shards.values_mut().flat_map(|shard| &mut shard.gaps);
        for (gap, times_ms) in self.lost_blocks.iter_mut().chain(gaps).zip(times) {
            gap.times_ms = times_ms;
        }
    }

    pub fn get_summary(&self) -> Option<&BlockSummary> {
        self.master_block.as_ref().map(|block| &block.0)
    }

    pub fn get_master_height(&self) -> u64 {
        self.get_summary().map_or(0, |summary| summary.height)
    }

    pub fn get_time_ms(&self) -> u64 {
        self.get_summary().map_or(0, |summary| summary.time_ms)
    }

    /// Sets the tips of `shards`, but keeps their anchors, which may have changed meanwhile.
    pub fn replace_shards(&mut self, shards: impl IntoIterator<Item = (ShardId, ShardTip)>) {
        for (shard, new) in shards {
            self.shards.entry(shard).and_modify(|old| {
                *old = ShardTip {
                    anchor: old.anchor,
                    ..new
                }
            });
        }
    }

    /// Whether `next` is at the next master height, but is not a child of the newest master block.
    pub fn conflicts_with(&self, next: &BlockSummary) -> bool {
        (self.get_summary())
            .is_some_and(|last| next.height == last.height + 1 && next.parent_hash != last.hash())
    }

    /// Whether every block up to the newest of `earlier` is outside the retention window.
    pub fn has_expired_blocks_up_to(&self, earlier: &Self) -> bool {
        self.first_master_height > earlier.get_master_height()
            && self.get_time_ms().saturating_sub(earlier.get_time_ms()) > self.retention_ms
    }

    /// Whether it lacks anything from master height `min_height` on that `other` does not list as missing.
    pub fn has_gap_outside(&self, other: &Self, min_height: u64) -> bool {
        let is_outside = |gaps: &[Gap], known: &[Gap]| {
            (gaps.iter().filter(|gap| gap.last_height >= min_height)).any(|gap| {
                !known.iter().any(|known| {
                    known.first_height <= gap.first_height.max(min_height)
                        && gap.last_height <= known.last_height
                })
            })
        };
        let mut shards = self.shards.values().zip(other.shards.values());
        is_outside(&self.lost_blocks, &other.lost_blocks)
            || shards.any(|(shard, known)| is_outside(&shard.gaps, &known.gaps))
    }

    /// The age of the newest indexed master block, if there is one.
    pub fn compute_lag_ms(&self, now_ms: u64) -> Option<u64> {
        Some(now_ms.saturating_sub(self.get_summary()?.time_ms))
    }

    /// Fails with `UNAVAILABLE` if the indexer is lagging.
    pub fn check_lag(&self, now_ms: u64) -> Result<()> {
        let message = match self.compute_lag_ms(now_ms) {
            Some(..=MAX_LAG_MS) => return Ok(()),
            Some(lag_ms) => format!(
                "the indexer's newest master block, {}, is {lag_ms} ms old",
                self.get_master_height()
            ),
            None => "the indexer has no master block yet".to_owned(),
        };
        Err(IndexerError::new_request(
            Code::Unavailable,
            format!("history is unavailable: {message}"),
        ))
    }

    /// Converts a shard index from a request.
    pub fn parse_shard(&self, index: u32) -> Result<ShardId> {
        if index >= self.shard_count.into() {
            let message = format!(
                "shard is {index}; the chain has {} shards",
                self.shard_count
            );
            return Err(IndexerError::new_request(Code::InvalidArgument, message));
        }
        Ok(ShardId(index as u8))
    }

    pub fn list_shards(&self) -> ShardSet {
        self.shards.keys().copied().collect()
    }

    /// Fails with `FAILED_PRECONDITION` unless this indexer has `shard`.
    pub fn get_shard(&self, shard: ShardId) -> Result<&ShardTip> {
        self.shards.get(&shard).ok_or_else(|| {
            let message = format!("this indexer does not have shard {shard}");
            IndexerError::new_request(Code::FailedPrecondition, message)
        })
    }
}

impl ShardTip {
    /// The locations of the indexed and retained blocks.
    pub fn get_locations(&self) -> Range<Location> {
        Location::after_block(self.expired_height)..Location::after_block(self.height)
    }

    /// The locations after the last missing entry.
    pub fn get_complete_locations(&self) -> Range<Location> {
        Location::after_block(self.incomplete_height)..Location::after_block(self.height)
    }

    /// The anchor, unless an entry above it is missing.
    pub fn get_valid_anchor(&self) -> Option<Anchor> {
        self.anchor
            .filter(|anchor| anchor.height >= self.incomplete_height)
    }

    /// Moves to the block with `header`.
    pub fn advance_to(&mut self, header: &Header) {
        if header.height != self.height + 1 {
            self.incomplete_height = header.height - 1;
        }
        (self.height, self.chain_time_ms) = (header.height, header.chain_time_ms);
    }

    /// Records that the newest block is stored, and returns the first height of its run.
    pub fn extend_run(&mut self) -> u64 {
        if self.stored_run.end != self.height {
            self.stored_run.start = self.height;
        }
        self.stored_run.end = self.height + 1;
        self.stored_run.start
    }

    /// Records that entries of the newest block, which is at `master_height`, are missing.
    pub fn mark_incomplete(&mut self, master_height: u64) {
        self.incomplete_height = self.height;
        let times_ms = self.chain_time_ms..=self.chain_time_ms;
        Gap::new(master_height..=master_height, times_ms).merge_into(&mut self.gaps);
    }
}
