//! Byzantine collators and data providers.

use bytes::Bytes;
use rubicon_network::{
    Channel,
    simulated::{Delivery, DeliveryKind},
};
use rubicon_replica::protocol::{CompactSlice, Proposal, Request, SnapshotOffer};
use rubicon_simulation::{Cluster, Fault, Traffic, run_scenario};
use rubicon_types::{Header, NodeId, SecretKey, TICK_MS, decode, encode};

use crate::mock_collator::MockCollator;
use crate::sync::{wait_for_pruning, wait_until_ready};
use crate::{
    DESTINATION, SOURCE, assert_event, create_pruning_parameters, create_tiny_parameters,
    get_header, warm_up,
};

#[test]
fn verifiers_refuse_and_log_invalid_inputs() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        let (mock, verifiers) = (
            MockCollator::start(cluster).await,
            cluster.chain.list_verifiers(SOURCE),
        );
        cluster.sleep_ms(4_000).await;
        for case in ["backdated", "signature", "work limit", "master_ref"] {
            let mut proposal = mock.create_proposal().await;
            let mut payments = vec![mock.create_payment(None)];
            match case {
                "backdated" => proposal.chain_time_ms -= 4 * TICK_MS,
                "signature" => {
                    payments.push(mock.create_payment(Some(&SecretKey::from_seed(&[1; 32]))))
                }
                "work limit" => payments.extend((0..80).map(|_| mock.create_payment(None))),
                _ => proposal.queue.as_mut().unwrap().master_ref -= 1,
            }
            let refusal_count = cluster.get_event_count("refused a proposal");
            assert!(
                mock.propose(&proposal, &payments, &verifiers)
                    .await
                    .is_empty(),
                "{case}"
            );
            assert_eq!(
                cluster.get_event_count("refused a proposal"),
                refusal_count + 4,
                "{case}"
            );
        }
        let (proposal, payments) = (mock.create_proposal().await, [mock.create_payment(None)]);
        let standby = cluster
            .chain
            .list_collators(SOURCE)
            .into_iter()
            .find(|id| *id != cluster.get_owner(SOURCE));
        assert!(
            mock.propose_as(standby.unwrap(), &proposal, &payments, &verifiers)
                .await
                .is_empty()
        );
        assert_eq!(
            mock.propose(&proposal, &payments, &verifiers).await.len(),
            4,
            "valid inputs get votes"
        );
        mock.stop();
    });
}

#[test]
fn votes_certify_only_the_honestly_executed_block() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        let mock = MockCollator::start(cluster).await;
        let (proposal, payments) = (mock.create_proposal().await, [mock.create_payment(None)]);
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        let votes = mock.propose(&proposal, &payments, &verifiers).await;
        let honest = mock.build_header(&proposal, &payments).await;
        assert_eq!(
            votes,
            verifiers.iter().map(|id| (*id, honest.hash())).collect()
        );
        // Wrong balances, skipped or reordered messages, and wrong outcomes each change one root.
        let alterations: [fn(&mut Header); 3] = [
            |header| header.state_root.0[0] ^= 1,
            |header| header.groups_hash.0[0] ^= 1,
            |header| header.outcomes_root.0[0] ^= 1,
        ];
        for alter in alterations {
            let mut forged = honest.clone();
            alter(&mut forged);
            mock.submit_header(&forged, &verifiers);
            cluster.sleep_ms(2 * TICK_MS).await;
            assert_eq!(cluster.get_height(SOURCE), proposal.height - 1);
        }
        mock.submit_header(&honest, &verifiers);
        cluster.sleep_ms(2 * TICK_MS).await;
        assert_eq!(get_header(cluster, SOURCE), honest);
        mock.stop();
    });
}

/// A verifier executes a block beside the check of its signatures, and keeps it as a possible parent.
#[test]
fn votes_for_a_child_do_not_finalize_its_parent_with_a_forged_payment() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        let mock = MockCollator::start(cluster).await;
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        let proposal = mock.create_proposal().await;
        let forged = [mock.create_payment(Some(&SecretKey::from_seed(&[1; 32])))];
        assert!(
            mock.propose(&proposal, &forged, &verifiers)
                .await
                .is_empty()
        );
        let parent = mock.build_header(&proposal, &forged).await;
        let child_proposal = Proposal {
            height: parent.height + 1,
            parent_hash: parent.hash(),
            ..mock.create_proposal().await
        };
        let payments = [mock.create_payment(None)];
        let votes = mock.propose(&child_proposal, &payments, &verifiers).await;
        let replica = cluster.get_replica(verifiers[0], SOURCE).unwrap();
        let child = replica.lock_state().await.unwrap().tip_header().clone();
        assert_eq!(child.parent_hash, parent.hash());
        assert_eq!(
            votes,
            verifiers.iter().map(|id| (*id, child.hash())).collect()
        );
        for header in [&parent, &child] {
            mock.submit_header(header, &verifiers);
        }
        cluster.sleep_ms(4 * TICK_MS).await;
        assert_eq!(cluster.get_height(SOURCE), proposal.height - 1);
        mock.stop();
    });
}

#[test]
fn equivocation_within_a_tick_gets_one_vote_per_verifier() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        let (mock, verifiers) = (
            MockCollator::start(cluster).await,
            cluster.chain.list_verifiers(SOURCE),
        );
        let proposal = mock.create_proposal().await;
        let first_votes = mock
            .propose(&proposal, &[mock.create_payment(None)], &verifiers[..2])
            .await;
        let second_votes = mock
            .propose(&proposal, &[mock.create_payment(None)], &verifiers)
            .await;
        assert_eq!((first_votes.len(), second_votes.len()), (2, 2));
        assert!(
            second_votes
                .iter()
                .all(|(origin, _)| verifiers[2..].contains(origin))
        );
        assert_eq!(cluster.get_event_count("refused a proposal"), 2);
        mock.stop();
    });
}

#[test]
fn two_quorums_at_one_height_make_one_block_final() {
    for seed in 0..3 {
        run_scenario(seed, create_tiny_parameters(), async |cluster| {
            let (mock, verifiers) = (
                MockCollator::start(cluster).await,
                cluster.chain.list_verifiers(SOURCE),
            );
            let mut headers = Vec::new();
            for _ in 0..2 {
                let (proposal, payments): (Proposal, _) =
                    (mock.create_proposal().await, [mock.create_payment(None)]);
                let votes = mock.propose(&proposal, &payments, &verifiers).await;
                assert_eq!(votes.len(), verifiers.len());
                headers.push(mock.build_header(&proposal, &payments).await);
            }
            for (index, verifier) in verifiers.iter().enumerate() {
                mock.submit_header(&headers[(index + seed as usize) % 2], &[*verifier]);
            }
            cluster.sleep_ms(4 * TICK_MS).await;
            assert!(headers.contains(&get_header(cluster, SOURCE)));
            mock.stop();
        });
    }
}

pub(crate) fn decode_request(delivery: &Delivery) -> Option<Request> {
    let is_request =
        delivery.channel == Channel::ShardData && delivery.kind == DeliveryKind::Request;
    is_request.then(|| decode(&delivery.payload).ok()).flatten()
}

/// Passes the responses of every provider but the last verifier through `alter`.
fn alter_responses(
    cluster: &Cluster,
    mut alter: impl FnMut(&[u8]) -> Option<Vec<u8>> + Send + 'static,
) {
    let honest_provider: NodeId = *cluster.chain.list_nodes().last().unwrap();
    cluster.set_filter(move |delivery| {
        let is_altered = delivery.channel == Channel::ShardData
            && delivery.kind == DeliveryKind::Response
            && delivery.origin != honest_provider;
        Some(
            is_altered
                .then(|| alter(&delivery.payload))
                .flatten()
                .map_or(delivery.payload, Bytes::from),
        )
    });
}

#[test]
fn well_formed_wrong_slice_is_refused_and_fetched_elsewhere() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        let mut stale_slice = None;
        alter_responses(cluster, move |payload| {
            let mut slices = decode::<Option<Vec<Option<CompactSlice>>>>(payload).ok()??;
            for slice in slices.iter_mut().flatten() {
                *slice = stale_slice.get_or_insert_with(|| slice.clone()).clone();
            }
            Some(encode(&Some(slices)))
        });
        warm_up(cluster, Traffic::default()).await;
        cluster.stop_traffic();
        cluster
            .wait_until("every payment settles", 10_000, || {
                cluster.clients.is_idle()
            })
            .await;
        assert_event(cluster, "refused a slice that does not match its header");
    });
}

#[test]
fn well_formed_wrong_snapshot_is_refused_and_fetched_elsewhere() {
    run_scenario(1, create_pruning_parameters(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        wait_for_pruning(cluster).await;
        // A consistent state of the right shard, on a block that never became final.
        let replica = cluster
            .get_replica(cluster.get_owner(DESTINATION), DESTINATION)
            .unwrap();
        let mut state = replica.lock_state().await.unwrap().clone();
        let genesis = &cluster.chain.genesis;
        let engine = rubicon_ledger::PaymentsEngine::new(
            rubicon_ledger::Payments::new(&genesis.config),
            DESTINATION,
            &genesis.config,
        );
        let mut queue = rubicon_engine::InboundQueue::default();
        let tip = state.tip_header().clone();
        (0..=tip.master_ref).for_each(|height| {
            queue.insert(
                height,
                std::sync::Arc::new(rubicon_engine::Segment { slices: Vec::new() }),
            )
        });
        let inputs =
            rubicon_engine::BlockInputs::new(tip.chain_time_ms + 1, tip.master_ref, Vec::new());
        engine
            .build_block(&mut state, &inputs, &queue, None)
            .unwrap();
        while state.pending_count() > 0 {
            state.finalize_oldest();
        }
        let manifest = state.capture_snapshot().manifest().encode();
        alter_responses(cluster, move |payload| {
            crate::downloads::decode_snapshot_header(payload)?;
            let offer = decode::<Option<SnapshotOffer>>(payload).ok()??;
            let manifest = manifest.clone();
            Some(encode(&Some(SnapshotOffer { manifest, ..offer })))
        });
        for id in cluster.chain.list_collators(DESTINATION) {
            cluster.inject_fault(&[id], Fault::WipeDisk, 1).await;
            wait_until_ready(cluster, id, 10_000).await;
        }
        assert_event(cluster, "refused a snapshot");
        assert_event(cluster, "installed a snapshot");
    });
}
