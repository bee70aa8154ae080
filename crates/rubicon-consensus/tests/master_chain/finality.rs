//! Finality with healthy and failing leaders.

use std::{collections::BTreeSet, time::Duration};

use rubicon_consensus::{decode_vote, test_messages::encode_vote};
use rubicon_master::{
    Finality, FinalityError, FinalityVerifier, MasterBlock, Proposal, VoteSubject,
};
use rubicon_network::{Channel, simulated::LinkConditions};
use rubicon_runtime::simulate;
use rubicon_types::{NodeId, Signature, TICK_MS, decode, encode};

use crate::cluster::Cluster;

#[test]
fn every_tick_is_final_across_leader_changes() {
    for validator_count in [1, 2, 3, 4, 7, 16] {
        simulate(1, |context| async move {
            let cluster = Cluster::start(context, validator_count).await;
            let gateway = cluster.get_chain(cluster.get_gateway());
            let (start_state, mut leaders) = (gateway.get_state(), BTreeSet::new());
            let tick_count = 34;
            for _ in 0..tick_count {
                cluster.sleep_ms(TICK_MS).await;
                leaders.insert(cluster.get_leader());
            }
            for (start, end) in start_state.shards.iter().zip(&gateway.get_state().shards) {
                assert_eq!(end.header.height - start.header.height, tick_count);
            }
            assert!(leaders.len() >= validator_count);
            assert_eq!(cluster.count_nullify_votes(), 0);
            cluster.check_history(cluster.get_gateway()).await;
        });
    }
}

#[test]
fn timeouts_adapt_to_slow_links() {
    simulate(1, |context| async move {
        let cluster = Cluster::start(context, 16).await;
        cluster.fabric.set_conditions(LinkConditions {
            latency: Duration::from_millis(100),
            jitter: Duration::from_millis(150),
            loss_percent: 0,
        });
        cluster.sleep_ms(10_000).await;
        cluster.observations.lock().votes.clear();
        let height = cluster.get_height();
        cluster.sleep_ms(30_000).await;
        assert!(cluster.get_height() > height + 20);
        assert_eq!(cluster.count_nullify_votes(), 0);
    });
}

#[test]
fn same_seed_gives_the_same_chain() {
    let run = || {
        simulate(5, |context| async move {
            let mut cluster = Cluster::start(context, 4).await;
            cluster.crash_node(cluster.get_leader());
            cluster.sleep_ms(5_000).await;
            cluster.observations.lock().blocks.clone()
        })
    };
    assert_eq!(run(), run());
}

#[test]
fn crashed_leader_is_replaced_within_two_seconds() {
    for seed in 0..8 {
        simulate(seed, |context| async move {
            let mut cluster = Cluster::start(context, 4).await;
            let leader = cluster.get_leader();
            cluster.crash_node(leader);
            cluster.wait_for_progress(2_000).await;
            cluster.wait_for_headers(1_000).await;
            assert_ne!(cluster.get_leader(), leader);
        });
    }
}

#[test]
fn silent_leader_is_replaced_and_returns() {
    for seed in 0..8 {
        simulate(seed, |context| async move {
            let cluster = Cluster::start(context, 4).await;
            let (leader, start_ms) = (cluster.get_leader(), cluster.runtime.now_ms());
            match seed % 2 {
                0 => cluster.fabric.partition(&[NodeId(leader as u16)]),
                _ => cluster.get_process(leader).simulated.set_paused(true),
            }
            let gateway = cluster.get_chain(cluster.get_gateway());
            let has_resumed = || gateway.get_state().time_ms > start_ms;
            cluster.wait_until("new leader", 2_000, has_resumed).await;
            cluster.wait_for_headers(1_500).await;
            cluster.sleep_ms(4_000).await;
            cluster.fabric.heal();
            cluster.get_process(leader).simulated.set_paused(false);
            cluster.wait_for_progress(3_000).await;
            cluster.check_history(leader).await;
        });
    }
}

#[test]
fn partition_without_a_quorum_stalls_and_heals() {
    for seed in 0..6 {
        simulate(seed, |context| async move {
            let cluster = Cluster::start(context, 4).await;
            cluster
                .fabric
                .partition(&[NodeId(seed as u16 % 3), NodeId(3)]);
            cluster.sleep_ms(100).await;
            let height = cluster.get_height();
            cluster.sleep_ms(3_000 + seed * 1_000).await;
            assert_eq!(cluster.get_height(), height);
            cluster.fabric.heal();
            cluster.wait_for_progress(3_000).await;
        });
    }
}

#[test]
fn block_without_its_own_finalization_is_proved_through_a_descendant() {
    simulate(1, |context| async move {
        let cluster = Cluster::start(context, 4).await;
        let lost_view = cluster.get_height() + 2;
        cluster.observations.lock().filter = Some(Box::new(move |delivery| {
            let is_lost = delivery.channel == Channel::Consensus
                && matches!(decode_vote(&delivery.payload), Some(VoteSubject::Finalize(proposal)) if proposal.view == lost_view);
            (!is_lost).then(|| delivery.payload.clone())
        }));
        let block = cluster.fetch_block(cluster.get_gateway(), lost_view).await;
        let finality = Finality::decode(&block.proof).unwrap();
        assert_eq!(finality.descendants.len(), 1);

        let verifier = FinalityVerifier::new(&cluster.genesis);
        let verify = |change: fn(&mut Finality)| {
            let mut finality = finality.clone();
            change(&mut finality);
            verifier.verify_proof(&block.block.summarize(), &finality.encode())
        };
        let unlinking_changes: [fn(&mut Finality); 3] = [
            |finality| finality.descendants.clear(),
            |finality| finality.descendants[0].time_ms += 1,
            |finality| finality.finalization.subject = VoteSubject::Nullify(1),
        ];
        for change in unlinking_changes {
            assert!(matches!(
                verify(change),
                Err(FinalityError::Unlinked { .. })
            ));
        }
        let invalidating_changes: [fn(&mut Finality); 4] = [
            |finality| finality.finalization.signatures.truncate(2),
            |finality| finality.finalization.signatures[1] = finality.finalization.signatures[0],
            |finality| finality.finalization.signatures[2].0 = 4,
            |finality| finality.finalization.signatures[0].1.0[0] ^= 1,
        ];
        for change in invalidating_changes {
            assert!(matches!(
                verify(change),
                Err(FinalityError::InvalidCertificate { .. })
            ));
        }
    });
}

#[test]
fn leader_that_omits_a_shard_is_replaced() {
    simulate(1, |context| async move {
        let cluster = Cluster::start(context, 4).await;
        let leader = cluster.get_leader();
        cluster.observations.lock().filter = Some(Box::new(move |delivery| {
            let is_omitted =
                delivery.channel == Channel::Tick && delivery.recipient.index() == leader;
            (!is_omitted).then(|| delivery.payload.clone())
        }));
        cluster.wait_for_headers(4_000).await;
        assert_ne!(cluster.get_leader(), leader);
    });
}

/// A validator holds a proposal until its head reaches that height.
#[test]
fn proposal_above_the_highest_possible_height_is_not_stored() {
    const GET_PROPOSAL_TAG: u8 = 2;
    simulate(1, |context| async move {
        let mut cluster = Cluster::start(context, 7).await;
        // The nullified view leaves the heights below the views.
        cluster.crash_node(cluster.get_leader());
        cluster.wait_for_progress(2_000).await;
        cluster.sleep_ms(50).await;
        let leader = cluster.get_leader();
        let peer = (0..7).find(|&node| node != leader && cluster.is_running(node));
        let peer = NodeId(peer.unwrap() as u16);
        cluster.crash_node(leader);
        let network = (cluster.fabric).start_node(&cluster.runtime, NodeId(leader as u16));
        let head = cluster
            .fetch_block(peer.index(), cluster.get_height())
            .await;
        let finality = Finality::decode(&head.proof).unwrap();
        let (view, height) = (
            finality.finalization.subject.view() + 1,
            head.block.height + 1,
        );
        let cases = [
            (view + 7, height + 8, false),
            (view + 14, height + 14, true),
        ];
        for (view, height, expected) in cases {
            let block = MasterBlock {
                height,
                ..MasterBlock::default()
            };
            let block_hash = block.hash();
            let vote = VoteSubject::Notarize(Proposal {
                view,
                parent_view: view - 1,
                block_hash,
            });
            let proposal = encode_vote(vote, Signature([0; 64]), Some(block.into()));
            network.send(peer, Channel::Consensus, proposal.into());
            cluster.sleep_ms(20).await;
            let request =
                encode(&(cluster.genesis.config.epoch, GET_PROPOSAL_TAG, block_hash)).into();
            let response = network.request(
                peer,
                Channel::ValidatorRequest,
                request,
                Duration::from_secs(1),
            );
            let stored: Option<MasterBlock> = decode(&response.await.unwrap()).unwrap();
            assert_eq!(stored.is_some(), expected, "height {height}");
        }
    });
}

#[test]
fn leader_with_a_wrong_clock_is_replaced() {
    for offset_ms in [-5_000, 5_000] {
        simulate(1, |context| async move {
            let cluster = Cluster::start(context, 4).await;
            let leader = cluster.get_leader();
            // The error returns after every correction by the other validators.
            let (observer, runtime) = (
                cluster.runtime.clone(),
                cluster.get_process(leader).simulated.runtime(),
            );
            cluster.runtime.spawn("wrong_clock", async move {
                loop {
                    let error_ms = runtime.now_ms() as i64 - observer.now_ms() as i64;
                    runtime.adjust_clock((offset_ms - error_ms) * 1000);
                    observer.sleep(std::time::Duration::from_millis(1)).await;
                }
            });
            cluster.wait_for_headers(3_000).await;
            assert_ne!(cluster.get_leader(), leader);
            let time_ms = cluster.get_chain(cluster.get_gateway()).get_state().time_ms;
            assert!(time_ms.abs_diff(cluster.runtime.now_ms()) < 1_000);
        });
    }
}

#[test]
fn finality_resumes_with_49_of_150_validators_down() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start(context, 150).await;
        let leader = cluster.get_leader();
        for offset in 0..49 {
            cluster.crash_node((leader + offset) % 150);
        }
        cluster.wait_for_progress(2_000).await;
        cluster.wait_for_headers(1_000).await;
    });
}
