//! The rows of a range of master heights.

use std::{ops::Range, path::Path, sync::Arc};

use borsh::BorshDeserialize;
use lsm_tree::{AbstractTree, AnyTree, Guard, config::FilterPolicy};
use rubicon_types::ShardId;

use super::{
    LATEST, StoredTip,
    layout::{Layout, TREE_NAMES, Tree},
};
use crate::{
    IndexerError,
    error::Result,
    keys::{Location, encode_index_key},
    reader::{IndexRows, Order},
    rows::decode_row,
    tip::Tip,
};

pub(crate) struct Trees {
    pub index: Tree,
    pub content: Tree,
}

impl Trees {
    pub(super) fn open(layout: &Layout, directory: &Path) -> Result<Arc<Self>> {
        let [index_path, content_path] = TREE_NAMES.map(|name| directory.join(name));
        Ok(Arc::new(Self {
            index: layout.open_tree(&index_path, 4 << 10, |config| config)?,
            // A content key that is read always exists.
            content: layout.open_tree(&content_path, 8 << 10, |config| {
                config.filter_policy(FilterPolicy::disabled())
            })?,
        }))
    }

    /// In the order in which a checkpoint flushes them.
    pub fn list_trees(&self) -> [&Tree; 2] {
        [&self.content, &self.index]
    }
}

#[derive(Clone)]
pub(crate) struct Partition {
    /// The tip before its first master block.
    pub start: Arc<StoredTip>,
    pub state: PartitionState,
}

#[derive(Clone)]
pub(crate) enum PartitionState {
    /// It has every row up to the next partition, or up to the tip.
    Complete(Arc<Trees>),
    /// An earlier process has rebuilt it up to this tip.
    Interrupted(Arc<Trees>, Arc<Tip>),
    Damaged,
}

impl Partition {
    pub fn get_start_height(&self) -> u64 {
        self.start.tip.get_master_height()
    }

    /// The lowest location of `shard` that it can hold.
    pub fn get_first_location(&self, shard: ShardId) -> Location {
        (self.start.tip.shards.get(&shard))
            .map_or(Location(0), |tip| Location::after_block(tip.height))
    }

    /// Fails while it is being rebuilt.
    pub fn get_trees(&self) -> Result<&Arc<Trees>> {
        match &self.state {
            PartitionState::Complete(trees) => Ok(trees),
            PartitionState::Interrupted(..) | PartitionState::Damaged => {
                Err(IndexerError::RebuildingPartition(self.get_start_height()))
            }
        }
    }

    /// Reads `key` from the tree that `select` names.
    pub fn get_row<T: BorshDeserialize>(
        &self,
        select: fn(&Trees) -> &Tree,
        key: &[u8],
    ) -> Result<Option<T>> {
        let tree = select(self.get_trees()?);
        let read = || {
            tree.rows
                .get(key, LATEST)?
                .as_deref()
                .map(decode_row)
                .transpose()
        };
        read().map_err(|error: IndexerError| error.locate_damage(self.get_start_height()))
    }

    /// Reads a row that another row refers to.
    pub fn require_row<T: BorshDeserialize>(
        &self,
        select: fn(&Trees) -> &Tree,
        key: &[u8],
    ) -> Result<T> {
        self.get_row(select, key)?.ok_or_else(|| {
            IndexerError::Damaged(format!("row {key:?} is missing"))
                .locate_damage(self.get_start_height())
        })
    }

    /// Its index rows with `prefix` at `locations`.
    pub fn list_rows<T: BorshDeserialize + 'static>(
        &self,
        prefix: &[u8],
        locations: Range<Location>,
        order: Order,
    ) -> IndexRows<T> {
        match self.get_trees() {
            Ok(trees) => {
                let start_height = self.get_start_height();
                list_tree_rows(&trees.index.rows, start_height, prefix, locations, order)
            }
            Err(error) => Box::new(std::iter::once(Err(error))),
        }
    }
}

/// The rows of `tree` with `prefix` at `locations`. Damage counts as that of the partition after `start_height`.
pub(super) fn list_tree_rows<T: BorshDeserialize + 'static>(
    tree: &AnyTree,
    start_height: u64,
    prefix: &[u8],
    locations: Range<Location>,
    order: Order,
) -> IndexRows<T> {
    if locations.is_empty() {
        return Box::new(std::iter::empty());
    }
    let keys = encode_index_key(prefix, locations.start)..encode_index_key(prefix, locations.end);
    let rows = tree.range(keys, LATEST, None).map(|row| {
        let (key, value) = row.into_inner()?;
        let location =
            Location::from_key(&key).expect("the key is between two that end with a location");
        Ok((location, decode_row(&value)?))
    });
    order.arrange(
        rows.map(move |row: Result<_>| row.map_err(|error| error.locate_damage(start_height))),
    )
}
