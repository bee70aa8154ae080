//! Validators and collators that hold valid keys and break the protocol.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use bytes::Bytes;
use rubicon_consensus::test_messages::{
    decode_header, encode_quorum_certificate, encode_tick_vote,
};
use rubicon_master::{ConsensusVerifier, QuorumCertificate, Readiness, VoteSigner, VoteSubject};
use rubicon_network::{Channel, MUTE_DURATION_MS};
use rubicon_runtime::simulate;
use rubicon_types::{Hash, NodeId, ShardId, TICK_MS, VoteScheme, encode};

use crate::cluster::{Cluster, derive_key};

fn encode_invalid_nullification(cluster: &Cluster) -> Vec<u8> {
    let verifier = ConsensusVerifier::new(&cluster.genesis.first_epoch());
    let subject = VoteSubject::Nullify(1_000_000);
    let signature = verifier.sign_vote(&derive_key(3), &subject);
    let signatures = (0..4).map(|signer| (signer, signature)).collect();
    encode_quorum_certificate(QuorumCertificate {
        subject,
        signatures,
    })
}

/// Sends `payload` to validator 0, and returns whether that mutes `sender`.
async fn causes_mute(cluster: &Cluster, sender: usize, channel: Channel, payload: Vec<u8>) -> bool {
    let is_muted = || (cluster.get_process(0).network).is_muted(NodeId(sender as u16), channel);
    (cluster.wait_until("end of the mute", MUTE_DURATION_MS, || !is_muted())).await;
    (cluster.get_process(sender).network).send(NodeId(0), channel, payload.into());
    cluster.sleep_ms(50).await;
    is_muted()
}

#[test]
fn only_what_no_honest_peer_sends_gets_its_origin_muted() {
    for vote_scheme in [VoteScheme::Ed25519, VoteScheme::Bls] {
        simulate(1, |context| async move {
            let mut cluster = Cluster::with_idle_shards(context, 4, 2);
            Arc::make_mut(&mut cluster.genesis).config.vote_scheme = vote_scheme;
            cluster.start_all().await;
            cluster.wait_for_progress(5_000).await;
            let (epoch, collator) = (cluster.genesis.first_epoch(), cluster.get_collator(0));
            let sign_readiness = |signer| {
                encode(&Readiness::sign(
                    &epoch.id,
                    &derive_key(signer),
                    0,
                    ShardId(0),
                    0,
                    0,
                    0,
                ))
            };
            let sign_tick_vote = |signer| {
                let signer = VoteSigner::new(&epoch, &derive_key(signer));
                encode_tick_vote(signer.sign_tick_vote(3, [(ShardId(0), Hash::ZERO)].into()))
            };
            for (case, payload, expected) in [
                ("malformed readiness", vec![0], true),
                ("forged readiness", sign_readiness(0), true),
                ("valid readiness", sign_readiness(collator), false),
            ] {
                assert_eq!(
                    causes_mute(&cluster, collator, Channel::Submission, payload).await,
                    expected,
                    "{case}"
                );
            }
            assert!(!causes_mute(&cluster, 3, Channel::Tick, sign_tick_vote(3)).await);
            assert!(causes_mute(&cluster, 3, Channel::Tick, sign_tick_vote(2)).await);
            for (sender_epoch, expected) in [(2, false), (1, true)] {
                cluster.get_process(3).network.set_epoch(sender_epoch);
                let payload = encode_invalid_nullification(&cluster);
                assert_eq!(
                    causes_mute(&cluster, 3, Channel::Consensus, payload).await,
                    expected
                );
            }

            let mut block = Arc::unwrap_or_clone(cluster.fetch_block(0, 1).await);
            let follower = &cluster.get_process(collator).network;
            for (time_offset_ms, expected) in [(0, false), (1, true)] {
                block.block.time_ms += time_offset_ms;
                (cluster.get_process(3).network).send(
                    follower.local_id(),
                    Channel::FinalBlock,
                    encode(&block).into(),
                );
                cluster.sleep_ms(50).await;
                assert_eq!(follower.is_muted(NodeId(3), Channel::FinalBlock), expected);
            }

            // The quorum now needs the muted validator.
            cluster.crash_node(2);
            cluster.wait_for_progress(5_000).await;
        });
    }
}

#[test]
fn flood_of_invalid_consensus_certificates_is_dropped_before_decoding() {
    simulate(1, |context| async move {
        let cluster = Cluster::start(context, 4).await;
        let payload = Bytes::from(encode_invalid_nullification(&cluster));
        let delivery_count = Arc::new(AtomicU64::new(0));
        let (counter, counted_payload) = (Arc::clone(&delivery_count), payload.clone());
        cluster.observations.lock().filter = Some(Box::new(move |delivery| {
            counter.fetch_add(
                u64::from(delivery.payload == counted_payload),
                Ordering::Relaxed,
            );
            Some(delivery.payload.clone())
        }));
        let first_height = cluster.get_height();
        for _ in 0..1_000 {
            for recipient in (0..3).map(NodeId) {
                (cluster.get_process(3).network).send(
                    recipient,
                    Channel::Consensus,
                    payload.clone(),
                );
            }
            cluster.sleep_ms(5).await;
        }
        // Three mutes by each of three recipients. One more message can be in flight at each.
        assert!((9..=18).contains(&delivery_count.load(Ordering::Relaxed)));
        assert!(cluster.get_height() >= first_height + 8);
    });
}

#[test]
fn header_that_is_withheld_from_every_leader_costs_no_view() {
    simulate(1, |context| async move {
        let cluster = Cluster::start(context, 7).await;
        cluster.observations.lock().votes.clear();
        drop_headers(&cluster, 1, |_| true);
        cluster.sleep_ms(10 * TICK_MS).await;
        let state = cluster.get_chain(0).get_state();
        assert!(state.shards[1].header.height >= state.shards[0].header.height + 9);
        assert_eq!(cluster.count_nullify_votes(), 0);
    });
}

/// Keeps the headers of the first `shard_count` shards from the validators that `is_omitting` selects.
fn drop_headers(
    cluster: &Cluster,
    shard_count: u8,
    is_omitting: impl Fn(usize) -> bool + Send + 'static,
) {
    cluster.observations.lock().filter = Some(Box::new(move |delivery| {
        let is_omitted = delivery.channel == Channel::Tick
            && is_omitting(delivery.recipient.index())
            && decode_header(&delivery.payload).is_some_and(|header| header.shard.0 < shard_count);
        (!is_omitted).then(|| delivery.payload.clone())
    }));
}

#[test]
fn leader_that_omits_healthy_shards_cannot_replace_their_owners() {
    for (seed, omitted_count) in (0..8).zip([1, 2].into_iter().cycle()) {
        simulate(seed, |context| async move {
            let cluster = Cluster::start(context, 4).await;
            let leader = cluster.get_leader();
            drop_headers(&cluster, omitted_count, move |node| node == leader);
            cluster.wait_for_headers(4_000).await;
            assert_ne!(cluster.get_leader(), leader);
            let state = cluster.get_chain(cluster.get_gateway()).get_state();
            assert_eq!(
                [0, 1].map(|shard| state.shards[shard].term),
                [0, 0],
                "seed {seed}"
            );
        });
    }
}
