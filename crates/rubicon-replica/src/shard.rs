//! The state that one shard's tasks share.

use std::{sync::Arc, time::Duration};

use borsh::BorshSerialize;
use parking_lot::Mutex;
use rubicon_ledger::{Payments, PaymentsEngine};
use rubicon_master::{MasterState, ShardEntry, compute_quorum};
use rubicon_network::Channel;
use rubicon_store::{Location, RecordKey};
use rubicon_types::{EpochConfig, NodeId, ShardId, encode};
use tokio::sync::{Notify, RwLock, watch};

use crate::{
    Duty, ShardStatus, archive::Archive, batch::LiveBatches, blocks::BlockCache,
    capacity::WorkLimits, chain::Chain, flow_control::FlowState, inbound::Inbound, owner,
    peers::ShardPeers, process::Process, proposals::Proposals, snapshot::ServedSnapshot,
};

pub(crate) struct Shard {
    pub process: Arc<Process>,
    pub id: ShardId,
    pub engine: PaymentsEngine,
    pub peers: Arc<ShardPeers>,
    pub archive: Archive,
    /// `None` until a snapshot is loaded. Written only through [`Shard::update_chain`].
    pub chain: Arc<RwLock<Option<Chain>>>,
    pub status: watch::Sender<ShardStatus>,
    pub batches: LiveBatches,
    pub flow: Mutex<FlowState>,
    pub work_limits: WorkLimits,
    pub blocks: BlockCache,
    pub inbound: Inbound,
    pub proposals: watch::Sender<Proposals>,
    pub owner: owner::Address,
    pub served_snapshot: tokio::sync::Mutex<Option<ServedSnapshot>>,
    /// The first height that the latest attempt to download a snapshot logs; 0 before any attempt.
    pub download_start_height: Mutex<u64>,
    /// Set once recovery has finished reading the log.
    pub is_recovered: watch::Sender<bool>,
    /// Serializes snapshot writes.
    pub snapshot_lock: tokio::sync::Mutex<()>,
    /// Messages made final since the last snapshot, with a charge for each block.
    pub replay_cost: Mutex<u64>,
    /// Wakes the retention task when the outgoing slices are incomplete, as after a sync.
    pub outbox_repair: Notify,
    /// Wakes waiters in FIFO order. `status` wakes those of one task in an order that no seed controls.
    pub height_advanced: Notify,
}

impl Shard {
    pub fn new(
        process: Arc<Process>,
        id: ShardId,
        records: &[(RecordKey, Location)],
    ) -> (Arc<Self>, owner::Mailbox) {
        let (owner, mailbox) = owner::create_mailbox();
        let shard = Self {
            id,
            engine: create_engine(&process.epoch.config, id),
            peers: process.peers[id.index()].clone(),
            archive: Archive::new(process.store.clone(), id, records),
            chain: Arc::default(),
            status: watch::Sender::default(),
            batches: LiveBatches::default(),
            flow: Mutex::default(),
            work_limits: WorkLimits::default(),
            blocks: BlockCache::default(),
            inbound: Inbound::default(),
            proposals: watch::Sender::default(),
            owner,
            served_snapshot: Default::default(),
            download_start_height: Mutex::new(0),
            is_recovered: watch::Sender::new(false),
            snapshot_lock: Default::default(),
            replay_cost: Mutex::new(0),
            outbox_repair: Notify::new(),
            height_advanced: Notify::new(),
            process,
        };
        (Arc::new(shard), mailbox)
    }

    /// Reads this shard's entry in the latest final master state.
    pub fn read_master_entry<R>(&self, read: impl FnOnce(&ShardEntry) -> R) -> R {
        read(&self.process.master.watch_state().borrow().shards[self.id.index()])
    }

    /// The process that owns the shard in `term`, if that is the current term.
    pub fn find_owner(&self, term: u64) -> Option<NodeId> {
        let owner = self.read_master_entry(|entry| (entry.term == term).then_some(entry.owner))?;
        self.peers
            .collators
            .iter()
            .find(|(_, index)| *index == owner)
            .map(|(node, _)| *node)
    }

    pub fn find_current_owner(&self) -> Option<NodeId> {
        self.find_owner(self.read_master_entry(|entry| entry.term))
    }

    pub fn send_to_owner(&self, channel: Channel, message: &impl BorshSerialize) {
        if let Some(owner) = self.find_current_owner() {
            (self.process.network).send(owner, channel, encode(message).into());
        }
    }

    /// The lowest value that no quorum can exceed. `values` has at most one per validator of the
    /// committee, and the others count as infinite.
    pub fn find_blocking_value<T: Ord>(&self, values: impl Iterator<Item = T>) -> Option<T> {
        let member_count = self.process.committees.get_members(self.id).len();
        let mut values: Vec<T> = values.collect();
        values.sort_unstable();
        (values.into_iter()).nth(member_count - compute_quorum(member_count))
    }

    /// Whether this is a collator that has caught up and does not own the shard.
    pub fn is_standby(&self) -> bool {
        let status = self.status.borrow();
        matches!(self.process.duty, Duty::Collator { .. })
            && status.is_synced
            && status.owner_term.is_none()
    }

    pub fn final_height(&self) -> u64 {
        self.status.borrow().final_height
    }

    /// Records the time from a block's tick to the end of one of its phases.
    pub fn record_phase(&self, phase: &'static str, chain_time_ms: u64, at_ms: u64) {
        metrics::histogram!("rubicon_block_phase_seconds", "phase" => phase)
            .record(at_ms.saturating_sub(chain_time_ms) as f64 / 1e3);
    }

    /// Waits until `condition` holds for the status.
    pub async fn wait_for_status(&self, condition: impl FnMut(&ShardStatus) -> bool) {
        let _ = self.status.subscribe().wait_for(condition).await;
    }

    /// Waits until `condition` holds for the final master state.
    pub async fn wait_for_master(&self, mut condition: impl FnMut(&MasterState) -> bool) {
        let _ = self
            .process
            .master
            .watch_state()
            .wait_for(|state| condition(state))
            .await;
    }

    /// Waits until `condition` holds for the queued proposals.
    pub async fn wait_for_proposals(&self, condition: impl FnMut(&Proposals) -> bool) {
        let _ = self.proposals.subscribe().wait_for(condition).await;
    }

    /// Whether the block at `height` is final here, or becomes so within `timeout`.
    pub async fn wait_for_height(&self, height: u64, timeout: Duration) -> bool {
        let wait = async {
            loop {
                let advanced = self.height_advanced.notified();
                if self.final_height() >= height {
                    return;
                }
                advanced.await;
            }
        };
        self.final_height() >= height || self.process.runtime.timeout(timeout, wait).await.is_some()
    }
}

pub(crate) fn create_engine(config: &EpochConfig, shard: ShardId) -> PaymentsEngine {
    PaymentsEngine::new(Payments::new(config), shard, config)
}
