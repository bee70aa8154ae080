//! The incrementally updated Merkle tree of [`rubicon_types::state_tree`].

use rubicon_types::{
    Hash,
    batch_hash::hash_blocks_into,
    state_tree::{ARITY, LEAF_BYTES, LEAVES_PER_NODE, append_leaf, count_parent_levels},
};

use super::{
    accounts::Entry,
    find_by_index,
    nodes::{NODE_INPUT_BYTES, NodeArray},
    pages::PagedArray,
};
use crate::{
    AccountState,
    prefetch::{BATCH_LENGTH, pair_batches, prefetch},
};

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
    levels: Vec<NodeArray>,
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
            .map_or(Hash::ZERO, |nodes| nodes.get_node(index as usize))
    }

    /// Rehashes the paths of the accounts at `changed_indexes`, which must be ascending and
    /// include every account added since the last update.
    ///
    /// The upper levels with fewer than `min_level_length` nodes stay stale until a later update,
    /// because most pieces of a block would hash the same nodes there.
    pub fn update<A: AccountState>(
        &mut self,
        entries: &PagedArray<Entry<A>>,
        changed_indexes: impl Iterator<Item = u32>,
        min_level_length: usize,
    ) -> TreeUndo {
        self.resize(entries.len());
        let mut dirty: Vec<u32> = changed_indexes
            .map(|index| index / LEAVES_PER_NODE as u32)
            .collect();
        let mut undo = TreeUndo::default();
        for level in 0..self.levels.len() {
            dirty.dedup();
            let stale_indexes = &mut self.stale_indexes[level];
            if level > 0 && self.levels[level].len() < min_level_length {
                stale_indexes.append(&mut dirty);
                break;
            }
            if !stale_indexes.is_empty() {
                dirty.append(stale_indexes);
                dirty.sort();
                dirty.dedup();
            }
            let (lower_levels, levels) = self.levels.split_at_mut(level);
            undo.0.push(match lower_levels.last() {
                None => rehash_bottom_nodes(&mut levels[0], entries, &dirty),
                Some(children) => rehash_parent_nodes(&mut levels[0], children, &dirty),
            });
            dirty.iter_mut().for_each(|index| *index /= ARITY as u32);
        }
        undo
    }

    /// Reverts the last update, before which there were `account_count` accounts. The
    /// earlier updates of its block must be reverted next.
    pub fn revert(&mut self, undo: TreeUndo, account_count: usize) {
        for (nodes, overwritten) in self.levels.iter_mut().zip(undo.0) {
            for (index, node) in overwritten {
                nodes.replace_node(index as usize, node);
            }
        }
        self.stale_indexes.clear();
        self.resize(account_count);
    }

    fn resize(&mut self, account_count: usize) {
        let level_count = count_parent_levels(account_count as u64) + 1;
        self.levels.resize_with(level_count, NodeArray::default);
        self.stale_indexes.resize_with(level_count, Vec::new);
        let mut node_count = account_count.div_ceil(LEAVES_PER_NODE);
        for nodes in &mut self.levels {
            nodes.resize(node_count);
            node_count = node_count.div_ceil(ARITY);
        }
    }
}

fn rehash_bottom_nodes<A: AccountState>(
    nodes: &mut NodeArray,
    entries: &PagedArray<Entry<A>>,
    indexes: &[u32],
) -> Vec<(u32, Hash)> {
    let mut leaves = Vec::with_capacity((BATCH_LENGTH + 1) * NODE_INPUT_BYTES);
    let prefetch_input = |index| prefetch(entries.get_run::<LEAVES_PER_NODE>(index));
    rehash_nodes(nodes, indexes, prefetch_input, |batch, hashes| {
        leaves.clear();
        for &index in batch {
            let run = entries.get_run::<LEAVES_PER_NODE>(index as usize);
            for (leaf_index, entry) in (index as usize * LEAVES_PER_NODE..).zip(run) {
                match leaf_index < entries.len() {
                    true => append_leaf(&mut leaves, &entry.address, |output| {
                        entry.account.write_to(output)
                    }),
                    false => leaves.extend([0; LEAF_BYTES]),
                }
            }
        }
        hash_inputs(
            batch.len(),
            |position| &leaves.as_chunks().0[position],
            hashes,
        );
    })
}

fn rehash_parent_nodes(
    nodes: &mut NodeArray,
    children: &NodeArray,
    indexes: &[u32],
) -> Vec<(u32, Hash)> {
    let prefetch_input = |index| prefetch(children.get_children(index));
    rehash_nodes(nodes, indexes, prefetch_input, |batch, hashes| {
        hash_inputs(
            batch.len(),
            |position| children.get_children(batch[position] as usize),
            hashes,
        );
    })
}

/// Hashes the `input_count` inputs of a batch, which is not empty.
#[inline]
fn hash_inputs<'a>(
    input_count: usize,
    get_input: impl Fn(usize) -> &'a [u8; NODE_INPUT_BYTES],
    hashes: &mut [[u8; 32]],
) {
    let mut inputs = [get_input(0); BATCH_LENGTH];
    (1..input_count).for_each(|position| inputs[position] = get_input(position));
    hash_blocks_into(&inputs[..input_count], hashes);
}

/// Sets the nodes at `indexes` to what `hash_batch` computes, and returns their previous values.
/// The next batch's inputs and nodes arrive in the cache while this one is hashed.
#[inline]
fn rehash_nodes(
    nodes: &mut NodeArray,
    indexes: &[u32],
    prefetch_input: impl Fn(usize),
    mut hash_batch: impl FnMut(&[u32], &mut [[u8; 32]]),
) -> Vec<(u32, Hash)> {
    let mut overwritten = Vec::with_capacity(indexes.len());
    let mut hashes = [[0; 32]; BATCH_LENGTH];
    for (batch, upcoming) in pair_batches(indexes) {
        for &index in upcoming {
            prefetch_input(index as usize);
            prefetch(nodes.get_children(index as usize / ARITY));
        }
        hash_batch(batch, &mut hashes);
        let replace_node =
            |(&index, &hash)| (index, nodes.replace_node(index as usize, Hash(hash)));
        overwritten.extend(batch.iter().zip(&hashes).map(replace_node));
    }
    overwritten
}
