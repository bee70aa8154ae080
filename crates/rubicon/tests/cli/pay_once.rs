//! Repeated, copied and interrupted commands pay once, and say so.

use std::{fs, path::Path, process::Stdio, thread};

use crate::common::{
    Devnet, create_address, create_command, parse_json, read_address, run_command, wait_until,
};
use rubicon_client::{Client, StreamOptions, Submission, json::PaymentJson};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

/// The scenarios use different accounts, so they share one chain and run at the same time.
#[test]
fn repeated_commands_pay_once() {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path();
    let devnet = Devnet::start(directory, "--shards 2");
    thread::scope(|scope| {
        scope.spawn(|| check_overwritten_batch_is_refused(&devnet, directory));
        scope.spawn(|| check_copied_batch_needs_repeat(&devnet, directory));
        scope.spawn(|| check_idempotency_key_pays_once(&devnet));
        scope.spawn(|| check_interrupted_payment_is_resolved(&devnet, directory, 3, Signal::TERM));
        scope.spawn(|| check_interrupted_payment_is_resolved(&devnet, directory, 4, Signal::KILL));
        scope.spawn(|| check_bounces_are_reported(&devnet, directory));
        scope.spawn(|| check_currency_column_is_obeyed(&devnet, directory));
        scope.spawn(|| check_reference_column_is_paid_and_others_are_named(&devnet, directory));
        scope.spawn(|| {
            check_batch_paid_without_its_references_is_not_paid_again(&devnet, directory)
        });
        scope.spawn(|| check_new_key_finishes_a_killed_batch(&devnet, directory));
        scope.spawn(|| check_failed_payment_is_retried(&devnet, directory));
    });
    check_fee_increase_stops_a_batch(&devnet, directory);
}

fn check_currency_column_is_obeyed(devnet: &Devnet, directory: &Path) {
    let recipient = create_address(7);
    let pay = "pay --from chain/accounts/7.key --batch units.csv";
    let write_batch = |rows: &[&str]| {
        let rows = String::from_iter(rows.iter().map(|row| format!("{recipient},{row}\n")));
        fs::write(
            directory.join("units.csv"),
            format!("to,amount,currency\n{rows}"),
        )
        .unwrap();
    };
    write_batch(&["1500.00,USD", "20.00,EUR"]);
    devnet.run_failing_client(pay, "EUR");
    write_batch(&["1500,USD"]);
    devnet.run_failing_client(pay, "1500");
    write_batch(&["1500,USD", "20.50,USD"]);
    assert!(devnet.run_client(pay).contains("1520.50 USD in total"));
    assert_eq!(devnet.get_balance(&recipient), "152050");
}

fn check_reference_column_is_paid_and_others_are_named(devnet: &Devnet, directory: &Path) {
    let (recipient, url) = (
        create_address(13),
        devnet.deployment.get_gateway_url().unwrap(),
    );
    let text = format!(
        "Name,Address,Bank country,Currency,Amount,Payment reference\nAda,{recipient},DE,USD,945.50,INV-2041\n"
    );
    fs::write(directory.join("bank.csv"), text).unwrap();
    for flag in ["--dry-run", ""] {
        let pay = format!("pay --from chain/accounts/13.key --batch bank.csv --api {url} {flag}");
        let output = create_command(directory, &pay).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        let expected = "bank.csv: these columns are ignored: \"Name\", \"Bank country\"\n";
        assert!(
            output.status.success() && message.contains(expected),
            "{message}"
        );
    }
    wait_until("the statement has the reference", || {
        (devnet.run_client(&format!("statement {recipient} --csv"))).contains("INV-2041")
    });
}

/// Release 0.6.0 ignored `Payment reference`, as this one ignores `Note`.
fn check_batch_paid_without_its_references_is_not_paid_again(devnet: &Devnet, directory: &Path) {
    let recipient = create_address(14);
    let write_batch = |name, column| {
        let text = format!("to,amount (smallest units),{column}\n{recipient},5,INV-1\n");
        fs::write(directory.join(name), text).unwrap();
        format!("pay --from chain/accounts/14.key --batch {name}")
    };
    devnet.run_client(&write_batch("earlier.csv", "Note"));
    let pay = write_batch("earlier.csv", "Payment reference");
    let notes = vec!["to", "amount", "Payment reference", "INV-1"];
    let journal_path = directory.join("earlier.csv.journal");
    let journal = fs::read_to_string(&journal_path).unwrap();
    let first_entry = parse_json(journal.lines().next().unwrap());
    let notes_hash = first_entry["batch"]["identity"]["notes_hash"]
        .as_str()
        .unwrap();
    let new_hash = rubicon_types::Hash::of_value("rubicon/sheet-notes", &notes).to_string();
    fs::write(journal_path, journal.replace(notes_hash, &new_hash)).unwrap();

    assert!(devnet.run_client(&pay).contains("1 rows were paid earlier"));
    let pay_copy = write_batch("earlier-copy.csv", "Payment reference");
    devnet.run_failing_client(&pay_copy, "add --repeat");
    assert_eq!(devnet.get_balance(&recipient), "5");
    devnet.run_client(&format!("{pay_copy} --repeat"));
    assert_eq!(devnet.get_balance(&recipient), "10");
}

/// Journals 300 rows of 2 units from `account_index`. Only the first 100 are paid, and the journal
/// has no result, as after a kill.
fn interrupt_batch(devnet: &Devnet, directory: &Path, account_index: u64) -> String {
    let (name, account) = (
        format!("interrupted-{account_index}.csv"),
        read_address(directory, account_index),
    );
    let rows = format!("{},2\n", create_address(account_index)).repeat(300);
    fs::write(
        directory.join(&name),
        format!("to,amount (smallest units)\n{rows}"),
    )
    .unwrap();
    let pay = format!("pay --account {account} --batch {name}");
    let prepared = format!("{name}.json");
    let payments = devnet.run_client(&format!("{pay} --prepare --signer {account}"));
    fs::write(directory.join(&prepared), payments).unwrap();
    let cosign = format!("cosign {prepared} --from chain/accounts/{account_index}.key");
    let signed = run_command(directory, &cosign);
    let payments = serde_json::Deserializer::from_str(&signed).into_iter::<PaymentJson>();
    let submissions = (0..)
        .zip(payments.take(100))
        .map(|(tag, json)| Submission::new(tag, &json.unwrap().to_payment().unwrap()));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(devnet.deployment.get_gateway_url().unwrap());
        let (mut sender, mut receiver) =
            client.await.unwrap().open_stream(StreamOptions::default());
        sender.send(submissions.collect()).await.unwrap();
        drop(sender);
        while receiver.recv().await.is_some() {}
    });
    assert_eq!(devnet.get_balance(&create_address(account_index)), "200");
    pay
}

fn check_new_key_finishes_a_killed_batch(devnet: &Devnet, directory: &Path) {
    let pay = interrupt_batch(devnet, directory, 8);
    let new_key = read_address(directory, 9);
    devnet.run_client(&format!(
        "set-keys --from chain/accounts/8.key --key {new_key} --threshold 1"
    ));
    devnet.run_failing_client(
        &format!("{pay} --from chain/accounts/8.key"),
        "current keys",
    );
    let output = devnet.run_client(&format!("{pay} --from chain/accounts/9.key"));
    assert!(output.starts_with("300 of 300 rows settled"), "{output}");
    assert_eq!(devnet.get_balance(&create_address(8)), "600");
}

fn check_failed_payment_is_retried(devnet: &Devnet, directory: &Path) {
    let recipient = create_address(10);
    let pay = format!(
        "pay --from chain/accounts/10.key --to {recipient} --amount 1000000000000 --idempotency-key rent"
    );
    devnet.run_failing_client(&pay, "not paid");
    let account = read_address(directory, 10);
    devnet.run_client(&format!(
        "pay --from chain/accounts/11.key --to {account} --amount 1500000000"
    ));
    devnet.run_client(&pay);
    devnet.run_client(&pay);
    assert_eq!(devnet.get_balance(&recipient), "1000000000000");
}

fn check_fee_increase_stops_a_batch(devnet: &Devnet, directory: &Path) {
    let pay = interrupt_batch(devnet, directory, 12) + " --from chain/accounts/12.key";
    devnet.run_client("reconfigure --deployment chain --fee 10000000000");
    let output = devnet.run_failing_client(&pay, "add --max-fee 10000000000");
    assert!(output.starts_with("100 of 300 rows settled"), "{output}");
    let pay = format!("{pay} --max-fee 10000000000");
    devnet.run_failing_client(&pay, "200 remaining rows would cost 20000000004.00 USD");
    devnet.run_client("reconfigure --deployment chain --fee 50");
    devnet.run_client(&pay);
    assert_eq!(devnet.get_balance(&create_address(12)), "600");
}

fn check_overwritten_batch_is_refused(devnet: &Devnet, directory: &Path) {
    let recipient = create_address(0);
    let write_batch = |period| {
        let text = format!("period,to,amount (smallest units)\n{period},{recipient},1000\n");
        fs::write(directory.join("salary.csv"), text).unwrap();
    };
    let pay = "pay --from chain/accounts/0.key --batch salary.csv";
    let commands = [pay.to_owned(), format!("{pay} --dry-run")];
    write_batch("May");
    assert!(!devnet.run_client(pay).contains("earlier"));
    for command in &commands {
        let output = devnet.run_client(command);
        assert!(output.contains("already run at 2"), "{output}");
        assert!(output.contains("1 rows were paid earlier"), "{output}");
    }
    write_batch("June");
    for command in &commands {
        devnet.run_failing_client(command, "already paid");
    }
    assert_eq!(devnet.get_balance(&recipient), "1000");
}

fn check_copied_batch_needs_repeat(devnet: &Devnet, directory: &Path) {
    let recipient = create_address(1);
    let pay = "pay --from chain/accounts/1.key --batch";
    for (name, text) in [
        (
            "original.csv",
            format!("to,amount (smallest units),memo\n{recipient},5,=1+1\n{recipient},6,\n"),
        ),
        (
            "copy.csv",
            format!("to;amount (smallest units);memo\n{recipient};6;\n{recipient};5;=1+1\n"),
        ),
    ] {
        fs::write(directory.join(name), text).unwrap();
    }
    devnet.run_client(&format!("{pay} original.csv"));
    let results = fs::read_to_string(directory.join("original.results.csv")).unwrap();
    assert!(results.contains(",5,'=1+1,settled,"), "{results}");
    devnet.run_failing_client(&format!("{pay} copy.csv"), "original.csv at 2");
    devnet.run_failing_client(&format!("{pay} original.results.csv"), "add --repeat");
    assert!(
        devnet
            .run_client(&format!("{pay} copy.csv --dry-run"))
            .contains("needs --repeat")
    );
    assert_eq!(devnet.get_balance(&recipient), "11");
    for _ in 0..2 {
        devnet.run_client(&format!("{pay} copy.csv --repeat"));
    }
    assert_eq!(devnet.get_balance(&recipient), "22");
}

fn check_idempotency_key_pays_once(devnet: &Devnet) {
    let recipient = create_address(2);
    let pay = format!(
        "pay --from chain/accounts/2.key --to {recipient} --idempotency-key ../order/7 --json"
    );
    let [first, second] =
        [(); 2].map(|()| parse_json(&devnet.run_client(&format!("{pay} --amount 40"))));
    assert_eq!(first["id"], second["id"]);
    assert_eq!([&first["is_resent"], &second["is_resent"]], [false, true]);
    devnet.run_failing_client(&format!("{pay} --amount 41"), "other arguments");
    let other_chain = "00".repeat(32);
    devnet.run_failing_client(
        &format!("{pay} --amount 40 --chain-id {other_chain}"),
        "chain_id is",
    );
    assert_eq!(devnet.get_balance(&recipient), "40");
}

fn check_interrupted_payment_is_resolved(
    devnet: &Devnet,
    directory: &Path,
    account_index: u64,
    signal: Signal,
) {
    let recipient = create_address(account_index);
    let flags = format!("--state-dir state-{account_index} --json");
    let pay = format!(
        "pay --from chain/accounts/{account_index}.key --to {recipient} --amount 9 {flags}"
    );
    let url = devnet.deployment.get_gateway_url().unwrap();
    let mut command = create_command(directory, &format!("{pay} --api {url}"));
    let process = command.stderr(Stdio::piped()).spawn().unwrap();
    let records = directory.join(format!("state-{account_index}/payments"));
    // Settling takes at least one more tick.
    wait_until("the payment is stored", || {
        let mut files = fs::read_dir(&records).into_iter().flatten();
        files.any(|file| file.unwrap().metadata().unwrap().len() > 0)
    });
    kill_process(Pid::from_child(&process), signal).unwrap();
    let output = process.wait_with_output().unwrap();
    assert!(!output.status.success());

    let stored = parse_json(&devnet.run_client(&format!("sent {flags}")))[0].take();
    let retry_flag = format!(
        "--idempotency-key {}",
        stored["idempotency_key"].as_str().unwrap()
    );
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(
        message.contains(&retry_flag),
        signal == Signal::TERM,
        "{message}"
    );
    let retried = parse_json(&devnet.run_client(&format!("{pay} {retry_flag}")));
    assert_eq!(retried["id"], stored["id"]);
    assert_eq!(devnet.get_balance(&recipient), "9");
}

fn check_bounces_are_reported(devnet: &Devnet, directory: &Path) {
    let closed = run_command(directory, "address chain/accounts/6.key");
    let closed = closed.trim_end();
    devnet.run_client("close --from chain/accounts/6.key --yes");
    let pay = "pay --from chain/accounts/5.key --json";
    let result = parse_json(
        &devnet.run_failing_client(&format!("{pay} --to {closed} --amount 1000"), "not paid"),
    );
    assert_eq!(result["status"], "bounced");

    let text = format!(
        "to,amount (smallest units)\n{closed},1000\n{},3\n",
        create_address(5)
    );
    fs::write(directory.join("mixed.csv"), text).unwrap();
    for _ in 0..2 {
        let summary = parse_json(
            &devnet.run_failing_client(&format!("{pay} --batch mixed.csv"), "1 rows bounced"),
        );
        assert_eq!(
            [&summary["settled_count"], &summary["bounced_count"]],
            [1, 1]
        );
        assert_eq!(summary["settled_amount"], "3");
    }
    let results = fs::read_to_string(directory.join("mixed.results.csv")).unwrap();
    assert!(
        results.contains(&format!("{closed},1000,,bounced,")),
        "{results}"
    );
    let sender = parse_json(&devnet.run_client(&format!(
        "balance {} --json",
        result["from"].as_str().unwrap()
    )));
    assert_eq!(sender["next_sequence"], 3);
}
