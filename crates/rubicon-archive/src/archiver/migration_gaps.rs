//! The history of protocol version 1 that the archive has never had.
//!
//! Release 0.3.0 pruned without an archive, so a missing block of that version need not be a loss.
//! The object `migration-gaps/shard-S` lists the master heights at which no scrubber has found both the
//! master block and the blocks of that shard. It only shrinks, and any other missing block is a loss.

use std::{collections::BTreeMap, ops::Range};

use rubicon_engine::Application;
use rubicon_types::ShardId;

use super::{
    Archiver,
    status::{push_range, subtract_range},
};
use crate::{Archive, ArchiveError, Result, error::ignore_invalid, object::encode_object};

/// An archive that is empty more master blocks after the migration may replace a lost one.
const MAX_NEW_MIGRATION_BLOCKS: u64 = 25;

/// The list of an archive that may replace a lost one. It excuses no block, and a backup's list replaces it.
const UNKNOWN_GAPS: [Range<u64>; 1] = [Range { start: 0, end: 0 }];

impl Archive {
    /// Copies the list `name` of `backup`, if this archive's is missing or unknown.
    pub(crate) async fn restore_migration_gaps(&self, backup: &Self, name: &str) -> Result<()> {
        let own = ignore_invalid(self.read_value::<Vec<Range<u64>>>(name).await)?;
        if own.is_none_or(|gaps| gaps == UNKNOWN_GAPS)
            && let Some(gaps) = backup.read_value::<Vec<Range<u64>>>(name).await?
        {
            self.replace_object(name, encode_object(&gaps)).await?;
        }
        Ok(())
    }
}

fn format_name(shard: ShardId) -> String {
    format!("migration-gaps/shard-{shard}")
}

fn report_gaps(shard: ShardId, gaps: &[Range<u64>]) {
    let count: u64 = gaps
        .iter()
        .map(|gap| gap.end.saturating_sub(gap.start))
        .sum();
    metrics::gauge!("rubicon_archiver_migration_gap_heights", "shard" => shard.to_string())
        .set(count as f64);
}

/// The stored gaps at the start of one pass of a scrubber, and what that pass has found.
#[derive(Default)]
pub(super) struct MigrationGaps {
    gaps: BTreeMap<ShardId, Vec<Range<u64>>>,
    found_heights: BTreeMap<ShardId, Vec<Range<u64>>>,
}

impl MigrationGaps {
    pub fn contains_shard_block(&self, shard: ShardId, master_height: u64) -> bool {
        let mut gaps = self.gaps.get(&shard).into_iter().flatten();
        gaps.any(|gap| gap.contains(&master_height))
    }

    /// The end of the gap that every shard has at `master_height`, if there is one.
    pub fn find_common_end(&self, master_height: u64) -> Option<u64> {
        let find_end = |gaps: &Vec<Range<u64>>| {
            let gap = gaps.iter().find(|gap| gap.contains(&master_height))?;
            Some(gap.end)
        };
        self.gaps.values().map(find_end).min().flatten()
    }

    /// The lowest start of a gap above `master_height`.
    pub fn find_next_start(&self, master_height: u64) -> Option<u64> {
        let starts = self.gaps.values().flatten().map(|gap| gap.start);
        starts.filter(|start| *start > master_height).min()
    }

    /// Records that the archive has master block `master_height`, with its blocks of `shard`.
    pub fn record_found_height(&mut self, shard: ShardId, master_height: u64) {
        if self.contains_shard_block(shard, master_height) {
            let heights = self.found_heights.entry(shard).or_default();
            push_range(heights, master_height..master_height + 1);
        }
    }
}

impl<A: Application> Archiver<A> {
    /// Creates each missing or damaged list with every height of version 1. If the archive `is_empty`
    /// long after the migration, nothing shows what a lost one had, so the list is [`UNKNOWN_GAPS`].
    pub(super) async fn create_migration_gaps(&self, is_empty: bool) -> Result<()> {
        let end_height = self.history.get_v1_end_height();
        if end_height == 1 {
            return Ok(());
        }
        let mut gaps = vec![Range {
            start: 1,
            end: end_height,
        }];
        if is_empty {
            let tip_height = self.history.fetch_master_height().await.ok_or_else(|| {
                ArchiveError::Unavailable("it is empty, and no validator has answered".into())
            })?;
            if tip_height > end_height + MAX_NEW_MIGRATION_BLOCKS {
                gaps = UNKNOWN_GAPS.to_vec();
            }
        }
        for shard in self.shards.iter() {
            let (name, bytes) = (format_name(shard), encode_object(&gaps));
            (self.history.archive())
                .create_or_repair_object::<Vec<Range<u64>>>(&name, bytes)
                .await?;
        }
        Ok(())
    }

    pub(super) async fn read_migration_gaps(&self) -> Result<MigrationGaps> {
        let mut result = MigrationGaps::default();
        if self.history.get_v1_end_height() > 1 {
            for shard in self.shards.iter() {
                let _lock = self.marker_lock.lock().await;
                let gaps = self.read_gaps(shard).await?;
                report_gaps(shard, &gaps);
                result.gaps.insert(shard, gaps);
            }
        }
        Ok(result)
    }

    /// Removes the heights that a pass has found from the stored lists.
    pub(super) async fn shrink_migration_gaps(&self, pass_gaps: &MigrationGaps) -> Result<()> {
        for (&shard, found_heights) in &pass_gaps.found_heights {
            // The other scrubber also updates the list.
            let _lock = self.marker_lock.lock().await;
            let stored = self.read_gaps(shard).await?;
            let gaps = (found_heights.iter())
                .fold(stored.clone(), |gaps, found| subtract_range(&gaps, found));
            if gaps != stored {
                (self.history.archive())
                    .replace_object(&format_name(shard), encode_object(&gaps))
                    .await?;
                report_gaps(shard, &gaps);
            }
        }
        Ok(())
    }

    /// A missing or damaged list counts as empty.
    async fn read_gaps(&self, shard: ShardId) -> Result<Vec<Range<u64>>> {
        let gaps = self.history.archive().read_value(&format_name(shard)).await;
        Ok(ignore_invalid(gaps)?.unwrap_or_default())
    }
}
