//! Lists the records of an existing log, and separates a torn tail from damage.
//!
//! A segment file is created only after its predecessor is sealed and synced. So only the last
//! segment can have a torn tail, and only that one is read in full.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rubicon_types::Hash;

use crate::{
    Disk, DiskFile, Location, RecordKey, Result, StoreError,
    error::IoContext,
    file_name::{FileName, Marker},
    record::{HEADER_BYTES, INDEX_KIND, SYNC_MARKER_KIND, SegmentId, SegmentIndex},
};

/// Durable log data that was found to be damaged or missing when the store was opened.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize)]
pub enum Damage {
    /// The files of these segments are missing.
    MissingSegments(Range<u64>),
    /// A range of a segment holds no valid record.
    InvalidBytes {
        /// The segment number.
        segment: u64,
        /// The byte offsets in the segment.
        offsets: Range<u64>,
    },
    /// A sealed segment lacks a valid index, so records may be missing from its end.
    MissingIndex {
        /// The segment number.
        segment: u64,
    },
}

/// A segment file and its length.
#[derive(Clone, Copy)]
pub(crate) struct Segment {
    pub id: SegmentId,
    pub length_bytes: u64,
}

/// The content of a store's directory.
#[derive(Default)]
pub(crate) struct Recovery {
    /// The length of the last segment excludes its torn tail.
    pub segments: BTreeMap<u64, Segment>,
    pub records: Vec<(RecordKey, Location)>,
    /// The snapshots and change files.
    pub state_files: BTreeSet<FileName>,
    pub partial_files: Vec<FileName>,
    pub has_version_marker: bool,
    pub markers: BTreeSet<Marker>,
    pub damage: Vec<Damage>,
}

/// Makes the next read of the last segment return what the device holds. After a failed sync, Linux
/// keeps the unwritten pages cached and marks them clean, so that no later sync writes them.
pub(crate) fn evict_last_segment(disk: &dyn Disk) -> Result<()> {
    let names = FileName::list(disk)?.into_iter();
    if let Some(name) = names
        .filter(|name| matches!(name, FileName::Segment(_)))
        .max()
    {
        let name = name.to_string();
        let file = disk.open_file(&name).with_context("open", &name)?;
        file.sync().with_context("sync", &name)?;
        file.evict_from_cache();
    }
    Ok(())
}

/// Reads the directory without modifying it.
pub(crate) fn recover_store(disk: &dyn Disk, chain_id: Hash) -> Result<Recovery> {
    let mut recovery = Recovery::default();
    let mut segment_ids = BTreeMap::new();
    for name in FileName::list(disk)? {
        match name {
            FileName::Segment(id) => drop(segment_ids.insert(id.number, id)),
            FileName::Snapshot { .. } | FileName::Changes(_) => {
                recovery.state_files.insert(name);
            }
            FileName::Addresses { .. } => {}
            FileName::PartialSnapshot | FileName::PartialChanges => {
                recovery.partial_files.push(name)
            }
            FileName::VersionMarker => recovery.has_version_marker = true,
            FileName::Marker(marker) => drop(recovery.markers.insert(marker)),
        }
    }
    while let Some((_, id)) = segment_ids.pop_first() {
        match recovery.add_segment(disk, id, chain_id, segment_ids.is_empty()) {
            // The running owner of a directory that is opened read-only may prune meanwhile.
            Err(error) if error.is_file_not_found() => {}
            result => result?,
        }
    }
    recovery.damage.iter().for_each(report_damage);
    Ok(recovery)
}

pub(crate) fn report_damage(damage: &Damage) {
    tracing::error!(?damage, "log is damaged");
    metrics::counter!("rubicon_store_damage_total").increment(1);
}

impl Recovery {
    fn add_segment(
        &mut self,
        disk: &dyn Disk,
        id: SegmentId,
        chain_id: Hash,
        is_last: bool,
    ) -> Result<()> {
        let name = id.to_file_name();
        let file = disk.open_file(&name).with_context("open", &name)?;
        // Offsets have 32 bits, so a file has no record beyond that limit.
        let length_bytes = file
            .get_length()
            .with_context("stat", &name)?
            .min(u32::MAX.into());
        if let Some((&previous, _)) = self.segments.last_key_value()
            && previous + 1 != id.number
        {
            self.damage
                .push(Damage::MissingSegments(previous + 1..id.number));
        }
        let reader = SegmentReader {
            file: &*file,
            name,
            id,
            length_bytes,
            chain_id,
        };
        let mut segment = Segment { id, length_bytes };
        if !is_last && let Some(index) = reader.read_index()? {
            self.records.extend(index.records);
        } else {
            let mut scan = reader.scan_records()?;
            if is_last {
                segment.length_bytes = scan.cut_torn_tail().unwrap_or(length_bytes);
            } else {
                self.damage
                    .push(Damage::MissingIndex { segment: id.number });
            }
            let to_damage = |offsets| Damage::InvalidBytes {
                segment: id.number,
                offsets,
            };
            self.damage
                .extend(scan.invalid_ranges.into_iter().map(to_damage));
            self.records.extend(scan.records);
        }
        self.segments.insert(id.number, segment);
        Ok(())
    }
}

struct SegmentReader<'a> {
    file: &'a dyn DiskFile,
    name: String,
    id: SegmentId,
    length_bytes: u64,
    chain_id: Hash,
}

impl SegmentReader<'_> {
    fn read_to_end(&self, offset: u64) -> Result<Vec<u8>> {
        let length = self.length_bytes.saturating_sub(offset) as usize;
        self.file
            .read_at(offset, length)
            .with_context("read", &self.name)
    }

    fn check_chain(&self, internal_key: &RecordKey) -> Result<()> {
        if internal_key.hash == self.chain_id {
            return Ok(());
        }
        Err(StoreError::WrongChain {
            file_name: self.name.clone(),
            expected: self.chain_id,
            actual: internal_key.hash,
        })
    }

    /// Returns `None` if the segment does not end with a valid index record.
    fn read_index(&self) -> Result<Option<SegmentIndex>> {
        let trailer =
            self.read_to_end(self.length_bytes.saturating_sub(size_of::<u32>() as u64))?;
        let Ok(offset) = borsh::from_slice::<u32>(&trailer) else {
            return Ok(None);
        };
        let bytes = self.read_to_end(offset.into())?;
        match self.id.decode_record(offset, &bytes) {
            Some(record) if record.key.kind == INDEX_KIND && record.is_intact => {
                self.check_chain(&record.key)?;
                Ok(borsh::from_slice(&bytes[HEADER_BYTES..]).ok())
            }
            _ => Ok(None),
        }
    }

    /// Verifies every record. After an invalid header, it searches for the next valid one.
    fn scan_records(&self) -> Result<Scan> {
        let bytes = self.read_to_end(0)?;
        let mut scan = Scan::default();
        let mut offset = 0;
        while offset < bytes.len() {
            let record = self.id.decode_record(offset as u32, &bytes[offset..]);
            let length = record
                .as_ref()
                .map_or(1, |record| record.location.get_encoded_length());
            let end = bytes.len().min(offset + length);
            match record.filter(|record| record.is_intact) {
                Some(record) if record.key.is_internal() => {
                    self.check_chain(&record.key)?;
                    if record.key.kind == SYNC_MARKER_KIND {
                        scan.synced_bytes = record.key.height;
                    }
                }
                Some(record) => scan.records.push((record.key, record.location)),
                None => scan.add_invalid_range(offset as u64..end as u64),
            }
            offset = end;
        }
        Ok(scan)
    }
}

#[derive(Default)]
struct Scan {
    records: Vec<(RecordKey, Location)>,
    invalid_ranges: Vec<Range<u64>>,
    /// The length that the last sync marker states to have been durable.
    synced_bytes: u64,
}

impl Scan {
    fn add_invalid_range(&mut self, range: Range<u64>) {
        match self.invalid_ranges.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => self.invalid_ranges.push(range),
        }
    }

    /// Drops everything from the first invalid byte that was not synced, and returns its offset.
    fn cut_torn_tail(&mut self) -> Option<u64> {
        let index = self
            .invalid_ranges
            .iter()
            .position(|range| range.end > self.synced_bytes)?;
        let tail_offset = self.invalid_ranges[index].start.max(self.synced_bytes);
        self.invalid_ranges[index].end = tail_offset;
        self.invalid_ranges.truncate(index + 1);
        self.invalid_ranges.retain(|range| !range.is_empty());
        self.records
            .retain(|(_, location)| u64::from(location.offset) < tail_offset);
        Some(tail_offset)
    }
}
