//! Subscriptions, pushed blocks, catching up, and halting on a fork.

use std::sync::Arc;

use rubicon_master::{
    Finality, ForkEvidence, ProvenBlock,
    VoteSubject::{Finalize, Notarize},
};
use rubicon_network::Channel;
use rubicon_types::NodeId;

use super::fixture::{CALL, Fixture, Process, START_MS};
use crate::{
    machine::{Action, ConsensusEvent, Event, Reply, UpdatePurpose, UpdateRequest},
    message::{Checkpoint, LeaderMessage, Update},
};

/// The response of a synced provider whose head is at `height`.
fn create_update(height: u64) -> Update {
    Update {
        is_synced: true,
        wait_reason: None,
        height,
        blocks: Vec::new(),
        checkpoint: None,
        common_block: None,
    }
}

fn is_subscribing(request: UpdateRequest) -> bool {
    matches!(
        request.purpose,
        UpdatePurpose::Subscription {
            is_subscribing: true,
            ..
        }
    )
}

fn forge_proof(mut checkpoint: Checkpoint) -> Checkpoint {
    *Arc::make_mut(&mut checkpoint.block)
        .proof
        .0
        .last_mut()
        .unwrap() ^= 1;
    checkpoint
}

impl Fixture {
    pub fn take_update_requests(&mut self) -> Vec<UpdateRequest> {
        self.take_actions(|action| match action {
            Action::FetchUpdate(request) => Some(*request),
            _ => None,
        })
    }

    /// Responds as a synced provider that has `blocks` after the requested height.
    pub fn answer_update(&mut self, request: UpdateRequest, blocks: &[Checkpoint]) {
        let update = Update {
            blocks: blocks
                .iter()
                .map(|entry| Arc::clone(&entry.block))
                .collect(),
            ..create_update(request.height + blocks.len() as u64)
        };
        self.handle_event(Event::UpdateFetched(request, Some(Box::new(update))));
    }

    /// Plays a caller's request for an update, and the provider's response.
    fn receive_update(&mut self, update: Update) {
        self.handle_event(Event::UpdateRequested(CALL, 1));
        let request = self.take_update_requests().pop().unwrap();
        self.handle_event(Event::UpdateFetched(request, Some(Box::new(update))));
    }

    fn wait_for_subscription(&mut self) -> (u64, UpdateRequest) {
        let (elapsed_ms, requests) = self.wait_until(Self::take_update_requests);
        assert!(matches!(
            requests[0].purpose,
            UpdatePurpose::Subscription { .. }
        ));
        (elapsed_ms, requests[0])
    }

    /// Creates `count` empty blocks after the head. Different values of `time_ms` give different chains.
    pub fn create_blocks(&self, count: u64, time_ms: u64) -> Vec<Checkpoint> {
        let mut parent = self.get_state();
        let create_child = |_| {
            let block = self.create_block_at(&parent, parent.height + 1, time_ms, Vec::new());
            parent = Arc::clone(&block.state);
            block
        };
        (0..count).map(create_child).collect()
    }

    fn is_halted(&self) -> bool {
        self.actions
            .iter()
            .any(|action| matches!(action, Action::Halt(_)))
    }
}

/// A verifier process that has subscribed to its own validator.
fn start_follower() -> Fixture {
    let mut fixture = Fixture::new(Process::Verifier, 4);
    let (_, request) = fixture.wait_for_subscription();
    assert_eq!(request.provider, 0);
    fixture.answer_update(request, &[]);
    fixture
}

#[test]
fn follower_is_synced_only_once_a_synced_provider_has_proved_its_height() {
    let unsynced = Update {
        is_synced: false,
        ..create_update(0)
    };
    for (update, expected) in [
        (unsynced, false),
        (create_update(1), false),
        (create_update(0), true),
    ] {
        let mut fixture = Fixture::new(Process::Verifier, 4);
        let (_, request) = fixture.wait_for_subscription();
        fixture.handle_event(Event::UpdateFetched(request, Some(Box::new(update))));
        let is_synced = fixture
            .actions
            .iter()
            .any(|action| matches!(action, Action::MarkSynced));
        assert_eq!(is_synced, expected);
    }
}

#[test]
fn subscription_is_renewed_each_second_while_blocks_arrive() {
    let mut fixture = start_follower();
    fixture.advance_to(500);
    fixture.receive_message(Channel::FinalBlock, 0, &fixture.create_block(1, &[]).block);
    let (elapsed_ms, request) = fixture.wait_for_subscription();
    assert_eq!(
        (elapsed_ms, request.provider, request.height),
        (1_000, 0, 1)
    );
}

#[test]
fn follower_changes_provider_after_700_ms_without_a_block_and_returns_when_it_can() {
    let mut fixture = start_follower();
    let (elapsed_ms, request) = fixture.wait_for_subscription();
    assert!(elapsed_ms == 700 && request.provider != 0);
    let substitute = request.provider;
    fixture.answer_update(request, &[fixture.create_block(1, &[])]);
    let (elapsed_ms, request) = fixture.wait_for_subscription();
    assert_eq!((elapsed_ms, request.provider), (700, substitute));
    assert!(is_subscribing(request));
    fixture.answer_update(request, &[]);
    for expected in [(1_000, substitute), (1_000, 0)] {
        let (elapsed_ms, request) = fixture.wait_for_subscription();
        assert_eq!((elapsed_ms, request.provider), expected);
        fixture.answer_update(request, &[fixture.create_block(request.height + 1, &[])]);
    }
    fixture.advance_to(1_500);
    fixture.commit_block(4, &[]);
    assert_eq!(fixture.wait_for_subscription().1.provider, 0);
}

#[test]
fn follower_polls_other_validators_but_keeps_one_provider_while_the_chain_stalls() {
    let (mut fixture, mut poll_count) = (start_follower(), 0);
    while fixture.elapsed_ms < 4_000 {
        let (_, request) = fixture.wait_for_subscription();
        match is_subscribing(request) {
            true => assert_eq!(request.provider, 0),
            false => poll_count += 1,
        }
        fixture.answer_update(request, &[]);
    }
    assert!(poll_count >= 8, "{poll_count} polls");
}

#[test]
fn follower_changes_provider_when_the_connection_fails() {
    let mut fixture = start_follower();
    fixture.set_unreachable(&[0, 1, 2]);
    let (elapsed_ms, request) = fixture.wait_for_subscription();
    assert_eq!((elapsed_ms, request.provider), (100, 3));
}

#[test]
fn another_peer_is_asked_after_a_timeout_and_the_late_response_is_still_used() {
    let mut fixture = start_follower();
    let (start_ms, slow_request) = fixture.wait_for_subscription();
    let (elapsed_ms, request) = fixture.wait_for_subscription();
    assert_eq!(elapsed_ms - start_ms, 400);
    assert_ne!(request.provider, slow_request.provider);
    fixture.answer_update(slow_request, &fixture.create_blocks(8, START_MS));
    assert_eq!(fixture.get_state().height, 8);
}

#[test]
fn pushed_block_is_committed_only_with_a_valid_proof_and_verified_once() {
    let mut fixture = start_follower();
    let block = fixture.create_block(1, &[]);
    fixture.receive_message(Channel::FinalBlock, 1, &forge_proof(block.clone()).block);
    assert_eq!(
        (fixture.get_state().height, fixture.take_mutes()),
        (0, vec![(Channel::FinalBlock, 1)])
    );
    for expected_job_count in [1, 0] {
        fixture.holds_jobs = true;
        fixture.receive_message(Channel::FinalBlock, 0, &block.block);
        assert_eq!(
            fixture.machine.is_reading(Channel::FinalBlock),
            expected_job_count == 0
        );
        assert_eq!(fixture.run_jobs(), expected_job_count);
    }
    assert_eq!(
        (fixture.get_state(), fixture.take_mutes()),
        (block.state, vec![])
    );
}

#[test]
fn gap_below_a_pushed_block_is_fetched_before_the_next_one_is_read() {
    let mut fixture = start_follower();
    let blocks = fixture.create_blocks(3, START_MS);
    fixture.receive_message(Channel::FinalBlock, 2, &blocks[2].block);
    let request = fixture.take_update_requests()[0];
    assert_eq!(
        (
            request.provider,
            fixture.machine.is_reading(Channel::FinalBlock)
        ),
        (2, false)
    );
    fixture.answer_update(request, &blocks);
    assert_eq!(
        (
            fixture.get_state().height,
            fixture.machine.is_reading(Channel::FinalBlock)
        ),
        (3, true)
    );
}

#[test]
fn collator_takes_a_proposal_only_from_the_leader_and_only_with_a_valid_finalization() {
    for (term, is_forged, expected_height) in [(0, false, 1), (0, true, 0), (1, false, 0)] {
        let mut fixture = Fixture::new(Process::Collator, 4);
        let (origin, mut block) = (fixture.get_term_leader(term), fixture.create_block(1, &[]));
        if is_forged {
            block = forge_proof(block);
        }
        let finalization = Finality::decode(&block.block.proof).unwrap().finalization;
        let proposal = LeaderMessage::Proposal(1, Arc::new(block.block.block.clone()));
        for message in [proposal, LeaderMessage::Certificate(finalization)] {
            fixture.receive_message(Channel::Leader, origin, &message);
        }
        assert_eq!(fixture.get_state().height, expected_height);
        assert_eq!(
            fixture.take_mutes(),
            Vec::from_iter(is_forged.then_some((Channel::Leader, origin)))
        );
    }
}

#[test]
fn collator_that_missed_a_block_requests_it_from_the_leader() {
    let mut fixture = Fixture::new(Process::Collator, 4);
    let (leader, blocks) = (
        fixture.get_term_leader(1),
        fixture.create_blocks(2, START_MS),
    );
    fixture.take_update_requests();
    let finalization = Finality::decode(&blocks[1].block.proof)
        .unwrap()
        .finalization;
    let proposal = LeaderMessage::Proposal(2, Arc::new(blocks[1].block.block.clone()));
    for message in [proposal, LeaderMessage::Certificate(finalization)] {
        fixture.receive_message(Channel::Leader, leader, &message);
    }
    let request = fixture.take_update_requests().pop().unwrap();
    assert_eq!((request.provider, request.height), (leader, 0));
    fixture.answer_update(request, &blocks);
    assert_eq!(fixture.get_state().height, 2);
}

#[test]
fn update_ends_at_its_first_invalid_block() {
    let mut fixture = start_follower();
    let mut blocks = fixture.create_blocks(3, START_MS);
    blocks[1] = forge_proof(blocks[1].clone());
    let blocks = blocks.into_iter().map(|entry| entry.block).collect();
    fixture.receive_update(Update {
        blocks,
        ..create_update(1)
    });
    assert_eq!(
        (fixture.get_state().height, fixture.take_replies()),
        (1, vec![Reply::Verdict(false)])
    );
}

#[test]
fn checkpoint_needs_a_valid_proof_and_the_state_of_its_block() {
    let mut fixture = start_follower();
    let blocks = fixture.create_blocks(20, START_MS);
    let wrong_state = Checkpoint {
        state: Arc::clone(&blocks[18].state),
        ..blocks[19].clone()
    };
    for (checkpoint, expected_height) in [
        (wrong_state, 0),
        (forge_proof(blocks[19].clone()), 0),
        (blocks[19].clone(), 20),
    ] {
        fixture.receive_update(Update {
            checkpoint: Some(checkpoint),
            ..create_update(20)
        });
        assert_eq!(fixture.get_state().height, expected_height);
        assert_eq!(
            fixture.take_replies(),
            [Reply::Verdict(expected_height == 20)]
        );
    }
}

#[test]
fn checkpoint_is_committed_only_if_the_block_of_its_chain_at_the_heads_height_is_the_head() {
    for (has_common_block, time_ms, expected) in [
        (true, START_MS, (20, false)),
        (false, START_MS, (20, false)),
        (true, START_MS + 1, (1, true)),
        (false, START_MS + 1, (1, true)),
    ] {
        let mut fixture = start_follower();
        let blocks = fixture.create_blocks(20, time_ms);
        fixture.commit_block(1, &[]);
        fixture.receive_update(Update {
            checkpoint: blocks.last().cloned(),
            common_block: has_common_block.then(|| Arc::clone(&blocks[0].block)),
            ..create_update(20)
        });
        if !has_common_block {
            let Some(Action::FetchAncestor(request)) = fixture.actions.pop() else {
                panic!("no ancestor is requested");
            };
            assert_eq!((request.height, fixture.get_state().height), (1, 1));
            let ancestor = Box::new(ProvenBlock::from(&*blocks[0].block));
            fixture.handle_event(Event::AncestorFetched(request, Some(ancestor)));
        }
        assert_eq!((fixture.get_state().height, fixture.is_halted()), expected);
    }
}

#[test]
fn halted_validator_sends_only_the_evidence_to_all_and_then_to_one_peer_every_2_s() {
    let mut fixture = Fixture::start_voting(1);
    let conflicting = fixture.create_block(1, &[0]);
    fixture.commit_block(1, &[]);
    let proposal = fixture.receive_proposal(2, &fixture.create_block(2, &[]).block.block);
    fixture.report_certificate(Notarize(proposal));
    fixture.holds_syncs = true;
    fixture.handle_event(ConsensusEvent::VoteRequested(Finalize(proposal)));
    fixture.handle_event(Event::BlockProved(
        CALL,
        Box::new(conflicting.to_proven_block()),
    ));
    assert!(fixture.is_halted());
    assert_eq!(fixture.take_replies(), [Reply::Verdict(false)]);
    fixture.handle_event(ConsensusEvent::LogSynced(1));
    fixture.commit_block(2, &[]);
    let take_announcements =
        |fixture: &mut Fixture| fixture.take_messages::<(u8, ForkEvidence)>(Channel::Fork);
    for expected in [(0, 4), (2_000, 1), (4_000, 1)] {
        let (elapsed_ms, messages) = fixture.wait_until(take_announcements);
        assert_eq!((elapsed_ms, messages[0].0.len()), expected);
    }
    assert_eq!(
        (fixture.get_state().height, fixture.take_votes()),
        (1, vec![])
    );
}

#[test]
fn only_valid_evidence_from_a_peer_halts_the_process() {
    let mut fixture = start_follower();
    let (known, conflicting) = (fixture.create_block(1, &[]), fixture.create_block(1, &[0]));
    for (conflicting, expected) in [
        (forge_proof(conflicting.clone()), false),
        (conflicting, true),
    ] {
        let evidence = ForkEvidence {
            known: known.to_proven_block(),
            conflicting: conflicting.to_proven_block(),
        };
        fixture.handle_event(Event::MessageReceived(
            Channel::Fork,
            NodeId(1),
            evidence.encode().into(),
        ));
        assert_eq!(fixture.is_halted(), expected);
    }
}

#[test]
fn late_response_extends_the_timeout_of_later_renewals() {
    let mut fixture = start_follower();
    let (start_ms, late_request) = fixture.wait_for_subscription();
    fixture.advance_to(start_ms + 499);
    fixture.answer_update(late_request, &[]);
    fixture.take_update_requests();
    let (start_ms, _) = fixture.wait_for_subscription();
    let (retry_ms, _) = fixture.wait_for_subscription();
    assert!(retry_ms - start_ms > 499, "{start_ms} to {retry_ms} ms");
}

#[test]
fn collator_that_is_behind_catches_up_from_a_later_leader() {
    let requests_update = |term| {
        let mut fixture = Fixture::new(Process::Collator, 4);
        let (leader, blocks) = (
            fixture.get_term_leader(term),
            fixture.create_blocks(2, START_MS),
        );
        fixture.take_update_requests();
        let block = &blocks[1].block;
        for message in [
            LeaderMessage::Proposal(2, Arc::new(block.block.clone())),
            LeaderMessage::Certificate(Finality::decode(&block.proof).unwrap().finalization),
        ] {
            fixture.receive_message(Channel::Leader, leader, &message);
        }
        !fixture.take_update_requests().is_empty()
    };
    assert!(requests_update(0));
    assert!(
        requests_update(2),
        "a collator that is behind ignores a later leader's final block"
    );
}
