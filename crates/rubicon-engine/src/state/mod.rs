//! A shard's state: the final block's, plus a stack of unfinalized blocks and an open one, with undo logs.

mod accounts;
mod buckets;
mod changes;
mod directory;
mod index;
mod index_filter;
mod nodes;
mod open;
mod pages;
mod snapshot;
mod tree;

use std::{collections::VecDeque, fmt};

use rubicon_types::{
    AbsenceProof, Address, DecodeError, Header, ProcessingPosition, ShardId,
    state_tree::{
        ARITY, AccountProof, LEAF_BYTES, LEAVES_PER_NODE, count_parent_levels, encode_leaf,
    },
};

use self::accounts::{Accounts, Changes, Entry, Hashing, Undo};
pub(crate) use self::open::OpenAccounts;
pub use self::{
    buckets::PartialAbsenceProof, directory::AccountDirectory, snapshot::StateSnapshot,
};
use crate::{
    AccountState, Block, BlockError, BuildError, BuildStatus, Executor, builder::OpenBlock,
    error::check_field,
};

const NO_OPEN_BLOCK: BuildError = BuildError::CallOrder("no block is open");

/// The accounts, header and position of one shard.
///
/// The *tip* is the newest complete block. The engine pushes blocks;
/// [`finalize_oldest`](Self::finalize_oldest) and [`revert_tip`](Self::revert_tip) remove them
/// from either end. One further block may be *open* on the tip, from
/// [`Engine::start_block`](crate::Engine::start_block). No read, proof, snapshot or clone sees it.
///
/// The accounts change in place, so reads go through the undo logs of the later blocks.
pub struct ShardState<E: Executor> {
    accounts: Accounts<E::Account>,
    final_header: Header,
    final_position: ProcessingPosition,
    pending: VecDeque<PendingBlock<E::Account>>,
    open_block: Option<Box<OpenBlock<E>>>,
    /// One per piece of the open block, oldest first.
    open_undo_logs: Vec<Undo<E::Account>>,
    /// The account updates of the last block that was built here.
    last_change_count: usize,
}

#[derive(Clone)]
struct PendingBlock<A> {
    header: Header,
    position: ProcessingPosition,
    /// Oldest first.
    undo_logs: Vec<Undo<A>>,
}

impl<E: Executor> ShardState<E> {
    fn new(
        accounts: Accounts<E::Account>,
        final_header: Header,
        final_position: ProcessingPosition,
    ) -> Self {
        Self {
            accounts,
            final_header,
            final_position,
            pending: VecDeque::new(),
            open_block: None,
            open_undo_logs: Vec::new(),
            last_change_count: 0,
        }
    }

    /// The state at height 0 of `shard`. The order of `accounts` determines the state root.
    ///
    /// # Panics
    ///
    /// Panics if an address occurs twice; [`try_from_genesis_accounts`](Self::try_from_genesis_accounts)
    /// returns an error instead.
    pub fn from_genesis_accounts(
        shard: ShardId,
        accounts: impl IntoIterator<Item = (Address, E::Account)>,
    ) -> Self {
        Self::try_from_genesis_accounts(shard, accounts)
            .expect("genesis addresses must be distinct")
    }

    /// The state at height 0 of `shard`. Fails if an address occurs twice.
    pub fn try_from_genesis_accounts(
        shard: ShardId,
        accounts: impl IntoIterator<Item = (Address, E::Account)>,
    ) -> Result<Self, DecodeError> {
        let entries = accounts
            .into_iter()
            .map(|(address, account)| Entry { address, account });
        let accounts = Accounts::from_entries(entries).map_err(describe_duplicate)?;
        let header = Header::genesis(shard, accounts.root(), accounts.entries.len() as u64);
        Ok(Self::new(accounts, header, ProcessingPosition::default()))
    }

    /// The state after a conversion block. This completes its `header` with the roots of `accounts`.
    pub(crate) fn from_converted_accounts(
        mut header: Header,
        position: ProcessingPosition,
        accounts: impl IntoIterator<Item = (Address, E::Account)>,
    ) -> Result<Self, DecodeError> {
        let accounts = Self::try_from_genesis_accounts(header.shard, accounts)?.accounts;
        (header.state_root, header.account_count) =
            (accounts.root(), accounts.entries.len() as u64);
        header.addresses_root = accounts.buckets.table.tree.root();
        Ok(Self::new(accounts, header, position))
    }

    /// The header of the newest block.
    pub fn tip_header(&self) -> &Header {
        self.pending
            .back()
            .map_or(&self.final_header, |block| &block.header)
    }

    /// The processing position after the newest block.
    pub fn tip_position(&self) -> &ProcessingPosition {
        self.pending
            .back()
            .map_or(&self.final_position, |block| &block.position)
    }

    /// The header of the newest final block.
    pub fn final_header(&self) -> &Header {
        &self.final_header
    }

    /// The processing position after the newest final block.
    pub fn final_position(&self) -> &ProcessingPosition {
        &self.final_position
    }

    /// The number of unfinalized blocks.
    pub fn pending_count(&self) -> usize {
        self.pending.len()
    }

    /// The accounts' addresses in the order of their creation, from the one with index `start`.
    pub fn iter_addresses(&self, start: usize) -> impl Iterator<Item = Address> {
        let entries = &self.accounts.entries;
        (start..entries.len()).map(|index| entries[index].address)
    }

    /// The account `address` at the tip.
    pub fn get_account(&self, address: &Address) -> Option<&E::Account> {
        self.get_account_before(self.pending.len(), self.accounts.find(address)?)
    }

    /// The account `address` in the final state.
    pub fn get_final_account(&self, address: &Address) -> Option<&E::Account> {
        self.get_account_before(0, self.accounts.find(address)?)
    }

    /// Like [`get_final_account`](Self::get_final_account) for each of `addresses`, but faster.
    pub fn get_final_accounts(&self, addresses: &[Address]) -> Vec<Option<&E::Account>> {
        let account_count = self.final_header.account_count;
        let mut indexes = Vec::with_capacity(addresses.len());
        let mut accounts = Vec::with_capacity(addresses.len());
        self.accounts.find_all(addresses, |found| {
            let (index, account) = found
                .filter(|&(index, _)| u64::from(index) < account_count)
                .unzip();
            indexes.push(index.unwrap_or(u32::MAX));
            accounts.push(account);
        });
        // One log at a time keeps its filter in the cache. The oldest state is written last.
        for undo in self.list_undo_logs(0).rev() {
            for (account, &index) in accounts.iter_mut().zip(&indexes) {
                if account.is_some() {
                    *account = undo.get_account(index).or(*account);
                }
            }
        }
        accounts
    }

    /// The proof of the account `address` against [`tip_header`](Self::tip_header).
    pub fn prove_account(&self, address: &Address) -> Option<AccountProof> {
        self.prove_account_before(self.pending.len(), address, self.tip_header().account_count)
    }

    /// The proof of the account `address` against [`final_header`](Self::final_header).
    pub fn prove_final_account(&self, address: &Address) -> Option<AccountProof> {
        self.prove_account_before(0, address, self.final_header.account_count)
    }

    /// The proof against [`final_header`](Self::final_header) that the account `address` does not
    /// exist. It is invalid if the account exists.
    pub fn prove_final_absence(&self, address: &Address) -> AbsenceProof {
        let mut proof = self.start_absence_proof(address);
        self.extend_absence_proof(&mut proof, usize::MAX);
        proof.finish()
    }

    /// Starts what [`prove_final_absence`](Self::prove_final_absence) does at once.
    pub fn start_absence_proof(&self, address: &Address) -> PartialAbsenceProof {
        let oldest_undo = self.list_undo_logs(0).next();
        let table = oldest_undo.map_or(&self.accounts.buckets.table, |undo| &undo.bucket_table);
        PartialAbsenceProof::new(table, address)
    }

    /// Adds up to `max_count` addresses to `proof`, which this state or an earlier one of the shard
    /// started. Returns whether the proof is complete.
    pub fn extend_absence_proof(&self, proof: &mut PartialAbsenceProof, max_count: usize) -> bool {
        let get_address = |index: usize| self.accounts.entries[index].address;
        (self.accounts.buckets).extend_proof(proof, max_count, get_address)
    }

    /// What the open block holds, if there is one.
    pub fn get_build_status(&self) -> Option<BuildStatus> {
        self.open_block.as_ref().map(|block| block.status)
    }

    /// Undoes the open block, if there is one.
    pub fn abort_block(&mut self) {
        self.open_block = None;
        self.accounts
            .revert(std::mem::take(&mut self.open_undo_logs));
    }

    /// Drops the open block and the newest unfinalized block, each if there is one.
    pub fn revert_tip(&mut self) {
        self.abort_block();
        if let Some(block) = self.pending.pop_back() {
            self.accounts.revert(block.undo_logs);
        }
    }

    /// Makes the oldest unfinalized block final. Does nothing if there is none.
    pub fn finalize_oldest(&mut self) {
        if let Some(block) = self.pending.pop_front() {
            (self.final_header, self.final_position) = (block.header, block.position);
        }
    }

    /// The undo logs of the pending blocks from `pending_index` on and of the open block, oldest first.
    fn list_undo_logs(
        &self,
        pending_index: usize,
    ) -> impl DoubleEndedIterator<Item = &Undo<E::Account>> {
        let blocks = self.pending.range(pending_index..);
        (blocks.flat_map(|block| &block.undo_logs)).chain(&self.open_undo_logs)
    }

    /// The account at `index` as it was before the pending block at `pending_index`.
    fn get_account_before(&self, pending_index: usize, index: u32) -> Option<&E::Account> {
        if self
            .list_undo_logs(pending_index)
            .next()
            .is_some_and(|undo| index as usize >= undo.account_count)
        {
            return None;
        }
        let previous = self
            .list_undo_logs(pending_index)
            .find_map(|undo| undo.get_account(index));
        previous.or_else(|| Some(&self.accounts.entries.get(index as usize)?.account))
    }

    fn prove_account_before(
        &self,
        pending_index: usize,
        address: &Address,
        account_count: u64,
    ) -> Option<AccountProof> {
        let index = self
            .accounts
            .find(address)
            .filter(|&index| u64::from(index) < account_count)?;
        let sibling_leaf =
            self.get_account_before(pending_index, index ^ 1)
                .map_or([0; LEAF_BYTES], |account| {
                    let mut encoding = Vec::new();
                    account.write_to(&mut encoding);
                    encode_leaf(
                        &self.accounts.entries[index as usize ^ 1].address,
                        &encoding,
                    )
                });
        // A node that a pending block added is in its undo log as zeros.
        let get_node = |level: usize, node: u32| {
            let previous = self
                .list_undo_logs(pending_index)
                .find_map(|undo| undo.tree.get_node(level, node));
            previous
                .copied()
                .unwrap_or_else(|| self.accounts.tree.get_node(level, node))
        };
        let get_siblings = |level: usize| {
            let node = index / LEAVES_PER_NODE as u32 / (ARITY as u32).pow(level as u32);
            let first = node - node % ARITY as u32;
            std::array::from_fn(|offset| {
                let sibling = first + offset as u32;
                get_node(level, sibling + u32::from(sibling >= node))
            })
        };
        let siblings = (0..count_parent_levels(account_count))
            .map(get_siblings)
            .collect();
        Some(AccountProof {
            index: index.into(),
            sibling_leaf,
            siblings,
        })
    }

    pub(crate) fn replace_open_block(&mut self, block: OpenBlock<E>) {
        self.abort_block();
        self.open_block = Some(Box::new(block));
    }

    pub(crate) fn require_open_block(&self) -> Result<&OpenBlock<E>, BuildError> {
        self.open_block.as_deref().ok_or(NO_OPEN_BLOCK)
    }

    pub(crate) fn require_open_block_mut(
        &mut self,
    ) -> Result<(&mut OpenBlock<E>, OpenAccounts<'_, E::Account>), BuildError> {
        let accounts = OpenAccounts {
            accounts: &mut self.accounts,
            undo_logs: &mut self.open_undo_logs,
            expected_change_count: self.last_change_count,
        };
        Ok((self.open_block.as_mut().ok_or(NO_OPEN_BLOCK)?, accounts))
    }

    /// Completes the open block, which must exist, with `finish`, and makes it the tip.
    pub(crate) fn push_open_block(
        &mut self,
        finish: impl FnOnce(OpenBlock<E>, OpenAccounts<'_, E::Account>) -> Block<E>,
    ) -> Block<E> {
        let mut undo_logs = std::mem::take(&mut self.open_undo_logs);
        let accounts = OpenAccounts {
            accounts: &mut self.accounts,
            undo_logs: &mut undo_logs,
            expected_change_count: 0,
        };
        let block = finish(*self.open_block.take().expect("a block is open"), accounts);
        self.last_change_count = undo_logs.iter().map(|undo| undo.accounts.len()).sum();
        self.pending.push_back(PendingBlock {
            header: block.header.clone(),
            position: block.position.clone(),
            undo_logs,
        });
        block
    }

    /// Pushes the block with `header` from its encoded `changes`, if they give its state root.
    pub(crate) fn apply_changes(
        &mut self,
        header: Header,
        position: ProcessingPosition,
        changes: &[u8],
    ) -> Result<(), BlockError> {
        self.abort_block();
        let changes = Changes::decode(changes, &self.accounts.entries)?;
        let account_count = (self.accounts.entries.len() + changes.created.len()) as u64;
        check_field(
            "account_count",
            header.height,
            header.account_count,
            account_count,
        )?;
        let undo_logs = vec![
            self.accounts
                .apply(changes, Hashing::Complete)
                .map_err(describe_duplicate)?,
        ];
        if let Err(error) = check_field(
            "state_root",
            header.height,
            header.state_root,
            self.accounts.root(),
        ) {
            self.accounts.revert(undo_logs);
            return Err(error);
        }
        self.pending.push_back(PendingBlock {
            header,
            position,
            undo_logs,
        });
        Ok(())
    }
}

/// Shares the accounts and tree copy-on-write, and copies the index.
impl<E: Executor> Clone for ShardState<E> {
    fn clone(&self) -> Self {
        let mut state = Self {
            accounts: self.accounts.clone(),
            final_header: self.final_header.clone(),
            final_position: self.final_position.clone(),
            pending: self.pending.clone(),
            open_block: None,
            open_undo_logs: self.open_undo_logs.clone(),
            last_change_count: self.last_change_count,
        };
        state.abort_block();
        state
    }
}

impl<E: Executor> fmt::Debug for ShardState<E> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ShardState")
            .field("final_header", &self.final_header)
            .field("pending_count", &self.pending.len())
            .finish_non_exhaustive()
    }
}

/// The value at `index` in `entries`, which are sorted by index.
fn find_by_index<T>(entries: &[(u32, T)], index: u32) -> Option<&T> {
    let position = entries
        .binary_search_by_key(&index, |&(index, _)| index)
        .ok()?;
    Some(&entries[position].1)
}

fn describe_duplicate(address: Address) -> DecodeError {
    DecodeError(format!("account {address} occurs twice"))
}
