//! Assigns validators to shards and shards to verifier processes, and quantifies the risk.

use std::cmp::Reverse;

use rubicon_master::{compute_quorum, extend_committee};
use rubicon_types::{Hash, ShardSet};

use crate::ChainSpec;

/// Draws each shard's committee from the validators with the fewest shards so far, such that it
/// keeps a quorum without any one of `validator_sites` if it can. With one site, the validators'
/// shard counts differ by at most one, and by symmetry each committee alone is a uniform sample.
pub(crate) fn draw_committees(spec: &ChainSpec, validator_sites: &[Option<&str>]) -> Vec<Vec<u16>> {
    let mut shard_counts = vec![0u8; spec.validator_count.into()];
    let draw_committee = |shard: u8| {
        let mut candidates: Vec<u16> = (0..spec.validator_count).collect();
        candidates.sort_by_cached_key(|&validator| {
            let rank = Hash::of_value("rubicon/committee", &(spec.seed, shard, validator));
            (shard_counts[usize::from(validator)], rank)
        });
        let (mut members, size) = (Vec::new(), spec.get_committee_size().into());
        extend_committee(&mut members, size, candidates, validator_sites);
        members
            .iter()
            .for_each(|&validator| shard_counts[usize::from(validator)] += 1);
        members
    };
    (0..spec.shard_count).map(draw_committee).collect()
}

/// Gives each of `validator`'s shards, heaviest first, to the process that then has the least load
/// for its entry of `capacities`. Process 0 also runs consensus, so it loses ties.
pub(crate) fn split_shards(
    spec: &ChainSpec,
    committees: &[Vec<u16>],
    validator: u16,
    capacities: &[f64],
) -> Vec<ShardSet> {
    let mut shards: Vec<_> = ShardSet::all(spec.shard_count).iter().collect();
    shards.retain(|shard| committees[shard.index()].contains(&validator));
    shards.sort_by_key(|shard| Reverse(spec.get_shard_weight(*shard)));
    let mut processes = vec![ShardSet::default(); capacities.len()];
    for shard in shards {
        let compute_load = |index: &usize| {
            (spec.sum_shard_weights(processes[*index]) + spec.get_shard_weight(shard) as f64)
                / capacities[*index]
        };
        let indexes = (0..capacities.len())
            .rev()
            .filter(|index| capacities[*index] > 0.0);
        let index =
            indexes.min_by(|left, right| compute_load(left).total_cmp(&compute_load(right)));
        processes[index.expect("a validator has at least one process")].insert(shard);
    }
    processes
}

/// Upper bounds on the probability that at least one shard is affected by validators that are
/// faulty independently of the committee draw.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CommitteeRisk {
    /// The faulty validators are a quorum of a committee: if Byzantine, they can certify any block.
    pub capture_probability: f64,
    /// The other validators are not a quorum of a committee: if the faulty are down, the shard halts.
    pub halt_probability: f64,
}

impl CommitteeRisk {
    /// The union bound over the shards of `spec`, with `faulty_count` faulty validators.
    pub fn compute(spec: &ChainSpec, faulty_count: u16) -> Self {
        let (total, faulty) = (usize::from(spec.validator_count), usize::from(faulty_count));
        let size = usize::from(spec.get_committee_size());
        let compute_tail = |minimum: usize| {
            let probability = (minimum..=size)
                .map(|count| {
                    let ways = log_binomial(faulty, count)
                        + log_binomial(total.saturating_sub(faulty), size - count);
                    (ways - log_binomial(total, size)).exp()
                })
                .sum::<f64>();
            (probability * f64::from(spec.shard_count)).min(1.0)
        };
        let quorum = compute_quorum(size);
        Self {
            capture_probability: compute_tail(quorum),
            halt_probability: compute_tail(size + 1 - quorum),
        }
    }
}

fn log_binomial(total: usize, chosen: usize) -> f64 {
    if chosen > total {
        return f64::NEG_INFINITY;
    }
    (0..chosen)
        .map(|index| ((total - index) as f64 / (index + 1) as f64).ln())
        .sum()
}
