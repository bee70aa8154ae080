//! Encodes the chunks of a shard's final state, while the state goes on changing.

use std::{marker::PhantomData, sync::Arc};

use rubicon_types::{
    Address, Header, ProcessingPosition,
    absence::count_buckets,
    state_tree::{CHUNK_ACCOUNT_COUNT, Column},
};

use super::{ChunkId, Manifest, manifest::COLUMNS};
use crate::{
    AccountParts, Executor, ShardState, SnapshotError,
    state::{
        address_book::AddressBook, extension_table::ExtensionTable, plain::PlainSnapshot,
        tree::ADDRESS_PAGE_LENGTH,
    },
};

/// A shard's state after one final block. It shares the memory of the live state, and needs no lock on it.
/// While it exists, it takes 18 bytes for each account that changes.
pub struct StateSnapshot<E: Executor> {
    manifest: Manifest,
    plain: Arc<PlainSnapshot>,
    extensions: ExtensionTable,
    book: Arc<AddressBook>,
    /// The addresses after the last full page.
    last_page: Vec<Address>,
    _executor: PhantomData<E>,
}

impl<E: Executor> ShardState<E> {
    /// Captures the final state. It copies one pointer per page of accounts, and the undo logs.
    pub fn capture_snapshot(&self) -> StateSnapshot<E> {
        let (view, columns) = (self.view_final(), &self.columns);
        let account_count = view.account_count;
        let last_page = (columns.book)
            .read_range(account_count - account_count % ADDRESS_PAGE_LENGTH..account_count);
        let tables = columns.book.lock_tables();
        let trees = COLUMNS.map(|column| view.get_tree(column, &tables));
        let get_nodes = |number| trees.each_ref().map(|tree| tree.get_chunk_node(number));
        let mut extensions = columns.extensions.clone();
        for (index, account) in view.list_account_logs().rev().flat_map(|log| &log.entries) {
            extensions.replace(*index, account.as_parts().1);
        }
        let overwritten = (view.list_account_logs().flat_map(|log| &log.entries))
            .map(|(index, account)| (*index, account.as_parts().0));
        StateSnapshot {
            manifest: Manifest {
                header: self.final_header.clone(),
                position: self.final_position.clone(),
                nodes: (0..account_count.div_ceil(CHUNK_ACCOUNT_COUNT) as u32)
                    .map(get_nodes)
                    .collect(),
            },
            plain: columns.plain.capture(account_count, overwritten),
            extensions,
            book: columns.book.clone(),
            last_page,
            _executor: PhantomData,
        }
    }
}

impl<E: Executor> StateSnapshot<E> {
    /// The manifest of the chunks.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The header of the block after which the snapshot was captured.
    pub fn header(&self) -> &Header {
        &self.manifest.header
    }

    /// The processing position after that block.
    pub fn position(&self) -> &ProcessingPosition {
        &self.manifest.position
    }

    /// The memory that the snapshot holds for plain parts that have changed since its capture.
    pub fn count_retained_bytes(&self) -> usize {
        self.plain.count_preserved_bytes()
    }

    /// Encodes the chunk `id`.
    ///
    /// # Errors
    ///
    /// Fails if the manifest has no such chunk, or if it has addresses that the store has damaged.
    pub fn read_chunk(&self, id: ChunkId) -> Result<Vec<u8>, SnapshotError> {
        self.manifest.require_node(id)?;
        Ok(match id.column {
            Column::Accounts => self.encode_accounts(id.number),
            Column::Addresses => {
                let addresses = self.read_addresses(id.number)?.into_iter();
                Vec::from_iter(addresses.map(|address| address.0)).into_flattened()
            }
            Column::Index => self.encode_index(id.number),
        })
    }

    fn read_addresses(&self, number: u32) -> Result<Vec<Address>, SnapshotError> {
        let indexes = self.manifest.get_account_range(number);
        let full_end = indexes.end - indexes.end % ADDRESS_PAGE_LENGTH;
        let mut addresses = self.book.read_range(indexes.start..full_end);
        addresses.extend(&self.last_page[..indexes.end - full_end]);
        match self.manifest.check_addresses(number, &addresses) {
            Ok(()) => Ok(addresses),
            Err(_) => Err(self.book.report_damage(indexes.start).into()),
        }
    }

    fn encode_accounts(&self, number: u32) -> Vec<u8> {
        let indexes = self.manifest.get_account_range(number);
        let mut bytes = self
            .plain
            .read_values(indexes.start, indexes.len())
            .into_flattened();
        let pages = indexes.start / ADDRESS_PAGE_LENGTH..indexes.end / ADDRESS_PAGE_LENGTH;
        bytes.reserve_exact(32 * (pages.len() + self.last_page.len()));
        let tables = self.book.lock_tables();
        // The node of a full page never changes.
        pages.for_each(|index| bytes.extend(tables.address_tree.get_bottom_node(index).0));
        drop(tables);
        for address in &self.last_page[..indexes.end % ADDRESS_PAGE_LENGTH] {
            bytes.extend(address.0);
        }
        for account in (self.extensions).list_accounts(indexes.start as u32..indexes.end as u32) {
            let extension_bytes = account.extensions.as_bytes();
            bytes.extend(((account.index as usize - indexes.start) as u16).to_le_bytes());
            bytes.extend((extension_bytes.len() as u32).to_le_bytes());
            bytes.extend_from_slice(extension_bytes);
        }
        bytes
    }

    fn encode_index(&self, number: u32) -> Vec<u8> {
        let (indexes, mut bytes) = (self.manifest.get_account_range(number), Vec::new());
        let account_count = self.header().account_count as usize;
        for bucket_index in count_buckets(indexes.start)..count_buckets(indexes.end) {
            let entries =
                (self.book.lock_tables().index).list_earlier_entries(bucket_index, account_count);
            bytes.extend((entries.len() as u32).to_le_bytes());
            bytes.extend_from_slice(entries.as_flattened());
        }
        bytes
    }

    /// The accounts in order of creation.
    ///
    /// # Panics
    ///
    /// Panics if the store has damaged an address; [`read_chunk`](Self::read_chunk) returns an error instead.
    pub fn accounts(&self) -> impl Iterator<Item = (Address, E::Account)> {
        (0..self.manifest.count_column_chunks()).flat_map(|number| {
            let addresses = self
                .read_addresses(number)
                .expect("the addresses are intact");
            let accounts = (self.manifest).decode_accounts(number, &self.encode_accounts(number));
            (addresses.into_iter()).zip(accounts.expect("the state matches its root"))
        })
    }
}
