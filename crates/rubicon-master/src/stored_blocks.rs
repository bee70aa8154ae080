//! The blocks that a verifier process lists in its tick vote, and when it sends that vote.

use std::collections::BTreeMap;

use rubicon_types::{Hash, Header, MonotonicMs, ShardId, TICK_MS};

use crate::{BlockHashes, MasterState, TIMING};

/// The newest block that a process has verified and stored in each shard.
#[derive(Debug, Default)]
pub struct StoredBlocks {
    blocks: BTreeMap<ShardId, (Header, Hash)>,
    pending_vote: Option<PendingVote>,
    /// The number of votes since every running shard was last stored.
    partial_vote_count: u64,
}

#[derive(Debug)]
struct PendingVote {
    send_at_ms: MonotonicMs,
    deadline_ms: MonotonicMs,
    has_most_shards: bool,
    is_complete: bool,
}

impl StoredBlocks {
    /// Replaces the block of the header's shard. `hash` is the header's.
    pub fn insert_block(&mut self, header: Header, hash: Hash, now_ms: MonotonicMs) {
        let tick_ms = header.chain_time_ms;
        let previous = self.blocks.insert(header.shard, (header, hash));
        if previous.is_some_and(|(_, previous_hash)| previous_hash == hash) {
            return;
        }
        let count_shards = |from_ms| {
            let blocks = self.blocks.values();
            blocks
                .filter(|(header, _)| header.chain_time_ms >= from_ms)
                .count()
        };
        // A shard that missed the previous tick is not awaited.
        let running_count = count_shards(tick_ms.saturating_sub(TICK_MS));
        let stored_count = count_shards(tick_ms);
        let vote = self.pending_vote.get_or_insert(PendingVote {
            send_at_ms: MonotonicMs::ZERO,
            deadline_ms: now_ms + TIMING.max_vote_delay_ms,
            has_most_shards: false,
            is_complete: false,
        });
        vote.has_most_shards |= stored_count >= running_count * 3 / 4;
        if stored_count == running_count {
            self.partial_vote_count = 0;
        }
        let timeout_ms = TIMING.vote_straggler_timeout_ms * (1 + self.partial_vote_count);
        vote.is_complete = stored_count == running_count;
        vote.send_at_ms = match (vote.is_complete, vote.has_most_shards) {
            (true, _) => now_ms,
            (false, true) => vote.deadline_ms.min(now_ms + timeout_ms),
            (false, false) => vote.deadline_ms,
        };
    }

    /// When the next vote is due. `None` if the last one listed every block.
    pub fn get_vote_time_ms(&self) -> Option<MonotonicMs> {
        self.pending_vote.as_ref().map(|vote| vote.send_at_ms)
    }

    /// Whether the due vote has three quarters of the running shards, which is what a leader waits for.
    pub fn has_most_shards(&self) -> bool {
        (self.pending_vote.as_ref()).is_some_and(|vote| vote.has_most_shards)
    }

    /// Returns the list of a vote that is sent now: the blocks above the heights of `final_state`.
    pub fn take_vote(&mut self, final_state: &MasterState) -> BlockHashes {
        let is_partial = self
            .pending_vote
            .take()
            .is_some_and(|vote| !vote.is_complete);
        self.partial_vote_count += u64::from(is_partial);
        (self.blocks.values())
            .filter(|(header, _)| !final_state.has_final_height(header.shard, header.height))
            .map(|(header, hash)| (header.shard, *hash))
            .collect()
    }

    /// The newest stored header of `shard`.
    pub fn get_header(&self, shard: ShardId) -> Option<&Header> {
        self.blocks.get(&shard).map(|(header, _)| header)
    }
}
