//! A shard's addresses with their index, which the state shares with its snapshots and directories.
//!
//! The store is not trusted. An address that is read from it counts only if it has the key that the index holds
//! for its account, so a lookup needs no hash of a page.

use std::{collections::BTreeSet, io, ops::Range, sync::Arc};

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use rubicon_types::{
    Address, Hash,
    absence::{
        IndexEntry, compute_key, encode_entry, find_key_range, get_bucket_index, get_entry_index,
        get_entry_key,
    },
    state_tree::{CHUNK_ACCOUNT_COUNT, Column, hash_levels},
};

use super::{
    AddressStore, MappedAddresses,
    bucket_pool::BucketPool,
    index::{AddressIndex, NO_INDEX, find_position},
    nodes::NodeArray,
    tree::{ADDRESS_PAGE_LENGTH, ADDRESS_PAGE_LEVEL, ColumnTree, TreeUndo},
};
use crate::{
    DamagedAddresses,
    prefetch::{pair_batches, prefetch},
    sort::sort_by_upper_half,
};

/// The lookups whose cache misses overlap.
pub(super) const LOOKUP_BATCH_LENGTH: usize = 512;

#[derive(Debug)]
pub(crate) struct AddressBook {
    store: Arc<dyn AddressStore>,
    /// False in a clone, which may go on to finalize other addresses than its original.
    is_store_writable: bool,
    flush_lock: Mutex<()>,
    damaged_chunks: Mutex<BTreeSet<u32>>,
    /// Only a block that creates accounts takes the write lock.
    tables: RwLock<Tables>,
}

#[derive(Clone, Debug)]
pub(super) struct Tables {
    pub index: AddressIndex,
    pub address_tree: ColumnTree,
    pub index_tree: ColumnTree,
    /// The addresses that are in the store.
    stored_count: usize,
    /// The addresses from the start of the page of `stored_count` on. So hashing never reads the store.
    recent: Vec<Address>,
}

/// Reverts a block's hashing of its new addresses.
#[derive(Clone, Debug, Default)]
pub(super) struct AddressUndo {
    pub address_tree: TreeUndo,
    pub index_tree: TreeUndo,
}

/// The nodes of the pages of `addresses`, which must start a page.
pub(crate) fn hash_pages(addresses: &[Address]) -> Vec<Hash> {
    let hash_chunk = |chunk: &[Address]| {
        let leaves = Vec::from_iter(chunk.iter().map(|address| address.0));
        hash_levels(&leaves, ADDRESS_PAGE_LEVEL)
    };
    (addresses.chunks(CHUNK_ACCOUNT_COUNT))
        .flat_map(hash_chunk)
        .collect()
}

impl Tables {
    fn get_recent_start(&self) -> usize {
        self.stored_count - self.stored_count % ADDRESS_PAGE_LENGTH
    }

    fn count_addresses(&self) -> usize {
        self.get_recent_start() + self.recent.len()
    }

    #[inline]
    fn get_recent(&self, index: u32) -> Option<&Address> {
        (self.recent).get((index as usize).checked_sub(self.get_recent_start())?)
    }
}

impl AddressBook {
    /// The book of `account_count` addresses that are all in `store`. `last_page` has those after the last full page.
    pub(super) fn new(
        store: Arc<dyn AddressStore>,
        account_count: usize,
        last_page: Vec<Address>,
        buckets: BucketPool,
        [page_nodes, bucket_nodes]: [NodeArray; 2],
    ) -> Self {
        Self {
            store,
            is_store_writable: true,
            flush_lock: Mutex::default(),
            damaged_chunks: Mutex::default(),
            tables: RwLock::new(Tables {
                index: AddressIndex { buckets },
                address_tree: ColumnTree::new(Column::Addresses, page_nodes, account_count),
                index_tree: ColumnTree::new(Column::Index, bucket_nodes, account_count),
                stored_count: account_count,
                recent: last_page,
            }),
        }
    }

    /// No other method may be called while the result is held.
    pub(super) fn lock_tables(&self) -> RwLockReadGuard<'_, Tables> {
        self.tables.read()
    }

    /// Copies the unchecked addresses at `indexes` to `output`. It holds no lock while it waits for the store.
    pub fn read_addresses(&self, indexes: &[u32], output: &mut [Address]) {
        let tables = self.tables.read();
        let recent_start = tables.get_recent_start() as u32;
        let mut recent = Vec::new();
        for (position, &index) in indexes.iter().enumerate() {
            if index >= recent_start {
                recent.push((
                    position,
                    tables.get_recent(index).copied().unwrap_or_default(),
                ));
            }
        }
        drop(tables);
        self.store.read_addresses(indexes, output);
        (recent.into_iter()).for_each(|(position, address)| output[position] = address);
    }

    /// A view of the addresses that lookups read from the store.
    pub(super) fn map_addresses(&self) -> Option<Arc<dyn MappedAddresses>> {
        let count = self.tables.read().get_recent_start();
        self.store.map_addresses(count)
    }

    /// The unchecked addresses at `indexes`.
    pub fn read_range(&self, indexes: Range<usize>) -> Vec<Address> {
        let mut addresses = vec![Address::default(); indexes.len()];
        let tables = self.tables.read();
        let stored_end = tables.get_recent_start().clamp(indexes.start, indexes.end);
        let (stored, recent) = addresses.split_at_mut(stored_end - indexes.start);
        for (index, address) in (stored_end as u32..).zip(recent) {
            *address = tables.get_recent(index).copied().unwrap_or_default();
        }
        drop(tables);
        if !stored.is_empty() {
            self.store.read_range(indexes.start as u32, stored);
        }
        addresses
    }

    /// Writes the index of each of `addresses`, of which there are at most [`LOOKUP_BATCH_LENGTH`], to `indexes`. That is
    /// [`NO_INDEX`] unless it is among the first `account_count`. `prefetch_account` gets each likely index early.
    #[inline]
    pub(super) fn find_batch(
        &self,
        addresses: &[Address],
        account_count: usize,
        indexes: &mut [u32],
        prefetch_account: impl Fn(u32),
    ) {
        let keys = addresses.iter().map(compute_key);
        (self.tables.read().index).find_candidates(keys, indexes, prefetch_account);
        let (mut candidates, mut candidate_count) = ([0; LOOKUP_BATCH_LENGTH], 0);
        for &index in indexes.iter().filter(|&&index| index != NO_INDEX) {
            candidates[candidate_count] = index;
            candidate_count += 1;
        }
        let mut stored = [Address::default(); LOOKUP_BATCH_LENGTH];
        self.read_addresses(
            &candidates[..candidate_count],
            &mut stored[..candidate_count],
        );
        let matches = (addresses.iter().zip(indexes)).filter(|(_, index)| **index != NO_INDEX);
        for ((address, index), stored) in matches.zip(&stored) {
            if stored != address || *index as usize >= account_count {
                *index = self.find(address, account_count).unwrap_or(NO_INDEX);
            }
        }
    }

    /// Whether the account at each of `indexes` has the key of its entry of `addresses`. It reads no address.
    pub(super) fn has_entries(&self, addresses: &[Address], indexes: &[u32]) -> bool {
        let tables = self.tables.read();
        (addresses.iter().map(compute_key).zip(indexes)).all(|(key, &index)| {
            tables
                .index
                .get_bucket(key)
                .contains(&encode_entry(index, key))
        })
    }

    /// The index of `address`, if it is among the first `account_count`.
    pub fn find(&self, address: &Address, account_count: usize) -> Option<u32> {
        let tables = self.tables.read();
        let bucket = tables.index.get_bucket(compute_key(address));
        let index = get_entry_index(&bucket[self.search_bucket(&tables, bucket, address).ok()?]);
        ((index as usize) < account_count).then_some(index)
    }

    /// The position of `address` in `bucket`, or where it belongs.
    pub(super) fn search_bucket(
        &self,
        tables: &Tables,
        bucket: &[IndexEntry],
        address: &Address,
    ) -> Result<usize, usize> {
        let key = compute_key(address);
        let start = find_position(bucket, key);
        if bucket.get(start).map(get_entry_key) != Some(key) {
            return Err(start);
        }
        let compare = |entry: &IndexEntry| {
            let (index, mut stored) = (get_entry_index(entry), [Address::default()]);
            match tables.get_recent(index) {
                Some(recent) => stored[0] = *recent,
                None => self.store.read_addresses(&[index], &mut stored),
            }
            if compute_key(&stored[0]) != key {
                self.report_damage(index as usize);
            }
            stored[0].cmp(address)
        };
        (bucket[find_key_range(bucket, key)].binary_search_by(compare))
            .map(|offset| start + offset)
            .map_err(|offset| start + offset)
    }

    /// The addresses at `indexes`, which must exist. Fails if the index contradicts one.
    pub fn get_addresses(&self, indexes: &[u32]) -> Result<Vec<Address>, DamagedAddresses> {
        let mut addresses = vec![Address::default(); indexes.len()];
        let mut candidates = [0; LOOKUP_BATCH_LENGTH];
        let batches = addresses.chunks_mut(LOOKUP_BATCH_LENGTH);
        for (indexes, addresses) in indexes.chunks(LOOKUP_BATCH_LENGTH).zip(batches) {
            self.read_addresses(indexes, addresses);
            let candidates = &mut candidates[..indexes.len()];
            let keys = addresses.iter().map(compute_key);
            (self.tables.read().index).find_candidates(keys, candidates, |_| {});
            for ((&index, &candidate), address) in indexes.iter().zip(&*candidates).zip(&*addresses)
            {
                if candidate != index && self.find(address, usize::MAX) != Some(index) {
                    return Err(self.report_damage(index as usize));
                }
            }
        }
        Ok(addresses)
    }

    /// Appends `addresses` without hashing, and adds the buckets that change to `changed_buckets`.
    /// Fails, and changes nothing, with an address that would occur twice.
    pub(super) fn insert(
        &self,
        addresses: &[Address],
        changed_buckets: &mut Vec<u32>,
    ) -> Result<(), Address> {
        if addresses.is_empty() {
            return Ok(());
        }
        let mut tables = self.tables.write();
        let first_index = tables.count_addresses();
        assert!(
            first_index + addresses.len() < NO_INDEX as usize,
            "a shard holds fewer than 2^32 accounts"
        );
        tables.recent.extend_from_slice(addresses);
        (tables.index).grow(first_index + addresses.len(), changed_buckets);
        let result = self.insert_entries(&mut tables, first_index, addresses, changed_buckets);
        result.inspect_err(|_| truncate(&mut tables, first_index))
    }

    fn insert_entries(
        &self,
        tables: &mut Tables,
        first_index: usize,
        addresses: &[Address],
        changed_buckets: &mut Vec<u32>,
    ) -> Result<(), Address> {
        let bucket_count = tables.index.buckets.len();
        let create_item = |(offset, address): (u64, &Address)| {
            (get_bucket_index(compute_key(address), bucket_count) as u64) << 32 | offset
        };
        let mut items = Vec::from_iter((0..).zip(addresses).map(create_item));
        sort_by_upper_half(&mut items, bucket_count);
        let groups = Vec::from_iter(items.chunk_by(|left, right| left >> 32 == right >> 32));
        let get_bucket_index = |group: &[u64]| (group[0] >> 32) as usize;
        let (mut added, mut merged) = (Vec::new(), Vec::new());
        for (batch, upcoming) in pair_batches(&groups) {
            for group in upcoming {
                let bucket = tables.index.buckets.get_bucket(get_bucket_index(group));
                prefetch(&bucket[..bucket.len().min(128)]);
                (group.iter().take(16))
                    .for_each(|&item| prefetch(&addresses[item as u32 as usize]));
            }
            for group in batch {
                added.clear();
                added.extend(group.iter().map(|&item| {
                    let address = &addresses[item as u32 as usize];
                    (
                        compute_key(address),
                        address,
                        first_index as u32 + item as u32,
                    )
                }));
                added.sort_unstable();
                if let Some(pair) = added.windows(2).find(|pair| pair[0].1 == pair[1].1) {
                    return Err(*pair[0].1);
                }
                let (old, mut copied_count) =
                    (tables.index.buckets.get_bucket(get_bucket_index(group)), 0);
                merged.clear();
                for &(key, address, index) in &added {
                    let position = self
                        .search_bucket(tables, old, address)
                        .err()
                        .ok_or(*address)?;
                    // Only damage makes the positions fall, and then the caller reverts.
                    let position = position.max(copied_count);
                    merged.extend_from_slice(&old[copied_count..position]);
                    merged.push(encode_entry(index, key));
                    copied_count = position;
                }
                merged.extend_from_slice(&old[copied_count..]);
                (tables.index.buckets).set_bucket(get_bucket_index(group), &merged);
                changed_buckets.push(get_bucket_index(group) as u32);
            }
        }
        Ok(())
    }

    /// Hashes the addresses from `first_index` on, none of which may be stored yet.
    pub(super) fn hash_addresses(&self, first_index: usize) -> TreeUndo {
        let mut tables = self.tables.write();
        let first_page = first_index / ADDRESS_PAGE_LENGTH;
        let nodes = hash_pages(
            &tables.recent[first_page * ADDRESS_PAGE_LENGTH - tables.get_recent_start()..],
        );
        let (count, indexes) = (
            tables.count_addresses(),
            (first_page as u32..).take(nodes.len()),
        );
        tables.address_tree.update(count, indexes.collect(), &nodes)
    }

    /// Hashes `changed_buckets`, which may repeat.
    pub(super) fn hash_buckets(&self, mut changed_buckets: Vec<u32>) -> TreeUndo {
        changed_buckets.sort();
        changed_buckets.dedup();
        let nodes = self.tables.read().index.hash_buckets(&changed_buckets);
        let mut tables = self.tables.write();
        let count = tables.count_addresses();
        tables.index_tree.update(count, changed_buckets, &nodes)
    }

    /// Returns to `account_count` addresses, from the block that `undo` belongs to.
    pub(super) fn revert(&self, undo: AddressUndo, account_count: usize) {
        if self.tables.read().count_addresses() > account_count {
            let mut tables = self.tables.write();
            truncate(&mut tables, account_count);
            tables
                .address_tree
                .revert(vec![undo.address_tree], account_count);
            tables
                .index_tree
                .revert(vec![undo.index_tree], account_count);
        }
    }

    /// Moves the first `final_count` addresses to the store. After an error they stay in memory.
    pub(super) fn flush(&self, final_count: usize) -> io::Result<()> {
        let _flush_guard = self.flush_lock.lock();
        let stored_count = self.tables.read().stored_count;
        if stored_count == final_count {
            return Ok(());
        }
        if !self.is_store_writable {
            return Err(io::Error::other(
                "a clone of a state cannot store addresses",
            ));
        }
        let addresses = self.read_range(stored_count..final_count);
        self.store
            .write_addresses(stored_count as u32, &addresses)?;
        let mut tables = self.tables.write();
        let old_start = tables.get_recent_start();
        tables.stored_count = final_count;
        tables.recent = tables.recent[tables.get_recent_start() - old_start..].to_vec();
        Ok(())
    }

    /// Records that the store has a wrong address at `index`.
    #[cold]
    pub fn report_damage(&self, index: usize) -> DamagedAddresses {
        let chunk_number = (index / CHUNK_ACCOUNT_COUNT) as u32;
        if self.damaged_chunks.lock().insert(chunk_number) {
            self.store.report_damage(chunk_number);
        }
        DamagedAddresses { chunk_number }
    }

    pub(super) fn list_damaged_chunks(&self) -> Vec<u32> {
        self.damaged_chunks.lock().iter().copied().collect()
    }

    /// Fails if a chunk is known to be damaged, so that a lookup may have missed an account.
    pub fn check_damage(&self) -> Result<(), DamagedAddresses> {
        (self.damaged_chunks.lock().first()).map_or(Ok(()), |&chunk_number| {
            Err(DamagedAddresses { chunk_number })
        })
    }

    /// The indexes in the chunk with `chunk_number` for which lookups read the store. They are whole pages.
    pub(super) fn get_stored_range(&self, chunk_number: u32) -> Range<usize> {
        let (start, end) = (
            chunk_number as usize * CHUNK_ACCOUNT_COUNT,
            self.tables.read().get_recent_start(),
        );
        start.min(end)..end.min(start + CHUNK_ACCOUNT_COUNT)
    }

    /// Whether `addresses` are those of the full pages from `first_index` on.
    pub(super) fn matches_pages(&self, first_index: usize, addresses: &[Address]) -> bool {
        let (nodes, tables) = (hash_pages(addresses), self.tables.read());
        ((first_index / ADDRESS_PAGE_LENGTH..).zip(nodes))
            .all(|(page_index, node)| tables.address_tree.get_bottom_node(page_index) == node)
    }

    /// Stores the verified `addresses` of the chunk with `chunk_number`.
    pub(super) fn repair_chunk(&self, chunk_number: u32, addresses: &[Address]) -> io::Result<()> {
        (self.store).write_addresses(chunk_number * CHUNK_ACCOUNT_COUNT as u32, addresses)?;
        self.damaged_chunks.lock().remove(&chunk_number);
        Ok(())
    }
}

fn truncate(tables: &mut Tables, account_count: usize) {
    let kept_count = account_count - tables.get_recent_start();
    let removed = tables.recent.split_off(kept_count);
    (tables.index).truncate(account_count, removed.iter().map(compute_key));
}

impl Clone for AddressBook {
    fn clone(&self) -> Self {
        let tables = self.tables.read().clone();
        Self {
            store: self.store.clone(),
            is_store_writable: false,
            flush_lock: Mutex::default(),
            damaged_chunks: Mutex::new(self.damaged_chunks.lock().clone()),
            tables: RwLock::new(tables),
        }
    }
}
