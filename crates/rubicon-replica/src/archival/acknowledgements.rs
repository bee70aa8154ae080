//! Which archivers' acknowledgements allow pruning. This module has no I/O.
//!
//! A parameter `copies` lists the archivers of each copy of the archive.

use std::collections::BTreeMap;

use rubicon_archive::protocol::ArchiveProgress;
use rubicon_types::{NodeId, ShardId};

#[derive(Default)]
pub(super) struct Acknowledgements {
    /// The latest one of each archiver.
    latest: BTreeMap<NodeId, ArchiveProgress>,
    /// While one copy suffices: the master height that the leading copy had at the last update.
    leading_height: Option<u64>,
}

impl Acknowledgements {
    pub fn insert(&mut self, copies: &[Vec<NodeId>], origin: NodeId, progress: ArchiveProgress) {
        // That copy has lost blocks, so the statements of its stopped archivers no longer hold.
        let previous = self.latest.get(&origin);
        if previous.is_some_and(|previous| progress.master_height < previous.master_height) {
            for archivers in copies.iter().filter(|copy| copy.contains(&origin)) {
                self.latest.retain(|node, _| !archivers.contains(node));
            }
        }
        self.latest.insert(origin, progress);
    }

    /// Once the disk `is_filling`, one copy suffices until the others have caught up with it. They
    /// refill from that copy. Waiting for them would stop payments during the loss of one site.
    pub fn update_policy(&mut self, copies: &[Vec<NodeId>], is_filling: bool) {
        let heights = Vec::from_iter(self.list_copies(copies, None).map(get_height));
        let (lowest, highest) = (heights.iter().min(), heights.iter().max());
        let (lowest, highest) = (*lowest.unwrap_or(&0), *highest.unwrap_or(&0));
        let uses_one_copy = match self.leading_height {
            Some(leading_height) => lowest < leading_height,
            None => is_filling && lowest < highest,
        };
        if uses_one_copy && self.leading_height.is_none() {
            tracing::error!(
                lowest_master_height = lowest,
                highest_master_height = highest,
                "the disk is filling; pruning blocks that only one copy of the archive has"
            );
        }
        self.leading_height = uses_one_copy.then_some(highest);
    }

    /// The acknowledgement up to which `shard`, or else the master chain, may be pruned.
    pub fn find_progress(
        &self,
        copies: &[Vec<NodeId>],
        shard: Option<ShardId>,
    ) -> Option<&ArchiveProgress> {
        let copies = self.list_copies(copies, shard);
        match self.leading_height {
            Some(_) => copies.max_by_key(|progress| get_height(*progress))?,
            None => {
                copies.min_by_key(|progress| progress.map(|progress| progress.master_height))?
            }
        }
    }

    /// The highest master height that any archiver has acknowledged for `shard`.
    pub fn find_highest_height(&self, shard: ShardId) -> Option<u64> {
        (self.latest.values())
            .filter(|progress| progress.shards.contains_key(&shard))
            .map(|progress| progress.master_height)
            .max()
    }

    /// The newest acknowledgement of each copy.
    fn list_copies(
        &self,
        copies: &[Vec<NodeId>],
        shard: Option<ShardId>,
    ) -> impl Iterator<Item = Option<&ArchiveProgress>> {
        copies.iter().map(move |archivers| {
            (archivers.iter().filter_map(|node| self.latest.get(node)))
                .filter(|progress| shard.is_none_or(|shard| progress.shards.contains_key(&shard)))
                .max_by_key(|progress| progress.master_height)
        })
    }
}

fn get_height(progress: Option<&ArchiveProgress>) -> u64 {
    progress.map_or(0, |progress| progress.master_height)
}
