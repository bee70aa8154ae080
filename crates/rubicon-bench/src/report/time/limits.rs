//! The least latencies that a workload's round trips allow.

use rubicon_master::compute_quorum;
use rubicon_types::TICK_MS;
use serde::Serialize;

use crate::{Role, Workload};

/// The last batch's execution and two syncs.
const MIN_WORK_MS: f64 = 20.0;
/// At the 99th percentile, a payment waits for 99% of a tick for its debit, and a tick for its credit.
const P99_WAIT_MS: f64 = 1.99 * TICK_MS as f64;
/// Finality with under a third faulty needs the block's trip to the validators, and two rounds of votes.
const VOTING_ROUND_COUNT: usize = 2;

/// What no protocol that tolerates under a third of faulty validators could beat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct LatencyLimits {
    /// From a tick until an owner knows that its block is final, as a mean over the sites.
    pub final_ms: u64,
    /// The 99th percentile of a payment's latency, with that time in the slowest site.
    pub p99_ms: u64,
}

impl LatencyLimits {
    /// Leaves out the sites that a fault hits at `time_s`. Returns `None` if the rest have no quorum.
    pub(super) fn compute(workload: &Workload, time_s: f64) -> Option<Self> {
        let is_lost = |site: &usize| {
            workload.faults.iter().any(|fault| {
                (fault.role, fault.site.as_ref()) == (Role::Site, workload.sites.get(*site))
                    && (fault.at_s..fault.at_s + fault.duration_s).contains(&time_s)
            })
        };
        let site_count = workload.sites.len().max(1);
        let live_sites = Vec::from_iter((0..site_count).filter(|site| !is_lost(site)));
        let validator_sites = (0..usize::from(workload.validators)).map(|index| index % site_count);
        let voter_sites = Vec::from_iter(validator_sites.filter(|site| !is_lost(site)));
        let quorum = compute_quorum(workload.validators.into());
        if voter_sites.len() < quorum {
            return None;
        }
        let get_trip_ms = |source: usize, destination: usize| {
            let row = workload.site_round_trips_ms.get(source);
            f64::from(row.map_or(workload.round_trip_ms, |row| row[destination])) / 2.0
        };
        let compute_finality_ms = |owner: &usize| {
            let mut times_ms =
                Vec::from_iter((0..site_count).map(|site| get_trip_ms(*owner, site)));
            for _ in 0..VOTING_ROUND_COUNT {
                let find_quorum_ms = |site| {
                    let arrivals = (voter_sites.iter())
                        .map(|voter| times_ms[*voter] + get_trip_ms(*voter, site));
                    *Vec::from_iter(arrivals)
                        .select_nth_unstable_by(quorum - 1, f64::total_cmp)
                        .1
                };
                times_ms = (0..site_count).map(find_quorum_ms).collect();
            }
            times_ms[*owner]
        };
        let times_ms = Vec::from_iter(live_sites.iter().map(compute_finality_ms));
        let mean_ms = times_ms.iter().sum::<f64>() / times_ms.len() as f64;
        let max_ms = times_ms.into_iter().fold(0.0, f64::max);
        Some(Self {
            final_ms: (MIN_WORK_MS + mean_ms).round() as u64,
            p99_ms: (P99_WAIT_MS + MIN_WORK_MS + max_ms).round() as u64,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_are_three_trips_to_a_quorum_of_the_sites_that_are_up() {
        let text = include_str!("../../../../../workloads/world_full.toml");
        let mut workload = Workload::parse(text).unwrap();
        let fault_s = workload.faults[0].at_s;
        let compute = |workload: &Workload, time_s| {
            LatencyLimits::compute(workload, time_s).map(|limits| (limits.final_ms, limits.p99_ms))
        };
        assert_eq!(compute(&workload, 0.0), Some((255, 1_477)));
        assert_eq!(compute(&workload, fault_s), Some((346, 1_559)));
        (workload.site_round_trips_ms, workload.round_trip_ms) = (Vec::new(), 60);
        assert_eq!(compute(&workload, 0.0), Some((110, 1_304)));
        workload.sites.truncate(3);
        assert_eq!(compute(&workload, fault_s), None);
    }
}
