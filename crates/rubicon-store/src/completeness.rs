//! Whether a directory holds everything that its process has ever synced.
//!
//! An empty directory, a restored copy and new damage each make the store *incomplete*. An empty
//! file records that until the process has made up for the loss, or an operator confirms the start.
//!
//! A copy is recognized by markers: empty files whose names hold a fingerprint of a segment's inode
//! number and birth time. Other markers name the damage that an earlier run has already seen. One
//! more empty file names the log's length at the last opening or closing.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use rubicon_runtime::Runtime;
use rubicon_types::encode;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Damage, Disk, FileMetadata, Result, Store,
    error::IoContext,
    file_name::{FileName, Marker, MarkerKind},
    record::SegmentId,
    recovery::{Recovery, report_damage},
    store::StoreState,
    synced_length::read_synced_length,
};

pub(crate) const INCOMPLETE_FILE: &str = "incomplete";
const LENGTH_FILE_PREFIX: &str = "length.";
const CONFIRMATION_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The timestamps that one system call sets differ by less than this.
const TIMESTAMP_TOLERANCE_NS: i128 = 100_000_000;
/// One recursive `chown` or `cp --link` reaches all files of a directory within this time.
const TRAVERSAL_TOLERANCE_NS: i128 = 10_000_000_000;

/// An operator's statement about one run. It is a file, which the store deletes when it reads it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confirmation {
    /// The wall clock is right.
    Clock,
    /// The wall clock is right, and no newer data than this directory's has ever existed.
    Start,
}

impl Confirmation {
    /// The name of the file in the data directory.
    pub fn file_name(self) -> &'static str {
        match self {
            Self::Clock => "confirm_clock",
            Self::Start => "confirm_start",
        }
    }

    /// Confirms the current or next run of the process that uses `disk`.
    pub fn write_file(self, disk: &dyn Disk) -> Result<()> {
        create_empty_file(disk, self.file_name())?;
        sync_directory(disk)
    }
}

/// Writes a [`Confirmation::Start`] to `disk`.
pub fn confirm_start(disk: &dyn Disk) -> Result<()> {
    Confirmation::Start.write_file(disk)
}

/// Whether a store has been opened on `disk`.
pub fn contains_log(disk: &dyn Disk) -> Result<bool> {
    Ok((FileName::list(disk)?.iter()).any(|name| matches!(name, FileName::Segment(_))))
}

#[derive(Default)]
pub(crate) struct Completeness {
    is_incomplete: AtomicBool,
    is_start_confirmed: AtomicBool,
    is_clock_confirmed: AtomicBool,
}

impl Store {
    /// Whether records that this process once synced may be missing: the directory was empty, a
    /// restored copy or newly damaged, at this start or at one since [`Store::mark_complete`].
    pub fn is_incomplete(&self) -> bool {
        (self.shared.completeness.is_incomplete).load(Ordering::Acquire)
    }

    /// Whether an operator has confirmed this run. That also makes the store complete.
    pub fn is_start_confirmed(&self) -> bool {
        (self.shared.completeness.is_start_confirmed).load(Ordering::Acquire)
    }

    /// Whether an operator has confirmed the wall clock for this run.
    pub fn is_clock_confirmed(&self) -> bool {
        (self.shared.completeness.is_clock_confirmed).load(Ordering::Acquire)
            || self.is_start_confirmed()
    }

    /// Syncs, and then records that the log accounts for everything that was lost.
    pub async fn mark_complete(&self) -> Result<()> {
        self.sync().await?;
        self.set_incomplete(false).await
    }

    /// Records a loss that opening did not find, such as an unreadable record in a sealed segment.
    pub async fn mark_incomplete(&self) -> Result<()> {
        self.set_incomplete(!self.is_start_confirmed()).await
    }

    async fn set_incomplete(&self, is_incomplete: bool) -> Result<()> {
        let update = move |shared: &StoreState| shared.set_incomplete(is_incomplete);
        (self.shared.run_io(update).await).map_err(|error| self.shared.fail(error))
    }
}

impl StoreState {
    pub(crate) fn load_completeness(&self) -> Result<()> {
        let is_incomplete = self.open_file(INCOMPLETE_FILE)?.is_some();
        (self.completeness.is_incomplete).store(is_incomplete, Ordering::Release);
        Ok(())
    }

    fn set_incomplete(&self, is_incomplete: bool) -> Result<()> {
        match is_incomplete {
            true => create_empty_file(&*self.disk, INCOMPLETE_FILE)?,
            false => self.remove_file(INCOMPLETE_FILE)?,
        }
        sync_directory(&*self.disk)?;
        (self.completeness.is_incomplete).store(is_incomplete, Ordering::Release);
        Ok(())
    }

    pub(crate) fn consume_confirmation(&self) -> Result<()> {
        if self.take_confirmation(Confirmation::Clock)? {
            (self.completeness.is_clock_confirmed).store(true, Ordering::Release);
            tracing::info!("clock confirmed");
        }
        if self.take_confirmation(Confirmation::Start)? {
            self.set_incomplete(false)?;
            (self.completeness.is_start_confirmed).store(true, Ordering::Release);
            tracing::info!("start confirmed");
        }
        Ok(())
    }

    /// Durably removes the file of `confirmation`, and returns whether it existed.
    fn take_confirmation(&self, confirmation: Confirmation) -> Result<bool> {
        match self.disk.remove_file(confirmation.file_name()) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(false),
            result => result.with_context("remove", confirmation.file_name())?,
        }
        sync_directory(&*self.disk).map(|()| true)
    }
}

/// Applies confirmations until the store stops, so that none is left for a later start.
pub(crate) async fn poll_confirmations(shared: Weak<StoreState>, runtime: Runtime) {
    loop {
        runtime.sleep(CONFIRMATION_POLL_INTERVAL).await;
        let is_writable = |shared: &Arc<StoreState>| shared.queue.lock().check_writable().is_ok();
        let Some(shared) = shared.upgrade().filter(is_writable) else {
            return;
        };
        if let Err(error) = shared.run_io(StoreState::consume_confirmation).await {
            shared.fail(error);
        }
    }
}

/// Adds the damage at the two ends of the log, which only the markers and the length files show.
pub(crate) fn add_missing_ends(disk: &dyn Disk, recovery: &mut Recovery) -> Result<()> {
    let origins = (recovery.markers.iter()).filter(|marker| marker.kind == MarkerKind::Origin);
    let marked_segments = BTreeSet::from_iter(origins.map(|marker| marker.segment));
    let (Some(&first_marked), Some(&last_marked)) =
        (marked_segments.first(), marked_segments.last())
    else {
        return Ok(());
    };
    let marked_end = last_marked.saturating_add(1);
    let last = recovery.segments.values().next_back();
    let first_number = recovery.segments.keys().next().copied();
    let missing_ranges = [
        first_marked..first_number.unwrap_or(marked_end),
        last.map_or(marked_end, |last| last.id.number + 1)..marked_end,
    ];
    let missing_ranges = missing_ranges.into_iter().filter(|range| !range.is_empty());
    let mut damage = Vec::from_iter(missing_ranges.map(Damage::MissingSegments));
    if let Some(last) = last {
        let prefix = format!("{LENGTH_FILE_PREFIX}{}.", last.id.number);
        let parse_length = |name: &String| name.strip_prefix(&prefix)?.parse::<u64>().ok();
        let recorded_bytes = list_length_files(disk)?
            .iter()
            .filter_map(parse_length)
            .chain(read_synced_length(disk, last.id)?)
            .max();
        let offsets = last.length_bytes..recorded_bytes.unwrap_or(0);
        damage.extend((!offsets.is_empty()).then_some(Damage::InvalidBytes {
            segment: last.id.number,
            offsets,
        }));
    }
    damage.iter().for_each(report_damage);
    recovery.damage.extend(damage);
    Ok(())
}

/// What the markers of a directory show.
pub(crate) struct Loss {
    /// Why the directory is incomplete, if it is.
    pub cause: Option<&'static str>,
    /// The markers that the directory should have.
    expected: BTreeSet<Marker>,
    /// Those of them that it has.
    valid: BTreeSet<Marker>,
}

/// Compares the markers with the files. It changes nothing.
pub(crate) fn find_loss(
    disk: &dyn Disk,
    recovery: &Recovery,
    allows_unmarked_log: bool,
) -> Result<Loss> {
    let mut expected: BTreeSet<_> = recovery.damage.iter().map(create_damage_marker).collect();
    let has_new_damage = !expected.is_subset(&recovery.markers);
    for segment in recovery.segments.values() {
        expected.insert(compute_origin_marker(disk, segment.id)?);
    }
    let mut valid = BTreeSet::new();
    for &marker in recovery.markers.intersection(&expected) {
        if !was_rewritten(&read_metadata(disk, FileName::Marker(marker))?) {
            valid.insert(marker);
        }
    }
    let first_segment = recovery.segments.keys().next().copied().unwrap_or(0);
    let has_foreign_marker = (recovery.markers.difference(&valid))
        .any(|marker| marker.kind == MarkerKind::Origin && marker.segment >= first_segment);
    let cause = match recovery.segments.values().next_back() {
        None => Some("it is empty"),
        Some(_) if recovery.markers.is_empty() && !allows_unmarked_log => {
            Some("its marker files are missing")
        }
        Some(last) if has_foreign_marker || was_backdated(disk, &valid, last.id)? => {
            Some("its files are a copy, or were changed by another program")
        }
        Some(_) => has_new_damage.then_some("it is damaged"),
    };
    Ok(Loss {
        cause,
        expected,
        valid,
    })
}

/// Durably records any loss that `recovery` shows, and then renews the markers.
pub(crate) fn record_loss(disk: &dyn Disk, recovery: &Recovery) -> Result<()> {
    let Loss {
        cause,
        expected,
        valid,
    } = find_loss(disk, recovery, false)?;
    if let Some(cause) = cause {
        tracing::info!(cause, "data directory is incomplete");
        create_empty_file(disk, INCOMPLETE_FILE)?;
        sync_directory(disk)?;
    }
    for &marker in recovery.markers.difference(&valid) {
        let name = FileName::Marker(marker).to_string();
        disk.remove_file(&name).with_context("remove", &name)?;
    }
    (expected.difference(&valid)).try_for_each(|&marker| create_marker(disk, marker))
}

/// Marks a new segment. The caller syncs the directory.
pub(crate) fn mark_segment(disk: &dyn Disk, id: SegmentId) -> Result<()> {
    create_marker(disk, compute_origin_marker(disk, id)?)
}

/// Removes the markers of `kind` of the segments up to `last_segment`.
pub(crate) fn remove_markers(
    shared: &StoreState,
    kind: MarkerKind,
    last_segment: u64,
) -> Result<()> {
    for name in FileName::list(&*shared.disk)? {
        if matches!(name, FileName::Marker(marker) if marker.kind == kind && marker.segment <= last_segment)
        {
            shared.remove_file(&name.to_string())?;
        }
    }
    Ok(())
}

/// The store never writes to a marker, so a later write shows that `cp` has overwritten it in place.
fn was_rewritten(marker: &FileMetadata) -> bool {
    (marker.created_at_ns)
        .is_some_and(|created_at_ns| marker.modified_at_ns - created_at_ns > TIMESTAMP_TOLERANCE_NS)
}

/// A write sets both timestamps, while `rsync --archive --inplace` restores an older modification
/// time. A hard link or `chown` has the same effect, but unlike `rsync` it changes the markers too.
/// So does `cp --archive`, so such a change is accepted only if the log provably has its last length.
fn was_backdated(disk: &dyn Disk, markers: &BTreeSet<Marker>, id: SegmentId) -> Result<bool> {
    let Some(&marker) = markers.first() else {
        return Ok(false);
    };
    let segment = read_metadata(disk, FileName::Segment(id))?;
    let marker = read_metadata(disk, FileName::Marker(marker))?;
    let has_inode_change =
        |file: &FileMetadata| file.changed_at_ns - file.modified_at_ns > TIMESTAMP_TOLERANCE_NS;
    let is_traversal = has_inode_change(&marker)
        && segment.changed_at_ns - marker.changed_at_ns < TRAVERSAL_TOLERANCE_NS;
    Ok(has_inode_change(&segment)
        && !(is_traversal && list_length_files(disk)? == [format_length_file(disk, id)?]))
}

/// Replaces the file that names the length of the last segment. `cp` deletes no file, so this one
/// outlasts a restore in place.
pub(crate) fn record_length(disk: &dyn Disk) -> Result<()> {
    let names = FileName::list(disk)?.into_iter();
    let last_segment = names
        .filter(|name| matches!(name, FileName::Segment(_)))
        .max();
    let Some(FileName::Segment(id)) = last_segment else {
        return Ok(());
    };
    // A shorter segment counts as damaged from now on.
    let name = id.to_file_name();
    (disk.open_file(&name).and_then(|file| file.sync())).with_context("sync", &name)?;
    for name in list_length_files(disk)? {
        disk.remove_file(&name).with_context("remove", &name)?;
    }
    create_empty_file(disk, &format_length_file(disk, id)?)?;
    sync_directory(disk)
}

fn list_length_files(disk: &dyn Disk) -> Result<Vec<String>> {
    let mut names = (disk.list_files()).with_context("list", "the store directory")?;
    names.retain(|name| name.starts_with(LENGTH_FILE_PREFIX));
    Ok(names)
}

fn format_length_file(disk: &dyn Disk, id: SegmentId) -> Result<String> {
    let name = id.to_file_name();
    let length_bytes =
        (disk.open_file(&name).and_then(|file| file.get_length())).with_context("stat", &name)?;
    Ok(format!("{LENGTH_FILE_PREFIX}{}.{length_bytes}", id.number))
}

pub(crate) fn compute_origin_marker(disk: &dyn Disk, id: SegmentId) -> Result<Marker> {
    let metadata = read_metadata(disk, FileName::Segment(id))?;
    Ok(Marker {
        kind: MarkerKind::Origin,
        segment: id.number,
        fingerprint: xxh3_64(&encode(&(metadata.inode, metadata.created_at_ns))),
    })
}

fn create_damage_marker(damage: &Damage) -> Marker {
    let segment = match damage {
        Damage::MissingSegments(segments) => segments.end,
        Damage::InvalidBytes { segment, .. } | Damage::MissingIndex { segment } => *segment,
    };
    Marker {
        kind: MarkerKind::Damage,
        segment,
        fingerprint: xxh3_64(&encode(damage)),
    }
}

fn read_metadata(disk: &dyn Disk, name: FileName) -> Result<FileMetadata> {
    let name = name.to_string();
    (disk.open_file(&name).and_then(|file| file.get_metadata())).with_context("stat", &name)
}

fn create_marker(disk: &dyn Disk, marker: Marker) -> Result<()> {
    create_empty_file(disk, &FileName::Marker(marker).to_string())
}

pub(crate) fn create_empty_file(disk: &dyn Disk, name: &str) -> Result<()> {
    (disk.create_file(name).map(drop)).with_context("create", name)
}

pub(crate) fn sync_directory(disk: &dyn Disk) -> Result<()> {
    (disk.sync_directory()).with_context("sync", "the store directory")
}
