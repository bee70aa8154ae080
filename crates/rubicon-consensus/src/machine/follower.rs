//! The final blocks that are pushed to a process that does not run consensus.
//!
//! Its provider sends each block with its proof. A collator also gets each proposal from the leader,
//! and later only its finalization, which arrives a hop before the provider's copy of both. Nullifications
//! tell it where to send its headers.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rubicon_master::{
    FinalMasterBlock, Finality, MasterBlock, QuorumCertificate, TIMING, VoteSubject,
};
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_types::{Hash, MonotonicMs, NodeId, TICK_MS, decode};

use super::{
    action::Action,
    catch_up::request_update,
    context::Context,
    event::{Event, UpdatePurpose, VerifiedBlock},
    final_chain::{FinalChain, verify_block},
    subscription::Subscription,
};
use crate::{
    message::LeaderMessage,
    schedule::{compute_entered_view, compute_window_end},
};

/// The proposals are rarely more than two views ahead of the finalizations.
const MAX_HELD_PROPOSALS: usize = 4;

pub(super) struct Follower {
    pub subscription: Subscription,
    /// The leaders' proposals with their hashes, by view.
    proposals: BTreeMap<u64, (Hash, Arc<MasterBlock>)>,
    /// The last published value.
    proposed_height: u64,
    /// The channels with a message in a job.
    verifying_channels: BTreeSet<Channel>,
    /// Until then, or until the update that fills a gap has ended, the provider's later blocks wait.
    gap_deadline_ms: Option<MonotonicMs>,
    /// Until then, the finalizations of unknown blocks cause no request.
    next_poll_ms: MonotonicMs,
}

impl Follower {
    pub fn new(context: &Context) -> Self {
        Self {
            subscription: Subscription::new(context),
            proposals: BTreeMap::new(),
            proposed_height: 0,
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
        let views = context.head.view + 1..compute_window_end(context.get_view());
        if LeaderMessage::decode_proposal_view(payload).is_some_and(|view| {
            !views.contains(&view) || sender != context.schedule.get_leader(view)
        }) {
            return;
        }
        match decode(payload) {
            Ok(LeaderMessage::Proposal(view, block)) => self.insert_proposal(context, view, block),
            Ok(LeaderMessage::Certificate(certificate)) => match certificate.subject {
                VoteSubject::Finalize(proposal) if proposal.view > context.head.view => {
                    self.handle_finalization(context, origin, proposal.block_hash, certificate);
                }
                subject @ VoteSubject::Nullify(_)
                    if compute_entered_view(&subject) > context.get_view() =>
                {
                    self.verifying_channels.insert(Channel::Leader);
                    let verifier = context.members.verifier.clone();
                    context.start_job(Priority::Consensus, move || {
                        let is_valid = verifier.verify_certificate(&certificate);
                        Event::NullificationChecked(origin, is_valid.then_some(subject))
                    });
                }
                _ => {}
            },
            Err(error) => context.mute(Channel::Leader, origin, error),
        }
    }

    /// Beyond [`MAX_HELD_PROPOSALS`], drops the one that is furthest from the current view.
    fn insert_proposal(&mut self, context: &Context, view: u64, block: Arc<MasterBlock>) {
        self.proposals.insert(view, (block.hash(), block));
        let views = self.proposals.keys().copied();
        if self.proposals.len() > MAX_HELD_PROPOSALS
            && let Some(view) = views.max_by_key(|view| view.abs_diff(context.get_view()))
        {
            self.proposals.remove(&view);
        }
    }

    /// The first view that has not ended and whose proposal is not here. While finality is slow, the
    /// validators are in that view. A faulty leader can make a follower skip only its own.
    pub fn find_open_view(&self, context: &Context) -> u64 {
        let mut views = context.get_view()..;
        (views.find(|view| !self.proposals.contains_key(view))).expect("the proposals are finite")
    }

    /// The height of the last proposal that extends the head. Each must be of a view that has begun,
    /// or follow its parent's, so the leader of a later view cannot raise the result. A block with at most an eighth
    /// of the shards is skipped: owners wait for a height that they name, so one straggler would delay them all.
    fn find_proposed_height(&self, context: &Context) -> Option<u64> {
        let state = &context.head.state;
        let mut tips = vec![(context.head.view, state.height, state.block_hash)];
        let mut proposed_height = None;
        for (&view, (hash, block)) in &self.proposals {
            let is_parent = |&(parent_view, height, parent_hash): &(u64, u64, Hash)| {
                (block.height, block.parent_hash) == (height + 1, parent_hash)
                    && view <= context.get_view().max(parent_view + 1)
            };
            if tips.iter().any(is_parent) {
                tips.push((view, block.height, *hash));
                if 8 * block.headers.len() > state.shards.len() {
                    proposed_height = proposed_height.max(Some(block.height));
                }
            }
        }
        proposed_height
    }

    /// Verifies `finalization` together with its proposal. Without that, the head may be too old to name
    /// the leader. The finalization is then not verified, so it only causes one poll per tick.
    fn handle_finalization(
        &mut self,
        context: &mut Context,
        origin: NodeId,
        block_hash: Hash,
        finalization: QuorumCertificate,
    ) {
        let mut proposals = self.proposals.values();
        if let Some((_, block)) = proposals.find(|(hash, _)| *hash == block_hash) {
            let finality = Finality {
                descendants: Vec::new(),
                finalization,
            };
            let block = FinalMasterBlock {
                block: MasterBlock::clone(block),
                proof: finality.encode(),
            };
            self.start_verification(context, Channel::Leader, origin, Arc::new(block));
        } else if context.now.monotonic_ms >= self.next_poll_ms {
            self.next_poll_ms = context.now.monotonic_ms + TICK_MS;
            let peer = context.select_peer(None);
            request_update(context, peer, UpdatePurpose::Comparison);
        }
    }

    pub fn handle_checked_nullification(
        &mut self,
        context: &mut Context,
        origin: NodeId,
        subject: Option<VoteSubject>,
    ) {
        self.verifying_channels.remove(&Channel::Leader);
        match subject {
            Some(subject) => context.entered_view = compute_entered_view(&subject),
            None => context.mute(Channel::Leader, origin, "invalid nullification"),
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
                self.gap_deadline_ms = Some(context.schedule_timeout(TIMING.update_timeout_ms));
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
        self.proposals.retain(|&view, _| view > context.head.view);
        if let Some(height) = self.find_proposed_height(context)
            && height > self.proposed_height
        {
            self.proposed_height = height;
            context.push_action(Action::PublishProposedHeight(height));
        }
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
}
