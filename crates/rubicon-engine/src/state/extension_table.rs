//! The extensions of the accounts that have any. A plain account takes no space here.

use std::{ops::Range, sync::Arc};

use rubicon_types::{
    Extensions, Hash,
    batch_hash::hash_blocks_into,
    state_tree::{LEAF_ACCOUNT_COUNT, PLAIN_LEAF_BYTES},
};

use crate::prefetch::{BATCH_LENGTH, prefetch};

const LEAF_LENGTH: u32 = LEAF_ACCOUNT_COUNT as u32;
const GROUP_LEAF_COUNT: u32 = 16;
const EXTENDED_LEAF_BYTES: usize = PLAIN_LEAF_BYTES + LEAF_ACCOUNT_COUNT * size_of::<Hash>();

#[derive(Clone, Debug)]
pub(crate) struct ExtendedAccount {
    pub index: u32,
    pub extensions: Extensions,
    /// Kept, so that large extensions do not slow the other accounts of their leaf.
    pub hash: Hash,
}

/// The accounts with extensions in one leaf.
#[derive(Clone, Debug, Default)]
struct Leaf {
    /// Bit N is set if the leaf's account N has any.
    mask: u32,
    /// By ascending index.
    accounts: Vec<ExtendedAccount>,
}

impl Leaf {
    /// The position of the account at `index` in `accounts`, or else where it would be inserted.
    #[inline]
    fn find_position(&self, index: u32) -> Result<usize, usize> {
        let bit = 1 << (index % LEAF_LENGTH);
        let position = (self.mask & (bit - 1)).count_ones() as usize;
        (self.mask & bit != 0).then_some(position).ok_or(position)
    }
}

/// `account_count` is next to the reference count.
#[derive(Clone, Debug, Default)]
#[repr(C)]
struct Group {
    account_count: u32,
    leaves: [Leaf; GROUP_LEAF_COUNT as usize],
}

/// Clones share the groups until one of them changes.
#[derive(Clone, Debug, Default)]
pub(crate) struct ExtensionTable {
    /// One for each [`GROUP_LEAF_COUNT`] leaves.
    groups: Vec<Option<Arc<Group>>>,
}

impl ExtensionTable {
    /// Whether no account has had extensions since the state was loaded.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    #[inline]
    fn get_leaf(&self, leaf_index: u32) -> Option<&Leaf> {
        let group = self.groups.get((leaf_index / GROUP_LEAF_COUNT) as usize)?;
        Some(&group.as_ref()?.leaves[(leaf_index % GROUP_LEAF_COUNT) as usize])
    }

    #[inline]
    fn find_account(&self, index: u32) -> Option<&ExtendedAccount> {
        let leaf = self.get_leaf(index / LEAF_LENGTH)?;
        Some(&leaf.accounts[leaf.find_position(index).ok()?])
    }

    #[inline]
    pub fn get(&self, index: u32) -> &Extensions {
        (self.find_account(index)).map_or(Extensions::NONE, |account| &account.extensions)
    }

    /// Loads what [`get`](Self::get) reads for a few dozen `indexes`, one level of pointers at a time, so
    /// that their cache misses overlap.
    #[inline]
    pub fn prefetch_accounts(&self, indexes: impl Iterator<Item = u32> + Clone) {
        if self.is_empty() {
            return;
        }
        let leaves = indexes
            .clone()
            .filter_map(|index| self.get_leaf(index / LEAF_LENGTH));
        if leaves.clone().map(prefetch).count() > 0 {
            leaves.for_each(|leaf| prefetch(&leaf.accounts[..]));
            let accounts = indexes.filter_map(|index| self.find_account(index));
            accounts.for_each(|account| prefetch_extensions(&account.extensions));
        }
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
        for batch in changes.chunks(BATCH_LENGTH) {
            let indexes = batch
                .iter()
                .map(|&(index, _)| index / LEAF_LENGTH / GROUP_LEAF_COUNT);
            let groups = indexes.filter_map(|index| self.groups.get(index as usize)?.as_ref());
            groups.for_each(|group| prefetch(&group.account_count));
            for (index, extensions) in batch {
                let account = (!extensions.is_empty()).then(|| ExtendedAccount {
                    index: *index,
                    extensions: extensions.clone(),
                    hash: hashes.next().expect("each encoding has a hash"),
                });
                self.replace_entry(*index, account);
            }
        }
    }

    /// Adds `account`, in place of any with its index.
    pub fn insert(&mut self, account: ExtendedAccount) {
        self.replace_entry(account.index, Some(account));
    }

    fn replace_entry(&mut self, index: u32, account: Option<ExtendedAccount>) {
        let leaf_index = index / LEAF_LENGTH;
        let group_index = (leaf_index / GROUP_LEAF_COUNT) as usize;
        (self.groups).resize(self.groups.len().max(group_index + 1), None);
        let group = Arc::make_mut(self.groups[group_index].get_or_insert_default());
        let leaf = &mut group.leaves[(leaf_index % GROUP_LEAF_COUNT) as usize];
        let bit = 1 << (index % LEAF_LENGTH);
        match (leaf.find_position(index), account) {
            (Ok(position), Some(account)) => leaf.accounts[position] = account,
            (Ok(position), None) => {
                (leaf.mask, group.account_count) = (leaf.mask ^ bit, group.account_count - 1);
                leaf.accounts.remove(position);
            }
            (Err(position), Some(account)) => {
                (leaf.mask, group.account_count) = (leaf.mask ^ bit, group.account_count + 1);
                leaf.accounts.reserve_exact(1);
                leaf.accounts.insert(position, account);
            }
            (Err(_), None) => {}
        }
        if leaf.mask == 0 {
            leaf.accounts = Vec::new();
        }
        if group.account_count == 0 {
            self.groups[group_index] = None;
        }
    }

    /// The accounts with extensions at `indexes`, ascending.
    pub fn list_accounts(&self, indexes: Range<u32>) -> impl Iterator<Item = &ExtendedAccount> {
        (indexes.start / LEAF_LENGTH..indexes.end.div_ceil(LEAF_LENGTH))
            .flat_map(|leaf_index| self.get_leaf_accounts(leaf_index))
            .filter(move |account| indexes.contains(&account.index))
    }

    /// The accounts with extensions in the leaf at `leaf_index`.
    #[inline]
    pub fn get_leaf_accounts(&self, leaf_index: u32) -> &[ExtendedAccount] {
        self.get_leaf(leaf_index).map_or(&[], |leaf| &leaf.accounts)
    }

    /// `leaves` has the hash of the plain parts of each of `leaf_indexes`. This replaces those of the leaves
    /// with extensions, whose plain parts `copy_plain_parts` writes.
    pub fn rehash_extended_leaves(
        &self,
        leaf_indexes: &[u32],
        leaves: &mut [Hash],
        copy_plain_parts: impl Fn(u32, &mut [u8; PLAIN_LEAF_BYTES]),
    ) {
        let extended = (leaf_indexes.iter().zip(leaves))
            .map(|(&index, leaf)| (index, self.get_leaf_accounts(index), leaf));
        let mut extended = Vec::from_iter(extended.filter(|(_, accounts, _)| !accounts.is_empty()));
        for batch in extended.chunks_mut(BATCH_LENGTH) {
            batch
                .iter()
                .for_each(|(_, accounts, _)| prefetch(*accounts));
            let mut inputs = [[0; EXTENDED_LEAF_BYTES]; BATCH_LENGTH];
            for ((index, ..), input) in batch.iter().zip(&mut inputs) {
                copy_plain_parts(
                    *index,
                    input.first_chunk_mut().expect("the plain parts come first"),
                );
            }
            for ((_, accounts, _), input) in batch.iter().zip(&mut inputs) {
                (accounts.iter())
                    .for_each(|account| write_hash(input, account.index, account.hash));
            }
            let mut hashes = [[0; 32]; BATCH_LENGTH];
            hash_blocks_into(&inputs.each_ref()[..batch.len()], &mut hashes);
            (batch.iter_mut().zip(hashes)).for_each(|((.., leaf), hash)| **leaf = Hash(hash));
        }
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
