//! The accounts of an open block. Each piece changes them in place, and adds an undo log.

use rubicon_types::{Address, Hash};

use super::{
    accounts::{Accounts, Changes, Hashing, Undo},
    changes::encode_changes,
};
use crate::AccountState;

/// Write access to the accounts for the open block.
pub(crate) struct OpenAccounts<'a, A> {
    pub(super) accounts: &'a mut Accounts<A>,
    pub(super) undo_logs: &'a mut Vec<Undo<A>>,
    /// A guess at the number of accounts that the block changes. It affects only speed.
    pub(super) expected_change_count: usize,
}

/// Copies of the accounts that a schedule names, for execution.
pub(crate) struct LoadedAccounts<A> {
    pub accounts: Vec<Option<A>>,
    pub(super) indexes: Vec<Option<u32>>,
}

/// What a block's header and record say about its accounts.
pub(crate) struct StateUpdate {
    pub state_root: Hash,
    pub addresses_root: Hash,
    pub account_count: u64,
    /// The encoded changes.
    pub changes: Vec<u8>,
}

impl<A: AccountState> OpenAccounts<'_, A> {
    pub fn load_accounts(&self, addresses: &[Address]) -> LoadedAccounts<A> {
        let mut loaded = LoadedAccounts {
            accounts: Vec::with_capacity(addresses.len()),
            indexes: Vec::with_capacity(addresses.len()),
        };
        self.accounts.find_all(addresses, |found| {
            let (index, account) = found.unzip();
            loaded.indexes.push(index);
            loaded.accounts.push(account.cloned());
        });
        loaded
    }

    /// Stores the executed accounts. `created` lists the positions in `addresses` of the new ones,
    /// in order of creation.
    pub fn store_accounts(
        &mut self,
        addresses: &[Address],
        loaded: LoadedAccounts<A>,
        created: &[u32],
    ) {
        let changes = Changes::select(&self.accounts.entries, addresses, loaded, created);
        let undo = self.accounts.apply(
            changes,
            Hashing::Partial {
                expected_change_count: self.expected_change_count,
            },
        );
        self.undo_logs
            .push(undo.expect("a schedule's accounts are distinct"));
    }

    /// Hashes the rest of the tree, and encodes the changes of all pieces.
    pub fn finish(self) -> StateUpdate {
        let undo = self.accounts.apply(Changes::default(), Hashing::Complete);
        self.undo_logs.push(undo.expect("no account is created"));
        StateUpdate {
            state_root: self.accounts.root(),
            addresses_root: self.accounts.buckets.table.tree.root(),
            account_count: self.accounts.entries.len() as u64,
            changes: encode_changes(&self.accounts.entries, self.undo_logs),
        }
    }
}
