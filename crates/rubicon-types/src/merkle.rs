//! Binary Merkle trees over a list of leaf hashes whose length the verifier knows.
//!
//! A parent is `BLAKE3(left || right)`. The last node of an odd level is paired with
//! [`Hash::ZERO`]. The root of one leaf is that leaf, and the root of none is [`Hash::ZERO`].

use crate::{Hash, batch_hash::hash_blocks_into};

/// The blocks that one call hashes.
const BATCH_LENGTH: usize = 32;

/// Computes `BLAKE3(block)` for each block, many per SIMD call.
/// `N` must be a multiple of 64, at most 1,024.
pub fn hash_blocks<const N: usize>(blocks: &[[u8; N]]) -> Vec<Hash> {
    let mut hashes = Vec::with_capacity(blocks.len());
    (blocks.chunks(BATCH_LENGTH)).for_each(|batch| append_hashes(batch, &mut hashes));
    hashes
}

/// Like [`hash_blocks`], for `items` that `encode` writes over earlier ones, or over zeros. It buffers only a few at a time.
#[inline]
pub(crate) fn hash_encodings<T, const N: usize>(
    items: impl Iterator<Item = T>,
    encode: impl Fn(T, &mut [u8; N]),
) -> Vec<Hash> {
    let mut hashes = Vec::with_capacity(items.size_hint().0);
    let (mut batch, mut length) = ([[0; N]; BATCH_LENGTH], 0);
    items.for_each(|item| {
        encode(item, &mut batch[length]);
        length = (length + 1) % BATCH_LENGTH;
        if length == 0 {
            append_hashes(&batch, &mut hashes);
        }
    });
    append_hashes(&batch[..length], &mut hashes);
    hashes
}

fn append_hashes<const N: usize>(batch: &[[u8; N]], hashes: &mut Vec<Hash>) {
    let inputs: [_; BATCH_LENGTH] =
        std::array::from_fn(|index| batch.get(index).unwrap_or(&[0; N]));
    let mut outputs = [[0; 32]; BATCH_LENGTH];
    hash_blocks_into(&inputs[..batch.len()], &mut outputs);
    hashes.extend(outputs[..batch.len()].iter().copied().map(Hash));
}

/// Concatenates two hashes into the input of their parent.
#[inline]
pub fn join_pair(left: &Hash, right: &Hash) -> [u8; 64] {
    let mut block = [0; 64];
    block[..32].copy_from_slice(&left.0);
    block[32..].copy_from_slice(&right.0);
    block
}

/// A tree with all of its levels, for making proofs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tree {
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    /// Builds the tree over `leaves`.
    pub fn new(leaves: Vec<Hash>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let pairs: Vec<_> = level
                .chunks(2)
                .map(|pair| join_pair(&pair[0], pair.get(1).unwrap_or(&Hash::ZERO)))
                .collect();
            levels.push(hash_blocks(&pairs));
        }
        Self { levels }
    }

    /// The leaves.
    pub fn leaves(&self) -> &[Hash] {
        self.levels.first().map_or(&[], Vec::as_slice)
    }

    /// The root.
    pub fn root(&self) -> Hash {
        self.levels
            .last()
            .and_then(|level| level.first())
            .copied()
            .unwrap_or_default()
    }

    /// The siblings on the path from leaf `index` to the root.
    pub fn prove_leaf(&self, index: usize) -> Vec<Hash> {
        let below_root = &self.levels[..self.levels.len().saturating_sub(1)];
        let get_sibling = |(depth, level): (usize, &Vec<Hash>)| {
            level.get((index >> depth) ^ 1).copied().unwrap_or_default()
        };
        below_root.iter().enumerate().map(get_sibling).collect()
    }

    /// The multiproof of the leaves at `indexes`, which must be strictly ascending: level by level
    /// from the leaves, and from left to right, each sibling that exists and cannot be computed.
    pub fn prove_leaves(&self, indexes: &[u32]) -> Vec<Hash> {
        let (mut indexes, mut nodes) = (indexes.to_vec(), Vec::new());
        for level in &self.levels {
            for children in indexes.chunk_by(have_same_parent) {
                if let [index] = children {
                    nodes.extend(level.get(*index as usize ^ 1));
                }
            }
            move_to_parents(&mut indexes);
        }
        nodes
    }
}

fn have_same_parent(left_index: &u32, right_index: &u32) -> bool {
    left_index / 2 == right_index / 2
}

fn move_to_parents(indexes: &mut Vec<u32>) {
    indexes.iter_mut().for_each(|index| *index /= 2);
    indexes.dedup();
}

/// The root of a tree of `leaf_count` leaves with `hashes` at `indexes`, given their multiproof
/// `nodes`. `None` unless the indexes are strictly ascending and in range, and `nodes` has exactly
/// the length that they need.
pub fn compute_multiproof_root(
    leaf_count: u32,
    mut indexes: Vec<u32>,
    mut hashes: Vec<Hash>,
    nodes: &[Hash],
) -> Option<Hash> {
    if *indexes.last()? >= leaf_count
        || indexes.len() != hashes.len()
        || !indexes.is_sorted_by(|left, right| left < right)
    {
        return None;
    }
    let (mut nodes, mut level_length) = (nodes.iter(), leaf_count);
    let mut pairs = Vec::with_capacity(indexes.len());
    while level_length > 1 {
        let mut known = hashes.iter();
        pairs.clear();
        for children in indexes.chunk_by(have_same_parent) {
            pairs.push(match *children {
                [index] if index % 2 == 1 => join_pair(nodes.next()?, known.next()?),
                [index] if index + 1 == level_length => join_pair(known.next()?, &Hash::ZERO),
                [_] => join_pair(known.next()?, nodes.next()?),
                _ => join_pair(known.next()?, known.next()?),
            });
        }
        hashes = hash_blocks(&pairs);
        move_to_parents(&mut indexes);
        level_length = level_length.div_ceil(2);
    }
    nodes.next().is_none().then_some(hashes[0])
}

/// Whether `siblings` prove that `leaf` is at `index` of the `leaf_count` leaves under `root`.
#[must_use]
pub fn verify_proof(
    root: &Hash,
    leaf_count: u64,
    index: u64,
    leaf: Hash,
    siblings: &[Hash],
) -> bool {
    if index >= leaf_count
        || siblings.len() != (u64::BITS - (leaf_count - 1).leading_zeros()) as usize
    {
        return false;
    }
    let hash_parent = |node: Hash, (depth, sibling): (usize, &Hash)| match (index >> depth) & 1 {
        0 => Hash::of(&join_pair(&node, sibling)),
        _ => Hash::of(&join_pair(sibling, &node)),
    };
    siblings.iter().enumerate().fold(leaf, hash_parent) == *root
}
