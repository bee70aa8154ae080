//! Decides which known final blocks are not ancestors of the block from which a recovery continues.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Result;
use rubicon_engine::Application;
use rubicon_master::{BlockSummary, MasterState, ProvenBlock};
use rubicon_types::Hash;

use crate::{
    branch::Branch,
    loss::{DroppedBlock, DroppedHistory},
};

/// A final block's relation to the kept chain.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Relation {
    Ancestor,
    Dropped,
    /// The kept chain's hash at its height is unknown, and nothing else shows a conflict.
    Unknown,
}

struct Comparison<'a, A: Application> {
    kept: &'a Branch<'a, A>,
    state: &'a MasterState,
    /// The parent with its state, and the lowest ancestor that `kept` has traced.
    kept_blocks: Vec<ProvenBlock>,
    dropped: BTreeMap<(u64, Option<Hash>), DroppedBlock>,
    /// The current branch's blocks of unknown relation. They are dropped if an ancestor is.
    pending: Vec<DroppedBlock>,
    uncompared_height: Option<u64>,
}

impl DroppedHistory {
    /// Finds the blocks of `branches` and of the indexes that are neither the block of `kept` with
    /// `state` nor its ancestors.
    pub async fn find<'a, A: Application>(
        branches: &[Branch<'a, A>],
        kept: &Branch<'a, A>,
        state: &Arc<MasterState>,
    ) -> Result<Self> {
        let mut kept_blocks = Vec::new();
        for height in [
            state.height,
            kept.get_lowest_traced_height().min(state.height),
        ] {
            kept_blocks.extend(kept.read_summary(height).await?.map(|summary| ProvenBlock {
                state: (height == state.height).then(|| state.clone()),
                ..ProvenBlock::new(summary, Default::default())
            }));
        }
        let mut comparison = Comparison {
            kept,
            state,
            kept_blocks,
            dropped: BTreeMap::new(),
            pending: Vec::new(),
            uncompared_height: None,
        };
        for branch in branches {
            comparison.compare_branch(branch).await?;
        }
        for source_index in 0..kept.sources.indexes.len() {
            comparison.compare_index(source_index).await?;
        }
        let mut dropped = comparison.dropped;
        // A progress marker or an epoch start shows that blocks existed, even if they are lost.
        let tip_heights = (branches.iter().map(|branch| branch.tip.height))
            .chain(kept.sources.archive_progress.iter().copied())
            .chain([kept.sources.finality.latest_epoch().parent_height]);
        for height in state.height + 1..=tip_heights.max().unwrap_or(0) {
            if (dropped.range((height, None)..(height + 1, None)).next()).is_none() {
                dropped.insert((height, None), DroppedBlock::new(height, None));
            }
        }
        Ok(Self {
            parent_height: state.height,
            blocks: dropped.into_values().collect(),
            uncompared_height: comparison.uncompared_height,
        })
    }
}

impl<A: Application> Comparison<'_, A> {
    async fn compare_branch(&mut self, branch: &Branch<'_, A>) -> Result<()> {
        let other = branch.compute_state(branch.tip.height).await?;
        let max_height = other.height.min(self.state.height);
        let fork_height = (self.state.outages).find_divergence(&other.outages, max_height);
        for height in (1..=branch.tip.height).rev() {
            let Some(hash) = branch.read_hash(height).await? else {
                match branch.joins_archive() {
                    true => continue,
                    false => break,
                }
            };
            let summary = branch.read_summary(height).await?;
            let relation = match self.find_relation(height, hash, summary.as_ref()).await? {
                Relation::Unknown if fork_height.is_some_and(|first| height >= first) => {
                    Relation::Dropped
                }
                // Only its child names this block.
                Relation::Unknown if summary.is_none() => continue,
                relation => relation,
            };
            let block = DroppedBlock {
                headers: branch.read_headers(height).await?,
                ..DroppedBlock::new(height, Some(hash))
            };
            if !self.record_block(block, relation) {
                break;
            }
        }
        self.finish_branch();
        Ok(())
    }

    /// An index holds one branch, without its idle blocks.
    async fn compare_index(&mut self, source_index: usize) -> Result<()> {
        let (index, mut height) = (&self.kept.sources.indexes[source_index], u64::MAX);
        while let Some(indexed) = index.find_final_block(height).await? {
            let (summary, hash) = (&indexed.proven.summary, indexed.proven.summary.hash());
            height = summary.height;
            let relation = self.find_relation(height, hash, Some(summary)).await?;
            let headers = indexed.headers.into_iter();
            let block = DroppedBlock {
                indexed_headers: headers
                    .map(|header| ((header.shard, header.height), (header, source_index)))
                    .collect(),
                ..DroppedBlock::new(height, Some(hash))
            };
            if !self.record_block(block, relation) {
                break;
            }
        }
        self.finish_branch();
        Ok(())
    }

    async fn find_relation(
        &self,
        height: u64,
        hash: Hash,
        summary: Option<&BlockSummary>,
    ) -> Result<Relation> {
        if height > self.state.height || self.dropped.contains_key(&(height, Some(hash))) {
            return Ok(Relation::Dropped);
        }
        let has_conflict = |summary: &BlockSummary| {
            let block = ProvenBlock::new(summary.clone(), Default::default());
            self.kept.sources.finality.is_dropped(summary)
                || (self.kept_blocks.iter()).any(|kept| kept.conflicts_with(&block))
        };
        Ok(match self.kept.read_hash(height).await? {
            Some(kept_hash) if kept_hash == hash => Relation::Ancestor,
            None if !summary.is_some_and(has_conflict) => Relation::Unknown,
            _ => Relation::Dropped,
        })
    }

    /// Returns whether the ancestors of `block` remain to be compared.
    fn record_block(&mut self, block: DroppedBlock, relation: Relation) -> bool {
        if relation == Relation::Ancestor {
            return false;
        }
        self.pending.push(block);
        if relation == Relation::Unknown {
            // Only the archive has hashes below a gap.
            return self.kept.joins_archive();
        }
        for block in self.pending.drain(..) {
            let entry = (self.dropped.entry((block.height, block.hash)))
                .or_insert_with(|| DroppedBlock::new(block.height, block.hash));
            entry.headers = block.headers.or(entry.headers.take());
            entry.indexed_headers.extend(block.indexed_headers);
        }
        true
    }

    fn finish_branch(&mut self) {
        // An earlier recovery has already kept or dropped every block up to its parent.
        let decided_height = self.kept.sources.get_last_recovery_height();
        let heights = self.pending.drain(..).map(|block| block.height);
        let height = heights.filter(|height| *height > decided_height).max();
        self.uncompared_height = self.uncompared_height.max(height);
    }
}
