//! Reading blocks that some replicas have pruned.

use rubicon_replica::ReadError;
use rubicon_simulation::{ArchiveDirectory, ChainParameters, Traffic, run_scenario};
use rubicon_types::{NodeId, Role};

use crate::{DESTINATION, SOURCE, create_pruning_parameters, sync::wait_until_ready, warm_up};

#[test]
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

#[test]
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

#[test]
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

#[test]
fn recent_block_survives_pruning_beyond_two_budgets() {
    let directory = ArchiveDirectory::new();
    let parameters = ChainParameters {
        history_roles: vec![Role::Archiver { shards: None }],
        recent_block_count: rubicon_replica::RECENT_BLOCK_COUNT,
        ..create_pruning_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        directory.start_archiver(cluster, 0);
        warm_up(cluster, Traffic::default()).await;
        let height = cluster.get_height(SOURCE);
        cluster.sleep_ms(80_000).await;
        let replica = cluster.get_replica(cluster.get_owner(SOURCE), SOURCE);
        assert!(
            replica.unwrap().read_final_block(height).await.is_ok(),
            "a block that is 80 s old is unavailable"
        );
    });
}
