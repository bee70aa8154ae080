//! Expected failures for the README's known issues.

mod common;

use std::process::Command;

use common::{create_command, parse_json, run_command};
use rubicon_types::{Hash, derive_account_key};
use tempfile::tempdir;

/// known-11: with `--chain-id` and without `--max-fee`, `rubicon sign` only warns.
#[test]
#[should_panic(expected = "an offline payment is signed without max_fee")]
fn offline_signature_limits_the_fee() {
    let directory = tempdir().unwrap();
    run_command(directory.path(), "keygen --output payer.key");
    let arguments = format!(
        "sign --from payer.key --to {} --amount 5 --sequence 0 --expires-at-ms 1 --chain-id {}",
        derive_account_key(1, 0).address(),
        Hash::ZERO
    );
    let limited = run_command(directory.path(), &format!("{arguments} --max-fee 3"));
    assert_eq!(parse_json(&limited)["max_fee"], "3");
    let output = create_command(directory.path(), &arguments)
        .output()
        .unwrap();
    assert!(
        !output.status.success()
            || !parse_json(&String::from_utf8_lossy(&output.stdout))["max_fee"].is_null(),
        "an offline payment is signed without max_fee"
    );
}

/// known-13: a version 1 header lists no bounces.
#[test]
#[should_panic(expected = "a bounced payment of version 1 verifies as settled")]
fn bounced_payment_of_version_1_is_not_settled() {
    let directory = tempdir().unwrap();
    let fixture = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/chain-0.3.0.tar.gz"
    );
    let status = Command::new("tar")
        .args(["-xzf", fixture, "chain/genesis.json", "proofs/bounced.json"])
        .current_dir(&directory)
        .status();
    assert!(status.unwrap().success());
    let report = run_command(
        directory.path(),
        "verify proofs/bounced.json --genesis chain/genesis.json",
    );
    assert!(
        !report.contains("is settled"),
        "a bounced payment of version 1 verifies as settled: {report}"
    );
}
