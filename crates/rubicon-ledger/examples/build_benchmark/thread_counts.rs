//! Compares thread counts on plain blocks of every size.

use std::time::Instant;

use rubicon_engine::SlotPool;
use rubicon_types::Limits;

use crate::{
    SKEWED, Shape, create_engine, create_inputs, evict_caches, get_median, traffic::Traffic,
};

const THREAD_COUNTS: [usize; 4] = [1, 2, 4, 8];
const BLOCK_COUNT: u64 = 31;

/// Builds each block once per thread count, in rotating order, so that other load hits all alike.
fn compare_thread_counts(shape: Shape) {
    let engine = create_engine(shape.shard_count, 0, Limits::default());
    let mut traffic = Traffic::new(shape.account_count, shape.shard_count);
    let mut state = traffic.create_state();
    let pools = THREAD_COUNTS.map(|count| SlotPool::new(count, || {}).expect("threads can start"));
    let mut times_ms = THREAD_COUNTS.map(|_| Vec::new());
    for height in 1..=BLOCK_COUNT {
        let (inputs, queue) = create_inputs(shape, &mut traffic, height);
        let mut expected_header = None;
        for offset in 0..pools.len() {
            let index = (height as usize + offset) % pools.len();
            if offset > 0 {
                state.revert_tip();
            }
            evict_caches();
            let start = Instant::now();
            let block = engine
                .build_block(&mut state, &inputs, &queue, Some(&pools[index]))
                .expect("the inputs are valid");
            times_ms[index].push(start.elapsed().as_secs_f64() * 1e3);
            assert_eq!(
                *expected_header.get_or_insert(block.header.clone()),
                block.header
            );
        }
        state.finalize_oldest();
    }
    let ratios = [1, 2, 3].map(|index| {
        let pairs = times_ms[index].iter().zip(&times_ms[0]);
        get_median(
            pairs
                .map(|(time_ms, single_ms)| time_ms / single_ms)
                .collect(),
        )
    });
    println!(
        "{:6} payments of {:3} transfers, {:6} credits: {:7.2} ms on 1 thread; on 2, 4 and 8 times {ratios:.2?}",
        shape.external_count,
        shape.transfer_count,
        shape.credit_count + shape.hot_credit_count,
        get_median(times_ms[0].clone()),
    );
}

pub fn measure_plain_blocks() {
    let sizes = [
        // Payments, transfers per payment, credits, credits to one account.
        (100, 1, 100, 0),
        (2_400, 1, 2_400, 0),
        (9_000, 1, 9_000, 0),
        (12_000, 1, 0, 0),
        (20_000, 1, 20_000, 0),
        (60_000, 1, 60_000, 0),
        (150_000, 1, 150_000, 0),
        (0, 1, 60_000, 0),
        (2_400, 1, 2_400, 150_000),
        (5, 255, 0, 0),
        (100, 255, 0, 0),
        (900, 255, 0, 0),
        (2_400, 10, 24_000, 0),
    ];
    for (external_count, transfer_count, credit_count, hot_credit_count) in sizes {
        compare_thread_counts(Shape {
            account_count: 500_000,
            external_count,
            transfer_count,
            credit_count,
            hot_credit_count,
            ..SKEWED
        });
    }
}
