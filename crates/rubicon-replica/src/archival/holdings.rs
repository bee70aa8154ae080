//! Which unarchived blocks this process's log holds.

use std::sync::Arc;

use rubicon_archive::protocol::ArchiveProgress;
use rubicon_engine::Application;
use rubicon_store::{Location, RecordKey};
use rubicon_types::ShardSet;

use super::{
    acknowledgements::Acknowledgements,
    coverage::{Coverage, Floor, MASTER_CHAIN_INDEX},
    policy::Observation,
    reports::MAX_LAG_BLOCKS,
};
use crate::{blocks::BlockStore, context::ShardMap, process::Process};

pub(super) struct Holdings<A: Application> {
    pub process: Arc<Process>,
    /// The shards at the last update.
    pub shards: ShardMap<BlockStore<A>>,
    pub coverage: Coverage,
    /// The master height up to which the log has every block, or 0 while a shard is behind.
    pub covered_height: u64,
    /// The lowest floor of the shards.
    pub floor: Floor,
    /// Whether the log has skipped a block above the floor.
    pub has_gap: bool,
    /// The shards that such a gap affects.
    pub gap_shards: ShardSet,
    /// Whether the disk is filling.
    pub is_full: bool,
}

impl<A: Application> Holdings<A> {
    pub fn new(process: Arc<Process>, records: &[(RecordKey, Location)]) -> Self {
        Self {
            process,
            shards: ShardMap::default(),
            coverage: Coverage::from_records(records),
            covered_height: 0,
            floor: Floor::from_records(records),
            has_gap: false,
            gap_shards: ShardSet::default(),
            is_full: false,
        }
    }

    /// Resets the coverage of each replica that has stopped. Returns whether the shards have changed.
    pub fn update_shards(&mut self, shards: ShardMap<BlockStore<A>>) -> bool {
        if Arc::ptr_eq(&shards, &self.shards) {
            return false;
        }
        let is_kept = |id| match (shards.get(&id), self.shards.get(&id)) {
            (Some(shard), Some(previous)) => Arc::ptr_eq(shard, previous),
            (shard, _) => shard.is_some(),
        };
        if self.coverage.retain_shards(is_kept) {
            self.log_coverage();
        }
        self.shards = shards;
        true
    }

    pub fn log_coverage(&self) {
        self.floor.append_record(&self.process.store);
        self.coverage.append_records(&self.process.store);
    }

    pub fn is_synced(&self) -> bool {
        (self.shards.values()).all(|shard| shard.status.borrow().is_synced)
    }

    pub fn update_floor(&mut self) {
        let floor_heights = self
            .shards
            .keys()
            .map(|id| self.coverage.get_floor_height(*id));
        if let Some(master_height) = floor_heights.min()
            && master_height != self.floor.master_height
        {
            self.floor = Floor {
                master_height,
                segment: 0,
            };
        }
    }

    /// Applies the acknowledgements to each shard's log and to the coverage, and observes the result.
    pub fn observe_log(&mut self, acknowledgements: &Acknowledgements) -> Observation {
        let get_height = |progress: &&ArchiveProgress| progress.master_height;
        let copies = self.process.network.get_topology().list_archive_copies();
        let newest = acknowledgements.find_progress(&copies, None);
        let mut observation = Observation {
            current_segment: self.process.store.current_segment(),
            master_height: self.process.master.get_state().height,
            archived_height: newest.as_ref().map_or(0, get_height),
            first_block_segment: u64::MAX,
        };
        self.covered_height = self.coverage.advance_height(
            MASTER_CHAIN_INDEX,
            observation.archived_height,
            |height| self.process.master.find_stored_height(height) == Some(height),
        );
        let has_master_gap = self.covered_height < observation.master_height;
        let mut gap_shards = Vec::new();
        for shard in self.shards.values() {
            let local_height = shard.final_height();
            let newest = acknowledgements.find_progress(&copies, Some(shard.id));
            let archived_height = newest.map_or(0, |progress| progress.shards[&shard.id].height);
            shard.log.release_blocks(archived_height);
            let is_stored = |height| shard.log.has_final_block(height);
            let covered_height =
                self.coverage
                    .advance_height(shard.id.0, archived_height, is_stored);
            gap_shards
                .extend((has_master_gap || covered_height < local_height).then_some(shard.id));
            let floor_height = self.coverage.get_floor_height(shard.id);
            let floor_height = floor_height.max(newest.as_ref().map_or(0, get_height));
            self.coverage.set_floor_height(shard.id, floor_height);
            let final_height = shard.read_master_entry(|entry| entry.header.height);
            if covered_height < final_height.saturating_sub(MAX_LAG_BLOCKS) {
                self.covered_height = 0;
            }
            observation.archived_height = observation
                .archived_height
                .min(newest.as_ref().map_or(0, get_height));
            // Pruning copies unfinalized blocks forward, so a stalled shard holds no segment.
            let segment = shard.log.find_unarchived_segment(final_height);
            observation.first_block_segment = observation
                .first_block_segment
                .min(segment.unwrap_or(u64::MAX));
        }
        self.has_gap = has_master_gap || !gap_shards.is_empty();
        self.gap_shards = gap_shards.into_iter().collect();
        observation
    }

    /// Whether this is a verifier that is current, and has the space for old blocks.
    pub fn may_repair(&self) -> bool {
        self.process.is_verifier() && !self.is_full && self.is_synced()
    }
}
