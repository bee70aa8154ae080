//! The decisions of one process in one epoch, free of I/O, clocks, locks and tasks.
//!
//! | Module | Decides |
//! |---|---|
//! | `final_chain` | Which block is the head, and when the process halts |
//! | `catch_up` | What a peer's update proves |
//! | `fork` | When the evidence of a fork is sent |
//! | `follower`, `subscription` | Which pushed blocks a follower takes, and from which provider |
//! | `routing`, `keepalive` | Which validators get the votes and headers, and which connections stay open |
//! | `voter` | What a verifier's tick vote lists |
//! | `submitter` | Which headers and statements a collator sends, and what its owners learn |
//! | `delivery` | When a vote or header is sent again |
//! | `validator` | What a validator proposes, accepts, signs, logs and sends |
//! | `guard`, `rejoin` | Which votes are safe, and when a starting validator may cast them |

mod action;
mod catch_up;
mod context;
mod delivery;
mod event;
mod final_chain;
mod follower;
mod fork;
mod guard;
mod keepalive;
#[cfg(test)]
mod model;
mod rejoin;
mod routing;
mod submitter;
mod subscription;
#[cfg(test)]
mod tests;
mod validator;
mod voter;

use std::sync::Arc;

use bytes::Bytes;
use rubicon_network::Channel;
use rubicon_types::{MonotonicMs, NodeId, Role};

use crate::{head::Head, members::Members};
pub(crate) use action::{Action, ConsensusAction, JournalRecord, Reply};
use catch_up::UpdateOutcome;
use context::Context;
pub(crate) use event::{
    CallId, ConsensusEvent, Event, Now, ProbeResult, UpdatePurpose, UpdateRequest,
};
use final_chain::FinalChain;
pub(crate) use final_chain::verify_block;
use follower::Follower;
use fork::ForkExchange;
pub(crate) use guard::VoteFloors;
use keepalive::Keepalive;
pub(crate) use rejoin::{MAX_REMEMBERED_VOTES, Recovery, RecoveryQuery, VotingStatus};
use submitter::Submitter;
use validator::Validator;
pub use voter::STORED_BLOCK_LOG_TARGET;
use voter::Voter;

/// One process's part in the master chain.
///
/// A driver repeats these steps:
///
/// 1. Call [`Self::handle_event`] for whatever has happened. A channel's messages stay in their
///    queue unless [`Self::is_reading`].
/// 2. Call [`Self::poll_action`] until it returns `None`, and start each action.
/// 3. Wait for the next event, at most until [`Self::get_deadline_ms`].
pub(crate) struct MasterMachine {
    context: Context,
    chain: FinalChain,
    fork_exchange: ForkExchange,
    roles: Roles,
    has_new_events: bool,
}

/// The parts that end when the process halts or the epoch ends.
/// Each is `None` in a process without that role.
#[derive(Default)]
struct Roles {
    follower: Option<Follower>,
    validator: Option<Validator>,
    voter: Option<Voter>,
    submitter: Submitter,
    keepalive: Option<Keepalive>,
}

impl MasterMachine {
    /// Starts from the `head` that the log has. `seed` decides the choice of random peers.
    pub fn new(
        members: Arc<Members>,
        head: Head,
        now: Now,
        thread_count: usize,
        seed: u64,
    ) -> Self {
        let mut context = Context::new(Arc::clone(&members), head, now, thread_count, seed);
        Self {
            chain: FinalChain::new(&mut context),
            fork_exchange: ForkExchange::default(),
            roles: Roles {
                follower: (members.local_validator.is_none()).then(|| Follower::new(&context)),
                keepalive: (members.is_collator() || members.local_validator.is_some())
                    .then(Keepalive::default),
                ..Roles::default()
            },
            has_new_events: true,
            context,
        }
    }

    /// Takes over the round trip from the machine of the `previous` epoch. On a slow network,
    /// the first terms would otherwise time out before a probe has measured the delay.
    pub fn inherit_round_trip(&mut self, previous: Self) {
        self.context.round_trip = previous.context.round_trip;
    }

    /// Records `event`. Most decisions wait for [`Self::poll_action`], so that messages which arrive
    /// together are verified as one batch.
    pub fn handle_event(&mut self, now: Now, event: Event) {
        (self.context.now, self.has_new_events) = (now, true);
        let (context, chain, roles) = (&mut self.context, &mut self.chain, &mut self.roles);
        let epoch = context.members.epoch.number();
        match event {
            Event::Timeout => {}
            // The replicas change their epoch a moment after the machine.
            Event::BlockStored(header) | Event::HeaderSubmitted(header)
                if header.epoch != epoch => {}
            Event::MessageReceived(channel, origin, payload) => {
                self.handle_message(channel, origin, payload);
            }
            Event::ReachabilityChanged(validators) => context.unreachable_validators = validators,
            Event::LogCompletenessChanged(is_complete) => context.is_log_complete = is_complete,
            Event::ClockSet => context.is_clock_set = true,
            Event::BlockAdopted(checkpoint) => chain.commit(context, checkpoint),
            Event::BlockProved(call, block) => {
                let reply = Reply::Verdict(chain.observe_block(context, *block));
                context.push_action(Action::Reply(call, reply));
            }
            Event::ForkProved(evidence) => chain.observe_evidence(context, *evidence),
            Event::EvidenceChecked(evidence) => {
                self.fork_exchange.is_verifying = false;
                if let Some(evidence) = evidence {
                    chain.observe_evidence(context, *evidence);
                }
            }
            Event::PushedBlockChecked(channel, origin, block) => {
                if let Some(follower) = &mut roles.follower {
                    follower.handle_checked_block(context, chain, (channel, origin), block);
                }
            }
            Event::NullificationChecked(origin, subject) => {
                if let Some(follower) = &mut roles.follower {
                    follower.handle_checked_nullification(context, origin, subject);
                }
            }
            Event::UpdateRequested(call, provider) => {
                catch_up::request_update(context, provider, UpdatePurpose::Call(call));
            }
            Event::UpdateFetched(request, response) => {
                let outcome = catch_up::verify_update(context, chain, request, response);
                self.finish_update(outcome);
            }
            Event::UpdateVerified(update) => {
                let outcome = catch_up::apply_update(context, chain, *update);
                self.finish_update(outcome);
            }
            Event::AncestorFetched(request, ancestor) => {
                let outcome = catch_up::apply_ancestor(context, chain, request, ancestor);
                self.finish_update(Some(outcome));
            }
            Event::VoterStarted(signer) => {
                if let Some(Role::Verifier { validator, .. }) =
                    context.members.get_role(context.members.local_id)
                {
                    roles.voter = Some(Voter::new(&context.members.epoch, validator, *signer));
                }
            }
            Event::BlockReceived {
                shard,
                tick_ms,
                proposal_hash,
            } => {
                if let Some(validator) = &mut roles.validator {
                    (validator.receipts).handle_received_block(
                        context,
                        shard,
                        tick_ms,
                        proposal_hash,
                    );
                }
            }
            Event::BlockStored(header) => {
                if let Some(validator) = &mut roles.validator {
                    validator.receipts.handle_stored_block(context, &header);
                }
                if let Some(voter) = &mut roles.voter {
                    voter.handle_stored_block(context, *header);
                }
            }
            Event::HeaderSubmitted(header) => roles.submitter.insert_header(context, *header),
            Event::ReadinessSubmitted(readiness) => {
                // The leader would mute this process for a statement of the previous epoch.
                if readiness.is_signed_in(&context.members.epoch) {
                    roles
                        .submitter
                        .insert_readiness(readiness, now.monotonic_ms);
                }
            }
            Event::ValidatorStarted(start) => {
                let (key, recovery) = *start;
                roles.validator = Some(Validator::new(context, key, recovery));
            }
            Event::Consensus(event) => {
                if let Some(validator) = &mut roles.validator {
                    validator.handle_event(context, event);
                }
            }
        }
        self.stop_roles_if_ended();
    }

    /// Returns the next action, if there is one.
    pub fn poll_action(&mut self) -> Option<Action> {
        if self.context.actions.is_empty() && std::mem::take(&mut self.has_new_events) {
            self.make_decisions();
        }
        self.context.actions.pop_front()
    }

    /// The monotonic time at which the machine needs [`Event::Timeout`].
    pub fn get_deadline_ms(&self) -> Option<MonotonicMs> {
        self.context.deadline_ms
    }

    /// False while the earlier messages of `channel` are being verified. That bounds what peers can
    /// make the machine hold, and leaves the order of the others to the network's fair queues.
    pub fn is_reading(&self, channel: Channel) -> bool {
        let roles = &self.roles;
        (channel != Channel::Fork || !self.fork_exchange.is_verifying)
            && (roles.follower.iter()).all(|follower| follower.is_reading(channel))
            && (roles.validator.iter()).all(|validator| validator.is_reading(channel))
    }

    /// Returns the response to a request on [`Channel::ValidatorRequest`], unless it is refused.
    pub fn answer_request(&self, now: Now, origin: NodeId, payload: &[u8]) -> Option<Vec<u8>> {
        (self.roles.validator.as_ref()?).answer_request(&self.context, now, origin, payload)
    }

    fn handle_message(&mut self, channel: Channel, origin: NodeId, payload: Bytes) {
        let (context, chain, roles) = (&mut self.context, &self.chain, &mut self.roles);
        match (channel, &mut roles.follower) {
            (Channel::Fork, _) if chain.is_halted() => {}
            (Channel::Fork, _) => self.fork_exchange.verify_evidence(context, payload),
            (Channel::FinalBlock, Some(follower)) => {
                follower.handle_pushed_block(context, chain, origin, &payload);
            }
            (Channel::Leader, Some(follower)) => {
                follower.handle_leader_message(context, origin, &payload);
            }
            (Channel::StoredBlock, _) => {
                if let Some(voter) = &mut roles.voter {
                    voter.handle_report(context, origin, &payload);
                }
            }
            (Channel::Support, _) => roles.submitter.handle_report(context, origin, &payload),
            _ => {
                if let Some(validator) = &mut roles.validator {
                    let stored_blocks = roles.voter.as_ref().map(|voter| &voter.stored_blocks);
                    validator.handle_message(context, stored_blocks, channel, origin, &payload);
                }
            }
        }
    }

    fn finish_update(&mut self, outcome: Option<UpdateOutcome>) {
        let Some(UpdateOutcome {
            purpose,
            is_current,
        }) = outcome
        else {
            return;
        };
        let (context, roles) = (&mut self.context, &mut self.roles);
        match (purpose, &mut roles.follower, &mut roles.validator) {
            (UpdatePurpose::Call(call), ..) => {
                context.push_action(Action::Reply(call, Reply::Verdict(is_current)));
            }
            (UpdatePurpose::Subscription { number, .. }, Some(follower), _) => {
                (follower.subscription).handle_response(
                    context,
                    &mut self.chain,
                    number,
                    is_current,
                );
            }
            (UpdatePurpose::Gap, Some(follower), _) => follower.handle_gap_update(),
            (UpdatePurpose::MissingProposal(hash), _, Some(validator)) => {
                validator.handle_proposal_update(context, hash);
            }
            _ => {}
        }
    }

    fn stop_roles_if_ended(&mut self) {
        if self.chain.is_halted() || self.context.has_epoch_ended() {
            self.roles = Roles::default();
        }
    }

    /// Only the first step can halt the process, so no later one signs anything after that.
    fn make_decisions(&mut self) {
        self.context.deadline_ms = None;
        if let Some(validator) = &mut self.roles.validator {
            validator.commit_blocks(&mut self.context, &mut self.chain);
        }
        self.stop_roles_if_ended();
        let (context, roles) = (&mut self.context, &mut self.roles);
        if let Some(evidence) = self.chain.get_evidence() {
            self.fork_exchange.announce_evidence(context, evidence);
        }
        if let Some(voter) = &mut roles.voter {
            voter.make_decisions(context);
        }
        if let Some(validator) = &mut roles.validator {
            let stored_blocks = roles.voter.as_ref().map(|voter| &voter.stored_blocks);
            validator.make_decisions(context, stored_blocks);
        }
        if let Some(follower) = &mut roles.follower {
            (roles.submitter).make_decisions(context, follower.find_open_view(context));
            follower.make_decisions(context, &mut self.chain);
        }
        if let Some(keepalive) = &mut roles.keepalive {
            keepalive.make_decisions(context);
        }
    }
}
