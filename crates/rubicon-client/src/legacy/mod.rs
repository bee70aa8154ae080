//! Verifies what chains of protocol versions 1 to 4 left: blocks, proof files and checkpoints.

mod credits;
mod proof_file;
mod trace;

pub(crate) use proof_file::LAST_OLD_FORMAT_VERSION;
use rubicon_legacy::{
    master::{BlockSummary, FinalBlock, State},
    proof,
    view::{convert, to_old_header},
};
use rubicon_master::FinalityProof;
use rubicon_types::{Hash, Header, OutcomeLeaf, decode};
pub(crate) use trace::OldTrace;

use crate::{ProofError, Verifier};

/// Like [`rubicon_types::verify_outcomes`], for a `header` of any format.
pub(crate) fn verify_outcomes(
    header: &Header,
    leaves: &[(u32, OutcomeLeaf)],
    nodes: &[Hash],
) -> bool {
    let Some(header) = to_old_header(header) else {
        return rubicon_types::verify_outcomes(header, leaves, nodes);
    };
    let leaves = leaves.iter().map(|&(index, leaf)| (index, leaf.into()));
    proof::verify_outcomes(&header, &Vec::from_iter(leaves), nodes)
}

impl Verifier {
    /// Returns the height of the old master block in `bytes`, if it is final; or `None` if they
    /// have no old format.
    pub(crate) fn verify_old_master_block(&self, bytes: &[u8]) -> Option<Result<u64, ProofError>> {
        let FinalBlock { block, proof } = decode(bytes).ok()?;
        let summary = convert(&block.summarize()).ok()?;
        Some((self.verify_finality(&summary, &FinalityProof(proof))).map(|()| block.height))
    }

    /// Adds the final block of the `state_proof` of a checkpoint whose last epoch is old.
    pub(crate) fn trust_old_state_proof(&self, state_proof: &[u8]) -> Result<(), ProofError> {
        let (state, summary, finality): (State, BlockSummary, _) = decode(state_proof)?;
        state.check_result(&summary)?;
        match convert(&summary)? {
            summary if self.finality().is_abandoned(&summary) => Ok(()),
            summary => self.verify_finality(&summary, &finality),
        }
    }
}
