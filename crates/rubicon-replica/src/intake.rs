//! Limits what one shard's owner can make a replica hash, decode, log and verify.

use rubicon_master::OVERLOAD_TIMEOUT_MS;
use rubicon_types::{MonotonicMs, TICK_MS};

/// A late block's batches can arrive in the same tick as the next block's.
const MAX_BLOCKS_PER_TICK: u64 = 2;
/// How long a shard yields to the others after it has exceeded the grant. Its block is sealed meanwhile.
const DEMOTION_MS: u64 = 2 * TICK_MS;

/// Counts the batches of the current tick. One that is dropped is fetched if a block needs it.
#[derive(Default)]
pub(crate) struct BatchQuota {
    tick_index: u64,
    byte_count: u64,
    work: u64,
    demoted_until_ms: MonotonicMs,
    /// The highest recent grant. A process that loses its cores lowers its grant while the owners'
    /// batches are in flight, and demoting all of them would lose it the rest of its share.
    peak_granted_work: u32,
    peak_expires_at_ms: MonotonicMs,
}

impl BatchQuota {
    /// Returns whether a batch of `byte_count` bytes is within the quota.
    pub fn charge_bytes(
        &mut self,
        now_ms: MonotonicMs,
        byte_count: usize,
        max_block_bytes: u64,
    ) -> bool {
        let tick_index = now_ms.since_origin() / TICK_MS;
        if std::mem::replace(&mut self.tick_index, tick_index) != tick_index {
            (self.byte_count, self.work) = (0, 0);
        }
        self.byte_count += byte_count as u64;
        self.byte_count <= max_block_bytes.saturating_mul(MAX_BLOCKS_PER_TICK)
    }

    /// Counts the `work` of the batch whose bytes were charged last.
    pub fn charge_work(&mut self, now_ms: MonotonicMs, work: u64, granted_work: u32) {
        self.work += work;
        if granted_work >= self.peak_granted_work || now_ms >= self.peak_expires_at_ms {
            self.peak_granted_work = granted_work;
            self.peak_expires_at_ms = now_ms + OVERLOAD_TIMEOUT_MS;
        }
        if self.work > MAX_BLOCKS_PER_TICK * u64::from(self.peak_granted_work) {
            self.demoted_until_ms = now_ms + DEMOTION_MS;
        }
    }

    /// Such work is delayed and never refused, because an honest owner obeys only the fastest quorum.
    pub fn is_above_grant(&self, now_ms: MonotonicMs) -> bool {
        now_ms < self.demoted_until_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quota_is_two_blocks_in_each_tick() {
        let mut quota = BatchQuota::default();
        let results =
            [0, 1, 599, 600].map(|now_ms| quota.charge_bytes(MonotonicMs::ZERO + now_ms, 100, 100));
        assert_eq!(results, [true, true, false, true]);
    }

    #[test]
    fn lowered_grant_demotes_the_shard_only_after_the_overload_timeout() {
        let mut quota = BatchQuota::default();
        let results = [(0, 100), (600, 10), (3_000, 10), (3_600, 10)].map(|(now_ms, grant)| {
            let now_ms = MonotonicMs::ZERO + now_ms;
            quota.charge_bytes(now_ms, 0, 0);
            quota.charge_work(now_ms, 100, grant);
            quota.is_above_grant(now_ms)
        });
        assert_eq!(results, [false, false, false, true]);
    }

    #[test]
    fn work_above_two_grants_demotes_the_shard_for_two_ticks() {
        let mut quota = BatchQuota::default();
        let batches = [(0, 200), (600, 200), (601, 1), (1_800, 1), (1_801, 1)];
        let results = batches.map(|(now_ms, work)| {
            let now_ms = MonotonicMs::ZERO + now_ms;
            quota.charge_bytes(now_ms, 0, 0);
            quota.charge_work(now_ms, work, 100);
            quota.is_above_grant(now_ms)
        });
        assert_eq!(results, [false, false, true, true, false]);
    }
}
