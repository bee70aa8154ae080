//! The final chain of one process: its head, a cache of recent blocks, and their log records.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use rubicon_master::{FinalMasterBlock, MasterState, ProvenBlock, StoredBlocks};
use rubicon_store::{Location, Pruner, RecordKey, Store};
use tokio::sync::{Notify, watch};

use crate::{
    WaitReason, epochs,
    fork::{ForkGuard, read_fork_evidence, start_fork_handling},
    head::Head,
    message::Checkpoint,
    node::Node,
    record::{RecordKind, encode_checkpoint, encode_record, read_checkpoint, read_record},
    waiting::WaitReasons,
};

const MAX_CACHED_BLOCKS: usize = 256;
/// Bounds the number of blocks that recovery applies.
const CHECKPOINT_INTERVAL: u64 = 128;
/// The blocks below the head that survive pruning although no shard needs them: 1 to 3 minutes.
const RECENT_BLOCK_COUNT: u64 = 300;
/// Fewer of them survive if they exceed this share of the log's budget, in percent.
const RECENT_BLOCK_PERCENT: u64 = 10;

/// Holds only blocks whose finality has been verified.
pub(crate) struct Chain {
    pub node: Node,
    pub fork_guard: ForkGuard,
    pub store: Option<Store>,
    /// The shard blocks that this process votes for.
    pub stored_blocks: Mutex<StoredBlocks>,
    pub wait_reasons: Mutex<WaitReasons>,
    blocks: Mutex<Blocks>,
    state_sender: watch::Sender<Arc<MasterState>>,
    is_synced: AtomicBool,
    is_clock_set: AtomicBool,
    change: Notify,
}

struct Blocks {
    head: Head,
    cache: BTreeMap<u64, Arc<FinalMasterBlock>>,
    locations: BTreeMap<u64, Location>,
}

impl Blocks {
    fn cache_block(&mut self, block: Arc<FinalMasterBlock>) {
        self.cache.insert(block.block.height, block);
        if self.cache.len() > MAX_CACHED_BLOCKS {
            self.cache.pop_first();
        }
    }

    /// Loads the newest readable checkpoint, and applies the readable blocks that follow it.
    async fn recover(&mut self, node: &Node, store: &Store, records: &[(RecordKey, Location)]) {
        self.locations = RecordKind::FinalBlock.select_records(records).collect();
        let mut checkpoints: Vec<_> = RecordKind::Checkpoint.select_records(records).collect();
        checkpoints.sort_unstable();
        while let Some((_, location)) = checkpoints.pop() {
            if let Some(checkpoint) = read_checkpoint(store, location, &node.members.genesis).await
            {
                self.cache_block(Arc::clone(&checkpoint.block));
                self.head = Head::new(&node.members.epoch, checkpoint);
                break;
            }
        }
        while let Some(&location) = self.locations.get(&(self.head.state.height + 1))
            && let Some(block) = read_record::<Arc<FinalMasterBlock>>(store, location).await
            && let Ok(state) = node.members.apply_block(&self.head.state, &block.block)
        {
            self.cache_block(Arc::clone(&block));
            let state = Arc::new(state);
            self.head = Head::new(&node.members.epoch, Checkpoint { block, state });
        }
    }
}

impl Chain {
    /// Recovers the chain and starts its pruning task.
    pub async fn start(
        node: Node,
        store: Option<Store>,
        records: &[(RecordKey, Location)],
    ) -> Arc<Self> {
        let mut blocks = Blocks {
            head: Head::before_epoch(
                &node.members.epoch,
                None,
                Arc::new(MasterState::genesis(&node.members.genesis)),
            ),
            cache: BTreeMap::new(),
            locations: BTreeMap::new(),
        };
        let fork_guard = ForkGuard::new(node.members.finality.clone());
        if let Some(store) = &store {
            blocks.recover(&node, store, records).await;
            if let Some(checkpoint) = blocks.head.create_checkpoint() {
                fork_guard.observe_block(checkpoint.to_proven_block());
            }
            if let Some(evidence) = read_fork_evidence(store, records).await {
                fork_guard.observe_evidence(evidence);
            }
            tracing::info!(height = blocks.head.state.height, "master chain recovered");
        }
        let chain = Arc::new(Self {
            node,
            fork_guard,
            store: store.clone(),
            state_sender: watch::Sender::new(Arc::clone(&blocks.head.state)),
            stored_blocks: Mutex::default(),
            wait_reasons: Mutex::default(),
            blocks: Mutex::new(blocks),
            is_synced: AtomicBool::new(false),
            is_clock_set: AtomicBool::new(false),
            change: Notify::new(),
        });
        start_fork_handling(&chain, store.clone());
        epochs::start_exchanging(&chain);
        if let Some(store) = store {
            let pruner = store.register_pruner("master_chain");
            let task = Arc::clone(&chain).run_pruning(store, pruner);
            chain.node.runtime.spawn("master_pruning", task);
        }
        chain
    }

    pub fn get_head(&self) -> Head {
        self.blocks.lock().head.clone()
    }

    pub fn get_height(&self) -> u64 {
        self.blocks.lock().head.state.height
    }

    /// The leader of the view after the head's.
    pub fn get_leader(&self) -> u16 {
        let view = self.blocks.lock().head.view;
        self.node.members.schedule.get_leader(view + 1)
    }

    /// See [`Members::list_leaders`](crate::members::Members::list_leaders).
    pub fn list_leaders(&self) -> Vec<u16> {
        let view = self.blocks.lock().head.view + 1;
        (self.node.members).list_leaders(view, |leader| self.node.is_reachable(leader))
    }

    pub fn watch_state(&self) -> watch::Receiver<Arc<MasterState>> {
        self.state_sender.subscribe()
    }

    pub fn is_synced(&self) -> bool {
        self.is_synced.load(Ordering::Acquire) && self.is_clock_set() && !self.is_halted()
    }

    pub fn is_clock_set(&self) -> bool {
        self.is_clock_set.load(Ordering::Acquire)
    }

    pub fn get_wait_reason(&self) -> Option<WaitReason> {
        (self.wait_reasons.lock().get_own_reason())
            .or((self.node.members.epoch.number() == 0).then_some(WaitReason::Migration))
            .or((!self.is_clock_set()).then_some(WaitReason::Clock))
    }

    pub fn mark_clock_set(&self) {
        self.is_clock_set.store(true, Ordering::Release);
        self.state_sender.send_modify(|_| {});
        self.notify_change();
    }

    /// Whether the process holds the evidence of a fork.
    pub fn is_halted(&self) -> bool {
        self.fork_guard.get_evidence().is_some()
    }

    /// Returns whether the verified `block` is on this chain. If it is not, the process halts.
    pub fn observe_block(&self, block: ProvenBlock) -> bool {
        let is_consistent = self.fork_guard.observe_block(block);
        if !is_consistent {
            self.notify_halt();
        }
        is_consistent
    }

    pub fn notify_halt(&self) {
        self.state_sender.send_modify(|_| {});
        self.notify_change();
    }

    /// Has no effect until the head belongs to the epoch, so that shards see only its configuration.
    pub fn mark_synced(&self) {
        if self.get_head().state.config.epoch == self.node.members.epoch.number()
            && !self.is_synced.swap(true, Ordering::AcqRel)
        {
            tracing::info!(height = self.get_height(), "master chain synced");
            self.state_sender.send_modify(|_| {});
        }
    }

    /// Makes each [`wait_until`](Self::wait_until) evaluate its condition again.
    pub fn notify_change(&self) {
        self.change.notify_waiters();
    }

    /// Waits until `condition` returns a value. It is evaluated now and after each change.
    pub async fn wait_until<T>(&self, mut condition: impl FnMut() -> Option<T>) -> T {
        loop {
            let change = pin!(self.change.notified());
            if let Some(value) = condition() {
                return value;
            }
            change.await;
        }
    }

    /// Waits until the head is at `height` or above.
    pub async fn wait_for_height(&self, height: u64) -> Head {
        self.wait_until(|| Some(self.get_head()).filter(|head| head.state.height >= height))
            .await
    }

    /// Makes a verified `checkpoint` the head, unless the head is already as high or conflicts.
    pub fn commit(&self, checkpoint: Checkpoint) {
        if !self.observe_block(checkpoint.to_proven_block()) {
            return;
        }
        let height = checkpoint.state.height;
        let mut blocks = self.blocks.lock();
        let previous_height = blocks.head.state.height;
        if height <= previous_height {
            return;
        }
        let block = Arc::clone(&checkpoint.block);
        self.add_block(&mut blocks, Arc::clone(&block));
        if height > previous_height + 1 || height.is_multiple_of(CHECKPOINT_INTERVAL) {
            self.store_checkpoint(&checkpoint);
        }
        self.state_sender
            .send_replace(Arc::clone(&checkpoint.state));
        blocks.head = Head::new(&self.node.members.epoch, checkpoint);
        drop(blocks);
        self.notify_change();
        metrics::gauge!("rubicon_master_height").set(height as f64);
        if self.is_synced() {
            self.node.record_block_step("final", &block.block);
        }
    }

    /// Stores a verified block from below the head.
    pub fn insert_old_block(&self, block: Arc<FinalMasterBlock>) {
        self.add_block(&mut self.blocks.lock(), block);
    }

    pub fn get_cached_block(&self, height: u64) -> Option<Arc<FinalMasterBlock>> {
        self.blocks.lock().cache.get(&height).cloned()
    }

    /// Whether the log has a record of the block that is not known to be damaged.
    pub fn is_stored(&self, height: u64) -> bool {
        self.blocks.lock().locations.contains_key(&height)
    }

    /// The lowest height whose block survives pruning.
    pub fn find_retained_height(&self) -> u64 {
        let budget_bytes = self.store.as_ref().map_or(0, Store::budget_bytes);
        let blocks = self.blocks.lock();
        let state = &blocks.head.state;
        let (min_height, mut byte_count) = (state.height.saturating_sub(RECENT_BLOCK_COUNT), 0);
        let excess = (blocks.locations.range(min_height..).rev()).find(|(_, location)| {
            byte_count += u64::from(location.length_bytes);
            byte_count > budget_bytes / 100 * RECENT_BLOCK_PERCENT
        });
        let recent_height = excess.map_or(min_height, |(height, _)| *height);
        recent_height.min(state.retain_from_master_height()).max(1)
    }

    /// The lowest height from `height` at which the log has a block.
    pub fn find_stored_height(&self, height: u64) -> Option<u64> {
        Some(*self.blocks.lock().locations.range(height..).next()?.0)
    }

    /// Reads a block from memory or disk. A damaged record is forgotten, so that it is refetched.
    pub async fn read_block(&self, height: u64) -> Option<Arc<FinalMasterBlock>> {
        if let Some(block) = self.get_cached_block(height) {
            return Some(block);
        }
        let location = *self.blocks.lock().locations.get(&height)?;
        let block = read_record(self.store.as_ref()?, location).await;
        let mut blocks = self.blocks.lock();
        if block.is_none() && blocks.locations.get(&height) == Some(&location) {
            blocks.locations.remove(&height);
        }
        block
    }

    fn add_block(&self, blocks: &mut Blocks, block: Arc<FinalMasterBlock>) {
        let height = block.block.height;
        if let Some(store) = &self.store {
            let key = RecordKind::FinalBlock.create_key(height);
            let location = store.append(key, encode_record(&block));
            blocks.locations.insert(height, location);
        }
        blocks.cache_block(block);
    }

    fn store_checkpoint(&self, checkpoint: &Checkpoint) {
        if let Some(store) = &self.store {
            let key = RecordKind::Checkpoint.create_key(checkpoint.state.height);
            store.append(key, encode_checkpoint(checkpoint));
        }
    }

    async fn run_pruning(self: Arc<Self>, store: Store, mut pruner: Pruner) {
        loop {
            // The copies go to the current segment, which therefore stays.
            let segment = pruner.wait_for_request().await.min(store.current_segment());
            self.copy_forward(segment).await;
            if store.sync().await.is_err() || self.is_halted() {
                return;
            }
            let mut blocks = self.blocks.lock();
            blocks
                .locations
                .retain(|_, location| location.segment >= segment);
            pruner.release(segment);
        }
    }

    /// Appends a checkpoint, and the retained blocks whose records are below `segment`.
    async fn copy_forward(&self, segment: u64) {
        let head = self.get_head();
        if let Some(checkpoint) = head.create_checkpoint() {
            self.store_checkpoint(&checkpoint);
        }
        // A restart continues from that checkpoint, even if the head has moved since.
        let first_height =
            (self.find_retained_height()).min(head.state.retain_from_master_height());
        let heights: Vec<u64> = (self.blocks.lock().locations)
            .range(first_height..)
            .filter(|(_, location)| location.segment < segment)
            .map(|(height, _)| *height)
            .collect();
        for height in heights {
            if let Some(block) = self.read_block(height).await {
                self.insert_old_block(block);
            }
        }
    }
}
