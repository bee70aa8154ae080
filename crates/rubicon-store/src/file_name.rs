//! File names. They carry the format version, where damage to the content cannot change it.

use std::fmt;

use crate::{Result, StoreError, record::SegmentId};

const FORMAT_VERSION: &str = "v1";

/// The parsed name of a file that belongs to the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FileName {
    Segment(SegmentId),
    Snapshot {
        shard: u8,
        height: u64,
    },
    /// A snapshot that is being written. Recovery deletes it.
    PartialSnapshot,
}

impl FileName {
    /// Returns `None` for a file that does not belong to the store.
    pub fn parse(name: &str) -> Result<Option<Self>> {
        let parts: Vec<&str> = name.split('.').collect();
        if let ["log" | "snapshot", version, _, _] = parts[..]
            && version != FORMAT_VERSION
        {
            return Err(StoreError::UnsupportedVersion {
                file_name: name.to_owned(),
            });
        }
        Ok(Self::parse_parts(&parts).filter(|parsed| parsed.to_string() == name))
    }

    fn parse_parts(parts: &[&str]) -> Option<Self> {
        match *parts {
            ["log", _, number, salt] => Some(Self::Segment(SegmentId {
                number: number.parse().ok()?,
                salt: u64::from_str_radix(salt, 16).ok()?,
            })),
            ["snapshot", _, shard, height] => Some(Self::Snapshot {
                shard: shard.parse().ok()?,
                height: height.parse().ok()?,
            }),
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
            Self::PartialSnapshot => write!(formatter, "snapshot.partial"),
        }
    }
}
