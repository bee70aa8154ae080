//! Distant peers and slow disks.

use std::time::Duration;

use futures::future::join_all;
use rubicon_client::proto::PaymentStatus;
use rubicon_simulation::{ChainParameters, Fault, Traffic, run_scenario};
use rubicon_types::{ShardId, TICK_MS};

use super::{poll_until, shard_resumes_within};
use crate::{
    DESTINATION, SOURCE,
    sites::{assert_failover_within_three_seconds, create_loaded_world_parameters},
    slow_restarts::{measure_restarts, set_max_sync_delay, set_round_trip},
    warm_up,
};

/// history-3: the changes of the leader after a restart take more round trips than fit into 5 s on the slowest supported network.
#[test]
#[should_panic(expected = "a verifier that is 60 blocks behind stalls its shard")]
fn needed_verifier_catches_up_within_five_seconds() {
    for seed in 1..=10 {
        run_scenario(seed, ChainParameters::default(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            set_round_trip(cluster, 450);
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
            set_round_trip(cluster, 2);
        });
    }
}

/// history-3: on the slowest supported network, even a short stop takes over 5 s to recover from.
#[test]
#[should_panic(expected = "at a round trip of 499 ms, blocks resume after")]
fn blocks_resume_within_five_seconds_at_the_longest_round_trip() {
    for seed in 1..=3 {
        run_scenario(seed, ChainParameters::default(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            set_round_trip(cluster, 499);
            let delay_ms = measure_restarts(cluster).await;
            assert!(
                delay_ms <= 5_000,
                "at a round trip of 499 ms, blocks resume after {delay_ms} ms"
            );
            set_round_trip(cluster, 2);
        });
    }
}

/// sites-1: the leader order does not read site labels, so an irregular assignment can give a site consecutive views.
#[test]
#[should_panic(expected = "after the loss of a site, a shard has a finality gap of")]
fn failover_is_timely_after_five_consecutive_leaders_of_the_lost_site() {
    for seed in 1..=8 {
        let parameters = ChainParameters {
            consecutive_site_leader_count: Some(5),
            ..create_loaded_world_parameters(25)
        };
        assert_failover_within_three_seconds(seed, parameters);
    }
}

/// sites-2: the standby drops a sealed block, and its payments wait behind the returned owner's empty one.
#[test]
#[should_panic(expected = "during a failback, a payment is unsettled after 2.5 s")]
fn payments_settle_within_the_target_during_a_failback() {
    let mut parameters = create_loaded_world_parameters(15);
    // Finality then takes over a tick.
    (
        parameters.cpu.work_per_ms,
        parameters.cpu.nominal_work_per_ms,
    ) = (4, 4);
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let owner = cluster.get_owner(DESTINATION);
        let site_nodes = cluster.chain.list_site_nodes(cluster.chain.get_site(owner));
        (cluster.inject_fault(&site_nodes, Fault::Pause, 12_000)).await;
        let start_slowly = async {
            let has_returned = || cluster.get_owner(DESTINATION) == owner;
            (cluster.wait_until("the failback is final", 5_000, has_returned)).await;
            // This stands for the slow start of new TCP connections.
            let network = cluster.get_node(owner).unwrap().network;
            network.set_send_delay(Duration::from_millis(300));
            cluster.sleep_ms(1_500).await;
            network.set_send_delay(Duration::ZERO);
        };
        let settle_payment = async |index: u64| {
            cluster.sleep_ms(100 * index).await;
            let recipient = cluster.chain.get_address(ShardId(3), 2);
            let payment = cluster.submit_payment(DESTINATION, &[recipient], 1);
            let is_settled = || cluster.clients.get_answer(payment) == Some(PaymentStatus::Settled);
            poll_until(cluster, 2_500, is_settled).await
        };
        let ((), results) = futures::join!(start_slowly, join_all((0..60).map(settle_payment)));
        let late_count = results.iter().filter(|is_settled| !**is_settled).count();
        assert!(
            late_count < 30,
            "{late_count} of 60 payments are late, so the load is too high"
        );
        assert!(
            late_count == 0,
            "during a failback, a payment is unsettled after 2.5 s: {late_count} of 60 are"
        );
    });
}

/// checks-1: syncs that are slower than a tick also delay each restart.
#[test]
#[should_panic(expected = "with syncs of up to 700 ms, blocks resume after")]
fn blocks_resume_within_five_seconds_with_slow_syncs() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        set_max_sync_delay(cluster, 700);
        let delay_ms = measure_restarts(cluster).await;
        assert!(
            delay_ms <= 5_000,
            "with syncs of up to 700 ms, blocks resume after {delay_ms} ms"
        );
        set_max_sync_delay(cluster, 8);
    });
}

/// storage-5: a vote lists only four attempts of a shard, so the slow verifier's must be among them.
#[test]
#[should_panic(expected = "with syncs of 8 s in its committee, the shard has stopped")]
fn shard_advances_with_syncs_of_eight_seconds_in_its_committee() {
    (1..=12).for_each(delay_syncs_of_a_needed_verifier);
}

fn delay_syncs_of_a_needed_verifier(seed: u64) {
    let parameters = ChainParameters {
        validator_count: 7,
        ..ChainParameters::default()
    };
    run_scenario(seed, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        cluster.kill_node(verifiers[0]);
        let set_sync_delay = |delay| cluster.get_disk(verifiers[1]).set_sync_delay(delay..=delay);
        set_sync_delay(Duration::from_secs(8));
        cluster.sleep_ms(10_000).await;
        for _ in 0..4 {
            assert!(
                shard_resumes_within(cluster, 60_000).await,
                "with syncs of 8 s in its committee, the shard has stopped"
            );
        }
        set_sync_delay(std::time::Duration::from_millis(1));
    });
}
