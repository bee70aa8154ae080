//! When a validator abandons a leader, and where its nullify votes go.

use rubicon_master::{
    MasterBlock,
    VoteSubject::{Finalize, Notarize, Nullify},
};
use rubicon_network::Channel;
use rubicon_types::TICK_MS;

use super::fixture::{
    CALL, Fixture, HEALTHY_REPORT, Process, START_MS, VOTING_RESPONSE, create_proposal,
};
use crate::{
    machine::{Action, ConsensusAction, ConsensusEvent, Event, ProbeResult},
    message::ConsensusMessage,
};

impl Fixture {
    /// Returns the time until the next vote, which must nullify `view`.
    fn measure_timeout_ms(&mut self, view: u64) -> u64 {
        let start_ms = self.elapsed_ms;
        let (elapsed_ms, votes) = self.wait_until(Self::take_votes);
        assert_eq!(votes[0].1, Nullify(view));
        elapsed_ms - start_ms
    }

    fn receive_nullify_vote(&mut self, peer: u16, view: u64) {
        let message = ConsensusMessage::CollectedVote(self.sign_vote(peer, Nullify(view)));
        self.receive_message(Channel::Consensus, peer, &message);
    }

    pub(super) fn take_probes(&mut self) -> Vec<Vec<u16>> {
        self.take_actions(|action| match action {
            Action::Consensus(ConsensusAction::ProbeLeaders { leaders, .. }) => {
                Some(leaders.clone())
            }
            _ => None,
        })
    }
}

#[test]
fn proposal_is_awaited_for_1000_ms_after_a_finalization() {
    let mut fixture = Fixture::start_voting(1);
    fixture.advance_to(500);
    fixture.commit_block(1, &[]);
    assert_eq!(fixture.measure_timeout_ms(2), 1_000);
}

/// A voting validator at the second tick. All four shards had a block in the first.
fn start_verifier(term: u64) -> Fixture {
    let mut fixture = Fixture::start_voting(term);
    fixture.start_voter();
    fixture.store_blocks(&[0, 1, 2, 3]);
    let block = fixture.create_block(1, &[0, 1, 2, 3]).block;
    let proposal = fixture.receive_proposal(1, &block.block);
    fixture.report_certificate(Finalize(proposal));
    fixture.advance_to(TICK_MS);
    fixture
}

#[test]
fn proposal_is_awaited_for_250_ms_after_the_vote_for_most_shards_except_by_its_leader() {
    let cases: [(u64, &[usize], u64); 4] = [
        (1, &[0, 1, 2, 3], 250),
        (1, &[0, 1, 2], 275),
        (1, &[0, 1], 360),
        (0, &[0, 1, 2, 3], 360),
    ];
    for (term, shards, expected_ms) in cases {
        let mut fixture = start_verifier(term + 1);
        fixture.advance_to(TICK_MS + 40);
        fixture.store_blocks(shards);
        assert_eq!(fixture.measure_timeout_ms(2), expected_ms, "{shards:?}");
    }
}

#[test]
fn vote_that_follows_its_ticks_proposal_starts_no_timeout() {
    let mut fixture = start_verifier(3);
    let proposal = fixture.receive_proposal(2, &fixture.create_block(2, &[0, 1, 2]).block.block);
    fixture.advance_to(TICK_MS + 10);
    fixture.store_blocks(&[0, 1, 2, 3]);
    fixture.report_certificate(Finalize(proposal));
    assert_eq!(fixture.measure_timeout_ms(3), 990);
}

#[test]
fn notarization_is_awaited_for_450_ms_after_the_proposal_or_after_it_was_due() {
    for (is_due, expected_ms) in [(false, 450), (true, 350)] {
        let mut fixture = start_verifier(2);
        if is_due {
            fixture.store_blocks(&[0, 1, 2, 3]);
        }
        fixture.advance_to(TICK_MS + 100);
        fixture.receive_proposal(2, &fixture.create_block(2, &[]).block.block);
        assert_eq!(fixture.measure_timeout_ms(2), expected_ms);
    }
}

#[test]
fn margin_grows_after_every_four_failed_views_in_a_row_up_to_fourfold() {
    let mut fixture = Fixture::start_voting_among(20, 21);
    let timeouts_ms = Vec::from_iter((1..=18).map(|view| {
        let timeout_ms = fixture.measure_timeout_ms(view);
        fixture.report_certificate(Nullify(view));
        timeout_ms
    }));
    let expected_ms = [&[1_000][..], &[250; 3], &[500; 4], &[750; 4], &[1_000; 6]];
    assert_eq!(timeouts_ms, expected_ms.concat());
}

#[test]
fn margin_grows_if_three_quarters_of_the_views_fail_but_not_if_half_do() {
    for (failed_count, expected_ms) in [(3, 1_250), (2, 1_000)] {
        let mut fixture = Fixture::start_voting_among(30, 31);
        for view in 1..=28 {
            fixture.report_certificate(match (view - 1) % 4 < failed_count {
                true => Nullify(view),
                false => Finalize(create_proposal(view, &MasterBlock::default())),
            });
        }
        assert_eq!(fixture.measure_timeout_ms(29), expected_ms);
    }
}

#[test]
fn margin_grows_if_views_are_notarized_only_after_their_timeouts() {
    let mut fixture = Fixture::start_voting_among(20, 21);
    let timeouts_ms = [1, 2, 3, 4, 5].map(|view| {
        let timeout_ms = fixture.measure_timeout_ms(view);
        fixture.enter_view(view + 1);
        timeout_ms
    });
    assert_eq!(timeouts_ms, [1_000, 1_000, 1_000, 1_000, 1_250]);
}

#[test]
fn validator_that_has_timed_out_notarizes_a_late_proposal_but_does_not_finalize_it() {
    let mut fixture = Fixture::start_voting(2);
    fixture.measure_timeout_ms(1);
    let proposal = fixture.receive_proposal(1, &fixture.create_block(1, &[]).block.block);
    assert!(fixture.casts_vote(Notarize(proposal)));
    assert!(!fixture.casts_vote(Finalize(proposal)));
}

#[test]
fn failed_probe_of_the_current_leader_ends_the_wait_for_its_proposal() {
    let mut fixture = Fixture::start_voting(3);
    let leaders = [0, 1, 2].map(|term| fixture.get_term_leader(term));
    fixture.advance_to(400);
    let results = leaders.into_iter().zip([None, Some(0), Some(0)]);
    fixture.answer_probes(&Vec::from_iter(results));
    assert_eq!(fixture.measure_timeout_ms(1), 0);
}

#[test]
fn margin_doubles_while_few_more_than_a_quorum_are_reachable() {
    for (failed_count, expected_ms) in [(39, 1_000), (40, 1_250), (49, 1_250)] {
        let mut fixture = Fixture::start_voting_among(1, 150);
        let failed = (2..2 + failed_count).map(|term| fixture.get_term_leader(term));
        fixture.set_unreachable(&Vec::from_iter(failed));
        assert_eq!(fixture.measure_timeout_ms(1), expected_ms);
    }
}

#[test]
fn block_that_is_dated_ahead_delays_no_successor() {
    let mut fixture = Fixture::start_voting(1);
    let block = fixture.create_block_at(&fixture.get_state(), 1, START_MS + 1_000, Vec::new());
    fixture.handle_event(Event::BlockAdopted(block));
    fixture.request_proposal();
    assert_eq!(fixture.wait_until(Fixture::take_replies).0, 150);
}

#[test]
fn leader_waits_for_the_tick_unless_shard_blocks_stay_unfinalized_for_150_ms() {
    let cases: [(&[usize], _, _); 3] = [(&[0], true, 750), (&[0], false, 350), (&[], false, 750)];
    for (shards, is_parent_final, expected_ms) in cases {
        let mut fixture = Fixture::start_voting(1);
        fixture.advance_to(200);
        let proposal = fixture.receive_proposal(1, &fixture.create_block(1, shards).block.block);
        if is_parent_final {
            fixture.report_certificate(Finalize(proposal));
        }
        fixture.handle_event(ConsensusEvent::ProposalRequested {
            call: CALL,
            view: fixture.machine.context.get_view(),
            parent_hash: proposal.block_hash,
        });
        assert_eq!(fixture.wait_until(Fixture::take_replies).0, expected_ms);
    }
}

#[test]
fn first_probe_of_a_connection_counts_only_without_any_estimate() {
    for (has_estimate, expected_ms) in [(true, 1_020), (false, 1_600)] {
        let mut fixture = Fixture::start_voting(1);
        let peers = fixture.list_peers();
        if has_estimate {
            fixture.answer_probes(&[(peers[0], Some(10))]);
        }
        let create_result = |(leader, was_connected, round_trip_ms)| ProbeResult {
            leader,
            response: Some(VOTING_RESPONSE),
            round_trip_ms,
            was_connected,
        };
        let results = [(peers[0], true, 10), (peers[1], false, 300)].map(create_result);
        fixture.handle_event(ConsensusEvent::LeadersProbed(results.into()));
        assert_eq!(fixture.measure_timeout_ms(1), expected_ms);
    }
}

#[test]
fn nullifications_in_the_log_do_not_extend_the_timeouts_after_a_restart() {
    let mut fixture = Fixture::new(Process::Leader(10), 11);
    let certificates = (1..=8).map(|view| fixture.create_certificate(Nullify(view)));
    fixture.start_validator(certificates.collect(), true);
    let view = 9;
    fixture.complete_query(view, HEALTHY_REPORT, true);
    fixture.report_certificate(Nullify(view));
    assert_eq!(fixture.measure_timeout_ms(view + 1), 1_000);
}

#[test]
fn leader_whose_connection_or_probe_failed_is_awaited_for_30_ms_at_any_round_trip() {
    let mut fixture = Fixture::start_voting(3);
    fixture.set_unreachable(&[fixture.get_term_leader(0)]);
    let [failed_leader, distant_leader] = [1, 2].map(|term| fixture.get_term_leader(term));
    fixture.answer_probes(&[(failed_leader, None), (distant_leader, Some(200))]);
    assert_eq!(fixture.measure_timeout_ms(1), 30);
    fixture.report_certificate(Nullify(1));
    assert_eq!(fixture.measure_timeout_ms(2), 30);
}

#[test]
fn slow_votes_do_not_extend_the_wait_in_a_view_that_cannot_be_finalized() {
    let cases: [(&[u64], &[u64], u64); 4] = [
        (&[], &[], 900 + 12_000),
        (&[6], &[], 900),
        (&[0, 1], &[2], 900 + 12_000),
        (&[0, 1], &[2, 3], 900),
    ];
    for (failed_terms, nullifying_terms, expected_ms) in cases {
        let mut fixture = Fixture::start_voting_among(10, 11);
        for view in 1..=6 {
            fixture.take_votes();
            fixture.measure_timeout_ms(view);
            fixture.advance_to(fixture.elapsed_ms + 2_000);
            fixture.report_certificate(Nullify(view));
        }
        let view = 7;
        fixture.receive_proposal(view, &fixture.create_block(view, &[]).block.block);
        let failed = failed_terms
            .iter()
            .map(|&term| fixture.get_term_leader(term));
        fixture.set_unreachable(&Vec::from_iter(failed));
        for &term in nullifying_terms {
            fixture.receive_nullify_vote(fixture.get_term_leader(term), view);
        }
        fixture.take_votes();
        assert_eq!(fixture.measure_timeout_ms(view), expected_ms);
    }
}

#[test]
fn vote_of_a_suspected_leader_ends_the_suspicion() {
    let mut fixture = Fixture::start_voting(3);
    let next_leader = fixture.get_term_leader(1);
    fixture.answer_probes(&[(next_leader, None)]);
    fixture.receive_nullify_vote(next_leader, 1);
    fixture.report_certificate(Nullify(1));
    assert_eq!(fixture.measure_timeout_ms(2), 1_000);
}

#[test]
fn invalid_proposal_or_the_leaders_own_nullify_vote_ends_the_wait() {
    let mut fixture = Fixture::start_voting(1);
    fixture.request_verification(
        1,
        &MasterBlock {
            height: 1,
            parent_hash: fixture.get_state().block_hash,
            time_ms: START_MS,
            ..MasterBlock::default()
        },
    );
    assert_eq!(fixture.measure_timeout_ms(1), 0);
    for (term, expected_ms) in [(0, 0), (2, 1_000)] {
        let mut fixture = Fixture::start_voting(1);
        fixture.receive_nullify_vote(fixture.get_term_leader(term), 1);
        assert_eq!(fixture.measure_timeout_ms(1), expected_ms);
    }
}

#[test]
fn timeouts_are_extended_by_two_quorum_round_trips_up_to_3_s() {
    for (round_trips_ms, expected_ms) in [([10, 20, 390], 1_040), ([10, 1_600, 1_700], 4_000)] {
        let mut fixture = Fixture::start_voting(1);
        let results = fixture
            .list_peers()
            .into_iter()
            .zip(round_trips_ms.map(Some));
        fixture.answer_probes(&Vec::from_iter(results));
        assert_eq!(fixture.measure_timeout_ms(1), expected_ms);
    }
}

#[test]
fn timeouts_cover_a_distant_peer_while_the_quorum_needs_it() {
    let mut fixture = Fixture::start_voting(3);
    let leaders = [0, 1, 2].map(|term| fixture.get_term_leader(term));
    let results = leaders.into_iter().zip([Some(0), Some(300), None]);
    fixture.answer_probes(&Vec::from_iter(results));
    assert_eq!(fixture.measure_timeout_ms(1), 1_600);
}

#[test]
fn probe_timeout_doubles_only_if_most_probes_time_out_and_adds_no_slack() {
    for (round_trips_ms, expected_probe_ms, expected_leader_ms) in [
        ([None, Some(0), Some(0)], 400, 30),
        ([None, None, Some(0)], 800, 30),
        ([None; 3], 800, 500),
    ] {
        let mut fixture = Fixture::start_voting(3);
        let leaders = [1, 2, 0].map(|term| fixture.get_term_leader(term));
        fixture.answer_probes(&Vec::from_iter(leaders.into_iter().zip(round_trips_ms)));
        let (_, timeouts_ms) = fixture.wait_until(|fixture| {
            fixture.take_actions(|action| match action {
                Action::Consensus(ConsensusAction::ProbeLeaders { timeout_ms, .. }) => {
                    Some(*timeout_ms)
                }
                _ => None,
            })
        });
        assert_eq!(timeouts_ms, [expected_probe_ms]);
        fixture.report_certificate(Nullify(1));
        assert_eq!(fixture.measure_timeout_ms(2), expected_leader_ms);
    }
}

#[test]
fn current_leader_and_the_next_five_are_probed_twice_a_second() {
    let mut fixture = Fixture::start_voting_among(3, 10);
    let expected = [0, 1, 2, 4, 5, 6].map(|term| fixture.get_term_leader(term));
    for expected_ms in [500, 1_000] {
        fixture.answer_probes(&[]);
        let (elapsed_ms, rounds) = fixture.wait_until(Fixture::take_probes);
        assert_eq!((elapsed_ms, &rounds[0][..6]), (expected_ms, &expected[..]));
    }
}

#[test]
fn nullify_votes_go_to_three_unsuspected_leaders_every_200_ms_and_to_all_after_800_ms_and_every_2_s()
 {
    let mut fixture = Fixture::start_voting_among(6, 7);
    fixture.set_unreachable(&[fixture.get_term_leader(2)]);
    let collectors = [1, 3, 4].map(|term| fixture.get_term_leader(term));
    let mut broadcast_times_ms = Vec::new();
    for attempt in 0..16 {
        let (elapsed_ms, mut votes) = fixture.wait_until(Fixture::take_votes);
        assert_eq!(elapsed_ms, 1_000 + attempt * 200);
        assert_eq!(votes.pop(), Some((collectors.into(), Nullify(1))));
        if let Some((recipients, _)) = votes.pop() {
            assert_eq!(recipients, fixture.list_validators());
            broadcast_times_ms.push(elapsed_ms);
        }
    }
    assert_eq!(broadcast_times_ms, [1_800, 3_800]);
}

#[test]
fn collector_sends_a_nullification_to_all_and_again_to_a_peer_that_repeats_its_vote() {
    let mut fixture = Fixture::start_voting(1);
    let peer = fixture.get_term_leader(2);
    fixture.receive_nullify_vote(peer, 1);
    fixture.report_certificate(Nullify(1));
    fixture.receive_nullify_vote(peer, 1);
    let select_certificate = |(recipients, message)| match message {
        ConsensusMessage::Certificate(certificate) => Some((recipients, certificate.subject)),
        _ => None,
    };
    let messages = fixture.take_messages(Channel::Consensus).into_iter();
    let expected =
        [fixture.list_validators(), vec![peer]].map(|recipients| (recipients, Nullify(1)));
    assert_eq!(
        Vec::from_iter(messages.filter_map(select_certificate)),
        expected
    );
}

#[test]
fn head_is_compared_with_a_peers_after_a_second_without_a_block() {
    let mut fixture = Fixture::start_voting(1);
    fixture.advance_to(500);
    fixture.commit_block(1, &[]);
    assert_eq!(fixture.wait_until(Fixture::take_update_requests).0, 2_000);
}
