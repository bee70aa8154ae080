//! Acknowledgements, standalone certificates and the inclusion duty.

use rubicon_master::{Certificate, CertifiedHeader, OwnerEvent, Readiness};
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_types::{Header, ShardId, TICK_MS};

use super::fixture::{Fixture, Process, START_MS, derive_key};
use crate::{
    machine::{Action, Event, Reply},
    message::{Acknowledgement, Submission},
};

impl Fixture {
    pub fn take_certifications(&mut self) -> Vec<OwnerEvent> {
        self.take_actions(|action| match action {
            Action::NotifyOwner(event @ OwnerEvent::Certified { .. }) => Some(*event),
            _ => None,
        })
    }

    /// Delivers the vote of `signer` from `origin`, which stored the block `origin` ms after its tick.
    fn receive_acknowledgement(&mut self, origin: u16, signer: u16, header: &Header) {
        let message = Acknowledgement {
            shard: header.shard,
            block_hash: header.hash(),
            stored_at_ms: header.chain_time_ms + u64::from(origin),
            vote: self.create_signer(signer).sign(header),
        };
        self.receive_message(Channel::Acknowledgement, origin, &message);
    }

    /// Takes the recipients of each submission.
    fn take_submissions(&mut self) -> Vec<Vec<u16>> {
        let messages = self.take_messages::<Submission>(Channel::Submission);
        messages
            .into_iter()
            .map(|(recipients, _)| recipients)
            .collect()
    }

    pub fn receive_certificates(&mut self, collator: usize, certificates: Vec<CertifiedHeader>) {
        let (origin, message) = (
            self.get_collator(collator),
            Submission::Certificates(certificates),
        );
        self.receive_message(Channel::Submission, origin, &message);
    }

    fn receive_next_certificate(&mut self) {
        self.receive_certificates(0, vec![self.certify_header(self.create_header(0))]);
    }

    /// Whether a proposal without any header is accepted now.
    fn accepts_empty_block(&mut self, view: u64) -> bool {
        self.verify_proposal(view, &self.create_block(view, &[]).block.block)
            .1
    }
}

/// A collator whose block of shard 0 gets a standalone certificate 400 ms after its tick.
fn certify_late_block() -> Fixture {
    let mut fixture = Fixture::new(Process::Collator, 4);
    let header = fixture.create_header(0);
    fixture.handle_event(Event::HeaderSubmitted(Box::new(header.clone())));
    fixture.advance_to(400);
    (0..3).for_each(|validator| fixture.receive_acknowledgement(validator, validator, &header));
    fixture
}

#[test]
fn block_is_acknowledged_400_ms_after_its_tick_unless_it_is_final() {
    let mut fixture = Fixture::new(Process::Verifier, 4);
    fixture.start_voter();
    fixture.advance_to(100);
    let late_header = fixture.create_header(1);
    fixture.store_block(fixture.create_header(0));
    fixture.store_block(late_header.clone());
    fixture.commit_block(1, &[0]);
    let take =
        |fixture: &mut Fixture| fixture.take_messages::<Acknowledgement>(Channel::Acknowledgement);
    let (elapsed_ms, messages) = fixture.wait_until(take);
    let [(recipients, message)] = &messages[..] else {
        panic!("{} acknowledgements were sent", messages.len());
    };
    assert_eq!(
        (elapsed_ms, &recipients[..]),
        (400, &[fixture.get_collator(1)][..])
    );
    assert_eq!(
        (message.block_hash, message.stored_at_ms),
        (late_header.hash(), START_MS + 100)
    );
    fixture.store_block(late_header);
    assert_eq!(take(&mut fixture).len(), 1);
}

#[test]
fn quorum_of_valid_acknowledgements_certifies_a_block_once() {
    let mut fixture = Fixture::new(Process::Collator, 4);
    let header = fixture.create_header(0);
    fixture.advance_to(400);
    fixture.receive_acknowledgement(0, 0, &header);
    fixture.handle_event(Event::HeaderSubmitted(Box::new(header.clone())));
    for (origin, signer) in [(0, 0), (1, 0), (2, 2), (fixture.get_collator(1), 3)] {
        fixture.receive_acknowledgement(origin, signer, &header);
    }
    assert_eq!(fixture.take_certifications(), []);
    fixture.receive_acknowledgement(3, 3, &header);
    fixture.commit_block(1, &[0]);
    let expected = OwnerEvent::Certified {
        shard: ShardId(0),
        block_hash: header.hash(),
        certified_at_ms: START_MS + 3,
    };
    assert_eq!(fixture.take_certifications(), [expected]);
}

#[test]
fn header_that_is_repeated_during_a_job_loses_no_vote() {
    let mut fixture = Fixture::new(Process::Collator, 4);
    let header = fixture.create_header(0);
    fixture.handle_event(Event::HeaderSubmitted(Box::new(header.clone())));
    fixture.holds_jobs = true;
    for (origin, signer) in [(0, 0), (1, 0), (2, 2), (3, 3)] {
        fixture.receive_acknowledgement(origin, signer, &header);
    }
    fixture.handle_event(Event::HeaderSubmitted(Box::new(header)));
    assert_eq!(fixture.run_jobs(), 1);
    assert_eq!(fixture.take_certifications().len(), 1);
}

#[test]
fn votes_for_a_replaced_block_certify_nothing() {
    let mut fixture = Fixture::new(Process::Collator, 4);
    let header = fixture.create_header(0);
    fixture.handle_event(Event::HeaderSubmitted(Box::new(header.clone())));
    fixture.holds_jobs = true;
    (0..3).for_each(|validator| fixture.receive_acknowledgement(validator, validator, &header));
    fixture.advance_to(TICK_MS);
    fixture.handle_event(Event::HeaderSubmitted(Box::new(fixture.create_header(0))));
    assert_eq!(fixture.run_jobs(), 1);
    assert_eq!(fixture.take_certifications(), []);
}

#[test]
fn certificate_goes_to_the_leader_at_the_next_tick_and_then_to_all_each_tick_until_final() {
    let mut fixture = certify_late_block();
    let expected = (TICK_MS, vec![vec![fixture.get_term_leader(0)]]);
    assert_eq!(fixture.wait_until(Fixture::take_submissions), expected);
    fixture.commit_block(1, &[]);
    assert_eq!(fixture.take_submissions(), [[fixture.get_term_leader(1)]]);
    for tick in [2, 3] {
        let expected = (tick * TICK_MS, vec![fixture.list_validators()]);
        assert_eq!(fixture.wait_until(Fixture::take_submissions), expected);
    }
    fixture.commit_block(2, &[0]);
    fixture.advance_to(10 * TICK_MS);
    assert!(fixture.take_submissions().is_empty());
}

#[test]
fn certificate_goes_to_all_once_most_other_shards_have_a_final_block_of_its_tick() {
    let mut fixture = certify_late_block();
    assert!(fixture.take_submissions().is_empty());
    fixture.commit_block(1, &[1, 2, 3]);
    assert_eq!(fixture.take_submissions(), [fixture.list_validators()]);
}

#[test]
fn validator_forwards_a_new_certificate_to_the_leader_and_again_to_the_next() {
    let mut fixture = Fixture::start_voting(2);
    fixture.receive_next_certificate();
    fixture.receive_next_certificate();
    fixture.commit_block(1, &[]);
    assert_eq!(
        fixture.take_submissions(),
        [0, 1].map(|term| [fixture.get_term_leader(term)])
    );
}

#[test]
fn validator_of_a_large_set_forwards_and_requires_only_some_shards_at_a_time() {
    for (included_count, expected) in [(2, true), (1, false)] {
        let mut fixture = Fixture::start_voting_among(2, 256);
        let take_shards = |fixture: &mut Fixture| {
            let messages = fixture.take_messages(Channel::Submission).into_iter();
            let certificates = messages.flat_map(|(_, submission)| match submission {
                Submission::Certificates(certificates) => certificates,
                Submission::Readiness(_) => Vec::new(),
            });
            Vec::from_iter(certificates.map(|certified| certified.header.shard.index()))
        };
        let certificates = (0..4).map(|shard| fixture.certify_header(fixture.create_header(shard)));
        fixture.receive_certificates(0, certificates.collect());
        let forwarded = take_shards(&mut fixture);
        assert_eq!(forwarded.len(), 2);
        fixture.advance_to(TICK_MS);
        let block = fixture.create_block(1, &forwarded[..included_count]);
        assert_eq!(fixture.verify_proposal(1, &block.block.block).1, expected);
        fixture.handle_event(Event::BlockAdopted(block));
        let replacements = take_shards(&mut fixture);
        assert_eq!(replacements.len(), 2);
        assert!((replacements.iter()).all(|shard| !forwarded[..included_count].contains(shard)));
    }
}

#[test]
fn submissions_wait_in_their_queue_while_a_batch_is_verified() {
    let mut fixture = Fixture::start_voting(1);
    fixture.holds_jobs = true;
    fixture.receive_next_certificate();
    assert!(!fixture.machine.is_reading(Channel::Submission));
    assert!(fixture.machine.is_reading(Channel::Consensus));
    fixture.run_jobs();
    assert!(fixture.machine.is_reading(Channel::Submission));
}

#[test]
fn only_the_leader_verifies_certificates_ahead_of_shard_work() {
    for (term, expected) in [(0, Priority::Consensus), (1, Priority::Critical)] {
        let mut fixture = Fixture::start_voting(term);
        fixture.holds_jobs = true;
        fixture.receive_next_certificate();
        let priorities = fixture.actions.iter().filter_map(|action| match action {
            Action::Compute(priority, _) => Some(*priority),
            _ => None,
        });
        assert_eq!(Vec::from_iter(priorities), [expected]);
    }
}

#[test]
fn submission_that_no_honest_collator_sends_mutes_its_origin() {
    let mut fixture = Fixture::start_voting(1);
    let (valid, origin) = (
        fixture.certify_header(fixture.create_header(0)),
        fixture.get_collator(0),
    );
    let mut forged = valid.clone();
    if let Certificate::Ed25519 { signatures, .. } = &mut forged.certificate {
        signatures[0].0[0] ^= 1;
    }
    fixture.receive_certificates(0, vec![forged]);
    fixture.receive_certificates(0, vec![valid; Submission::MAX_CERTIFICATES + 1]);
    let key = derive_key(fixture.get_collator(1));
    for collator in [0, 1] {
        let readiness = Readiness::sign(
            &fixture.members.epoch.id,
            &key,
            collator,
            ShardId(0),
            0,
            0,
            0,
        );
        fixture.receive_message(
            Channel::Submission,
            origin,
            &Submission::Readiness(readiness),
        );
    }
    assert_eq!(fixture.take_mutes(), [(Channel::Submission, origin); 4]);
    assert!(fixture.take_submissions().is_empty());
}

#[test]
fn proposal_that_omits_a_certificate_is_refused_after_a_tick_plus_the_slack() {
    for (round_trip_ms, held_ms, expected) in [
        (0, 599, true),
        (0, 600, false),
        (10, 679, true),
        (10, 680, false),
    ] {
        let mut fixture = Fixture::start_voting(1);
        fixture.answer_probes(&[(fixture.get_term_leader(2), Some(round_trip_ms))]);
        fixture.receive_next_certificate();
        fixture.advance_to(held_ms);
        assert_eq!(
            fixture.accepts_empty_block(1),
            expected,
            "held for {held_ms} ms"
        );
    }
}

#[test]
fn inclusion_duty_starts_again_for_a_new_leader() {
    for (supplied_ms, expected) in [(599, true), (600, false)] {
        let mut fixture = Fixture::start_voting(2);
        fixture.receive_next_certificate();
        fixture.advance_to(TICK_MS);
        fixture.commit_block(1, &[]);
        fixture.advance_to(TICK_MS + supplied_ms);
        assert_eq!(fixture.accepts_empty_block(2), expected);
    }
}

#[test]
fn failover_is_awaited_on_the_local_clock_and_refused_100_ms_after_a_certificate() {
    let verify_failover = |certified_before_ms: Option<u64>| {
        let mut fixture = Fixture::start_voting(1);
        // Shard 0 stops after ten ticks. The block that replaces its owner is proposed early.
        let (view, block) = (1..32)
            .find_map(|view| {
                let (parent, elapsed_ms) = (fixture.get_state(), (view - 1) * TICK_MS);
                let create_header = |shard| Header {
                    chain_time_ms: START_MS + elapsed_ms,
                    ..fixture.create_header(shard)
                };
                let headers = (usize::from(view > 10)..4).map(create_header).collect();
                let block = fixture.create_block_at(&parent, view, START_MS + elapsed_ms, headers);
                if block.state.shards[0].term > 0 {
                    return Some((view, block));
                }
                fixture.handle_event(Event::BlockAdopted(block));
                None
            })
            .unwrap();
        let timeout_at_ms = fixture
            .get_state()
            .find_timeout_time_ms(ShardId(0), &block.state);
        let timeout_ms = timeout_at_ms.unwrap() - START_MS;
        fixture.advance_to(timeout_ms - 500);
        fixture.request_verification(view, &block.block.block);
        if let Some(certified_before_ms) = certified_before_ms {
            fixture.advance_to(timeout_ms - certified_before_ms);
            fixture.receive_next_certificate();
        }
        let (elapsed_ms, replies) = fixture.wait_until(Fixture::take_replies);
        assert_eq!(elapsed_ms, timeout_ms);
        replies[0]
    };
    let expected = [true, true, false].map(Reply::Verdict);
    assert_eq!([None, Some(99), Some(100)].map(verify_failover), expected);
}

#[test]
fn withheld_certificate_does_not_end_an_honest_term() {
    // Each of 256 validators forwards two shards at a time.
    let mut fixture = Fixture::start_voting_among(1, 256);
    // Shard 0 stops after ten ticks, until a block replaces its owner.
    let (view, block, headers) = (1..32)
        .find_map(|view| {
            let (parent, time_ms) = (fixture.get_state(), START_MS + (view - 1) * TICK_MS);
            let create_header = |shard| Header {
                chain_time_ms: time_ms,
                ..fixture.create_header(shard)
            };
            let headers = Vec::from_iter((usize::from(view > 10)..4).map(create_header));
            let block = fixture.create_block_at(&parent, view, time_ms, headers.clone());
            if block.state.shards[0].term > 0 {
                return Some((view, block, headers));
            }
            fixture.handle_event(Event::BlockAdopted(block));
            None
        })
        .unwrap();
    let timeout_at_ms = (fixture.get_state()).find_timeout_time_ms(ShardId(0), &block.state);
    fixture.advance_to(timeout_at_ms.unwrap() - START_MS - 200);
    for header in headers.into_iter().chain([fixture.create_header(0)]) {
        fixture.receive_certificates(0, vec![fixture.certify_header(header)]);
    }
    fixture.request_verification(view, &block.block.block);
    let (_, replies) = fixture.wait_until(Fixture::take_replies);
    let submissions = fixture.take_messages::<Submission>(Channel::Submission);
    let is_forwarded = submissions.iter().any(|(_, submission)| {
        matches!(submission, Submission::Certificates(certificates)
            if certificates.iter().any(|certified| certified.header.shard == ShardId(0)))
    });
    assert!(!submissions.is_empty());
    assert!(
        is_forwarded || replies[0] == Reply::Verdict(true),
        "an honest leader is refused for a certificate that it was never sent"
    );
}
