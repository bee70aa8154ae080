//! The only writer of the head. It compares every verified block with the known ones, and halts the
//! process on a fork.

use std::{collections::VecDeque, sync::Arc};

use rubicon_master::{FinalMasterBlock, FinalityVerifier, ForkDetector, ForkEvidence, ProvenBlock};

use super::{action::Action, context::Context, event::VerifiedBlock};
use crate::{head::Head, message::Checkpoint};

/// A copy of one of this many last blocks is not verified again.
const RECENT_BLOCK_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct FinalChain {
    detector: ForkDetector,
    /// Newest first.
    recent_blocks: VecDeque<Arc<FinalMasterBlock>>,
    evidence: Option<Arc<ForkEvidence>>,
    is_synced: bool,
}

/// Verifies the proof of a peer's `block`. Call it in a job.
pub(crate) fn verify_block(
    verifier: &FinalityVerifier,
    block: Arc<FinalMasterBlock>,
) -> Option<VerifiedBlock> {
    let proven = ProvenBlock::from(&*block);
    (verifier.verify_proof(&proven.summary, &proven.finality))
        .inspect_err(
            |error| tracing::warn!(height = block.block.height, %error, "master block refused"),
        )
        .ok()?;
    Some(VerifiedBlock { block, proven })
}

impl FinalChain {
    pub fn new(context: &mut Context) -> Self {
        let mut chain = Self::default();
        if let Some(checkpoint) = context.head.create_checkpoint() {
            chain.observe_block(context, checkpoint.to_proven_block());
            chain.recent_blocks.push_front(checkpoint.block);
        }
        chain
    }

    /// The evidence with which the process has halted, if it has.
    pub fn get_evidence(&self) -> Option<&ForkEvidence> {
        self.evidence.as_deref()
    }

    pub fn is_halted(&self) -> bool {
        self.evidence.is_some()
    }

    pub fn is_synced(&self) -> bool {
        self.is_synced
    }

    /// Has no effect until the head belongs to the epoch, so that shards see only its configuration.
    pub fn mark_synced(&mut self, context: &mut Context) {
        if !self.is_synced && context.head.state.config.epoch == context.members.epoch.number() {
            self.is_synced = true;
            context.push_action(Action::MarkSynced);
        }
    }

    /// Whether the unverified `block` equals a recent one.
    pub fn has_recent_block(&self, block: &FinalMasterBlock) -> bool {
        (self.recent_blocks.iter()).any(|known| known.block == block.block)
    }

    /// Returns whether the verified `block` is on this chain. If it proves a fork, the process halts.
    pub fn observe_block(&mut self, context: &mut Context, block: ProvenBlock) -> bool {
        let result = (self.detector).observe_block(&context.members.finality, block);
        self.halt_on_evidence(context);
        result.is_ok()
    }

    /// Halts the process if `evidence` is valid, and no recovery has resolved it.
    pub fn observe_evidence(&mut self, context: &mut Context, evidence: ForkEvidence) {
        let _ = (self.detector).observe_evidence(&context.members.finality, evidence);
        self.halt_on_evidence(context);
    }

    fn halt_on_evidence(&mut self, context: &mut Context) {
        if self.evidence.is_none()
            && let Some(evidence) = self.detector.get_evidence(&context.members.finality)
        {
            self.evidence = Some(Arc::clone(&evidence));
            context.push_action(Action::Halt(evidence));
        }
    }

    /// Takes a block up to the child of the head, and commits that child. Returns whether the chain
    /// contains the block.
    pub fn append_block(&mut self, context: &mut Context, verified: VerifiedBlock) -> bool {
        let VerifiedBlock { block, proven } = verified;
        if !self.observe_block(context, proven) {
            return false;
        }
        if block.block.height <= context.get_height() {
            return true;
        }
        let state = (context.members).apply_block(&context.head.state, &block.block);
        (state.map(Arc::new))
            .map(|state| self.commit(context, Checkpoint { block, state }))
            .inspect_err(
                |error| tracing::warn!(%error, "final master block does not extend the head"),
            )
            .is_ok()
    }

    /// Makes a verified `checkpoint` the head, unless the head is already as high or conflicts.
    pub fn commit(&mut self, context: &mut Context, checkpoint: Checkpoint) {
        if self.observe_block(context, checkpoint.to_proven_block())
            && checkpoint.state.height > context.get_height()
        {
            self.recent_blocks.truncate(RECENT_BLOCK_COUNT - 1);
            self.recent_blocks.push_front(Arc::clone(&checkpoint.block));
            context.head = Head::new(&context.members.epoch, checkpoint);
            context.schedule = context.members.get_schedule(&context.head.state);
            context.push_action(match context.has_epoch_ended() {
                true => Action::EndEpoch(context.head.clone()),
                false => Action::Commit(context.head.clone()),
            });
        }
    }
}
