//! A concrete validator: the production guard, with the machine's logging reduced to two values.

use std::collections::BTreeSet;

use rubicon_master::VoteSubject;

use super::{Bug, VALIDATOR_COUNT};
use crate::{
    machine::{
        guard::{Verdict, VoteFloors, VoteGuard},
        rejoin::{RecoveryQuery, VotingStatus},
    },
    schedule::compute_entered_view,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    /// Unsynced records survive.
    Kill,
    PowerLoss,
    Wipe,
    /// A recognized copy that has the view, but none of the votes.
    Restore,
    /// The same from an image of the device, which the store cannot recognize.
    UndetectedRestore,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    entered_view: u64,
    finalized_view: u64,
    votes: BTreeSet<VoteSubject>,
    status: VotingStatus,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Process {
    guard: VoteGuard,
    log: Log,
    synced_log: Log,
    pub is_log_complete: bool,
    /// The view in which this run began. Reset once it votes, which merges equivalent states.
    pub start_view: u64,
    /// The highest notarization that this run has assembled.
    pub assembled_view: u64,
    /// The votes of all runs.
    pub signed_votes: BTreeSet<VoteSubject>,
}

impl Process {
    /// A validator after the chain's confirmed first start.
    pub fn new() -> Self {
        let mut guard = VoteGuard::new(VoteFloors::default());
        guard.resume_voting();
        let log = Log {
            entered_view: 1,
            ..Log::default()
        };
        Self {
            guard,
            synced_log: log.clone(),
            log,
            is_log_complete: true,
            start_view: 1,
            assembled_view: 0,
            signed_votes: BTreeSet::new(),
        }
    }

    pub fn view(&self) -> u64 {
        self.log.entered_view
    }

    pub fn is_voting(&self) -> bool {
        self.guard.is_voting()
    }

    pub fn find_notarized_view(&self, ignored_view: Option<u64>) -> u64 {
        (self.guard.find_last_notarized_view(ignored_view)).max(self.assembled_view)
    }

    pub fn sync_log(&mut self) {
        self.synced_log.clone_from(&self.log);
    }

    /// Votes if the guard allows it, after logging the certificate that justifies the vote.
    pub fn cast_vote(&mut self, subject: VoteSubject, bug: Option<Bug>) {
        let is_finalize = matches!(subject, VoteSubject::Finalize(_));
        if (!is_finalize && subject.view() < self.view())
            || self.guard.check_vote(subject) != Verdict::Allowed
        {
            return;
        }
        self.log.entered_view = self.view().max(subject.view() + u64::from(is_finalize));
        let is_notarize = matches!(subject, VoteSubject::Notarize(_));
        if !is_notarize {
            self.log.votes.insert(subject);
        }
        let needs_sync = !is_notarize
            || self.synced_log.entered_view < self.view()
            || self.synced_log.status != self.log.status;
        if needs_sync && bug != Some(Bug::SendsBeforeSync) {
            self.sync_log();
        }
        self.signed_votes.insert(subject);
    }

    pub fn handle_certificate(&mut self, subject: VoteSubject) {
        self.log.entered_view = self.view().max(compute_entered_view(&subject));
        if let VoteSubject::Finalize(proposal) = subject {
            self.guard.handle_finalization(proposal.view);
            self.log.finalized_view = self.guard.finalized_view();
            self.log.votes.retain(|vote| vote.view() > proposal.view);
        }
    }

    pub fn handle_recovery_query(
        &mut self,
        query: &RecoveryQuery,
        has_nullified: impl Fn(u16, u64) -> bool,
    ) {
        query.update_guard(
            &mut self.guard,
            self.log.status,
            VALIDATOR_COUNT,
            has_nullified,
        );
    }

    /// What the driver does after each event.
    pub fn poll_progress(&mut self, bug: Option<Bug>) {
        if !self.is_voting() {
            return;
        }
        self.start_view = 1;
        self.log.status = VotingStatus {
            unconfirmed_view: None,
            floors: self.guard.floors(),
        };
        if !self.is_log_complete
            && (self.guard.covers_forgotten_votes(self.view())
                || bug == Some(Bug::CompletesLogEarly))
        {
            self.sync_log();
            self.is_log_complete = true;
        }
    }

    pub fn restart(&mut self, fault: Fault, bug: Option<Bug>) {
        let mut log = match fault {
            Fault::Kill => self.log.clone(),
            Fault::PowerLoss => self.synced_log.clone(),
            Fault::Wipe => Log::default(),
            Fault::Restore | Fault::UndetectedRestore => Log {
                entered_view: self.view(),
                finalized_view: self.log.finalized_view,
                ..Log::default()
            },
        };
        self.is_log_complete &=
            !matches!(fault, Fault::Wipe | Fault::Restore) || bug == Some(Bug::TrustsEmptyLog);
        self.synced_log = log.clone();
        let mut entered_view = log.entered_view;
        match bug {
            Some(Bug::IgnoresEnteredView) => entered_view = 0,
            Some(Bug::IgnoresLoggedVotes) => log.votes.clear(),
            Some(Bug::IgnoresLoggedFloors) => log.status.floors = VoteFloors::default(),
            _ => {}
        }
        log.status = log.status.begin_run(entered_view, false);
        log.entered_view = log.entered_view.max(1);
        self.guard = VoteGuard::new(log.status.floors);
        (log.votes.iter()).for_each(|&vote| self.guard.restore_vote(vote));
        self.guard.handle_finalization(log.finalized_view);
        (self.start_view, self.assembled_view, self.log) = (log.entered_view, 0, log);
    }
}
