//! A collector's tick votes, and the support that they give each shard block.

use std::{cmp::Reverse, collections::BTreeMap};

use rubicon_types::{BaseConfig, ShardSet, compute_quorum};

use crate::{
    BlockKey, BlockSet, BundledVote, TickVote, TickVoteBundle, tick_vote::MAX_COMMON_BLOCKS,
};

/// Holds one vote per validator and shard. A vote lists all of its signer's unfinalized blocks, so it
/// replaces each earlier one with which it shares a shard.
#[derive(Clone, Debug, Default)]
pub(crate) struct TickVotePool {
    /// Each vote with its shards.
    votes: BTreeMap<u16, Vec<(TickVote, ShardSet)>>,
    /// For each block, when each validator that lists it stored it.
    stored_at_ms: BTreeMap<BlockKey, BTreeMap<u16, u64>>,
}

impl TickVotePool {
    /// Whether exactly this vote is held.
    pub fn contains(&self, vote: &TickVote) -> bool {
        (self.list_votes(vote.validator))
            .any(|held| held.signature == vote.signature && held == vote)
    }

    /// Adds a verified `vote`, with the time at which each of its blocks was stored. Returns the blocks
    /// whose support has changed. Blocks that the replaced vote listed too cost only a comparison.
    pub fn insert_vote(
        &mut self,
        vote: TickVote,
        stored_times_ms: impl IntoIterator<Item = u64>,
    ) -> Vec<BlockKey> {
        let (validator, shards) = (vote.validator, vote.list_shards().unwrap_or_default());
        let votes = self.votes.entry(validator).or_default();
        let replaced = votes.extract_if(.., |(_, held_shards)| held_shards.0 & shards.0 != 0);
        let previous: BlockSet = replaced.flat_map(|(held, _)| held.blocks).collect();
        let mut changed_blocks = Vec::from_iter(previous.difference(&vote.blocks).copied());
        for block in &changed_blocks {
            if let Some(supporters) = self.stored_at_ms.get_mut(block) {
                supporters.remove(&validator);
                if supporters.is_empty() {
                    self.stored_at_ms.remove(block);
                }
            }
        }
        for (block, stored_at_ms) in vote.blocks.iter().zip(stored_times_ms) {
            if !previous.contains(block) {
                (self.stored_at_ms.entry(*block).or_default()).insert(validator, stored_at_ms);
                changed_blocks.push(*block);
            }
        }
        votes.push((vote, shards));
        changed_blocks
    }

    fn list_votes(&self, validator: u16) -> impl Iterator<Item = &TickVote> {
        (self.votes.get(&validator).into_iter().flatten()).map(|(vote, _)| vote)
    }

    /// The number of validators that list `block`.
    pub fn count_supporters(&self, block: &BlockKey) -> usize {
        self.stored_at_ms.get(block).map_or(0, BTreeMap::len)
    }

    /// The validators that list `block`, ascending.
    pub fn list_supporters(&self, block: &BlockKey) -> impl Iterator<Item = u16> {
        (self.stored_at_ms.get(block).into_iter()).flat_map(|times| times.keys().copied())
    }

    /// When `quorum` validators had stored `block`, if that many list it.
    pub fn find_quorum_time_ms(&self, block: &BlockKey, quorum: usize) -> Option<u64> {
        let supporters = (self.stored_at_ms.get(block)).filter(|times| times.len() >= quorum)?;
        let mut times_ms = Vec::from_iter(supporters.values().copied());
        Some(*times_ms.select_nth_unstable(quorum - 1).1)
    }

    /// Bundles enough votes to give a quorum to each of `blocks`, which must have one here.
    pub fn create_bundle(&self, config: &BaseConfig, blocks: &BlockSet) -> TickVoteBundle {
        let votes = self.select_votes(config, blocks);
        let mut counts = BTreeMap::<_, usize>::new();
        for block in votes.iter().flat_map(|vote| vote.blocks.difference(blocks)) {
            *counts.entry(*block).or_default() += 1;
        }
        let mut shared_blocks = Vec::from_iter(counts.into_iter().filter(|&(_, count)| count > 1));
        shared_blocks.sort_by_key(|&(_, count)| Reverse(count));
        let shared_blocks = shared_blocks.into_iter().map(|(block, _)| block);
        let common_blocks = blocks.iter().copied().chain(shared_blocks);
        let mut common_blocks = Vec::from_iter(common_blocks.take(MAX_COMMON_BLOCKS));
        common_blocks.sort_unstable();
        let create_vote = |vote| BundledVote::new(vote, &common_blocks);
        TickVoteBundle {
            votes: votes.into_iter().map(create_vote).collect(),
            common_blocks,
            ..TickVoteBundle::default()
        }
    }

    /// Leaves out each vote that no quorum of `blocks` needs: first those that cost the most bytes, and
    /// then those that support the least.
    fn select_votes(&self, config: &BaseConfig, blocks: &BlockSet) -> Vec<&TickVote> {
        let blocks = Vec::from_iter(blocks.iter().copied());
        let count_surplus = |block: &BlockKey| {
            let quorum = compute_quorum(config.shards[block.0.index()].committee.len());
            self.count_supporters(block) - quorum
        };
        let mut surplus_counts = Vec::from_iter(blocks.iter().map(count_surplus));
        let mut votes = Vec::new();
        for (vote, _) in self.votes.values().flatten() {
            let (mut indexes, mut rare_count) = (Vec::new(), 0);
            for block in &vote.blocks {
                match blocks.binary_search(block) {
                    Ok(index) => indexes.push(index),
                    Err(_) => rare_count += usize::from(self.count_supporters(block) == 1),
                }
            }
            votes.push((vote, indexes, rare_count));
        }
        votes.sort_by_key(|(_, indexes, rare_count)| (Reverse(*rare_count), indexes.len()));
        votes.retain(|(_, indexes, _)| {
            let is_needed = indexes.iter().any(|&index| surplus_counts[index] == 0);
            for &index in indexes {
                surplus_counts[index] -= usize::from(!is_needed);
            }
            is_needed
        });
        votes.into_iter().map(|(vote, ..)| vote).collect()
    }
}
