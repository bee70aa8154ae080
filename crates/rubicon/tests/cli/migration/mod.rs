//! Opens and upgrades the killed chains of releases with real processes.
//! `scripts/create_chain_fixture.py` describes them.

mod altered_credits;
mod pruned_history;
mod recovery;
mod releases;
mod upgrade_plans;

use std::{fs, net::UdpSocket, path::Path, process::Command, time::Duration};

use crate::common::{
    create_command, parquet_rows::export_rows, parse_json, run_command, wait_until,
};
use rubicon_client::{
    Client,
    json::PaymentJson,
    proto::{PaymentStatus, WaitLevel},
};
use rubicon_deploy::{Deployment, PortReservations};
use rubicon_types::PROTOCOL_VERSION;
use serde_json::Value;
use tempfile::TempDir;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const SHARD_COUNT: u8 = 2;

struct Fixture {
    temporary: TempDir,
    expected: Value,
    /// The epoch of the genesis.
    epoch: u32,
    _ports: Option<(PortReservations, UdpSocket)>,
}

impl Fixture {
    fn unpack(release: &str) -> Self {
        let extension = if release < "0.5.0" { "gz" } else { "xz" };
        Self::unpack_file(&format!("chain-{release}.tar.{extension}"))
    }

    fn unpack_file(file_name: &str) -> Self {
        let temporary = TempDir::new().unwrap();
        let status = Command::new("tar")
            .args(["-xf", &format!("{FIXTURE_DIRECTORY}/{file_name}")])
            .current_dir(&temporary)
            .status();
        assert!(status.unwrap().success());
        let expected = fs::read_to_string(temporary.path().join("expected.json")).unwrap();
        let deployment = Deployment::open(&temporary.path().join("chain")).unwrap();
        // Once a host has joined, a devnet neither chooses ports nor confirms a copied directory.
        let ports = deployment.topology.get_membership().map(|_| {
            let nodes = Vec::from_iter(deployment.topology.iter_all().map(|(node, ..)| node));
            rubicon_deploy::confirm_start(&deployment, &nodes).unwrap();
            (move_ports(&deployment), lock_joined_ports())
        });
        Self {
            epoch: deployment.genesis.config.epoch,
            _ports: ports,
            temporary,
            expected: parse_json(&expected),
        }
    }

    fn directory(&self) -> &Path {
        self.temporary.path()
    }

    fn get_gateway_url(&self) -> String {
        let deployment = Deployment::open(&self.directory().join("chain")).unwrap();
        deployment.get_gateway_url().unwrap().to_owned()
    }

    fn run_client(&self, arguments: &str) -> String {
        run_command(
            self.directory(),
            &format!("{arguments} --api {}", self.get_gateway_url()),
        )
    }

    fn get_address(&self, account: &str) -> &str {
        self.expected["accounts"][account]["address"]
            .as_str()
            .unwrap()
    }

    fn is_before_kill(&self, entry: &Value) -> bool {
        entry["master_height"].as_u64() <= self.expected["master_heights"]["verifier-0-0"].as_u64()
    }

    /// Removes the block from an entry that executed after the kill.
    fn normalize_entry(&self, entry: &Value) -> Value {
        let mut entry = entry.clone();
        if !self.is_before_kill(&entry) {
            for field in ["height", "master_height", "logical_time", "chain_time_ms"] {
                entry.as_object_mut().unwrap().remove(field);
            }
            // An id names the block and its epoch.
            entry.as_object_mut().unwrap().remove("id");
        }
        entry
    }

    fn check_accounts(&self) {
        for (name, expected) in self.expected["accounts"].as_object().unwrap() {
            let address = self.get_address(name);
            let expected_entries = expected["statement"].as_array().unwrap();
            let read_statement = || {
                parse_json(&self.run_client(&format!("statement {address} --limit 1000 --json")))["entries"].take()
            };
            wait_until(&format!("the statement of {name} is complete"), || {
                read_statement().as_array().unwrap().len() >= expected_entries.len()
            });
            let expected_entries = expected_entries
                .iter()
                .map(|entry| self.normalize_entry(entry));
            assert_extends(&read_statement(), &expected_entries.collect(), name);
            let account = parse_json(&self.run_client(&format!("balance {address} --json")));
            for (field, value) in expected.as_object().unwrap() {
                if !["statement", "cursor_after_first_entry"].contains(&field.as_str()) {
                    assert_eq!(account[field], *value, "{name}.{field}");
                }
            }
        }
    }

    fn needs_upgrade(&self) -> bool {
        self.expected["protocol_version"] != PROTOCOL_VERSION
    }

    /// Every old block is exported unchanged, and a new block replays. After an upgrade, the conversion
    /// block follows the last old one. Without an upgrade, that old block replays too.
    fn check_blocks(&self) {
        for shard in 0..SHARD_COUNT {
            let path = self.directory().join(format!("blocks/{shard}.jsonl"));
            let mut expected = parse_json_lines(&fs::read_to_string(path).unwrap());
            let blocks =
                parse_json_lines(&self.run_client(&format!("export --shard {shard} --from 1")));
            let last_epoch = expected.last().unwrap()["header"]["epoch"]
                .as_u64()
                .unwrap();
            let (old, new) = (&blocks[expected.len() - 1], &blocks[expected.len()]);
            let new_epoch = last_epoch + u64::from(self.needs_upgrade());
            assert_eq!(new["header"]["epoch"], new_epoch);
            assert_eq!(new["header"]["parent_hash"], old["hash"]);
            let replay =
                |height| format!("replay --data-dir chain --shard {shard} --height {height}");
            let report = run_command(self.directory(), &replay(blocks.len()));
            assert!(report.contains("identical"), "{report}");
            if self.needs_upgrade() {
                let mut command = create_command(self.directory(), &replay(expected.len()));
                let error = String::from_utf8(command.output().unwrap().stderr).unwrap();
                assert!(error.contains("precedes the end of the upgrade"), "{error}");
            } else {
                let report = run_command(self.directory(), &replay(expected.len()));
                assert!(report.contains("identical"), "{report}");
            }
            for (block, expected) in blocks.iter().zip(&mut expected) {
                // The archive keeps no certificate of an idle block.
                if block["certified_at_ms"] == 0 && expected["groups"] == Value::Array(Vec::new()) {
                    expected["certified_at_ms"] = 0.into();
                }
            }
            assert_extends(&blocks[..expected.len()].into(), &expected.into(), "blocks");
        }
    }

    /// The Parquet export has a row for every entry with one transfer in the old statements.
    fn check_parquet_export(&self) {
        let columns = ["payment_id", "kind", "outcome", "amount", "fee"];
        let rows = export_rows(self.directory(), "", &columns).unwrap();
        let accounts = self.expected["accounts"].as_object().unwrap().values();
        let entries = accounts.flat_map(|account| account["statement"].as_array().unwrap());
        for entry in
            entries.filter(|entry| entry["kind"] != "debit" || entry["counterparty"].is_string())
        {
            let mut entry = entry.clone();
            // A payment's row has its action as its kind.
            if entry["kind"] == "debit" && entry["action"].is_string() {
                entry["kind"] = entry["action"].clone();
            }
            let expected = columns
                .map(|column| entry[column].as_str().unwrap())
                .join(" ");
            assert!(rows.contains(&expected), "{expected}");
        }
    }

    fn verify_proof(&self, path: &str) -> String {
        run_command(
            self.directory(),
            &format!("verify {path} --genesis chain/genesis.json"),
        )
    }

    fn check_old_proofs(&self) {
        for name in ["settled", "bounced", "forwarded"] {
            let report = self.verify_proof(&format!("proofs/{name}.json"));
            assert!(report.contains("unproved"), "{report}");
        }
        assert!(self.verify_proof("proofs/failed.json").contains("failed"));
        assert!(self.verify_proof("proofs/balance.json").contains("1001000"));
    }

    /// Resends each payment that 0.3.0 debited, and verifies a new receipt of it.
    fn check_resends(&self) {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let client = runtime
            .block_on(Client::connect(&self.get_gateway_url()))
            .unwrap();
        for (name, expected) in [
            ("settled", PaymentStatus::Settled),
            ("failed", PaymentStatus::Failed),
            ("in_flight", PaymentStatus::Settled),
            ("in_flight_bounce", PaymentStatus::Bounced),
            ("in_flight_forward", PaymentStatus::Settled),
            ("in_open_range", PaymentStatus::Settled),
        ] {
            let json: PaymentJson =
                serde_json::from_value(self.expected["payments"][name].clone()).unwrap();
            let payment = json.to_payment().unwrap();
            let submission =
                client.submit_until_final(&payment, WaitLevel::Settled, Duration::from_secs(30));
            let result = runtime.block_on(submission);
            assert_eq!(result.status(), expected, "{name}: {result:?}");
            assert_eq!(
                result.is_credit_unproved,
                self.epoch == 0 && expected != PaymentStatus::Failed,
                "{name}"
            );
            // A new client learns of epoch 1 only after it has proved the debit.
            let status = parse_json(&self.run_client(&format!("status {} --json", payment.id())));
            assert_eq!(status["status"], expected.to_name(), "{name}");
            let receipt = self.run_client(&format!("receipt {}", payment.id()));
            fs::write(self.directory().join("receipt.json"), receipt).unwrap();
            self.verify_proof("receipt.json");
        }
    }

    fn check_new_issuer(&self) {
        let payer = self.get_address("payer");
        self.run_client(&format!(
            "reconfigure propose --output change --issuer {payer} --fee-account {payer} --currency USD --decimals 2"
        ));
        // Two epoch starts lie between the chain id and the change.
        let genesis = Deployment::open(&self.directory().join("chain"))
            .unwrap()
            .genesis;
        for validator in 0..3 {
            let sign =
                format!("reconfigure sign change --key chain/nodes/verifier-{validator}-0/key");
            crate::common::run_pinned_command(self.directory(), &sign, genesis.compute_chain_id());
        }
        self.run_client("reconfigure submit change");
        let payee = self.get_address("payee");
        self.run_client(&format!(
            "mint --from keys/payer.key --to {payee} --amount 250"
        ));
        assert_eq!(
            parse_json(&self.run_client("supply --json"))["minted"],
            "250"
        );
        self.run_client("collect-fees --from keys/payer.key");
    }

    fn check_new_payment(&self, expected_balance: &str) {
        let payee = self.get_address("payee");
        self.run_client(&format!(
            "pay --from keys/payer.key --to {payee} --amount 7"
        ));
        let account = parse_json(&self.run_client(&format!("balance {payee} --json")));
        assert_eq!(account["balance"], expected_balance);
    }
}

/// Waits until no other test uses the ports of the joined host, which are the same in each fixture.
fn lock_joined_ports() -> UdpSocket {
    loop {
        match UdpSocket::bind("127.0.0.1:13800") {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {
                std::thread::sleep(Duration::from_millis(100));
            }
            result => return result.unwrap(),
        }
    }
}

/// Moves the topology to free ports.
fn move_ports(deployment: &Deployment) -> PortReservations {
    const FIXTURE_FIRST_PORT: u16 = 13_700;
    const PORT_COUNT: u16 = 32;
    let (first_port, reservations) = PortReservations::reserve_range(PORT_COUNT).unwrap();
    let config_paths = rubicon_deploy::list_config_paths(&deployment.directory).unwrap();
    for path in (config_paths.into_iter()).chain([deployment.directory.join("topology.json")]) {
        let text = fs::read_to_string(&path).unwrap();
        let mut parts = text.split("127.0.0.1:");
        let mut moved = parts.next().unwrap().to_owned();
        for (digits, rest) in parts.map(|part| part.split_at(5)) {
            let port = match digits.parse::<u16>().unwrap() - FIXTURE_FIRST_PORT {
                offset @ ..PORT_COUNT => first_port + offset,
                // The master state has the addresses of the joined host.
                offset => FIXTURE_FIRST_PORT + offset,
            };
            moved += &format!("127.0.0.1:{port}{rest}");
        }
        fs::write(path, moved).unwrap();
    }
    reservations
}

fn parse_json_lines(text: &str) -> Vec<Value> {
    text.lines().map(parse_json).collect()
}

/// Asserts that `actual` equals `expected`, apart from fields that were added to objects.
fn assert_extends(actual: &Value, expected: &Value, path: &str) {
    match expected {
        Value::Object(fields) => {
            for (name, value) in fields {
                assert_extends(&actual[name], value, &format!("{path}.{name}"));
            }
        }
        Value::Array(items) => {
            assert_eq!(actual.as_array().map(Vec::len), Some(items.len()), "{path}");
            for (index, item) in items.iter().enumerate() {
                assert_extends(&actual[index], item, &format!("{path}[{index}]"));
            }
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

#[test]
fn bounced_payment_of_version_1_is_not_settled() {
    let directory = TempDir::new().unwrap();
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
