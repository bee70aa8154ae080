//! Consensus votes across restarts. The history check fails a run at a conflicting vote.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rubicon_consensus::decode_vote;
use rubicon_master::VoteSubject;
use rubicon_network::Channel;
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_types::{NodeId, TICK_MS};

use crate::sync::wait_until_ready;
use crate::{SOURCE, warm_up};

/// Drops the leader's consensus messages from its next proposal on, so that only its own disk knows
/// of that vote. Returns the leader once it has proposed.
async fn drop_next_proposal(cluster: &Cluster) -> NodeId {
    let leader = cluster.find_leader().unwrap();
    let has_proposed = Arc::new(AtomicBool::new(false));
    let filter_has_proposed = has_proposed.clone();
    cluster.set_filter(move |delivery| {
        if delivery.origin != leader || delivery.channel != Channel::Consensus {
            return Some(delivery.payload);
        }
        let is_proposal = matches!(
            decode_vote(&delivery.payload),
            Some(VoteSubject::Notarize(_))
        );
        filter_has_proposed.fetch_or(is_proposal, Ordering::Relaxed);
        (!filter_has_proposed.load(Ordering::Relaxed)).then_some(delivery.payload)
    });
    cluster
        .wait_until("the leader proposes", 2_000, || {
            has_proposed.load(Ordering::Relaxed)
        })
        .await;
    leader
}

#[test]
fn leader_that_forgot_its_proposal_does_not_propose_again_in_that_view() {
    for (seed, fault) in (0..).zip([Fault::WipeDisk, Fault::Kill, Fault::PowerLoss]) {
        run_scenario(seed, ChainParameters::default(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            let leader = drop_next_proposal(cluster).await;
            cluster.inject_fault(&[leader], fault, 1).await;
            cluster.clear_filter();
            cluster.wait_for_blocks(3, 5_000).await;
        });
    }
}

#[test]
fn restarted_leader_is_not_reported_as_an_equivocator() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        // The offsets from the tick cover the proposal, its notarization and its finalization.
        for offset_ms in (0..120).step_by(5) {
            let tick_ms = cluster.runtime.now_ms().next_multiple_of(TICK_MS);
            cluster.runtime.sleep_until_ms(tick_ms + offset_ms).await;
            let leader = cluster.find_leader().unwrap();
            cluster.inject_fault(&[leader], Fault::PowerLoss, 1).await;
            cluster.wait_for_blocks(3, 5_000).await;
        }
        assert_eq!(cluster.get_event_count("blocking equivocator"), 0);
    });
}

#[test]
fn rolling_restart_that_waits_for_readiness_keeps_a_quorum_voting() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        for id in cluster.chain.list_verifiers(SOURCE) {
            cluster.inject_fault(&[id], Fault::Kill, 2_000).await;
            wait_until_ready(cluster, id, 5_000).await;
            assert!(!cluster.get_node(id).unwrap().master.is_abstaining());
        }
    });
}
