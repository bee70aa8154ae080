//! A replica's identity and published status.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{AbortHandle, abortable},
};
use parking_lot::Mutex;
use rubicon_master::{MasterState, ShardEntry};
use rubicon_runtime::Priority;
use rubicon_types::ShardId;
use serde::Serialize;
use tokio::sync::{Notify, watch};

use crate::{
    holders::ShardPeers, intake::BatchQuota, process::Process, shard_log::MAX_UNWRITTEN_BYTES,
};

/// One value for each shard of the process.
pub(crate) type ShardMap<T> = Arc<BTreeMap<ShardId, Arc<T>>>;
/// The latest [`ShardMap`]. It changes when the process gains or loses a shard.
pub(crate) type ShardMapWatch<T> = watch::Receiver<ShardMap<T>>;

/// A replica's progress.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ShardStatus {
    /// Whether a snapshot has been loaded.
    pub has_state: bool,
    /// Whether the replica has caught up with the master chain. Until then it neither votes nor answers.
    pub is_synced: bool,
    /// The ownership term, while this process owns the shard and accepts batches.
    pub owner_term: Option<u64>,
    /// The height of the last final block.
    pub final_height: u64,
    /// The master block that made that block final.
    pub final_master_height: u64,
    /// That block's chain time.
    pub final_chain_time_ms: u64,
    /// The height of the last state that was loaded or installed. The log may lack the blocks up to it.
    pub installed_height: u64,
    /// Whether no payments may be submitted, because too many verifiers' disks are filling with unarchived blocks.
    pub is_storage_full: bool,
    /// Whether this verifier may lack unarchived blocks that its peers keep. It votes meanwhile.
    pub lacks_history: bool,
    /// Whether the disk holds the state, and a verified copy of every outgoing slice that is still needed.
    pub has_outgoing_slices: bool,
    /// The height of the last block that this verifier voted for since it started.
    pub voted_height: u64,
}

pub(crate) struct ShardContext {
    pub process: Arc<Process>,
    pub id: ShardId,
    pub status: watch::Sender<ShardStatus>,
    /// Wakes waiters in FIFO order. `status` wakes those of one task in an order that no seed controls.
    pub height_advanced: Notify,
    pub batch_quota: Mutex<BatchQuota>,
    /// The mean size of the blocks in the last downloaded range.
    pub downloaded_block_bytes: Mutex<u64>,
    /// `None` once the replica has stopped.
    tasks: Mutex<Option<Vec<AbortHandle>>>,
}

impl ShardContext {
    pub fn new(process: Arc<Process>, id: ShardId) -> Self {
        Self {
            process,
            id,
            status: watch::Sender::default(),
            height_advanced: Notify::new(),
            batch_quota: Mutex::default(),
            downloaded_block_bytes: Mutex::default(),
            tasks: Mutex::new(Some(Vec::new())),
        }
    }

    /// Runs `task` until the replica stops.
    pub fn spawn_task(&self, name: &'static str, task: impl Future<Output = ()> + Send + 'static) {
        let (task, handle) = abortable(task);
        if let Some(tasks) = &mut *self.tasks.lock() {
            tasks.push(handle);
            self.process.runtime.spawn(name, task.map(drop));
        }
    }

    /// Stops the replica for good.
    pub fn stop_tasks(&self) {
        (self.tasks.lock().take().iter().flatten()).for_each(AbortHandle::abort);
        (self.status).send_modify(|status| (status.is_synced, status.owner_term) = (false, None));
    }

    pub fn get_holders(&self) -> Arc<ShardPeers> {
        self.process.peers.get_holders(self.id)
    }

    /// Whether this is a collator that must serve proofs and traces alone, because no indexer has the shard.
    pub fn keeps_recent_data(&self) -> bool {
        let (process, topology) = (&self.process, self.process.network.get_topology());
        let has_shard = |node| {
            (topology.list_indexed_shards(node, process.genesis.shard_count())).contains(self.id)
        };
        !process.is_verifier() && !topology.iter().any(|(node, _)| has_shard(node))
    }

    /// Whether this replica asks an archiver for the recent data that the other replicas have pruned.
    pub fn reads_archive(&self) -> bool {
        self.process.has_archive && self.keeps_recent_data()
    }

    /// Reads this shard's entry in the latest final master state.
    pub fn read_master_entry<R>(&self, read: impl FnOnce(&ShardEntry) -> R) -> R {
        read(&self.process.master.watch_state().borrow().shards[self.id.index()])
    }

    /// No block waits for a standby or for a replica that is catching up, so they yield the cores.
    /// So does a shard whose owner exceeds the grant.
    pub fn get_priority(&self) -> Priority {
        let status = self.status.borrow();
        let now_ms = self.process.read_clocks().monotonic_ms;
        let is_voting = self.process.is_verifier()
            && !self.process.backlog.is_catching_up()
            && !self.batch_quota.lock().is_above_grant(now_ms);
        match status.is_synced && (is_voting || status.owner_term.is_some()) {
            true => Priority::Critical,
            false => Priority::Background,
        }
    }

    pub fn final_height(&self) -> u64 {
        self.status.borrow().final_height
    }

    /// Fails, with the reason, unless the disk holds all that the chain still needs of this replica.
    pub fn check_stored_data(&self) -> Result<(), String> {
        self.process.check_master_blocks()?;
        let (shard, status) = (self.id, self.status.borrow());
        if !status.has_outgoing_slices {
            return Err(format!(
                "storing the state and the outgoing slices of shard {shard}"
            ));
        }
        match status.lacks_history {
            true => Err("copying the blocks that are not archived yet".into()),
            false => Ok(()),
        }
    }

    /// The number of final blocks that the local state lacks.
    pub fn compute_lag(&self) -> u64 {
        (self.read_master_entry(|entry| entry.header.height)).saturating_sub(self.final_height())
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

    /// Waits until the block at `height` is final here.
    pub async fn wait_for_height(&self, height: u64) {
        loop {
            let advanced = self.height_advanced.notified();
            if self.final_height() >= height {
                return;
            }
            advanced.await;
        }
    }

    /// Whether the block at `height` is final here or becomes so soon. A replica that is catching up does not wait.
    pub async fn wait_if_next(&self, height: u64, timeout: Duration) -> bool {
        match height.saturating_sub(self.final_height()) {
            0 => true,
            // Replicas that return together would otherwise wait for each other.
            _ if self.read_master_entry(|entry| entry.header.height) > height => false,
            1 | 2 => (self
                .process
                .runtime
                .timeout(timeout, self.wait_for_height(height))
                .await)
                .is_some(),
            _ => false,
        }
    }
}

/// Keeps finality from outrunning a slow disk.
pub(crate) async fn wait_for_disk(shard: &ShardContext) {
    if shard.process.store.pending_bytes() > MAX_UNWRITTEN_BYTES {
        sync_log(shard).await;
    }
}

/// Completes once the log is durable. It never does after a failure, which stops the process.
pub(crate) async fn sync_log(shard: &ShardContext) {
    if shard.process.store.sync().await.is_err() {
        std::future::pending().await
    }
}
