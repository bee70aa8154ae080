//! An exhaustive check of the vote guard and of rejoining, on four validators and a few views.
//!
//! *Concrete* validators run [`VoteGuard`], [`VotingStatus`] and [`RecoveryQuery`], in the order in which
//! the machine calls them, and suffer the faults. The engine may ask them for any vote that the
//! certificates so far justify. The other validators are *abstract*: they sign whatever completes
//! a certificate and does not contradict their earlier votes, and may all time out once. No peer remembers a lost vote.
//! With site collectors, any validator may be the one that assembles a notarization. The schedule may
//! also have replaced the leaders, which a validator with a lost disk cannot know.

mod process;
mod tests;

use std::collections::BTreeMap;

use rubicon_master::{Proposal, VoteSubject, VoteSubject::*, compute_quorum};
use rubicon_types::Hash;
use stateright::{Model, Property};

use super::rejoin::RecoveryQuery;
use crate::{message::PeerReport, schedule::compute_entered_view};
use process::{Fault, Process};

const VALIDATOR_COUNT: usize = 4;
const QUORUM: u32 = compute_quorum(VALIDATOR_COUNT) as u32;
const NO_DOUBLE_VOTE: &str = "no validator signs conflicting votes";
const NO_FORK: &str = "every finalization extends the earlier ones";

/// One bit per validator index.
type ValidatorSet = u8;

/// A deliberate mistake in how the model uses the production code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    /// As in version 0.3.0, a stall allows a nullify vote in a view that may be notarized.
    NullifiesNotarizedView,
    /// As in version 0.3.0, an empty log counts as complete.
    TrustsEmptyLog,
    /// A voter reports the leader as its only collector, although the proposal names others.
    IgnoresCollectors,
    /// A voter reports the leader that it would expect now, and not the recipient of its vote.
    ReportsExpectedLeader,
    AssumesNullifyVotes,
    CompletesLogEarly,
    IgnoresEnteredView,
    IgnoresLoggedVotes,
    IgnoresLoggedFloors,
    SendsBeforeSync,
}

/// Who receives the notarize votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Routing {
    Leader,
    SiteCollectors,
    /// The schedule has changed, so that [`SUBSTITUTE_LEADER`] leads every view.
    SubstituteLeader,
}

const SUBSTITUTE_LEADER: u16 = 2;

/// The leader of `view` in the plain rotation.
fn get_default_leader(view: u64) -> u16 {
    (view - 1) as u16 % VALIDATOR_COUNT as u16
}

struct ConsensusModel {
    /// The views in which votes are cast.
    views: &'static [u64],
    /// The faults with their validators, which are the concrete ones. They happen in this order.
    faults: Vec<(u16, Fault)>,
    routing: Routing,
    bug: Option<Bug>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    processes: BTreeMap<u16, Process>,
    /// Each certificate with its abstract signers.
    certificates: BTreeMap<VoteSubject, ValidatorSet>,
    /// The view in which every abstract validator has voted to nullify, ahead of any certificate.
    timed_out_view: Option<u64>,
    fault_count: usize,
    has_double_vote: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Vote(u16, VoteSubject),
    /// The last field is the validator that assembles the certificate.
    Certify(VoteSubject, ValidatorSet, u16),
    Receive(u16, VoteSubject),
    Fail(u16, Fault),
    TimeOut(u64),
    RecoveryQuery {
        validator: u16,
        responders: ValidatorSet,
        highest_view: u64,
        is_stalled: bool,
    },
}

fn list_members(set: ValidatorSet) -> impl Iterator<Item = u16> {
    (0..VALIDATOR_COUNT as u16).filter(move |index| set >> index & 1 == 1)
}

fn list_sets() -> impl Iterator<Item = ValidatorSet> {
    0..1 << VALIDATOR_COUNT
}

impl State {
    /// The protocol's definition of a double vote, independent of the guard's.
    fn is_conflict(first: VoteSubject, second: VoteSubject) -> bool {
        match (first, second) {
            (Notarize(first), Notarize(second)) | (Finalize(first), Finalize(second)) => {
                first.view == second.view && first != second
            }
            (Finalize(proposal), Nullify(view)) | (Nullify(view), Finalize(proposal)) => {
                proposal.view == view
            }
            _ => false,
        }
    }

    fn list_notarized(&self) -> impl Iterator<Item = Proposal> {
        self.certificates
            .keys()
            .filter_map(|subject| match subject {
                Notarize(proposal) => Some(*proposal),
                _ => None,
            })
    }

    fn list_finalized(&self) -> impl Iterator<Item = Proposal> {
        (self.list_notarized()).filter(|&entry| self.certificates.contains_key(&Finalize(entry)))
    }

    fn list_abstract_votes(&self, validators: ValidatorSet) -> impl Iterator<Item = VoteSubject> {
        let entries = self.certificates.iter();
        let is_abstract = |index| !self.processes.contains_key(&index);
        let timeout_vote = (self.timed_out_view.map(Nullify))
            .filter(|_| list_members(validators).any(is_abstract));
        entries
            .filter_map(move |(subject, signers)| (signers & validators != 0).then_some(*subject))
            .chain(timeout_vote)
    }

    fn has_fork(&self) -> bool {
        self.list_finalized().any(|tip| {
            let find_parent = |child: &Proposal| {
                self.list_notarized()
                    .find(|entry| entry.view == child.parent_view)
            };
            let ancestry: Vec<_> = std::iter::successors(Some(tip), find_parent).collect();
            // A nullification lets the next view build on the parent.
            self.certificates.contains_key(&Nullify(tip.view))
                || (self.list_finalized())
                    .any(|entry| entry.view <= tip.view && !ancestry.contains(&entry))
        })
    }

    /// Whether nullifications cover every view between `parent_view` and `view`.
    fn is_valid_parent(&self, parent_view: u64, view: u64) -> bool {
        parent_view < view
            && (parent_view + 1..view).all(|view| self.certificates.contains_key(&Nullify(view)))
    }

    fn list_entered_views(&self) -> impl Iterator<Item = u64> {
        (self.certificates.keys().map(compute_entered_view)).chain([1])
    }

    /// The votes in `view` that the certificates justify. A second block with the same parent is
    /// offered only after a fault, and once a concrete validator has signed the first.
    fn list_valid_votes(&self, view: u64) -> Vec<VoteSubject> {
        let mut votes = vec![Nullify(view)];
        votes.extend((self.list_notarized().filter(|entry| entry.view == view)).map(Finalize));
        let parent_views = self.list_notarized().map(|entry| entry.view).chain([0]);
        for parent_view in parent_views.filter(|&entry| self.is_valid_parent(entry, view)) {
            let [first, second] = [0, 1].map(|byte| {
                Notarize(Proposal {
                    view,
                    parent_view,
                    block_hash: Hash([byte; 32]),
                })
            });
            votes.push(first);
            votes.extend(
                (self.fault_count > 0 && self.find_concrete_signers(first) != 0).then_some(second),
            );
        }
        votes
    }

    fn find_concrete_signers(&self, vote: VoteSubject) -> ValidatorSet {
        (self.processes.iter())
            .filter(|(_, process)| process.signed_votes.contains(&vote))
            .map(|(index, _)| 1 << index)
            .sum()
    }

    fn has_voted(&self, validator: u16, vote: VoteSubject) -> bool {
        self.find_concrete_signers(vote) >> validator & 1 == 1
            || self
                .list_abstract_votes(1 << validator)
                .any(|entry| entry == vote)
    }

    /// The lowest view in which `validator` can be.
    fn find_view(&self, validator: u16) -> u64 {
        let votes = self.list_abstract_votes(1 << validator);
        let views = votes.map(|vote| vote.view() + u64::from(matches!(vote, Finalize(_))));
        views.fold(
            self.processes.get(&validator).map_or(1, Process::view),
            u64::max,
        )
    }
}

impl ConsensusModel {
    fn get_leader(&self, view: u64) -> u16 {
        match self.routing {
            Routing::SubstituteLeader => SUBSTITUTE_LEADER,
            _ => get_default_leader(view),
        }
    }

    /// The smallest sets of abstract validators that can complete a certificate for `subject`. A
    /// notarization also needs its leader's proposal.
    fn list_signer_sets(&self, state: &State, subject: VoteSubject) -> Vec<ValidatorSet> {
        let concrete_signers = state.find_concrete_signers(subject);
        let leader = 1 << self.get_leader(subject.view());
        let is_sufficient = |signers: ValidatorSet| {
            let signers = signers | concrete_signers;
            signers.count_ones() >= QUORUM
                && (signers & leader != 0 || !matches!(subject, Notarize(_)))
        };
        list_sets()
            .filter(|&signers| {
                is_sufficient(signers)
                    && self.is_canonical(state, signers)
                    && list_members(signers).all(|index| {
                        !state.processes.contains_key(&index)
                            && !is_sufficient(signers ^ 1 << index)
                    })
                    && !(state.list_abstract_votes(signers))
                        .any(|vote| State::is_conflict(vote, subject))
            })
            .collect()
    }

    /// The validators that can assemble the certificate for `subject`. Only that of a notarization
    /// shows in a recovery query, so the leader stands for all others.
    fn find_assemblers(&self, subject: VoteSubject) -> ValidatorSet {
        match subject {
            Notarize(_) if self.routing == Routing::SiteCollectors => ValidatorSet::MAX,
            _ => 1 << self.get_leader(subject.view()),
        }
    }

    /// Whether `vote` is a finalize vote that may be contradicted: two validators have had a fault, which
    /// exceeds the fault model, and two have voted to nullify its view.
    fn is_void(&self, state: &State, vote: VoteSubject) -> bool {
        let faults = &self.faults[..state.fault_count];
        let nullifiers = (0..VALIDATOR_COUNT as u16)
            .filter(|&index| state.has_voted(index, Nullify(vote.view())));
        matches!(vote, Finalize(_))
            && faults.iter().any(|(index, _)| *index != faults[0].0)
            && nullifiers.count() >= 2
    }

    /// Whether `signers` takes the lowest indexes among interchangeable abstract validators.
    fn is_canonical(&self, state: &State, signers: ValidatorSet) -> bool {
        let has_no_role = |index: &u16| {
            !state.processes.contains_key(index)
                && (self.views.iter())
                    .all(|&view| ![self.get_leader(view), get_default_leader(view)].contains(index))
        };
        list_members(signers).filter(has_no_role).all(|signer| {
            let mut skipped = list_members(!signers & ((1 << signer) - 1)).filter(has_no_role);
            skipped.all(|other| {
                (state.list_abstract_votes(1 << other)).ne(state.list_abstract_votes(1 << signer))
            })
        })
    }

    fn list_recovery_queries(&self, state: &State, validator: u16, actions: &mut Vec<Action>) {
        for responders in list_sets().filter(|set| set >> validator & 1 == 0) {
            let views = list_members(responders).map(|peer| state.find_view(peer));
            let lowest_view = views.fold(state.processes[&validator].start_view, u64::max);
            for highest_view in state
                .list_entered_views()
                .filter(|&view| view >= lowest_view)
            {
                actions.extend([false, true].map(|is_stalled| Action::RecoveryQuery {
                    validator,
                    responders,
                    highest_view,
                    is_stalled,
                }));
            }
        }
    }

    fn create_report(&self, state: &State, peer: u16, is_stalled: bool) -> PeerReport {
        let process = state.processes.get(&peer);
        let view = state.find_view(peer);
        let has_voted = (state.list_valid_votes(view).into_iter())
            .any(|vote| matches!(vote, Notarize(_)) && state.has_voted(peer, vote));
        let collector = match (self.routing, self.bug) {
            (_, Some(Bug::ReportsExpectedLeader)) => Some(get_default_leader(view)),
            (Routing::SiteCollectors, bug) if bug != Some(Bug::IgnoresCollectors) => None,
            _ => Some(self.get_leader(view)),
        };
        // An abstract collector's own vote stands for the notarization that it has assembled.
        let collector =
            collector.filter(|&collector| has_voted && (process.is_some() || collector != peer));
        let ignored_view = collector.map(|_| view);
        let notarized_views = (state.list_abstract_votes(1 << peer))
            .filter_map(|vote| matches!(vote, Notarize(_)).then_some(vote.view()))
            .filter(|&view| Some(view) != ignored_view)
            .chain(process.map(|process| process.find_notarized_view(ignored_view)));
        PeerReport {
            is_log_complete: process.is_none_or(|process| process.is_log_complete),
            is_voting: process.is_none_or(Process::is_voting),
            notarized_view: match self.bug {
                Some(Bug::NullifiesNotarizedView) => 0,
                _ => notarized_views.fold(view - 1, u64::max),
            },
            sole_collector: ignored_view.zip(collector),
            stalled_ms: if is_stalled { u64::MAX } else { 0 },
        }
    }
}

impl Model for ConsensusModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            processes: (self
                .faults
                .iter()
                .map(|&(index, _)| (index, Process::new())))
            .collect(),
            certificates: BTreeMap::new(),
            timed_out_view: None,
            fault_count: 0,
            has_double_vote: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_entered = |view: &&u64| state.list_entered_views().any(|entry| entry == **view);
        let views = self.views.iter().filter(is_entered);
        for subject in views.flat_map(|&view| state.list_valid_votes(view)) {
            actions.extend((state.processes.keys()).map(|&index| Action::Vote(index, subject)));
            if !state.certificates.contains_key(&subject) {
                for signers in self.list_signer_sets(state, subject) {
                    let assemblers = list_members(self.find_assemblers(subject));
                    actions
                        .extend(assemblers.map(|index| Action::Certify(subject, signers, index)));
                }
            }
        }
        // Only a validator that knows of another incomplete log uses single nullify votes.
        let incomplete = state
            .processes
            .values()
            .filter(|entry| !entry.is_log_complete);
        if state.timed_out_view.is_none() && incomplete.count() > 1 {
            let can_nullify = |view: &&u64| {
                !(state.list_abstract_votes(ValidatorSet::MAX))
                    .any(|vote| State::is_conflict(vote, Nullify(**view)))
            };
            let views = self.views.iter().filter(is_entered).filter(can_nullify);
            actions.extend(views.map(|&view| Action::TimeOut(view)));
        }
        let fault = self.faults.get(state.fault_count);
        actions.extend(fault.map(|&(index, fault)| Action::Fail(index, fault)));
        for (&index, process) in &state.processes {
            // Otherwise a certificate only lets the validator vote, which enters the view too.
            let has_effect = |entry: &&_| {
                matches!(entry, Finalize(_)) || (process.is_voting() && !process.is_log_complete)
            };
            actions.extend(
                (state.certificates.keys().filter(has_effect))
                    .map(|&entry| Action::Receive(index, entry)),
            );
            if !process.is_voting() {
                self.list_recovery_queries(state, index, actions);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let update_process = |index: u16, update: &dyn Fn(&mut Process)| {
            let mut process = state.processes[&index].clone();
            update(&mut process);
            process.poll_progress(self.bug);
            if !self.faults[state.fault_count..].contains(&(index, Fault::PowerLoss)) {
                // This merges states that no remaining fault can tell apart.
                process.sync_log();
            }
            (process != state.processes[&index]).then(|| {
                let mut next = state.clone();
                next.processes.insert(index, process);
                next
            })
        };
        match action {
            Action::Vote(index, subject) => {
                let mut next =
                    update_process(index, &|process| process.cast_vote(subject, self.bug))?;
                let votes = &next.processes[&index].signed_votes;
                next.has_double_vote |= votes.contains(&subject)
                    && (votes.iter()).any(|&vote| {
                        State::is_conflict(vote, subject) && !self.is_void(state, vote)
                    });
                Some(next)
            }
            Action::Certify(subject, signers, assembler) => {
                let mut next = state.clone();
                next.certificates.insert(subject, signers);
                if let (Some(process), Notarize(proposal)) =
                    (next.processes.get_mut(&assembler), subject)
                {
                    process.assembled_view = process.assembled_view.max(proposal.view);
                }
                Some(next)
            }
            Action::Receive(index, subject) => {
                update_process(index, &|process| process.handle_certificate(subject))
            }
            Action::TimeOut(view) => Some(State {
                timed_out_view: Some(view),
                ..state.clone()
            }),
            Action::Fail(index, fault) => Some(State {
                fault_count: state.fault_count + 1,
                ..update_process(index, &|process| process.restart(fault, self.bug))?
            }),
            Action::RecoveryQuery {
                validator,
                responders,
                highest_view,
                is_stalled,
            } => {
                let create_entry = |peer| (peer, self.create_report(state, peer, is_stalled));
                let query = RecoveryQuery {
                    highest_view,
                    votes: Vec::new(),
                    reports: list_members(responders).map(create_entry).collect(),
                    is_log_complete: state.processes[&validator].is_log_complete,
                };
                let has_nullified = |peer, view| {
                    self.bug == Some(Bug::AssumesNullifyVotes)
                        || state.has_voted(peer, Nullify(view))
                };
                update_process(validator, &|process| {
                    process.handle_recovery_query(&query, has_nullified)
                })
            }
        }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_DOUBLE_VOTE, |_, state: &State| !state.has_double_vote),
            Property::always(NO_FORK, |_, state: &State| !state.has_fork()),
            Property::sometimes("a block is finalized", |_, state: &State| {
                state.list_finalized().next().is_some()
            }),
            Property::sometimes(
                "the first faulty validator votes again",
                |model: &Self, state: &State| {
                    let (index, _) = model.faults[0];
                    state.fault_count == model.faults.len() && state.processes[&index].is_voting()
                },
            ),
        ]
    }
}
