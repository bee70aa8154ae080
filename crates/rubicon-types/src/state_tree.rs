//! The Merkle tree over a shard's accounts, in order of creation.
//!
//! ```text
//! leaf   = address:32 length:u8 encoding zeros          if the encoding has at most 31 bytes
//!        | address:32 255 BLAKE3(encoding)[..31]        otherwise
//! bottom = BLAKE3(leaf leaf)
//! parent = BLAKE3(node node node node)
//! ```
//!
//! Missing leaves and nodes are zeros. The root is the first level with one node, or
//! [`Hash::ZERO`] without accounts. `journal/state-tree.md` compares this layout with others.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Address, Hash, Header};

/// The size of a leaf.
pub const LEAF_BYTES: usize = 64;
/// The number of leaves under a bottom node.
pub const LEAVES_PER_NODE: usize = 2;
/// The number of children of every other node.
pub const ARITY: usize = 4;

const HASHED_TAG: u8 = 255;

/// The leaf of the account `address` whose encoding is `account_bytes`.
pub fn encode_leaf(address: &Address, account_bytes: &[u8]) -> [u8; LEAF_BYTES] {
    let mut leaf = Vec::with_capacity(2 * LEAF_BYTES);
    append_leaf(&mut leaf, address, |output| output.extend(account_bytes));
    leaf.try_into().expect("a leaf has LEAF_BYTES bytes")
}

/// Appends the leaf of the account `address`, whose encoding `write_account` appends.
#[inline]
pub fn append_leaf(
    output: &mut Vec<u8>,
    address: &Address,
    write_account: impl FnOnce(&mut Vec<u8>),
) {
    let (tag_offset, end) = (output.len() + 32, output.len() + LEAF_BYTES);
    output.extend_from_slice(&address.0);
    output.push(HASHED_TAG);
    write_account(output);
    if output.len() <= end {
        output[tag_offset] = (output.len() - tag_offset - 1) as u8;
        output.extend_from_slice(&[0; 32]);
    } else {
        let hash = Hash::of(output.drain(tag_offset + 1..).as_slice());
        output.extend_from_slice(&hash.0);
    }
    output.truncate(end);
}

/// The number of levels above the bottom one in the tree of `account_count` accounts.
pub fn count_parent_levels(account_count: u64) -> usize {
    let last_bottom_node = account_count.saturating_sub(1) / LEAVES_PER_NODE as u64;
    last_bottom_node
        .checked_ilog(ARITY as u64)
        .map_or(0, |level| level as usize + 1)
}

/// The Merkle path from an account to [`Header::state_root`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountProof {
    /// The account's index in order of creation.
    pub index: u64,
    /// The other leaf under the same bottom node.
    pub sibling_leaf: [u8; LEAF_BYTES],
    /// For each level from the bottom, the other children of the parent, in order.
    pub siblings: Vec<[Hash; ARITY - 1]>,
}

impl AccountProof {
    /// Whether the account `address` has the encoding `account_bytes` after the block with `header`.
    #[must_use]
    pub fn verify(&self, header: &Header, address: &Address, account_bytes: &[u8]) -> bool {
        if self.index >= header.account_count
            || self.siblings.len() != count_parent_levels(header.account_count)
        {
            return false;
        }
        let mut leaves = [self.sibling_leaf; LEAVES_PER_NODE];
        leaves[(self.index % LEAVES_PER_NODE as u64) as usize] =
            encode_leaf(address, account_bytes);
        let mut node = Hash::of(leaves.as_flattened());
        let mut index = self.index / LEAVES_PER_NODE as u64;
        for siblings in &self.siblings {
            let mut children = siblings.map(|sibling| sibling.0).to_vec();
            children.insert((index % ARITY as u64) as usize, node.0);
            node = Hash::of(children.as_flattened());
            index /= ARITY as u64;
        }
        node == header.state_root
    }
}
