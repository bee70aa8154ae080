//! Committing the notarized blocks that the start of a later epoch shows to be final.
//!
//! Only the leader assembles a finalization. If it passes that on as an epoch start and then fails,
//! the validators' journals hold the only copies of the epoch's last blocks.

use std::{iter, sync::Arc};

use rubicon_master::{
    FinalMasterBlock, Finality, FinalityVerifier, MasterBlock, MasterState, ProvenBlock,
};

use crate::{members::apply_block, message::Checkpoint};

/// The child of `head`, if `notarized_blocks` lead from there to the end of its epoch.
pub(crate) fn prove_next_block(
    finality: &FinalityVerifier,
    head: &MasterState,
    notarized_blocks: &[MasterBlock],
) -> Option<Checkpoint> {
    let last =
        ProvenBlock::from_epoch_start(finality.iter_starts_after(head.config.epoch).next()?)?;
    let find_block = |hash| {
        (notarized_blocks.iter()).find(|block| block.height > head.height && block.hash() == hash)
    };
    let mut branch = Vec::from_iter(iter::successors(find_block(last.summary.hash()), |block| {
        find_block(block.parent_hash)
    }));
    let block = branch.pop()?.clone();
    let proof = Finality {
        descendants: branch.iter().rev().map(|block| block.summarize()).collect(),
        ..Finality::decode(&last.finality).ok()?
    }
    .encode();
    Some(Checkpoint {
        state: Arc::new(apply_block(finality, head, &block).ok()?),
        block: Arc::new(FinalMasterBlock { block, proof }),
    })
}
