//! Which archivers' acknowledgements allow pruning. This module has no I/O.
//!
//! A parameter `copies` lists the archivers of each copy of the archive.

use std::collections::BTreeMap;

use rubicon_archive::protocol::ArchiveProgress;
use rubicon_types::{NodeId, ShardId, ShardSet};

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
    pub fn update_policy(&mut self, copies: &[Vec<NodeId>], shards: ShardSet, is_filling: bool) {
        // The shards share one log, so the one that is furthest behind decides under either policy.
        let (mut lowest, mut highest) = (u64::MAX, u64::MAX);
        for shard in shards.iter().map(Some).chain([None]) {
            let heights = || self.list_copies(copies, shard).map(get_height);
            lowest = lowest.min(heights().min().unwrap_or(0));
            highest = highest.min(heights().max().unwrap_or(0));
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_copy_suffices_while_one_archiver_of_the_other_is_down() {
        // Each copy has one archiver per shard.
        let copies = [[0, 1], [2, 3]].map(|nodes| nodes.map(NodeId).to_vec());
        let mut acknowledgements = Acknowledgements::default();
        for (master_heights, is_filling, expected_height) in [
            ([50, 50, 50, 10], false, 10),
            ([60, 60, 60, 10], true, 60),
            ([70, 70, 70, 10], false, 70),
            ([80, 80, 80, 75], false, 75),
        ] {
            for (node, master_height) in (0..).zip(master_heights) {
                let progress = ArchiveProgress {
                    master_height,
                    shards: [(ShardId(node % 2), Default::default())].into(),
                    ..ArchiveProgress::default()
                };
                acknowledgements.insert(&copies, NodeId(node.into()), progress);
            }
            acknowledgements.update_policy(&copies, ShardSet::all(2), is_filling);
            let progress = acknowledgements.find_progress(&copies, Some(ShardId(1)));
            assert_eq!(get_height(progress), expected_height, "{master_heights:?}");
        }
    }
}
