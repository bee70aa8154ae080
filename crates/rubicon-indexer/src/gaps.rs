//! The parts of the chain that the index lacks, and the watch for their return to the archive.

use std::{ops::RangeInclusive, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_archive::Result;

use crate::{ArchiveReader, History, database::Database, source::LoadedBlock, tip::Tip};

/// How often the archive is asked for lost blocks.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// The most gaps that one attempt looks at. The next attempt continues with the others.
const MAX_RETRIED_GAPS: usize = 4;

/// A range of master heights. Its times are stored in another row, which version 0.4.0 lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gap {
    pub first_height: u64,
    pub last_height: u64,
    /// A lower bound on the chain time of its blocks, and an upper one if that is known.
    #[borsh(skip)]
    pub times_ms: (u64, Option<u64>),
}

impl Gap {
    pub fn new(heights: RangeInclusive<u64>, times_ms: RangeInclusive<u64>) -> Self {
        Self {
            first_height: *heights.start(),
            last_height: *heights.end(),
            times_ms: (*times_ms.start(), Some(*times_ms.end())),
        }
    }

    /// Whether it may hold a block from `from_time_ms` up to, but excluding, `to_time_ms`.
    pub fn overlaps_times(&self, from_time_ms: Option<u64>, to_time_ms: Option<u64>) -> bool {
        let (first_time_ms, last_time_ms) = self.times_ms;
        to_time_ms.is_none_or(|time_ms| first_time_ms < time_ms)
            && (last_time_ms.is_none() || from_time_ms <= last_time_ms)
    }

    /// Adds it to the ascending `gaps`, merged with those that it overlaps or adjoins.
    pub fn merge_into(mut self, gaps: &mut Vec<Self>) {
        gaps.retain(|gap| {
            let is_merged = gap.first_height <= self.last_height + 1
                && self.first_height <= gap.last_height + 1;
            if is_merged {
                self.first_height = self.first_height.min(gap.first_height);
                self.times_ms.0 = self.times_ms.0.min(gap.times_ms.0);
                (self.last_height, self.times_ms.1) =
                    (self.last_height, self.times_ms.1).max((gap.last_height, gap.times_ms.1));
            }
            !is_merged
        });
        gaps.push(self);
        gaps.sort_unstable();
    }
}

/// The lost blocks within the retention window, from master height `min_height`.
fn list_losses(tip: &Tip, min_height: u64) -> Vec<RangeInclusive<u64>> {
    let first_time_ms = tip.get_time_ms().checked_sub(tip.retention_ms);
    (tip.lost_blocks.iter())
        .filter(|gap| gap.overlaps_times(first_time_ms, None))
        .map(|gap| gap.first_height.max(min_height)..=gap.last_height)
        .filter(|heights| !heights.is_empty())
        .collect()
}

/// The number of master heights at which the index lacks a block that it should have. Protocol
/// version 1 had no archive, so only an archiver can count its losses.
pub(crate) fn count_incomplete_heights(tip: &Tip, history: &History) -> usize {
    list_losses(tip, history.get_v1_end_height())
        .into_iter()
        .map(Iterator::count)
        .sum()
}

/// Returns the first or last master height of a loss once the archive has all of its blocks. A
/// rebuild then shrinks that loss, so rebuilds do not repeat.
pub(crate) async fn wait_for_restored_block(database: &Database, history: &History) -> u64 {
    let mut losses = Vec::new();
    loop {
        if losses.is_empty() {
            losses = list_losses(&database.get_tip(), 1);
        }
        for heights in losses.split_off(losses.len().saturating_sub(MAX_RETRIED_GAPS)) {
            let reader = history.reader().clone_without_cache();
            for height in [*heights.start(), *heights.end()] {
                if is_archived(&reader, height).await == Ok(true) {
                    history.reader().clear_cache();
                    return height;
                }
            }
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn is_archived(reader: &ArchiveReader, master_height: u64) -> Result<bool> {
    let Some(master) = reader.read_master_block(master_height).await? else {
        return Ok(false);
    };
    for header in &master.headers {
        if LoadedBlock::read(reader, header).await?.is_none() {
            return Ok(false);
        }
    }
    Ok(true)
}
