//! Delivers proposals, batches and the support for an owner's blocks to the drivers of their shards.

use std::sync::Arc;

use bytes::Bytes;
use rubicon_master::OwnerEvent;
use rubicon_network::Channel;
use rubicon_types::{NodeId, ShardId, decode};
use tokio::sync::mpsc;

use crate::{
    context::ShardMapWatch,
    driver::Message,
    holders::ShardPeers,
    process::Process,
    protocol::{FailoverMessage, Probe, decode_proposal_message},
};

struct Router {
    process: Arc<Process>,
    mailboxes: ShardMapWatch<mpsc::Sender<Message>>,
}

/// Returns `None` for a message that is malformed, or not from a process that may send it.
type Parser = fn(&Router, NodeId, Bytes) -> Option<(ShardId, Message)>;

pub(crate) fn start(
    process: &Arc<Process>,
    mailboxes: ShardMapWatch<mpsc::Sender<Message>>,
    owner_events: Option<mpsc::Receiver<OwnerEvent>>,
) {
    let router = Arc::new(Router {
        process: process.clone(),
        mailboxes,
    });
    router.route_channel(Channel::Probe, Router::parse_probe);
    router.route_channel(Channel::Failover, Router::parse_failover_message);
    router.route_channel(Channel::Batch, Router::parse_proposal);
    router.route_channel(Channel::Proposal, Router::parse_proposal);
    if let Some(mut events) = owner_events {
        process.runtime.spawn("router", async move {
            while let Some(event) = events.recv().await {
                if let Some(mailbox) = router.find_mailbox(event.get_block().0) {
                    let _ = mailbox.send(Message::Support(event)).await;
                }
            }
        });
    }
}

impl Router {
    /// A message to a full mailbox is dropped, so that one shard cannot delay the others. Owners
    /// repeat their proposals, and replicas fetch missing batches. Only the owner's proposals may fill
    /// more than half of a mailbox.
    fn route_channel(self: &Arc<Self>, channel: Channel, parse: Parser) {
        let (mut inbox, router) = (self.process.network.register(channel), self.clone());
        self.process.runtime.spawn("router", async move {
            while let Some((origin, bytes)) = inbox.recv().await {
                if let Some((shard, message)) = parse(&router, origin, bytes)
                    && let Some(mailbox) = router.find_mailbox(shard)
                    && (2 * mailbox.capacity() > mailbox.max_capacity()
                        || !router.is_standby_proposal(shard, &message))
                    && mailbox.try_send(message).is_ok()
                {
                    continue;
                }
                metrics::counter!("rubicon_messages_ignored_total").increment(1);
                tracing::debug!(origin = origin.0, ?channel, "ignored a message");
            }
        });
    }

    fn is_standby_proposal(&self, shard: ShardId, message: &Message) -> bool {
        let owner = self.process.master.get_state().shards[shard.index()].owner;
        let collators = &self.process.peers.get_holders(shard).collators;
        matches!(message, Message::Proposal { origin, .. } if !collators.contains(&(*origin, owner)))
    }

    fn find_mailbox(&self, shard: ShardId) -> Option<Arc<mpsc::Sender<Message>>> {
        self.mailboxes.borrow().get(&shard).cloned()
    }

    /// The holders of `shard`, if this process is among them.
    fn find_holders(&self, shard: ShardId) -> Option<Arc<ShardPeers>> {
        self.find_mailbox(shard)
            .map(|_| self.process.peers.get_holders(shard))
    }

    fn parse_probe(&self, origin: NodeId, bytes: Bytes) -> Option<(ShardId, Message)> {
        let probe: Probe = decode(&bytes).ok()?;
        let holders = self.find_holders(probe.shard)?;
        (holders.is_collator(origin) || holders.verifiers.contains_key(&origin))
            .then_some((probe.shard, Message::Probe(origin, probe)))
    }

    fn parse_failover_message(&self, origin: NodeId, bytes: Bytes) -> Option<(ShardId, Message)> {
        let FailoverMessage { fault, vote } = decode(&bytes).ok()?;
        let holders = self.find_holders(fault.shard)?;
        let message = match vote {
            Some(vote) => Message::FailoverVote(*holders.verifiers.get(&origin)?, fault, vote),
            None if holders.is_collator(origin) => Message::FailoverRequest(origin, fault),
            None => return None,
        };
        Some((fault.shard, message))
    }

    fn parse_proposal(&self, origin: NodeId, bytes: Bytes) -> Option<(ShardId, Message)> {
        let (proposal, attachment) = decode_proposal_message(&bytes)?;
        let shard = proposal.shard;
        (self.find_holders(shard)?.is_collator(origin)).then_some((
            shard,
            Message::Proposal {
                origin,
                proposal,
                attachment,
            },
        ))
    }
}
