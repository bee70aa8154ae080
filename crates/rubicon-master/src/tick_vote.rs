//! Tick votes: one signature over the unfinalized blocks that a validator has stored.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{
    Hash, MAX_SHARDS, MAX_UNFINALIZED_BLOCKS, ShardId, ShardSet, Signature, SignatureCheck,
    compute_quorum, verify_signatures,
};

use crate::{
    Bitmap, CertificateError, CertifiedHeader, Committees, MasterBlock, SignerSet,
    vote::{VoteMessage, encode_vote_message},
};

pub(crate) const TICK_VOTE_NAMESPACE: &[u8] = b"rubicon/tick-vote";

/// The limit on [`TickVoteBundle::common_blocks`]. Every bundled vote has a bit for each.
pub(crate) const MAX_COMMON_BLOCKS: usize = 2 * MAX_UNFINALIZED_BLOCKS * MAX_SHARDS as usize;

/// A block's shard and header hash.
pub type BlockKey = (ShardId, Hash);

/// The blocks of a vote.
pub type BlockSet = BTreeSet<BlockKey>;

pub(crate) fn encode_tick_vote_message(epoch_id: &Hash, blocks: &BlockSet) -> VoteMessage {
    encode_vote_message(epoch_id, &Hash::of_value("rubicon/tick-vote", blocks))
}

/// A validator's statement that it has re-executed each of `blocks`, checked its signatures and stored it.
///
/// It says nothing about their ancestors: a block can be valid on top of one with a forged payment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TickVote {
    /// The signer's validator index.
    pub validator: u16,
    /// At most [`MAX_UNFINALIZED_BLOCKS`] blocks of each shard.
    pub blocks: BlockSet,
    /// An Ed25519 signature, under either vote scheme.
    pub signature: Signature,
}

impl TickVote {
    /// The shards of the blocks. `None` if one is not below [`MAX_SHARDS`], or has too many blocks.
    pub(crate) fn list_shards(&self) -> Option<ShardSet> {
        let (mut block_counts, mut shards) = ([0; MAX_SHARDS as usize], ShardSet::default());
        for &(shard, _) in &self.blocks {
            let block_count = block_counts.get_mut(shard.index())?;
            if *block_count == MAX_UNFINALIZED_BLOCKS {
                return None;
            }
            *block_count += 1;
            shards.insert(shard);
        }
        Some(shards)
    }
}

/// The tick votes in a master block, each encoded as a subset of one list.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TickVoteBundle {
    /// The master block's headers, and other blocks that several votes list. Strictly ascending.
    pub common_blocks: Vec<BlockKey>,
    /// The votes. Those of one validator list disjoint shards.
    pub votes: Vec<BundledVote>,
    /// The indexes of the headers that need no tick votes. A validator notarizes the master block only once it
    /// has stored each of those blocks, so the notarization is their certificate.
    pub optimistic_indexes: BTreeSet<u16>,
}

/// A [`TickVote`] within a [`TickVoteBundle`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BundledVote {
    /// [`TickVote::validator`].
    pub validator: u16,
    /// The indexes of the vote's blocks in [`TickVoteBundle::common_blocks`].
    pub common_indexes: Bitmap,
    /// The vote's other blocks.
    pub other_blocks: BlockSet,
    /// [`TickVote::signature`].
    pub signature: Signature,
}

impl BundledVote {
    pub(crate) fn new(vote: &TickVote, common_blocks: &[BlockKey]) -> Self {
        let (mut indexes, mut other_blocks) = (Vec::new(), BlockSet::new());
        for block in &vote.blocks {
            match common_blocks.binary_search(block) {
                Ok(index) => indexes.push(index),
                Err(_) => drop(other_blocks.insert(*block)),
            }
        }
        Self {
            validator: vote.validator,
            common_indexes: Bitmap::new(common_blocks.len(), indexes),
            other_blocks,
            signature: vote.signature,
        }
    }

    /// Returns `None` if the bitmap does not match `common_blocks`, or a block is listed twice.
    fn restore_vote(&self, common_blocks: &[BlockKey]) -> Option<TickVote> {
        if !self.common_indexes.is_canonical(common_blocks.len()) {
            return None;
        }
        let indexes = self.common_indexes.iter();
        let mut blocks: BlockSet = indexes.map(|index| common_blocks[index]).collect();
        let is_disjoint = self.other_blocks.iter().all(|block| blocks.insert(*block));
        is_disjoint.then_some(TickVote {
            validator: self.validator,
            blocks,
            signature: self.signature,
        })
    }
}

impl TickVoteBundle {
    /// The `members` of a committee whose votes list `block`. Empty unless it is a common block.
    pub(crate) fn list_signers(&self, block: &BlockKey, members: &[u16]) -> SignerSet {
        let block_index = self.common_blocks.binary_search(block);
        let votes = (self.votes.iter())
            .filter(|vote| block_index.is_ok_and(|index| vote.common_indexes.contains(index)));
        let indexes = votes.filter_map(|vote| members.binary_search(&vote.validator).ok());
        SignerSet::new(members.len(), indexes)
    }
}

impl MasterBlock {
    /// The blocks that a validator must have stored before it notarizes this one.
    pub fn list_optimistic_blocks(&self) -> impl Iterator<Item = BlockKey> {
        let indexes = self.tick_votes.optimistic_indexes.iter();
        indexes.filter_map(|&index| Some(self.headers.get(usize::from(index))?.compute_key()))
    }
}

impl Committees {
    /// Whether each of `votes` is signed by a member of the committee of every shard that it lists,
    /// and lists at least one block and not too many. The signatures are verified as one batch.
    pub fn verify_tick_votes<'a>(&self, votes: impl IntoIterator<Item = &'a TickVote>) -> bool {
        let (epoch, mut messages) = (self.epoch(), Vec::new());
        for vote in votes {
            let is_member =
                |shard| (self.get_members(shard).binary_search(&vote.validator)).is_ok();
            let shards = vote.list_shards().unwrap_or_default();
            if shards.is_empty() || !shards.iter().all(is_member) {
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

    /// Checks the tick votes of `block`, and that a quorum of them lists each of its headers but the
    /// [optimistic](MasterBlock::list_optimistic_blocks) ones.
    pub fn verify_bundle(&self, block: &MasterBlock) -> Result<(), CertificateError> {
        let bundle = &block.tick_votes;
        let votes = self.restore_votes(bundle);
        if !self.verify_tick_votes(&votes.map_err(CertificateError::InvalidBundle)?) {
            return Err(CertificateError::InvalidBundle("a vote is invalid"));
        }
        if (bundle.optimistic_indexes.last())
            .is_some_and(|&index| usize::from(index) >= block.headers.len())
        {
            return Err(CertificateError::InvalidBundle(
                "an optimistic index is not that of a header",
            ));
        }
        (0..)
            .zip(&block.headers)
            .try_for_each(|(index, certified)| {
                let result = match bundle.optimistic_indexes.contains(&index) {
                    true => self.check_optimistic_header(certified),
                    false => self.check_support(bundle, certified),
                };
                result.map_err(|reason| CertificateError::Malformed {
                    shard: certified.header.shard,
                    height: certified.header.height,
                    reason,
                })
            })
    }

    /// Also bounds the bundle's size: it has at most one vote per validator and shard.
    fn restore_votes(&self, bundle: &TickVoteBundle) -> Result<Vec<TickVote>, &'static str> {
        let common_blocks = &bundle.common_blocks;
        if common_blocks.len() > MAX_COMMON_BLOCKS
            || !common_blocks.is_sorted_by(|left, right| left < right)
        {
            return Err("the common blocks are too many, or not in ascending order");
        }
        let mut listed_shards = vec![ShardSet::default(); self.epoch().config.validators.len()];
        let restore_vote = |bundled: &BundledVote| {
            let vote = (bundled.restore_vote(common_blocks))
                .ok_or("a vote's bitmap is malformed, or it lists a block twice")?;
            let listed = (listed_shards.get_mut(usize::from(vote.validator)))
                .ok_or("a vote names an unknown validator")?;
            let shards = (vote.list_shards())
                .filter(|shards| !shards.is_empty())
                .ok_or("a vote lists no block, an unknown shard, or too many blocks of a shard")?;
            if listed.0 & shards.0 != 0 {
                return Err("two votes of a validator list the same shard");
            }
            listed.0 |= shards.0;
            Ok(vote)
        };
        bundle.votes.iter().map(restore_vote).collect()
    }

    /// A notarization shows the votes of a committee's quorum only if that committee has every validator.
    fn check_optimistic_header(&self, certified: &CertifiedHeader) -> Result<(), &'static str> {
        let (member_count, signers) = (
            self.get_members(certified.header.shard).len(),
            &certified.signers,
        );
        if member_count != self.epoch().config.validators.len() {
            return Err("the header is optimistic, but its committee lacks some validators");
        }
        (signers.is_canonical(member_count)
            && signers.iter().count() == compute_quorum(member_count))
        .then_some(())
        .ok_or("the header is optimistic, but its signers are not exactly a quorum")
    }

    fn check_support(
        &self,
        bundle: &TickVoteBundle,
        certified: &CertifiedHeader,
    ) -> Result<(), &'static str> {
        let members = self.get_members(certified.header.shard);
        if certified.signers != bundle.list_signers(&certified.compute_key(), members) {
            return Err("the signers differ from the validators whose tick votes list the header");
        }
        (certified.signers.iter().count() >= compute_quorum(members.len()))
            .then_some(())
            .ok_or("the signers are not more than two thirds of the committee")
    }
}
