//! Expected failures for the README's known issues.

use std::sync::Arc;

use rubicon_master::Finality;
use rubicon_network::Channel;

use super::fixture::{Fixture, Process, START_MS};
use crate::message::LeaderMessage;

/// review-3: a collator accepts blocks only from the leaders that follow from its own head.
#[test]
#[should_panic(expected = "a collator that is behind ignores a later leader's final block")]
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
            LeaderMessage::Proposal(Arc::new(block.block.clone())),
            LeaderMessage::Finalization(Finality::decode(&block.proof).unwrap().finalization),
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
