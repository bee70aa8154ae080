//! Reads and proves the state after one block, through the undo logs of the later ones.

use rubicon_types::{
    AbsenceProof, Address, Hash,
    absence::{compute_key, count_buckets, find_neighbors, get_bucket_index, get_entry_index},
    state_tree::{
        AccountProof, Column, LEAF_ACCOUNT_COUNT, PLAIN_LEAF_BYTES, TreePath, hash_extensions,
        hash_levels,
    },
};

use super::{
    ShardState,
    address_book::{LOOKUP_BATCH_LENGTH, Tables},
    extension_table::encode_leaf,
    index::NO_INDEX,
    tree::{ADDRESS_PAGE_LENGTH, ADDRESS_PAGE_LEVEL, TreeView, build_path},
    undo::{AccountLog, BlockUndo},
};
use crate::{AccountParts, Executor};

pub(super) struct StateView<'a, E: Executor> {
    pub state: &'a ShardState<E>,
    /// The number of unfinalized blocks that the view includes.
    pub pending_count: usize,
    pub account_count: usize,
}

impl<'a, E: Executor> StateView<'a, E> {
    fn list_later_blocks(&self) -> impl DoubleEndedIterator<Item = &'a BlockUndo<E::Account>> {
        (self.state.pending.range(self.pending_count..)).map(|block| &block.undo)
    }

    /// The logs of the later blocks and of the open one, oldest first.
    pub fn list_account_logs(&self) -> impl DoubleEndedIterator<Item = &'a AccountLog<E::Account>> {
        (self.list_later_blocks().map(|undo| &undo.accounts)).chain(&self.state.open_changes.logs)
    }

    pub fn get_tree<'b>(&'b self, column: Column, tables: &'b Tables) -> TreeView<'b> {
        let tree = match column {
            Column::Accounts => &self.state.columns.account_tree,
            Column::Addresses => &tables.address_tree,
            Column::Index => &tables.index_tree,
        };
        let undo_logs = self.list_later_blocks().flat_map(|undo| match column {
            Column::Accounts => &undo.account_tree,
            Column::Addresses => std::slice::from_ref(&undo.addresses.address_tree),
            Column::Index => std::slice::from_ref(&undo.addresses.index_tree),
        });
        let open_logs = self.state.open_changes.early_hashes.undo_logs.iter();
        let undo_logs = undo_logs.chain(open_logs.filter(|_| column == Column::Accounts));
        tree.view_before(self.account_count, undo_logs)
    }

    fn get_account_at(&self, index: u32) -> E::Account {
        let previous = self
            .list_account_logs()
            .find_map(|log| log.get_account(index));
        (previous.cloned()).unwrap_or_else(|| self.state.columns.get_account(index))
    }

    pub fn get_account(&self, address: &Address) -> Option<E::Account> {
        Some(self.get_account_at(self.state.columns.book.find(address, self.account_count)?))
    }

    pub fn get_accounts(&self, addresses: &[Address]) -> Vec<Option<E::Account>> {
        let columns = &self.state.columns;
        let mut accounts = Vec::with_capacity(addresses.len());
        let mut indexes = vec![NO_INDEX; addresses.len()];
        let batches = indexes.chunks_mut(LOOKUP_BATCH_LENGTH);
        for (addresses, indexes) in addresses.chunks(LOOKUP_BATCH_LENGTH).zip(batches) {
            let prefetch_account = |index| columns.plain.prefetch(index);
            (columns.book).find_batch(addresses, self.account_count, indexes, prefetch_account);
            let get_account =
                |&index: &u32| (index != NO_INDEX).then(|| columns.get_account(index));
            accounts.extend(indexes.iter().map(get_account));
        }
        // One log at a time keeps its table in the cache. The oldest state is written last.
        for log in self.list_account_logs().rev() {
            for (account, &index) in accounts.iter_mut().zip(&indexes) {
                if let Some(previous) = log.get_account(index) {
                    *account = Some(previous.clone());
                }
            }
        }
        accounts
    }

    pub fn prove_account(&self, address: &Address) -> Option<AccountProof> {
        let book = &self.state.columns.book;
        let index = book.find(address, self.account_count)?;
        let (leaf_index, (_, address_path)) = (
            index / LEAF_ACCOUNT_COUNT as u32,
            self.prove_address(index)?,
        );
        let (mut plain_parts, mut hashes) = ([0; PLAIN_LEAF_BYTES], Vec::new());
        let indexes = leaf_index * LEAF_ACCOUNT_COUNT as u32..self.account_count as u32;
        for (bytes, index) in plain_parts.as_chunks_mut().0.iter_mut().zip(indexes) {
            let account = self.get_account_at(index);
            let (plain, extensions) = account.as_parts();
            *bytes = plain.to_bytes();
            if !extensions.is_empty() {
                hashes.push((index, hash_extensions(extensions.as_bytes())));
            }
        }
        let tables = book.lock_tables();
        Some(AccountProof {
            index: index.into(),
            leaf: encode_leaf(&plain_parts, hashes),
            account_path: self
                .get_tree(Column::Accounts, &tables)
                .get_path(leaf_index),
            address_path,
            index_root: self.get_tree(Column::Index, &tables).get_root(),
        })
    }

    /// The address at `index` and its path, unless its page is damaged.
    fn prove_address(&self, index: u32) -> Option<(Address, TreePath)> {
        let book = &self.state.columns.book;
        let (page_index, offset) = (
            index / ADDRESS_PAGE_LENGTH as u32,
            index as usize % ADDRESS_PAGE_LENGTH,
        );
        let start = index as usize - offset;
        let page = book.read_range(start..self.account_count.min(start + ADDRESS_PAGE_LENGTH));
        let mut levels = vec![Vec::from_iter(page.iter().map(|address| address.0))];
        for level in 0..ADDRESS_PAGE_LEVEL {
            levels.push(
                hash_levels(&levels[level], 1)
                    .iter()
                    .map(|node| node.0)
                    .collect(),
            );
        }
        let get_node =
            |level: usize, index: u32| Hash(*levels[level].get(index as usize).unwrap_or(&[0; 32]));
        let tables = book.lock_tables();
        let tree = self.get_tree(Column::Addresses, &tables);
        if tree.get_node(0, page_index) != get_node(ADDRESS_PAGE_LEVEL, 0) {
            book.report_damage(start);
            return None;
        }
        let mut path = build_path(offset as u32, ADDRESS_PAGE_LEVEL, get_node);
        path.extend(tree.get_path(page_index));
        Some((page[offset], path))
    }

    pub fn prove_absence(&self, address: &Address) -> Option<AbsenceProof> {
        if self.account_count == 0 {
            return Some(AbsenceProof::default());
        }
        let (book, key) = (&self.state.columns.book, compute_key(address));
        let bucket_index = get_bucket_index(key, count_buckets(self.account_count));
        let tables = book.lock_tables();
        let bucket = (tables.index).list_earlier_entries(bucket_index, self.account_count);
        let position = book.search_bucket(&tables, &bucket, address).err()?;
        let mut proof = AbsenceProof {
            bucket,
            bucket_path: self
                .get_tree(Column::Index, &tables)
                .get_path(bucket_index as u32),
            position: position as u32,
            neighbors: Vec::new(),
            accounts_root: self.get_tree(Column::Accounts, &tables).get_root(),
            addresses_root: self.get_tree(Column::Addresses, &tables).get_root(),
        };
        drop(tables);
        for entry in &proof.bucket[find_neighbors(&proof.bucket, key, position)?] {
            proof
                .neighbors
                .push(self.prove_address(get_entry_index(entry))?);
        }
        Some(proof)
    }
}
