//! Building an owner's proposals. A standby does at most that; a verifier also checks the client
//! signatures, makes the block durable and votes.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use rubicon_master::VoteSigner;
use rubicon_runtime::Priority;
use rubicon_store::StoreError;
use rubicon_types::{NodeId, encode};

use crate::{
    Duty,
    archive::StoredBlock,
    batch::Batch,
    chain::{Chain, PreparedBlock, ProposalError},
    inbound::get_missing_input,
    peers::{HEDGE_DELAY, RETRY_DELAY},
    protocol::{Proposal, VOTE_CHANNEL, VoteMessage},
    shard::Shard,
};

/// The last batch travels on the bulk lane and can arrive after its proposal. Wait this long before fetching it.
const BATCH_ARRIVAL_TIMEOUT: Duration = Duration::from_millis(40);
/// A proposal that is still waiting for data after this long has been abandoned by its owner.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
enum VerifyError {
    #[error("a payment has an invalid signature")]
    BadSignature,
    #[error("the proposal's batches, parent or slices did not arrive in {PROPOSAL_TIMEOUT:?}")]
    Timeout,
    #[error(transparent)]
    Proposal(#[from] ProposalError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

pub(crate) async fn run(shard: Arc<Shard>) {
    loop {
        shard
            .wait_for_proposals(|queue| queue.get_first().is_some())
            .await;
        let Some((proposal, owner)) = shard.proposals.borrow().get_first() else {
            continue;
        };
        let result = tokio::select! {
            biased;
            () = shard.wait_for_proposals(|queue| !queue.contains(&proposal)) => continue,
            () = shard.wait_for_status(|status| status.final_height >= proposal.height) => Ok(None),
            result = shard.process.runtime.timeout(PROPOSAL_TIMEOUT, verify_proposal(&shard, &proposal, owner)) => result.unwrap_or(Err(VerifyError::Timeout)),
        };
        let vote = match result {
            Ok(vote) => vote,
            Err(VerifyError::Proposal(ProposalError::AlreadyFinal(_))) => None,
            Err(error) => {
                log_refusal(&proposal, owner, &error);
                None
            }
        };
        shard
            .proposals
            .send_modify(|queue| queue.finish(&proposal, vote));
    }
}

pub(crate) fn log_refusal(proposal: &Proposal, owner: NodeId, reason: &dyn std::error::Error) {
    metrics::counter!("rubicon_proposals_refused_total").increment(1);
    tracing::warn!(shard = proposal.shard.0, height = proposal.height, term = proposal.term, owner = owner.0, %reason, "refused a proposal");
}

/// Returns the encoded vote that it sent, or `None` on a standby.
async fn verify_proposal(
    shard: &Arc<Shard>,
    proposal: &Arc<Proposal>,
    owner: NodeId,
) -> Result<Option<Bytes>, VerifyError> {
    let process = &shard.process;
    // A standby applies a costly block from its commit record, once it is final. Executing it at a
    // low priority could take seconds on busy cores, and a takeover would have to wait for that.
    if matches!(process.duty, Duty::Collator { .. }) && process.has_costly_messages() {
        return Ok(None);
    }
    shard.wait_for_status(|status| status.is_synced).await;
    if process.runtime.now_ms() < proposal.chain_time_ms {
        process.runtime.sleep_until_ms(proposal.chain_time_ms).await;
    }
    wait_for_parent(shard, proposal).await;
    let batches = wait_for_batches(shard, proposal, owner).await;
    let Duty::Verifier { signer } = &process.duty else {
        build_when_ready(shard, proposal, &batches).await?;
        return Ok(None);
    };
    let received_at_ms = process.runtime.now_ms();
    let prepared = build_when_ready(shard, proposal, &batches).await?;
    let built_at_ms = process.runtime.now_ms();
    // The background checks have usually finished during the build.
    let signature_checks: Vec<_> = batches
        .iter()
        .filter(|batch| batch.get_verdict() != Some(true))
        .cloned()
        .map(|batch| {
            process
                .runtime
                .compute(Priority::Critical, move || batch.verify_signatures())
        })
        .collect();
    // The sync overlaps the last signature checks. A stored block is invisible until it is final.
    let (stored, verdicts) = futures::join!(
        shard.archive.sync_block(&prepared),
        join_all(signature_checks)
    );
    if verdicts.contains(&false) {
        shard.revert_block(prepared.hash).await;
        return Err(VerifyError::BadSignature);
    }
    let vote = encode_vote(signer, &stored?);
    process.network.send(owner, VOTE_CHANNEL, vote.clone());
    shard
        .status
        .send_modify(|status| status.voted_height = proposal.height);
    let voted_at_ms = process.runtime.now_ms();
    for (phase, at_ms) in [
        ("received", received_at_ms),
        ("built", built_at_ms),
        ("voted", voted_at_ms),
    ] {
        shard.record_phase(phase, proposal.chain_time_ms, at_ms);
    }
    Ok(Some(vote))
}

/// Waits until the proposal's parent may be here. A replica that is catching up would otherwise
/// spend its cores on the signatures of blocks that become final before it can build them.
async fn wait_for_parent(shard: &Shard, proposal: &Proposal) {
    let find_parent = |chain: &Chain| chain.find_pending(proposal.parent_hash);
    let is_parent_final = |final_height: u64| final_height + 1 >= proposal.height;
    if !is_parent_final(shard.final_height()) && shard.read_chain(find_parent).await.is_none() {
        shard
            .wait_for_status(|status| is_parent_final(status.final_height))
            .await;
    }
}

fn encode_vote(signer: &VoteSigner, stored: &StoredBlock<'_>) -> Bytes {
    let header = stored.header();
    encode(&VoteMessage {
        shard: header.shard,
        block_hash: header.hash(),
        vote: signer.sign(header),
    })
    .into()
}

/// Returns the proposal's batches, fetching those that were not streamed here.
async fn wait_for_batches(
    shard: &Arc<Shard>,
    proposal: &Proposal,
    owner: NodeId,
) -> Vec<Arc<Batch>> {
    let (process, hashes) = (&shard.process, &proposal.batch_hashes);
    loop {
        let fetch = async {
            process.runtime.sleep(BATCH_ARRIVAL_TIMEOUT).await;
            // Another verifier is asked first, because the owner cannot serve the whole committee.
            let mut peers = process.rank_providers(&shard.peers.providers);
            peers.retain(|peer| *peer != owner);
            peers.insert(peers.len().min(1), owner);
            peers.truncate(3);
            process
                .fetch_hedged(peers, HEDGE_DELAY, |peer| {
                    shard.collect_batches(hashes, Some(peer))
                })
                .await
        };
        let batches = tokio::select! {
            biased;
            () = shard.batches.wait_for_all(hashes) => shard.collect_batches(hashes, None).await,
            batches = fetch => batches,
        };
        match batches {
            Some(batches) => {
                batches.iter().for_each(|batch| shard.accept_batch(batch));
                return batches;
            }
            None => process.runtime.sleep(RETRY_DELAY).await,
        }
    }
}

/// Builds the proposal once its master block, parent and slices are here.
async fn build_when_ready(
    shard: &Arc<Shard>,
    proposal: &Arc<Proposal>,
    batches: &[Arc<Batch>],
) -> Result<Arc<PreparedBlock>, ProposalError> {
    shard
        .wait_for_master(|state| state.height >= proposal.master_ref)
        .await;
    let mut view = shard.inbound.watch_view();
    loop {
        let (final_height, queue) = (shard.final_height(), view.borrow_and_update().queue.clone());
        let error = match shard
            .build_proposal(proposal.clone(), batches.to_vec(), queue)
            .await
        {
            Ok(prepared) => return Ok(prepared),
            Err(error) => error,
        };
        match &error {
            ProposalError::ParentUnavailable => {
                shard
                    .wait_for_status(|status| status.final_height > final_height)
                    .await
            }
            ProposalError::Build(cause) if let Some(input) = get_missing_input(cause) => {
                shard.inbound.demand_input(input);
                let _ = view.changed().await;
            }
            _ => return Err(error),
        }
    }
}
