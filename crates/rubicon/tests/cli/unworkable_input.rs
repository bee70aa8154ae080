//! Commands refuse settings and addresses that cannot work, and report the true outcome of a change.

use std::{fs, path::Path, process::Stdio};

use crate::common::{Devnet, create_command, parse_json, run_command, wait_until};
use rubicon_deploy::{Deployment, NodeSetup, PortReservations, RoleKind};
use rubicon_types::{Address, Hash, SizeBounds};
use tempfile::TempDir;

const GENESIS: &str = "genesis --hosts hosts.toml --output chain --shards 1 --validators 1";
const ADD_COLLATOR: &str = "reconfigure --deployment chain --add chain/hosts/new.json --remove-collator 0 --sync-timeout-s 1";

fn assert_refusal(directory: &Path, arguments: &str, expected: &str) {
    let output = create_command(directory, arguments).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && message.contains(expected),
        "{arguments}: {message}"
    );
}

fn create_directory(files: &[(&str, &str)]) -> TempDir {
    let directory = TempDir::new().unwrap();
    for (name, text) in [("hosts.toml", "host = [{ name = 'a' }]")]
        .iter()
        .chain(files)
    {
        fs::write(directory.path().join(name), text).unwrap();
    }
    directory
}

#[test]
fn limits_that_stop_credits_are_refused() {
    for (text, expected) in [
        (
            "max_block_work = 5000\nmax_external_work = 5000",
            "max_external_work is 5000",
        ),
        (
            "reserved_range_work = 6000000",
            "reserved_range_work is 6000000",
        ),
        ("max_scanned_messages = 1", "max_scanned_messages is 1"),
    ] {
        let directory = create_directory(&[("limits.toml", text)]);
        assert_refusal(
            directory.path(),
            &format!("{GENESIS} --limits limits.toml"),
            expected,
        );
    }
}

#[test]
fn lowered_block_work_lowers_the_limits_that_no_longer_fit() {
    let directory = create_directory(&[("limits.toml", "max_block_work = 2000000")]);
    run_command(directory.path(), &format!("{GENESIS} --limits limits.toml"));
    let limits = Deployment::open(&directory.path().join("chain"))
        .unwrap()
        .genesis
        .config
        .limits;
    assert_eq!(
        (limits.max_external_work, limits.reserved_range_work),
        (1_000_000, 500_000)
    );

    let directory = create_directory(&[]);
    let devnet = Devnet::start(directory.path(), "--shards 1 --validators 1");
    let propose = "reconfigure propose --output change --limit max_block_work=2000000";
    let output = devnet.run_client(propose);
    assert!(
        output.contains("max_external_work: 5000000 -> 1000000"),
        "{output}"
    );
    assert!(
        output.contains("reserved_range_work: 2500000 -> 500000"),
        "{output}"
    );
    devnet.run_failing_client(
        &format!("{propose} --limit max_external_work=5000000"),
        "max_external_work is",
    );
}

#[test]
fn reconfigure_refuses_limits_that_the_engine_would_lower() {
    let directory = create_directory(&[]);
    let devnet = Devnet::start(directory.path(), "--shards 1 --validators 1");
    let config = &devnet.deployment.genesis.config;
    let old_bounds = SizeBounds::get_baseline(config.execution_rounds);
    let bounds = rubicon_ledger::compute_size_bounds(config.execution_rounds);
    // The highest `max_open_ranges` that the chain itself accepts.
    let mut limits = config.limits.clone();
    while old_bounds.check_limits(&limits).is_ok() {
        limits.max_open_ranges += 1;
    }
    limits.max_open_ranges -= 1;
    let expected = bounds.check_limits(&limits).unwrap_err().to_string();
    let propose = "reconfigure propose --output change --limit max_open_ranges";
    devnet.run_failing_client(&format!("{propose}={}", limits.max_open_ranges), &expected);
}

#[test]
fn archive_inside_each_process_directory_is_refused() {
    let directory = create_directory(&[(
        "hosts.toml",
        "host = [{ name = 'a' }]\narchive.directory = 'archive'",
    )]);
    assert_refusal(directory.path(), GENESIS, "an archive of its own");
}

#[test]
fn joining_address_with_a_port_is_refused() {
    let directory = create_directory(&[]);
    run_command(directory.path(), GENESIS);
    assert_refusal(
        directory.path(),
        "join chain --name b --collators 1 --address 127.0.0.1:80",
        "without a scheme or port",
    );
}

#[test]
fn address_that_is_no_public_key_is_refused() {
    // No point has the y coordinate 2.
    let address = Address(std::array::from_fn(|index| if index == 0 { 2 } else { 0 }));
    let directory = create_directory(&[
        ("rows.csv", &format!("{address},1 USD")),
        ("balances.csv", &format!("{address},1")),
    ]);
    assert_refusal(
        directory.path(),
        &format!("{GENESIS} --balances balances.csv"),
        "no public key",
    );
    let devnet = Devnet::start(directory.path(), "--shards 1 --validators 1");
    let (from, account) = (
        "--from chain/accounts/0.key",
        crate::common::read_address(directory.path(), 0),
    );
    for arguments in [
        format!("pay {from} --to {address} --amount 1"),
        format!("pay --prepare --account {account} --to {address} --amount 1"),
        format!("pay {from} --batch rows.csv"),
        format!("set-keys {from} --key {address} --threshold 1"),
        format!(
            "sign {from} --to {address} --amount 1 --sequence 0 --expires-at-ms 1 --chain-id {}",
            Hash::ZERO
        ),
        format!("reconfigure --deployment chain --fee-account {address}"),
    ] {
        devnet.run_failing_client(&arguments, "no public key");
    }
}

/// Writes a collator's join file with `field` set to `value`, and reserves its ports.
fn edit_join_file(directory: &Path, field: &str, value: &str) -> PortReservations {
    let (first_port, ports) = PortReservations::reserve_range(4).unwrap();
    run_command(
        directory,
        &format!(
            "join chain --name new --collators 1 --address 127.0.0.1 --first-port {first_port}"
        ),
    );
    let path = directory.join("chain/hosts/new.json");
    let mut request = parse_json(&fs::read_to_string(&path).unwrap());
    request["processes"][0][field] = value.into();
    fs::write(path, request.to_string()).unwrap();
    ports
}

#[test]
fn joining_url_with_a_path_is_refused() {
    let directory = create_directory(&[]);
    let devnet = Devnet::start(directory.path(), "--shards 2 --validators 1");
    let _ports = edit_join_file(directory.path(), "api_url", "http://127.0.0.1:1/path");
    devnet.run_failing_client(ADD_COLLATOR, "expected no path");
}

#[test]
fn process_starts_although_a_joined_one_has_its_name() {
    let directory = create_directory(&[]);
    let devnet = Devnet::start(directory.path(), "--shards 2 --validators 1");
    let _ports = edit_join_file(directory.path(), "name", "collator-1");
    devnet.run_failing_client(ADD_COLLATOR, "has not started");
    let chain = directory.path().join("chain");
    wait_until("the members are saved", || {
        chain.join("members.json").exists()
    });
    NodeSetup::load(
        &chain.join("nodes/collator-1/config.toml"),
        RoleKind::Collator,
    )
    .unwrap();
}

#[test]
fn cancellation_without_a_pending_change_is_refused() {
    let directory = create_directory(&[]);
    let devnet = Devnet::start(directory.path(), "--shards 1 --validators 1");
    devnet.run_failing_client(
        "reconfigure --deployment chain --cancel-pending",
        "no change of members is pending",
    );
}

#[test]
fn only_one_of_a_change_and_its_withdrawal_is_reported_as_included() {
    let directory = create_directory(&[]);
    let devnet = Devnet::start(directory.path(), "--shards 1 --validators 1");
    let url = devnet.deployment.get_gateway_url().unwrap();
    let commands =
        [("change", "--collators 0=1,0"), ("withdrawal", "--fee 1")].map(|(name, flags)| {
            devnet.run_client(&format!("reconfigure propose --output {name} {flags}"));
            run_command(
                directory.path(),
                &format!("reconfigure sign {name} --key chain/nodes/verifier-0-0/key"),
            );
            create_command(
                directory.path(),
                &format!("reconfigure submit {name} --sync-timeout-s 1 --api {url}"),
            )
        });
    let processes = commands.map(|mut command| command.stdout(Stdio::piped()).spawn().unwrap());
    let [first, second] = processes.map(|process| {
        String::from_utf8_lossy(&process.wait_with_output().unwrap().stdout)
            .contains("includes revision 1")
    });
    assert_ne!(first, second);
}

#[test]
fn change_completes_through_the_collator_that_it_removes() {
    let directory = create_directory(&[]);
    let devnet = Devnet::start(directory.path(), "--shards 2 --validators 1");
    let (_, collator) = devnet
        .deployment
        .topology
        .find_named_node("collator-0")
        .unwrap();
    let arguments = format!(
        "reconfigure --deployment chain --remove-collator 0 --collators 0=0 --collators 1=0 --api {}",
        collator.api_url.as_ref().unwrap()
    );
    let output = run_command(directory.path(), &arguments);
    assert!(
        output.contains("epoch 2 is in force in every shard"),
        "{output}"
    );
}

#[test]
fn verification_and_dry_run_refuse_another_chain() {
    let directory = create_directory(&[(
        "rows.csv",
        &format!("to,amount (cents)\n{},1", crate::common::create_address(0)),
    )]);
    let devnet = Devnet::start(directory.path(), "--shards 1 --validators 1");
    let payment = devnet.pay_from_first_account(&crate::common::create_address(0), 1);
    let receipt = devnet.run_client(&format!("receipt {}", payment["id"].as_str().unwrap()));
    fs::write(directory.path().join("receipt"), receipt).unwrap();
    let url = devnet.deployment.get_gateway_url().unwrap();
    for arguments in [
        "verify receipt --genesis chain/genesis.json",
        &format!("pay --from chain/accounts/0.key --batch rows.csv --dry-run --api {url}"),
    ] {
        crate::common::run_pinned_command(
            directory.path(),
            arguments,
            devnet.deployment.genesis.compute_chain_id(),
        );
    }
}

#[test]
fn offline_signature_limits_the_fee() {
    let directory = TempDir::new().unwrap();
    run_command(directory.path(), "keygen --output payer.key");
    let sign = format!(
        "sign --from payer.key --to {} --amount 5 --sequence 0 --expires-at-ms 1 --chain-id {}",
        crate::common::create_address(0),
        Hash::ZERO
    );
    let get_max_fee = |flag: &str| {
        parse_json(&run_command(directory.path(), &format!("{sign} {flag}")))["max_fee"].take()
    };
    assert_eq!(get_max_fee("--max-fee 3"), "3");
    assert!(get_max_fee("--max-fee unlimited").is_null());
    let output = create_command(directory.path(), &sign).output().unwrap();
    assert!(!output.status.success() && output.stdout.is_empty());
    assert!(String::from_utf8_lossy(&output.stderr).contains("add --max-fee"));
}
