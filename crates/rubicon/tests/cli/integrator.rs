//! What a payment integrator does with the command line, against a devnet.

use std::{collections::HashSet, fs, path::Path, process::Stdio, thread};

use crate::common::{
    Devnet, create_address, create_command, parquet_rows::export_rows, parse_json, run_command,
    wait_until,
};
use rubicon_client::{Proof, Verifier};
use serde_json::Value;
use tempfile::TempDir;

/// The scenarios use different accounts, so they share one chain and run at the same time.
#[test]
fn integrator_scenarios_pass() {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path();
    let devnet = Devnet::start(directory, "--shards 2");
    thread::scope(|scope| {
        scope.spawn(|| check_concurrent_equal_payments_all_pay(&devnet));
        scope.spawn(|| check_killed_batch_pays_nobody_twice(&devnet, directory));
        scope.spawn(|| check_altered_proofs_fail(&devnet, directory));
        scope.spawn(|| check_trace_follows_forward_and_bounce(&devnet, directory));
    });
    check_parquet_export(devnet, directory);
}

/// Exports the other scenarios' payments, and one that is made after a change of the fee.
fn check_parquet_export(devnet: Devnet, directory: &Path) {
    let recipient = create_address(3 << 32);
    devnet.run_client("reconfigure --deployment chain --fee 9");
    devnet.run_client(&format!(
        "pay --from chain/accounts/6.key --to {recipient} --amount 600 --reference 007"
    ));
    let columns = ["kind", "outcome", "amount", "fee", "reference"];
    let export = |flags| export_rows(directory, flags, &columns);
    wait_until("the last credit is archived", || {
        export("").is_some_and(|rows| rows.contains(&"credit credited 600 0 007".to_owned()))
    });
    assert!(devnet.stop(rustix::process::Signal::TERM));
    let rows = export("").unwrap();
    for (prefix, expected_count) in [
        ("debit executed 600 9 007", 1),
        ("debit executed 400 1 order-9", 1),
        ("credit forwarded 400 0 order-9", 1),
        ("forward bounced 100 0 null", 1),
        ("bounce credited 100 0 null", 1),
        ("close executed 0 1 ", 1),
        ("debit executed 7 ", 3000),
        ("credit credited 7 0 ", 3000),
    ] {
        let row_count = rows.iter().filter(|row| row.starts_with(prefix)).count();
        assert_eq!(row_count, expected_count, "{prefix}");
    }
    let parts = ["--shard 0", "--shard 1 --to 8", "--shard 1 --from 9"];
    assert_eq!(
        parts.map(|flags| export(flags).unwrap()).concat().len(),
        rows.len()
    );
    assert_eq!(export("--shard 2"), None);

    let find_first_path = |parent: &Path| {
        let paths = fs::read_dir(parent)
            .unwrap()
            .map(|entry| entry.unwrap().path());
        paths.min().unwrap()
    };
    let objects = find_first_path(&directory.join("chain/archive")).join("epoch-1");
    for stream in ["shard-0/blocks", "master"] {
        fs::write(find_first_path(&objects.join(stream).join("000000000")), "").unwrap();
        fs::remove_file(directory.join("rows.parquet")).unwrap();
        assert_eq!(export(""), None);
        assert!(
            directory.join("rows.parquet").exists(),
            "no file despite damage only to {stream}"
        );
    }
}

fn check_concurrent_equal_payments_all_pay(devnet: &Devnet) {
    let recipient = create_address(1 << 32);
    let pay = || {
        let arguments =
            format!("pay --from chain/accounts/1.key --to {recipient} --amount 5 --json");
        parse_json(&devnet.run_client(&arguments))["id"].take()
    };
    let ids = thread::scope(|scope| {
        [(); 3]
            .map(|()| scope.spawn(pay))
            .map(|thread| thread.join().unwrap())
    });
    assert_eq!(HashSet::from(ids).len(), 3);
    assert_eq!(devnet.get_balance(&recipient), "15");
}

fn check_killed_batch_pays_nobody_twice(devnet: &Devnet, directory: &Path) {
    const ROW_COUNT: u64 = 3000;
    let rows: String = (0..ROW_COUNT)
        .map(|index| format!("{};7\r\n", create_address(index % 3)))
        .collect();
    fs::write(
        directory.join("payouts.csv"),
        format!("To;Amount (smallest units)\r\n{rows}"),
    )
    .unwrap();
    let arguments = "pay --from chain/accounts/2.key --batch payouts.csv --json";
    let url = devnet.deployment.get_gateway_url().unwrap();
    for input in ["payouts.csv.journal", "payouts.csv", "chain/accounts/2.key"] {
        let arguments = format!("{arguments} --api {url} --results {input}");
        let refused = create_command(directory, &arguments).output().unwrap();
        assert!(String::from_utf8_lossy(&refused.stderr).contains("would overwrite"));
    }
    let mut command = create_command(directory, &format!("{arguments} --api {url}"));
    let mut first_run = command.stdout(Stdio::null()).spawn().unwrap();
    // A debit is final one block before its result is sent, so money has moved unrecorded.
    let sender = run_command(directory, "address chain/accounts/2.key");
    wait_until("the first debit is final", || {
        parse_json(&devnet.run_client(&format!("balance {sender} --json")))["next_sequence"] != 0
    });
    first_run.kill().unwrap();
    first_run.wait().unwrap();
    let results = fs::read_to_string(directory.join("payouts.results.csv")).unwrap();
    for row in results.lines().skip(1) {
        let (row, id) = row.rsplit_once(',').unwrap();
        assert!(
            id.len() == 64 && (row.ends_with(",unknown") || row.ends_with(",settled")),
            "{row}"
        );
    }
    assert_eq!(results.lines().count() as u64, ROW_COUNT + 1);
    let earlier =
        &parse_json(&devnet.run_client(&format!("{arguments} --dry-run")))["earlier_runs"];
    let counts = ["settled_count", "unknown_count"].map(|name| earlier[name].as_u64().unwrap());
    assert_eq!(counts.iter().sum::<u64>(), ROW_COUNT);

    for _ in 0..2 {
        assert_eq!(
            parse_json(&devnet.run_client(arguments))["settled_count"],
            ROW_COUNT
        );
    }
    // The journal entries that false results from a Byzantine collator would cause.
    let journal_path = directory.join("payouts.csv.journal");
    let mut journal = fs::read_to_string(&journal_path).unwrap();
    for (index, status) in ["SUPERSEDED", "EXPIRED", "FAILED"].iter().enumerate() {
        let status = format!("PAYMENT_STATUS_{status}");
        let entry = serde_json::json!({"finished": {"status": status, "row_indexes": [index]}});
        journal += &format!("{entry}\n");
    }
    fs::write(&journal_path, journal).unwrap();
    assert_eq!(
        parse_json(&devnet.run_client(arguments))["settled_count"],
        ROW_COUNT
    );
    for index in 0..3 {
        assert_eq!(devnet.get_balance(&create_address(index)), "7000");
    }
    let results = fs::read_to_string(directory.join("payouts.results.csv")).unwrap();
    assert_eq!(results.matches(",settled,").count() as u64, ROW_COUNT);
    let (_, last_id) = results.trim_end().rsplit_once(',').unwrap();
    assert_eq!(
        parse_json(&devnet.run_client(&format!("status {last_id} --json")))["status"],
        "settled"
    );
}

fn check_altered_proofs_fail(devnet: &Devnet, directory: &Path) {
    let recipient = create_address(2 << 32);
    let payment = devnet.pay_from_first_account(&recipient, 4321);
    let verifier = Verifier::new(devnet.deployment.genesis.clone().into());
    for (arguments, expected) in [
        (
            format!("receipt {}", payment["id"].as_str().unwrap()),
            "is settled",
        ),
        (
            format!("balance {recipient} --proof"),
            "had the balance 43.21 USD",
        ),
    ] {
        let text = devnet.run_client(&arguments);
        let verify = "verify proof.json --genesis chain/genesis.json";
        fs::write(directory.join("proof.json"), &text).unwrap();
        assert!(run_command(directory, verify).contains(expected));
        fs::write(
            directory.join("proof.json"),
            text.replace("\"4321\"", "\"4322\""),
        )
        .unwrap();
        assert!(
            !create_command(directory, verify)
                .output()
                .unwrap()
                .status
                .success()
        );

        let proof: Proof = serde_json::from_str(&text).unwrap();
        for index in 0..proof.evidence.len() {
            let mut altered = proof.clone();
            altered.evidence[index] ^= 1 << (index % 8);
            assert!(
                verifier.verify_proof(&altered).is_err(),
                "{arguments}: byte {index} is not covered"
            );
        }
    }
}

fn check_trace_follows_forward_and_bounce(devnet: &Devnet, directory: &Path) {
    let [forwarder, closed] =
        [4, 5].map(|index| run_command(directory, &format!("address chain/accounts/{index}.key")));
    devnet.run_client(&format!(
        "forward --from chain/accounts/4.key --to {closed} --share-basis-points 2500"
    ));
    devnet.run_client("close --from chain/accounts/5.key --yes");
    let payment = parse_json(&devnet.run_client(&format!(
        "pay --from chain/accounts/3.key --to {forwarder} --amount 400 --reference order-9 --json"
    )));
    let statement = devnet.run_client(&format!("statement {forwarder}"));
    assert!(statement.contains("order-9"), "{statement}");
    let mut trace = Value::Null;
    wait_until("the trace is complete", || {
        trace = parse_json(
            &devnet.run_client(&format!("trace {} --json", payment["id"].as_str().unwrap())),
        );
        trace["is_complete"] == true
    });
    let summarize = |page: &Value, fields: [&str; 3]| -> Vec<String> {
        let entries = page["entries"].as_array().unwrap().iter();
        entries
            .map(|entry| fields.map(|field| entry[field].as_str().unwrap()).join(" "))
            .collect()
    };
    assert_eq!(
        summarize(&trace, ["kind", "amount", "outcome"]),
        [
            "debit 400 executed",
            "credit 400 forwarded",
            "forward 100 bounced",
            "bounce 100 credited"
        ]
    );
    let statement = parse_json(&devnet.run_client(&format!(
        "statement {forwarder} --newest-first --limit 2 --json"
    )));
    assert_eq!(
        summarize(&statement, ["kind", "amount", "reference"]),
        ["bounce 100 order-9", "credit 400 order-9"]
    );
    assert_eq!(statement["has_more"], true);
    check_audit_fields(devnet, [forwarder.trim_end(), closed.trim_end()], &payment);
}

/// `accounts` have set a forwarding rule and closed, and the first has received `payment`.
fn check_audit_fields(devnet: &Devnet, accounts: [&str; 2], payment: &Value) {
    let url = devnet.deployment.get_gateway_url().unwrap();
    let fetch_text = |path: String| {
        let mut response = ureq::get(format!("{url}/v1/{path}")).call().unwrap();
        response.body_mut().read_to_string().unwrap()
    };
    let result = fetch_text(format!("payments/{}", payment["id"].as_str().unwrap()));
    assert_eq!(parse_json(&result)["fee"], "1");

    let now_ms = rubicon_client::get_unix_time_ms();
    let mut ids = HashSet::new();
    for (account, action) in accounts.into_iter().zip(["set_forwarding", "close"]) {
        let path = format!("accounts/{account}/statement");
        for (query, expected) in [
            (String::new(), Value::Null),
            (format!("to_time_ms={now_ms}"), true.into()),
            (format!("to_time_ms={}", now_ms + 3_600_000), false.into()),
        ] {
            let page = parse_json(&fetch_text(format!("{path}?{query}")));
            assert_eq!(page["is_period_complete"], expected, "{query}");
            assert_eq!(page["entries"][0]["action"], action);
            assert_eq!(page["entries"][1]["action"], Value::Null);
            ids.extend(
                (page["entries"].as_array().unwrap().iter())
                    .map(|entry| entry["id"].as_str().unwrap().to_owned()),
            );
        }
        let csv = fetch_text(format!("{path}.csv"));
        assert_eq!(csv.lines().nth(1).unwrap().rsplit(',').next(), Some(action));
    }
    // Each account's own change, the credit, the bounced share, and its return.
    assert_eq!(ids.len(), 5);
    assert!(ids.iter().all(|id| id.len() == 58), "{ids:?}");

    let statement = format!("statement {}", accounts[0]);
    devnet.run_failing_client(
        &format!("{statement} --csv --before 2999-01-01"),
        "still open",
    );
    let text = devnet.run_client(&format!("{statement} --reference absent"));
    assert!(!text.contains("closing balance"), "{text}");
}
