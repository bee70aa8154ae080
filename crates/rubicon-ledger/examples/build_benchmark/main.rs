//! Times `build_block` on synthetic traffic.
//!
//! `cargo run --release -p rubicon-ledger --example build_benchmark -- [SUITE...]`, where a suite
//! is `blocks`, `pieces`, `openings`, `threads`, `plain_threads`, `groups`, `isolation` or `backlog`. The default is all of them.
//! Set `MIMALLOC_PURGE_DELAY=-1` to keep freed memory, as the servers do.

mod pieces;
mod queueing;
mod thread_counts;
mod traffic;

use std::{hint::black_box, sync::LazyLock, time::Instant};

use rubicon_engine::{BlockInputs, InboundQueue, SlotPool};
use rubicon_ledger::{Payments, PaymentsEngine, SignedPayment};
use rubicon_types::{EpochConfig, Hash, Limits, ShardId};

use crate::traffic::Traffic;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The shape of every block of one measurement.
#[derive(Clone, Copy)]
struct Shape {
    name: &'static str,
    shard_count: u8,
    account_count: usize,
    external_count: usize,
    /// The transfers of each payment.
    transfer_count: usize,
    credit_count: usize,
    hot_credit_count: usize,
    /// Whether each of the `credit_count` credits opens an account.
    has_new_recipients: bool,
    /// The Zipf exponents of senders and receivers.
    exponents: (f64, f64),
    execution_rounds: u32,
}

const TYPICAL: Shape = Shape {
    name: "typical",
    shard_count: 64,
    account_count: 78_000,
    external_count: 2_400,
    transfer_count: 1,
    credit_count: 2_400,
    hot_credit_count: 0,
    has_new_recipients: false,
    exponents: (0.0, 0.0),
    execution_rounds: 0,
};
const SKEWED: Shape = Shape {
    name: "typical, Zipf",
    exponents: (0.6, 0.99),
    ..TYPICAL
};
const HOT: Shape = Shape {
    name: "hot account",
    hot_credit_count: 40_000,
    ..TYPICAL
};
const VERY_HOT: Shape = Shape {
    name: "very hot account",
    hot_credit_count: 150_000,
    ..TYPICAL
};
const SCALE: Shape = Shape {
    name: "scale",
    account_count: 780_000,
    external_count: 20_000,
    credit_count: 20_000,
    ..SKEWED
};
const SINGLE: Shape = Shape {
    name: "single shard",
    shard_count: 1,
    account_count: 1_000_000,
    external_count: 60_000,
    credit_count: 60_000,
    ..SKEWED
};
const COSTLY: Shape = Shape {
    name: "single shard, costly",
    external_count: 9_000,
    credit_count: 9_000,
    execution_rounds: 400,
    ..SINGLE
};

fn create_engine(shard_count: u8, execution_rounds: u32, limits: Limits) -> PaymentsEngine {
    let executor = Payments {
        issuer: None,
        fee_account: None,
        controllers: None,
        opening_rule: rubicon_ledger::OpeningRule::UNLIMITED,
        fee: 1,
        min_expiry_without_max_fee_ms: 0,
        max_payment_lifetime_ms: u64::MAX,
        execution_rounds,
    };
    let config = EpochConfig {
        limits,
        ..EpochConfig::new(shard_count)
    };
    PaymentsEngine::new(executor, ShardId(0), &config)
}

fn get_median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

fn create_inputs(
    shape: Shape,
    traffic: &mut Traffic,
    height: u64,
) -> (BlockInputs<SignedPayment>, InboundQueue) {
    let mut destinations = vec![traffic.addresses[0]; shape.hot_credit_count];
    destinations.extend(
        (0..shape.credit_count).map(|_| match shape.has_new_recipients {
            true => traffic.draw_new_account(),
            false => traffic.draw_account(shape.exponents.1),
        }),
    );
    let mut queue = InboundQueue::new();
    queue.insert(height, traffic.create_segment(height, &destinations));
    let inputs = BlockInputs::new(
        height,
        height,
        traffic.create_payments(
            shape.external_count,
            shape.transfer_count,
            shape.exponents.0,
        ),
    );
    (inputs, queue)
}

fn evict_caches() {
    static BUFFER: LazyLock<Vec<u8>> = LazyLock::new(|| vec![1; 96 << 20]);
    black_box(BUFFER.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
}

/// Builds a chain of blocks with cold caches, and prints the median time. Returns the last hash.
fn measure_blocks(shape: Shape, limits: Limits, thread_count: usize) -> Hash {
    let block_count = if shape.execution_rounds > 0 { 7 } else { 25 };
    let engine = create_engine(shape.shard_count, shape.execution_rounds, limits);
    let pool = SlotPool::new(thread_count, || {}).expect("threads can start");
    let mut traffic = Traffic::new(shape.account_count, shape.shard_count);
    let (mut state, mut follower) = (traffic.create_state(), traffic.create_state());
    let (mut build_times, mut apply_times, mut record_bytes) = (Vec::new(), Vec::new(), 0);
    for height in 1..=block_count {
        let (inputs, queue) = create_inputs(shape, &mut traffic, height);
        evict_caches();
        let start = Instant::now();
        let block = engine
            .build_block(&mut state, &inputs, &queue, Some(&pool))
            .expect("the inputs are valid");
        state.finalize_oldest();
        build_times.push(start.elapsed().as_secs_f64() * 1e3);
        assert_eq!(
            block.header.internal_count as usize,
            shape.credit_count + shape.hot_credit_count,
            "every credit runs in its first block"
        );
        let start = Instant::now();
        engine
            .apply_record(&mut follower, &block.record)
            .expect("the record is valid");
        follower.finalize_oldest();
        apply_times.push(start.elapsed().as_secs_f64() * 1e3);
        record_bytes = block.record.len();
    }
    let max_ms = build_times[1..].iter().copied().fold(0.0, f64::max);
    let median_ms = get_median(build_times);
    let payment_count =
        (shape.external_count + shape.credit_count + shape.hot_credit_count) as f64 / 2.0;
    println!(
        "{:22} {thread_count:2} threads: build {median_ms:7.2} ms (max {max_ms:7.2}), {:6.2} us and {:4.1} record bytes \
         per two messages; apply {:5.2} ms",
        shape.name,
        median_ms * 1e3 / payment_count,
        record_bytes as f64 / payment_count,
        get_median(apply_times),
    );
    state.final_header().hash()
}

/// Blocks of only credits, to existing and to new accounts in turn.
fn measure_openings() {
    for (name, has_new_recipients) in
        [("existing recipients", false), ("new recipients", true)].repeat(3)
    {
        let shape = Shape {
            name,
            external_count: 0,
            has_new_recipients,
            exponents: (0.0, 0.0),
            ..SCALE
        };
        measure_blocks(shape, Limits::default(), 1);
    }
}

fn measure_threads() {
    for shape in [COSTLY, SINGLE, SCALE, HOT, TYPICAL] {
        let hashes =
            [1, 2, 4, 8].map(|thread_count| measure_blocks(shape, Limits::default(), thread_count));
        assert!(
            hashes.iter().all(|hash| *hash == hashes[0]),
            "the bytes depend on the thread count"
        );
    }
}

fn measure_groups() {
    let shapes = [
        (1_000_000, 10_000_000),
        (1024, 10_000_000),
        (100, 10_000_000),
        (1_000_000, 4_000),
        (100, 4_000),
    ];
    for (max_group_slots, max_slot_work) in shapes {
        print!("max_group_slots {max_group_slots:7}, max_slot_work {max_slot_work:8}: ");
        measure_blocks(
            COSTLY,
            Limits {
                max_group_slots,
                max_slot_work,
                ..Limits::default()
            },
            8,
        );
    }
}

fn main() {
    let names: Vec<String> = std::env::args().skip(1).collect();
    let measure_shapes = || {
        for shape in [TYPICAL, SKEWED, HOT, VERY_HOT, SCALE, SINGLE] {
            measure_blocks(shape, Limits::default(), 1);
        }
    };
    let suites: [(&str, fn()); 8] = [
        ("blocks", measure_shapes),
        ("pieces", || {
            [TYPICAL, SKEWED, SCALE]
                .into_iter()
                .for_each(pieces::measure_pieces)
        }),
        ("openings", measure_openings),
        ("threads", measure_threads),
        ("plain_threads", thread_counts::measure_plain_blocks),
        ("groups", measure_groups),
        ("isolation", queueing::measure_isolation),
        ("backlog", queueing::measure_backlog),
    ];
    for (name, run_suite) in suites {
        if names.is_empty() || names.iter().any(|selected| selected == name) {
            println!("{name}:");
            run_suite();
        }
    }
}
