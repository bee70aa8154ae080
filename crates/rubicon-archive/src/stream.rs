//! Streams: the master chain's blocks, or one shard's, in objects named by their first height.
//!
//! An intact object is never replaced. It starts at the first entry that no earlier object holds,
//! and ends before the next object. Concurrent writers therefore compete for the same name.
//! An entry that an object's writer skipped as lost is stored in a *late* object of its own.

use std::{cmp::Reverse, collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Archive, ArchiveError, Result, error::ignore_invalid, object::encode_object};

/// The heights per directory. An object spans fewer, so a look-up lists at most two directories.
pub(crate) const DIRECTORY_HEIGHTS: u64 = 4096;
/// A sequential reader needs the current object, and the previous one for parents and backlogs.
const CACHED_OBJECT_COUNT: usize = 2;

/// The decoded content of one object of a stream.
pub(crate) trait StreamObject: Sized {
    /// What a writer appends.
    type Entry;
    /// The Borsh value of the object.
    type Stored: BorshSerialize + BorshDeserialize;

    fn get_height(entry: &Self::Entry) -> u64;
    fn pack_entries(entries: &[Self::Entry]) -> Self::Stored;
    fn unpack_entries(stored: Self::Stored) -> Self;
    /// The height of the last entry; 0 if there is none.
    fn get_last_height(&self) -> u64;
    /// Compares `entry` with what the object holds at its height.
    fn compare_entry(&self, entry: &Self::Entry) -> EntryStatus;
}

/// The result of [`StreamObject::compare_entry`].
pub(crate) enum EntryStatus {
    /// The entry adds nothing to the object.
    Stored,
    /// The object's writer skipped the entry as lost.
    Skipped,
    Conflicting,
}

/// The directory of everything that was written while `epoch` was the newest epoch.
pub(crate) fn format_epoch_directory(epoch: u32) -> String {
    format!("epoch-{epoch}")
}

#[derive(Clone)]
pub(crate) struct Stream {
    archive: Archive,
    directory: String,
}

impl Stream {
    pub fn new(archive: &Archive, epoch: u32, name: &str) -> Self {
        Self {
            archive: archive.clone(),
            directory: format!("{}/{name}", format_epoch_directory(epoch)),
        }
    }

    /// The first heights of the objects that start in the directory of `height`, ascending.
    pub async fn list_first_heights(&self, height: u64) -> Result<Vec<u64>> {
        let names = self
            .archive
            .list_objects(&self.format_directory(height))
            .await?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// A height in each directory of objects, descending.
    pub async fn list_directory_heights(&self) -> Result<Vec<u64>> {
        let names = self.archive.list_directories(&self.directory).await?;
        let numbers = names.iter().filter_map(|name| name.parse::<u32>().ok());
        let mut heights =
            Vec::from_iter(numbers.map(|number| u64::from(number) * DIRECTORY_HEIGHTS));
        heights.sort_unstable_by_key(|height| Reverse(*height));
        Ok(heights)
    }

    /// The highest first height of an object up to `height`, and the next one in that directory.
    async fn find_neighbors(&self, height: u64) -> Result<(Option<u64>, Option<u64>)> {
        let first_heights = self.list_first_heights(height).await?;
        let (lower, higher) =
            first_heights.split_at(first_heights.partition_point(|first| *first <= height));
        let previous = match (lower.last(), height.checked_sub(DIRECTORY_HEIGHTS)) {
            (None, Some(earlier)) => self.list_first_heights(earlier).await?.pop(),
            (previous, _) => previous.copied(),
        };
        Ok((previous, higher.first().copied()))
    }

    /// The object at `first_height` with that height, if it reaches `height`.
    pub async fn read_object<T: StreamObject>(
        &self,
        first_height: Option<u64>,
        height: u64,
    ) -> Result<Option<(u64, T)>> {
        let Some(first_height) = first_height else {
            return Ok(None);
        };
        let name = self.format_name(first_height);
        let object = self.archive.read_value(&name).await?.map(T::unpack_entries);
        let object = object.filter(|object| object.get_last_height() >= height);
        Ok(object.map(|object| (first_height, object)))
    }

    /// The object whose range of heights includes `height`, with its first height.
    async fn find_object<T: StreamObject>(&self, height: u64) -> Result<Option<(u64, T)>> {
        let (previous, _) = self.find_neighbors(height).await?;
        self.read_object(previous, height).await
    }

    fn format_late_name(&self, height: u64) -> String {
        format!("{}/late/{height:012}", self.directory)
    }

    /// Makes `entry` durable, given the `object` at `first_height` whose range includes it.
    async fn merge_entry<T: StreamObject>(
        &self,
        first_height: u64,
        object: &T,
        entry: &T::Entry,
    ) -> Result<()> {
        let height = T::get_height(entry);
        let name = match object.compare_entry(entry) {
            EntryStatus::Stored => return Ok(()),
            EntryStatus::Conflicting => self.format_name(first_height),
            EntryStatus::Skipped => {
                let name = self.format_late_name(height);
                let bytes = encode_object(&T::pack_entries(std::slice::from_ref(entry)));
                let has_entry = |late: T| matches!(late.compare_entry(entry), EntryStatus::Stored);
                if (self.archive)
                    .create_or_repair_object::<T::Stored>(&name, bytes)
                    .await?
                    || self.read_late_object(height).await?.is_some_and(has_entry)
                {
                    return Ok(());
                }
                name
            }
        };
        Err(ArchiveError::Conflict(format!(
            "{name} has another block at height {height}"
        )))
    }

    /// The late object for `height`, if there is one.
    pub async fn read_late_object<T: StreamObject>(&self, height: u64) -> Result<Option<T>> {
        let stored = self
            .archive
            .read_value(&self.format_late_name(height))
            .await?;
        Ok(stored.map(T::unpack_entries))
    }

    fn format_directory(&self, height: u64) -> String {
        format!("{}/{:09}", self.directory, height / DIRECTORY_HEIGHTS)
    }

    fn format_name(&self, first_height: u64) -> String {
        format!("{}/{first_height:012}", self.format_directory(first_height))
    }
}

/// Appends consecutive runs of entries to a stream.
pub(crate) struct StreamWriter {
    stream: Stream,
    /// The first height of the last object that this writer created, which it need not read.
    created_height: Option<u64>,
}

impl StreamWriter {
    pub fn new(stream: Stream) -> Self {
        Self {
            stream,
            created_height: None,
        }
    }

    /// Makes `entries` durable. Those that the stream already holds are compared, not written.
    /// They must be above those of earlier calls.
    pub async fn append_entries<T: StreamObject>(
        &mut self,
        mut entries: &[T::Entry],
    ) -> Result<()> {
        let stream = &self.stream;
        while let Some(height) = entries.first().map(T::get_height) {
            let count_below =
                |end_height| entries.partition_point(|entry| T::get_height(entry) < end_height);
            let (previous, mut next) = stream.find_neighbors(height).await?;
            let previous = previous.filter(|_| previous != self.created_height);
            if let Some((first_height, object)) =
                ignore_invalid(stream.read_object::<T>(previous, height).await)?
            {
                let (stored, rest) =
                    entries.split_at(count_below(object.get_last_height().saturating_add(1)));
                for entry in stored {
                    stream.merge_entry(first_height, &object, entry).await?;
                }
                entries = rest;
                continue;
            }
            let max_end_height = height + DIRECTORY_HEIGHTS;
            let directory_end_height = (height + 1).next_multiple_of(DIRECTORY_HEIGHTS);
            if next.is_none() && count_below(directory_end_height) < entries.len() {
                next = (stream.list_first_heights(max_end_height).await?)
                    .first()
                    .copied();
            }
            let end_height = next.unwrap_or(u64::MAX).min(max_end_height);
            let (packed, rest) = entries.split_at(count_below(end_height));
            let (name, bytes) = (
                stream.format_name(height),
                encode_object(&T::pack_entries(packed)),
            );
            if (stream.archive)
                .create_or_repair_object::<T::Stored>(&name, bytes)
                .await?
            {
                (entries, self.created_height) = (rest, Some(height));
            } else if stream
                .read_object::<T>(Some(height), height)
                .await?
                .is_none()
            {
                return Err(ArchiveError::new_invalid(
                    name,
                    format!("it lacks height {height}"),
                ));
            }
        }
        Ok(())
    }
}

/// Reads a stream through a cache of the objects that were used last.
pub(crate) struct StreamReader<T> {
    pub stream: Stream,
    /// The lock makes concurrent readers of one object download it once.
    cache: tokio::sync::Mutex<VecDeque<(u64, Arc<T>)>>,
}

impl<T: StreamObject> StreamReader<T> {
    pub fn new(stream: Stream) -> Self {
        Self {
            stream,
            cache: Default::default(),
        }
    }

    /// The object whose range of heights includes `height`.
    pub async fn find_object(&self, height: u64) -> Result<Option<Arc<T>>> {
        let mut cache = self.cache.lock().await;
        let index = (cache.iter())
            .position(|(first, object)| (*first..=object.get_last_height()).contains(&height));
        let (first_height, object) = match index.and_then(|index| cache.remove(index)) {
            Some(cached) => cached,
            None => match self.stream.find_object(height).await? {
                Some((first_height, object)) => (first_height, Arc::new(object)),
                None => return Ok(None),
            },
        };
        cache.push_front((first_height, object.clone()));
        cache.truncate(CACHED_OBJECT_COUNT);
        Ok(Some(object))
    }
}
