//! Estimates how a workload's load divides among the shards, for placing them on verifiers.

use anyhow::{Context, Result};
use rubicon_types::ShardSet;

use super::{
    Population, create_random,
    sampler::{ReceiverSampler, SenderSampler},
};
use crate::Workload;

/// A verifier's cost of a payment, with its signature, in credits.
const PAYMENT_COST: f64 = 5.0;
const RECEIVER_SAMPLE_COUNT: u32 = 2_000;

/// Returns each shard's load per second, in credits, during the phase with the highest rate.
pub fn estimate_shard_weights(workload: &Workload) -> Result<Vec<u64>> {
    let phases = workload.phases.iter();
    let phase = phases
        .max_by(|left, right| left.rate.total_cmp(&right.rate))
        .context("the workload has no phase")?;
    let population = Population::new(workload, workload.seed)?;
    let mut random = create_random(workload.seed, "shard weights", 0);
    let mut loads = vec![0.0; workload.shards.into()];
    for class in &workload.classes {
        let Some(weight) = phase.weights.get(&class.name) else {
            continue;
        };
        let class_rate = phase.rate * weight / phase.weights.values().sum::<f64>();
        let mean_transfer_count =
            f64::from(class.recipients[0]).midpoint(class.recipients[1].into());
        for shard in ShardSet::all(workload.shards).iter() {
            let (_, share) = SenderSampler::new(&class.sender, &population, workload.seed, shard)?;
            loads[shard.index()] += class_rate * share * PAYMENT_COST;
            let receivers =
                ReceiverSampler::new(&class.receiver, &population, workload.seed, shard)?;
            for _ in 0..RECEIVER_SAMPLE_COUNT {
                let destination = receivers
                    .draw(&population, &mut random)
                    .shard(workload.shards);
                loads[destination.index()] +=
                    class_rate * share * mean_transfer_count / f64::from(RECEIVER_SAMPLE_COUNT);
            }
        }
    }
    Ok(loads.into_iter().map(|load| load.ceil() as u64).collect())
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
}
