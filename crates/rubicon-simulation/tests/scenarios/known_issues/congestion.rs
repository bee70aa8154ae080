//! Hot accounts that affect others.

use rubicon_simulation::ChainParameters;

use crate::hot_accounts::{
    check_bounces_throttle_their_sender, check_rule_removal_lifts_the_throttle,
    check_unlisted_ranges_spare_other_accounts, create_slow_account_parameters,
};

/// engine-6: no header of protocol version 3 reports that a forwarding rule was removed.
#[test]
#[should_panic(expected = "an account without a forwarding rule is still throttled")]
fn removing_a_forwarding_rule_lifts_the_throttle_in_version_3() {
    check_rule_removal_lifts_the_throttle(ChainParameters {
        protocol_version: 3,
        ..create_slow_account_parameters()
    });
}

/// known-19: a header of protocol version 3 can name only 128 congested accounts, or its whole shard.
#[test]
#[should_panic(expected = "a payment to an account without a backlog has not settled")]
fn unlisted_ranges_spare_other_accounts_in_version_3() {
    check_unlisted_ranges_spare_other_accounts(3);
}

/// engine-4: no header of protocol version 3 says that a backlog consists of bounces.
#[test]
#[should_panic(expected = "the sender's backlog reached")]
fn bounces_throttle_their_sender_in_version_3() {
    check_bounces_throttle_their_sender(3);
}
