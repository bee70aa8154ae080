//! Streams: the master chain's blocks, or one shard's, in objects.
//!
//! A *primary* object is named `FIRST`. It starts above the primary one before it, and ends below
//! the next, so concurrent writers compete for one name. Release 0.5.0 also wrote
//! `late/HEIGHT` objects. A *unique* object is named `FIRST-LAST-HASH`, so no copy between
//! archives can replace it with other content. Copies can make any objects overlap, so a look-up
//! tries every one that can hold its height.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_types::Hash;

use crate::{
    Archive, ArchiveError, Result,
    error::ignore_invalid,
    object::{decode_object, encode_object},
};

/// The heights per directory. An object spans fewer, so a look-up lists at most two directories.
pub(crate) const DIRECTORY_HEIGHTS: u64 = 4096;
/// The subdirectory of a stream that has the directories of its unique objects.
pub(crate) const UNIQUE_DIRECTORY: &str = "unique";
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

/// The inverse of [`format_epoch_directory`].
pub(crate) fn parse_epoch_directory(name: &str) -> Option<u32> {
    name.strip_prefix("epoch-")?.parse().ok()
}

/// The last component of an object's name. Names sort by their first height.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ObjectName {
    pub first_height: u64,
    /// `None` for a primary object.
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

    pub fn is_primary(&self) -> bool {
        self.last_height.is_none()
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
        let mut names = Vec::new();
        for is_primary in [true, false] {
            let directory = self.format_directory(height, is_primary);
            let texts = self.archive.list_objects(&directory).await?;
            let parsed = texts.iter().filter_map(|text| ObjectName::parse(text));
            names.extend(parsed.filter(|name| name.is_primary() == is_primary));
        }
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
        let mut names = self.archive.list_directories(&self.directory).await?;
        if names.iter().any(|name| name == UNIQUE_DIRECTORY) {
            let directory = format!("{}/{UNIQUE_DIRECTORY}", self.directory);
            names.extend(self.archive.list_directories(&directory).await?);
        }
        let numbers = names.iter().filter_map(|name| name.parse::<u32>().ok());
        let mut heights =
            Vec::from_iter(numbers.map(|number| u64::from(number) * DIRECTORY_HEIGHTS));
        heights.sort_unstable_by_key(|height| Reverse(*height));
        heights.dedup();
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

    /// Returns `false` if an intact primary object starts at `first_height`.
    async fn write_primary_object<T: StreamObject>(
        &self,
        first_height: u64,
        bytes: Bytes,
    ) -> Result<bool> {
        let directory = self.format_directory(first_height, true);
        let name = format!("{directory}/{first_height:012}");
        (self
            .archive
            .create_or_repair_object::<T::Stored>(&name, bytes))
        .await
    }

    /// Stores `bytes`, which span `heights`. Returns `false` if that object exists and is intact.
    async fn write_unique_object<T: StreamObject>(
        &self,
        heights: RangeInclusive<u64>,
        bytes: Bytes,
    ) -> Result<bool> {
        let (first, last) = heights.into_inner();
        let (directory, hash) = (
            self.format_directory(first, false),
            Hash::of(&bytes).to_string(),
        );
        let name = format!("{directory}/{first:012}-{last:012}-{hash:.16}");
        (self
            .archive
            .create_or_repair_object::<T::Stored>(&name, bytes))
        .await
    }

    /// Stores the object `source_path` of another archive. It keeps its `name`, unless a primary
    /// object spans that height. Returns `false` if this stream has it.
    pub async fn copy_object<T: StreamObject>(
        &self,
        source_path: &str,
        name: &ObjectName,
        bytes: Bytes,
    ) -> Result<bool> {
        let stored = decode_object(&bytes)
            .map_err(|reason| ArchiveError::new_invalid(source_path, reason))?;
        let heights = T::unpack_entries(stored).list_heights();
        let Some((&first, &last)) = heights.first().zip(heights.last()) else {
            return Ok(false);
        };
        if name.is_primary() {
            let height = name.first_height;
            if self.is_primary_name_free::<T>(height).await?
                && self
                    .write_primary_object::<T>(height, bytes.clone())
                    .await?
            {
                return Ok(true);
            }
        }
        self.write_unique_object::<T>(first..=last, bytes).await
    }

    /// Copies the intact objects of `source` that hold `height`. Returns whether any was new.
    pub async fn copy_objects_at<T: StreamObject>(
        &self,
        source: &Self,
        height: u64,
    ) -> Result<bool> {
        let mut is_added = false;
        for name in source.list_overlapping_names(height..=height).await? {
            let path = source.format_name(&name);
            if let Some(bytes) = ignore_invalid(source.archive.get_object(&path).await)?
                && let Ok(stored) = decode_object(&bytes)
                && T::unpack_entries(stored).list_heights().contains(&height)
                && ignore_invalid(self.archive.get_object(&self.format_name(&name)).await)?.as_ref()
                    != Some(&bytes)
            {
                is_added |= self.copy_object::<T>(&path, &name, bytes).await?;
            }
        }
        Ok(is_added)
    }

    /// Whether no intact primary object spans `height`.
    async fn is_primary_name_free<T: StreamObject>(&self, height: u64) -> Result<bool> {
        let mut names = self.list_overlapping_names(height..=height).await?;
        names.retain(ObjectName::is_primary);
        Ok(self.compare_entries::<T>(&names, &[]).await?.1 <= height)
    }

    /// Rewrites each missing or damaged primary object at `heights` that has an intact unique copy.
    /// A look-up would read only the copy. Returns their number.
    pub async fn repair_primary_objects<T: StreamObject>(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Result<u64> {
        let (first, last, mut repair_count) = (*heights.start(), *heights.end(), 0);
        for directory in (first / DIRECTORY_HEIGHTS).saturating_sub(1)..=last / DIRECTORY_HEIGHTS {
            for name in self.list_names(directory * DIRECTORY_HEIGHTS).await? {
                if name.last_height >= Some(first)
                    && name.first_height <= last
                    && self.is_primary_name_free::<T>(name.first_height).await?
                    && let Some(bytes) =
                        ignore_invalid(self.archive.get_object(&self.format_name(&name)).await)?
                    && decode_object::<T::Stored>(&bytes).is_ok()
                {
                    repair_count += u64::from(
                        self.write_primary_object::<T>(name.first_height, bytes)
                            .await?,
                    );
                }
            }
        }
        Ok(repair_count)
    }

    /// The objects that may hold one of `heights`. It omits the primary objects that another one
    /// follows below `heights`, and the previous directory if this one has a lower primary object.
    async fn list_overlapping_names(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Result<Vec<ObjectName>> {
        let (first, last) = heights.into_inner();
        let is_lower = |name: &&ObjectName| name.is_primary() && name.first_height <= first;
        let mut names = self.list_names(first).await?;
        if !names.iter().any(|name| is_lower(&name))
            && let Some(earlier) = first.checked_sub(DIRECTORY_HEIGHTS)
        {
            names.splice(..0, self.list_names(earlier).await?);
        }
        if last / DIRECTORY_HEIGHTS > first / DIRECTORY_HEIGHTS {
            names.extend(self.list_names(last).await?);
        }
        let nearest = names.iter().rfind(is_lower).cloned();
        names.retain(|name| {
            name.first_height <= last
                && *name.get_height_range().end() >= first
                && (!name.is_primary() || Some(name) >= nearest.as_ref())
        });
        Ok(names)
    }

    /// Returns for each of `entries` whether an intact object among `names` holds it, and the lowest
    /// height above the intact primary ones.
    async fn compare_entries<T: StreamObject>(
        &self,
        names: &[ObjectName],
        entries: &[T::Entry],
    ) -> Result<(Vec<bool>, u64)> {
        let (mut stored_flags, mut free_height) = (vec![false; entries.len()], 0);
        for name in names {
            let Some(object) = ignore_invalid(self.read_object::<T>(name).await)? else {
                continue;
            };
            if name.is_primary() {
                let last_height = object.list_heights().pop().unwrap_or(0);
                free_height = last_height.max(name.first_height).saturating_add(1);
            }
            for (entry, is_stored) in entries.iter().zip(&mut stored_flags) {
                match object.compare_entry(entry) {
                    EntryStatus::Stored => *is_stored = true,
                    EntryStatus::Skipped => {}
                    EntryStatus::Conflicting => {
                        return Err(ArchiveError::Conflict(format!(
                            "{} has another block at height {}",
                            self.format_name(name),
                            T::get_height(entry)
                        )));
                    }
                }
            }
        }
        Ok((stored_flags, free_height))
    }

    fn format_directory(&self, height: u64, is_primary: bool) -> String {
        let number = height / DIRECTORY_HEIGHTS;
        match is_primary {
            true => format!("{}/{number:09}", self.directory),
            false => format!("{}/{UNIQUE_DIRECTORY}/{number:09}", self.directory),
        }
    }

    fn format_name(&self, name: &ObjectName) -> String {
        let directory = self.format_directory(name.first_height, name.is_primary());
        format!("{directory}/{}", name.text)
    }
}

/// Appends runs of entries to a stream.
pub(crate) struct StreamWriter {
    stream: Stream,
    /// The first height of the last primary object that this writer created, which it need not read.
    created_height: Option<u64>,
    /// A lost archive may have had the entries up to this height, and a copy of its backup may
    /// replace a primary object that starts there. Such an object gets a unique copy.
    pub max_refill_height: u64,
}

impl StreamWriter {
    pub fn new(stream: Stream) -> Self {
        Self {
            stream,
            created_height: None,
            max_refill_height: 0,
        }
    }

    /// Makes the ascending `entries` durable. Those that the stream already holds are compared, not
    /// written. They must be above those of earlier calls.
    pub async fn append_entries<T: StreamObject>(
        &mut self,
        mut entries: &[T::Entry],
    ) -> Result<()> {
        // The first height of the last primary object that another writer created first.
        let mut taken_height = None;
        while let Some(first) = entries.first().map(T::get_height) {
            let select_below = |end_height| {
                &entries[..entries.partition_point(|entry| T::get_height(entry) < end_height)]
            };
            let mut run = select_below(first + DIRECTORY_HEIGHTS);
            let mut names = (self
                .stream
                .list_overlapping_names(get_height_range::<T>(run)))
            .await?;
            let is_next = |name: &&ObjectName| name.is_primary() && name.first_height > first;
            if let Some(next) = names.iter().find(is_next) {
                run = select_below(next.first_height);
            }
            let last = *get_height_range::<T>(run).end();
            names.retain(|name| {
                name.first_height <= last
                    && !(name.is_primary() && Some(name.first_height) == self.created_height)
            });
            let (stored_flags, free_height) = self.stream.compare_entries::<T>(&names, run).await?;
            let mut count = (stored_flags.iter())
                .take_while(|&&is_stored| is_stored == stored_flags[0])
                .count();
            if !stored_flags[0] {
                if first < free_height {
                    count = count.min(select_below(free_height).len());
                }
                let is_primary = first >= free_height && taken_height != Some(first);
                if !self.write_run::<T>(&run[..count], is_primary).await? {
                    taken_height = Some(first);
                    continue;
                }
            }
            entries = &entries[count..];
        }
        Ok(())
    }

    /// Returns `false`, and writes nothing, if `is_primary` and that name is taken.
    async fn write_run<T: StreamObject>(
        &mut self,
        run: &[T::Entry],
        is_primary: bool,
    ) -> Result<bool> {
        let (heights, bytes) = (
            get_height_range::<T>(run),
            encode_object(&T::pack_entries(run)),
        );
        let (stream, first) = (&self.stream, *heights.start());
        if is_primary {
            if !stream
                .write_primary_object::<T>(first, bytes.clone())
                .await?
            {
                return Ok(false);
            }
            self.created_height = Some(first);
        }
        if !is_primary || first <= self.max_refill_height {
            stream.write_unique_object::<T>(heights, bytes).await?;
        }
        Ok(true)
    }
}

/// `entries` must not be empty.
fn get_height_range<T: StreamObject>(entries: &[T::Entry]) -> RangeInclusive<u64> {
    T::get_height(&entries[0])..=T::get_height(&entries[entries.len() - 1])
}

/// The last height of each primary object that a look-up has passed, by stream and first height.
/// It outlives a reader's other caches, because each check of a gap would download all of them again.
pub(crate) type ObjectEnds = Arc<Mutex<BTreeMap<(String, u64), u64>>>;

/// Reads a stream through a cache of the objects that were used last.
pub(crate) struct StreamReader<T> {
    stream: Stream,
    /// The lock makes concurrent readers of one object download it once.
    cache: tokio::sync::Mutex<ObjectCache<T>>,
    object_ends: ObjectEnds,
}

struct ObjectCache<T> {
    objects: VecDeque<Arc<T>>,
    /// The heights in the primary objects near the last look-up, by first height. Without them, each
    /// look-up of a missing height would download all of these objects.
    primary_heights: BTreeMap<u64, Vec<u64>>,
}

impl<T: StreamObject> StreamReader<T> {
    pub fn new(stream: Stream, object_ends: ObjectEnds) -> Self {
        Self {
            stream,
            object_ends,
            cache: tokio::sync::Mutex::new(ObjectCache {
                objects: VecDeque::new(),
                primary_heights: BTreeMap::new(),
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
            primary_heights,
        } = &mut *self.cache.lock().await;
        for index in 0..objects.len() {
            if let Some(entry) = select(&objects[index]) {
                objects.swap(0, index);
                return Ok(Some(entry));
            }
        }
        primary_heights.retain(|first, _| first.abs_diff(height) < 2 * DIRECTORY_HEIGHTS);
        let (mut result, mut nearest, mut has_primary_name) = (Ok(None), None, false);
        for directory_height in [Some(height), height.checked_sub(DIRECTORY_HEIGHTS)]
            .into_iter()
            .flatten()
        {
            let mut names = self.stream.list_names(directory_height).await?;
            names.retain(|name| name.first_height <= height);
            nearest = nearest.or(names.last().map(|name| name.first_height));
            for name in names.into_iter().rev() {
                let is_primary = name.is_primary();
                has_primary_name |= is_primary;
                let known_heights = primary_heights
                    .get(&name.first_height)
                    .filter(|_| is_primary);
                let is_passed = is_primary && nearest != Some(name.first_height);
                let key = (self.stream.directory.clone(), name.first_height);
                let end = (self.object_ends.lock().get(&key).copied()).filter(|_| is_passed);
                if !name.get_height_range().contains(&height)
                    || end.is_some_and(|last_height| last_height < height)
                    || known_heights.is_some_and(|heights| !heights.contains(&height))
                {
                    continue;
                }
                match self.stream.read_object::<T>(&name).await {
                    Ok(Some(object)) => {
                        if is_passed {
                            let last_height = object.list_heights().pop().unwrap_or(0);
                            self.object_ends.lock().insert(key, last_height);
                        }
                        if is_primary {
                            primary_heights.insert(name.first_height, object.list_heights());
                        }
                        let object = Arc::new(object);
                        if let Some(entry) = select(&object) {
                            objects.push_front(object);
                            objects.truncate(CACHED_OBJECT_COUNT);
                            return Ok(Some(entry));
                        }
                    }
                    Ok(None) => {}
                    // A damaged primary object is taken to end where the next object starts.
                    Err(ArchiveError::Invalid { .. }) if result.is_err() || is_passed => {}
                    Err(error) => result = Err(error),
                }
            }
        }
        if has_primary_name
            && let Some(late) = self.stream.read_late_object(height).await?
            && let Some(entry) = select(&Arc::new(late))
        {
            return Ok(Some(entry));
        }
        result
    }
}
