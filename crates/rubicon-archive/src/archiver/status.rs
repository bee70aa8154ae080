//! What an archiver knows about its archive, and what it tells others. This module has no I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rubicon_types::ShardId;

use super::{scrub_pacing::Scope, writer::MAX_NEW_CHAIN_HEIGHT};
use crate::{ArchiveError, progress::ArchiveProgress};

/// An archiver that has fetched no block within this many master blocks of the tip is not ready.
const MAX_READY_LAG_BLOCKS: u64 = 100;

#[derive(Default)]
pub(super) struct Status {
    /// The marker that was written last; `None` until the writer has resumed from the archive.
    pub progress: Option<ArchiveProgress>,
    /// The latest recovery with which this run has compared the archive.
    pub checked_epoch: u32,
    pub fetched_height: u64,
    pub tip_height: u64,
    /// The writer's failure since the archive last grew.
    pub failure: Option<ArchiveError>,
    /// The failure of the last periodic read of the marker.
    pub outage: Option<ArchiveError>,
    /// Why the archive's epochs are not those of the running chain, if the validators have shown that.
    pub drill_reason: Option<String>,
    /// The epoch and master height that the archive had reached before it was lost or rolled back.
    pub refill_target: (u32, u64),
    /// The block that each scrubber is refilling.
    pub damage: BTreeMap<Scope, String>,
    /// The lasting failure that keeps each scrubber from its checks.
    pub scrub_failures: BTreeMap<Scope, ArchiveError>,
    /// The shards for which a scrubber has found no usable snapshot.
    pub due_snapshots: BTreeSet<ShardId>,
    /// The master height after the last one of which the writer has skipped a block.
    pub skipped_end_height: u64,
    /// The oldest master height that a shard has not read, in the archive's last checkpoint.
    pub retain_from_height: u64,
    /// The master heights of which a block is neither in this copy of the archive nor on a replica. Disjoint.
    lost_heights: Vec<Range<u64>>,
    /// Whether the topology has another copy of the archive, which may have the `lost_heights`.
    pub has_other_copy: bool,
    /// How many of them no other copy had at the last complete search.
    pub confirmed_lost_count: u64,
    /// The `lost_heights` that this run has last stored.
    pub stored_lost_heights: Option<Vec<Range<u64>>>,
    /// Whether the archive is empty, and no validator has been seen synced since.
    pub awaits_validator: bool,
    pub should_stop: bool,
    pub has_stopped: bool,
}

impl Status {
    pub fn new(has_other_copy: bool) -> Self {
        Self {
            has_other_copy,
            ..Self::default()
        }
    }

    /// Like [`Self::check_health`], and also fails until the archive can restore each shard.
    pub fn check_readiness(&self) -> Result<(), String> {
        self.check_health()?;
        if self
            .get_archived_height()
            .max(self.fetched_height)
            .max(self.tip_height)
            == 0
        {
            return Err("the archive is empty, and no validator has answered".into());
        }
        // An old chain looks new while `tip_height` is unknown and the first blocks are fetched.
        if self.has_other_copy && self.get_archived_height() == 0 {
            return Err("this copy has not written a block yet".into());
        }
        let lost_end_height = self.skipped_end_height.max(self.get_lost_end_height());
        let mut shards = (self.progress.iter()).flat_map(ArchiveProgress::iter_unrestorable_shards);
        match shards.next().or(self.due_snapshots.first().copied()) {
            Some(shard) => Err(format!("the archive needs a new snapshot of shard {shard}")),
            None if self.retain_from_height < lost_end_height => Err(format!(
                "the archive lacks blocks below master height {lost_end_height}, and a shard's backlog starts at {}",
                self.retain_from_height
            )),
            None => Ok(()),
        }
    }

    /// Fails while the archive does not keep up with the chain.
    pub fn check_health(&self) -> Result<(), String> {
        if let Some(reason) = &self.drill_reason {
            return Err(format!(
                "{reason}; stop this archiver, and replace the archive with an empty one or a backup of the chain"
            ));
        }
        if let Some(error) = self.outage.as_ref().or(self.failure.as_ref()) {
            return Err(error.to_string());
        }
        let Some(progress) = &self.progress else {
            return Err("the archiver has not opened the archive yet".into());
        };
        if (progress.epoch, progress.master_height) < self.refill_target {
            return Err(format!(
                "the archive was lost or rolled back, and is refilled up to master block {} of {}",
                progress.master_height, self.refill_target.1
            ));
        }
        if self.awaits_validator {
            return Err("the archive stays empty until a validator has resumed".into());
        }
        if let Some(error) = self.scrub_failures.values().next() {
            return Err(error.to_string());
        }
        // Only its first write shows what the replicas have pruned.
        if self.has_other_copy
            && progress.master_height == 0
            && self.tip_height.max(self.fetched_height) > MAX_NEW_CHAIN_HEIGHT
        {
            return Err("this copy is empty, and is being refilled".into());
        }
        if self.count_missing_heights() > self.count_lost_heights() {
            return Err(format!(
                "this copy lacks {} master heights, and is being refilled from another copy",
                self.count_missing_heights()
            ));
        }
        match (self.damage.values().next(), self.get_lag()) {
            (Some(name), _) => Err(format!("the archive lacks {name}, and is being refilled")),
            (_, lag) if lag > MAX_READY_LAG_BLOCKS => {
                Err(format!("the archiver is {lag} master blocks behind"))
            }
            _ => Ok(()),
        }
    }

    /// Whether blocks that the replicas could prune may be missing from the archive.
    pub fn has_doubtful_blocks(&self) -> bool {
        !self.damage.is_empty() || self.scrub_failures.contains_key(&Scope::Held)
    }

    /// The number of final master blocks that are not fetched yet.
    pub fn get_lag(&self) -> u64 {
        self.tip_height.saturating_sub(self.fetched_height)
    }

    pub fn get_archived_height(&self) -> u64 {
        (self.progress.as_ref()).map_or(0, |progress| progress.master_height)
    }

    /// Records that within `checked`, exactly the heights in `lost` are lost.
    pub fn set_lost_heights(&mut self, checked: &Range<u64>, lost: &[Range<u64>]) {
        self.lost_heights = subtract_range(&self.lost_heights, checked);
        self.lost_heights.extend_from_slice(lost);
    }

    pub fn is_lost(&self, master_height: u64) -> bool {
        (self.lost_heights.iter()).any(|range| range.contains(&master_height))
    }

    /// The number of master heights of which no copy has every block.
    pub fn count_lost_heights(&self) -> u64 {
        match self.has_other_copy {
            true => self.count_missing_heights().min(self.confirmed_lost_count),
            false => self.count_missing_heights(),
        }
    }

    /// The lost heights, if there is another copy and they are not stored yet.
    pub fn list_unstored_heights(&self) -> Option<Vec<Range<u64>>> {
        (self.has_other_copy && self.stored_lost_heights.as_ref() != Some(&self.lost_heights))
            .then(|| self.lost_heights.clone())
    }

    /// The shortest range with every lost height.
    pub fn get_lost_span(&self) -> Range<u64> {
        let starts = self.lost_heights.iter().map(|range| range.start);
        starts.min().unwrap_or(0)..self.get_lost_end_height()
    }

    /// The number of master heights of which this copy and the replicas lack a block.
    pub fn count_missing_heights(&self) -> u64 {
        let ranges = self.lost_heights.iter();
        ranges.map(|range| range.end - range.start).sum()
    }

    /// The master height from which none is lost.
    pub fn get_lost_end_height(&self) -> u64 {
        let ranges = self.lost_heights.iter();
        ranges.map(|range| range.end).max().unwrap_or(0)
    }
}

/// The non-empty parts of `ranges` outside `removed`.
pub(super) fn subtract_range(ranges: &[Range<u64>], removed: &Range<u64>) -> Vec<Range<u64>> {
    let parts = ranges.iter().flat_map(|range| {
        [
            range.start..range.end.min(removed.start),
            range.start.max(removed.end)..range.end,
        ]
    });
    parts.filter(|range| !range.is_empty()).collect()
}

/// Appends `range` to the ascending `ranges`, merged with the last one if they overlap or adjoin.
pub(super) fn push_range(ranges: &mut Vec<Range<u64>>, range: Range<u64>) {
    match ranges.last_mut() {
        Some(last) if last.end >= range.start => last.end = range.end,
        _ => ranges.push(range),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pass_replaces_only_the_lost_heights_that_it_checked() {
        let mut status = Status::default();
        status.set_lost_heights(&(1..100), &[10..20, 30..40]);
        status.set_lost_heights(&(15..35), &[]);
        assert_eq!(status.lost_heights, [10..15, 35..40]);
        assert_eq!(
            (status.count_lost_heights(), status.get_lost_end_height()),
            (10, 40)
        );
    }

    #[test]
    fn empty_copy_is_unready_before_it_knows_the_tip() {
        let mut status = Status {
            progress: Some(ArchiveProgress::default()),
            fetched_height: 1,
            ..Status::new(true)
        };
        assert_eq!(
            status.check_readiness(),
            Err("this copy has not written a block yet".into())
        );
        status.progress.as_mut().unwrap().master_height = 1;
        assert_eq!(status.check_readiness(), Ok(()));
    }
}
