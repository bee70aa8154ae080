//! Loads within the capacity that are refused or delayed.

use std::time::Duration;

use rubicon_simulation::{Fault, run_scenario};
use rubicon_types::{Limits, TICK_MS};

use crate::{
    SOURCE,
    capacity::{Load, create_parameters, run_load},
    sync::wait_until_ready,
};

/// known-16: unrelated payments wait behind a flood in their connection's queue. The bound is that
/// of `flood_into_one_shard_is_shed_and_spares_other_payments`.
#[test]
#[should_panic(expected = "a flood into one shard delays unrelated debits")]
fn heavy_flood_into_one_shard_spares_other_payments() {
    run_scenario(1, create_parameters(100), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let load = Load {
            ordinary_percent: 50,
            flood_percent: 1_000,
            duration_ms: 10 * TICK_MS,
            ..Load::default()
        };
        let p99_ms = run_load(cluster, load).await.compute_p99_ms();
        assert!(
            p99_ms + TICK_MS <= 2_000,
            "a flood into one shard delays unrelated debits to a p99 of {p99_ms} ms"
        );
    });
}

/// known-17: an owner sheds the part of a backlog that waits for over 7 s.
#[test]
#[should_panic(expected = "payments were refused after a power loss of every node")]
fn backlog_at_half_of_the_capacity_survives_a_power_loss() {
    run_scenario(1, create_parameters(100), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let nodes = cluster.chain.list_nodes();
        cluster.inject_fault(&nodes, Fault::PowerLoss, 12_000).await;
        for id in nodes {
            wait_until_ready(cluster, id, 10_000).await;
        }
        let load = Load {
            ordinary_percent: 50,
            backlog_ms: 15_000,
            duration_ms: 15 * TICK_MS,
            ..Load::default()
        };
        let refusal_count = run_load(cluster, load).await.refusals.len();
        assert!(
            refusal_count == 0,
            "{refusal_count} payments were refused after a power loss of every node"
        );
    });
}

/// known-20: late votes shrink the window even if the block's size did not delay them.
#[test]
#[should_panic(expected = "payments were refused at 30% of the capacity")]
fn slow_votes_do_not_shrink_the_window_below_a_light_load() {
    run_scenario(1, create_parameters(100), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let load = Load {
            ordinary_percent: 30,
            duration_ms: 40 * TICK_MS,
            ..Load::default()
        };
        let set_sync_delay = |delay| {
            for id in cluster.chain.list_verifiers(SOURCE) {
                cluster.get_disk(id).set_sync_delay(delay..=delay);
            }
        };
        let delay_votes = async {
            set_sync_delay(Duration::from_millis(500));
            cluster.sleep_ms(load.duration_ms).await;
            set_sync_delay(Duration::from_millis(1));
        };
        let (answers, ()) = futures::join!(run_load(cluster, load), delay_votes);
        let refusal_count = answers.refusals.len();
        assert!(
            refusal_count == 0,
            "{refusal_count} payments were refused at 30% of the capacity"
        );
    });
}

/// known-19: the credits of a burst occupy the cores that every shard shares, until the throttle
/// reaches their sources. The bound is that of a load within the capacity.
#[test]
#[should_panic(expected = "a burst of costly credits delays unrelated debits")]
fn burst_of_costly_credits_spares_other_payments() {
    let mut parameters = create_parameters(100);
    (parameters.execution_rounds, parameters.limits) = (400, Limits::default());
    parameters.cpu.work_per_ms *= 10;
    parameters.cpu.nominal_work_per_ms *= 10;
    let measure_p99_ms = |burst_count| {
        let mut p99_ms = 0;
        run_scenario(1, parameters.clone(), async |cluster| {
            cluster.wait_for_blocks(4, 10_000).await;
            let load = Load {
                ordinary_percent: 10,
                duration_ms: 12 * TICK_MS,
                ..Load::default()
            };
            let submit_burst = async {
                cluster.sleep_ms(1_000).await;
                let recipients = [cluster.chain.get_address(SOURCE, 0); 250];
                for shard in cluster.chain.list_shards().repeat(burst_count) {
                    cluster.submit_payment(shard, &recipients, 1);
                }
            };
            let (mut answers, ()) = futures::join!(run_load(cluster, load), submit_burst);
            p99_ms = answers.compute_p99_ms();
        });
        p99_ms
    };
    assert!(measure_p99_ms(0) < 900);
    let p99_ms = measure_p99_ms(4);
    assert!(
        p99_ms < 900,
        "a burst of costly credits delays unrelated debits to a p99 of {p99_ms} ms"
    );
}

/// known-16: the unrelated payments that wait behind the flood for over 7 s are shed with it.
#[test]
#[should_panic(expected = "unrelated payments were refused during a flood into one shard")]
fn long_flood_into_one_shard_gets_no_other_payment_refused() {
    run_scenario(1, create_parameters(100), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let load = Load {
            ordinary_percent: 75,
            flood_percent: 300,
            duration_ms: 55 * TICK_MS,
            ..Load::default()
        };
        let refusal_count = run_load(cluster, load).await.refusals.len();
        assert!(
            refusal_count == 0,
            "{refusal_count} unrelated payments were refused during a flood into one shard"
        );
    });
}
