//! The start of an epoch that consensus has activated: the finalization of the block before it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{
    ApprovedEpochStart, Epoch, EpochError, EpochStart, Hash, StartReason, decode, encode,
};

use crate::{
    BlockSummary, ConsensusVerifier, FinalMasterBlock, Finality, ProvenBlock, QuorumCertificate,
    VoteSubject, block::hash_epoch_end,
};

/// The content of [`ApprovedEpochStart::finality`].
#[derive(BorshSerialize, BorshDeserialize)]
struct EpochEndProof {
    summary: BlockSummary,
    /// With the new configuration, this is the preimage of the summary's `evidence_hash`.
    signatures_hash: Hash,
    finalization: QuorumCertificate,
}

impl FinalMasterBlock {
    /// The start of the next epoch, if this is the last block of `epoch`.
    pub fn to_epoch_start(&self, epoch: &Epoch) -> Option<ApprovedEpochStart> {
        let end = (self.block.epoch_end.as_ref()).filter(|_| self.block.epoch == epoch.number())?;
        let proof = EpochEndProof {
            summary: self.block.summarize(),
            signatures_hash: self.block.hash_signatures(),
            finalization: Finality::decode(&self.proof).ok()?.finalization,
        };
        Some(ApprovedEpochStart {
            start: EpochStart {
                previous_id: epoch.id,
                reason: StartReason::Reconfiguration,
                config: Arc::clone(&end.config),
                parent_height: self.block.height,
                parent_hash: proof.summary.hash(),
                dropped_blocks: Vec::new(),
                upgrade: None,
            },
            approvals: Vec::new(),
            finality: encode(&proof),
        })
    }
}

impl ProvenBlock {
    /// The unverified parent of `approved`, if that is a reconfiguration.
    pub fn from_epoch_start(approved: &ApprovedEpochStart) -> Option<Self> {
        let proof: EpochEndProof = decode(&approved.finality).ok()?;
        let finality = Finality {
            descendants: Vec::new(),
            finalization: proof.finalization,
        };
        Some(Self::new(proof.summary, finality.encode()))
    }
}

/// Checks that a quorum of `previous` has signed for every field of `approved`, whatever its reason.
pub(crate) fn verify_start_signatures(
    approved: &ApprovedEpochStart,
    previous: &Epoch,
) -> Result<(), EpochError> {
    let start = &approved.start;
    if start.reason != StartReason::Reconfiguration {
        return approved.verify_approvals(previous);
    }
    let is_valid = |EpochEndProof {
                        summary,
                        signatures_hash,
                        finalization,
                    }| {
        (start.previous_id, summary.epoch) == (previous.id, previous.number())
            && (start.parent_height, start.parent_hash) == (summary.height, summary.hash())
            && start.dropped_blocks.is_empty()
            && approved.approvals.is_empty()
            && summary.evidence_hash == hash_epoch_end(signatures_hash, &start.config)
            && matches!(finalization.subject, VoteSubject::Finalize(proposal) if proposal.block_hash == start.parent_hash)
            && ConsensusVerifier::new(previous).verify_certificate(&finalization)
    };
    match decode(&approved.finality).is_ok_and(is_valid) {
        true => Ok(()),
        false => Err(start.create_error(format!(
            "it lacks the finalization of a block that ends epoch {} with this configuration",
            previous.number()
        ))),
    }
}
