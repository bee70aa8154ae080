//! Measures the planner under more load than one account or one shard can take.

use std::{collections::VecDeque, time::Instant};

use rubicon_engine::{BlockInputs, InboundQueue, SlotPool};
use rubicon_types::{Address, Limits, Progress, QueueKey, TICK_MS};

use crate::{create_engine, get_median, traffic::Traffic};

/// The ticks between a header and the first credits that were admitted under it.
const FEEDBACK_TICKS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Throttle {
    None,
    OnOff,
    AdmitCount,
}

impl Throttle {
    /// Keeps the transfers to `destinations` that the sources would admit under `progress`.
    fn admit(self, progress: &Progress, destinations: &mut Vec<Address>) {
        if self == Self::None {
            return;
        }
        let get_allowance = |admit_count: u32| {
            if self == Self::OnOff {
                0
            } else {
                admit_count as usize
            }
        };
        for entry in &progress.congested_accounts {
            let mut allowance = 0..get_allowance(entry.admit_count);
            destinations
                .retain(|destination| *destination != entry.account || allowance.next().is_some());
        }
        if progress.is_shard_congested {
            let (total, allowance) = (
                destinations.len(),
                get_allowance(progress.shard_admit_count),
            );
            let mut indexes = 0..;
            destinations.retain(|_| {
                indexes
                    .next()
                    .is_some_and(|index| index * 7919 % total < allowance)
            });
        }
    }
}

/// Offers 40,000 costly credits per tick to `hot_count` accounts, and 450 to ordinary ones.
fn measure_hot_accounts(name: &str, hot_count: usize, limits: Limits, throttle: Throttle) {
    const BLOCK_COUNT: u64 = 80;
    const FIRST_MEASURED_HEIGHT: u64 = 35;
    let engine = create_engine(64, 200, limits);
    let pool = SlotPool::new(4, || {}).expect("threads can start");
    let mut traffic = Traffic::new(16_000, 64);
    let (mut state, mut queue) = (traffic.create_state(), InboundQueue::new());
    let mut headers = VecDeque::from(vec![Progress::default(); FEEDBACK_TICKS]);
    // The last message of each tick to an ordinary and to a hot account, and the largest delays.
    let (mut probes, mut delays): ([Vec<(Address, QueueKey)>; 2], _) = (Default::default(), [0; 2]);
    let (mut build_times, mut executed_count, mut refused_ordinary_count) = (Vec::new(), 0, 0);
    for height in 1..=BLOCK_COUNT {
        let (hot, ordinary) = traffic.addresses.split_at(hot_count);
        let mut destinations: Vec<_> = hot.iter().cycle().take(40_000).copied().collect();
        let mut sorted_hot = hot.to_vec();
        sorted_hot.sort_unstable();
        let is_hot = |address: &Address| sorted_hot.binary_search(address).is_ok();
        destinations.extend(
            ordinary
                .iter()
                .cycle()
                .skip(height as usize * 450)
                .take(450),
        );
        throttle.admit(
            &headers.pop_front().expect("the queue is refilled"),
            &mut destinations,
        );
        let ordinary_count = destinations
            .iter()
            .filter(|address| !is_hot(address))
            .count();
        let segment = traffic.create_segment(height, &destinations);
        for (class, probes) in probes.iter_mut().enumerate() {
            let messages = segment.slices.iter().rev().flat_map(|inbound| {
                let keys = (0..).map(|index| inbound.get_key(height, index));
                inbound
                    .get_slice()
                    .expect("the segment is complete")
                    .iter()
                    .map(|message| message.destination)
                    .zip(keys)
            });
            probes.extend(
                messages
                    .filter(|(address, _)| usize::from(is_hot(address)) == class)
                    .take(1),
            );
        }
        queue.insert(height, segment);

        let inputs = BlockInputs::new(height, height, Vec::new());
        let start = Instant::now();
        let block = engine
            .build_block(&mut state, &inputs, &queue, Some(&pool))
            .expect("the inputs are valid");
        state.finalize_oldest();
        if height >= FIRST_MEASURED_HEIGHT {
            build_times.push(start.elapsed().as_secs_f64() * 1e3);
            executed_count += u64::from(block.header.internal_count) - ordinary_count as u64;
            refused_ordinary_count += 450 - ordinary_count;
        }
        for (probes, delay) in probes.iter_mut().zip(&mut delays) {
            probes.retain(|(account, key)| !block.header.progress.is_executed(account, key));
            let measured = probes
                .iter()
                .find(|(_, key)| key.master_height >= FIRST_MEASURED_HEIGHT);
            *delay = measured
                .map_or(0, |(_, key)| height + 1 - key.master_height)
                .max(*delay);
        }
        headers.push_back(block.header.progress);
    }
    println!(
        "{name:28} {throttle:?}: {} hot credits/s, build {:.0} ms, extra blocks of delay: ordinary {}, hot {}; \
         {refused_ordinary_count} ordinary refused",
        executed_count * 1000 / (build_times.len() as u64 * TICK_MS),
        get_median(build_times),
        delays[0],
        delays[1],
    );
}

pub fn measure_isolation() {
    let single_watermark = Limits {
        max_open_ranges: 0,
        ..Limits::default()
    };
    for throttle in [Throttle::None, Throttle::AdmitCount] {
        measure_hot_accounts("max_open_ranges = 0", 1, single_watermark.clone(), throttle);
    }
    for throttle in [Throttle::None, Throttle::OnOff, Throttle::AdmitCount] {
        measure_hot_accounts("default", 1, Limits::default(), throttle);
    }
    for max_account_work in [330_000, 1_320_000, 2_640_000] {
        let limits = Limits {
            max_account_work,
            ..Limits::default()
        };
        measure_hot_accounts(
            &format!("max_account_work = {max_account_work}"),
            1,
            limits,
            Throttle::AdmitCount,
        );
    }
    // Half the default block, so that the same offered load overloads the whole shard.
    let limits = Limits {
        max_block_work: 5_000_000,
        reserved_range_work: 1_250_000,
        ..Limits::default()
    };
    for (hot_count, throttle) in [
        (600, Throttle::None),
        (600, Throttle::AdmitCount),
        (150, Throttle::AdmitCount),
    ] {
        measure_hot_accounts(
            &format!("{hot_count} warm accounts"),
            hot_count,
            limits.clone(),
            throttle,
        );
    }
}

/// Times blocks that drain a costly account's backlog, which the reader has already passed.
pub fn measure_backlog() {
    const SEGMENT_MESSAGES: usize = 30_000;
    for segment_count in [1, 100] {
        let engine = create_engine(64, 200, Limits::default());
        let mut traffic = Traffic::new(78_000, 64);
        let (mut state, mut queue) = (traffic.create_state(), InboundQueue::new());
        for height in 1..=segment_count {
            queue.insert(
                height,
                traffic.create_segment(height, &vec![traffic.addresses[0]; SEGMENT_MESSAGES]),
            );
        }
        let (mut build_times, mut plan_times, mut needed_counts) =
            (Vec::new(), Vec::new(), Vec::new());
        for height in 1..=8 {
            let (parent, position) = (state.tip_header().clone(), state.tip_position().clone());
            let inputs = BlockInputs::new(height, segment_count, Vec::new());
            let start = Instant::now();
            let block = engine
                .build_block(&mut state, &inputs, &queue, None)
                .expect("the inputs are valid");
            build_times.push((start.elapsed().as_secs_f64() * 1e4).round() / 10.0);
            let start = Instant::now();
            let plan = engine
                .replan(&parent, &position, &block, &queue)
                .expect("the block is valid");
            plan_times.push(start.elapsed().as_micros());
            needed_counts.push(plan.list_master_heights().len());
        }
        println!(
            "{} queued: build ms {build_times:?}, re-plan us {plan_times:?}, segments needed {needed_counts:?}",
            segment_count as usize * SEGMENT_MESSAGES
        );
    }
}
