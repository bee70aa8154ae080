//! A master state with the evidence that it is final, for clients that do not follow the chain.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BlockSummary, FinalMasterBlock, FinalityError, FinalityProof, FinalityVerifier, MasterState,
    ProvenBlock,
};

/// Proves the state after one final master block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateProof {
    state: Arc<MasterState>,
    summary: BlockSummary,
    finality: FinalityProof,
}

impl From<StateProof> for ProvenBlock {
    fn from(proof: StateProof) -> Self {
        Self {
            summary: proof.summary,
            finality: proof.finality,
            state: Some(proof.state),
        }
    }
}

impl StateProof {
    /// Proves `state`, the result of `final_block`.
    pub fn new(state: Arc<MasterState>, final_block: &FinalMasterBlock) -> Self {
        Self {
            state,
            summary: final_block.block.summarize(),
            finality: final_block.proof.clone(),
        }
    }

    /// Returns `None` if `block` has no state.
    pub(crate) fn from_block(block: ProvenBlock) -> Option<Self> {
        Some(Self {
            state: block.state?,
            summary: block.summary,
            finality: block.finality,
        })
    }

    /// The master block, which is not yet verified.
    pub fn summary(&self) -> &BlockSummary {
        &self.summary
    }

    /// Returns the state if the block commits to it and is final.
    pub fn verify_state(
        self,
        verifier: &FinalityVerifier,
    ) -> Result<Arc<MasterState>, FinalityError> {
        let block_hash = self.summary.hash();
        if self.state.block_hash != block_hash || self.state.hash() != self.summary.state_hash {
            return Err(FinalityError::WrongState { block_hash });
        }
        verifier.verify_proof(&self.summary, &self.finality)?;
        // The state after an epoch's last block has the next epoch's configuration.
        let epoch = self.state.config.epoch;
        let parent_hash = (verifier.get_epoch(epoch))
            .ok_or(FinalityError::UnknownEpoch { epoch })?
            .parent_hash;
        // Otherwise retired keys could sign a state that passes for one of a later epoch.
        let is_in_epoch = epoch == self.summary.epoch || parent_hash == block_hash;
        if !is_in_epoch || !self.state.has_epoch_config(verifier) {
            return Err(FinalityError::WrongState { block_hash });
        }
        Ok(self.state)
    }
}

impl MasterState {
    /// Whether `config` is that of its epoch. The last block of an epoch names a configuration that a
    /// recovery may have replaced.
    fn has_epoch_config(&self, verifier: &FinalityVerifier) -> bool {
        (verifier.get_epoch(self.config.epoch)).is_some_and(|epoch| epoch.config == self.config)
    }
}
