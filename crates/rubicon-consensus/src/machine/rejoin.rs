//! Decides, without I/O, when and how a starting validator may vote again.
//!
//! To vote in a view, a validator needs a certificate from the view before.
//! A quorum signed that certificate, so any set of over a third of the validators includes a
//! signer. If their logs are complete, one of them has reached the certificate's view.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::{MasterBlock, QuorumCertificate, TIMING, VoteSubject, compute_quorum};

use super::guard::{VoteFloors, VoteGuard};
use crate::message::PeerReport;

/// The number of each peer's latest votes that a validator keeps for that peer's next recovery query.
pub(crate) const MAX_REMEMBERED_VOTES: usize = 8;

/// A validator's logged records above its head, at the start.
pub(crate) struct Recovery {
    /// In ascending view order.
    pub certificates: Vec<QuorumCertificate>,
    pub votes: Vec<VoteSubject>,
    pub blocks: Vec<Arc<MasterBlock>>,
    /// The highest view that an earlier run is known to have entered; 0 on an empty disk.
    pub entered_view: u64,
    pub status: VotingStatus,
}

impl Recovery {
    pub fn find_finalization(&self) -> Option<&QuorumCertificate> {
        (self.certificates.iter())
            .rfind(|certificate| matches!(certificate.subject, VoteSubject::Finalize(_)))
    }
}

/// Carries the doubt about a log's currency across restarts. Without it, the certificates that
/// arrive after a rollback would make the log look current at the next start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct VotingStatus {
    /// Until a run starts voting: the view that the log had reached before any peer advanced it,
    /// or 0 if the log was damaged.
    pub unconfirmed_view: Option<u64>,
    pub floors: VoteFloors,
}

impl VotingStatus {
    /// The status with which a run starts from a log that has reached `entered_view`.
    pub fn begin_run(mut self, entered_view: u64, is_damaged: bool) -> Self {
        // Notarize votes are not logged, so any entered view may have one.
        self.floors.notarize_view = self.floors.notarize_view.max(entered_view);
        self.unconfirmed_view = match is_damaged {
            true => Some(0),
            false => self.unconfirmed_view.or(Some(entered_view.max(1))),
        };
        self
    }
}

/// The verified content of the peers' responses.
pub(crate) struct RecoveryQuery {
    /// The highest view that this validator or a peer has provably entered.
    pub highest_view: u64,
    /// This validator's own votes, as the peers remember them.
    pub votes: Vec<VoteSubject>,
    /// By validator index.
    pub reports: BTreeMap<u16, PeerReport>,
    /// Whether nothing shows that this validator's own log has lost records.
    pub is_log_complete: bool,
}

/// What a [`RecoveryQuery`] has established.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RecoveryQueryOutcome {
    /// Too few logs are complete to show how far the chain had come.
    Inconclusive,
    /// The chain needs a nullify vote that may contradict a lost finalize vote.
    Blocked,
    /// The validator votes, or will once the others advance.
    Rejoining,
}

impl RecoveryQuery {
    /// Whether the responders and this validator are a quorum with enough complete logs.
    pub fn is_conclusive(&self, validator_count: usize) -> bool {
        let quorum = compute_quorum(validator_count);
        let complete_count = self.count_reports(|report| report.is_log_complete);
        self.reports.len() + 1 >= quorum
            && complete_count + usize::from(self.is_log_complete) > validator_count - quorum
    }

    /// Lets `guard` vote as far as is safe. `status` is the one with which this run began.
    /// `has_nullified` says whether a peer has sent a nullify vote for a view.
    pub(super) fn update_guard(
        &self,
        guard: &mut VoteGuard,
        status: VotingStatus,
        validator_count: usize,
        has_nullified: impl Fn(u16, u64) -> bool,
    ) -> RecoveryQueryOutcome {
        (self.votes.iter()).for_each(|&vote| guard.restore_vote(vote));
        if !self.is_conclusive(validator_count) {
            return RecoveryQueryOutcome::Inconclusive;
        }
        match self.is_log_complete && status.unconfirmed_view == Some(self.highest_view) {
            true => guard.resume_voting(),
            false => guard.abstain_through(self.highest_view),
        }
        if let Some(view) = guard.get_abstention_view()
            && self.is_stalled(validator_count)
        {
            let mut may_have_finalized =
                !self.is_log_complete && !self.excludes_notarization(view, validator_count);
            if may_have_finalized && self.highest_view <= view {
                if !self.is_finalize_vote_void(validator_count, |peer| has_nullified(peer, view)) {
                    return RecoveryQueryOutcome::Blocked;
                }
                may_have_finalized = false;
            }
            // A complete log has every finalize vote, unless an undetected restore has made its
            // validator faulty. It may have to nullify an earlier view than `view`, if the only
            // copy of that view's notarized block has been lost.
            guard.resume_after_stall(match self.is_log_complete {
                true => 0,
                false => view - u64::from(!may_have_finalized),
            });
        }
        RecoveryQueryOutcome::Rejoining
    }

    /// Whether at least one honest peer votes.
    pub fn has_voting_peer(&self, validator_count: usize) -> bool {
        self.count_reports(|report| report.is_voting)
            > validator_count - compute_quorum(validator_count)
    }

    /// Whether at least one honest peer reports a stall that needs this validator's vote to end.
    pub fn is_stalled(&self, validator_count: usize) -> bool {
        let quorum = compute_quorum(validator_count);
        let timeout_ms = match self.count_reports(|report| report.is_voting) < quorum {
            true => TIMING.stall_timeout_ms,
            false => TIMING.quorum_stall_timeout_ms,
        };
        let stalled_count = self.count_reports(|report| report.stalled_ms >= timeout_ms);
        self.reports.is_empty() || stalled_count > validator_count - quorum
    }

    /// Whether `view` had no notarization before this run, and so no finalize vote. Enough peers must deny
    /// a part in one to outnumber the other faulty validators. A vote is no such part if its only
    /// recipient has assembled nothing. The rule uses no schedule, which a lost log would outdate.
    fn excludes_notarization(&self, view: u64, validator_count: usize) -> bool {
        let max_fault_count = validator_count - compute_quorum(validator_count);
        let lacks_notarization =
            |report: &PeerReport| report.is_log_complete && report.notarized_view < view;
        let is_denial = |report: &PeerReport| {
            lacks_notarization(report)
                && report.sole_collector.is_none_or(|(voted_view, collector)| {
                    voted_view < view
                        || self.reports.get(&collector).is_some_and(lacks_notarization)
                })
        };
        self.count_reports(is_denial) >= (2 * max_fault_count).max(1)
    }

    /// Whether a lost finalize vote can never count, and the view cannot be left without the validators
    /// that have incomplete logs, of which this is one. Every quorum includes one of the peers that
    /// have nullified the view, and their complete logs rule out a finalize vote in it.
    fn is_finalize_vote_void(
        &self,
        validator_count: usize,
        has_nullified: impl Fn(u16) -> bool,
    ) -> bool {
        let max_fault_count = validator_count - compute_quorum(validator_count);
        let incomplete_count = 1 + self.count_reports(|report| !report.is_log_complete);
        let nullifiers = (self.reports.iter())
            .filter(|&(&peer, report)| report.is_log_complete && has_nullified(peer));
        incomplete_count > max_fault_count && nullifiers.count() > max_fault_count
    }

    fn count_reports(&self, is_match: impl Fn(&PeerReport) -> bool) -> usize {
        self.reports
            .values()
            .filter(|report| is_match(report))
            .count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::encode_record;

    #[test]
    fn voting_status_matches_golden_bytes() {
        let status = VotingStatus {
            unconfirmed_view: Some(2),
            floors: VoteFloors {
                notarize_view: 3,
                finalize_view: 4,
                nullify_view: 5,
            },
        };
        let views = [2u64, 3, 4, 5].map(u64::to_le_bytes).concat();
        assert_eq!(encode_record(&status), [&[1, 1], &views[..]].concat());
    }
}
