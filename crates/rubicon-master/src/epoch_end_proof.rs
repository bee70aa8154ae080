//! The start of an epoch that consensus has activated: the finalization of the block before it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{
    ApprovedEpochStart, Epoch, EpochConfig, EpochError, EpochStart, Hash, StartReason, decode,
    encode,
};

use crate::{
    BlockSummary, ConsensusVerifier, FinalMasterBlock, Finality, FinalityProof, ProvenBlock,
    QuorumCertificate, VoteSubject, block::hash_epoch_end,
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
        let (block, end) = (&self.block, self.block.epoch_end.as_ref()?);
        let (config, signatures_hash) = (Arc::clone(&end.config), block.hash_signatures());
        create_reconfiguration_start(
            epoch,
            config,
            block.summarize(),
            signatures_hash,
            &self.proof,
        )
    }
}

/// The unverified start of the epoch with `config`, from the parts of the last block of `previous`.
pub fn create_reconfiguration_start(
    previous: &Epoch,
    config: Arc<EpochConfig>,
    summary: BlockSummary,
    signatures_hash: Hash,
    proof: &FinalityProof,
) -> Option<ApprovedEpochStart> {
    let finalization = Finality::decode(proof).ok()?.finalization;
    (summary.epoch == previous.number()).then(|| ApprovedEpochStart {
        start: EpochStart {
            previous_id: previous.id,
            reason: StartReason::Reconfiguration,
            config,
            parent_height: summary.height,
            parent_hash: summary.hash(),
            dropped_blocks: Vec::new(),
            recovery: Default::default(),
            upgrade: None,
        },
        approvals: Vec::new(),
        finality: encode(&EpochEndProof {
            summary,
            signatures_hash,
            finalization,
        }),
    })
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
            && start.count_entries() == 0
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
