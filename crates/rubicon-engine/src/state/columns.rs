//! A shard's three columns at its newest state, and the changes that every kind of block makes to them.

use std::sync::Arc;

use rubicon_types::{
    Address, Extensions, Hash,
    batch_hash::hash_blocks_into,
    state_tree::{
        CHUNK_ACCOUNT_COUNT, Column, LEAF_ACCOUNT_COUNT, PLAIN_LEAF_BYTES, combine_roots,
    },
};

use super::{
    AddressStore,
    address_book::{AddressBook, AddressUndo},
    describe_duplicate,
    extension_table::{ExtendedLeaves, ExtensionTable},
    nodes::NodeArray,
    plain::PlainColumn,
    tree::{ColumnTree, TreeUndo},
    undo::{AccountLog, BlockUndo},
};
use crate::{
    AccountState, BlockError,
    prefetch::{BATCH_LENGTH, PREFETCH_DISTANCE, pair_batches},
    sort::sort_by_upper_half,
};

#[derive(Debug)]
pub(super) struct Columns {
    pub plain: PlainColumn,
    pub extensions: ExtensionTable,
    pub account_tree: ColumnTree,
    pub book: Arc<AddressBook>,
}

/// The [early levels](ColumnTree::count_early_levels) of the accounts' tree, as the pieces of a block have changed them.
#[derive(Clone, Debug, Default)]
pub(super) struct EarlyHashes {
    pub level_count: usize,
    /// One per piece, oldest first.
    pub undo_logs: Vec<TreeUndo>,
    /// The changed nodes of the highest early level.
    pub top_indexes: Vec<u32>,
}

/// The argument of [`Columns::replace_accounts`] that stores `entries`.
pub(super) fn list_entries<A>(entries: &[(u32, A)]) -> impl Iterator<Item = (u32, &A)> + Clone {
    entries.iter().map(|(index, account)| (*index, account))
}

impl Columns {
    pub fn new(
        plain: PlainColumn,
        extensions: ExtensionTable,
        account_leaves: NodeArray,
        book: AddressBook,
    ) -> Self {
        Self {
            account_tree: ColumnTree::new(Column::Accounts, account_leaves, plain.len()),
            plain,
            extensions,
            book: Arc::new(book),
        }
    }

    /// Stores `accounts` in order, and moves their addresses to `store` as it goes.
    pub fn from_accounts<A: AccountState>(
        accounts: impl IntoIterator<Item = (Address, A)>,
        store: Arc<dyn AddressStore>,
    ) -> Result<Self, BlockError> {
        let book = AddressBook::new(store, 0, Vec::new(), Default::default(), Default::default());
        let mut columns = Self::new(
            Default::default(),
            Default::default(),
            Default::default(),
            book,
        );
        let mut accounts = accounts.into_iter().peekable();
        while accounts.peek().is_some() {
            // A batch copies nearly every bucket, so its length must grow with their number.
            let first_index = columns.plain.len();
            let (addresses, values): (Vec<_>, Vec<_>) = (accounts.by_ref())
                .take(CHUNK_ACCOUNT_COUNT.max(first_index / 16))
                .unzip();
            columns
                .book
                .insert(&addresses, &mut Vec::new())
                .map_err(describe_duplicate)?;
            columns.append_accounts(&values);
            columns.hash_accounts(std::iter::empty(), first_index);
            columns.book.hash_addresses(first_index);
            columns.book.flush(columns.plain.len())?;
        }
        let bucket_count = columns.book.lock_tables().index.buckets.len();
        columns
            .book
            .hash_buckets((0..bucket_count as u32).collect());
        columns.book.check_damage()?;
        Ok(columns)
    }

    pub fn compute_state_root(&self) -> Hash {
        let tables = self.book.lock_tables();
        let [addresses_root, index_root] =
            [&tables.address_tree, &tables.index_tree].map(ColumnTree::get_root);
        combine_roots(self.account_tree.get_root(), addresses_root, index_root)
    }

    #[inline]
    pub fn get_account<A: AccountState>(&self, index: u32) -> A {
        A::from_parts(self.plain.get(index), self.extensions.get(index).clone())
    }

    /// Stores each account of `entries` at its index, which must be distinct, and returns the previous states.
    #[inline]
    pub fn replace_accounts<'a, A: AccountState>(
        &mut self,
        entries: impl Iterator<Item = (u32, &'a A)> + Clone,
    ) -> Vec<(u32, A)> {
        let indexes = entries.clone().map(|(index, _)| index);
        let writer = self.plain.start_writing(indexes.clone());
        let (mut upcoming, mut batches) = (indexes.clone(), indexes);
        (upcoming.by_ref().take(PREFETCH_DISTANCE)).for_each(|index| writer.prefetch(index));
        let mut previous = Vec::with_capacity(entries.size_hint().1.unwrap_or(0));
        let mut changes = Vec::new();
        for (index, account) in entries {
            upcoming.next().inspect(|&index| writer.prefetch(index));
            if !self.extensions.is_empty() && previous.len().is_multiple_of(BATCH_LENGTH) {
                (self.extensions).prefetch_accounts(batches.clone().take(BATCH_LENGTH));
                batches.nth(BATCH_LENGTH - 1);
            }
            let (plain, extensions) = account.as_parts();
            let old_extensions = self.extensions.get(index);
            if old_extensions != extensions {
                changes.push((index, extensions.clone()));
            }
            let old_plain = writer.replace(index, plain);
            previous.push((index, A::from_parts(old_plain, old_extensions.clone())));
        }
        if !changes.is_empty() {
            self.extensions.store_changes(changes);
        }
        previous
    }

    /// Appends `accounts`, whose addresses the caller adds to the book.
    pub fn append_accounts<A: AccountState>(&mut self, accounts: &[A]) {
        let first_index = self.plain.len() as u32;
        self.plain.resize(self.plain.len() + accounts.len());
        // No snapshot has these accounts.
        let writer = self.plain.start_writing(std::iter::empty());
        for (index, account) in (first_index..).zip(accounts) {
            let (plain, extensions) = account.as_parts();
            writer.replace(index, plain);
            self.extensions.replace(index, extensions);
        }
    }

    /// Drops the values of the accounts from `account_count` on.
    pub fn truncate_accounts(&mut self, account_count: usize) {
        for index in account_count..self.plain.len() {
            self.extensions.replace(index as u32, Extensions::NONE);
        }
        self.plain.resize(account_count);
    }

    /// Hashes a block whose values are stored, and whose new addresses are in the book. It had
    /// `account_count` accounts before it, of which `previous` lists those that it updated, by ascending index.
    /// `early_hashes` is what its pieces have hashed.
    pub fn hash_block<A>(
        &mut self,
        account_count: usize,
        previous: Vec<(u32, A)>,
        changed_buckets: Vec<u32>,
        mut early_hashes: EarlyHashes,
    ) -> BlockUndo<A> {
        early_hashes.undo_logs.push(match early_hashes.level_count {
            0 => self.hash_accounts(previous.iter().map(|&(index, _)| index), account_count),
            level_count => {
                (self.account_tree).update_upper_levels(early_hashes.top_indexes, level_count)
            }
        });
        BlockUndo {
            account_count,
            account_tree: early_hashes.undo_logs,
            accounts: AccountLog::new(previous),
            addresses: match self.plain.len() > account_count {
                true => AddressUndo {
                    address_tree: self.book.hash_addresses(account_count),
                    index_tree: self.book.hash_buckets(changed_buckets),
                },
                false => AddressUndo::default(),
            },
        }
    }

    /// Rehashes the accounts at the ascending `updated_indexes`, and all from `first_new_index` on.
    pub fn hash_accounts(
        &mut self,
        updated_indexes: impl Iterator<Item = u32>,
        first_new_index: usize,
    ) -> TreeUndo {
        let (leaf_indexes, leaves) = self.hash_leaves(updated_indexes, first_new_index);
        (self.account_tree).update(self.plain.len(), leaf_indexes, &leaves)
    }

    /// Hashes the early levels above the accounts that a piece has updated, or created from `first_new_index` on.
    pub fn hash_piece(
        &mut self,
        updated_indexes: impl Iterator<Item = u32>,
        first_new_index: usize,
        early_hashes: &mut EarlyHashes,
    ) {
        let mut items = Vec::from_iter(updated_indexes.map(|index| u64::from(index) << 32));
        sort_by_upper_half(&mut items, self.plain.len());
        let updated_indexes = items.into_iter().map(|item| (item >> 32) as u32);
        let (mut indexes, leaves) = self.hash_leaves(updated_indexes, first_new_index);
        let (account_count, level_count) = (self.plain.len(), early_hashes.level_count);
        let undo = (self.account_tree).update_lower_levels(
            account_count,
            &mut indexes,
            &leaves,
            level_count,
        );
        early_hashes.undo_logs.push(undo);
        early_hashes.top_indexes.extend(indexes);
    }

    /// The indexes and values of the leaves that [`hash_accounts`](Self::hash_accounts) changes.
    fn hash_leaves(
        &self,
        updated_indexes: impl Iterator<Item = u32>,
        first_new_index: usize,
    ) -> (Vec<u32>, Vec<Hash>) {
        let indexes = updated_indexes.chain(first_new_index as u32..self.plain.len() as u32);
        let mut leaf_indexes =
            Vec::from_iter(indexes.map(|index| index / LEAF_ACCOUNT_COUNT as u32));
        leaf_indexes.dedup();
        let mut leaves = Vec::with_capacity(leaf_indexes.len());
        let (mut inputs, mut hashes) = (
            [[0; PLAIN_LEAF_BYTES]; BATCH_LENGTH],
            [[0; 32]; BATCH_LENGTH],
        );
        let mut extended = ExtendedLeaves::new();
        for (batch, upcoming) in pair_batches(&leaf_indexes) {
            (batch.iter().zip(&mut inputs))
                .for_each(|(&index, input)| self.plain.copy_leaf(index, input));
            (upcoming.iter()).for_each(|&index| self.plain.prefetch_leaf(index));
            hash_blocks_into(&inputs.each_ref()[..batch.len()], &mut hashes);
            leaves.extend(hashes[..batch.len()].iter().copied().map(Hash));
            if !self.extensions.is_empty() {
                self.extensions.prefetch_leaves(upcoming);
                (self.extensions).rehash_extended_leaves(
                    batch,
                    &inputs,
                    &mut leaves,
                    &mut extended,
                );
            }
        }
        extended.hash_leaves(&mut leaves);
        (leaf_indexes, leaves)
    }

    /// Reverts the newest block.
    pub fn revert<A: AccountState>(&mut self, undo: BlockUndo<A>) {
        self.replace_accounts(list_entries(&undo.accounts.entries));
        self.truncate_accounts(undo.account_count);
        self.account_tree
            .revert(undo.account_tree, undo.account_count);
        self.book.revert(undo.addresses, undo.account_count);
    }
}

impl Clone for Columns {
    fn clone(&self) -> Self {
        Self {
            plain: self.plain.clone(),
            extensions: self.extensions.clone(),
            account_tree: self.account_tree.clone(),
            book: Arc::new((*self.book).clone()),
        }
    }
}
