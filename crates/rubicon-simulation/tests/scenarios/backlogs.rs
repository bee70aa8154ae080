//! Loads within the capacity that an outage or slow votes must not get refused.

use std::time::Duration;

use rubicon_simulation::{Fault, run_scenario};
use rubicon_types::TICK_MS;

use crate::{
    SOURCE,
    capacity::{Load, create_parameters, run_load},
    sync::wait_until_ready,
};

#[test]
fn backlog_of_a_long_outage_is_not_refused() {
    run_scenario(1, create_parameters(100), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let nodes = cluster.chain.list_nodes();
        cluster.inject_fault(&nodes, Fault::PowerLoss, 35_000).await;
        for id in nodes {
            wait_until_ready(cluster, id, 10_000).await;
        }
        let load = Load {
            ordinary_percent: 60,
            backlog_ms: 35_000,
            duration_ms: 55 * TICK_MS,
            ..Load::default()
        };
        let refusal_count = run_load(cluster, load).await.refusals.len();
        assert!(
            refusal_count == 0,
            "{refusal_count} payments were refused after an outage of 35 s"
        );
    });
}

#[test]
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

#[test]
fn slow_votes_do_not_shrink_the_window_below_a_light_load() {
    (1..=4).for_each(delay_votes_at_a_light_load);
}

fn delay_votes_at_a_light_load(seed: u64) {
    run_scenario(seed, create_parameters(100), async |cluster| {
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
            "{refusal_count} payments were refused at 30% of the capacity, the first as {:?}",
            answers.refusals.first()
        );
    });
}
