//! The relay, while every process around it is killed, and across a recovery.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Child,
    thread,
};

use rubicon_deploy::{ChainSpec, RoleKind};
use rubicon_types::ShardId;
use serde_json::Value;

use super::{
    check_feed, list_entries, postgres::Postgres, read_statement,
    webhook_receiver::WebhookReceiver, write_payouts,
};
use crate::{
    common::{create_command, parse_json},
    recovery::chain::{Chain, wait_until},
};

pub struct Relay {
    directory: PathBuf,
    url: String,
    process: Option<Child>,
}

impl Relay {
    /// Starts a relay for the API at `url`. Each receiver has a name, an account field and a sink field.
    pub fn create(directory: &Path, url: &str, receivers: &[(&str, &str, String)]) -> Self {
        let tables = receivers.iter().map(|(name, accounts, sink)| {
            format!("[[receivers]]\nname = '{name}'\nsince = '1970-01-01'\n{accounts}\n{sink}\n")
        });
        fs::write(directory.join("relay.toml"), String::from_iter(tables)).unwrap();
        fs::write(directory.join("secrets"), WebhookReceiver::encode_secrets()).unwrap();
        let mut relay = Self {
            directory: directory.to_owned(),
            url: url.to_owned(),
            process: None,
        };
        relay.start();
        relay
    }

    fn start(&mut self) {
        let log =
            (File::options().create(true).append(true)).open(self.directory.join("relay.log"));
        let arguments = format!("relay --config relay.toml --api {}", self.url);
        let mut command = create_command(&self.directory, &arguments);
        self.process = Some(command.stderr(log.unwrap()).spawn().unwrap());
    }

    fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill();
            let _ = process.wait();
        }
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.directory.join("relay.log")).unwrap()
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.kill();
        if thread::panicking() {
            eprintln!("{}", self.read_log());
        }
    }
}

pub const ALL_ACCOUNTS: &str = "all_accounts = true";

#[test]
fn receivers_get_every_entry_while_each_process_is_killed() {
    const ROW_COUNT: usize = 300;
    let chain = Chain::start(ChainSpec::for_test_chain(11, 2, 1));
    let url = &chain.deployment().get_gateway_url().unwrap();
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    let payees = [payee.address.to_string()];
    fs::write(chain.get_path("accounts.txt"), &payees[0]).unwrap();
    let (mut postgres, mut shop) = (Postgres::create(), WebhookReceiver::create());
    let stuck = WebhookReceiver::create();
    stuck.lock_store().is_silent = true;
    let receivers = [
        ("stuck", ALL_ACCOUNTS, stuck.describe_sink()),
        (
            "shop",
            "accounts_file = 'accounts.txt'",
            shop.describe_sink(),
        ),
        ("ledger", ALL_ACCOUNTS, postgres.describe_sink()),
    ];
    let mut relay = Relay::create(&chain.get_path(""), url, &receivers);
    let mut batch_count = 0;
    let mut pay_batch = || {
        batch_count += 1;
        let name = format!("batch-{batch_count}.csv");
        write_payouts(&chain.get_path(&name), &name, &payees, ROW_COUNT);
        let arguments = format!(
            "pay --from accounts/{}.key --batch {name} --json",
            payer.index
        );
        assert_eq!(
            parse_json(&chain.run_client(&arguments))["settled_count"],
            ROW_COUNT
        );
        batch_count * ROW_COUNT
    };
    let wait_for_entries = |receiver: &WebhookReceiver, min_count: usize| {
        wait_until("the receiver has the entries", || {
            receiver.lock_store().entries.len() >= min_count
        });
    };

    // The relay and then the receiver die within a page, with a message stored but not acknowledged.
    let mut delivered_count = 0;
    for kills_relay in [true, false] {
        shop.lock_store().is_silent = true;
        let paid_count = pay_batch();
        wait_for_entries(&shop, delivered_count + 1);
        match kills_relay {
            true => relay.kill(),
            false => shop.kill(),
        }
        shop.lock_store().is_silent = false;
        match kills_relay {
            true => relay.start(),
            false => shop.start(),
        }
        wait_for_entries(&shop, paid_count);
        delivered_count = paid_count;
    }
    postgres.kill();
    wait_for_entries(&shop, pay_batch());
    postgres.start();
    chain.kill_nodes(&chain.list_nodes(RoleKind::Indexer));
    wait_for_entries(&shop, pay_batch());
    pay_batch();
    chain.kill_nodes(&chain.list_nodes(RoleKind::Gateway));
    postgres.kill();
    postgres.start();
    chain.start_all();
    wait_for_entries(&shop, pay_batch());
    let authorize = format!(
        "authorize --from accounts/{}.key --to {} --amount 9 --duration-s 60 --json",
        payer.index, payee.address
    );
    assert_eq!(
        parse_json(&chain.run_client(&authorize))["status"],
        "settled"
    );

    let expected = list_entries(&check_feed(url, [payees[0].as_str()]));
    assert!(shop.lock_store().entries == read_statement(url, &payees[0]));
    let has_rows = || postgres.read_entries("ledger").len() >= expected.len();
    wait_until("PostgreSQL has the entries", has_rows);
    assert!(postgres.read_entries("ledger") == expected);
    assert!(stuck.lock_store().entries.len() < ROW_COUNT);
    stuck.lock_store().is_silent = false;
    wait_for_entries(&stuck, expected.len());
    assert!(stuck.lock_store().entries == expected);
    assert_eq!(shop.lock_store().retraction_count, 0);
}

#[test]
fn recovery_retracts_dropped_entries_from_every_receiver() {
    let chain = Chain::start(ChainSpec {
        committee_size: Some(1),
        ..ChainSpec::for_test_chain(12, 4, 4)
    });
    let url = &chain.deployment().get_gateway_url().unwrap();
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    let accounts = &format!("accounts = ['{}']", payee.address);
    let (postgres, live) = (Postgres::create(), WebhookReceiver::create());
    let interrupted = WebhookReceiver::create();
    let receivers = [
        ("live", &**accounts, live.describe_sink()),
        ("ledger", accounts, postgres.describe_sink()),
    ];
    let _relay = Relay::create(&chain.get_path(""), url, &receivers);
    fs::create_dir(chain.get_path("second")).unwrap();
    let receivers = [("interrupted", &**accounts, interrupted.describe_sink())];
    let mut second_relay = Relay::create(&chain.get_path("second"), url, &receivers);
    let list_amounts =
        |entries: &[Value]| Vec::from_iter(entries.iter().map(|entry| entry["amount"].clone()));
    let wait_for_amounts = |expected: &[&str]| {
        wait_until(&format!("each receiver has {expected:?}"), || {
            list_amounts(&postgres.read_entries("ledger")) == expected
                && [&live, &interrupted]
                    .iter()
                    .all(|receiver| list_amounts(&receiver.lock_store().entries) == expected)
        });
    };

    chain.settle_payment(payer, payee, 1);
    let get_status = || parse_json(&chain.run_client("status --json"));
    let master_height = get_status()["master_height"].as_u64();
    wait_until("the payment is archived", || {
        get_status()["archivers"][0]["master_height"].as_u64() >= master_height
    });
    wait_for_amounts(&["1"]);
    chain.kill_nodes(&chain.list_nodes(RoleKind::Archiver));
    interrupted.lock_store().is_silent = true;
    chain.settle_payment(payer, payee, 20);
    wait_for_amounts(&["1", "20"]);
    // This relay never learns that its receiver has the dropped entry.
    second_relay.kill();
    interrupted.lock_store().is_silent = false;
    chain.kill_replicas();
    chain.wipe_disks(&chain.list_replicas(ShardId(0)));
    chain.wipe_disks(&chain.list_nodes(RoleKind::Indexer));
    chain.run_command("recover resume --drop-final-blocks");
    chain.start_all();
    chain.settle_payment(payer, payee, 300);
    second_relay.start();

    wait_for_amounts(&["1", "300"]);
    assert_eq!(
        list_amounts(&postgres.read_entries("ledger_retracted")),
        ["20"]
    );
    let expected = read_statement(url, &payee.address.to_string());
    assert_eq!(postgres.read_entries("ledger"), expected);
    for receiver in [&live, &interrupted] {
        assert_eq!(receiver.lock_store().entries, expected);
    }
}
