//! Site collectors, what collators learn from them, and the connections to them.

use std::sync::Arc;

use rubicon_master::{
    Finality, Readiness, ShardEntry,
    VoteSubject::{self, Finalize, Notarize, Nullify},
};
use rubicon_network::Channel;
use rubicon_types::{Header, ShardId};

use super::fixture::{Fixture, Process, START_MS, derive_key};
use crate::{
    machine::{Action, ConsensusEvent, Event},
    message::{Checkpoint, ConsensusMessage, LeaderMessage},
};

const VALIDATOR_COUNT: u16 = 9;
const SITE_COUNT: u16 = 3;

fn start_validator(term: u64) -> Fixture {
    Fixture::start_voting_in_sites(term, VALIDATOR_COUNT, SITE_COUNT)
}

fn start_collator() -> Fixture {
    Fixture::new_in_sites(Process::Collator, VALIDATOR_COUNT, SITE_COUNT)
}

impl Fixture {
    /// The validators of each site other than the first leader's, in the order in which they lead.
    fn list_other_sites(&self) -> [Vec<u16>; 2] {
        let leaders =
            Vec::from_iter((0..VALIDATOR_COUNT).map(|term| self.get_term_leader(term.into())));
        let mut sites = [1, 2].map(|offset| {
            let is_member =
                |leader: &u16| leader % SITE_COUNT == (leaders[0] + offset) % SITE_COUNT;
            Vec::from_iter(leaders.iter().copied().filter(is_member))
        });
        sites.sort_by_key(|site| leaders.iter().position(|leader| *leader == site[0]));
        sites
    }

    pub fn receive_leader_proposal(&mut self, origin: u16, view: u64, block: &Checkpoint) {
        let message = LeaderMessage::Proposal(view, Arc::new(block.block.block.clone()));
        self.receive_message(Channel::Leader, origin, &message);
    }

    fn receive_leader_certificate(&mut self, origin: u16, subject: VoteSubject, is_forged: bool) {
        let mut certificate = self.create_certificate(subject);
        certificate.signatures[0].1.0[0] ^= u8::from(is_forged);
        self.receive_message(
            Channel::Leader,
            origin,
            &LeaderMessage::Certificate(certificate),
        );
    }

    fn take_proposed_heights(&mut self) -> Vec<u64> {
        self.take_actions(|action| match action {
            Action::PublishProposedHeight(height) => Some(*height),
            _ => None,
        })
    }

    fn take_connections(&mut self) -> Vec<u16> {
        self.take_actions(|action| match action {
            Action::Connect(peer) => Some(peer.0),
            _ => None,
        })
    }
}

#[test]
fn proposal_names_the_first_unsuspected_upcoming_leader_of_each_other_site() {
    let mut fixture = start_validator(0);
    let [first_site, second_site] = fixture.list_other_sites();
    fixture.set_unreachable(&[second_site[0]]);
    fixture.request_proposal();
    fixture.notarize_own_block(1);
    let Some((_, ConsensusMessage::Proposal(.., collectors))) =
        fixture.take_messages(Channel::Consensus).pop()
    else {
        panic!("the validators have not been sent a proposal");
    };
    assert_eq!(collectors, [first_site[0], second_site[1]]);
}

#[test]
fn votes_go_to_the_leader_and_at_most_one_named_collector_of_each_other_site() {
    let mut fixture = start_validator(1);
    let (leader, [first_site, second_site]) =
        (fixture.get_term_leader(0), fixture.list_other_sites());
    let named = vec![
        u16::MAX,
        leader,
        first_site[2],
        first_site[0],
        second_site[1],
    ];
    let proposal =
        fixture.receive_proposal_naming(1, &fixture.create_block(1, &[]).block.block, named);
    fixture.handle_event(ConsensusEvent::VoteRequested(Notarize(proposal)));
    fixture.report_certificate(Notarize(proposal));
    fixture.handle_event(ConsensusEvent::VoteRequested(Finalize(proposal)));
    let recipients = vec![leader, first_site[2], second_site[1]];
    assert_eq!(
        fixture.take_votes(),
        [Notarize(proposal), Finalize(proposal)].map(|vote| (recipients.clone(), vote))
    );
}

#[test]
fn named_collector_sends_certificates_only_to_its_site_and_a_finalization_to_its_collators_first() {
    let mut fixtures = (1..).map(start_validator);
    // Collator 0 is node 9, and collator 1 is node 10.
    let leader_site = start_validator(0).members.local_id.0 % SITE_COUNT;
    let site = u16::from(leader_site == 0);
    let mut fixture = fixtures
        .find(|fixture| fixture.members.local_id.0 % SITE_COUNT == site)
        .unwrap();
    let (block, local) = (
        fixture.create_block(1, &[]).block,
        fixture.members.local_id.0,
    );
    let proposal = fixture.receive_proposal_naming(1, &block.block, vec![local]);
    fixture.report_certificate(Notarize(proposal));
    fixture.report_certificate(Finalize(proposal));
    let sends = fixture.take_actions(|action| match action {
        Action::Send(channel, recipients, _) => {
            Some((*channel, Vec::from_iter(recipients.iter().map(|id| id.0))))
        }
        _ => None,
    });
    let to_validators = (Channel::Consensus, vec![site, site + 3, site + 6]);
    let to_collators = (Channel::Leader, vec![fixture.get_collator(site.into())]);
    assert_eq!(sends, [to_validators.clone(), to_collators, to_validators]);
}

#[test]
fn nullify_votes_reach_every_site_and_the_nullification_reaches_collators() {
    let mut fixture = Fixture::start_voting_in_sites(1, 12, 6);
    let (recipients, _) = fixture.wait_until(Fixture::take_votes).1.remove(0);
    let leader_site = fixture.get_term_leader(0) % 6;
    assert!(
        (0..6).all(|site| site == leader_site || recipients.iter().any(|peer| peer % 6 == site))
    );
    let vote = ConsensusMessage::CollectedVote(fixture.sign_vote(recipients[1], Nullify(1)));
    fixture.receive_message(Channel::Consensus, recipients[1], &vote);
    fixture.report_certificate(Nullify(1));
    let messages = fixture.take_messages::<LeaderMessage>(Channel::Leader);
    assert_eq!(messages[0].0.len(), 2);
}

#[test]
fn headers_go_to_the_leader_two_successors_and_a_leader_of_each_other_site() {
    let mut fixture = start_collator();
    fixture.handle_event(Event::HeaderSubmitted(Box::new(fixture.create_header(0))));
    let [first_site, second_site] = fixture.list_other_sites();
    let mut expected = Vec::from([0, 1, 2].map(|term| fixture.get_term_leader(term)));
    for collector in [first_site[0], second_site[0]] {
        if !expected.contains(&collector) {
            expected.push(collector);
        }
    }
    assert_eq!(fixture.take_tick_messages(), [(expected, 1)]);
}

#[test]
fn collator_takes_a_finalization_from_a_collector_even_after_a_forged_one() {
    let mut fixture = start_collator();
    let (block, [first_site, second_site]) =
        (fixture.create_block(1, &[]), fixture.list_other_sites());
    let subject = Finality::decode(&block.block.proof)
        .unwrap()
        .finalization
        .subject;
    fixture.receive_leader_proposal(fixture.get_term_leader(0), 1, &block);
    fixture.receive_leader_certificate(first_site[0], subject, true);
    assert_eq!(fixture.take_mutes(), [(Channel::Leader, first_site[0])]);
    fixture.receive_leader_certificate(second_site[2], subject, false);
    assert_eq!(fixture.get_state().height, 1);
}

#[test]
fn only_a_valid_nullification_makes_a_collator_resend_to_the_new_leader_and_take_its_block() {
    let mut fixture = Fixture::new(Process::Collator, 4);
    fixture.handle_event(Event::HeaderSubmitted(Box::new(fixture.create_header(0))));
    let (epoch_id, key) = (
        fixture.members.epoch.id,
        derive_key(fixture.get_collator(0)),
    );
    let readiness = Readiness::sign(&epoch_id, &key, 0, ShardId(1), 0, 0, 0);
    fixture.handle_event(Event::ReadinessSubmitted(readiness));
    fixture.actions.clear();
    let (leader, view) = (fixture.get_term_leader(2), 3);
    fixture.receive_leader_certificate(0, Nullify(view - 1), true);
    assert_eq!(fixture.take_mutes(), [(Channel::Leader, 0)]);
    assert_eq!(fixture.take_tick_messages(), []);
    fixture.receive_leader_certificate(1, Nullify(view - 1), false);
    assert_eq!(fixture.take_tick_messages(), [(vec![leader], 1)]);
    assert_eq!(
        fixture.take_messages::<Readiness>(Channel::Submission)[0].0[0],
        leader
    );
    fixture.receive_leader_proposal(leader, view, &fixture.create_block(view, &[0, 1]));
    assert_eq!(fixture.take_proposed_heights(), [1]);
}

/// Consecutive children of the head from `time_ms`, with these numbers of shards.
fn create_branch(fixture: &Fixture, time_ms: u64, shard_counts: &[usize]) -> Vec<Checkpoint> {
    let mut parent = fixture.get_state();
    let create_child = |(view, &shard_count)| {
        let create_header = |entry: &ShardEntry| Header {
            height: entry.header.height + 1,
            parent_hash: entry.header_hash,
            chain_time_ms: START_MS + view,
            ..fixture.create_header(entry.header.shard.index())
        };
        let headers = parent.shards[..shard_count].iter().map(create_header);
        let child = fixture.create_block_at(&parent, view, time_ms + view, headers.collect());
        parent = Arc::clone(&child.state);
        child
    };
    (1..).zip(shard_counts).map(create_child).collect()
}

#[test]
fn proposed_height_skips_an_empty_block() {
    let mut fixture = Fixture::new(Process::Collator, 4);
    for (view, block) in (1..).zip(create_branch(&fixture, START_MS, &[3, 0, 1])) {
        fixture.receive_leader_proposal(fixture.get_term_leader(view - 1), view, &block);
    }
    assert_eq!(fixture.take_proposed_heights(), [1, 3]);
}

#[test]
fn proposed_height_counts_only_proposals_of_begun_views_that_extend_the_head() {
    let mut fixture = Fixture::new(Process::Collator, 4);
    let leaders = [0, 1, 2, 3].map(|term| fixture.get_term_leader(term));
    let blocks = create_branch(&fixture, START_MS, &[2, 2, 2]);
    fixture.receive_leader_proposal(leaders[1], 1, &blocks[0]);
    fixture.receive_leader_proposal(leaders[3], 4, &blocks[0]);
    fixture.receive_leader_proposal(leaders[1], 2, &blocks[1]);
    assert_eq!(fixture.take_proposed_heights(), [0; 0]);
    fixture.receive_leader_proposal(leaders[0], 1, &blocks[0]);
    assert_eq!(fixture.take_proposed_heights(), [2]);
    fixture.receive_leader_proposal(
        leaders[2],
        3,
        &create_branch(&fixture, START_MS + 1, &[2, 2, 2])[2],
    );
    assert_eq!(fixture.take_proposed_heights(), [0; 0]);
}

#[test]
fn collators_and_consensus_processes_contact_every_validator_every_10_s() {
    for (process, expected_count) in [
        (Process::Collator, 40),
        (Process::Leader(0), 39),
        (Process::Verifier, 0),
    ] {
        let mut fixture = Fixture::new(process, 40);
        for end_ms in [10_000, 20_000] {
            fixture.advance_to(end_ms);
            let mut peers = fixture.take_connections();
            assert_eq!(peers.len(), expected_count);
            peers.sort_unstable();
            assert!(peers.is_sorted_by(|left, right| left < right));
        }
    }
}

#[test]
fn unreachable_upcoming_leader_is_dialed_each_tick() {
    let mut fixture = Fixture::new(Process::Collator, 10);
    fixture.advance_to(6_100);
    let [near_leader, far_leader] = [6, 7].map(|term| fixture.get_term_leader(term));
    fixture.set_unreachable(&[near_leader, far_leader]);
    fixture.take_connections();
    fixture.advance_to(7_300);
    assert_eq!(fixture.take_connections(), [near_leader; 2]);
}

#[test]
fn collator_subscribes_to_a_validator_of_its_site() {
    for site_count in 2..=5 {
        let mut fixture = Fixture::new_in_sites(Process::Collator, 10, site_count);
        let provider = fixture.take_update_requests()[0].provider;
        assert_eq!(provider % site_count, fixture.get_collator(0) % site_count);
    }
}
