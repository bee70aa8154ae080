//! File names. They carry the format version, where damage to the content cannot change it.

use std::fmt;

use crate::{
    ChangeFileId, Disk, Result, StoreError, error::IoContext, old_store::is_old_name,
    record::SegmentId,
};

pub(crate) const FORMAT_VERSION: &str = "v5";
/// Earlier releases read this name as an unknown format version, and so refuse the directory.
pub(crate) const VERSION_MARKER_NAME: &str = "log.upgrade.newer-release.required";

/// An empty file that states a fact about a segment by its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Marker {
    pub kind: MarkerKind,
    pub segment: u64,
    pub fingerprint: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MarkerKind {
    /// The fingerprint identifies the segment's inode.
    Origin,
    /// The fingerprint identifies damage that an earlier run has seen.
    Damage,
}

impl MarkerKind {
    fn get_label(self) -> &'static str {
        match self {
            Self::Origin => "v2-origin",
            Self::Damage => "v2-damage",
        }
    }

    fn parse(label: &str) -> Option<Self> {
        ([Self::Origin, Self::Damage].into_iter()).find(|kind| kind.get_label() == label)
    }
}

/// The parsed name of a file that belongs to the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FileName {
    Segment(SegmentId),
    Snapshot {
        shard: u8,
        height: u64,
    },
    Changes(ChangeFileId),
    Addresses {
        shard: u8,
    },
    /// A snapshot that is being written. Recovery deletes it.
    PartialSnapshot,
    /// The same for a change file.
    PartialChanges,
    Marker(Marker),
    /// An empty file that makes earlier releases refuse the directory.
    VersionMarker,
}

impl FileName {
    /// Lists the files on `disk` that belong to the store.
    pub fn list(disk: &dyn Disk) -> Result<Vec<Self>> {
        let names = (disk.list_files()).with_context("list", "the store directory")?;
        if names.iter().any(|name| is_old_name(name)) {
            return Err(StoreError::Unconverted);
        }
        (names
            .iter()
            .filter_map(|name| Self::parse(name).transpose()))
        .collect()
    }

    /// Returns `None` for a file that does not belong to the store.
    fn parse(name: &str) -> Result<Option<Self>> {
        if name == VERSION_MARKER_NAME {
            return Ok(Some(Self::VersionMarker));
        }
        let parts: Vec<&str> = name.split('.').collect();
        if let ["log" | "snapshot", version, _, _] = parts[..]
            && version != FORMAT_VERSION
            && MarkerKind::parse(version).is_none()
        {
            return Err(StoreError::UnsupportedVersion {
                file_name: name.to_owned(),
            });
        }
        Ok(Self::parse_parts(&parts).filter(|parsed| parsed.to_string() == name))
    }

    fn parse_parts(parts: &[&str]) -> Option<Self> {
        match *parts {
            ["log", FORMAT_VERSION, number, salt] => Some(Self::Segment(SegmentId {
                number: number.parse().ok()?,
                salt: u64::from_str_radix(salt, 16).ok()?,
            })),
            ["log", label, segment, fingerprint] => Some(Self::Marker(Marker {
                kind: MarkerKind::parse(label)?,
                segment: segment.parse().ok()?,
                fingerprint: u64::from_str_radix(fingerprint, 16).ok()?,
            })),
            ["snapshot", _, shard, height] => Some(Self::Snapshot {
                shard: shard.parse().ok()?,
                height: height.parse().ok()?,
            }),
            ["changes", FORMAT_VERSION, shard, first_height, last_height] => {
                Some(Self::Changes(ChangeFileId {
                    shard: shard.parse().ok()?,
                    first_height: first_height.parse().ok()?,
                    last_height: last_height.parse().ok()?,
                }))
            }
            ["addresses", FORMAT_VERSION, shard] => Some(Self::Addresses {
                shard: shard.parse().ok()?,
            }),
            ["changes", "partial"] => Some(Self::PartialChanges),
            ["snapshot", "partial"] => Some(Self::PartialSnapshot),
            _ => None,
        }
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Segment(SegmentId { number, salt }) => {
                write!(formatter, "log.{FORMAT_VERSION}.{number:012}.{salt:016x}")
            }
            Self::Snapshot { shard, height } => {
                write!(
                    formatter,
                    "snapshot.{FORMAT_VERSION}.{shard:03}.{height:012}"
                )
            }
            Self::Changes(ChangeFileId {
                shard,
                first_height,
                last_height,
            }) => write!(
                formatter,
                "changes.{FORMAT_VERSION}.{shard:03}.{first_height:012}.{last_height:012}"
            ),
            Self::Addresses { shard } => write!(formatter, "addresses.{FORMAT_VERSION}.{shard:03}"),
            Self::PartialSnapshot => write!(formatter, "snapshot.partial"),
            Self::PartialChanges => write!(formatter, "changes.partial"),
            Self::VersionMarker => formatter.write_str(VERSION_MARKER_NAME),
            Self::Marker(Marker {
                kind,
                segment,
                fingerprint,
            }) => {
                let label = kind.get_label();
                write!(formatter, "log.{label}.{segment:012}.{fingerprint:016x}")
            }
        }
    }
}
