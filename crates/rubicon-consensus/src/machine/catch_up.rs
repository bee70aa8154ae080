//! Advancing the head toward that of one validator, the *provider*.
//!
//! An update is fetched, verified in a job, and applied. One that skips blocks may also need an
//! ancestor. The request travels with each of these steps, so several updates can be in progress.

use std::sync::Arc;

use rubicon_master::{ProvenBlock, StateProof};
use rubicon_runtime::Priority;

use super::{
    action::Action,
    context::Context,
    event::{AncestorRequest, Event, UpdatePurpose, UpdateRequest, VerifiedUpdate},
    final_chain::{FinalChain, verify_block},
};
use crate::message::Update;

/// The end of an update.
pub(super) struct UpdateOutcome {
    pub purpose: UpdatePurpose,
    /// Whether the provider is synced and not behind, and has proved the height that it claimed.
    pub is_current: bool,
}

impl UpdateOutcome {
    fn new(context: &Context, request: UpdateRequest, synced_height: Option<u64>) -> Self {
        let heights = request.height..=context.get_height();
        Self {
            purpose: request.purpose,
            is_current: synced_height.is_some_and(|height| heights.contains(&height)),
        }
    }
}

pub(super) fn request_update(context: &mut Context, provider: u16, purpose: UpdatePurpose) {
    context.push_action(Action::FetchUpdate(UpdateRequest {
        purpose,
        provider,
        height: context.get_height(),
        block_hash: context.head.state.block_hash,
    }));
}

/// Starts verifying what is new in `response`. Returns the outcome if nothing is.
pub(super) fn verify_update(
    context: &mut Context,
    chain: &FinalChain,
    request: UpdateRequest,
    response: Option<Box<Update>>,
) -> Option<UpdateOutcome> {
    let Some(update) = response else {
        return Some(UpdateOutcome::new(context, request, None));
    };
    let synced_height = update.is_synced.then_some(update.height);
    let has_common_head =
        (update.common_block.as_ref()).is_some_and(|block| block.block.height == request.height);
    let new_blocks: Vec<_> = (update.common_block.into_iter())
        .chain(update.blocks.into_iter().take(Update::MAX_BLOCKS as usize))
        .filter(|block| !chain.has_recent_block(block))
        .collect();
    if new_blocks.is_empty() && update.checkpoint.is_none() {
        return Some(UpdateOutcome::new(context, request, synced_height));
    }
    let (verifier, checkpoint) = (context.members.finality.clone(), update.checkpoint);
    context.start_job(Priority::Consensus, move || {
        let mut blocks = Vec::new();
        for block in new_blocks {
            if blocks.last().is_none_or(Option::is_some) {
                blocks.push(verify_block(&verifier, block));
            }
        }
        let checkpoint = checkpoint
            .filter(|checkpoint| !verifier.is_retired(checkpoint.state.config.epoch))
            .and_then(|checkpoint| {
                let proof = StateProof::new(Arc::clone(&checkpoint.state), &checkpoint.block);
                let height = checkpoint.state.height;
                (proof.clone().verify_state(&verifier))
                    .inspect_err(|error| tracing::warn!(height, %error, "master block refused"))
                    .ok()?;
                Some((
                    checkpoint,
                    ProvenBlock {
                        state: None,
                        ..proof.into()
                    },
                ))
            });
        Event::UpdateVerified(Box::new(VerifiedUpdate {
            request,
            synced_height,
            blocks,
            checkpoint,
            has_common_head,
        }))
    });
    None
}

/// Commits the blocks of `update`, and its checkpoint if that descends from the head. The
/// provider's copy of the head shows that, and otherwise a validator's summary of the head must.
pub(super) fn apply_update(
    context: &mut Context,
    chain: &mut FinalChain,
    update: VerifiedUpdate,
) -> Option<UpdateOutcome> {
    for block in update.blocks {
        if !block.is_some_and(|block| chain.append_block(context, block)) {
            return Some(UpdateOutcome::new(context, update.request, None));
        }
    }
    if let Some((checkpoint, proven)) = update.checkpoint
        && chain.observe_block(context, proven)
    {
        if context.get_height() > 0 && !update.has_common_head {
            context.push_action(Action::FetchAncestor(AncestorRequest {
                update_request: update.request,
                synced_height: update.synced_height,
                height: context.get_height(),
                checkpoint,
            }));
            return None;
        }
        chain.commit(context, checkpoint);
    }
    Some(UpdateOutcome::new(
        context,
        update.request,
        update.synced_height,
    ))
}

/// Only if no validator has the ancestor do the outages that the two states list decide.
pub(super) fn apply_ancestor(
    context: &mut Context,
    chain: &mut FinalChain,
    request: AncestorRequest,
    ancestor: Option<Box<ProvenBlock>>,
) -> UpdateOutcome {
    let (height, checkpoint) = (request.height, request.checkpoint);
    match ancestor.map(|ancestor| chain.observe_block(context, *ancestor)) {
        Some(true) => chain.commit(context, checkpoint),
        Some(false) => {}
        None if checkpoint.state.outages.covers_height(height) => chain.commit(context, checkpoint),
        None => tracing::error!(
            height,
            "the chain is too far ahead to show that it extends this height; empty the data directory to join it"
        ),
    }
    UpdateOutcome::new(context, request.update_request, request.synced_height)
}
