//! Binary Merkle trees over a list of leaf hashes whose length the verifier knows.
//!
//! A parent is `BLAKE3(left || right)`. The last node of an odd level is paired with
//! [`Hash::ZERO`]. The root of one leaf is that leaf, and the root of none is [`Hash::ZERO`].

use blake3::{IncrementCounter, platform::Platform};

use crate::Hash;

const BLAKE3_IV: [u32; 8] = [
    0x6A09_E667,
    0xBB67_AE85,
    0x3C6E_F372,
    0xA54F_F53A,
    0x510E_527F,
    0x9B05_688C,
    0x1F83_D9AB,
    0x5BE0_CD19,
];
const CHUNK_START: u8 = 1;
const CHUNK_END_AND_ROOT: u8 = 2 | 8;

/// Computes `BLAKE3(block)` for each block, many per SIMD call.
///
/// `hash_many` is outside the library's stable API, so a test compares it with `blake3::hash`.
/// `N` must be a multiple of 64, at most 1,024.
pub fn hash_blocks<const N: usize>(blocks: &[[u8; N]]) -> Vec<Hash> {
    const { assert!(N > 0 && N.is_multiple_of(64) && N <= 1024) };
    const LANE_COUNT: usize = 64;
    let platform = Platform::detect();
    let mut hashes = Vec::with_capacity(blocks.len());
    let mut output = [0; 32 * LANE_COUNT];
    for chunk in blocks.chunks(LANE_COUNT) {
        let inputs: [&[u8; N]; LANE_COUNT] =
            std::array::from_fn(|index| &chunk[index.min(chunk.len() - 1)]);
        let output = &mut output[..32 * chunk.len()];
        platform.hash_many(
            &inputs[..chunk.len()],
            &BLAKE3_IV,
            0,
            IncrementCounter::No,
            0,
            CHUNK_START,
            CHUNK_END_AND_ROOT,
            output,
        );
        hashes.extend(output.as_chunks().0.iter().copied().map(Hash));
    }
    hashes
}

/// Like [`hash_blocks`], for blocks that are encoded on demand. It buffers only a few at a time.
pub(crate) fn hash_encodings<const N: usize>(
    mut blocks: impl Iterator<Item = [u8; N]>,
) -> Vec<Hash> {
    const BUFFERED_BLOCKS: usize = 256;
    let mut hashes = Vec::with_capacity(blocks.size_hint().0);
    loop {
        let buffer: Vec<_> = blocks.by_ref().take(BUFFERED_BLOCKS).collect();
        hashes.extend(hash_blocks(&buffer));
        if buffer.len() < BUFFERED_BLOCKS {
            return hashes;
        }
    }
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
