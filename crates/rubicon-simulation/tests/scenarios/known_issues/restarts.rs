//! Restarts after which the chain waits needlessly.

use rubicon_consensus::decode_vote;
use rubicon_master::VoteSubject;
use rubicon_network::Channel;
use rubicon_simulation::{ChainParameters, Fault, Traffic, run_scenario};
use rubicon_types::TICK_MS;

use crate::{SOURCE, slow_restarts::measure_resumption, warm_up};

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

/// checks-2: the validators wait for the silent one, and only then does the owner's deadline start.
#[test]
#[should_panic(expected = "without one validator and one owner, blocks resume after")]
fn restart_without_a_validator_and_an_owner_resumes_within_five_seconds() {
    for index in 0..4 {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            let silent = [
                cluster.get_owner(SOURCE),
                cluster.chain.list_verifiers(SOURCE)[index],
            ];
            let nodes = cluster.chain.list_nodes();
            cluster.inject_fault(&nodes, Fault::PowerLoss, 5_000).await;
            cluster.start_fault(&silent, Fault::Pause, 15_000);
            let delay_ms = measure_resumption(cluster).await;
            assert!(
                delay_ms <= 5_000,
                "without one validator and one owner, blocks resume after {delay_ms} ms"
            );
        });
    }
}
