//! Providers that send only valid data, but are silent, slow or have pruned what is needed.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use rubicon_engine::{Executor, StateSnapshot};
use rubicon_ledger::Action;
use rubicon_network::Channel;
use rubicon_replica::ReadError;
use rubicon_replica::protocol::{ChunkPiece, Proposal, Request, SnapshotOffer, SnapshotRequest};
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_types::{NodeId, decode, encode};

use crate::byzantine::decode_request;
use crate::sync::{wait_for_pruning, wait_until_ready};
use crate::{
    DESTINATION, SOURCE, assert_event, create_pruning_parameters, create_tiny_parameters, warm_up,
};

/// Returns a list of the recipients of the later requests for which `is_match` holds.
fn record_requests(
    cluster: &Cluster,
    is_match: impl Fn(&Request) -> bool + Send + 'static,
) -> Arc<Mutex<Vec<NodeId>>> {
    let recipients = Arc::new(Mutex::new(Vec::new()));
    let filter_recipients = recipients.clone();
    cluster.set_filter(move |delivery| {
        if decode_request(&delivery).is_some_and(|request| is_match(&request)) {
            filter_recipients.lock().push(delivery.recipient);
        }
        Some(delivery.payload)
    });
    recipients
}

/// Returns the response to `request` of a provider that has captured `snapshot` at `master_height`.
fn answer_snapshot_request(
    snapshot: &StateSnapshot<impl Executor>,
    master_height: u64,
    request: &SnapshotRequest,
) -> Vec<u8> {
    match *request {
        SnapshotRequest::Chunk { id, .. } => {
            encode(&snapshot.read_chunk(id).ok().map(|bytes| ChunkPiece {
                total_bytes: bytes.len() as u64,
                bytes,
            }))
        }
        _ => encode(&Some(SnapshotOffer {
            master_height,
            manifest: snapshot.manifest().encode(),
        })),
    }
}

#[test]
fn replica_catches_up_although_its_first_three_providers_never_answer() {
    let parameters = ChainParameters {
        validator_count: 10,
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let joiner = cluster.chain.list_collators(SOURCE)[0];
        cluster.inject_fault(&[joiner], Fault::Kill, 15_000).await;
        let mut silent_peers = Vec::new();
        cluster.set_filter(move |delivery| {
            if delivery.origin != joiner || decode_request(&delivery).is_none() {
                return Some(delivery.payload);
            }
            if silent_peers.len() < 3 && !silent_peers.contains(&delivery.recipient) {
                silent_peers.push(delivery.recipient);
            }
            (!silent_peers.contains(&delivery.recipient)).then_some(delivery.payload)
        });
        wait_until_ready(cluster, joiner, 10_000).await;
    });
}

/// Wipes the first collator of `SOURCE`, and has every peer deny block 1 until the filter is cleared.
async fn restart_without_first_block(cluster: &Cluster) -> NodeId {
    warm_up(cluster, Traffic::default()).await;
    let owner = cluster.chain.list_collators(SOURCE)[0];
    cluster.inject_fault(&[owner], Fault::WipeDisk, 1).await;
    cluster.set_filter(|delivery| match decode_request(&delivery) {
        // No log has a block at height 0.
        Some(
            Request::Block { shard, height: 1 }
            | Request::Blocks {
                shard,
                first_height: 1,
                ..
            },
        ) => Some(encode(&Request::Block { shard, height: 0 }).into()),
        _ => Some(delivery.payload),
    });
    wait_until_ready(cluster, owner, 20_000).await;
    owner
}

#[test]
fn block_of_unreachable_providers_is_not_reported_as_pruned() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        let owner = restart_without_first_block(cluster).await;
        let replica = cluster.get_replica(owner, SOURCE).unwrap();
        let mut others = cluster.chain.list_nodes();
        others.retain(|id| *id != owner);
        cluster.clear_filter();
        cluster.start_fault(&others, Fault::Pause, 20_000);
        cluster.sleep_ms(100).await;
        assert_eq!(
            replica.read_final_block(1).await.err(),
            Some(ReadError::Unavailable)
        );
        cluster.wait_for_blocks(5, 40_000).await;
        assert!(replica.read_final_block(1).await.is_ok());
    });
}

#[test]
fn block_that_providers_refuse_is_not_reported_as_pruned() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        let owner = restart_without_first_block(cluster).await;
        cluster.set_filter(|delivery| match decode_request(&delivery) {
            Some(Request::Block { height: 1, .. }) => Some(Bytes::new()),
            _ => Some(delivery.payload),
        });
        let replica = cluster.get_replica(owner, SOURCE).unwrap();
        assert_eq!(
            replica.read_final_block(1).await.err(),
            Some(ReadError::Unavailable)
        );
    });
}

/// The outcome window starts above a block that is `ProbablyPruned`, and answers its payments as pruned.
#[test]
fn block_is_unavailable_without_an_indexer_while_a_verifier_is_down() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        let owner = restart_without_first_block(cluster).await;
        cluster.kill_node(cluster.chain.list_verifiers(SOURCE)[0]);
        let replica = cluster.get_replica(owner, SOURCE).unwrap();
        assert_eq!(
            replica.read_final_block(1).await.err(),
            Some(ReadError::Unavailable)
        );
        cluster.start_node(cluster.chain.list_verifiers(SOURCE)[0]);
    });
}

#[test]
fn search_for_a_pruned_block_asks_few_unreachable_providers() {
    let parameters = ChainParameters {
        validator_count: 19,
        committee_size: 19,
        history_roles: vec![rubicon_types::Role::Indexer { shards: None }],
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        let owner = restart_without_first_block(cluster).await;
        let paused = &cluster.chain.list_verifiers(SOURCE)[..6];
        cluster.start_fault(paused, Fault::Pause, 15_000);
        let network = cluster.get_node(owner).unwrap().network;
        let send_request = |peer: &NodeId| {
            network.request(
                *peer,
                Channel::ShardData,
                Bytes::new(),
                Duration::from_secs(5),
            )
        };
        // The first requests close the connections. The second ones fail at about the same time.
        for _ in 0..2 {
            join_all(paused.iter().map(send_request)).await;
        }
        assert!(!paused.iter().any(|peer| network.is_reachable(*peer)));
        let start_ms = cluster.get_elapsed_ms();
        let replica = cluster.get_replica(owner, SOURCE).unwrap();
        assert_eq!(
            replica.read_final_block(1).await.err(),
            Some(ReadError::ProbablyPruned)
        );
        // One reply timeout of 700 ms and some round trips, whatever the number of paused peers.
        let elapsed_ms = cluster.get_elapsed_ms() - start_ms;
        assert!(elapsed_ms <= 1_000, "elapsed_ms is {elapsed_ms}");
    });
}

#[test]
fn endless_download_does_not_pin_an_outdated_snapshot() {
    run_scenario(1, create_pruning_parameters(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let (runtime, network) = cluster.start_process(cluster.chain.list_verifiers(SOURCE)[0]);
        for provider in cluster.chain.list_nodes() {
            let (task_runtime, network) = (runtime.clone(), network.clone());
            runtime.spawn("download", async move {
                let (mut request, interval) = (SnapshotRequest::Manifest, Duration::from_secs(1));
                loop {
                    let payload = encode(&Request::Snapshot {
                        shard: SOURCE,
                        request: request.clone(),
                    });
                    let response =
                        network.request(provider, Channel::ShardData, payload.into(), interval);
                    if let Ok(bytes) = response.await
                        && let Ok(Some(offer)) = decode::<Option<SnapshotOffer>>(&bytes)
                        && let Ok(manifest) = rubicon_engine::Manifest::decode(&offer.manifest)
                    {
                        let id = manifest.list_chunks().next().unwrap();
                        let hash = manifest.get_chunk_hash(id).unwrap();
                        request = SnapshotRequest::Chunk {
                            id,
                            hash,
                            offset: 0,
                            byte_count: 1 << 16,
                        };
                    }
                    task_runtime.sleep(interval).await;
                }
            });
        }
        cluster.wait_for_blocks(100, 120_000).await;
        let joiner = cluster.chain.list_collators(SOURCE)[0];
        cluster.inject_fault(&[joiner], Fault::WipeDisk, 1).await;
        wait_until_ready(cluster, joiner, 30_000).await;
        cluster.start_node(cluster.chain.list_verifiers(SOURCE)[0]);
    });
}

#[test]
fn series_of_outdated_snapshots_does_not_prevent_catching_up() {
    run_scenario(1, create_pruning_parameters(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let mut captures = Vec::new();
        for _ in 0..15 {
            let replica =
                (cluster.get_replica(cluster.chain.list_verifiers(SOURCE)[0], SOURCE)).unwrap();
            let snapshot = replica.lock_state().await.unwrap().capture_snapshot();
            captures.push((
                snapshot,
                replica.watch_status().borrow().final_master_height,
            ));
            cluster.wait_for_blocks(2, 10_000).await;
        }
        cluster.wait_for_blocks(70, 60_000).await;
        wait_for_pruning(cluster).await;
        let joiner = cluster.chain.list_collators(SOURCE)[0];
        let providers = record_requests(cluster, |request| {
            matches!(request, Request::Snapshot { shard: SOURCE, .. })
        });
        cluster.inject_fault(&[joiner], Fault::WipeDisk, 1).await;
        wait_until_ready(cluster, joiner, 20_000).await;

        let provider = providers.lock()[0];
        let (task_cluster, mut captures, mut capture) =
            (cluster.clone(), captures.into_iter(), None);
        let (runtime, network) = cluster.start_process(provider);
        let mut requests = network.serve(Channel::ShardData);
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        let honest = verifiers.into_iter().find(|id| *id != provider).unwrap();
        // Other requests go to an honest verifier, so that nothing makes the provider a suspect.
        runtime.clone().spawn("provider", async move {
            while let Some((_, bytes, responder)) = requests.recv().await {
                let answer = match decode(&bytes) {
                    Ok(Request::Snapshot {
                        shard: SOURCE,
                        request,
                    }) => {
                        if matches!(request, SnapshotRequest::Manifest) {
                            capture = captures.next();
                        }
                        (capture.as_ref()).map(|(snapshot, height)| {
                            answer_snapshot_request(snapshot, *height, &request)
                        })
                    }
                    _ => None,
                };
                let (cluster, network) = (task_cluster.clone(), network.clone());
                runtime.spawn("request", async move {
                    if let Some(answer) = answer {
                        // A longer delay would make the joiner ask another provider too.
                        cluster.sleep_ms(300).await;
                        return responder.respond(answer.into());
                    }
                    let response =
                        network.request(honest, Channel::ShardData, bytes, Duration::from_secs(1));
                    responder.respond(response.await.unwrap_or_default());
                });
            }
        });
        providers.lock().clear();
        cluster.inject_fault(&[joiner], Fault::WipeDisk, 1).await;
        wait_until_ready(cluster, joiner, 30_000).await;
        assert_eq!(providers.lock()[0], provider);
        cluster.start_node(provider);
    });
}

#[test]
fn standby_cannot_displace_the_owners_batches() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let standby = cluster.chain.list_collators(SOURCE)[1];
        let (_, network) = cluster.start_process(standby);
        let fetches = record_requests(cluster, |request| {
            matches!(request, Request::Batches { shard: SOURCE, .. })
        });
        let key = &cluster.chain.accounts[SOURCE.index()][0];
        let payment = cluster.sign_content(&cluster.create_content(key, Action::Close), key);
        let verifier = cluster.chain.list_verifiers(SOURCE)[0];
        for index in 0..4_096u16 {
            let mut batch = payment.as_bytes().to_vec();
            *batch.last_chunk_mut().unwrap() = index.to_le_bytes();
            let entry = &cluster.get_master_state().shards[SOURCE.index()];
            let proposal = Proposal {
                shard: SOURCE,
                term: entry.term,
                height: entry.header.height + 1,
                parent_hash: entry.header_hash,
                chain_time_ms: cluster
                    .runtime
                    .now_ms()
                    .next_multiple_of(rubicon_types::TICK_MS),
                batch_hashes: vec![rubicon_types::Hash::of(&batch)],
                queue: None,
                is_sealed: false,
            };
            let message = [
                rubicon_replica::protocol::encode_batch_header(&proposal, &[], Default::default()),
                batch,
            ]
            .concat();
            network.send(verifier, Channel::Batch, message.into());
            if index % 256 == 0 {
                cluster.sleep_ms(10).await;
            }
        }
        cluster.wait_for_blocks(5, 10_000).await;
        assert_eq!(*fetches.lock(), []);
        cluster.start_node(standby);
    });
}

#[test]
fn damaged_snapshot_is_deleted_so_that_pruning_does_not_rely_on_it() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let id = cluster.chain.list_verifiers(SOURCE)[0];
        let get_store = || cluster.get_node(id).unwrap().store;
        let height = cluster.get_height(SOURCE);
        get_store()
            .write_snapshot(SOURCE.0, height, |output| output.write_all(b"damaged"))
            .await
            .unwrap();
        cluster.inject_fault(&[id], Fault::Kill, 1).await;
        wait_until_ready(cluster, id, 5_000).await;
        assert_event(cluster, "skipped a damaged snapshot");
        assert!(!get_store().list_snapshots(SOURCE.0).contains(&height));
    });
}

#[test]
fn kept_block_whose_inbound_slices_were_pruned_is_reported_as_pruned() {
    // With an indexer, a collator stores no inbound slices.
    let history_roles = vec![rubicon_types::Role::Indexer { shards: None }];
    assert_trace_errors(history_roles, &[ReadError::Pruned]);
}

#[test]
fn kept_block_is_traced_without_an_indexer_after_its_sources_were_pruned() {
    assert_trace_errors(Vec::new(), &[]);
}

/// Traces the first blocks of the only replica that has not pruned them.
fn assert_trace_errors(history_roles: Vec<rubicon_types::Role>, expected: &[ReadError]) {
    // Collator 2, the standby of `DESTINATION`, keeps everything, and does not hold `SOURCE`.
    let mut disk_budgets_bytes = vec![ChainParameters::SMALL_DISK_BUDGET_BYTES; 7];
    disk_budgets_bytes[2] = 1 << 30;
    let parameters = ChainParameters {
        disk_budgets_bytes,
        history_roles,
        ..create_tiny_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        cluster.submit_payment(SOURCE, &[cluster.chain.get_address(DESTINATION, 0)], 1);
        cluster.wait_for_blocks(100, 120_000).await;
        let replica = cluster.get_replica(NodeId(2), DESTINATION).unwrap();
        let mut errors = Vec::new();
        for height in 1..12 {
            assert!(replica.read_final_block(height).await.is_ok());
            // No new block needs the pruned slices, so they must not raise the alert for missing ones.
            let watch_missing_slice = async {
                while replica.get_missing_slice().is_none() {
                    cluster.sleep_ms(10).await;
                }
            };
            tokio::select! {
                biased;
                () = watch_missing_slice => panic!("the trace of block {height} reported a missing slice"),
                result = replica.trace_block(height) => errors.extend(result.err()),
            }
        }
        errors.dedup();
        assert_eq!(errors, expected);
    });
}

#[test]
fn export_that_lags_by_twenty_blocks_requests_no_slice() {
    let parameters = ChainParameters {
        shard_count: 4,
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let standby = NodeId(2);
        let replica = cluster.get_replica(standby, DESTINATION).unwrap();
        let first_height = replica.watch_status().borrow().final_height;
        replica.trace_block(first_height).await.unwrap();
        cluster.wait_for_blocks(21, 60_000).await;
        cluster.set_filter(move |delivery| {
            (delivery.recipient != standby).then_some(delivery.payload)
        });
        let mut credit_count = 0;
        for height in first_height + 1..=first_height + 20 {
            let (final_block, _) = replica.trace_block(height).await.unwrap();
            credit_count += final_block.block.header.internal_count;
        }
        assert!(credit_count > 0);
    });
}

#[test]
fn slice_provider_that_is_slow_but_within_the_hedge_delay_is_replaced() {
    let parameters = ChainParameters {
        shard_count: 4,
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        let is_slice_request = |request: &Request| matches!(request, Request::Slices { .. });
        warm_up(cluster, Traffic::default()).await;
        let providers = record_requests(cluster, is_slice_request);
        cluster.sleep_ms(1_200).await;
        let slow_provider = providers.lock()[0];
        let conditions = rubicon_network::simulated::LinkConditions {
            latency: Duration::from_millis(90),
            ..Default::default()
        };
        for node in cluster.chain.list_nodes() {
            cluster
                .fabric
                .set_link_conditions(slow_provider, node, conditions);
        }
        cluster.sleep_ms(3_000).await;
        let providers = record_requests(cluster, is_slice_request);
        cluster.sleep_ms(3_000).await;
        let providers = providers.lock();
        assert!(
            !providers.is_empty() && !providers.contains(&slow_provider),
            "{providers:?}"
        );
    });
}
