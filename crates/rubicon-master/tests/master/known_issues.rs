//! Expected failures for the README's known issues.

use rubicon_master::{MAX_OUTAGES, VoteSigner};
use rubicon_types::{ShardId, TICK_MS, VoteScheme};

use crate::{
    fixture::{Chain, START_MS, create_child, create_genesis, create_validator_key},
    forks::{create_fork, create_verifier, extend_chain, recover_with_times},
};

/// suspected-4: a state lists only its last 64 outages.
#[test]
#[should_panic(expected = "an abandoned block verifies as final")]
fn fork_before_the_listed_outages_fails_verification() {
    let ([original, abandoned], verifier) = (create_fork(45_000), create_verifier());
    let kept = extend_chain(&original, &[200_000; MAX_OUTAGES]);
    recover_with_times(&verifier, &kept[40..]);
    assert!(kept.iter().all(|block| block.is_valid(&verifier)));
    assert!(
        !abandoned[30].is_valid(&verifier),
        "an abandoned block verifies as final"
    );
}

/// known-15: a validator's tick vote replaces its previous one, which a late leader still needs.
#[test]
#[should_panic(expected = "a block with a quorum of tick votes is not certified")]
fn tick_vote_counts_after_the_same_validator_votes_for_the_child() {
    let count_headers = |has_child_vote: bool| {
        let Chain {
            genesis,
            state,
            mut mempool,
            ..
        } = Chain::from_genesis(create_genesis(1, 4, VoteScheme::Ed25519));
        let header = create_child(&state.shards[0].header, START_MS, 0);
        let child = create_child(&header, START_MS + TICK_MS, 0);
        let now_ms = START_MS + TICK_MS + 100;
        mempool.insert_header(&state.config, 0, header.clone(), START_MS);
        let mut votes = vec![(0, &header), (1, &header), (2, &header)];
        if has_child_vote {
            votes.insert(2, (0, &child));
        }
        for (validator, block) in votes {
            let signer = VoteSigner::new(&genesis.first_epoch(), &create_validator_key(validator));
            let vote = signer.sign_tick_vote(validator, [(ShardId(0), block.hash())].into());
            mempool.insert_tick_vote(&(&genesis.config).into(), vote, block.chain_time_ms, now_ms);
        }
        mempool
            .build_block(&state.config, &state, now_ms)
            .0
            .headers
            .len()
    };
    assert_eq!(count_headers(false), 1);
    assert!(
        count_headers(true) > 0,
        "a block with a quorum of tick votes is not certified"
    );
}

/// engine-4: an owner remembers 131,072 forwarders beyond the 2,048 of the master state.
#[test]
#[should_panic(expected = "forwarders into the backlog are not throttled")]
fn any_number_of_forwarders_is_throttled() {
    crate::congestion::check_forwarders_are_throttled(134_400);
}
