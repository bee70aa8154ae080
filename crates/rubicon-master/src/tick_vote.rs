//! Tick votes: one signature over the newest stored block of each of a process's shards.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{
    Hash, ShardId, ShardSet, Signature, SignatureCheck, compute_quorum, verify_signatures,
};

use crate::{
    Certificate, CertificateError, CertifiedHeader, Committees, MasterBlock, SignerSet,
    vote::{VoteMessage, encode_vote_message},
};

pub(crate) const TICK_VOTE_NAMESPACE: &[u8] = b"rubicon/tick-vote";

/// One header hash per shard.
pub type BlockHashes = BTreeMap<ShardId, Hash>;

pub(crate) fn encode_tick_vote_message(epoch_id: &Hash, blocks: &BlockHashes) -> VoteMessage {
    encode_vote_message(epoch_id, &Hash::of_value("rubicon/tick-vote", blocks))
}

/// A validator's statement that it has re-executed and stored each of `blocks`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TickVote {
    /// The signer's validator index.
    pub validator: u16,
    /// The blocks.
    pub blocks: BlockHashes,
    /// An Ed25519 signature, under either vote scheme.
    pub signature: Signature,
}

/// The tick votes in a master block, each encoded as its difference from one list.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TickVoteBundle {
    /// For each shard that a vote lists, the hash that it lists unless it has an exception.
    pub default_hashes: BlockHashes,
    /// The votes. Those of one validator list disjoint shards.
    pub votes: Vec<BundledVote>,
}

/// A [`TickVote`] within a [`TickVoteBundle`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BundledVote {
    /// [`TickVote::validator`].
    pub validator: u16,
    /// The shards for which the vote lists the default hash.
    pub default_shards: ShardSet,
    /// The vote's other blocks.
    pub exceptions: BlockHashes,
    /// [`TickVote::signature`].
    pub signature: Signature,
}

impl BundledVote {
    pub(crate) fn new(vote: &TickVote, default_hashes: &BlockHashes) -> Self {
        let (defaults, exceptions): (BlockHashes, _) =
            (vote.blocks.iter()).partition(|(shard, hash)| default_hashes.get(shard) == Some(hash));
        Self {
            validator: vote.validator,
            default_shards: defaults.into_keys().collect(),
            exceptions,
            signature: vote.signature,
        }
    }

    /// Returns `None` if a default hash is missing, or a shard is listed twice.
    fn restore_vote(&self, default_hashes: &BlockHashes) -> Option<TickVote> {
        let defaults = (default_hashes.iter())
            .filter(|(shard, _)| self.default_shards.contains(**shard))
            .chain(&self.exceptions);
        let blocks: BlockHashes = defaults.map(|(shard, hash)| (*shard, *hash)).collect();
        (blocks.len() == self.default_shards.len() + self.exceptions.len()).then_some(TickVote {
            validator: self.validator,
            blocks,
            signature: self.signature,
        })
    }
}

impl TickVoteBundle {
    /// The `members` of the committee of `shard` that vote for its default hash.
    pub(crate) fn list_signers(&self, shard: ShardId, members: &[u16]) -> SignerSet {
        let votes = (self.votes.iter()).filter(|vote| vote.default_shards.contains(shard));
        let indexes = votes.filter_map(|vote| members.binary_search(&vote.validator).ok());
        SignerSet::new(members.len(), indexes)
    }
}

impl Committees {
    /// Whether each of `votes` is signed by a member of the committee of every shard that it lists,
    /// and lists at least one. The signatures are verified as one batch.
    pub fn verify_tick_votes<'a>(&self, votes: impl IntoIterator<Item = &'a TickVote>) -> bool {
        let (epoch, mut messages) = (self.epoch(), Vec::new());
        for vote in votes {
            let is_member =
                |&shard| (self.get_members(shard).binary_search(&vote.validator)).is_ok();
            if vote.blocks.is_empty() || !vote.blocks.keys().all(is_member) {
                return false;
            }
            messages.push((vote, encode_tick_vote_message(&epoch.id, &vote.blocks)));
        }
        let checks = messages.iter().map(|(vote, message)| SignatureCheck {
            public_key: epoch.config.validators[usize::from(vote.validator)].signing_key,
            message,
            signature: vote.signature,
        });
        verify_signatures(TICK_VOTE_NAMESPACE, checks)
    }

    /// Checks the tick votes of `block`, and that they support each [`Certificate::TickVotes`].
    pub fn verify_bundle(&self, block: &MasterBlock) -> Result<(), CertificateError> {
        let bundle = &block.tick_votes;
        let votes = self.restore_votes(bundle);
        if !self.verify_tick_votes(&votes.map_err(CertificateError::InvalidBundle)?) {
            return Err(CertificateError::InvalidBundle("a vote is invalid"));
        }
        block.headers.iter().try_for_each(|certified| {
            (self.check_support(bundle, certified)).map_err(|reason| CertificateError::Malformed {
                shard: certified.header.shard,
                height: certified.header.height,
                reason,
            })
        })
    }

    /// Also bounds the bundle's size: it has at most one entry per validator and shard.
    fn restore_votes(&self, bundle: &TickVoteBundle) -> Result<Vec<TickVote>, &'static str> {
        let config = &self.epoch().config;
        let mut listed_shards = vec![ShardSet::default(); config.validators.len()];
        let restore_vote = |bundled: &BundledVote| {
            let vote = (bundled.restore_vote(&bundle.default_hashes))
                .ok_or("a vote lacks a default hash, or lists a shard twice")?;
            let listed = (listed_shards.get_mut(usize::from(vote.validator)))
                .ok_or("a vote names an unknown validator")?;
            for &shard in vote.blocks.keys() {
                if shard.0 >= config.shard_count() || listed.contains(shard) {
                    return Err("a validator lists an unknown shard, or a shard twice");
                }
                listed.insert(shard);
            }
            Ok(vote)
        };
        bundle.votes.iter().map(restore_vote).collect()
    }

    fn check_support(
        &self,
        bundle: &TickVoteBundle,
        certified: &CertifiedHeader,
    ) -> Result<(), &'static str> {
        let Certificate::TickVotes { signers } = &certified.certificate else {
            return Ok(());
        };
        let shard = certified.header.shard;
        let members = self.get_members(shard);
        if bundle.default_hashes.get(&shard) != Some(&certified.header.hash()) {
            return Err("the header's hash is not the shard's default hash");
        }
        if *signers != bundle.list_signers(shard, members) {
            return Err("the signers differ from the validators whose tick votes list the header");
        }
        (signers.iter().count() >= compute_quorum(members.len()))
            .then_some(())
            .ok_or("the signers are not more than two thirds of the committee")
    }
}
