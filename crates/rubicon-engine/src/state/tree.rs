//! The incrementally updated Merkle tree of one column.

use rubicon_types::{
    Hash,
    batch_hash::hash_blocks_into,
    state_tree::{ARITY, CHUNK_ACCOUNT_COUNT, Column, TreePath, count_levels},
};

use super::nodes::NodeArray;
use crate::prefetch::{BATCH_LENGTH, pair_batches, prefetch};

/// The addresses under the lowest node of their tree that is kept in memory.
pub(crate) const ADDRESS_PAGE_LENGTH: usize = 64;
/// The level of that node.
pub(crate) const ADDRESS_PAGE_LEVEL: usize = count_levels(ADDRESS_PAGE_LENGTH as u64);

/// The nodes that a block overwrote, by level and ascending index. Those that it added were zeros.
#[derive(Clone, Debug, Default)]
pub(super) struct TreeUndo(Vec<Vec<(u32, Hash)>>);

impl TreeUndo {
    fn get_node(&self, level: usize, index: u32) -> Option<Hash> {
        let nodes = self.0.get(level)?;
        let position = nodes.binary_search_by_key(&index, |&(index, _)| index);
        Some(nodes[position.ok()?].1)
    }
}

#[derive(Clone, Debug)]
pub(super) struct ColumnTree {
    column: Column,
    /// The nodes by level, from the *bottom* one: the leaves, or the pages of addresses.
    levels: Vec<NodeArray>,
}

/// The levels from the bottom nodes of `column` to the node of their chunk.
pub(crate) const fn count_chunk_levels(column: Column) -> usize {
    match column {
        Column::Addresses => column.get_chunk_level() - ADDRESS_PAGE_LEVEL,
        _ => column.get_chunk_level(),
    }
}

fn count_parent_levels(column: Column, account_count: usize) -> usize {
    count_chunk_levels(column) + count_levels(account_count.div_ceil(CHUNK_ACCOUNT_COUNT) as u64)
}

impl ColumnTree {
    /// The tree of `account_count` accounts over `bottom_nodes`.
    pub fn new(column: Column, bottom_nodes: NodeArray, account_count: usize) -> Self {
        let mut tree = Self {
            column,
            levels: vec![bottom_nodes],
        };
        tree.resize(account_count);
        for level in 1..tree.levels.len() {
            let indexes = Vec::from_iter(0..tree.levels[level].len() as u32);
            tree.rehash_parents(level, &indexes, |_, _| {});
        }
        tree
    }

    /// The lowest levels that each piece of a block hashes at once. They are so large that
    /// later pieces rarely touch the same nodes, and the block's end then has less to do.
    pub fn count_early_levels(&self) -> usize {
        const MIN_NODE_COUNT: usize = 50_000;
        (self.levels).partition_point(|nodes| nodes.len() >= MIN_NODE_COUNT)
    }

    /// Sets the bottom nodes at the ascending `indexes` to `nodes`, and rehashes their paths. They
    /// must include every node that growth to `account_count` adds.
    pub fn update(
        &mut self,
        account_count: usize,
        mut indexes: Vec<u32>,
        nodes: &[Hash],
    ) -> TreeUndo {
        self.update_lower_levels(account_count, &mut indexes, nodes, usize::MAX)
    }

    /// Like [`update`](Self::update), for the first `level_count` levels. Leaves the nodes that it changed in the last of them in `indexes`.
    pub fn update_lower_levels(
        &mut self,
        account_count: usize,
        indexes: &mut Vec<u32>,
        nodes: &[Hash],
        level_count: usize,
    ) -> TreeUndo {
        if indexes.is_empty() {
            return TreeUndo::default();
        }
        self.resize(account_count);
        let (bottom, mut nodes) = (&mut self.levels[0], nodes.iter());
        let mut overwritten = Vec::with_capacity(indexes.len());
        for (batch, upcoming) in pair_batches(indexes) {
            (upcoming.iter())
                .for_each(|&index| prefetch(bottom.get_children(index as usize / ARITY)));
            let replace_node = |(&index, &node)| (index, bottom.replace_node(index as usize, node));
            overwritten.extend(batch.iter().zip(&mut nodes).map(replace_node));
        }
        let mut undo = TreeUndo(vec![overwritten]);
        self.rehash_levels(indexes, level_count, &mut undo);
        undo
    }

    /// Completes the updates of the first `level_count` levels, which left `indexes`.
    pub fn update_upper_levels(&mut self, mut indexes: Vec<u32>, level_count: usize) -> TreeUndo {
        indexes.sort();
        let mut undo = TreeUndo(vec![Vec::new(); level_count]);
        self.rehash_levels(&mut indexes, usize::MAX, &mut undo);
        undo
    }

    /// Rehashes the ancestors of `indexes`, from the first level that `undo` lacks to below `end_level`.
    fn rehash_levels(&mut self, indexes: &mut Vec<u32>, end_level: usize, undo: &mut TreeUndo) {
        for level in undo.0.len()..end_level.min(self.levels.len()) {
            indexes.iter_mut().for_each(|index| *index /= ARITY as u32);
            indexes.dedup();
            let mut overwritten = Vec::with_capacity(indexes.len());
            self.rehash_parents(level, indexes, |index, old| overwritten.push((index, old)));
            undo.0.push(overwritten);
        }
    }

    /// Reverts the last updates, which returned `undo_logs` in this order. Before them there were `account_count` accounts.
    pub fn revert(&mut self, undo_logs: Vec<TreeUndo>, account_count: usize) {
        for undo in undo_logs.into_iter().rev() {
            for (nodes, overwritten) in self.levels.iter_mut().zip(undo.0) {
                for (index, node) in overwritten {
                    nodes.replace_node(index as usize, node);
                }
            }
        }
        self.resize(account_count);
    }

    /// The tree as it was with `account_count` accounts, before the updates that returned `undo_logs`, oldest first.
    pub fn view_before<'a>(
        &'a self,
        account_count: usize,
        undo_logs: impl Iterator<Item = &'a TreeUndo>,
    ) -> TreeView<'a> {
        TreeView {
            tree: self,
            account_count,
            undo_logs: undo_logs.collect(),
        }
    }

    pub fn get_root(&self) -> Hash {
        (self.levels.last()).map_or(Hash::ZERO, |nodes| nodes.get_node(0))
    }

    pub fn get_bottom_node(&self, index: usize) -> Hash {
        self.levels[0].get_node(index)
    }

    fn resize(&mut self, account_count: usize) {
        let level_count = count_parent_levels(self.column, account_count) + 1;
        self.levels.resize_with(level_count, NodeArray::default);
        let chunk_node_count = ARITY.pow(count_chunk_levels(self.column) as u32);
        let mut node_count = account_count.div_ceil(CHUNK_ACCOUNT_COUNT / chunk_node_count);
        for nodes in &mut self.levels {
            nodes.resize(node_count);
            node_count = node_count.div_ceil(ARITY);
        }
    }

    /// Rehashes the nodes at `indexes` of `level`, and passes their previous values to `record_old`.
    /// The next batch's inputs and nodes arrive in the cache while this one is hashed.
    #[inline]
    fn rehash_parents(
        &mut self,
        level: usize,
        indexes: &[u32],
        mut record_old: impl FnMut(u32, Hash),
    ) {
        let [children, nodes] = &mut self.levels[level - 1..=level] else {
            unreachable!("the range has two levels");
        };
        let mut hashes = [[0; 32]; BATCH_LENGTH];
        for (batch, upcoming) in pair_batches(indexes) {
            for &index in upcoming {
                prefetch(children.get_children(index as usize));
                prefetch(nodes.get_children(index as usize / ARITY));
            }
            let inputs: [_; BATCH_LENGTH] = std::array::from_fn(|position| {
                children.get_children(batch[position.min(batch.len() - 1)] as usize)
            });
            hash_blocks_into(&inputs[..batch.len()], &mut hashes);
            for (&index, &hash) in batch.iter().zip(&hashes) {
                record_old(index, nodes.replace_node(index as usize, Hash(hash)));
            }
        }
    }
}

/// A tree after one block.
pub(super) struct TreeView<'a> {
    tree: &'a ColumnTree,
    account_count: usize,
    undo_logs: Vec<&'a TreeUndo>,
}

impl TreeView<'_> {
    /// A node, or zeros if it does not exist. `level` counts from the bottom nodes.
    pub fn get_node(&self, level: usize, index: u32) -> Hash {
        (self.undo_logs.iter())
            .find_map(|undo| undo.get_node(level, index))
            .unwrap_or_else(|| self.tree.levels[level].get_node(index as usize))
    }

    pub fn get_root(&self) -> Hash {
        self.get_node(count_parent_levels(self.tree.column, self.account_count), 0)
    }

    pub fn get_chunk_node(&self, chunk_number: u32) -> Hash {
        self.get_node(count_chunk_levels(self.tree.column), chunk_number)
    }

    /// The path from the bottom node at `index` to the root.
    pub fn get_path(&self, index: u32) -> TreePath {
        let level_count = count_parent_levels(self.tree.column, self.account_count);
        build_path(index, level_count, |level, index| {
            self.get_node(level, index)
        })
    }
}

/// The first `level_count` levels of the path from the node at `index` of level 0.
pub(super) fn build_path(
    index: u32,
    level_count: usize,
    get_node: impl Fn(usize, u32) -> Hash,
) -> TreePath {
    let get_siblings = |level: usize| {
        let node = index / (ARITY as u32).pow(level as u32);
        std::array::from_fn(|offset| {
            let sibling = node - node % ARITY as u32 + offset as u32;
            get_node(level, sibling + u32::from(sibling >= node))
        })
    };
    (0..level_count).map(get_siblings).collect()
}
