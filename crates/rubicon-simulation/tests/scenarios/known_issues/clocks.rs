//! Reboots after which every validator's wall clock is behind.

use rubicon_client::proto::PaymentStatus;
use rubicon_ledger::{Action, Recipient};
use rubicon_simulation::{ChainParameters, Cluster, Fault, run_scenario};
use rubicon_types::NodeId;

use super::{poll_until, shard_resumes_within};
use crate::SOURCE;

/// Stops `nodes` for 46 s, and restarts them with wall clocks that are `lag_ms` behind.
async fn reboot_with_lag(cluster: &Cluster, nodes: &[NodeId], lag_ms: i64) {
    cluster.start_fault(nodes, Fault::PowerLoss, 46_000);
    cluster.sleep_ms(1_000).await;
    nodes.iter().for_each(|id| cluster.step_clock(*id, -lag_ms));
    cluster.sleep_ms(45_000).await;
}

/// suspected-3: such a reboot is indistinguishable from a shorter stop with right clocks.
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

/// core-3: one running collator of two cannot stop the validators from moving its clock back.
#[test]
#[should_panic(expected = "a shard makes no block after its clock stepped back")]
fn shard_resumes_after_all_but_its_collator_reboot_with_slow_clocks() {
    for lag_ms in [0, 45_000] {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            cluster.wait_for_blocks(4, 10_000).await;
            let signed = cluster.sign_config_change(|config| {
                config.epoch += 1;
                config.shards[SOURCE.index()].collators.truncate(1);
            });
            assert!(cluster.commit_config_change(&signed, 5_000).await);
            cluster.wait_for_activation(10_000).await;
            cluster.wait_for_blocks(4, 10_000).await;
            let mut nodes = cluster.chain.list_nodes();
            nodes.retain(|id| *id != cluster.get_owner(SOURCE));
            reboot_with_lag(cluster, &nodes, lag_ms).await;
            cluster.sleep_ms(5_000).await;
            nodes.iter().for_each(|id| cluster.step_clock(*id, lag_ms));
            cluster.sleep_ms(5_000).await;
            let has_resumed = shard_resumes_within(cluster, 10_000).await;
            assert!(has_resumed || lag_ms > 0);
            assert!(
                has_resumed,
                "a shard makes no block after its clock stepped back"
            );
        });
    }
}
