//! The archive across changes of the members.

use rubicon_simulation::{
    MemberChange::{ReplaceCollator, ReplaceValidator},
    run_scenario,
};

use super::*;
use crate::{create_tiny_parameters, epochs::change_epoch};

fn create_parameters() -> ChainParameters {
    ChainParameters {
        history_roles: create_archived_parameters().history_roles,
        ..create_tiny_parameters()
    }
}

/// Replaces every collator, and every validator but the last.
async fn replace_members(cluster: &Cluster) {
    for index in 0..3 {
        change_epoch(cluster, &[ReplaceValidator(index), ReplaceCollator(index)]).await;
    }
}

async fn wait_for_retirements(cluster: &Cluster, expected_count: u64) {
    // A hot account executes 8 credits per block.
    let shards = &cluster.get_master_state().shards;
    let backlogs = shards
        .iter()
        .map(|entry| entry.header.progress.backlog_count);
    let timeout_ms =
        10_000.max(2_000 + backlogs.max().unwrap().div_ceil(8) * rubicon_types::TICK_MS);
    let start_ms = cluster.get_elapsed_ms();
    // The traffic keeps ranges open, and members stay until those have passed their epoch's end.
    let find_oldest_key = || {
        let state = cluster.get_master_state();
        let list_keys = |entry: &rubicon_master::ShardEntry| {
            let progress = &entry.header.progress;
            Vec::from_iter(
                progress
                    .oldest_ranges
                    .iter()
                    .map(|range| range.from)
                    .chain([progress.executed_to]),
            )
        };
        state.shards.iter().flat_map(list_keys).min()
    };
    while let Some((_, last_height)) = cluster.get_master_state().handover.previous
        && cluster.get_master_state().retain_from_master_height() <= last_height
    {
        let key = find_oldest_key();
        (cluster.wait_until("the oldest message executes", 5_000, || {
            find_oldest_key() > key
        }))
        .await;
    }
    let have_retired = || cluster.get_event_count("node retired") == expected_count;
    (cluster.wait_until("the old members retire", 1_000, have_retired)).await;
    let elapsed_ms = cluster.get_elapsed_ms() - start_ms;
    assert!(
        elapsed_ms <= timeout_ms,
        "the old members retired after {elapsed_ms} ms"
    );
}

#[test]
fn replacing_every_member_during_a_storage_outage_loses_no_block() {
    let directory = ArchiveDirectory::new();
    run_scenario(1, create_parameters(), async |cluster| {
        directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        directory.wait_until_archived(cluster, 10_000).await;
        let reader = directory.create_reader(cluster);
        assert!(reader.read_master_block(1).await.unwrap().is_some());
        directory.start_outage();
        // A newcomer then syncs from a snapshot.
        cluster.wait_for_blocks(80, 60_000).await;
        replace_members(cluster).await;
        change_epoch(cluster, &[ReplaceValidator(3)]).await;
        wait_for_retirements(cluster, 7).await;
        let height = cluster.get_master_state().height;
        directory.end_outage();
        directory.assert_complete(cluster).await;
        let block = reader.read_master_block(height).await.unwrap().unwrap();
        assert_eq!(block.summary.epoch, 5);
        assert_eq!(directory.list_objects("epoch-5/").len(), 1);
    });
}

#[test]
fn archiver_that_missed_three_epochs_learns_them_from_the_remaining_validator() {
    let directory = ArchiveDirectory::new();
    run_scenario(2, create_parameters(), async |cluster| {
        directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        directory.wait_until_archived(cluster, 10_000).await;
        cluster.kill_node(cluster.chain.topology.list_archivers()[0]);
        cluster.wait_for_blocks(80, 60_000).await;
        replace_members(cluster).await;
        wait_for_retirements(cluster, 6).await;
        directory.start_archiver(cluster, 0);
        directory.assert_complete(cluster).await;
    });
}
