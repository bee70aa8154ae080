//! The lateness reports, the blocks that include them, and the leaders that follow.

use std::{collections::BTreeMap, sync::Arc};

use rubicon_master::{Bitmap, LatenessReport, MasterBlock, ScheduleUpdate, VoteSubject::Nullify};
use rubicon_network::Channel;
use rubicon_types::{NodeId, TICK_MS, decode, encode};

use super::fixture::{Fixture, Process, derive_key};
use crate::{
    head::Head,
    machine::{ConsensusEvent, Event, MasterMachine, ProbeResult},
    message::{Checkpoint, ConsensusMessage, LeaderMessage, PeerRequest, ProbeResponse},
};

impl Fixture {
    fn sign_report(&self, validator: u16, window: u64, late_validators: &[u16]) -> LatenessReport {
        let indexes = late_validators.iter().map(|&index| usize::from(index));
        let bitmap = Bitmap::new(self.members.validator_nodes.len(), indexes);
        let (epoch_id, key) = (self.members.epoch.id, derive_key(validator));
        LatenessReport::sign(&epoch_id, &key, validator, window, bitmap)
    }

    /// Every validator reports `late_validators`.
    fn create_update(&self, window: u64, late_validators: &[u16]) -> ScheduleUpdate {
        let sign = |validator| self.sign_report(validator, window, late_validators);
        let reports = self.list_validators().into_iter().map(sign).collect();
        ScheduleUpdate { window, reports }
    }

    fn create_update_block(&self, view: u64, update: ScheduleUpdate) -> Checkpoint {
        let content = MasterBlock {
            schedule_update: Some(Arc::new(update)),
            ..MasterBlock::default()
        };
        self.complete_block(view, content)
    }

    /// Commits a block of view 1 that excludes `late_validators` from view 8 to view 71.
    fn exclude_validators(&mut self, late_validators: &[u16]) {
        let block = self.create_update_block(1, self.create_update(1, late_validators));
        self.handle_event(Event::BlockAdopted(block));
    }

    fn receive_lateness_reports(&mut self, update: ScheduleUpdate) {
        for report in update.reports {
            let (origin, window) = (report.validator, update.window);
            let message = ConsensusMessage::LatenessReport(window, report);
            self.receive_message(Channel::Consensus, origin, &message);
        }
    }

    /// Takes each report's recipients, window and late validators.
    fn take_lateness_reports(&mut self) -> Vec<(Vec<u16>, u64, Vec<u16>)> {
        let select_report = |(recipients, message)| match message {
            ConsensusMessage::LatenessReport(window, report) => {
                let indexes = report.late_validators.iter().map(|index| index as u16);
                Some((recipients, window, indexes.collect()))
            }
            _ => None,
        };
        let messages = self.take_messages(Channel::Consensus).into_iter();
        messages.filter_map(select_report).collect()
    }

    /// Ends a probe of each peer, with its round trip and its vote delay.
    fn answer_probes_with_delays(&mut self, delays_ms: &[(u64, u64)]) {
        let create_result = |(leader, &(round_trip_ms, vote_delay_ms))| ProbeResult {
            leader,
            response: Some(ProbeResponse {
                is_voting: true,
                vote_delay_ms,
            }),
            round_trip_ms,
            was_connected: true,
        };
        let results = self.list_peers().into_iter().zip(delays_ms);
        let results = results.map(create_result).collect();
        self.handle_event(ConsensusEvent::LeadersProbed(results));
    }

    fn wait_for_probes(&mut self) -> Vec<u16> {
        self.wait_until(Self::take_probes).1.concat()
    }

    fn list_leaders(&self, views: std::ops::Range<u64>) -> Vec<u16> {
        let schedule = &self.machine.context.schedule;
        views.map(|view| schedule.get_leader(view)).collect()
    }
}

#[test]
fn no_report_is_sent_while_nobody_is_late_or_excluded() {
    let mut fixture = Fixture::start_voting_among(0, 7);
    fixture.answer_probes_with_delays(&[(0, 0), (0, 0), (0, 0), (0, 0), (50, 0), (0, 50)]);
    fixture.report_certificate(Nullify(7));
    assert_eq!(fixture.take_lateness_reports(), []);
}

#[test]
fn absent_distant_and_loaded_peers_are_reported_to_three_leaders_at_the_start_of_a_window() {
    let mut fixture = Fixture::start_voting_among(0, 7);
    let peers = fixture.list_peers();
    fixture.answer_probes_with_delays(&[(9, 0), (9, 0), (9, 0), (0, 0), (60, 0), (20, 40)]);
    fixture.set_unreachable(&peers[3..4]);
    fixture.report_certificate(Nullify(6));
    assert_eq!(fixture.take_lateness_reports(), []);
    fixture.report_certificate(Nullify(7));
    let mut recipients = fixture.list_leaders(10..13);
    recipients.sort_unstable();
    assert_eq!(
        fixture.take_lateness_reports(),
        [(recipients, 2, peers[3..].to_vec())]
    );
}

#[test]
fn excluded_peer_is_reported_until_it_is_within_half_of_the_margin() {
    for (delay_ms, expected_count) in [(26, 1), (25, 0)] {
        let mut fixture = Fixture::start_voting(0);
        fixture.exclude_validators(&fixture.list_peers()[..1]);
        fixture.answer_probes_with_delays(&[(delay_ms, 0), (0, 0), (0, 0)]);
        fixture.report_certificate(Nullify(7));
        assert_eq!(fixture.take_lateness_reports()[0].2.len(), expected_count);
    }
}

#[test]
fn probe_response_has_the_median_time_from_a_tick_to_the_vote() {
    let mut fixture = Fixture::start_voting(0);
    fixture.start_voter();
    for (tick, delay_ms) in (1..).zip([70, 300, 90]) {
        fixture.advance_to(tick * TICK_MS + delay_ms);
        fixture.store_blocks(&[0, 1, 2, 3]);
    }
    let request = encode(&(fixture.members.epoch.number(), PeerRequest::Probe));
    let origin = NodeId(fixture.list_peers()[0]);
    let response = (fixture.machine).answer_request(fixture.get_now(), origin, &request);
    let response: ProbeResponse = decode(&response.unwrap()).unwrap();
    assert_eq!(response.vote_delay_ms, 90);
}

#[test]
fn every_peer_is_probed_within_20_rounds_of_at_most_14_probes() {
    let mut fixture = Fixture::start_voting_among(0, 150);
    let mut probed = Vec::new();
    for _ in 0..20 {
        fixture.answer_probes(&[]);
        let round = fixture.wait_for_probes();
        assert!(round.len() <= 14, "{} probes", round.len());
        probed.extend(round);
    }
    assert!((fixture.list_peers().iter()).all(|peer| probed.contains(peer)));
}

#[test]
fn failed_probe_adds_its_whole_site_to_the_next_round() {
    let mut fixture = Fixture::start_voting_in_sites(0, 150, 5);
    let site = (fixture.members.local_id.0 + 1) % 5;
    fixture.answer_probes(&[(site, None)]);
    let probed = fixture.wait_for_probes();
    assert!((1..30).all(|index| probed.contains(&(site + 5 * index))));
}

#[test]
fn leader_includes_the_reports_of_a_quorum_only_if_they_change_or_renew_the_exclusions() {
    // (view, whether validator 9 is excluded, reporter count, reported validators, expected)
    let cases: [(u64, bool, usize, &[u16], bool); 7] = [
        (12, false, 7, &[9], true),
        (12, false, 6, &[9], false),
        (13, false, 7, &[9], false),
        (12, false, 7, &[], false),
        (12, true, 7, &[9], false),
        (12, true, 7, &[], true),
        (60, true, 7, &[9], true),
    ];
    for case @ (view, is_excluded, reporter_count, late_validators, expected) in cases {
        let start_fixture = |turn| {
            let mut fixture = Fixture::start_voting_among(turn, 10);
            if is_excluded {
                fixture.exclude_validators(&[9]);
            }
            fixture
        };
        let mut fixtures = (0..10).map(start_fixture);
        let mut fixture =
            (fixtures.find(|fixture| fixture.machine.context.leads_view(view))).unwrap();
        fixture.report_certificate(Nullify(view - 1));
        let mut update = fixture.create_update(view / 8 + 1, late_validators);
        update.reports.truncate(reporter_count);
        fixture.receive_lateness_reports(update);
        fixture.request_proposal();
        fixture.notarize_own_block(view);
        let Some((_, LeaderMessage::Proposal(_, block))) =
            fixture.take_messages(Channel::Leader).pop()
        else {
            panic!("the collators have not been sent a proposal");
        };
        assert_eq!(block.schedule_update.is_some(), expected, "{case:?}");
    }
}

#[test]
fn forged_or_replayed_report_mutes_its_origin() {
    let mut fixture = Fixture::start_voting(0);
    for (origin, signer, signed_window) in [(1, 1, 2), (2, 3, 1), (3, 3, 1)] {
        let report = fixture.sign_report(signer, signed_window, &[0]);
        let message = ConsensusMessage::LatenessReport(1, report);
        fixture.receive_message(Channel::Consensus, origin, &message);
    }
    let expected = [1, 2].map(|origin| (Channel::Consensus, origin));
    assert_eq!(fixture.take_mutes(), expected);
}

#[test]
fn update_is_accepted_only_with_valid_signatures_and_early_in_the_previous_window() {
    for case @ (view, window, is_forged, expected) in [
        (4, 1, false, true),
        (4, 1, true, false),
        (5, 1, false, false),
        (4, 2, false, false),
        (9, 1, false, false),
    ] {
        let mut fixture = Fixture::start_voting(2);
        let mut update = fixture.create_update(window, &[]);
        update.reports[0].late_validators.0[0] = u8::from(is_forged);
        let block = fixture.create_update_block(view, update).block;
        assert_eq!(
            fixture.verify_proposal(view, &block.block).1,
            expected,
            "{case:?}"
        );
    }
}

#[test]
fn only_the_views_of_excluded_validators_change_and_the_others_share_them() {
    let mut fixture = Fixture::new(Process::Collator, 9);
    let rotation = fixture.list_leaders(1..81);
    fixture.exclude_validators(&[2, 3, 4]);
    let mut substitute_counts = BTreeMap::<u16, usize>::new();
    for (view, (leader, default_leader)) in
        (1..).zip(fixture.list_leaders(1..81).into_iter().zip(rotation))
    {
        if (8..72).contains(&view) && (2..5).contains(&default_leader) {
            *substitute_counts.entry(leader).or_default() += 1;
        } else {
            assert_eq!(leader, default_leader, "view {view}");
        }
    }
    assert_eq!(
        Vec::from_iter(substitute_counts.into_keys()),
        [0, 1, 5, 6, 7, 8]
    );
}

#[test]
fn process_that_starts_from_a_checkpoint_has_the_same_leaders_as_one_that_ran() {
    let mut running = Fixture::start_voting(0);
    running.exclude_validators(&[1]);
    running.commit_block(2, &[]);
    let checkpoint = running.machine.context.head.create_checkpoint().unwrap();
    let checkpoint: Checkpoint = decode(&encode(&checkpoint)).unwrap();
    let mut wiped = Fixture::new(Process::Collator, 4);
    wiped.handle_event(Event::BlockAdopted(checkpoint.clone()));
    let mut restarted = Fixture::new(Process::Leader(1), 4);
    let head = Head::new(&restarted.members.epoch, checkpoint);
    restarted.machine = MasterMachine::new(
        Arc::clone(&restarted.members),
        head,
        restarted.get_now(),
        2,
        0,
    );
    let expected = running.list_leaders(8..72);
    assert!(!expected.contains(&1));
    assert_eq!(wiped.list_leaders(8..72), expected);
    assert_eq!(restarted.list_leaders(8..72), expected);
}

#[test]
fn exclusions_end_with_their_epoch() {
    let mut fixture = Fixture::start_voting(0);
    fixture.exclude_validators(&[1]);
    let (state, epoch) = (fixture.get_state(), fixture.members.epoch.number());
    assert!(state.get_exclusions(epoch).is_excluded(1, 1));
    assert!(!state.get_exclusions(epoch + 1).is_excluded(1, 1));
    fixture.prepare_epoch();
    let state = fixture.create_last_block().state;
    assert!(!state.get_exclusions(epoch + 1).is_excluded(1, 1));
}
