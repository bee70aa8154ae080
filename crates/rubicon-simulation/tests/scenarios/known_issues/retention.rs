//! Logs that keep too much or too little.

use rubicon_replica::ReadError;
use rubicon_simulation::{ChainParameters, Fault, Traffic, run_scenario};

use crate::{DESTINATION, SOURCE, create_pruning_parameters, warm_up};

/// known-24: every log keeps the master blocks that a stopped shard has not read.
#[test]
#[should_panic(expected = "the log exceeds twice its budget")]
fn log_stays_within_its_budget_while_a_shard_is_stopped() {
    run_scenario(1, create_pruning_parameters(), async |cluster| {
        let validator = cluster.chain.list_verifiers(SOURCE)[0];
        let get_log_bytes = || cluster.get_node(validator).unwrap().store.get_log_bytes();
        let is_within_budget = || get_log_bytes() <= 2 * ChainParameters::SMALL_DISK_BUDGET_BYTES;
        cluster.wait_for_blocks(100, 100_000).await;
        cluster
            .wait_until("the log is pruned", 10_000, is_within_budget)
            .await;
        cluster
            .chain
            .list_collators(DESTINATION)
            .into_iter()
            .for_each(|id| cluster.kill_node(id));
        cluster.sleep_ms(200_000).await;
        assert!(
            super::poll_until(cluster, 10_000, is_within_budget).await,
            "the log exceeds twice its budget, with {} bytes",
            get_log_bytes()
        );
        cluster
            .chain
            .list_collators(DESTINATION)
            .into_iter()
            .for_each(|id| cluster.start_node(id));
    });
}

/// known-4: the verifiers prune by their budget alone.
#[test]
#[should_panic(expected = "a block that is under 90 s old is pruned")]
fn recent_block_survives_the_loss_of_both_collators() {
    let parameters = ChainParameters {
        recent_block_count: rubicon_replica::RECENT_BLOCK_COUNT,
        ..create_pruning_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let height = cluster.get_height(SOURCE);
        cluster.sleep_ms(60_000).await;
        let collators = cluster.chain.list_collators(SOURCE);
        let read_block = async || {
            let replica = cluster.get_replica(collators[0], SOURCE).unwrap();
            replica.read_final_block(height).await.err()
        };
        assert_eq!(read_block().await, None);
        cluster.inject_fault(&collators, Fault::WipeDisk, 1).await;
        cluster.wait_for_blocks(5, 20_000).await;
        assert!(
            read_block().await != Some(ReadError::Pruned),
            "a block that is under 90 s old is pruned"
        );
    });
}

/// known-4: with under two budgets free, a collator prunes its recent blocks too.
#[test]
#[should_panic(expected = "a nearly full disk prunes a block that is under 90 s old")]
fn recent_block_survives_nearly_full_disks() {
    let parameters = ChainParameters {
        recent_block_count: rubicon_replica::RECENT_BLOCK_COUNT,
        ..create_pruning_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        let set_capacity = |capacity_bytes| {
            for id in cluster.chain.list_collators(SOURCE) {
                cluster.get_disk(id).set_capacity_bytes(capacity_bytes);
            }
        };
        set_capacity(Some(4 * ChainParameters::SMALL_DISK_BUDGET_BYTES));
        warm_up(cluster, Traffic::default()).await;
        let height = cluster.get_height(SOURCE);
        cluster.wait_for_blocks(100, 70_000).await;
        let replica = cluster.get_replica(cluster.get_owner(SOURCE), SOURCE);
        let error = replica.unwrap().read_final_block(height).await.err();
        assert!(
            error != Some(ReadError::Pruned),
            "a nearly full disk prunes a block that is under 90 s old"
        );
        set_capacity(None);
    });
}
