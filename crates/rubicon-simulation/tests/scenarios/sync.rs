//! Pruning, snapshots and catch-up.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rubicon_ledger::{Action, DEBIT_WORK, MAX_TRANSFERS, PaymentsApplication, Recipient};
use rubicon_replica::protocol::Request;
use rubicon_shard::window::Size;
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_types::{Address, Hash, Limits, NodeId, TICK_MS};

use crate::byzantine::decode_request;
use crate::{
    DESTINATION, SOURCE, create_hot_traffic, create_pruning_parameters, create_tiny_parameters,
    epochs::set_latency, get_header, warm_up,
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
    // Pruning copies retained records before it deletes, so the log exceeds the budget meanwhile.
    const PRUNING_TIMEOUT_MS: u64 = 2_000;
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
        cluster.start_fault(&nodes, Fault::SlowDisk(Duration::from_millis(80)), 150_000);
        let mut within_budget_at_ms = vec![cluster.get_elapsed_ms(); nodes.len()];
        let mut check_disks = || {
            let now_ms = cluster.get_elapsed_ms();
            for (id, within_budget_at_ms) in nodes.iter().zip(&mut within_budget_at_ms) {
                let log_bytes = cluster.get_node(*id).unwrap().store.get_log_bytes();
                if log_bytes <= BUDGET_BYTES {
                    *within_budget_at_ms = now_ms;
                }
                assert!(
                    now_ms - *within_budget_at_ms <= PRUNING_TIMEOUT_MS,
                    "node {id} still has a log of {log_bytes} bytes"
                );
                let used_bytes = cluster.get_disk(*id).get_used_bytes();
                // Snapshots and the copies made while pruning are not part of the budget.
                assert!(
                    used_bytes < BUDGET_BYTES * 3 / 2,
                    "node {id} uses {used_bytes} bytes"
                );
            }
        };
        for _ in 0..25 {
            let blocks = cluster.wait_for_blocks(10, 6_600);
            let sample_disks = async {
                loop {
                    check_disks();
                    cluster.sleep_ms(50).await;
                }
            };
            tokio::select! {
                biased;
                () = blocks => {}
                _ = sample_disks => {}
            }
        }
        assert!(cluster.get_event_count("requesting log pruning") >= 2 * nodes.len() as u64);
        // The count is a sum, so this checks that every node has pruned.
        let get_first_segment = |id: &NodeId| cluster.get_node(*id).unwrap().store.first_segment();
        assert!(nodes.iter().all(|id| get_first_segment(id) > 0));
    });
}

#[test]
fn verifiers_with_different_budgets_and_caches_agree() {
    let disk_budgets_bytes = vec![ChainParameters::SMALL_DISK_BUDGET_BYTES, 1 << 30];
    run_scenario(
        1,
        ChainParameters {
            disk_budgets_bytes,
            inbound_caches_bytes: vec![1_000, 1 << 20],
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
                && matches!(decode_request(&delivery), Some(Request::Snapshot { .. }));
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

/// Adds payments of the maximum size, each to new accounts of `DESTINATION`, to the mempool of
/// `SOURCE`'s owner, which bypasses the window. Returns once they are all credited.
pub(crate) async fn execute_largest_payments(cluster: &Cluster, payment_count: usize) {
    let shard_count = cluster.chain.parameters.shard_count;
    let addresses = (0u64..)
        .map(|index| rubicon_ledger::find_public_key(Address(Hash::of(&index.to_le_bytes()).0)));
    let mut recipients = addresses
        .filter(|address| address.shard(shard_count) == DESTINATION)
        .map(|address| Recipient { address, amount: 1 });
    let key = &cluster.chain.accounts[SOURCE.index()][0];
    let create_payment = |_| {
        let action = Action::Transfers(recipients.by_ref().take(MAX_TRANSFERS).collect());
        cluster.sign_content(&cluster.create_content(key, action), key)
    };
    let owner = cluster
        .get_replica(cluster.get_owner(SOURCE), SOURCE)
        .unwrap();
    let expected_count =
        get_header(cluster, DESTINATION).account_count + (payment_count * MAX_TRANSFERS) as u64;
    let payments = (0..payment_count).map(create_payment).map(|payment| {
        let size = Size::measure_external::<PaymentsApplication>(
            owner.get_latest_engine().executor(),
            &Limits::default(),
            &payment,
        );
        (
            payment,
            Size {
                total_work: 0,
                ..size
            },
        )
    });
    let payments = Vec::from_iter(payments).into_iter();
    owner
        .get_mempool()
        .unwrap()
        .lock()
        .0
        .restore_externals(payments);
    let is_credited = || get_header(cluster, DESTINATION).account_count == expected_count;
    cluster
        .wait_until("every credit is final", 10_000, is_credited)
        .await;
}

#[test]
fn block_at_the_work_limit_is_streamed_stored_and_fetched() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        let payment_count =
            Limits::default().max_external_work / (DEBIT_WORK * MAX_TRANSFERS as u64);
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        cluster.wait_for_blocks(2, 10_000).await;
        // On restart this verifier fetches the blocks, and the next one reads them from its log.
        cluster.kill_node(verifiers[0]);
        cluster.wait_for_blocks(3, 10_000).await;
        execute_largest_payments(cluster, payment_count as usize).await;
        let blocks = cluster.history.list_blocks(SOURCE);
        let max_count = blocks
            .iter()
            .map(|block| block.block.header.external_count)
            .max();
        assert_eq!(max_count, Some(payment_count as u32));
        cluster.crash_node(verifiers[1]);
    });
}

#[test]
fn download_over_a_slow_link_outlasts_two_prunings_of_its_provider() {
    let disk_budgets_bytes = vec![ChainParameters::SMALL_DISK_BUDGET_BYTES];
    run_scenario(
        1,
        ChainParameters {
            disk_budgets_bytes,
            ..ChainParameters::default()
        },
        async |cluster| {
            cluster.wait_for_blocks(1, 10_000).await;
            execute_largest_payments(cluster, 400).await;
            cluster.set_traffic(Traffic {
                payments_per_s: 50,
                max_transfer_count: 100,
                // A batch writes a repeated recipient only once, so few recipients would not fill the logs.
                hot_accounts: (0..20_000u64)
                    .map(|index| {
                        rubicon_ledger::find_public_key(Address(Hash::of(&index.to_le_bytes()).0))
                    })
                    .collect(),
                hot_percent: 100,
                ..Traffic::default()
            });
            let joiner = cluster.chain.list_verifiers(DESTINATION)[0];
            let has_pruned_block_1 = |id| {
                cluster
                    .get_node(id)
                    .is_some_and(|node| node.store.first_segment() > 100)
            };
            cluster
                .wait_until("every node prunes", 60_000, || {
                    cluster
                        .chain
                        .list_nodes()
                        .into_iter()
                        .all(has_pruned_block_1)
                })
                .await;

            // The provider of each chunk request, and the files of its saved state.
            let observations = Arc::new(Mutex::new(Vec::new()));
            let (filter_cluster, filter_observations) = (cluster.clone(), observations.clone());
            cluster.set_filter(move |delivery| {
                if let Some(Request::Snapshot {
                    shard: DESTINATION, ..
                }) = decode_request(&delivery)
                {
                    let store = filter_cluster.get_node(delivery.recipient).unwrap().store;
                    filter_observations.lock().push((
                        delivery.recipient,
                        store.list_snapshots(DESTINATION.0),
                        store.list_change_files(DESTINATION.0),
                    ));
                }
                Some(delivery.payload)
            });
            let set_rate = |rate| {
                cluster
                    .chain
                    .list_nodes()
                    .into_iter()
                    .for_each(|id| cluster.fabric.set_uplink_rate(id, rate))
            };
            set_rate(Some(500_000));
            cluster.inject_fault(&[joiner], Fault::WipeDisk, 1).await;
            wait_until_ready(cluster, joiner, 40_000).await;
            set_rate(None);
            let mut observations = observations.lock();
            let first_provider = observations[0].0;
            observations.retain(|(provider, ..)| *provider == first_provider);
            observations.dedup();
            assert!(observations.len() >= 3, "{observations:?}");
        },
    );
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
            Fault::RollBackDevice { age_ms: 10_000 },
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

#[test]
fn restarted_verifier_catches_up_at_eighty_percent_of_the_block_limit() {
    const BLOCK_PAYMENT_COUNT: u64 = 50;
    let mut parameters = ChainParameters::default();
    parameters.limits.max_external_work = BLOCK_PAYMENT_COUNT * DEBIT_WORK;
    let capacity_per_s = u64::from(parameters.shard_count) * BLOCK_PAYMENT_COUNT * 1_000 / TICK_MS;
    run_scenario(1, parameters, async |cluster| {
        let traffic = Traffic {
            payments_per_s: capacity_per_s * 4 / 5,
            max_transfer_count: 1,
            ..Traffic::default()
        };
        warm_up(cluster, traffic).await;
        let id = cluster.chain.list_verifiers(SOURCE)[0];
        // The first outage needs only blocks, and the second a snapshot.
        for (outage_ms, needs_snapshot) in [(10_000, false), (45_000, true)] {
            cluster.inject_fault(&[id], Fault::Kill, outage_ms).await;
            let height = cluster.get_height(SOURCE);
            let has_voted = || {
                let replica = cluster.get_replica(id, SOURCE);
                replica.is_some_and(|replica| replica.watch_status().borrow().voted_height > height)
            };
            cluster
                .wait_until("the verifier votes", 5_000, has_voted)
                .await;
            assert_eq!(
                cluster.get_event_count("installed a snapshot") > 0,
                needs_snapshot
            );
        }
        let blocks = cluster.history.list_blocks(SOURCE);
        let payment_count: u64 = blocks
            .iter()
            .map(|block| u64::from(block.block.header.external_count))
            .sum();
        assert!(payment_count >= blocks.len() as u64 * BLOCK_PAYMENT_COUNT * 3 / 4);
    });
}

/// Starts the stopped `node`, and waits until `SOURCE` has a new block.
async fn assert_shard_resumes(cluster: &Cluster, node: NodeId, timeout_ms: u64) {
    let (height, started_at_ms) = (cluster.get_height(SOURCE), cluster.get_elapsed_ms());
    cluster.start_node(node);
    let has_resumed = || cluster.get_height(SOURCE) > height;
    (cluster.wait_until("the shard resumes", 120_000, has_resumed)).await;
    let elapsed_ms = cluster.get_elapsed_ms() - started_at_ms;
    assert!(
        elapsed_ms <= timeout_ms,
        "the shard resumed after {elapsed_ms} ms"
    );
}

#[test]
fn verifier_that_lacks_55_blocks_catches_up_within_20_round_trips() {
    for latency_ms in [100, 225] {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            let id = cluster.chain.list_verifiers(SOURCE)[0];
            cluster.kill_node(id);
            cluster.wait_for_blocks(50, 60_000).await;
            set_latency(cluster, latency_ms);
            cluster.wait_for_blocks(5, 20_000).await;
            cluster.start_node(id);
            let is_master_synced = || {
                cluster
                    .get_node(id)
                    .is_some_and(|node| node.master.is_synced())
            };
            (cluster.wait_until("the master chain is synced", 10_000, is_master_synced)).await;
            let status = cluster.get_replica(id, SOURCE).unwrap().watch_status();
            (cluster.wait_until("the shard is synced", 40 * latency_ms, || {
                status.borrow().is_synced
            }))
            .await;
            assert_eq!(cluster.get_event_count("installed a snapshot"), 0);
            set_latency(cluster, 1);
        });
    }
}

#[test]
fn catch_up_does_not_search_the_master_blocks_of_an_earlier_outage() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        cluster.wait_for_blocks(3, 10_000).await;
        let collators = cluster.chain.list_collators(SOURCE);
        collators.iter().for_each(|id| cluster.kill_node(*id));
        cluster.sleep_ms(150_000).await;
        cluster.start_node(collators[1]);
        cluster.wait_for_blocks(5, 20_000).await;
        cluster.kill_node(collators[1]);
        set_latency(cluster, 30);
        cluster.sleep_ms(2_000).await;
        assert_shard_resumes(cluster, collators[0], 5_000).await;
    });
}

#[test]
fn logs_stop_growing_while_no_quorum_runs() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        verifiers[..2].iter().for_each(|id| cluster.kill_node(*id));
        cluster.sleep_ms(15_000).await;
        let get_log_bytes = || {
            cluster
                .get_node(cluster.get_owner(SOURCE))
                .unwrap()
                .store
                .get_log_bytes()
        };
        let expected_bytes = get_log_bytes();
        cluster.sleep_ms(30_000).await;
        assert_eq!(get_log_bytes(), expected_bytes);
        assert_shard_resumes(cluster, verifiers[0], 5_000).await;
    });
}
