//! Support per shard across unequal tick votes.

use rubicon_master::{
    BlockHashes, Certificate, Committees, MasterBlock, SignerSet, StoredBlocks, VoteSigner,
};
use rubicon_types::{Hash, Header, MonotonicMs, ShardId, TICK_MS, VoteScheme, encode};

use crate::fixture::{Chain, START_MS, create_child, create_genesis, create_validator_key};

/// A leader that holds the header of each shard for one tick.
struct Leader {
    chain: Chain,
    hashes: BlockHashes,
}

impl Leader {
    fn new(shard_count: u16, validator_count: u16) -> Self {
        let genesis = create_genesis(shard_count, validator_count, VoteScheme::Ed25519);
        let mut chain = Chain::from_genesis(genesis);
        let mut hashes = BlockHashes::new();
        for (owner, entry) in (0..).zip(&chain.state.shards) {
            let header = create_child(&entry.header, START_MS, 0);
            hashes.insert(header.shard, header.hash());
            (chain.mempool).insert_header(&chain.state.config, owner, header, START_MS);
        }
        Self { chain, hashes }
    }

    /// Adds a vote for every block, after `edit`. Validator `n` votes `n` ms after the tick.
    fn add_vote(&mut self, validator: u16, edit: impl FnOnce(&mut BlockHashes)) {
        let (genesis, mut blocks) = (&self.chain.genesis, self.hashes.clone());
        edit(&mut blocks);
        let signer = VoteSigner::new(&genesis.first_epoch(), &create_validator_key(validator));
        let (vote, voted_at_ms) = (
            signer.sign_tick_vote(validator, blocks),
            START_MS + u64::from(validator),
        );
        (self.chain.mempool).insert_tick_vote(
            &(&genesis.config).into(),
            vote,
            voted_at_ms,
            START_MS + 200,
        );
    }

    fn build_block(&self) -> MasterBlock {
        let Chain { mempool, state, .. } = &self.chain;
        let (block, _) = mempool.build_block(&state.config, state, START_MS + 200);
        assert_eq!(self.create_committees().verify_bundle(&block), Ok(()));
        block
    }

    fn create_committees(&self) -> Committees {
        Committees::new(&self.chain.genesis.first_epoch())
    }

    fn list_certified_shards(&self) -> Vec<u8> {
        let headers = self.build_block().headers;
        headers.iter().map(|entry| entry.header.shard.0).collect()
    }
}

#[test]
fn every_shard_is_certified_although_no_two_lists_are_equal() {
    let mut leader = Leader::new(7, 7);
    for validator in 0..7 {
        leader.add_vote(validator, |blocks| {
            blocks.retain(|shard, _| shard.0 != validator as u8)
        });
    }
    let block = leader.build_block();
    assert_eq!((block.headers.len(), block.tick_votes.votes.len()), (7, 6));
    // The fifth earliest supporter completes a quorum.
    assert_eq!(block.headers[0].certified_at_ms, START_MS + 5);
    assert_eq!(block.headers[6].certified_at_ms, START_MS + 4);
}

#[test]
fn owners_that_serve_half_or_equivocate_lose_only_their_own_blocks() {
    let (mut leader, mut control) = (Leader::new(4, 16), Leader::new(4, 16));
    for validator in 0..16 {
        control.add_vote(validator, |blocks| blocks.retain(|shard, _| shard.0 >= 2));
        leader.add_vote(validator, |blocks| {
            blocks.insert(ShardId(0), Hash::of(&[validator as u8]));
            blocks.retain(|shard, _| shard.0 != 1 || validator % 2 == 0);
        });
    }
    assert_eq!(leader.list_certified_shards(), [2, 3]);
    let added_bytes = encode(&leader.build_block()).len() - encode(&control.build_block()).len();
    assert!(added_bytes <= (11 + 1) * 33, "added_bytes is {added_bytes}");
}

#[test]
fn vote_is_dropped_after_four_later_blocks_of_each_of_its_shards() {
    let mut leader = Leader::new(2, 1);
    leader.add_vote(0, |blocks| blocks.retain(|shard, _| shard.0 == 0));
    leader.add_vote(0, |blocks| blocks.retain(|shard, _| shard.0 == 1));
    assert_eq!(leader.list_certified_shards(), [0, 1]);
    for byte in 0..4 {
        assert_eq!(leader.list_certified_shards(), [0, 1]);
        leader.add_vote(0, |blocks| {
            *blocks = [(ShardId(1), Hash([byte; 32]))].into()
        });
    }
    assert_eq!(leader.list_certified_shards(), [0]);
}

#[test]
fn blocks_whose_votes_exclude_each_other_take_consecutive_master_blocks() {
    let mut leader = Leader::new(2, 4);
    for validator in 0..4 {
        // The newest votes are split evenly, so they give neither block a quorum.
        for shard in [validator % 2, 1 - validator % 2] {
            leader.add_vote(validator, |blocks| {
                blocks.insert(ShardId(shard as u8), Hash::ZERO);
            });
        }
    }
    for shard in 0..2 {
        assert_eq!(leader.list_certified_shards(), [shard]);
        let Chain { mempool, state, .. } = &mut leader.chain;
        (_, *state) = mempool.build_block(&state.config, state, START_MS + 100);
    }
}

#[test]
fn late_leader_finalizes_three_ticks_without_a_standalone_certificate() {
    let mut leader = Leader::new(2, 4);
    let mut headers = Vec::from_iter(
        leader
            .chain
            .state
            .shards
            .iter()
            .map(|entry| entry.header.clone()),
    );
    for tick in 0..3 {
        for (owner, header) in (0..).zip(&mut headers) {
            *header = create_child(header, START_MS + tick * TICK_MS, 0);
            leader.hashes.insert(header.shard, header.hash());
            let Chain { mempool, state, .. } = &mut leader.chain;
            mempool.insert_header(&state.config, owner, header.clone(), START_MS);
        }
        (0..3).for_each(|validator| leader.add_vote(validator, |_| {}));
    }
    for _ in 0..3 {
        assert_eq!(leader.list_certified_shards(), [0, 1]);
        let Chain { mempool, state, .. } = &mut leader.chain;
        (_, *state) = mempool.build_block(&state.config, state, START_MS + 100);
        mempool.prune(state);
    }
    assert_eq!(leader.chain.state.shards[1].header, headers[1]);
}

#[test]
fn repeated_votes_of_one_validator_are_no_quorum() {
    let mut leader = Leader::new(2, 4);
    for validator in [0, 1, 0, 1] {
        leader.add_vote(validator, |_| {});
    }
    assert!(leader.list_certified_shards().is_empty());
}

#[test]
fn altered_bundle_is_refused() {
    let mut leader = Leader::new(2, 4);
    (0..3).for_each(|validator| leader.add_vote(validator, |_| {}));
    let (block, committees) = (leader.build_block(), leader.create_committees());
    fn set_signers(block: &mut MasterBlock, indexes: &[usize]) {
        for entry in &mut block.headers {
            let signers = SignerSet::new(4, indexes.iter().copied());
            entry.certificate = Certificate::TickVotes { signers };
        }
    }
    let changes: [fn(&mut MasterBlock); 9] = [
        |block| block.headers[0].header.fees += 1,
        |block| {
            block.headers[0].header.fees += 1;
            let hash = block.headers[0].header.hash();
            block.tick_votes.default_hashes.insert(ShardId(0), hash);
        },
        |block| set_signers(block, &[0, 1, 2, 3]),
        |block| {
            block.tick_votes.votes.truncate(2);
            set_signers(block, &[0, 1]);
        },
        |block| block.tick_votes.votes.extend_from_within(..1),
        |block| block.tick_votes.votes[0].signature.0[0] ^= 1,
        |block| block.tick_votes.votes[0].validator = 4,
        |block| block.tick_votes.votes[0].default_shards.insert(ShardId(5)),
        |block| block.tick_votes.votes[0].exceptions = [(ShardId(200), Hash::ZERO)].into(),
    ];
    for (index, change) in changes.iter().enumerate() {
        let mut altered = block.clone();
        change(&mut altered);
        assert!(
            committees.verify_bundle(&altered).is_err(),
            "change {index}"
        );
    }
    assert!(committees.verify_certificates(&block.headers).is_err());
}

#[test]
fn vote_for_the_shard_of_another_committee_is_refused() {
    let mut genesis = create_genesis(2, 2, VoteScheme::Bls);
    genesis.config.shards[1].committee = vec![1];
    let signer = VoteSigner::new(&genesis.first_epoch(), &create_validator_key(0));
    for (shard, expected) in [(0, true), (1, false)] {
        let vote = signer.sign_tick_vote(0, [(ShardId(shard), Hash::ZERO)].into());
        assert_eq!(
            Committees::new(&genesis.first_epoch()).verify_tick_votes([&vote]),
            expected
        );
    }
}

#[test]
fn process_votes_at_once_with_all_shards_and_shortly_after_most() {
    let mut stored = StoredBlocks::default();
    let state = Chain::new(4).state;
    let store_shards = |stored: &mut StoredBlocks, tick: u64, shards: std::ops::Range<usize>| {
        for shard in shards {
            let header = create_child(&state.shards[shard].header, tick * TICK_MS, 0);
            stored.insert_block(header.clone(), header.hash(), MonotonicMs::ZERO);
        }
        stored.get_vote_time_ms().map(MonotonicMs::since_origin)
    };
    store_shards(&mut stored, 1, 0..4);
    assert_eq!(stored.take_vote(&state).len(), 4);
    assert_eq!(store_shards(&mut stored, 1, 0..4), None);
    assert_eq!(store_shards(&mut stored, 2, 0..2), Some(150));
    assert_eq!(store_shards(&mut stored, 2, 2..3), Some(25));
    stored.take_vote(&state);
    // Shard 3 has missed a tick, and is no longer awaited.
    assert_eq!(store_shards(&mut stored, 3, 0..3), Some(0));
}

#[test]
fn leader_proposes_the_blocks_of_an_earlier_tick_at_once() {
    let mut leader = Leader::new(4, 1);
    leader.add_vote(0, |_| {});
    let Chain { mempool, state, .. } = &mut leader.chain;
    let now_ms = START_MS + TICK_MS + 10;
    state.time_ms = START_MS + 400;
    assert!(mempool.get_proposal_time_ms(state, state.time_ms, 0, now_ms) <= now_ms);
}

#[test]
fn block_with_tick_votes_keeps_its_digests() {
    let mut leader = Leader::new(2, 2);
    leader.add_vote(0, |_| {});
    leader.add_vote(1, |blocks| blocks.extend([(ShardId(1), Hash::ZERO)]));
    let mut block = leader.build_block();
    assert_eq!(
        rubicon_types::decode(&encode(&block)).ok(),
        Some(block.clone())
    );
    // The formats of headers, configurations and the state have their own golden bytes.
    (block.parent_hash, block.state_hash) = (Hash::ZERO, Hash::ZERO);
    block.headers[0].header = Header::default();
    (block.tick_votes.default_hashes.values_mut()).for_each(|hash| *hash = Hash([1; 32]));
    (block.tick_votes.votes.iter_mut()).for_each(|vote| vote.signature.0 = [2; 64]);
    let digests = [Hash::of(&encode(&block)), block.hash()];
    assert_eq!(format!("{digests:?}"), "[275d8eb06ea2, a0843f0c4522]");
}

#[test]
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
