//! The addresses of a shard's final accounts: 32 bytes each, by account index.
//!
//! A final account's address never changes, so it is written again only to repair it. The file has
//! no checksum: the kernel can drop a page and read it again at any time, so the engine checks every
//! address that it reads against the state.

use std::{
    fmt, io,
    sync::{
        Arc, Once, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
};

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use rubicon_engine::{AddressStore, MappedAddresses};
use rubicon_types::Address;
use tokio::sync::Notify;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    DiskFile, FileMapping, Result, Store, StoreError, completeness::sync_directory,
    error::IoContext, file_name::FileName, store::StoreState,
};

const ADDRESS_BYTES: usize = size_of::<Address>();
/// Up to this many new addresses wait in memory, so that finalizing a block makes no system call.
const MAX_BUFFERED_ADDRESSES: usize = 1 << 17;
/// An address is requested from memory this many lookups before its use.
const PREFETCH_DISTANCE: usize = 48;
/// A lookup of one in this many accounts tests whether its page is in the page cache.
const CACHE_PROBE_INTERVAL: usize = 1021;
/// After a miss, every lookup is tested until this many in a row are cached.
const COLD_LOOKUP_COUNT: usize = 2048;
/// The pages that [`AddressFile::is_evicted`] tests, and how many of them must be missing.
const SAMPLED_PAGE_COUNT: usize = 32;
const MIN_MISSING_PAGE_COUNT: usize = 2;
/// The lookups themselves soon read a smaller file.
const MIN_SAMPLED_BYTES: usize = 32 << 20;
const REFILL_STEP_BYTES: usize = 1 << 20;

/// One shard's address file. Its methods can block on the disk.
pub struct AddressFile {
    /// `None` for a temporary file.
    store: Option<Arc<StoreState>>,
    file_name: String,
    /// Set at the first read if the file exists, and else at the first write.
    file: OnceLock<Arc<dyn DiskFile>>,
    first_read: Once,
    /// Held while the file is opened or written. It says whether a sync is due.
    write_lock: Mutex<bool>,
    content: RwLock<Content>,
    /// How many more lookups are each tested for a page outside the page cache.
    cold_lookup_count: AtomicUsize,
    damage_reported: Notify,
}

#[derive(Default)]
struct Content {
    /// The length of the file, in addresses.
    stored_count: usize,
    mapping: Option<Arc<FileMapping>>,
    /// The index of the first address in `buffer`.
    buffer_start: usize,
    /// Addresses that replace or extend those of the file.
    buffer: Vec<Address>,
}

impl Store {
    /// Returns the shard's address file, without any I/O. If the store is read-only, writes stay in
    /// memory and must be consecutive.
    pub fn open_address_file(&self, shard: u8) -> AddressFile {
        let file_name = FileName::Addresses { shard }.to_string();
        AddressFile::new(Some(self.shared.clone()), file_name)
    }
}

impl AddressFile {
    fn new(store: Option<Arc<StoreState>>, file_name: String) -> Self {
        Self {
            store,
            file_name,
            file: OnceLock::new(),
            first_read: Once::new(),
            // An earlier run may have left unsynced addresses.
            write_lock: Mutex::new(true),
            content: RwLock::default(),
            cold_lookup_count: AtomicUsize::new(0),
            damage_reported: Notify::new(),
        }
    }

    /// Returns an empty one for a state that no store keeps. Beyond 4 MiB, it uses an unnamed file in
    /// the system's temporary directory.
    pub fn create_temporary() -> Self {
        Self::new(None, "a temporary address file".to_owned())
    }

    /// Stores `addresses` from `first_index`. They are durable after [`Self::sync`].
    ///
    /// # Errors
    ///
    /// Returns an I/O error, which fails the store.
    pub fn write_range(&self, first_index: u32, addresses: &[Address]) -> Result<()> {
        let max_length = match self.is_read_only() {
            true => usize::MAX,
            false => MAX_BUFFERED_ADDRESSES,
        };
        let first_index = first_index as usize;
        if (self.content.write()).extend_buffer(first_index, addresses, max_length) {
            return Ok(());
        }
        // The buffer is older than `addresses`, and may overlap them.
        let mut needs_sync = self.write_lock.lock();
        self.flush_buffer(&mut needs_sync)?;
        self.write_file(&mut needs_sync, first_index, addresses)
    }

    /// Returns whether the buffer is an eighth full.
    pub fn is_flush_due(&self) -> bool {
        self.content.read().buffer.len() >= MAX_BUFFERED_ADDRESSES / 8
    }

    /// Writes the buffered addresses to the file, so that the buffer has room again.
    pub fn flush(&self) -> Result<()> {
        self.flush_buffer(&mut self.write_lock.lock())
    }

    /// Makes every address that was stored before this call durable.
    pub fn sync(&self) -> Result<()> {
        let mut needs_sync = self.write_lock.lock();
        self.flush_buffer(&mut needs_sync)?;
        if let (Some(store), Some(file), true) = (&self.store, self.open_file(false)?, *needs_sync)
        {
            let result = file.sync().with_context("sync", &self.file_name);
            self.report_failure(result.and_then(|()| sync_directory(&*store.disk)))?;
            *needs_sync = false;
        }
        Ok(())
    }

    /// Returns the index after the last stored address. Those below it may be damaged.
    pub fn count_addresses(&self) -> u64 {
        let content = self.lock_content();
        let buffer_end =
            (content.buffer.first()).map(|_| content.buffer_start + content.buffer.len());
        content.stored_count.max(buffer_end.unwrap_or(0)) as u64
    }

    /// Completes once a reader has found a wrong address since the last call.
    pub async fn wait_for_damage(&self) {
        self.damage_reported.notified().await;
    }

    /// Whether a sample, which `seed` selects, shows that part of a large file has left the page cache.
    pub fn is_evicted(&self, seed: u64) -> bool {
        let content = self.content.read();
        let length = content.stored_count * ADDRESS_BYTES;
        let Some(mapping) = (content.mapping.as_ref()).filter(|_| length >= MIN_SAMPLED_BYTES)
        else {
            return false;
        };
        let stride = length / SAMPLED_PAGE_COUNT;
        let first_offset = xxh3_64(&seed.to_le_bytes()) as usize % stride;
        let offsets = (first_offset..length).step_by(stride);
        offsets.filter(|offset| !mapping.is_cached(*offset)).count() >= MIN_MISSING_PAGE_COUNT
    }

    /// Reads the whole file in order, which fills the page cache far faster than lookups do.
    pub fn refill_cache(&self) -> Result<()> {
        let length = self.lock_content().stored_count * ADDRESS_BYTES;
        let Some(file) = self.file.get() else {
            return Ok(());
        };
        (0..length as u64)
            .step_by(REFILL_STEP_BYTES)
            .try_for_each(|offset| {
                let result = file.read_at(offset, REFILL_STEP_BYTES).map(drop);
                self.report_failure(result.with_context("read", &self.file_name))
            })
    }

    /// Faults would read one page at a time. So once a probe misses the page cache, this requests all
    /// missing pages at once.
    fn start_cold_reads(
        &self,
        mapping: &FileMapping,
        offsets: impl Iterator<Item = usize> + Clone,
    ) {
        let mut remaining_count = self.cold_lookup_count.load(Ordering::Relaxed);
        let is_sampled = |offset: &usize| offset % CACHE_PROBE_INTERVAL == 1;
        if remaining_count == 0
            && (offsets.clone().find(is_sampled)).is_none_or(|offset| mapping.is_cached(offset))
        {
            return;
        }
        for offset in offsets {
            remaining_count = remaining_count.saturating_sub(1);
            if !mapping.is_cached(offset) {
                mapping.start_read(offset, ADDRESS_BYTES);
                remaining_count = COLD_LOOKUP_COUNT;
            }
        }
        (self.cold_lookup_count).store(remaining_count, Ordering::Relaxed);
    }

    fn copy_range(&self, content: &Content, first_index: usize, output: &mut [Address]) {
        let mut bytes = Vec::new();
        if let Some(file) = self.file.get()
            && !content.is_buffered(first_index, output.len())
        {
            let result = file.read_at((first_index * ADDRESS_BYTES) as u64, size_of_val(output));
            bytes = (self.report_failure(result.with_context("read", &self.file_name)))
                .unwrap_or_default();
        }
        let stored = bytes.as_chunks().0;
        for (offset, address) in output.iter_mut().enumerate() {
            *address = match content.get_buffered(first_index + offset) {
                Some(address) => *address,
                None => stored.get(offset).copied().map(Address).unwrap_or_default(),
            };
        }
    }

    /// The first call opens the file, if it exists.
    fn lock_content(&self) -> RwLockReadGuard<'_, Content> {
        self.first_read.call_once(|| {
            let _guard = self.write_lock.lock();
            // The store has the failure, and the addresses read as zeros.
            let _ = self.open_file(false);
        });
        self.content.read()
    }

    fn is_read_only(&self) -> bool {
        (self.store.as_ref()).is_some_and(|store| store.is_read_only)
    }

    /// The caller holds `write_lock`.
    fn open_file(&self, creates_file: bool) -> Result<Option<&Arc<dyn DiskFile>>> {
        if self.file.get().is_none() {
            let name = &self.file_name;
            let existing = self.store.as_ref().map(|store| store.open_file(name));
            let file = match (existing.transpose()?.flatten(), &self.store) {
                (Some(file), _) => Ok(file),
                (None, _) if !creates_file => return Ok(None),
                (None, Some(store)) => store.disk.create_file(name),
                (None, None) => tempfile::tempfile().map(|file| Arc::new(file) as _),
            };
            let file = self.report_failure(file.with_context("create", name))?;
            let length = self.report_failure(file.get_length().with_context("stat", name))?;
            self.extend_mapping(&*file, length as usize / ADDRESS_BYTES)?;
            let _ = self.file.set(file);
        }
        Ok(self.file.get())
    }

    fn extend_mapping(&self, file: &dyn DiskFile, stored_count: usize) -> Result<()> {
        let length = stored_count * ADDRESS_BYTES;
        let mapped_length =
            (self.content.read().mapping.as_ref()).map_or(0, |mapping| mapping.get_length());
        let mut mapping = None;
        if length > mapped_length {
            // A new mapping faults each page again, so it leaves room to grow.
            let result = file.create_mapping(4 * length);
            mapping =
                (self.report_failure(result.with_context("map", &self.file_name))?).map(Arc::new);
        }
        let mut content = self.content.write();
        content.stored_count = content.stored_count.max(stored_count);
        if mapping.is_some() {
            std::mem::swap(&mut content.mapping, &mut mapping);
        }
        Ok(())
    }

    fn flush_buffer(&self, needs_sync: &mut bool) -> Result<()> {
        let (first_index, addresses) = {
            let content = self.content.read();
            (content.buffer_start, content.buffer.clone())
        };
        self.write_file(needs_sync, first_index, &addresses)?;
        // Meanwhile, a buffer that was not empty has only grown.
        let mut content = self.content.write();
        content.buffer = content.buffer[addresses.len()..].to_vec();
        content.buffer_start += addresses.len();
        Ok(())
    }

    fn write_file(
        &self,
        needs_sync: &mut bool,
        first_index: usize,
        addresses: &[Address],
    ) -> Result<()> {
        if addresses.is_empty() {
            return Ok(());
        }
        if let Some(store) = &self.store {
            store.queue.lock().check_writable()?;
        }
        let file = self.open_file(true)?.expect("the file was created");
        let arrays = Vec::from_iter(addresses.iter().map(|address| address.0));
        let (offset, bytes) = ((first_index * ADDRESS_BYTES) as u64, arrays.as_flattened());
        *needs_sync = true;
        let mut result = file.write_at(offset, bytes);
        if self.store.is_some() {
            // Otherwise the first sync would write the whole file at once, and delay the log's.
            result =
                result.and_then(|()| file.start_writeback(offset..offset + bytes.len() as u64));
        }
        self.report_failure(result.with_context("write", &self.file_name))?;
        self.extend_mapping(&**file, first_index + addresses.len())
    }

    fn report_failure<T>(&self, result: Result<T, StoreError>) -> Result<T> {
        match &self.store {
            Some(store) => result.map_err(|error| store.fail(error)),
            None => result,
        }
    }
}

/// A missing address reads as zeros.
impl AddressStore for AddressFile {
    fn write_addresses(&self, first_index: u32, addresses: &[Address]) -> io::Result<()> {
        (self.write_range(first_index, addresses)).map_err(io::Error::other)
    }

    fn read_addresses(&self, indexes: &[u32], output: &mut [Address]) {
        let content = self.lock_content();
        let Some(mapping) = &content.mapping else {
            for (&index, address) in indexes.iter().zip(output) {
                self.copy_range(&content, index as usize, std::slice::from_mut(address));
            }
            return;
        };
        let mut offsets = (indexes.iter())
            .filter(|&&index| (index as usize) < content.stored_count)
            .map(|&index| index as usize * ADDRESS_BYTES);
        self.start_cold_reads(mapping, offsets.clone());
        (offsets.by_ref().take(PREFETCH_DISTANCE)).for_each(|offset| mapping.prefetch_line(offset));
        for (&index, address) in indexes.iter().zip(output) {
            if let Some(offset) = offsets.next() {
                mapping.prefetch_line(offset);
            }
            let index = index as usize;
            *address = match content.get_buffered(index) {
                Some(address) => *address,
                None if index < content.stored_count => {
                    Address(mapping.read_array(index * ADDRESS_BYTES))
                }
                None => Address::default(),
            };
        }
    }

    fn read_range(&self, first_index: u32, output: &mut [Address]) {
        let first_index = first_index as usize;
        let content = self.lock_content();
        self.copy_range(&content, first_index, output);
    }

    /// Declines while pages are missing from the page cache, because faults would read them one at a time.
    fn map_addresses(&self, max_count: usize) -> Option<Arc<dyn MappedAddresses>> {
        let content = self.content.read();
        let unbuffered_count =
            (content.buffer.first()).map_or(usize::MAX, |_| content.buffer_start);
        let view = MappedPrefix {
            mapping: content.mapping.clone()?,
            count: max_count.min(content.stored_count).min(unbuffered_count),
        };
        (self.cold_lookup_count.load(Ordering::Relaxed) == 0).then(|| Arc::new(view) as _)
    }

    fn report_damage(&self, chunk_number: u32) {
        tracing::error!(
            file_name = self.file_name,
            chunk_number,
            "address file is damaged"
        );
        metrics::counter!("rubicon_store_damage_total").increment(1);
        self.damage_reported.notify_one();
    }
}

/// The first `count` addresses of the file.
struct MappedPrefix {
    mapping: Arc<FileMapping>,
    count: usize,
}

impl MappedAddresses for MappedPrefix {
    fn prefetch_address(&self, index: u32) {
        self.mapping.prefetch_line(index as usize * ADDRESS_BYTES);
    }

    fn read_address(&self, index: u32, output: &mut Address) -> bool {
        let is_mapped = (index as usize) < self.count;
        if is_mapped {
            output.0 = self.mapping.read_array(index as usize * ADDRESS_BYTES);
        }
        is_mapped
    }
}

impl fmt::Debug for AddressFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.file_name)
    }
}

impl Content {
    #[inline]
    fn get_buffered(&self, index: usize) -> Option<&Address> {
        self.buffer.get(index.wrapping_sub(self.buffer_start))
    }

    fn is_buffered(&self, first_index: usize, count: usize) -> bool {
        first_index >= self.buffer_start
            && first_index + count <= self.buffer_start + self.buffer.len()
    }

    /// Appends `addresses`, if they follow the buffer or repeat its end, and it has room for them.
    fn extend_buffer(
        &mut self,
        first_index: usize,
        addresses: &[Address],
        max_length: usize,
    ) -> bool {
        if self.buffer.is_empty() {
            self.buffer_start = first_index;
        }
        let offset = first_index.wrapping_sub(self.buffer_start);
        let Some(overlap) = self.buffer.get(offset..) else {
            return false;
        };
        let (repeated, new) = addresses.split_at(overlap.len().min(addresses.len()));
        let is_accepted =
            overlap.starts_with(repeated) && self.buffer.len() + new.len() <= max_length;
        if is_accepted {
            self.buffer.extend_from_slice(new);
        }
        is_accepted
    }
}
