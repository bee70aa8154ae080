//! Recovery times, in simulated time.

use std::time::Duration;

use rubicon_client::proto::PaymentStatus;
use rubicon_master::Readiness;
use rubicon_network::{Channel, simulated::LinkConditions};
use rubicon_replica::SliceFault;
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_types::{NodeId, ShardId, ShardSet, TICK_MS};

use crate::{
    DESTINATION, SOURCE, assert_event, create_hot_traffic, create_tiny_parameters, get_header,
    wait_for_answer, warm_up,
};

/// Waits for a final block of each of `shards` whose tick is after this call.
async fn wait_for_new_blocks(cluster: &Cluster, shards: &[ShardId], timeout_ms: u64) {
    let now_ms = cluster.runtime.now_ms();
    let are_new = || {
        shards
            .iter()
            .all(|shard| get_header(cluster, *shard).chain_time_ms > now_ms)
    };
    cluster
        .wait_until("a new block is final", timeout_ms, are_new)
        .await;
}

#[test]
fn standby_takes_over_within_three_seconds() {
    for (seed, kind) in (0..5).enumerate() {
        run_scenario(seed as u64, create_tiny_parameters(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            let partition = Fault::create_partition(cluster.chain.list_nodes());
            let faults = [
                Fault::Kill,
                Fault::PowerLoss,
                Fault::Pause,
                Fault::WipeDisk,
                partition,
            ];
            let owner = cluster.get_owner(SOURCE);
            cluster.sleep_ms(cluster.draw_number(0..=TICK_MS)).await;
            cluster.start_fault(&[owner], faults[kind].clone(), 5_000);
            wait_for_new_blocks(cluster, &[SOURCE], 3_000).await;
            assert_ne!(cluster.get_owner(SOURCE), owner);
            cluster.sleep_ms(5_000).await;
            let overtaken_count = cluster.clients.count_answers(PaymentStatus::Superseded);
            assert_eq!(overtaken_count, 0, "a later payment overtook a lost one");
        });
    }
}

#[test]
fn loss_of_half_of_the_collators_is_not_mistaken_for_slow_verifiers() {
    let parameters = ChainParameters {
        shard_count: 8,
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let shards = [0, 2, 4, 6].map(ShardId);
        cluster.start_fault(
            &shards.map(|shard| cluster.get_owner(shard)),
            Fault::Kill,
            3_000,
        );
        wait_for_new_blocks(cluster, &shards, 2_000).await;
    });
}

#[test]
fn finality_resumes_within_two_seconds_of_losing_the_leader() {
    for (seed, fault) in (0..).zip([Fault::Kill, Fault::PowerLoss]) {
        run_scenario(seed, ChainParameters::default(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            cluster.start_fault(&[cluster.find_leader().unwrap()], fault, 5_000);
            wait_for_new_blocks(cluster, &cluster.chain.list_shards(), 2_000).await;
        });
    }
}

#[test]
fn blocks_resume_within_five_seconds_of_regaining_the_quorum() {
    for (seed, fault) in (0..).zip([Fault::Kill, Fault::Pause, Fault::PowerLoss]) {
        run_scenario(seed, ChainParameters::default(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            cluster
                .inject_fault(&cluster.chain.list_verifiers(SOURCE)[..2], fault, 8_000)
                .await;
            wait_for_new_blocks(cluster, &cluster.chain.list_shards(), 5_000).await;
        });
    }
}

#[test]
fn losing_under_a_third_of_the_validators_keeps_the_cadence() {
    let parameters = ChainParameters {
        validator_count: 14,
        committee_size: 14,
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let mut validators = cluster.chain.list_verifiers(SOURCE);
        validators.retain(|id| Some(*id) != cluster.find_leader());
        let height = cluster.get_height(SOURCE);
        cluster
            .inject_fault(&validators[..4], Fault::PowerLoss, 10 * TICK_MS)
            .await;
        assert!(cluster.get_height(SOURCE) >= height + 9);
    });
}

#[test]
fn withheld_slices_execute_within_two_seconds_of_arriving() {
    for discards in [false, true] {
        run_scenario(1, create_tiny_parameters(), async |cluster| {
            warm_up(
                cluster,
                Traffic {
                    payments_per_s: 5,
                    ..Traffic::default()
                },
            )
            .await;
            let fault = SliceFault {
                destinations: ShardSet::from_iter([DESTINATION]),
                sources: ShardSet::from_iter([SOURCE]),
                discards,
            };
            let payment =
                cluster.submit_payment(SOURCE, &[cluster.chain.get_address(DESTINATION, 0)], 1);
            let height = cluster.get_height(DESTINATION);
            cluster
                .inject_fault(
                    &cluster.chain.list_collators(DESTINATION),
                    Fault::Slices(fault),
                    6_000,
                )
                .await;
            assert!(
                cluster.get_height(DESTINATION) >= height + 9,
                "externals go on meanwhile"
            );
            assert_ne!(
                cluster.clients.get_answer(payment),
                Some(PaymentStatus::Settled)
            );
            assert_event(cluster, "attempt aborted missing_slice");
            wait_for_answer(cluster, payment, PaymentStatus::Settled, 2_000).await;
        });
    }
}

/// The final checks rebuild every block in one piece, and compare the bytes.
#[test]
fn costly_blocks_survive_a_failover() {
    let parameters = ChainParameters {
        execution_rounds: 25,
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, create_hot_traffic(cluster, &[DESTINATION], 2)).await;
        let owner = cluster.get_owner(DESTINATION);
        cluster.start_fault(&[owner], Fault::Kill, 5_000);
        cluster.wait_for_blocks(6, 15_000).await;
        assert_ne!(cluster.get_owner(DESTINATION), owner);
    });
}

#[test]
fn shard_misses_one_tick_when_its_owner_loses_power() {
    for offset_ms in [100, 300, 500, 590] {
        run_scenario(offset_ms, create_tiny_parameters(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            let tick_ms = cluster.runtime.now_ms().next_multiple_of(TICK_MS);
            cluster.runtime.sleep_until_ms(tick_ms + offset_ms).await;
            cluster.start_fault(&[cluster.get_owner(SOURCE)], Fault::PowerLoss, 3_000);
            let get_chain_time = || get_header(cluster, SOURCE).chain_time_ms;
            let has_resumed = || get_chain_time() >= tick_ms + 2 * TICK_MS;
            cluster
                .wait_until("the shard resumes", 3_000, has_resumed)
                .await;
            assert_eq!(get_chain_time(), tick_ms + 2 * TICK_MS);
            let resumed_at_ms = cluster.get_master_state().time_ms;
            assert!(
                resumed_at_ms < get_chain_time() + 150,
                "offset_ms {offset_ms}"
            );
        });
    }
}

#[test]
fn wide_area_links_with_loss_keep_the_owners_and_the_cadence() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        cluster.fabric.set_conditions(LinkConditions {
            latency: Duration::from_millis(90),
            jitter: Duration::from_millis(5),
            loss_percent: 1,
        });
        warm_up(cluster, Traffic::default()).await;
        let height = cluster.get_height(SOURCE);
        cluster.sleep_ms(50 * TICK_MS).await;
        assert!(cluster.get_height(SOURCE) >= height + 47);
        assert!(
            cluster
                .get_master_state()
                .shards
                .iter()
                .all(|entry| entry.term == 0)
        );
    });
}

#[test]
fn standby_that_cannot_reach_a_working_owner_does_not_replace_it() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let collators = cluster.chain.list_collators(SOURCE);
        let partition = Fault::create_partition(vec![collators[1]]);
        cluster
            .inject_fault(&collators[..1], partition, 10_000)
            .await;

        assert_eq!(cluster.get_master_state().shards[SOURCE.index()].term, 0);
    });
}

/// Keeps the blocks of `SOURCE` from `leader`, and the owner's replies to probes from `standby`.
fn censor_source(cluster: &Cluster, leader: NodeId, standby: NodeId) {
    let owner = cluster.get_owner(SOURCE);
    cluster.set_filter(move |delivery| {
        let is_dropped = match delivery.channel {
            Channel::Tick => (delivery.origin, delivery.recipient) == (owner, leader),
            Channel::Probe => (delivery.origin, delivery.recipient) == (owner, standby),
            _ => false,
        };
        (!is_dropped).then_some(delivery.payload)
    });
}

/// Makes `standby` claim `SOURCE` without the verifiers' votes.
fn submit_false_report(cluster: &Cluster, standby: NodeId) {
    let master = cluster.get_node(standby).unwrap().master;
    let state = master.get_state();
    let entry = &state.shards[SOURCE.index()];
    master.submit_readiness(Readiness::sign(
        &master.epoch().id,
        &cluster.chain.get_signing_key(standby),
        state.config.shards[SOURCE.index()].collators[1],
        SOURCE,
        entry.term,
        entry.header.height,
        state.height,
    ));
}

#[test]
fn leader_and_standby_together_cannot_replace_a_healthy_owner() {
    for (seed, latency_ms) in (0..).zip([1, 1, 20, 20, 50, 50, 90, 90]) {
        run_scenario(seed, create_tiny_parameters(), async |cluster| {
            cluster.fabric.set_conditions(LinkConditions {
                latency: Duration::from_millis(latency_ms),
                ..LinkConditions::default()
            });
            warm_up(cluster, Traffic::default()).await;
            let (leader, height) = (cluster.find_leader().unwrap(), cluster.get_height(SOURCE));
            let standby = cluster.chain.list_collators(SOURCE)[1];
            censor_source(cluster, leader, standby);
            for _ in 0..80 {
                submit_false_report(cluster, standby);
                cluster.sleep_ms(100).await;
            }
            cluster.clear_filter();
            let term = cluster.get_master_state().shards[SOURCE.index()].term;
            assert_eq!(term, 0, "latency_ms {latency_ms}");
            assert!(cluster.get_height(SOURCE) >= height + 10);
        });
    }
}

#[test]
fn owner_that_fails_with_the_leader_is_replaced_within_three_seconds() {
    for seed in 0..4 {
        run_scenario(seed, create_tiny_parameters(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            cluster.sleep_ms(cluster.draw_number(0..=TICK_MS)).await;
            let nodes = [cluster.get_owner(SOURCE), cluster.find_leader().unwrap()];
            cluster.start_fault(&nodes, Fault::PowerLoss, 5_000);
            wait_for_new_blocks(cluster, &[SOURCE], 3_000).await;
        });
    }
}

#[test]
fn sender_that_keeps_submitting_resumes_after_an_outage_beyond_its_payments_lifetime() {
    // The higher rate expires more payments per tick than a first round resends.
    for payment_count in [1, 10] {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            let recipient = cluster.chain.get_address(DESTINATION, 0);
            let submit_for = async |duration_ms: u64| {
                for _ in 0..duration_ms / 50 {
                    for _ in 0..payment_count {
                        cluster.submit_payment(SOURCE, &[recipient], 1);
                    }
                    cluster.sleep_ms(50).await;
                }
            };
            cluster.wait_for_blocks(1, 10_000).await;
            cluster.start_fault(&cluster.chain.list_collators(SOURCE), Fault::Kill, 25_000);
            submit_for(25_000 + 10_000).await;
            let payment = cluster.submit_payment(SOURCE, &[recipient], 1);
            submit_for(3_000).await;
            assert_eq!(
                cluster.clients.get_answer(payment),
                Some(PaymentStatus::Settled)
            );
            assert!(cluster.clients.count_answers(PaymentStatus::Expired) > 0);
            assert_eq!(cluster.clients.count_answers(PaymentStatus::Superseded), 0);
        });
    }
}
