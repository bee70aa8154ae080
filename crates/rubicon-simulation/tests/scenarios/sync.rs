//! Pruning, snapshots and catch-up.

use std::time::Duration;

use rubicon_network::simulated::LinkConditions;
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_types::NodeId;

use crate::{
    DESTINATION, SOURCE, assert_event, create_hot_traffic, create_pruning_parameters, get_header,
    warm_up,
};

/// Runs until every node has pruned the start of its log, so that an empty disk needs a snapshot.
pub(crate) async fn wait_for_pruning(cluster: &Cluster) {
    let has_pruned = |id| {
        cluster
            .get_node(id)
            .is_some_and(|node| node.store.first_segment() > 2)
    };
    cluster
        .wait_until("every node prunes", 60_000, || {
            cluster.chain.list_nodes().into_iter().all(has_pruned)
        })
        .await;
}

pub(crate) async fn wait_until_ready(cluster: &Cluster, id: NodeId, timeout_ms: u64) {
    cluster
        .wait_until("the node is ready", timeout_ms, || {
            cluster.get_node(id).is_some_and(|node| node.is_ready())
        })
        .await;
}

#[test]
fn soak_past_retention_on_slow_disks_stays_within_the_budget() {
    // The small budget is below the master blocks that every node retains.
    const BUDGET_BYTES: u64 = 2 << 20;
    let parameters = ChainParameters {
        disk_budgets_bytes: vec![BUDGET_BYTES],
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(
            cluster,
            Traffic {
                payments_per_s: 50,
                max_transfer_count: 20,
                ..Traffic::default()
            },
        )
        .await;
        let nodes = cluster.chain.list_nodes();
        cluster.start_fault(&nodes, Fault::SlowDisk(Duration::from_millis(80)), 120_000);
        for _ in 0..20 {
            cluster.wait_for_blocks(10, 6_600).await;
            for id in &nodes {
                let used_bytes = cluster.get_disk(*id).get_used_bytes();
                // Snapshots and the copies made while pruning are not part of the budget.
                assert!(
                    used_bytes < BUDGET_BYTES * 3 / 2,
                    "node {id} uses {used_bytes} bytes"
                );
            }
        }
        assert!(cluster.get_event_count("requesting log pruning") >= 2 * nodes.len() as u64);
    });
}

#[test]
fn verifiers_with_different_budgets_agree() {
    let disk_budgets_bytes = vec![ChainParameters::SMALL_DISK_BUDGET_BYTES, 1 << 30];
    run_scenario(
        1,
        ChainParameters {
            disk_budgets_bytes,
            ..create_pruning_parameters()
        },
        async |cluster| {
            warm_up(
                cluster,
                Traffic {
                    irregular_percent: 30,
                    ..create_hot_traffic(cluster, &[DESTINATION], 2)
                },
            )
            .await;
            let verifiers = cluster.chain.list_verifiers(SOURCE);
            // With one validator stopped, every certificate needs pruning and non-pruning verifiers.
            cluster.kill_node(verifiers[0]);
            cluster.wait_for_blocks(40, 40_000).await;
            let has_pruned = [1, 2].map(|index| {
                cluster
                    .get_node(verifiers[index])
                    .unwrap()
                    .store
                    .first_segment()
                    > 2
            });
            assert_eq!(has_pruned, [true, false]);
        },
    );
}

#[test]
fn snapshot_taken_mid_range_passes_through_a_second_node() {
    run_scenario(1, create_pruning_parameters(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        wait_for_pruning(cluster).await;
        cluster.submit_payment(SOURCE, &[cluster.chain.get_address(DESTINATION, 0); 70], 1);
        cluster.submit_payment(
            DESTINATION,
            &[cluster.chain.get_address(DESTINATION, 0); 70],
            1,
        );
        let has_open_range = || get_header(cluster, DESTINATION).progress.open_range_count > 0;
        cluster
            .wait_until("a range opens", 5_000, has_open_range)
            .await;
        let (second, third) = (
            cluster.chain.list_verifiers(DESTINATION)[0],
            cluster.chain.list_collators(DESTINATION)[1],
        );
        cluster.inject_fault(&[second], Fault::WipeDisk, 1).await;
        wait_until_ready(cluster, second, 5_000).await;
        assert!(has_open_range());

        let snapshot_count = cluster.get_event_count("installed a snapshot");
        cluster.set_filter(move |delivery| {
            let is_other_provider = delivery.origin == third
                && delivery.recipient != second
                && crate::byzantine::is_snapshot_request(&delivery);
            // A malformed request is answered at once, as if the provider had no snapshot.
            Some(if is_other_provider {
                bytes::Bytes::new()
            } else {
                delivery.payload
            })
        });
        cluster.inject_fault(&[third], Fault::WipeDisk, 1).await;
        wait_until_ready(cluster, third, 5_000).await;
        assert!(has_open_range());
        assert!(cluster.get_event_count("installed a snapshot") > snapshot_count);
    });
}

#[test]
fn sync_over_a_slow_link_outlasts_snapshot_rotation() {
    run_scenario(1, create_pruning_parameters(), async |cluster| {
        warm_up(
            cluster,
            Traffic {
                payments_per_s: 100,
                ..Traffic::default()
            },
        )
        .await;
        wait_for_pruning(cluster).await;
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        let list_snapshots = || {
            cluster
                .get_node(verifiers[1])
                .unwrap()
                .store
                .list_snapshots(SOURCE.0)
        };
        let snapshots = list_snapshots();
        cluster
            .inject_fault(&verifiers[..1], Fault::WipeDisk, 1)
            .await;
        let conditions = LinkConditions {
            latency: Duration::from_millis(100),
            jitter: Duration::from_millis(50),
            loss_percent: 2,
        };
        cluster.start_fault(&verifiers[..1], Fault::SlowNetwork(conditions), 20_000);
        wait_until_ready(cluster, verifiers[0], 20_000).await;
        assert_event(cluster, "installed a snapshot");
        cluster
            .wait_until("the provider rotates its snapshots", 20_000, || {
                list_snapshots() != snapshots
            })
            .await;
    });
}

#[test]
fn validators_lose_their_disks_in_turn_under_load() {
    run_scenario(1, create_pruning_parameters(), async |cluster| {
        warm_up(
            cluster,
            Traffic {
                payments_per_s: 40,
                ..Traffic::default()
            },
        )
        .await;
        let faults = [
            Fault::WipeDisk,
            Fault::RollBackDisk { age_ms: 10_000 },
            Fault::DamageDisk { bit_count: 20 },
            Fault::Kill,
        ];
        for (id, fault) in cluster.chain.list_verifiers(SOURCE).into_iter().zip(faults) {
            cluster.inject_fault(&[id], fault, 3_000).await;
            let has_voted = || {
                cluster
                    .get_replica(id, SOURCE)
                    .is_some_and(|replica| replica.watch_status().borrow().voted_height > 0)
            };
            cluster
                .wait_until("the validator votes again", 60_000, has_voted)
                .await;
            wait_until_ready(cluster, id, 10_000).await;
        }
    });
}
