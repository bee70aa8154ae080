//! Abandoned blocks, crashes and restarts.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use rubicon_client::proto::PaymentStatus;
use rubicon_consensus::{decode_tick_vote, test_messages::encode_tick_vote};
use rubicon_ledger::{Action, Recipient};
use rubicon_master::{BlockSet, VoteSigner};
use rubicon_network::{Channel, simulated::Delivery};
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_store::Store;
use rubicon_types::{Hash, TICK_MS};

use crate::{
    DESTINATION, SOURCE, assert_event, create_hot_traffic, create_pruning_parameters,
    create_tiny_parameters, get_header, wait_for_answer, warm_up,
};

/// The blocks that a tick vote lists. Empty for any other message.
fn list_voted_blocks(delivery: &Delivery) -> BlockSet {
    let vote = decode_tick_vote(&delivery.payload).filter(|_| delivery.channel == Channel::Tick);
    vote.map(|vote| vote.blocks).unwrap_or_default()
}

/// Keeps the next `block_count` blocks of `SOURCE` out of every tick vote, and returns their hashes.
fn drop_votes(cluster: &Cluster, block_count: usize) -> Arc<Mutex<BTreeSet<Hash>>> {
    let hashes = Arc::new(Mutex::new(BTreeSet::new()));
    let filter_hashes = hashes.clone();
    let (filter_cluster, epoch) = (cluster.clone(), cluster.chain.genesis.first_epoch());
    cluster.set_filter(move |delivery| {
        let (mut hashes, mut blocks) = (filter_hashes.lock(), list_voted_blocks(&delivery));
        let listed_count = blocks.len();
        blocks.retain(|&(shard, hash)| {
            if shard == SOURCE && hashes.len() < block_count {
                hashes.insert(hash);
            }
            !hashes.contains(&hash)
        });
        if blocks.len() == listed_count {
            return Some(delivery.payload);
        }
        let chain = &filter_cluster.chain;
        let signer = VoteSigner::new(&epoch, &chain.get_signing_key(delivery.origin));
        let vote = signer.sign_tick_vote(chain.get_validator(delivery.origin)?, blocks);
        (!vote.blocks.is_empty()).then(|| encode_tick_vote(vote).into())
    });
    hashes
}

#[test]
fn stored_block_that_loses_its_height_is_never_seen() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        warm_up(
            cluster,
            Traffic {
                payments_per_s: 60,
                ..Traffic::default()
            },
        )
        .await;
        let owner = cluster.get_owner(SOURCE);
        let stored_hashes = drop_votes(cluster, 1);
        cluster
            .wait_until("a block is stored", 2_000, || {
                !stored_hashes.lock().is_empty()
            })
            .await;
        cluster.inject_fault(&[owner], Fault::Kill, 4_000).await;
        cluster.clear_filter();
        cluster.wait_for_blocks(5, 10_000).await;
        let blocks = cluster.history.list_blocks(SOURCE);
        assert!(
            blocks
                .iter()
                .all(|block| !stored_hashes.lock().contains(&block.block.header.hash()))
        );
    });
}

#[test]
fn vote_timeout_leaves_queue_and_position_unchanged() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        warm_up(cluster, create_hot_traffic(cluster, &[SOURCE], 2)).await;
        drop_votes(cluster, usize::MAX);
        cluster.sleep_ms(TICK_MS).await;
        let header = get_header(cluster, SOURCE);
        assert!(header.progress.open_range_count > 0);
        cluster.sleep_ms(12_000).await;
        assert_event(cluster, "attempt undecided no_certificate");
        for replica in cluster
            .chain
            .list_nodes()
            .into_iter()
            .filter_map(|id| cluster.get_replica(id, SOURCE))
        {
            let state = replica.lock_state().await.unwrap();
            assert_eq!(
                (state.final_header(), state.final_position().hash()),
                (&header, header.position_hash)
            );
        }
    });
}

#[test]
fn shard_without_certificates_changes_owner_only_at_the_longest_timeout() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        drop_votes(cluster, usize::MAX);
        let get_term = || cluster.get_master_state().shards[SOURCE.index()].term;
        cluster.sleep_ms(6_000).await;
        let first_term = get_term();
        cluster.sleep_ms(15_000).await;
        // The verifiers hold each owner's block, so it has 4.2 s, and no claim or failback may shorten a term.
        let change_count = get_term() - first_term;
        assert!((3..=4).contains(&change_count), "{change_count} changes");
    });
}

#[test]
fn crash_at_each_disk_operation_and_again_during_recovery() {
    run_scenario(1, create_pruning_parameters(), async |cluster| {
        warm_up(
            cluster,
            create_hot_traffic(cluster, &[SOURCE, DESTINATION], 2),
        )
        .await;
        let nodes = [
            cluster.chain.list_collators(SOURCE)[0],
            cluster.chain.list_verifiers(SOURCE)[0],
        ];
        for operation_count in 0..16 {
            for is_during_recovery in [false, true] {
                cluster
                    .inject_fault(
                        &nodes,
                        Fault::FailDisk {
                            operation_count,
                            is_during_recovery,
                        },
                        700,
                    )
                    .await;
            }
            cluster.wait_for_blocks(1, 10_000).await;
        }
        assert!(cluster.get_event_count("node exited after a disk error") >= 16);
    });
}

#[test]
fn full_disk_stops_only_its_node() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let verifier = cluster.chain.list_verifiers(SOURCE)[0];
        cluster.start_fault(&[verifier], Fault::FullDisk, 8_000);
        cluster
            .wait_until("the node exits", 5_000, || {
                cluster.get_node(verifier).is_none()
            })
            .await;
        cluster.wait_for_blocks(2, 3_000).await;
    });
}

#[test]
fn verifier_votes_only_for_a_durable_block() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        let (filter_cluster, vote_count) = (cluster.clone(), Arc::new(Mutex::new(0)));
        let filter_vote_count = vote_count.clone();
        cluster.set_filter(move |delivery| {
            for (_, block_hash) in list_voted_blocks(&delivery) {
                let disk = Arc::new(filter_cluster.get_disk(delivery.origin).fork_durable());
                let (_, records) =
                    Store::open_read_only(disk, filter_cluster.chain.chain_id).unwrap();
                assert!(records.iter().any(|(key, _)| key.hash == block_hash));
                *filter_vote_count.lock() += 1;
            }
            Some(delivery.payload)
        });
        cluster.set_traffic(Traffic::default());
        let slow_disk = Fault::SlowDisk(std::time::Duration::from_millis(100));
        cluster
            .inject_fault(&cluster.chain.list_nodes(), slow_disk, 8_000)
            .await;
        assert!(*vote_count.lock() >= 50);
    });
}

#[test]
fn power_loss_right_after_an_answer_keeps_the_payment() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let slow_disk =
            std::time::Duration::from_millis(50)..=std::time::Duration::from_millis(100);
        let nodes = cluster.chain.list_nodes();
        for _ in 0..4 {
            nodes
                .iter()
                .for_each(|id| cluster.get_disk(*id).set_sync_delay(slow_disk.clone()));
            let payment =
                cluster.submit_payment(SOURCE, &[cluster.chain.get_address(DESTINATION, 0)], 1);
            wait_for_answer(cluster, payment, PaymentStatus::Settled, 15_000).await;
            cluster.inject_fault(&nodes, Fault::PowerLoss, 500).await;
            cluster.clients.resend_payment(payment);
        }
    });
}

#[test]
fn restart_across_an_expiry_changes_no_outcome() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let key = &cluster.chain.accounts[SOURCE.index()][0];
        let submit_short_lived = || {
            let action = Action::Transfers(vec![Recipient {
                address: cluster.chain.get_address(DESTINATION, 0),
                amount: 1,
            }]);
            let mut content = cluster.create_content(key, action);
            content.expires_at_ms = cluster.runtime.now_ms() + 2_000;
            cluster.submit_content(&content, key)
        };
        let (executed, height) = (submit_short_lived(), cluster.get_height(SOURCE));
        cluster
            .wait_until("the debit is final", 2_000, || {
                cluster.get_height(SOURCE) >= height + 2
            })
            .await;
        cluster.start_fault(&cluster.chain.list_nodes(), Fault::Kill, 5_000);
        cluster.sleep_ms(1).await;
        let unsent = submit_short_lived();
        wait_for_answer(cluster, executed, PaymentStatus::Settled, 15_000).await;
        wait_for_answer(cluster, unsent, PaymentStatus::Expired, 15_000).await;
    });
}

#[test]
fn restart_at_every_block_rebuilds_the_same_groups() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        warm_up(cluster, create_hot_traffic(cluster, &[DESTINATION], 3)).await;
        let mut restart_count_with_ranges = 0;
        for _ in 0..20 {
            restart_count_with_ranges +=
                u32::from(get_header(cluster, DESTINATION).progress.open_range_count > 1);
            let height = cluster.get_height(DESTINATION);
            cluster
                .inject_fault(&[cluster.get_owner(DESTINATION)], Fault::PowerLoss, 200)
                .await;
            cluster
                .wait_until("the next block is final", 10_000, || {
                    cluster.get_height(DESTINATION) > height
                })
                .await;
        }
        assert!(
            restart_count_with_ranges >= 3,
            "{restart_count_with_ranges} restarts had several open ranges"
        );
        assert!(cluster.get_event_count("rebuilt the last block's groups without execution") >= 20);
    });
}

#[test]
fn failed_payment_does_not_run_after_its_sender_is_funded() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        let (sender, recipient) = (
            cluster.chain.get_address(SOURCE, 0),
            cluster.chain.get_address(DESTINATION, 1),
        );
        let failed = cluster.submit_payment(SOURCE, &[recipient], 1_200_000_000);
        wait_for_answer(cluster, failed, PaymentStatus::Failed, 10_000).await;
        let funding = cluster.submit_payment(DESTINATION, &[sender], 500_000_000);
        wait_for_answer(cluster, funding, PaymentStatus::Settled, 10_000).await;
        cluster
            .inject_fault(&cluster.chain.list_collators(SOURCE), Fault::WipeDisk, 100)
            .await;
        cluster.clients.resend_payment(failed);
    });
}
