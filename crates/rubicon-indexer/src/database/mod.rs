//! The index's partitions, and the checkpoints that make the newest one, the *head*, durable.
//!
//! A checkpoint writes the tip to the head's `index`, rotates the memtables, and flushes `content`,
//! `index` and the balances in that order. So a power loss leaves either checkpoint.

mod balance_tree;
mod layout;
mod manifest;
mod opening;
mod partition;
mod stored_tip;

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use lsm_tree::{AbstractTree, SeqNo, Slice};
use rubicon_api::Code;
use rubicon_master::FinalityVerifier;
use tokio::sync::{SetOnce, watch};

use self::layout::{Component, Layout, Tree};
pub(crate) use self::{
    balance_tree::BalanceTree,
    manifest::verify_manifest,
    partition::{Partition, PartitionState, Trees},
    stored_tip::StoredTip,
};
use crate::{
    IndexerError,
    error::Result,
    keys::{COMPACT_FORMAT_KEY, Location, LocationCodec},
    reader::{IndexRows, Order, Reader},
    rows::RowFormat,
    tip::Tip,
};

/// No reader needs an older version of a row.
pub(crate) const LATEST: SeqNo = SeqNo::MAX;

pub(crate) type Row = (Slice, Slice);

pub(crate) struct Database {
    layout: Layout,
    /// Ascending. The head is complete, and is added before the tip enters it.
    pub partitions: watch::Sender<Arc<[Partition]>>,
    /// The rebuild of a partition has none.
    balances: Option<Arc<BalanceTree>>,
    pub tip: watch::Sender<Arc<Tip>>,
    /// Knows the epoch of every indexed block, because each checkpoint stores its epoch starts.
    pub verifier: FinalityVerifier,
    /// The first damage that a read found in the head or in no particular partition: the start height
    /// of the first partition to discard, and the reason.
    pub damage: SetOnce<(u64, String)>,
    /// See [`StoredTip::lacks_references`].
    pub lacks_references: bool,
    /// Whether the references of the last master blocks can be read without the incomplete partitions.
    pub has_recent_references: AtomicBool,
}

/// Logs and counts that the partition after `start_height` will be rebuilt.
pub(crate) fn report_rebuild(start_height: u64, reason: &str) {
    tracing::error!(
        reason,
        start_height,
        "rebuilding the index from the archive"
    );
    metrics::counter!("rubicon_indexer_rebuilds_total").increment(1);
}

impl Database {
    fn new(
        layout: Layout,
        partitions: Vec<Partition>,
        stored: StoredTip,
        verifier: FinalityVerifier,
        balances: Option<Arc<BalanceTree>>,
    ) -> Self {
        Self {
            layout,
            partitions: watch::Sender::new(partitions.into()),
            balances,
            tip: watch::Sender::new(stored.tip),
            verifier,
            damage: SetOnce::new(),
            lacks_references: stored.lacks_references,
            has_recent_references: AtomicBool::new(false),
        }
    }

    pub fn get_tip(&self) -> Arc<Tip> {
        self.tip.borrow().clone()
    }

    pub fn get_partitions(&self) -> Arc<[Partition]> {
        self.partitions.borrow().clone()
    }

    pub fn get_head(&self) -> Partition {
        let partitions = self.partitions.borrow();
        partitions.last().expect("the head never expires").clone()
    }

    pub fn get_head_trees(&self) -> Arc<Trees> {
        (self.get_head().get_trees().cloned()).expect("the head is complete")
    }

    pub fn set_partition_state(&self, start_height: u64, state: PartitionState) {
        self.partitions.send_modify(|partitions| {
            let mut partitions = Arc::make_mut(partitions).iter_mut();
            if let Some(partition) =
                partitions.find(|entry| entry.get_start_height() == start_height)
            {
                partition.state = state;
            }
        });
    }

    /// Whether a recovery has dropped the newest indexed master block.
    pub fn is_dropped(&self) -> bool {
        (self.get_tip().get_summary()).is_some_and(|summary| self.verifier.is_dropped(summary))
    }

    pub fn update_tip(&self, update: impl FnOnce(&mut Tip)) {
        self.tip.send_modify(|tip| update(Arc::make_mut(tip)));
    }

    /// Calls `read` with a reader of the current tip, and reports the damage that it finds.
    fn read<T>(&self, read: impl FnOnce(&mut Reader<'_>) -> Result<T>) -> Result<T> {
        let tip = self.get_tip();
        let partitions = self.get_partitions();
        let result = read(&mut Reader::new(self, &tip, partitions.clone()));
        if (self.balances.as_ref()).is_some_and(|balances| balances.has_expired_rows_of(&tip)) {
            let message = "the retention window moved during the read";
            return Err(IndexerError::new_request(Code::Unavailable, message));
        }
        if let Err(error) = &result {
            self.report_damage(&partitions, error);
        }
        result
    }

    /// Has the part of `read_partitions` rebuilt that `error` shows to be damaged, if any.
    pub fn report_damage(&self, read_partitions: &[Partition], error: &IndexerError) {
        let (start_height, reason) = match error {
            IndexerError::Damaged(reason) => return drop(self.damage.set((0, reason.clone()))),
            IndexerError::DamagedPartition {
                start_height,
                reason,
            } => (*start_height, reason),
            _ => return,
        };
        if start_height == self.get_head().get_start_height() {
            return drop(self.damage.set((start_height, reason.clone())));
        }
        let find_trees = |partitions: &[Partition]| {
            let partition =
                (partitions.iter()).find(|entry| entry.get_start_height() == start_height);
            partition?.get_trees().ok().map(Arc::as_ptr)
        };
        // It may have expired or been rebuilt during the read.
        let current = find_trees(&self.get_partitions());
        if current.is_some() && current == find_trees(read_partitions) {
            report_rebuild(start_height, reason);
            self.set_partition_state(start_height, PartitionState::Damaged);
        }
    }

    /// Calls `job` with a reader of the current tip, on a thread that may block.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&mut Reader<'_>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let database = self.clone();
        tokio::task::spawn_blocking(move || database.read(job)).await?
    }

    /// Each key must be new, or have the same value as before.
    pub fn insert_index_rows(&self, rows: Vec<Row>) {
        self.get_head_trees().index.insert_immutable_rows(rows);
    }

    pub fn insert_content_rows(&self, rows: Vec<Row>) {
        self.get_head_trees().content.insert_rows(rows);
    }

    fn get_balance_tree(&self) -> &Tree {
        &self
            .balances
            .as_ref()
            .expect("a rebuild reads no balance")
            .tree
    }

    pub fn insert_balance_rows(&self, rows: Vec<Row>) {
        self.get_balance_tree().insert_rows(rows);
    }

    /// The balance rows with `prefix` at `locations`. Replacing the head replaces them too.
    pub fn list_balance_rows(
        &self,
        prefix: &[u8],
        locations: Range<Location>,
        order: Order,
    ) -> IndexRows<u64> {
        let view = partition::TreeView {
            rows: &self.get_balance_tree().rows,
            start_height: self.get_head().get_start_height(),
            format: RowFormat::Compact,
            codec: LocationCodec::Fixed,
        };
        view.list_rows(prefix, locations, order)
    }

    /// The size of the rows that no checkpoint includes yet.
    pub fn count_unsealed_bytes(&self) -> u64 {
        let trees = self.get_head_trees();
        (trees.list_trees().into_iter())
            .chain(self.balances.iter().map(|balances| &balances.tree))
            .map(|tree| tree.rows.active_memtable().size())
            .sum()
    }

    pub fn count_disk_bytes(&self) -> u64 {
        let partitions = self.get_partitions();
        (partitions.iter().flat_map(Partition::get_trees))
            .flat_map(|trees| trees.list_trees())
            .chain(self.balances.iter().map(|balances| &balances.tree))
            .map(|tree| tree.rows.disk_space())
            .sum()
    }

    /// Starts a checkpoint. No block above the tip may have any row yet.
    pub fn seal_checkpoint(&self) -> Checkpoint {
        let stored = StoredTip {
            tip: self.get_tip(),
            epoch_starts: self.verifier.list_epoch_starts(),
            lacks_references: self.lacks_references,
        };
        let trees = self.get_head_trees();
        let mut rows = stored.list_rows();
        if trees.format == RowFormat::Compact {
            rows.push((COMPACT_FORMAT_KEY.into(), Slice::empty()));
        }
        trees.index.insert_rows(rows);
        for tree in trees.list_trees() {
            tree.rows.rotate_memtable();
        }
        if let Some(balances) = &self.balances {
            balances.seal_checkpoint(&stored.tip);
        }
        Checkpoint {
            start_height: self.get_head().get_start_height(),
            balances: self.balances.clone(),
            stored,
            trees,
        }
    }

    /// Ends the head at the durable `checkpoint`, which must be at the tip, and deletes the expired partitions.
    pub fn start_partition(&self, checkpoint: &Checkpoint) -> Result<()> {
        let (layout, tip) = (&self.layout, &checkpoint.stored.tip);
        let height = tip.get_master_height();
        (checkpoint.stored).write_boundary(&layout.get_boundary_path(height))?;
        let directory = layout.replace_directory(Component::Partition(height))?;
        let head = Partition {
            start: Arc::new(checkpoint.stored.clone()),
            state: PartitionState::Complete(Trees::open(layout, &directory)?),
        };
        let mut expired = Vec::new();
        self.partitions.send_modify(|partitions| {
            expired = [&partitions[..], &[head]].concat();
            let ends = expired[1..].iter();
            let count =
                (ends.take_while(|next| tip.has_expired_blocks_up_to(&next.start.tip))).count();
            *partitions = expired.split_off(count).into();
        });
        (expired.iter())
            .try_for_each(|partition| layout.delete_partition(partition.get_start_height()))
    }

    /// Ends the head, which must have no block, at the first of `boundaries`, and starts a new one after the last.
    /// The partitions in between are incomplete.
    pub fn skip_partitions(&self, boundaries: &[Arc<Tip>]) -> Result<()> {
        let mut partitions = self.get_partitions().to_vec();
        for tip in boundaries {
            let start = StoredTip {
                tip: tip.clone(),
                epoch_starts: self.verifier.list_epoch_starts(),
                lacks_references: self.lacks_references,
            };
            start.write_boundary(&self.layout.get_boundary_path(tip.get_master_height()))?;
            partitions.last_mut().expect("the head never expires").state = PartitionState::Damaged;
            partitions.push(Partition {
                start: Arc::new(start),
                state: PartitionState::Damaged,
            });
        }
        let head = partitions.last_mut().expect("the head never expires");
        let component = Component::Partition(head.get_start_height());
        let directory = self.layout.replace_directory(component)?;
        head.state = PartitionState::Complete(Trees::open(&self.layout, &directory)?);
        let start = head.start.tip.clone();
        self.partitions.send_replace(partitions.into());
        self.has_recent_references.store(false, Ordering::Relaxed);
        self.update_tip(|tip| {
            tip.master_block = start.master_block.clone();
            tip.replace_shards(start.shards.clone());
        });
        Ok(())
    }
}

/// The rotated memtables of the head and the balances.
pub(crate) struct Checkpoint {
    stored: StoredTip,
    start_height: u64,
    trees: Arc<Trees>,
    balances: Option<Arc<BalanceTree>>,
}

impl Checkpoint {
    fn visit_trees(&self, visit: fn(&Tree) -> Result<()>) -> Result<()> {
        (self.trees.list_trees().into_iter())
            .chain(self.balances.iter().map(|balances| &balances.tree))
            .try_for_each(visit)
            .map_err(|error| error.locate_damage(self.start_height))
    }

    /// Makes it durable. The next one must not be sealed before this returns.
    pub fn flush_trees(&self) -> Result<()> {
        self.visit_trees(Tree::flush_memtables)?;
        if let Some(balances) = &self.balances {
            balances.expire_rows(self.stored.tip.clone());
        }
        Ok(())
    }

    pub fn compact_trees(&self) -> Result<()> {
        self.visit_trees(Tree::compact_tables)
    }

    /// Each of these slows every read.
    pub fn count_uncompacted_flushes(&self) -> usize {
        self.trees.index.rows.l0_run_count()
    }
}

#[cfg(test)]
mod tests;
