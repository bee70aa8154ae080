//! When a validator votes: after it has built the block, verified its signatures and made it durable.

use rubicon_types::Hash;

use crate::{
    action::Action,
    builder::Builder,
    candidates::{Candidate, SignatureCheck, Stage},
    context::Context,
    event::BatchSummary,
    proposal::Refusal,
};

/// Confirms a sealed proposal's receipt, and checks its signatures beside its build. A replica that lacks the parent is
/// catching up, and would spend its cores on a block that becomes final without it.
pub(crate) fn request_signature_check<B: BatchSummary>(
    context: &mut Context<B>,
    builder: &Builder,
    candidate: &mut Candidate<B>,
) {
    if candidate.is_complete()
        && candidate.signatures == SignatureCheck::NotStarted
        && candidate.stage != Stage::Refused
        && builder.find_depth(&candidate.proposal).is_some()
    {
        candidate.signatures = SignatureCheck::Running;
        context.record_phase("received", candidate.proposal.chain_time_ms);
        context.push_action(Action::SendReceipt {
            chain_time_ms: candidate.proposal.chain_time_ms,
            proposal_hash: Hash::of_value("rubicon/shard-proposal", &candidate.proposal),
        });
        let batches = candidate.batches.values().cloned().collect();
        context.pending_checks.push(candidate.proposal.id());
        context.push_action(Action::CheckSignatures(candidate.proposal.id(), batches));
    }
}

/// `is_last` says whether every check with the id of `candidate` has ended.
pub(crate) fn handle_signature_result<B: BatchSummary>(
    candidate: &mut Candidate<B>,
    are_valid: bool,
    is_last: bool,
) {
    if !are_valid {
        candidate.refuse(&Refusal::InvalidSignature);
    } else if is_last && candidate.signatures == SignatureCheck::Running {
        candidate.signatures = SignatureCheck::Passed;
    }
}

/// Votes if every condition holds and the block's tick has come. Returns whether it did.
pub(crate) fn request_vote<B>(context: &mut Context<B>, candidate: &mut Candidate<B>) -> bool {
    let (Stage::Durable(header), SignatureCheck::Passed) = (&candidate.stage, candidate.signatures)
    else {
        return false;
    };
    if !context.poll_chain_time(header.chain_time_ms) {
        return false;
    }
    context.record_phase("voted", header.chain_time_ms);
    context.push_action(Action::SendVote(header.clone()));
    candidate.stage = Stage::Voted(header.clone());
    true
}
