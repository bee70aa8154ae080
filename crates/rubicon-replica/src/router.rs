//! Delivers proposals, batches and the support for an owner's blocks to the drivers of their shards.

use std::{collections::BTreeMap, sync::Arc};

use borsh::BorshDeserialize;
use bytes::Bytes;
use rubicon_master::OwnerEvent;
use rubicon_network::Channel;
use rubicon_types::{NodeId, ShardId, decode};
use tokio::sync::mpsc;

use crate::{
    batch::MAX_BATCH_BYTES,
    driver::Message,
    peers::ShardPeers,
    process::Process,
    protocol::{Probe, Proposal},
};

/// Above the size of a batch with its proposal.
const MAX_MESSAGE_BYTES: usize = MAX_BATCH_BYTES + (64 << 10);

struct Router {
    process: Arc<Process>,
    mailboxes: BTreeMap<ShardId, mpsc::Sender<Message>>,
}

/// Returns `None` for a message that is malformed, or not from a process that may send it.
type Parser = fn(&Router, NodeId, Bytes) -> Option<(ShardId, Message)>;

pub(crate) fn start(
    process: &Arc<Process>,
    mailboxes: BTreeMap<ShardId, mpsc::Sender<Message>>,
    owner_events: Option<mpsc::Receiver<OwnerEvent>>,
) {
    let router = Arc::new(Router {
        process: process.clone(),
        mailboxes,
    });
    router.route_channel(Channel::Probe, Router::parse_probe);
    router.route_channel(Channel::Batch, Router::parse_proposal);
    router.route_channel(Channel::Proposal, Router::parse_proposal);
    if let Some(mut events) = owner_events {
        process.runtime.spawn("router", async move {
            while let Some(event) = events.recv().await {
                if let Some(mailbox) = router.mailboxes.get(&event.get_block().0) {
                    let _ = mailbox.send(Message::Support(event)).await;
                }
            }
        });
    }
}

impl Router {
    /// A driver never blocks, so waiting for its mailbox is brief. Meanwhile the network's inbox
    /// limits each origin.
    fn route_channel(self: &Arc<Self>, channel: Channel, parse: Parser) {
        let (mut inbox, router) = (self.process.network.register(channel), self.clone());
        self.process.runtime.spawn("router", async move {
            while let Some((origin, bytes)) = inbox.recv().await {
                if bytes.len() <= MAX_MESSAGE_BYTES
                    && let Some((shard, message)) = parse(&router, origin, bytes)
                {
                    let _ = router.mailboxes[&shard].send(message).await;
                } else {
                    metrics::counter!("rubicon_messages_ignored_total").increment(1);
                    tracing::debug!(origin = origin.0, ?channel, "ignored a message");
                }
            }
        });
    }

    /// The holders of `shard`, if this process is among them.
    fn find_holders(&self, shard: ShardId) -> Option<&ShardPeers> {
        (self.mailboxes.contains_key(&shard)).then(|| self.process.peers.get_holders(shard))
    }

    fn parse_probe(&self, origin: NodeId, bytes: Bytes) -> Option<(ShardId, Message)> {
        let probe: Probe = decode(&bytes).ok()?;
        (self.find_holders(probe.shard)?.is_collator(origin))
            .then_some((probe.shard, Message::Probe(origin, probe)))
    }

    fn parse_proposal(&self, origin: NodeId, bytes: Bytes) -> Option<(ShardId, Message)> {
        let mut rest = &bytes[..];
        let proposal = Proposal::deserialize(&mut rest).ok()?;
        let (shard, batch) = (proposal.shard, bytes.slice_ref(rest));
        (self.find_holders(shard)?.is_collator(origin)).then_some((
            shard,
            Message::Proposal {
                origin,
                proposal,
                batch,
            },
        ))
    }
}
