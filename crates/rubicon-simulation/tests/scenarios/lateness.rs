//! A late tick, a paused owner or a lost site must not make the following ticks late.

use rubicon_client::proto::PaymentStatus;
use rubicon_network::Channel;
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_types::TICK_MS;

use crate::{
    SOURCE,
    capacity::{Answers, Load, create_parameters, run_load},
    leaders::record_fault,
    warm_up,
};

/// A debit that makes the next block is final within this time.
const MAX_TIMELY_DEBIT_MS: u64 = 2 * TICK_MS;

/// The longest time to a debit among the last tenth of the answers.
fn find_last_latency_ms(answers: &Answers) -> u64 {
    let latencies_ms = &answers.latencies_ms;
    let last_ms = latencies_ms[latencies_ms.len() * 9 / 10..].iter().max();
    *last_ms.unwrap()
}

#[test]
fn first_load_at_90_percent_of_the_capacity_holds() {
    for seed in 1..=2 {
        run_scenario(seed, create_parameters(100), async |cluster| {
            cluster.wait_for_blocks(1, 10_000).await;
            let load = Load {
                ordinary_percent: 90,
                duration_ms: 20_000,
                ..Load::default()
            };
            let mut answers = run_load(cluster, load).await;
            assert_eq!(answers.refusals, [], "seed {seed}");
            let p99_ms = answers.compute_p99_ms();
            assert!(
                p99_ms <= MAX_TIMELY_DEBIT_MS,
                "seed {seed}: a p99 of {p99_ms} ms"
            );
        });
    }
}

/// Runs 80% of the capacity until `clear_ms` after `stall`, which lasts 3 s, and for a tenth more.
fn check_stall(clear_ms: u64, stall: impl AsyncFn(&Cluster)) {
    for seed in 1..=2 {
        run_scenario(seed, create_parameters(100), async |cluster| {
            cluster.wait_for_blocks(4, 10_000).await;
            let start_ms = 2_000 + cluster.draw_number(0..=TICK_MS);
            let load = Load {
                ordinary_percent: 80,
                duration_ms: (start_ms + 3_000 + clear_ms) * 10 / 9,
                ..Load::default()
            };
            let inject_stall = async {
                cluster.sleep_ms(start_ms).await;
                stall(cluster).await;
            };
            let (answers, ()) = futures::join!(run_load(cluster, load), inject_stall);
            let (refusals, latency_ms) = (&answers.refusals, find_last_latency_ms(&answers));
            assert!(
                refusals.is_empty() && latency_ms <= MAX_TIMELY_DEBIT_MS,
                "seed {seed}: {} refusals, the first as {:?}, and debits still take {latency_ms} ms",
                refusals.len(),
                refusals.first()
            );
        });
    }
}

#[test]
fn stall_of_master_consensus_at_80_percent_clears_within_15_s() {
    check_stall(15_000, async |cluster| {
        cluster.set_filter(|delivery| {
            (delivery.channel != Channel::Consensus).then_some(delivery.payload)
        });
        cluster.sleep_ms(3_000).await;
        cluster.clear_filter();
    });
}

#[test]
fn pause_of_every_validator_at_80_percent_clears_within_15_s() {
    check_stall(15_000, async |cluster| {
        let validators = cluster.chain.list_verifiers(SOURCE);
        cluster.inject_fault(&validators, Fault::Pause, 3_000).await;
    });
}

#[test]
fn short_repeated_pauses_of_an_owner_keep_the_p99_under_3_s() {
    for (seed, pause_ms) in (1..).zip([200, 400, 700, 1_200]) {
        run_scenario(seed, ChainParameters::default(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            let pauses = async {
                for _ in 0..20_000 / (pause_ms + 170) {
                    let owner = [cluster.get_owner(SOURCE)];
                    cluster.inject_fault(&owner, Fault::Pause, pause_ms).await;
                    cluster.sleep_ms(170).await;
                }
            };
            let (times, period_ms) = record_fault(cluster, &[], pauses, 20_000).await;
            let p99_ms = (times.list_payment_latencies(&period_ms)).get_percentile_ms(99);
            assert!(p99_ms <= 3_000, "{p99_ms} ms with pauses of {pause_ms} ms");
        });
    }
}

/// Takes each of five regions away for 12 s, under half of the capacity.
fn lose_each_site(lose_site: impl AsyncFn(&Cluster, usize, u64) + Sync) {
    let run_site = |site: usize| {
        let parameters = ChainParameters {
            shard_count: 5,
            validator_count: 10,
            committee_size: 10,
            site_round_trips_ms: ChainParameters::create_world_sites(),
            ..create_parameters(100)
        };
        run_scenario(site as u64, parameters, async |cluster| {
            cluster.wait_for_blocks(4, 20_000).await;
            cluster.set_traffic(Traffic {
                payments_per_s: 200,
                ..Traffic::default()
            });
            cluster
                .sleep_ms(4_000 + cluster.draw_number(0..=TICK_MS))
                .await;
            let (lost_nodes, fault) = (
                cluster.chain.list_site_nodes(site),
                lose_site(cluster, site, 12_000),
            );
            let (times, period_ms) = record_fault(cluster, &lost_nodes, fault, 12_000).await;
            let (later_times, later_period_ms) = record_fault(cluster, &[], async {}, 5_000).await;
            cluster.stop_traffic();
            let gaps_ms = [
                times.list_gaps(&(period_ms.start..u64::MAX)),
                later_times.list_gaps(&later_period_ms),
            ]
            .map(|gaps| gaps.get_percentile_ms(100));
            let lost_counts = [
                cluster.get_event_count("payment refused") as usize,
                cluster.clients.count_answers(PaymentStatus::Expired),
            ];
            assert!(
                gaps_ms.iter().all(|&gap_ms| gap_ms <= 3_000) && lost_counts == [0, 0],
                "site {site}: gaps of {gaps_ms:?} ms; {lost_counts:?} payments refused and expired"
            );
        });
    };
    std::thread::scope(|scope| {
        for site in 0..5 {
            scope.spawn(move || run_site(site));
        }
    });
}

#[test]
fn site_that_is_cut_off_costs_no_payment_and_no_gap_over_3_s() {
    lose_each_site(async |cluster, site, duration_ms| {
        cluster.cut_off_site(site, duration_ms).await
    });
}

#[test]
fn site_that_loses_power_costs_no_payment_and_no_gap_over_3_s() {
    lose_each_site(async |cluster, site, duration_ms| {
        let nodes = cluster.chain.list_site_nodes(site);
        cluster
            .inject_fault(&nodes, Fault::PowerLoss, duration_ms)
            .await;
    });
}
