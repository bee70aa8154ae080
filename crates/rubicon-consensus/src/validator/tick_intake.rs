//! Verifies tick votes in batches, and adds them and the owners' headers to the mempool.

use std::sync::Arc;

use bytes::Bytes;
use rubicon_master::TickVote;
use rubicon_network::{Channel, Inbox};
use rubicon_types::{NodeId, Role, decode};

use super::Validator;
use crate::message::TickMessage;

/// A full batch occupies its async thread for about a millisecond.
const MAX_BATCH_SIZE: usize = 64;
/// With more validators than this, votes are collected for [`BATCH_DELAY_MS`]. They arrive faster
/// than that, but each wakes this task by itself.
const MAX_UNBATCHED_VALIDATORS: usize = 32;
const BATCH_DELAY_MS: u64 = 1;

pub(super) fn start_tick_intake(validator: &Arc<Validator>) {
    let node = validator.node();
    let task = receive_messages(Arc::clone(validator), node.network.register(Channel::Tick));
    node.runtime.spawn("master_tick_intake", task);
}

async fn receive_messages(validator: Arc<Validator>, mut inbox: Inbox) {
    let node = validator.node();
    while let Some(first_message) = wait_for_batch(&validator, &mut inbox).await {
        let messages =
            std::iter::once(first_message).chain(std::iter::from_fn(|| inbox.try_recv()));
        let mut votes = Vec::new();
        for (origin, payload) in messages.take(MAX_BATCH_SIZE) {
            match (decode(&payload).ok(), node.members.get_role(origin)) {
                // Another process could replay an old vote, which would replace the current one.
                (
                    Some(TickMessage::Vote { vote, voted_at_ms }),
                    Some(Role::Verifier { validator, .. }),
                ) if validator == vote.validator => votes.push((origin, vote, voted_at_ms)),
                (Some(TickMessage::Header(header)), Some(Role::Collator { index })) => {
                    let (config, now_ms) = (&node.members.epoch.config, node.runtime.now_ms());
                    (validator.mempool.lock()).insert_header(config, index, *header, now_ms);
                }
                _ => (node.network).mute(origin, Channel::Tick, "invalid tick message"),
            }
        }
        insert_votes(&validator, votes);
        validator.chain.notify_change();
    }
}

/// Returns the first message of the next batch. A backlog is read without delay.
async fn wait_for_batch(validator: &Validator, inbox: &mut Inbox) -> Option<(NodeId, Bytes)> {
    if let Some(message) = inbox.try_recv() {
        return Some(message);
    }
    let (node, message) = (validator.node(), inbox.recv().await?);
    if node.members.validator_nodes.len() > MAX_UNBATCHED_VALIDATORS {
        node.sleep_ms(BATCH_DELAY_MS).await;
    }
    Some(message)
}

fn insert_votes(validator: &Validator, mut votes: Vec<(NodeId, TickVote, u64)>) {
    let (node, committees) = (validator.node(), &validator.committees);
    validator.charge_signature_checks(votes.len());
    if !committees.verify_tick_votes(votes.iter().map(|(_, vote, _)| vote)) {
        validator.charge_signature_checks(2 * votes.len());
        votes.retain(|(origin, vote, _)| {
            let is_valid = !node.network.is_muted(*origin, Channel::Tick)
                && committees.verify_tick_votes([vote]);
            if !is_valid {
                (node.network).mute(*origin, Channel::Tick, "invalid tick vote");
            }
            is_valid
        });
    }
    let (mut mempool, now_ms) = (validator.mempool.lock(), node.runtime.now_ms());
    for (_, vote, voted_at_ms) in votes {
        mempool.insert_tick_vote(&node.members.epoch.config, vote, voted_at_ms, now_ms);
    }
}
