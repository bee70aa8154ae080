//! What the archive holds, and what its readers accept.

use std::{fs, time::Duration};

use rubicon_archive::ArchiveError;
use rubicon_network::{Channel, simulated::DeliveryKind};
use rubicon_simulation::{ChainParameters, Fault, MemberChange, run_scenario};
use rubicon_types::{Hash, Role, ShardSet};

use super::{
    ArchiveDirectory, assert_blocks_match, assert_states_restore, create_archived_parameters,
    get_first_segment, start_remote_history, start_traffic, wait_for_pruning,
};
use crate::{SOURCE, assert_event};

#[test]
fn overlapping_archivers_that_crash_keep_the_whole_history_for_a_remote_indexer() {
    let directory = ArchiveDirectory::new();
    let mut parameters = create_archived_parameters();
    let archivers = [0b001, 0b110, 0b110].map(|bits| Role::Archiver {
        shards: Some(ShardSet(bits)),
    });
    parameters.history_roles.splice(1.., archivers);
    run_scenario(1, parameters, async |cluster| {
        let mut archivers = [0, 1, 2].map(|index| directory.start_archiver(cluster, index));
        start_traffic(cluster).await;
        for index in [0, 1, 2, 1, 0] {
            cluster.sleep_ms(cluster.draw_number(2_000..=8_000)).await;
            archivers[index] = directory.start_archiver(cluster, index);
        }
        // The state after a crash between writing objects and writing the marker.
        directory
            .list_objects("progress")
            .iter()
            .try_for_each(fs::remove_file)
            .unwrap();
        archivers[0] = directory.start_archiver(cluster, 0);
        wait_for_pruning(cluster).await;
        directory.assert_complete(cluster).await;
        assert_eq!(
            archivers.map(|archiver| archiver.check_readiness()),
            [Ok(()), Ok(()), Ok(())]
        );

        let history = start_remote_history(cluster);
        for height in 1..=cluster.get_master_state().height + 3 {
            for header in &history.wait_for_master_block(height).await.unwrap().headers {
                assert_eq!(
                    history.fetch_shard_block(header).await.unwrap().header,
                    *header
                );
            }
        }
        for height in [1, 17, 30] {
            let (block, index) = history
                .reader()
                .find_header(SOURCE, height)
                .await
                .unwrap()
                .unwrap();
            assert_eq!(
                (block.headers[index].shard, block.headers[index].height),
                (SOURCE, height)
            );
        }
        assert_eq!(
            history.reader().find_header(SOURCE, 1_000_000).await,
            Ok(None)
        );
    });
}

#[test]
fn idle_tick_of_three_shards_takes_under_200_bytes() {
    let directory = ArchiveDirectory::new();
    run_scenario(2, create_archived_parameters(), async |cluster| {
        let archiver = directory.start_archiver(cluster, 0);
        cluster.wait_for_blocks(200, 150_000).await;
        archiver.stop().await;
        let reader = directory.create_reader(cluster);
        let height = reader.read_progress().await.unwrap()[0];
        assert!(height >= 195, "master height {height}");
        assert!(directory.list_objects("blocks").is_empty());
        let objects = directory.list_objects("master");
        assert_eq!(
            objects.len(),
            2,
            "expected the first blocks, and then all others"
        );
        let byte_count: u64 = objects
            .iter()
            .map(|path| path.metadata().unwrap().len())
            .sum();
        println!("{byte_count} bytes for {height} master blocks");
        assert!(byte_count < 200 * height);
        assert_blocks_match(cluster, &reader, height).await;
        assert_states_restore(&reader).await;
    });
}

#[test]
fn altered_responses_and_damaged_objects_are_refused() {
    let directory = ArchiveDirectory::new();
    run_scenario(3, create_archived_parameters(), async |cluster| {
        let honest_node = cluster.chain.list_verifiers(SOURCE)[3];
        cluster.set_filter(move |delivery| {
            let mut bytes = delivery.payload.to_vec();
            if (delivery.channel, delivery.kind) == (Channel::History, DeliveryKind::Response)
                && delivery.origin != honest_node
            {
                let index = bytes.len() * 3 / 4;
                bytes[index] ^= 1;
            }
            Some(bytes.into())
        });
        let archiver = directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        directory.assert_complete(cluster).await;
        assert_event(cluster, "refused a replica's response");
        archiver.stop().await;

        let (_, state) = directory
            .create_reader(cluster)
            .read_checkpoint(u64::MAX)
            .await
            .unwrap()
            .unwrap();
        let header = &state.shards[SOURCE.index()].header;
        for pattern in ["master", "shard-0/blocks", "shard-0/snapshots"] {
            let path = &directory.list_objects(pattern)[0];
            let intact = fs::read(path).unwrap();
            let mut flipped = intact.clone();
            flipped[intact.len() / 2] ^= 1;
            for damaged in [&flipped[..], &intact[..intact.len() - 1], &[]] {
                fs::write(path, damaged).unwrap();
                let result = directory.create_reader(cluster).restore_state(header).await;
                assert!(
                    matches!(result, Err(ArchiveError::Invalid { name, .. }) if name.contains(pattern))
                );
            }
            fs::write(path, intact).unwrap();
        }
    });
}

#[test]
fn archiver_refuses_a_conflicting_chain_and_acknowledges_none_of_it() {
    let directory = ArchiveDirectory::new();
    run_scenario(4, create_archived_parameters(), async |cluster| {
        let archiver = directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        cluster.wait_for_blocks(40, 60_000).await;
        archiver.stop().await;
    });
    let objects = directory.list_objects("");
    // The same genesis and keys, with other payments.
    run_scenario(5, create_archived_parameters(), async |cluster| {
        // As a witness, the archiver would stop this chain before it reached the archive's height.
        cluster.set_filter(|delivery| {
            let channels = [
                rubicon_network::Channel::WitnessReport,
                rubicon_network::Channel::Comparison,
            ];
            (!channels.contains(&delivery.channel)).then_some(delivery.payload)
        });
        let archiver = directory.start_archiver(cluster, 0);
        let progress = directory.create_reader(cluster).read_progress().await;
        start_traffic(cluster).await;
        cluster.wait_for_blocks(60, 60_000).await;
        assert!(
            cluster
                .chain
                .list_nodes()
                .iter()
                .all(|node| get_first_segment(cluster, *node) == 0)
        );
        assert!(
            archiver
                .check_readiness()
                .unwrap_err()
                .contains("conflicts with the archive")
        );
        assert_eq!(
            directory.create_reader(cluster).read_progress().await,
            progress
        );
        // The final liveness check removes the filter, and the witness would then halt the chain.
        cluster.kill_node(cluster.chain.topology.list_archivers()[0]);
    });
    assert_eq!(directory.list_objects(""), objects);
}

#[test]
fn blocks_count_as_lost_only_once_every_replica_has_denied_them() {
    let destroyed_directory = ArchiveDirectory::new();
    let directory = ArchiveDirectory::new();
    let parameters = ChainParameters {
        shard_count: 2,
        ..create_archived_parameters()
    };
    run_scenario(6, parameters, async |cluster| {
        destroyed_directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        // An idle block needs no replica.
        let has_payments = || crate::get_header(cluster, SOURCE).external_count > 0;
        (cluster.wait_until("a block has payments", 10_000, has_payments)).await;
        let header = crate::get_header(cluster, SOURCE);
        wait_for_pruning(cluster).await;

        let stopped_node = cluster.chain.list_verifiers(SOURCE)[0];
        cluster.kill_node(stopped_node);
        directory.start_archiver(cluster, 0);
        let history = start_remote_history(cluster);
        let fetch = cluster
            .runtime
            .timeout(Duration::from_secs(10), history.fetch_shard_block(&header));
        assert!(fetch.await.is_none());
        cluster.start_node(stopped_node);
        assert!(history.fetch_shard_block(&header).await.is_none());

        for _ in 0..3 {
            directory.wait_until_archived(cluster, 60_000).await;
            cluster.wait_for_blocks(2, 10_000).await;
        }
        assert_event(
            cluster,
            "no replica has these blocks; the archive skips them",
        );
        assert_states_restore(&directory.create_reader(cluster)).await;
    });
}

#[test]
fn remote_indexer_imports_traces_of_the_largest_documented_size() {
    let directory = ArchiveDirectory::new();
    run_scenario(1, create_archived_parameters(), async |cluster| {
        let _archiver = directory.start_archiver(cluster, 0);
        cluster.wait_for_blocks(1, 10_000).await;
        // Hashes do not compress.
        let hashes = (0u32..60 << 15).flat_map(|index| Hash::of(&index.to_le_bytes()).0);
        let traces = [(1, hashes.collect())];
        let history = start_remote_history(cluster);
        let archive = history.reader().archive();
        archive.import_traces(SOURCE, &traces).await.unwrap();
        let mut header = cluster.chain.genesis.get_header(SOURCE);
        header.height = 1;
        let trace = history.reader().read_imported_trace(&header).await.unwrap();
        assert!(trace.as_ref() == Some(&traces[0].1));
    });
}

#[test]
fn revision_of_an_idle_chain_is_archived_within_seconds() {
    let directory = ArchiveDirectory::new();
    run_scenario(1, create_archived_parameters(), async |cluster| {
        directory.start_archiver(cluster, 0);
        cluster.wait_for_blocks(3, 10_000).await;
        let signed = cluster.sign_config_change(|config| config.fee = 5);
        assert!(cluster.commit_config_change(&signed, 15_000).await);
        directory.wait_until_archived(cluster, 7_000).await;
    });
}

#[test]
fn copy_without_the_start_of_a_reconfiguration_keeps_its_tip() {
    let directory = ArchiveDirectory::new();
    run_scenario(1, create_archived_parameters(), async |cluster| {
        let archiver = directory.start_archiver(cluster, 0);
        cluster.wait_for_blocks(3, 10_000).await;
        crate::epochs::change_epoch(cluster, &[MemberChange::ReplaceCollator(0)]).await;
        cluster.wait_for_blocks(3, 10_000).await;
        archiver.stop().await;
        let read_tip = async || {
            directory
                .create_reader(cluster)
                .read_tip(false)
                .await
                .unwrap()
                .unwrap()
        };
        let tip = read_tip().await;
        let name = format!("epoch-{}/start", tip.summary.epoch);
        fs::remove_file(&directory.list_objects(&name)[0]).unwrap();
        assert_eq!(read_tip().await, tip);
    });
}

#[test]
fn idle_new_chain_resumes_after_a_long_stop() {
    let directory = ArchiveDirectory::new();
    let parameters = ChainParameters {
        history_roles: vec![Role::Archiver { shards: None }],
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        directory.start_archiver(cluster, 0);
        cluster.wait_for_blocks(30, 30_000).await;
        cluster.kill_node(cluster.chain.topology.list_archivers()[0]);
        cluster
            .inject_fault(&cluster.chain.list_nodes(), Fault::Kill, 70_000)
            .await;
        directory.start_archiver(cluster, 0);
        let start_ms = cluster.runtime.now_ms();
        let has_resumed = || cluster.get_master_state().time_ms > start_ms;
        cluster
            .wait_until("the chain resumes", 30_000, has_resumed)
            .await;
    });
}

#[test]
fn first_block_of_an_epoch_is_archived_within_seconds() {
    let directory = ArchiveDirectory::new();
    run_scenario(1, create_archived_parameters(), async |cluster| {
        directory.start_archiver(cluster, 0);
        cluster.wait_for_blocks(20, 20_000).await;
        crate::epochs::change_epoch(
            cluster,
            &[rubicon_simulation::MemberChange::RotateCommittees],
        )
        .await;
        cluster.sleep_ms(10_000).await;
        let reader = directory.create_reader(cluster);
        let heights = reader.read_progress().await.unwrap();
        let epoch = reader.verifier().latest_epoch();
        assert!(
            epoch.parent_height >= 20 && heights[0] > epoch.parent_height,
            "{heights:?}"
        );
    });
}
