//! Records which calls to a disk have not returned, because a stalled disk reports no error.

// A default method would bypass the wrapped disk.
#![deny(clippy::missing_trait_methods)]

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rubicon_store::{Disk, DiskFile, FileMapping, FileMetadata};

/// The calls in progress.
#[derive(Default)]
pub(crate) struct PendingCalls(Mutex<CallTable>);

#[derive(Default)]
struct CallTable {
    next_id: u64,
    /// The name and start time of each call, oldest first.
    calls: BTreeMap<u64, (&'static str, Instant)>,
}

impl PendingCalls {
    /// Runs `call`, which is listed as `name` until it returns.
    pub fn track_call<T>(&self, name: &'static str, call: impl FnOnce() -> T) -> T {
        let mut table = self.0.lock();
        let id = table.next_id;
        table.next_id += 1;
        table.calls.insert(id, (name, Instant::now()));
        drop(table);
        let output = call();
        self.0.lock().calls.remove(&id);
        output
    }

    /// The name and age of the oldest call.
    pub fn get_oldest_call(&self) -> Option<(&'static str, Duration)> {
        let (name, started_at) = *self.0.lock().calls.values().next()?;
        Some((name, started_at.elapsed()))
    }
}

/// A [`Disk`] or [`DiskFile`] whose calls are listed in `calls`.
pub(crate) struct Tracked<T: ?Sized> {
    pub inner: Arc<T>,
    pub calls: Arc<PendingCalls>,
}

impl Tracked<dyn Disk> {
    fn open_tracked<T: ?Sized>(
        &self,
        name: &'static str,
        open: impl FnOnce() -> io::Result<Arc<T>>,
    ) -> io::Result<Arc<Tracked<T>>> {
        Ok(Arc::new(Tracked {
            inner: self.calls.track_call(name, open)?,
            calls: self.calls.clone(),
        }))
    }
}

macro_rules! forward_calls {
    ($(fn $name:ident($($parameter:ident: $type:ty),*) -> $output:ty;)*) => {$(
        fn $name(&self, $($parameter: $type),*) -> $output {
            self.calls.track_call(stringify!($name), || self.inner.$name($($parameter),*))
        }
    )*};
}

impl Disk for Tracked<dyn Disk> {
    forward_calls! {
        fn list_files() -> io::Result<Vec<String>>;
        fn rename_file(old_name: &str, new_name: &str) -> io::Result<()>;
        fn create_subdirectory(name: &str) -> io::Result<()>;
        fn list_subdirectories() -> io::Result<Vec<String>>;
        fn remove_file(name: &str) -> io::Result<()>;
        fn sync_directory() -> io::Result<()>;
        fn read_free_bytes() -> io::Result<u64>;
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.open_tracked("create_file", || self.inner.create_file(name))?)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.open_tracked("open_file", || self.inner.open_file(name))?)
    }

    fn open_subdirectory(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        Ok(self.open_tracked("open_subdirectory", || self.inner.open_subdirectory(name))?)
    }

    fn is_blocking(&self) -> bool {
        self.inner.is_blocking()
    }

    fn sample_sync_delay(&self) -> Duration {
        self.inner.sample_sync_delay()
    }
}

impl DiskFile for Tracked<dyn DiskFile> {
    forward_calls! {
        fn get_length() -> io::Result<u64>;
        fn get_metadata() -> io::Result<FileMetadata>;
        fn read_at(offset: u64, length: usize) -> io::Result<Vec<u8>>;
        fn write_at(offset: u64, bytes: &[u8]) -> io::Result<()>;
        fn truncate(length: u64) -> io::Result<()>;
        fn sync() -> io::Result<()>;
        fn start_writeback(range: Range<u64>) -> io::Result<()>;
        fn create_mapping(length: usize) -> io::Result<Option<FileMapping>>;
        fn evict_from_cache() -> ();
        fn wait_for_writeback(range: Range<u64>) -> io::Result<()>;
    }
}
