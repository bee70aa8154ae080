//! The path from a stored shard block to its finalization.

use std::sync::Arc;

use rubicon_master::{
    Finality, MasterBlock, Mempool, OwnerEvent, Proposal, TIMING, TickVote,
    VoteSubject::{Finalize, Notarize},
};
use rubicon_network::Channel;
use rubicon_types::{Address, Header, NodeId, OpenRange, QueueKey, ShardId, TICK_MS, encode};

use super::fixture::{CALL, Fixture, Process, SHARD_COUNT, START_MS, create_proposal};
use crate::{
    machine::{Action, ConsensusAction, ConsensusEvent, Event, JournalRecord, Reply},
    message::{ConsensusMessage, LeaderMessage, StoredBlockReport, StoredTimes, TickMessage},
};

impl Fixture {
    pub fn start_voter(&mut self) {
        let validator = self.members.local_validator.unwrap_or(0);
        self.handle_event(Event::VoterStarted(Box::new(self.create_signer(validator))));
    }

    pub fn store_block(&mut self, header: Header) {
        self.handle_event(Event::BlockStored(Box::new(header)));
    }

    pub fn store_blocks(&mut self, shards: &[usize]) {
        for &shard in shards {
            self.store_block(self.create_header(shard));
        }
    }

    /// Takes each tick message's recipients, and the number of blocks that it names.
    pub fn take_tick_messages(&mut self) -> Vec<(Vec<u16>, usize)> {
        let count_blocks = |(recipients, message)| match message {
            TickMessage::Vote { vote, .. } => (recipients, vote.blocks.len()),
            TickMessage::Header(_) => (recipients, 1),
        };
        self.take_messages(Channel::Tick)
            .into_iter()
            .map(count_blocks)
            .collect()
    }

    fn receive_report(&mut self, origin: u16, signer: u16, shard: usize) {
        let header = self.create_header(shard);
        let signature = (self.sign_tick_vote(signer, std::slice::from_ref(&header))).signature;
        let report = StoredBlockReport { header, signature };
        self.receive_message(Channel::StoredBlock, origin, &report);
    }

    fn receive_tick_messages(&mut self, messages: Vec<(u16, TickMessage)>) {
        for (origin, message) in messages {
            if !self.machine.is_reading(Channel::Tick) {
                self.advance_to(self.elapsed_ms + 1);
            }
            self.receive_message(Channel::Tick, origin, &message);
        }
    }

    pub fn receive_tick_votes(&mut self, validators: &[u16], headers: &[Header]) {
        let create_message = |&validator| {
            (
                validator,
                wrap_vote(self.sign_tick_vote(validator, headers)),
            )
        };
        self.receive_tick_messages(validators.iter().map(create_message).collect());
    }

    pub fn receive_headers(&mut self, headers: &[Header]) {
        let create_message = |header: &Header| {
            let owner = self.get_collator(header.shard.index() % 2);
            (owner, TickMessage::Header(Box::new(header.clone())))
        };
        self.receive_tick_messages(headers.iter().map(create_message).collect());
    }

    pub fn request_proposal(&mut self) {
        self.handle_event(ConsensusEvent::ProposalRequested {
            call: CALL,
            view: self.machine.context.get_view(),
            parent_hash: self.get_state().block_hash,
        });
    }

    /// Waits for the requested block, and plays the engine's request to notarize it.
    pub fn notarize_own_block(&mut self, view: u64) -> Proposal {
        let [Reply::Proposal(block_hash)] = self.wait_until(Self::take_replies).1[..] else {
            panic!("the reply is not one block hash");
        };
        let proposal = Proposal {
            view,
            parent_view: view - 1,
            block_hash,
        };
        self.handle_event(ConsensusEvent::VoteRequested(Notarize(proposal)));
        proposal
    }

    pub fn take_proposed_block(&mut self) -> Arc<MasterBlock> {
        match self.take_messages(Channel::Leader).pop() {
            Some((_, LeaderMessage::Proposal(_, block))) => block,
            _ => panic!("the collators have not been sent a proposal"),
        }
    }

    fn take_fetches(&mut self) -> Vec<u16> {
        self.take_actions(|action| match action {
            Action::Consensus(ConsensusAction::FetchProposal { peer, .. }) => Some(*peer),
            _ => None,
        })
    }
}

fn wrap_vote(vote: TickVote) -> TickMessage {
    TickMessage::Vote {
        vote,
        stored_times: StoredTimes::default(),
    }
}

/// The process of validator 0 that does not run consensus, among four validators.
const SECOND_PROCESS: u16 = 6;

/// Validator 0's consensus process at the second tick. All four shards had a block in the first.
fn start_verifier() -> Fixture {
    let mut fixtures = (0..4).map(|term| Fixture::new(Process::Leader(term), 4));
    let mut fixture = fixtures
        .find(|fixture| fixture.members.is_local(0))
        .unwrap();
    fixture.start_voter();
    fixture.store_blocks(&[0, 1, 2, 3]);
    fixture.commit_block(1, &[0, 1, 2, 3]);
    fixture.advance_to(TICK_MS);
    fixture.actions.clear();
    fixture
}

/// The leader of view 2 at the second tick, with a header of each shard.
fn start_leader(validator_count: u16, range_count: usize) -> (Fixture, Vec<Header>) {
    let mut fixture = Fixture::start_voting_among(1, validator_count);
    fixture.commit_block(1, &[0, 1, 2, 3]);
    fixture.advance_to(TICK_MS);
    let mut headers = Vec::from_iter((0..SHARD_COUNT).map(|shard| fixture.create_header(shard)));
    for header in &mut headers {
        let range = OpenRange {
            account: Address::default(),
            from: QueueKey::default(),
            pending_count: 1,
        };
        header.progress.oldest_ranges = vec![range; range_count];
    }
    fixture.receive_headers(&headers);
    fixture.actions.clear();
    (fixture, headers)
}

#[test]
fn verifier_votes_once_it_has_stored_every_running_shard() {
    let mut fixture = start_verifier();
    fixture.store_blocks(&[0, 1, 2]);
    assert_eq!(fixture.take_tick_messages(), []);
    fixture.store_blocks(&[3]);
    assert_eq!(
        fixture.take_tick_messages(),
        [([1, 2].map(|term| fixture.get_term_leader(term)).into(), 4)]
    );
}

#[test]
fn verifier_waits_25_ms_for_the_last_quarter_and_votes_again_for_it() {
    let mut fixture = start_verifier();
    fixture.store_blocks(&[0, 1, 2]);
    let (elapsed_ms, messages) = fixture.wait_until(Fixture::take_tick_messages);
    assert_eq!((elapsed_ms, messages[0].1), (TICK_MS + 25, 3));
    fixture.store_blocks(&[3]);
    assert_eq!(fixture.take_tick_messages()[0].1, 4);
}

#[test]
fn second_process_reports_each_block_and_votes_only_while_its_consensus_process_is_unreachable() {
    let mut fixture = Fixture::new(Process::Verifier, 4);
    fixture.start_voter();
    fixture.store_blocks(&[0, 1]);
    let reports = fixture.take_messages::<StoredBlockReport>(Channel::StoredBlock);
    assert_eq!(reports.len(), 2);
    for (recipients, StoredBlockReport { header, signature }) in reports {
        assert_eq!(recipients, [0]);
        assert_eq!(signature, fixture.sign_tick_vote(0, &[header]).signature);
    }
    fixture.advance_to(300);
    assert_eq!(fixture.take_tick_messages(), []);
    fixture.set_unreachable(&[0]);
    let [(recipients, block_count)] = &fixture.take_tick_messages()[..] else {
        panic!("the process has not sent exactly one vote");
    };
    let reachable_leader = fixture.get_term_leader((fixture.get_term_leader(0) == 0).into());
    assert_eq!((recipients[0], *block_count), (reachable_leader, 2));
}

#[test]
fn one_vote_lists_the_blocks_of_all_processes_of_a_validator() {
    let mut fixture = start_verifier();
    fixture.store_blocks(&[0, 1, 2]);
    assert_eq!(fixture.take_tick_messages(), []);
    fixture.receive_report(SECOND_PROCESS, 0, 3);
    assert_eq!(
        fixture.take_tick_messages(),
        [([1, 2].map(|term| fixture.get_term_leader(term)).into(), 4)]
    );
}

#[test]
fn vote_omits_a_report_with_a_wrong_origin_shard_or_key() {
    let mut fixture = start_verifier();
    fixture.store_blocks(&[0, 1]);
    fixture.receive_report(1, 0, 3);
    fixture.receive_report(SECOND_PROCESS, 0, 2);
    fixture.receive_report(SECOND_PROCESS, 1, 3);
    assert_eq!(
        fixture.take_mutes(),
        [(Channel::StoredBlock, SECOND_PROCESS)]
    );
    assert_eq!(fixture.wait_until(Fixture::take_tick_messages).1[0].1, 2);
}

#[test]
fn no_block_waits_over_150_ms_for_its_vote() {
    let mut fixture = start_verifier();
    fixture.store_blocks(&[0]);
    assert_eq!(
        fixture.wait_until(Fixture::take_tick_messages).0,
        TICK_MS + 150
    );
}

#[test]
fn votes_and_headers_go_to_the_next_leader_at_once_and_to_its_successor_unless_they_become_final() {
    let mut collator = Fixture::new(Process::Collator, 7);
    collator.handle_event(Event::HeaderSubmitted(Box::new(collator.create_header(0))));
    let mut verifier = Fixture::new(Process::Leader(6), 7);
    verifier.start_voter();
    verifier.store_blocks(&[0]);
    for mut fixture in [collator, verifier] {
        let delay_ms = TIMING.parent_finality_timeout_ms
            + fixture.machine.context.round_trip.get_allowance_ms(1);
        let leaders = Vec::from_iter((0..7).map(|term| fixture.get_term_leader(term)));
        assert_eq!(fixture.take_tick_messages()[0].0[..2], leaders[..2]);
        let start_ms = fixture.elapsed_ms;
        fixture.set_unreachable(&leaders[..3]);
        assert_eq!(fixture.take_tick_messages(), [(vec![leaders[3]], 1)]);
        let (elapsed_ms, messages) = fixture.wait_until(Fixture::take_tick_messages);
        assert_eq!(
            (elapsed_ms - start_ms, messages),
            (delay_ms, vec![(vec![leaders[4]], 1)])
        );
        fixture.commit_block(4, &[]);
        assert_eq!(fixture.take_tick_messages(), []);
        fixture.commit_block(5, &[0]);
        fixture.advance_to(10 * TICK_MS);
        assert_eq!(fixture.take_tick_messages(), []);
    }
}

#[test]
fn owner_learns_that_its_block_is_final_but_not_that_another_is() {
    let mut fixture = Fixture::new(Process::Collator, 4);
    let (winner, mut loser) = (fixture.create_header(0), fixture.create_header(2));
    loser.chain_time_ms += TICK_MS;
    for header in [winner.clone(), loser] {
        fixture.handle_event(Event::HeaderSubmitted(Box::new(header)));
    }
    fixture.commit_block(1, &[0, 2]);
    let expected = OwnerEvent::Finalized {
        shard: ShardId(0),
        block_hash: winner.hash(),
        certified_at_ms: START_MS + 7,
    };
    assert_eq!(fixture.take_owner_events(), [expected]);
}

#[test]
fn leader_proposes_once_a_quorum_lists_a_block_of_every_running_shard() {
    let (mut fixture, headers) = start_leader(4, 0);
    fixture.request_proposal();
    fixture.receive_tick_votes(&[0, 1], &headers);
    assert_eq!(fixture.take_replies(), []);
    fixture.receive_tick_votes(&[2], &headers);
    let proposal = fixture.notarize_own_block(2);
    assert_eq!(fixture.elapsed_ms, TICK_MS);
    assert_eq!(
        fixture.take_votes(),
        [(vec![0, 1, 2, 3], Notarize(proposal))]
    );
    assert_eq!(fixture.take_proposed_block().headers.len(), SHARD_COUNT);
}

#[test]
fn leader_waits_20_ms_or_a_third_of_a_round_trip_for_the_last_quarter_of_the_shards() {
    for (round_trip_ms, expected_ms) in [(0, 20), (210, 70)] {
        let (mut fixture, headers) = start_leader(4, 0);
        fixture.answer_probes(&[(fixture.get_term_leader(2), Some(round_trip_ms))]);
        fixture.request_proposal();
        fixture.receive_tick_votes(&[0, 1, 2], &headers[..3]);
        fixture.notarize_own_block(2);
        assert_eq!(fixture.elapsed_ms, TICK_MS + expected_ms);
        assert_eq!(fixture.take_proposed_block().headers.len(), 3);
    }
}

#[test]
fn validator_without_a_vote_for_most_of_a_block_is_late() {
    let (fixture, headers) = start_leader(4, 0);
    let (config, mut mempool) = (
        &fixture.members.epoch.config,
        Mempool::new(&fixture.members.genesis),
    );
    for (validator, block_count) in [(0, 4), (1, 1), (2, 2)] {
        let vote = fixture.sign_tick_vote(validator, &headers[..block_count]);
        mempool.insert_tick_vote(config, vote, [], 0);
    }
    for (shards, expected) in [(&[0, 1, 2, 3][..], &[1, 3][..]), (&[3], &[])] {
        let block = fixture.create_block(2, shards).block;
        assert_eq!(mempool.list_late_voters(config, &block.block), expected);
    }
}

#[test]
fn cancelled_request_builds_no_block() {
    let (mut fixture, headers) = start_leader(4, 0);
    fixture.request_proposal();
    fixture.handle_event(ConsensusEvent::CallCancelled(CALL));
    fixture.receive_tick_votes(&[0, 1, 2], &headers);
    assert_eq!(fixture.take_replies(), []);
}

#[test]
fn invalid_or_replayed_tick_vote_mutes_its_origin_and_spoils_no_batch() {
    let (mut fixture, headers) = start_leader(7, 0);
    let mut votes =
        Vec::from_iter((0..7).map(|validator| fixture.sign_tick_vote(validator, &headers)));
    votes[5].signature.0[0] ^= 1;
    votes[6] = votes[0].clone();
    for (origin, vote) in (0..).zip(votes) {
        let event = Event::MessageReceived(
            Channel::Tick,
            NodeId(origin),
            encode(&wrap_vote(vote)).into(),
        );
        fixture.machine.handle_event(fixture.get_now(), event);
    }
    fixture.request_proposal();
    assert_eq!(
        fixture.take_mutes(),
        [(Channel::Tick, 6), (Channel::Tick, 5)]
    );
    fixture.notarize_own_block(2);
    let block = fixture.take_proposed_block();
    assert_eq!(
        Vec::from_iter(block.headers[0].signers.iter()),
        [0, 1, 2, 3, 4]
    );
}

#[test]
fn tick_messages_of_a_large_set_are_read_once_per_millisecond() {
    for (validator_count, expected) in [(32, true), (33, false)] {
        let (mut fixture, _) = start_leader(validator_count, 0);
        assert_eq!(fixture.machine.is_reading(Channel::Tick), expected);
        fixture.advance_to(fixture.elapsed_ms + 1);
        assert!(fixture.machine.is_reading(Channel::Tick));
    }
}

#[test]
fn large_proposal_is_relayed_and_also_sent_without_the_headers_that_each_voter_has() {
    let (mut leader, headers) = start_leader(150, 64);
    let mut voter = Fixture::start_voting_among(2, 150);
    let mut voters = leader.list_validators();
    voters.sort_by_key(|&validator| !voter.members.is_local(validator));
    leader.receive_tick_votes(&voters[..101], &headers);
    leader.request_proposal();
    let proposal = leader.notarize_own_block(2);
    let is_relayed = |action: &Action| matches!(action, Action::Multicast(Channel::Consensus, ..));
    assert_eq!(
        leader
            .actions
            .iter()
            .filter(|action| is_relayed(action))
            .count(),
        1
    );
    let (recipients, message) = leader.take_messages(Channel::Consensus).pop().unwrap();
    assert!(matches!(message, ConsensusMessage::CompactProposal(..)));
    assert_eq!(recipients.len(), 101);

    voter.commit_block(1, &[0, 1, 2, 3]);
    voter.advance_to(TICK_MS);
    voter.start_voter();
    headers
        .into_iter()
        .for_each(|header| voter.store_block(header));
    voter.receive_message(Channel::Consensus, leader.members.local_id.0, &message);
    voter.handle_event(ConsensusEvent::VerificationRequested {
        call: CALL,
        view: 2,
        parent_hash: voter.get_state().block_hash,
        block_hash: proposal.block_hash,
    });
    assert_eq!(voter.take_replies(), [Reply::Verdict(true)]);
}

#[test]
fn voter_refuses_a_time_over_2_s_behind_and_waits_while_it_is_over_1_s_ahead() {
    for (offset_ms, expected) in [
        (-2_000, (0, true)),
        (-2_001, (0, false)),
        (1_000, (0, true)),
        (1_700, (700, true)),
    ] {
        let mut fixture = Fixture::start_voting(1);
        let time_ms = START_MS.strict_add_signed(offset_ms);
        let block = fixture
            .create_block_at(&fixture.get_state(), 1, time_ms, Vec::new())
            .block;
        assert_eq!(
            fixture.verify_proposal(1, &block.block),
            expected,
            "{offset_ms} ms"
        );
    }
}

#[test]
fn voter_refuses_a_block_that_does_not_apply_or_has_an_invalid_signature() {
    let corruptions: [fn(&mut MasterBlock); 3] = [
        |_| {},
        |block| block.state_hash.0[0] ^= 1,
        |block| block.tick_votes.votes[0].signature.0[0] ^= 1,
    ];
    let verdicts = corruptions.map(|corrupt| {
        let mut fixture = Fixture::start_voting(1);
        let mut block = fixture.create_block(1, &[0]).block.block.clone();
        corrupt(&mut block);
        fixture.verify_proposal(1, &block).1
    });
    assert_eq!(verdicts, [true, false, false]);
}

#[test]
fn voter_accepts_a_block_only_after_its_signature_check() {
    let mut fixture = Fixture::start_voting(1);
    fixture.holds_jobs = true;
    fixture.request_verification(1, &fixture.create_block(1, &[0]).block.block);
    assert_eq!(fixture.take_replies(), []);
    assert_eq!(fixture.run_jobs(), 1);
    assert_eq!(fixture.take_replies(), [Reply::Verdict(true)]);
}

#[test]
fn only_the_first_proposal_of_the_leader_with_a_possible_height_reaches_the_engine() {
    let mut fixture = Fixture::start_voting(1);
    let block = fixture.create_block(1, &[]).block.block.clone();
    let too_high = MasterBlock {
        height: 2,
        ..block.clone()
    };
    let other_peer = fixture.get_term_leader(2);
    let vote = fixture.sign_vote(other_peer, Notarize(create_proposal(1, &block)));
    let message = ConsensusMessage::Proposal(vote, Arc::new(block.clone()), Vec::new());
    fixture.receive_message(Channel::Consensus, other_peer, &message);
    fixture.receive_proposal(1, &too_high);
    fixture.receive_proposal(33, &block);
    let expected = fixture.receive_proposal(1, &block);
    fixture.receive_proposal(1, &fixture.create_block(1, &[0]).block.block);
    let delivered = fixture.take_actions(|action| match action {
        Action::Consensus(ConsensusAction::DeliverVote(peer, vote)) => Some((*peer, vote.subject)),
        _ => None,
    });
    assert_eq!(
        delivered,
        [(fixture.get_term_leader(0), Notarize(expected))]
    );
}

#[test]
fn finalize_vote_follows_one_sync_of_block_notarization_and_vote_which_covers_the_next_notarize_vote()
 {
    let mut fixture = Fixture::start_voting(2);
    let block = fixture.create_block(1, &[]).block.block.clone();
    let proposal = fixture.receive_proposal(1, &block);
    fixture.report_certificate(Notarize(proposal));
    fixture.holds_syncs = true;
    fixture.handle_event(ConsensusEvent::VoteRequested(Finalize(proposal)));
    let next_proposal = create_proposal(2, &MasterBlock::default());
    fixture.handle_event(ConsensusEvent::VoteRequested(Notarize(next_proposal)));
    let log_actions = fixture.take_actions(|action| match action {
        Action::Consensus(ConsensusAction::AppendRecord(record)) => Some(Ok(record.clone())),
        Action::Consensus(ConsensusAction::SyncLog(number)) => Some(Err(*number)),
        _ => None,
    });
    let expected = [
        Ok(JournalRecord::Block(Arc::new(block))),
        Ok(JournalRecord::Certificate(
            fixture.create_certificate(Notarize(proposal)),
        )),
        Ok(JournalRecord::Vote(Finalize(proposal))),
        Err(1),
    ];
    assert_eq!(log_actions, expected);
    assert_eq!(fixture.take_votes(), []);
    fixture.handle_event(ConsensusEvent::LogSynced(1));
    let expected = [(0, Finalize(proposal)), (1, Notarize(next_proposal))]
        .map(|(term, vote)| (vec![fixture.get_term_leader(term)], vote));
    assert_eq!(fixture.take_votes(), expected);
}

#[test]
fn only_the_leader_sends_certificates_and_collators_get_a_finalization_first() {
    for (term, expected) in [
        (
            0,
            &[Channel::Consensus, Channel::Leader, Channel::Consensus][..],
        ),
        (1, &[]),
    ] {
        let mut fixture = Fixture::start_voting(term);
        let proposal = fixture.receive_proposal(1, &fixture.create_block(1, &[]).block.block);
        fixture.report_certificate(Notarize(proposal));
        fixture.report_certificate(Finalize(proposal));
        let channels = fixture.take_actions(|action| match action {
            Action::Send(channel, ..) => Some(*channel),
            _ => None,
        });
        assert_eq!(channels, expected);
        assert_eq!(fixture.get_state().block_hash, proposal.block_hash);
    }
}

#[test]
fn missing_ancestor_is_fetched_after_30_ms_and_proved_through_its_descendant() {
    let mut fixture = Fixture::start_voting(1);
    let parent = fixture.create_block(1, &[]);
    let child = fixture.create_block_at(&parent.state, 2, START_MS, Vec::new());
    let proposal = fixture.receive_proposal(2, &child.block.block);
    fixture.report_certificate(Finalize(proposal));
    assert_eq!(fixture.wait_until(Fixture::take_fetches).0, 30);
    let (elapsed_ms, peers) = fixture.wait_until(Fixture::take_fetches);
    assert_eq!(elapsed_ms, 360);
    for block in [&child, &parent] {
        assert_eq!(fixture.get_state().height, 0);
        fixture.handle_event(ConsensusEvent::ProposalFetched {
            peer: peers[0],
            hash: parent.state.block_hash,
            response: Some(Some(Arc::new(block.block.block.clone()))),
        });
    }
    let descendant_counts = fixture.take_actions(|action| match action {
        Action::Commit(head) => {
            let block = head.block.as_ref()?;
            Some(Finality::decode(&block.proof).unwrap().descendants.len())
        }
        _ => None,
    });
    assert_eq!(descendant_counts, [1, 0]);
}

#[test]
fn peer_that_lacks_a_notarized_block_is_asked_for_its_head() {
    let mut fixture = Fixture::start_voting(1);
    let block = fixture.create_block(1, &[]);
    let hash = block.state.block_hash;
    fixture.handle_event(ConsensusEvent::CertificationRequested(CALL, hash));
    let peer = fixture.wait_until(Fixture::take_fetches).1[0];
    let response = Some(None);
    fixture.handle_event(ConsensusEvent::ProposalFetched {
        peer,
        hash,
        response,
    });
    let request = fixture.take_update_requests()[0];
    assert_eq!((request.provider, fixture.take_replies()), (peer, vec![]));
    fixture.answer_update(request, &[block]);
    assert_eq!(fixture.take_replies(), [Reply::Verdict(true)]);
}
