//! The accounts of an open block. Each piece changes them in place; they are sorted and indexed once, at the end.

use foldhash::HashMap;
use rubicon_types::{Address, Hash};

use super::{
    address_book::LOOKUP_BATCH_LENGTH,
    changes::encode_changes,
    columns::{Columns, EarlyHashes, list_entries},
    index::NO_INDEX,
    undo::{AccountLog, BlockUndo},
};
use crate::{AccountState, sort::sort_by_upper_half};

/// What the open block has done to the columns.
#[derive(Clone, Debug, Default)]
pub(super) struct OpenChanges<A> {
    /// One per piece, oldest first.
    pub logs: Vec<AccountLog<A>>,
    /// The addresses of the new accounts, which are not in the book yet.
    created: Vec<Address>,
    created_indexes: HashMap<Address, u32>,
    pub early_hashes: EarlyHashes,
    /// See [`OpenAccounts::finish`].
    pub undo: Option<BlockUndo<A>>,
}

impl<A: AccountState> OpenChanges<A> {
    pub fn revert(self, columns: &mut Columns) {
        for log in self.logs.into_iter().rev() {
            columns.replace_accounts(list_entries(&log.entries));
        }
        columns.truncate_accounts(columns.plain.len() - self.created.len());
        (columns.account_tree).revert(self.early_hashes.undo_logs, columns.plain.len());
    }
}

/// Write access to the accounts for the open block.
pub(crate) struct OpenAccounts<'a, A> {
    pub(super) columns: &'a mut Columns,
    pub(super) changes: &'a mut OpenChanges<A>,
    /// The accounts of the final state.
    pub(super) final_count: usize,
}

/// Copies of the accounts that a schedule names, for execution.
pub(crate) struct LoadedAccounts<A> {
    pub accounts: Vec<Option<A>>,
    indexes: Vec<u32>,
}

/// What a block's header and record say about its accounts.
pub(crate) struct StateUpdate {
    pub state_root: Hash,
    pub account_count: u64,
    /// The encoded changes.
    pub changes: Vec<u8>,
}

impl<A: AccountState> OpenAccounts<'_, A> {
    /// Loads the accounts of `addresses`. `indexes` has the index of each in a directory of the shard, or [`NO_INDEX`].
    pub fn load_accounts(&self, addresses: &[Address], mut indexes: Vec<u32>) -> LoadedAccounts<A> {
        let (columns, created_indexes) = (&*self.columns, &self.changes.created_indexes);
        let mut accounts = Vec::with_capacity(addresses.len());
        let batches = indexes.chunks_mut(LOOKUP_BATCH_LENGTH);
        for (addresses, indexes) in addresses.chunks(LOOKUP_BATCH_LENGTH).zip(batches) {
            let prefetch_account = |index| columns.plain.prefetch(index);
            // A directory can be ahead of this state.
            if indexes
                .iter()
                .all(|&index| (index as usize) < self.final_count)
            {
                debug_assert!(columns.book.has_entries(addresses, indexes));
                indexes.iter().copied().for_each(prefetch_account);
            } else {
                (columns.book).find_batch(addresses, usize::MAX, indexes, prefetch_account);
            }
            (columns.extensions).prefetch_accounts(indexes.iter().copied());
            for (address, index) in addresses.iter().zip(indexes) {
                if *index == NO_INDEX {
                    *index = created_indexes.get(address).copied().unwrap_or(NO_INDEX);
                }
                accounts.push((*index != NO_INDEX).then(|| columns.get_account(*index)));
            }
        }
        LoadedAccounts { accounts, indexes }
    }

    /// Stores the executed accounts. `created` lists the positions in `addresses` of the new ones,
    /// in order of creation.
    pub fn store_accounts(
        &mut self,
        addresses: &[Address],
        mut loaded: LoadedAccounts<A>,
        created: &[u32],
    ) {
        let first_new_index = self.columns.plain.len();
        let mut new_accounts = Vec::with_capacity(created.len());
        for (index, &position) in (first_new_index as u32..).zip(created) {
            let address = addresses[position as usize];
            self.changes.created.push(address);
            self.changes.created_indexes.insert(address, index);
            new_accounts.push(
                loaded.accounts[position as usize]
                    .take()
                    .expect("the account was created"),
            );
        }
        self.columns.append_accounts(&new_accounts);

        let accounts = loaded.indexes.iter().zip(&loaded.accounts);
        let entries = accounts.filter_map(|(&index, account)| Some((index, account.as_ref()?)));
        let entries = self.columns.replace_accounts(entries);
        if self.changes.early_hashes.level_count > 0 {
            let indexes = entries.iter().map(|&(index, _)| index);
            (self.columns).hash_piece(indexes, first_new_index, &mut self.changes.early_hashes);
        }
        self.changes.logs.push(AccountLog::new(entries));
    }

    /// Indexes and hashes the block, encodes its changes, and leaves only its undo log in the open changes.
    pub fn finish(self) -> StateUpdate {
        let OpenChanges {
            logs,
            mut created,
            early_hashes,
            ..
        } = std::mem::take(self.changes);
        let parent_count = self.columns.plain.len() - created.len();
        let mut previous = merge_logs(logs, parent_count);
        let mut changed_buckets = Vec::new();
        if self
            .columns
            .book
            .insert(&created, &mut changed_buckets)
            .is_err()
        {
            // The state's caller sees the damage, and reverts this block.
            let damage = self.columns.book.check_damage();
            damage.expect_err("only damage hides an existing account");
            self.columns.truncate_accounts(parent_count);
            created.clear();
        }
        let changes = encode_changes(self.columns, &mut previous, &created);
        self.changes.undo =
            Some(
                self.columns
                    .hash_block(parent_count, previous, changed_buckets, early_hashes),
            );
        StateUpdate {
            state_root: self.columns.compute_state_root(),
            account_count: self.columns.plain.len() as u64,
            changes,
        }
    }
}

/// The oldest state in `logs` of each account below `account_count`, by ascending index.
fn merge_logs<A: AccountState>(
    mut logs: Vec<AccountLog<A>>,
    account_count: usize,
) -> Vec<(u32, A)> {
    let entry_count = logs.iter().map(|log| log.entries.len()).sum();
    let (mut accounts, mut items) = (
        Vec::with_capacity(entry_count),
        Vec::with_capacity(entry_count),
    );
    for (index, account) in logs.iter_mut().flat_map(|log| &mut log.entries) {
        if (*index as usize) < account_count {
            items.push(u64::from(*index) << 32 | accounts.len() as u64);
            accounts.push(account);
        }
    }
    sort_by_upper_half(&mut items, account_count);
    items.dedup_by_key(|item| *item >> 32);
    (items.iter())
        .map(|&item| {
            (
                (item >> 32) as u32,
                std::mem::take(accounts[item as u32 as usize]),
            )
        })
        .collect()
}
