//! Draws from a subset of a Zipf distribution's ranks, with 4 bytes of memory per rank.

use std::ops::Range;

use anyhow::Result;
use rand::RngExt;
use rand_distr::weighted::WeightedAliasIndex;

use super::Random;

/// The ranks of a group exceed its first by at most 1/64, so a draw is rarely rejected.
const GROUP_RANK_DIVISOR: u32 = 64;

/// Draws a group as if all its ranks had the weight of its first, then one of them, and accepts that
/// with the ratio of the two weights. So each rank's probability is exact.
pub(super) struct ZipfRanks {
    /// Zero-based and ascending.
    ranks: Vec<u32>,
    exponent: f64,
    groups: Vec<Range<usize>>,
    group_weights: WeightedAliasIndex<f64>,
}

impl ZipfRanks {
    /// `ranks` must not be empty, and `exponent` not negative.
    pub fn new(mut ranks: Vec<u32>, exponent: f64) -> Result<Self> {
        ranks.sort_unstable();
        let (mut groups, mut start) = (Vec::new(), 0);
        while let Some(&first_rank) = ranks.get(start) {
            let last_rank = first_rank.saturating_add(first_rank / GROUP_RANK_DIVISOR);
            let end = ranks.partition_point(|rank| *rank <= last_rank);
            groups.push(start..end);
            start = end;
        }
        let weigh_group = |group: &Range<usize>| {
            group.len() as f64 * compute_zipf_weight(ranks[group.start], exponent)
        };
        Ok(Self {
            group_weights: WeightedAliasIndex::new(groups.iter().map(weigh_group).collect())?,
            ranks,
            exponent,
            groups,
        })
    }

    pub fn sum_weights(&self) -> f64 {
        (self.ranks.iter())
            .map(|rank| compute_zipf_weight(*rank, self.exponent))
            .sum()
    }

    pub fn draw_rank(&self, random: &mut Random) -> u32 {
        loop {
            let group = &self.groups[random.sample(&self.group_weights)];
            let (first_rank, rank) = (
                self.ranks[group.start],
                self.ranks[random.random_range(group.clone())],
            );
            let ratio = (f64::from(first_rank) + 1.0) / (f64::from(rank) + 1.0);
            if random.random::<f64>() < ratio.powf(self.exponent) {
                return rank;
            }
        }
    }
}

/// The weight of the zero-based `rank`.
pub(super) fn compute_zipf_weight(rank: u32, exponent: f64) -> f64 {
    (f64::from(rank) + 1.0).powf(-exponent)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::create_random;

    /// With this exponent, the weights within one group differ by half.
    #[test]
    fn each_rank_is_drawn_in_proportion_to_its_weight() {
        let ranks = [6_600, 6_400, 6_450, 6_500, 6_501, 6_700];
        let sampler = ZipfRanks::new(ranks.to_vec(), 40.0).unwrap();
        let mut random = create_random(1, "test", 0);
        let draws = Vec::from_iter((0..100_000).map(|_| sampler.draw_rank(&mut random)));
        for rank in ranks {
            let share = draws.iter().filter(|drawn| **drawn == rank).count() as f64 / 1e5;
            let expected = compute_zipf_weight(rank, 40.0) / sampler.sum_weights();
            assert!(
                (share - expected).abs() < 0.005,
                "{rank}: {share}, {expected}"
            );
        }
    }
}
