//! Downloads from providers that do not answer.

use rubicon_network::{Channel, simulated::DeliveryKind};
use rubicon_simulation::{Traffic, run_scenario};

use crate::{SOURCE, create_pruning_parameters, warm_up};

/// seed-7200589: each timeout lowers the link's estimated rate, and so lengthens the next request's timeout.
#[test]
#[should_panic(expected = "after 6000 ms without responses, a silent provider delays")]
fn earlier_timeouts_do_not_lengthen_the_wait_for_a_silent_provider() {
    [0, 6_000]
        .into_iter()
        .for_each(restart_with_a_silent_provider);
}

/// Restarts a verifier whose missed blocks are pruned. One connected provider never answers its
/// requests for shard data, and the others do not for the first `outage_ms`.
fn restart_with_a_silent_provider(outage_ms: u64) {
    run_scenario(1, create_pruning_parameters(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let verifier = cluster.chain.list_verifiers(SOURCE)[0];
        let silent_provider = cluster.chain.list_collators(SOURCE)[1];
        cluster.kill_node(verifier);
        cluster.wait_for_blocks(50, 60_000).await;
        let (runtime, end_ms) = (
            cluster.runtime.clone(),
            cluster.runtime.now_ms() + outage_ms,
        );
        cluster.set_filter(move |delivery| {
            let is_lost = (delivery.kind, delivery.channel, delivery.recipient)
                == (DeliveryKind::Response, Channel::ShardData, verifier)
                && (delivery.origin == silent_provider || runtime.now_ms() < end_ms);
            (!is_lost).then_some(delivery.payload)
        });
        cluster.start_node(verifier);
        cluster.sleep_ms(outage_ms).await;
        let is_ready = || {
            cluster
                .get_node(verifier)
                .is_some_and(|node| node.is_ready())
        };
        (cluster.wait_until("the verifier is ready", 200_000, is_ready)).await;
        let delay_ms = cluster.runtime.now_ms() - end_ms;
        // That is four times `REQUEST_TIMEOUT`.
        assert!(
            delay_ms <= 20_000,
            "after {outage_ms} ms without responses, a silent provider delays the verifier by {delay_ms} ms"
        );
        cluster.clear_filter();
    });
}
