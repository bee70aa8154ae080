//! Restarts after which no process remembers a vote.

use rubicon_consensus::decode_vote;
use rubicon_master::VoteSubject;
use rubicon_network::Channel;
use rubicon_simulation::{ChainParameters, Cluster, Fault, run_scenario};
use rubicon_types::{NodeId, TICK_MS};

use crate::SOURCE;

/// Only `leader` learns of the next block's notarization, and votes to finalize it.
fn withhold_notarizations(cluster: &Cluster, leader: NodeId) {
    cluster.set_filter(move |delivery| {
        let is_delivered = delivery.channel != Channel::Consensus
            || delivery.origin != leader
            || matches!(
                decode_vote(&delivery.payload),
                Some(VoteSubject::Notarize(_))
            );
        is_delivered.then_some(delivery.payload)
    });
}

/// check-2: only the recipients of a vote can tell a validator that its device was rolled back.
#[test]
#[should_panic(expected = "conflicting consensus votes")]
fn rolled_back_validator_casts_no_conflicting_vote() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.history.forbid_forgotten_votes();
        cluster.wait_for_blocks(3, 10_000).await;
        let (restored, mut others) = (cluster.find_leader().unwrap(), cluster.chain.list_nodes());
        others.retain(|id| *id != restored);
        cluster.sleep_ms(200).await;
        withhold_notarizations(cluster, restored);
        cluster.start_fault(&[restored], Fault::RollBackDevice { age_ms: TICK_MS }, 100);
        cluster.sleep_ms(TICK_MS).await;
        cluster.inject_fault(&others, Fault::Kill, 100).await;
        cluster.clear_filter();
    });
}

/// recovery-16: the chain needs a wiped validator's nullify vote, and no log shows its finalize vote.
#[test]
#[should_panic(expected = "conflicting consensus votes")]
fn two_wiped_validators_cast_no_conflicting_vote() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(3, 10_000).await;
        let (leader, mut wiped) = (
            cluster.find_leader().unwrap(),
            cluster.chain.list_verifiers(SOURCE),
        );
        wiped.sort_by_key(|id| *id != leader);
        wiped.truncate(2);
        let mut others = cluster.chain.list_nodes();
        others.retain(|id| !wiped.contains(id));
        cluster.sleep_ms(200).await;
        withhold_notarizations(cluster, leader);
        cluster.sleep_ms(TICK_MS).await;
        futures::join!(
            cluster.inject_fault(&wiped, Fault::WipeDisk, 100),
            cluster.inject_fault(&others, Fault::Kill, 100)
        );
        cluster.clear_filter();
        cluster.wait_for_blocks(2, 30_000).await;
    });
}
