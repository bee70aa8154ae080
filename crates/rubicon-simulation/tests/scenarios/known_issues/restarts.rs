//! Restarts from an image of the device.

use rubicon_consensus::decode_vote;
use rubicon_master::VoteSubject;
use rubicon_network::Channel;
use rubicon_simulation::{ChainParameters, Fault, run_scenario};
use rubicon_types::TICK_MS;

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
        // Only the leader learns of the next block's notarization, and votes to finalize it.
        cluster.set_filter(move |delivery| {
            let is_delivered = delivery.channel != Channel::Consensus
                || delivery.origin != restored
                || matches!(
                    decode_vote(&delivery.payload),
                    Some(VoteSubject::Notarize(_))
                );
            is_delivered.then_some(delivery.payload)
        });
        cluster.start_fault(&[restored], Fault::RollBackDevice { age_ms: TICK_MS }, 100);
        cluster.sleep_ms(TICK_MS).await;
        cluster.inject_fault(&others, Fault::Kill, 100).await;
        cluster.clear_filter();
    });
}
