//! A collator's side of the vote path: it sends each header to the leader, and makes a certificate
//! from the acknowledgements of a block that is late to become final.

use std::{collections::BTreeMap, sync::Arc};

use rubicon_master::{CertifiedHeader, Committees, OwnerEvent, VoteCollector};
use rubicon_network::Channel;
use rubicon_types::{Hash, Header, NodeId, Role, ShardId, decode};
use tokio::sync::mpsc;

use crate::{
    chain::Chain,
    message::{Acknowledgement, TickMessage},
    submission::Submitter,
};

/// A process submits one header per shard and tick.
const MAX_QUEUED_HEADERS: usize = 256;
const MAX_QUEUED_EVENTS: usize = 1024;

/// Takes the blocks of a collator's shards to the master chain. Cheap to clone.
#[derive(Clone)]
pub struct Certifier(mpsc::Sender<Header>);

impl Certifier {
    pub(crate) fn start(
        chain: &Arc<Chain>,
        submitter: Submitter,
    ) -> (Self, mpsc::Receiver<OwnerEvent>) {
        let (headers, header_receiver) = mpsc::channel(MAX_QUEUED_HEADERS);
        let (events, event_receiver) = mpsc::channel(MAX_QUEUED_EVENTS);
        let actor = Actor {
            chain: Arc::clone(chain),
            submitter,
            committees: Committees::new(&chain.node.epoch),
            events,
            blocks: BTreeMap::new(),
            acknowledgements: BTreeMap::new(),
        };
        actor.start(header_receiver);
        (Self(headers), event_receiver)
    }

    /// Submits a block whose record this process has stored durably, in place of its shard's last one.
    /// From now on the block can become final, until another one is final at its height.
    pub fn submit_header(&self, header: Header) {
        if let Err(mpsc::error::TrySendError::Full(header)) = self.0.try_send(header) {
            tracing::warn!(shard = header.shard.0, MAX_QUEUED_HEADERS, "header dropped");
        }
    }
}

struct Actor {
    chain: Arc<Chain>,
    submitter: Submitter,
    committees: Committees,
    events: mpsc::Sender<OwnerEvent>,
    /// Each shard's last submitted block, until its height is final.
    blocks: BTreeMap<ShardId, SubmittedBlock>,
    /// The last one by shard and validator, since it can arrive before its block is submitted.
    acknowledgements: BTreeMap<(ShardId, u16), Acknowledgement>,
}

struct SubmittedBlock {
    header: Header,
    hash: Hash,
    /// The leaders that have been sent the header.
    leaders: Vec<u16>,
    /// `None` once the block is certified.
    collector: Option<VoteCollector>,
    /// When the last of the collected voters stored the block.
    stored_at_ms: u64,
}

impl Actor {
    fn start(mut self, mut headers: mpsc::Receiver<Header>) {
        let chain = Arc::clone(&self.chain);
        let mut inbox = chain.node.network.register(Channel::Acknowledgement);
        let mut states = chain.watch_state();
        chain.node.runtime.spawn("certifier", async move {
            while !self.chain.is_halted() {
                tokio::select! {
                    biased;
                    Some(header) = headers.recv() => self.handle_header(header).await,
                    Ok(()) = states.changed() => self.retire_blocks().await,
                    Some((origin, payload)) = inbox.recv() => {
                        self.handle_acknowledgement(origin, &payload).await;
                    }
                }
                self.send_headers();
            }
        });
    }

    async fn handle_header(&mut self, header: Header) {
        let shard = header.shard;
        let block = SubmittedBlock {
            hash: header.hash(),
            leaders: Vec::new(),
            collector: Some(VoteCollector::new(&self.committees, &header)),
            stored_at_ms: 0,
            header,
        };
        self.chain
            .node
            .record_step("header_sent", block.header.chain_time_ms);
        self.blocks.insert(shard, block);
        for validator in self.committees.get_members(shard).to_vec() {
            self.collect_vote(shard, validator).await;
        }
    }

    fn send_headers(&mut self) {
        let leaders = self.chain.list_leaders();
        for block in self.blocks.values_mut() {
            if leaders.iter().any(|leader| !block.leaders.contains(leader)) {
                let message = TickMessage::Header(Box::new(block.header.clone()));
                self.chain
                    .node
                    .send_to_each(&leaders, Channel::Tick, &message);
                block.leaders.clone_from(&leaders);
            }
        }
    }

    async fn retire_blocks(&mut self) {
        let state = self.chain.get_head().state;
        let is_decided = |shard: &ShardId, block: &mut SubmittedBlock| {
            state.has_final_height(*shard, block.header.height)
        };
        for (shard, block) in Vec::from_iter(self.blocks.extract_if(.., is_decided)) {
            let entry = &state.shards[shard.index()];
            if block.collector.is_none() || entry.header_hash != block.hash {
                continue;
            }
            let certified_at_ms =
                (self.chain.get_cached_block(entry.finalized_at)).and_then(|master| {
                    Some(
                        master
                            .block
                            .get_shard_headers(shard)
                            .last()?
                            .certified_at_ms,
                    )
                });
            self.send_event(OwnerEvent::Certified {
                shard,
                block_hash: block.hash,
                certified_at_ms: certified_at_ms.unwrap_or(state.time_ms),
            })
            .await;
        }
    }

    async fn handle_acknowledgement(&mut self, origin: NodeId, payload: &[u8]) {
        let (
            Ok(message),
            Some(Role::Verifier {
                validator, shards, ..
            }),
        ) = (
            decode::<Acknowledgement>(payload),
            self.chain.node.get_role(origin),
        )
        else {
            return;
        };
        let Acknowledgement {
            shard, block_hash, ..
        } = message;
        if shards.contains(shard) && self.committees.get_members(shard).contains(&validator) {
            self.acknowledgements.insert((shard, validator), message);
            self.send_event(OwnerEvent::Acknowledged {
                shard,
                validator,
                block_hash,
            })
            .await;
            self.collect_vote(shard, validator).await;
        }
    }

    async fn collect_vote(&mut self, shard: ShardId, validator: u16) {
        if let Some(certified) = self.add_vote(shard, validator) {
            let event = OwnerEvent::Certified {
                shard,
                block_hash: certified.header.hash(),
                certified_at_ms: certified.certified_at_ms,
            };
            self.submitter.submit_late_certificate(certified);
            self.send_event(event).await;
        }
    }

    /// Returns the certificate if the last vote of `validator` completes one.
    fn add_vote(&mut self, shard: ShardId, validator: u16) -> Option<CertifiedHeader> {
        let block = self.blocks.get_mut(&shard)?;
        let message = (self.acknowledgements.get(&(shard, validator)))
            .filter(|message| message.block_hash == block.hash)?;
        let (collector, vote) = (block.collector.as_mut()?, message.vote.clone());
        let stored_at_ms = message.stored_at_ms.min(self.chain.node.runtime.now_ms());
        block.stored_at_ms = block.stored_at_ms.max(stored_at_ms);
        let certificate = collector.add(validator, vote)?;
        block.collector = None;
        Some(CertifiedHeader {
            header: block.header.clone(),
            certificate,
            certified_at_ms: block.stored_at_ms,
        })
    }

    async fn send_event(&self, event: OwnerEvent) {
        // The receiver is dropped only when the process stops.
        let _ = self.events.send(event).await;
    }
}
