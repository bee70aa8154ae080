//! The leader's tick votes, and the support that they give each shard block.

use std::{cmp::Reverse, collections::BTreeMap};

use rubicon_types::{BaseConfig, Hash, ShardId, ShardSet, compute_quorum};

use crate::{BlockHashes, BundledVote, TickVote, TickVoteBundle};

/// How many of a shard's latest blocks keep their votes and headers. A late leader needs those of the
/// ancestors, and a slow verifier completes the quorum of an attempt that its owner has given up.
pub(crate) const MAX_RECENT_BLOCKS: usize = 4;
/// The limit on one validator's replaced votes.
const MAX_REPLACED_VOTES: usize = 4 * MAX_RECENT_BLOCKS;

/// Holds each validator's latest vote for each of its [`MAX_RECENT_BLOCKS`] blocks per shard.
#[derive(Clone, Debug, Default)]
pub(crate) struct TickVotePool {
    /// Newest first.
    votes: BTreeMap<u16, Vec<HeldVote>>,
    /// For each block, when each validator that lists it stored it.
    stored_at_ms: BTreeMap<(ShardId, Hash), BTreeMap<u16, u64>>,
}

#[derive(Clone, Debug)]
struct HeldVote {
    vote: TickVote,
    shards: ShardSet,
    /// Whether a later vote lists any of `shards`.
    is_replaced: bool,
}

impl HeldVote {
    fn list_matching_shards(&self, blocks: &BlockHashes) -> impl Iterator<Item = ShardId> {
        (self.vote.blocks.iter())
            .filter(|(shard, hash)| blocks.get(shard) == Some(hash))
            .map(|(shard, _)| *shard)
    }
}

/// Removes and returns the replaced `votes` that add no recent block to the newer ones.
fn remove_obsolete_votes(votes: &mut Vec<HeldVote>) -> Vec<HeldVote> {
    let mut recent_hashes = [[None; MAX_RECENT_BLOCKS]; u64::BITS as usize];
    let mut replaced_count = 0;
    let is_obsolete = |held: &mut HeldVote| {
        let mut adds_block = false;
        for (shard, &hash) in &held.vote.blocks {
            let mut slots = recent_hashes[shard.index()].iter_mut();
            if let Some(slot) = slots.find(|slot| slot.is_none_or(|recent| recent == hash)) {
                adds_block |= slot.replace(hash).is_none();
            }
        }
        replaced_count += usize::from(held.is_replaced && adds_block);
        held.is_replaced && (!adds_block || replaced_count > MAX_REPLACED_VOTES)
    };
    votes.extract_if(.., is_obsolete).collect()
}

impl TickVotePool {
    /// Adds a verified `vote`. Returns the shards whose support may have changed.
    pub fn insert_vote(&mut self, vote: TickVote, voted_at_ms: u64) -> ShardSet {
        let (validator, shards) = (
            vote.validator,
            ShardSet::from_iter(vote.blocks.keys().copied()),
        );
        for (&shard, &hash) in &vote.blocks {
            let supporters = self.stored_at_ms.entry((shard, hash)).or_default();
            supporters.entry(validator).or_insert(voted_at_ms);
        }
        let votes = self.votes.entry(validator).or_default();
        for held in votes.iter_mut() {
            held.is_replaced |= held.shards.0 & shards.0 != 0;
        }
        let is_replaced = false;
        votes.insert(
            0,
            HeldVote {
                vote,
                shards,
                is_replaced,
            },
        );
        let mut changed_shards = shards;
        let obsolete_votes = remove_obsolete_votes(votes).into_iter();
        for (shard, hash) in obsolete_votes.flat_map(|held| held.vote.blocks) {
            if (votes.iter()).all(|held| held.vote.blocks.get(&shard) != Some(&hash))
                && let Some(supporters) = self.stored_at_ms.get_mut(&(shard, hash))
            {
                changed_shards.insert(shard);
                supporters.remove(&validator);
                if supporters.is_empty() {
                    self.stored_at_ms.remove(&(shard, hash));
                }
            }
        }
        changed_shards
    }

    /// The number of validators that list the block.
    pub fn count_supporters(&self, shard: ShardId, hash: Hash) -> usize {
        (self.stored_at_ms.get(&(shard, hash))).map_or(0, BTreeMap::len)
    }

    /// The shards whose hash in `blocks` the current votes of `validator` list.
    pub fn list_voted_shards(&self, validator: u16, blocks: &BlockHashes) -> ShardSet {
        (self.votes.get(&validator).into_iter().flatten())
            .filter(|held| !held.is_replaced)
            .flat_map(|held| held.list_matching_shards(blocks))
            .collect()
    }

    /// When `quorum` validators had voted for the block, if that many list it.
    pub fn find_quorum_time_ms(&self, shard: ShardId, hash: Hash, quorum: usize) -> Option<u64> {
        let supporters = self.stored_at_ms.get(&(shard, hash))?;
        let mut times_ms: Vec<_> = supporters.values().copied().collect();
        times_ms.sort_unstable();
        times_ms.get(quorum - 1).copied()
    }

    /// Bundles enough votes to give each of `blocks` a quorum. A bundle has one vote per validator and
    /// shard, so blocks of different ticks can exclude each other. The error is then the shards that
    /// are left without a quorum. A single block that has a quorum here never fails.
    pub fn create_bundle(
        &self,
        config: &BaseConfig,
        blocks: &BlockHashes,
    ) -> Result<TickVoteBundle, ShardSet> {
        let votes = self.select_votes(blocks);
        let mut default_hashes = find_most_listed_hashes(&votes);
        default_hashes.extend(blocks);
        let create_vote = |vote| BundledVote::new(vote, &default_hashes);
        let mut votes = Vec::from_iter(votes.into_iter().map(create_vote));
        let (mut surplus_counts, mut unsupported_shards) = (Vec::new(), ShardSet::default());
        for &shard in blocks.keys() {
            let quorum = compute_quorum(config.shards[shard.index()].committee.len());
            let supporters = (votes.iter()).filter(|vote| vote.default_shards.contains(shard));
            match supporters.count().checked_sub(quorum) {
                Some(count) => surplus_counts.push((shard, count)),
                None => unsupported_shards.insert(shard),
            }
        }
        if !unsupported_shards.is_empty() {
            return Err(unsupported_shards);
        }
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
        Ok(TickVoteBundle {
            default_hashes,
            votes,
        })
    }

    /// Selects disjoint votes of each validator: first the one that lists the most of `blocks`, and the
    /// newest among equals.
    fn select_votes(&self, blocks: &BlockHashes) -> Vec<&TickVote> {
        let mut selected = Vec::new();
        for votes in self.votes.values() {
            let count_matches = |held: &HeldVote| held.list_matching_shards(blocks).count();
            let mut ranked = Vec::from_iter(votes.iter().map(|held| (count_matches(held), held)));
            ranked.sort_by_key(|&(match_count, _)| Reverse(match_count));
            let mut listed_shards = ShardSet::default();
            for (match_count, held) in ranked {
                if match_count > 0 && held.shards.0 & listed_shards.0 == 0 {
                    listed_shards.0 |= held.shards.0;
                    selected.push(&held.vote);
                }
            }
        }
        selected
    }
}

fn find_most_listed_hashes(votes: &[&TickVote]) -> BlockHashes {
    let mut counts = BTreeMap::<_, usize>::new();
    for (&shard, &hash) in votes.iter().flat_map(|vote| &vote.blocks) {
        *counts.entry((shard, hash)).or_default() += 1;
    }
    let mut blocks = Vec::from_iter(counts);
    blocks.sort_by_key(|&(_, count)| count);
    // A shard's last entry replaces its earlier ones.
    let mut hashes = BlockHashes::new();
    hashes.extend(blocks.into_iter().map(|(block, _)| block));
    hashes
}
