//! Keeps every final block until an archiver has acknowledged it, beyond the disk budget.
//!
//! A verifier whose disk is filling tells the other replicas of its shards that it is *full*.
//! The other verifiers then report too. One is *complete* if it is not full and has every unarchived
//! block. A full verifier prunes unarchived blocks only while a quorum is complete, and admission
//! stops while the reports rule that out. A collator needs no such quorum, since the verifiers have
//! all of its blocks.
//!
//! A verifier with a gap in its log also asks for reports. It copies whatever its peers keep for the
//! archive, and is not ready until it has. While the archive is far behind, every verifier rereads
//! its unarchived blocks, and replaces the damaged ones.
//!
//! If the archive loses blocks, the acknowledged height falls below a verifier's floor. The verifier
//! then lowers its floor as far as its own log and those of its peers reach.

mod coverage;
mod policy;
mod repair;
mod server;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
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
use rubicon_types::{Hash, MonotonicUs, NodeId, ShardId, decode, encode};

use crate::{
    blocks::BlockStore,
    context::{ShardContext, ShardMap, ShardMapWatch},
    process::Process,
    shard_log::RELEASE_KIND,
    snapshot::Snapshots,
};
use coverage::{Coverage, Floor, MASTER_CHAIN_INDEX};
use policy::{DiskUsage, Observation, RetentionPolicy};
use repair::Repair;

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// A verifier's statement about its disk counts for this long.
const REPORT_LIFETIME_US: u64 = 2_000_000;
/// A complete verifier may lack this many of a chain's newest blocks.
const MAX_LAG_BLOCKS: u64 = 8;
/// The pause before each scrub, and before each attempt to lower the floor.
const SCRUB_DELAY: Duration = Duration::from_secs(2);

#[derive(BorshSerialize, BorshDeserialize)]
struct StorageReport {
    is_full: bool,
    /// False while the sender catches up or lowers its floor, when it may have more than it reports.
    is_current: bool,
    /// The master height up to which the sender has every unarchived block; 0 if a shard lacks one.
    covered_height: u64,
    /// Whether the sender needs its peers' reports for a repair.
    has_gap: bool,
    /// The sender keeps every block above this master height. `None` if it has a gap or has given some up.
    floor_height: Option<u64>,
}

struct ReceivedReport {
    report: StorageReport,
    state: StorageState,
    expires_at_us: MonotonicUs,
}

type RepairJob = BoxFuture<'static, Option<BTreeMap<ShardId, u64>>>;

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
            acknowledgements: BTreeMap::new(),
            reports: BTreeMap::new(),
            is_full: false,
            coverage: Coverage::from_records(records),
            covered_height: 0,
            floor,
            has_gap: false,
            has_damage: false,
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
    /// The latest one of each archiver.
    acknowledgements: BTreeMap<NodeId, ArchiveProgress>,
    reports: BTreeMap<NodeId, ReceivedReport>,
    is_full: bool,
    coverage: Coverage,
    /// See [`StorageReport::covered_height`].
    covered_height: u64,
    /// The oldest segment that the archive needed at the last update.
    needed_segment: u64,
    floor: Floor,
    /// Whether the log has skipped a block above the floor.
    has_gap: bool,
    /// Whether the last scrub found damage that it could not repair.
    has_damage: bool,
    repair: Option<(Repair, RepairJob)>,
    /// Whether the archive needs blocks below the floor, and no attempt to lower it has ended yet.
    is_floor_outdated: bool,
    floor_job: Option<BoxFuture<'static, Option<u64>>>,
}

impl<A: Application> HistoryKeeper<A> {
    async fn run(mut self) {
        let (network, runtime) = (self.process.network.clone(), self.process.runtime.clone());
        let mut acknowledgements = network.register(Channel::ArchiveProgress);
        let mut reports = network.register(Channel::Storage);
        let mut timer = runtime.sleep(Duration::ZERO);
        loop {
            let repair = OptionFuture::from(self.repair.as_mut().map(|(_, job)| job));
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
                            Some(floor_heights) = repair => self.finish_repair(floor_heights),
                            Some(floor_height) = floor_job => self.lower_floor(floor_height),
                            Some((origin, bytes)) = acknowledgements.recv() => self.handle_acknowledgement(origin, &bytes).await,
                            Some((origin, bytes)) = reports.recv() => self.handle_report(origin, &bytes),
                        }
        }
    }

    /// Cancels the jobs that cover other shards than the process now holds.
    fn update_shards(&mut self) {
        let shards = self.shard_watch.borrow().clone();
        if !Arc::ptr_eq(&shards, &self.shards) {
            (self.shards, self.repair, self.floor_job) = (shards, None, None);
        }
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
            // The archive has lost blocks, so the statements of stopped archivers no longer hold.
            let previous = self.acknowledgements.get(&origin);
            if previous.is_some_and(|previous| progress.master_height < previous.master_height) {
                self.acknowledgements.clear();
            }
            self.acknowledgements.insert(origin, progress);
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
        if self.process.is_verifier() {
            let report = StorageReport {
                is_full: self.is_full,
                is_current: self.is_synced() && !self.is_floor_outdated,
                covered_height: if self.has_damage || self.is_floor_outdated {
                    0
                } else {
                    self.covered_height
                },
                has_gap: self.has_gap,
                floor_height: (self.is_synced()
                    && !self.has_gap
                    && !self.policy.has_released_blocks())
                .then_some(self.floor.master_height),
            };
            self.process
                .network
                .send(recipient, Channel::Storage, encode(&report).into());
        }
    }

    async fn update_retention(&mut self) {
        let store = self.process.store.clone();
        let free_bytes = store.read_free_bytes().await;
        let now_us = self.process.runtime.monotonic_us();
        (self.reports).retain(|_, received| now_us < received.expires_at_us);
        let observation = self.observe_log();
        let needed_segment = self.policy.handle_observation(observation);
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
        self.update_floor_job(observation.archived_height);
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

    /// Starts the repair that is due, in place of any other.
    fn update_repair(&mut self, usage: DiskUsage) {
        self.has_damage &= usage.is_archive_behind();
        let floor_height = match self.has_gap {
            _ if !self.process.is_verifier() || self.is_full || !self.is_synced() => None,
            true => self.find_reported_floor_height(),
            false => usage.is_archive_behind().then_some(0),
        };
        let due = floor_height.map(|height| Repair {
            floor_height: height.max(self.floor.master_height),
            is_scrub: !self.has_gap,
        });
        if due != self.repair.as_ref().map(|(repair, _)| *repair) {
            self.repair = due.map(|repair| {
                let delay = self
                    .process
                    .runtime
                    .sleep(SCRUB_DELAY * u32::from(repair.is_scrub));
                let job = repair.restore_blocks(self.process.clone(), self.shards.clone());
                (repair, delay.then(|()| job).boxed())
            });
        }
    }

    /// Keeps trying to lower the floor while it is above the acknowledged `archived_height`.
    fn update_floor_job(&mut self, archived_height: u64) {
        let is_due = self.is_retracted(archived_height)
            && self.process.is_verifier()
            && self.is_synced()
            && !(self.is_full || self.has_gap);
        if !is_due {
            (self.floor_job, self.is_floor_outdated) = (None, false);
        } else if self.floor_job.is_none() {
            self.is_floor_outdated = true;
            self.start_floor_job(archived_height);
        }
    }

    /// Whether each local shard has an acknowledgement, and they cover less than the floor.
    fn is_retracted(&self, archived_height: u64) -> bool {
        let is_acknowledged = |shard| {
            (self.acknowledgements.values()).any(|progress| progress.shards.contains_key(shard))
        };
        archived_height < self.floor.master_height && self.shards.keys().all(is_acknowledged)
    }

    fn start_floor_job(&mut self, floor_height: u64) {
        let repair = Repair {
            floor_height,
            is_scrub: false,
        };
        let (process, shards) = (self.process.clone(), self.shards.clone());
        let job = repair.restore_older_blocks(process, shards, self.floor.master_height);
        let delay = self.process.runtime.sleep(SCRUB_DELAY);
        self.floor_job = Some(delay.then(|()| job).boxed());
    }

    fn lower_floor(&mut self, floor_height: Option<u64>) {
        if let Some(master_height) =
            floor_height.filter(|height| *height < self.floor.master_height)
        {
            tracing::info!(
                master_height,
                "keeping the blocks that the archive has lost"
            );
            self.floor = Floor {
                master_height,
                segment: 0,
            };
            self.log_coverage();
        }
        self.is_floor_outdated = false;
        self.start_floor_job(self.policy.archived_height());
    }

    /// The lowest floor of the other synced verifiers, once they and this process are a quorum of each shard.
    /// If none of them has a floor, there is nothing to copy.
    fn find_reported_floor_height(&self) -> Option<u64> {
        let mut floor_height = self.process.master.get_state().height;
        for shard in self.shards.values() {
            let verifiers = &shard.get_holders().verifiers;
            let reports = (verifiers.keys().filter_map(|node| self.reports.get(node)))
                .filter(|received| received.report.is_current);
            if reports.clone().count() + 1 < compute_quorum(verifiers.len()) {
                return None;
            }
            let floor_heights = reports.filter_map(|received| received.report.floor_height);
            floor_height = floor_heights.fold(floor_height, u64::min);
        }
        Some(floor_height)
    }

    fn finish_repair(&mut self, floor_heights: Option<BTreeMap<ShardId, u64>>) {
        let (repair, _) = self.repair.take().expect("a repair was running");
        let master_height = repair.floor_height;
        self.has_damage = repair.is_scrub && floor_heights.is_none();
        let Some(floor_heights) = floor_heights else {
            return tracing::warn!(
                master_height,
                "no peer has sent an unarchived block above master_height"
            );
        };
        if !repair.is_scrub {
            tracing::info!(master_height, "copied the unarchived blocks");
            let heights = floor_heights
                .into_iter()
                .map(|(shard, height)| (shard.0, height));
            for (chain_index, height) in heights.chain([(MASTER_CHAIN_INDEX, master_height)]) {
                self.coverage.advance_height(chain_index, height, |_| false);
            }
            self.floor = self.floor.max(Floor {
                master_height,
                segment: 0,
            });
            self.log_coverage();
        }
    }

    /// Applies the acknowledgements to each shard's log and to the coverage, and observes the result.
    fn observe_log(&mut self) -> Observation {
        let get_height = |progress: &&ArchiveProgress| progress.master_height;
        let newest = self.acknowledgements.values().max_by_key(get_height);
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
        self.has_gap = self.covered_height < observation.master_height;
        for shard in self.shards.values() {
            let local_height = shard.final_height();
            let covering = self
                .acknowledgements
                .values()
                .filter(|progress| progress.shards.contains_key(&shard.id));
            let newest = covering.max_by_key(get_height);
            let archived_height = newest.map_or(0, |progress| progress.shards[&shard.id].height);
            shard.log.release_blocks(archived_height);
            let is_stored = |height| shard.log.has_final_block(height);
            let covered_height =
                self.coverage
                    .advance_height(shard.id.0, archived_height, is_stored);
            self.has_gap |= covered_height < local_height;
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
        observation
    }

    /// `was_synced` is from before the log was observed, because a sync can leave a new gap.
    fn publish_status(&self, was_synced: bool) {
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
                let lacks_history = self.process.keeps_history && (self.has_gap || !was_synced);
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
