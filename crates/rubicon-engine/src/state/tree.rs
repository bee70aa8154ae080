//! The incrementally updated Merkle tree of [`rubicon_types::state_tree`].

use rubicon_types::{
    Hash,
    merkle::hash_blocks,
    state_tree::{ARITY, LEAF_BYTES, LEAVES_PER_NODE, count_parent_levels, encode_leaf},
};

use super::{accounts::Entry, find_by_index, pages::PagedArray};
use crate::{
    AccountState,
    prefetch::{BATCH_LENGTH, pair_batches, prefetch},
};

/// The size of every node's input.
const NODE_BYTES: usize = 128;

/// The nodes that a block overwrote, by level and ascending index.
#[derive(Clone, Debug, Default)]
pub(super) struct TreeUndo(Vec<Vec<(u32, Hash)>>);

impl TreeUndo {
    pub fn get_node(&self, level: usize, index: u32) -> Option<&Hash> {
        find_by_index(self.0.get(level)?, index)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct StateTree {
    /// The nodes by level, from the bottom.
    levels: Vec<PagedArray<Hash>>,
    /// By level, nodes that are out of date, as are their ancestors. Empty between blocks.
    stale_indexes: Vec<Vec<u32>>,
}

impl StateTree {
    pub fn root(&self) -> Hash {
        self.get_node(self.levels.len().saturating_sub(1), 0)
    }

    /// A node, or zeros if it does not exist.
    #[inline]
    pub fn get_node(&self, level: usize, index: u32) -> Hash {
        self.levels
            .get(level)
            .and_then(|nodes| nodes.get(index as usize))
            .copied()
            .unwrap_or_default()
    }

    /// Rehashes the paths of the accounts at `changed_indexes`, which must be ascending and
    /// include every account added since the last update.
    ///
    /// A block that changes `expected_change_count` accounts in several pieces would hash the
    /// levels with fewer nodes than that many times. They stay stale until an update with 0.
    pub fn update<A: AccountState>(
        &mut self,
        entries: &PagedArray<Entry<A>>,
        changed_indexes: impl Iterator<Item = u32>,
        expected_change_count: usize,
    ) -> TreeUndo {
        self.resize(entries.len());
        let mut dirty: Vec<u32> = changed_indexes
            .map(|index| index / LEAVES_PER_NODE as u32)
            .collect();
        let mut undo = TreeUndo::default();
        for level in 0..self.levels.len() {
            dirty.dedup();
            let stale_indexes = &mut self.stale_indexes[level];
            if level > 0 && self.levels[level].len() < expected_change_count {
                stale_indexes.append(&mut dirty);
                break;
            }
            if !stale_indexes.is_empty() {
                dirty.append(stale_indexes);
                dirty.sort();
                dirty.dedup();
            }
            let hashes = match level.checked_sub(1) {
                None => hash_bottom_nodes(entries, &dirty),
                Some(below) => hash_parent_nodes(&self.levels[below], &dirty),
            };
            let mut overwritten: Vec<_> = dirty.iter().copied().zip(hashes).collect();
            self.levels[level].update_scattered(&dirty, &mut overwritten, |node, (_, hash)| {
                std::mem::swap(node, hash)
            });
            undo.0.push(overwritten);
            dirty.iter_mut().for_each(|index| *index /= ARITY as u32);
        }
        undo
    }

    /// Reverts the last update, before which there were `account_count` accounts. The
    /// earlier updates of its block must be reverted next.
    pub fn revert(&mut self, undo: TreeUndo, account_count: usize) {
        self.levels
            .iter_mut()
            .zip(undo.0)
            .for_each(|(nodes, overwritten)| nodes.assign(overwritten));
        self.stale_indexes.clear();
        self.resize(account_count);
    }

    fn resize(&mut self, account_count: usize) {
        let level_count = count_parent_levels(account_count as u64) + 1;
        self.levels.resize_with(level_count, PagedArray::default);
        self.stale_indexes.resize_with(level_count, Vec::new);
        let mut node_count = account_count.div_ceil(LEAVES_PER_NODE);
        for nodes in &mut self.levels {
            nodes.resize(node_count);
            node_count = node_count.div_ceil(ARITY);
        }
    }
}

fn hash_bottom_nodes<A: AccountState>(
    entries: &PagedArray<Entry<A>>,
    indexes: &[u32],
) -> Vec<Hash> {
    let mut encoding = Vec::new();
    let prefetch = |index| prefetch(entries.get_run::<LEAVES_PER_NODE>(index));
    hash_nodes(indexes, prefetch, |index, input| {
        for (leaf_index, leaf) in
            (index * LEAVES_PER_NODE..).zip(input.as_chunks_mut::<LEAF_BYTES>().0)
        {
            *leaf = entries.get(leaf_index).map_or([0; LEAF_BYTES], |entry| {
                encoding.clear();
                entry.account.write_to(&mut encoding);
                encode_leaf(&entry.address, &encoding)
            });
        }
    })
}

/// Nodes beyond a level's length are zeros.
fn hash_parent_nodes(children: &PagedArray<Hash>, indexes: &[u32]) -> Vec<Hash> {
    let prefetch = |index| prefetch(children.get_run::<ARITY>(index));
    hash_nodes(indexes, prefetch, |index, input| {
        let pairs = children
            .get_run::<ARITY>(index)
            .iter()
            .zip(input.as_chunks_mut::<32>().0);
        pairs.for_each(|(child, bytes)| *bytes = child.0);
    })
}

/// Hashes the input that `write_input` gives for each of `indexes`. The next batch's memory, which
/// `prefetch` requests, arrives while this one is hashed.
#[inline]
fn hash_nodes(
    indexes: &[u32],
    prefetch: impl Fn(usize),
    mut write_input: impl FnMut(usize, &mut [u8; NODE_BYTES]),
) -> Vec<Hash> {
    let mut hashes = Vec::with_capacity(indexes.len());
    let mut inputs = [[0; NODE_BYTES]; BATCH_LENGTH];
    for (batch, upcoming) in pair_batches(indexes) {
        for (position, (&index, input)) in batch.iter().zip(&mut inputs).enumerate() {
            upcoming
                .get(position)
                .inspect(|&&index| prefetch(index as usize));
            write_input(index as usize, input);
        }
        hashes.extend(hash_blocks(&inputs[..batch.len()]));
    }
    hashes
}
