//! The final blocks that are pushed to a process that does not run consensus.
//!
//! Its provider sends each block with its proof. A collator also gets each proposal from the leader,
//! and later only its finalization, which arrives a hop before the provider's copy of both.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use rubicon_master::{FinalMasterBlock, Finality, MasterBlock, QuorumCertificate, VoteSubject};
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_types::{Hash, MonotonicMs, NodeId, TICK_MS, decode};

use super::{
    catch_up::request_update,
    context::Context,
    event::{Event, UpdatePurpose, VerifiedBlock},
    final_chain::{FinalChain, verify_block},
    subscription::{Subscription, UPDATE_TIMEOUT_MS},
};
use crate::message::LeaderMessage;

/// A leader is rarely more than two proposals ahead of its finalizations.
const MAX_HELD_PROPOSALS: usize = 4;

pub(super) struct Follower {
    pub subscription: Subscription,
    /// The leader's last proposals with their hashes, newest first.
    proposals: VecDeque<(Hash, Arc<MasterBlock>)>,
    /// The channels with a block in a job.
    verifying_channels: BTreeSet<Channel>,
    /// Until then, or until the update that fills a gap has ended, the provider's later blocks wait.
    gap_deadline_ms: Option<MonotonicMs>,
    /// Until then, the finalizations of unexpected leaders cause no request.
    next_poll_ms: MonotonicMs,
}

impl Follower {
    pub fn new(context: &Context) -> Self {
        Self {
            subscription: Subscription::new(context),
            proposals: VecDeque::new(),
            verifying_channels: BTreeSet::new(),
            gap_deadline_ms: None,
            next_poll_ms: MonotonicMs::ZERO,
        }
    }

    pub fn is_reading(&self, channel: Channel) -> bool {
        !self.verifying_channels.contains(&channel)
            && (channel != Channel::FinalBlock || self.gap_deadline_ms.is_none())
    }

    pub fn handle_pushed_block(
        &mut self,
        context: &mut Context,
        chain: &FinalChain,
        origin: NodeId,
        payload: &[u8],
    ) {
        if let Ok(block) = decode::<Arc<FinalMasterBlock>>(payload)
            && !chain.has_recent_block(&block)
        {
            self.start_verification(context, Channel::FinalBlock, origin, block);
        }
    }

    pub fn handle_leader_message(&mut self, context: &mut Context, origin: NodeId, payload: &[u8]) {
        let Some(sender) = context.members.find_validator(origin) else {
            return;
        };
        if !context.list_leaders().contains(&sender) {
            return self.handle_unexpected_leader(context, payload);
        }
        match decode(payload) {
            Ok(LeaderMessage::Proposal(block)) => {
                self.proposals.truncate(MAX_HELD_PROPOSALS - 1);
                self.proposals.push_front((block.hash(), block));
            }
            Ok(LeaderMessage::Finalization(finalization)) => {
                if let Some(block) = self.attach_finalization(finalization)
                    && block.block.height > context.get_height()
                {
                    self.start_verification(context, Channel::Leader, origin, Arc::new(block));
                }
            }
            Err(error) => context.mute(Channel::Leader, origin, error),
        }
    }

    /// The head may be too old to name the leader. The finalization is not verified, so it only causes
    /// one poll per tick, of any validator.
    fn handle_unexpected_leader(&mut self, context: &mut Context, payload: &[u8]) {
        if context.now.monotonic_ms >= self.next_poll_ms
            && LeaderMessage::decode_finalization(payload)
                .is_some_and(|finalization| finalization.subject.view() > context.head.view)
        {
            self.next_poll_ms = context.now.monotonic_ms + TICK_MS;
            let peer = context.select_peer(None);
            request_update(context, peer, UpdatePurpose::Comparison);
        }
    }

    pub fn handle_checked_block(
        &mut self,
        context: &mut Context,
        chain: &mut FinalChain,
        (channel, origin): (Channel, NodeId),
        verified: Option<Box<VerifiedBlock>>,
    ) {
        self.verifying_channels.remove(&channel);
        let is_accepted = verified.is_some_and(|verified| {
            if verified.block.block.height <= context.get_height() + 1 {
                return chain.append_block(context, *verified);
            }
            let is_accepted = chain.observe_block(context, verified.proven);
            if is_accepted && let Some(provider) = context.members.find_validator(origin) {
                self.gap_deadline_ms = Some(context.schedule_timeout(UPDATE_TIMEOUT_MS));
                request_update(context, provider, UpdatePurpose::Gap);
            }
            is_accepted
        });
        if !is_accepted && !chain.is_halted() {
            context.mute(channel, origin, "invalid final block");
        }
    }

    pub fn handle_gap_update(&mut self) {
        self.gap_deadline_ms = None;
    }

    pub fn make_decisions(&mut self, context: &mut Context, chain: &mut FinalChain) {
        (self.gap_deadline_ms).take_if(|deadline_ms| context.poll_deadline(*deadline_ms));
        self.subscription.make_decisions(context, chain);
    }

    fn start_verification(
        &mut self,
        context: &mut Context,
        channel: Channel,
        origin: NodeId,
        block: Arc<FinalMasterBlock>,
    ) {
        self.verifying_channels.insert(channel);
        let verifier = context.members.finality.clone();
        context.start_job(Priority::Consensus, move || {
            Event::PushedBlockChecked(
                channel,
                origin,
                verify_block(&verifier, block).map(Box::new),
            )
        });
    }

    /// Removes the proposal that the unverified `finalization` names, and returns the two together.
    fn attach_finalization(&mut self, finalization: QuorumCertificate) -> Option<FinalMasterBlock> {
        let VoteSubject::Finalize(proposal) = finalization.subject else {
            return None;
        };
        let index = (self.proposals.iter()).position(|(hash, _)| *hash == proposal.block_hash)?;
        let finality = Finality {
            descendants: Vec::new(),
            finalization,
        };
        Some(FinalMasterBlock {
            block: Arc::unwrap_or_clone(self.proposals.remove(index)?.1),
            proof: finality.encode(),
        })
    }
}
