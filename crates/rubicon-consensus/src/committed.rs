//! What the machine has committed, for other tasks to read: the head, a cache of recent blocks, their
//! log records, and the process's status. It lasts for all epochs of one run.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use rubicon_master::{FinalMasterBlock, FinalityVerifier, ForkEvidence, MasterState};
use rubicon_network::Network;
use rubicon_runtime::Runtime;
use rubicon_store::{Location, Pruner, RecordKey, Store};
use rubicon_types::Genesis;
use tokio::sync::watch;

use crate::{
    head::Head,
    known_epochs::KnownEpochs,
    members::apply_block,
    message::Checkpoint,
    record::{RecordKind, encode_checkpoint, encode_record, read_checkpoint, read_record},
    subscribers::Subscribers,
    waiting::{WaitReason, WaitReasons},
};

const MAX_CACHED_BLOCKS: usize = 256;
/// Bounds the number of blocks that recovery applies.
const CHECKPOINT_INTERVAL: u64 = 128;
/// The blocks below the head that survive pruning although no shard needs them: 1 to 3 minutes.
const RECENT_BLOCK_COUNT: u64 = 300;
/// Fewer of them survive if they exceed this share of the log's budget, in percent.
const RECENT_BLOCK_PERCENT: u64 = 10;

/// Holds only blocks whose finality has been verified.
pub(crate) struct CommittedChain {
    /// Its tasks outlive each epoch.
    pub runtime: Runtime,
    pub network: Network,
    pub genesis: Arc<Genesis>,
    pub epochs: KnownEpochs,
    pub subscribers: Subscribers,
    pub store: Option<Store>,
    pub wait_reasons: Mutex<WaitReasons>,
    /// See [`MasterChain::watch_proposed_height`](crate::MasterChain::watch_proposed_height).
    pub proposed_height: watch::Sender<u64>,
    blocks: Mutex<Blocks>,
    state_sender: watch::Sender<Arc<MasterState>>,
    is_synced: AtomicBool,
    is_clock_set: AtomicBool,

    fork_evidence: OnceLock<Arc<ForkEvidence>>,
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
    async fn recover(
        &mut self,
        finality: &FinalityVerifier,
        store: &Store,
        records: &[(RecordKey, Location)],
    ) {
        self.locations = RecordKind::FinalBlock.select_records(records).collect();
        let mut checkpoints: Vec<_> = RecordKind::Checkpoint.select_records(records).collect();
        checkpoints.sort_unstable();
        while let Some((_, location)) = checkpoints.pop() {
            if let Some(checkpoint) = read_checkpoint(store, location).await {
                self.cache_block(Arc::clone(&checkpoint.block));
                self.head = Head::new(finality.latest_epoch(), checkpoint);
                break;
            }
        }
        while let Some(&location) = self.locations.get(&(self.head.state.height + 1))
            && let Some(block) = read_record::<Arc<FinalMasterBlock>>(store, location).await
            && let Ok(state) = apply_block(finality, &self.head.state, &block.block)
        {
            self.cache_block(Arc::clone(&block));
            let state = Arc::new(state);
            self.head = Head::new(finality.latest_epoch(), Checkpoint { block, state });
        }
    }
}

impl CommittedChain {
    /// Recovers the chain from `records`.
    pub async fn recover(
        runtime: Runtime,
        network: Network,
        genesis: Arc<Genesis>,
        epochs: KnownEpochs,
        store: Option<Store>,
        records: &[(RecordKey, Location)],
    ) -> Arc<Self> {
        let mut blocks = Blocks {
            head: Head::before_epoch(
                epochs.entered.latest_epoch(),
                None,
                Arc::new(MasterState::genesis(&genesis)),
            ),
            cache: BTreeMap::new(),
            locations: BTreeMap::new(),
        };
        if let Some(store) = &store {
            blocks.recover(&epochs.entered, store, records).await;
            tracing::info!(height = blocks.head.state.height, "master chain recovered");
        }
        metrics::gauge!("rubicon_master_fork_detected").set(0);
        let chain = Self {
            runtime,
            network,
            genesis,
            epochs,
            subscribers: Subscribers::default(),
            store,
            state_sender: watch::Sender::new(Arc::clone(&blocks.head.state)),
            wait_reasons: Mutex::default(),
            proposed_height: watch::Sender::new(0),
            blocks: Mutex::new(blocks),
            is_synced: AtomicBool::new(false),
            is_clock_set: AtomicBool::new(false),
            fork_evidence: OnceLock::new(),
        };
        chain.update_membership(&chain.get_head().state);
        Arc::new(chain)
    }

    pub fn start_pruning(self: &Arc<Self>) {
        if let Some(store) = self.store.clone() {
            let pruner = store.register_pruner("master_chain");
            let task = Arc::clone(self).run_pruning(store, pruner);
            self.runtime.spawn("master_pruning", task);
        }
    }

    pub fn get_head(&self) -> Head {
        self.blocks.lock().head.clone()
    }

    pub fn get_height(&self) -> u64 {
        self.blocks.lock().head.state.height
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
            .or(
                (self.epochs.entered.latest_epoch().config.has_old_version())
                    .then_some(WaitReason::Upgrade),
            )
            .or((!self.is_clock_set()).then_some(WaitReason::Clock))
    }

    pub fn mark_clock_set(&self) {
        self.is_clock_set.store(true, Ordering::Release);
        self.state_sender.send_modify(|_| {});
    }

    pub fn mark_synced(&self) {
        if !self.is_synced.swap(true, Ordering::AcqRel) {
            tracing::info!(height = self.get_height(), "master chain synced");
            self.state_sender.send_modify(|_| {});
        }
    }

    /// The evidence with which the process has halted, if it has.
    pub fn get_fork_evidence(&self) -> Option<Arc<ForkEvidence>> {
        self.fork_evidence.get().cloned()
    }

    pub fn is_halted(&self) -> bool {
        self.fork_evidence.get().is_some()
    }

    pub fn store_evidence(&self, evidence: Arc<ForkEvidence>) {
        tracing::error!(%evidence, "halted; keep every data directory, and run `rubicon recover`");
        metrics::gauge!("rubicon_master_fork_detected").set(1);
        let evidence = self.fork_evidence.get_or_init(|| evidence);
        if let Some(store) = &self.store {
            // Pruning ends with the halt, so the record needs no copies.
            store.append(
                RecordKind::ForkEvidence.create_key(0),
                encode_record(evidence),
            );
            drop(store.sync());
        }
        self.state_sender.send_modify(|_| {});
    }

    /// Waits until the head is at `height` or above.
    pub async fn wait_for_height(&self, height: u64) -> Head {
        // The sender is a field of `self`, so the wait cannot fail.
        drop(
            self.watch_state()
                .wait_for(|state| state.height >= height)
                .await,
        );
        self.get_head()
    }

    /// Appends and publishes the machine's new `head`.
    pub fn store_head(&self, head: &Head) {
        let checkpoint = head
            .create_checkpoint()
            .expect("a committed head has a block");
        let (height, mut blocks) = (head.state.height, self.blocks.lock());
        self.add_block(&mut blocks, Arc::clone(&checkpoint.block));
        if height > blocks.head.state.height + 1 || height.is_multiple_of(CHECKPOINT_INTERVAL) {
            self.store_checkpoint(&checkpoint);
        }
        blocks.head = head.clone();
        drop(blocks);
        self.subscribers
            .push_block(&self.runtime, &self.network, &checkpoint.block);
        self.update_membership(&checkpoint.state);
        self.state_sender.send_replace(checkpoint.state);
        metrics::gauge!("rubicon_master_height").set(height as f64);
        if self.is_synced() {
            for entry in &checkpoint.block.block.headers {
                self.record_step("final", entry.header.chain_time_ms);
            }
        }
    }

    /// Restarts the head's view count for the epoch that the process has entered.
    pub fn rebase_head(&self) {
        let (epoch, head) = (
            self.epochs.entered.latest_epoch(),
            &mut self.blocks.lock().head,
        );
        *head = match head.create_checkpoint() {
            Some(checkpoint) => Head::new(epoch, checkpoint),
            None => Head::before_epoch(epoch, None, Arc::clone(&head.state)),
        };
    }

    /// Records that `step` of the path from the tick at `tick_ms` to finality is done.
    pub fn record_step(&self, step: &'static str, tick_ms: u64) {
        metrics::histogram!("rubicon_tick_step_seconds", "step" => step)
            .record(self.runtime.now_ms().saturating_sub(tick_ms) as f64 / 1e3);
    }

    /// Gives the network the members of a final `state`, unless it has those of a later one.
    pub fn update_membership(&self, state: &MasterState) {
        (self.network).update_membership(&self.genesis, &state.get_membership());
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
