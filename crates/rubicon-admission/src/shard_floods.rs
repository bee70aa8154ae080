//! Keeps a flood into one shard from delaying the other externals of its connection.
//!
//! A connection's externals leave its queue in order, and back-pressure needs three ticks to refuse a
//! flood. So once externals miss their flush, those to the flooded shard are refused, and the others
//! catch up. A connection that sends nothing else keeps waiting
//! (`journal/bugs/0.7.0/admission-flood-delays-unrelated-payments.md`).

use std::collections::BTreeMap;

use rubicon_shard::mempool::ConnectionId;
use rubicon_types::{MonotonicMs, ShardId, TICK_MS};

/// Fewer externals could have one shard by chance.
const MIN_SAMPLE_COUNT: u32 = 32;
/// The counts are halved at this total, so a flood that has ended is soon forgotten.
const MAX_SAMPLE_COUNT: u32 = 1024;
/// A flood has over this percentage of the externals, and over three times a shard's even share.
const MIN_FLOOD_PERCENT: u32 = 60;
/// A connection's counts are dropped once it has sent nothing for this long.
const MEMORY_MS: u64 = 2 * TICK_MS;

/// The recent externals of one connection.
struct Sample {
    /// By shard, those with all their destinations there.
    counts: Vec<u32>,
    total_count: u32,
    expires_at_ms: MonotonicMs,
}

pub(crate) struct ShardFloods {
    shard_count: u8,
    samples: BTreeMap<ConnectionId, Sample>,
}

impl ShardFloods {
    pub fn new(shard_count: u8) -> Self {
        Self {
            shard_count,
            samples: BTreeMap::new(),
        }
    }

    pub fn remove_expired(&mut self, now_ms: MonotonicMs) {
        (self.samples).retain(|_, sample| now_ms < sample.expires_at_ms);
    }

    /// Counts an external of `connection` with destinations in `shards`.
    /// Returns whether it is part of a flood with other externals in between.
    pub fn record_external(
        &mut self,
        now_ms: MonotonicMs,
        connection: ConnectionId,
        mut shards: impl Iterator<Item = ShardId>,
    ) -> bool {
        let sample = self.samples.entry(connection).or_insert_with(|| Sample {
            counts: vec![0; self.shard_count.into()],
            total_count: 0,
            expires_at_ms: now_ms,
        });
        if sample.total_count == MAX_SAMPLE_COUNT {
            sample.total_count /= 2;
            (sample.counts.iter_mut()).for_each(|count| *count = count.div_ceil(2));
        }
        (sample.total_count, sample.expires_at_ms) = (sample.total_count + 1, now_ms + MEMORY_MS);
        let Some(shard) = (shards.next()).filter(|first| shards.all(|shard| shard == *first))
        else {
            return false;
        };
        sample.counts[shard.index()] += 1;
        let (count, total_count) = (sample.counts[shard.index()], sample.total_count);
        total_count >= MIN_SAMPLE_COUNT
            && count < total_count
            && count * 100 > total_count * MIN_FLOOD_PERCENT
            && count * u32::from(self.shard_count) > total_count * 3
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records 4,000 externals. Every `other_interval`th goes to shard 1, and the rest to `shards`.
    /// Returns how many of the last 1,000 of each kind count as a flood.
    fn count_flooding(shard_count: u8, other_interval: usize, shards: &[u8]) -> [usize; 2] {
        let (mut floods, mut counts) = (ShardFloods::new(shard_count), [0; 2]);
        for index in 0..4_000 {
            let is_other = index % other_interval == 0;
            let shards = if is_other { &[1] } else { shards };
            let shards = shards.iter().copied().map(ShardId);
            let is_flood = floods.record_external(MonotonicMs::ZERO, 7, shards);
            counts[usize::from(is_other)] += usize::from(is_flood && index >= 3_000);
        }
        counts
    }

    #[test]
    fn only_the_dominant_shard_of_mixed_traffic_is_a_flood() {
        assert_eq!(count_flooding(8, 10, &[0]), [900, 0]);
        assert_eq!(count_flooding(8, 10, &[0, 0]), [900, 0]);
        assert_eq!(count_flooding(8, 2, &[0]), [0, 0], "half is no flood");
        assert_eq!(
            count_flooding(8, 10, &[0, 2]),
            [0, 0],
            "a payout has several shards"
        );
        assert_eq!(count_flooding(3, 10, &[0]), [0, 0], "few shards are uneven");
    }

    #[test]
    fn burst_into_one_shard_waits_again_once_its_connection_sends_nothing_else() {
        assert_eq!(count_flooding(8, usize::MAX, &[0]), [0, 0]);
    }

    #[test]
    fn idle_connection_is_forgotten() {
        let mut floods = ShardFloods::new(8);
        floods.record_external(MonotonicMs::ZERO, 7, [ShardId(0)].into_iter());
        for (elapsed_ms, expected) in [(MEMORY_MS - 1, 1), (MEMORY_MS, 0)] {
            floods.remove_expired(MonotonicMs::ZERO + elapsed_ms);
            assert_eq!(floods.samples.len(), expected);
        }
    }
}
