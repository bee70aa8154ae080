//! A [`Disk`] on a directory of the file system.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};

use super::{Disk, DiskFile, FileMapping, FileMetadata};
use crate::{Result, StoreError, error::IoContext};

/// A directory of the file system.
#[derive(Debug)]
pub struct FileDisk {
    path: PathBuf,
    /// Holds the exclusive lock, unless the disk is read-only.
    directory: File,
    is_writable: bool,
}

impl FileDisk {
    /// Creates `directory` if needed, and locks it until the result is dropped.
    ///
    /// # Errors
    ///
    /// Returns [`StoreError::Locked`] if another `FileDisk`, in any process, holds the lock.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self> {
        let name = directory.as_ref().display().to_string();
        create_directory_durably(directory.as_ref()).with_context("create", &name)?;
        let disk = Self {
            is_writable: true,
            ..Self::open_read_only(directory)?
        };
        match disk.directory.try_lock() {
            Ok(()) => Ok(disk),
            Err(TryLockError::WouldBlock) => Err(StoreError::Locked { directory: name }),
            Err(TryLockError::Error(error)) => Err(error).with_context("lock", &name),
        }
    }

    /// Opens an existing directory without locking it, for [`Store::open_read_only`].
    ///
    /// [`Store::open_read_only`]: crate::Store::open_read_only
    pub fn open_read_only(directory: impl AsRef<Path>) -> Result<Self> {
        let path = directory.as_ref().to_owned();
        let directory = File::open(&path).with_context("open", &path.display().to_string())?;
        Ok(Self {
            path,
            directory,
            is_writable: false,
        })
    }

    fn list_entries(&self, is_directory: bool) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?
            .filter(|entry| {
                !entry
                    .as_ref()
                    .is_ok_and(|entry| entry.path().is_dir() != is_directory)
            })
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn get_writable_path(&self, name: &str) -> io::Result<PathBuf> {
        if !self.is_writable {
            return Err(io::ErrorKind::ReadOnlyFilesystem.into());
        }
        Ok(self.path.join(name))
    }
}

/// Creates `path` and its missing ancestors, and syncs the directory that lists each of them.
fn create_directory_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path
        .ancestors()
        .take_while(|ancestor| !ancestor.exists())
        .count();
    fs::create_dir_all(&path)?;
    for parent in path.ancestors().skip(1).take(missing_count) {
        File::open(parent)?.sync_all()?;
    }
    Ok(())
}

impl Disk for FileDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.list_entries(false)
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.get_writable_path(name)?;
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(true)
            .open(path)?;
        Ok(Arc::new(file))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.path.join(name);
        Ok(Arc::new(
            File::options()
                .read(true)
                .write(self.is_writable)
                .open(path)?,
        ))
    }

    fn create_subdirectory(&self, name: &str) -> io::Result<()> {
        create_directory_durably(&self.get_writable_path(name)?)
    }

    fn list_subdirectories(&self) -> io::Result<Vec<String>> {
        self.list_entries(true)
    }

    fn open_subdirectory(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        let disk = Self::open_read_only(self.path.join(name));
        Ok(Arc::new(disk.map_err(io::Error::other)?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.get_writable_path(old_name)?, self.path.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.get_writable_path(name)?)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn read_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn is_blocking(&self) -> bool {
        true
    }
}

impl DiskFile for File {
    #[cfg(target_os = "linux")]
    fn evict_from_cache(&self) {
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(self);
        // SAFETY: the descriptor is open. It is only advice, so a failure changes nothing.
        unsafe { libc::posix_fadvise(descriptor, 0, 0, libc::POSIX_FADV_DONTNEED) };
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn get_metadata(&self) -> io::Result<FileMetadata> {
        let metadata = self.metadata()?;
        let to_ns =
            |seconds, nanoseconds| i128::from(seconds) * 1_000_000_000 + i128::from(nanoseconds);
        let created_at =
            (metadata.created().ok()).and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(FileMetadata {
            inode: metadata.ino(),
            // Some file systems report a birth time of 0 instead of none.
            created_at_ns: (created_at.map(|time| time.as_nanos() as i128))
                .filter(|&time_ns| time_ns > 0),
            modified_at_ns: to_ns(metadata.mtime(), metadata.mtime_nsec()),
            changed_at_ns: to_ns(metadata.ctime(), metadata.ctime_nsec()),
        })
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        let mut filled = 0;
        while filled < length {
            match FileExt::read_at(self, &mut bytes[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        bytes.truncate(filled);
        Ok(bytes)
    }

    fn create_mapping(&self, length: usize) -> io::Result<Option<FileMapping>> {
        FileMapping::new(self, length).map(Some)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn start_writeback(&self, range: std::ops::Range<u64>) -> io::Result<()> {
        sync_file_range(self, range, libc::SYNC_FILE_RANGE_WRITE)
    }

    #[cfg(target_os = "linux")]
    fn wait_for_writeback(&self, range: std::ops::Range<u64>) -> io::Result<()> {
        sync_file_range(self, range, libc::SYNC_FILE_RANGE_WAIT_BEFORE)
    }
}

#[cfg(target_os = "linux")]
fn sync_file_range(file: &File, range: std::ops::Range<u64>, flags: u32) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    // A length of 0 would select everything up to the end of the file.
    if range.is_empty() {
        return Ok(());
    }
    let (offset, length) = (range.start as _, (range.end - range.start) as _);
    // SAFETY: the call takes no pointers, and `file` keeps the descriptor open.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) } == 0 {
        return Ok(());
    }
    let error = io::Error::last_os_error();
    // Writeback is only a hint, and some sandboxed kernels do not implement it.
    if error.kind() == io::ErrorKind::Unsupported {
        Ok(())
    } else {
        Err(error)
    }
}
