//! The blocks that a verifier process lists in its tick vote, and when it sends that vote.

use std::collections::BTreeMap;

use rubicon_types::{Hash, Header, MonotonicMs, ShardId};

use crate::{BlockKey, MasterState, RecentHeaders, TickTimer};

/// The unfinalized blocks that a process has verified and stored.
#[derive(Debug, Default)]
pub struct StoredBlocks {
    /// Each with the chain time at which it was stored.
    blocks: BTreeMap<ShardId, RecentHeaders<u64>>,
    timer: TickTimer,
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
        if (self.blocks.entry(shard).or_default()).insert(header, hash, stored_at_ms) {
            self.timer.record_block(shard, tick_ms, now_ms);
        }
    }

    /// When the next vote is due. `None` if the last one listed every block.
    pub fn get_vote_time_ms(&self) -> Option<MonotonicMs> {
        self.timer.get_send_time_ms()
    }

    /// Whether the due vote has three quarters of the running shards, which is what a leader waits for.
    pub fn has_most_shards(&self) -> bool {
        self.timer.has_most_shards()
    }

    /// Returns the blocks of a vote that is sent now, each with the time at which it was stored. Those
    /// that `final_state` has decided are dropped.
    pub fn take_vote(&mut self, final_state: &MasterState) -> BTreeMap<BlockKey, u64> {
        self.timer.record_message();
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
