//! Logs that keep too much or too little.

use rubicon_replica::ReadError;
use rubicon_simulation::{ChainParameters, Traffic, run_scenario};
use rubicon_types::NodeId;

use crate::{DESTINATION, SOURCE, create_pruning_parameters, sync::wait_until_ready, warm_up};

/// known-18: a trace needs the block's inbound slices, which their sources prune independently.
#[test]
#[should_panic(expected = "a stored block cannot be exported")]
fn block_is_exported_while_its_collator_stores_it() {
    // It has two of the four shards, and is the only node that never prunes.
    const COLLATOR: NodeId = NodeId(1);
    let mut parameters = ChainParameters {
        shard_count: 4,
        ..create_pruning_parameters()
    };
    parameters.disk_budgets_bytes = parameters.disk_budgets_bytes.repeat(8);
    parameters.disk_budgets_bytes[COLLATOR.index()] = 1 << 30;
    run_scenario(1, parameters, async |cluster| {
        warm_up(
            cluster,
            Traffic {
                payments_per_s: 100,
                ..Traffic::default()
            },
        )
        .await;
        let height = cluster.get_height(DESTINATION);
        let replica = cluster.get_replica(COLLATOR, DESTINATION).unwrap();
        replica.trace_block(height).await.unwrap();
        cluster.set_traffic(Traffic::default());
        cluster.wait_for_blocks(100, 100_000).await;
        replica.read_final_block(height).await.unwrap();
        let error = replica.trace_block(height).await.err();
        assert!(
            error.is_none(),
            "a stored block cannot be exported: {error:?}"
        );
    });
}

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

/// checks-3: a block counts as pruned once a quorum of its verifiers lacks it.
#[test]
#[should_panic(expected = "a block reads as pruned while its last holder is down")]
fn block_is_not_reported_as_pruned_while_its_last_holder_is_down() {
    // The standby of `SOURCE`, and the only node that never prunes.
    const HOLDER: NodeId = NodeId(1);
    let mut parameters = create_pruning_parameters();
    parameters.disk_budgets_bytes = parameters.disk_budgets_bytes.repeat(7);
    parameters.disk_budgets_bytes[HOLDER.index()] = 1 << 30;
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let height = cluster.get_height(SOURCE);
        cluster.wait_for_blocks(100, 100_000).await;
        let replica = cluster
            .get_replica(cluster.get_owner(SOURCE), SOURCE)
            .unwrap();
        cluster.kill_node(HOLDER);
        let error = replica.read_final_block(height).await.err();
        cluster.start_node(HOLDER);
        wait_until_ready(cluster, HOLDER, 10_000).await;
        replica.read_final_block(height).await.unwrap();
        assert!(
            !matches!(error, Some(ReadError::Pruned)),
            "a block reads as pruned while its last holder is down"
        );
    });
}

/// known-4: a collator keeps its recent blocks only up to 8 disk budgets.
#[test]
#[should_panic(expected = "a block that is 60 s old is pruned under load")]
fn recent_block_survives_a_load_of_many_budgets() {
    let parameters = ChainParameters {
        recent_block_count: rubicon_replica::RECENT_BLOCK_COUNT,
        disk_budgets_bytes: vec![ChainParameters::SMALL_DISK_BUDGET_BYTES],
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        let traffic = Traffic {
            max_transfer_count: 100,
            ..Traffic::default()
        };
        warm_up(cluster, traffic).await;
        let height = cluster.get_height(SOURCE);
        let replica = cluster
            .get_replica(cluster.get_owner(SOURCE), SOURCE)
            .unwrap();
        replica.read_final_block(height).await.unwrap();
        cluster.sleep_ms(60_000).await;
        let error = replica.read_final_block(height).await.err();
        assert!(
            !matches!(error, Some(ReadError::Pruned)),
            "a block that is 60 s old is pruned under load"
        );
    });
}
