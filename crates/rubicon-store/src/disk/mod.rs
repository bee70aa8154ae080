//! The file operations that the store needs, with a real and a simulated implementation.

mod file;
mod mapping;
mod memory;

use std::{io, ops::Range, sync::Arc, time::Duration};

pub use file::FileDisk;
pub use mapping::FileMapping;
pub use memory::MemoryDisk;

/// One flat directory. Changes to its entries are durable only after [`Disk::sync_directory`].
pub trait Disk: Send + Sync + 'static {
    /// Returns the names of all files, in any order.
    fn list_files(&self) -> io::Result<Vec<String>>;

    /// Creates an empty file, replacing any file with the same name.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Opens an existing file. The handle stays valid after the file is removed.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Renames a file atomically, replacing any file named `new_name`.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;

    /// Lets [`Disk::rename_file`] move files to `name/FILE`. A simulated disk accepts any name.
    fn create_subdirectory(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }

    /// Returns the names of all subdirectories, in any order. A simulated disk has none.
    fn list_subdirectories(&self) -> io::Result<Vec<String>> {
        Ok(Vec::new())
    }

    /// Opens one of [`Disk::list_subdirectories`] for reading.
    fn open_subdirectory(&self, _name: &str) -> io::Result<Arc<dyn Disk>> {
        Err(io::ErrorKind::NotFound.into())
    }

    /// Removes a file.
    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// Makes all earlier creations, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;

    /// Returns the number of bytes that can still be written.
    fn read_free_bytes(&self) -> io::Result<u64>;

    /// Returns whether operations block the calling thread. If not, the store starts no thread.
    fn is_blocking(&self) -> bool;

    /// Returns the simulated duration of the next sync, which the store waits on its runtime.
    fn sample_sync_delay(&self) -> Duration {
        Duration::ZERO
    }
}

/// What tells a file from a copy of it. Times are since the Unix epoch.
#[derive(Clone, Copy, Debug, Default)]
pub struct FileMetadata {
    /// The inode number.
    pub inode: u64,
    /// The birth time, if the file system keeps one.
    pub created_at_ns: Option<i128>,
    /// The modification time, which a program can set.
    pub modified_at_ns: i128,
    /// The time of the last change to the content or the inode, which a program cannot set.
    pub changed_at_ns: i128,
}

/// An open file. Changes are durable only after [`DiskFile::sync`].
pub trait DiskFile: Send + Sync {
    /// Returns the file's length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Returns the file's identity and timestamps.
    fn get_metadata(&self) -> io::Result<FileMetadata>;

    /// Reads `length` bytes at `offset`, or fewer if the file ends first.
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Writes all of `bytes` at `offset`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Shortens the file to `length` bytes.
    fn truncate(&self, length: u64) -> io::Result<()>;

    /// Makes the file's content and length durable.
    fn sync(&self) -> io::Result<()>;

    /// Starts writing `range` to the device, so that a later sync has less to do.
    fn start_writeback(&self, _range: Range<u64>) -> io::Result<()> {
        Ok(())
    }

    /// Maps `length` bytes, which may extend beyond the file's end. A simulated file returns `None`.
    fn create_mapping(&self, _length: usize) -> io::Result<Option<FileMapping>> {
        Ok(None)
    }

    /// Advises the operating system to drop the file's synced content from its cache.
    fn evict_from_cache(&self) {}

    /// Waits until the device has accepted `range`. This does not make the range durable.
    fn wait_for_writeback(&self, _range: Range<u64>) -> io::Result<()> {
        Ok(())
    }
}
