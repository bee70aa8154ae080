//! Collects votes against one owner until they form a certificate.

use std::collections::{BTreeMap, BTreeSet};

use rubicon_types::{ShardId, Signature, VoteScheme, verify_signatures};

use crate::{
    Certificate, Committees, OwnerFault, SignerSet, Vote, bls, compute_quorum,
    vote::{VOTE_NAMESPACE, VoteMessage},
};

/// Verifies nothing until a quorum has voted, and then the whole quorum at once. If that fails,
/// bisection removes the invalid votes. Only a validator's first vote counts, so the caller must
/// authenticate the sender.
pub struct VoteCollector {
    committees: Committees,
    shard: ShardId,
    message: VoteMessage,
    /// Indexes of the members whose vote has arrived, valid or not.
    voters: BTreeSet<usize>,
    verified: Votes,
    unverified: Votes,
    is_complete: bool,
}

type Votes = BTreeMap<usize, ParsedVote>;

#[derive(Clone, Copy)]
enum ParsedVote {
    Ed25519(Signature),
    Bls(bls::Signature),
}

impl VoteCollector {
    /// Starts collecting votes for `fault`.
    pub fn for_owner_fault(committees: &Committees, fault: &OwnerFault) -> Self {
        Self {
            committees: committees.clone(),
            shard: fault.shard,
            message: committees.encode_message(&fault.hash()),
            voters: BTreeSet::new(),
            verified: Votes::new(),
            unverified: Votes::new(),
            is_complete: false,
        }
    }

    /// Adds the vote of validator index `validator`. Returns the verified certificate exactly
    /// once, when this vote completes a quorum.
    pub fn add(&mut self, validator: u16, vote: Vote) -> Option<Certificate> {
        let members = self.committees.get_members(self.shard);
        let quorum = compute_quorum(members.len());
        let index = members.binary_search(&validator).ok()?;
        if self.is_complete || !self.voters.insert(index) {
            return None;
        }
        self.unverified.insert(index, self.parse_vote(vote)?);
        if self.vote_count() < quorum {
            return None;
        }
        let unverified = std::mem::take(&mut self.unverified);
        self.accept_valid_votes(unverified);
        self.is_complete = self.verified.len() >= quorum;
        self.is_complete
            .then(|| self.create_certificate(&self.verified))
    }

    /// The number of votes held, excluding those known to be invalid.
    fn vote_count(&self) -> usize {
        self.verified.len() + self.unverified.len()
    }

    fn parse_vote(&self, vote: Vote) -> Option<ParsedVote> {
        match (vote, self.committees.vote_scheme()) {
            (Vote::Ed25519(signature), VoteScheme::Ed25519) => Some(ParsedVote::Ed25519(signature)),
            (Vote::Bls(bytes), VoteScheme::Bls) => bls::Signature::deserialize(&bytes)
                .ok()
                .map(ParsedVote::Bls),
            _ => None,
        }
    }

    /// Accepts subsets of a non-empty `votes` whose sum verifies, so the sum of all accepted votes does.
    fn accept_valid_votes(&mut self, mut votes: Votes) {
        if self.verify_votes(&votes) {
            self.verified.append(&mut votes);
        } else if votes.len() > 1 {
            let middle = *votes
                .keys()
                .nth(votes.len() / 2)
                .expect("the index is below the length");
            let upper_half = votes.split_off(&middle);
            self.accept_valid_votes(votes);
            self.accept_valid_votes(upper_half);
        }
    }

    fn verify_votes(&self, votes: &Votes) -> bool {
        let (committees, message) = (&self.committees, &self.message);
        match committees.vote_scheme() {
            VoteScheme::Ed25519 => verify_signatures(
                VOTE_NAMESPACE,
                votes
                    .keys()
                    .zip(list_ed25519_signatures(votes))
                    .map(|(&index, signature)| {
                        committees.create_ed25519_check(self.shard, index, message, signature)
                    }),
            ),
            VoteScheme::Bls => committees
                .sum_signer_keys(self.shard, &self.list_signers(votes))
                .is_some_and(|key| {
                    let signature = sum_bls_signatures(votes);
                    bls::verify_batch(&[bls::Check {
                        key,
                        message,
                        signature,
                    }])
                }),
        }
    }

    fn create_certificate(&self, votes: &Votes) -> Certificate {
        let signers = self.list_signers(votes);
        match self.committees.vote_scheme() {
            VoteScheme::Ed25519 => Certificate::Ed25519 {
                signers,
                signatures: list_ed25519_signatures(votes).collect(),
            },
            VoteScheme::Bls => Certificate::Bls {
                signers,
                signature: sum_bls_signatures(votes).compress(),
            },
        }
    }

    fn list_signers(&self, votes: &Votes) -> SignerSet {
        SignerSet::new(
            self.committees.get_members(self.shard).len(),
            votes.keys().copied(),
        )
    }
}

fn list_ed25519_signatures(votes: &Votes) -> impl Iterator<Item = Signature> {
    votes.values().filter_map(|vote| match vote {
        ParsedVote::Ed25519(signature) => Some(*signature),
        ParsedVote::Bls(_) => None,
    })
}

fn sum_bls_signatures(votes: &Votes) -> bls::Signature {
    let signatures = votes.values().filter_map(|vote| match vote {
        ParsedVote::Bls(signature) => Some(*signature),
        ParsedVote::Ed25519(_) => None,
    });
    bls::sum_signatures(&signatures.collect::<Vec<_>>())
}
