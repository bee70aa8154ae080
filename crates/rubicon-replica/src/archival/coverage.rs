//! How far this process has every unarchived block. A sync from a snapshot or a checkpoint leaves
//! a gap in the log, which an acknowledgement or a repair closes.

use std::collections::BTreeMap;

use bytes::Bytes;
use rubicon_store::{Location, RecordKey, Store};
use rubicon_types::Hash;

use crate::shard_log::{COVERAGE_KIND, FLOOR_KIND};

/// The chain index of the master chain. A shard's is its id.
pub(super) const MASTER_CHAIN_INDEX: u8 = u8::MAX;

/// By chain index: the height up to which every block was acknowledged or stored in the log.
pub(super) struct Coverage(BTreeMap<u8, u64>);

impl Coverage {
    pub fn from_records(records: &[(RecordKey, Location)]) -> Self {
        let mut coverage = Self(BTreeMap::new());
        for (key, _) in records.iter().filter(|(key, _)| key.kind == COVERAGE_KIND) {
            coverage.advance_height(key.shard, key.height, |_| false);
        }
        coverage
    }

    /// Advances past `archived_height` and the consecutive stored blocks. Returns the new height.
    pub fn advance_height(
        &mut self,
        chain_index: u8,
        archived_height: u64,
        is_stored: impl Fn(u64) -> bool,
    ) -> u64 {
        let height = self.0.entry(chain_index).or_default();
        *height = archived_height.max(*height);
        while height.checked_add(1).is_some_and(&is_stored) {
            *height += 1;
        }
        *height
    }

    /// Logs the heights, so that a restart can distinguish pruned blocks from a gap.
    pub fn append_records(&self, store: &Store) {
        for (&shard, &height) in &self.0 {
            let key = RecordKey {
                kind: COVERAGE_KIND,
                shard,
                height,
                hash: Hash::ZERO,
            };
            store.append(key, Bytes::new());
        }
    }
}

/// The last master block that this process need not keep. Every later block is in `segment` or a later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Floor {
    pub master_height: u64,
    pub segment: u64,
}

impl Floor {
    pub fn from_records(records: &[(RecordKey, Location)]) -> Self {
        let floors = records.iter().filter(|(key, _)| key.kind == FLOOR_KIND);
        let mut floors = floors.map(|(key, _)| Self {
            master_height: key.height,
            segment: u64::from_le_bytes(std::array::from_fn(|index| key.hash.0[index])),
        });
        floors.next_back().unwrap_or_default()
    }

    pub fn append_record(self, store: &Store) {
        let mut hash = Hash::ZERO;
        hash.0[..size_of::<u64>()].copy_from_slice(&self.segment.to_le_bytes());
        let key = RecordKey {
            kind: FLOOR_KIND,
            shard: MASTER_CHAIN_INDEX,
            height: self.master_height,
            hash,
        };
        store.append(key, Bytes::new());
    }
}
