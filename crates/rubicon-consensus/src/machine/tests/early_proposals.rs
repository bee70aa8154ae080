//! The memory that unverified proposals can take.

use std::sync::Arc;

use rubicon_master::{EpochEnd, MasterBlock};
use rubicon_types::{EpochConfig, NodeId, decode, encode};

use super::fixture::{Fixture, derive_key};
use crate::message::PeerRequest;

#[test]
fn large_proposals_of_later_views_are_bounded_and_do_not_displace_the_current_one() {
    let mut fixture = Fixture::start_voting_among(10, 11);
    let config = EpochConfig {
        collators: vec![derive_key(0).public_key(); 250_000],
        ..EpochConfig::new(0)
    };
    let epoch_end = Arc::new(EpochEnd {
        config: Arc::new(config),
        statements: Vec::new(),
    });
    let proposals = Vec::from_iter((1..=8).map(|index| {
        let block = MasterBlock {
            epoch: 1,
            height: index,
            epoch_end: Some(Arc::clone(&epoch_end)),
            ..MasterBlock::default()
        };
        fixture.receive_proposal(1 + index, &block)
    }));
    let held_views = proposals.iter().filter_map(|proposal| {
        let request = encode(&(1_u32, PeerRequest::GetProposal(proposal.block_hash)));
        let response = (fixture.machine).answer_request(fixture.get_now(), NodeId(0), &request);
        let block: Option<MasterBlock> = decode(&response.unwrap()).unwrap();
        block.map(|_| proposal.view - 1)
    });
    assert_eq!(Vec::from_iter(held_views), [1, 2, 3, 4]);
    let block = fixture.create_block(1, &[]).block;
    assert!(fixture.verify_proposal(1, &block.block).1);
}
