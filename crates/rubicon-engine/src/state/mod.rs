//! A shard's state: the final block's, plus a stack of unfinalized blocks and an open one, with undo logs.
//!
//! `journal/decisions/state/state-layout.md` explains the [columns](rubicon_types::state_tree) and what each costs.

mod address_book;
mod address_store;
mod bucket_pool;
mod changes;
mod checkpoint;
mod columns;
mod directory;
mod extension_table;
mod index;
mod nodes;
mod open;
mod plain;
mod replay;
mod tree;
mod undo;
mod view;

use std::{collections::VecDeque, fmt, io, sync::Arc};

use rubicon_types::{
    AbsenceProof, Address, DecodeError, Header, ProcessingPosition, ShardId,
    absence::compute_key,
    state_tree::{AccountProof, Column},
};

pub use self::{
    address_store::{AddressStore, MappedAddresses, MemoryAddresses},
    checkpoint::{ChunkId, ChunkReader, Manifest, StateImport, StateSnapshot},
    directory::AccountDirectory,
    replay::Replay,
};
use self::{
    changes::Changes,
    columns::{Columns, list_entries},
    open::OpenChanges,
    undo::BlockUndo,
    view::StateView,
};
pub(crate) use self::{
    index::NO_INDEX,
    open::{LoadedAccounts, OpenAccounts},
};
use crate::{
    Block, BlockError, BuildError, BuildStatus, DamagedAddresses, Executor, builder::OpenBlock,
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
///
/// An account whose address the [`AddressStore`] has damaged reads as missing, and has no proof. From that read
/// until [`repair_addresses`](Self::repair_addresses), [`check_damage`](Self::check_damage) and every build fail.
pub struct ShardState<E: Executor> {
    columns: Columns,
    final_header: Header,
    final_position: ProcessingPosition,
    pending: VecDeque<PendingBlock<E::Account>>,
    open_block: Option<Box<OpenBlock<E>>>,
    open_changes: OpenChanges<E::Account>,
    /// By destination shard: the size of the last built block's slice. It only sizes buffers.
    slice_sizes: Vec<usize>,
}

#[derive(Clone)]
struct PendingBlock<A> {
    header: Header,
    position: ProcessingPosition,
    undo: BlockUndo<A>,
}

/// The previous states of the accounts that a block updated, and the buckets that it changed.
type StoredChanges<A> = (Vec<(u32, A)>, Vec<u32>);

impl<E: Executor> ShardState<E> {
    fn new(columns: Columns, final_header: Header, final_position: ProcessingPosition) -> Self {
        Self {
            columns,
            final_header,
            final_position,
            pending: VecDeque::new(),
            open_block: None,
            open_changes: OpenChanges::default(),
            slice_sizes: Vec::new(),
        }
    }

    /// Like [`from_accounts`](Self::from_accounts), and keeps the addresses in memory.
    ///
    /// # Panics
    ///
    /// Panics if an address occurs twice.
    pub fn from_genesis_accounts(
        shard: ShardId,
        accounts: impl IntoIterator<Item = (Address, E::Account)>,
    ) -> Self {
        Self::from_accounts(shard, accounts, Arc::new(MemoryAddresses::default()))
            .expect("genesis addresses must be distinct")
    }

    /// The state at height 0 of `shard`, whose addresses go to `store`. The order of `accounts` determines the state root.
    ///
    /// # Errors
    ///
    /// Fails if an address occurs twice, or if `store` fails.
    pub fn from_accounts(
        shard: ShardId,
        accounts: impl IntoIterator<Item = (Address, E::Account)>,
        store: Arc<dyn AddressStore>,
    ) -> Result<Self, BlockError> {
        let columns = Columns::from_accounts(accounts, store)?;
        let header = Header::genesis(
            shard,
            columns.compute_state_root(),
            columns.plain.len() as u64,
        );
        Ok(Self::new(columns, header, ProcessingPosition::default()))
    }

    /// Makes this state at height 0 that of a conversion block, and completes its `header`.
    pub(crate) fn convert(self, mut header: Header, position: ProcessingPosition) -> Self {
        header.state_root = self.final_header.state_root;
        header.account_count = self.final_header.account_count;
        Self::new(self.columns, header, position)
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

    fn view_final(&self) -> StateView<'_, E> {
        StateView {
            state: self,
            pending_count: 0,
            account_count: self.final_header.account_count as usize,
        }
    }

    fn view_tip(&self) -> StateView<'_, E> {
        StateView {
            state: self,
            pending_count: self.pending.len(),
            account_count: self.tip_header().account_count as usize,
        }
    }

    /// The unchecked addresses of the tip's accounts in the order of their creation, from the one with index `start`.
    pub fn iter_addresses(&self, start: usize) -> impl Iterator<Item = Address> {
        const READ_LENGTH: usize = 1024;
        let end = self.tip_header().account_count as usize;
        ((start..end).step_by(READ_LENGTH)).flat_map(move |index| {
            self.columns
                .book
                .read_range(index..end.min(index + READ_LENGTH))
        })
    }

    /// The account `address` at the tip.
    pub fn get_account(&self, address: &Address) -> Option<E::Account> {
        self.view_tip().get_account(address)
    }

    /// The account `address` in the final state.
    pub fn get_final_account(&self, address: &Address) -> Option<E::Account> {
        self.view_final().get_account(address)
    }

    /// Like [`get_final_account`](Self::get_final_account) for each of `addresses`, but faster.
    pub fn get_final_accounts(&self, addresses: &[Address]) -> Vec<Option<E::Account>> {
        self.view_final().get_accounts(addresses)
    }

    /// The proof of the account `address` against [`tip_header`](Self::tip_header).
    pub fn prove_account(&self, address: &Address) -> Option<AccountProof> {
        self.view_tip().prove_account(address)
    }

    /// The proof of the account `address` against [`final_header`](Self::final_header).
    pub fn prove_final_account(&self, address: &Address) -> Option<AccountProof> {
        self.view_final().prove_account(address)
    }

    /// The proof against [`final_header`](Self::final_header) that the account `address` does not exist, if that is so.
    pub fn prove_final_absence(&self, address: &Address) -> Option<AbsenceProof> {
        self.view_final().prove_absence(address)
    }

    /// About the size of the bucket in the absence proof of `address`. It is 1 KiB at most, unless
    /// someone has chosen addresses to fill that bucket.
    pub fn estimate_bucket_bytes(&self, address: &Address) -> usize {
        size_of_val((self.columns.book.lock_tables().index).get_bucket(compute_key(address)))
    }

    /// Fails if an addresses chunk is known to be damaged.
    pub fn check_damage(&self) -> Result<(), DamagedAddresses> {
        self.columns.book.check_damage()
    }

    /// The numbers of the addresses chunks that are known to be damaged.
    pub fn list_damaged_chunks(&self) -> Vec<u32> {
        self.columns.book.list_damaged_chunks()
    }

    /// Reads the addresses chunk with `chunk_number` from the store, and returns whether it is intact.
    pub fn check_addresses(&self, chunk_number: u32) -> bool {
        let book = &self.columns.book;
        let indexes = book.get_stored_range(chunk_number);
        let is_intact = book.matches_pages(indexes.start, &book.read_range(indexes.clone()));
        if !is_intact {
            book.report_damage(indexes.start);
        }
        is_intact
    }

    /// Stores the untrusted `bytes` as the addresses chunk with `chunk_number`, which may come from a later state of the
    /// shard. If the chunk was known to be damaged, this aborts the open block, which may have missed an account.
    pub fn repair_addresses(&mut self, chunk_number: u32, bytes: &[u8]) -> Result<(), BlockError> {
        let indexes = self.columns.book.get_stored_range(chunk_number);
        let addresses = bytes.as_chunks().0.iter().take(indexes.len());
        let addresses = Vec::from_iter(addresses.copied().map(Address));
        if addresses.len() < indexes.len()
            || !self.columns.book.matches_pages(indexes.start, &addresses)
        {
            let id = ChunkId {
                column: Column::Addresses,
                number: chunk_number,
            };
            let height = self.final_header.height;
            return Err(BlockError::ChunkMismatch { id, height });
        }
        if self.list_damaged_chunks().contains(&chunk_number) {
            self.abort_block();
        }
        match addresses.is_empty() {
            true => Ok(()),
            false => Ok(self.columns.book.repair_chunk(chunk_number, &addresses)?),
        }
    }

    /// Writes the final addresses that [`finalize_oldest`](Self::finalize_oldest) could not write to the store.
    pub fn flush_addresses(&self) -> io::Result<()> {
        (self.columns.book).flush(self.final_header.account_count as usize)
    }

    /// What the open block holds, if there is one.
    pub fn get_build_status(&self) -> Option<BuildStatus> {
        self.open_block.as_ref().map(|block| block.status)
    }

    /// Undoes the open block, if there is one.
    pub fn abort_block(&mut self) {
        self.open_block = None;
        std::mem::take(&mut self.open_changes).revert(&mut self.columns);
    }

    /// Drops the open block and the newest unfinalized block, each if there is one.
    pub fn revert_tip(&mut self) {
        self.abort_block();
        if let Some(block) = self.pending.pop_back() {
            self.columns.revert(block.undo);
        }
    }

    /// Makes the oldest unfinalized block final, and stores its new addresses. Does nothing if there is none.
    pub fn finalize_oldest(&mut self) {
        if let Some(block) = self.pending.pop_front() {
            (self.final_header, self.final_position) = (block.header, block.position);
            // After an error the addresses stay in memory, until a later flush.
            self.flush_addresses().ok();
        }
    }

    pub(crate) fn replace_open_block(&mut self, block: OpenBlock<E>) {
        self.abort_block();
        self.open_block = Some(Box::new(block));
        self.open_changes.early_hashes.level_count = self.columns.account_tree.count_early_levels();
    }

    pub(crate) fn get_slice_sizes(&self) -> &[usize] {
        &self.slice_sizes
    }

    pub(crate) fn require_open_block(&self) -> Result<&OpenBlock<E>, BuildError> {
        self.open_block.as_deref().ok_or(NO_OPEN_BLOCK)
    }

    pub(crate) fn require_open_block_mut(
        &mut self,
    ) -> Result<(&mut OpenBlock<E>, OpenAccounts<'_, E::Account>), BuildError> {
        let accounts = OpenAccounts {
            columns: &mut self.columns,
            changes: &mut self.open_changes,
            final_count: self.final_header.account_count as usize,
        };
        Ok((self.open_block.as_mut().ok_or(NO_OPEN_BLOCK)?, accounts))
    }

    /// Completes the open block, which must exist, with `finish`, and makes it the tip.
    pub(crate) fn push_open_block(
        &mut self,
        finish: impl FnOnce(OpenBlock<E>, OpenAccounts<'_, E::Account>) -> Block<E>,
    ) -> Result<Block<E>, DamagedAddresses> {
        let accounts = OpenAccounts {
            columns: &mut self.columns,
            changes: &mut self.open_changes,
            final_count: self.final_header.account_count as usize,
        };
        let block = finish(*self.open_block.take().expect("a block is open"), accounts);
        self.slice_sizes.clear();
        for (shard, slice) in block.diff.iter() {
            self.slice_sizes.resize(shard.index(), 0);
            self.slice_sizes.push(slice.as_bytes().len());
        }
        self.pending.push_back(PendingBlock {
            header: block.header.clone(),
            position: block.position.clone(),
            undo: (self.open_changes.undo.take()).expect("the accounts were finished"),
        });
        self.check_damage().inspect_err(|_| self.revert_tip())?;
        Ok(block)
    }

    /// Stores the encoded `changes` of the block with `header`, without hashing. On an error nothing changes.
    fn store_changes(
        &mut self,
        header: &Header,
        changes: &[u8],
    ) -> Result<StoredChanges<E::Account>, BlockError> {
        let changes = Changes::decode(changes, &self.columns)?;
        let account_count = (self.columns.plain.len() + changes.created_accounts.len()) as u64;
        check_field(
            "account_count",
            header.height,
            header.account_count,
            account_count,
        )?;
        let mut changed_buckets = Vec::new();
        (self
            .columns
            .book
            .insert(&changes.created_addresses, &mut changed_buckets))
        .map_err(describe_duplicate)?;
        let previous = self
            .columns
            .replace_accounts(list_entries(&changes.updated));
        self.columns.append_accounts(&changes.created_accounts);
        Ok((previous, changed_buckets))
    }

    /// Pushes the block with `header` from its encoded `changes`, if they give its state root.
    pub(crate) fn apply_changes(
        &mut self,
        header: Header,
        position: ProcessingPosition,
        changes: &[u8],
    ) -> Result<(), BlockError> {
        self.abort_block();
        let parent_count = self.columns.plain.len();
        let (previous, changed_buckets) = self.store_changes(&header, changes)?;
        let undo =
            (self.columns).hash_block(parent_count, previous, changed_buckets, Default::default());
        let state_root = self.columns.compute_state_root();
        if let Err(error) = check_field("state_root", header.height, header.state_root, state_root)
        {
            self.columns.revert(undo);
            self.check_damage()?;
            return Err(error);
        }
        self.pending.push_back(PendingBlock {
            header,
            position,
            undo,
        });
        Ok(())
    }
}

/// Copies everything but the stored addresses. The clone keeps any further ones in memory.
impl<E: Executor> Clone for ShardState<E> {
    fn clone(&self) -> Self {
        let mut state = Self {
            columns: self.columns.clone(),
            final_header: self.final_header.clone(),
            final_position: self.final_position.clone(),
            pending: self.pending.clone(),
            open_block: None,
            open_changes: self.open_changes.clone(),
            slice_sizes: Vec::new(),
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

fn describe_duplicate(address: Address) -> DecodeError {
    DecodeError(format!("account {address} occurs twice"))
}
