//! Divides a process's capacity among its shards, max-min fairly.

use std::collections::BTreeMap;

use rubicon_types::ShardId;

/// A shard with this much of the limit is taken to have more payments waiting.
const SATURATED_PERCENT: u64 = 90;

#[derive(Default)]
struct Demand {
    /// The work of the shard's last proposal, which predicts that of its next.
    proposed_work: u64,
    /// The work of the batches that arrived since.
    streamed_work: u64,
}

/// The work that each shard asks for, and the limit that it was last given.
#[derive(Default)]
pub(super) struct Shares {
    demands: BTreeMap<ShardId, Demand>,
    /// The same for every shard. `None` while the capacity covers all of them.
    pub limit: Option<u64>,
}

impl Shares {
    pub fn record_batch(&mut self, shard: ShardId, work: u64) {
        self.demands.entry(shard).or_default().streamed_work += work;
    }

    pub fn record_proposal(&mut self, shard: ShardId, work: u64) {
        let demand = Demand {
            proposed_work: work,
            streamed_work: 0,
        };
        self.demands.insert(shard, demand);
    }

    /// The highest limit per shard at which all shards together stay within `capacity`.
    pub fn compute_limit(&self, mut capacity: u64) -> Option<u64> {
        let saturated_work = (self.limit).map_or(u64::MAX, |limit| limit * SATURATED_PERCENT / 100);
        let mut works: Vec<u64> = (self.demands.values())
            .map(|demand| demand.proposed_work.max(demand.streamed_work))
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

    fn create_shares(works: &[u64]) -> Shares {
        let mut shares = Shares::default();
        for (shard, work) in (0..).zip(works) {
            shares.record_batch(ShardId(shard), *work);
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
    fn limit_lasts_while_a_shard_reaches_it() {
        let mut shares = create_shares(&[100, 5_000]);
        shares.limit = shares.compute_limit(1_000);
        shares.record_proposal(ShardId(1), 890);
        assert_eq!(shares.compute_limit(1_000), Some(900));
        shares.record_proposal(ShardId(1), 700);
        assert_eq!(shares.compute_limit(1_000), None);
    }
}
