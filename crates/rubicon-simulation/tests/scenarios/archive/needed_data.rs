//! A ready process holds an intact copy of all that the chain still needs of it.

use std::{sync::Arc, time::Duration};

use rubicon_archive::protocol::ArchiveProgress;
use rubicon_client::proto::{MasterSummary, PaymentStatus};
use rubicon_network::{Channel, simulated::LinkConditions};
use rubicon_simulation::{
    Fault,
    MemberChange::{ReplaceCollator, ReplaceValidator, RotateCommittees},
    PaymentIndex, run_scenario,
};
use rubicon_store::{Disk, Store};
use rubicon_types::{Address, ShardId, derive_account_key, encode};

use super::*;
use crate::{SOURCE, assert_event, epochs::change_epoch, sync::wait_until_ready, wait_for_answer};

/// Gives segments that are sealed within seconds, and no pruning for minutes.
const BUDGET_BYTES: u64 = 2 << 20;

/// Each verifier process has one shard, so none of `SOURCE` reads the slices for `DESTINATION` as its replica.
fn create_parameters(archiver_count: usize) -> ChainParameters {
    ChainParameters {
        shard_count: 3,
        verifiers_per_validator: 3,
        disk_budgets_bytes: vec![BUDGET_BYTES],
        history_roles: vec![Role::Archiver { shards: None }; archiver_count],
        ..ChainParameters::default()
    }
}

/// An address of `DESTINATION` that is in no opening state.
fn get_recipient() -> Address {
    let mut addresses = (0..).map(|index| derive_account_key(7, index).address());
    addresses
        .find(|address| address.shard(3) == DESTINATION)
        .unwrap()
}

/// Pays [`get_recipient`], and returns once `SOURCE` has `block_count` more blocks.
async fn submit_old_payment(cluster: &Cluster, block_count: u64) -> PaymentIndex {
    let payment = cluster.submit_payment(SOURCE, &[get_recipient()], 777);
    let height = cluster.get_height(SOURCE) + block_count;
    let is_reached = || cluster.get_height(SOURCE) >= height;
    (cluster.wait_until("the payment is old", 200_000, is_reached)).await;
    payment
}

async fn stop_destination(cluster: &Cluster) {
    cluster.wait_for_blocks(2, 10_000).await;
    (cluster.chain.list_collators(DESTINATION).iter()).for_each(|node| cluster.kill_node(*node));
}

fn start_destination(cluster: &Cluster) {
    (cluster.chain.list_collators(DESTINATION).iter()).for_each(|node| cluster.start_node(*node));
}

fn list_running_replicas(cluster: &Cluster, shard: ShardId) -> Vec<NodeId> {
    let mut nodes = cluster.chain.list_nodes();
    nodes.retain(|node| cluster.get_replica(*node, shard).is_some());
    nodes
}

/// Flips one bit of each occurrence of `pattern` in the log of `node`, and returns their number.
fn damage_log(cluster: &Cluster, node: NodeId, pattern: &[u8]) -> usize {
    let (disk, mut match_count) = (cluster.get_disk(node), 0);
    for name in (disk.list_files().unwrap().iter()).filter(|name| name.starts_with("log.v5.")) {
        let file = disk.open_file(name).unwrap();
        let bytes = file.read_at(0, usize::MAX).unwrap();
        for (offset, window) in (0..).zip(bytes.windows(pattern.len())) {
            if window == pattern {
                file.write_at(offset, &[window[0] ^ 1]).unwrap();
                match_count += 1;
            }
        }
    }
    match_count
}

async fn restart_nodes(cluster: &Cluster, nodes: &[NodeId], fault: Fault) {
    cluster.inject_fault(nodes, fault, 1).await;
    for node in nodes {
        wait_until_ready(cluster, *node, 20_000).await;
    }
}

#[test]
fn replacing_every_disk_in_turn_keeps_the_queue_of_a_stopped_shard() {
    run_scenario(1, create_parameters(0), async |cluster| {
        stop_destination(cluster).await;
        submit_old_payment(cluster, 200).await;
        cluster.fabric.set_conditions(LinkConditions {
            latency: Duration::from_millis(75),
            ..LinkConditions::default()
        });
        let nodes = cluster.chain.list_nodes();
        for machine in nodes[3..].chunks(3).chain([&nodes[..1]]) {
            restart_nodes(cluster, machine, Fault::WipeDisk).await;
        }
        cluster.fabric.set_conditions(LinkConditions::default());
        let master_height = cluster.get_master_state().height;
        start_destination(cluster);
        let is_read = || crate::get_header(cluster, DESTINATION).master_ref >= master_height;
        (cluster.wait_until("the queue is read", 15_000, is_read)).await;
    });
}

#[test]
fn damaged_slice_is_repaired_at_a_start_and_while_running() {
    for delay_ms in [0, 12_000] {
        run_scenario(2, create_parameters(0), async |cluster| {
            stop_destination(cluster).await;
            let payment = submit_old_payment(cluster, 100).await;
            let nodes = list_running_replicas(cluster, SOURCE);
            for &node in &nodes {
                assert!(damage_log(cluster, node, &get_recipient().0) > 0);
                match delay_ms {
                    0 => restart_nodes(cluster, &[node], Fault::Kill).await,
                    _ => cluster.sleep_ms(delay_ms).await,
                }
            }
            cluster.inject_fault(&nodes, Fault::Kill, 1).await;
            start_destination(cluster);
            wait_for_answer(cluster, payment, PaymentStatus::Settled, 20_000).await;
        });
    }
}

#[test]
fn data_that_only_the_archive_has_stalls_the_shard_visibly_until_the_archiver_returns() {
    for is_master_block in [true, false] {
        let directory = ArchiveDirectory::new();
        run_scenario(3, create_parameters(1), async |cluster| {
            directory.start_archiver(cluster, 0);
            stop_destination(cluster).await;
            // A restart then continues from a later checkpoint than the damaged master block.
            submit_old_payment(cluster, 140).await;
            cluster.kill_node(cluster.chain.topology.list_archivers()[0]);
            let nodes = cluster.chain.list_nodes();
            let verifier = cluster.chain.list_verifiers(SOURCE)[0];
            let master = cluster.get_node(verifier).unwrap().master;
            let height = crate::get_header(cluster, DESTINATION).master_ref + 2;
            let pattern = match is_master_block {
                true => master.read_block(height).await.unwrap().block.state_hash.0,
                false => get_recipient().0,
            };
            for &node in &nodes {
                damage_log(cluster, node, &pattern);
                cluster.start_node(node);
            }
            let is_stalled = |shard: ShardId| {
                let summary = MasterSummary::from_state(&cluster.get_master_state(), false);
                summary.shards[shard.index()].is_queue_stalled
            };
            cluster.wait_for_blocks(8, 20_000).await;
            assert_event(cluster, "attempt aborted missing_slice");
            assert!(is_stalled(DESTINATION) && !is_stalled(SOURCE));
            let reason = (cluster.get_node(verifier).unwrap().check_readiness()).unwrap_err();
            let expected = match is_master_block {
                true => format!("master block {height},"),
                false => "outgoing slices".into(),
            };
            assert!(reason.contains(&expected), "{reason}");

            directory.start_archiver(cluster, 0);
            (cluster.wait_until("the queue is read", 5_000, || !is_stalled(DESTINATION))).await;
        });
    }
}

#[test]
fn damaged_unarchived_block_is_repaired_before_its_verifier_is_ready() {
    let directory = ArchiveDirectory::new();
    run_scenario(4, create_parameters(1), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        submit_old_payment(cluster, 80).await;
        for node in list_running_replicas(cluster, SOURCE) {
            assert!(damage_log(cluster, node, &get_recipient().0) > 0);
            restart_nodes(cluster, &[node], Fault::Kill).await;
        }
        directory.start_archiver(cluster, 0);
        directory.assert_complete(cluster).await;
    });
}

#[test]
fn verifier_that_gains_a_shard_copies_what_the_archiver_of_that_shard_lacks() {
    let directory = ArchiveDirectory::new();
    let create_role = |shard| Role::Archiver {
        shards: Some([shard].into_iter().collect()),
    };
    let parameters = ChainParameters {
        validator_count: 2,
        committee_size: 1,
        history_roles: [SOURCE, DESTINATION].map(create_role).into(),
        ..ChainParameters::default()
    };
    run_scenario(5, parameters, async |cluster| {
        directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        cluster.wait_for_blocks(80, 60_000).await;
        change_epoch(cluster, &[RotateCommittees, ReplaceCollator(0)]).await;
        change_epoch(cluster, &[ReplaceCollator(1)]).await;
        wait_for_release(cluster).await;
        directory.start_archiver(cluster, 1);
        directory.assert_complete(cluster).await;
    });
}

/// Waits until the members of the previous epoch have stopped their replicas.
async fn wait_for_release(cluster: &Cluster) {
    let is_released = || {
        cluster
            .get_master_state()
            .get_membership()
            .previous
            .is_none()
    };
    (cluster.wait_until("the previous members are released", 60_000, is_released)).await;
}

#[test]
fn successor_of_the_only_validator_waits_for_its_report() {
    let directory = ArchiveDirectory::new();
    let parameters = ChainParameters {
        validator_count: 1,
        committee_size: 1,
        history_roles: vec![Role::Archiver { shards: None }],
        ..ChainParameters::default()
    };
    run_scenario(6, parameters, async |cluster| {
        directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        directory.wait_until_archived(cluster, 10_000).await;
        directory.start_outage();
        cluster.wait_for_blocks(80, 60_000).await;
        change_epoch(cluster, &[ReplaceCollator(0)]).await;
        cluster.set_filter(|delivery| {
            (delivery.channel != Channel::Storage).then_some(delivery.payload)
        });
        let signed = cluster.sign_member_changes(&[ReplaceValidator(0), ReplaceCollator(1)]);
        assert!(cluster.commit_config_change(&signed, 5_000).await);
        cluster.wait_for_blocks(15, 20_000).await;
        assert!(cluster.get_master_state().handover.pending.is_some());
        cluster.clear_filter();
        cluster.wait_for_activation(10_000).await;
        wait_for_release(cluster).await;
        directory.end_outage();
        directory.assert_complete(cluster).await;
    });
}

/// Rewrites the log of the stopped `node` without coverage and floor records, as `recover apply` does.
async fn remove_floor_records(cluster: &Cluster, node: NodeId) {
    const FLOOR_KINDS: [u8; 2] = [21, 22];
    let disk = Arc::new(cluster.get_disk(node));
    let open_store = || {
        let (runtime, chain_id) = (cluster.runtime.clone(), cluster.chain.chain_id);
        Store::open(runtime, disk.clone(), chain_id, Default::default()).unwrap()
    };
    let ((store, records), mut payloads) = (open_store(), Vec::new());
    for (key, location) in records
        .iter()
        .filter(|(key, _)| !FLOOR_KINDS.contains(&key.kind))
    {
        payloads.push((*key, store.read(*location).await.unwrap()));
    }
    store.close().await.unwrap();
    let is_state_file = |name: &String| {
        ["snapshot.", "changes.", "addresses."]
            .iter()
            .any(|kind| name.starts_with(kind))
    };
    for name in (disk.list_files().unwrap().iter()).filter(|name| !is_state_file(name)) {
        disk.remove_file(name).unwrap();
    }
    let (store, _) = open_store();
    for (key, payload) in payloads {
        store.append(key, payload);
    }
    store.mark_complete().await.unwrap();
    store.close().await.unwrap();
}

#[test]
fn verifiers_that_all_lack_a_floor_keep_their_unarchived_blocks() {
    let directory = ArchiveDirectory::new();
    run_scenario(7, create_archived_parameters(), async |cluster| {
        let nodes = cluster.chain.list_nodes();
        directory.start_archiver(cluster, 0);
        warm_up(cluster, Default::default()).await;
        for _ in 0..3 {
            wait_for_pruning(cluster).await;
        }
        cluster.kill_node(cluster.chain.topology.list_archivers()[0]);
        cluster.wait_for_blocks(20, 20_000).await;
        nodes.iter().for_each(|node| cluster.kill_node(*node));
        for node in &nodes {
            remove_floor_records(cluster, *node).await;
        }
        restart_nodes(cluster, &nodes, Fault::Kill).await;
        for node in nodes {
            restart_nodes(cluster, &[node], Fault::WipeDisk).await;
        }
        directory.start_archiver(cluster, 0);
        directory.assert_complete(cluster).await;
    });
}

#[test]
fn acknowledgements_of_another_shard_do_not_restart_a_scrub() {
    let parameters = ChainParameters {
        verifiers_per_validator: 1,
        disk_budgets_bytes: vec![ChainParameters::SMALL_DISK_BUDGET_BYTES],
        ..create_parameters(1)
    };
    run_scenario(8, parameters, async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        submit_old_payment(cluster, 40).await;
        let (_, network) = cluster.start_process(cluster.chain.topology.list_archivers()[0]);
        let verifier = cluster.chain.list_verifiers(SOURCE)[0];
        for block_index in 0..15 {
            let progress = ArchiveProgress {
                epoch: 1,
                master_height: cluster.get_master_state().height - 1,
                shards: [(DESTINATION, Default::default())].into(),
                ..ArchiveProgress::default()
            };
            network.send(verifier, Channel::ArchiveProgress, encode(&progress).into());
            if block_index == 3 {
                assert!(damage_log(cluster, verifier, &get_recipient().0) > 0);
            }
            cluster.wait_for_blocks(1, 5_000).await;
        }
        let node = cluster.get_node(verifier).unwrap();
        assert!(node.store.count_damaged_records() > 0);
        assert_eq!(node.check_readiness(), Ok(()));
    });
}

#[test]
fn destination_reads_a_slice_from_the_archive_while_its_source_has_no_replica() {
    let directory = ArchiveDirectory::new();
    let parameters = ChainParameters {
        validator_count: 5,
        committee_size: 1,
        verifiers_per_validator: 1,
        ..create_parameters(1)
    };
    run_scenario(9, parameters, async |cluster| {
        directory.start_archiver(cluster, 0);
        stop_destination(cluster).await;
        cluster.kill_node(cluster.chain.list_verifiers(DESTINATION)[0]);
        submit_old_payment(cluster, 20).await;
        let account_count = crate::get_header(cluster, DESTINATION).account_count;
        for node in list_running_replicas(cluster, SOURCE) {
            cluster.kill_node(node);
        }
        cluster.start_node(cluster.chain.list_verifiers(DESTINATION)[0]);
        cluster.start_node(cluster.chain.list_collators(DESTINATION)[1]);
        let is_credited = || crate::get_header(cluster, DESTINATION).account_count > account_count;
        (cluster.wait_until("the credit is final", 20_000, is_credited)).await;
    });
}
