//! Decides whether a vote is safe. Every vote passes through here before it is signed.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::VoteSubject;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The vote is safe, and has been recorded.
    Allowed,
    /// The vote may become safe after a finalization or a recovery query.
    Deferred,
    /// The vote is obsolete, or may conflict with an earlier one.
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Participation {
    /// The views that forgotten votes could cover are unknown.
    Unknown,
    /// A finalization above this view makes every forgotten vote obsolete.
    AbstainingThrough(u64),
    Voting,
}

/// The highest views in which a forgotten vote rules out each kind of vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteFloors {
    pub notarize_view: u64,
    pub finalize_view: u64,
    pub nullify_view: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct VoteGuard {
    participation: Participation,
    finalized_view: u64,
    /// This validator's known votes above `finalized_view`.
    votes: BTreeSet<VoteSubject>,
    floors: VoteFloors,
}

impl VoteGuard {
    /// Creates a guard that abstains.
    pub fn new(floors: VoteFloors) -> Self {
        Self {
            participation: Participation::Unknown,
            finalized_view: 0,
            votes: BTreeSet::new(),
            floors,
        }
    }

    pub fn is_voting(&self) -> bool {
        self.participation == Participation::Voting
    }

    pub fn finalized_view(&self) -> u64 {
        self.finalized_view
    }

    pub fn floors(&self) -> VoteFloors {
        self.floors
    }

    /// The highest view of a quorum when the current abstention began.
    pub fn get_abstention_view(&self) -> Option<u64> {
        match self.participation {
            Participation::AbstainingThrough(highest_view) => Some(highest_view),
            _ => None,
        }
    }

    /// Whether a log in `view` has reached every view in which a vote may have been forgotten.
    /// Until then, no other validator's recovery query may rely on it.
    pub fn covers_forgotten_votes(&self, view: u64) -> bool {
        self.is_voting() && view >= self.floors.finalize_view
    }

    /// The highest view other than `ignored_view` in which this validator may have cast a notarize vote.
    /// A view in which an earlier run may have cast one is never ignored.
    pub fn find_last_notarized_view(&self, ignored_view: Option<u64>) -> u64 {
        (self.votes.iter())
            .filter(|vote| matches!(vote, VoteSubject::Notarize(_)))
            .map(VoteSubject::view)
            .filter(|&view| Some(view) != ignored_view)
            .fold(self.floors.notarize_view, u64::max)
    }

    /// Records a vote of an earlier run.
    pub fn restore_vote(&mut self, subject: VoteSubject) {
        if subject.view() > self.finalized_view {
            self.votes.insert(subject);
        }
    }

    /// Starts voting, because the log is as recent as the highest view of the first quorum queried.
    pub fn resume_voting(&mut self) {
        if self.participation == Participation::Unknown {
            self.participation = Participation::Voting;
        }
    }

    /// Abstains because the log is behind `highest_view`, the highest view of a quorum. Forgotten
    /// votes are at most one view higher.
    pub fn abstain_through(&mut self, highest_view: u64) {
        if self.participation == Participation::Unknown {
            self.participation = Participation::AbstainingThrough(highest_view);
            self.handle_finalization(self.finalized_view);
        }
    }

    /// Ends an abstention without a finalization. In the views that forgotten votes could cover,
    /// only nullify votes are allowed; they suffice to reach a later view. They are ruled out too
    /// through `nullify_view`, the highest view in which a finalize vote may have been forgotten.
    pub fn resume_after_stall(&mut self, nullify_view: u64) {
        if let Participation::AbstainingThrough(highest_view) = self.participation {
            let (floors, covered_view) = (&mut self.floors, highest_view + 1);
            floors.notarize_view = floors.notarize_view.max(covered_view);
            floors.finalize_view = floors.finalize_view.max(covered_view);
            floors.nullify_view = floors.nullify_view.max(nullify_view);
            self.participation = Participation::Voting;
        }
    }

    pub fn handle_finalization(&mut self, view: u64) {
        self.finalized_view = self.finalized_view.max(view);
        self.votes.retain(|vote| vote.view() > view);
        if matches!(self.participation, Participation::AbstainingThrough(highest_view) if view > highest_view)
        {
            self.participation = Participation::Voting;
        }
    }

    /// Checks `subject` against every earlier vote. Repeating a vote is allowed.
    pub fn check_vote(&mut self, subject: VoteSubject) -> Verdict {
        let view = subject.view();
        let floor = match subject {
            VoteSubject::Notarize(_) => self.floors.notarize_view,
            VoteSubject::Finalize(_) => self.floors.finalize_view,
            VoteSubject::Nullify(_) => self.floors.nullify_view,
        };
        if view <= floor.max(self.finalized_view)
            || self.votes.iter().any(|vote| excludes(vote, &subject))
        {
            return Verdict::Refused;
        }
        if !self.is_voting() {
            return Verdict::Deferred;
        }
        self.votes.insert(subject);
        Verdict::Allowed
    }
}

/// Whether having cast `earlier` rules out `later` forever.
fn excludes(earlier: &VoteSubject, later: &VoteSubject) -> bool {
    match (earlier, later) {
        (VoteSubject::Notarize(first), VoteSubject::Notarize(second))
        | (VoteSubject::Finalize(first), VoteSubject::Finalize(second)) => {
            first.view == second.view && first != second
        }
        (VoteSubject::Finalize(proposal), VoteSubject::Nullify(view))
        | (VoteSubject::Nullify(view), VoteSubject::Finalize(proposal)) => proposal.view == *view,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use rubicon_master::{Proposal, VoteSubject::*};
    use rubicon_types::Hash;

    use super::{Verdict::*, *};

    fn create_proposal(view: u64, hash_byte: u8) -> Proposal {
        Proposal {
            view,
            parent_view: view - 1,
            block_hash: Hash([hash_byte; 32]),
        }
    }

    fn create_voting_guard(notarize_view: u64) -> VoteGuard {
        let mut guard = VoteGuard::new(VoteFloors {
            notarize_view,
            ..VoteFloors::default()
        });
        guard.resume_voting();
        guard
    }

    #[test]
    fn second_proposal_of_a_view_is_refused() {
        let mut guard = create_voting_guard(0);
        for create_vote in [Notarize, Finalize] {
            assert_eq!(
                guard.check_vote(create_vote(create_proposal(5, 1))),
                Allowed
            );
            assert_eq!(
                guard.check_vote(create_vote(create_proposal(5, 1))),
                Allowed
            );
            assert_eq!(
                guard.check_vote(create_vote(create_proposal(5, 2))),
                Refused
            );
        }
    }

    #[test]
    fn finalize_excludes_nullify_in_its_view() {
        let mut guard = create_voting_guard(0);
        guard.restore_vote(Finalize(create_proposal(5, 1)));
        assert_eq!(guard.check_vote(Nullify(5)), Refused);
        assert_eq!(guard.check_vote(Nullify(6)), Allowed);
    }

    #[test]
    fn nullify_excludes_finalize_but_not_notarize_in_its_view() {
        let mut guard = create_voting_guard(0);
        assert_eq!(guard.check_vote(Nullify(5)), Allowed);
        guard.handle_finalization(4);
        assert_eq!(guard.check_vote(Notarize(create_proposal(5, 1))), Allowed);
        assert_eq!(guard.check_vote(Finalize(create_proposal(5, 1))), Refused);
        assert_eq!(guard.check_vote(Finalize(create_proposal(6, 1))), Allowed);
    }

    #[test]
    fn restart_refuses_notarize_in_entered_views() {
        let mut guard = create_voting_guard(7);
        assert_eq!(guard.check_vote(Notarize(create_proposal(7, 1))), Refused);
        assert_eq!(guard.check_vote(Notarize(create_proposal(8, 1))), Allowed);
    }

    #[test]
    fn abstention_ends_with_a_finalization_above_the_highest_view() {
        let mut guard = VoteGuard::new(VoteFloors::default());
        assert_eq!(guard.check_vote(Nullify(1)), Deferred);
        guard.abstain_through(10);
        guard.handle_finalization(10);
        assert_eq!(guard.check_vote(Notarize(create_proposal(11, 1))), Deferred);
        guard.handle_finalization(11);
        assert_eq!(guard.check_vote(Notarize(create_proposal(11, 1))), Refused);
        assert_eq!(guard.check_vote(Notarize(create_proposal(12, 1))), Allowed);
    }

    #[test]
    fn stall_allows_only_nullify_through_the_next_view() {
        let mut guard = VoteGuard::new(VoteFloors::default());
        guard.abstain_through(10);
        guard.resume_after_stall(9);
        assert_eq!(guard.check_vote(Nullify(9)), Refused);
        assert_eq!(guard.check_vote(Nullify(10)), Allowed);
        for create_vote in [Notarize, Finalize] {
            let [covered, later] = [11, 12].map(|view| create_proposal(view, 1));
            assert_eq!(guard.check_vote(create_vote(covered)), Refused);
            assert_eq!(guard.check_vote(create_vote(later)), Allowed);
        }
    }
}
