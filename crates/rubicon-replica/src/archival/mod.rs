//! Keeps every final block until each copy of the archive has acknowledged it, beyond the disk budget.
//!
//! A verifier whose disk is filling tells the other replicas of its shards that it is *full*.
//! The other verifiers then report too. One is *complete* if it is not full and has every unarchived
//! block. A full verifier prunes unarchived blocks only while a quorum is complete, and admission
//! stops while the reports rule that out. A collator needs no such quorum, since the verifiers have
//! all of its blocks.
//!
//! A verifier with a gap in its log also asks for reports. It copies whatever its peers keep for the
//! archive, and is not ready until it has. After its start and after any damage, it is neither ready nor
//! complete until it has read its unarchived blocks, and replaced the damaged ones. It keeps rereading
//! them while the archive is far behind or a peer is full, and is complete only after the first such pass.
//!
//! If the archive loses blocks, the acknowledged height falls below a verifier's floor. The verifier
//! then lowers its floor as far as its own log and those of its peers reach.

mod acknowledgements;
mod coverage;
mod policy;
mod repair;
mod report;
mod retired;
mod server;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use rubicon_archive::protocol::ArchiveProgress;
use rubicon_consensus::MasterChain;
use rubicon_engine::Application;
use rubicon_master::compute_quorum;
use rubicon_network::Channel;
use rubicon_store::{Location, RecordKey};
use rubicon_types::{Hash, MonotonicUs, NodeId, Role, ShardId, ShardSet, decode, encode};

use crate::{
    blocks::BlockStore,
    context::{ShardContext, ShardMap, ShardMapWatch},
    process::Process,
    shard_log::RELEASE_KIND,
    snapshot::Snapshots,
};
use acknowledgements::Acknowledgements;
use coverage::{Coverage, Floor, MASTER_CHAIN_INDEX};
use policy::{DiskUsage, Observation, RetentionPolicy};
use repair::{FloorHeights, Repair, RepairKind, RepairRange};
use report::StorageReport;

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// A verifier's statement about its disk counts for this long.
const REPORT_LIFETIME_US: u64 = 2_000_000;
/// A complete verifier may lack this many of a chain's newest blocks.
const MAX_LAG_BLOCKS: u64 = 8;
/// The pause before each scrub, and before each attempt to lower the floor.
const SCRUB_DELAY: Duration = Duration::from_secs(2);
/// How long a copy must keep failing before the lowest reported floors count as false.
const FALSE_FLOOR_TIMEOUT_US: u64 = 10_000_000;

struct ReceivedReport {
    report: StorageReport,
    state: StorageState,
    expires_at_us: MonotonicUs,
}

type RepairJob = BoxFuture<'static, Option<FloorHeights>>;

struct RunningRepair {
    repair: Repair,
    job: RepairJob,
    /// By chain index, the local final height when the job was created.
    start_heights: BTreeMap<u8, u64>,
    /// The store's number of damaged records at that time.
    damaged_record_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum StorageState {
    Full,
    Incomplete,
    Complete,
}

pub(crate) fn start<A: Application>(
    process: &Arc<Process>,
    shard_watch: ShardMapWatch<BlockStore<A>>,
    snapshots: ShardMapWatch<Snapshots<A>>,
    records: &[(RecordKey, Location)],
) {
    server::start(process, snapshots);
    if process.has_archive {
        let floor = Floor::from_records(records);
        let releases = records.iter().filter(|(key, _)| key.kind == RELEASE_KIND);
        let released_height = releases.map(|(key, _)| key.height).max().unwrap_or(0);
        let keeper = HistoryKeeper {
            process: process.clone(),
            shards: ShardMap::default(),
            shard_watch,
            policy: RetentionPolicy::new(released_height, floor),
            acknowledgements: Acknowledgements::default(),
            reports: BTreeMap::new(),
            is_full: false,
            coverage: Coverage::from_records(records),
            covered_height: 0,
            floor,
            has_gap: false,
            gap_shards: ShardSet::default(),
            unverified_height: Some(u64::MAX),
            damaged_record_count: 0,
            is_scrubbed: false,
            has_failed_scrub: false,
            copy_failed_at_us: None,
            repair: None,
            is_floor_outdated: false,
            floor_job: None,
            needed_segment: 0,
        };
        process.runtime.spawn("archival", keeper.run());
    }
}

/// Makes a new replica's log keep its unarchived blocks.
pub(crate) fn track_shard(shard: &BlockStore<impl Application>) {
    if shard.process.has_archive {
        shard.log.track_unarchived_blocks();
        (shard.status).send_modify(|status| status.lacks_history = shard.process.keeps_history);
    }
}

/// Whether `progress` is for the local restart epoch, and no local master block contradicts it.
async fn is_on_local_chain(master: &MasterChain, progress: &ArchiveProgress) -> bool {
    let is_reached = progress.master_height <= master.get_state().height;
    let hashes = master
        .read_block(progress.master_height)
        .await
        .zip(progress.master_hash);
    is_reached
        && progress.epoch == master.finality().latest_restart_epoch().number()
        && hashes.is_none_or(|(local, hash)| local.block.hash() == hash)
}

struct HistoryKeeper<A: Application> {
    process: Arc<Process>,
    shard_watch: ShardMapWatch<BlockStore<A>>,
    /// The value of `shard_watch` at the last update.
    shards: ShardMap<BlockStore<A>>,
    policy: RetentionPolicy,
    acknowledgements: Acknowledgements,
    reports: BTreeMap<NodeId, ReceivedReport>,
    is_full: bool,
    coverage: Coverage,
    /// See [`StorageReport::covered_height`].
    covered_height: u64,
    /// The oldest segment that the archive needed at the last update.
    needed_segment: u64,
    /// The lowest floor of the shards.
    floor: Floor,
    /// Whether the log has skipped a block above the floor.
    has_gap: bool,
    /// The shards that such a gap affects.
    gap_shards: ShardSet,
    /// The unarchived blocks up to this master height may be damaged. It is `u64::MAX` until the first sync.
    unverified_height: Option<u64>,
    /// The store's number of damaged records at the last update.
    damaged_record_count: usize,
    /// Whether scrubs are repeating, and the last one has left every block intact.
    is_scrubbed: bool,
    /// Whether a scrub that readiness or a peer waits for has failed. Its retries are paced.
    has_failed_scrub: bool,
    /// When the copy that closes the current gap first failed.
    copy_failed_at_us: Option<MonotonicUs>,
    repair: Option<RunningRepair>,
    /// Whether the archive needs blocks below the floor, and no attempt to lower it has ended yet.
    is_floor_outdated: bool,
    floor_job: Option<RepairJob>,
}

impl<A: Application> HistoryKeeper<A> {
    async fn run(mut self) {
        let (network, runtime) = (self.process.network.clone(), self.process.runtime.clone());
        let mut acknowledgements = network.register(Channel::ArchiveProgress);
        let mut reports = network.register(Channel::Storage);
        let mut timer = runtime.sleep(Duration::ZERO);
        loop {
            let repair = OptionFuture::from(self.repair.as_mut().map(|running| &mut running.job));
            let floor_job = OptionFuture::from(self.floor_job.as_mut());
            tokio::select! {
                biased;
                () = &mut timer => {
                    self.update_shards();
                    let was_synced = self.is_synced();
                    self.update_retention().await;
                    self.publish_status(was_synced);
                    timer = runtime.sleep(UPDATE_INTERVAL);
                }
                Some(floor_heights) = repair => {
                    if self.finish_repair(floor_heights) {
                        timer = runtime.sleep(Duration::ZERO);
                    }
                }
                Some(floor_heights) = floor_job => self.lower_floors(floor_heights.unwrap_or_default()),
                Some((origin, bytes)) = acknowledgements.recv() => self.handle_acknowledgement(origin, &bytes).await,
                Some((origin, bytes)) = reports.recv() => self.handle_report(origin, &bytes),
            }
        }
    }

    /// Cancels the jobs that cover other shards than the process now holds, and resets the coverage
    /// of each replica that has stopped.
    fn update_shards(&mut self) {
        let shards = self.shard_watch.borrow().clone();
        if Arc::ptr_eq(&shards, &self.shards) {
            return;
        }
        let is_kept = |id| match (shards.get(&id), self.shards.get(&id)) {
            (Some(shard), Some(previous)) => Arc::ptr_eq(shard, previous),
            (shard, _) => shard.is_some(),
        };
        if self.coverage.retain_shards(is_kept) {
            self.log_coverage();
        }
        (self.shards, self.repair, self.floor_job) = (shards, None, None);
    }

    /// Accepts only the shards that the topology assigns to `origin`, and only for the local chain.
    async fn handle_acknowledgement(&mut self, origin: NodeId, bytes: &[u8]) {
        let process = &self.process;
        let shards = process
            .network
            .get_topology()
            .list_archived_shards(origin, process.genesis.shard_count());
        if let Ok(mut progress) = decode::<ArchiveProgress>(bytes)
            && !shards.is_empty()
            && is_on_local_chain(&process.master, &progress).await
        {
            progress.shards.retain(|shard, _| shards.contains(*shard));
            let copies = process.network.get_topology().list_archive_copies();
            self.acknowledgements.insert(&copies, origin, progress);
        }
    }

    fn handle_report(&mut self, origin: NodeId, bytes: &[u8]) {
        let Ok(report) = decode::<StorageReport>(bytes) else {
            return;
        };
        let min_height = (self.process.master.get_state().height).saturating_sub(MAX_LAG_BLOCKS);
        let state = match report.is_full {
            true => StorageState::Full,
            false if report.covered_height < min_height => StorageState::Incomplete,
            false => StorageState::Complete,
        };
        let expires_at_us = self.process.runtime.monotonic_us() + REPORT_LIFETIME_US;
        self.reports.insert(
            origin,
            ReceivedReport {
                report,
                state,
                expires_at_us,
            },
        );
    }

    fn send_report(&self, recipient: NodeId) {
        if !self.process.is_verifier() {
            return;
        }
        let has_floors = self.is_synced() && !self.policy.has_released_blocks();
        // A collator stops admission for an incomplete verifier, but not for a silent one.
        let awaits_only_scrub =
            !(self.is_scrubbed || self.is_full || self.has_gap || self.is_floor_outdated)
                && self.unverified_height.is_none()
                && self.covered_height > 0;
        let role = self.process.network.get_topology().get_role(recipient);
        if awaits_only_scrub && matches!(role, Some(Role::Collator { .. })) {
            return;
        }
        let is_intact = self.is_scrubbed && self.unverified_height.is_none();
        let report = StorageReport {
            is_full: self.is_full,
            is_current: self.is_synced() && !self.is_floor_outdated,
            covered_height: match is_intact && !self.is_floor_outdated {
                true => self.covered_height,
                false => 0,
            },
            has_gap: self.has_gap,
            floor_heights: (self.shards.keys())
                .filter(|id| has_floors && !self.gap_shards.contains(**id))
                .map(|id| (*id, self.coverage.get_floor_height(*id)))
                .collect(),
        };
        (self.process.network).send(recipient, Channel::Storage, encode(&report).into());
    }

    async fn update_retention(&mut self) {
        let store = self.process.store.clone();
        let free_bytes = store.read_free_bytes().await;
        let now_us = self.process.runtime.monotonic_us();
        (self.reports).retain(|_, received| now_us < received.expires_at_us);
        let observation = self.observe_log();
        let needed_segment = self.policy.handle_observation(observation);
        self.update_floor();
        self.floor = self.floor.max(Floor {
            master_height: observation.archived_height,
            segment: needed_segment,
        });
        if std::mem::replace(&mut self.needed_segment, needed_segment) < needed_segment {
            self.log_coverage();
        }
        let usage = DiskUsage {
            unarchived_bytes: store.count_bytes_from(needed_segment),
            budget_bytes: store.budget_bytes(),
            free_bytes,
        };
        let copies = self.process.network.get_topology().list_archive_copies();
        let shards = self.shards.keys().copied().collect();
        (self.acknowledgements).update_policy(&copies, shards, usage.is_filling());
        let has_quorum = |shard: &Arc<BlockStore<A>>| {
            let complete_peers = self
                .list_verifiers(shard, StorageState::Complete)
                .into_iter()
                .filter(|node| *node != self.process.network.local_id());
            complete_peers.count() >= compute_quorum(shard.get_holders().verifiers.len())
        };
        let is_kept_elsewhere = !self.process.is_verifier() || self.shards.values().all(has_quorum);
        if self.policy.decide_release(usage, is_kept_elsewhere) {
            tracing::error!(
                free_bytes,
                "the disk is nearly full; pruning unarchived blocks that a quorum keeps"
            );
            self.shards
                .values()
                .for_each(|shard| shard.log.release_blocks(shard.final_height()));
            // Pruning syncs the log first, and keeps this record until the blocks are archived.
            let key = RecordKey {
                kind: RELEASE_KIND,
                shard: u8::MAX,
                height: self.policy.released_height(),
                hash: Hash::ZERO,
            };
            store.retain_segments(store.append(key, Bytes::new()).segment);
        } else {
            store.retain_segments(needed_segment);
        }
        self.is_full = self.policy.update_fullness(usage);
        self.update_repair(usage);
        self.update_floor_job();
        metrics::gauge!("rubicon_unarchived_bytes").set(usage.unarchived_bytes as f64);
        metrics::gauge!("rubicon_unarchived_budget_ratio")
            .set(usage.unarchived_bytes as f64 / usage.budget_bytes as f64);
        metrics::gauge!("rubicon_storage_full").set(u8::from(self.is_full));
    }

    fn log_coverage(&self) {
        self.floor.append_record(&self.process.store);
        self.coverage.append_records(&self.process.store);
    }

    fn is_synced(&self) -> bool {
        (self.shards.values()).all(|shard| shard.status.borrow().is_synced)
    }

    fn update_floor(&mut self) {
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

    fn update_unverified_height(&mut self) {
        let damaged_record_count = self.process.store.count_damaged_records();
        if std::mem::replace(&mut self.damaged_record_count, damaged_record_count)
            != damaged_record_count
        {
            self.unverified_height = Some(u64::MAX);
        }
        if self.is_synced() {
            self.unverified_height = (self.unverified_height)
                .map(|height| height.min(self.process.master.get_state().height))
                .filter(|height| *height > self.floor.master_height);
        }
    }

    /// Starts the repair that is due, in place of any that does not cover it.
    fn update_repair(&mut self, usage: DiskUsage) {
        self.update_unverified_height();
        let has_full_peer = (self.shards.values())
            .any(|shard| !self.list_verifiers(shard, StorageState::Full).is_empty());
        let repeats_scrubs = usage.is_archive_behind() || has_full_peer;
        self.is_scrubbed &= repeats_scrubs;
        let is_awaited = self.unverified_height.is_some() || (has_full_peer && !self.is_scrubbed);
        self.has_failed_scrub &= is_awaited;
        self.copy_failed_at_us.take_if(|_| !self.has_gap);
        let scrub_kind = match is_awaited && !self.has_failed_scrub {
            true => Some(RepairKind::Scrub),
            false => (is_awaited || repeats_scrubs).then_some(RepairKind::PacedScrub),
        };
        let due = self.find_due_repair(scrub_kind);
        if let (Some(running), Some(due)) = (&self.repair, &due)
            && running.repair.narrow_ranges(due)
        {
            return;
        }
        self.repair = due.map(|repair| {
            let (process, shards) = (self.process.clone(), self.shards.clone());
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

    fn find_due_repair(&self, scrub_kind: Option<RepairKind>) -> Option<Repair> {
        let kind = match () {
            () if !self.process.is_verifier() || self.is_full || !self.is_synced() => return None,
            () if self.has_gap => RepairKind::Copy,
            () => scrub_kind?,
        };
        let mut ranges = BTreeMap::new();
        for shard in self.shards.values() {
            let min_height = self.coverage.get_floor_height(shard.id);
            let required_height = match kind {
                RepairKind::Copy if !self.gap_shards.contains(shard.id) => continue,
                RepairKind::Copy => self.list_reported_floors(shard)?.into_iter().min(),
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

    /// The floors of the other synced verifiers of `shard`, once they and this process are a quorum.
    /// Within the fault model, one of them then has every block. A joining process needs at least one report.
    fn list_reported_floors(&self, shard: &ShardContext) -> Option<Vec<u64>> {
        let verifiers = &shard.get_holders().verifiers;
        let reports = (verifiers.keys().filter_map(|node| self.reports.get(node)))
            .filter(|received| received.report.is_current);
        let is_joining = !verifiers.contains_key(&self.process.network.local_id());
        let min_report_count = (compute_quorum(verifiers.len()) - 1).max(is_joining.into());
        let get_floor_height =
            |received: &ReceivedReport| received.report.floor_heights.get(&shard.id).copied();
        (reports.clone().count() >= min_report_count)
            .then(|| reports.filter_map(get_floor_height).collect())
    }

    /// A floor of `shard` that an honest verifier has reported or undercut, whatever the faulty ones
    /// report. More verifiers than may be faulty have each block, and any silent one may be among them.
    fn find_confirmed_floor(&self, shard: ShardId) -> Option<u64> {
        let shard = self.shards.get(&shard)?;
        let verifiers = &shard.get_holders().verifiers;
        let mut floor_heights = self.list_reported_floors(shard)?;
        floor_heights.sort_unstable();
        let local_count = usize::from(verifiers.contains_key(&self.process.network.local_id()));
        let silent_count = verifiers.len() - local_count - floor_heights.len();
        let max_faulty_count = verifiers.len() - compute_quorum(verifiers.len());
        (floor_heights.get(max_faulty_count.checked_sub(silent_count)?)).copied()
    }

    /// Returns whether the repair has changed what this process reports.
    fn finish_repair(&mut self, floor_heights: Option<FloorHeights>) -> bool {
        let running = self.repair.take().expect("a repair was running");
        let (kind, ranges) = (running.repair.kind, running.repair.get_ranges());
        let Some(floor_heights) = floor_heights else {
            return false;
        };
        let now_us = self.process.runtime.monotonic_us();
        let has_timed_out = kind == RepairKind::Copy
            && (self.copy_failed_at_us)
                .is_some_and(|at_us| at_us + FALSE_FLOOR_TIMEOUT_US <= now_us);
        let is_incomplete = |(shard, height): &(&ShardId, &u64)| {
            let confirmed_height = self.find_confirmed_floor(**shard).filter(|_| has_timed_out);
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
                self.coverage.advance_height(chain_index, height, |_| false);
            }
        }
        for (shard, master_height) in floor_heights {
            self.coverage.set_floor_height(shard, master_height);
        }
        self.update_floor();
        tracing::info!(
            master_height = self.floor.master_height,
            "copied the unarchived blocks"
        );
        self.log_coverage();
        true
    }

    /// Keeps trying to lower each floor that is above its shard's acknowledgement.
    fn update_floor_job(&mut self) {
        let is_due = !self.list_retracted_ranges().is_empty()
            && self.process.is_verifier()
            && self.is_synced()
            && !(self.is_full || self.has_gap);
        if !is_due {
            (self.floor_job, self.is_floor_outdated) = (None, false);
        } else if self.floor_job.is_none() {
            self.is_floor_outdated = true;
            self.start_floor_job();
        }
    }

    /// The shards that have an acknowledgement which covers less than their floor.
    fn list_retracted_ranges(&self) -> BTreeMap<ShardId, RepairRange> {
        let find_range = |&shard: &ShardId| {
            let range = RepairRange {
                required_height: None,
                min_height: self.acknowledgements.find_highest_height(shard)?,
            };
            (range.min_height < self.coverage.get_floor_height(shard)).then_some((shard, range))
        };
        self.shards.keys().filter_map(find_range).collect()
    }

    fn start_floor_job(&mut self) {
        let ranges = self.list_retracted_ranges();
        let floor_heights = ranges.keys().map(|id| self.coverage.get_floor_height(*id));
        let start_height = floor_heights.max().unwrap_or(0);
        let repair = Repair::new(RepairKind::Copy, ranges);
        let job = repair.restore_blocks(self.process.clone(), self.shards.clone(), start_height);
        let delay = self.process.runtime.sleep(SCRUB_DELAY);
        self.floor_job = Some(delay.then(|()| job).boxed());
    }

    fn lower_floors(&mut self, mut floor_heights: FloorHeights) {
        floor_heights.retain(|shard, height| *height < self.coverage.get_floor_height(*shard));
        if let Some(&master_height) = floor_heights.values().min() {
            tracing::info!(
                master_height,
                "keeping the blocks that the archive has lost"
            );
            for (shard, master_height) in floor_heights {
                self.coverage.set_floor_height(shard, master_height);
            }
            self.update_floor();
            self.log_coverage();
        }
        self.is_floor_outdated = false;
        self.start_floor_job();
    }

    /// Applies the acknowledgements to each shard's log and to the coverage, and observes the result.
    fn observe_log(&mut self) -> Observation {
        let get_height = |progress: &&ArchiveProgress| progress.master_height;
        let copies = self.process.network.get_topology().list_archive_copies();
        let newest = self.acknowledgements.find_progress(&copies, None);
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
            let newest = (self.acknowledgements).find_progress(&copies, Some(shard.id));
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

    /// `was_synced` is from before the log was observed, because a sync can leave a new gap.
    fn publish_status(&self, was_synced: bool) {
        // A full verifier repairs nothing, and no peer counts on it.
        let is_unverified = self.unverified_height.is_some() && !self.is_full;
        let repairing = self
            .reports
            .iter()
            .filter(|(_, received)| received.report.has_gap);
        let mut recipients: BTreeSet<_> = repairing.map(|(node, _)| *node).collect();
        for shard in self.shards.values() {
            let member_count = shard.get_holders().verifiers.len();
            let [full_count, incomplete_count] = [StorageState::Full, StorageState::Incomplete]
                .map(|state| self.list_verifiers(shard, state).len());
            let is_full = full_count > 0
                && member_count - full_count - incomplete_count < compute_quorum(member_count);
            shard.status.send_if_modified(|status| {
                let lacks_history =
                    self.process.keeps_history && (self.has_gap || is_unverified || !was_synced);
                let previous = (status.is_storage_full, status.lacks_history);
                (status.is_storage_full, status.lacks_history) = (is_full, lacks_history);
                previous != (is_full, lacks_history)
            });
            recipients.extend(
                shard
                    .get_holders()
                    .providers
                    .iter()
                    .copied()
                    .filter(|_| self.is_full || self.has_gap || full_count > 0),
            );
        }
        recipients
            .into_iter()
            .for_each(|recipient| self.send_report(recipient));
    }

    /// The verifiers of `shard` whose current report is `state`.
    fn list_verifiers(&self, shard: &ShardContext, state: StorageState) -> Vec<NodeId> {
        let has_state = |node: &NodeId| {
            self.reports
                .get(node)
                .is_some_and(|received| received.state == state)
        };
        let holders = shard.get_holders();
        holders
            .verifiers
            .keys()
            .copied()
            .filter(has_state)
            .collect()
    }
}
