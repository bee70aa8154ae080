//! Binary Merkle trees over a list of leaf hashes whose length the verifier knows.
//!
//! A parent is `BLAKE3(left || right)`. The last node of an odd level is paired with
//! [`Hash::ZERO`]. The root of one leaf is that leaf, and the root of none is [`Hash::ZERO`].

use blake3::{IncrementCounter, platform::Platform};

use crate::{Hash, Header};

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

/// Concatenates two hashes into the input of their parent.
#[inline]
pub fn join_pair(left: &Hash, right: &Hash) -> [u8; 64] {
    let mut block = [0; 64];
    block[..32].copy_from_slice(&left.0);
    block[32..].copy_from_slice(&right.0);
    block
}

/// The block whose hash is an external's leaf under
/// [`Header::outcomes_root`](crate::Header::outcomes_root): `id:32 outcome:u8`, padded with zeros.
#[inline]
fn encode_outcome_leaf(id: &Hash, outcome: u8) -> [u8; 64] {
    let mut block = join_pair(id, &Hash::ZERO);
    block[32] = outcome;
    block
}

/// Builds the tree of [`Header::outcomes_root`](crate::Header::outcomes_root) from each external's
/// id and outcome, in input order.
pub fn build_outcome_tree(outcomes: impl Iterator<Item = (Hash, u8)>) -> Tree {
    let encode_leaf = |(id, outcome)| encode_outcome_leaf(&id, outcome);
    Tree::new(hash_blocks(&outcomes.map(encode_leaf).collect::<Vec<_>>()))
}

/// Whether `siblings` prove that the external `id` at `index` of the block with `header` had `outcome`.
#[must_use]
pub fn verify_outcome(
    header: &Header,
    index: u32,
    id: &Hash,
    outcome: u8,
    siblings: &[Hash],
) -> bool {
    let leaf = Hash::of(&encode_outcome_leaf(id, outcome));
    verify_proof(
        &header.outcomes_root,
        header.external_count.into(),
        index.into(),
        leaf,
        siblings,
    )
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
