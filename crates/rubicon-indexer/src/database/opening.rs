//! Opens a generation of the index, or its state at the start of a partition.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use rubicon_master::FinalityVerifier;

use super::{
    BalanceTree, Database, Partition, PartitionState, StoredTip, Trees,
    layout::{Component, Layout},
    report_rebuild,
};
use crate::{IndexerError, error::Result, rows::RowFormat, tip::Tip};

/// A partition's trees, and the tip of their last checkpoint.
type OpenedTrees = (Arc<Trees>, Option<StoredTip>);

fn open_trees(layout: &Layout, start_height: u64) -> Result<OpenedTrees> {
    let directory = layout.select_directory(Component::Partition(start_height))?;
    let trees = Trees::open(layout, &directory)?;
    let tip = StoredTip::read_checkpoint(&trees.index.rows)?;
    Ok((trees, tip))
}

/// Separates damage, which has a remedy, from the other errors.
fn catch_damage<T>(result: Result<T>) -> Result<Result<T, String>> {
    match result {
        Err(IndexerError::Damaged(reason) | IndexerError::DamagedPartition { reason, .. }) => {
            Ok(Err(reason))
        }
        result => result.map(Ok),
    }
}

/// The tip at `height`, from its boundary file or else from the last checkpoint of the partition before it.
fn read_boundary(layout: &Layout, height: u64, previous: Option<&StoredTip>) -> Result<StoredTip> {
    let (path, is_expected) = (layout.get_boundary_path(height), |stored: &StoredTip| {
        stored.tip.get_master_height() == height
    });
    if let Ok(boundary) = catch_damage(StoredTip::read_boundary(&path))?
        && is_expected(&boundary)
    {
        return Ok(boundary);
    }
    let boundary = (previous.filter(|previous| is_expected(previous)))
        .ok_or_else(|| IndexerError::Damaged(format!("{} is lost", path.display())))?;
    boundary.write_boundary(&path)?;
    Ok(boundary.clone())
}

impl Database {
    /// Opens the generation in `directory`, or creates it with `empty_tip`.
    ///
    /// # Errors
    ///
    /// Returns [`IndexerError::Damaged`] if it has only one partition, which is damaged, or if a boundary
    /// and the partition before it both are.
    pub fn open(directory: &Path, empty_tip: Tip, verifier: FinalityVerifier) -> Result<Self> {
        let layout = Layout::open(directory)?;
        let mut opened = BTreeMap::new();
        for height in layout.list_start_heights()? {
            opened.insert(height, catch_damage(open_trees(&layout, height))?);
        }
        let get_checkpoint = |height| opened[&height].as_ref().ok()?.1.as_ref();
        let heights = Vec::from_iter(opened.keys().copied());
        // Newest first, up to the first partition that the newest boundary has expired.
        let mut starts: Vec<StoredTip> = Vec::new();
        let mut first_index = 0;
        for index in (1..heights.len()).rev() {
            let start = read_boundary(&layout, heights[index], get_checkpoint(heights[index - 1]))?;
            starts.push(start);
            if starts[0]
                .tip
                .has_expired_blocks_up_to(&starts[starts.len() - 1].tip)
            {
                first_index = index;
                break;
            }
        }
        if first_index == 0 {
            let stored = starts.first().or(get_checkpoint(0));
            let salt = stored.map_or(empty_tip.salt, |stored| stored.tip.salt);
            starts.push(StoredTip::new(Tip {
                salt,
                ..empty_tip.clone()
            }));
        }
        starts.reverse();
        for height in &heights[..first_index] {
            opened.remove(height);
            layout.delete_partition(*height)?;
        }

        let (_, head) = opened.pop_last().expect("a partition has not expired");
        let head_start = Arc::new(starts.pop().expect("each partition has a start"));
        let mut partitions = Vec::new();
        for (index, (height, result)) in opened.into_iter().enumerate() {
            let end_height = heights[first_index + index + 1];
            let state = match result {
                Ok((trees, Some(stored))) if stored.tip.get_master_height() == end_height => {
                    PartitionState::Complete(trees)
                }
                Ok((trees, Some(stored)))
                    if stored.tip.get_master_height() < end_height
                        && trees.format == RowFormat::Compact =>
                {
                    PartitionState::Interrupted(trees, stored.tip)
                }
                result => {
                    report_rebuild(height, &result.err().unwrap_or("it has no tip".to_owned()));
                    PartitionState::Damaged
                }
            };
            let start = Arc::new(starts[index].clone());
            partitions.push(Partition { start, state });
        }

        let open_head = |(trees, stored): OpenedTrees| {
            let mut stored = stored.unwrap_or_else(|| StoredTip::clone(&head_start));
            if stored.tip.chain_id == empty_tip.chain_id {
                (verifier.add_epoch_starts(&stored.epoch_starts))
                    .map_err(|error| IndexerError::Damaged(error.to_string()))?;
            }
            let open_balances = |tip: &mut Tip, directory: &Path| {
                let balances = BalanceTree::open(&layout, directory)?;
                balances.restore_anchors(tip, &trees.index)?;
                Ok::<_, IndexerError>(balances)
            };
            let (tip, component) = (Arc::make_mut(&mut stored.tip), Component::Balances);
            let balances =
                match catch_damage(open_balances(tip, &layout.select_directory(component)?))? {
                    Ok(balances) => balances,
                    Err(reason) => {
                        tracing::error!(reason, "replacing the index's balances");
                        open_balances(tip, &layout.replace_directory(component)?)?
                    }
                };
            let mut partitions = partitions.clone();
            partitions.push(Partition {
                start: head_start.clone(),
                state: PartitionState::Complete(trees),
            });
            let database = Self::new(
                layout.clone(),
                partitions,
                stored,
                verifier.clone(),
                Some(balances),
            );
            // A tree that has lost all of its files opens as an empty one.
            database.read(|reader| reader.check_newest_blocks())?;
            Ok(database)
        };
        let result = match head {
            Ok(head) => catch_damage(open_head(head))?,
            Err(reason) => Err(reason),
        };
        let start_height = head_start.tip.get_master_height();
        match result {
            Ok(database) => Ok(database),
            Err(reason) if start_height == 0 => Err(IndexerError::Damaged(reason)),
            Err(reason) => {
                report_rebuild(start_height, &reason);
                layout.replace_directory(Component::Partition(start_height))?;
                open_head(open_trees(&layout, start_height)?)
            }
        }
    }

    /// Discards the balances, the partition after `start_height` and all later ones. Returns the
    /// database that continues from there; this one must not be written any more.
    pub fn roll_back(&self, start_height: u64) -> Result<Self> {
        let (layout, mut partitions) = (&self.layout, self.get_partitions().to_vec());
        let balances = BalanceTree::open(layout, &layout.replace_directory(Component::Balances)?)?;
        // A crash leaves a prefix of the partitions, whose last becomes the head.
        while let Some(later) = partitions.pop_if(|last| last.get_start_height() > start_height) {
            layout.delete_partition(later.get_start_height())?;
        }
        let head = partitions
            .last_mut()
            .expect("a partition starts at that height");
        let directory = layout.replace_directory(Component::Partition(start_height))?;
        head.state = PartitionState::Complete(Trees::open(layout, &directory)?);
        let mut stored = StoredTip::clone(&head.start);
        let tip = Arc::make_mut(&mut stored.tip);
        tip.retention_ms = self.get_tip().retention_ms;
        (tip.shards.values_mut()).for_each(|shard| shard.anchor = None);
        let verifier = self.verifier.clone();
        Ok(Self::new(
            layout.clone(),
            partitions,
            stored,
            verifier,
            Some(balances),
        ))
    }

    /// A database that writes the incomplete partition after `start_height`, and reads the earlier ones.
    /// `None` if that partition has expired.
    pub fn open_rebuild(&self, start_height: u64) -> Result<Option<Self>> {
        let mut partitions = self.get_partitions().to_vec();
        // Only one rebuild may continue in the trees of an interrupted one.
        self.set_partition_state(start_height, PartitionState::Damaged);
        partitions.retain(|partition| partition.get_start_height() <= start_height);
        let Some(head) = partitions.last_mut() else {
            return Ok(None);
        };
        let mut stored = StoredTip::clone(&head.start);
        let trees = match head.state.clone() {
            PartitionState::Interrupted(trees, tip) => {
                stored.tip = tip;
                trees
            }
            PartitionState::Complete(_) | PartitionState::Damaged => {
                let directory =
                    (self.layout).replace_directory(Component::Partition(start_height))?;
                Trees::open(&self.layout, &directory)?
            }
        };
        head.state = PartitionState::Complete(trees);
        Arc::make_mut(&mut stored.tip).retention_ms = self.get_tip().retention_ms;
        let (layout, verifier) = (self.layout.clone(), self.verifier.clone());
        Ok(Some(Self::new(layout, partitions, stored, verifier, None)))
    }
}
