//! The decisions of one process in one epoch, free of I/O, clocks, locks and tasks.
//!
//! | Module | Decides |
//! |---|---|
//! | `voter` | When a verifier sends tick votes and acknowledgements |
//! | `certifier` | Where a collator sends its headers, and when it has a certificate |
//! | `submitter` | When a certificate goes to the leader, and when to all validators |

mod action;
mod certifier;
mod context;
mod event;
mod submitter;
mod voter;

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use rubicon_network::Channel;
use rubicon_types::{NodeId, Role};

use crate::{head::Head, members::Members, message::Submission};
pub(crate) use action::Action;
use certifier::Certifier;
use context::Context;
pub(crate) use event::{Event, Now};
use submitter::Submitter;
pub use voter::ACKNOWLEDGEMENT_DELAY_MS;
use voter::Voter;

/// One process's part in the master chain.
///
/// A driver repeats these steps:
///
/// 1. Call [`Self::handle_event`] for whatever has happened.
/// 2. Call [`Self::poll_action`] until it returns `None`, and start each action.
/// 3. Wait for the next event, at most until [`Self::get_deadline_ms`].
pub(crate) struct MasterMachine {
    context: Context,
    voter: Option<Voter>,
    certifier: Option<Certifier>,
    submitter: Submitter,
    has_new_events: bool,
}

impl MasterMachine {
    pub fn new(members: Arc<Members>, head: Head) -> Self {
        let is_collator = members.collator_nodes.contains(&members.local_id);
        Self {
            voter: None,
            certifier: is_collator.then(|| Certifier::new(&members.epoch)),
            submitter: Submitter::default(),
            has_new_events: false,
            context: Context {
                members,
                now: Now::default(),
                head,
                unreachable_validators: BTreeSet::new(),
                actions: VecDeque::new(),
                deadline_ms: None,
            },
        }
    }

    /// Records `event`. Decisions wait for [`Self::poll_action`], so that messages which arrive
    /// together are verified as one batch.
    pub fn handle_event(&mut self, now: Now, event: Event) {
        (self.context.now, self.has_new_events) = (now, true);
        let context = &mut self.context;
        match event {
            Event::Timeout => {}
            Event::MessageReceived(channel, origin, payload) => {
                self.handle_message(channel, origin, &payload);
            }
            Event::ReachabilityChanged(validators) => context.unreachable_validators = validators,
            Event::HeadChanged(head) => context.head = head,
            Event::VoterStarted(signer) => {
                if let Some(Role::Verifier { validator, .. }) =
                    context.members.get_role(context.members.local_id)
                {
                    self.voter = Some(Voter::new(validator, *signer));
                }
            }
            Event::BlockStored(header, owner) => {
                if let Some(voter) = &mut self.voter {
                    voter.handle_stored_block(context, *header, owner);
                }
            }
            Event::AcknowledgementsSigned(batch) => {
                if let Some(voter) = &mut self.voter {
                    voter.handle_signed_batch(context, batch);
                }
            }
            Event::HeaderSubmitted(header) => {
                if let Some(certifier) = &mut self.certifier {
                    certifier.handle_header(context, *header);
                }
            }
            Event::VotesCollected {
                shard,
                block_hash,
                collector,
                certified,
            } => {
                if let Some(certifier) = &mut self.certifier
                    && let Some(certified) = certifier.handle_collected_votes(
                        context,
                        (shard, block_hash),
                        collector,
                        certified,
                    )
                {
                    self.submitter.insert_late_certificate(certified, now);
                }
            }
            Event::CertificateSubmitted(certified) => {
                (self.submitter).insert_certificate(*certified, now.monotonic_ms);
            }
            Event::ReadinessSubmitted(readiness) => {
                let submission = Submission::Readiness(readiness);
                context.send(&[context.get_leader()], Channel::Submission, &submission);
            }
        }
    }

    /// Returns the next action, if there is one.
    pub fn poll_action(&mut self) -> Option<Action> {
        if self.context.actions.is_empty() && std::mem::take(&mut self.has_new_events) {
            self.make_decisions();
        }
        self.context.actions.pop_front()
    }

    /// The monotonic time at which the machine needs [`Event::Timeout`].
    pub fn get_deadline_ms(&self) -> Option<u64> {
        self.context.deadline_ms
    }

    fn handle_message(&mut self, channel: Channel, origin: NodeId, payload: &[u8]) {
        if let (Channel::Acknowledgement, Some(certifier)) = (channel, &mut self.certifier) {
            certifier.handle_acknowledgement(&mut self.context, origin, payload);
        }
    }

    fn make_decisions(&mut self) {
        let context = &mut self.context;
        context.deadline_ms = None;
        if let Some(voter) = &mut self.voter {
            voter.make_decisions(context);
        }
        if let Some(certifier) = &mut self.certifier {
            certifier.make_decisions(context);
        }
        self.submitter.make_decisions(context);
    }
}
