//! Streams: the master chain's blocks, or one shard's, in objects named by their first height.
//!
//! An object is only ever created, never replaced, and starts at the first entry that no earlier
//! object holds. Concurrent writers therefore compete for the same name, and objects never overlap.
//! An entry that an object's writer skipped as lost is stored in a *late* object of its own.

use std::{collections::VecDeque, sync::Arc};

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

    /// The object whose range of heights includes `height`, with its first height.
    async fn find_object<T: StreamObject>(&self, height: u64) -> Result<Option<(u64, T)>> {
        for listed_height in [Some(height), height.checked_sub(DIRECTORY_HEIGHTS)]
            .into_iter()
            .flatten()
        {
            let first_heights = self.list_first_heights(listed_height).await?;
            if let Some(first_height) = first_heights.into_iter().rfind(|first| *first <= height) {
                let stored = self
                    .archive
                    .read_value(&self.format_name(first_height))
                    .await?;
                let object = stored
                    .map(T::unpack_entries)
                    .filter(|object| object.get_last_height() >= height);
                return Ok(object.map(|object| (first_height, object)));
            }
        }
        Ok(None)
    }

    /// The height below which a new object that starts at `height` must end.
    async fn find_end_height(&self, height: u64) -> Result<u64> {
        let max_end_height = height + DIRECTORY_HEIGHTS;
        let mut first_heights = self.list_first_heights(height).await?;
        first_heights.extend(self.list_first_heights(max_end_height).await?);
        Ok(first_heights
            .into_iter()
            .filter(|first| *first > height)
            .fold(max_end_height, u64::min))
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
                if self.archive.create_object(&name, bytes).await?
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
    /// Whether the last appended entry ends an object, so that the next one needs no look-up.
    is_at_boundary: bool,
}

impl StreamWriter {
    pub fn new(stream: Stream) -> Self {
        Self {
            stream,
            is_at_boundary: false,
        }
    }

    /// Makes `entries` durable. Those that the stream already holds are compared, not written.
    /// After an error, the call can be repeated.
    pub async fn append_entries<T: StreamObject>(
        &mut self,
        mut entries: &[T::Entry],
    ) -> Result<()> {
        let stream = &self.stream;
        while let Some(height) = entries.first().map(T::get_height) {
            let count_below =
                |end_height| entries.partition_point(|entry| T::get_height(entry) < end_height);
            let was_at_boundary = std::mem::take(&mut self.is_at_boundary);
            let end_height = if was_at_boundary {
                height + DIRECTORY_HEIGHTS
            } else if let Some((first_height, object)) =
                ignore_invalid(stream.find_object::<T>(height).await)?
            {
                let (stored, rest) =
                    entries.split_at(count_below(object.get_last_height().saturating_add(1)));
                for entry in stored {
                    stream.merge_entry(first_height, &object, entry).await?;
                }
                entries = rest;
                continue;
            } else {
                stream.find_end_height(height).await?
            };
            let (packed, rest) = entries.split_at(count_below(end_height));
            let (name, bytes) = (
                stream.format_name(height),
                encode_object(&T::pack_entries(packed)),
            );
            if stream.archive.create_object(&name, bytes).await? {
                (entries, self.is_at_boundary) = (rest, rest.is_empty());
            } else if !was_at_boundary && stream.find_object::<T>(height).await?.is_none() {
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
