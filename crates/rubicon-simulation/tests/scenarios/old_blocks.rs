//! Reading blocks that some replicas have pruned.

use rubicon_archive::ArchivedMasterBlock;
use rubicon_network::Channel;
use rubicon_replica::{ReadError, protocol::Request};
use rubicon_simulation::{
    ArchiveDirectory, ChainParameters, Cluster, Fault, Traffic, run_scenario,
};
use rubicon_types::{NodeId, Role};

use crate::{
    DESTINATION, SOURCE, byzantine::decode_request, create_hot_traffic, create_pruning_parameters,
    create_tiny_parameters, get_header, sync::wait_until_ready, warm_up,
};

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
        assert!(
            replica.read_final_block(height).await.is_ok(),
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

#[test]
fn recent_block_is_traced_with_slices_from_the_archive() {
    let directory = ArchiveDirectory::new();
    let parameters = ChainParameters {
        history_roles: vec![Role::Archiver { shards: None }],
        recent_block_count: rubicon_replica::RECENT_BLOCK_COUNT,
        ..create_pruning_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        directory.start_archiver(cluster, 0);
        warm_up(cluster, Traffic::default()).await;
        let first_height = cluster.get_height(SOURCE);
        cluster.sleep_ms(80_000).await;
        let replica = (cluster.get_replica(cluster.get_owner(SOURCE), SOURCE)).unwrap();
        let mut credit_count = 0;
        for height in first_height..first_height + 10 {
            let (final_block, _) = replica.trace_block(height).await.unwrap();
            credit_count += final_block.block.header.internal_count;
        }
        assert!(credit_count > 0);
    });
}

#[test]
fn idle_blocks_are_read_and_traced_from_the_archive() {
    let directory = ArchiveDirectory::new();
    let parameters = ChainParameters {
        history_roles: vec![Role::Archiver { shards: None }],
        recent_block_count: rubicon_replica::RECENT_BLOCK_COUNT,
        ..create_pruning_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        directory.start_archiver(cluster, 0);
        cluster.wait_for_blocks(16, 20_000).await;
        let last_idle_height = cluster.get_height(SOURCE);
        warm_up(cluster, Traffic::default()).await;
        cluster.sleep_ms(80_000).await;
        let owner = cluster.get_owner(SOURCE);
        let (replica, mut reduced) = (cluster.get_replica(owner, SOURCE).unwrap(), None);
        for height in 2..last_idle_height + 3 {
            let (block, _) = replica.trace_block(height).await.unwrap();
            let fetch = replica.fetch_reduced_master_block(block.finality.master_height);
            reduced = fetch.await.or(reduced);
        }

        let reduced = reduced.expect("the archive has reduced a master block");
        let mut forgeries = [0, 1, 2].map(|_| ArchivedMasterBlock::clone(&reduced));
        forgeries[0].headers.pop();
        forgeries[1].headers[0].chain_time_ms += 1;
        forgeries[2].summary.height += 1;
        let verifier = cluster.get_node(owner).unwrap().master.finality().clone();
        assert!(!(forgeries.iter()).any(|forgery| forgery.verify_reduced(&verifier)));
    });
}

/// Drops the requests of `reader` for single master blocks, and those for which `is_dropped` holds.
fn drop_requests(cluster: &Cluster, reader: NodeId, is_dropped: fn(Request) -> bool) {
    cluster.set_filter(move |delivery| {
        let is_match = delivery.channel == Channel::Provider
            || decode_request(&delivery).is_some_and(is_dropped);
        (delivery.origin != reader || !is_match).then_some(delivery.payload)
    });
}

/// Returns the wiped standby of `SOURCE`, and the height of a block that has read a backlog. The
/// standby lacks that block and its master blocks, which every other replica has.
async fn wipe_standby_after_a_backlog(cluster: &Cluster) -> (NodeId, u64) {
    warm_up(cluster, create_hot_traffic(cluster, &[SOURCE], 1)).await;
    let has_backlog = || {
        let header = get_header(cluster, SOURCE);
        header.retain_from_master_height + 5 < header.master_ref
    };
    cluster.wait_until("a backlog", 60_000, has_backlog).await;
    let height = cluster.get_height(SOURCE) + 1;
    cluster.set_traffic(Traffic::default());
    cluster.wait_for_blocks(200, 200_000).await;
    let standby = cluster.chain.list_collators(SOURCE)[1];
    cluster.inject_fault(&[standby], Fault::WipeDisk, 1).await;
    wait_until_ready(cluster, standby, 20_000).await;
    (standby, height)
}

#[test]
fn block_is_read_with_the_master_block_of_its_provider() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        let (standby, height) = wipe_standby_after_a_backlog(cluster).await;
        drop_requests(cluster, standby, |_| false);
        let replica = cluster.get_replica(standby, SOURCE).unwrap();
        assert_eq!(replica.read_final_block(height).await.err(), None);
    });
}

#[test]
fn trace_is_not_reported_as_pruned_while_a_master_block_is_late() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        let (standby, height) = wipe_standby_after_a_backlog(cluster).await;
        let replica = cluster.get_replica(standby, SOURCE).unwrap();
        for height in [height - 1, height] {
            replica.read_final_block(height).await.unwrap();
        }
        drop_requests(cluster, standby, |request| {
            matches!(request, Request::MasterBlocks { .. })
        });
        let error = replica.trace_block(height).await.err();
        assert_eq!(error, Some(ReadError::Unavailable));
        cluster.clear_filter();
        cluster.wait_for_blocks(10, 20_000).await;
        replica.trace_block(height).await.unwrap();
    });
}
