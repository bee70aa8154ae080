//! Keeps every final block until an archiver has acknowledged it, beyond the disk budget.
//!
//! A verifier whose disk is filling tells the other replicas of its shards that it is *full*.
//! Admission stops while the verifiers that are not full are short of a quorum. A full verifier
//! prunes unarchived blocks only while a quorum answers that it is not full. A collator needs no
//! such answer, since the verifiers have all of its blocks.

mod policy;
mod server;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use rubicon_archive::protocol::{ACKNOWLEDGEMENT_CHANNEL, ArchiveProgress};
use rubicon_consensus::MasterChain;
use rubicon_engine::Application;
use rubicon_master::compute_quorum;
use rubicon_store::{Location, RecordKey};
use rubicon_types::{Hash, NodeId, decode, encode};

use crate::{
    archive::RELEASE_KIND,
    blocks::BlockStore,
    context::{ShardContext, ShardMap},
    process::Process,
    protocol::STORAGE_CHANNEL,
    snapshot::Snapshots,
};
use policy::{DiskUsage, Observation, RetentionPolicy};

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// A verifier's statement about its disk counts for this long.
const REPORT_LIFETIME_US: u64 = 2_000_000;

pub(crate) fn start<A: Application>(
    process: &Arc<Process>,
    shards: &ShardMap<BlockStore<A>>,
    snapshots: &ShardMap<Snapshots<A>>,
    records: &[(RecordKey, Location)],
) {
    server::start(process, snapshots);
    if !process.topology.list_archivers().is_empty() {
        shards
            .values()
            .for_each(|shard| shard.archive.track_unarchived_blocks());
        let releases = records.iter().filter(|(key, _)| key.kind == RELEASE_KIND);
        let released_height = releases.map(|(key, _)| key.height).max().unwrap_or(0);
        let keeper = HistoryKeeper {
            process: process.clone(),
            shards: shards.clone(),
            policy: RetentionPolicy::new(released_height),
            acknowledgements: BTreeMap::new(),
            reports: BTreeMap::new(),
            is_full: false,
        };
        process.runtime.spawn("archival", keeper.run());
    }
}

/// Whether `progress` is for the local epoch, and no local master block contradicts it.
async fn is_on_local_chain(master: &MasterChain, progress: &ArchiveProgress) -> bool {
    let is_reached = progress.master_height <= master.get_state().height;
    let hashes = master
        .read_block(progress.master_height)
        .await
        .zip(progress.master_hash);
    is_reached
        && progress.epoch == master.finality().latest_epoch().number()
        && hashes.is_none_or(|(local, hash)| local.block.hash() == hash)
}

struct HistoryKeeper<A: Application> {
    process: Arc<Process>,
    shards: ShardMap<BlockStore<A>>,
    policy: RetentionPolicy,
    /// The latest one of each archiver.
    acknowledgements: BTreeMap<NodeId, ArchiveProgress>,
    /// Whether each peer is full, and when it said so.
    reports: BTreeMap<NodeId, (bool, u64)>,
    is_full: bool,
}

impl<A: Application> HistoryKeeper<A> {
    async fn run(mut self) {
        let (network, runtime) = (self.process.network.clone(), self.process.runtime.clone());
        let mut acknowledgements = network.register(ACKNOWLEDGEMENT_CHANNEL);
        let mut reports = network.register(STORAGE_CHANNEL);
        let mut timer = runtime.sleep(Duration::ZERO);
        loop {
            tokio::select! {
                biased;
                () = &mut timer => {
                    self.update_retention().await;
                    self.publish_status();
                    timer = runtime.sleep(UPDATE_INTERVAL);
                }
                Some((origin, bytes)) = acknowledgements.recv() => self.handle_acknowledgement(origin, &bytes).await,
                Some((origin, bytes)) = reports.recv() => self.handle_report(origin, &bytes),
            }
        }
    }

    /// Accepts only the shards that the topology assigns to `origin`, and only for the local chain.
    async fn handle_acknowledgement(&mut self, origin: NodeId, bytes: &[u8]) {
        let process = &self.process;
        let shards = process
            .topology
            .list_archived_shards(origin, process.genesis.shard_count());
        if let Ok(mut progress) = decode::<ArchiveProgress>(bytes)
            && !shards.is_empty()
            && is_on_local_chain(&process.master, &progress).await
        {
            progress.shards.retain(|shard, _| shards.contains(*shard));
            self.acknowledgements.insert(origin, progress);
        }
    }

    fn handle_report(&mut self, origin: NodeId, bytes: &[u8]) {
        if let Ok(is_full) = decode(bytes) {
            self.reports
                .insert(origin, (is_full, self.process.runtime.monotonic_us()));
            if is_full && !self.is_full {
                self.send_report(origin);
            }
        }
    }

    fn send_report(&self, recipient: NodeId) {
        if self.process.is_verifier() {
            self.process
                .network
                .send(recipient, STORAGE_CHANNEL, encode(&self.is_full).into());
        }
    }

    async fn update_retention(&mut self) {
        let store = &self.process.store;
        let free_bytes = store.read_free_bytes().await;
        let needed_segment = self.policy.handle_observation(self.observe_log());
        let usage = DiskUsage {
            unarchived_bytes: store.count_bytes_from(needed_segment),
            budget_bytes: store.budget_bytes(),
            free_bytes,
        };
        let has_quorum = |shard: &Arc<BlockStore<A>>| {
            self.count_reports(shard, false) >= compute_quorum(shard.get_holders().verifiers.len())
        };
        let is_kept_elsewhere = !self.process.is_verifier() || self.shards.values().all(has_quorum);
        if self.policy.decide_release(usage, is_kept_elsewhere) {
            tracing::error!(
                free_bytes,
                "the disk is nearly full; pruning unarchived blocks that a quorum keeps"
            );
            self.shards
                .values()
                .for_each(|shard| shard.archive.release_blocks(shard.final_height()));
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
        metrics::gauge!("rubicon_unarchived_bytes").set(usage.unarchived_bytes as f64);
        metrics::gauge!("rubicon_unarchived_budget_ratio")
            .set(usage.unarchived_bytes as f64 / usage.budget_bytes as f64);
        metrics::gauge!("rubicon_storage_full").set(u8::from(self.is_full));
    }

    /// Applies the acknowledgements to each shard's log, and observes the result.
    fn observe_log(&self) -> Observation {
        let get_height = |progress: &&ArchiveProgress| progress.master_height;
        let newest = self.acknowledgements.values().max_by_key(get_height);
        let mut observation = Observation {
            current_segment: self.process.store.current_segment(),
            master_height: self.process.master.get_state().height,
            archived_height: newest.as_ref().map_or(0, get_height),
            first_block_segment: u64::MAX,
        };
        for shard in self.shards.values() {
            let covering = self
                .acknowledgements
                .values()
                .filter(|progress| progress.shards.contains_key(&shard.id));
            let newest = covering.max_by_key(get_height);
            shard
                .archive
                .release_blocks(newest.map_or(0, |progress| progress.shards[&shard.id].height));
            observation.archived_height = observation
                .archived_height
                .min(newest.as_ref().map_or(0, get_height));
            // Pruning copies unfinalized blocks forward, so a stalled shard holds no segment.
            let segment = shard
                .archive
                .find_unarchived_segment(shard.read_master_entry(|entry| entry.header.height));
            observation.first_block_segment = observation
                .first_block_segment
                .min(segment.unwrap_or(u64::MAX));
        }
        observation
    }

    fn publish_status(&self) {
        let mut recipients = BTreeSet::new();
        for shard in self.shards.values() {
            let member_count = shard.get_holders().verifiers.len();
            let is_full =
                member_count - self.count_reports(shard, true) < compute_quorum(member_count);
            shard.status.send_if_modified(|status| {
                std::mem::replace(&mut status.is_storage_full, is_full) != is_full
            });
            recipients.extend(
                shard
                    .get_holders()
                    .providers
                    .iter()
                    .copied()
                    .filter(|_| self.is_full),
            );
        }
        recipients
            .into_iter()
            .for_each(|recipient| self.send_report(recipient));
    }

    /// The number of verifiers of `shard` whose current report is `is_full`.
    fn count_reports(&self, shard: &ShardContext, is_full: bool) -> usize {
        let now_us = self.process.runtime.monotonic_us();
        let reports = shard
            .get_holders()
            .verifiers
            .keys()
            .filter_map(|node| self.reports.get(node));
        reports
            .filter(|(reported, at_us)| *reported == is_full && now_us < at_us + REPORT_LIFETIME_US)
            .count()
    }
}
