//! Estimates how a workload's load divides among the shards and senders, for its genesis. It derives
//! only the most often drawn accounts, so its cost does not depend on their total.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use rubicon_deploy::OpeningAccounts;

use super::generator::MAX_AMOUNT;
use super::population::Population;
use super::ranking::Ranking;
use super::sampler::sum_zipf_weights;
use super::zipf_ranks::compute_zipf_weight;
use crate::timeline::Timeline;
use crate::workload::{Class, Distribution, Workload};

/// A verifier's cost of a payment, with its signature, in credits.
const PAYMENT_COST: f64 = 5.0;
/// The ranks of a Zipf distribution that count one by one, and the most senders with extra funds.
const MAX_LISTED_ACCOUNTS: u32 = 1 << 16;
/// A sender gets extra funds unless its balance covers this many runs, or a run at this multiple of the rate.
const FUNDING_MARGIN: f64 = 16.0;

/// Returns the index and the probability of each account that `distribution` favours.
fn list_frequent_accounts(
    distribution: &Distribution,
    population: &Population,
    seed: u64,
) -> Vec<(u32, f64)> {
    match distribution {
        Distribution::Hot { n, set, .. } => (population.hot_sets[set][..*n as usize].iter())
            .map(|account| (account.index, 1.0 / f64::from(*n)))
            .collect(),
        Distribution::Zipf { exponent, set } if population.get_ordinary_count() > 0 => {
            let count = population.get_ordinary_count();
            let (ranking, weight_sum) = (
                Ranking::new(seed, set, count),
                sum_zipf_weights(count, *exponent),
            );
            let describe_rank = |rank| {
                let index = population.get_index(ranking.get_position(rank));
                (index, compute_zipf_weight(rank, *exponent) / weight_sum)
            };
            (0..count.min(MAX_LISTED_ACCOUNTS))
                .map(describe_rank)
                .collect()
        }
        _ => Vec::new(),
    }
}

/// Returns the probability that `distribution` draws an account of each shard.
fn estimate_shares(distribution: &Distribution, population: &Population, seed: u64) -> Vec<f64> {
    let mut shares = vec![0.0; population.shard_count.into()];
    if let Distribution::OneShard { shard } = distribution {
        shares[usize::from(*shard)] = 1.0;
    }
    let frequent = list_frequent_accounts(distribution, population, seed);
    let accounts = population.iter_accounts(frequent.iter().map(|(index, _)| *index));
    for (account, (_, probability)) in accounts.zip(&frequent) {
        shares[population.get_shard(&account).index()] += probability;
    }
    let even_share = (1.0 - shares.iter().sum::<f64>()).max(0.0) / shares.len() as f64;
    shares.into_iter().map(|share| share + even_share).collect()
}

fn get_mean_transfer_count(class: &Class) -> f64 {
    f64::from(class.recipients[0]).midpoint(class.recipients[1].into())
}

/// Returns each shard's load per second, in credits, during the phase with the highest rate.
pub fn estimate_shard_weights(workload: &Workload) -> Result<Vec<u64>> {
    let phases = workload.phases.iter();
    let phase = phases
        .max_by(|left, right| left.rate.total_cmp(&right.rate))
        .context("the workload has no phase")?;
    let population = Population::new(workload, workload.seed)?;
    let mut loads = vec![0.0; workload.shards.into()];
    for class in &workload.classes {
        let Some(weight) = phase.weights.get(&class.name) else {
            continue;
        };
        let class_rate = phase.rate * weight / phase.weights.values().sum::<f64>();
        let sender_shares = estimate_shares(&class.sender, &population, workload.seed);
        let receiver_shares = match class.receiver {
            Distribution::SameShard => sender_shares.clone(),
            _ => estimate_shares(&class.receiver, &population, workload.seed),
        };
        let step_count = f64::from(1 + u8::from(class.capture_delay_s.is_some()));
        for (shard, load) in loads.iter_mut().enumerate() {
            *load += class_rate * sender_shares[shard] * PAYMENT_COST * step_count;
            *load += class_rate * receiver_shares[shard] * get_mean_transfer_count(class);
        }
    }
    Ok(loads.into_iter().map(|load| load.ceil() as u64).collect())
}

/// Returns the indexes of the senders for which an equal share of the supply may not suffice.
pub(crate) fn list_busy_senders(workload: &Workload) -> Result<BTreeSet<u32>> {
    let (population, timeline) = (
        Population::new(workload, workload.seed)?,
        Timeline::new(workload),
    );
    let mut amounts = BTreeMap::<u32, f64>::new();
    for (class_index, class) in workload.classes.iter().enumerate() {
        let payment_counts = timeline.phases.iter().map(|phase| {
            let rate = phase.initial_rates[class_index].max(phase.target_rates[class_index]);
            rate * (phase.end_s - phase.start_s)
        });
        let mean_amount = get_mean_transfer_count(class) * MAX_AMOUNT as f64 / 2.0;
        let class_amount = payment_counts.sum::<f64>() * mean_amount;
        for (index, probability) in
            list_frequent_accounts(&class.sender, &population, workload.seed)
        {
            *amounts.entry(index).or_default() += probability * class_amount;
        }
    }
    let balance = (OpeningAccounts::SHARED_SUPPLY / u64::from(workload.accounts)) as f64;
    let mut senders = Vec::from_iter(amounts);
    senders.retain(|(_, amount)| amount * FUNDING_MARGIN > balance);
    senders.sort_by(|left, right| right.1.total_cmp(&left.1));
    senders.truncate(MAX_LISTED_ACCOUNTS as usize);
    Ok(senders.into_iter().map(|(index, _)| index).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hot_accounts_shard_weighs_its_credits_more() {
        let path = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../workloads/hot_account.toml"
        );
        let workload = Workload {
            accounts: 64_000,
            ..Workload::read_file(path.as_ref()).unwrap()
        };
        let weights = estimate_shard_weights(&workload).unwrap();
        // 66,667 hot credits, and 500 further payments each into and out of shard 9.
        assert!(
            weights[9].abs_diff(weights[0] + 69_667) < 2_000,
            "{weights:?}"
        );
    }

    #[test]
    fn busiest_senders_of_a_billion_accounts_can_afford_their_load() {
        let workload = Workload::parse(include_str!("../../../../workloads/billion.toml")).unwrap();
        let opening = OpeningAccounts::from(&workload.to_chain_spec().unwrap());
        let population = Population::new(&workload, workload.seed).unwrap();
        let senders =
            list_frequent_accounts(&workload.classes[0].sender, &population, workload.seed);
        // 45% of 1.2 million payments/s for 210 s, at half of the largest amount.
        let class_amount = 0.45 * 1.2e6 * 210.0 * 5e5;
        assert!(senders[0].1 * class_amount > opening.test_account_balance as f64);
        for (index, probability) in senders {
            assert!(opening.get_test_balance(index) as f64 > 10.0 * probability * class_amount);
        }
        assert!(opening.busy_test_accounts.len() < 1_000);
    }
}
