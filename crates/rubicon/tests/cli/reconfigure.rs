//! `rubicon reconfigure` on a running devnet.

use std::fs;

use crate::common::{
    Devnet, TIMEOUT, create_address, create_local_options, parse_json, run_command, wait_until,
};
use rubicon_deploy::{ChainSpec, LocalCluster, LocalOptions};
use rubicon_types::Role;
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

fn pay_with_fee(devnet: &Devnet, expected_fee: &str) -> Value {
    let payment = devnet.pay_from_first_account(&create_address(0), 10);
    assert_eq!(payment["fee"], expected_fee);
    let url = format!("{}/v1/chain", devnet.deployment.get_gateway_url().unwrap());
    let body = ureq::get(url).call().unwrap().body_mut().read_to_string();
    assert_eq!(parse_json(&body.unwrap())["fee"], expected_fee);
    payment
}

#[test]
fn fee_and_limits_change_on_a_running_chain() {
    let temporary_directory = TempDir::new().unwrap();
    let directory = temporary_directory.path();
    let devnet = Devnet::start(directory, "--shards 1 --validators 4");
    let mut payments = vec![pay_with_fee(&devnet, "1")];
    let output = devnet.run_client("reconfigure --deployment chain --fee 5");
    assert!(output.contains("fee: 1 -> 5"), "{output}");
    payments.push(pay_with_fee(&devnet, "5"));

    for (flags, expected_error) in [
        ("", "give a value to change"),
        (
            "--limit max_block_work=99000000",
            "the limits allow a slice",
        ),
        (
            "--limit max_slot_work=1",
            "cannot change max_group_slots or",
        ),
        (
            "--limit max_external_bytes=24",
            "is 24; one payment needs 237",
        ),
        ("--limit max_external_work=5", "is 5; one payment needs 20"),
        ("--limit max_block_work=10", "is 10; one payment needs 20"),
        ("--limit max_work=1", "unknown field `max_work`"),
    ] {
        let arguments = format!("reconfigure --deployment chain {flags}");
        devnet.run_failing_client(&arguments, expected_error);
    }

    // An account then takes one credit per block.
    devnet.run_client("reconfigure propose --fee 2 --limit max_account_work=1 --output change");
    for validator in 0..3 {
        let name = format!("change-{validator}");
        fs::copy(directory.join("change"), directory.join(&name)).unwrap();
        let key = format!("chain/nodes/verifier-{validator}-0/key");
        run_command(directory, &format!("reconfigure sign {name} --key {key}"));
    }
    devnet.run_failing_client("reconfigure submit change-0", "1 approvals; it needs 3");
    run_command(
        directory,
        "reconfigure combine change-2 change-0 change-1 --output change",
    );
    let output = run_command(directory, "reconfigure show change");
    assert!(
        output.contains("max_account_work: 1000000 -> 1"),
        "{output}"
    );
    assert!(output.contains("validators [0, 1, 2]"), "{output}");
    devnet.run_client("reconfigure submit change");
    devnet.run_failing_client("reconfigure submit change", "next revision is 3");

    let recipient = create_address(0);
    let rows = String::from_iter((1..=3).map(|amount| format!("{recipient},{amount}\n")));
    fs::write(
        directory.join("rows.csv"),
        format!("to,amount (smallest units)\n{rows}"),
    )
    .unwrap();
    devnet.run_client("pay --from chain/accounts/0.key --batch rows.csv");

    assert!(devnet.stop(Signal::TERM));
    let devnet = Devnet::start(directory, "");
    payments.push(pay_with_fee(&devnet, "2"));
    wait_until("the indexer has every credit", || {
        let statement = devnet.run_client(&format!("statement {recipient} --json"));
        statement.matches("\"amount\"").count() == 6
    });
    for payment in payments {
        let receipt = devnet.run_client(&format!("receipt {}", payment["id"].as_str().unwrap()));
        fs::write(directory.join("receipt"), receipt).unwrap();
        run_command(directory, "verify receipt --genesis chain/genesis.json");
    }
    let mut credit_counts = Vec::new();
    for line in devnet.run_client("export --shard 0 --from 1").lines() {
        let header = parse_json(line)["header"].take();
        let (height, credit_count) = (&header["height"], &header["internal_count"]);
        if header["external_count"] != 0 || credit_count != 0 {
            let arguments = format!("replay --data-dir chain --shard 0 --height {height}");
            run_command(directory, &arguments);
        }
        credit_counts.extend(credit_count.as_u64().filter(|count| *count > 0));
    }
    assert_eq!(credit_counts, [1; 6]);

    // A raised limit admits payments as soon as the command has returned.
    let keys = String::from_iter((1..=8).map(|index| format!(" --key {}", create_address(index))));
    let large_payment = format!("set-keys --from chain/accounts/1.key --threshold 1{keys}");
    devnet.run_client("reconfigure --deployment chain --limit max_external_bytes=237");
    devnet.run_failing_client(&large_payment, "not well formed");
    devnet.run_client("reconfigure --deployment chain --limit max_external_bytes=1000000");
    devnet.run_client(&large_payment);

    let output = devnet.run_client("reconfigure --deployment chain --free-account-count 0");
    assert!(
        output.contains("free_account_count: 20000000 -> 0"),
        "{output}"
    );
    let opening = format!(
        "pay --from chain/accounts/0.key --to {} --amount 10",
        create_address(1)
    );
    devnet.run_failing_client(&opening, "too small to open it");
    devnet.run_client("reconfigure --deployment chain --min-opening-amount 0");
    devnet.run_client(&opening);
    assert!(devnet.stop(Signal::TERM));
}

#[test]
fn change_is_committed_while_the_first_collator_is_partitioned() {
    let directory = TempDir::new().unwrap();
    let options = LocalOptions {
        enable_fault_hooks: true,
        ..create_local_options()
    };
    let spec = ChainSpec::for_test_chain(1, 2, 4);
    let cluster = LocalCluster::create(&spec, directory.path(), options).unwrap();
    let (supervisor, deployment) = (&cluster.supervisor, cluster.supervisor.deployment());
    supervisor.start_all().unwrap();
    supervisor.wait_until_ready(TIMEOUT).unwrap();
    let collator = (deployment.topology.nodes.iter())
        .find(|node| matches!(node.role, Role::Collator { index: 0 }))
        .unwrap();
    ureq::post(format!("http://{}/faults", collator.admin_address))
        .content_type("application/json")
        .send(r#"{"partitioned": true}"#)
        .unwrap();

    let url = deployment.get_gateway_url().unwrap();
    let output = run_command(
        &deployment.directory,
        &format!("reconfigure --fee 5 --api {url}"),
    );
    assert!(output.contains("revision 1 is in force"), "{output}");
}
