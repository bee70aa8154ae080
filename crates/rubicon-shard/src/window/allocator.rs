//! Divides a process's capacity max-min fairly among its shards.
//!
//! An external is charged to its own shard for the messages that it emits, so that they are paid for
//! before they exist. Inbound messages count only as far as they exceed those charges: forwards,
//! bounces and backlog.

use std::collections::BTreeMap;

use rubicon_types::{ShardId, TICK_MS};

use super::{
    grant::{Grant, SILENCE_TIMEOUT_MS},
    size::{Size, compute_paced_fraction},
};

/// A shard's inbound messages get at least one share for every this many shards, rounded up.
pub(super) const SHARDS_PER_INBOUND_SHARE: usize = 8;
/// Beyond that, they may grow only until the demand is this part of the capacity, and shrink above it. A shard
/// that is sent more builds a backlog, so back-pressure sheds that flood before other traffic has to queue.
const FLOOD_UTILIZATION: f64 = 0.95;

#[derive(Default)]
struct Demand {
    /// The externals of the block at `chain_time_ms` so far, and those of the block before it.
    current: Size,
    previous: Size,
    chain_time_ms: u64,
    /// The work of the inbound messages in the last block that has run them.
    inbound_work: u64,
}

impl Demand {
    /// The expected total work of the current block's externals.
    fn predict_external_work(&self, now_ms: u64) -> u64 {
        let fraction =
            compute_paced_fraction((now_ms + TICK_MS).saturating_sub(self.chain_time_ms));
        ((self.current.total_work as f64 / fraction) as u64).max(self.previous.total_work)
    }
}

/// The recent work of each shard. Times are on the chain clock.
#[derive(Default)]
pub struct Allocator {
    demands: BTreeMap<ShardId, Demand>,
    overloaded_until_ms: u64,
}

impl Allocator {
    /// Counts externals of `size`, which may be zero, toward the block of `shard` at `chain_time_ms`.
    pub fn record_externals(&mut self, shard: ShardId, chain_time_ms: u64, size: Size) {
        let demand = self.demands.entry(shard).or_default();
        if chain_time_ms > demand.chain_time_ms {
            demand.chain_time_ms = chain_time_ms;
            demand.previous = std::mem::take(&mut demand.current);
        }
        demand.current += size;
    }

    /// Records the `work` of the inbound messages in the newest block of `shard`.
    pub fn record_inbound_work(&mut self, shard: ShardId, work: u64) {
        self.demands.entry(shard).or_default().inbound_work = work;
    }

    /// Whether the demand has exceeded the capacity in this tick or the previous one.
    pub fn is_overloaded(&self, now_ms: u64) -> bool {
        now_ms < self.overloaded_until_ms
    }

    /// The highest grant at which the shards together stay within `capacity`.
    pub fn compute_grant(&mut self, now_ms: u64, capacity: u64) -> Grant {
        (self.demands)
            .retain(|_, demand| now_ms.abs_diff(demand.chain_time_ms) < SILENCE_TIMEOUT_MS);
        let load = Load::new(&self.demands, now_ms);
        let (capacity, demand) = (capacity as f64, load.sum_work(f64::INFINITY));
        let (max_external_work, max_inbound_work) = load.find_max_works();
        let external_work = if demand > capacity {
            self.overloaded_until_ms = now_ms + 2 * TICK_MS;
            load.find_share(capacity)
        } else {
            // After an overload every shard may have a backlog, so they divide the spare capacity.
            // Otherwise any one of them may take all of it at once.
            let raised_work = match self.is_overloaded(now_ms) {
                true => max_external_work.max(1.0) * capacity / demand.max(1.0),
                false => max_external_work + capacity - demand,
            };
            raised_work.max(load.find_equal_share(capacity))
        };
        // Each further inbound message will bring its external too, so all of the demand grows with them.
        let inbound_work = max_inbound_work * FLOOD_UTILIZATION * capacity / demand.max(1.0);
        Grant {
            external_work: external_work as u32,
            inbound_work: (external_work * load.inbound_share_count)
                .max(inbound_work)
                .min(capacity) as u32,
        }
    }
}

/// The expected work of one tick.
struct Load {
    /// The external and the inbound work of each shard.
    works: Vec<(f64, f64)>,
    inbound_share_count: f64,
    /// The part of the inbound work for which no external was charged.
    uncharged_fraction: f64,
}

impl Load {
    fn new(demands: &BTreeMap<ShardId, Demand>, now_ms: u64) -> Self {
        let sum_over_shards = |get_work: fn(&Demand) -> u64| {
            demands
                .values()
                .map(|demand| get_work(demand) as f64)
                .sum::<f64>()
        };
        let inbound_work = sum_over_shards(|demand| demand.inbound_work);
        let emitted_work = sum_over_shards(|demand| demand.previous.get_emitted_work());
        Self {
            works: (demands.values())
                .map(|demand| {
                    (
                        demand.predict_external_work(now_ms) as f64,
                        demand.inbound_work as f64,
                    )
                })
                .collect(),
            inbound_share_count: demands.len().div_ceil(SHARDS_PER_INBOUND_SHARE).max(1) as f64,
            uncharged_fraction: (inbound_work - emitted_work).max(0.0) / inbound_work.max(1.0),
        }
    }

    /// The work of all shards if each one's externals are limited to `share`.
    fn sum_work(&self, share: f64) -> f64 {
        let limit_work = |(external_work, inbound_work): &(f64, f64)| {
            external_work.min(share)
                + inbound_work.min(share * self.inbound_share_count) * self.uncharged_fraction
        };
        self.works.iter().map(limit_work).sum()
    }

    /// The highest share at which [`Self::sum_work`] is within `capacity`, by bisection.
    fn find_share(&self, capacity: f64) -> f64 {
        (0..u32::BITS).rev().fold(0.0, |share, bit| {
            let higher_share = share + f64::from(1u32 << bit);
            if self.sum_work(higher_share) <= capacity {
                higher_share
            } else {
                share
            }
        })
    }

    /// The share that fits in `capacity` even if every shard uses all of it.
    fn find_equal_share(&self, capacity: f64) -> f64 {
        let shares_per_shard = 1.0 + self.inbound_share_count * self.uncharged_fraction;
        capacity / (self.works.len().max(1) as f64 * shares_per_shard)
    }

    fn find_max_works(&self) -> (f64, f64) {
        (self.works.iter()).fold((0.0, 0.0), |max, works| {
            (works.0.max(max.0), works.1.max(max.1))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Externals whose emitted messages are half of `total_work`.
    fn create_size(total_work: u64) -> Size {
        Size {
            declared_work: total_work / 2,
            total_work,
            ..Size::default()
        }
    }

    /// An allocator at the start of the second tick, after blocks with `works`.
    fn create_allocator(works: &[u64]) -> Allocator {
        let mut allocator = Allocator::default();
        for (shard, work) in (0..).map(ShardId).zip(works) {
            allocator.record_externals(shard, TICK_MS, create_size(*work));
            allocator.record_externals(shard, 2 * TICK_MS, Size::default());
        }
        allocator
    }

    fn compute_share(works: &[u64]) -> u32 {
        create_allocator(works)
            .compute_grant(TICK_MS, 1_000)
            .external_work
    }

    #[test]
    fn one_shard_may_use_all_that_the_others_leave() {
        assert_eq!(compute_share(&[0; 64]), 1_000);
        assert_eq!(compute_share(&[10, 20, 10]), 980);
        assert_eq!(compute_share(&[10, 5_000, 10]), 980);
    }

    #[test]
    fn heavy_shards_share_equally_and_spare_light_ones() {
        assert_eq!(compute_share(&[100, 5_000, 200, 400]), 350);
    }

    #[test]
    fn inbound_grant_under_overload_is_at_least_an_eighth_of_the_capacity() {
        let grants = [8, 10, 16].map(|shard_count| {
            create_allocator(&vec![8_000; shard_count]).compute_grant(TICK_MS, 8_000)
        });
        assert_eq!(
            grants.map(|grant| grant.inbound_work),
            [1_000, 1_600, 1_000]
        );
    }

    #[test]
    fn flooded_shard_gets_the_inbound_work_at_which_the_demand_leaves_a_twentieth() {
        let grants = [500, 900, 1_000, 1_500].map(|work| {
            let mut allocator = create_allocator(&[work; 8]);
            allocator.record_inbound_work(ShardId(3), 4 * work);
            allocator.compute_grant(TICK_MS, 8_000).inbound_work
        });
        assert_eq!(grants, [4_500, 3_800, 3_800, 3_800]);
    }

    #[test]
    fn grant_falls_before_the_tick_is_spent() {
        let mut allocator = create_allocator(&[0; 4]);
        for shard in 0..4 {
            allocator.record_externals(ShardId(shard), 2 * TICK_MS, create_size(120));
        }
        assert_eq!(
            allocator.compute_grant(TICK_MS + 50, 1_000).external_work,
            250
        );
    }

    #[test]
    fn shards_divide_the_spare_capacity_until_the_overload_has_passed() {
        let mut allocator = create_allocator(&[250; 4]);
        let shares = [(TICK_MS, 800), (2 * TICK_MS, 1_200), (3 * TICK_MS, 1_200)]
            .map(|(now_ms, capacity)| allocator.compute_grant(now_ms, capacity).external_work);
        assert_eq!(shares, [200, 300, 450]);
    }

    #[test]
    fn only_uncharged_inbound_work_takes_a_share_until_its_shard_is_silent() {
        let mut allocator = create_allocator(&[1_200, 0]);
        for (inbound_work, expected) in [(600, 1_000), (800, 800), (1_200, 666)] {
            allocator.record_inbound_work(ShardId(1), inbound_work);
            let grant = allocator.compute_grant(TICK_MS, 1_000);
            assert_eq!(
                (grant.external_work, grant.inbound_work),
                (expected, expected)
            );
        }
        let now_ms = 2 * TICK_MS + SILENCE_TIMEOUT_MS;
        allocator.record_externals(ShardId(0), now_ms, create_size(1_200));
        assert_eq!(allocator.compute_grant(now_ms, 1_000).external_work, 1_000);
    }
}
