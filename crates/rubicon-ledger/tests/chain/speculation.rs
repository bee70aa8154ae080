//! P3 with speculation: whatever was guessed, and however far it ran, a block has the same bytes.

use std::sync::atomic::{AtomicUsize, Ordering};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use rubicon_engine::{
    BlockInputs, Cost, Engine, Executor, InboundQueue, Outbox, ShardState, SlotContext,
};
use rubicon_ledger::{Account, OpeningRule, Payments, PaymentsState, SignedPayment};
use rubicon_types::{Address, EpochConfig, Hash, Limits, ShardId, TICK_MS};

use crate::harness::{
    Chain, EXECUTOR, OPENING_BALANCE, POOLS, create_transfers, get_address, seal, write_snapshot,
};

const ACCOUNT_COUNT: u32 = 40;
const COSTLY: Payments = Payments {
    execution_rounds: 3,
    ..EXECUTOR
};

/// Changes `inputs` in one of the ways in which a guess is wrong, or not at all.
fn draw_guess(
    random: &mut StdRng,
    mut inputs: BlockInputs<SignedPayment>,
    min_master_ref: u64,
) -> BlockInputs<SignedPayment> {
    match random.random_range(0..6) {
        0 => inputs.chain_time_ms += TICK_MS,
        1 => inputs.master_ref = min_master_ref,
        2 => inputs.externals.shuffle(random),
        3 => inputs.externals.retain(|_| random.random_bool(0.7)),
        4 => inputs.externals.truncate(inputs.externals.len() / 2),
        _ => {}
    }
    inputs
}

#[test]
fn credit_that_was_guessed_in_a_smaller_shard_still_bounces() {
    let opening_rule = OpeningRule {
        free_account_count: 2,
        min_opening_amount: 100,
    };
    let mut chain = Chain::new(
        1,
        2,
        Payments {
            opening_rule,
            ..COSTLY
        },
        &Limits::default(),
    );
    chain.submit_transfers(0, 9, 1);
    chain.run_tick();
    let (inputs, shard) = (chain.take_inputs(0), &mut chain.shards[0]);
    let (engine, empty_state) = (
        &shard.engine,
        PaymentsState::from_genesis_accounts(ShardId(0), []),
    );
    let speculation = engine
        .speculate(&empty_state, inputs.clone(), &shard.queue, None)
        .unwrap();
    speculation.finish(engine.executor(), None);
    let block = engine.build_speculated_block(
        &mut shard.state,
        &inputs,
        &shard.queue,
        None,
        Some(&speculation),
    );
    assert_eq!(block.unwrap().header.bounce_count, 1);
}

#[test]
fn any_guess_builds_identical_bytes() {
    let narrow = Limits {
        max_group_slots: 7,
        max_slot_work: 60,
        account_quota_work: 30,
        max_account_work: 200,
        ..Limits::default()
    };
    for (seed, limits) in (0..).zip([Limits::default(), narrow]) {
        let mut random = StdRng::seed_from_u64(seed);
        let mut chain = Chain::new(2, ACCOUNT_COUNT, COSTLY, &limits);
        // It is kept across blocks, so that it also comes from another parent.
        let mut speculation = None;
        for _ in 0..60 {
            (0..80).for_each(|_| chain.submit_random(&mut random, ACCOUNT_COUNT));
            let shard = &chain.shards[0];
            let inputs = BlockInputs {
                chain_time_ms: chain.time_ms,
                master_ref: chain.master_height,
                externals: shard.pool.clone(),
            };
            for _ in 0..random.random_range(0..4) {
                let guess = draw_guess(
                    &mut random,
                    inputs.clone(),
                    shard.state.tip_header().master_ref,
                );
                let next = (shard.engine)
                    .speculate(&shard.state, guess, &shard.queue, speculation.as_ref())
                    .unwrap();
                while random.random_bool(0.8) && next.run_task(&COSTLY) {}
                speculation = Some(next);
            }
            let block = (shard.engine)
                .build_speculated_block(
                    &mut shard.state.clone(),
                    &inputs,
                    &shard.queue,
                    Some(&POOLS[2]),
                    speculation.as_ref(),
                )
                .unwrap();
            let expected = &chain.run_tick()[0];
            assert_eq!(
                (&block.record, &block.diff),
                (&expected.record, &expected.diff)
            );
        }
    }
}

/// The payments executor, with a count of the messages that it ran.
#[derive(Debug, Default)]
struct CountingExecutor(AtomicUsize);

impl Executor for CountingExecutor {
    type External = SignedPayment;
    type Account = Account;

    fn get_sender(payment: &SignedPayment) -> Address {
        Payments::get_sender(payment)
    }

    fn get_id(payment: &SignedPayment) -> Hash {
        Payments::get_id(payment)
    }

    fn declare_external(&self, payment: &SignedPayment) -> Cost {
        COSTLY.declare_external(payment)
    }

    fn declare_internal(&self, payload: &[u8]) -> Cost {
        COSTLY.declare_internal(payload)
    }

    fn execute_external(&self, slot: &mut SlotContext<'_, Account>, payment: &SignedPayment) -> u8 {
        self.0.fetch_add(1, Ordering::Relaxed);
        COSTLY.execute_external(slot, payment)
    }

    fn emit_external(&self, payment: &SignedPayment, outcome: u8, outbox: &mut Outbox) {
        COSTLY.emit_external(payment, outcome, outbox);
    }

    fn execute_internal(
        &self,
        slot: &mut SlotContext<'_, Account>,
        payload: &[u8],
        outbox: &mut Outbox,
    ) -> u8 {
        self.0.fetch_add(1, Ordering::Relaxed);
        COSTLY.execute_internal(slot, payload, outbox)
    }
}

#[test]
fn growing_guesses_and_the_build_run_each_message_once() {
    let mut chain = Chain::new(1, 3, COSTLY, &Limits::default());
    let payments: Vec<_> = (0..30)
        .map(|index| seal(&chain.create_content(index % 3, create_transfers([(0, 1)]))))
        .collect();
    let create_inputs = |count: usize| BlockInputs {
        chain_time_ms: TICK_MS,
        master_ref: 0,
        externals: payments[..count].to_vec(),
    };
    let engine = Engine::new(
        CountingExecutor::default(),
        ShardId(0),
        &EpochConfig {
            ..EpochConfig::new(1)
        },
    );
    let accounts = (0..3).map(|index| (get_address(index), Account::new(OPENING_BALANCE)));
    let (mut state, queue) = (
        ShardState::from_genesis_accounts(ShardId(0), accounts),
        InboundQueue::new(),
    );
    let get_run_count = || engine.executor().0.load(Ordering::Relaxed);

    let mut speculation = None;
    for (count, is_cancelled, expected_run_count) in
        [(10, false, 10), (20, false, 20), (25, true, 20)]
    {
        let next =
            (engine.speculate(&state, create_inputs(count), &queue, speculation.as_ref())).unwrap();
        if is_cancelled {
            next.cancel();
        }
        while next.run_task(engine.executor()) {}
        assert_eq!(get_run_count(), expected_run_count);
        speculation = Some(next);
    }
    engine
        .build_speculated_block(
            &mut state,
            &create_inputs(30),
            &queue,
            None,
            speculation.as_ref(),
        )
        .unwrap();
    assert_eq!(get_run_count(), 30);
}

#[test]
fn retry_at_a_later_tick_runs_only_the_messages_that_read_the_time() {
    let mut chain = Chain::new(1, 3, COSTLY, &Limits::default());
    chain.submit_transfers(0, 1, 50);
    chain.run_tick();
    chain.submit_transfers(1, 2, 1);
    let (mut inputs, queue) = (chain.take_inputs(0), &chain.shards[0].queue);
    let engine = Engine::new(
        CountingExecutor::default(),
        ShardId(0),
        &EpochConfig {
            ..EpochConfig::new(1)
        },
    );
    let mut state = ShardState::from_snapshot(&write_snapshot(&chain.shards[0].state)).unwrap();

    let speculation = engine
        .speculate(&state, inputs.clone(), queue, None)
        .unwrap();
    speculation.finish(engine.executor(), Some(&POOLS[2]));
    assert_eq!(engine.executor().0.swap(0, Ordering::Relaxed), 51);
    inputs.chain_time_ms += 3 * TICK_MS;
    engine
        .build_speculated_block(&mut state, &inputs, queue, None, Some(&speculation))
        .unwrap();
    assert_eq!(engine.executor().0.load(Ordering::Relaxed), 1);
}
