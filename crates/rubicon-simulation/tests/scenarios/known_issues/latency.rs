//! Distant peers.

use std::time::Duration;

use rubicon_network::simulated::LinkConditions;
use rubicon_simulation::{ChainParameters, Traffic, run_scenario};
use rubicon_types::TICK_MS;

use super::shard_resumes_within;
use crate::{SOURCE, warm_up};

fn create_link(round_trip_ms: u64) -> LinkConditions {
    LinkConditions {
        latency: Duration::from_millis(round_trip_ms / 2),
        ..LinkConditions::default()
    }
}

/// history-3: catching up takes more round trips than fit into 5 s on the slowest supported network.
#[test]
#[should_panic(expected = "a verifier that is 60 blocks behind stalls its shard")]
fn needed_verifier_catches_up_within_five_seconds() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        cluster.fabric.set_conditions(create_link(450));
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        cluster.kill_node(verifiers[0]);
        cluster.wait_for_blocks(60, 120_000).await;
        cluster.kill_node(verifiers[1]);
        cluster.sleep_ms(1_000).await;
        cluster.start_node(verifiers[0]);
        assert!(
            shard_resumes_within(cluster, 5_000 + TICK_MS).await,
            "a verifier that is 60 blocks behind stalls its shard for over 5 s"
        );
    });
}
