//! When a starting validator votes, and what it tells the others.

use rubicon_master::{
    MasterBlock, Proposal,
    VoteSubject::{self, Finalize, Notarize, Nullify},
};
use rubicon_network::Channel;
use rubicon_types::{NodeId, decode, encode};

use super::fixture::{CALL, Fixture, HEALTHY_REPORT, Process, create_proposal};
use crate::{
    machine::{Action, ConsensusAction, ConsensusEvent, JournalRecord, RecoveryQuery},
    message::{ConsensusMessage, PeerReport, PeerRequest, RecoveryQueryResponse},
    waiting::WaitReason,
};

const STALLED_REPORT: PeerReport = PeerReport {
    is_voting: false,
    stalled_ms: 1_500,
    ..HEALTHY_REPORT
};

fn create_empty_proposal(view: u64) -> Proposal {
    create_proposal(view, &MasterBlock::default())
}

/// A validator whose log has the notarization of view 4, or is empty.
fn restart_validator(is_log_complete: bool) -> Fixture {
    let mut fixture = Fixture::new(Process::Leader(3), 4);
    let notarization = fixture.create_certificate(Notarize(create_empty_proposal(4)));
    fixture.start_validator(
        Vec::from_iter(is_log_complete.then_some(notarization)),
        is_log_complete,
    );
    fixture
}

impl Fixture {
    /// Plays the engine's request for `subject`, and returns whether the vote is sent.
    pub(super) fn casts_vote(&mut self, subject: VoteSubject) -> bool {
        if let Finalize(proposal) = subject {
            self.report_certificate(Notarize(proposal));
        }
        self.handle_event(ConsensusEvent::VoteRequested(subject));
        self.take_votes().iter().any(|(_, vote)| *vote == subject)
    }

    fn has_started_voting(&self) -> bool {
        let is_start =
            |action: &Action| matches!(action, Action::Consensus(ConsensusAction::StartVoting(_)));
        self.actions.iter().any(is_start)
    }

    pub(super) fn is_log_marked_complete(&self) -> bool {
        (self.actions.iter())
            .any(|action| matches!(action, Action::Consensus(ConsensusAction::MarkLogComplete)))
    }

    fn take_wait_reason(&mut self) -> Option<WaitReason> {
        let mut reasons = self.take_actions(|action| match action {
            Action::Consensus(ConsensusAction::SetWaitReason(reason)) => Some(*reason),
            _ => None,
        });
        reasons.pop().flatten()
    }

    pub(super) fn enter_view(&mut self, view: u64) {
        let proposal = create_empty_proposal(view - 1);
        self.report_certificate(Notarize(proposal));
        self.handle_event(ConsensusEvent::Certified(proposal));
    }
}

#[test]
fn validator_neither_votes_nor_proposes_before_its_recovery_query() {
    let mut fixture = Fixture::new(Process::Leader(0), 4);
    fixture.start_validator(Vec::new(), true);
    fixture.handle_event(ConsensusEvent::ProposalRequested {
        call: CALL,
        view: fixture.machine.context.get_view(),
        parent_hash: fixture.get_state().block_hash,
    });
    fixture.advance_to(10_000);
    assert_eq!(
        (fixture.take_votes(), fixture.take_replies()),
        (vec![], vec![])
    );
    fixture.complete_query(1, HEALTHY_REPORT, true);
    assert_eq!(fixture.take_replies().len(), 1);
}

#[test]
fn current_log_votes_at_once_but_never_notarizes_in_a_view_that_it_had_entered() {
    let mut fixture = restart_validator(true);
    fixture.complete_query(5, HEALTHY_REPORT, true);
    assert!(!fixture.casts_vote(Notarize(create_empty_proposal(5))));
    assert!(fixture.casts_vote(Finalize(create_empty_proposal(5))));
    fixture.enter_view(6);
    assert!(fixture.casts_vote(Notarize(create_empty_proposal(6))));
}

#[test]
fn finalize_vote_needs_a_notarization_that_this_run_or_an_earlier_one_has_logged() {
    let mut fixture = restart_validator(true);
    fixture.complete_query(5, HEALTHY_REPORT, true);
    for (view, expected_count) in [(4, 1), (5, 0)] {
        fixture.handle_event(ConsensusEvent::VoteRequested(Finalize(
            create_empty_proposal(view),
        )));
        assert_eq!(fixture.take_votes().len(), expected_count, "view {view}");
    }
}

#[test]
fn notarize_vote_is_not_logged_but_waits_for_a_sync_of_its_views_entry() {
    let mut fixture = Fixture::start_voting(3);
    fixture.holds_syncs = true;
    fixture.report_certificate(Nullify(1));
    assert!(!fixture.casts_vote(Notarize(create_empty_proposal(2))));
    let records = fixture.take_actions(|action| match action {
        Action::Consensus(ConsensusAction::AppendRecord(record)) => Some(record.clone()),
        _ => None,
    });
    assert_eq!(
        records,
        [JournalRecord::Certificate(
            fixture.create_certificate(Nullify(1))
        )]
    );
    fixture.handle_event(ConsensusEvent::LogSynced(1));
    assert_eq!(fixture.take_votes().len(), 1);
}

#[test]
fn stale_or_incomplete_log_abstains_until_a_finalization_above_the_highest_view() {
    for is_log_complete in [true, false] {
        let mut fixture = restart_validator(is_log_complete);
        fixture.complete_query(7, HEALTHY_REPORT, is_log_complete);
        fixture.commit_block(7, &[]);
        assert!(!fixture.casts_vote(Finalize(create_empty_proposal(9))));
        assert!(!fixture.has_started_voting() && !fixture.is_log_marked_complete());
        fixture.commit_block(8, &[]);
        assert_eq!(
            fixture.take_votes()[0].1,
            Finalize(create_empty_proposal(9))
        );
        assert_eq!(fixture.is_log_marked_complete(), !is_log_complete);
    }
}

#[test]
fn only_a_complete_log_nullifies_a_view_below_the_highest_after_a_stall() {
    for is_log_complete in [true, false] {
        let mut fixture = restart_validator(is_log_complete);
        fixture.complete_query(6, STALLED_REPORT, is_log_complete);
        assert!(fixture.has_started_voting());
        fixture.enter_view(5);
        fixture.advance_to(3_000);
        let has_nullified = fixture
            .take_votes()
            .iter()
            .any(|(_, vote)| *vote == Nullify(5));
        assert_eq!(has_nullified, is_log_complete);
    }
}

#[test]
fn query_counts_only_with_over_a_third_of_the_logs_complete() {
    let mut fixture = restart_validator(true);
    let report = PeerReport {
        is_log_complete: false,
        ..HEALTHY_REPORT
    };
    fixture.complete_query(5, report, true);
    assert_eq!(
        fixture.take_wait_reason(),
        Some(WaitReason::IncompleteQuorum)
    );
    assert!(!fixture.has_started_voting());
    assert!(
        !fixture
            .actions
            .iter()
            .any(|action| matches!(action, Action::MarkSynced))
    );
    fixture.complete_query(5, HEALTHY_REPORT, true);
    assert_eq!(fixture.take_wait_reason(), None);
    assert!(
        fixture
            .actions
            .iter()
            .any(|action| matches!(action, Action::MarkSynced))
    );
}

#[test]
fn abstention_ends_after_a_stall_of_1500_ms_or_5_s_if_a_quorum_of_the_others_votes() {
    for (is_voting, stalled_ms, expected) in [
        (false, 1_499, false),
        (false, 1_500, true),
        (true, 4_999, false),
        (true, 5_000, true),
    ] {
        let mut fixture = restart_validator(false);
        fixture.complete_query(
            5,
            PeerReport {
                is_voting,
                stalled_ms,
                ..HEALTHY_REPORT
            },
            false,
        );
        assert_eq!(fixture.has_started_voting(), expected, "{stalled_ms} ms");
    }
}

#[test]
fn stall_allows_only_nullify_votes_through_the_next_view() {
    let mut fixture = restart_validator(false);
    fixture.enter_view(5);
    fixture.complete_query(5, STALLED_REPORT, false);
    assert!(!fixture.casts_vote(Notarize(create_empty_proposal(5))));
    assert_eq!(fixture.wait_until(Fixture::take_votes).1[0].1, Nullify(5));
    assert!(!fixture.is_log_marked_complete());
    fixture.report_certificate(Nullify(5));
    assert!(fixture.is_log_marked_complete());
    assert!(!fixture.casts_vote(Notarize(create_empty_proposal(6))));
    fixture.report_certificate(Nullify(6));
    assert!(fixture.casts_vote(Notarize(create_empty_proposal(7))));
}

#[test]
fn incomplete_log_does_not_nullify_a_view_that_may_be_notarized() {
    let mut fixture = restart_validator(false);
    fixture.enter_view(5);
    fixture.complete_query(
        5,
        PeerReport {
            notarized_view: 5,
            ..STALLED_REPORT
        },
        false,
    );
    fixture.advance_to(10_000);
    assert_eq!(fixture.take_wait_reason(), Some(WaitReason::LostVote));
    assert_eq!(fixture.take_votes(), []);
}

#[test]
fn vote_is_no_part_of_a_notarization_only_if_its_sole_collector_has_assembled_none() {
    // The third peer does not respond. Neither of the others needs to be the expected leader.
    for (collector_index, assembled_view, expected) in
        [(0, 4, true), (1, 4, true), (1, 5, false), (2, 4, false)]
    {
        let mut fixture = restart_validator(false);
        fixture.enter_view(5);
        let peers = fixture.list_peers();
        let collector = peers[collector_index];
        let create_report = |peer| PeerReport {
            notarized_view: if peer == collector { assembled_view } else { 4 },
            sole_collector: Some((5, collector)),
            ..STALLED_REPORT
        };
        let query = RecoveryQuery {
            highest_view: 5,
            votes: Vec::new(),
            reports: (peers[..2].iter().map(|&peer| (peer, create_report(peer)))).collect(),
            is_log_complete: false,
        };
        fixture.handle_event(ConsensusEvent::RecoveryQueryCompleted(query, Vec::new()));
        assert_eq!(
            fixture.has_started_voting(),
            expected,
            "peer {collector_index}"
        );
    }
}

#[test]
fn lost_vote_is_void_once_two_complete_logs_nullify_and_need_an_incomplete_one() {
    let votes_after = |nullifier_count, is_peer_wiped: bool| {
        let mut fixture = restart_validator(false);
        fixture.enter_view(5);
        let peers = fixture.list_peers();
        for &peer in &peers[..nullifier_count] {
            let vote = ConsensusMessage::BroadcastVote(fixture.sign_vote(peer, Nullify(5)));
            fixture.receive_message(Channel::Consensus, peer, &vote);
        }
        let create_report = |peer| PeerReport {
            is_log_complete: peer != peers[2] || !is_peer_wiped,
            notarized_view: 5,
            ..STALLED_REPORT
        };
        let query = RecoveryQuery {
            highest_view: 5,
            votes: Vec::new(),
            reports: peers
                .iter()
                .map(|&peer| (peer, create_report(peer)))
                .collect(),
            is_log_complete: false,
        };
        fixture.handle_event(ConsensusEvent::RecoveryQueryCompleted(query, Vec::new()));
        fixture.has_started_voting()
    };
    assert!(votes_after(2, true));
    assert!(!votes_after(1, true));
    assert!(!votes_after(2, false));
}

#[test]
fn leader_denies_a_notarization_only_if_no_other_validator_can_have_assembled_it() {
    for (site_count, unreachable_count, expected_view) in [(1, 0, 0), (2, 0, 1), (2, 2, 0)] {
        let mut fixture = Fixture::start_voting_in_sites(0, 4, site_count);
        let (peers, leader_site) = (fixture.list_peers(), fixture.members.local_id.0 % 2);
        let mut failed_peers = peers.clone();
        failed_peers.sort_by_key(|peer| peer % 2 != leader_site);
        fixture.set_unreachable(&failed_peers[..unreachable_count]);
        fixture.request_proposal();
        fixture.notarize_own_block(1);
        let request = PeerRequest::RecoveryQuery {
            view: 1,
            finalized_view: 0,
        };
        let payload = encode(&(fixture.members.epoch.number(), request));
        let response =
            (fixture.machine).answer_request(fixture.get_now(), NodeId(peers[0]), &payload);
        let response: RecoveryQueryResponse = decode(&response.unwrap()).unwrap();
        assert_eq!(
            response.report.notarized_view, expected_view,
            "{site_count} sites"
        );
    }
}

#[test]
fn query_of_the_same_epoch_gets_the_certificates_the_starters_votes_and_a_report() {
    let mut fixture = Fixture::start_voting(0);
    let peer = fixture.get_term_leader(1);
    fixture.commit_block(3, &[]);
    fixture.enter_view(5);
    let vote = fixture.sign_vote(peer, Finalize(create_empty_proposal(4)));
    fixture.receive_message(
        Channel::Consensus,
        peer,
        &ConsensusMessage::CollectedVote(vote),
    );
    fixture.advance_to(700);
    let query = |origin, epoch: u32| {
        let payload = encode(&(
            epoch,
            PeerRequest::RecoveryQuery {
                view: 1,
                finalized_view: 0,
            },
        ));
        (fixture.machine).answer_request(fixture.get_now(), NodeId(origin), &payload)
    };
    let epoch = fixture.members.epoch.number();
    assert_eq!(
        [
            query(peer, epoch + 1),
            query(fixture.get_collator(0), epoch)
        ],
        [None, None]
    );
    let RecoveryQueryResponse {
        certificates,
        votes,
        report,
    } = decode(&query(peer, epoch).unwrap()).unwrap();
    assert_eq!(
        Vec::from_iter(certificates.iter().map(|entry| entry.subject.view())),
        [3, 4]
    );
    assert_eq!(votes, [vote]);
    assert_eq!(
        (
            report.is_log_complete,
            report.notarized_view,
            report.stalled_ms
        ),
        (true, 4, 700)
    );
}
