//! P1 to P5 and P7 on random traffic. The checker covers P1, P5 and P7 for every final block.

use proptest::{prelude::*, test_runner::RngSeed};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_engine::{BlockInputs, BuildError, InboundQueue, PlanError};
use rubicon_ledger::{Payments, PaymentsBlock, PaymentsState, SignedPayment};
use rubicon_types::Limits;

use crate::harness::{Chain, EXECUTOR, POOLS, Shard, write_snapshot};

const ACCOUNT_COUNT: u32 = 30;

prop_compose! {
    fn generate_tiny_limits()(
        max_block_work in prop_oneof![0..1500u64, Just(u64::MAX)],
        message_overhead_work in 0..10u64,
        account_quota_work in 0..30u64,
        max_account_work in prop_oneof![0..60u64, Just(u64::MAX)],
        reserved_range_work in 0..600u64,
        max_open_ranges in 0..8u32,
        max_scanned_messages in 0..200u64,
        max_group_slots in 0..12u32,
        max_slot_work in 0..100u64,
    ) -> Limits {
        Limits {
            max_block_work, message_overhead_work, account_quota_work, max_account_work, reserved_range_work,
            max_open_ranges, max_scanned_messages, max_group_slots, max_slot_work, ..Limits::default()
        }
    }
}

/// A replica that keeps nothing but a snapshot and the later blocks.
struct Disk {
    snapshot: Vec<u8>,
    blocks: Vec<PaymentsBlock>,
}

impl Disk {
    /// Restarts without executing, and checks the last block's plan.
    fn restart(&self, shard: &Shard) -> PaymentsState {
        let mut state = PaymentsState::from_snapshot(&self.snapshot).unwrap();
        for stored in &self.blocks {
            let block = shard
                .engine
                .decode_block(stored.record.clone(), stored.externals.to_vec())
                .unwrap();
            assert_eq!(
                (&block.diff, &block.outcomes),
                (&stored.diff, &stored.outcomes)
            );
            if block.header == *shard.state.tip_header() {
                shard
                    .engine
                    .replan(
                        state.tip_header(),
                        state.tip_position(),
                        &block,
                        &shard.queue,
                    )
                    .unwrap();
            }
            shard.engine.apply_block(&mut state, &block).unwrap();
            state.finalize_oldest();
        }
        state
    }
}

/// Builds from an empty cache, adding only the segments, slices and lengths that the planner asks for (P4).
fn build_with_cold_queue(
    shard: &Shard,
    state: &mut PaymentsState,
    inputs: &BlockInputs<SignedPayment>,
) -> PaymentsBlock {
    let mut queue = InboundQueue::new();
    loop {
        match shard.engine.build_block(state, inputs, &queue, None) {
            Ok(block) => return block,
            Err(BuildError::Plan(PlanError::Missing(input))) => {
                assert_eq!(state.tip_header(), shard.state.tip_header());
                shard.supply_input(&mut queue, input);
            }
            Err(error) => panic!("{error}"),
        }
    }
}

/// Builds a block on a live replica and on a restarted one, after abandoning another (P2, P3).
fn build_twice(
    chain: &mut Chain,
    shard_index: usize,
    disk: &mut Disk,
    random: &mut StdRng,
) -> PaymentsBlock {
    let mut inputs = chain.take_inputs(shard_index);
    let shard = &mut chain.shards[shard_index];
    inputs.master_ref =
        random.random_range(shard.state.tip_header().master_ref..=inputs.master_ref);
    let expected = build_with_cold_queue(shard, &mut disk.restart(shard), &inputs);

    let externals = inputs.externals.iter().rev().cloned().collect();
    let abandoned = BlockInputs {
        master_ref: chain.master_height,
        externals,
        ..inputs
    };
    shard
        .engine
        .build_block(&mut shard.state, &abandoned, &shard.queue, None)
        .unwrap();
    if random.random_bool(0.2) {
        disk.snapshot = write_snapshot(&shard.state);
        disk.blocks
            .retain(|block| block.header.height > shard.state.final_header().height);
    }
    shard.state.revert_tip();

    let block = shard
        .engine
        .build_block(&mut shard.state, &inputs, &shard.queue, None)
        .unwrap();
    assert_eq!(
        (&block.record, &block.diff),
        (&expected.record, &expected.diff),
        "P3: identical bytes"
    );
    disk.blocks.push(block.clone());
    block
}

/// Runs random traffic in which a master block finalizes zero to three blocks of each shard.
fn run_with_restarts(seed: u64, shard_count: u8, executor: Payments, limits: &Limits) -> Chain {
    let mut random = StdRng::seed_from_u64(seed);
    let mut chain = Chain::new(shard_count, ACCOUNT_COUNT, executor, limits);
    let create_disk = |shard: &Shard| Disk {
        snapshot: write_snapshot(&shard.state),
        blocks: Vec::new(),
    };
    let mut disks: Vec<_> = chain.shards.iter().map(create_disk).collect();
    for _ in 0..12 {
        let mut blocks = Vec::new();
        for (shard_index, disk) in disks.iter_mut().enumerate() {
            for _ in 0..random.random_range(0..4) {
                chain.time_ms += 1;
                (0..random.random_range(0..10))
                    .for_each(|_| chain.submit_random(&mut random, ACCOUNT_COUNT));
                blocks.push(build_twice(&mut chain, shard_index, disk, &mut random));
            }
        }
        chain.finalize_blocks(&blocks);
    }
    chain
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(48) })]

    #[test]
    fn tiny_limits_keep_the_promises_across_restarts(
        seed: u64, shard_count in 1..=4u8, execution_rounds in 0..3u32, limits in generate_tiny_limits(),
    ) {
        let mut chain = run_with_restarts(seed, shard_count, Payments { execution_rounds, ..EXECUTOR }, &limits);
        chain.drain();
    }
}

#[test]
fn random_traffic_reaches_every_outcome_and_the_range_limit() {
    let limits = Limits {
        account_quota_work: 4,
        max_account_work: 12,
        max_open_ranges: 3,
        ..Limits::default()
    };
    let chains = [0, 1, 2].map(|seed| run_with_restarts(seed, 2, EXECUTOR, &limits));
    assert!((0..10).all(|code| {
        chains
            .iter()
            .any(|chain| chain.checker.outcome_codes.contains(&code))
    }));
    assert!(
        chains
            .iter()
            .any(|chain| chain.checker.peak_open_ranges == 3)
    );
}

#[test]
fn any_thread_count_builds_identical_bytes() {
    let narrow = Limits {
        max_group_slots: 7,
        max_slot_work: 900,
        max_account_work: 9000,
        ..Limits::default()
    };
    let costly = Payments {
        execution_rounds: 150,
        ..EXECUTOR
    };
    // The last case is large enough for hashing and sorting to run in parallel too.
    let cases = [
        (costly, Limits::default(), 60, 400),
        (costly, narrow, 60, 400),
        (EXECUTOR, Limits::default(), 40_000, 28_000),
    ];
    for (executor, limits, account_count, payment_count) in cases {
        let mut random = StdRng::seed_from_u64(7);
        let mut chain = Chain::new(2, account_count, executor, &limits);
        for _ in 0..2 {
            (0..payment_count).for_each(|_| chain.submit_random(&mut random, account_count));
            let shard = &chain.shards[0];
            let externals = shard.pool.clone();
            let inputs = BlockInputs::new(chain.time_ms, chain.master_height, externals);
            let build_block = |pool| {
                shard.engine.build_block(
                    &mut shard.state.clone(),
                    &inputs,
                    &shard.queue,
                    Some(pool),
                )
            };
            let blocks: Vec<_> = POOLS.iter().map(build_block).map(Result::unwrap).collect();
            let expected = &chain.run_tick()[0];
            assert!(
                blocks
                    .iter()
                    .all(|block| block.record == expected.record && block.diff == expected.diff)
            );
        }
    }
}
