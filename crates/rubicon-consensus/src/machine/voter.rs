//! A verifier process's tick vote, which lists each unfinalized block that it has stored.
//!
//! A validator's other processes report their blocks to its consensus process, which votes for all of
//! them. The leader's work then grows with the validators, and not with their processes.

use rubicon_master::{BlockSet, Committees, StoredBlocks, TickVote, VoteSigner};
use rubicon_network::Channel;
use rubicon_types::{Epoch, Header, NodeId, Role, ShardId, decode};

use super::{
    action::Action,
    context::Context,
    delivery::{Delivery, list_recipients},
};
use crate::message::{StoredBlockReport, StoredTimes, TickMessage};

/// The target of the log event for each block that a verifier has stored, with the fields `hash` and `validator`.
pub const STORED_BLOCK_LOG_TARGET: &str = "rubicon_consensus::stored_block";

pub(super) struct Voter {
    signer: VoteSigner,
    validator: u16,
    committees: Committees,
    pub stored_blocks: StoredBlocks,
    vote: Option<CurrentVote>,
}

struct CurrentVote {
    message: TickMessage,
    blocks: BlockSet,
    /// The shard and height of each of `blocks`.
    heights: Vec<(ShardId, u64)>,
    delivery: Delivery,
}

impl Voter {
    pub fn new(epoch: &Epoch, validator: u16, signer: VoteSigner) -> Self {
        Self {
            signer,
            validator,
            committees: Committees::new(epoch),
            stored_blocks: StoredBlocks::default(),
            vote: None,
        }
    }

    pub fn handle_stored_block(&mut self, context: &mut Context, header: Header) {
        let (hash, now) = (header.hash(), context.now);
        tracing::trace!(target: STORED_BLOCK_LOG_TARGET, %hash, validator = self.validator, "block stored");
        (self.stored_blocks).insert_block(header.clone(), hash, now.chain_ms, now.monotonic_ms);
        if !context.members.is_local(self.validator) {
            let blocks = BlockSet::from([(header.shard, hash)]);
            let report = StoredBlockReport {
                header,
                signature: self.signer.sign_tick_vote(self.validator, blocks).signature,
            };
            context.send(&[self.validator], Channel::StoredBlock, &report);
        }
    }

    /// Adds a block of another process of this validator to the next vote. The signature shows that the
    /// origin could have voted for the block itself.
    pub fn handle_report(&mut self, context: &mut Context, origin: NodeId, payload: &[u8]) {
        let Ok(StoredBlockReport { header, signature }) = decode(payload) else {
            return context.mute(Channel::StoredBlock, origin, "malformed block report");
        };
        let is_assigned = matches!(
            context.members.get_role(origin),
            Some(Role::Verifier { validator, shards, .. })
                if validator == self.validator && shards.contains(header.shard)
        );
        if !is_assigned {
            return;
        }
        let (hash, now) = (header.hash(), context.now);
        let vote = TickVote {
            validator: self.validator,
            blocks: BlockSet::from([(header.shard, hash)]),
            signature,
        };
        context.push_action(Action::ChargeSignatureChecks(1));
        match self.committees.verify_tick_votes([&vote]) {
            true => (self.stored_blocks).insert_block(header, hash, now.chain_ms, now.monotonic_ms),
            false => context.mute(Channel::StoredBlock, origin, "invalid block report"),
        }
    }

    pub fn make_decisions(&mut self, context: &mut Context) {
        if !context.members.is_local(self.validator) && context.is_reachable(self.validator) {
            return;
        }
        let vote_time_ms = self.stored_blocks.get_vote_time_ms();
        if vote_time_ms.is_some_and(|time_ms| context.poll_deadline(time_ms)) {
            self.sign_vote(context);
        }
        self.send_vote(context);
    }

    /// Replaces the current vote, unless that lists every unfinalized block.
    fn sign_vote(&mut self, context: &mut Context) {
        let has_most_shards = self.stored_blocks.has_most_shards();
        let stored_times_ms = self.stored_blocks.take_vote(&context.head.state);
        let blocks = BlockSet::from_iter(stored_times_ms.keys().copied());
        let headers = (blocks.iter()).filter_map(|block| self.stored_blocks.find_header(block));
        let heights = Vec::from_iter(headers.clone().map(|header| (header.shard, header.height)));
        let Some(tick_ms) = headers.map(|header| header.chain_time_ms).max() else {
            return;
        };
        if has_most_shards && (context.voted_tick).is_none_or(|(last_ms, _)| last_ms != tick_ms) {
            context.voted_tick = Some((tick_ms, context.now.monotonic_ms));
        }
        if (self.vote.as_ref()).is_some_and(|current| blocks.is_subset(&current.blocks)) {
            return;
        }
        let vote = self.signer.sign_tick_vote(self.validator, blocks.clone());
        self.vote = Some(CurrentVote {
            message: TickMessage::Vote {
                vote,
                stored_times: StoredTimes::new(context.now.chain_ms, stored_times_ms.into_values()),
            },
            blocks,
            heights,
            delivery: Delivery::default(),
        });
        context.push_action(Action::RecordStep("vote_sent", vec![tick_ms]));
    }

    /// Delivers the current vote for as long as it lists an undecided height.
    fn send_vote(&mut self, context: &mut Context) {
        let state = &context.head.state;
        self.vote.take_if(|current| {
            (current.heights.iter()).all(|&(shard, height)| state.has_final_height(shard, height))
        });
        if let Some(current) = &mut self.vote {
            let recipients = list_recipients(context, context.get_view());
            let recipients = current.delivery.poll_recipients(context, &recipients);
            context.send(&recipients, Channel::Tick, &current.message);
        }
    }
}
