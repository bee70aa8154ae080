//! The extensions of the accounts that have any. A plain account takes no space here.

use std::{ops::Range, sync::Arc};

use rubicon_types::{
    Extensions, Hash,
    batch_hash::hash_blocks_into,
    state_tree::{LEAF_ACCOUNT_COUNT, PLAIN_LEAF_BYTES},
};
use smallvec::SmallVec;

use crate::prefetch::{BATCH_LENGTH, prefetch, prefetch_preceding_line};

const LEAF_LENGTH: u32 = LEAF_ACCOUNT_COUNT as u32;
const GROUP_LENGTH: u32 = u32::BITS;
const GROUP_LEAF_COUNT: u32 = GROUP_LENGTH / LEAF_LENGTH;
const EXTENDED_LEAF_BYTES: usize = PLAIN_LEAF_BYTES + LEAF_ACCOUNT_COUNT * size_of::<Hash>();

#[derive(Clone, Debug)]
pub(crate) struct ExtendedAccount {
    pub index: u32,
    pub extensions: Extensions,
    /// Kept, so that large extensions do not slow the other accounts of their leaf.
    pub hash: Hash,
}

/// The accounts with extensions in one leaf, by ascending index. A single one is in this cache line.
#[derive(Clone, Debug, Default)]
#[repr(align(64))]
struct Leaf(SmallVec<[ExtendedAccount; 1]>);

/// [`GROUP_LENGTH`] consecutive accounts.
#[derive(Clone, Debug, Default)]
struct Group {
    /// Bit N is set if account N has extensions, so a plain account's lookup ends here.
    mask: u32,
    /// `None` if `mask` is 0.
    leaves: Option<Arc<[Leaf; GROUP_LEAF_COUNT as usize]>>,
}

impl Group {
    /// The position that the account at `index` has in its leaf, or would have.
    #[inline]
    fn find_position(&self, index: u32) -> usize {
        let leaf_mask = self.mask >> (index % GROUP_LENGTH / LEAF_LENGTH * LEAF_LENGTH);
        (leaf_mask & ((1 << (index % LEAF_LENGTH)) - 1)).count_ones() as usize
    }

    #[inline]
    fn contains_account(&self, index: u32) -> bool {
        self.mask >> (index % GROUP_LENGTH) & 1 == 1
    }

    #[inline]
    fn get_leaf(&self, index: u32) -> Option<&Leaf> {
        Some(&self.leaves.as_ref()?[(index % GROUP_LENGTH / LEAF_LENGTH) as usize])
    }
}

/// Clones share the groups' leaves until one of them changes.
#[derive(Clone, Debug, Default)]
pub(crate) struct ExtensionTable {
    groups: Vec<Group>,
}

impl ExtensionTable {
    /// Whether no account has had extensions since the state was loaded.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    #[inline]
    fn get_group(&self, index: u32) -> Option<&Group> {
        self.groups.get((index / GROUP_LENGTH) as usize)
    }

    /// The leaf of the account at `index` and its position there, if it has extensions.
    #[inline]
    fn find_leaf(&self, index: u32) -> Option<(&Leaf, usize)> {
        let group = (self.get_group(index)).filter(|group| group.contains_account(index))?;
        Some((group.get_leaf(index)?, group.find_position(index)))
    }

    #[inline]
    pub fn get(&self, index: u32) -> &Extensions {
        (self.find_leaf(index)).map_or(Extensions::NONE, |(leaf, position)| {
            &leaf.0[position].extensions
        })
    }

    /// Loads what [`get`](Self::get) reads for a few dozen `indexes`, one level of pointers at a time, so
    /// that their cache misses overlap.
    #[inline]
    pub fn prefetch_accounts(&self, indexes: impl Iterator<Item = u32> + Clone) {
        if !self.is_empty() {
            self.prefetch_levels(indexes);
        }
    }

    #[inline(never)]
    fn prefetch_levels(&self, indexes: impl Iterator<Item = u32> + Clone) {
        (indexes.clone().filter_map(|index| self.get_group(index))).for_each(prefetch);
        let leaves =
            SmallVec::<[_; 32]>::from_iter(indexes.filter_map(|index| self.find_leaf(index)));
        leaves.iter().for_each(|&(leaf, _)| prefetch(leaf));
        (leaves.iter()).for_each(|&(leaf, position)| prefetch(&leaf.0[position]));
        (leaves.iter())
            .for_each(|&(leaf, position)| prefetch_extensions(&leaf.0[position].extensions));
    }

    /// Sets the extensions of the account at `index`.
    pub fn replace(&mut self, index: u32, extensions: &Extensions) {
        if self.get(index) != extensions {
            self.store_changes(vec![(index, extensions.clone())]);
        }
    }

    /// Sets the extensions at each index of `changes`, and hashes them together.
    pub fn store_changes(&mut self, changes: Vec<(u32, Extensions)>) {
        let encodings = changes.iter().map(|(_, extensions)| extensions.as_bytes());
        let encodings = Vec::from_iter(encodings.filter(|bytes| !bytes.is_empty()));
        let mut hashes = Hash::of_many(&[], &encodings).into_iter();
        let mut upcoming = Vec::from_iter(changes.iter().map(|&(index, _)| index)).into_iter();
        (upcoming.by_ref().take(BATCH_LENGTH)).for_each(|index| self.prefetch_entry(index));
        for (index, extensions) in changes {
            upcoming.next().inspect(|&index| self.prefetch_entry(index));
            let account = (!extensions.is_empty()).then(|| ExtendedAccount {
                index,
                extensions,
                hash: hashes.next().expect("each encoding has a hash"),
            });
            self.replace_entry(index, account);
        }
    }

    /// Starts loading the leaf of `index`, and the reference count, which is in the line before the first leaf.
    #[inline]
    pub fn prefetch_entry(&self, index: u32) {
        if let Some(group) = self.get_group(index)
            && let Some(leaves) = &group.leaves
        {
            prefetch_preceding_line(&leaves[0]);
            group.get_leaf(index).inspect(|&leaf| prefetch(leaf));
        }
    }

    /// Adds `account`, in place of any with its index.
    pub fn insert(&mut self, account: ExtendedAccount) {
        self.replace_entry(account.index, Some(account));
    }

    fn replace_entry(&mut self, index: u32, account: Option<ExtendedAccount>) {
        let group_index = (index / GROUP_LENGTH) as usize;
        if self.groups.len() <= group_index {
            self.groups.resize(group_index + 1, Group::default());
        }
        let group = &mut self.groups[group_index];
        let (was_stored, position) = (group.contains_account(index), group.find_position(index));
        group.mask ^= u32::from(was_stored != account.is_some()) << (index % GROUP_LENGTH);
        if group.mask == 0 {
            group.leaves = None;
            return;
        }
        let leaves = Arc::make_mut(group.leaves.get_or_insert_default());
        let Leaf(accounts) = &mut leaves[(index % GROUP_LENGTH / LEAF_LENGTH) as usize];
        match (was_stored, account) {
            (true, Some(account)) => accounts[position] = account,
            (true, None) => {
                accounts.remove(position);
                accounts.shrink_to_fit();
            }
            (false, Some(account)) => {
                accounts.reserve_exact(1);
                accounts.insert(position, account);
            }
            (false, None) => {}
        }
    }

    /// The accounts with extensions at `indexes`, ascending.
    pub fn list_accounts(&self, indexes: Range<u32>) -> impl Iterator<Item = &ExtendedAccount> {
        (indexes.start / LEAF_LENGTH..indexes.end.div_ceil(LEAF_LENGTH))
            .filter_map(|leaf_index| self.find_extended_leaf(leaf_index))
            .flat_map(|leaf| &leaf.0)
            .filter(move |account| indexes.contains(&account.index))
    }

    #[inline]
    fn find_extended_leaf(&self, leaf_index: u32) -> Option<&Leaf> {
        let index = leaf_index * LEAF_LENGTH;
        let group = self.get_group(index)?;
        let leaf_mask = group.mask >> (index % GROUP_LENGTH) & ((1 << LEAF_LENGTH) - 1);
        group.get_leaf(index).filter(|_| leaf_mask != 0)
    }

    /// Starts loading what [`rehash_extended_leaves`](Self::rehash_extended_leaves) reads.
    #[inline]
    pub fn prefetch_leaves(&self, leaf_indexes: &[u32]) {
        (leaf_indexes
            .iter()
            .filter_map(|&index| self.find_extended_leaf(index)))
        .for_each(prefetch);
    }

    /// Adds to `pending` those of `leaf_indexes` that have extensions. `plain_parts` has the plain input
    /// of each, and `leaves` ends with their hashes. It replaces those hashes once a batch is pending.
    pub fn rehash_extended_leaves<'a>(
        &'a self,
        leaf_indexes: &[u32],
        plain_parts: &[[u8; PLAIN_LEAF_BYTES]],
        leaves: &mut [Hash],
        pending: &mut ExtendedLeaves<'a>,
    ) {
        let positions = leaves.len() - leaf_indexes.len()..;
        for ((&index, plain_parts), position) in leaf_indexes.iter().zip(plain_parts).zip(positions)
        {
            let Some(Leaf(accounts)) = self.find_extended_leaf(index) else {
                continue;
            };
            prefetch(&accounts[..]);
            pending.inputs[pending.leaves.len()][..PLAIN_LEAF_BYTES].copy_from_slice(plain_parts);
            pending.leaves.push((position, accounts));
            if pending.leaves.len() == BATCH_LENGTH {
                pending.hash_leaves(leaves);
            }
        }
    }
}

/// Leaves with extensions, until enough of them are hashed together.
pub(crate) struct ExtendedLeaves<'a> {
    /// The position of each hash, and the accounts with extensions.
    leaves: Vec<(usize, &'a [ExtendedAccount])>,
    /// They start with the plain parts.
    inputs: [[u8; EXTENDED_LEAF_BYTES]; BATCH_LENGTH],
}

impl ExtendedLeaves<'_> {
    pub fn new() -> Self {
        Self {
            leaves: Vec::new(),
            inputs: [[0; EXTENDED_LEAF_BYTES]; BATCH_LENGTH],
        }
    }

    /// Writes the hashes of the pending leaves to their positions in `leaves`.
    pub fn hash_leaves(&mut self, leaves: &mut [Hash]) {
        for ((_, accounts), input) in self.leaves.iter().zip(&mut self.inputs) {
            input[PLAIN_LEAF_BYTES..].fill(0);
            (accounts.iter()).for_each(|account| write_hash(input, account.index, account.hash));
        }
        let mut hashes = [[0; 32]; BATCH_LENGTH];
        hash_blocks_into(&self.inputs.each_ref()[..self.leaves.len()], &mut hashes);
        (self.leaves.drain(..).zip(hashes))
            .for_each(|((position, _), hash)| leaves[position] = Hash(hash));
    }
}

/// Starts loading the bytes of `extensions`, if they are short.
#[inline]
pub(crate) fn prefetch_extensions(extensions: &Extensions) {
    extensions.get_allocation().into_iter().for_each(prefetch);
}

fn write_hash(leaf: &mut [u8], index: u32, hash: Hash) {
    leaf[PLAIN_LEAF_BYTES..].as_chunks_mut().0[index as usize % LEAF_ACCOUNT_COUNT] = hash.0;
}

/// The input of the leaf with `plain_parts`. `hashes` has the index and hash of each of its accounts with extensions.
pub(crate) fn encode_leaf(
    plain_parts: &[u8; PLAIN_LEAF_BYTES],
    hashes: impl IntoIterator<Item = (u32, Hash)>,
) -> Vec<u8> {
    let mut leaf = plain_parts.to_vec();
    for (index, hash) in hashes {
        leaf.resize(EXTENDED_LEAF_BYTES, 0);
        write_hash(&mut leaf, index, hash);
    }
    leaf
}
