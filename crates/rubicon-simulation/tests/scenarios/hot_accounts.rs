//! A hot account must starve no other account.

use std::time::Duration;

use rubicon_client::proto::PaymentStatus;
use rubicon_ledger::{Action, Recipient};
use rubicon_master::Congestion;
use rubicon_network::simulated::LinkConditions;
use rubicon_simulation::{ChainParameters, Cluster, PaymentIndex, Traffic, run_scenario};
use rubicon_types::{Address, Limits, Progress, TICK_MS};

use crate::{DESTINATION, SOURCE, get_header, known_issues::poll_until, wait_for_answer, warm_up};

/// Each account executes one credit per block.
pub fn create_slow_account_parameters() -> ChainParameters {
    ChainParameters {
        limits: Limits {
            account_quota_work: 1,
            max_account_work: 1,
            ..Limits::default()
        },
        ..ChainParameters::default()
    }
}

/// Pays 150 accounts of `DESTINATION` from each of 40 senders, so that one block debits them all.
fn submit_hot_payments(cluster: &Cluster) -> Vec<PaymentIndex> {
    let recipients = Vec::from_iter((1..=150).map(|index| Recipient {
        address: cluster.chain.get_address(DESTINATION, index),
        amount: 1,
    }));
    let submit_payment = |key| {
        let content = cluster.create_content(key, Action::Transfers(recipients.clone()));
        cluster.submit_content(&content, key)
    };
    let senders = &cluster.chain.accounts[SOURCE.index()][1..=40];
    senders.iter().map(submit_payment).collect()
}

fn is_throttled(cluster: &Cluster, address: &Address) -> bool {
    Congestion::new(&cluster.get_master_state())
        .check_destination(address)
        .is_err()
}

#[test]
fn payment_to_a_draining_hot_account_does_not_stop_its_shard() {
    let mut parameters = ChainParameters {
        shard_count: 4,
        inbound_caches_bytes: vec![16 << 10],
        ..ChainParameters::default()
    };
    // An account executes 5 credits per block.
    (
        parameters.limits.account_quota_work,
        parameters.limits.max_account_work,
    ) = (20, 20);
    run_scenario(1, parameters, async |cluster| {
        cluster.fabric.set_conditions(LinkConditions {
            latency: Duration::from_millis(10),
            ..LinkConditions::default()
        });
        warm_up(cluster, Traffic::default()).await;
        let hot_account = cluster.chain.get_address(DESTINATION, 0);
        (0..3).for_each(|_| _ = cluster.submit_payment(SOURCE, &[hot_account; 250], 1));
        let get_backlog = || get_header(cluster, DESTINATION).progress.backlog_count;
        cluster
            .wait_until("the backlog is deep", 5_000, || get_backlog() > 700)
            .await;
        cluster
            .wait_until("the backlog has nearly drained", 200_000, || {
                get_backlog() < 50
            })
            .await;
        let first_height = cluster.get_height(DESTINATION) as usize;
        let payment = cluster.submit_payment(SOURCE, &[hot_account], 1);
        wait_for_answer(cluster, payment, PaymentStatus::Settled, 60_000).await;
        let blocks = cluster.history.list_blocks(DESTINATION);
        let intervals_ms = blocks[first_height..]
            .windows(2)
            .map(|pair| pair[1].block.header.chain_time_ms - pair[0].block.header.chain_time_ms);
        let interval_ms = intervals_ms.max().unwrap();
        assert!(
            interval_ms == TICK_MS,
            "one payment to a draining account stopped its shard for {interval_ms} ms"
        );
    });
}

#[test]
fn one_sender_is_limited_only_by_the_work_in_its_slot() {
    // The default allows a hundred times this rate.
    let mut parameters = ChainParameters::default();
    parameters.limits.max_account_work /= 100;
    run_scenario(1, parameters, async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let recipients =
            Vec::from_iter((0..10).map(|index| cluster.chain.get_address(DESTINATION, index)));
        let key = &cluster.chain.accounts[SOURCE.index()][2];
        let create_recipient = |&address| Recipient { address, amount: 1 };
        let action = Action::Transfers(recipients.iter().map(create_recipient).collect());
        let submit_payment =
            |_| cluster.submit_content(&cluster.create_content(key, action.clone()), key);
        let payments = Vec::from_iter((0..1_900).map(submit_payment));
        wait_for_answer(cluster, payments[1_899], PaymentStatus::Settled, 20_000).await;
        let blocks = cluster.history.list_blocks(SOURCE);
        // One block can take two ticks' payments, and the last has only the rest.
        let headers = blocks.iter().map(|source| &source.block.header);
        let headers = Vec::from_iter(headers.filter(|header| header.external_count > 0));
        let (first, last) = (headers[0], headers[headers.len() - 1]);
        let transfer_count = u64::from(1_900 - last.external_count) * 10;
        let transfers_per_s = transfer_count * 1000 / (last.chain_time_ms - first.chain_time_ms);
        assert!(
            (2_500..3_100).contains(&transfers_per_s),
            "{transfers_per_s}"
        );
    });
}

#[test]
fn removing_a_forwarding_rule_lifts_the_throttle() {
    let parameters = create_slow_account_parameters();
    run_scenario(1, parameters, async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let key = &cluster.chain.accounts[SOURCE.index()][2];
        let (forwarder, target) = (key.address(), cluster.chain.get_address(DESTINATION, 1));
        let set_share = async |share_basis_points| {
            let content = cluster.create_content(
                key,
                Action::SetForwarding {
                    target,
                    share_basis_points,
                },
            );
            wait_for_answer(
                cluster,
                cluster.submit_content(&content, key),
                PaymentStatus::Settled,
                5_000,
            )
            .await;
        };
        set_share(10_000).await;
        cluster.submit_payment(SOURCE, &[&[forwarder][..], &[target; 60]].concat(), 100);
        cluster
            .wait_until("the forwarder is throttled", 5_000, || {
                is_throttled(cluster, &forwarder)
            })
            .await;
        set_share(0).await;
        let is_lifted = poll_until(cluster, 20_000, || !is_throttled(cluster, &forwarder)).await;
        assert!(is_throttled(cluster, &target));
        assert!(
            is_lifted,
            "an account without a forwarding rule is still throttled after 20 s"
        );
    });
}

#[test]
fn unlisted_ranges_do_not_delay_other_accounts() {
    let parameters = ChainParameters {
        accounts_per_shard: 160,
        ..create_slow_account_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        submit_hot_payments(cluster);
        let has_unlisted_range = || {
            get_header(cluster, DESTINATION).progress.open_range_count as usize
                > Progress::MAX_LISTED
        };
        cluster
            .wait_until("over 128 ranges are open", 5_000, has_unlisted_range)
            .await;
        let payment =
            cluster.submit_payment(SOURCE, &[cluster.chain.get_address(DESTINATION, 0)], 1);
        let is_settled = || cluster.clients.get_answer(payment) == Some(PaymentStatus::Settled);
        assert!(
            poll_until(cluster, 10_000, is_settled).await,
            "a payment to an account without a backlog has not settled after 10 s"
        );
    });
}

#[test]
fn bounces_into_a_backlog_throttle_their_sender() {
    let mut parameters = ChainParameters {
        accounts_per_shard: 64,
        ..ChainParameters::default()
    };
    // An account executes 5 credits per block.
    (
        parameters.limits.account_quota_work,
        parameters.limits.max_account_work,
    ) = (20, 20);
    run_scenario(1, parameters, async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let keys = &cluster.chain.accounts[DESTINATION.index()][1..=20];
        let close_account =
            |key| cluster.submit_content(&cluster.create_content(key, Action::Close), key);
        for closing in Vec::from_iter(keys.iter().map(close_account)) {
            wait_for_answer(cluster, closing, PaymentStatus::Settled, 3_000).await;
        }
        let recipients = Vec::from_iter(keys.iter().map(|key| key.address()));
        for _ in 0..30 {
            cluster.submit_payment(SOURCE, &recipients, 1);
            cluster.sleep_ms(TICK_MS).await;
        }
        let blocks = cluster.history.list_blocks(SOURCE);
        let backlogs = blocks
            .iter()
            .map(|entry| entry.block.header.progress.backlog_count);
        let backlog_count = backlogs.max().unwrap();
        assert!(
            (1..=100).contains(&backlog_count),
            "the sender's backlog reached {backlog_count} bounces"
        );
    });
}

#[test]
fn bounce_does_not_hide_the_end_of_an_unlisted_range() {
    let parameters = ChainParameters {
        accounts_per_shard: 160,
        ..create_slow_account_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let key = &cluster.chain.accounts[DESTINATION.index()][155];
        let closing = cluster.submit_content(&cluster.create_content(key, Action::Close), key);
        wait_for_answer(cluster, closing, PaymentStatus::Settled, 3_000).await;
        submit_hot_payments(cluster);
        // The range of the highest address is the last one, and so is not listed.
        let addresses = (0..160).map(|index| cluster.chain.get_address(DESTINATION, index));
        let mut address = addresses.max().unwrap();
        address.0[4..8].fill(u8::MAX);
        let address = rubicon_ledger::find_public_key(address);
        let payment =
            cluster.submit_payment(SOURCE, &[address, address, address, key.address()], 1);
        wait_for_answer(cluster, payment, PaymentStatus::Bounced, 5_000).await;
    });
}

#[test]
fn unlisted_ranges_do_not_delay_the_settlement_of_a_debited_payment() {
    let parameters = ChainParameters {
        accounts_per_shard: 160,
        ..create_slow_account_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let hot_payments = submit_hot_payments(cluster);
        let payment =
            cluster.submit_payment(SOURCE, &[cluster.chain.get_address(DESTINATION, 0)], 1);
        wait_for_answer(cluster, payment, PaymentStatus::Settled, 3_000).await;
        let progress = get_header(cluster, DESTINATION).progress;
        assert!(progress.open_range_count as usize > Progress::MAX_LISTED);
        for payment in hot_payments {
            let answer = cluster.clients.get_answer(payment);
            assert_eq!(answer, Some(PaymentStatus::Debited));
        }
    });
}
