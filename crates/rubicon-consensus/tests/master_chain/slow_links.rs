//! The chain resumes at the longest supported round trip.

use std::time::Duration;

use rubicon_consensus::test_messages::clear_reported_stall;
use rubicon_master::{ConsensusVerifier, QuorumCertificate, VoteSubject};
use rubicon_network::{Channel, simulated::LinkConditions};
use rubicon_runtime::simulate;
use rubicon_store::RecordKey;
use rubicon_types::{NodeId, encode};

use crate::cluster::{Cluster, derive_key};

const SLOW_LINK: LinkConditions = LinkConditions {
    latency: Duration::from_micros(249_500),
    jitter: Duration::ZERO,
    loss_percent: 0,
};

/// Restarts every process with logs that end in `view_count` nullified views. `has_nullification` says
/// whether a validator has logged the nullification with the given index.
async fn restart_after_nullifications(
    cluster: &mut Cluster,
    view_count: u64,
    has_nullification: impl Fn(usize, u64) -> bool,
) {
    let epoch = cluster.genesis.first_epoch();
    let verifier = ConsensusVerifier::new(&epoch);
    cluster.observations.lock().filter = Some(Box::new(|_| None));
    cluster.start_all().await;
    for index in 0..view_count {
        let subject = VoteSubject::Nullify(1 + index);
        let sign = |index: u16| {
            (
                index,
                verifier.sign_vote(&derive_key(index.into()), &subject),
            )
        };
        let certificate = QuorumCertificate {
            subject,
            signatures: (0..3).map(sign).collect(),
        };
        let key = RecordKey {
            kind: 3,
            shard: 255,
            height: subject.view(),
            hash: epoch.id,
        };
        for node in (0..4).filter(|&node| has_nullification(node, index)) {
            let store = cluster.get_process(node).store.as_ref().unwrap();
            store.append(key, encode(&(1_u8, &certificate)).into());
        }
    }
    for node in 0..4 {
        let store = cluster.get_process(node).store.as_ref().unwrap();
        store.sync().await.unwrap();
    }
    cluster.crash_all();
    cluster.observations.lock().filter = None;
    cluster.fabric.set_conditions(SLOW_LINK);
    cluster.start_all().await;
}

#[test]
fn validators_fetch_the_nullifications_that_each_lacks() {
    // The second chain has been halted for hours. Its logs exceed the engine's input queue, and
    // the missing certificates exceed the budget of the resolver's channel.
    for (view_count, timeout_ms) in [(9, 15_000), (4_201, 40_000)] {
        simulate(1, |context| async move {
            let mut cluster = Cluster::new(context, 4);
            let has_nullification =
                |node, index| index == view_count - 1 || index % 2 == node as u64 % 2;
            restart_after_nullifications(&mut cluster, view_count, has_nullification).await;
            let elapsed_ms = cluster.wait_for_progress(timeout_ms).await;
            println!("{view_count} views: resumed after {elapsed_ms} ms");
        });
    }
}

#[test]
fn distant_validator_counts_although_a_faulty_one_denies_the_stall() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start(context, 4).await;
        cluster.crash_node(0);
        cluster.sleep_ms(3_000).await;
        for (sender, recipient) in [(0, 2), (2, 0)] {
            (cluster.fabric).set_link_conditions(NodeId(sender), NodeId(recipient), SLOW_LINK);
        }
        cluster.observations.lock().filter = Some(Box::new(|delivery| {
            let payload = delivery.payload.clone();
            match (delivery.origin, delivery.channel) {
                (NodeId(3), Channel::Consensus) => None,
                (NodeId(3), Channel::ValidatorRequest) => {
                    Some(clear_reported_stall(&payload).map_or(payload, Into::into))
                }
                _ => Some(payload),
            }
        }));
        cluster.sleep_ms(3_000).await;
        cluster.start_node(0).await;
        cluster.wait_for_progress(30_000).await;
    });
}

#[test]
fn chain_resumes_after_a_partition_that_keeps_changing() {
    for (seed, step_count) in [(1, 4), (2, 5), (3, 6), (4, 4), (5, 7)] {
        simulate(seed, |context| async move {
            let cluster = Cluster::start(context, 4).await;
            for step in 0..step_count {
                cluster.fabric.heal();
                cluster.fabric.partition(&[NodeId(0), NodeId(1 + step % 3)]);
                cluster.sleep_ms(12_000).await;
            }
            cluster.fabric.heal();
            cluster.wait_for_progress(5_000).await;
        });
    }
}
