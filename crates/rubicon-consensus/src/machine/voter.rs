//! A verifier process's votes: one tick vote to the leader, and an acknowledgement to the owner of
//! each block that is late to become final.
//!
//! A validator's other processes report their blocks to its consensus process, which votes for all of
//! them. The leader's work then grows with the validators, and not with their processes.

use std::collections::BTreeMap;

use bytes::Bytes;
use rubicon_master::{BlockHashes, Committees, StoredBlocks, TIMING, TickVote, VoteSigner};
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_types::{Epoch, Header, NodeId, Role, ShardId, decode, encode};

use super::{
    action::Action,
    context::Context,
    event::Event,
    routing::{Recipients, list_proposers},
};
use crate::message::{Acknowledgement, StoredBlockReport, TickMessage};

pub(super) struct Voter {
    signer: VoteSigner,
    validator: u16,
    committees: Committees,
    pub stored_blocks: StoredBlocks,
    /// The validators that have been sent the current vote.
    recipients: Recipients,
    /// When that vote was first sent, on the chain clock.
    voted_at_ms: u64,
    /// Each shard's last block, until its acknowledgement is due.
    unacknowledged: BTreeMap<ShardId, UnacknowledgedBlock>,
    is_signing: bool,
}

struct UnacknowledgedBlock {
    header: Header,
    owner: NodeId,
    stored_at_ms: u64,
}

impl UnacknowledgedBlock {
    fn get_due_time_ms(&self) -> u64 {
        self.header.chain_time_ms.min(self.stored_at_ms) + TIMING.acknowledgement_delay_ms
    }

    fn sign_acknowledgement(self, signer: &VoteSigner) -> (NodeId, Bytes) {
        let message = Acknowledgement {
            shard: self.header.shard,
            block_hash: self.header.hash(),
            stored_at_ms: self.stored_at_ms,
            vote: signer.sign(&self.header),
        };
        (self.owner, encode(&message).into())
    }
}

impl Voter {
    pub fn new(epoch: &Epoch, validator: u16, signer: VoteSigner) -> Self {
        Self {
            signer,
            validator,
            committees: Committees::new(epoch),
            stored_blocks: StoredBlocks::default(),
            recipients: Recipients::default(),
            voted_at_ms: 0,
            unacknowledged: BTreeMap::new(),
            is_signing: false,
        }
    }

    pub fn handle_stored_block(&mut self, context: &mut Context, header: Header, owner: NodeId) {
        let hash = header.hash();
        (self.stored_blocks).insert_block(header.clone(), hash, context.now.monotonic_ms);
        if !context.members.is_local(self.validator) {
            let blocks = BlockHashes::from([(header.shard, hash)]);
            let report = StoredBlockReport {
                header: header.clone(),
                signature: self.signer.sign_tick_vote(self.validator, blocks).signature,
            };
            context.send(&[self.validator], Channel::StoredBlock, &report);
        }
        let block = UnacknowledgedBlock {
            header,
            owner,
            stored_at_ms: context.now.chain_ms,
        };
        self.unacknowledged.insert(block.header.shard, block);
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
        let hash = header.hash();
        let vote = TickVote {
            validator: self.validator,
            blocks: BlockHashes::from([(header.shard, hash)]),
            signature,
        };
        context.push_action(Action::ChargeSignatureChecks(1));
        match self.committees.verify_tick_votes([&vote]) {
            true => (self.stored_blocks).insert_block(header, hash, context.now.monotonic_ms),
            false => context.mute(Channel::StoredBlock, origin, "invalid block report"),
        }
    }

    pub fn handle_signed_batch(&mut self, context: &mut Context, batch: Vec<(NodeId, Bytes)>) {
        self.is_signing = false;
        for (owner, payload) in batch {
            context.push_action(Action::Send(Channel::Acknowledgement, vec![owner], payload));
        }
    }

    pub fn make_decisions(&mut self, context: &mut Context) {
        if context.members.is_local(self.validator) || !context.is_reachable(self.validator) {
            self.send_tick_vote(context);
        }
        if !self.is_signing {
            self.sign_acknowledgements(context);
        }
    }

    /// Sends a due vote to the proposers, and the current vote to each new one.
    fn send_tick_vote(&mut self, context: &mut Context) {
        let (proposers, vote_time_ms) = (
            list_proposers(context),
            self.stored_blocks.get_vote_time_ms(),
        );
        let mut recipients = self.recipients.take_new(&proposers);
        if !vote_time_ms.is_some_and(|time_ms| context.poll_deadline(time_ms))
            && recipients.is_empty()
        {
            return;
        }
        if vote_time_ms.is_some() {
            (recipients, self.voted_at_ms) = (proposers, context.now.chain_ms);
        }
        let has_most_shards = self.stored_blocks.has_most_shards();
        let blocks = self.stored_blocks.take_vote(&context.head.state);
        let headers = (blocks.keys()).filter_map(|&shard| self.stored_blocks.get_header(shard));
        let Some(tick_ms) = headers.map(|header| header.chain_time_ms).max() else {
            return;
        };
        if has_most_shards
            && context
                .voted_tick
                .is_none_or(|(last_ms, _)| last_ms != tick_ms)
        {
            context.voted_tick = Some((tick_ms, context.now.monotonic_ms));
        }
        let message = TickMessage::Vote {
            vote: self.signer.sign_tick_vote(self.validator, blocks),
            voted_at_ms: self.voted_at_ms,
        };
        context.send(&recipients, Channel::Tick, &message);
        if vote_time_ms.is_some() {
            context.push_action(Action::RecordStep("vote_sent", vec![tick_ms]));
        }
    }

    /// Signs in a job, because 64 BLS votes take 10 ms.
    fn sign_acknowledgements(&mut self, context: &mut Context) {
        let state = &context.head.state;
        (self.unacknowledged)
            .retain(|shard, block| !state.has_final_height(*shard, block.header.height));
        let is_due = |_: &ShardId, block: &mut UnacknowledgedBlock| {
            context.poll_chain_time(block.get_due_time_ms())
        };
        let batch = Vec::from_iter(self.unacknowledged.extract_if(.., is_due));
        if batch.is_empty() {
            return;
        }
        metrics::counter!("rubicon_master_fallback_votes_total").increment(batch.len() as u64);
        self.is_signing = true;
        let signer = self.signer.clone();
        context.start_job(Priority::Critical, move || {
            let sign = |(_, block): (_, UnacknowledgedBlock)| block.sign_acknowledgement(&signer);
            Event::AcknowledgementsSigned(batch.into_iter().map(sign).collect())
        });
    }
}
