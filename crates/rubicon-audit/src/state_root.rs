//! Computes a state root from all of its leaves.

use rubicon_types::{
    Hash, merkle,
    state_tree::{ARITY, LEAF_BYTES, LEAVES_PER_NODE},
};

const HASH_BYTES: usize = size_of::<Hash>();

/// Returns the root over `leaves`, which are in order of creation.
pub(crate) fn compute_state_root(leaves: Vec<[u8; LEAF_BYTES]>) -> Hash {
    let mut level = hash_level::<{ LEAVES_PER_NODE * LEAF_BYTES }>(leaves.into_flattened());
    while level.len() > 1 {
        level =
            hash_level::<{ ARITY * HASH_BYTES }>(level.iter().flat_map(|node| node.0).collect());
    }
    level.first().copied().unwrap_or(Hash::ZERO)
}

/// Pads `children` with zeros, and hashes each `N` bytes into a parent.
fn hash_level<const N: usize>(mut children: Vec<u8>) -> Vec<Hash> {
    children.resize(children.len().next_multiple_of(N), 0);
    merkle::hash_blocks::<N>(children.as_chunks().0)
}
