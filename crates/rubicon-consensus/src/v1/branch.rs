//! A candidate for the last master block of epoch 0.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::{ConsensusVerifier, MasterBlock, MasterState, QuorumCertificate, VoteSubject};
use rubicon_types::Hash;

/// A notarized or finalized block, with those of its ancestors that may not be final.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Branch {
    /// The block's notarization or finalization; `None` for the genesis.
    pub certificate: Option<QuorumCertificate>,
    /// Oldest first.
    pub blocks: Vec<Arc<MasterBlock>>,
}

/// The last block of a [`Branch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Tip {
    pub height: u64,
    pub hash: Hash,
}

/// A [`Branch`] that is certified, and extends the local final chain without a gap.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Candidate {
    pub branch: Branch,
    pub tip: Tip,
}

impl Branch {
    /// The view of the certificate; 0 for the genesis.
    pub fn view(&self) -> u64 {
        (self.certificate.as_ref()).map_or(0, |certificate| certificate.subject.view())
    }

    /// Returns `None` unless the certificate is valid and the blocks link it to `head`.
    pub fn verify(mut self, verifier: &ConsensusVerifier, head: &MasterState) -> Option<Candidate> {
        self.blocks.retain(|block| block.height > head.height);
        let base = Tip {
            height: head.height,
            hash: head.block_hash,
        };
        let tip = self.blocks.iter().try_fold(base, |parent, block| {
            (block.parent_hash == parent.hash).then(|| Tip {
                height: block.height,
                hash: block.hash(),
            })
        })?;
        let is_certified = match &self.certificate {
            None => tip.height == 0,
            Some(certificate) => {
                find_block_hash(&certificate.subject) == Some(tip.hash)
                    && verifier.verify_certificate(certificate)
            }
        };
        is_certified.then_some(Candidate { branch: self, tip })
    }
}

/// The block that a notarize or finalize vote names.
pub(super) fn find_block_hash(subject: &VoteSubject) -> Option<Hash> {
    match subject {
        VoteSubject::Notarize(proposal) | VoteSubject::Finalize(proposal) => {
            Some(proposal.block_hash)
        }
        VoteSubject::Nullify(_) => None,
    }
}
