//! A command keeps its record of every payment, and reports only its own.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    path::Path,
    process::{Command, Stdio},
    thread,
};

use crate::common::{
    Devnet, create_address, create_command, parse_json, read_address, run_command,
};
use rubicon_client::get_unix_time_ms;
use tempfile::TempDir;

/// The scenarios use different accounts, so they share one chain and run at the same time.
#[test]
fn records_survive_faults_and_identify_their_payments() {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path();
    let devnet = &Devnet::start(directory, "--shards 2");
    thread::scope(|scope| {
        for check in [
            check_journal_without_history_is_refused_after_its_copy,
            check_diverged_journal_is_refused,
            check_random_key_pays_once,
            check_unprinted_payment_is_reported,
            check_every_signing_has_its_own_nonce,
            check_concurrent_commands_share_a_key,
            check_payments_of_another_batch_are_refused,
            check_dotted_names_have_separate_results,
            check_only_a_begun_batch_may_be_ambiguous,
        ] {
            scope.spawn(move || check(devnet, directory));
        }
    });
    // These reuse accounts.
    check_newest_payment_is_listed_first(devnet, directory);
    check_results_file_has_no_formula(devnet, directory);
    check_batch_without_sequence_numbers_advises_no_rerun(devnet, directory);
}

fn write_batch(directory: &Path, name: &str, recipient_index: u64, amount: u64) {
    let recipient = create_address(recipient_index);
    let text = format!("to,amount (smallest units)\n{recipient},{amount}\n");
    fs::write(directory.join(name), text).unwrap();
}

fn create_client_command(devnet: &Devnet, directory: &Path, arguments: &str) -> Command {
    let url = devnet.deployment.get_gateway_url().unwrap();
    create_command(directory, &format!("{arguments} --api {url}"))
}

fn check_journal_without_history_is_refused_after_its_copy(devnet: &Devnet, directory: &Path) {
    write_batch(directory, "first.csv", 0, 5);
    write_batch(directory, "first-copy.csv", 0, 5);
    let pay = format!("pay --account {} --batch", read_address(directory, 0));
    // As after a kill between the two writes, the journal has a signing that the history lacks.
    devnet.run_client(&format!("{pay} first.csv --prepare --state-dir unused-0"));
    let from = "--from chain/accounts/0.key";
    devnet.run_client(&format!("{pay} first-copy.csv {from}"));
    devnet.run_failing_client(&format!("{pay} first.csv {from}"), "first-copy.csv at 2");
    assert_eq!(devnet.get_balance(&create_address(0)), "5");
}

fn check_diverged_journal_is_refused(devnet: &Devnet, directory: &Path) {
    write_batch(directory, "second.csv", 1, 5);
    write_batch(directory, "second-copy.csv", 1, 5);
    let pay = format!("pay --account {} --batch", read_address(directory, 1));
    devnet.run_client(&format!("{pay} second.csv --prepare"));
    let [original, copy] = ["second", "second-copy"].map(|name| format!("{name}.csv.journal"));
    fs::copy(directory.join(original), directory.join(copy)).unwrap();
    devnet.run_client(&format!("{pay} second.csv --prepare --state-dir unused-1"));
    let from = "--from chain/accounts/1.key";
    devnet.run_client(&format!("{pay} second-copy.csv {from}"));
    devnet.run_failing_client(&format!("{pay} second.csv {from}"), "outdated copy");
    assert_eq!(devnet.get_balance(&create_address(1)), "5");
}

fn check_random_key_pays_once(devnet: &Devnet, directory: &Path) {
    let (recipient, flags) = (create_address(2), "--state-dir state-2 --json");
    let pay = format!("pay --from chain/accounts/2.key --to {recipient} --amount 7 {flags}");
    let first = parse_json(&devnet.run_client(&pay));
    assert_eq!(devnet.run_client(&format!("sent {flags}")), "[]\n");
    // `sent` lists this key while the command runs.
    let key = (fs::read_dir(directory.join("state-2/payments")).unwrap())
        .find_map(|file| {
            let text = fs::read_to_string(file.unwrap().path()).unwrap();
            Some(parse_json(text.lines().next()?)["idempotency_key"].take())
        })
        .expect("the record outlives its command");
    let retry = format!("{pay} --idempotency-key {}", key.as_str().unwrap());
    assert_eq!(parse_json(&devnet.run_client(&retry))["id"], first["id"]);
    assert_eq!(devnet.get_balance(&recipient), "7");
}

fn check_unprinted_payment_is_reported(devnet: &Devnet, directory: &Path) {
    let (recipient, flags) = (create_address(3), "--state-dir state-3 --json");
    let pay = format!("pay --from chain/accounts/3.key --to {recipient} --amount 7 {flags}");
    let open_full_disk = || File::options().write(true).open("/dev/full").unwrap();
    let mut command = create_client_command(devnet, directory, &pay);
    let output = command.stdout(open_full_disk()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let stored = parse_json(&devnet.run_client(&format!("sent {flags}")))[0].take();
    let expected = format!("payment {} is settled", stored["id"].as_str().unwrap());
    assert!(String::from_utf8_lossy(&output.stderr).contains(&expected));
    assert!(command.stderr(open_full_disk()).status().unwrap().success());
}

fn check_every_signing_has_its_own_nonce(devnet: &Devnet, directory: &Path) {
    let (account, recipient) = (read_address(directory, 9), create_address(9));
    let mut nonces = BTreeSet::new();
    for machine in 0..2 {
        let rows = format!("to,amount (smallest units),reference\n{recipient},1,rent\n");
        fs::write(directory.join(format!("nonce-{machine}.csv")), rows).unwrap();
        let single = format!("--to {recipient} --amount 1 --reference rent");
        for flags in [
            format!("{single} --from chain/accounts/9.key --json"),
            format!("{single} --prepare"),
            format!("--batch nonce-{machine}.csv --prepare"),
        ] {
            let pay = format!("pay --account {account} --state-dir machine-{machine} {flags}");
            let output = parse_json(&devnet.run_client(&pay));
            let nonce = output.get("payment").unwrap_or(&output)["nonce"].as_str();
            assert!(nonces.insert(nonce.expect("a nonce").to_owned()), "{flags}");
        }
    }
}

fn check_concurrent_commands_share_a_key(devnet: &Devnet, directory: &Path) {
    let recipient = create_address(5);
    let pay = format!(
        "pay --from chain/accounts/5.key --to {recipient} --amount 7 --idempotency-key shared"
    );
    let mut command = create_client_command(devnet, directory, &pay);
    let processes = [(); 3].map(|()| command.stdout(Stdio::null()).spawn().unwrap());
    let successes = processes.map(|mut process| process.wait().unwrap().success());
    assert_eq!(successes, [true; 3]);
    assert_eq!(devnet.get_balance(&recipient), "7");
}

fn check_payments_of_another_batch_are_refused(devnet: &Devnet, directory: &Path) {
    let account = read_address(directory, 6);
    let sign_batch = |name: &str, amount| {
        write_batch(directory, &format!("{name}.csv"), 6, amount);
        let path = directory.join(format!("{name}.json"));
        let prepare = format!("pay --prepare --account {account} --batch {name}.csv");
        fs::write(&path, devnet.run_client(&prepare)).unwrap();
        let cosign = format!("cosign {name}.json --from chain/accounts/6.key");
        fs::write(&path, run_command(directory, &cosign)).unwrap();
    };
    sign_batch("may", 5);
    devnet.run_client("submit may.json --batch may.csv");
    sign_batch("june", 6);
    devnet.run_failing_client(
        "submit june.json --batch may.csv",
        "not prepared from this batch",
    );
}

fn check_dotted_names_have_separate_results(devnet: &Devnet, directory: &Path) {
    for (name, amount) in [("pay.2026-05", 5), ("pay.2026-06", 6)] {
        write_batch(directory, name, 7, amount);
        devnet.run_client(&format!("pay --from chain/accounts/7.key --batch {name}"));
    }
    let results = fs::read_to_string(directory.join("pay.2026-05.results.csv")).unwrap();
    assert!(results.contains(",5,,settled,"), "{results}");
}

fn check_only_a_begun_batch_may_be_ambiguous(devnet: &Devnet, directory: &Path) {
    let pay = format!("pay --account {} --batch", read_address(directory, 8));
    // The unit is no part of a batch's identity, so release 0.5.0 wrote this journal for the text below.
    write_batch(directory, "begun.csv", 8, 1500);
    devnet.run_client(&format!("{pay} begun.csv --prepare"));
    for (name, amount) in [("begun.csv", 1500), ("new.csv", 1)] {
        fs::write(
            directory.join(name),
            format!("to,amount\n{},{amount}\n", create_address(8)),
        )
        .unwrap();
    }
    let from = "--from chain/accounts/8.key";
    for _ in 0..2 {
        devnet.run_failing_client(&format!("{pay} new.csv {from}"), "names no unit");
        devnet.run_failing_client(&format!("{pay} new.csv {from} --dry-run"), "names no unit");
        File::create(directory.join("new.csv.journal")).unwrap();
    }
    devnet.run_client(&format!("{pay} begun.csv {from}"));
    assert_eq!(devnet.get_balance(&create_address(8)), "1500");
    devnet.run_client(&format!("{pay} begun.results.csv {from} --repeat"));
    assert_eq!(devnet.get_balance(&create_address(8)), "3000");
}

fn check_newest_payment_is_listed_first(devnet: &Devnet, directory: &Path) {
    let (recipient, flags) = (create_address(20), "--state-dir state-20 --json");
    let pay = format!("pay --from chain/accounts/2.key --to {recipient} --amount 7 {flags}");
    devnet.run_client(&format!("{pay} --idempotency-key older --timeout-s 600"));
    devnet.run_client(&format!("{pay} --idempotency-key newer"));
    let mut command = create_client_command(devnet, directory, &format!("sent --limit 1 {flags}"));
    let output = command.output().unwrap();
    let listing = parse_json(&String::from_utf8_lossy(&output.stdout));
    assert_eq!(listing[0]["idempotency_key"], "newer");
    assert!(String::from_utf8_lossy(&output.stderr).contains("--limit 2 lists all"));
}

fn check_results_file_has_no_formula(devnet: &Devnet, directory: &Path) {
    let recipient = create_address(21);
    let text = format!("to,amount (smallest units),reference\n{recipient},5,\"a;=1+1\"\n");
    fs::write(directory.join("formula.csv"), text).unwrap();
    devnet.run_client("pay --from chain/accounts/3.key --batch formula.csv");
    let results = fs::read_to_string(directory.join("formula.results.csv")).unwrap();
    assert!(results.contains(",5,,settled,"), "{results}");
}

fn check_batch_without_sequence_numbers_advises_no_rerun(devnet: &Devnet, directory: &Path) {
    let (from, recipient) = ("--from chain/accounts/4.key", create_address(22));
    let (sequence, expires_at_ms) = (
        rubicon_ledger::MAX_GAP_SEQUENCE,
        get_unix_time_ms() + 600_000,
    );
    let jump = devnet.run_client(&format!(
        "sign {from} --to {recipient} --amount 1 --allow-gaps --sequence {sequence} --expires-at-ms {expires_at_ms}"
    ));
    fs::write(directory.join("jump.json"), jump).unwrap();
    devnet.run_client("submit jump.json");
    write_batch(directory, "exhausted.csv", 22, 5);
    let pay = format!("pay {from} --batch exhausted.csv");
    devnet.run_failing_client(&pay, "A rerun cannot help");
}
