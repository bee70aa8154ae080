//! The latest final block of one process.

use std::sync::Arc;

use rubicon_master::{FinalMasterBlock, Finality, MasterState, StateProof};
use rubicon_types::Epoch;

use crate::message::Checkpoint;

/// The latest final block and the state after it.
#[derive(Clone)]
pub(crate) struct Head {
    /// `None` at height 0.
    pub block: Option<Arc<FinalMasterBlock>>,
    pub state: Arc<MasterState>,
    /// The view of the finalization in the block's proof; 0 before the epoch's first block.
    pub view: u64,
    /// The height of the block that was finalized in `view`: this block or a descendant.
    finalized_height: u64,
}

impl Head {
    /// A head at or below the base of `epoch`.
    pub fn before_epoch(
        epoch: &Epoch,
        block: Option<Arc<FinalMasterBlock>>,
        state: Arc<MasterState>,
    ) -> Self {
        Self {
            block,
            state,
            view: 0,
            finalized_height: epoch.base_height,
        }
    }

    pub fn new(epoch: &Epoch, Checkpoint { block, state }: Checkpoint) -> Self {
        if block.block.epoch != epoch.number() || block.block.height <= epoch.base_height {
            return Self::before_epoch(epoch, Some(block), state);
        }
        let (view, descendant_count) = Finality::decode(&block.proof).map_or((0, 0), |finality| {
            (
                finality.finalization.subject.view(),
                finality.descendants.len() as u64,
            )
        });
        Self {
            view,
            finalized_height: state.height + descendant_count,
            block: Some(block),
            state,
        }
    }

    /// Whether the block's proof is the finalization of a descendant.
    pub fn has_final_descendant(&self) -> bool {
        self.finalized_height > self.state.height
    }

    /// The highest possible height of a block proposed in `view`. Each view adds at most one.
    pub fn compute_max_height(&self, view: u64) -> u64 {
        self.finalized_height + view.saturating_sub(self.view)
    }

    pub fn prove_state(&self) -> Option<StateProof> {
        Some(StateProof::new(
            Arc::clone(&self.state),
            self.block.as_ref()?,
        ))
    }

    pub fn create_checkpoint(&self) -> Option<Checkpoint> {
        Some(Checkpoint {
            block: self.block.clone()?,
            state: Arc::clone(&self.state),
        })
    }
}
