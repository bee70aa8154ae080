//! When a verifier copies, scrubs or takes back unarchived blocks.

use std::{collections::BTreeMap, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use rubicon_engine::Application;
use rubicon_types::{MonotonicUs, ShardId};

use super::{
    acknowledgements::Acknowledgements,
    coverage::MASTER_CHAIN_INDEX,
    holdings::Holdings,
    policy::DiskUsage,
    repair::{FloorHeights, Repair, RepairKind, RepairRange},
    reports::{PeerReports, StorageState},
};

/// The pause before each scrub, and before each attempt to lower the floor.
const SCRUB_DELAY: Duration = Duration::from_secs(2);
/// How long a copy must keep failing before the lowest reported floors count as false.
const FALSE_FLOOR_TIMEOUT_US: u64 = 10_000_000;

type RepairJob = BoxFuture<'static, Option<FloorHeights>>;

struct RunningRepair {
    repair: Repair,
    job: RepairJob,
    /// By chain index, the local final height when the job was created.
    start_heights: BTreeMap<u8, u64>,
    /// The store's number of damaged records at that time.
    damaged_record_count: usize,
}

/// The result of a job.
pub(super) enum RepairEvent {
    RepairEnded(Option<FloorHeights>),
    FloorJobEnded(FloorHeights),
}

pub(super) struct Repairs {
    /// The unarchived blocks up to this master height may be damaged. It is `u64::MAX` until the first sync.
    pub unverified_height: Option<u64>,
    /// The store's number of damaged records at the last update.
    damaged_record_count: usize,
    /// Whether scrubs are repeating, and the last one has left every block intact.
    pub is_scrubbed: bool,
    /// Whether a scrub that readiness or a peer waits for has failed. Its retries are paced.
    has_failed_scrub: bool,
    /// When the copy that closes the current gap first failed.
    copy_failed_at_us: Option<MonotonicUs>,
    repair: Option<RunningRepair>,
    /// Whether the archive needs blocks below the floor, and no attempt to lower it has ended yet.
    pub is_floor_outdated: bool,
    floor_job: Option<RepairJob>,
}

impl Repairs {
    pub fn new() -> Self {
        Self {
            unverified_height: Some(u64::MAX),
            damaged_record_count: 0,
            is_scrubbed: false,
            has_failed_scrub: false,
            copy_failed_at_us: None,
            repair: None,
            is_floor_outdated: false,
            floor_job: None,
        }
    }

    pub fn cancel_jobs(&mut self) {
        (self.repair, self.floor_job) = (None, None);
    }

    /// Runs the jobs until one ends, or returns `None` if there is none. Cancel safe.
    pub async fn wait_for_event(&mut self) -> Option<RepairEvent> {
        let repair = OptionFuture::from(self.repair.as_mut().map(|running| &mut running.job));
        let floor_job = OptionFuture::from(self.floor_job.as_mut());
        tokio::select! {
            biased;
            Some(heights) = repair => Some(RepairEvent::RepairEnded(heights)),
            Some(heights) = floor_job => Some(RepairEvent::FloorJobEnded(heights.unwrap_or_default())),
            else => None,
        }
    }

    /// Starts the repair that is due, in place of any that does not cover it.
    pub fn update_repair<A: Application>(
        &mut self,
        holdings: &Holdings<A>,
        reports: &PeerReports,
        usage: DiskUsage,
    ) {
        self.update_unverified_height(holdings);
        let has_full_peer = (holdings.shards.values())
            .any(|shard| !reports.list_verifiers(shard, StorageState::Full).is_empty());
        let repeats_scrubs = usage.is_archive_behind() || has_full_peer;
        self.is_scrubbed &= repeats_scrubs;
        let is_awaited = self.unverified_height.is_some() || (has_full_peer && !self.is_scrubbed);
        self.has_failed_scrub &= is_awaited;
        self.copy_failed_at_us.take_if(|_| !holdings.has_gap);
        let scrub_kind = match is_awaited && !self.has_failed_scrub {
            true => Some(RepairKind::Scrub),
            false => (is_awaited || repeats_scrubs).then_some(RepairKind::PacedScrub),
        };
        let due = self.find_due_repair(holdings, reports, scrub_kind);
        if let (Some(running), Some(due)) = (&self.repair, &due)
            && running.repair.narrow_ranges(due)
        {
            return;
        }
        self.repair = due.map(|repair| {
            let (process, shards) = (holdings.process.clone(), holdings.shards.clone());
            let master_height = process.master.get_state().height;
            let shard_heights = shards
                .values()
                .map(|shard| (shard.id.0, shard.final_height()));
            let delay = SCRUB_DELAY * u32::from(repair.kind == RepairKind::PacedScrub);
            let delay = process.runtime.sleep(delay);
            RunningRepair {
                start_heights: shard_heights
                    .chain([(MASTER_CHAIN_INDEX, master_height)])
                    .collect(),
                damaged_record_count: self.damaged_record_count,
                repair: repair.clone(),
                job: (delay.then(move |()| repair.restore_blocks(process, shards, master_height)))
                    .boxed(),
            }
        });
    }

    fn update_unverified_height<A: Application>(&mut self, holdings: &Holdings<A>) {
        let damaged_record_count = holdings.process.store.count_damaged_records();
        if std::mem::replace(&mut self.damaged_record_count, damaged_record_count)
            != damaged_record_count
        {
            self.unverified_height = Some(u64::MAX);
        }
        if holdings.is_synced() {
            self.unverified_height = (self.unverified_height)
                .map(|height| height.min(holdings.process.master.get_state().height))
                .filter(|height| *height > holdings.floor.master_height);
        }
    }

    fn find_due_repair<A: Application>(
        &self,
        holdings: &Holdings<A>,
        reports: &PeerReports,
        scrub_kind: Option<RepairKind>,
    ) -> Option<Repair> {
        let kind = match () {
            () if !holdings.may_repair() => return None,
            () if holdings.has_gap => RepairKind::Copy,
            () => scrub_kind?,
        };
        let mut ranges = BTreeMap::new();
        for shard in holdings.shards.values() {
            let min_height = holdings.coverage.get_floor_height(shard.id);
            let required_height = match kind {
                RepairKind::Copy if !holdings.gap_shards.contains(shard.id) => continue,
                RepairKind::Copy => reports.list_reported_floors(shard)?.into_iter().min(),
                _ => Some(min_height),
            };
            let range = RepairRange {
                required_height: required_height.map(|height| height.max(min_height)),
                min_height,
            };
            ranges.insert(shard.id, range);
        }
        Some(Repair::new(kind, ranges))
    }

    /// Returns whether the repair has changed what this process reports.
    pub fn finish_repair<A: Application>(
        &mut self,
        holdings: &mut Holdings<A>,
        reports: &PeerReports,
        floor_heights: Option<FloorHeights>,
    ) -> bool {
        let running = self.repair.take().expect("a repair was running");
        let (kind, ranges) = (running.repair.kind, running.repair.get_ranges());
        let Some(floor_heights) = floor_heights else {
            return false;
        };
        let now_us = holdings.process.runtime.monotonic_us();
        let has_timed_out = kind == RepairKind::Copy
            && (self.copy_failed_at_us)
                .is_some_and(|at_us| at_us + FALSE_FLOOR_TIMEOUT_US <= now_us);
        let is_incomplete = |(shard, height): &(&ShardId, &u64)| {
            let confirmed_height = (holdings.shards.get(shard).filter(|_| has_timed_out))
                .and_then(|shard| reports.find_confirmed_floor(shard));
            (ranges[shard].required_height)
                .map(|required_height| required_height.max(confirmed_height.unwrap_or(0)))
                .is_some_and(|required_height| **height > required_height)
        };
        if let Some((shard, &master_height)) =
            (floor_heights.iter().filter(is_incomplete)).max_by_key(|(_, height)| **height)
        {
            tracing::warn!(
                shard = shard.0,
                master_height,
                "no peer has sent an unarchived block"
            );
            if kind == RepairKind::Copy {
                self.copy_failed_at_us.get_or_insert(now_us);
            } else {
                self.has_failed_scrub = true;
                self.unverified_height = self.unverified_height.max(Some(master_height));
            }
            return false;
        }
        if kind != RepairKind::Copy {
            self.is_scrubbed = true;
            // Another read may have found damage in a block that the scrub had passed.
            if running.damaged_record_count == self.damaged_record_count {
                self.unverified_height = None;
            }
            return kind == RepairKind::Scrub;
        }
        for (chain_index, height) in running.start_heights {
            if chain_index == MASTER_CHAIN_INDEX || ranges.contains_key(&ShardId(chain_index)) {
                holdings
                    .coverage
                    .advance_height(chain_index, height, |_| false);
            }
        }
        for (shard, master_height) in floor_heights {
            holdings.coverage.set_floor_height(shard, master_height);
        }
        holdings.update_floor();
        tracing::info!(
            master_height = holdings.floor.master_height,
            "copied the unarchived blocks"
        );
        holdings.log_coverage();
        true
    }

    /// Keeps trying to lower each floor that is above its shard's acknowledgement.
    pub fn update_floor_job<A: Application>(
        &mut self,
        holdings: &Holdings<A>,
        acknowledgements: &Acknowledgements,
    ) {
        let is_due = !list_retracted_ranges(holdings, acknowledgements).is_empty()
            && holdings.may_repair()
            && !holdings.has_gap;
        if !is_due {
            (self.floor_job, self.is_floor_outdated) = (None, false);
        } else if self.floor_job.is_none() {
            self.is_floor_outdated = true;
            self.start_floor_job(holdings, acknowledgements);
        }
    }

    fn start_floor_job<A: Application>(
        &mut self,
        holdings: &Holdings<A>,
        acknowledgements: &Acknowledgements,
    ) {
        let ranges = list_retracted_ranges(holdings, acknowledgements);
        let floor_heights = ranges
            .keys()
            .map(|id| holdings.coverage.get_floor_height(*id));
        let start_height = floor_heights.max().unwrap_or(0);
        let repair = Repair::new(RepairKind::Copy, ranges);
        let job = repair.restore_blocks(
            holdings.process.clone(),
            holdings.shards.clone(),
            start_height,
        );
        let delay = holdings.process.runtime.sleep(SCRUB_DELAY);
        self.floor_job = Some(delay.then(|()| job).boxed());
    }

    pub fn lower_floors<A: Application>(
        &mut self,
        holdings: &mut Holdings<A>,
        acknowledgements: &Acknowledgements,
        mut floor_heights: FloorHeights,
    ) {
        floor_heights.retain(|shard, height| *height < holdings.coverage.get_floor_height(*shard));
        if let Some(&master_height) = floor_heights.values().min() {
            tracing::info!(
                master_height,
                "keeping the blocks that the archive has lost"
            );
            for (shard, master_height) in floor_heights {
                holdings.coverage.set_floor_height(shard, master_height);
            }
            holdings.update_floor();
            holdings.log_coverage();
        }
        self.is_floor_outdated = false;
        self.start_floor_job(holdings, acknowledgements);
    }
}

/// The shards that have an acknowledgement which covers less than their floor.
fn list_retracted_ranges(
    holdings: &Holdings<impl Application>,
    acknowledgements: &Acknowledgements,
) -> BTreeMap<ShardId, RepairRange> {
    let find_range = |&shard: &ShardId| {
        let range = RepairRange {
            required_height: None,
            min_height: acknowledgements.find_highest_height(shard)?,
        };
        (range.min_height < holdings.coverage.get_floor_height(shard)).then_some((shard, range))
    };
    holdings.shards.keys().filter_map(find_range).collect()
}
