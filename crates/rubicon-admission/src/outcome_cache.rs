//! The outcome trees of the blocks that clients have lately needed proofs from.

use std::{collections::BTreeMap, sync::Arc};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use rubicon_api::evidence::{HeaderEvidence, OutcomeEvidence};
use rubicon_engine::{Block, Executor};
use rubicon_types::{OutcomeLeaf, build_outcome_tree, merkle::Tree};

use crate::{error::EvidenceError, evidence_request::LeafSelection, outcome_window::WINDOW_BLOCKS};

/// Beyond the newest block, the cache holds at most this many leaves, of 168 bytes each.
const MAX_CACHED_LEAVES: usize = 512 << 10;
/// Blocks up to this age stay even if no request was for an older block.
const MIN_RETAINED_AGE: u64 = 2;

/// Everything that proofs of one final block's outcomes need.
pub(crate) struct ProvableBlock {
    evidence: HeaderEvidence,
    leaves: Vec<OutcomeLeaf>,
    tree: Tree,
}

impl ProvableBlock {
    pub fn new<E: Executor>(evidence: HeaderEvidence, block: &Block<E>) -> Self {
        let leaves: Vec<_> = block.list_outcome_leaves().collect();
        Self {
            tree: build_outcome_tree(leaves.iter().copied()),
            evidence,
            leaves,
        }
    }

    pub fn prove_leaves(&self, selection: LeafSelection) -> OutcomeEvidence {
        let LeafSelection {
            mut indexes,
            mut sequences,
        } = selection;
        if !sequences.is_empty() {
            sequences.sort_unstable();
            let is_selected = |leaf: &OutcomeLeaf| {
                let start =
                    sequences.partition_point(|entry| *entry < (leaf.sender, leaf.first_sequence));
                sequences
                    .get(start)
                    .is_some_and(|entry| *entry < (leaf.sender, leaf.next_sequence))
            };
            indexes.extend(
                (0..)
                    .zip(&self.leaves)
                    .filter_map(|(index, leaf)| is_selected(leaf).then_some(index)),
            );
        }
        indexes.sort_unstable();
        indexes.dedup();
        OutcomeEvidence {
            block: self.evidence.clone(),
            nodes: self.tree.prove_leaves(&indexes),
            leaves: indexes
                .into_iter()
                .map(|index| (index, self.leaves[index as usize]))
                .collect(),
        }
    }
}

type BlockLoad = BoxFuture<'static, Result<Arc<ProvableBlock>, EvidenceError>>;

/// Loads each block once, and keeps it for as long as recent requests reached back. So clients
/// that resend old payments cost memory instead of repeated reads, and other clients cost neither.
#[derive(Default)]
pub(crate) struct OutcomeCache {
    blocks: BTreeMap<u64, Shared<BlockLoad>>,
    /// The greatest age of a requested block, in blocks, and the newest height at that request.
    max_age: u64,
    max_age_height: u64,
}

impl OutcomeCache {
    /// Returns the block at `height`, for which it calls `start_load` unless a load has started.
    pub fn get_block(
        &mut self,
        height: u64,
        newest_height: u64,
        start_load: impl FnOnce() -> BlockLoad,
    ) -> Shared<BlockLoad> {
        let age = newest_height.saturating_sub(height);
        if age >= self.max_age || newest_height > self.max_age_height + WINDOW_BLOCKS {
            (self.max_age, self.max_age_height) = (age, newest_height);
        }
        self.evict_blocks(
            newest_height.saturating_sub(self.max_age.max(MIN_RETAINED_AGE)),
            height,
        );
        self.blocks
            .entry(height)
            .or_insert_with(|| start_load().shared())
            .clone()
    }

    /// Drops failed loads, and old blocks other than the one at `requested_height`.
    fn evict_blocks(&mut self, mut min_height: u64, requested_height: u64) {
        let mut leaf_count = 0;
        for (height, load) in self.blocks.iter().rev().skip(1) {
            if let Some(Ok(block)) = load.clone().now_or_never() {
                leaf_count += block.leaves.len();
            }
            if leaf_count > MAX_CACHED_LEAVES {
                min_height = min_height.max(height + 1);
                break;
            }
        }
        self.blocks.retain(|&height, load| {
            (height >= min_height || height == requested_height)
                && !matches!(load.peek(), Some(Err(_)))
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the request had to start a load.
    fn request_block(cache: &mut OutcomeCache, height: u64, newest_height: u64) -> bool {
        let mut has_loaded = false;
        drop(cache.get_block(height, newest_height, || {
            has_loaded = true;
            std::future::pending().boxed()
        }));
        has_loaded
    }

    #[test]
    fn retention_follows_the_age_of_requests() {
        let mut cache = OutcomeCache::default();
        assert!((1..=100).all(|height| request_block(&mut cache, height, height)));
        assert_eq!(cache.blocks.len(), 3);
        assert!(request_block(&mut cache, 80, 100));
        assert!((101..=130).all(|height| request_block(&mut cache, height, height)));
        assert!(!(110..=130).any(|height| request_block(&mut cache, height, 130)));
        assert!((131..=290).all(|height| request_block(&mut cache, height, height)));
        assert_eq!(cache.blocks.len(), 3);
    }
}
