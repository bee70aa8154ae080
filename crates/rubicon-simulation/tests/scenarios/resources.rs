//! Bounds on the memory and disk that a peer or an unsynced shard can make a replica use.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use rubicon_network::{Channel, simulated::Delivery};
use rubicon_replica::protocol::{BlockResponse, CompactSlice, Request, Response};
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_store::{RecordKey, Store};
use rubicon_types::{Header, NodeId, ShardId, decode, encode};

use crate::byzantine::decode_request;
use crate::sync::{execute_largest_payments, wait_for_pruning, wait_until_ready};
use crate::{DESTINATION, SOURCE, create_pruning_parameters, warm_up};

/// The kinds of log records in `rubicon-replica`'s `archive.rs`.
pub const BLOCK_KIND: u8 = 17;
const SLICE_KIND: u8 = 19;

pub fn list_records(cluster: &Cluster, id: NodeId, kind: u8, shard: ShardId) -> Vec<RecordKey> {
    let disk = Arc::new(cluster.get_disk(id).fork_durable());
    let (_, records) = Store::open_read_only(disk, cluster.chain.chain_id).unwrap();
    let keys = records.into_iter().map(|(key, _)| key);
    keys.filter(|key| (key.kind, key.shard) == (kind, shard.0))
        .collect()
}

#[test]
fn repeated_requests_for_recent_slices_become_service_work() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        let (_, network) = cluster.start_process(verifiers[0]);
        let height = cluster.get_height(SOURCE);
        let lookups = Bytes::from(encode(&Request::Slices {
            destination: DESTINATION,
            sources: vec![(SOURCE, height); 1024],
        }));
        let send_request = |request| {
            network.request(
                verifiers[1],
                Channel::ShardData,
                request,
                Duration::from_secs(10),
            )
        };
        // The allowance's burst covers 16,384 lookups, and the service rate 4,096 per second.
        let responses = join_all((0..100).map(|_| send_request(lookups.clone()))).await;
        let count_lookups = |bytes: Bytes| match decode(&bytes).unwrap() {
            Response::<Vec<Option<CompactSlice>>>::Found(slices) => slices.len(),
            _ => 0,
        };
        let lookup_count: usize = responses.into_iter().flatten().map(count_lookups).sum();
        assert!(
            (16_384..24_000).contains(&lookup_count),
            "lookup_count is {lookup_count}"
        );

        cluster.sleep_ms(1_000).await;
        let (shard, height) = (SOURCE, cluster.get_height(SOURCE));
        let response = send_request(encode(&Request::Block { shard, height }).into()).await;
        let response = decode::<Response<BlockResponse>>(&response.unwrap());
        assert!(matches!(response, Ok(Response::Found(_))));
        cluster.start_node(verifiers[0]);
    });
}

#[test]
fn waiting_slice_requests_of_one_peer_hold_at_most_32_mib() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        execute_largest_payments(cluster, 20).await;
        let blocks = cluster.history.list_blocks(SOURCE);
        let mut headers = blocks.iter().map(|block| &block.block.header);
        let large_height = headers
            .find(|header| header.external_count > 0)
            .unwrap()
            .height;
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        let (_, network) = cluster.start_process(verifiers[0]);
        cluster.wait_for_blocks(1, 10_000).await;
        // Each response holds the large slice while it waits for a block that is not final.
        let request = encode(&Request::Slices {
            destination: DESTINATION,
            sources: vec![
                (SOURCE, large_height),
                (SOURCE, cluster.get_height(SOURCE) + 2),
            ],
        });
        let timeout = Duration::from_secs(10);
        let send_request = |_| {
            network.request(
                verifiers[1],
                Channel::ShardData,
                request.clone().into(),
                timeout,
            )
        };
        let responses = join_all((0..200).map(send_request)).await;
        let held_bytes: usize = responses
            .into_iter()
            .flat_map(|bytes| decode::<Option<Vec<Option<CompactSlice>>>>(&bytes.unwrap()).unwrap())
            .flatten()
            .flatten()
            .map(|slice| slice.expanded_length as usize)
            .sum();
        assert!(
            (31 << 20..=32 << 20).contains(&held_bytes),
            "held_bytes is {held_bytes}"
        );
        cluster.start_node(verifiers[0]);
    });
}

/// Blanks `id`'s snapshot requests for `SOURCE`, which are then answered as if there were no snapshot.
fn refuse_snapshot(id: NodeId, delivery: Delivery) -> Bytes {
    match decode_request(&delivery) {
        Some(Request::Snapshot { shard: SOURCE, .. }) if delivery.origin == id => Bytes::new(),
        _ => delivery.payload,
    }
}

#[test]
fn unsynced_shard_does_not_stop_pruning() {
    for (fault, duration_ms) in [(Fault::WipeDisk, 1), (Fault::Kill, 45_000)] {
        run_scenario(1, create_pruning_parameters(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            wait_for_pruning(cluster).await;
            cluster.wait_for_blocks(40, 60_000).await;
            let verifiers = cluster.chain.list_verifiers(SOURCE);
            let id = verifiers[0];
            cluster.set_filter(move |delivery| Some(refuse_snapshot(id, delivery)));
            cluster
                .inject_fault(&verifiers[..1], fault, duration_ms)
                .await;
            cluster.wait_for_blocks(150, 150_000).await;
            let is_synced = |shard: ShardId| {
                let replica = cluster.get_replica(verifiers[0], shard).unwrap();
                replica.watch_status().borrow().is_synced
            };
            assert_eq!([SOURCE, DESTINATION].map(is_synced), [false, true]);
            // The blocks that failed downloads have logged are pruned too.
            for shard in [SOURCE, DESTINATION] {
                let block_count = list_records(cluster, id, BLOCK_KIND, shard).len();
                assert!(
                    block_count < 60,
                    "the log has {block_count} blocks of shard {shard}"
                );
            }
            cluster.clear_filter();
            wait_until_ready(cluster, verifiers[0], 10_000).await;
        });
    }
}

#[test]
fn unsynced_shard_keeps_the_slices_that_a_stopped_destination_needs() {
    run_scenario(1, create_pruning_parameters(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let wait_for_source_blocks = async |block_count: u64| {
            let height = cluster.get_height(SOURCE) + block_count;
            let is_reached = || cluster.get_height(SOURCE) >= height;
            cluster
                .wait_until("the source advances", block_count * 2_000, is_reached)
                .await;
        };
        wait_for_source_blocks(30).await;
        // Without proposals the destination finalizes nothing, so its inbound slices stay needed.
        let id = cluster.chain.list_verifiers(SOURCE)[0];
        cluster.set_filter(move |delivery| {
            let is_proposal = [Channel::Proposal, Channel::Batch].contains(&delivery.channel)
                && delivery.payload.first() == Some(&DESTINATION.0);
            (!is_proposal).then(|| refuse_snapshot(id, delivery))
        });
        let first_height = cluster.get_height(SOURCE) + 1;
        cluster.submit_payment(SOURCE, &[cluster.chain.get_address(DESTINATION, 0)], 1);
        wait_for_source_blocks(4).await;
        let blocks = cluster.history.list_blocks(SOURCE);
        let mut headers = blocks.iter().map(|block| &block.block.header);
        let is_needed = |header: &&Header| {
            header.height >= first_height && header.destinations.contains(DESTINATION)
        };
        let height = headers.find(is_needed).unwrap().height;

        // The restarted replica has the block in its log, but no state to which it applies.
        let store = cluster.get_node(id).unwrap().store;
        for snapshot_height in store.list_snapshots(SOURCE.0) {
            store
                .delete_snapshot(SOURCE.0, snapshot_height)
                .await
                .unwrap();
        }
        let last_segment = store.current_segment();
        cluster.inject_fault(&[id], Fault::Kill, 1).await;
        let has_pruned = || {
            cluster
                .get_node(id)
                .is_some_and(|node| node.store.first_segment() > last_segment)
                // Until a download has started, pruning copies the whole block forward.
                && (list_records(cluster, id, BLOCK_KIND, SOURCE).iter())
                    .all(|key| key.height != height)
        };
        cluster
            .wait_until("the block is pruned", 200_000, has_pruned)
            .await;
        assert!(
            cluster
                .get_replica(id, SOURCE)
                .unwrap()
                .watch_status()
                .borrow()
                .final_height
                < height
        );
        let slices = list_records(cluster, id, SLICE_KIND, SOURCE);
        assert!(
            slices
                .iter()
                .any(|key| (key.height, key.hash.0[0]) == (height, DESTINATION.0))
        );
        cluster.clear_filter();
        wait_until_ready(cluster, id, 30_000).await;
    });
}

#[test]
fn log_stops_growing_while_a_committee_lacks_its_quorum() {
    let parameters = ChainParameters {
        validator_count: 7,
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        cluster.stop_traffic();
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        cluster.start_fault(&verifiers[2..], Fault::Kill, 100_000);
        let count_blocks = || list_records(cluster, verifiers[0], BLOCK_KIND, SOURCE).len();
        cluster.sleep_ms(30_000).await;
        let (height, block_count) = (cluster.get_height(SOURCE), count_blocks());
        cluster.sleep_ms(60_000).await;
        assert_eq!(cluster.get_height(SOURCE), height);
        let added_count = count_blocks() - block_count;
        assert!(
            added_count <= 3,
            "without a committee's quorum, the log grew by {added_count} blocks of one height"
        );
    });
}
