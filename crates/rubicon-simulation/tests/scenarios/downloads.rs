//! Downloads of a shard's state, and the blocks that become final meanwhile.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_client::proto::PaymentStatus;
use rubicon_engine::{ChunkId, Column, Manifest};
use rubicon_ledger::{Action, Recipient};
use rubicon_network::{
    Channel,
    simulated::{Delivery, DeliveryKind},
};
use rubicon_replica::protocol::{
    BlockResponse, BlockWithBatches, ChunkPiece, Request, SnapshotOffer, SnapshotRequest,
};
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_types::{Header, NodeId, SecretKey, decode, encode};

use crate::{
    DESTINATION, SOURCE,
    byzantine::decode_request,
    resources::{BLOCK_KIND, list_records},
    slow_restarts::set_round_trip,
    sync::wait_until_ready,
    wait_for_answer, warm_up,
};

/// Four chunks in each column, and 3.7 MB in all.
const ACCOUNT_COUNT: u64 = 65_536;
const STATE_BYTES: u64 = 57 * ACCOUNT_COUNT;

fn create_large_parameters() -> ChainParameters {
    ChainParameters {
        shard_count: 1,
        accounts_per_shard: ACCOUNT_COUNT as _,
        ..ChainParameters::default()
    }
}

pub(crate) fn decode_snapshot_header(payload: &[u8]) -> Option<Header> {
    let offer = decode::<Option<SnapshotOffer>>(payload).ok()??;
    Some(Manifest::decode(&offer.manifest).ok()?.header().clone())
}

pub(crate) fn decode_chunk_piece(delivery: &Delivery) -> Option<ChunkPiece> {
    let piece = decode::<Option<ChunkPiece>>(&delivery.payload).ok()??;
    // An offer has the same layout.
    decode_snapshot_header(&delivery.payload)
        .is_none()
        .then_some(())?;
    ((delivery.channel, delivery.kind) == (Channel::ShardData, DeliveryKind::Response)
        && (piece.bytes.len() as u64..1 << 30).contains(&piece.total_bytes))
    .then_some(piece)
}

fn decode_chunk_request(delivery: &Delivery) -> Option<ChunkId> {
    match decode_request(delivery)? {
        Request::Snapshot {
            request: SnapshotRequest::Chunk { id, offset: 0, .. },
            ..
        } => Some(id),
        _ => None,
    }
}

/// The recipient of each request for a chunk.
type ChunkRequests = Arc<Mutex<Vec<(NodeId, ChunkId)>>>;

/// Wipes a verifier behind a link of `bytes_per_s`, and waits until it requests its first chunk.
/// Every delivery passes through `filter`, whose first argument is that verifier.
async fn start_download(
    cluster: &Cluster,
    bytes_per_s: u64,
    mut filter: impl FnMut(NodeId, Delivery) -> Option<Bytes> + Send + 'static,
) -> (NodeId, ChunkRequests) {
    // An empty disk then needs a snapshot.
    cluster.wait_for_blocks(70, 60_000).await;
    let (joiner, requests) = (
        cluster.chain.list_verifiers(SOURCE)[0],
        ChunkRequests::default(),
    );
    let recorded = requests.clone();
    cluster.set_filter(move |delivery| {
        (recorded.lock())
            .extend(decode_chunk_request(&delivery).map(|id| (delivery.recipient, id)));
        filter(joiner, delivery)
    });
    cluster.fabric.set_downlink_rate(joiner, Some(bytes_per_s));
    // Otherwise it has the addresses already.
    cluster.remove_opening_states(joiner);
    cluster.inject_fault(&[joiner], Fault::WipeDisk, 1).await;
    let has_started = || !requests.lock().is_empty();
    (cluster.wait_until("the download starts", 10_000, has_started)).await;
    (joiner, requests)
}

async fn wait_for_installation(cluster: &Cluster, timeout_ms: u64) {
    let is_installed = || cluster.get_event_count("installed a snapshot") > 0;
    (cluster.wait_until("the snapshot is installed", timeout_ms, is_installed)).await;
}

/// Answers the requests of `joiner` for the blocks up to `pruned_height` as if they were pruned.
fn deny_pruned_blocks(joiner: NodeId, pruned_height: u64, delivery: Delivery) -> Bytes {
    match decode_request(&delivery) {
        Some(
            Request::Block { shard, height }
            | Request::Blocks {
                shard,
                first_height: height,
                ..
            },
            // No log has a block at height 0.
        ) if delivery.origin == joiner && height <= pruned_height => {
            encode(&Request::Block { shard, height: 0 }).into()
        }
        _ => delivery.payload,
    }
}

/// Funds an account that is not in the genesis, and settles a payment from it.
async fn pay_from_new_account(cluster: &Cluster) {
    let key = ((0..=u8::MAX).map(|seed| SecretKey::from_seed(&[seed; 32])))
        .find(|key| key.address().shard(cluster.chain.genesis.shard_count()) == SOURCE)
        .unwrap();
    let payment = cluster.submit_payment(SOURCE, &[key.address()], 1_000);
    wait_for_answer(cluster, payment, PaymentStatus::Settled, 10_000).await;
    let action = Action::Transfers(vec![Recipient {
        address: cluster.chain.get_address(SOURCE, 1),
        amount: 5,
    }]);
    let payment = cluster.submit_content(&cluster.create_content(&key, action), &key);
    wait_for_answer(cluster, payment, PaymentStatus::Settled, 10_000).await;
}

#[test]
fn download_uses_several_providers_and_seventy_percent_of_the_link() {
    const BYTES_PER_S: u64 = 500_000;
    for (seed, round_trip_ms) in [(1, 2), (2, 100)] {
        run_scenario(seed, create_large_parameters(), async |cluster| {
            set_round_trip(cluster, round_trip_ms);
            let (_, requests) =
                start_download(cluster, BYTES_PER_S, |_, delivery| Some(delivery.payload)).await;
            wait_for_installation(cluster, STATE_BYTES * 1_000 / (BYTES_PER_S * 7 / 10)).await;
            assert_eq!(requests.lock().len(), 12);
        });
    }
    run_scenario(3, create_large_parameters(), async |cluster| {
        let (_, requests) =
            start_download(cluster, 1 << 30, |_, delivery| Some(delivery.payload)).await;
        wait_for_installation(cluster, 1_000).await;
        let providers = BTreeMap::from_iter(requests.lock().iter().copied());
        assert!(providers.len() >= 3, "{providers:?}");
    });
}

#[test]
fn download_outlasts_the_pruning_of_blocks_that_have_false_batches_and_new_accounts() {
    const BYTES_PER_S: u64 = 80_000;
    run_scenario(1, create_large_parameters(), async |cluster| {
        let filter_cluster = cluster.clone();
        let filter = move |joiner, delivery: Delivery| {
            if delivery.recipient == joiner
                && let Ok(Some(mut block)) = decode::<Option<BlockResponse>>(&delivery.payload)
                && filter_cluster.get_event_count("installed a snapshot") == 0
            {
                block.body.batch_hashes.clear();
                return Some(encode(&Some(block)).into());
            }
            let pruned_height = filter_cluster.get_height(SOURCE).saturating_sub(20);
            Some(deny_pruned_blocks(joiner, pruned_height, delivery))
        };
        let (joiner, _) = start_download(cluster, BYTES_PER_S, filter).await;
        let start_height = cluster.get_height(SOURCE);
        pay_from_new_account(cluster).await;
        wait_until_ready(cluster, joiner, 2 * STATE_BYTES * 1_000 / BYTES_PER_S).await;
        assert!(cluster.get_height(SOURCE) > start_height + 64);
        assert_eq!(cluster.get_event_count("installed a snapshot"), 1);
    });
}

#[test]
fn download_keeps_its_addresses_when_every_provider_restarts() {
    run_scenario(1, create_large_parameters(), async |cluster| {
        let (joiner, requests) =
            start_download(cluster, 500_000, |_, delivery| Some(delivery.payload)).await;
        cluster.set_traffic(Traffic::default());
        let count_address_requests = || {
            (requests
                .lock()
                .iter()
                .filter(|(_, id)| id.column == Column::Addresses && id.number < 4))
            .count()
        };
        let has_addresses = || {
            requests
                .lock()
                .iter()
                .filter(|(_, id)| id.column != Column::Addresses)
                .count()
                > 2
        };
        (cluster.wait_until("the addresses have arrived", 10_000, has_addresses)).await;
        let mut providers = cluster.chain.list_nodes();
        providers.retain(|node| *node != joiner);
        cluster.inject_fault(&providers, Fault::Kill, 1).await;
        assert_eq!(cluster.get_event_count("installed a snapshot"), 0);
        wait_until_ready(cluster, joiner, 30_000).await;
        assert_eq!(count_address_requests(), 4);
    });
}

#[test]
fn provider_of_a_false_chunk_is_asked_for_no_other() {
    run_scenario(1, create_large_parameters(), async |cluster| {
        let mut faulty_provider = None;
        let filter = move |_, delivery: Delivery| match decode_chunk_piece(&delivery) {
            Some(mut piece)
                if *faulty_provider.get_or_insert(delivery.origin) == delivery.origin =>
            {
                piece.bytes[0] ^= 1;
                Some(encode(&Some(piece)).into())
            }
            _ => Some(delivery.payload),
        };
        let (joiner, requests) = start_download(cluster, 2_000_000, filter).await;
        wait_until_ready(cluster, joiner, 5_000).await;
        assert_eq!(cluster.get_event_count("refused a snapshot"), 1);
        assert_eq!(requests.lock().len(), 13);
    });
}

#[test]
fn large_state_catches_up_by_the_records_of_pruned_blocks_although_one_provider_alters_them() {
    let parameters = ChainParameters {
        accounts_per_shard: 100_000,
        disk_budgets_bytes: vec![ChainParameters::SMALL_DISK_BUDGET_BYTES],
        ..create_large_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let joiner = cluster.chain.list_verifiers(SOURCE)[0];
        cluster.kill_node(joiner);
        let height = cluster.get_height(SOURCE);
        pay_from_new_account(cluster).await;
        cluster.wait_for_blocks(100, 120_000).await;
        for node in cluster
            .chain
            .list_nodes()
            .into_iter()
            .filter(|node| *node != joiner)
        {
            let blocks = list_records(cluster, node, BLOCK_KIND, SOURCE);
            assert!(
                blocks.iter().all(|key| key.height > height + 1),
                "node {node}"
            );
        }
        let altered_count = Arc::new(Mutex::new(0));
        let (counter, mut faulty_provider) = (altered_count.clone(), None);
        cluster.set_filter(move |delivery| {
            if delivery.recipient == joiner
                && let Ok(Some(mut records)) = decode::<Option<Vec<Vec<u8>>>>(&delivery.payload)
                && records.len() > 2
                && *faulty_provider.get_or_insert(delivery.origin) == delivery.origin
            {
                *counter.lock() += 1;
                records.swap(1, 2);
                return Some(encode(&Some(records)).into());
            }
            Some(delivery.payload)
        });
        let first_bytes = cluster.fabric.get_received_bytes(joiner);
        cluster.start_node(joiner);
        wait_until_ready(cluster, joiner, 5_000).await;
        assert!(*altered_count.lock() > 0);
        assert_eq!(
            cluster.get_event_count("applied the peers' commit records"),
            1
        );
        assert_eq!(cluster.get_event_count("installed a snapshot"), 0);
        // The columns without the addresses have 2.5 MB.
        let byte_count = cluster.fabric.get_received_bytes(joiner) - first_bytes;
        assert!(byte_count < 500_000, "{byte_count}");
    });
}

#[test]
fn block_with_false_batches_is_replaced_in_the_log() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let (joiner, first_height) = (
            cluster.chain.list_verifiers(SOURCE)[0],
            cluster.get_height(SOURCE),
        );
        cluster.kill_node(joiner);
        pay_from_new_account(cluster).await;
        cluster.wait_for_blocks(4, 10_000).await;
        let last_height = cluster.get_height(SOURCE);
        cluster.set_filter(move |delivery| {
            if delivery.recipient == joiner
                && let Ok(Some(mut blocks)) =
                    decode::<Option<Vec<BlockWithBatches>>>(&delivery.payload)
            {
                (blocks.iter_mut()).for_each(|block| block.block.body.batch_hashes.clear());
                return Some(encode(&Some(blocks)).into());
            }
            Some(delivery.payload)
        });
        cluster.start_node(joiner);
        wait_until_ready(cluster, joiner, 10_000).await;
        crate::assert_event(cluster, "refused a block record");
        cluster.set_filter(move |delivery| Some(deny_pruned_blocks(joiner, last_height, delivery)));
        // The blocks then leave the cache.
        cluster.inject_fault(&[joiner], Fault::Kill, 1).await;
        wait_until_ready(cluster, joiner, 10_000).await;
        let replica = cluster.get_replica(joiner, SOURCE).unwrap();
        let mut external_count = 0;
        for height in first_height + 1..=last_height {
            let stored = replica.read_final_block(height).await.unwrap();
            external_count += stored.block.externals.len();
        }
        assert_eq!(external_count, 2);
    });
}

#[test]
fn provider_that_sends_a_snapshot_too_slowly_is_abandoned() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(70, 60_000).await;
        let (joiner, provider) = (
            cluster.chain.list_verifiers(SOURCE)[0],
            cluster.chain.list_collators(SOURCE)[1],
        );
        let (runtime, network) = cluster.start_process(provider);
        let (mut requests, honest) = (
            network.serve(Channel::ShardData),
            cluster.chain.list_verifiers(SOURCE)[1],
        );
        let filter_cluster = cluster.clone();
        // The other providers refuse until then, because one of them would overtake it.
        let is_abandoned = move || filter_cluster.get_event_count("abandoned a slow download") > 0;
        cluster.set_filter(move |delivery| match decode_request(&delivery) {
            Some(Request::Snapshot { shard: SOURCE, .. })
                if delivery.origin == joiner
                    && delivery.recipient != provider
                    && !is_abandoned() =>
            {
                Some(Bytes::new())
            }
            _ => Some(delivery.payload),
        });
        let task_runtime = runtime.clone();
        // It passes on an honest provider's responses, and each chunk 4 s late.
        runtime.spawn("provider", async move {
            while let Some((_, bytes, responder)) = requests.recv().await {
                let Ok(Request::Snapshot {
                    shard: SOURCE,
                    request,
                }) = decode(&bytes)
                else {
                    continue;
                };
                let delay_s = 4 * u64::from(matches!(request, SnapshotRequest::Chunk { .. }));
                let delay = task_runtime.sleep(Duration::from_secs(delay_s));
                let response =
                    network.request(honest, Channel::ShardData, bytes, Duration::from_secs(5));
                task_runtime.spawn("request", async move {
                    let (response, ()) = futures::join!(response, delay);
                    responder.respond(response.unwrap_or_default());
                });
            }
        });
        cluster.inject_fault(&[joiner], Fault::WipeDisk, 1).await;
        wait_until_ready(cluster, joiner, 12_000).await;
        assert_eq!(cluster.get_event_count("abandoned a slow download"), 1);
        cluster.start_node(provider);
    });
}

#[test]
fn verifier_votes_for_its_current_shards_during_a_download_if_the_quorum_needs_it() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        (cluster.inject_fault(&verifiers[..1], Fault::Kill, 45_000)).await;
        cluster.set_filter(|delivery| match decode_request(&delivery) {
            Some(Request::Snapshot { shard, .. }) if shard != DESTINATION => None,
            _ => Some(delivery.payload),
        });
        cluster.wait_for_blocks(5, 10_000).await;
        cluster.kill_node(verifiers[1]);
        let height = cluster.get_height(DESTINATION);
        let has_advanced = || cluster.get_height(DESTINATION) >= height + 3;
        (cluster.wait_until("the current shard advances", 8_000, has_advanced)).await;
        cluster.clear_filter();
        cluster.start_node(verifiers[1]);
    });
}
