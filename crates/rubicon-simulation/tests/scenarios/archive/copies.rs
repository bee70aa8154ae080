//! With two copies of the archive, one lost disk loses no history.

use std::fs;

use rubicon_archive::Archiver;
use rubicon_ledger::PaymentsApplication;
use rubicon_simulation::{ChainParameters, Cluster, run_scenario};
use rubicon_types::Role;

use super::{
    ArchiveDirectory, create_archived_parameters, get_first_segment, start_remote_history,
    start_traffic, wait_for_pruning,
};
use crate::SOURCE;

fn create_parameters() -> ChainParameters {
    let mut parameters = create_archived_parameters();
    (parameters.history_roles).push(Role::Archiver { shards: None });
    parameters.has_separate_archives = true;
    parameters
}

fn kill_archiver(cluster: &Cluster, index: usize) {
    cluster.start_process(cluster.chain.topology.list_archivers()[index]);
}

/// Starts both archivers, and waits until the replicas have pruned the first blocks.
async fn start_pruned_chain(
    cluster: &Cluster,
    directories: &[ArchiveDirectory; 2],
) -> [Archiver<PaymentsApplication>; 2] {
    let archivers = [0, 1].map(|index| directories[index].start_archiver(cluster, index));
    start_traffic(cluster).await;
    for _ in 0..2 {
        wait_for_pruning(cluster).await;
    }
    archivers
}

async fn assert_refill(
    cluster: &Cluster,
    directory: &ArchiveDirectory,
    archiver: &Archiver<PaymentsApplication>,
) {
    let is_ready = || archiver.check_readiness().is_ok();
    (cluster.wait_until("the copy is refilled", 60_000, is_ready)).await;
    directory.assert_complete(cluster).await;
}

#[test]
fn replicas_prune_only_what_both_copies_have() {
    let directories = [(); 2].map(|()| ArchiveDirectory::new());
    run_scenario(1, create_parameters(), async |cluster| {
        let nodes = cluster.chain.list_nodes();
        directories[0].start_archiver(cluster, 0);
        start_traffic(cluster).await;
        let is_over_budget = || {
            let get_log_bytes = |node| cluster.get_node(node).unwrap().store.get_log_bytes();
            (nodes.iter())
                .all(|node| get_log_bytes(*node) > 2 * ChainParameters::SMALL_DISK_BUDGET_BYTES)
        };
        (cluster.wait_until("every log exceeds its budget", 120_000, is_over_budget)).await;
        directories[0].assert_complete(cluster).await;
        assert!(
            nodes
                .iter()
                .all(|node| get_first_segment(cluster, *node) == 0)
        );

        kill_archiver(cluster, 0);
        directories[1].start_archiver(cluster, 1);
        directories[1].assert_complete(cluster).await;
        directories[0].start_archiver(cluster, 0);
        wait_for_pruning(cluster).await;
    });
}

#[test]
fn each_lost_copy_refills_from_the_other() {
    let directories = [(); 2].map(|()| ArchiveDirectory::new());
    run_scenario(2, create_parameters(), async |cluster| {
        let archivers = start_pruned_chain(cluster, &directories).await;
        for (directory, archiver) in directories.iter().zip(&archivers) {
            directory.restore_backup(&[]);
            let is_unready = || archiver.check_readiness().is_err();
            (cluster.wait_until("the loss is noticed", 10_000, is_unready)).await;
            assert_refill(cluster, directory, archiver).await;
            wait_for_pruning(cluster).await;
        }
    });
}

#[test]
fn refill_waits_for_the_other_copy_even_across_a_restart() {
    let directories = [(); 2].map(|()| ArchiveDirectory::new());
    run_scenario(3, create_parameters(), async |cluster| {
        start_pruned_chain(cluster, &directories).await;
        kill_archiver(cluster, 0);
        directories[1].restore_backup(&[]);
        for _ in 0..2 {
            let archiver = directories[1].start_archiver(cluster, 1);
            cluster.wait_for_blocks(2, 10_000).await;
            directories[1].wait_until_archived(cluster, 30_000).await;
            let reason = archiver.check_readiness().unwrap_err();
            assert!(reason.contains("refilled from another copy"), "{reason}");
        }
        let archiver = directories[1].start_archiver(cluster, 1);
        directories[0].start_archiver(cluster, 0);
        assert_refill(cluster, &directories[1], &archiver).await;
    });
}

#[test]
fn damage_to_pruned_blocks_is_repaired_from_the_other_copy() {
    let directories = [(); 2].map(|()| ArchiveDirectory::new());
    run_scenario(4, create_parameters(), async |cluster| {
        start_pruned_chain(cluster, &directories).await;
        ArchiveDirectory::flip_bit(&directories[0].list_objects("/master/0")[0]);
        fs::remove_file(&directories[1].list_objects(&format!("shard-{SOURCE}/blocks/0"))[0])
            .unwrap();
        for (index, directory) in directories.iter().enumerate() {
            directory.start_archiver(cluster, index);
        }
        cluster.wait_for_blocks(20, 30_000).await;
        for directory in &directories {
            directory.assert_complete(cluster).await;
        }
    });
}

#[test]
fn indexer_reads_the_pruned_blocks_from_either_copy_alone() {
    let directories = [(); 2].map(|()| ArchiveDirectory::new());
    run_scenario(5, create_parameters(), async |cluster| {
        start_pruned_chain(cluster, &directories).await;
        let history = start_remote_history(cluster);
        for index in [0, 1] {
            directories[1 - index].start_archiver(cluster, 1 - index);
            kill_archiver(cluster, index);
            for height in 1..=cluster.get_master_state().height {
                for header in &history.wait_for_master_block(height).await.unwrap().headers {
                    let block = history.fetch_shard_block(header).await.unwrap();
                    assert_eq!(block.header, *header);
                }
            }
            // Other reads use only the selected copy.
            cluster.wait_for_blocks(10, 20_000).await;
            assert!(
                history
                    .reader()
                    .find_header(SOURCE, 1)
                    .await
                    .unwrap()
                    .is_some()
            );
        }
    });
}

#[test]
fn payments_continue_while_one_copy_is_down_and_it_refills_afterwards() {
    const BUDGET_BYTES: u64 = 4 * ChainParameters::SMALL_DISK_BUDGET_BYTES;
    const CAPACITY_BYTES: u64 = 6 * BUDGET_BYTES;
    let parameters = ChainParameters {
        disk_budgets_bytes: vec![BUDGET_BYTES],
        ..create_parameters()
    };
    let directories = [(); 2].map(|()| ArchiveDirectory::new());
    run_scenario(6, parameters, async |cluster| {
        let nodes = cluster.chain.list_nodes();
        for node in &nodes {
            (cluster.get_disk(*node)).set_capacity_bytes(Some(CAPACITY_BYTES));
        }
        start_pruned_chain(cluster, &directories).await;
        kill_archiver(cluster, 1);
        let verifier = cluster.chain.list_verifiers(SOURCE)[0];
        // The second round begins with no acknowledgement of the stopped copy.
        for _ in 0..2 {
            let segment = cluster.get_node(verifier).unwrap().store.current_segment();
            let has_pruned = || {
                let owner = cluster.get_replica(cluster.get_owner(SOURCE), SOURCE);
                assert!(owner.is_none_or(|owner| !owner.watch_status().borrow().is_storage_full));
                get_first_segment(cluster, verifier) > segment
            };
            (cluster.wait_until("the log is pruned", 400_000, has_pruned)).await;
            nodes.iter().for_each(|node| cluster.start_node(*node));
            cluster.wait_for_blocks(2, 20_000).await;
        }
        let archiver = directories[1].start_archiver(cluster, 1);
        assert_refill(cluster, &directories[1], &archiver).await;
        directories[0].assert_complete(cluster).await;
    });
}
