//! The blocks that become final while a replica downloads a snapshot.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_client::proto::PaymentStatus;
use rubicon_ledger::{Action, Recipient};
use rubicon_network::{
    Channel,
    simulated::{Delivery, DeliveryKind},
};
use rubicon_replica::protocol::{BlockResponse, Request, Response, SnapshotChunk};
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_types::{ByteReader, Header, NodeId, SecretKey, decode, encode};

use crate::{
    DESTINATION, SOURCE, byzantine::decode_request, sync::wait_until_ready, wait_for_answer,
    warm_up,
};

/// How the peers answer one replica of `SOURCE`.
#[derive(Default)]
pub(crate) struct Providers {
    /// The first response with a snapshot. It replaces every later one.
    pub snapshot: Option<Bytes>,
    /// Until this is set, the responses with a snapshot are dropped.
    pub is_snapshot_released: bool,
    /// Whether blocks lack their batches until the snapshot is released.
    pub omits_batches: bool,
    /// Whether only `faulty_provider` omits them.
    pub has_honest_providers: bool,
    /// The first provider of a block with batches.
    pub faulty_provider: Option<NodeId>,
    /// The blocks up to this height are not served.
    pub pruned_height: u64,
}

impl Providers {
    fn filter_delivery(&mut self, joiner: NodeId, delivery: Delivery) -> Option<Bytes> {
        if let Some(
            Request::Block { shard, height }
            | Request::Blocks {
                shard,
                first_height: height,
                ..
            },
        ) = decode_request(&delivery)
            && (delivery.origin, shard) == (joiner, SOURCE)
            && height <= self.pruned_height
        {
            return Some(Bytes::new());
        }
        let route = (delivery.recipient, delivery.channel, delivery.kind);
        if route != (joiner, Channel::ShardData, DeliveryKind::Response) {
            return Some(delivery.payload);
        }
        if decode_snapshot_header(&delivery.payload).is_some_and(|header| header.shard == SOURCE) {
            let snapshot = self.snapshot.get_or_insert(delivery.payload);
            return self.is_snapshot_released.then(|| snapshot.clone());
        }
        if self.omits_batches
            && !self.is_snapshot_released
            && let Ok(Some(mut block)) = decode::<Option<BlockResponse>>(&delivery.payload)
            && (!self.has_honest_providers
                || !block.body.batch_hashes.is_empty()
                    && *self.faulty_provider.get_or_insert(delivery.origin) == delivery.origin)
        {
            block.body.batch_hashes.clear();
            return Some(encode(&Some(block)).into());
        }
        Some(delivery.payload)
    }
}

pub(crate) fn decode_snapshot_header(payload: &[u8]) -> Option<Header> {
    let chunk = decode::<Option<SnapshotChunk>>(payload).ok()??;
    let reader = &mut ByteReader::new(chunk.bytes.get(size_of::<u64>()..)?);
    Some(Header::read_prefix(reader, "snapshot").ok()?.0)
}

/// Wipes a verifier. During its download, settles a payment from an account that is not in the
/// genesis. Returns the verifier, its providers, and a height at or above the payment's.
pub(crate) async fn pay_during_download(
    cluster: &Cluster,
    providers: Providers,
) -> (NodeId, Arc<Mutex<Providers>>, u64) {
    cluster.wait_for_blocks(2, 10_000).await;
    let key = ((0..=u8::MAX).map(|seed| SecretKey::from_seed(&[seed; 32])))
        .find(|key| key.address().shard(cluster.chain.genesis.shard_count()) == SOURCE)
        .unwrap();
    cluster.submit_payment(SOURCE, &[key.address()], 1_000);
    // An empty disk then needs a snapshot.
    cluster.wait_for_blocks(70, 60_000).await;

    let joiner = cluster.chain.list_verifiers(SOURCE)[0];
    let providers = Arc::new(Mutex::new(providers));
    let filter = providers.clone();
    cluster.set_filter(move |delivery| filter.lock().filter_delivery(joiner, delivery));
    cluster.inject_fault(&[joiner], Fault::WipeDisk, 1).await;
    let has_started = || providers.lock().snapshot.is_some();
    (cluster.wait_until("the download starts", 10_000, has_started)).await;

    let action = Action::Transfers(vec![Recipient {
        address: cluster.chain.get_address(SOURCE, 1),
        amount: 5,
    }]);
    let payment = cluster.submit_content(&cluster.create_content(&key, action), &key);
    wait_for_answer(cluster, payment, PaymentStatus::Settled, 10_000).await;
    let height = cluster.get_height(SOURCE);
    cluster.wait_for_blocks(4, 10_000).await;
    providers.lock().is_snapshot_released = true;
    (joiner, providers, height)
}

#[test]
fn snapshot_catches_up_through_pruned_blocks_that_name_new_accounts() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        let (joiner, providers, height) = pay_during_download(cluster, Providers::default()).await;
        providers.lock().pruned_height = height;
        wait_until_ready(cluster, joiner, 10_000).await;
    });
}

#[test]
fn block_with_false_batches_is_replaced_in_the_log() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        let providers = Providers {
            omits_batches: true,
            ..Providers::default()
        };
        let (joiner, providers, last_height) = pay_during_download(cluster, providers).await;
        wait_until_ready(cluster, joiner, 10_000).await;
        providers.lock().pruned_height = last_height;
        let snapshot = providers.lock().snapshot.clone().unwrap();
        let replica = cluster.get_replica(joiner, SOURCE).unwrap();
        let mut external_count = 0;
        for height in decode_snapshot_header(&snapshot).unwrap().height + 1..=last_height {
            let stored = replica.read_final_block(height).await.unwrap();
            external_count += stored.block.externals.len();
        }
        assert_eq!(external_count, 1);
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
        let (mut requests, task_cluster) = (network.serve(Channel::ShardData), cluster.clone());
        let filter_cluster = cluster.clone();
        // The other providers refuse until then, because one of them would overtake it.
        let is_abandoned = move || filter_cluster.get_event_count("abandoned a slow download") > 0;
        cluster.set_filter(move |delivery| match decode_request(&delivery) {
            Some(Request::Snapshot { shard: SOURCE, .. })
                if delivery.recipient != provider && !is_abandoned() =>
            {
                Some(Bytes::new())
            }
            _ => Some(delivery.payload),
        });
        runtime.spawn("provider", async move {
            while let Some((_, bytes, responder)) = requests.recv().await {
                if let Ok(Request::Snapshot { shard: SOURCE, .. }) = decode(&bytes) {
                    task_cluster.sleep_ms(4_000).await;
                    let chunk = SnapshotChunk {
                        height: 70,
                        total_bytes: 8 * SnapshotChunk::FULL_BYTES as u64,
                        bytes: vec![0; SnapshotChunk::FULL_BYTES],
                    };
                    responder.respond(encode(&Response::Found(chunk)).into());
                }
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
