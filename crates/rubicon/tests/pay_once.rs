//! Repeated, copied and interrupted commands pay once, and say so.

mod common;

use std::{fs, path::Path, process::Stdio, thread};

use common::{Devnet, create_address, create_command, parse_json, run_command, wait_until};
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
    });
}

fn check_overwritten_batch_is_refused(devnet: &Devnet, directory: &Path) {
    let recipient = create_address(0);
    let write_batch = |period| {
        let text = format!("period,to,amount\n{period},{recipient},1000\n");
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
            format!("to,amount,memo\n{recipient},5,=1+1\n{recipient},6,\n"),
        ),
        (
            "copy.csv",
            format!("to;amount;memo\n{recipient};6;\n{recipient};5;=1+1\n"),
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

    let text = format!("to,amount\n{closed},1000\n{},3\n", create_address(5));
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
