//! The leader's tick votes, and the support that they give each shard block.

use std::{cmp::Reverse, collections::BTreeMap};

use rubicon_types::{BaseConfig, Hash, ShardId, ShardSet, compute_quorum};

use crate::{BlockHashes, BundledVote, TickVote, TickVoteBundle};

/// Holds at most one vote per validator and shard: the latest.
#[derive(Clone, Debug, Default)]
pub(crate) struct TickVotePool {
    votes: BTreeMap<u16, Vec<TickVote>>,
    /// For each block, when each validator that lists it stored it.
    stored_at_ms: BTreeMap<(ShardId, Hash), BTreeMap<u16, u64>>,
}

impl TickVotePool {
    /// Adds a verified `vote`. It replaces its validator's votes that list any of its shards.
    /// Returns the shards whose support may have changed.
    pub fn insert_vote(&mut self, vote: TickVote, voted_at_ms: u64) -> ShardSet {
        let mut changed_shards: ShardSet = vote.blocks.keys().copied().collect();
        let votes = self.votes.entry(vote.validator).or_default();
        let overlaps =
            |old: &mut TickVote| old.blocks.keys().any(|id| vote.blocks.contains_key(id));
        for (shard, hash) in votes.extract_if(.., overlaps).flat_map(|old| old.blocks) {
            changed_shards.insert(shard);
            if vote.blocks.get(&shard) != Some(&hash)
                && let Some(supporters) = self.stored_at_ms.get_mut(&(shard, hash))
            {
                supporters.remove(&vote.validator);
                if supporters.is_empty() {
                    self.stored_at_ms.remove(&(shard, hash));
                }
            }
        }
        for (&shard, &hash) in &vote.blocks {
            let supporters = self.stored_at_ms.entry((shard, hash)).or_default();
            supporters.entry(vote.validator).or_insert(voted_at_ms);
        }
        votes.push(vote);
        changed_shards
    }

    /// The number of validators that list the block.
    pub fn count_supporters(&self, shard: ShardId, hash: Hash) -> usize {
        (self.stored_at_ms.get(&(shard, hash))).map_or(0, BTreeMap::len)
    }

    /// The shards whose hash in `blocks` the votes of `validator` list.
    pub fn list_voted_shards(&self, validator: u16, blocks: &BlockHashes) -> ShardSet {
        (self.votes.get(&validator).into_iter().flatten())
            .flat_map(|vote| &vote.blocks)
            .filter(|(shard, hash)| blocks.get(shard) == Some(hash))
            .map(|(shard, _)| *shard)
            .collect()
    }

    /// When `quorum` validators had voted for the block, if that many list it.
    pub fn find_quorum_time_ms(&self, shard: ShardId, hash: Hash, quorum: usize) -> Option<u64> {
        let supporters = self.stored_at_ms.get(&(shard, hash))?;
        let mut times_ms: Vec<_> = supporters.values().copied().collect();
        times_ms.sort_unstable();
        times_ms.get(quorum - 1).copied()
    }

    /// Bundles enough votes to give each of `blocks`, which have a quorum here, a quorum.
    pub fn create_bundle(&self, config: &BaseConfig, blocks: &BlockHashes) -> TickVoteBundle {
        let mut default_hashes = self.find_most_listed_hashes();
        default_hashes.extend(blocks);
        let mut surplus_counts: Vec<_> = (blocks.iter())
            .map(|(&shard, &hash)| {
                let quorum = compute_quorum(config.shards[shard.index()].committee.len());
                (shard, self.count_supporters(shard, hash) - quorum)
            })
            .collect();
        let mut votes: Vec<_> = (self.votes.values().flatten())
            .map(|vote| BundledVote::new(vote, &default_hashes))
            .collect();
        // The votes that cost the most bytes, and then those that support the least, go first.
        votes.sort_by_key(|vote| (Reverse(vote.exceptions.len()), vote.default_shards.len()));
        votes.retain(|vote| {
            let is_listed = |shard| vote.default_shards.contains(shard);
            let is_needed =
                (surplus_counts.iter()).any(|&(shard, count)| count == 0 && is_listed(shard));
            for (shard, count) in &mut surplus_counts {
                *count -= usize::from(!is_needed && is_listed(*shard));
            }
            is_needed
        });
        default_hashes
            .retain(|&shard, _| (votes.iter()).any(|vote| vote.default_shards.contains(shard)));
        TickVoteBundle {
            default_hashes,
            votes,
        }
    }

    fn find_most_listed_hashes(&self) -> BlockHashes {
        let mut blocks: Vec<_> = self.stored_at_ms.iter().collect();
        blocks.sort_by_key(|(_, supporters)| supporters.len());
        // A shard's last entry replaces its earlier ones.
        let mut hashes = BlockHashes::new();
        hashes.extend(blocks.into_iter().map(|(block, _)| *block));
        hashes
    }
}
