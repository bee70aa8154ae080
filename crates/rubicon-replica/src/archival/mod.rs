//! Keeps every final block until an archiver has acknowledged it, beyond the disk budget.
//!
//! A verifier whose disk is filling tells the other replicas of its shards that it is *full*.
//! The other verifiers then report too. One is *complete* if it is not full and has every unarchived
//! block. A full verifier prunes unarchived blocks only while a quorum is complete, and admission
//! stops while the reports rule that out. A collator needs no such quorum, since the verifiers have
//! all of its blocks.

mod coverage;
mod policy;
mod server;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rubicon_archive::protocol::ArchiveProgress;
use rubicon_consensus::MasterChain;
use rubicon_engine::Application;
use rubicon_master::compute_quorum;
use rubicon_network::Channel;
use rubicon_store::{Location, RecordKey};
use rubicon_types::{Hash, NodeId, decode, encode};

use crate::{
    archive::RELEASE_KIND,
    blocks::BlockStore,
    context::{ShardContext, ShardMap},
    process::Process,
    snapshot::Snapshots,
};
use coverage::{Coverage, MASTER_CHAIN_INDEX};
use policy::{DiskUsage, Observation, RetentionPolicy};

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// A verifier's statement about its disk counts for this long.
const REPORT_LIFETIME_US: u64 = 2_000_000;
/// A complete verifier may lack this many of a chain's newest blocks.
const MAX_LAG_BLOCKS: u64 = 8;

#[derive(BorshSerialize, BorshDeserialize)]
struct StorageReport {
    is_full: bool,
    /// The master height up to which the sender has every unarchived block; 0 if a shard lacks one.
    covered_height: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum StorageState {
    Full,
    Incomplete,
    Complete,
}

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
            coverage: Coverage::from_records(records),
            covered_height: 0,
            needed_segment: 0,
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
    /// Each peer's reported state, and the time of its report.
    reports: BTreeMap<NodeId, (StorageState, u64)>,
    is_full: bool,
    coverage: Coverage,
    /// See [`StorageReport::covered_height`].
    covered_height: u64,
    /// The oldest segment that the archive needed at the last update.
    needed_segment: u64,
}

impl<A: Application> HistoryKeeper<A> {
    async fn run(mut self) {
        let (network, runtime) = (self.process.network.clone(), self.process.runtime.clone());
        let mut acknowledgements = network.register(Channel::ArchiveProgress);
        let mut reports = network.register(Channel::Storage);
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
        let Ok(report) = decode::<StorageReport>(bytes) else {
            return;
        };
        let min_height = (self.process.master.get_state().height).saturating_sub(MAX_LAG_BLOCKS);
        let state = match report.is_full {
            true => StorageState::Full,
            false if report.covered_height < min_height => StorageState::Incomplete,
            false => StorageState::Complete,
        };
        self.reports
            .insert(origin, (state, self.process.runtime.monotonic_us()));
    }

    fn send_report(&self, recipient: NodeId) {
        if self.process.is_verifier() {
            let report = StorageReport {
                is_full: self.is_full,
                covered_height: self.covered_height,
            };
            self.process
                .network
                .send(recipient, Channel::Storage, encode(&report).into());
        }
    }

    async fn update_retention(&mut self) {
        let store = self.process.store.clone();
        let free_bytes = store.read_free_bytes().await;
        let observation = self.observe_log();
        let needed_segment = self.policy.handle_observation(observation);
        if std::mem::replace(&mut self.needed_segment, needed_segment) < needed_segment {
            self.coverage.append_records(&store);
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
        for shard in self.shards.values() {
            let covering = self
                .acknowledgements
                .values()
                .filter(|progress| progress.shards.contains_key(&shard.id));
            let newest = covering.max_by_key(get_height);
            let archived_height = newest.map_or(0, |progress| progress.shards[&shard.id].height);
            shard.archive.release_blocks(archived_height);
            let is_stored = |height| {
                shard.archive.get_final_hash(height).is_some() && shard.archive.has_block_at(height)
            };
            let covered_height =
                self.coverage
                    .advance_height(shard.id.0, archived_height, is_stored);
            let final_height = shard.read_master_entry(|entry| entry.header.height);
            if covered_height < final_height.saturating_sub(MAX_LAG_BLOCKS) {
                self.covered_height = 0;
            }
            observation.archived_height = observation
                .archived_height
                .min(newest.as_ref().map_or(0, get_height));
            // Pruning copies unfinalized blocks forward, so a stalled shard holds no segment.
            let segment = shard.archive.find_unarchived_segment(final_height);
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
            let [full_count, incomplete_count] = [StorageState::Full, StorageState::Incomplete]
                .map(|state| self.list_verifiers(shard, state).len());
            let is_full = full_count > 0
                && member_count - full_count - incomplete_count < compute_quorum(member_count);
            shard.status.send_if_modified(|status| {
                std::mem::replace(&mut status.is_storage_full, is_full) != is_full
            });
            recipients.extend(
                shard
                    .get_holders()
                    .providers
                    .iter()
                    .copied()
                    .filter(|_| self.is_full || full_count > 0),
            );
        }
        recipients
            .into_iter()
            .for_each(|recipient| self.send_report(recipient));
    }

    /// The verifiers of `shard` whose current report is `state`.
    fn list_verifiers(&self, shard: &ShardContext, state: StorageState) -> Vec<NodeId> {
        let now_us = self.process.runtime.monotonic_us();
        let has_state = |node: &NodeId| {
            self.reports.get(node).is_some_and(|(reported, at_us)| {
                *reported == state && now_us < at_us + REPORT_LIFETIME_US
            })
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
