//! Divides a process's capacity among its shards, max-min fairly.

use std::collections::BTreeMap;

use rubicon_types::ShardId;

use crate::work::Work;

/// A shard with this much of the limit is taken to have more payments waiting.
const SATURATED_PERCENT: u64 = 90;
/// New payments keep at least this part of the capacity. A payment's work with the longest
/// forwarding path is under 9 times its total work, so the backlog still drains.
const RESERVE_DIVISOR: u64 = 8;
/// The demand of a shard that has stopped, or is no longer owned here, is forgotten after this long.
const MAX_IDLE_TICKS: u32 = 8;

#[derive(Default)]
struct Demand {
    /// The externals of the shard's last proposal, which predict those of its next.
    proposed_work: Work,
    /// The total work of the batches that arrived since.
    streamed_work: u64,
    /// The inbound messages of its last block.
    inbound_work: u64,
    idle_tick_count: u32,
}

/// The work that each shard asks for, and the limit that it was last given.
#[derive(Default)]
pub(super) struct Shares {
    demands: BTreeMap<ShardId, Demand>,
    /// The same for every shard. `None` while the capacity covers all of them.
    pub limit: Option<u64>,
}

impl Shares {
    fn get_active_demand(&mut self, shard: ShardId) -> &mut Demand {
        let demand = self.demands.entry(shard).or_default();
        demand.idle_tick_count = 0;
        demand
    }

    pub fn record_batch(&mut self, shard: ShardId, work: Work) {
        self.get_active_demand(shard).streamed_work += work.total;
    }

    pub fn record_proposal(&mut self, shard: ShardId, work: Work) {
        let demand = self.get_active_demand(shard);
        (demand.proposed_work, demand.streamed_work) = (work, 0);
    }

    pub fn record_block(&mut self, shard: ShardId, inbound_work: u64) {
        self.get_active_demand(shard).inbound_work = inbound_work;
    }

    pub fn finish_tick(&mut self) {
        self.demands.retain(|_, demand| {
            demand.idle_tick_count += 1;
            demand.idle_tick_count <= MAX_IDLE_TICKS
        });
    }

    /// The inbound work that no payment was charged for: forwards, bounces and backlog.
    fn sum_excess_work(&self) -> u64 {
        let sum = |get_work: fn(&Demand) -> u64| self.demands.values().map(get_work).sum::<u64>();
        let credit_work = sum(|demand| demand.proposed_work.total - demand.proposed_work.declared);
        sum(|demand| demand.inbound_work).saturating_sub(credit_work)
    }

    /// The highest limit per shard at which all shards together stay within `capacity`.
    pub fn compute_limit(&self, capacity: u64) -> Option<u64> {
        let mut capacity =
            (capacity.saturating_sub(self.sum_excess_work())).max(capacity / RESERVE_DIVISOR);
        let saturated_work = (self.limit).map_or(u64::MAX, |limit| limit * SATURATED_PERCENT / 100);
        let mut works: Vec<u64> = (self.demands.values())
            .map(|demand| demand.proposed_work.total.max(demand.streamed_work))
            .map(|work| {
                if work < saturated_work {
                    work
                } else {
                    u64::MAX
                }
            })
            .collect();
        works.sort_unstable();
        for (index, work) in works.iter().enumerate() {
            let share = capacity / (works.len() - index) as u64;
            if *work > share {
                return Some(share);
            }
            capacity -= work;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_work(total: u64) -> Work {
        Work {
            declared: total / 2,
            total,
        }
    }

    fn create_shares(works: &[u64]) -> Shares {
        let mut shares = Shares::default();
        for (shard, work) in (0..).zip(works) {
            shares.record_batch(ShardId(shard), create_work(*work));
        }
        shares
    }

    #[test]
    fn one_shard_may_use_all_that_the_others_leave() {
        assert_eq!(create_shares(&[10, 980, 10]).compute_limit(1_000), None);
        assert_eq!(
            create_shares(&[10, 981, 10]).compute_limit(1_000),
            Some(980)
        );
    }

    #[test]
    fn heavy_shards_share_equally_and_spare_light_ones() {
        let shares = create_shares(&[100, 5_000, 200, 400]);
        assert_eq!(shares.compute_limit(1_000), Some(350));
    }

    #[test]
    fn inbound_work_beyond_the_proposed_credits_lowers_the_limit_until_its_shard_is_idle() {
        let mut shares = Shares::default();
        shares.record_proposal(ShardId(0), create_work(800));
        for (inbound_work, expected) in [(400, None), (700, Some(700)), (9_000, Some(125))] {
            shares.record_block(ShardId(1), inbound_work);
            assert_eq!(shares.compute_limit(1_000), expected);
        }
        for _ in 0..=MAX_IDLE_TICKS {
            shares.record_proposal(ShardId(0), create_work(800));
            shares.finish_tick();
        }
        assert_eq!(shares.compute_limit(1_000), None);
    }

    #[test]
    fn limit_lasts_while_a_shard_reaches_it() {
        let mut shares = create_shares(&[100, 5_000]);
        shares.limit = shares.compute_limit(1_000);
        shares.record_proposal(ShardId(1), create_work(890));
        assert_eq!(shares.compute_limit(1_000), Some(900));
        shares.record_proposal(ShardId(1), create_work(700));
        assert_eq!(shares.compute_limit(1_000), None);
    }
}
