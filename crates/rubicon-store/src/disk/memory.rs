//! A deterministic [`Disk`] in memory, with fault injection.

use std::{collections::BTreeMap, io, ops::RangeInclusive, sync::Arc, time::Duration};

use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{Disk, DiskFile, FileMetadata};

/// A crash keeps or drops each unsynced sector independently.
const SECTOR_BYTES: usize = 512;

/// A simulated disk. Clones share the same files; [`MemoryDisk::fork`] copies them.
#[derive(Clone)]
pub struct MemoryDisk {
    state: Arc<Mutex<DiskState>>,
}

type Directory = BTreeMap<String, Arc<Mutex<Inode>>>;

struct DiskState {
    directory: Directory,
    /// The durable directory, then the directory after each unsynced change.
    directory_versions: Vec<Directory>,
    /// Stands for the inode numbers and birth times of all files.
    identity: u64,
    rng: StdRng,
    /// Incremented at each restart, which invalidates the open handles.
    generation: u64,
    operation_count: u64,
    first_failing_operation: Option<u64>,
    /// The arguments of [`MemoryDisk::fail_after_creation`].
    failure_trigger: Option<(&'static str, u64)>,
    capacity_bytes: Option<u64>,
    sync_delay: RangeInclusive<Duration>,
}

#[derive(Default)]
struct Inode {
    content: Vec<u8>,
    durable_content: Vec<u8>,
    /// A sync writes nothing below this offset, where the contents are equal unless a sync failed.
    clean_length: usize,
}

impl MemoryDisk {
    /// Creates an empty disk. `seed` determines its crashes, corruption and sync delays.
    pub fn new(seed: u64) -> Self {
        let state = DiskState {
            directory: Directory::new(),
            directory_versions: vec![Directory::new()],
            identity: seed,
            rng: StdRng::seed_from_u64(seed),
            generation: 0,
            operation_count: 0,
            first_failing_operation: None,
            failure_trigger: None,
            capacity_bytes: None,
            sync_delay: Duration::ZERO..=Duration::ZERO,
        };
        Self {
            state: Arc::new(Mutex::new(state)),
        }
    }

    /// Simulates a process restart: unsynced writes survive, open handles become invalid, and
    /// the fault from [`MemoryDisk::fail_after`] ends.
    pub fn restart(&self) {
        let mut state = self.state.lock();
        state.generation += 1;
        state.first_failing_operation = None;
    }

    /// Simulates a power loss: a restart that drops, tears or keeps the unsynced changes.
    pub fn crash(&self) {
        self.restart();
        let state = &mut *self.state.lock();
        let version_index = state.rng.random_range(0..state.directory_versions.len());
        state.directory = state.directory_versions.swap_remove(version_index);
        state.directory_versions = vec![state.directory.clone()];
        for inode in state.directory.values() {
            inode.lock().tear_unsynced_sectors(&mut state.rng);
        }
    }

    /// Like [`MemoryDisk::create_backup`], but the copy is an image of the device, which a store
    /// cannot tell from the original.
    pub fn fork(&self) -> Self {
        let image = self.create_backup();
        image.state.lock().identity = self.state.lock().identity;
        image
    }

    /// Returns an independent copy of the current files, all durable, without injected faults.
    pub fn create_backup(&self) -> Self {
        let mut state = self.state.lock();
        let fork = Self::copy_files(state.rng.random(), &state.directory, |inode| &inode.content);
        fork.set_sync_delay(state.sync_delay.clone());
        fork
    }

    /// Returns an independent copy of only what has been synced.
    pub fn fork_durable(&self) -> Self {
        let state = self.state.lock();
        Self::copy_files(0, &state.directory_versions[0], |inode| {
            &inode.durable_content
        })
    }

    /// Creates a disk on which the selected content of each file in `directory` is durable.
    fn copy_files(seed: u64, directory: &Directory, select_content: fn(&Inode) -> &[u8]) -> Self {
        let disk = Self::new(seed);
        let mut state = disk.state.lock();
        for (name, inode) in directory {
            let mut copy = Inode {
                content: select_content(&inode.lock()).to_vec(),
                ..Inode::default()
            };
            copy.sync();
            state
                .directory
                .insert(name.clone(), Arc::new(Mutex::new(copy)));
        }
        state.directory_versions = vec![state.directory.clone()];
        drop(state);
        disk
    }

    /// Makes each log sync and each snapshot take a random duration from `delay`.
    pub fn set_sync_delay(&self, delay: RangeInclusive<Duration>) {
        self.state.lock().sync_delay = delay;
    }

    /// Makes every write fail that would raise the total file length above `capacity_bytes`.
    pub fn set_capacity_bytes(&self, capacity_bytes: Option<u64>) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// Lets `operation_count` more modifying operations succeed, and fails all later ones.
    pub fn fail_after(&self, operation_count: u64) {
        let mut state = self.state.lock();
        state.first_failing_operation = Some(state.operation_count + operation_count);
    }

    /// Calls [`MemoryDisk::fail_after`] just before the next creation of a file whose name starts with `prefix`.
    pub fn fail_after_creation(&self, prefix: &'static str, operation_count: u64) {
        self.state.lock().failure_trigger = Some((prefix, operation_count));
    }

    /// Returns the number of modifying operations, syncs included, that have succeeded.
    pub fn get_operation_count(&self) -> u64 {
        self.state.lock().operation_count
    }

    /// Returns the total length of all files.
    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().count_used_bytes()
    }

    /// Inverts one random bit of a random non-empty file. Returns its file name and byte offset.
    pub fn flip_random_bit(&self) -> Option<(String, u64)> {
        let state = &mut *self.state.lock();
        let files: Vec<_> = state
            .directory
            .iter()
            .filter(|(_, inode)| !inode.lock().content.is_empty())
            .collect();
        let (name, inode) = files.get(state.rng.random_range(0..files.len().max(1)))?;
        let mut inode = inode.lock();
        let offset = state.rng.random_range(0..inode.content.len());
        let mask = 1u8 << state.rng.random_range(0..8);
        inode.content[offset] ^= mask;
        if let Some(byte) = inode.durable_content.get_mut(offset) {
            *byte ^= mask;
        }
        Some((name.to_string(), offset as u64))
    }

    fn change_directory<T>(
        &self,
        change: impl FnOnce(&mut Directory) -> Option<T>,
    ) -> io::Result<T> {
        let state = &mut *self.state.lock();
        state.begin_operation()?;
        let result = change(&mut state.directory).ok_or(io::ErrorKind::NotFound)?;
        state.directory_versions.push(state.directory.clone());
        Ok(result)
    }
}

impl DiskState {
    fn begin_operation(&mut self) -> io::Result<()> {
        if self.first_failing_operation == Some(self.operation_count) {
            return Err(io::Error::other("injected I/O error"));
        }
        self.operation_count += 1;
        Ok(())
    }

    fn count_used_bytes(&self) -> u64 {
        self.directory
            .values()
            .map(|inode| inode.lock().content.len() as u64)
            .sum()
    }
}

impl Inode {
    fn sync(&mut self) {
        self.durable_content.truncate(self.clean_length);
        self.durable_content
            .extend_from_slice(&self.content[self.clean_length..]);
        self.clean_length = self.content.len();
    }

    /// Like Linux, a failed sync extends the file and marks its unwritten pages clean.
    fn fail_sync(&mut self) {
        self.durable_content.truncate(self.clean_length);
        self.durable_content.resize(self.content.len(), 0);
        self.clean_length = self.content.len();
    }

    fn tear_unsynced_sectors(&mut self, rng: &mut StdRng) {
        let keep_probability = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        let (old_length, new_length) = (self.durable_content.len(), self.content.len());
        let between = rng.random_range(old_length.min(new_length)..=old_length.max(new_length));
        let length = [old_length, new_length, between][rng.random_range(0..3)];
        self.durable_content.resize(length, 0);
        let written_length = length.min(new_length);
        let first_sector = self.clean_length / SECTOR_BYTES * SECTOR_BYTES;
        for start in (first_sector..written_length).step_by(SECTOR_BYTES) {
            if rng.random_bool(keep_probability) {
                let sector = start..written_length.min(start + SECTOR_BYTES);
                self.durable_content[sector.clone()].copy_from_slice(&self.content[sector]);
            }
        }
        self.content.clone_from(&self.durable_content);
        self.clean_length = length;
    }
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.state.lock().directory.keys().cloned().collect())
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let trigger =
            (self.state.lock().failure_trigger).take_if(|(prefix, _)| name.starts_with(*prefix));
        if let Some((_, operation_count)) = trigger {
            self.fail_after(operation_count);
        }
        self.change_directory(|directory| Some(directory.insert(name.to_owned(), Arc::default())))?;
        self.open_file(name)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let state = self.state.lock();
        let inode = state
            .directory
            .get(name)
            .ok_or(io::ErrorKind::NotFound)?
            .clone();
        Ok(Arc::new(MemoryFile {
            disk: self.clone(),
            inode,
            generation: state.generation,
        }))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.change_directory(|directory| {
            let inode = directory.remove(old_name)?;
            directory.insert(new_name.to_owned(), inode);
            Some(())
        })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.open_file(name)?;
        self.change_directory(|directory| directory.remove(name).map(drop))
    }

    fn sync_directory(&self) -> io::Result<()> {
        let state = &mut *self.state.lock();
        state.begin_operation()?;
        state.directory_versions = vec![state.directory.clone()];
        Ok(())
    }

    fn read_free_bytes(&self) -> io::Result<u64> {
        let state = self.state.lock();
        let lengths = state
            .directory
            .values()
            .map(|inode| inode.lock().content.len() as u64);
        Ok(state
            .capacity_bytes
            .unwrap_or(u64::MAX)
            .saturating_sub(lengths.sum()))
    }

    fn is_blocking(&self) -> bool {
        false
    }

    fn sample_sync_delay(&self) -> Duration {
        let state = &mut *self.state.lock();
        if state.sync_delay.is_empty() {
            return Duration::ZERO;
        }
        state.rng.random_range(state.sync_delay.clone())
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: Arc<Mutex<Inode>>,
    generation: u64,
}

impl MemoryFile {
    fn begin_operation(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.disk.state.lock();
        if state.generation != self.generation {
            return Err(io::Error::other(
                "file was opened before the last simulated restart",
            ));
        }
        state.begin_operation()?;
        Ok(state)
    }
}

impl DiskFile for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.inode.lock().content.len() as u64)
    }

    fn get_metadata(&self) -> io::Result<FileMetadata> {
        Ok(FileMetadata {
            inode: self.disk.state.lock().identity,
            ..FileMetadata::default()
        })
    }

    fn evict_from_cache(&self) {
        let inode = &mut *self.inode.lock();
        let clean_range = ..inode.clean_length;
        inode.content[clean_range].copy_from_slice(&inode.durable_content[clean_range]);
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let inode = self.inode.lock();
        let remainder = inode.content.get(offset as usize..).unwrap_or_default();
        Ok(remainder[..length.min(remainder.len())].to_vec())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let state = self.begin_operation()?;
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        let growth_bytes = (end as u64).saturating_sub(self.get_length()?);
        if state
            .capacity_bytes
            .is_some_and(|limit| state.count_used_bytes() + growth_bytes > limit)
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut inode = self.inode.lock();
        if inode.content.len() < end {
            inode.content.resize(end, 0);
        }
        inode.content[start..end].copy_from_slice(bytes);
        inode.clean_length = inode.clean_length.min(start);
        Ok(())
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        let _state = self.begin_operation()?;
        let mut inode = self.inode.lock();
        inode.content.truncate(length as usize);
        inode.clean_length = inode.clean_length.min(length as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let is_current = self.disk.state.lock().generation == self.generation;
        let result = self
            .begin_operation()
            .map(|_state| self.inode.lock().sync());
        if result.is_err() && is_current {
            self.inode.lock().fail_sync();
        }
        result
    }
}
