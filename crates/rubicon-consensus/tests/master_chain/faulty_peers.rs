//! Validators and collators that hold valid keys and break the protocol.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use bytes::Bytes;
use rubicon_consensus::test_messages::{
    encode_quorum_certificate, encode_readiness, encode_shard_certificates, encode_tick_vote,
};
use rubicon_master::{
    CertifiedHeader, ConsensusVerifier, QuorumCertificate, Readiness, VoteSigner, VoteSubject,
};
use rubicon_network::{Channel, MUTE_DURATION_MS};
use rubicon_runtime::simulate;
use rubicon_types::{Hash, NodeId, ShardId, TICK_MS, VoteScheme, decode, encode};

use crate::cluster::{Cluster, certify_header, create_header, derive_key};

/// Certifies a child of the final header of `shard`, as validator 0 knows it.
fn certify_child(cluster: &Cluster, shard: usize) -> CertifiedHeader {
    let (state, now_ms) = (cluster.get_chain(0).get_state(), cluster.runtime.now_ms());
    certify_header(
        &cluster.genesis,
        create_header(&state, 1, shard, now_ms, &cluster.observations),
        now_ms,
    )
}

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
            let valid = certify_child(&cluster, 0);
            let forge_height = |height| {
                let mut certified = valid.clone();
                certified.header.height = height;
                encode_shard_certificates(vec![certified])
            };
            let sign_readiness = |signer| {
                encode_readiness(Readiness::sign(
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
                ("forged certificate", forge_height(2), true),
                (
                    "too far ahead to be verified",
                    forge_height(1_000_000),
                    false,
                ),
                (
                    "another collator's shard",
                    encode_shard_certificates(vec![certify_child(&cluster, 1)]),
                    true,
                ),
                (
                    "too many certificates",
                    encode_shard_certificates(vec![valid.clone(); 9]),
                    true,
                ),
                (
                    "valid certificate",
                    encode_shard_certificates(vec![valid.clone()]),
                    false,
                ),
                (
                    "replayed certificate",
                    encode_shard_certificates(vec![valid.clone(); 8]),
                    false,
                ),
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
fn certificate_that_is_withheld_from_the_leader_does_not_depose_it() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::with_idle_shards(context, 7, 2);
        cluster.start_all().await;
        cluster.wait_for_progress(5_000).await;
        for height in 1..=10 {
            let leader = cluster.get_leader();
            let network = &cluster.get_process((leader + 1) % 7).network;
            let payload = Bytes::from(encode_shard_certificates(vec![certify_child(&cluster, 0)]));
            for node in (0..7).filter(|&node| node != leader) {
                network.send(NodeId(node as u16), Channel::Submission, payload.clone());
            }
            let is_final =
                || (cluster.get_chain(0).get_state()).has_final_height(ShardId(0), height);
            cluster.wait_until("finality", 5_000, is_final).await;
            cluster.sleep_ms(TICK_MS).await;
        }
        assert_eq!(cluster.count_nullify_votes(), 0);
    });
}

#[test]
fn leader_that_omits_healthy_shards_cannot_replace_their_owners() {
    for (seed, omitted_count) in (0..8).zip([1, 2].into_iter().cycle()) {
        simulate(seed, |context| async move {
            let cluster = Cluster::start(context, 4).await;
            let leader = cluster.get_leader();
            cluster.observations.lock().filter = Some(Box::new(move |delivery| {
                let is_omitted = (delivery.channel, delivery.recipient.index())
                    == (Channel::Submission, leader)
                    && decode::<(u8, Vec<CertifiedHeader>)>(&delivery.payload).is_ok_and(
                        |(_, entries)| {
                            entries
                                .iter()
                                .any(|entry| entry.header.shard.0 < omitted_count)
                        },
                    );
                (!is_omitted).then(|| delivery.payload.clone())
            }));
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
