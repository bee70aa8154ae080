//! Opens a killed chain of each release, and compares the answers with those of that release.

use std::{collections::BTreeMap, fs};

use rustix::process::Signal;
use serde_json::Value;

use super::{Fixture, assert_extends};
use crate::common::{
    Devnet, create_command,
    parquet_rows::{export_rows, read_rows},
    parse_json, run_command,
};

macro_rules! test_releases {
    ($($name:ident: $release:literal,)*) => {$(
        #[test]
        fn $name() {
            check_release($release);
        }
    )*};
}

test_releases! {
    devnet_opens_release_0_3_0: "0.3.0",
    devnet_opens_release_0_4_0: "0.4.0",
    devnet_opens_release_0_5_0: "0.5.0",
    devnet_opens_release_0_6_0: "0.6.0",
    devnet_opens_release_0_7_0: "0.7.0",
}

/// The chain has run under releases 0.3.0, 0.5.0 and 0.6.0, and a recovery has dropped a payment.
#[test]
fn devnet_opens_a_recovered_chain_of_versions_1_to_4() {
    let fixture = Fixture::unpack_file("chain-long.tar.xz");
    let devnet = Devnet::start(fixture.directory(), "");
    fixture.check_accounts();
    fixture.check_blocks();
    fixture.check_feed();
    fixture.check_cursors();
    fixture.check_stored_claims();
    let verify = "verify dropped_receipt.json --genesis chain/genesis.json";
    run_command(fixture.directory(), verify);
    let verify = format!("{verify} --checkpoint new_checkpoint.json");
    let output = create_command(fixture.directory(), &verify).output();
    let error = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(error.contains("dropped"), "{error}");
    fixture.check_new_payment("1006007");
    assert!(devnet.stop(Signal::TERM));
    fixture.check_parquet_export();
}

fn check_release(release: &str) {
    let fixture = Fixture::unpack(release);
    let has_later_features = !fixture.expected["batch"].is_null();
    let devnet = Devnet::start(fixture.directory(), "");
    if !fixture.needs_upgrade() {
        fixture.check_saved_states();
    }
    fixture.check_resends();
    fixture.check_accounts();
    fixture.check_blocks();
    fixture.check_feed();
    fixture.check_stored_proofs();
    if has_later_features {
        fixture.check_cursors();
        fixture.check_stored_claims();
        fixture.check_interrupted_batch();
        fixture.check_key_set_and_idempotency_key();
    }
    if !fixture.expected["accounts"]["frozen"].is_null() {
        fixture.check_grant_and_freeze();
    }
    fixture.check_new_payment("1006007");
    assert!(devnet.stop(Signal::TERM));

    let devnet = Devnet::start(fixture.directory(), "");
    fixture.check_new_payment("1006014");
    match has_later_features {
        true => fixture.check_supply(),
        false => fixture.check_new_issuer(),
    }
    assert!(devnet.stop(Signal::TERM));
    fixture.check_parquet_export();
    if has_later_features {
        fixture.check_stored_parquet_rows();
    }
}

impl Fixture {
    fn run_json_client(&self, arguments: &str) -> Value {
        parse_json(&self.run_client(&format!("{arguments} --json")))
    }

    /// Each validator has read its own snapshot and change file. Other sources would hide a failure.
    fn check_saved_states(&self) {
        for (node, height) in self.expected["saved_heights"].as_object().unwrap() {
            let path = self.directory().join(format!("chain/nodes/{node}/log"));
            let log = fs::read_to_string(path).unwrap();
            let line = (log.lines()).find(|line| line.contains("recovered from disk shard=0 "));
            assert!(
                line.is_some_and(|line| line.contains(&format!(" saved_height={height} "))),
                "{node} did not load height {height} of shard 0: {line:?}"
            );
        }
    }

    fn check_feed(&self) {
        let names = self.expected["accounts"].as_object().unwrap().keys();
        crate::feed::check_feed(
            &self.get_gateway_url(),
            names.map(|name| self.get_address(name)),
        );
    }

    fn check_stored_proofs(&self) {
        if self.epoch == 0 {
            return self.check_old_proofs();
        }
        for status in ["settled", "bounced", "failed"] {
            let report = self.verify_proof(&format!("proofs/{status}.json"));
            assert!(report.contains(status), "{report}");
        }
    }

    /// Each stored proof gives its old claim: alone, with the stored checkpoint, and with a new one.
    /// A new receipt of the same payment does too.
    fn check_stored_claims(&self) {
        let checkpoint = self.run_client("checkpoint");
        fs::write(self.directory().join("new_checkpoint.json"), checkpoint).unwrap();
        let verify_file = |path: &str, flags: &str| {
            let arguments = format!("verify {path} --genesis chain/genesis.json --json {flags}");
            parse_json(&run_command(self.directory(), &arguments))
        };
        for (name, expected) in self.expected["proofs"].as_object().unwrap() {
            let path = format!("proofs/{name}.json");
            let mut reports = vec![
                verify_file(&path, ""),
                verify_file(&path, "--checkpoint checkpoint.json"),
                verify_file(&path, "--checkpoint new_checkpoint.json"),
            ];
            if let Some(id) = expected["claim"]["payment"]["id"].as_str() {
                let receipt =
                    self.run_client(&format!("receipt {id} --checkpoint checkpoint.json"));
                fs::write(self.directory().join("receipt.json"), receipt).unwrap();
                reports.push(verify_file("receipt.json", ""));
            }
            for report in reports {
                for field in ["claim", "block"] {
                    assert_extends(&report[field], &expected[field], name);
                }
            }
        }
    }

    fn check_cursors(&self) {
        for (name, account) in self.expected["accounts"].as_object().unwrap() {
            let (first, later) = (account["statement"].as_array().unwrap().split_first()).unwrap();
            assert!(self.is_before_kill(first), "{name}");
            let (address, cursor) = (self.get_address(name), &account["cursor_after_first_entry"]);
            let page = self.run_json_client(&format!(
                "statement {address} --limit 1000 --cursor {}",
                cursor.as_str().unwrap()
            ));
            let expected = later.iter().map(|entry| self.normalize_entry(entry));
            assert_extends(&page["entries"], &expected.collect(), name);
        }
    }

    /// Finishing the batch, and running it again, leaves each recipient with its amount once.
    fn check_interrupted_batch(&self) {
        let batch = &self.expected["batch"];
        let amounts: BTreeMap<String, u64> =
            serde_json::from_value(batch["amounts"].clone()).unwrap();
        let read_balance = |address: &str| -> u64 {
            let account = self.run_json_client(&format!("balance {address}"));
            account["balance"].as_str().unwrap().parse().unwrap()
        };
        let paid_count = amounts.keys().filter(|key| read_balance(key) > 0).count();
        assert!((1..amounts.len()).contains(&paid_count), "{paid_count}");
        for _ in 0..2 {
            let summary =
                self.run_json_client("pay --from keys/batch_payer.key --batch payouts.csv");
            assert_eq!(summary["settled_count"], amounts.len(), "{summary}");
        }
        for (address, amount) in &amounts {
            assert_eq!(read_balance(address), *amount, "{address}");
        }
        let fee: u64 = self.expected["fee"].as_str().unwrap().parse().unwrap();
        let cost: u64 = amounts.values().map(|amount| amount + fee).sum();
        let payer = run_command(self.directory(), "address keys/batch_payer.key");
        assert_eq!(read_balance(payer.trim()) + cost, batch["opening_balance"]);
    }

    /// The stored idempotency key gives the old payment, and another key a new one.
    fn check_key_set_and_idempotency_key(&self) {
        let (account, recipient) = (self.get_address("keyed"), self.get_address("opened"));
        let old_id = &self.expected["proofs"]["two_keys"]["claim"]["payment"]["id"];
        for (key, expected_balance) in [("order-1", "70"), ("order-2", "140")] {
            let payment = self.run_json_client(&format!(
                "pay --account {account} --from keys/first_signer.key --from keys/second_signer.key \
                 --to {recipient} --amount 70 --reference invoice-1 --idempotency-key {key}"
            ));
            assert_eq!(payment["id"] == *old_id, key == "order-1");
            let balance = &self.run_json_client(&format!("balance {recipient}"))["balance"];
            assert_eq!(balance, expected_balance);
        }
    }

    /// The stored grant still pays, and the frozen account does only after the controller's order.
    fn check_grant_and_freeze(&self) {
        let [customer, merchant, frozen] =
            ["customer", "merchant", "frozen"].map(|name| self.get_address(name));
        let payment = self.run_json_client(&format!(
            "pay --account {customer} --from keys/merchant.key --to {merchant} --amount 5"
        ));
        assert_eq!(payment["status"], "settled");

        let pay = format!("pay --from keys/frozen.key --to {merchant} --amount 5");
        let arguments = format!("{pay} --api {}", self.get_gateway_url());
        let output = create_command(self.directory(), &arguments).output();
        let error = String::from_utf8(output.unwrap().stderr).unwrap();
        assert!(error.contains("frozen"), "{error}");
        self.run_client(&format!(
            "unfreeze --account {frozen} --from keys/controller.key"
        ));
        assert_eq!(self.run_json_client(&pay)["status"], "settled");
    }

    fn check_supply(&self) {
        let supply = self.run_json_client("supply");
        assert_extends(&supply, &self.expected["supply"], "supply");
    }

    /// The new export starts with every row that the old release exported.
    fn check_stored_parquet_rows(&self) {
        let columns =
            "time shard height payment_id kind outcome sender recipient amount fee reference";
        let columns = Vec::from_iter(columns.split(' '));
        let expected = read_rows(&self.directory().join("messages.parquet"), &columns);
        let rows = export_rows(self.directory(), "", &columns).unwrap();
        assert!(!expected.is_empty());
        assert_eq!(rows[..expected.len()], expected);
    }
}
