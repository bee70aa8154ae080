//! Reboots after which every validator's wall clock is behind.

use rubicon_client::proto::PaymentStatus;
use rubicon_ledger::{Action, Recipient};
use rubicon_simulation::{ChainParameters, Fault, run_scenario};

use super::{poll_until, shard_resumes_within};
use crate::{
    SOURCE,
    clocks::{reboot_all_but_the_only_collator, reboot_with_lag},
};

/// suspected-3: without a time daemon, such a reboot is indistinguishable from a shorter stop with right clocks.
#[test]
#[should_panic(expected = "a payment executed 26 s after its expiry")]
fn expired_payment_stays_void_after_a_reboot_with_slow_clocks() {
    for lag_ms in [0, 40_000] {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            cluster.wait_for_blocks(4, 10_000).await;
            let key = &cluster.chain.accounts[SOURCE.index()][0];
            let recipient = Recipient {
                address: cluster.chain.get_address(SOURCE, 1),
                amount: 1,
            };
            // It expires after 20 s.
            let content = cluster.create_content(key, Action::Transfers(vec![recipient]));
            reboot_with_lag(cluster, &cluster.chain.list_nodes(), lag_ms).await;
            let payment = cluster.submit_content(&content, key);
            let get_answer = || cluster.clients.get_answer(payment);
            poll_until(cluster, 10_000, || get_answer().is_some()).await;
            let is_executed = get_answer().is_some_and(|status| status != PaymentStatus::Expired);
            assert!(!is_executed || lag_ms > 0);
            assert!(!is_executed, "a payment executed 26 s after its expiry");
        });
    }
}

/// core-3: an owner whose clock has stepped back cannot execute payments without risking expired ones.
#[test]
#[should_panic(expected = "waiting until a new payment between each pair of shards settles")]
fn payments_resume_after_all_but_an_owner_reboot_with_slow_clocks() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let mut nodes = cluster.chain.list_nodes();
        nodes.retain(|id| *id != cluster.get_owner(SOURCE));
        reboot_with_lag(cluster, &nodes, 43_000).await;
    });
}

/// core-3: the same for a shard with one collator, although the wall clocks have been corrected.
#[test]
#[should_panic(expected = "waiting until a new payment between each pair of shards settles")]
fn payments_resume_after_all_but_an_owner_reboot_and_their_clocks_are_corrected() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        reboot_all_but_the_only_collator(cluster, 45_000).await;
    });
}

/// suspected-3's cost: a running chain clock does not step back without a quorum, and the starting
/// validators cannot tell it from the only right one.
#[test]
#[should_panic(expected = "one chain clock that is 2 s ahead keeps three validators from starting")]
fn three_validators_start_although_one_has_set_its_clock_ahead() {
    for lead_us in [0, 1_900_000] {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            cluster.wait_for_blocks(4, 10_000).await;
            let (verifiers, mut nodes) = (
                cluster.chain.list_verifiers(SOURCE),
                cluster.chain.list_nodes(),
            );
            nodes.retain(|id| !verifiers[..2].contains(id));
            cluster.kill_node(verifiers[0]);
            cluster.start_fault(&nodes, Fault::PowerLoss, 5_000);
            cluster.sleep_ms(1_000).await;
            (cluster.get_runtime(verifiers[1]).unwrap()).adjust_clock(lead_us);
            let has_resumed = shard_resumes_within(cluster, 20_000).await;
            assert!(has_resumed || lead_us > 0);
            assert!(
                has_resumed,
                "one chain clock that is 2 s ahead keeps three validators from starting"
            );
        });
    }
}
