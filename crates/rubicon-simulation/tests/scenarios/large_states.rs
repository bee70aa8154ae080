//! Failures while a replica replaces a state that is too large to hold twice.

use std::{collections::BTreeMap, time::Duration};

use rubicon_client::proto::PaymentStatus;
use rubicon_network::{Channel, simulated::Delivery};
use rubicon_replica::protocol::{Request, SnapshotOffer, SnapshotRequest};
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_store::Disk;
use rubicon_types::{Address, Hash, NodeId, absence::compute_key, decode, encode};

use crate::{
    SOURCE, assert_event,
    byzantine::decode_request,
    sync::{wait_for_pruning, wait_until_ready},
    wait_for_answer, warm_up,
};

const ACCOUNT_COUNT: usize = 100_000;
const RELEASE: &str = "released the state for a download";

/// Runs `script` with a verifier that is paused for longer than its peers keep their blocks.
fn run_with_absent_verifier(script: impl AsyncFnOnce(&Cluster, NodeId)) {
    let parameters = ChainParameters {
        shard_count: 1,
        accounts_per_shard: ACCOUNT_COUNT,
        disk_budgets_bytes: vec![ChainParameters::SMALL_DISK_BUDGET_BYTES],
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        wait_for_pruning(cluster).await;
        let id = cluster.chain.list_verifiers(SOURCE)[0];
        cluster.start_fault(&[id], Fault::Pause, 50_000);
        script(cluster, id).await;
    });
}

/// Drops the requests of `id` that `is_denied` selects.
fn deny_requests(cluster: &Cluster, id: NodeId, is_denied: fn(&Request) -> bool) {
    cluster.set_filter(move |delivery: Delivery| {
        let request = decode_request(&delivery).filter(|_| delivery.origin == id);
        (!request.as_ref().is_some_and(is_denied)).then_some(delivery.payload)
    });
}

async fn wait_for_event(cluster: &Cluster, name: &str, count: u64) {
    let has_occurred = || cluster.get_event_count(name) >= count;
    cluster.wait_until(name, 300_000, has_occurred).await;
}

fn is_chunk_or_records_request(request: &Request) -> bool {
    matches!(
        request,
        Request::Records { .. }
            | Request::Snapshot {
                request: SnapshotRequest::Chunk { .. },
                ..
            }
    )
}

#[test]
fn state_is_released_for_a_download_and_read_again_if_that_fails() {
    run_with_absent_verifier(async |cluster, id| {
        deny_requests(cluster, id, is_chunk_or_records_request);
        let recovery_count = cluster.get_event_count("recovered from disk");
        wait_for_event(cluster, RELEASE, 1).await;
        cluster.sleep_ms(100).await;
        let replica = cluster.get_replica(id, SOURCE).unwrap();
        let height = replica.watch_status().borrow().final_height;
        assert!(replica.lock_state().await.is_none());
        wait_for_event(cluster, "recovered from disk", recovery_count + 1).await;
        assert_eq!(replica.watch_status().borrow().final_height, height);
        cluster.clear_filter();
        wait_until_ready(cluster, id, 60_000).await;
    });
}

#[test]
fn download_is_repeated_if_the_disk_has_lost_the_released_state() {
    run_with_absent_verifier(async |cluster, id| {
        deny_requests(cluster, id, is_chunk_or_records_request);
        wait_for_event(cluster, RELEASE, 1).await;
        let disk = cluster.get_disk(id);
        for name in disk.list_files().unwrap() {
            if name.starts_with("snapshot.") || name.starts_with("changes.") {
                (disk.open_file(&name).unwrap().write_at(20, &[0xFF; 8])).unwrap();
            }
        }
        wait_for_event(cluster, "no usable snapshot; syncing from peers", 1).await;
        cluster.clear_filter();
        wait_until_ready(cluster, id, 60_000).await;
        assert_event(cluster, "installed a snapshot");
    });
}

/// Returns the index of an account, and a new address with its key that sorts before it, and after zeros.
fn find_equal_key(cluster: &Cluster) -> (u64, Address) {
    let addresses =
        (0..ACCOUNT_COUNT).map(|index| (cluster.chain.get_address(SOURCE, index), index));
    let accounts = BTreeMap::from_iter(addresses.map(|entry| (compute_key(&entry.0), entry)));
    let find_account = |number: u64| {
        let address = Address(Hash::of(&number.to_le_bytes()).0);
        let (existing, index) = accounts.get(&compute_key(&address))?;
        (address < *existing && rubicon_ledger::find_public_key(address) == address)
            .then_some((*index as u64, address))
    };
    (0..).find_map(find_account).unwrap()
}

#[test]
fn catch_up_that_stops_at_a_damaged_address_offers_no_state_with_a_stale_master_height() {
    run_with_absent_verifier(async |cluster, id| {
        let ((index, address), disk) = (find_equal_key(cluster), cluster.get_disk(id));
        let first_height = cluster.get_height(SOURCE);
        cluster.wait_for_blocks(20, 20_000).await;
        let payment = cluster.submit_payment(SOURCE, &[address], 1_000);
        wait_for_answer(cluster, payment, PaymentStatus::Settled, 10_000).await;
        let file = disk.open_file("addresses.v5.000").unwrap();
        file.write_at(32 * index, &[0; 32]).unwrap();
        deny_requests(cluster, id, |request| {
            matches!(
                request,
                Request::Addresses { .. } | Request::Snapshot { .. }
            )
        });
        wait_for_event(cluster, "refused a block record", 1).await;
        let replica = cluster.get_replica(id, SOURCE).unwrap();
        let height = replica.watch_status().borrow().final_height;
        assert!(height > first_height + 10, "{height}");

        let standby = cluster.chain.list_collators(SOURCE)[1];
        let (_, network) = cluster.start_process(standby);
        let has_offer = async || {
            let (shard, request) = (SOURCE, SnapshotRequest::Manifest);
            let payload = encode(&Request::Snapshot { shard, request }).into();
            let response = network.request(id, Channel::ShardData, payload, Duration::from_secs(5));
            let offer: Option<SnapshotOffer> = decode(&response.await.unwrap()).unwrap();
            offer.is_some()
        };
        assert!(!has_offer().await);
        cluster.clear_filter();
        wait_until_ready(cluster, id, 60_000).await;
        assert!(has_offer().await);
        cluster.inject_fault(&[standby], Fault::Kill, 1).await;
    });
}
