//! Shard votes and certificates. A vote signs `epoch id || hash`, of a header or an [`OwnerFault`].

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Epoch, Hash, Header, SecretKey, Signature, ValidatorKeys, VoteScheme, merkle};

use crate::{
    BlockHashes, OwnerFault, TickVote, bls,
    tick_vote::{TICK_VOTE_NAMESPACE, encode_tick_vote_message},
};

pub(crate) const VOTE_NAMESPACE: &[u8] = b"rubicon/shard-vote";

pub(crate) type VoteMessage = [u8; 64];

pub(crate) fn encode_vote_message(epoch_id: &Hash, subject_hash: &Hash) -> VoteMessage {
    merkle::join_pair(epoch_id, subject_hash)
}

/// A validator's statement that it has re-executed and stored a shard block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Vote {
    /// A vote under [`VoteScheme::Ed25519`].
    Ed25519(Signature),
    /// A vote under [`VoteScheme::Bls`]. It is uncompressed, which saves the collector a square root.
    Bls([u8; 96]),
}

/// A bitmap of indexes into a shard's committee, least significant bit first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignerSet(pub Vec<u8>);

impl SignerSet {
    /// The set of `indexes`, which must be below `committee_size`.
    pub fn new(committee_size: usize, indexes: impl IntoIterator<Item = usize>) -> Self {
        let mut bytes = vec![0; committee_size.div_ceil(8)];
        for index in indexes {
            bytes[index / 8] |= 1 << (index % 8);
        }
        Self(bytes)
    }

    /// Whether committee member `index` signed.
    pub fn contains(&self, index: usize) -> bool {
        self.0
            .get(index / 8)
            .is_some_and(|byte| (byte >> (index % 8)) & 1 == 1)
    }

    /// The signers' indexes in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        (0..self.0.len() * 8).filter(|&index| self.contains(index))
    }

    /// Whether this is the canonical encoding of a subset of `committee_size` members.
    pub(crate) fn is_canonical(&self, committee_size: usize) -> bool {
        self.0.len() == committee_size.div_ceil(8)
            && !(committee_size..self.0.len() * 8).any(|index| self.contains(index))
    }
}

/// Votes for one header from more than two thirds of its shard's committee.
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
    /// Valid only within a master block, whose [`tick_votes`](crate::MasterBlock::tick_votes) hold
    /// the signatures.
    TickVotes {
        /// The voters.
        signers: SignerSet,
    },
}

impl Certificate {
    /// Whether it holds its own signatures.
    pub fn is_standalone(&self) -> bool {
        !matches!(self, Self::TickVotes { .. })
    }

    /// The voters, as indexes into the committee.
    pub fn signers(&self) -> &SignerSet {
        match self {
            Self::Ed25519 { signers, .. }
            | Self::Bls { signers, .. }
            | Self::TickVotes { signers } => signers,
        }
    }
}

/// A shard header with its certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedHeader {
    /// The header.
    pub header: Header,
    /// The votes for it.
    pub certificate: Certificate,
    /// When a quorum had voted, by the voters' clocks. Unsigned, and used only in reports.
    pub certified_at_ms: u64,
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

    /// Votes for `header`. The caller must have re-executed the block and stored it durably.
    pub fn sign(&self, header: &Header) -> Vote {
        self.sign_hash(&header.hash())
    }

    /// Votes to replace an owner. The caller must have observed `fault` itself.
    pub fn sign_owner_fault(&self, fault: &OwnerFault) -> Vote {
        self.sign_hash(&fault.hash())
    }

    fn sign_hash(&self, subject_hash: &Hash) -> Vote {
        let message = encode_vote_message(&self.epoch_id, subject_hash);
        match &self.bls_key {
            None => Vote::Ed25519(self.key.sign(VOTE_NAMESPACE, &message)),
            Some(key) => Vote::Bls(bls::sign(key, &message).serialize()),
        }
    }

    /// Votes for each of `blocks`, on the conditions of [`sign`](Self::sign). `validator` is the signer's index.
    pub fn sign_tick_vote(&self, validator: u16, blocks: BlockHashes) -> TickVote {
        let message = encode_tick_vote_message(&self.epoch_id, &blocks);
        TickVote {
            validator,
            blocks,
            signature: self.key.sign(TICK_VOTE_NAMESPACE, &message),
        }
    }
}
