//! File writes that survive a power loss.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::{self, Path, PathBuf},
};

use tempfile::NamedTempFile;

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    let path = path::absolute(path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}

/// The new contents of a file. After a power loss the file has its old or its new contents, and the
/// new ones once [`commit`](Self::commit) has returned. Dropping this value keeps the old ones.
pub struct AtomicFile {
    path: PathBuf,
    writer: BufWriter<NamedTempFile>,
}

impl AtomicFile {
    /// Creates the missing ancestors of `path`, and a temporary file beside it.
    pub fn create(path: &Path) -> io::Result<Self> {
        let path = path::absolute(path)?;
        create_ancestors(&path)?;
        let mut prefix = path.file_name().unwrap_or_default().to_owned();
        prefix.push(".");
        let file = (tempfile::Builder::new().prefix(&prefix).suffix(".partial"))
            .make_in(path.parent().unwrap_or(&path), |path| {
                File::create_new(path)
            })?;
        let writer = BufWriter::with_capacity(1 << 20, file);
        Ok(Self { path, writer })
    }

    /// Durably replaces the file with what was written.
    pub fn commit(self) -> io::Result<()> {
        let file = self.writer.into_inner()?;
        file.as_file().sync_data()?;
        file.persist(&self.path)?;
        sync_parent_directory(&self.path)
    }
}

impl Write for AtomicFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

/// Replaces `path` with the output of `write`, through an [`AtomicFile`].
pub fn write_atomically(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    let mut file = AtomicFile::create(path)?;
    write(&mut file)?;
    file.commit()
}

fn create_ancestors(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|parent| !parent.is_dir()) else {
        return Ok(());
    };
    create_ancestors(parent)?;
    fs::create_dir_all(parent)?;
    sync_parent_directory(parent)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_has_exactly_the_contents_of_the_last_commit() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("missing/ancestors/file");
        let read_file = || fs::read_to_string(&path).unwrap();
        write_atomically(&path, |file| file.write_all(b"old")).unwrap();
        let outcome = write_atomically(&path, |file| {
            file.write_all(b"torn")?;
            file.flush()?;
            Err(io::ErrorKind::StorageFull.into())
        });
        assert_eq!(outcome.unwrap_err().kind(), io::ErrorKind::StorageFull);

        let [first, second] = ["the first", "second"].map(|text| {
            let mut file = AtomicFile::create(&path).unwrap();
            file.write_all(text.as_bytes()).unwrap();
            file.flush().unwrap();
            file
        });
        assert_eq!(read_file(), "old");
        first.commit().unwrap();
        assert_eq!(read_file(), "the first");
        second.commit().unwrap();
        assert_eq!(read_file(), "second");
        assert_eq!(fs::read_dir(path.parent().unwrap()).unwrap().count(), 1);
    }
}
