//! Expected failures for the README's known issues.

use rubicon_deploy::{ChainSpec, LocalCluster, LocalOptions};
use rubicon_types::{PROTOCOL_VERSION, SizeBounds, derive_account_key};

/// upgrade-1: a configuration is checked against the size bounds of protocol version 2.
#[test]
#[should_panic(expected = "a new chain accepts limits that its engine lowers")]
fn limits_that_the_engine_would_lower_are_refused() {
    let mut spec = ChainSpec {
        opening_balances: [(derive_account_key(1, 0).address(), 1)].into(),
        execution_rounds: 1,
        ..ChainSpec::for_test_chain(1, 1, 1)
    };
    let [old_bounds, bounds] =
        [2, PROTOCOL_VERSION].map(|version| SizeBounds::from_payment_rules(version, 1));
    while old_bounds.check_limits(&spec.limits).is_ok() {
        spec.limits.max_open_ranges += 1;
    }
    spec.limits.max_open_ranges -= 1;
    assert_ne!(bounds.fit_limits(&spec.limits), spec.limits);
    let directory = tempfile::tempdir().unwrap();
    assert!(
        LocalCluster::create(&spec, directory.path(), LocalOptions::default()).is_err(),
        "a new chain accepts limits that its engine lowers"
    );
}
