//! P2 and P3 for blocks built in pieces: the bytes are those of a build in one call, and nothing
//! sees a block while it is open.

use proptest::{prelude::*, test_runner::RngSeed};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rubicon_engine::{BlockInputs, BuildError, InboundQueue, PlanError, QueueInputs};
use rubicon_ledger::{Outcome, Payments, PaymentsBlock, PaymentsState, SignedPayment};
use rubicon_types::{DEBIT_WORK, Limits};

use crate::harness::{
    Chain, EXECUTOR, OPENING_BALANCE, POOLS, Shard, create_transfers, get_address, write_snapshot,
};

/// Asserts that every read and proof of `state` equals that of `expected`.
fn assert_same_reads(state: &PaymentsState, expected: &PaymentsState, account_count: u32) {
    assert_eq!(write_snapshot(state), write_snapshot(expected));
    assert_eq!(state.tip_header(), expected.tip_header());
    let addresses = Vec::from_iter((0..account_count + 8).map(get_address));
    let final_accounts = (addresses.iter()).map(|address| expected.get_final_account(address));
    assert_eq!(
        state.get_final_accounts(&addresses),
        Vec::from_iter(final_accounts)
    );
    for address in addresses {
        let read_account = |state: &PaymentsState| {
            let accounts = [
                state.get_account(&address),
                state.get_final_account(&address),
            ];
            let proofs = [
                state.prove_account(&address),
                state.prove_final_account(&address),
            ];
            let absence = state.prove_final_absence(&address);
            (accounts, proofs, absence)
        };
        assert_eq!(read_account(state), read_account(expected));
    }
}

/// A replica whose inputs arrive in random pieces, while `shard` builds in one call.
struct Replica {
    state: PaymentsState,
    random: StdRng,
    account_count: u32,
}

impl Replica {
    fn add_externals(&mut self, shard: &Shard, mut externals: &[SignedPayment]) {
        while !externals.is_empty() {
            let length = self.random.random_range(0..=externals.len());
            let batch = externals.split_off(..length).unwrap();
            let pool = POOLS.choose(&mut self.random);
            (shard.engine.add_externals(&mut self.state, batch, pool)).unwrap();
            if self.random.random_bool(0.2) {
                self.learn_finality(shard);
            }
        }
    }

    /// Each segment and slice arrives only after an attempt has failed for lack of it (P4).
    fn add_queue(&mut self, shard: &Shard, inputs: QueueInputs) {
        let (mut queue, pool) = (InboundQueue::new(), POOLS.choose(&mut self.random));
        let status = self.state.get_build_status();
        while let Err(error) = shard
            .engine
            .add_queue(&mut self.state, inputs, &queue, pool)
        {
            let BuildError::Plan(PlanError::Missing(input)) = error else {
                panic!("{error}");
            };
            assert_eq!(self.state.get_build_status(), status);
            shard.supply_input(&mut queue, input);
        }
    }

    /// Finalizes the blocks that are final in `shard`, whether or not a block is open.
    fn learn_finality(&mut self, shard: &Shard) {
        while self.state.final_header() != shard.state.final_header() {
            self.state.finalize_oldest();
        }
        assert_same_reads(&self.state, &shard.state, self.account_count);
    }

    fn open_block(&mut self, shard: &Shard, inputs: &BlockInputs<SignedPayment>) {
        (shard
            .engine
            .start_block(&mut self.state, inputs.chain_time_ms))
        .unwrap();
        let (leading, trailing) =
            (inputs.externals).split_at(inputs.leading_external_count as usize);
        let queue_inputs = QueueInputs {
            master_ref: inputs.master_ref,
            work_budget: inputs.inbound_work_budget,
        };
        self.add_externals(shard, leading);
        self.add_queue(shard, queue_inputs);
        self.add_externals(shard, trailing);
    }

    /// Builds the block, often after it has run the externals in another order and undone that.
    fn build_block(&mut self, shard: &Shard, inputs: &BlockInputs<SignedPayment>) -> PaymentsBlock {
        if self.random.random_bool(0.5) {
            let mut abandoned = inputs.clone();
            abandoned.externals.reverse();
            self.open_block(shard, &abandoned);
            match self.random.random_range(0..4) {
                0 => self.state.abort_block(),
                1 => self.state = self.state.clone(),
                2 => {
                    shard.engine.finish_block(&mut self.state, None).unwrap();
                    let (engine, state) = (&shard.engine, &mut self.state);
                    engine.start_block(state, inputs.chain_time_ms + 1).unwrap();
                    engine
                        .add_externals(state, &inputs.externals, None)
                        .unwrap();
                    state.revert_tip();
                }
                _ => {}
            }
        }
        self.open_block(shard, inputs);
        self.learn_finality(shard);
        let pool = POOLS.choose(&mut self.random);
        shard.engine.finish_block(&mut self.state, pool).unwrap()
    }
}

fn draw_inputs(
    chain: &mut Chain,
    random: &mut StdRng,
    account_count: u32,
) -> BlockInputs<SignedPayment> {
    chain.time_ms += 1;
    (0..random.random_range(0..80)).for_each(|_| chain.submit_random(random, account_count));
    let (inputs, shard) = (chain.take_inputs(0), &chain.shards[0]);
    let min_budget = shard.engine.limits().get_min_inbound_work();
    BlockInputs {
        master_ref: random.random_range(shard.state.tip_header().master_ref..=inputs.master_ref),
        inbound_work_budget: min_budget << random.random_range(0..6),
        leading_external_count: random.random_range(0..=inputs.leading_external_count),
        ..inputs
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(32) })]

    #[test]
    fn any_pieces_and_threads_build_the_bytes_of_one_call(
        seed: u64,
        // New accounts add a level to the state tree of 8 or 32 accounts.
        account_count in prop_oneof![Just(8u32), Just(32), 100..300u32],
        // At 600 rounds, a piece with 35 messages runs in parallel.
        execution_rounds in prop_oneof![4 => 0..2u32, 1 => Just(600)],
        max_block_work in prop_oneof![Just(200_000u64), Just(10_000_000)],
        (account_quota_work, max_open_ranges) in (0..100u64, 0..8u32),
        (max_group_slots, max_slot_work) in prop_oneof![Just((1000u32, u64::MAX)), (0..12u32, 0..100u64)],
    ) {
        let limits = Limits {
            max_block_work, account_quota_work, max_open_ranges, max_group_slots, max_slot_work, ..Limits::default()
        };
        let mut chain = Chain::new(1, account_count, Payments { execution_rounds, ..EXECUTOR }, &limits);
        let (state, random) = (chain.shards[0].state.clone(), StdRng::seed_from_u64(seed));
        let mut follower = state.clone();
        let mut replica = Replica { state, random, account_count };
        for _ in 0..8 {
            let mut blocks = Vec::new();
            for _ in 0..replica.random.random_range(1..4) {
                let inputs = draw_inputs(&mut chain, &mut replica.random, account_count);
                let shard = &mut chain.shards[0];
                let block = replica.build_block(shard, &inputs);
                let inputs = BlockInputs::from_header(&block.header, inputs.externals);
                let expected = shard.engine.build_block(&mut shard.state, &inputs, &shard.queue, None).unwrap();
                prop_assert_eq!((&block.record, &block.diff), (&expected.record, &expected.diff));
                let decoded = shard.engine.decode_block(block.record.clone(), inputs.externals).unwrap();
                shard.engine.apply_block(&mut follower, &decoded).unwrap();
                blocks.push(block);
            }
            chain.finalize_blocks(&blocks);
        }
    }
}

#[test]
fn only_trailing_externals_can_spend_the_credits_of_their_block() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    chain.submit(0, create_transfers([(1, 500)]));
    chain.run_tick();
    (0..2).for_each(|_| chain.submit(1, create_transfers([(0, OPENING_BALANCE + 100)])));
    let inputs = BlockInputs {
        leading_external_count: 1,
        ..chain.take_inputs(0)
    };
    let shard = &mut chain.shards[0];
    let block = (shard.engine).build_block(&mut shard.state, &inputs, &shard.queue, None);
    let expected = [Outcome::InsufficientFunds, Outcome::Executed].map(u8::from);
    assert_eq!(block.unwrap().outcomes, expected);
}

#[test]
fn budget_limits_the_queue_and_the_queue_limits_trailing_externals() {
    let limits = Limits {
        max_block_work: 2900 + DEBIT_WORK,
        ..Limits::default()
    };
    let mut chain = Chain::new(1, 2, EXECUTOR, &limits);
    chain.submit_transfers(0, 1, 200);
    chain.run_tick();
    (0..2).for_each(|_| chain.submit_transfers(0, 1, 1));
    let inputs = chain.take_inputs(0);
    let Shard {
        engine,
        state,
        queue,
        ..
    } = &mut chain.shards[0];
    let add_queue = |state: &mut PaymentsState, work_budget| {
        let inputs = QueueInputs {
            master_ref: 1,
            work_budget,
        };
        engine.add_queue(state, inputs, queue, None)
    };
    let describe = |result: Result<(), BuildError>| result.unwrap_err().to_string();

    assert_eq!(describe(add_queue(state, 2900)), "no block is open");
    engine.start_block(state, inputs.chain_time_ms).unwrap();
    assert_eq!(
        describe(engine.finish_block(state, None).map(drop)),
        "the open block has no queue yet"
    );
    assert_eq!(
        describe(add_queue(state, 13)),
        "inbound_work_budget is 13; expected at least 14"
    );
    add_queue(state, 2900).unwrap();
    assert_eq!(
        describe(add_queue(state, 2900)),
        "the open block already has a queue"
    );
    assert_eq!(
        describe(engine.add_externals(state, &inputs.externals, None)),
        "the externals need 40, but the rest of max_block_work is 20"
    );
    (engine.add_externals(state, &inputs.externals[..1], None)).unwrap();
    let header = engine.finish_block(state, None).unwrap().header;
    assert_eq!((header.internal_count, header.external_count), (100, 1));
}

#[test]
fn hot_account_does_not_stop_the_reader_under_a_budget_below_the_reserved_work() {
    let limits = Limits {
        account_quota_work: 40,
        ..Limits::default()
    };
    let mut chain = Chain::new(1, 2, EXECUTOR, &limits);
    chain.submit_transfers(0, 1, 100);
    chain.submit_transfers(1, 0, 100);
    chain.run_tick();
    let inputs = BlockInputs {
        inbound_work_budget: limits.reserved_range_work / 2,
        ..chain.take_inputs(0)
    };
    let shard = &mut chain.shards[0];
    let block = (shard.engine).build_block(&mut shard.state, &inputs, &shard.queue, None);
    assert_eq!(block.unwrap().header.internal_count, 200);
}

/// So many accounts enter the address buckets before the block is finished.
#[test]
fn open_block_that_creates_600_accounts_is_invisible_and_can_be_undone() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    (2..602).for_each(|recipient| chain.submit_transfers(0, recipient, 1));
    chain.run_tick();
    let (inputs, shard) = (chain.take_inputs(0), &chain.shards[0]);
    let mut replica = Replica {
        state: shard.state.clone(),
        random: StdRng::seed_from_u64(0),
        account_count: 602,
    };
    replica.open_block(shard, &inputs);
    replica.state.abort_block();
    assert_same_reads(&replica.state, &shard.state, replica.account_count);
    let block = replica.build_block(shard, &inputs);
    assert_eq!(block.header.account_count, 602);
    assert_eq!(block.record, chain.run_tick()[0].record);
}
