//! How far this process has every unarchived block. A sync from a snapshot or a checkpoint leaves
//! a gap in the log, which an acknowledgement or a repair closes.

use std::collections::BTreeMap;

use bytes::Bytes;
use rubicon_store::{Location, RecordKey, Store};
use rubicon_types::{Hash, ShardId};

use crate::shard_log::{COVERAGE_KIND, FLOOR_KIND};

/// The chain index of the master chain. A shard's is its id.
pub(super) const MASTER_CHAIN_INDEX: u8 = u8::MAX;

#[derive(Clone, Copy, Default)]
struct ChainCoverage {
    /// Every block up to this height was acknowledged or stored in the log.
    height: u64,
    /// The last master block whose blocks of this shard the process need not keep.
    floor_height: u64,
}

/// By chain index.
pub(super) struct Coverage(BTreeMap<u8, ChainCoverage>);

impl Coverage {
    pub fn from_records(records: &[(RecordKey, Location)]) -> Self {
        let keys = records.iter().filter(|(key, _)| key.kind == COVERAGE_KIND);
        let decode_key = |(key, _): &(RecordKey, Location)| {
            let coverage = ChainCoverage {
                height: key.height,
                floor_height: unpack_integer(key.hash),
            };
            (key.shard, coverage)
        };
        Self(keys.map(decode_key).collect())
    }

    /// Advances past `archived_height` and the consecutive stored blocks. Returns the new height.
    pub fn advance_height(
        &mut self,
        chain_index: u8,
        archived_height: u64,
        is_stored: impl Fn(u64) -> bool,
    ) -> u64 {
        let height = &mut self.0.entry(chain_index).or_default().height;
        *height = archived_height.max(*height);
        while height.checked_add(1).is_some_and(&is_stored) {
            *height += 1;
        }
        *height
    }

    pub fn get_floor_height(&self, shard: ShardId) -> u64 {
        self.0.get(&shard.0).map_or(0, |chain| chain.floor_height)
    }

    pub fn set_floor_height(&mut self, shard: ShardId, master_height: u64) {
        self.0.entry(shard.0).or_default().floor_height = master_height;
    }

    /// Resets each shard that is not `is_kept`. Returns whether that changed anything.
    pub fn retain_shards(&mut self, is_kept: impl Fn(ShardId) -> bool) -> bool {
        let mut is_changed = false;
        for (&index, chain) in self.0.range_mut(..MASTER_CHAIN_INDEX) {
            if !is_kept(ShardId(index)) {
                let previous = std::mem::take(chain);
                is_changed |= previous.height > 0 || previous.floor_height > 0;
            }
        }
        is_changed
    }

    /// Logs the heights, so that a restart can distinguish pruned blocks from a gap.
    pub fn append_records(&self, store: &Store) {
        for (&shard, chain) in &self.0 {
            let key = RecordKey {
                kind: COVERAGE_KIND,
                shard,
                height: chain.height,
                hash: pack_integer(chain.floor_height),
            };
            store.append(key, Bytes::new());
        }
    }
}

fn pack_integer(value: u64) -> Hash {
    let mut hash = Hash::ZERO;
    hash.0[..size_of::<u64>()].copy_from_slice(&value.to_le_bytes());
    hash
}

fn unpack_integer(hash: Hash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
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
            segment: unpack_integer(key.hash),
        });
        floors.next_back().unwrap_or_default()
    }

    pub fn append_record(self, store: &Store) {
        let hash = pack_integer(self.segment);
        let key = RecordKey {
            kind: FLOOR_KIND,
            shard: MASTER_CHAIN_INDEX,
            height: self.master_height,
            hash,
        };
        store.append(key, Bytes::new());
    }
}
