//! The safety checks.
//!
//! While the cluster runs, every node must agree on each final master state, block and trace, and
//! no honest validator may cast conflicting consensus votes, even across the loss of its disk. At
//! the end a reference replica that never stopped re-executes every block and must produce the
//! same bytes (P2, P3, P4), and the audit checks its traces and the clients' answers (P1, P5, P6, P7).

use std::collections::btree_map::Entry as MapEntry;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use std::sync::Arc;

use parking_lot::Mutex;
use rubicon_audit::{Audit, AuditConfig, AuditReport, Entry, merge_summaries};
use rubicon_consensus::{decode_vote, is_epoch_end_proposal};
use rubicon_engine::{BlockInputs, InboundQueue, InboundSlice, Segment, create_revised_engine};
use rubicon_ledger::{PaymentsApplication, PaymentsState};
use rubicon_master::{MasterState, VoteSubject};
use rubicon_network::Channel;
use rubicon_network::simulated::Delivery;
use rubicon_replica::FinalBlock;
use rubicon_types::{Hash, NodeId, ShardId, ShardSet};

use crate::Cluster;
use crate::chain::OPENING_BALANCE;

/// The origin, epoch and view of a consensus vote.
type VoteKey = (NodeId, u32, u64);

/// What the nodes have reported as final.
#[derive(Default)]
pub struct History(Mutex<HistoryState>);

#[derive(Default)]
struct HistoryState {
    digest: Hash,
    /// Nodes whose consensus payloads have been altered.
    byzantine_nodes: BTreeSet<NodeId>,
    corrupted_shard_data_counts: BTreeMap<NodeId, u64>,
    /// Nodes that have lost synced data.
    nodes_with_data_loss: BTreeSet<NodeId>,
    /// The views whose votes a device rollback has erased. Their validators cannot detect that.
    rolled_back_views: BTreeSet<VoteKey>,
    /// Whether even a vote that no process remembers must not conflict with a later one.
    forbids_forgotten_votes: bool,
    /// By recipient: the (origin, epoch, view) of each vote that its current process has received.
    received_votes: BTreeMap<NodeId, BTreeSet<VoteKey>>,
    /// Each validator's first-round vote per epoch and view.
    notarize_votes: BTreeMap<VoteKey, VoteSubject>,
    /// Each validator's finalize or nullify vote per epoch and view. The two exclude each other.
    closing_votes: BTreeMap<VoteKey, VoteSubject>,
    /// The highest epoch whose last block has been proposed.
    ending_epoch: u32,
    newest_master_state: Option<Arc<MasterState>>,
    master_state_hashes: BTreeMap<u64, (Hash, Hash)>,
    /// The header hash and master height of each final block.
    block_hashes: BTreeMap<(ShardId, u64), (Hash, u64)>,
    blocks: BTreeMap<(ShardId, u64), Arc<FinalBlock<PaymentsApplication>>>,
    trace_hashes: BTreeMap<(ShardId, u64), Hash>,
}

/// Stores `value`, which must equal any earlier value for `key`.
fn check_agreement<K: Ord + Debug, V: PartialEq + Debug>(
    name: &str,
    values: &mut BTreeMap<K, V>,
    key: K,
    value: V,
) {
    match values.entry(key) {
        MapEntry::Vacant(entry) => drop(entry.insert(value)),
        MapEntry::Occupied(entry) => assert_eq!(
            *entry.get(),
            value,
            "conflicting {name} at {:?}",
            entry.key()
        ),
    }
}

impl History {
    pub(crate) fn record_delivery(&self, time_us: u64, delivery: &Delivery) {
        let mut state = self.0.lock();
        // An archiver's errors name its temporary directory, which differs from run to run.
        let is_reproducible = !matches!(
            delivery.channel,
            Channel::ArchiveObject | Channel::ArchiverReport
        );
        let event = (
            time_us,
            delivery.origin,
            delivery.recipient,
            delivery.channel,
            delivery.payload.len(),
            is_reproducible.then_some(&delivery.payload[..]),
        );
        state.digest = Hash::of_value("rubicon/simulation-digest", &(state.digest, event));
        // A validator recovers lost votes from its peers, which needs its own messages intact.
        let may_vote_twice = state.byzantine_nodes.contains(&delivery.origin)
            && state.nodes_with_data_loss.contains(&delivery.origin);
        if delivery.channel == Channel::Consensus
            && !may_vote_twice
            && let Some(vote) = decode_vote(&delivery.payload)
        {
            let key = (delivery.origin, delivery.epoch, vote.view());
            // After a device rollback, only the memory of its recipients shows that a vote was cast.
            let is_forgotten = state.rolled_back_views.remove(&key)
                && !(state.received_votes.values()).any(|votes| votes.contains(&key));
            (state.received_votes.entry(delivery.recipient).or_default()).insert(key);
            if is_forgotten && !state.forbids_forgotten_votes {
                state.notarize_votes.remove(&key);
                state.closing_votes.remove(&key);
            }
            let votes = match vote {
                VoteSubject::Notarize(_) => &mut state.notarize_votes,
                VoteSubject::Finalize(_) | VoteSubject::Nullify(_) => &mut state.closing_votes,
            };
            check_agreement("consensus votes", votes, key, vote);
            if is_epoch_end_proposal(&delivery.payload) {
                state.ending_epoch = state.ending_epoch.max(delivery.epoch);
            }
        }
    }

    pub(crate) fn record_corruption(&self, origin: NodeId, channel: Channel) {
        // The channels of `rubicon-consensus` come first in the table.
        if channel <= Channel::Epoch {
            self.0.lock().byzantine_nodes.insert(origin);
        }
        if channel == Channel::ShardData {
            *(self.0.lock().corrupted_shard_data_counts.entry(origin)).or_default() += 1;
        }
    }

    /// How many of `origin`'s payloads on [`Channel::ShardData`] were corrupted.
    pub(crate) fn count_corrupted_shard_data(&self, origin: NodeId) -> u64 {
        let counts = &self.0.lock().corrupted_shard_data_counts;
        counts.get(&origin).copied().unwrap_or(0)
    }

    pub(crate) fn allow_conflicting_votes(&self, id: NodeId) {
        self.record_corruption(id, Channel::Consensus);
        self.record_data_loss(id);
    }

    /// Makes every conflicting vote of an honest validator fail the run, even after a device rollback.
    pub fn forbid_forgotten_votes(&self) {
        self.0.lock().forbids_forgotten_votes = true;
    }

    pub(crate) fn record_data_loss(&self, id: NodeId) {
        self.0.lock().nodes_with_data_loss.insert(id);
    }

    pub(crate) fn record_process_exit(&self, id: NodeId) {
        self.0.lock().received_votes.remove(&id);
    }

    /// Returns the last view in which `id` has cast a finalize or nullify vote.
    pub(crate) fn find_last_closed_view(&self, id: NodeId) -> Option<VoteKey> {
        (self.0.lock().closing_votes.keys().copied()).rfind(|key| key.0 == id)
    }

    /// Records that `id` was restored from a device image that ends at `last_closed_view`.
    pub(crate) fn record_device_rollback(&self, id: NodeId, last_closed_view: Option<VoteKey>) {
        let state = &mut *self.0.lock();
        let keys = state
            .notarize_votes
            .keys()
            .chain(state.closing_votes.keys());
        (state.rolled_back_views)
            .extend(keys.filter(|key| key.0 == id && Some(**key) > last_closed_view));
    }

    pub(crate) fn record_master_state(&self, master: Arc<MasterState>) {
        let mut state = self.0.lock();
        check_agreement(
            "master states",
            &mut state.master_state_hashes,
            master.height,
            (master.block_hash, master.hash()),
        );
        for entry in master.shards.iter().filter(|entry| entry.header.height > 0) {
            let key = (entry.header.shard, entry.header.height);
            check_agreement(
                "final blocks",
                &mut state.block_hashes,
                key,
                (entry.header_hash, entry.finalized_at),
            );
        }
        if state
            .newest_master_state
            .as_ref()
            .is_none_or(|newest| newest.height < master.height)
        {
            state.newest_master_state = Some(master);
        }
    }

    pub(crate) fn record_block(&self, block: Arc<FinalBlock<PaymentsApplication>>) {
        let mut state = self.0.lock();
        let header = &block.block.header;
        let key = (header.shard, header.height);
        check_agreement(
            "final blocks",
            &mut state.block_hashes,
            key,
            (header.hash(), block.finality.master_height),
        );
        state.blocks.entry(key).or_insert(block);
    }

    pub(crate) fn record_trace(&self, block: &FinalBlock<PaymentsApplication>, trace: &[u8]) {
        let header = &block.block.header;
        check_agreement(
            "traces",
            &mut self.0.lock().trace_hashes,
            (header.shard, header.height),
            Hash::of(trace),
        );
    }

    pub(crate) fn list_missing_heights(&self, shard: ShardId, last_height: u64) -> Vec<u64> {
        let state = self.0.lock();
        (1..=last_height)
            .filter(|height| !state.blocks.contains_key(&(shard, *height)))
            .collect()
    }

    pub(crate) fn get_master_state(&self) -> Option<Arc<MasterState>> {
        self.0.lock().newest_master_state.clone()
    }

    /// Returns whether a leader has proposed a block that ends `epoch`.
    pub fn has_proposed_end(&self, epoch: u32) -> bool {
        self.0.lock().ending_epoch >= epoch
    }

    pub(crate) fn get_digest(&self) -> Hash {
        self.0.lock().digest
    }

    /// Returns the final blocks of `shard` that some replica has reported, by height.
    pub fn list_blocks(&self, shard: ShardId) -> Vec<Arc<FinalBlock<PaymentsApplication>>> {
        let state = self.0.lock();
        state
            .blocks
            .range((shard, 0)..=(shard, u64::MAX))
            .map(|(_, block)| block.clone())
            .collect()
    }
}

/// Checks the history up to the current master height. The cluster must have drained.
pub(crate) async fn check_safety(cluster: &Cluster) -> AuditReport {
    let (chain, master) = (&cluster.chain, cluster.get_master_state());
    let is_complete = || {
        let mut headers = master.shards.iter().map(|entry| &entry.header);
        headers.all(|header| {
            cluster
                .history
                .list_missing_heights(header.shard, header.height)
                .is_empty()
        })
    };
    cluster
        .wait_until("some replica reports each final block", 5_000, is_complete)
        .await;
    let mut blocks: Vec<_> = cluster.history.0.lock().blocks.values().cloned().collect();
    blocks.retain(|block| block.finality.master_height <= master.height);

    let config = AuditConfig {
        answer_retention_ms: u32::MAX.into(),
        ..AuditConfig::default()
    };
    let audit = Audit::new(
        &chain.genesis,
        ShardSet::all(chain.parameters.shard_count),
        config,
    );
    for shard in chain.list_shards() {
        let add_entry = |entry| {
            audit
                .add_entry(shard, entry)
                .expect("the audit writes no record")
        };
        let addresses: Vec<_> = chain.accounts[shard.index()]
            .iter()
            .map(|key| key.address())
            .collect();
        add_entry(Entry::OpeningBalances(
            addresses
                .iter()
                .map(|address| (*address, OPENING_BALANCE))
                .collect(),
        ));
        add_entry(Entry::Revisions(master.revisions.clone()));
        replay_shard(cluster, shard, &blocks, &master)
            .into_iter()
            .for_each(add_entry);
        add_entry(Entry::Answers(cluster.clients.list_answers(shard)));
        for replica in chain
            .list_nodes()
            .into_iter()
            .filter_map(|id| cluster.get_replica(id, shard))
        {
            let state = replica
                .lock_state()
                .await
                .expect("every replica has recovered");
            let get_balance = |address| {
                (
                    address,
                    state
                        .get_final_account(&address)
                        .map_or(0, |account| account.balance),
                )
            };
            add_entry(Entry::Balances(
                addresses.iter().copied().map(get_balance).collect(),
            ));
        }
    }
    let report = merge_summaries(
        &chain.genesis,
        &audit.finish().expect("the audit writes no record"),
    );
    assert!(
        report.violations.is_empty(),
        "the audit failed: {:#?}",
        report.violations
    );
    assert_eq!(
        (report.messages_in_flight, report.unverified_answers),
        (0, 0),
        "messages in flight, unverified answers"
    );
    report
}

/// Re-executes the blocks of `shard` from genesis, and returns their traces as audit entries.
fn replay_shard(
    cluster: &Cluster,
    shard: ShardId,
    blocks: &[Arc<FinalBlock<PaymentsApplication>>],
    master: &MasterState,
) -> Vec<Entry> {
    let mut state = PaymentsState::from_snapshot(&cluster.chain.opening_snapshots[shard.index()])
        .expect("the opening snapshot is valid");
    let queue = build_queue(shard, blocks, master.height);
    let replay_block = |final_block: &Arc<FinalBlock<PaymentsApplication>>| {
        let (expected, master_height) = (&final_block.block, final_block.finality.master_height);
        let header = &expected.header;
        let name = format!("block {} of shard {shard}", header.height);
        assert!(
            header.master_ref < master_height,
            "{name} refers to a later master block"
        );
        let engine = create_revised_engine(
            &PaymentsApplication,
            shard,
            &cluster.get_epoch(header.epoch).config,
            &master.revisions,
            state.final_header().master_ref,
        );
        let trace = engine.trace_block(
            state.final_header(),
            state.final_position(),
            expected,
            &queue,
        );
        let trace = trace.unwrap_or_else(|error| panic!("cannot trace {name}: {error}"));
        cluster.history.record_trace(final_block, &trace);
        let inputs = BlockInputs::from_header(header, expected.externals.to_vec());
        let block = engine.build_block(&mut state, &inputs, &queue, None);
        let block = block.unwrap_or_else(|error| panic!("cannot rebuild {name}: {error}"));
        assert_eq!(block.header, *header, "the rebuilt {name} differs");
        assert!(
            block.record == expected.record,
            "the record of the rebuilt {name} differs"
        );
        state.finalize_oldest();
        if header.progress.open_range_count > 0 {
            cluster.events.count_event("block with open ranges".into());
        }
        Entry::Block {
            master_height,
            trace,
        }
    };
    blocks
        .iter()
        .filter(|block| block.block.header.shard == shard)
        .map(replay_block)
        .collect()
}

/// Builds the inbound queue of `destination` from `blocks`, which are sorted by shard and height.
fn build_queue(
    destination: ShardId,
    blocks: &[Arc<FinalBlock<PaymentsApplication>>],
    last_master_height: u64,
) -> InboundQueue {
    let mut segments = vec![Vec::new(); last_master_height as usize + 1];
    for FinalBlock { block, finality } in blocks.iter().map(Arc::as_ref) {
        if let Some(slice) = block.diff.get_slice(destination) {
            let (source_shard, source_height) = (block.header.shard, block.header.height);
            segments[finality.master_height as usize].push(InboundSlice::new(
                source_shard,
                source_height,
                slice.clone(),
            ));
        }
    }
    let mut queue = InboundQueue::default();
    for (master_height, slices) in (0..).zip(segments) {
        queue.insert(master_height, Arc::new(Segment { slices }));
    }
    queue
}
