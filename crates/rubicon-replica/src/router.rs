//! Delivers batches, proposals and votes from the network to their shards.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rubicon_network::Channel;
use rubicon_types::{NodeId, ShardId, decode};
use tokio::sync::Semaphore;

use crate::{
    batch::Batch,
    capacity::WorkLimitMessage,
    flow_control::FlowMessage,
    process::Process,
    protocol::{
        BATCH_CHANNEL, FLOW_CHANNEL, PROPOSAL_CHANNEL, Proposal, VOTE_CHANNEL, VoteMessage,
        WORK_LIMIT_CHANNEL,
    },
    shard::Shard,
    verifier::log_refusal,
};

/// A new owner's proposal can overtake the master block that starts its term. It is held this long.
const NEW_TERM_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_HELD_PROPOSALS: usize = 256;

pub(crate) fn start(process: &Arc<Process>) {
    route_channel(process, BATCH_CHANNEL, handle_batch);
    route_channel(process, VOTE_CHANNEL, handle_vote);
    route_channel(process, FLOW_CHANNEL, handle_flow_message);
    route_channel(process, WORK_LIMIT_CHANNEL, handle_work_limit);
    let held_proposals = Arc::new(Semaphore::new(MAX_HELD_PROPOSALS));
    route_channel(process, PROPOSAL_CHANNEL, move |process, origin, bytes| {
        handle_proposal(process, origin, &bytes, &held_proposals)
    });
}

/// `handle` returns `None` for a message that is malformed, or not from a process that may send it.
fn route_channel(
    process: &Arc<Process>,
    channel: Channel,
    handle: impl Fn(&Process, NodeId, Bytes) -> Option<()> + Send + 'static,
) {
    let (mut inbox, task_process) = (process.network.register(channel), process.clone());
    process.runtime.spawn("router", async move {
        while let Some((origin, bytes)) = inbox.recv().await {
            if handle(&task_process, origin, bytes).is_none() {
                metrics::counter!("rubicon_messages_ignored_total").increment(1);
                tracing::debug!(origin = origin.0, channel = channel.id, "ignored a message");
            }
        }
    });
}

/// Only the owner may fill the batch cache. A batch that overtakes the start of its term is fetched later.
fn handle_batch(process: &Process, origin: NodeId, bytes: Bytes) -> Option<()> {
    let shard = process
        .get_shard(ShardId(*bytes.first()?))
        .filter(|shard| shard.find_current_owner() == Some(origin))?;
    if shard.status.borrow().is_synced {
        shard.accept_batch(&Batch::decode(&process.chain_id, bytes.slice(1..)).ok()?);
    }
    Some(())
}

fn handle_vote(process: &Process, origin: NodeId, bytes: Bytes) -> Option<()> {
    let message: VoteMessage = decode(&bytes).ok()?;
    let shard = process.get_shard(message.shard)?;
    shard
        .owner
        .submit_vote(*shard.peers.verifiers.get(&origin)?, message);
    Some(())
}

fn handle_flow_message(process: &Process, origin: NodeId, bytes: Bytes) -> Option<()> {
    let message: FlowMessage = decode(&bytes).ok()?;
    let shard = process.get_shard(message.shard)?;
    shard.handle_flow_message(*shard.peers.verifiers.get(&origin)?, &message);
    Some(())
}

fn handle_work_limit(process: &Process, origin: NodeId, bytes: Bytes) -> Option<()> {
    let message: WorkLimitMessage = decode(&bytes).ok()?;
    let shard = process.get_shard(message.shard)?;
    shard.handle_work_limit(*shard.peers.verifiers.get(&origin)?, &message);
    Some(())
}

fn handle_proposal(
    process: &Process,
    origin: NodeId,
    bytes: &[u8],
    held_proposals: &Arc<Semaphore>,
) -> Option<()> {
    let proposal: Proposal = decode(bytes).ok()?;
    let shard = process
        .get_shard(proposal.shard)
        .filter(|shard| shard.peers.is_collator(origin))?;
    let arrived_at_ms = process.runtime.now_ms();
    if shard.read_master_entry(|entry| entry.term) >= proposal.term {
        return accept_proposal(&shard, proposal, origin, arrived_at_ms);
    }
    let permit = held_proposals.clone().try_acquire_owned().ok()?;
    process.runtime.spawn("held_proposal", async move {
        let term_started =
            shard.wait_for_master(|state| state.shards[shard.id.index()].term >= proposal.term);
        shard
            .process
            .runtime
            .timeout(NEW_TERM_TIMEOUT, term_started)
            .await;
        accept_proposal(&shard, proposal, origin, arrived_at_ms);
        drop(permit);
    });
    Some(())
}

fn accept_proposal(
    shard: &Shard,
    proposal: Proposal,
    origin: NodeId,
    arrived_at_ms: u64,
) -> Option<()> {
    shard
        .find_owner(proposal.term)
        .filter(|owner| *owner == origin)?;
    shard.proposals.send_modify(|proposals| {
        match proposals.insert(proposal.clone(), origin, arrived_at_ms) {
            Ok(Some(vote)) => shard.process.network.send(origin, VOTE_CHANNEL, vote),
            Ok(None) => {}
            Err(refusal) => log_refusal(&proposal, origin, &refusal),
        }
    });
    Some(())
}
