//! Issuance, fees and account keys through the command line, against a devnet.

use std::{fs, path::Path, thread};

use crate::common::{Devnet, create_address, parse_json, run_command, wait_until};
use rubicon_client::{Client, proto::PaymentStatus, read_key_file};
use serde_json::Value;

const ISSUER: &str = "--from chain/accounts/issuer.key";
const UNAUTHORIZED: &str = "current keys";

#[test]
fn issuance_and_key_scenarios_pass() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = temporary.path();
    let devnet = Devnet::start(directory, "--shards 2");
    thread::scope(|scope| {
        scope.spawn(|| check_issuer_changes_supply_and_collects_fees(&devnet, directory));
        scope.spawn(|| check_signing_commands_obey_a_pin(&devnet, directory));
        scope.spawn(|| check_only_two_of_three_keys_pay(&devnet, directory));
    });
    check_concurrent_payments_of_one_account_settle(&devnet, directory);
}

#[tokio::main]
async fn check_concurrent_payments_of_one_account_settle(devnet: &Devnet, directory: &Path) {
    const PAYMENT_COUNT: usize = 1000;
    let client = Client::connect(devnet.deployment.get_gateway_url().unwrap())
        .await
        .unwrap();
    let key = read_key_file(&directory.join("chain/accounts/9.key")).unwrap();
    let recipient = create_address(9);
    for sent in
        futures::future::join_all((0..PAYMENT_COUNT).map(|_| client.pay(&key, recipient, 3))).await
    {
        let sent = sent.unwrap();
        assert_eq!(
            (sent.result.status(), sent.payment.max_fee()),
            (PaymentStatus::Settled, Some(2))
        );
    }
    assert_eq!(devnet.get_balance(&recipient), "3000");
}

/// A loopback address gets no pin by itself, so the test writes one.
fn check_signing_commands_obey_a_pin(devnet: &Devnet, directory: &Path) {
    let url = devnet.deployment.get_gateway_url().unwrap();
    let name = url.trim_start_matches("http://").replace(':', "_");
    let pins = directory.join("pinned/known_chains");
    fs::create_dir_all(&pins).unwrap();
    let pin = serde_json::json!({ "format_version": 1, "chain_id": "ab".repeat(32) });
    fs::write(pins.join(format!("{name}.json")), pin.to_string()).unwrap();
    let address = create_address(9);
    for command in [
        format!("pay --to {address} --amount 1"),
        format!("sign --to {address} --amount 1 --sequence 0 --expires-at-ms 1"),
        format!("mint --to {address} --amount 1"),
        format!("set-keys --key {address} --threshold 1"),
        format!("forward --to {address} --share-basis-points 1"),
        "burn --amount 1".to_owned(),
        "collect-fees".to_owned(),
    ] {
        let arguments = format!("{command} --from chain/accounts/5.key --state-dir pinned");
        devnet.run_failing_client(&arguments, "is pinned to abab");
    }
}

fn parse_integer(value: &Value) -> i128 {
    value.as_str().unwrap().parse().unwrap()
}

fn check_issuer_changes_supply_and_collects_fees(devnet: &Devnet, directory: &Path) {
    let run_json = |arguments: &str| parse_json(&devnet.run_client(&format!("{arguments} --json")));
    let issuer = run_command(directory, "address chain/accounts/issuer.key");
    let get_balance = || parse_integer(&run_json(&format!("balance {issuer}"))["balance"]);
    let (recipient, opening_balance) = (create_address(1), get_balance());
    devnet.run_client(&format!("mint {ISSUER} --to {recipient} --amount 1,500.00USD --reference 123e4567-e89b-12d3-a456-426614174000"));
    devnet.run_client(&format!("burn {ISSUER} --amount 400"));
    for (arguments, expected_error) in [
        ("--from chain/accounts/0.key --amount 5", "may not mint"),
        (&format!("{ISSUER} --amount {}", u64::MAX), "may not mint"),
        (&format!("{ISSUER} --amount 15.00"), "currency units or"),
    ] {
        devnet.run_failing_client(
            &format!("mint {arguments} --to {recipient}"),
            expected_error,
        );
    }
    assert_eq!(devnet.get_balance(&recipient), "150000");

    let mut supply = run_json("supply");
    let block = supply.as_object_mut().unwrap().remove("block").unwrap();
    let account = run_json(&format!("balance {issuer}"));
    assert_eq!(block["shard"], account["shard"]);
    assert!((Some(2)..=account["height"].as_u64()).contains(&block["height"].as_u64()));
    let text = devnet.run_client(&format!("balance {recipient}"));
    assert!(text.starts_with("1500.00 USD (block "), "{text}");
    let text = devnet.run_client("supply");
    assert!(text.contains("1500.00 USD"), "{text}");
    let growth = parse_integer(&supply["supply"]) - parse_integer(&supply["genesis_supply"]);
    assert_eq!(growth, 149_600);
    let proof = devnet.run_client(&format!("balance {issuer} --proof"));
    fs::write(directory.join("supply.json"), proof).unwrap();
    let verdict = run_command(
        directory,
        "verify supply.json --genesis chain/genesis.json --json",
    );
    assert_eq!(parse_json(&verdict)["claim"]["supply"], supply);

    // The fee account gets one unit per shard, and at least the failed mint's fee.
    devnet.run_client("collect-fees --from chain/accounts/0.key");
    let mut entries = Vec::new();
    wait_until("the statement has both pools' payouts", || {
        entries = run_json(&format!("statement {issuer}"))["entries"]
            .as_array()
            .unwrap()
            .clone();
        entries.len() == 5
    });
    let change: i128 = entries
        .iter()
        .map(|entry| parse_integer(&entry["change"]))
        .sum();
    assert_eq!(opening_balance + change, get_balance());
    assert!(change >= -400 + 3, "{change}");
}

fn check_only_two_of_three_keys_pay(devnet: &Devnet, directory: &Path) {
    let [first, second, third] = [0, 1, 2].map(|index| {
        run_command(directory, &format!("keygen --output {index}.key"));
        run_command(directory, &format!("address {index}.key"))
    });
    let (account, recipient) = (
        run_command(directory, "address chain/accounts/1.key"),
        create_address(2),
    );
    // The second run learns the result, although its key has been replaced.
    for _ in 0..2 {
        devnet.run_client(&format!("set-keys --from chain/accounts/1.key --key {first} {second} --key {third} --threshold 2 --idempotency-key rotation"));
    }
    let pay = format!("pay --account {account} --to {recipient} --amount 7");
    for keys in [
        "chain/accounts/1.key",
        "0.key",
        "0.key --from chain/accounts/1.key",
    ] {
        devnet.run_failing_client(&format!("{pay} --from {keys}"), UNAUTHORIZED);
    }
    devnet.run_failing_client(&format!("{pay} --from 0.key --from 0.key"), UNAUTHORIZED);
    let result = parse_json(&devnet.run_client(&format!("{pay} --from 2.key --from 0.key --json")));
    // The key change used a number of its own counter.
    assert_eq!(result["payment"]["sequence"], 0);
    let write_file = |name: &str, text: String| fs::write(directory.join(name), text).unwrap();
    write_file(
        "receipt.json",
        devnet.run_client(&format!("receipt {}", result["id"].as_str().unwrap())),
    );
    run_command(
        directory,
        "verify receipt.json --genesis chain/genesis.json",
    );

    write_file(
        "prepared.json",
        devnet.run_client(&format!(
            "{pay} --prepare --signer {first} --signer {second}"
        )),
    );
    for index in 0..2 {
        let signed = run_command(
            directory,
            &format!("cosign prepared.json --from {index}.key"),
        );
        write_file(&format!("{index}.json"), signed);
    }
    devnet.run_failing_client("submit 0.json", "has not signed");
    for _ in 0..2 {
        devnet.run_client("submit 0.json 1.json");
    }

    write_file("payouts.csv", format!("to,amount\n{recipient},1.00 USD"));
    let batch = format!("pay --account {account} --batch payouts.csv --from 0.key");
    devnet.run_failing_client(&batch, UNAUTHORIZED);
    devnet.run_client(&format!("{batch} --from 1.key"));
    devnet.run_client(&format!("{batch} --from 2.key"));
    assert_eq!(devnet.get_balance(&recipient), "114");

    devnet.run_failing_client(&format!("{pay} --prepare --signer {first}"), UNAUTHORIZED);
    let refund = format!("{pay} --idempotency-key refund --from 0.key");
    devnet.run_failing_client(&refund, UNAUTHORIZED);
    for _ in 0..2 {
        devnet.run_client(&format!("{refund} --from 1.key"));
    }
    assert_eq!(devnet.get_balance(&recipient), "121");

    // One payroll is signed by two sets of signers, and both copies are submitted.
    write_file(
        "payroll.csv",
        format!("to,amount (smallest units)\n{recipient},1000\n{recipient},2000"),
    );
    for (index, signer) in [(1, &second), (2, &third)] {
        write_file("payroll.json", devnet.run_client(&format!("pay --account {account} --batch payroll.csv --prepare --signer {first} --signer {signer}")));
        write_file(
            &format!("{index}.json"),
            crate::common::run_pinned_command(
                directory,
                &format!("cosign payroll.json --from 0.key --from {index}.key"),
                devnet.deployment.genesis.compute_chain_id(),
            ),
        );
    }
    let count_rows = |status| {
        fs::read_to_string(directory.join("payroll.results.csv"))
            .unwrap()
            .matches(status)
            .count()
    };
    assert_eq!(count_rows(",unknown,"), 2);
    for index in [1, 2] {
        devnet.run_client(&format!("submit {index}.json --batch payroll.csv"));
    }
    assert_eq!(count_rows(",settled,"), 2);
    assert_eq!(devnet.get_balance(&recipient), "3121");

    // One invoice is prepared for two sets of signers, and a further payment follows it.
    let sequence =
        parse_json(&devnet.run_client(&format!("balance {account} --json")))["next_sequence"]
            .as_u64()
            .unwrap();
    let prepare = |offset, signer| {
        format!(
            "{pay} --prepare --sequence {} --signer {first} --signer {signer}",
            sequence + offset
        )
    };
    let early_key_change = format!(
        "set-keys --account {account} --key {first} --prepare --sequence 9 --signer {first} --signer {second} --api {}",
        devnet.deployment.get_gateway_url().unwrap()
    );
    let output = crate::common::create_command(directory, &early_key_change)
        .output()
        .unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        message.contains("next key change has the sequence number 1"),
        "{message}"
    );
    let ids = [
        ("paid", 0, 1, &second),
        ("copy", 0, 2, &third),
        ("next", 1, 2, &third),
    ]
    .map(|(name, offset, index, signer)| {
        write_file(name, devnet.run_client(&prepare(offset, signer)));
        let signed = run_command(
            directory,
            &format!("cosign {name} --from 0.key --from {index}.key"),
        );
        write_file(name, signed.clone());
        parse_json(&signed)["id"].take()
    });
    devnet.run_client("submit paid");
    let expected = format!("went to payment {}", ids[0].as_str().unwrap());
    devnet.run_failing_client("submit copy", &expected);
    let url = format!(
        "{}/v1/payments",
        devnet.deployment.get_gateway_url().unwrap()
    );
    let request = ureq::post(url).content_type("application/json");
    let request = request.config().http_status_as_error(false).build();
    let mut response = request
        .send(fs::read(directory.join("copy")).unwrap())
        .unwrap();
    let result = parse_json(&response.body_mut().read_to_string().unwrap());
    assert_eq!(result["superseding_id"], ids[0], "{result}");
    devnet.run_failing_client(&prepare(0, &third), "is already used");
    let text = devnet.run_client("submit next");
    assert!(
        text.contains("amount  0.07 USD\n  fee     0.01 USD"),
        "{text}"
    );
    let text = devnet.run_client(&format!("statement {recipient}"));
    assert!(text.contains("closing balance 31.35 USD"), "{text}");
    assert_eq!(devnet.get_balance(&recipient), "3135");
    for (flags, expected) in [
        (
            format!("--signer {first} --signer {recipient} --amount 1"),
            UNAUTHORIZED,
        ),
        (
            format!(
                "--signer {first} --signer {second} --amount {}",
                u64::MAX / 2
            ),
            "but the balance of",
        ),
        (
            format!("--signer {first} --signer {second} --amount 1 --lifetime-s 86401"),
            "limit is 86400",
        ),
        (
            format!("--signer {first} --signer {second} --amount 1 --max-fee 0"),
            "the fee is 0.01 USD",
        ),
    ] {
        devnet.run_failing_client(
            &format!("pay --account {account} --to {recipient} --prepare {flags}"),
            expected,
        );
    }
}
