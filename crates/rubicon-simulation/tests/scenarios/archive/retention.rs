//! Replicas keep what is not archived, and stop admission before a quorum's disks fill.

use bytes::Bytes;
use rubicon_archive::protocol::HistoryRequest;
use rubicon_client::proto::{PaymentStatus, Reason};
use rubicon_network::Channel;
use rubicon_replica::protocol::Request;
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_types::{NodeId, decode};

use super::{
    ArchiveDirectory, create_archived_parameters, get_first_segment, start_traffic,
    wait_for_pruning,
};
use crate::{SOURCE, assert_event, byzantine::decode_request, sync::wait_until_ready};

const BUDGET_BYTES: u64 = ChainParameters::SMALL_DISK_BUDGET_BYTES;
/// Exceeds what a pruning copies forward, as the default budget does.
const LARGE_BUDGET_BYTES: u64 = 8 * BUDGET_BYTES;
const CAPACITY_BYTES: u64 = 3 * LARGE_BUDGET_BYTES;
/// A pruning copies forward about as much as this, so a disk of twice the size has no room for all copies at once.
const MEDIUM_BUDGET_BYTES: u64 = 4 * BUDGET_BYTES;
const COPYING_REASON: &str = "copying the blocks that are not archived yet";
const RELEASE_EVENT: &str =
    "the disk is nearly full; pruning unarchived blocks that a quorum keeps";

fn create_budget_parameters(budget_bytes: u64) -> ChainParameters {
    ChainParameters {
        disk_budgets_bytes: vec![budget_bytes],
        ..create_archived_parameters()
    }
}

fn get_log_bytes(cluster: &Cluster, node: NodeId) -> u64 {
    cluster
        .get_node(node)
        .map_or(0, |node| node.store.get_log_bytes())
}

fn is_storage_full(cluster: &Cluster) -> bool {
    let owner = cluster
        .get_replica(cluster.get_owner(SOURCE), SOURCE)
        .unwrap();
    owner.watch_status().borrow().is_storage_full
}

#[test]
fn replicas_exceed_their_budget_during_an_archive_outage_even_across_restarts() {
    let directory = ArchiveDirectory::new();
    run_scenario(1, create_archived_parameters(), async |cluster| {
        let nodes = cluster.chain.list_nodes();
        let archiver = directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        wait_for_pruning(cluster).await;
        directory.start_outage();
        for factor in [2, 3] {
            let is_over_budget = || {
                nodes
                    .iter()
                    .all(|node| get_log_bytes(cluster, *node) > factor * BUDGET_BYTES)
            };
            cluster
                .wait_until("every log exceeds its budget", 120_000, is_over_budget)
                .await;
            nodes.iter().for_each(|node| cluster.start_node(*node));
        }
        assert!(
            archiver
                .check_readiness()
                .unwrap_err()
                .contains("unavailable")
        );
        cluster.wait_for_blocks(1, 20_000).await;
        let get_segment = |node: &NodeId| cluster.get_node(*node).unwrap().store.current_segment();
        let last_segments: Vec<_> = nodes.iter().map(get_segment).collect();
        directory.end_outage();
        directory.assert_complete(cluster).await;
        assert_eq!(archiver.check_readiness(), Ok(()));
        for (node, segment) in nodes.into_iter().zip(last_segments) {
            cluster
                .wait_until("the outage's blocks are pruned", 20_000, || {
                    get_first_segment(cluster, node) > segment
                })
                .await;
            let has_shrunk = || get_log_bytes(cluster, node) < 2 * BUDGET_BYTES;
            (cluster.wait_until("the log shrinks", 20_000, has_shrunk)).await;
        }
    });
}

#[test]
fn one_full_verifier_prunes_and_does_not_stop_admission() {
    let directory = ArchiveDirectory::new();
    run_scenario(
        2,
        create_budget_parameters(MEDIUM_BUDGET_BYTES),
        async |cluster| {
            let verifiers = cluster.chain.list_verifiers(SOURCE);
            cluster
                .get_disk(verifiers[0])
                .set_capacity_bytes(Some(2 * MEDIUM_BUDGET_BYTES));
            start_traffic(cluster).await;
            let has_exceeded_capacity = || {
                assert!(!is_storage_full(cluster));
                get_log_bytes(cluster, verifiers[1]) > 3 * MEDIUM_BUDGET_BYTES
            };
            cluster
                .wait_until(
                    "the history exceeds the small disk",
                    200_000,
                    has_exceeded_capacity,
                )
                .await;
            assert_event(cluster, RELEASE_EVENT);
            directory.start_archiver(cluster, 0);
            directory.assert_complete(cluster).await;
        },
    );
}

#[test]
fn verifier_that_pruned_unarchived_blocks_is_still_full_after_a_restart() {
    let directory = ArchiveDirectory::new();
    run_scenario(
        2,
        create_budget_parameters(LARGE_BUDGET_BYTES),
        async |cluster| {
            let verifiers = cluster.chain.list_verifiers(SOURCE);
            let set_capacity = |index: usize, bytes| {
                cluster.get_disk(verifiers[index]).set_capacity_bytes(bytes);
            };
            set_capacity(0, Some(CAPACITY_BYTES));
            start_traffic(cluster).await;
            let first_segment = get_first_segment(cluster, verifiers[0]);
            let has_pruned = || get_first_segment(cluster, verifiers[0]) > first_segment;
            (cluster.wait_until("the full verifier prunes", 300_000, has_pruned)).await;
            set_capacity(0, None);
            cluster.start_node(verifiers[0]);
            cluster.wait_for_blocks(4, 10_000).await;

            let release_count = cluster.get_event_count(RELEASE_EVENT);
            limit_free_space(cluster, verifiers[1]);
            cluster.wait_for_blocks(5, 10_000).await;
            assert_eq!(cluster.get_event_count(RELEASE_EVENT), release_count);
            assert!(is_storage_full(cluster));
            set_capacity(1, None);
            directory.start_archiver(cluster, 0);
            directory.assert_complete(cluster).await;
        },
    );
}

#[test]
fn verifier_that_synced_from_a_snapshot_does_not_count_as_keeping_unarchived_blocks() {
    let directory = ArchiveDirectory::new();
    run_scenario(
        2,
        create_budget_parameters(LARGE_BUDGET_BYTES),
        async |cluster| {
            let verifiers = cluster.chain.list_verifiers(SOURCE);
            start_outage_after_pruning(cluster, &directory).await;
            refuse_old_blocks(cluster, verifiers[0]);
            cluster.start_fault(&verifiers[..1], Fault::WipeDisk, 1_000);
            cluster.wait_for_blocks(15, 20_000).await;
            cluster.start_node(verifiers[0]);
            cluster.wait_for_blocks(4, 10_000).await;
            assert!(!is_storage_full(cluster));

            limit_free_space(cluster, verifiers[1]);
            cluster.wait_for_blocks(5, 10_000).await;
            assert_eq!(cluster.get_event_count(RELEASE_EVENT), 0);
            assert!(is_storage_full(cluster));
            assert_eq!(
                cluster.get_node(verifiers[0]).unwrap().check_readiness(),
                Err(COPYING_REASON.into())
            );
            cluster.clear_filter();
            cluster.get_disk(verifiers[1]).set_capacity_bytes(None);
            directory.end_outage();
            directory.assert_complete(cluster).await;
        },
    );
}

#[test]
fn verifier_that_restarts_without_an_acknowledgement_counts_as_keeping_unarchived_blocks() {
    let directory = ArchiveDirectory::new();
    run_scenario(
        2,
        create_budget_parameters(LARGE_BUDGET_BYTES),
        async |cluster| {
            let verifiers = cluster.chain.list_verifiers(SOURCE);
            start_outage_after_pruning(cluster, &directory).await;
            cluster.kill_node(cluster.chain.topology.list_archivers()[0]);
            cluster.start_node(verifiers[0]);
            cluster.wait_for_blocks(4, 10_000).await;

            limit_free_space(cluster, verifiers[1]);
            cluster.wait_for_blocks(5, 10_000).await;
            assert_event(cluster, RELEASE_EVENT);
            assert!(!is_storage_full(cluster));
            cluster.get_disk(verifiers[1]).set_capacity_bytes(None);
            directory.end_outage();
            directory.start_archiver(cluster, 0);
            directory.assert_complete(cluster).await;
        },
    );
}

#[test]
fn replacing_every_disk_in_turn_while_the_archiver_is_stopped_loses_no_block() {
    let directory = ArchiveDirectory::new();
    run_scenario(
        2,
        create_budget_parameters(LARGE_BUDGET_BYTES),
        async |cluster| {
            start_outage_after_pruning(cluster, &directory).await;
            cluster.kill_node(cluster.chain.topology.list_archivers()[0]);
            cluster.set_traffic(Traffic::default());
            replace_disks(cluster, &cluster.chain.list_nodes()).await;
            directory.end_outage();
            directory.start_archiver(cluster, 0);
            directory.assert_complete(cluster).await;
        },
    );
}

#[test]
fn replacing_every_disk_in_turn_after_a_retracted_acknowledgement_loses_no_block() {
    // The first disk is replaced either before or after the archive is lost.
    for early_count in [0, 1] {
        let directory = ArchiveDirectory::new();
        run_scenario(
            2,
            create_budget_parameters(8 * LARGE_BUDGET_BYTES),
            async |cluster| {
                let mut nodes = cluster.chain.list_nodes();
                nodes.reverse();
                directory.start_archiver(cluster, 0);
                start_traffic(cluster).await;
                // A new disk then syncs from a snapshot, and no replica has pruned yet.
                cluster.wait_for_blocks(80, 60_000).await;
                cluster.set_traffic(Traffic::default());
                directory.wait_until_archived(cluster, 10_000).await;
                replace_disks(cluster, &nodes[..early_count]).await;

                // The archiver notices the loss, and stops before it has refilled a block.
                cluster.set_filter(|delivery| {
                    let is_block_request = delivery.channel == Channel::History
                        && matches!(decode(&delivery.payload), Ok(HistoryRequest::Block { .. }));
                    (!is_block_request).then_some(delivery.payload)
                });
                directory.restore_backup(&[]);
                cluster.sleep_ms(10_000).await;
                cluster.kill_node(cluster.chain.topology.list_archivers()[0]);
                cluster.clear_filter();
                match early_count {
                    0 => {
                        nodes.iter().for_each(|node| cluster.start_node(*node));
                        cluster.wait_for_blocks(4, 10_000).await;
                        replace_disks(cluster, &nodes).await;
                    }
                    _ => {
                        // Only the early disk is left to copy from.
                        let (early, others) = (nodes[0], &nodes[1..]);
                        cluster.set_filter(move |delivery| match decode_request(&delivery) {
                            Some(
                                Request::Block { height, .. }
                                | Request::Blocks {
                                    first_height: height,
                                    ..
                                },
                            ) if height < 20 && delivery.recipient != early => Some(Bytes::new()),
                            _ => Some(delivery.payload),
                        });
                        replace_disks(cluster, others).await;
                        cluster.clear_filter();
                    }
                }
                directory.start_archiver(cluster, 0);
                directory.assert_complete(cluster).await;
            },
        );
    }
}

#[test]
fn new_disk_does_not_conclude_from_unsynced_verifiers_that_there_is_nothing_to_copy() {
    let directory = ArchiveDirectory::new();
    run_scenario(
        2,
        create_budget_parameters(LARGE_BUDGET_BYTES),
        async |cluster| {
            let verifiers = cluster.chain.list_verifiers(SOURCE);
            let (new_node, unsynced) = (verifiers[0], [verifiers[1], verifiers[2]]);
            let assert_copying = || {
                let readiness = cluster.get_node(new_node).unwrap().check_readiness();
                assert_eq!(readiness, Err(COPYING_REASON.into()));
            };
            start_outage_after_pruning(cluster, &directory).await;
            cluster.kill_node(cluster.chain.topology.list_archivers()[0]);
            cluster.set_traffic(Traffic::default());
            cluster.set_filter(|delivery| {
                (delivery.channel != Channel::Storage).then_some(delivery.payload)
            });
            cluster.inject_fault(&[new_node], Fault::WipeDisk, 1).await;
            cluster.wait_for_blocks(15, 20_000).await;
            assert_copying();

            // Two verifiers restart and cannot query the validators. Only their reports arrive.
            cluster.set_filter(move |delivery| {
                let is_unsynced = unsynced.contains(&delivery.origin);
                let is_dropped = match delivery.channel {
                    Channel::Storage => !is_unsynced && delivery.recipient == new_node,
                    Channel::ValidatorRequest => is_unsynced,
                    _ => false,
                };
                (!is_dropped).then_some(delivery.payload)
            });
            unsynced.iter().for_each(|node| cluster.start_node(*node));
            cluster.sleep_ms(5_000).await;
            assert!(
                unsynced
                    .iter()
                    .all(|node| !cluster.get_node(*node).unwrap().master.is_synced())
            );
            assert_copying();

            cluster.clear_filter();
            for node in verifiers {
                wait_until_ready(cluster, node, 60_000).await;
            }
            let mut others = cluster.chain.list_nodes();
            others.retain(|node| *node != new_node);
            replace_disks(cluster, &others).await;
            directory.end_outage();
            directory.start_archiver(cluster, 0);
            directory.assert_complete(cluster).await;
        },
    );
}

#[test]
fn verifier_with_damaged_blocks_does_not_count_as_keeping_them_until_it_has_replaced_them() {
    let directory = ArchiveDirectory::new();
    run_scenario(
        2,
        create_budget_parameters(LARGE_BUDGET_BYTES),
        async |cluster| {
            let verifiers = cluster.chain.list_verifiers(SOURCE);
            start_outage_after_pruning(cluster, &directory).await;
            cluster.set_traffic(Traffic::default());
            cluster.wait_for_blocks(4, 10_000).await;
            refuse_old_blocks(cluster, verifiers[0]);
            for _ in 0..30 {
                cluster.get_disk(verifiers[0]).flip_random_bit();
            }
            cluster.wait_for_blocks(10, 10_000).await;
            limit_free_space(cluster, verifiers[1]);
            cluster.wait_for_blocks(5, 10_000).await;
            assert_eq!(cluster.get_event_count(RELEASE_EVENT), 0);
            assert!(is_storage_full(cluster));

            cluster.clear_filter();
            let has_released = || cluster.get_event_count(RELEASE_EVENT) > 0;
            (cluster.wait_until("the full verifier prunes", 10_000, has_released)).await;
            cluster.get_disk(verifiers[1]).set_capacity_bytes(None);
            directory.end_outage();
            directory.assert_complete(cluster).await;
        },
    );
}

/// Wipes each disk once the previous node is ready.
async fn replace_disks(cluster: &Cluster, nodes: &[NodeId]) {
    for &node in nodes {
        cluster.inject_fault(&[node], Fault::WipeDisk, 1).await;
        wait_until_ready(cluster, node, 60_000).await;
    }
}

/// Makes the peers refuse `node`'s requests for the blocks that are final now.
fn refuse_old_blocks(cluster: &Cluster, node: NodeId) {
    let state = cluster.get_master_state();
    cluster.set_filter(move |delivery| match decode_request(&delivery) {
        Some(
            Request::Block { shard, height }
            | Request::Blocks {
                shard,
                first_height: height,
                ..
            },
        ) if delivery.origin == node && height <= state.shards[shard.index()].header.height => {
            Some(Bytes::new())
        }
        _ => Some(delivery.payload),
    });
}

/// Returns once the verifiers have pruned archived blocks, and unarchived ones exceed the budget.
async fn start_outage_after_pruning(cluster: &Cluster, directory: &ArchiveDirectory) {
    let verifiers = cluster.chain.list_verifiers(SOURCE);
    directory.start_archiver(cluster, 0);
    start_traffic(cluster).await;
    let has_pruned = || {
        verifiers
            .iter()
            .all(|node| get_first_segment(cluster, *node) > 2)
    };
    (cluster.wait_until("the verifiers prune", 300_000, has_pruned)).await;
    directory.start_outage();
    let is_over_budget = || get_log_bytes(cluster, verifiers[1]) > LARGE_BUDGET_BYTES * 5 / 4;
    (cluster.wait_until("the log exceeds its budget", 300_000, is_over_budget)).await;
}

/// Leaves `node` less than one budget of free space.
fn limit_free_space(cluster: &Cluster, node: NodeId) {
    let capacity_bytes = get_log_bytes(cluster, node) + LARGE_BUDGET_BYTES;
    cluster
        .get_disk(node)
        .set_capacity_bytes(Some(capacity_bytes));
}

#[test]
fn admission_stops_before_a_quorum_fills_and_resumes_with_the_archiver() {
    let directory = ArchiveDirectory::new();
    run_scenario(
        3,
        create_budget_parameters(MEDIUM_BUDGET_BYTES),
        async |cluster| {
            let verifiers = cluster.chain.list_verifiers(SOURCE);
            let set_capacities = |bytes| {
                verifiers
                    .iter()
                    .for_each(|node| cluster.get_disk(*node).set_capacity_bytes(bytes))
            };
            set_capacities(Some(2 * MEDIUM_BUDGET_BYTES));
            start_traffic(cluster).await;
            cluster
                .wait_until("admission stops", 100_000, || is_storage_full(cluster))
                .await;
            cluster.wait_for_blocks(4, 10_000).await;
            assert_eq!(
                crate::admission::submit_and_wait(cluster, 1, 1).await,
                (PaymentStatus::Refused, Reason::Overloaded)
            );
            let owner = cluster.get_replica(cluster.get_owner(SOURCE), SOURCE);
            let mempool = owner.unwrap().get_mempool().unwrap();
            let is_drained = || {
                assert!(is_storage_full(cluster));
                mempool.lock().0.pending_count() == 0
            };
            (cluster.wait_until("the accepted payments are final", 10_000, is_drained)).await;
            for _ in 0..20 {
                cluster.wait_for_blocks(1, 10_000).await;
                assert_eq!(crate::get_header(cluster, SOURCE).external_count, 0);
            }
            directory.start_archiver(cluster, 0);
            cluster
                .wait_until("admission resumes", 15_000, || {
                    crate::get_header(cluster, SOURCE).external_count > 0
                })
                .await;
            directory.assert_complete(cluster).await;
            assert_eq!(cluster.get_event_count(RELEASE_EVENT), 0);
            set_capacities(None);
        },
    );
}

#[test]
fn first_scrub_after_a_peer_is_full_delays_its_pruning_but_not_admission() {
    // Only the first verifier's unarchived blocks exceed half of its budget, so no other has scrubbed.
    let mut parameters = create_archived_parameters();
    parameters.disk_budgets_bytes = vec![1 << 30; 7];
    parameters.disk_budgets_bytes[3] = MEDIUM_BUDGET_BYTES;
    run_scenario(2, parameters, async |cluster| {
        let full = cluster.chain.list_verifiers(SOURCE)[0];
        (cluster.get_disk(full)).set_capacity_bytes(Some(2 * MEDIUM_BUDGET_BYTES));
        cluster.wait_for_blocks(4, 10_000).await;
        // No report from after a scrub arrives, as if the scrubs were slow.
        let mut first_reports = std::collections::BTreeMap::new();
        cluster.set_filter(move |delivery| {
            let is_report = delivery.channel == Channel::Storage && delivery.origin != full;
            if !is_report {
                return Some(delivery.payload);
            }
            let link = (delivery.origin, delivery.recipient);
            let report: &Bytes = first_reports.entry(link).or_insert(delivery.payload);
            let covered_height: u64 = decode(&report[2..10]).unwrap();
            (covered_height == 0).then(|| report.clone())
        });
        start_traffic(cluster).await;
        let is_over_budget = || {
            assert!(!is_storage_full(cluster));
            get_log_bytes(cluster, full) > MEDIUM_BUDGET_BYTES * 9 / 8
        };
        (cluster.wait_until("the log exceeds its budget", 100_000, is_over_budget)).await;
        assert_eq!(cluster.get_event_count(RELEASE_EVENT), 0);
        cluster.clear_filter();
        let has_released = || cluster.get_event_count(RELEASE_EVENT) > 0;
        (cluster.wait_until("the full verifier prunes", 5_000, has_released)).await;
        cluster.get_disk(full).set_capacity_bytes(None);
    });
}
