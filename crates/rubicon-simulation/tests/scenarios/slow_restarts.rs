//! Restarts on slow links and slow disks.

use std::time::Duration;

use rubicon_network::simulated::LinkConditions;
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};

use crate::{SOURCE, known_issues::shard_resumes_within, sync::wait_until_ready, warm_up};

pub(crate) fn set_round_trip(cluster: &Cluster, round_trip_ms: u64) {
    cluster.fabric.set_conditions(LinkConditions {
        latency: Duration::from_micros(round_trip_ms * 500),
        ..LinkConditions::default()
    });
}

pub(crate) fn set_max_sync_delay(cluster: &Cluster, delay_ms: u64) {
    let delay = Duration::from_millis(delay_ms);
    for id in cluster.chain.list_nodes() {
        cluster.get_disk(id).set_sync_delay(delay / 2..=delay);
    }
}

/// Returns the time until every shard has a final block of a later tick.
pub(crate) async fn measure_resumption(cluster: &Cluster) -> u64 {
    let start_ms = cluster.runtime.now_ms();
    let have_resumed = || {
        let state = cluster.get_master_state();
        (state.shards.iter()).all(|entry| entry.header.chain_time_ms >= start_ms)
    };
    (cluster.wait_until("every shard resumes", 30_000, have_resumed)).await;
    cluster.runtime.now_ms() - start_ms
}

/// Restarts one validator at a time, then two together, and then every node. Returns the longest
/// time from a restart until every shard has a new final block.
pub(crate) async fn measure_restarts(cluster: &Cluster) -> u64 {
    let (validators, mut max_delay_ms) = (cluster.chain.list_verifiers(SOURCE), 0);
    let nodes = cluster.chain.list_nodes();
    for stopped in (validators.chunks(1).chain(validators.chunks(2))).chain([&nodes[..]]) {
        let duration_ms = cluster.draw_number(2_000..=6_000);
        (cluster.inject_fault(stopped, Fault::PowerLoss, duration_ms)).await;
        max_delay_ms = max_delay_ms.max(measure_resumption(cluster).await);
        for id in &nodes {
            wait_until_ready(cluster, *id, 60_000).await;
        }
    }
    max_delay_ms
}

// Beyond 100 ms, the known issues history-3 and checks-1 miss the 5 s of P4. Their tests assert that bound.

#[test]
fn chain_survives_restarts_at_every_supported_round_trip() {
    for round_trip_ms in [100, 220, 350, 499] {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            set_round_trip(cluster, round_trip_ms);
            let delay_ms = measure_restarts(cluster).await;
            assert!(delay_ms <= 5_000 || round_trip_ms > 100, "{delay_ms} ms");
            set_round_trip(cluster, 2);
        });
    }
}

#[test]
fn chain_survives_restarts_with_slow_syncs() {
    for sync_ms in [100, 500] {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            set_max_sync_delay(cluster, sync_ms);
            let delay_ms = measure_restarts(cluster).await;
            assert!(delay_ms <= 5_000 || sync_ms > 100, "{delay_ms} ms");
            set_max_sync_delay(cluster, 8);
        });
    }
}

#[test]
fn shard_advances_with_slow_syncs_on_a_needed_validator() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        cluster.kill_node(verifiers[0]);
        let set_sync_delay = |delay| cluster.get_disk(verifiers[1]).set_sync_delay(delay..=delay);
        set_sync_delay(Duration::from_secs(2));
        cluster.sleep_ms(20_000).await;
        let (master_height, height) = (
            cluster.get_master_state().height,
            cluster.get_height(SOURCE),
        );
        cluster.sleep_ms(60_000).await;
        let master_count = cluster.get_master_state().height - master_height;
        let block_count = cluster.get_height(SOURCE) - height;
        assert!(master_count >= 12);
        assert!(
            2 * block_count >= master_count,
            "with slow syncs, the shard advanced in only {block_count} of {master_count} master blocks"
        );
        set_sync_delay(Duration::from_millis(1));
    });
}

#[test]
fn shard_advances_with_slow_syncs_in_its_committee() {
    let parameters = ChainParameters {
        validator_count: 7,
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        cluster.kill_node(verifiers[0]);
        for delay_ms in [200, 2_000, 1] {
            let delay = Duration::from_millis(delay_ms);
            cluster.get_disk(verifiers[1]).set_sync_delay(delay..=delay);
            cluster.sleep_ms(10_000).await;
            assert!(
                shard_resumes_within(cluster, 20_000).await,
                "with syncs of {delay_ms} ms in its committee, the shard has stopped"
            );
        }
    });
}

#[test]
fn restart_without_a_validator_and_an_owner_resumes_within_five_seconds() {
    for index in 0..4 {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            let silent = [
                cluster.get_owner(SOURCE),
                cluster.chain.list_verifiers(SOURCE)[index],
            ];
            let nodes = cluster.chain.list_nodes();
            cluster.inject_fault(&nodes, Fault::PowerLoss, 5_000).await;
            cluster.start_fault(&silent, Fault::Pause, 15_000);
            let delay_ms = measure_resumption(cluster).await;
            assert!(
                delay_ms <= 5_000,
                "without one validator and one owner, blocks resume after {delay_ms} ms"
            );
        });
    }
}

#[test]
fn slow_syncs_on_every_disk_fail_no_view() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        set_max_sync_delay(cluster, 700);
        cluster.sleep_ms(10_000).await;
        let count_nullifications = || cluster.get_event_count("master view nullified");
        let first_count = count_nullifications();
        cluster.sleep_ms(30_000).await;
        assert_eq!(count_nullifications(), first_count);
        set_max_sync_delay(cluster, 8);
    });
}
