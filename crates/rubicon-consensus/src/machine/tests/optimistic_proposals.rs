//! Receipts, and the blocks that are proposed before their tick votes.

use rubicon_master::{
    MasterBlock, TIMING,
    VoteSubject::{Finalize, Nullify},
};
use rubicon_network::Channel;
use rubicon_types::{Hash, Header, ShardId, TICK_MS};

use super::fixture::{CALL, Fixture, SHARD_COUNT, create_proposal};
use crate::{
    machine::{ConsensusEvent, Event, Reply},
    message::{ConsensusMessage, Receipts},
};

const ALL_SHARDS: [usize; SHARD_COUNT] = [0, 1, 2, 3];

fn hash_proposal(header: &Header) -> Hash {
    Hash::of(&header.hash().0)
}

/// One of seven validators in `site_count` sites, which leads `view`. The first tick is final, in view 1.
fn start_validator(view: u64, site_count: u16) -> Fixture {
    let mut fixture = Fixture::start_voting_in_sites(view - 1, 7, site_count);
    fixture.start_voter();
    fixture.commit_block(1, &ALL_SHARDS);
    fixture.advance_to(TICK_MS);
    fixture
}

impl Fixture {
    fn create_headers(&self) -> Vec<Header> {
        ALL_SHARDS.map(|shard| self.create_header(shard)).into()
    }

    fn receive_inputs(&mut self, headers: &[Header]) {
        for header in headers {
            self.handle_event(Event::BlockReceived {
                shard: header.shard,
                tick_ms: header.chain_time_ms,
                proposal_hash: hash_proposal(header),
            });
        }
    }

    /// Gives a leader the inputs and the header of every shard's block, and stores those of `shards`.
    fn prepare_blocks(&mut self, shards: &[usize]) {
        let headers = self.create_headers();
        self.receive_inputs(&headers);
        self.receive_headers(&headers);
        self.store_blocks(shards);
        self.request_proposal();
    }

    fn receive_receipts(&mut self, validators: &[u16], shards: &[usize]) {
        let headers = shards.iter().map(|&shard| self.create_header(shard));
        let receipts = headers.map(|header| (header.shard, hash_proposal(&header)));
        let message = ConsensusMessage::Receipts(receipts.collect());
        for &validator in validators {
            self.receive_message(Channel::Consensus, validator, &message);
        }
    }

    fn take_receipts(&mut self) -> Vec<(Vec<u16>, Receipts)> {
        let select_receipts = |(recipients, message)| match message {
            ConsensusMessage::Receipts(receipts) => Some((recipients, receipts)),
            _ => None,
        };
        let messages = self.take_messages(Channel::Consensus);
        messages.into_iter().filter_map(select_receipts).collect()
    }

    /// Returns the shards of the leader's block, all of which must be optimistic.
    fn take_proposed_shards(&mut self) -> Vec<u8> {
        self.notarize_own_block(self.machine.context.get_view());
        let block = self.take_proposed_block();
        assert_eq!(block.list_optimistic_blocks().count(), block.headers.len());
        (block.headers.iter().map(|entry| entry.header.shard.0)).collect()
    }
}

fn create_optimistic_block() -> MasterBlock {
    let mut leader = start_validator(2, 3);
    leader.prepare_blocks(&ALL_SHARDS);
    leader.receive_receipts(&[0, 1, 2, 3], &ALL_SHARDS);
    assert_eq!(leader.take_replies(), []);
    leader.receive_receipts(&[4], &ALL_SHARDS);
    leader.notarize_own_block(2);
    assert_eq!(leader.elapsed_ms, TICK_MS);
    MasterBlock::clone(&leader.take_proposed_block())
}

#[test]
fn validator_notarizes_only_once_it_has_stored_every_optimistic_block() {
    let (block, mut fixture) = (create_optimistic_block(), start_validator(3, 3));
    assert_eq!(block.list_optimistic_blocks().count(), SHARD_COUNT);
    assert_eq!(block.tick_votes.votes, []);
    fixture.receive_inputs(&fixture.create_headers());
    fixture.store_blocks(&[0, 1]);
    fixture.request_verification(2, &block);
    fixture.store_blocks(&[2]);
    fixture.store_block(Header {
        external_count: 1,
        ..fixture.create_header(3)
    });
    fixture.advance_to(TICK_MS + 200);
    assert_eq!(fixture.take_replies(), []);
    fixture.store_blocks(&[3]);
    assert_eq!(fixture.take_replies(), [Reply::Verdict(true)]);
}

/// The proposal is the leader's notarize vote.
#[test]
fn leader_proposes_no_block_that_it_has_not_stored() {
    let mut fixture = start_validator(2, 3);
    fixture.prepare_blocks(&[0, 1, 3]);
    fixture.receive_receipts(&fixture.list_validators(), &ALL_SHARDS);
    assert_eq!(fixture.take_proposed_shards(), [0, 1, 3]);
}

#[test]
fn withheld_block_is_left_out_after_the_usual_wait_for_stragglers() {
    let mut fixture = start_validator(2, 3);
    fixture.prepare_blocks(&ALL_SHARDS);
    fixture.receive_receipts(&[0, 1, 2, 3], &ALL_SHARDS);
    fixture.receive_receipts(&[4, 5, 6], &[1, 2, 3]);
    assert_eq!(fixture.take_proposed_shards(), [1, 2, 3]);
    assert_eq!(
        fixture.elapsed_ms,
        TICK_MS + TIMING.min_straggler_timeout_ms
    );
}

#[test]
fn two_blocks_that_no_single_quorum_has_are_not_proposed_together() {
    let mut fixture = start_validator(2, 3);
    fixture.prepare_blocks(&ALL_SHARDS);
    fixture.receive_receipts(&[0], &[0, 2, 3]);
    fixture.receive_receipts(&[1, 2], &[1, 2, 3]);
    fixture.receive_receipts(&[3, 4, 5, 6], &ALL_SHARDS);
    assert_eq!(fixture.take_proposed_shards(), [1, 2, 3]);
}

#[test]
fn receipts_expire_a_tick_after_their_block() {
    let mut fixture = start_validator(2, 3);
    fixture.prepare_blocks(&ALL_SHARDS);
    fixture.handle_event(ConsensusEvent::CallCancelled(CALL));
    fixture.receive_receipts(&fixture.list_validators(), &ALL_SHARDS);
    fixture.advance_to(2 * TICK_MS);
    fixture.request_proposal();
    assert_eq!(fixture.take_proposed_shards(), [0; 0]);
}

#[test]
fn receipt_needs_several_sites_and_a_timely_previous_block() {
    for (site_count, expected) in [(1, None), (3, Some(vec![0, 1, 2]))] {
        let mut fixture = start_validator(4, site_count);
        fixture.receive_inputs(&fixture.create_headers());
        fixture.advance_to(TICK_MS + TIMING.max_receipt_lead_ms);
        fixture.store_blocks(&[0, 1, 2]);
        fixture.advance_to(TICK_MS + TIMING.max_receipt_lead_ms + 1);
        fixture.store_blocks(&[3]);
        fixture.commit_block(2, &ALL_SHARDS);
        fixture.advance_to(2 * TICK_MS);
        assert_eq!(fixture.take_receipts(), []);
        let headers = fixture.create_headers();
        fixture.receive_inputs(&headers);
        let create_receipt = |shard| (ShardId(shard), hash_proposal(&headers[usize::from(shard)]));
        let leaders = vec![fixture.get_term_leader(2), fixture.get_term_leader(3)];
        let expected =
            expected.map(|shards| (leaders, shards.into_iter().map(create_receipt).collect()));
        assert_eq!(fixture.take_receipts(), Vec::from_iter(expected));
    }
}

#[test]
fn failed_optimistic_view_suspends_optimistic_proposals_for_eight_views() {
    for (view, expected_count) in [(10, 0), (11, SHARD_COUNT)] {
        let mut fixture = start_validator(view, 3);
        fixture.receive_proposal(2, &create_optimistic_block());
        fixture.report_certificate(Nullify(2));
        let block = fixture.create_block(view - 1, &[]);
        fixture.report_certificate(Finalize(create_proposal(view - 1, &block.block.block)));
        fixture.handle_event(Event::BlockAdopted(block));
        fixture.prepare_blocks(&ALL_SHARDS);
        fixture.receive_receipts(&fixture.list_validators(), &ALL_SHARDS);
        assert_eq!(fixture.take_proposed_shards().len(), expected_count);
    }
}
