//! The commitment to a shard's state: three columns, each under a Merkle tree of arity 4.
//!
//! ```text
//! state_root   = BLAKE3(accounts_root addresses_root index_root)
//! account leaf = BLAKE3((balance:u64 next_sequence:u64){16} [extensions_hash:32{16}])
//! address leaf = address:32
//! index leaf   = BLAKE3(bucket)                                 see `absence`
//! parent       = BLAKE3(node node node node)
//! ```
//!
//! Accounts and addresses are in order of creation, and whatever is missing is zeros. An account leaf has
//! the hashes only if one of its accounts has extensions. Each tree has one node per
//! [`CHUNK_ACCOUNT_COUNT`] accounts at its [chunk level](Column::get_chunk_level), and its root is the
//! first single node from there on. `journal/decisions/state/state-layout.md` compares this layout with others.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Address, Hash, Header, PlainAccount, account_state::split_encoding, merkle};

/// The number of children of a node.
pub const ARITY: usize = 4;
/// The accounts in one leaf of their column.
pub const LEAF_ACCOUNT_COUNT: usize = 16;
/// The size of the input of an account leaf without extensions.
pub const PLAIN_LEAF_BYTES: usize = LEAF_ACCOUNT_COUNT * PlainAccount::BYTES;
/// The accounts for which the index has one bucket.
pub const BUCKET_ACCOUNT_COUNT: usize = 64;
/// The accounts for which each column has one chunk.
pub const CHUNK_ACCOUNT_COUNT: usize = 16_384;

/// For each level from the leaves, the other children of the parent, in order.
pub type TreePath = Vec<[Hash; ARITY - 1]>;

/// A part of the state with its own tree.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Column {
    /// The balances, sequence numbers and extensions.
    Accounts,
    /// The addresses.
    Addresses,
    /// The hash table from addresses to account indexes.
    Index,
}

impl Column {
    /// The level whose nodes each commit to one chunk. The leaves are level 0.
    pub const fn get_chunk_level(self) -> usize {
        let leaf_account_count = match self {
            Self::Accounts => LEAF_ACCOUNT_COUNT,
            Self::Addresses => 1,
            Self::Index => BUCKET_ACCOUNT_COUNT,
        };
        count_levels((CHUNK_ACCOUNT_COUNT / leaf_account_count) as u64)
    }

    /// The level of the root in a shard with `account_count` accounts.
    pub const fn get_root_level(self, account_count: u64) -> usize {
        self.get_chunk_level() + count_levels(account_count.div_ceil(CHUNK_ACCOUNT_COUNT as u64))
    }

    /// The root that `path` gives `leaf` at `leaf_index`. `None` if its length does not suit `account_count`.
    pub fn compute_path_root(
        self,
        account_count: u64,
        leaf_index: u64,
        leaf: Hash,
        path: &TreePath,
    ) -> Option<Hash> {
        if path.len() != self.get_root_level(account_count) {
            return None;
        }
        let (mut node, mut index) = (leaf, leaf_index);
        for siblings in path {
            let mut children = siblings.map(|sibling| sibling.0).to_vec();
            children.insert((index % ARITY as u64) as usize, node.0);
            node = Hash::of(children.as_flattened());
            index /= ARITY as u64;
        }
        (index == 0).then_some(node)
    }
}

impl fmt::Display for Column {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Accounts => "accounts",
            Self::Addresses => "addresses",
            Self::Index => "index",
        })
    }
}

/// The levels above `node_count` nodes, up to the first with one node.
pub const fn count_levels(node_count: u64) -> usize {
    match node_count.saturating_sub(1).checked_ilog(ARITY as u64) {
        Some(level) => level as usize + 1,
        None => 0,
    }
}

/// The ancestors of `nodes` that are `level_count` levels higher.
pub fn hash_levels(nodes: &[[u8; 32]], level_count: usize) -> Vec<Hash> {
    const INPUT_BYTES: usize = ARITY * size_of::<Hash>();
    if level_count == 0 {
        return nodes.iter().copied().map(Hash).collect();
    }
    let (inputs, rest) = nodes.as_flattened().as_chunks::<INPUT_BYTES>();
    let mut parents = merkle::hash_blocks(inputs);
    if !rest.is_empty() {
        parents.push(Hash::of_prefixed(rest, &[0; INPUT_BYTES][rest.len()..]));
    }
    let parents = Vec::from_iter(parents.into_iter().map(|parent| parent.0));
    hash_levels(&parents, level_count - 1)
}

/// The ancestor of all `nodes` that is `level_count` levels higher, or zeros if there are none.
pub fn compute_tree_root(nodes: impl IntoIterator<Item = Hash>, level_count: usize) -> Hash {
    let nodes = Vec::from_iter(nodes.into_iter().map(|node| node.0));
    (hash_levels(&nodes, level_count).first().copied()).unwrap_or_default()
}

/// The value of [`Header::state_root`].
pub fn combine_roots(accounts_root: Hash, addresses_root: Hash, index_root: Hash) -> Hash {
    Hash::of([accounts_root.0, addresses_root.0, index_root.0].as_flattened())
}

/// An account's `extensions_hash`, which is zeros if its `extension_bytes` are empty.
pub fn hash_extensions(extension_bytes: &[u8]) -> Hash {
    match extension_bytes {
        [] => Hash::ZERO,
        _ => Hash::of(extension_bytes),
    }
}

/// Proves an account's address and value, which have the same index, against [`Header::state_root`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountProof {
    /// The account's index in order of creation.
    pub index: u64,
    /// The input of the account's leaf.
    pub leaf: Vec<u8>,
    /// The path of that leaf.
    pub account_path: TreePath,
    /// The path of the address.
    pub address_path: TreePath,
    /// The root of the index.
    pub index_root: Hash,
}

impl AccountProof {
    /// Whether the account `address` has the encoding `account_bytes` after the block with `header`.
    #[must_use]
    pub fn verify(&self, header: &Header, address: &Address, account_bytes: &[u8]) -> bool {
        !header.format.is_old()
            && self.index < header.account_count
            && self.contains_account(account_bytes) == Some(true)
            && self.compute_state_root(header.account_count, address) == Some(header.state_root)
    }

    /// The state root of a shard with `account_count` accounts, if the proof is that of `address`.
    pub fn compute_state_root(&self, account_count: u64, address: &Address) -> Option<Hash> {
        let (leaf_index, leaf) = (self.index / LEAF_ACCOUNT_COUNT as u64, Hash::of(&self.leaf));
        let (address, path) = (Hash(address.0), &self.address_path);
        Some(combine_roots(
            Column::Accounts.compute_path_root(
                account_count,
                leaf_index,
                leaf,
                &self.account_path,
            )?,
            Column::Addresses.compute_path_root(account_count, self.index, address, path)?,
            self.index_root,
        ))
    }

    fn contains_account(&self, account_bytes: &[u8]) -> Option<bool> {
        let (plain, extension_bytes) = split_encoding(account_bytes)?;
        let (plain_parts, hashes) = self.leaf.split_at_checked(PLAIN_LEAF_BYTES)?;
        let offset = (self.index % LEAF_ACCOUNT_COUNT as u64) as usize;
        let extensions_hash = match hashes {
            [] => Hash::ZERO,
            _ => Hash(*hashes.as_chunks().0.get(offset)?),
        };
        Some(
            plain_parts.as_chunks().0[offset] == *plain
                && extensions_hash == hash_extensions(extension_bytes),
        )
    }
}
