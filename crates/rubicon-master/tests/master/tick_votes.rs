//! Support per shard across unequal tick votes.

use rubicon_master::{
    BlockSet, Committees, MasterBlock, OptimisticBlocks, SignerSet, StoredBlocks, TickVoteBundle,
    VoteSigner,
};
use rubicon_types::{Hash, Header, MonotonicMs, ShardId, TICK_MS, VoteScheme, encode};

use crate::fixture::{Chain, START_MS, create_child, create_genesis, create_validator_key};

/// A leader that holds the header of each shard for one tick, or for several.
struct Leader {
    chain: Chain,
    /// Each shard's newest header.
    tips: Vec<Header>,
    blocks: BlockSet,
}

fn remove_shard(blocks: &mut BlockSet, shard: u8) {
    blocks.retain(|block| block.0 != ShardId(shard));
}

/// Replaces the blocks of `shard` by one that only `validator` lists.
fn split_shard(blocks: &mut BlockSet, shard: u8, validator: u16) {
    remove_shard(blocks, shard);
    blocks.insert((ShardId(shard), Hash::of(&validator.to_le_bytes())));
}

impl Leader {
    fn new(shard_count: u16, validator_count: u16) -> Self {
        let genesis = create_genesis(shard_count, validator_count, VoteScheme::Ed25519);
        let chain = Chain::from_genesis(genesis);
        let tips = chain.state.shards.iter().map(|entry| entry.header.clone());
        let mut leader = Self {
            tips: tips.collect(),
            blocks: BlockSet::new(),
            chain,
        };
        leader.add_headers(0);
        leader
    }

    /// Adds a child of each shard's newest header.
    fn add_headers(&mut self, tick: u64) {
        let Chain { mempool, state, .. } = &mut self.chain;
        for (owner, tip) in (0..).zip(&mut self.tips) {
            *tip = create_child(tip, START_MS + tick * TICK_MS, 0);
            (self.blocks).extend(mempool.insert_header(
                &state.config,
                owner,
                tip.clone(),
                START_MS,
            ));
        }
    }

    /// Adds a vote for every block, after `edit`. Validator `n` has stored them `n` ms after the first tick.
    fn add_vote(&mut self, validator: u16, edit: impl FnOnce(&mut BlockSet)) {
        let (genesis, mut blocks) = (&self.chain.genesis, self.blocks.clone());
        edit(&mut blocks);
        let signer = VoteSigner::new(&genesis.first_epoch(), &create_validator_key(validator));
        let (vote, stored_at_ms) = (
            signer.sign_tick_vote(validator, blocks),
            START_MS + u64::from(validator),
        );
        (self.chain.mempool).insert_tick_vote(
            &(&genesis.config).into(),
            vote,
            std::iter::repeat(stored_at_ms),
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
        leader.add_vote(validator, |blocks| remove_shard(blocks, validator as u8));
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
        control.add_vote(validator, |blocks| blocks.retain(|(shard, _)| shard.0 >= 2));
        leader.add_vote(validator, |blocks| {
            split_shard(blocks, 0, validator);
            blocks.retain(|(shard, _)| shard.0 != 1 || validator % 2 == 0);
        });
    }
    assert_eq!(leader.list_certified_shards(), [2, 3]);
    let added_bytes = encode(&leader.build_block()).len() - encode(&control.build_block()).len();
    assert!(added_bytes <= (11 + 1) * 33, "added_bytes is {added_bytes}");
}

#[test]
fn vote_replaces_only_the_earlier_ones_with_which_it_shares_a_shard() {
    let mut leader = Leader::new(2, 1);
    leader.add_vote(0, |blocks| remove_shard(blocks, 1));
    leader.add_vote(0, |blocks| remove_shard(blocks, 0));
    assert_eq!(leader.list_certified_shards(), [0, 1]);
    leader.add_vote(0, |blocks| *blocks = [(ShardId(1), Hash::ZERO)].into());
    assert_eq!(leader.list_certified_shards(), [0]);
}

#[test]
fn one_master_block_finalizes_shards_whose_voters_are_at_different_ticks() {
    let mut leader = Leader::new(2, 4);
    leader.add_headers(1);
    for validator in 0..4 {
        let tip = &leader.tips[usize::from(validator % 2)];
        let missing_block = (tip.shard, tip.hash());
        leader.add_vote(validator, |blocks| assert!(blocks.remove(&missing_block)));
    }
    assert_eq!(leader.list_certified_shards(), [0, 1]);
}

#[test]
fn late_leader_finalizes_four_ticks_with_the_signatures_of_one() {
    let mut leader = Leader::new(2, 4);
    (1..4).for_each(|tick| leader.add_headers(tick));
    (0..4).for_each(|validator| leader.add_vote(validator, |_| {}));
    let block = leader.build_block();
    assert_eq!((block.headers.len(), block.tick_votes.votes.len()), (8, 3));
    assert_eq!(block.headers[7].header, leader.tips[1]);
}

/// A verifier can build a valid child on a block whose signature check has failed.
#[test]
fn votes_for_a_child_do_not_count_for_its_parent() {
    let mut leader = Leader::new(1, 4);
    let parent = (ShardId(0), leader.tips[0].hash());
    leader.add_headers(1);
    (0..3).for_each(|validator| leader.add_vote(validator, |_| {}));
    let mut block = leader.build_block();
    (0..4)
        .for_each(|validator| leader.add_vote(validator, |blocks| assert!(blocks.remove(&parent))));
    assert!(leader.list_certified_shards().is_empty());

    let epoch = leader.chain.genesis.first_epoch();
    let child = block.headers[1].compute_key();
    block.tick_votes.common_blocks = vec![child];
    for vote in &mut block.tick_votes.votes {
        let signer = VoteSigner::new(&epoch, &create_validator_key(vote.validator));
        vote.signature = signer
            .sign_tick_vote(vote.validator, [child].into())
            .signature;
        vote.common_indexes = SignerSet::new(1, [0]);
    }
    assert!(leader.create_committees().verify_bundle(&block).is_err());
    block.headers.remove(0);
    assert_eq!(leader.create_committees().verify_bundle(&block), Ok(()));
}

#[test]
fn bundle_grows_linearly_with_the_blocks_that_faulty_voters_invent() {
    let mut leader = Leader::new(64, 31);
    for validator in 0..21 {
        leader.add_vote(validator, |blocks| {
            let invent_block =
                |index: u8| (ShardId(index / 3), Hash::of(&[index, validator as u8 / 2]));
            blocks.extend((0..192).filter(|_| validator < 10).map(invent_block));
        });
    }
    let bundle_bytes = encode(&leader.build_block().tick_votes).len();
    assert!(
        bundle_bytes <= (64 + 10 * 192) * 33 + 21 * 140,
        "bundle_bytes is {bundle_bytes}"
    );
    (21..31).for_each(|validator| leader.add_vote(validator, |_| {}));
    assert_eq!(leader.build_block().tick_votes.common_blocks.len(), 64);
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
            entry.signers = SignerSet::new(4, indexes.iter().copied());
        }
    }
    let changes: [fn(&mut MasterBlock); 12] = [
        |block| block.headers[0].header.fees += 1,
        |block| {
            block.headers[0].header.fees += 1;
            block.tick_votes.common_blocks[0] = block.headers[0].compute_key();
        },
        |block| set_signers(block, &[0, 1, 2, 3]),
        |block| {
            block.tick_votes.votes.truncate(2);
            set_signers(block, &[0, 1]);
        },
        |block| block.tick_votes.votes.extend_from_within(..1),
        |block| block.tick_votes.votes[0].signature.0[0] ^= 1,
        |block| block.tick_votes.votes[0].validator = 4,
        |block| block.tick_votes.votes[0].common_indexes.0[0] |= 1 << 5,
        |block| block.tick_votes.votes[0].common_indexes.0.push(0),
        |block| block.tick_votes.votes[0].other_blocks = [(ShardId(200), Hash::ZERO)].into(),
        |block| block.tick_votes.votes[0].other_blocks = [block.tick_votes.common_blocks[0]].into(),
        |block| block.tick_votes.common_blocks.reverse(),
    ];
    for (index, change) in changes.iter().enumerate() {
        let mut altered = block.clone();
        change(&mut altered);
        assert!(
            committees.verify_bundle(&altered).is_err(),
            "change {index}"
        );
    }
}

#[test]
fn vote_for_the_shard_of_another_committee_or_for_five_blocks_of_one_is_refused() {
    let mut genesis = create_genesis(2, 2, VoteScheme::Bls);
    genesis.config.shards[1].committee = vec![1];
    let signer = VoteSigner::new(&genesis.first_epoch(), &create_validator_key(0));
    for (shard, block_count, expected) in
        [(0, 4, true), (1, 1, false), (0, 5, false), (0, 0, false)]
    {
        let blocks = (0..block_count).map(|byte| (ShardId(shard), Hash([byte; 32])));
        let vote = signer.sign_tick_vote(0, blocks.collect());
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
            stored.insert_block(header.clone(), header.hash(), 0, MonotonicMs::ZERO);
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
    leader.add_vote(0, |blocks| split_shard(blocks, 1, 0));
    leader.add_vote(1, |blocks| split_shard(blocks, 1, 1));
    let mut block = leader.build_block();
    assert_eq!(
        rubicon_types::decode(&encode(&block)).ok(),
        Some(block.clone())
    );
    // The formats of headers, configurations and the state have their own golden bytes.
    (block.parent_hash, block.state_hash) = (Hash::ZERO, Hash::ZERO);
    block.headers[0].header = Header::default();
    (block.tick_votes.common_blocks.iter_mut()).for_each(|block| block.1 = Hash([1; 32]));
    (block.tick_votes.votes.iter_mut()).for_each(|vote| vote.signature.0 = [2; 64]);
    let digests = [Hash::of(&encode(&block)), block.hash()];
    assert_eq!(format!("{digests:?}"), "[f582c5579a14, 9007db689d8b]");
}

#[test]
fn vote_lists_each_stored_block_until_its_height_is_decided() {
    let (mut stored, mut chain) = (StoredBlocks::default(), Chain::new(1));
    let parent = create_child(&chain.state.shards[0].header, START_MS, 0);
    let child = create_child(&parent, START_MS + TICK_MS, 0);
    for (header, stored_at_ms) in [(&parent, 1), (&child, 2), (&parent, 3)] {
        stored.insert_block(
            header.clone(),
            header.hash(),
            stored_at_ms,
            MonotonicMs::ZERO,
        );
    }
    let [parent_entry, child_entry] = [(&parent, 1), (&child, 2)]
        .map(|(header, time_ms)| ((header.shard, header.hash()), time_ms));
    assert_eq!(
        stored.take_vote(&chain.state),
        [parent_entry, child_entry].into()
    );
    chain.submit_header(parent);
    chain.run_until(START_MS + TICK_MS);
    assert_eq!(stored.take_vote(&chain.state), [child_entry].into());
}

#[test]
fn optimistic_header_needs_a_committee_of_all_validators_and_exactly_a_quorum_of_signers() {
    let mut leader = Leader::new(2, 4);
    (0..3).for_each(|validator| leader.add_vote(validator, |blocks| remove_shard(blocks, 1)));
    let key = *leader.blocks.last().unwrap();
    let optimistic = OptimisticBlocks {
        stored_at_ms: [(key, START_MS + 9)].into(),
        receivers: SignerSet::new(4, 1..4),
    };
    let Chain { mempool, state, .. } = &mut leader.chain;
    mempool.set_optimistic_blocks(&state.config, optimistic, START_MS);
    let block = leader.build_block();
    assert_eq!(Vec::from_iter(block.list_optimistic_blocks()), [key]);
    assert_eq!(block.headers[1].certified_at_ms, START_MS + 9);

    let alterations: [fn(&mut MasterBlock); 4] = [
        |block| block.tick_votes.optimistic_indexes.clear(),
        |block| block.tick_votes.optimistic_indexes.extend([2]),
        |block| block.headers[1].signers = SignerSet::new(4, 0..4),
        |block| block.headers[1].signers = SignerSet::new(4, 0..2),
    ];
    for alter in alterations {
        let mut altered = block.clone();
        alter(&mut altered);
        assert!(leader.create_committees().verify_bundle(&altered).is_err());
    }
    let mut block = block;
    block.headers.remove(0);
    block.tick_votes = TickVoteBundle::default();
    block.tick_votes.optimistic_indexes.insert(0);
    block.headers[0].signers = SignerSet::new(3, 0..3);
    assert_eq!(leader.create_committees().verify_bundle(&block), Ok(()));
    leader.chain.genesis.config.shards[1].committee.pop();
    let error = leader
        .create_committees()
        .verify_bundle(&block)
        .unwrap_err();
    assert!(
        error
            .to_string()
            .contains("its committee lacks some validators"),
        "{error}"
    );
}
