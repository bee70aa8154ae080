//! Sends votes in order, each only once the records that it depends on are durable. The leader's
//! proposals and certificates reach validators and collators in one hop.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use rubicon_master::{CompactBlock, MasterBlock, Mempool, QuorumCertificate, VoteSubject};
use rubicon_network::Channel;
use rubicon_types::{MonotonicMs, NodeId, encode};

use crate::{
    machine::{
        action::{Action, ConsensusAction},
        context::Context,
    },
    message::{ConsensusMessage, LeaderMessage, Vote},
};

/// Votes are dropped beyond this, which happens only while the disk is stalled.
const MAX_QUEUED_VOTES: usize = 256;
/// The most that the direct copies of one message to all validators add up to: 30 ms at 100 MB/s.
/// A larger message is faster through relays (`journal/decisions/consensus/tick-votes.md`).
const MAX_DIRECT_BYTES: usize = 3 << 20;
/// The same for a process with one core, which then relays the certificates of 150 validators.
const MAX_SINGLE_CORE_DIRECT_BYTES: usize = 512 << 10;

/// Where a vote goes.
pub(super) enum Route {
    /// To everyone, with the block that it proposes and the site collectors.
    Proposal(Arc<MasterBlock>, Vec<u16>),
    /// To the validators that assemble its certificate.
    Collectors(Vec<u16>),
    Broadcast,
}

/// The processes to which a validator passes a certificate.
#[derive(Clone, Copy)]
pub(super) enum Audience {
    /// Those of its own site.
    Site,
    All,
}

#[derive(Default)]
pub(super) struct Outbox {
    /// Each vote with the number of the sync that it waits for.
    votes: VecDeque<(u64, Vote, Route)>,
    /// The numbers, from 1, of the last sync that has started and of the last that has ended.
    started_sync: u64,
    ended_sync: u64,
    /// The number and start time of the sync that is being timed.
    timed_sync: Option<(u64, MonotonicMs)>,
}

impl Outbox {
    /// Makes everything that has been appended so far durable.
    pub fn start_sync(&mut self, context: &mut Context) {
        self.started_sync += 1;
        (self.timed_sync).get_or_insert((self.started_sync, context.now.monotonic_ms));
        context.push_action(ConsensusAction::SyncLog(self.started_sync));
    }

    /// Returns the start time of the sync that was being timed, if that has ended.
    pub fn handle_sync(&mut self, number: u64) -> Option<MonotonicMs> {
        self.ended_sync = self.ended_sync.max(number);
        let timed_sync = self.timed_sync.take_if(|(timed, _)| *timed <= number);
        timed_sync.map(|(_, started_at_ms)| started_at_ms)
    }

    /// Queues `vote` behind the earlier ones and, if `needs_sync`, behind a new sync. Returns
    /// whether it was queued.
    pub fn enqueue(
        &mut self,
        context: &mut Context,
        vote: Vote,
        route: Route,
        needs_sync: bool,
    ) -> bool {
        if self.votes.len() == MAX_QUEUED_VOTES {
            return false;
        }
        if needs_sync {
            self.start_sync(context);
        }
        self.votes.push_back((self.started_sync, vote, route));
        true
    }

    pub fn send_durable_votes(&mut self, context: &mut Context, mempool: &Mempool) {
        while (self.votes.front()).is_some_and(|(sync, ..)| *sync <= self.ended_sync)
            && let Some((_, vote, route)) = self.votes.pop_front()
        {
            match route {
                Route::Proposal(block, collectors) => {
                    send_proposal(context, mempool, vote, &block, &collectors)
                }
                Route::Collectors(collectors) => {
                    let message = ConsensusMessage::CollectedVote(vote);
                    context.send(&collectors, Channel::Consensus, &message);
                }
                Route::Broadcast => {
                    context.broadcast(Channel::Consensus, &ConsensusMessage::BroadcastVote(vote));
                }
            }
        }
    }
}

/// Sends a certificate that this validator has collected. Collators answer the clients, so they
/// get it first. They have no use for a notarization.
pub(super) fn send_certificate(
    context: &mut Context,
    certificate: &QuorumCertificate,
    audience: Audience,
) {
    let members = Arc::clone(&context.members);
    if !matches!(certificate.subject, VoteSubject::Notarize(_)) {
        let payload = encode(&LeaderMessage::Certificate(certificate.clone())).into();
        let mut collators = members.site_collator_nodes.clone();
        if let Audience::All = audience {
            let is_remote = |id: &&NodeId| !members.site_collator_nodes.contains(id);
            collators.extend(members.collator_nodes.iter().filter(is_remote));
        }
        context.push_action(Action::Send(Channel::Leader, collators, payload));
    }
    let message = ConsensusMessage::Certificate(certificate.clone());
    match audience {
        Audience::Site => context.send(&members.site_validators, Channel::Consensus, &message),
        Audience::All => drop(send_to_validators(context, &message)),
    }
}

/// Sends `block` to the validators, and to the collators ahead of its finalization.
fn send_proposal(
    context: &mut Context,
    mempool: &Mempool,
    vote: Vote,
    block: &Arc<MasterBlock>,
    collectors: &[u16],
) {
    let message = ConsensusMessage::Proposal(vote, Arc::clone(block), collectors.to_vec());
    if !send_to_validators(context, &message) {
        send_compact_proposals(context, mempool, vote, block, collectors);
    }
    let payload = encode(&LeaderMessage::Proposal(
        vote.subject.view(),
        Arc::clone(block),
    ))
    .into();
    let collators = context.members.collator_nodes.clone();
    context.push_action(Action::Multicast(Channel::Leader, collators, payload));
    context.record_block_step("proposed", block);
}

fn can_send_directly(context: &Context, payload: &[u8]) -> bool {
    let max_bytes = match context.thread_count {
        1 => MAX_SINGLE_CORE_DIRECT_BYTES,
        _ => MAX_DIRECT_BYTES,
    };
    payload.len() * context.members.validator_nodes.len() <= max_bytes
}

/// Returns whether `message` went directly, and not through relays.
fn send_to_validators(context: &mut Context, message: &ConsensusMessage) -> bool {
    let (recipients, payload) = (context.members.validator_nodes.clone(), encode(message));
    let is_direct = can_send_directly(context, &payload);
    context.push_action(match is_direct {
        true => Action::Send(Channel::Consensus, recipients, payload.into()),
        false => Action::Multicast(Channel::Consensus, recipients, payload.into()),
    });
    is_direct
}

/// Sends each validator the block without the headers that it has voted for,
/// if that is small enough. The relayed block follows a hop later.
fn send_compact_proposals(
    context: &mut Context,
    mempool: &Mempool,
    vote: Vote,
    block: &MasterBlock,
    collectors: &[u16],
) {
    let mut recipients_by_headers: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (validator, known_indexes) in mempool.list_voted_headers(block) {
        // Omitting under half of the headers gains too little to encode the block again.
        if known_indexes.iter().count() * 2 > block.headers.len() {
            let recipient = context.members.get_node(validator);
            (recipients_by_headers.entry(known_indexes).or_default()).push(recipient);
        }
    }
    for (known_indexes, recipients) in recipients_by_headers {
        let block = Box::new(CompactBlock::new(block, &known_indexes));
        let payload = Bytes::from(encode(&ConsensusMessage::CompactProposal(
            vote,
            block,
            collectors.to_vec(),
        )));
        if can_send_directly(context, &payload) {
            context.push_action(Action::Send(Channel::Consensus, recipients, payload));
        }
    }
}
