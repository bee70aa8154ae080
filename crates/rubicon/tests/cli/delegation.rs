//! Holds, grants and controls through the command line, against a devnet.

use std::{env, fs, path::Path, process::Command, thread};

use rubicon_client::{
    Client, PayOptions,
    proto::{PaymentStatus, Reason, WaitLevel},
    read_key_file,
};
use rubicon_ledger::{AccountSigner, Action, Recipient};
use rubicon_types::Hash;
use serde_json::Value;

use crate::common::{
    Devnet, EXECUTABLE, TIMEOUT, create_address, parse_json, read_address, run_command, wait_until,
};

const OPENING_BALANCE: u64 = 1_000_000_000_000;
const CONTROLLER: &str = "--from chain/accounts/controller.key";

struct Session<'a> {
    devnet: &'a Devnet,
    directory: &'a Path,
}

impl Session<'_> {
    fn run_json(&self, arguments: &str) -> Value {
        parse_json(&self.devnet.run_client(&format!("{arguments} --json")))
    }

    /// Runs a command that must settle, and returns its id.
    fn send(&self, arguments: &str) -> String {
        let result = self.run_json(arguments);
        assert_eq!(result["status"], "settled");
        result["id"].as_str().unwrap().to_owned()
    }

    fn expect_error(&self, arguments: &str, expected: &str) {
        self.devnet.run_failing_client(arguments, expected);
    }

    /// The address of a funded account, and the flag that signs for it.
    fn get_party(&self, index: u64) -> (String, String) {
        let flag = format!("--from chain/accounts/{index}.key");
        (read_address(self.directory, index), flag)
    }

    fn create_key(&self, name: &str) -> String {
        let output = run_command(self.directory, &format!("keygen --output {name} --json"));
        parse_json(&output)["address"].as_str().unwrap().to_owned()
    }

    /// How far the balance and the available amount are below the opening balance.
    fn get_decreases(&self, address: &str) -> [u64; 2] {
        let account = self.run_json(&format!("balance {address}"));
        ["balance", "available"]
            .map(|name| OPENING_BALANCE - account[name].as_str().unwrap().parse::<u64>().unwrap())
    }

    /// The statement's entries, once it ends at the account's balance after `entry_count` entries.
    fn wait_for_entries(&self, address: &str, entry_count: usize) -> Vec<Value> {
        let mut entries = Vec::new();
        wait_until("the statement is indexed", || {
            entries = self.run_json(&format!("statement {address}"))["entries"]
                .as_array()
                .unwrap()
                .clone();
            entries.len() >= entry_count
        });
        entries.sort_by_key(|entry| entry["logical_time"].as_u64());
        let balance = &self.run_json(&format!("balance {address}"))["balance"];
        assert_eq!(
            (entries.len(), &entries[entry_count - 1]["balance"]),
            (entry_count, balance)
        );
        entries
    }
}

#[test]
fn holds_grants_and_controls_work_end_to_end() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = temporary.path();
    let devnet = &Devnet::start(directory, "--shards 2");
    let session = &Session { devnet, directory };
    thread::scope(|scope| {
        for check in [
            check_capture_and_refund,
            check_void_and_expiry,
            check_direct_debit,
            check_servers_share_an_account,
            check_freeze_and_seizure,
            check_refusals_of_signed_payments,
        ] {
            scope.spawn(move || check(session));
        }
    });
    check_reconfiguration(session);
}

/// A trace lists at most 1,000 refunds, which all recipients of the payment share.
#[test]
fn refund_is_refused_if_the_trace_may_lack_an_earlier_one() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = temporary.path();
    let devnet = &Devnet::start(directory, "--shards 1");
    let session = &Session { devnet, directory };
    let [(customer, as_customer), (shop, as_shop)] = [0, 1].map(|index| session.get_party(index));
    let id = session.send(&format!("pay {as_customer} --to {shop} --amount 2000"));
    let action = Action::Refund {
        payment_id: id.parse().unwrap(),
        recipient: Recipient {
            address: customer.parse().unwrap(),
            amount: 1,
        },
        grant_id: None,
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let url = devnet.deployment.get_gateway_url().unwrap();
        let (client, options) = (Client::connect(url).await.unwrap(), PayOptions::default());
        let key = read_key_file(&directory.join("chain/accounts/1.key")).unwrap();
        let refund = |_| client.execute_action(&key, action.clone(), &options, |_| Ok(()));
        for sent in futures::future::join_all((0..1000).map(refund)).await {
            assert_eq!(sent.unwrap().result.status(), PaymentStatus::Settled);
        }
    });
    let refund = format!("refund {as_shop} --payment {id} --amount 1000");
    let last_id = session.send(&refund);
    wait_until("the last refund is indexed", || {
        let statement = session.run_json(&format!("statement {shop} --newest-first --limit 1"));
        statement["entries"][0]["payment_id"] == last_id
    });
    session.expect_error(&refund, "may lack an earlier refund");
    assert_eq!(
        devnet.get_balance(&customer.parse().unwrap()),
        "999999999999"
    );
}

/// A retry whose earlier payment failed signs a new one, so it must read the chain again.
#[test]
fn retry_after_a_failure_repeats_the_checks_of_its_command() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = temporary.path();
    let devnet = &Devnet::start(directory, "--shards 1");
    let session = &Session { devnet, directory };
    let [(_, as_customer), (payee, as_payee)] = [0, 1].map(|index| session.get_party(index));
    let shop = session.create_key("shop.key");
    let id = session.send(&format!("pay {as_customer} --to {shop} --amount 300"));
    let refund = format!("refund --from shop.key --payment {id} --amount 300 --idempotency-key");
    let authorize = format!(
        "authorize --from shop.key --to {payee} --amount 300 --duration-s 600 --idempotency-key order"
    );
    // The shop cannot pay the fees.
    session.expect_error(&format!("{refund} first"), "not paid");
    session.expect_error(&authorize, "not paid");
    session.send(&format!("pay {as_customer} --to {shop} --amount 1000"));

    session.send(&format!("{refund} second"));
    session.wait_for_entries(&shop, 5);
    session.expect_error(&format!("{refund} first"), "has refunded 3.00 USD");

    let new_key = session.create_key("payee.key");
    session.send(&format!("set-keys {as_payee} --key {new_key}"));
    let hold = session.send(&authorize);
    assert_eq!(session.send(&authorize), hold);
    session.send(&format!(
        "void --account {shop} --hold {hold} --from payee.key"
    ));
}

fn check_capture_and_refund(session: &Session<'_>) {
    let [(payer, as_payer), (payee, as_payee)] = [0, 1].map(|index| session.get_party(index));
    let authorize = format!(
        "authorize {as_payer} --to {payee} --amount 500 --duration-s 600 --idempotency-key order-1"
    );
    let hold = session.send(&authorize);
    assert_eq!(session.send(&authorize), hold);
    assert_eq!(session.get_decreases(&payer), [2, 502]);
    let capture = format!("capture --account {payer} --hold {hold} --amount");
    session.expect_error(
        &format!("{capture} 501 {as_payee}"),
        "covers at most 5.00 USD",
    );
    session.expect_error(
        &format!("{capture} 1 {as_payer}"),
        "needs at least 1 of the keys",
    );
    let first_capture = format!("{capture} 300 {as_payee} --idempotency-key capture-1");
    let id = session.send(&first_capture);
    assert_eq!(session.send(&first_capture), id);
    session.expect_error(&format!("{capture} 200 {as_payee}"), "has no hold");
    assert_eq!(session.get_decreases(&payer), [302, 302]);

    session.wait_for_entries(&payee, 1);
    let refund = session.send(&format!("refund {as_payee} --payment {id} --amount 100"));
    // The payer never received this payment, so the trace omits its refund.
    session.send(&format!(
        "refund {as_payer} --payment {id} --to {payee} --amount 1"
    ));
    let entries = session.wait_for_entries(&payer, 4);
    assert_eq!(
        [&entries[0]["held_amount"], &entries[0]["change"]],
        ["500", "-2"]
    );
    assert_eq!(
        [&entries[1]["action"], &entries[1]["hold_id"]],
        ["capture", &hold]
    );
    session.wait_for_entries(&payee, 3);
    for (traced, expected) in [(&hold, &id), (&id, &refund)] {
        let related = session.run_json(&format!("trace {traced}"))["related_entries"].take();
        let ids = related
            .as_array()
            .unwrap()
            .iter()
            .map(|entry| &entry["payment_id"]);
        assert_eq!(Vec::from_iter(ids), [expected.as_str()]);
    }
    session.expect_error(
        &format!("refund {as_payee} --payment {id} --amount 201"),
        "has refunded 1.00 USD",
    );
    fs::write(
        session.directory.join("capture.json"),
        session.devnet.run_client(&format!("receipt {id}")),
    )
    .unwrap();
    let verified = run_command(
        session.directory,
        "verify capture.json --genesis chain/genesis.json",
    );
    assert!(verified.contains(&format!("capture {hold}")), "{verified}");
}

fn check_void_and_expiry(session: &Session<'_>) {
    let [(payer, as_payer), (payee, as_payee)] = [2, 3].map(|index| session.get_party(index));
    let new_key = session.create_key("payee.key");
    session.send(&format!("set-keys {as_payee} --key {new_key}"));
    let authorize = format!("authorize {as_payer} --to {payee} --amount 500 --duration-s");
    let void = format!(
        "void --account {payer} --hold {}",
        session.send(&format!("{authorize} 600"))
    );
    session.expect_error(&format!("{void} {as_payee}"), &new_key);
    session.send(&format!("{void} --from payee.key"));
    assert_eq!(session.get_decreases(&payer), [2, 2]);
    let hold = session.send(&format!("{authorize} 1"));
    wait_until("the hold expires", || {
        session.get_decreases(&payer) == [4, 4]
    });
    let capture =
        format!("capture --account {payer} --hold {hold} --amount 1 --from payee.key --json");
    let result = parse_json(
        &session
            .devnet
            .run_failing_client(&capture, "the hold had expired"),
    );
    assert_eq!(
        [&result["status"], &result["reason"], &result["fee"]],
        ["failed", "hold_expired", "0"]
    );
}

fn check_direct_debit(session: &Session<'_>) {
    let [(payer, as_payer), (biller, as_biller)] = [4, 5].map(|index| session.get_party(index));
    let grant =
        format!("grant {as_payer} --key {biller} --limit 100 --period-s 3600 --to {biller}");
    let grant_id = session.send(&grant);
    let pay = format!("pay --account {payer} {as_biller} --amount");
    let debit = format!("{pay} 60 --to {biller} --idempotency-key march");
    assert_eq!(session.send(&debit), session.send(&debit));
    session.expect_error(&format!("{pay} 39 --to {biller}"), "has 0.39 USD left");
    session.expect_error(&format!("{pay} 1 --to {payer}"), "pays only");
    session.expect_error(
        &format!("close --yes --account {payer} {as_biller}"),
        "current keys",
    );
    session.send(&format!("revoke {as_payer} --key {biller}"));
    session.expect_error(&format!("{pay} 1 --to {biller}"), "an active grant");
    session.send(&debit);
    assert_eq!(session.wait_for_entries(&payer, 3)[1]["grant_id"], grant_id);

    session.send(&grant);
    let set_keys = format!("set-keys {as_payer} --key {payer}");
    session.send(&format!("{set_keys} --keep-grants"));
    session.send(&format!("{pay} 99 --to {biller}"));
    session.send(&set_keys);
    assert_eq!(
        session.run_json(&format!("balance {payer}"))["grants"],
        Value::Array(Vec::new())
    );
}

#[tokio::main]
async fn check_servers_share_an_account(session: &Session<'_>) {
    const PAYMENT_COUNT: usize = 200;
    let (account, as_owner) = session.get_party(6);
    let names = [
        "chain/accounts/6.key",
        "first.key",
        "second.key",
        "third.key",
    ];
    for name in &names[1..] {
        let key = session.create_key(name);
        session.send(&format!(
            "grant {as_owner} --key {key} --limit 1000000 --period-s 60"
        ));
    }
    let (address, options) = (create_address(6), PayOptions::default());
    let action = Action::Transfers(vec![Recipient { address, amount: 3 }]);
    let run_server = async |name: &str| {
        let url = session.devnet.deployment.get_gateway_url().unwrap();
        let client = Client::connect(url).await.unwrap();
        let key = read_key_file(&session.directory.join(name)).unwrap();
        let signer = AccountSigner::new(account.parse().unwrap(), vec![key]);
        let pay = |_| client.execute_action(signer.clone(), action.clone(), &options, |_| Ok(()));
        for sent in futures::future::join_all((0..PAYMENT_COUNT).map(pay)).await {
            assert_eq!(sent.unwrap().result.status(), PaymentStatus::Settled);
        }
    };
    futures::future::join_all(names.map(run_server)).await;
    assert_eq!(session.devnet.get_balance(&address), "2400");
}

fn check_freeze_and_seizure(session: &Session<'_>) {
    let [(account, as_owner), (court, as_court)] = [7, 8].map(|index| session.get_party(index));
    let seize = format!("seize --account {account} --to {court} --amount 400");
    session.expect_error(
        &format!("freeze --account {account} --from chain/accounts/issuer.key"),
        "not the chain's controllers",
    );
    session.expect_error(&format!("{seize} {CONTROLLER}"), "only a frozen account");
    session.send(&format!(
        "freeze --account {account} {CONTROLLER} --reference case-17"
    ));
    assert_eq!(
        session.run_json(&format!("balance {account}"))["freeze"]["reference"],
        "case-17"
    );
    fs::write(
        session.directory.join("frozen.json"),
        session
            .devnet
            .run_client(&format!("balance {account} --proof")),
    )
    .unwrap();
    let verified = run_command(
        session.directory,
        "verify frozen.json --genesis chain/genesis.json",
    );
    assert!(verified.contains("frozen"), "{verified}");
    let pay = format!("pay {as_owner} --to {court} --amount 1");
    session.expect_error(&pay, "is frozen");
    session.send(&format!("pay {as_court} --to {account} --amount 100"));
    session.expect_error(
        &format!("{seize} {as_court}"),
        "not the chain's controllers",
    );
    let order = format!("{seize} {CONTROLLER} --idempotency-key case-17");
    assert_eq!(session.send(&order), session.send(&order));
    assert_eq!(session.get_decreases(&account), [300, 300]);
    session.send(&format!("unfreeze --account {account} {CONTROLLER}"));
    session.send(&pay);
    let entries = session.wait_for_entries(&account, 6);
    assert_eq!(
        [&entries[1]["action"], &entries[1]["reference"]],
        ["freeze", "case-17"]
    );

    let absent = create_address(7);
    session.send(&format!("freeze --account {absent} {CONTROLLER}"));
    assert_eq!(
        session.run_json(&format!("balance {absent}"))["is_frozen"],
        true
    );
}

/// What a client gets that signs without reading the account.
#[tokio::main]
async fn check_refusals_of_signed_payments(session: &Session<'_>) {
    let [(payer, as_payer), (payee, _)] = [9, 10].map(|index| session.get_party(index));
    let client = Client::connect(session.devnet.deployment.get_gateway_url().unwrap())
        .await
        .unwrap();
    let key = read_key_file(&session.directory.join("chain/accounts/10.key")).unwrap();
    let signer = AccountSigner::new(payer.parse().unwrap(), vec![key]);
    let authorize = format!("authorize {as_payer} --to {payee} --amount 500 --duration-s 600");
    let hold_id: Hash = session.send(&authorize).parse().unwrap();
    let capture = async |hold_id, amount| {
        let recipient = Recipient {
            address: payee.parse().unwrap(),
            amount,
        };
        let action = Action::Capture { hold_id, recipient };
        let mut content = client
            .create_content(signer.address(), action)
            .await
            .unwrap();
        content.expires_at_ms = client.estimate_time_ms().await + 600_000;
        let payment = signer.sign_content(client.chain_id(), &content).unwrap();
        let result = client
            .submit_until_final(&payment, WaitLevel::Settled, TIMEOUT)
            .await;
        (result.status(), result.reason())
    };
    let not_permitted = (PaymentStatus::Refused, Reason::NotPermitted);
    assert_eq!(capture(Hash::ZERO, 1).await, not_permitted);
    assert_eq!(capture(hold_id, 501).await, not_permitted);
    session.send(&format!("freeze --account {payer} {CONTROLLER}"));
    assert_eq!(
        capture(hold_id, 5).await,
        (PaymentStatus::Refused, Reason::AccountFrozen)
    );
    session.send(&format!("unfreeze --account {payer} {CONTROLLER}"));
    let results = futures::future::join_all([7, 7].map(|amount| capture(hold_id, amount))).await;
    let mut statuses = Vec::from_iter(results.into_iter().map(|(status, _)| status));
    statuses.sort();
    assert_eq!(
        statuses,
        [PaymentStatus::Settled, PaymentStatus::Superseded]
    );
    assert_eq!(session.get_decreases(&payer), [9, 9]);
}

/// A hold outlives a change of the fee, and new controllers replace the old one.
fn check_reconfiguration(session: &Session<'_>) {
    let [(payer, as_payer), (payee, as_payee), (third, as_third)] =
        [11, 12, 13].map(|index| session.get_party(index));
    let hold = session.send(&format!(
        "authorize {as_payer} --to {payee} --amount 500 --duration-s 600"
    ));
    let reconfigure = |flags: &str| {
        session
            .devnet
            .run_client(&format!("reconfigure --deployment chain {flags}"))
    };
    reconfigure(&format!(
        "--fee 1000 --controller {payee} {third} --controller-threshold 2"
    ));
    session.send(&format!(
        "capture --account {payer} --hold {hold} --amount 500 {as_payee}"
    ));
    assert_eq!(session.get_decreases(&payer), [502, 502]);
    let freeze = format!("freeze --account {payer}");
    for signers in [CONTROLLER, &as_payee] {
        session.expect_error(&format!("{freeze} {signers}"), "expected at least 2");
    }
    session.send(&format!("{freeze} {as_payee} {as_third}"));
    reconfigure("--remove-controllers");
    session.expect_error(
        &format!("un{freeze} {as_payee} {as_third}"),
        "no controllers",
    );
}

#[test]
fn commands_of_the_guides_succeed() {
    let temporary = tempfile::tempdir().unwrap();
    let devnet = Devnet::start(temporary.path(), "--shards 2");
    std::os::unix::fs::symlink("chain", temporary.path().join("rubicon-data")).unwrap();
    let executable_directory = Path::new(EXECUTABLE).parent().unwrap().display();
    let run_guide = |(guide, expected): (&str, &str)| {
        let script = guide
            .split("```sh\n")
            .nth(1)
            .unwrap()
            .split("```")
            .next()
            .unwrap();
        let output = Command::new("bash")
            .args(["-e", "-o", "pipefail", "-c", script])
            .current_dir(temporary.path())
            .env(
                "PATH",
                format!("{executable_directory}:{}", env::var("PATH").unwrap()),
            )
            .env("RUBICON_API", devnet.deployment.get_gateway_url().unwrap())
            .env("RUBICON_STATE_DIR", temporary.path().join("client-state"))
            .output()
            .unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.success() && errors.contains(expected),
            "{script}\n{errors}"
        );
    };
    thread::scope(|scope| {
        for guide in [
            (include_str!("../../../../docs/integration/holds.md"), ""),
            (
                include_str!("../../../../docs/integration/grants.md"),
                "left of its limit",
            ),
            (
                include_str!("../../../../docs/integration/controls.md"),
                "is frozen",
            ),
        ] {
            scope.spawn(move || run_guide(guide));
        }
    });
}
