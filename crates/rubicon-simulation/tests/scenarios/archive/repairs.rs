//! An archive that is lost, rolled back or damaged is noticed and refilled.

use std::{
    fs,
    sync::{Arc, Mutex},
    time::Duration,
};

use object_store::{ObjectStoreExt, limit::LimitStore, memory::InMemory};
use rubicon_archive::{
    Archive, Archiver,
    protocol::{ArchiveProgress, HistoryRequest},
};
use rubicon_ledger::PaymentsApplication;
use rubicon_network::{Channel, simulated::LinkConditions};
use rubicon_simulation::{ChainParameters, Cluster, Traffic, run_scenario};
use rubicon_store::confirm_start;
use rubicon_types::decode;

use super::{
    ArchiveDirectory, assert_states_restore, create_archived_parameters, start_remote_history,
    start_traffic, wait_for_pruning,
};

/// Waits until `archiver` has noticed damage. While the replicas serve no shard block, it must stay
/// unready and acknowledge less than `archived_height`. Afterwards the archive must be complete.
async fn assert_refill(
    cluster: &Cluster,
    directory: &ArchiveDirectory,
    archiver: &Archiver<PaymentsApplication>,
    archived_height: u64,
) {
    let acknowledged_height = Arc::new(Mutex::new(u64::MAX));
    let observed_height = acknowledged_height.clone();
    cluster.set_filter(move |delivery| {
        if delivery.channel == Channel::ArchiveProgress {
            let progress: ArchiveProgress = decode(&delivery.payload).unwrap();
            *observed_height.lock().unwrap() = progress.master_height;
        }
        let is_block_request = delivery.channel == Channel::History
            && matches!(decode(&delivery.payload), Ok(HistoryRequest::Block { .. }));
        (!is_block_request).then_some(delivery.payload)
    });
    cluster.sleep_ms(12_000).await;
    let reason = archiver.check_readiness().unwrap_err();
    assert!(reason.contains("refilled"), "{reason}");
    assert!(*acknowledged_height.lock().unwrap() < archived_height);
    cluster.clear_filter();
    let is_ready = || archiver.check_readiness().is_ok();
    cluster
        .wait_until("the archive is refilled", 20_000, is_ready)
        .await;
    directory.assert_complete(cluster).await;
}

fn create_unpruned_parameters() -> ChainParameters {
    ChainParameters {
        history_roles: create_archived_parameters().history_roles,
        ..ChainParameters::default()
    }
}

#[test]
fn archive_that_is_rolled_back_or_lost_under_a_running_archiver_is_refilled() {
    let directory = ArchiveDirectory::new();
    run_scenario(1, create_unpruned_parameters(), async |cluster| {
        let archiver = directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        directory.wait_until_archived(cluster, 10_000).await;
        for backup in [directory.create_backup(), Vec::new()] {
            cluster.wait_for_blocks(2, 5_000).await;
            let height = directory.wait_until_archived(cluster, 10_000).await;
            directory.restore_backup(&backup);
            assert_refill(cluster, &directory, &archiver, height).await;
        }
    });
}

#[test]
fn missing_and_damaged_objects_are_refilled_also_after_a_restart() {
    let directory = ArchiveDirectory::new();
    run_scenario(2, create_unpruned_parameters(), async |cluster| {
        let archiver = directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        let height = directory.wait_until_archived(cluster, 10_000).await;
        let paths = ["progress", "master", "shard-0/blocks", "shard-0/snapshots"]
            .map(|pattern| directory.list_objects(pattern).remove(0));
        paths
            .iter()
            .for_each(|path| ArchiveDirectory::flip_bit(path));
        assert_refill(cluster, &directory, &archiver, height).await;
        assert_eq!(directory.list_objects("damaged/").len(), 3);

        // The marker stays, and claims blocks that are gone.
        let copies = directory.list_objects("/unique/");
        (paths[1..].iter().chain(&copies))
            .try_for_each(fs::remove_file)
            .unwrap();
        let archiver = directory.start_archiver(cluster, 0);
        assert_refill(cluster, &directory, &archiver, height).await;
    });
}

#[test]
fn loss_of_pruned_blocks_is_reported_until_a_backup_is_restored() {
    let directory = ArchiveDirectory::new();
    run_scenario(3, create_archived_parameters(), async |cluster| {
        directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        for _ in 0..3 {
            wait_for_pruning(cluster).await;
        }
        let path = &directory.list_objects("shard-0/blocks")[0];
        let history = start_remote_history(cluster);
        for is_damaged in [true, false] {
            ArchiveDirectory::flip_bit(path);
            directory.start_archiver(cluster, 0);
            cluster.sleep_ms(20_000).await;
            let report = history.fetch_archiver_reports().await.remove(0).1.unwrap();
            assert_eq!(
                (report.incomplete_height_count > 0, report.is_ready),
                (is_damaged, true)
            );
            // A new snapshot keeps the current state recoverable.
            assert_states_restore(&directory.create_reader(cluster)).await;
        }
    });
}

#[test]
fn storage_that_stops_answering_fails_readiness_within_12_seconds() {
    run_scenario(4, create_unpruned_parameters(), async |cluster| {
        let (chain, store) = (
            &cluster.chain,
            Arc::new(LimitStore::new(InMemory::new(), 1)),
        );
        let (runtime, network) = cluster.start_process(chain.topology.list_archivers()[0]);
        let snapshots = chain.opening_snapshots.clone();
        let archiver = Archiver::start(
            PaymentsApplication,
            runtime,
            network,
            chain.genesis.clone(),
            chain.topology.clone(),
            Archive::from_store(store.clone(), chain.chain_id),
            rubicon_archive::create_opening_loader(snapshots),
        );
        let is_ready = || archiver.check_readiness().is_ok();
        cluster
            .wait_until("the archiver is ready", 5_000, is_ready)
            .await;
        // An unread response keeps the store's only permit.
        store.put(&"other".into(), "".into()).await.unwrap();
        let response = store.get(&"other".into()).await.unwrap();
        cluster.sleep_ms(12_100).await;
        let reason = archiver.check_readiness().unwrap_err();
        assert!(reason.contains("has not answered"), "{reason}");
        drop(response);
        cluster
            .wait_until("the archiver is ready", 5_000, is_ready)
            .await;
        let _response = store.get(&"other".into()).await.unwrap();
        let stop = cluster
            .runtime
            .timeout(Duration::from_secs(4), archiver.stop());
        assert!(stop.await.is_some(), "the archiver has not stopped");
    });
}

#[test]
fn emptied_archive_does_not_vouch_for_waiting_validators_after_the_archiver_restarts() {
    let directory = ArchiveDirectory::new();
    run_scenario(1, create_unpruned_parameters(), async |cluster| {
        let nodes = cluster.chain.list_nodes();
        directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        directory.wait_until_archived(cluster, 10_000).await;
        cluster.stop_traffic();
        cluster.kill_node(cluster.chain.topology.list_archivers()[0]);
        nodes.iter().for_each(|node| cluster.kill_node(*node));
        directory.restore_backup(&[]);
        cluster.sleep_ms(70_000).await;

        let start_ms = cluster.runtime.now_ms();
        nodes.iter().for_each(|node| cluster.start_node(*node));
        for _ in 0..2 {
            let archiver = directory.start_archiver(cluster, 0);
            cluster.sleep_ms(15_000).await;
            archiver.stop().await;
            assert!(cluster.get_master_state().time_ms < start_ms);
        }
        let archiver = directory.start_archiver(cluster, 0);
        cluster.sleep_ms(5_000).await;
        let reason = archiver.check_readiness().unwrap_err();
        assert!(reason.contains("until a validator has resumed"), "{reason}");
        for node in cluster.chain.list_verifiers(crate::SOURCE) {
            let reason = cluster
                .get_node(node)
                .unwrap()
                .check_readiness()
                .unwrap_err();
            assert!(reason.starts_with("waiting for an archiver"), "{reason}");
            confirm_start(&cluster.get_disk(node)).unwrap();
        }
        cluster.wait_for_blocks(3, 15_000).await;
        directory.assert_complete(cluster).await;
    });
}

#[test]
fn pruned_block_in_a_damaged_object_is_lost_for_an_indexer() {
    let directory = ArchiveDirectory::new();
    run_scenario(1, create_archived_parameters(), async |cluster| {
        directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        let header = crate::get_header(cluster, crate::SOURCE);
        for _ in 0..2 {
            wait_for_pruning(cluster).await;
        }
        for path in directory.list_objects("shard-0/blocks") {
            ArchiveDirectory::flip_bit(&path);
        }
        let history = start_remote_history(cluster);
        let fetch =
            (cluster.runtime).timeout(Duration::from_secs(10), history.fetch_shard_block(&header));
        assert!(matches!(fetch.await, Some(None)));
    });
}

#[test]
fn unreadable_blocks_fail_readiness_and_retract_the_acknowledgement() {
    let directory = ArchiveDirectory::new();
    run_scenario(1, create_unpruned_parameters(), async |cluster| {
        let archiver = directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        cluster.stop_traffic();
        cluster.sleep_ms(20_000).await;
        let acknowledged_height = Arc::new(Mutex::new(u64::MAX));
        let observed_height = acknowledged_height.clone();
        cluster.set_filter(move |delivery| {
            if delivery.channel == Channel::ArchiveProgress {
                *observed_height.lock().unwrap() = decode::<ArchiveProgress>(&delivery.payload)
                    .unwrap()
                    .master_height;
            }
            Some(delivery.payload)
        });
        // A link to itself fails every listing of its directory.
        let link = directory.list_objects("shard-0/blocks")[0].with_file_name("0");
        std::os::unix::fs::symlink(&link, &link).unwrap();
        let get_state = || {
            (
                archiver.check_readiness().is_ok(),
                *acknowledged_height.lock().unwrap() > 0,
            )
        };
        cluster
            .wait_until("the failure is reported", 20_000, || {
                get_state() == (false, false)
            })
            .await;
        fs::remove_file(link).unwrap();
        cluster
            .wait_until("the archiver is ready", 10_000, || {
                get_state() == (true, true)
            })
            .await;
    });
}

#[test]
fn refilled_archive_of_an_idle_chain_is_ready_only_once_it_restores_the_state() {
    let [destroyed_directory, directory] = [(); 2].map(|()| ArchiveDirectory::new());
    run_scenario(1, create_archived_parameters(), async |cluster| {
        destroyed_directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        wait_for_pruning(cluster).await;
        cluster.stop_traffic();
        cluster.sleep_ms(10_000).await;
        // The chain advances while the snapshots are downloaded.
        let conditions = LinkConditions {
            latency: Duration::from_millis(300),
            ..LinkConditions::default()
        };
        for node in cluster.chain.list_nodes() {
            let archiver = cluster.chain.topology.list_archivers()[0];
            cluster
                .fabric
                .set_link_conditions(archiver, node, conditions);
        }
        let archiver = directory.start_archiver(cluster, 0);
        let has_snapshots = || directory.list_objects("snapshots").len() >= 6;
        cluster
            .wait_until("each shard has a new snapshot", 120_000, has_snapshots)
            .await;
        let is_ready = || archiver.check_readiness().is_ok();
        cluster
            .wait_until("the archiver is ready", 120_000, is_ready)
            .await;
        assert_states_restore(&directory.create_reader(cluster)).await;
    });
}

#[test]
fn snapshots_share_their_equal_chunks_and_a_damaged_one_is_replaced() {
    let [destroyed_directory, directory] = [(); 2].map(|()| ArchiveDirectory::new());
    run_scenario(1, create_archived_parameters(), async |cluster| {
        destroyed_directory.start_archiver(cluster, 0);
        let traffic = Traffic {
            hot_percent: 100,
            ..crate::create_hot_traffic(cluster, &[crate::DESTINATION], 1)
        };
        crate::warm_up(cluster, traffic).await;
        wait_for_pruning(cluster).await;
        directory.start_archiver(cluster, 0);
        let count_objects = |pattern| directory.list_objects(pattern).len();
        let has_snapshots = || count_objects("shard-0/snapshots") >= 2;
        (cluster.wait_until("shard 0 has a new snapshot", 120_000, has_snapshots)).await;
        // The traffic opens no account.
        let counts = ["shard-0/chunks/addresses", "shard-0/chunks/index"].map(count_objects);
        assert_eq!(counts, [1, 1]);
        assert!(count_objects("shard-0/chunks/accounts") >= 2);

        for pattern in ["shard-0/chunks/addresses", "shard-0/chunks/index"] {
            let path = &directory.list_objects(pattern)[0];
            let expected = fs::read(path).unwrap();
            ArchiveDirectory::flip_bit(path);
            let is_repaired = || fs::read(path).is_ok_and(|bytes| bytes == expected);
            (cluster.wait_until("the chunk is repaired", 30_000, is_repaired)).await;
        }
        directory.wait_until_archived(cluster, 120_000).await;
        assert_states_restore(&directory.create_reader(cluster)).await;
    });
}

#[test]
fn archiver_stays_unready_across_a_restart_while_a_backlog_needs_lost_blocks() {
    let [destroyed_directory, directory] = [(); 2].map(|()| ArchiveDirectory::new());
    run_scenario(1, create_archived_parameters(), async |cluster| {
        destroyed_directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        let collators = cluster.chain.list_collators(crate::DESTINATION);
        collators.iter().for_each(|node| cluster.kill_node(*node));
        cluster.sleep_ms(5_000).await;
        for node in cluster.chain.list_nodes() {
            if let Some(segment) = cluster
                .get_node(node)
                .map(|node| node.store.current_segment())
            {
                let is_pruned = || super::get_first_segment(cluster, node) > segment;
                (cluster.wait_until("the log is pruned", 200_000, is_pruned)).await;
            }
        }
        cluster.stop_traffic();
        let archiver = directory.start_archiver(cluster, 0);
        // The stopped collators may hold the blocks, so the archiver first waits 10 minutes for them.
        let awaits_backlog =
            || (archiver.check_readiness()).is_err_and(|reason| reason.contains("backlog"));
        (cluster.wait_until("only the backlog remains", 700_000, awaits_backlog)).await;

        let archiver = directory.start_archiver(cluster, 0);
        for _ in 0..3_000 {
            assert!(archiver.check_readiness().is_err());
            cluster.sleep_ms(10).await;
        }
        collators.iter().for_each(|node| cluster.start_node(*node));
        let is_ready = || archiver.check_readiness().is_ok();
        (cluster.wait_until("the archiver is ready", 120_000, is_ready)).await;
        assert_states_restore(&directory.create_reader(cluster)).await;
    });
}

#[test]
fn empty_archive_is_not_ready_before_a_validator_has_answered() {
    let directory = ArchiveDirectory::new();
    run_scenario(1, create_unpruned_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        cluster.set_filter(|delivery| {
            (delivery.channel != Channel::History).then_some(delivery.payload)
        });
        let archiver = directory.start_archiver(cluster, 0);
        cluster.sleep_ms(1_000).await;
        assert!(archiver.check_readiness().is_err());
        cluster.clear_filter();
        let is_ready = || archiver.check_readiness().is_ok();
        (cluster.wait_until("the archiver is ready", 20_000, is_ready)).await;
    });
}

#[test]
fn damaged_object_is_repaired_from_its_unique_copy() {
    let directory = ArchiveDirectory::new();
    run_scenario(2, create_unpruned_parameters(), async |cluster| {
        start_traffic(cluster).await;
        cluster.wait_for_blocks(10, 10_000).await;
        directory.start_archiver(cluster, 0);
        directory.wait_until_archived(cluster, 10_000).await;
        for stream in ["master", "shard-0/blocks"] {
            assert!(
                !directory
                    .list_objects(&format!("{stream}/unique"))
                    .is_empty()
            );
            let path = directory.list_objects(stream).remove(0);
            let original = fs::read(&path).unwrap();
            ArchiveDirectory::flip_bit(&path);
            let is_repaired = || fs::read(&path).unwrap() == original;
            cluster
                .wait_until("the object is repaired", 20_000, is_repaired)
                .await;
        }
    });
}
