//! Master leaders that are slow, silent or in a lost site.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use rubicon_network::Channel;
use rubicon_simulation::{ChainParameters, Cluster, Fault, FinalityTimes, Traffic, run_scenario};
use rubicon_types::{NodeId, TICK_MS};

use crate::{SOURCE, get_header, known_issues::poll_until, warm_up};

/// Records the blocks around `fault`, which takes `lost_nodes` away. Returns them with its period.
pub async fn record_fault(
    cluster: &Cluster,
    lost_nodes: &[NodeId],
    fault: impl Future<Output = ()>,
    duration_ms: u64,
) -> (FinalityTimes, Range<u64>) {
    let mut times = FinalityTimes::default();
    cluster.record_finality(&mut times, &[], 2_000).await;
    let start_ms = cluster.runtime.now_ms();
    futures::join!(
        fault,
        cluster.record_finality(&mut times, lost_nodes, duration_ms)
    );
    cluster.record_finality(&mut times, &[], 5_000).await;
    (times, start_ms..start_ms + duration_ms)
}

#[test]
fn leader_that_delays_every_block_is_replaced() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let leader = cluster.get_node(cluster.find_leader().unwrap()).unwrap();
        let is_on_time =
            || cluster.runtime.now_ms() < get_header(cluster, SOURCE).chain_time_ms + TICK_MS;
        cluster
            .wait_until("a block is final within its tick", 2_000, is_on_time)
            .await;
        leader.network.set_send_delay(Duration::from_millis(400));
        cluster.sleep_ms(2 * TICK_MS).await;
        assert!(
            poll_until(cluster, 8_000, is_on_time).await,
            "a slow leader delays finality by over a tick for 8 s"
        );
        leader.network.set_send_delay(Duration::ZERO);
    });
}

#[test]
fn leader_that_omits_a_shard_delays_it_by_under_a_tick() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let (leader, runtime) = (cluster.find_leader().unwrap(), cluster.runtime.clone());
        let owner = cluster.get_owner(SOURCE);
        let is_late =
            || cluster.runtime.now_ms() > get_header(cluster, SOURCE).chain_time_ms + 2 * TICK_MS;
        assert!(!poll_until(cluster, 2_000, is_late).await);
        cluster.set_filter(move |delivery| {
            let is_ignored = delivery.recipient == leader
                && (runtime.now_ms() / TICK_MS).is_multiple_of(2)
                && (delivery.channel == Channel::Submission
                    || (delivery.origin, delivery.channel) == (owner, Channel::Tick));
            (!is_ignored).then_some(delivery.payload)
        });
        cluster.sleep_ms(5_000).await;
        assert!(
            !poll_until(cluster, 3_000, is_late).await,
            "a leader that omits a shard in every other tick keeps delaying it by a tick"
        );
    });
}

#[test]
fn silent_leader_delays_no_payment_beyond_1700_ms() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        for offset_ms in [0, 10, 15, 20, 25, 300] {
            let tick_ms = cluster.runtime.now_ms().next_multiple_of(TICK_MS);
            // The recording begins 2 s before the fault.
            (cluster.runtime)
                .sleep_until_ms(tick_ms + 400 + offset_ms)
                .await;
            let leader = [cluster.find_leader().unwrap()];
            let fault = cluster.inject_fault(&leader, Fault::Pause, 3_000);
            let (times, period_ms) = record_fault(cluster, &[], fault, 3_000).await;
            let finality_ms = times.list_finality_times(&period_ms).get_percentile_ms(100);
            assert!(
                finality_ms <= 500,
                "{finality_ms} ms after a pause at {offset_ms} ms"
            );
        }
    });
}

#[test]
fn failover_takes_no_longer_if_the_leader_fails_with_the_owner() {
    for seed in 1..=4 {
        let [alone_ms, together_ms] = [1, 2].map(|lost_count| {
            let mut gap_ms = 0;
            run_scenario(seed, ChainParameters::default(), async |cluster| {
                warm_up(cluster, Traffic::default()).await;
                let fault = async {
                    let nodes = [cluster.get_owner(SOURCE), cluster.find_leader().unwrap()];
                    (cluster.inject_fault(&nodes[..lost_count], Fault::Pause, 5_000)).await;
                };
                let owner = [cluster.get_owner(SOURCE)];
                let (times, period_ms) = record_fault(cluster, &owner, fault, 5_000).await;
                gap_ms = times.list_gaps(&period_ms).get_percentile_ms(100);
            });
            gap_ms
        });
        assert!(
            together_ms <= alone_ms + 100,
            "seed {seed}: a gap of {together_ms} ms, and of {alone_ms} ms with a running leader"
        );
    }
}

#[test]
fn loss_of_the_leaders_region_leaves_no_gap_over_3_s() {
    let parameters = ChainParameters {
        shard_count: 5,
        validator_count: 10,
        committee_size: 10,
        site_round_trips_ms: ChainParameters::create_world_sites(),
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        for _ in 0..3 {
            cluster.sleep_ms(10_000).await;
            let site = cluster.chain.get_site(cluster.find_leader().unwrap());
            let (lost_nodes, fault) = (
                cluster.chain.list_site_nodes(site),
                cluster.cut_off_site(site, 10_000),
            );
            let (times, period_ms) = record_fault(cluster, &lost_nodes, fault, 10_000).await;
            let gap_ms = times.list_gaps(&period_ms).get_percentile_ms(100);
            assert!(gap_ms <= 3_000, "a gap of {gap_ms} ms without site {site}");
            let finality_ms = times.list_finality_times(&period_ms).get_percentile_ms(50);
            assert!(
                finality_ms <= 700,
                "a median of {finality_ms} ms without site {site}"
            );
        }
    });
}

/// Site 0 has two validators, and the others one each, so the returning site completes the quorum.
#[test]
fn blocks_resume_within_five_seconds_when_a_partition_moves_between_sites() {
    let parameters = ChainParameters {
        shard_count: 3,
        site_round_trips_ms: vec![vec![2, 80, 120], vec![80, 2, 180], vec![120, 180, 2]],
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        cluster.wait_for_blocks(10, 20_000).await;
        let mut times = FinalityTimes::default();
        let mut gaps_ms = Vec::new();
        for round in 0..12 {
            let (site, start_ms) = (1 + round % 2, cluster.runtime.now_ms());
            let (lost_nodes, duration_ms) = (
                cluster.chain.list_site_nodes(site),
                10_000 + 50 * round as u64,
            );
            futures::join!(
                cluster.cut_off_site(site, duration_ms),
                cluster.record_finality(&mut times, &lost_nodes, duration_ms)
            );
            let period_ms = start_ms..cluster.runtime.now_ms();
            let state = cluster.get_master_state();
            assert!((state.shards.iter()).all(|entry| entry.header.chain_time_ms > start_ms));
            gaps_ms.push(times.list_gaps(&period_ms).get_percentile_ms(100));
        }
        assert!(gaps_ms.iter().all(|&gap_ms| gap_ms <= 5_000), "{gaps_ms:?}");
    });
}

#[test]
fn short_repeated_pauses_of_the_leader_delay_no_payment_beyond_3_s() {
    for pause_ms in [200, 400, 700, 1_200] {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            let pauses = async {
                for _ in 0..20_000 / (pause_ms + 170) {
                    let leader = [cluster.find_leader().unwrap()];
                    cluster.inject_fault(&leader, Fault::Pause, pause_ms).await;
                    cluster.sleep_ms(170).await;
                }
            };
            let (times, period_ms) = record_fault(cluster, &[], pauses, 20_000).await;
            let latency_ms = times
                .list_payment_latencies(&period_ms)
                .get_percentile_ms(100);
            assert!(
                latency_ms <= 3_000,
                "{latency_ms} ms with pauses of {pause_ms} ms"
            );
        });
    }
}

/// The chain has no block yet, two validators and a collator are silent, and the last needed validator
/// starts 2 s after the others. Each pair of silent validators meets another order of leaders.
#[test]
fn bare_quorum_starts_the_master_chain_within_five_seconds() {
    let parameters = ChainParameters {
        validator_count: 7,
        committee_size: 7,
        ..ChainParameters::default()
    };
    let pairs = (0..7).flat_map(|first| (first + 1..7).map(move |second| [first, second]));
    for pair in pairs {
        run_scenario(1, parameters.clone(), async |cluster| {
            cluster.set_filter(|delivery| {
                (delivery.channel != Channel::Consensus).then_some(delivery.payload)
            });
            let (nodes, mut verifiers) = (
                cluster.chain.list_nodes(),
                cluster.chain.list_verifiers(SOURCE),
            );
            for _ in 0..3 {
                cluster.sleep_ms(2_000).await;
                cluster.inject_fault(&nodes, Fault::Kill, 500).await;
            }
            let silent = [
                verifiers[pair[0]],
                verifiers[pair[1]],
                cluster.get_owner(SOURCE),
            ];
            cluster.start_fault(&silent, Fault::Pause, 20_000);
            verifiers.retain(|id| !silent.contains(id));
            cluster.clear_filter();
            cluster
                .inject_fault(&verifiers[..1], Fault::Kill, 2_000)
                .await;
            let has_block = || cluster.get_master_state().height > 0;
            (cluster.wait_until("the master chain starts", 5_000, has_block)).await;
        });
    }
}

/// The leaders that the most advanced process expects during `duration_ms`.
async fn collect_leaders(cluster: &Cluster, duration_ms: u64) -> BTreeSet<NodeId> {
    let mut leaders = BTreeSet::new();
    for _ in 0..duration_ms / 50 {
        cluster.sleep_ms(50).await;
        leaders.extend(cluster.find_leader());
    }
    leaders
}

fn create_seven_validators() -> ChainParameters {
    ChainParameters {
        validator_count: 7,
        committee_size: 7,
        ..ChainParameters::default()
    }
}

#[test]
fn slow_and_silent_validators_stop_leading_until_they_recover() {
    for seed in 1..=3 {
        run_scenario(seed, create_seven_validators(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            let verifiers = cluster.chain.list_verifiers(SOURCE);
            let slow_network = cluster.get_node(verifiers[0]).unwrap().network;
            slow_network.set_send_delay(Duration::from_millis(100));
            cluster.start_fault(&verifiers[1..2], Fault::Pause, 75_000);
            cluster.sleep_ms(15_000).await;
            // This outlasts an exclusion, which must be renewed.
            let count_nullified = || cluster.get_event_count("master view nullified");
            let nullified_count = count_nullified();
            let (leaders, (times, period_ms)) = futures::join!(
                collect_leaders(cluster, 55_000),
                record_fault(cluster, &[], async {}, 50_000)
            );
            assert_eq!(Vec::from_iter(leaders), verifiers[2..]);
            assert_eq!(count_nullified(), nullified_count);
            let finality_ms = times.list_finality_times(&period_ms).get_percentile_ms(100);
            assert!(finality_ms < 100, "a block took {finality_ms} ms");
            slow_network.set_send_delay(Duration::ZERO);
            cluster.sleep_ms(20_000).await;
            let leaders = collect_leaders(cluster, 6_000).await;
            assert_eq!(Vec::from_iter(leaders), verifiers);
        });
    }
}

/// Two excluded validators and three others are exactly a quorum. One of those has just restarted.
#[test]
fn chain_continues_when_kept_leaders_fail_and_excluded_validators_are_needed() {
    for (seed, is_wiped) in [(1, false), (2, true), (3, false), (4, true)] {
        run_scenario(seed, create_seven_validators(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            let verifiers = cluster.chain.list_verifiers(SOURCE);
            for &id in &verifiers[..2] {
                let network = cluster.get_node(id).unwrap().network;
                network.set_send_delay(Duration::from_millis(80));
            }
            cluster.sleep_ms(15_000).await;
            let leaders = collect_leaders(cluster, 6_000).await;
            assert_eq!(Vec::from_iter(leaders), verifiers[2..]);
            let fault = if is_wiped {
                Fault::WipeDisk
            } else {
                Fault::PowerLoss
            };
            cluster.inject_fault(&verifiers[2..3], fault, 100).await;
            cluster.sleep_ms(3_000).await;
            let (lost_nodes, duration_ms) = (&verifiers[5..], 30_000);
            let fault = cluster.inject_fault(lost_nodes, Fault::Pause, duration_ms);
            let (times, period_ms) = record_fault(cluster, &[], fault, duration_ms).await;
            let gap_ms = times.list_gaps(&period_ms).get_percentile_ms(100);
            assert!(gap_ms <= 3_000, "a gap of {gap_ms} ms");
        });
    }
}
