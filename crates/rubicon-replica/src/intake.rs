//! Limits the batches that one shard's owner can make a replica hash, decode and log.

use rubicon_types::TICK_MS;

/// A late block's batches can arrive in the same tick as the next block's.
const MAX_BLOCKS_PER_TICK: u64 = 2;

/// Counts the bytes that were taken in the current tick. A batch that is dropped is fetched if a block needs it.
#[derive(Default)]
pub(crate) struct BatchQuota {
    tick_index: u64,
    byte_count: u64,
}

impl BatchQuota {
    /// Returns whether a batch of `byte_count` bytes is within the quota.
    pub fn charge_batch(&mut self, now_ms: u64, byte_count: usize, max_block_bytes: u64) -> bool {
        if std::mem::replace(&mut self.tick_index, now_ms / TICK_MS) != self.tick_index {
            self.byte_count = 0;
        }
        self.byte_count += byte_count as u64;
        self.byte_count <= MAX_BLOCKS_PER_TICK * max_block_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quota_is_two_blocks_in_each_tick() {
        let mut quota = BatchQuota::default();
        let results = [0, 1, 599, 600].map(|now_ms| quota.charge_batch(now_ms, 100, 100));
        assert_eq!(results, [true, true, false, true]);
    }
}
