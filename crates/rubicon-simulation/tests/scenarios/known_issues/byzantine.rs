//! Hostile members and clients.

use rubicon_client::proto::PaymentStatus;
use rubicon_simulation::{ChainParameters, run_scenario};
use rubicon_types::ShardId;

use crate::{SOURCE, create_tiny_parameters, mock_collator::MockCollator, wait_for_answer};

/// known-21: a process queries one unlisted dialer at a time, and each address gets a turn.
#[test]
#[should_panic(expected = "strangers keep a returning collator from learning the members")]
fn strangers_do_not_displace_an_unlisted_member() {
    crate::epochs::return_among_strangers(2_000);
}

/// known-22: verifiers accept the minimum inbound budget, even in a block with one payment.
#[test]
#[should_panic(expected = "verifiers vote for a block that starves its waiting credits")]
fn verifiers_refuse_a_block_that_starves_its_credits() {
    let parameters = ChainParameters {
        shard_count: 4,
        ..create_tiny_parameters()
    };
    let min_work = parameters.limits.get_min_inbound_work();
    run_scenario(1, parameters, async |cluster| {
        let mock = MockCollator::start(cluster).await;
        let recipients =
            Vec::from_iter((1..16).map(|index| cluster.chain.get_address(SOURCE, index)));
        let payment = cluster.submit_payment(ShardId(2), &recipients, 1);
        wait_for_answer(cluster, payment, PaymentStatus::Debited, 5_000).await;
        cluster.sleep_ms(4_000).await;
        let mut proposal = mock.create_proposal().await;
        let queue = proposal.queue.as_mut().unwrap();
        (queue.master_ref, queue.work_budget) = (cluster.get_master_state().height, min_work);
        let votes = mock
            .propose(
                &proposal,
                &[mock.create_payment(None)],
                &cluster.chain.list_verifiers(SOURCE),
            )
            .await;
        assert!(
            votes.is_empty(),
            "{} verifiers vote for a block that starves its waiting credits",
            votes.len()
        );
        mock.stop();
    });
}

/// known-12: without `checkpoint.json`, a replica with an empty log trusts the validators of the genesis.
#[test]
#[should_panic(expected = "all nodes have the same epochs: EpochError { epoch: 2")]
fn wiped_replica_without_a_checkpoint_refuses_retired_keys() {
    crate::retired_keys::send_forged_start(crate::retired_keys::Restart::Wiped);
}
