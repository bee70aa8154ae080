//! Assembles a shard's state from untrusted chunks.

use std::{marker::PhantomData, sync::Arc};

use parking_lot::Mutex;
use rubicon_types::{Address, DecodeError, absence::count_buckets, state_tree::Column};

use super::{ChunkId, Manifest};
use crate::{
    AddressStore, Executor, ShardState, SnapshotError,
    state::{
        address_book::AddressBook,
        bucket_pool::BucketPool,
        columns::Columns,
        extension_table::{ExtendedAccount, ExtensionTable},
        nodes::NodeArray,
        plain::PlainColumn,
    },
};

/// A state whose chunks arrive in any order, on any number of threads. Each goes straight into the memory
/// that the state keeps.
#[derive(Debug)]
pub struct StateImport<E> {
    manifest: Manifest,
    store: Arc<dyn AddressStore>,
    /// By chunk number.
    parts: Mutex<Vec<Parts>>,
    buckets: Mutex<BucketPool>,
    _executor: PhantomData<E>,
}

#[derive(Debug, Default)]
struct Parts {
    accounts: Option<AccountsPart>,
    has_addresses: bool,
    bucket_nodes: Option<NodeArray>,
}

#[derive(Debug)]
struct AccountsPart {
    plain: PlainColumn,
    extended: Vec<ExtendedAccount>,
    leaves: NodeArray,
    page_nodes: NodeArray,
    last_page: Vec<Address>,
}

impl<E: Executor> StateImport<E> {
    /// Starts to import the state of `manifest`, whose addresses go to `store`.
    pub fn new(manifest: Manifest, store: Arc<dyn AddressStore>) -> Self {
        Self {
            parts: Mutex::new(manifest.nodes.iter().map(|_| Parts::default()).collect()),
            manifest,
            store,
            buckets: Mutex::default(),
            _executor: PhantomData,
        }
    }

    /// The manifest of the state.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Imports the state of `manifest` instead, and keeps the chunks that are the same in it.
    pub fn rebase(self, manifest: Manifest) -> Self {
        let mut import = Self::new(manifest, self.store);
        import.buckets = self.buckets;
        let parts = (import.parts.get_mut().iter_mut()).zip(self.parts.into_inner());
        for (number, (new, old)) in (0..).zip(parts) {
            let is_unchanged = |column| {
                let id = ChunkId { column, number };
                import.manifest.get_chunk_hash(id) == self.manifest.get_chunk_hash(id)
            };
            *new = Parts {
                accounts: old.accounts.filter(|_| is_unchanged(Column::Accounts)),
                has_addresses: old.has_addresses && is_unchanged(Column::Addresses),
                bucket_nodes: old.bucket_nodes.filter(|_| is_unchanged(Column::Index)),
            };
        }
        import
    }

    /// Verifies the untrusted `bytes` as the chunk `id`, and adds it. A chunk may be added again.
    pub fn add_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), SnapshotError> {
        let (manifest, number) = (&self.manifest, id.number as usize);
        match id.column {
            Column::Accounts => {
                let chunk = manifest.read_accounts_chunk(id.number, bytes)?;
                let part = AccountsPart {
                    extended: chunk.decode_extensions::<E::Account>()?,
                    plain: PlainColumn::from_bytes(chunk.plain_parts.iter().copied()),
                    leaves: NodeArray::from_nodes(&chunk.leaves),
                    page_nodes: NodeArray::from_nodes(&chunk.page_nodes),
                    last_page: chunk.last_page,
                };
                self.parts.lock()[number].accounts = Some(part);
            }
            Column::Addresses => {
                let addresses = manifest.decode_addresses(id.number, bytes)?;
                let first_index = manifest.get_account_range(id.number).start;
                self.store.write_addresses(first_index as u32, &addresses)?;
                self.parts.lock()[number].has_addresses = true;
            }
            Column::Index => {
                let chunk = manifest.read_index_chunk(id.number, bytes)?;
                let first_index = count_buckets(manifest.get_account_range(id.number).start);
                let mut buckets = self.buckets.lock();
                buckets.resize(count_buckets(manifest.header.account_count as usize));
                (first_index..)
                    .zip(chunk.buckets)
                    .for_each(|(index, entries)| buckets.set_bucket(index, entries));
                drop(buckets);
                self.parts.lock()[number].bucket_nodes = Some(NodeArray::from_nodes(&chunk.leaves));
            }
        }
        Ok(())
    }

    /// Counts every addresses chunk as added, without reading the store. The state checks each address when it uses it.
    pub fn assume_stored_addresses(&self) {
        (self.parts.lock().iter_mut()).for_each(|parts| parts.has_addresses = true);
    }

    /// Whether the store has the addresses chunk with `number`. It counts as added if and only if so.
    pub fn check_stored_addresses(&self, number: u32) -> bool {
        let indexes = self.manifest.get_account_range(number);
        let mut addresses = vec![Address::default(); indexes.len()];
        self.store.read_range(indexes.start as u32, &mut addresses);
        let is_intact = self.manifest.check_addresses(number, &addresses).is_ok();
        if let Some(parts) = self.parts.lock().get_mut(number as usize) {
            parts.has_addresses = is_intact;
        }
        is_intact
    }

    /// The chunks that have not been added, in the order of [`Manifest::list_chunks`].
    pub fn list_missing_chunks(&self) -> Vec<ChunkId> {
        let parts = self.parts.lock();
        let is_missing = |id: &ChunkId| match (id.column, &parts[id.number as usize]) {
            (Column::Accounts, parts) => parts.accounts.is_none(),
            (Column::Addresses, parts) => !parts.has_addresses,
            (Column::Index, parts) => parts.bucket_nodes.is_none(),
        };
        self.manifest.list_chunks().filter(is_missing).collect()
    }

    /// Returns the state. Fails if a chunk is missing.
    pub fn finish(self) -> Result<ShardState<E>, SnapshotError> {
        if let Some(id) = self.list_missing_chunks().first() {
            return Err(DecodeError(format!("{id} is missing")).into());
        }
        let (mut plain, mut extensions) = (PlainColumn::default(), ExtensionTable::default());
        let [mut account_leaves, mut page_nodes, mut bucket_nodes]: [NodeArray; 3] =
            Default::default();
        let (mut buckets, mut last_page) = (self.buckets.into_inner(), Vec::new());
        buckets.resize(count_buckets(self.manifest.header.account_count as usize));
        for parts in self.parts.into_inner() {
            let (accounts, nodes) =
                (parts.accounts.zip(parts.bucket_nodes)).expect("no chunk is missing");
            plain.append(accounts.plain);
            (accounts.extended.into_iter()).for_each(|account| extensions.insert(account));
            account_leaves.append(accounts.leaves);
            page_nodes.append(accounts.page_nodes);
            last_page = accounts.last_page;
            bucket_nodes.append(nodes);
        }
        let book = AddressBook::new(
            self.store,
            plain.len(),
            last_page,
            buckets,
            [page_nodes, bucket_nodes],
        );
        let columns = Columns::new(plain, extensions, account_leaves, book);
        Ok(ShardState::new(
            columns,
            self.manifest.header,
            self.manifest.position,
        ))
    }
}
