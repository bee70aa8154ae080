//! States that are larger than the log: their snapshots, change files and address files.

use std::collections::BTreeSet;

use rubicon_admission::PaymentQuery;
use rubicon_client::proto::PaymentStatus;
use rubicon_ledger::{Action, PaymentContent};
use rubicon_replica::ReplayError;
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_store::{Disk, MemoryDisk};
use rubicon_types::{Address, Hash, NodeId};

use crate::{
    SOURCE, assert_event,
    batches::open_stored_chain,
    create_pruning_parameters,
    sync::{wait_for_pruning, wait_until_ready},
    wait_for_answer, warm_up,
};

const ACCOUNT_COUNT: usize = 12_000;
const ADDRESS_FILE: &str = "addresses.v5.000";
const INSTALLATION: &str = "installed a snapshot";

/// Runs `script` once every node has a snapshot and later change files, under traffic that opens accounts.
fn run_with_change_files(seed: u64, script: impl AsyncFnOnce(&Cluster)) {
    let parameters = ChainParameters {
        shard_count: 2,
        accounts_per_shard: ACCOUNT_COUNT,
        ..create_pruning_parameters()
    };
    run_scenario(seed, parameters, async |cluster| {
        let create_address =
            |index: u64| rubicon_ledger::find_public_key(Address(Hash::of(&index.to_le_bytes()).0));
        let traffic = Traffic {
            hot_accounts: (0..2_000).map(create_address).collect(),
            hot_percent: 20,
            ..Traffic::default()
        };
        warm_up(cluster, traffic).await;
        wait_for_pruning(cluster).await;
        let has_files = |id| {
            let store = cluster.get_node(id).unwrap().store;
            let (heights, files) = (
                store.list_snapshots(SOURCE.0),
                store.list_change_files(SOURCE.0),
            );
            let is_later = |height: &u64| files.iter().any(|id| id.first_height > *height);
            heights.last().is_some_and(is_later)
        };
        let condition = || cluster.chain.list_nodes().into_iter().all(has_files);
        (cluster.wait_until("every node has change files", 60_000, condition)).await;
        script(cluster).await;
    });
}

fn list_files(disk: &MemoryDisk, prefix: &str) -> Vec<String> {
    let mut names = disk.list_files().unwrap();
    names.retain(|name| name.starts_with(prefix));
    names
}

fn read_file(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    (disk.open_file(name).unwrap().read_at(0, usize::MAX)).unwrap()
}

/// Inverts one byte in every `stride` bytes of the first `length`.
fn damage_file(disk: &MemoryDisk, name: &str, length: usize, stride: usize) {
    let mut bytes = read_file(disk, name);
    (bytes.iter_mut().take(length).step_by(stride)).for_each(|byte| *byte ^= 0xFF);
    disk.open_file(name).unwrap().write_at(0, &bytes).unwrap();
}

async fn wait_until_all_ready(cluster: &Cluster) {
    for id in cluster.chain.list_nodes() {
        wait_until_ready(cluster, id, 10_000).await;
    }
    cluster.wait_for_blocks(3, 10_000).await;
}

fn get_verifier(cluster: &Cluster) -> NodeId {
    cluster.chain.list_verifiers(SOURCE)[0]
}

#[test]
fn pruning_writes_change_files_and_snapshots_follow_their_size() {
    run_with_change_files(1, async |cluster| {
        let disk = cluster.get_disk(get_verifier(cluster));
        let opening_addresses = read_file(&disk, ADDRESS_FILE);
        let (mut written_files, mut max_file_count) = (BTreeSet::new(), 0);
        for _ in 0..600 {
            cluster.sleep_ms(500).await;
            let names = [
                list_files(&disk, "snapshot.v5.000"),
                list_files(&disk, "changes.v5.000"),
            ];
            max_file_count = max_file_count.max(names[1].len());
            let add_length = |name: String| (read_file(&disk, &name).len(), name);
            written_files.extend(names.concat().into_iter().map(add_length));
        }
        let list_lengths = |prefix: &str| {
            let files = written_files
                .iter()
                .filter(|(_, name)| name.starts_with(prefix));
            Vec::from_iter(files.map(|(length, _)| *length))
        };
        let (snapshots, change_files) = (list_lengths("snapshot"), list_lengths("changes"));
        assert!(snapshots.len() > 2, "{snapshots:?}");
        // The first snapshot precedes these change files.
        let later_snapshot_bytes: usize = snapshots[1..].iter().sum();
        assert!(
            later_snapshot_bytes <= 12 * change_files.iter().sum::<usize>(),
            "{written_files:?}"
        );
        assert!(
            max_file_count < change_files.len(),
            "no change file was deleted"
        );
        let addresses = read_file(&disk, ADDRESS_FILE);
        assert!(
            addresses.len() > opening_addresses.len() && addresses.starts_with(&opening_addresses)
        );
    });
}

#[test]
fn every_node_restarts_from_its_change_files_after_a_power_loss() {
    for seed in 1..=3 {
        run_with_change_files(seed, async |cluster| {
            (cluster.inject_fault(&cluster.chain.list_nodes(), Fault::PowerLoss, 100)).await;
            wait_until_all_ready(cluster).await;
            assert_eq!(cluster.get_event_count(INSTALLATION), 0);
        });
    }
}

#[test]
fn disk_that_fails_at_any_write_of_a_state_file_needs_no_download() {
    run_with_change_files(1, async |cluster| {
        let id = get_verifier(cluster);
        for prefix in ["changes.", "snapshot."] {
            for operation_count in 0..12 {
                cluster.fail_disk_at_file(id, prefix, operation_count);
                let has_failed = || cluster.get_node(id).is_none();
                cluster
                    .wait_until("the disk fails", 200_000, has_failed)
                    .await;
                cluster.inject_fault(&[id], Fault::PowerLoss, 1).await;
                wait_until_ready(cluster, id, 10_000).await;
            }
        }
        assert_eq!(cluster.get_event_count(INSTALLATION), 0);
        assert_eq!(cluster.get_event_count("address file is damaged"), 0);
    });
}

#[test]
fn damaged_change_files_or_a_lost_address_file_cost_a_download() {
    for prefix in ["changes.v5.000", ADDRESS_FILE] {
        run_with_change_files(1, async |cluster| {
            let (id, disk) = (
                get_verifier(cluster),
                cluster.get_disk(get_verifier(cluster)),
            );
            // The opening state and its change files then no longer reach the log.
            let has_rotated = || {
                cluster
                    .get_node(id)
                    .unwrap()
                    .store
                    .list_snapshots(SOURCE.0)
                    .len()
                    == 2
            };
            cluster
                .wait_until("a second snapshot", 200_000, has_rotated)
                .await;
            cluster.sleep_ms(15_000).await;
            cluster.kill_node(id);
            for name in list_files(&disk, prefix) {
                match prefix {
                    ADDRESS_FILE => disk.remove_file(&name).unwrap(),
                    _ => damage_file(&disk, &name, 900, 899),
                }
            }
            cluster.start_node(id);
            wait_until_all_ready(cluster).await;
            assert_event(cluster, INSTALLATION);
        });
    }
}

#[test]
fn short_address_file_keeps_the_snapshots_until_it_is_restored() {
    run_with_change_files(1, async |cluster| {
        let (id, disk) = (
            get_verifier(cluster),
            cluster.get_disk(get_verifier(cluster)),
        );
        cluster.kill_node(id);
        cluster.remove_opening_states(id);
        let (addresses, snapshots) = (
            read_file(&disk, ADDRESS_FILE),
            list_files(&disk, "snapshot.v5.000"),
        );
        disk.remove_file(ADDRESS_FILE).unwrap();
        cluster.set_filter(move |delivery| (delivery.recipient != id).then_some(delivery.payload));
        cluster.start_node(id);
        let has_no_state = || cluster.get_event_count("no usable snapshot; syncing from peers") > 0;
        (cluster.wait_until("the recovery fails", 5_000, has_no_state)).await;
        cluster.kill_node(id);
        assert_eq!(list_files(&disk, "snapshot.v5.000"), snapshots);

        (disk
            .create_file(ADDRESS_FILE)
            .unwrap()
            .write_at(0, &addresses))
        .unwrap();
        cluster.clear_filter();
        cluster.start_node(id);
        wait_until_all_ready(cluster).await;
        assert_eq!(cluster.get_event_count(INSTALLATION), 0);
    });
}

#[test]
fn older_snapshot_and_the_change_files_replace_a_damaged_snapshot() {
    run_with_change_files(1, async |cluster| {
        let (id, disk) = (
            get_verifier(cluster),
            cluster.get_disk(get_verifier(cluster)),
        );
        let has_rotated = || list_files(&disk, "snapshot.v5.000").len() == 2;
        cluster
            .wait_until("a second snapshot", 200_000, has_rotated)
            .await;
        cluster.sleep_ms(15_000).await;
        cluster.kill_node(id);
        let newest = list_files(&disk, "snapshot.v5.000").pop().unwrap();
        damage_file(&disk, &newest, usize::MAX, 20_000);
        cluster.start_node(id);
        wait_until_all_ready(cluster).await;
        assert_event(cluster, "skipped a damaged snapshot");
        assert_eq!(cluster.get_event_count(INSTALLATION), 0);
    });
}

/// The scenario's final checks compare every block and answer with the audit's.
#[test]
fn addresses_that_are_damaged_while_a_replica_runs_are_fetched_again() {
    for seed in 1..=2 {
        run_with_change_files(seed, async |cluster| {
            let collators = cluster.chain.list_collators(SOURCE);
            // A stride of 32 damages every address. The other damages one that no payment may use.
            for stride in [32, usize::MAX] {
                for id in [get_verifier(cluster), collators[0], collators[1]] {
                    let disk = cluster.get_disk(id);
                    let expected = read_file(&disk, ADDRESS_FILE);
                    damage_file(&disk, ADDRESS_FILE, 32 * 2_048, stride);
                    let is_repaired = || read_file(&disk, ADDRESS_FILE).starts_with(&expected);
                    cluster
                        .wait_until("the file is repaired", 65_000, is_repaired)
                        .await;
                    wait_until_all_ready(cluster).await;
                }
            }
            assert_eq!(cluster.get_event_count(INSTALLATION), 0);
        });
    }
}

/// A lookup misses the account of a damaged address, and a missing sender has used no sequence number.
#[test]
fn damaged_address_of_a_sender_makes_no_settled_payment_expired() {
    run_with_change_files(1, async |cluster| {
        cluster.stop_traffic();
        let key = &cluster.chain.accounts[SOURCE.index()][0];
        let action = Action::SetForwarding {
            target: key.address(),
            share_basis_points: 0,
        };
        let content = PaymentContent {
            expires_at_ms: cluster.runtime.now_ms() + 4_000,
            ..cluster.create_content(key, action)
        };
        let payment = cluster.submit_content(&content, key);
        wait_for_answer(cluster, payment, PaymentStatus::Settled, 4_000).await;
        cluster.sleep_ms(5_000).await;
        let owner = cluster.get_owner(SOURCE);
        damage_file(&cluster.get_disk(owner), ADDRESS_FILE, usize::MAX, 32);
        let admissions = cluster.get_node(owner).unwrap().admissions;
        let query = PaymentQuery::Payment(cluster.sign_content(&content, key));
        let admission = admissions.find_admission(SOURCE).unwrap();
        let status = (admission.get_status(&query).await).map(|result| result.status());
        assert_event(cluster, "address file is damaged");
        assert!(
            matches!(
                status,
                Err(_) | Ok(PaymentStatus::Debited | PaymentStatus::Settled)
            ),
            "{status:?}"
        );
    });
}

#[test]
fn offline_tool_follows_the_change_files_and_refuses_a_damaged_address() {
    run_with_change_files(1, async |cluster| {
        let id = cluster.get_owner(SOURCE);
        // Without inbound messages, a block's replay needs no other shard.
        cluster.stop_traffic();
        cluster.wait_for_blocks(6, 10_000).await;
        let height = cluster.get_height(SOURCE) - 1;
        let mut chain = open_stored_chain(cluster, id).await;
        chain.load_genesis_state = rubicon_archive::create_opening_loader(Vec::new());
        let report = chain.replay_block(SOURCE, height, None).await.unwrap();
        assert!(report.header.account_count > ACCOUNT_COUNT as u64);

        damage_file(&cluster.get_disk(id), ADDRESS_FILE, 1, 1);
        let result = chain.replay_block(SOURCE, height, None).await;
        assert!(
            matches!(result, Err(ReplayError::MissingState(SOURCE))),
            "{result:?}"
        );
    });
}
