//! A validator's signatures on shard blocks and against owners. A failover vote signs
//! `epoch id || hash` of an [`OwnerFault`].

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Epoch, Hash, Header, SecretKey, Signature, ValidatorKeys, VoteScheme, merkle};

use crate::{
    BlockKey, BlockSet, OwnerFault, SignerSet, TickVote, bls,
    tick_vote::{TICK_VOTE_NAMESPACE, encode_tick_vote_message},
};

pub(crate) const VOTE_NAMESPACE: &[u8] = b"rubicon/shard-vote";

pub(crate) type VoteMessage = [u8; 64];

pub(crate) fn encode_vote_message(epoch_id: &Hash, subject_hash: &Hash) -> VoteMessage {
    merkle::join_pair(epoch_id, subject_hash)
}

/// A validator's vote to replace a shard's owner.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Vote {
    /// A vote under [`VoteScheme::Ed25519`].
    Ed25519(Signature),
    /// A vote under [`VoteScheme::Bls`]. It is uncompressed, which saves the collector a square root.
    Bls([u8; 96]),
}

/// Votes for one [`OwnerFault`] from more than two thirds of its shard's committee.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Certificate {
    /// A certificate under [`VoteScheme::Ed25519`].
    Ed25519 {
        /// The voters.
        signers: SignerSet,
        /// One signature per voter, in committee order.
        signatures: Vec<Signature>,
    },
    /// A certificate under [`VoteScheme::Bls`].
    Bls {
        /// The voters.
        signers: SignerSet,
        /// The compressed sum of their signatures.
        signature: [u8; 48],
    },
}

impl Certificate {
    /// The voters, as indexes into the committee.
    pub fn signers(&self) -> &SignerSet {
        let (Self::Ed25519 { signers, .. } | Self::Bls { signers, .. }) = self;
        signers
    }
}

/// A shard header in a master block, whose [`tick_votes`](crate::MasterBlock::tick_votes) list it or mark it
/// as [optimistic](crate::TickVoteBundle::optimistic_indexes).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedHeader {
    /// The header.
    pub header: Header,
    /// The voters. For an optimistic header, exactly a quorum whose receipts the leader claims to have had:
    /// the notarization has at least that many signers, but they may be others.
    pub signers: SignerSet,
    /// When a quorum had stored the block, by the voters' clocks, or the leader if the header is optimistic.
    /// Unsigned, and never a condition of validity.
    pub certified_at_ms: u64,
}

impl CertifiedHeader {
    /// The header's shard and hash.
    pub fn compute_key(&self) -> BlockKey {
        (self.header.shard, self.header.hash())
    }
}

/// Derives the public keys of the validator whose secret is `key`. Its BLS key derives from `key`.
pub fn derive_validator_keys(key: &SecretKey) -> ValidatorKeys {
    let bls_key = bls::derive_secret_key(&key.to_seed());
    ValidatorKeys {
        signing_key: key.public_key(),
        bls_key: bls_key.sk_to_pk().compress(),
        bls_proof: bls::prove_possession(&bls_key).compress(),
    }
}

/// Signs one validator's shard votes.
#[derive(Clone)]
pub struct VoteSigner {
    epoch_id: Hash,
    key: Box<SecretKey>,
    /// Present under [`VoteScheme::Bls`].
    bls_key: Option<bls::SecretKey>,
}

impl VoteSigner {
    /// Creates the signer of the validator whose secret is `key`.
    pub fn new(epoch: &Epoch, key: &SecretKey) -> Self {
        Self {
            epoch_id: epoch.id,
            key: Box::new(key.clone()),
            bls_key: (epoch.config.vote_scheme == VoteScheme::Bls)
                .then(|| bls::derive_secret_key(&key.to_seed())),
        }
    }

    /// The signer of the same validator in `epoch`.
    pub fn for_epoch(&self, epoch: &Epoch) -> Self {
        Self::new(epoch, &self.key)
    }

    /// Votes to replace an owner. The caller must have observed `fault` itself.
    pub fn sign_owner_fault(&self, fault: &OwnerFault) -> Vote {
        let message = encode_vote_message(&self.epoch_id, &fault.hash());
        match &self.bls_key {
            None => Vote::Ed25519(self.key.sign(VOTE_NAMESPACE, &message)),
            Some(key) => Vote::Bls(bls::sign(key, &message).serialize()),
        }
    }

    /// Votes for each of `blocks`. The caller must have re-executed each, checked its signatures and
    /// stored it durably. `validator` is the signer's index.
    pub fn sign_tick_vote(&self, validator: u16, blocks: BlockSet) -> TickVote {
        let message = encode_tick_vote_message(&self.epoch_id, &blocks);
        TickVote {
            validator,
            blocks,
            signature: self.key.sign(TICK_VOTE_NAMESPACE, &message),
        }
    }
}
