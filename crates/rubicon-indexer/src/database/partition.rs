//! The rows of a range of master heights.

use std::{ops::Range, path::Path, sync::Arc};

use lsm_tree::{
    AbstractTree, AnyTree, Guard,
    config::{FilterPolicy, RestartIntervalPolicy},
};
use rubicon_types::{DecodeError, Hash, ShardId};

use super::{
    LATEST, StoredTip,
    layout::{Layout, TREE_NAMES, Tree},
};
use crate::{
    IndexerError,
    error::Result,
    keys::{
        BLOCK_TAG, COMPACT_FORMAT_KEY, Location, LocationCodec, encode_payment_key,
        get_prefix_shard,
    },
    legacy,
    reader::{IndexRows, Order},
    rows::{RowFormat, RowValue},
    tip::Tip,
};

pub(crate) struct Trees {
    pub index: Tree,
    pub content: Tree,
    pub format: RowFormat,
}

impl Trees {
    pub(super) fn open(layout: &Layout, directory: &Path) -> Result<Arc<Self>> {
        let [index_path, content_path] = TREE_NAMES.map(|name| directory.join(name));
        let index = layout.open_tree(&index_path, 4 << 10, |config| {
            config.data_block_restart_interval_policy(RestartIntervalPolicy::all(32))
        })?;
        let mut blocks = index.rows.prefix([BLOCK_TAG], LATEST, None);
        let is_old = !index.rows.contains_key(COMPACT_FORMAT_KEY, LATEST)?
            && blocks.next().map(Guard::key).transpose()?.is_some();
        Ok(Arc::new(Self {
            format: if is_old {
                RowFormat::Old
            } else {
                RowFormat::Compact
            },
            index,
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
        Location::after_block((self.start.tip.shards.get(&shard)).map_or(0, |tip| tip.height))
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

    /// The encoding of the locations of `shard` in its index.
    pub fn get_location_codec(&self, shard: ShardId) -> Result<LocationCodec> {
        Ok(match self.get_trees()?.format {
            RowFormat::Old => LocationCodec::Fixed,
            RowFormat::Compact => LocationCodec::Relative {
                first_height: self.get_first_location(shard).height(),
            },
        })
    }

    /// Reads `key` from the tree that `select` names.
    fn decode_row<T>(
        &self,
        select: fn(&Trees) -> &Tree,
        key: &[u8],
        decode: impl FnOnce(&[u8], RowFormat) -> Result<T, DecodeError>,
    ) -> Result<Option<T>> {
        let trees = self.get_trees()?;
        let read = || match select(trees).rows.get(key, LATEST)? {
            Some(value) => Ok(Some(decode(&value, trees.format).map_err(describe_damage)?)),
            None => Ok(None),
        };
        read().map_err(|error: IndexerError| error.locate_damage(self.get_start_height()))
    }

    pub fn get_index_row<T: RowValue>(&self, key: &[u8]) -> Result<Option<T>> {
        self.decode_row(|trees| &trees.index, key, T::decode)
    }

    /// Reads a row that another row refers to.
    pub fn require_row<T>(
        &self,
        select: fn(&Trees) -> &Tree,
        key: &[u8],
        decode: impl FnOnce(&[u8], RowFormat) -> Result<T, DecodeError>,
    ) -> Result<T> {
        self.decode_row(select, key, decode)?.ok_or_else(|| {
            IndexerError::Damaged(format!("row {key:?} is missing"))
                .locate_damage(self.get_start_height())
        })
    }

    /// Where a payment with the key of `id` used its sequence number.
    pub fn find_payment(&self, salt: &Hash, id: &Hash) -> Result<Option<(ShardId, Location)>> {
        if self.get_trees()?.format == RowFormat::Old {
            let row = self.get_index_row(&legacy::rows::encode_payment_key(id))?;
            return Ok(row.map(|(shard, location)| (shard, Location(location))));
        }
        let decode_value = |value: &[u8]| {
            let (&shard, location) = value.split_first()?;
            let codec = self.get_location_codec(ShardId(shard)).ok()?;
            Some((ShardId(shard), codec.decode_location(location)?))
        };
        self.decode_row(
            |trees| &trees.index,
            &encode_payment_key(salt, id),
            |value, _| decode_value(value).ok_or_else(describe_invalid_location),
        )
    }

    /// Its index rows with `prefix` at `locations`, which must not start below the partition.
    pub fn list_rows<T: RowValue>(
        &self,
        prefix: &[u8],
        locations: Range<Location>,
        order: Order,
    ) -> IndexRows<T> {
        let list_rows = || {
            let trees = self.get_trees()?;
            let view = TreeView {
                rows: &trees.index.rows,
                start_height: self.get_start_height(),
                format: trees.format,
                codec: self.get_location_codec(get_prefix_shard(prefix))?,
            };
            Ok(view.list_rows(prefix, locations, order))
        };
        list_rows().unwrap_or_else(|error| Box::new(std::iter::once(Err(error))))
    }
}

fn describe_damage(error: DecodeError) -> IndexerError {
    IndexerError::Damaged(error.0)
}

fn describe_invalid_location() -> DecodeError {
    DecodeError("a row has a truncated location".to_owned())
}

/// A tree, and the encoding of one shard's rows in it.
pub(super) struct TreeView<'a> {
    pub rows: &'a AnyTree,
    /// Damage counts as that of the partition after this master height.
    pub start_height: u64,
    pub format: RowFormat,
    pub codec: LocationCodec,
}

impl TreeView<'_> {
    /// The rows with `prefix` at `locations`.
    pub fn list_rows<T: RowValue>(
        self,
        prefix: &[u8],
        locations: Range<Location>,
        order: Order,
    ) -> IndexRows<T> {
        if locations.is_empty() {
            return Box::new(std::iter::empty());
        }
        let Self {
            rows,
            start_height,
            format,
            codec,
        } = self;
        let keys =
            codec.encode_key(prefix, locations.start)..codec.encode_key(prefix, locations.end);
        let prefix_length = prefix.len();
        let decode = move |key: &[u8], value: &[u8]| {
            let location = codec.decode_location(&key[prefix_length..]);
            Ok((
                location.ok_or_else(describe_invalid_location)?,
                T::decode(value, format)?,
            ))
        };
        let rows = rows.range(keys, LATEST, None).map(move |row| {
            let (key, value) = row.into_inner()?;
            decode(&key, &value).map_err(describe_damage)
        });
        order.arrange(rows.map(move |row| row.map_err(|error| error.locate_damage(start_height))))
    }
}
