//! The log record from which a later run continues the chain clock.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_store::{Location, RecordKey, Store};
use rubicon_types::{DecodeError, decode, encode};

use crate::record::{RecordKind, read_versioned};

const FORMAT_VERSION: u8 = 3;
const MAX_ERROR_US: u64 = 10_000;

/// The chain clock of one process, relative to its host's clocks. A store that replaces another
/// must take it over, because the wall clock may be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockRecord {
    pub(super) boot_id: u128,
    /// The chain clock minus the boot clock.
    pub(super) boot_time_us: i64,
    /// The chain clock minus the wall clock. Format version 1 lacks it.
    pub(super) lead_us: i64,
    /// Whether the wall clock has been synchronized, in any boot since the last `confirm-clock`.
    /// Format versions 1 and 2 lack it.
    pub(super) has_time_daemon: bool,
}

impl ClockRecord {
    /// Reads the last one in `records`, as listed by [`Store::open`].
    pub async fn read_last(store: &Store, records: &[(RecordKey, Location)]) -> Option<Self> {
        let (_, location) = RecordKind::Clock.select_records(records).last()?;
        read_versioned(store, location, Self::decode_version).await
    }

    /// Appends this record to the log of `store`.
    pub fn append_to(&self, store: &Store) -> (RecordKey, Location) {
        let key = RecordKind::Clock.create_key(0);
        (
            key,
            store.append(key, encode(&(FORMAT_VERSION, self)).into()),
        )
    }

    pub(super) fn is_near(&self, other: &Self) -> bool {
        self.boot_time_us.abs_diff(other.boot_time_us) <= MAX_ERROR_US
            && self.lead_us.abs_diff(other.lead_us) <= MAX_ERROR_US
            && self.has_time_daemon == other.has_time_daemon
    }

    fn decode_version(version: u8, content: &[u8]) -> Option<Result<Self, DecodeError>> {
        let create_record = |boot_id, boot_time_us, lead_us| Self {
            boot_id,
            boot_time_us,
            lead_us,
            has_time_daemon: false,
        };
        match version {
            1 => Some(decode(content).map(|(id, time_us)| create_record(id, time_us, 0))),
            2 => Some(
                decode(content).map(|(id, time_us, lead_us)| create_record(id, time_us, lead_us)),
            ),
            FORMAT_VERSION => Some(decode(content)),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clock_record_matches_golden_bytes() {
        let record = ClockRecord {
            boot_id: 0x0201,
            boot_time_us: -2,
            lead_us: 0,
            has_time_daemon: false,
        };
        let content = [&[1, 2][..], &[0; 14], &[254], &[255; 7]].concat();
        assert_eq!(ClockRecord::decode_version(1, &content), Some(Ok(record)));
        let record = ClockRecord {
            lead_us: 3,
            ..record
        };
        let content = [&content[..], &[3], &[0; 7]].concat();
        assert_eq!(ClockRecord::decode_version(2, &content), Some(Ok(record)));
        let record = ClockRecord {
            has_time_daemon: true,
            ..record
        };
        assert_eq!(encode(&record), [&content[..], &[1]].concat());
    }
}
