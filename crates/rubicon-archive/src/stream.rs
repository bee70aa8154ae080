//! Streams: the master chain's blocks, or one shard's, in objects named `FIRST-LAST-HASH`.
//!
//! A name determines its content, so copying objects between archives never replaces history.
//! Objects may overlap and may skip heights, so a look-up tries every one that can hold its height.
//! Versions up to 0.5.0 wrote *legacy* objects, named `FIRST`, and `late/HEIGHT` for skipped heights.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rubicon_types::Hash;

use crate::{
    Archive, ArchiveError, Result,
    error::ignore_invalid,
    object::{decode_object, encode_object},
};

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
    /// The heights of the entries that the object holds.
    fn list_heights(&self) -> Vec<u64>;
    /// Compares `entry` with what the object holds at its height.
    fn compare_entry(&self, entry: &Self::Entry) -> EntryStatus;
}

/// The result of [`StreamObject::compare_entry`].
pub(crate) enum EntryStatus {
    /// The entry adds nothing to the object.
    Stored,
    /// The object lacks the entry.
    Skipped,
    Conflicting,
}

/// The directory of everything that was written while `epoch` was the newest epoch.
pub(crate) fn format_epoch_directory(epoch: u32) -> String {
    format!("epoch-{epoch}")
}

/// The last component of an object's name. Names sort by their first height.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ObjectName {
    pub first_height: u64,
    /// `None` for a legacy object.
    pub last_height: Option<u64>,
    text: String,
}

impl ObjectName {
    pub fn parse(text: &str) -> Option<Self> {
        let (first, last) = match Vec::from_iter(text.split('-'))[..] {
            [first] => (first, None),
            [first, last, hash] if hash.bytes().all(|byte| byte.is_ascii_hexdigit()) => {
                (first, Some(last.parse().ok()?))
            }
            _ => return None,
        };
        Some(Self {
            first_height: first.parse().ok()?,
            last_height: last,
            text: text.to_owned(),
        })
    }

    /// The heights that the object may hold.
    pub fn get_height_range(&self) -> RangeInclusive<u64> {
        let max_height = self.first_height.saturating_add(DIRECTORY_HEIGHTS - 1);
        self.first_height..=self.last_height.unwrap_or(u64::MAX).min(max_height)
    }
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

    /// The objects that start in the directory of `height`, ascending.
    pub async fn list_names(&self, height: u64) -> Result<Vec<ObjectName>> {
        let texts = (self.archive.list_objects(&self.format_directory(height))).await?;
        let mut names = Vec::from_iter(texts.iter().filter_map(|text| ObjectName::parse(text)));
        names.sort_unstable();
        Ok(names)
    }

    /// The first heights of those objects.
    pub async fn list_first_heights(&self, height: u64) -> Result<Vec<u64>> {
        let names = self.list_names(height).await?;
        Ok(names.iter().map(|name| name.first_height).collect())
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

    /// Returns `None` if the object does not exist.
    pub async fn read_object<T: StreamObject>(&self, name: &ObjectName) -> Result<Option<T>> {
        let stored = self.archive.read_value(&self.format_name(name)).await?;
        Ok(stored.map(T::unpack_entries))
    }

    async fn read_late_object<T: StreamObject>(&self, height: u64) -> Result<Option<T>> {
        let name = format!("{}/late/{height:012}", self.directory);
        Ok(self.archive.read_value(&name).await?.map(T::unpack_entries))
    }

    /// Stores the object `bytes`, which spans `heights`. Returns `false` if it exists and is intact.
    async fn write_object<T: StreamObject>(
        &self,
        heights: RangeInclusive<u64>,
        bytes: Bytes,
    ) -> Result<bool> {
        let (first, last) = heights.into_inner();
        let (directory, hash) = (self.format_directory(first), Hash::of(&bytes).to_string());
        let name = format!("{directory}/{first:012}-{last:012}-{hash:.16}");
        (self
            .archive
            .create_or_repair_object::<T::Stored>(&name, bytes))
        .await
    }

    /// Like [`Self::write_object`], for the object `source_name` of another archive.
    pub async fn copy_object<T: StreamObject>(
        &self,
        source_name: &str,
        bytes: Bytes,
    ) -> Result<bool> {
        let stored = decode_object(&bytes)
            .map_err(|reason| ArchiveError::new_invalid(source_name, reason))?;
        let heights = T::unpack_entries(stored).list_heights();
        match heights.first().zip(heights.last()) {
            Some((&first, &last)) => self.write_object::<T>(first..=last, bytes).await,
            None => Ok(false),
        }
    }

    /// The objects that may hold one of `heights`. It omits the legacy objects that another one
    /// follows below `heights`, and the previous directory if this one has a lower object.
    async fn list_overlapping_names(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Result<Vec<ObjectName>> {
        let (first, last) = heights.into_inner();
        let mut names = self.list_names(first).await?;
        if names.first().is_none_or(|name| name.first_height > first)
            && let Some(earlier) = first.checked_sub(DIRECTORY_HEIGHTS)
        {
            names.splice(..0, self.list_names(earlier).await?);
        }
        if last / DIRECTORY_HEIGHTS > first / DIRECTORY_HEIGHTS {
            names.extend(self.list_names(last).await?);
        }
        let nearest = names
            .iter()
            .rfind(|name| name.first_height <= first)
            .cloned();
        names.retain(|name| {
            name.first_height <= last
                && *name.get_height_range().end() >= first
                && (name.last_height.is_some() || Some(name) >= nearest.as_ref())
        });
        Ok(names)
    }

    /// Makes the ascending `entries` durable. Those that the stream already holds are compared, and
    /// usually not written again.
    pub async fn append_entries<T: StreamObject>(&self, mut entries: &[T::Entry]) -> Result<()> {
        while let Some(first_height) = entries.first().map(T::get_height) {
            let end_height = first_height + DIRECTORY_HEIGHTS;
            let batch;
            (batch, entries) = entries
                .split_at(entries.partition_point(|entry| T::get_height(entry) < end_height));
            let stored_flags = self.compare_entries::<T>(batch).await?;
            let mut rest = batch;
            for flags in Vec::from_iter(stored_flags.chunk_by(bool::eq)) {
                let run;
                (run, rest) = rest.split_at(flags.len());
                if !flags[0] {
                    let bytes = encode_object(&T::pack_entries(run));
                    self.write_object::<T>(get_height_range::<T>(run), bytes)
                        .await?;
                }
            }
        }
        Ok(())
    }

    /// Returns for each of `entries` whether an intact object holds it.
    async fn compare_entries<T: StreamObject>(&self, entries: &[T::Entry]) -> Result<Vec<bool>> {
        let mut stored_flags = vec![false; entries.len()];
        for name in self
            .list_overlapping_names(get_height_range::<T>(entries))
            .await?
        {
            let Some(object) = ignore_invalid(self.read_object::<T>(&name).await)? else {
                continue;
            };
            for (entry, is_stored) in entries.iter().zip(&mut stored_flags) {
                match object.compare_entry(entry) {
                    EntryStatus::Stored => *is_stored = true,
                    EntryStatus::Skipped => {}
                    EntryStatus::Conflicting => {
                        return Err(ArchiveError::Conflict(format!(
                            "{} has another block at height {}",
                            self.format_name(&name),
                            T::get_height(entry)
                        )));
                    }
                }
            }
        }
        Ok(stored_flags)
    }

    fn format_directory(&self, height: u64) -> String {
        format!("{}/{:09}", self.directory, height / DIRECTORY_HEIGHTS)
    }

    fn format_name(&self, name: &ObjectName) -> String {
        format!("{}/{}", self.format_directory(name.first_height), name.text)
    }
}

/// `entries` must not be empty.
fn get_height_range<T: StreamObject>(entries: &[T::Entry]) -> RangeInclusive<u64> {
    T::get_height(&entries[0])..=T::get_height(&entries[entries.len() - 1])
}

/// Reads a stream through a cache of the objects that were used last.
pub(crate) struct StreamReader<T> {
    stream: Stream,
    /// The lock makes concurrent readers of one object download it once.
    cache: tokio::sync::Mutex<ObjectCache<T>>,
}

struct ObjectCache<T> {
    objects: VecDeque<Arc<T>>,
    /// The heights in the legacy objects near the last look-up, by first height. Without them, each
    /// look-up of a missing height would download all of these objects.
    legacy_heights: BTreeMap<u64, Vec<u64>>,
}

impl<T: StreamObject> StreamReader<T> {
    pub fn new(stream: Stream) -> Self {
        Self {
            stream,
            cache: tokio::sync::Mutex::new(ObjectCache {
                objects: VecDeque::new(),
                legacy_heights: BTreeMap::new(),
            }),
        }
    }

    /// The first result of `select` among the objects that may hold `height`. An object that cannot
    /// be read is an error only if there is no such result.
    pub async fn find_entry<R>(
        &self,
        height: u64,
        select: impl Fn(&Arc<T>) -> Option<R>,
    ) -> Result<Option<R>> {
        let ObjectCache {
            objects,
            legacy_heights,
        } = &mut *self.cache.lock().await;
        for index in 0..objects.len() {
            if let Some(entry) = select(&objects[index]) {
                objects.swap(0, index);
                return Ok(Some(entry));
            }
        }
        legacy_heights.retain(|first, _| first.abs_diff(height) < 2 * DIRECTORY_HEIGHTS);
        let (mut result, mut nearest, mut has_legacy_name) = (Ok(None), None, false);
        for directory_height in [Some(height), height.checked_sub(DIRECTORY_HEIGHTS)]
            .into_iter()
            .flatten()
        {
            let mut names = self.stream.list_names(directory_height).await?;
            names.retain(|name| name.first_height <= height);
            nearest = nearest.or(names.last().cloned());
            for name in names.into_iter().rev() {
                let is_legacy = name.last_height.is_none();
                has_legacy_name |= is_legacy;
                let known_heights = legacy_heights.get(&name.first_height).filter(|_| is_legacy);
                if !name.get_height_range().contains(&height)
                    || known_heights.is_some_and(|heights| !heights.contains(&height))
                {
                    continue;
                }
                match self.stream.read_object::<T>(&name).await {
                    Ok(Some(object)) => {
                        if is_legacy {
                            legacy_heights.insert(name.first_height, object.list_heights());
                        }
                        let object = Arc::new(object);
                        if let Some(entry) = select(&object) {
                            objects.push_front(object);
                            objects.truncate(CACHED_OBJECT_COUNT);
                            return Ok(Some(entry));
                        }
                    }
                    Ok(None) => {}
                    // A damaged legacy object is taken to end where the next object starts.
                    Err(ArchiveError::Invalid { .. })
                        if result.is_err() || (is_legacy && nearest.as_ref() != Some(&name)) => {}
                    Err(error) => result = Err(error),
                }
            }
        }
        if has_legacy_name
            && let Some(late) = self.stream.read_late_object(height).await?
            && let Some(entry) = select(&Arc::new(late))
        {
            return Ok(Some(entry));
        }
        result
    }
}
