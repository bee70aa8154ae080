//! The blocks that a verifier process lists in its tick vote, and when it sends that vote.

use std::collections::BTreeMap;

use rubicon_types::{Hash, Header, MonotonicMs, ShardId, TICK_MS};

use crate::{BlockKey, MasterState, RecentHeaders, TIMING};

/// The unfinalized blocks that a process has verified and stored.
#[derive(Debug, Default)]
pub struct StoredBlocks {
    /// Each with the chain time at which it was stored.
    blocks: BTreeMap<ShardId, RecentHeaders<u64>>,
    /// The tick of each shard's last stored block, final or not.
    last_ticks_ms: BTreeMap<ShardId, u64>,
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
    /// Adds a block that was stored at the chain time `stored_at_ms`. `hash` is the header's.
    pub fn insert_block(
        &mut self,
        header: Header,
        hash: Hash,
        stored_at_ms: u64,
        now_ms: MonotonicMs,
    ) {
        let (shard, tick_ms) = (header.shard, header.chain_time_ms);
        if !(self.blocks.entry(shard).or_default()).insert(header, hash, stored_at_ms) {
            return;
        }
        self.last_ticks_ms.insert(shard, tick_ms);
        let count_shards = |from_ms| {
            let ticks_ms = self.last_ticks_ms.values();
            ticks_ms.filter(|&&last_ms| last_ms >= from_ms).count()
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

    /// Returns the blocks of a vote that is sent now, each with the time at which it was stored. Those
    /// that `final_state` has decided are dropped.
    pub fn take_vote(&mut self, final_state: &MasterState) -> BTreeMap<BlockKey, u64> {
        let is_partial = self
            .pending_vote
            .take()
            .is_some_and(|vote| !vote.is_complete);
        self.partial_vote_count += u64::from(is_partial);
        let mut blocks = BTreeMap::new();
        for (&shard, headers) in &mut self.blocks {
            if let Some(entry) = final_state.shards.get(shard.index()) {
                headers.remove_decided(entry);
                blocks.extend((headers.iter()).map(|recent| ((shard, recent.hash), recent.value)));
            }
        }
        blocks
    }

    /// The stored header of `block`.
    pub fn find_header(&self, (shard, hash): &BlockKey) -> Option<&Header> {
        Some(&self.blocks.get(shard)?.find(hash)?.header)
    }
}
