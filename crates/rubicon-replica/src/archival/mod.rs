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
mod holdings;
mod policy;
mod repair;
mod repairs;
mod reports;
mod retired;
mod server;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use rubicon_archive::protocol::ArchiveProgress;
use rubicon_consensus::MasterChain;
use rubicon_engine::Application;
use rubicon_master::compute_quorum;
use rubicon_network::Channel;
use rubicon_store::{Location, RecordKey};
use rubicon_types::{Hash, NodeId, Role, decode, encode};

use crate::{
    blocks::BlockStore, context::ShardMapWatch, process::Process, shard_log::RELEASE_KIND,
    snapshot::Snapshots,
};
use acknowledgements::Acknowledgements;
use coverage::Floor;
use holdings::Holdings;
use policy::{DiskUsage, RetentionPolicy};
use repairs::{RepairEvent, Repairs};
use reports::{PeerReports, StorageReport, StorageState};

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) fn start<A: Application>(
    process: &Arc<Process>,
    shard_watch: ShardMapWatch<BlockStore<A>>,
    snapshots: ShardMapWatch<Snapshots<A>>,
    records: &[(RecordKey, Location)],
) {
    server::start(process, snapshots);
    if process.has_archive {
        let holdings = Holdings::new(process.clone(), records);
        let releases = records.iter().filter(|(key, _)| key.kind == RELEASE_KIND);
        let released_height = releases.map(|(key, _)| key.height).max().unwrap_or(0);
        let manager = RetentionManager {
            process: process.clone(),
            shard_watch,
            policy: RetentionPolicy::new(released_height, holdings.floor),
            holdings,
            acknowledgements: Acknowledgements::default(),
            reports: PeerReports::new(process.network.local_id()),
            repairs: Repairs::new(),
            needed_segment: 0,
        };
        process.runtime.spawn("archival", manager.run());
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

/// Tells the store which segments it may prune, and the other replicas what this one holds.
struct RetentionManager<A: Application> {
    process: Arc<Process>,
    shard_watch: ShardMapWatch<BlockStore<A>>,
    holdings: Holdings<A>,
    policy: RetentionPolicy,
    acknowledgements: Acknowledgements,
    reports: PeerReports,
    repairs: Repairs,
    /// The oldest segment that the archive needed at the last update.
    needed_segment: u64,
}

impl<A: Application> RetentionManager<A> {
    async fn run(mut self) {
        let (network, runtime) = (self.process.network.clone(), self.process.runtime.clone());
        let mut acknowledgements = network.register(Channel::ArchiveProgress);
        let mut reports = network.register(Channel::Storage);
        let mut timer = runtime.sleep(Duration::ZERO);
        loop {
            tokio::select! {
                biased;
                () = &mut timer => {
                    self.update_status().await;
                    timer = runtime.sleep(UPDATE_INTERVAL);
                }
                Some(event) = self.repairs.wait_for_event() => {
                    if self.handle_repair_event(event) {
                        timer = runtime.sleep(Duration::ZERO);
                    }
                }
                Some((origin, bytes)) = acknowledgements.recv() => self.handle_acknowledgement(origin, &bytes).await,
                Some((origin, bytes)) = reports.recv() => self.handle_report(origin, &bytes),
            }
        }
    }

    async fn update_status(&mut self) {
        if self
            .holdings
            .update_shards(self.shard_watch.borrow().clone())
        {
            self.repairs.cancel_jobs();
        }
        let was_synced = self.holdings.is_synced();
        self.update_retention().await;
        self.publish_status(was_synced);
    }

    /// Returns whether `event` has changed what this process reports.
    fn handle_repair_event(&mut self, event: RepairEvent) -> bool {
        let (repairs, holdings) = (&mut self.repairs, &mut self.holdings);
        match event {
            RepairEvent::RepairEnded(heights) => {
                repairs.finish_repair(holdings, &self.reports, heights)
            }
            RepairEvent::FloorJobEnded(heights) => {
                repairs.lower_floors(holdings, &self.acknowledgements, heights);
                false
            }
        }
    }

    fn handle_report(&mut self, origin: NodeId, bytes: &[u8]) {
        if let Ok(report) = decode(bytes) {
            let (now_us, master) = (
                self.process.runtime.monotonic_us(),
                self.process.master.get_state(),
            );
            self.reports.insert(now_us, master.height, origin, report);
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
            let copies = process.network.get_topology().list_archive_copies();
            self.acknowledgements.insert(&copies, origin, progress);
        }
    }

    fn send_report(&self, recipient: NodeId) {
        if !self.process.is_verifier() {
            return;
        }
        let has_floors = self.holdings.is_synced() && !self.policy.has_released_blocks();
        // A collator stops admission for an incomplete verifier, but not for a silent one.
        let awaits_only_scrub = !(self.repairs.is_scrubbed
            || self.holdings.is_full
            || self.holdings.has_gap
            || self.repairs.is_floor_outdated)
            && self.repairs.unverified_height.is_none()
            && self.holdings.covered_height > 0;
        let role = self.process.network.get_topology().get_role(recipient);
        if awaits_only_scrub && matches!(role, Some(Role::Collator { .. })) {
            return;
        }
        let is_intact = self.repairs.is_scrubbed && self.repairs.unverified_height.is_none();
        let report = StorageReport {
            is_full: self.holdings.is_full,
            is_current: self.holdings.is_synced() && !self.repairs.is_floor_outdated,
            covered_height: match is_intact && !self.repairs.is_floor_outdated {
                true => self.holdings.covered_height,
                false => 0,
            },
            has_gap: self.holdings.has_gap,
            floor_heights: (self.holdings.shards.keys())
                .filter(|id| has_floors && !self.holdings.gap_shards.contains(**id))
                .map(|id| (*id, self.holdings.coverage.get_floor_height(*id)))
                .collect(),
        };
        (self.process.network).send(recipient, Channel::Storage, encode(&report).into());
    }

    async fn update_retention(&mut self) {
        let store = self.process.store.clone();
        let free_bytes = store.read_free_bytes().await;
        let now_us = self.process.runtime.monotonic_us();
        self.reports.remove_expired(now_us);
        let observation = self.holdings.observe_log(&self.acknowledgements);
        let needed_segment = self.policy.handle_observation(observation);
        self.holdings.update_floor();
        self.holdings.floor = self.holdings.floor.max(Floor {
            master_height: observation.archived_height,
            segment: needed_segment,
        });
        if std::mem::replace(&mut self.needed_segment, needed_segment) < needed_segment {
            self.holdings.log_coverage();
        }
        let usage = DiskUsage {
            unarchived_bytes: store.count_bytes_from(needed_segment),
            budget_bytes: store.budget_bytes(),
            free_bytes,
        };
        let copies = self.process.network.get_topology().list_archive_copies();
        let shards = self.holdings.shards.keys().copied().collect();
        (self.acknowledgements).update_policy(&copies, shards, usage.is_filling());
        let has_quorum = |shard: &Arc<BlockStore<A>>| {
            let complete_peers = self
                .reports
                .list_verifiers(shard, StorageState::Complete)
                .into_iter()
                .filter(|node| *node != self.process.network.local_id());
            complete_peers.count() >= compute_quorum(shard.get_holders().verifiers.len())
        };
        let is_kept_elsewhere =
            !self.process.is_verifier() || self.holdings.shards.values().all(has_quorum);
        if self.policy.decide_release(usage, is_kept_elsewhere) {
            tracing::error!(
                free_bytes,
                "the disk is nearly full; pruning unarchived blocks that a quorum keeps"
            );
            self.holdings
                .shards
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
        self.holdings.is_full = self.policy.update_fullness(usage);
        (self.repairs).update_repair(&self.holdings, &self.reports, usage);
        (self.repairs).update_floor_job(&self.holdings, &self.acknowledgements);
        metrics::gauge!("rubicon_unarchived_bytes").set(usage.unarchived_bytes as f64);
        metrics::gauge!("rubicon_unarchived_budget_ratio")
            .set(usage.unarchived_bytes as f64 / usage.budget_bytes as f64);
        metrics::gauge!("rubicon_storage_full").set(u8::from(self.holdings.is_full));
    }

    /// `was_synced` is from before the log was observed, because a sync can leave a new gap.
    fn publish_status(&self, was_synced: bool) {
        // A full verifier repairs nothing, and no peer counts on it.
        let is_unverified = self.repairs.unverified_height.is_some() && !self.holdings.is_full;
        let mut recipients = BTreeSet::from_iter(self.reports.list_repairing_peers());
        for shard in self.holdings.shards.values() {
            let member_count = shard.get_holders().verifiers.len();
            let [full_count, incomplete_count] = [StorageState::Full, StorageState::Incomplete]
                .map(|state| self.reports.list_verifiers(shard, state).len());
            let is_full = full_count > 0
                && member_count - full_count - incomplete_count < compute_quorum(member_count);
            shard.status.send_if_modified(|status| {
                let lacks_history = self.process.keeps_history
                    && (self.holdings.has_gap || is_unverified || !was_synced);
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
                    .filter(|_| self.holdings.is_full || self.holdings.has_gap || full_count > 0),
            );
        }
        recipients
            .into_iter()
            .for_each(|recipient| self.send_report(recipient));
    }
}
