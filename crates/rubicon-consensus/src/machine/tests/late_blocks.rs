//! Cumulative votes, resends and support reports.

use rubicon_master::{OwnerEvent, Readiness, SignerSet, SupportReport, TIMING};
use rubicon_network::Channel;
use rubicon_types::{Header, ShardId, TICK_MS};

use super::fixture::{Fixture, Process, START_MS, derive_key};
use crate::{
    machine::{Action, Event},
    message::TickMessage,
};

impl Fixture {
    pub fn take_owner_events(&mut self) -> Vec<OwnerEvent> {
        self.take_actions(|action| match action {
            Action::NotifyOwner(event) => Some(event.clone()),
            _ => None,
        })
    }

    /// Takes the supporters in each report.
    fn take_reports(&mut self) -> Vec<Vec<usize>> {
        let reports = self.take_messages::<SupportReport>(Channel::Support);
        let list_supporters = |(recipients, report): (Vec<u16>, SupportReport)| {
            assert_eq!(recipients, [self.get_collator(report.shard.index() % 2)]);
            report.supporters.iter().collect()
        };
        reports.into_iter().map(list_supporters).collect()
    }

    fn count_signature_checks(&mut self) -> usize {
        let counts = self.take_actions(|action| match action {
            Action::ChargeSignatureChecks(count) => Some(*count),
            _ => None,
        });
        counts.into_iter().sum()
    }

    /// Creates a chain of `count` headers of shard 0, one for each tick from the start.
    fn create_chain(&self, count: usize) -> Vec<Header> {
        let create_child = |parent: &Header| {
            Some(Header {
                height: parent.height + 1,
                parent_hash: parent.hash(),
                chain_time_ms: parent.chain_time_ms + TICK_MS,
                ..parent.clone()
            })
        };
        let headers = std::iter::successors(Some(self.create_header(0)), create_child);
        headers.take(count).collect()
    }
}

fn create_report(header: &Header) -> SupportReport {
    SupportReport {
        shard: header.shard,
        block_hash: header.hash(),
        supporters: SignerSet::new(7, 0..7),
        certified_at_ms: Some(START_MS),
    }
}

#[test]
fn each_late_tick_takes_one_vote_that_keeps_the_storage_times() {
    let mut fixture = Fixture::new(Process::Leader(3), 4);
    fixture.start_voter();
    let (headers, mut expected) = (fixture.create_chain(4), Vec::new());
    for (tick, header) in (0..).zip(headers) {
        fixture.advance_to(tick * TICK_MS + 10);
        expected.push(((header.shard, header.hash()), START_MS + fixture.elapsed_ms));
        expected.sort();
        fixture.store_block(header);
        let [(_, TickMessage::Vote { vote, stored_times })] =
            &fixture.take_messages(Channel::Tick)[..]
        else {
            panic!("tick {tick} has not exactly one vote");
        };
        let blocks = vote.blocks.iter().copied().zip(stored_times.iter());
        assert_eq!(Vec::from_iter(blocks), expected);
    }
}

#[test]
fn votes_and_all_undecided_headers_are_repeated_until_they_are_final() {
    let mut collator = Fixture::new(Process::Collator, 4);
    let mut verifier = Fixture::new(Process::Leader(3), 4);
    let headers = collator.create_chain(2);
    verifier.start_voter();
    for header in &headers {
        collator.handle_event(Event::HeaderSubmitted(Box::new(header.clone())));
        verifier.store_block(header.clone());
    }
    for (mut fixture, expected) in [(collator, &[1, 1][..]), (verifier, &[2])] {
        fixture.actions.clear();
        for round in 1..3 {
            let (elapsed_ms, messages) = fixture.wait_until(Fixture::take_tick_messages);
            assert_eq!(elapsed_ms, round * TIMING.max_block_gap_ms);
            assert_eq!(
                Vec::from_iter(messages.iter().map(|message| message.1)),
                expected
            );
        }
        let block = fixture.create_block_at(&fixture.get_state(), 1, START_MS, headers.clone());
        fixture.handle_event(Event::BlockAdopted(block));
        fixture.advance_to(10 * TICK_MS);
        assert_eq!(fixture.take_tick_messages(), []);
    }
}

#[test]
fn header_follows_the_proposals_while_finality_is_slow() {
    let mut fixture = Fixture::new(Process::Collator, 7);
    for view in [1, 2, 3, 4, 6] {
        let leader = fixture.get_term_leader(view - 1);
        fixture.receive_leader_proposal(leader, view, &fixture.create_block(view, &[]));
    }
    fixture.handle_event(Event::HeaderSubmitted(Box::new(fixture.create_header(0))));
    assert_eq!(
        fixture.take_tick_messages()[0].0[0],
        fixture.get_term_leader(4)
    );
}

#[test]
fn repeated_vote_is_not_verified_again() {
    let mut fixture = Fixture::start_voting(0);
    let headers = fixture.create_chain(2);
    for (header_count, expected) in [(1, 3), (1, 0), (2, 3), (2, 0)] {
        fixture.receive_tick_votes(&[0, 1, 2], &headers[..header_count]);
        assert_eq!(fixture.count_signature_checks(), expected);
    }
}

#[test]
fn support_is_reported_400_ms_after_the_tick_unless_the_block_is_final() {
    let mut fixture = Fixture::start_voting(1);
    let headers = [0, 1].map(|shard| fixture.create_header(shard));
    fixture.receive_headers(&headers);
    fixture.receive_tick_votes(&[0, 1, 3], &headers);
    fixture.commit_block(1, &[0]);
    assert_eq!(
        fixture.wait_until(Fixture::take_reports),
        (400, vec![vec![0, 1, 3]])
    );
    fixture.receive_tick_votes(&[2], &headers);
    fixture.advance_to(2 * TICK_MS);
    assert!(fixture.take_reports().is_empty());
    fixture.receive_headers(&headers[1..]);
    assert_eq!(fixture.take_reports(), [[0, 1, 2, 3]]);
}

#[test]
fn growing_support_is_reported_every_200_ms_and_a_quorum_at_once() {
    let mut fixture = Fixture::start_voting_among(1, 7);
    let headers = fixture.create_chain(1);
    fixture.receive_headers(&headers);
    assert_eq!(
        fixture.wait_until(Fixture::take_reports),
        (400, vec![vec![]])
    );
    fixture.receive_tick_votes(&[0, 1], &headers);
    assert_eq!(
        fixture.wait_until(Fixture::take_reports),
        (600, vec![vec![0, 1]])
    );
    fixture.receive_tick_votes(&[2, 3, 4], &headers);
    assert_eq!(fixture.take_reports(), [[0, 1, 2, 3, 4]]);
}

#[test]
fn owner_hears_only_validators_that_were_sent_the_header_and_keeps_sending_it() {
    let mut fixture = Fixture::new(Process::Collator, 7);
    let headers = fixture.create_chain(2);
    fixture.handle_event(Event::HeaderSubmitted(Box::new(headers[0].clone())));
    let recipients = fixture.take_tick_messages().remove(0).0;
    for validator in fixture.list_validators() {
        for header in &headers {
            fixture.receive_message(Channel::Support, validator, &create_report(header));
        }
    }
    let expected = OwnerEvent::Supported(create_report(&headers[0]));
    assert_eq!(
        fixture.take_owner_events(),
        vec![expected; recipients.len()]
    );
    assert_eq!(
        fixture.wait_until(Fixture::take_tick_messages).1,
        [(recipients, 1)]
    );
}

#[test]
fn statements_wait_in_their_queue_while_one_is_verified_and_an_invalid_one_mutes_its_origin() {
    let mut fixture = Fixture::start_voting(1);
    let (origin, key) = (fixture.get_collator(0), derive_key(fixture.get_collator(1)));
    let epoch_id = fixture.members.epoch.id;
    let sign = |collator| Readiness::sign(&epoch_id, &key, collator, ShardId(0), 0, 0, 0);
    fixture.holds_jobs = true;
    fixture.receive_message(Channel::Submission, origin, &sign(0));
    assert!(!fixture.machine.is_reading(Channel::Submission));
    assert!(fixture.machine.is_reading(Channel::Consensus));
    fixture.run_jobs();
    fixture.receive_message(Channel::Submission, origin, &sign(1));
    fixture.receive_message(Channel::Submission, origin, &0u8);
    assert_eq!(fixture.take_mutes(), [(Channel::Submission, origin); 3]);
}
