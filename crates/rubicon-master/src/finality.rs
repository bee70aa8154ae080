//! Master consensus votes and certificates, and offline verification of a [`FinalityProof`].
//!
//! A vote is an Ed25519 signature, under the namespace `rubicon/consensus/v1`, of the Borsh
//! encoding of `(chain id, VoteSubject)`. A block is final if more than two thirds of the
//! validators voted to finalize it or one of its descendants.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{
    DecodeError, Genesis, Hash, PublicKey, SecretKey, Signature, SignatureCheck, decode, encode,
    verify_signatures,
};

use crate::{BlockSummary, FinalMasterBlock, FinalityProof, compute_quorum};

const VOTE_NAMESPACE: &[u8] = b"rubicon/consensus/v1";
const PROOF_FORMAT_VERSION: u8 = 1;

/// A master block as proposed in one consensus view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The view.
    pub view: u64,
    /// The view of the parent block; 0 for the genesis.
    pub parent_view: u64,
    /// The block's hash.
    pub block_hash: Hash,
}

/// What a consensus vote states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum VoteSubject {
    /// The proposal is valid, and the only one that the voter accepts in its view.
    Notarize(Proposal),
    /// The voter abandons this view and the rest of its term.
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

/// The decoded content of a [`FinalityProof`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finality {
    /// The chain from the proven block's child to the block that `finalization` names. Empty if
    /// it names the proven block.
    pub descendants: Vec<BlockSummary>,
    /// A certificate with a [`VoteSubject::Finalize`] subject.
    pub finalization: QuorumCertificate,
}

impl Finality {
    /// Encodes the proof, prefixed with its format version.
    pub fn encode(&self) -> FinalityProof {
        FinalityProof(encode(&(PROOF_FORMAT_VERSION, self)))
    }

    /// Decodes `proof` without verifying it.
    pub fn decode(proof: &FinalityProof) -> Result<Self, DecodeError> {
        match proof.0.split_first() {
            Some((&PROOF_FORMAT_VERSION, content)) => decode(content),
            other => Err(DecodeError(format!(
                "finality proof has format version {:?}; expected {PROOF_FORMAT_VERSION}",
                other.map(|(version, _)| version)
            ))),
        }
    }
}

/// A proof does not show that a master block is final.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FinalityError {
    /// The proof cannot be decoded.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// The hash chain does not lead from the block to a finalized one.
    #[error("the proof does not link master block {block_hash} to a finalization")]
    Unlinked {
        /// The hash of the block to prove.
        block_hash: Hash,
    },
    /// The state is not the one that the block commits to.
    #[error("the state is not the result of master block {block_hash}")]
    WrongState {
        /// The block's hash.
        block_hash: Hash,
    },
    /// The finalization lacks a quorum of valid signatures.
    #[error("the finalization of view {view} lacks {quorum} valid signatures")]
    InvalidCertificate {
        /// The finalization's view.
        view: u64,
        /// The number of signatures required.
        quorum: usize,
    },
}

/// Verifies consensus votes, certificates and finality proofs against a genesis. Cheap to clone.
#[derive(Clone, Debug)]
pub struct FinalityVerifier {
    chain_id: Hash,
    keys: Arc<[PublicKey]>,
}

impl FinalityVerifier {
    /// Creates the verifier of the chain that `genesis` defines.
    pub fn new(genesis: &Genesis) -> Self {
        let keys = genesis.validators.iter().map(|keys| keys.signing_key);
        Self {
            chain_id: genesis.compute_chain_id(),
            keys: keys.collect(),
        }
    }

    /// The number of votes in a certificate.
    pub fn quorum(&self) -> usize {
        compute_quorum(self.keys.len())
    }

    /// Checks that `final_block.proof` proves `final_block.block`.
    pub fn verify_block(&self, final_block: &FinalMasterBlock) -> Result<(), FinalityError> {
        self.verify_proof(final_block.block.hash(), &final_block.proof)
    }

    /// Checks that `proof` proves the master block with hash `block_hash`.
    pub fn verify_proof(
        &self,
        block_hash: Hash,
        proof: &FinalityProof,
    ) -> Result<(), FinalityError> {
        let Finality {
            descendants,
            finalization,
        } = Finality::decode(proof)?;
        let tip_hash = descendants.iter().try_fold(block_hash, |hash, child| {
            (child.parent_hash == hash).then(|| child.hash())
        });
        if !matches!(finalization.subject, VoteSubject::Finalize(proposal) if Some(proposal.block_hash) == tip_hash)
        {
            return Err(FinalityError::Unlinked { block_hash });
        }
        if !self.verify_certificate(&finalization) {
            return Err(FinalityError::InvalidCertificate {
                view: finalization.subject.view(),
                quorum: self.quorum(),
            });
        }
        Ok(())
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
                public_key: *self.keys.get(usize::from(validator))?,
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

    /// Proves `block_hash` final in `view` with the votes of `keys`, the secrets of the first
    /// validators in index order. For tests and mock chains, which hold every key.
    pub fn sign_proof(&self, keys: &[SecretKey], view: u64, block_hash: Hash) -> FinalityProof {
        let subject = VoteSubject::Finalize(Proposal {
            view,
            parent_view: view.saturating_sub(1),
            block_hash,
        });
        let signatures = (0..).zip(keys.iter().map(|key| self.sign_vote(key, &subject)));
        let finalization = QuorumCertificate {
            subject,
            signatures: signatures.collect(),
        };
        let finality = Finality {
            descendants: Vec::new(),
            finalization,
        };
        finality.encode()
    }

    fn encode_message(&self, subject: &VoteSubject) -> Vec<u8> {
        encode(&(self.chain_id, subject))
    }
}
