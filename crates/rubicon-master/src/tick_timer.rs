//! When a validator sends one message for the blocks of a tick, which become ready one by one.

use std::collections::BTreeMap;

use rubicon_types::{MonotonicMs, ShardId, TICK_MS};

use crate::TIMING;

/// Times the tick votes, and likewise the receipts.
#[derive(Debug, Default)]
pub struct TickTimer {
    /// The tick of each shard's last block, final or not.
    last_ticks_ms: BTreeMap<ShardId, u64>,
    pending_message: Option<PendingMessage>,
    /// The number of messages since every running shard was last ready.
    partial_message_count: u64,
}

#[derive(Debug)]
struct PendingMessage {
    send_at_ms: MonotonicMs,
    deadline_ms: MonotonicMs,
    has_most_shards: bool,
    is_complete: bool,
}

impl TickTimer {
    /// Records that the block of `shard` for `tick_ms` is ready.
    pub fn record_block(&mut self, shard: ShardId, tick_ms: u64, now_ms: MonotonicMs) {
        self.last_ticks_ms.insert(shard, tick_ms);
        let count_shards = |from_ms| {
            let ticks_ms = self.last_ticks_ms.values();
            ticks_ms.filter(|&&last_ms| last_ms >= from_ms).count()
        };
        // A shard that missed the previous tick is not awaited.
        let running_count = count_shards(tick_ms.saturating_sub(TICK_MS));
        let ready_count = count_shards(tick_ms);
        let message = self.pending_message.get_or_insert(PendingMessage {
            send_at_ms: MonotonicMs::ZERO,
            deadline_ms: now_ms + TIMING.max_vote_delay_ms,
            has_most_shards: false,
            is_complete: false,
        });
        message.has_most_shards |= ready_count >= running_count * 3 / 4;
        if ready_count == running_count {
            self.partial_message_count = 0;
        }
        let timeout_ms = TIMING.vote_straggler_timeout_ms * (1 + self.partial_message_count);
        message.is_complete = ready_count == running_count;
        message.send_at_ms = match (message.is_complete, message.has_most_shards) {
            (true, _) => now_ms,
            (false, true) => message.deadline_ms.min(now_ms + timeout_ms),
            (false, false) => message.deadline_ms,
        };
    }

    /// When the next message is due. `None` if the last one listed every block.
    pub fn get_send_time_ms(&self) -> Option<MonotonicMs> {
        (self.pending_message.as_ref()).map(|message| message.send_at_ms)
    }

    /// Whether the due message has three quarters of the running shards, which is what a leader waits for.
    pub fn has_most_shards(&self) -> bool {
        (self.pending_message.as_ref()).is_some_and(|message| message.has_most_shards)
    }

    /// Records that a message is sent now.
    pub fn record_message(&mut self) {
        let is_partial = (self.pending_message.take()).is_some_and(|message| !message.is_complete);
        self.partial_message_count += u64::from(is_partial);
    }
}
