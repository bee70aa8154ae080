//! A collator's side of the vote path: it sends each header to the leader, and makes a certificate
//! from the acknowledgements of a block that is late to become final.

use std::collections::{BTreeMap, BTreeSet};

use rubicon_master::{CertifiedHeader, Committees, OwnerEvent, VoteCollector, compute_quorum};
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_types::{Epoch, Hash, Header, NodeId, Role, ShardId, decode};

use super::{
    action::Action,
    context::Context,
    event::Event,
    routing::{Recipients, list_proposers},
};
use crate::message::{Acknowledgement, TickMessage};

pub(super) struct Certifier {
    committees: Committees,
    /// Each shard's last submitted block, until its height is final.
    blocks: BTreeMap<ShardId, SubmittedBlock>,
    /// The last one by shard and validator, since it can arrive before its block is submitted.
    acknowledgements: BTreeMap<(ShardId, u16), Acknowledgement>,
}

struct SubmittedBlock {
    header: Header,
    hash: Hash,
    /// The validators that have been sent the header.
    recipients: Recipients,
    /// The validators that have acknowledged the block. Only the first vote of each counts.
    voters: BTreeSet<u16>,
    /// The votes that `collector` has not been given, in arrival order.
    pending_votes: Vec<(u16, Acknowledgement)>,
    /// `None` while a job has it.
    collector: Option<Box<VoteCollector>>,
    /// When the last of the collected voters stored the block.
    stored_at_ms: u64,
    is_certified: bool,
}

impl SubmittedBlock {
    fn insert_vote(&mut self, validator: u16, message: &Acknowledgement) {
        if message.block_hash == self.hash && !self.is_certified && self.voters.insert(validator) {
            self.pending_votes.push((validator, message.clone()));
        }
    }

    /// Verifies in a job, because finding the invalid ones among 150 BLS votes takes over 100 ms.
    fn collect_votes(&mut self, context: &mut Context, quorum: usize) {
        if self.is_certified || self.voters.len() < quorum || self.pending_votes.is_empty() {
            return;
        }
        let Some(mut collector) = self.collector.take() else {
            return;
        };
        let mut votes = std::mem::take(&mut self.pending_votes);
        for (_, message) in &mut votes {
            self.stored_at_ms =
                (message.stored_at_ms.min(context.now.chain_ms)).max(self.stored_at_ms);
            message.stored_at_ms = self.stored_at_ms;
        }
        let (header, block_hash) = (self.header.clone(), self.hash);
        context.start_job(Priority::Consensus, move || {
            let add_vote = |(validator, message): (u16, Acknowledgement)| {
                Some(Box::new(CertifiedHeader {
                    certificate: collector.add(validator, message.vote)?,
                    header: header.clone(),
                    certified_at_ms: message.stored_at_ms,
                }))
            };
            Event::VotesCollected {
                shard: header.shard,
                block_hash,
                certified: votes.into_iter().find_map(add_vote),
                collector,
            }
        });
    }
}

impl Certifier {
    pub fn new(epoch: &Epoch) -> Self {
        Self {
            committees: Committees::new(epoch),
            blocks: BTreeMap::new(),
            acknowledgements: BTreeMap::new(),
        }
    }

    pub fn handle_header(&mut self, context: &mut Context, header: Header) {
        let (shard, tick_ms) = (header.shard, header.chain_time_ms);
        let hash = header.hash();
        // The result of a running job belongs to the block as it was first submitted.
        if let Some(block) = self.blocks.get_mut(&shard)
            && block.hash == hash
            && block.collector.is_none()
        {
            block.recipients = Recipients::default();
            return;
        }
        let mut block = SubmittedBlock {
            hash,
            recipients: Recipients::default(),
            voters: BTreeSet::new(),
            pending_votes: Vec::new(),
            collector: Some(Box::new(VoteCollector::new(&self.committees, &header))),
            stored_at_ms: 0,
            is_certified: false,
            header,
        };
        let early_votes = self.acknowledgements.range((shard, 0)..=(shard, u16::MAX));
        early_votes.for_each(|(&(_, validator), message)| block.insert_vote(validator, message));
        self.blocks.insert(shard, block);
        context.push_action(Action::RecordStep("header_sent", vec![tick_ms]));
    }

    pub fn handle_acknowledgement(
        &mut self,
        context: &mut Context,
        origin: NodeId,
        payload: &[u8],
    ) {
        let Some(Role::Verifier {
            validator, shards, ..
        }) = context.members.get_role(origin)
        else {
            return;
        };
        let Ok(message) = decode::<Acknowledgement>(payload) else {
            return;
        };
        let (shard, block_hash) = (message.shard, message.block_hash);
        if !shards.contains(shard) || !self.committees.get_members(shard).contains(&validator) {
            return;
        }
        if let Some(block) = self.blocks.get_mut(&shard) {
            block.insert_vote(validator, &message);
        }
        self.acknowledgements.insert((shard, validator), message);
        context.push_action(Action::NotifyOwner(OwnerEvent::Acknowledged {
            shard,
            validator,
            block_hash,
        }));
    }

    /// Returns the certificate if its block is still the shard's last submitted one.
    pub fn handle_collected_votes(
        &mut self,
        context: &mut Context,
        (shard, block_hash): (ShardId, Hash),
        collector: Box<VoteCollector>,
        certified: Option<Box<CertifiedHeader>>,
    ) -> Option<CertifiedHeader> {
        let block = (self.blocks.get_mut(&shard))
            .filter(|block| block.hash == block_hash && !block.is_certified)?;
        block.collector = Some(collector);
        let certified = *certified?;
        block.is_certified = true;
        context.push_action(Action::NotifyOwner(OwnerEvent::Certified {
            shard,
            block_hash,
            certified_at_ms: certified.certified_at_ms,
        }));
        Some(certified)
    }

    pub fn make_decisions(&mut self, context: &mut Context) {
        self.retire_blocks(context);
        let proposers = list_proposers(context);
        for (&shard, block) in &mut self.blocks {
            let recipients = block.recipients.take_new(&proposers);
            if !recipients.is_empty() {
                let message = TickMessage::Header(Box::new(block.header.clone()));
                context.send(&recipients, Channel::Tick, &message);
            }
            let quorum = compute_quorum(self.committees.get_members(shard).len());
            block.collect_votes(context, quorum);
        }
    }

    /// Forgets the blocks whose heights are final. One that is itself final needs no certificate.
    fn retire_blocks(&mut self, context: &mut Context) {
        let head = context.head.clone();
        let is_decided = |shard: &ShardId, block: &mut SubmittedBlock| {
            head.state.has_final_height(*shard, block.header.height)
        };
        for (shard, block) in self.blocks.extract_if(.., is_decided) {
            if block.is_certified || head.state.shards[shard.index()].header_hash != block.hash {
                continue;
            }
            let entry = (head.block.as_ref())
                .and_then(|master| master.block.get_shard_headers(shard).last());
            context.push_action(Action::NotifyOwner(OwnerEvent::Certified {
                shard,
                block_hash: block.hash,
                certified_at_ms: entry.map_or(head.state.time_ms, |entry| entry.certified_at_ms),
            }));
        }
    }
}
