//! Master consensus votes and certificates.
//!
//! A vote is an Ed25519 signature, under the namespace `rubicon/consensus/v1`, of the Borsh
//! encoding of `(epoch id, VoteSubject)`. Views start at 1 in each epoch.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{
    Epoch, Hash, SecretKey, Signature, SignatureCheck, compute_quorum, encode, verify_signatures,
};

const VOTE_NAMESPACE: &[u8] = b"rubicon/consensus/v1";

/// A master block as proposed in one consensus view.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Proposal {
    /// The view.
    pub view: u64,
    /// The view of the parent block; 0 for the epoch's parent.
    pub parent_view: u64,
    /// The block's hash.
    pub block_hash: Hash,
}

/// What a consensus vote states.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum VoteSubject {
    /// The proposal is valid, and the only one that the voter accepts in its view.
    Notarize(Proposal),
    /// The voter abandons this view.
    Nullify(u64),
    /// The proposal is notarized and durably stored, and the voter will not abandon its view.
    Finalize(Proposal),
}

impl VoteSubject {
    /// The view of the vote.
    pub fn view(&self) -> u64 {
        match self {
            Self::Notarize(proposal) | Self::Finalize(proposal) => proposal.view,
            Self::Nullify(view) => *view,
        }
    }
}

/// Votes for one subject from more than two thirds of the validators.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuorumCertificate {
    /// What the votes state.
    pub subject: VoteSubject,
    /// Each vote with its validator index, in strictly ascending index order.
    pub signatures: Vec<(u16, Signature)>,
}

/// Signs and verifies the consensus votes and certificates of one epoch. Cheap to clone.
#[derive(Clone, Debug)]
pub struct ConsensusVerifier(Epoch);

impl ConsensusVerifier {
    /// Creates the verifier of `epoch`.
    pub fn new(epoch: &Epoch) -> Self {
        Self(epoch.clone())
    }

    /// The number of votes in a certificate.
    pub fn quorum(&self) -> usize {
        compute_quorum(self.0.config.validators.len())
    }

    /// Whether `certificate` holds valid votes from a quorum of distinct validators.
    #[must_use]
    pub fn verify_certificate(&self, certificate: &QuorumCertificate) -> bool {
        let signatures = &certificate.signatures;
        signatures.len() >= self.quorum()
            && signatures.is_sorted_by(|left, right| left.0 < right.0)
            && self.verify_votes(&certificate.subject, signatures)
    }

    /// Whether each signature is the vote for `subject` of the validator index paired with it.
    #[must_use]
    pub fn verify_votes(&self, subject: &VoteSubject, signatures: &[(u16, Signature)]) -> bool {
        let message = self.encode_message(subject);
        let create_check = |&(validator, signature): &(u16, Signature)| {
            Some(SignatureCheck {
                public_key: self
                    .0
                    .config
                    .validators
                    .get(usize::from(validator))?
                    .signing_key,
                message: &message,
                signature,
            })
        };
        let checks: Option<Vec<_>> = signatures.iter().map(create_check).collect();
        checks.is_some_and(|checks| verify_signatures(VOTE_NAMESPACE, checks))
    }

    /// Signs a vote. The caller must ensure that it conflicts with no earlier vote of `key`.
    pub fn sign_vote(&self, key: &SecretKey, subject: &VoteSubject) -> Signature {
        key.sign(VOTE_NAMESPACE, &self.encode_message(subject))
    }

    fn encode_message(&self, subject: &VoteSubject) -> Vec<u8> {
        encode(&(self.0.id, subject))
    }
}
