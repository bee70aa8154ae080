//! The files of one generation of the index.
//!
//! ```text
//! index/ content/    the trees of the first partition
//! H.A/               the trees of the partition after master height H
//! H.boundary         the tip at that height
//! balances.A/        the balance tree
//! ```
//!
//! A replacement gets an *attempt* number A above all others, so work that is still running on its predecessor cannot reach it.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, DescriptorTable, SeqNo,
    SequenceNumberCounter,
    compaction::Leveled,
    config::{BlockSizePolicy, CompressionPolicy, PinningPolicy},
};

use super::{LATEST, Row, verify_manifest};
use crate::{IndexerError, error::Result};

const CACHE_BYTES: u64 = 128 << 20;
const MAX_OPEN_FILES: usize = 512;
const BOUNDARY_EXTENSION: &str = "boundary";
pub(super) const TREE_NAMES: [&str; 2] = ["index", "content"];

/// A directory that is replaced by attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Component {
    /// The partition after this master height.
    Partition(u64),
    Balances,
}

impl Component {
    fn get_stem(self) -> String {
        match self {
            Self::Partition(start_height) => start_height.to_string(),
            Self::Balances => "balances".to_owned(),
        }
    }
}

/// A generation's directory, and what its trees share.
#[derive(Clone)]
pub(super) struct Layout {
    directory: PathBuf,
    cache: Arc<Cache>,
    files: Arc<DescriptorTable>,
}

impl Layout {
    pub fn open(directory: &Path) -> Result<Self> {
        fs::create_dir_all(directory)?;
        Ok(Self {
            directory: directory.to_owned(),
            cache: Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)),
            files: Arc::new(DescriptorTable::new(MAX_OPEN_FILES)),
        })
    }

    /// The stem and the extension of each entry that has both.
    fn list_entries(&self) -> io::Result<Vec<(String, String)>> {
        let mut entries = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let name = entry?.file_name();
            if let Some((stem, extension)) = name.to_string_lossy().split_once('.') {
                entries.push((stem.to_owned(), extension.to_owned()));
            }
        }
        Ok(entries)
    }

    /// The start height of the first partition, and of each that has a directory or a boundary.
    pub fn list_start_heights(&self) -> io::Result<BTreeSet<u64>> {
        let entries = self.list_entries()?.into_iter();
        let heights = entries
            .filter(|(_, extension)| {
                extension == BOUNDARY_EXTENSION || extension.parse::<u64>().is_ok()
            })
            .filter_map(|(stem, _)| stem.parse().ok());
        Ok(heights.chain([0]).collect())
    }

    pub fn get_boundary_path(&self, height: u64) -> PathBuf {
        (self.directory).join(format!("{height}.{BOUNDARY_EXTENSION}"))
    }

    /// Ascending. The first attempt counts even if it has no directory.
    fn list_attempts(&self, component: Component) -> io::Result<BTreeSet<u64>> {
        let (entries, stem) = (self.list_entries()?.into_iter(), component.get_stem());
        let attempts = (entries.filter(|entry| entry.0 == stem))
            .filter_map(|(_, extension)| extension.parse().ok());
        Ok(attempts.chain([0]).collect())
    }

    fn get_attempt_path(&self, component: Component, attempt: u64) -> PathBuf {
        match (component, attempt) {
            (Component::Partition(0), 0) => self.directory.clone(),
            _ => (self.directory).join(format!("{}.{attempt}", component.get_stem())),
        }
    }

    /// A compaction may still create files there, so a failure is left to the next start.
    fn delete_attempt(&self, component: Component, attempt: u64) {
        let path = self.get_attempt_path(component, attempt);
        let paths = match path == self.directory {
            true => TREE_NAMES.map(|name| path.join(name)).into(),
            false => vec![path],
        };
        for path in paths {
            if let Err(error) = fs::remove_dir_all(&path)
                && error.kind() != io::ErrorKind::NotFound
            {
                tracing::warn!(path = %path.display(), %error, "cannot delete a part of the index");
            }
        }
    }

    /// Deletes every attempt of `component` but the newest, whose directory it returns.
    pub fn select_directory(&self, component: Component) -> Result<PathBuf> {
        let mut attempts = self.list_attempts(component)?;
        let path = self.get_attempt_path(component, attempts.pop_last().unwrap_or(0));
        fs::create_dir_all(&path)?;
        rubicon_api::sync_parent_directory(&path)?;
        (attempts.into_iter()).for_each(|attempt| self.delete_attempt(component, attempt));
        Ok(path)
    }

    /// Durably replaces `component` with an empty directory, which it returns.
    pub fn replace_directory(&self, component: Component) -> Result<PathBuf> {
        let attempts = (self.list_entries()?.into_iter()).flat_map(|entry| entry.1.parse::<u64>());
        let attempt = attempts.max().unwrap_or(0) + 1;
        fs::create_dir(self.get_attempt_path(component, attempt))?;
        self.select_directory(component)
    }

    /// Deletes the trees and the boundary of the partition after `start_height`.
    pub fn delete_partition(&self, start_height: u64) -> Result<()> {
        let component = Component::Partition(start_height);
        for attempt in self.list_attempts(component)? {
            // After the rename, neither a crash nor a compaction can leave a part of it under its name.
            let path = self.get_attempt_path(component, attempt);
            let deleted_path = path.with_extension(format!("{attempt}-deleted"));
            if path != self.directory && path.try_exists()? {
                let _ = fs::remove_dir_all(&deleted_path);
                fs::rename(&path, &deleted_path)?;
            }
            self.delete_attempt(component, attempt);
        }
        let path = self.get_boundary_path(start_height);
        if path.try_exists()? {
            fs::remove_file(&path)?;
        }
        rubicon_api::sync_parent_directory(&path)?;
        for (stem, extension) in self.list_entries()? {
            if extension.ends_with("-deleted") {
                let _ = fs::remove_dir_all(self.directory.join(format!("{stem}.{extension}")));
            }
        }
        Ok(())
    }

    /// Opens the tree in `directory`, with the settings that `configure` adds.
    pub fn open_tree(
        &self,
        directory: &Path,
        block_bytes: u32,
        configure: impl FnOnce(Config) -> Config,
    ) -> Result<Tree> {
        verify_manifest(directory).map_err(IndexerError::from_read_error)?;
        let sequence_numbers = SequenceNumberCounter::default();
        let config = Config::new(directory, sequence_numbers.clone(), Default::default())
            .use_cache(self.cache.clone())
            .use_descriptor_table(Some(self.files.clone()))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
            // A whole table's filter has megabytes, which the cache would not keep.
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .data_block_size_policy(BlockSizePolicy::all(block_bytes));
        let rows = configure(config).open()?;
        let highest = rows.get_highest_persisted_seqno();
        sequence_numbers.set(highest.map_or(1, |highest| highest + 1));
        Ok(Tree {
            rows,
            sequence_numbers,
        })
    }
}

/// An LSM tree without a journal.
pub(crate) struct Tree {
    pub rows: AnyTree,
    sequence_numbers: SequenceNumberCounter,
}

impl Tree {
    pub fn insert_rows(&self, rows: Vec<Row>) {
        self.insert_versions(rows, self.sequence_numbers.next());
    }

    /// For rows that no later one replaces. A sequence number of 0 takes one byte, instead of up to four.
    pub fn insert_immutable_rows(&self, rows: Vec<Row>) {
        self.insert_versions(rows, 0);
    }

    fn insert_versions(&self, mut rows: Vec<Row>, sequence_number: SeqNo) {
        // Inserting in key order keeps the memtable's search path in the cache.
        rows.sort_unstable_by(|left, right| left.0[..].cmp(&right.0[..]));
        for (key, value) in rows {
            self.rows.insert(key, value, sequence_number);
        }
    }

    /// Makes the rotated memtables durable. It syncs new files and then renames one, so a power loss leaves all or none.
    pub fn flush_memtables(&self) -> Result<()> {
        (self.rows.flush(&self.rows.get_flush_lock(), LATEST))
            .map_err(IndexerError::from_flush_error)?;
        Ok(())
    }

    /// Compacts until the tree needs no more.
    pub fn compact_tables(&self) -> Result<()> {
        let count_tables =
            || Vec::from_iter((0..).map_while(|level| self.rows.level_table_count(level)));
        let mut table_counts = Vec::new();
        while table_counts != count_tables() {
            table_counts = count_tables();
            self.rows.compact(Arc::new(Leveled::default()), LATEST)?;
        }
        Ok(())
    }
}
