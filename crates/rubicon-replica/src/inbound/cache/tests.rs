//! Drains backlogs through the real planner, and counts what the cache loads and holds.

use std::{collections::HashSet, mem::discriminant};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_engine::{BlockInputs, BuildError, InboundSlice, PlanError, SliceContent};
use rubicon_ledger::{Payments, PaymentsEngine, PaymentsState, Transfer, TransferKind};
use rubicon_types::{
    Address, EpochConfig, Hash, Limits, MAX_UNFINALIZED_BLOCKS, Message, ShardId, SliceBuilder,
};

use super::*;

const SLICE_LENGTH: u32 = 400;
/// Less than one slice.
const LIMIT_BYTES: usize = 32 << 10;
const EXECUTOR: Payments = Payments {
    issuer: None,
    fee_account: None,
    controllers: None,
    opening_rule: rubicon_ledger::OpeningRule::UNLIMITED,
    fee: 1,
    min_expiry_without_max_fee_ms: 0,
    max_payment_lifetime_ms: 1,
    execution_rounds: 96,
};

/// A slice with one credit to each of `accounts`, which must be ascending.
fn create_slice(
    source: u8,
    source_height: u64,
    accounts: impl Iterator<Item = u32>,
) -> InboundSlice {
    let mut builder = SliceBuilder::default();
    for (lt, account) in (0..).zip(accounts) {
        let mut destination = Address([0; 32]);
        destination.0[4..8].copy_from_slice(&account.to_be_bytes());
        let transfer = Transfer {
            kind: TransferKind::Credit,
            hops: 0,
            payment_id: Hash::ZERO,
            sender: destination,
            amount: 1,
        };
        builder.push(Message {
            destination,
            lt,
            payload: &transfer.encode(),
        });
    }
    InboundSlice::new(ShardId(source), source_height, builder.finish())
}

/// Runs the loads of `cache` from `segments`, indexed by master height. Returns the number of loaded slices.
fn fill_cache(cache: &mut Cache, demand: &Demand, segments: &[Segment]) -> usize {
    let mut slice_count = 0;
    for _ in 0..10_000 {
        cache.evict(demand);
        let Some((height, selection)) = cache.list_loads(demand, segments.len() as u64 - 1).pop()
        else {
            return slice_count;
        };
        let mut segment = segments[height as usize].clone();
        for (index, inbound) in segment.slices.iter_mut().enumerate() {
            match selection.contains(index) {
                true => slice_count += 1,
                false => inbound.content = SliceContent::Unknown,
            }
        }
        cache.insert(height, segment);
    }
    panic!("the cache loads and evicts in a cycle");
}

/// Shard 0 of a chain whose master block 1 releases the whole backlog.
struct Replica {
    engine: PaymentsEngine,
    state: PaymentsState,
    backlog: Segment,
    cache: Cache,
    demand: Demand,
    loaded_slice_count: usize,
    miss_count: usize,
}

impl Replica {
    /// Each slice pays `account_count` accounts equally. A block executes 50 messages.
    fn new(slice_count: u8, account_count: u32) -> Self {
        let create_slice = |source| {
            let accounts = (0..SLICE_LENGTH).map(|index| index * account_count / SLICE_LENGTH);
            create_slice(source, 1, accounts)
        };
        let limits = Limits {
            max_block_work: if account_count == 1 {
                100_000
            } else {
                50 * 125
            },
            account_quota_work: 2_000,
            max_account_work: 50 * 100,
            reserved_range_work: 5_000,
            ..Limits::default()
        };
        let mut replica = Self {
            engine: PaymentsEngine::new(
                EXECUTOR,
                ShardId(0),
                &EpochConfig {
                    limits,
                    ..EpochConfig::new(64)
                },
            ),
            state: PaymentsState::from_genesis_accounts(ShardId(0), []),
            backlog: Segment {
                slices: (0..slice_count).map(create_slice).collect(),
            },
            cache: Cache::new(LIMIT_BYTES),
            demand: Demand::default(),
            loaded_slice_count: 0,
            miss_count: 0,
        };
        replica.restart();
        replica
    }

    fn restart(&mut self) {
        (self.cache, self.demand) = (Cache::new(LIMIT_BYTES), Demand::default());
        (self.loaded_slice_count, self.miss_count) = (0, 0);
        self.demand
            .set_position(self.state.final_header(), self.state.final_position());
    }

    fn fill_cache(&mut self) {
        let segments = [Segment::default(), self.backlog.clone()];
        self.loaded_slice_count += fill_cache(&mut self.cache, &self.demand, &segments);
    }

    /// Builds and finalizes `block_count` blocks. Returns the most slices in memory after any one.
    fn run_blocks(&mut self, block_count: usize) -> usize {
        let run_block = |_| {
            let inputs =
                BlockInputs::new(self.state.final_header().chain_time_ms + 1, 1, Vec::new());
            loop {
                self.fill_cache();
                let queue = self.cache.create_view(&self.demand).queue;
                let Err(error) = self
                    .engine
                    .build_block(&mut self.state, &inputs, &queue, None)
                else {
                    break;
                };
                assert!(
                    self.demand.add_input(get_missing_input(&error)),
                    "{error} again"
                );
                self.miss_count += 1;
            }
            self.state.finalize_oldest();
            assert_eq!(self.state.final_header().internal_count, 50);
            self.demand
                .set_position(self.state.final_header(), self.state.final_position());
            self.fill_cache();
            let slices = self
                .cache
                .entries
                .values()
                .flat_map(|entry| &entry.segment.slices);
            slices
                .filter(|inbound| inbound.get_slice().is_some())
                .count()
        };
        (0..block_count).map(run_block).max().unwrap()
    }
}

#[test]
fn memory_does_not_grow_with_the_backlog_and_slices_arrive_before_the_plan() {
    for account_count in [1, SLICE_LENGTH] {
        let [short, long] = [6, 64].map(|slice_count| {
            let mut replica = Replica::new(slice_count, account_count);
            // The first block passes or counts the new segment, and its export may follow.
            replica.run_blocks(1);
            (replica.run_blocks(24), replica.miss_count)
        });
        assert_eq!((short, long), ((2, 0), (2, 0)), "{account_count} accounts");
    }
}

#[test]
fn restart_in_a_range_loads_only_the_slices_that_it_reads() {
    let mut replica = Replica::new(64, 1);
    replica.run_blocks(17);
    replica.restart();
    assert_eq!(replica.run_blocks(1), 1);
    assert_eq!((replica.loaded_slice_count, replica.miss_count), (1, 0));
}

#[test]
fn restart_before_unread_messages_counts_them_without_keeping_them() {
    let [mut running, mut restarted] = [(); 2].map(|()| Replica::new(64, SLICE_LENGTH));
    running.run_blocks(20);
    restarted.run_blocks(17);
    restarted.restart();
    assert_eq!(restarted.run_blocks(3), 2);
    assert_eq!(restarted.state.final_header(), running.state.final_header());
}

#[test]
fn loads_beyond_the_lookahead_fit_in_the_cache() {
    let replica = Replica::new(1, 1);
    let mut cache = Cache::new(8 * replica.backlog.count_bytes());
    let count_loads = |cache: &Cache| cache.list_loads(&replica.demand, 100).len() as u64;
    assert_eq!(count_loads(&cache), LOOKAHEAD_SEGMENTS);
    cache.insert(1, replica.backlog.clone());
    assert_eq!(count_loads(&cache), LOOKAHEAD_SEGMENTS - 1 + 4);
}

#[test]
fn plan_that_leaves_the_window_gets_the_whole_segment() {
    let mut replica = Replica::new(8, 1);
    replica.run_blocks(3);
    let key = replica.backlog.slices[5].get_key(1, 0);
    replica.demand.add_input(MissingInput::Slice(key));
    replica.fill_cache();
    assert_eq!(*replica.cache.entries[&1].segment, replica.backlog);
}

#[test]
fn range_reaches_a_late_message_without_loading_the_slices_before_it() {
    const LATE_HEIGHT: u64 = 40;
    for restart_height in [None, Some(LATE_HEIGHT)] {
        let mut replica = Replica::new(6, 1);
        replica.cache = Cache::new(8 * LIMIT_BYTES);
        let mut segments = vec![Segment::default(), replica.backlog.clone()];
        let mut miss_count = 0;
        for height in 1..=50 {
            let inputs = BlockInputs::new(height, height, Vec::new());
            loop {
                replica.loaded_slice_count +=
                    fill_cache(&mut replica.cache, &replica.demand, &segments);
                let queue = replica.cache.create_view(&replica.demand).queue;
                match (replica.engine).build_block(&mut replica.state, &inputs, &queue, None) {
                    Ok(_) => break,
                    Err(error) => assert!(replica.demand.add_input(get_missing_input(&error))),
                }
                miss_count += 1;
            }
            replica.state.finalize_oldest();
            (replica.demand)
                .set_position(replica.state.final_header(), replica.state.final_position());
            if restart_height == Some(height) {
                replica.restart();
                replica.cache = Cache::new(8 * LIMIT_BYTES);
            }
            let first_account = u32::from(height + 1 != LATE_HEIGHT);
            let slices = vec![create_slice(0, height + 1, first_account..100)];
            segments.push(Segment { slices });
        }
        assert_eq!(replica.state.final_position().open_ranges, []);
        assert_eq!(miss_count, 0, "restart at {restart_height:?}");
    }
}

/// Up to five slices that pay a few hot accounts and many others.
fn draw_segment(random: &mut StdRng, master_height: u64) -> Segment {
    let mut slices = Vec::new();
    for source in 0..random.random_range(0..6) {
        let account_count = [2, 8, 1_000][random.random_range(0..3)];
        let mut accounts: Vec<u32> = (0..random.random_range(1..40))
            .map(|_| random.random_range(0..account_count))
            .collect();
        accounts.sort_unstable();
        slices.push(create_slice(source, master_height, accounts.into_iter()));
    }
    Segment { slices }
}

#[test]
fn any_cache_size_builds_the_blocks_of_the_whole_queue() {
    let mut missing_kinds = HashSet::new();
    for seed in 0..24 {
        let mut random = StdRng::seed_from_u64(seed);
        let limits = Limits {
            max_block_work: random.random_range(2_000..20_000),
            account_quota_work: 300,
            max_account_work: random.random_range(300..3_000),
            reserved_range_work: 1_000,
            max_open_ranges: random.random_range(1..12),
            max_scanned_messages: random.random_range(1..1_000),
            ..Limits::default()
        };
        let engine = PaymentsEngine::new(
            EXECUTOR,
            ShardId(0),
            &EpochConfig {
                limits,
                ..EpochConfig::new(64)
            },
        );
        let limit_bytes = [0, 1 << 10, 16 << 10, 256 << 10][seed as usize % 4];
        let (mut cache, mut demand) = (Cache::new(limit_bytes), Demand::default());
        let mut state = PaymentsState::from_genesis_accounts(ShardId(0), []);
        demand.set_position(state.final_header(), state.final_position());
        let (mut segments, mut whole_queue) = (vec![Segment::default()], InboundQueue::new());
        whole_queue.insert(0, Arc::default());
        for chain_time_ms in 1..60 {
            // Sometimes more segments arrive than the lookahead has, as after a stall.
            for _ in 0..[0, 1, 1, 2, 10][random.random_range(0..5)] {
                let segment = draw_segment(&mut random, segments.len() as u64);
                whole_queue.insert(segments.len() as u64, Arc::new(segment.clone()));
                segments.push(segment);
            }
            let inputs = BlockInputs::new(chain_time_ms, segments.len() as u64 - 1, Vec::new());
            let expected = engine
                .build_block(&mut state, &inputs, &whole_queue, None)
                .unwrap();
            state.revert_tip();
            let block = loop {
                fill_cache(&mut cache, &demand, &segments);
                let queue = cache.create_view(&demand).queue;
                let input = match engine.build_block(&mut state, &inputs, &queue, None) {
                    Ok(block) => break block,
                    Err(error) => get_missing_input(&error),
                };
                assert!(
                    demand.add_input(input),
                    "seed {seed}: {input:?} is missing again"
                );
                missing_kinds.insert(discriminant(&input));
            };
            assert_eq!(block.record, expected.record, "seed {seed}");
            while state.pending_count() > random.random_range(0..MAX_UNFINALIZED_BLOCKS) {
                state.finalize_oldest();
                demand.set_position(state.final_header(), state.final_position());
            }
            if random.random_bool(0.1) {
                (cache, demand) = (Cache::new(limit_bytes), Demand::default());
                demand.set_position(state.final_header(), state.final_position());
            }
        }
    }
    assert_eq!(
        missing_kinds.len(),
        3,
        "a kind of MissingInput did not occur"
    );
}

fn get_missing_input(error: &BuildError) -> MissingInput {
    let BuildError::Plan(PlanError::Missing(input)) = error else {
        panic!("{error}")
    };
    *input
}
