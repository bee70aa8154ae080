//! Hot accounts that affect others.

use rubicon_client::proto::PaymentStatus;
use rubicon_simulation::{ChainParameters, run_scenario};
use rubicon_types::Progress;

use super::poll_until;
use crate::{
    DESTINATION, SOURCE, get_header,
    hot_accounts::{
        check_rule_removal_lifts_the_throttle, create_slow_account_parameters, submit_hot_payments,
    },
};

/// known-19: a header lists only 128 congested accounts, so more of them throttle the whole shard.
#[test]
#[should_panic(expected = "a payment to an account without a backlog has not settled")]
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

/// engine-6: no header of protocol version 3 reports that a forwarding rule was removed.
#[test]
#[should_panic(expected = "an account without a forwarding rule is still throttled")]
fn removing_a_forwarding_rule_lifts_the_throttle_in_version_3() {
    check_rule_removal_lifts_the_throttle(ChainParameters {
        protocol_version: 3,
        ..create_slow_account_parameters()
    });
}
