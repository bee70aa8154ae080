//! Hot accounts that affect others.

use rubicon_simulation::ChainParameters;

use crate::hot_accounts::{check_rule_removal_lifts_the_throttle, create_slow_account_parameters};

/// engine-6: no header of protocol version 3 reports that a forwarding rule was removed.
#[test]
#[should_panic(expected = "an account without a forwarding rule is still throttled")]
fn removing_a_forwarding_rule_lifts_the_throttle_in_version_3() {
    check_rule_removal_lifts_the_throttle(ChainParameters {
        protocol_version: 3,
        ..create_slow_account_parameters()
    });
}
