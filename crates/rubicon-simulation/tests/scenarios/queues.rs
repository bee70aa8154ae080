//! Backlogs, ranges and throttles.

use rubicon_admission::PaymentQuery;
use rubicon_client::proto::PaymentStatus;
use rubicon_ledger::{Action, Recipient};
use rubicon_replica::SliceFault;
use rubicon_simulation::{ChainParameters, Fault, Traffic, run_scenario};
use rubicon_types::{Address, Limits, ShardSet, TICK_MS};

use crate::{
    DESTINATION, SOURCE, assert_event, create_hot_traffic, create_pruning_parameters,
    create_tiny_parameters, get_header, wait_for_answer, warm_up,
};

#[test]
fn accounts_turn_hot_and_cold_at_the_range_limit() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        for round in 0..6 {
            let mut traffic = create_hot_traffic(cluster, &[DESTINATION], 8);
            traffic.hot_accounts.rotate_left(round);
            traffic.hot_accounts.truncate(5);
            warm_up(
                cluster,
                Traffic {
                    payments_per_s: 60,
                    ..traffic
                },
            )
            .await;
        }
        let blocks = cluster.history.list_blocks(DESTINATION);
        let peak_range_count = blocks
            .iter()
            .map(|block| block.block.position.open_ranges.len())
            .max();
        assert_eq!(
            peak_range_count,
            Some(cluster.chain.parameters.limits.max_open_ranges as usize)
        );
    });
}

#[test]
fn many_credits_create_one_account() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        let shard_count = cluster.chain.parameters.shard_count;
        let account = rubicon_ledger::find_public_key(Address([7; 32]));
        cluster.wait_for_blocks(1, 10_000).await;
        let payments: Vec<_> = cluster
            .chain
            .list_shards()
            .into_iter()
            .map(|shard| cluster.submit_payment(shard, &[account; 20], 1))
            .collect();
        for payment in payments {
            wait_for_answer(cluster, payment, PaymentStatus::Settled, 20_000).await;
        }
        let shard = account.shard(shard_count);
        let state = cluster
            .get_replica(cluster.get_owner(shard), shard)
            .unwrap()
            .lock_state()
            .await
            .unwrap();
        assert_eq!(
            state.get_account(&account).map(|account| account.balance),
            Some(60)
        );
    });
}

#[test]
fn receiver_stalled_for_twenty_blocks_keeps_the_order() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        warm_up(cluster, create_hot_traffic(cluster, &[DESTINATION], 2)).await;
        let (source_height, destination_height) =
            (cluster.get_height(SOURCE), cluster.get_height(DESTINATION));
        cluster
            .inject_fault(
                &cluster.chain.list_collators(DESTINATION),
                Fault::Pause,
                22 * TICK_MS,
            )
            .await;
        assert!(cluster.get_height(SOURCE) >= source_height + 20);
        assert!(cluster.get_height(DESTINATION) <= destination_height + 1);
    });
}

#[test]
fn backlog_older_than_retention_survives_pruning_and_a_restart() {
    let mut parameters = create_pruning_parameters();
    parameters.limits = Limits {
        account_quota_work: 1,
        max_account_work: 1,
        ..parameters.limits
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(
            cluster,
            Traffic {
                payments_per_s: 15,
                ..Traffic::default()
            },
        )
        .await;
        let payment =
            cluster.submit_payment(SOURCE, &[cluster.chain.get_address(DESTINATION, 0); 70], 1);
        cluster.sleep_ms(2 * TICK_MS).await;
        let nodes = cluster.chain.list_nodes();
        let segments: Vec<_> = nodes
            .iter()
            .map(|id| cluster.get_node(*id).unwrap().store.current_segment())
            .collect();
        let is_pruned = || {
            nodes.iter().zip(&segments).all(|(id, segment)| {
                cluster.get_node(*id).unwrap().store.first_segment() > *segment
            })
        };
        cluster
            .wait_until("every node prunes the source block", 40_000, is_pruned)
            .await;
        assert!(get_header(cluster, DESTINATION).progress.open_range_count > 0);
        assert_ne!(
            cluster.clients.get_answer(payment),
            Some(PaymentStatus::Settled)
        );
        cluster.inject_fault(&nodes, Fault::PowerLoss, 500).await;
    });
}

#[test]
fn slices_survive_destroying_the_source_right_after_finality() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let fault = SliceFault {
            destinations: ShardSet::from_iter([DESTINATION]),
            sources: ShardSet::from_iter([SOURCE]),
            discards: true,
        };
        let replicas = [
            cluster.chain.list_collators(DESTINATION),
            cluster.chain.list_verifiers(DESTINATION),
        ]
        .concat();
        let set_fault = |fault: Option<SliceFault>| {
            replicas
                .iter()
                .filter_map(|id| cluster.get_node(*id))
                .for_each(|node| node.replicas.set_slice_faults(Vec::from_iter(fault)))
        };
        set_fault(Some(fault));
        cluster.submit_payment(SOURCE, &[cluster.chain.get_address(DESTINATION, 0)], 1);
        cluster
            .wait_until("the debit is final", 3_000, || {
                get_header(cluster, SOURCE).external_count > 0
            })
            .await;
        cluster.start_fault(
            &cluster.chain.list_collators(SOURCE),
            Fault::WipeDisk,
            10_000,
        );
        cluster.sleep_ms(1).await;
        set_fault(None);
        cluster
            .wait_until("the credit is final", 8_000, || {
                get_header(cluster, DESTINATION).internal_count > 0
            })
            .await;
    });
}

#[test]
fn throttles_lift_after_mutual_and_fan_in_congestion() {
    for (shard_count, hot_shards) in [
        (2, &[SOURCE, DESTINATION][..]),
        (8, &[DESTINATION]),
        (64, &[DESTINATION]),
    ] {
        run_scenario(
            1,
            ChainParameters {
                shard_count,
                ..create_tiny_parameters()
            },
            async |cluster| {
                warm_up(
                    cluster,
                    Traffic {
                        payments_per_s: 100,
                        ..create_hot_traffic(cluster, hot_shards, 1)
                    },
                )
                .await;
                for shard in hot_shards {
                    let is_congested = || {
                        !get_header(cluster, *shard)
                            .progress
                            .congested_accounts
                            .is_empty()
                    };
                    cluster
                        .wait_until("the hot account is congested", 10_000, is_congested)
                        .await;
                }
                cluster.sleep_ms(2_000).await;
                assert_event(cluster, "result Refused DestinationCongested");
            },
        );
    }
}

#[test]
fn flood_at_twenty_times_capacity_keeps_the_cadence() {
    let limits = Limits {
        max_external_work: 400,
        ..ChainParameters::create_tiny_limits()
    };
    run_scenario(
        1,
        ChainParameters {
            limits: limits.clone(),
            ..ChainParameters::default()
        },
        async |cluster| {
            // Two shards of 20 payments per block take 67 per second.
            warm_up(
                cluster,
                Traffic {
                    payments_per_s: 20 * 67,
                    max_transfer_count: 1,
                    ..Traffic::default()
                },
            )
            .await;
            // Longer than admission lets a burst wait.
            for _ in 0..10 {
                cluster.wait_for_blocks(1, TICK_MS + 50).await;
                let owner = cluster
                    .get_replica(cluster.get_owner(SOURCE), SOURCE)
                    .unwrap();
                let ready_size = owner.get_mempool().unwrap().lock().0.ready_size();
                assert!(ready_size.declared_work <= 2 * limits.max_external_work);
            }
            assert_event(cluster, "result Refused Overloaded");
            cluster.stop_traffic();
        },
    );
}

#[test]
fn status_flood_during_a_stall_keeps_the_cadence() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let fault = SliceFault {
            destinations: ShardSet::from_iter([DESTINATION]),
            sources: ShardSet::from_iter([SOURCE]),
            discards: true,
        };
        cluster.start_fault(
            &cluster.chain.list_collators(DESTINATION),
            Fault::Slices(fault),
            5_000,
        );
        let key = &cluster.chain.accounts[SOURCE.index()][0];
        let recipient = Recipient {
            address: cluster.chain.get_address(DESTINATION, 0),
            amount: 1,
        };
        let content = cluster.create_content(key, Action::Transfers(vec![recipient]));
        let payment = cluster.submit_content(&content, key);
        let query = PaymentQuery::Payment(cluster.sign_content(&content, key));
        let admission = cluster
            .get_node(cluster.get_owner(SOURCE))
            .unwrap()
            .admissions
            .list_admissions()[SOURCE.index()]
        .clone();
        let end_ms = cluster.get_elapsed_ms() + 4_000;
        for _ in 0..200 {
            let (cluster, admission, query) = (cluster.clone(), admission.clone(), query.clone());
            cluster.runtime.clone().spawn("poller", async move {
                while cluster.get_elapsed_ms() < end_ms {
                    admission.get_status(&query).await.unwrap();
                    cluster.sleep_ms(10).await;
                }
            });
        }
        cluster.wait_for_blocks(6, 6 * TICK_MS + 50).await;
        assert_eq!(
            cluster
                .clients
                .get_answer(payment)
                .filter(|status| *status != PaymentStatus::Debited),
            None
        );
    });
}
