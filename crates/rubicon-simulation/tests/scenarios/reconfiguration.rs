//! Changes of the fee and limits on a running chain.

use rubicon_client::proto::{PaymentStatus, Reason};
use rubicon_simulation::{Cluster, Fault, Traffic, run_scenario};
use rubicon_types::{EpochConfig, TICK_MS};

use crate::{
    DESTINATION, SOURCE,
    admission::{Session, create_content, list_statuses, read_balance, sign_content},
    assert_event, create_hot_traffic, create_pruning_parameters, create_tiny_parameters,
    sync::wait_until_ready,
    wait_for_answer, warm_up,
};

async fn change_config(cluster: &Cluster, edit_config: impl FnOnce(&mut EpochConfig)) {
    let signed = cluster.sign_config_change(edit_config);
    assert!(cluster.commit_config_change(&signed, 15_000).await);
}

fn count_open_ranges(cluster: &Cluster) -> usize {
    let blocks = cluster.history.list_blocks(DESTINATION);
    blocks.last().unwrap().block.position.open_ranges.len()
}

#[test]
fn fee_change_misses_no_tick_and_refuses_no_payment() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        let traffic = Traffic {
            max_transfer_count: 1,
            hot_percent: 0,
            ..create_hot_traffic(cluster, &[], 0)
        };
        warm_up(cluster, traffic).await;
        change_config(cluster, |config| config.fee = 7).await;
        cluster.wait_for_blocks(6, 10_000).await;

        let master = cluster.get_master_state();
        let change_height = master.revisions.get_revision(1).unwrap().master_height;
        for shard in cluster.chain.list_shards() {
            let mut fees = Vec::new();
            for pair in cluster.history.list_blocks(shard).windows(2) {
                let (parent, header) = (&pair[0].block.header, &pair[1].block.header);
                assert_eq!(header.chain_time_ms - parent.chain_time_ms, TICK_MS);
                let fee = if parent.master_ref < change_height {
                    1
                } else {
                    7
                };
                assert_eq!(header.fees, fee * u64::from(header.external_count));
                fees.extend((header.external_count > 0).then_some(fee));
            }
            fees.dedup();
            assert_eq!(fees, [1, 7]);
            assert_eq!(master.shards[shard.index()].term, 0);
        }
        assert_eq!(cluster.get_event_count("payment refused"), 0);
    });
}

#[test]
fn lowered_limits_drain_the_ranges_that_are_open() {
    run_scenario(2, create_tiny_parameters(), async |cluster| {
        let traffic = Traffic {
            payments_per_s: 80,
            ..create_hot_traffic(cluster, &[DESTINATION], 3)
        };
        warm_up(cluster, traffic).await;
        change_config(cluster, |config| {
            config.limits.max_open_ranges = 1;
            config.limits.max_scanned_messages = 50;
            config.limits.max_external_work = 500;
        })
        .await;
        cluster.stop_traffic();
        cluster.wait_for_blocks(3, 10_000).await;
        assert_eq!(count_open_ranges(cluster), 3);
        let is_drained = || count_open_ranges(cluster) == 0;
        (cluster.wait_until("the ranges close", 60_000, is_drained)).await;
    });
}

#[test]
fn accepted_payment_above_a_lowered_limit_blocks_no_other() {
    let mut parameters = create_tiny_parameters();
    // The work of two transfers in their sender's slot.
    parameters.limits.max_account_work = 12;
    run_scenario(3, parameters, async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let recipient = cluster.chain.get_address(DESTINATION, 1);
        // One sender's payments are released one per tick, so some wait across the change.
        let key = &cluster.chain.accounts[SOURCE.index()][2];
        for _ in 0..6 {
            let transfer = rubicon_ledger::Recipient {
                address: recipient,
                amount: 1,
            };
            let action = rubicon_ledger::Action::Transfers(vec![transfer; 2]);
            cluster.submit_content(&cluster.create_content(key, action), key);
        }
        change_config(cluster, |config| config.limits.max_external_work = 30).await;
        cluster.wait_for_blocks(6, 10_000).await;
        let payment = cluster.submit_payment(SOURCE, &[recipient], 1);
        wait_for_answer(cluster, payment, PaymentStatus::Settled, 5_000).await;
        assert_event(cluster, "payment refused");
        // The clients resend until their payments fit again.
        change_config(cluster, |config| config.limits.max_external_work = 1_500).await;
    });
}

#[test]
fn change_survives_power_loss_and_reaches_an_empty_disk() {
    run_scenario(4, create_pruning_parameters(), async |cluster| {
        let traffic = Traffic {
            payments_per_s: 10,
            ..create_hot_traffic(cluster, &[DESTINATION], 2)
        };
        warm_up(cluster, traffic).await;
        let nodes = cluster.chain.list_nodes();
        for (fee, delay_ms) in [(2, 0), (3, TICK_MS), (4, 2 * TICK_MS)] {
            change_config(cluster, |config| {
                (config.fee, config.limits.max_account_work) = (fee, 12 * fee);
            })
            .await;
            cluster.sleep_ms(delay_ms).await;
            cluster.inject_fault(&nodes, Fault::PowerLoss, 100).await;
            cluster.wait_for_blocks(3, 15_000).await;
        }
        let verifier = cluster.chain.list_verifiers(SOURCE)[0];
        cluster
            .inject_fault(&[verifier], Fault::WipeDisk, 100)
            .await;
        wait_until_ready(cluster, verifier, 15_000).await;
        assert_eq!(cluster.get_master_state().revisions.count(), 3);
    });
}

#[test]
fn mistyped_fee_charges_nothing_to_a_payment_with_max_fee() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let (mut content, balance) = (
            create_content(cluster, 2, 0, 1_000),
            read_balance(cluster, 2).await,
        );
        content.max_fee = Some(2);
        let payment = sign_content(cluster, 2, &content);
        for (fee, expected, debit) in [
            (999_000, (PaymentStatus::Refused, Reason::FeeTooHigh), 0),
            (2, (PaymentStatus::Debited, Reason::None), 1_002),
            (999_000, (PaymentStatus::Debited, Reason::None), 1_002),
            // The final liveness check also sends payments without `max_fee`.
            (2, (PaymentStatus::Debited, Reason::None), 1_002),
        ] {
            change_config(cluster, |config| config.fee = fee).await;
            cluster.sleep_ms(4 * TICK_MS).await;
            let mut session = Session::open(cluster, 100).await;
            session.submit_payments([payment.as_bytes().clone()]).await;
            assert_eq!(
                list_statuses(&session.wait_for_results(cluster).await),
                [expected]
            );
            assert_eq!(read_balance(cluster, 2).await, balance - debit);
        }
    });
}

#[test]
fn mistyped_fee_charges_nothing_to_a_payment_without_max_fee() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let (mut content, balance) = (
            create_content(cluster, 2, 0, 1_000),
            read_balance(cluster, 2).await,
        );
        content.max_fee = None;
        let payment = sign_content(cluster, 2, &content);
        let refused = (PaymentStatus::Refused, Reason::FeeTooHigh);
        for (fee, expected, debit) in [
            (999_000, refused, 0),
            (11, refused, 0),
            (10, (PaymentStatus::Debited, Reason::None), 1_010),
        ] {
            change_config(cluster, |config| config.fee = fee).await;
            cluster.sleep_ms(4 * TICK_MS).await;
            let mut session = Session::open(cluster, 100).await;
            session.submit_payments([payment.as_bytes().clone()]).await;
            assert_eq!(
                list_statuses(&session.wait_for_results(cluster).await),
                [expected]
            );
            assert_eq!(read_balance(cluster, 2).await, balance - debit);
        }
    });
}

#[test]
fn payment_that_allows_a_lowered_fee_is_not_refused_for_the_earlier_one() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        change_config(cluster, |config| config.fee = 100).await;
        cluster.sleep_ms(4 * TICK_MS).await;
        let mut content = create_content(cluster, 2, 0, 1_000);
        content.max_fee = Some(2);
        let payment = sign_content(cluster, 2, &content);
        change_config(cluster, |config| config.fee = 1).await;
        let mut statuses = Vec::new();
        for delay_ms in [100, 2 * TICK_MS] {
            cluster.sleep_ms(delay_ms).await;
            let mut session = Session::open(cluster, 100).await;
            session.submit_payments([payment.as_bytes().clone()]).await;
            statuses.extend(list_statuses(&session.wait_for_results(cluster).await));
        }
        let expected = [
            (PaymentStatus::Refused, Reason::SequenceGap),
            (PaymentStatus::Debited, Reason::None),
        ];
        assert_eq!(statuses, expected);
    });
}
