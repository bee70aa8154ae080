//! Verifies tick votes in batches, and adds them and the owners' headers to the mempool.

use std::sync::Arc;

use rubicon_master::TickVote;
use rubicon_network::{Channel, Inbox};
use rubicon_types::{Role, decode};

use super::Validator;
use crate::message::TickMessage;

/// A full batch occupies its async thread for about a millisecond.
const MAX_BATCH_SIZE: usize = 64;
/// Exceeds any valid header, and bounds what a faulty collator can make the mempool hold.
const MAX_MESSAGE_BYTES: usize = 64 << 10;

pub(super) fn start_tick_intake(validator: &Arc<Validator>) {
    let node = validator.node();
    let task = receive_messages(Arc::clone(validator), node.network.register(Channel::Tick));
    node.runtime.spawn("master_tick_intake", task);
}

async fn receive_messages(validator: Arc<Validator>, mut inbox: Inbox) {
    let node = validator.node();
    while let Some(first_message) = inbox.recv().await {
        let messages =
            std::iter::once(first_message).chain(std::iter::from_fn(|| inbox.try_recv()));
        let mut votes = Vec::new();
        for (origin, payload) in messages.take(MAX_BATCH_SIZE) {
            let message = (payload.len() <= MAX_MESSAGE_BYTES).then(|| decode(&payload).ok());
            match (message.flatten(), node.get_role(origin)) {
                // Another process could replay an old vote, which would replace the current one.
                (
                    Some(TickMessage::Vote { vote, voted_at_ms }),
                    Some(Role::Verifier { validator, .. }),
                ) if validator == vote.validator => votes.push((vote, voted_at_ms)),
                (Some(TickMessage::Header(header)), Some(Role::Collator { index })) => {
                    let (config, now_ms) = (&node.epoch.config, node.runtime.now_ms());
                    (validator.mempool.lock()).insert_header(config, index, *header, now_ms);
                }
                _ => tracing::debug!(%origin, "tick message refused"),
            }
        }
        insert_votes(&validator, votes);
        validator.chain.notify_change();
    }
}

fn insert_votes(validator: &Validator, mut votes: Vec<(TickVote, u64)>) {
    let (node, committees) = (validator.node(), &validator.committees);
    if !committees.verify_tick_votes(votes.iter().map(|(vote, _)| vote)) {
        votes.retain(|(vote, _)| committees.verify_tick_votes([vote]));
    }
    let (mut mempool, now_ms) = (validator.mempool.lock(), node.runtime.now_ms());
    for (vote, voted_at_ms) in votes {
        mempool.insert_tick_vote(&node.epoch.config, vote, voted_at_ms, now_ms);
    }
}
