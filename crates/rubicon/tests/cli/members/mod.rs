//! Members join and leave a running devnet, while a client keeps paying.

mod lost_logs;
mod sites;

use std::{
    fs,
    io::{self, BufRead, BufReader},
    path::Path,
    process::{Child, Stdio},
    sync::mpsc::{self, TryRecvError},
    thread,
};

use crate::common::{
    Devnet, create_address, create_command, create_local_options, parse_json, run_command,
    wait_until,
};
use rubicon_deploy::{AdminClient, ChainSpec, Deployment, LocalCluster, PortReservations};
use rubicon_types::derive_account_key;
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

const PORTS_PER_HOST: u16 = 12;

/// A host that joins the chain. Dropping it kills its processes.
struct NewHost {
    process: Option<Child>,
    /// Its directory and name, as `rubicon host` takes them.
    arguments: String,
    _ports: PortReservations,
}

impl NewHost {
    fn create(directory: &Path, arguments: &str, flags: &str) -> Self {
        let (first_port, ports) = PortReservations::reserve_range(PORTS_PER_HOST).unwrap();
        run_command(
            directory,
            &format!(
                "join {arguments} --address 127.0.0.1 --first-port {first_port} --cores 2 {flags}"
            ),
        );
        Self {
            process: None,
            arguments: arguments.into(),
            _ports: ports,
        }
    }

    fn start_processes(&mut self, directory: &Path) {
        let mut command = create_command(directory, &format!("host {}", self.arguments));
        self.process = Some(command.stdout(Stdio::piped()).spawn().unwrap());
    }

    fn kill_processes(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill();
            let _ = process.wait();
        }
    }

    /// Returns the standard output of `rubicon host`.
    fn wait_for_exit(&mut self) -> String {
        let process = self.process.as_mut().unwrap();
        wait_until("the host has left", || {
            process.try_wait().unwrap().is_some()
        });
        assert!(process.wait().unwrap().success());
        io::read_to_string(process.stdout.take().unwrap()).unwrap()
    }
}

impl Drop for NewHost {
    fn drop(&mut self) {
        self.kill_processes();
    }
}

/// Runs `change_members` while payments settle one after another, and returns those payments.
fn run_under_load(devnet: &Devnet, change_members: impl FnOnce()) -> Vec<Value> {
    let recipients = [0, 1, 2].map(create_address);
    let payments: Vec<_> = thread::scope(|scope| {
        let (stop_sender, stop_receiver) = mpsc::channel::<()>();
        let payer = scope.spawn(move || {
            (recipients.iter().cycle())
                .take_while(|_| stop_receiver.try_recv() == Err(TryRecvError::Empty))
                .map(|recipient| devnet.pay_from_first_account(recipient, 1))
                .collect()
        });
        change_members();
        drop(stop_sender);
        payer.join().unwrap()
    });
    let get_balance = |recipient| {
        devnet
            .get_balance(recipient)
            .as_str()
            .unwrap()
            .parse::<usize>()
            .unwrap()
    };
    assert_eq!(
        recipients.iter().map(get_balance).sum::<usize>(),
        payments.len()
    );
    payments
}

/// Signs the file `change` with three keys of the genesis.
fn sign_change(directory: &Path) {
    for validator in 0..3 {
        let key = format!("chain/nodes/verifier-{validator}-0/key");
        run_command(directory, &format!("reconfigure sign change --key {key}"));
    }
}

/// Creates the directory `new` with the public files of `chain`.
fn copy_public_files(directory: &Path) {
    fs::create_dir(directory.join("new")).unwrap();
    for name in ["genesis.json", "topology.json"] {
        fs::copy(
            directory.join("chain").join(name),
            directory.join("new").join(name),
        )
        .unwrap();
    }
}

fn get_status(devnet: &Devnet) -> Value {
    parse_json(&devnet.run_client("status --json"))
}

#[test]
fn every_validator_and_collator_is_replaced_under_load() {
    let temporary_directory = TempDir::new().unwrap();
    let directory = temporary_directory.path();
    let devnet = Devnet::start(directory, "--shards 2 --validators 4");
    let mut hosts = Vec::new();
    let payments = run_under_load(&devnet, || {
        for (index, (host_flags, change_flags)) in [
            ("--verifiers 1 --collators 1", "--remove-collator 0"),
            ("--verifiers 2", ""),
            ("--verifiers 1 --collators 2", "--remove-collator 0,1"),
            ("--verifiers 1", ""),
        ]
        .into_iter()
        .enumerate()
        {
            let mut host =
                NewHost::create(directory, &format!("chain --name new{index}"), host_flags);
            host.start_processes(directory);
            hosts.push(host);
            let output = devnet.run_client(&format!(
                "reconfigure --deployment chain --add chain/hosts/new{index}.json --remove-validator {index} {change_flags} --sync-timeout-s 60"
            ));
            assert!(
                output.contains(&format!("validator {index} joins")),
                "{output}"
            );
            devnet.wait_for_line(&format!("verifier-{index}-0 has left the chain"));
        }
    });
    assert_eq!(get_status(&devnet)["epoch"], 5);

    // The gateway, the indexer, the archiver and a wiped validator find peers of which the topology lists none.
    assert!(devnet.stop(Signal::TERM));
    hosts[3].kill_processes();
    wait_until("the data is erased", || {
        fs::remove_dir_all(directory.join("chain/nodes/new3-verifier-0/data")).is_ok()
    });
    hosts[3].start_processes(directory);
    let devnet = Devnet::start(directory, "");
    let (_, entry) = devnet
        .deployment
        .topology
        .find_named_node("new3-verifier-0")
        .unwrap();
    wait_until("the wiped validator votes", || {
        AdminClient::new(crate::common::TIMEOUT).is_ready(&entry.admin_address)
    });

    // A machine is lost with its validator.
    hosts[1].kill_processes();
    let mut host = NewHost::create(directory, "chain --name new4", "--verifiers 1");
    host.start_processes(directory);
    devnet.run_client("reconfigure --deployment chain --add chain/hosts/new4.json --remove-validator 1 --sync-timeout-s 60");
    let last_payment = devnet.pay_from_first_account(&create_address(0), 1);
    for payment in payments.iter().chain([&last_payment]) {
        let receipt = devnet.run_client(&format!("receipt {}", payment["id"].as_str().unwrap()));
        fs::write(directory.join("receipt"), receipt).unwrap();
        run_command(directory, "verify receipt --genesis chain/genesis.json");
    }
}

#[test]
fn host_with_only_the_public_files_is_added_and_removed_by_separate_approvals() {
    let temporary_directory = TempDir::new().unwrap();
    let directory = temporary_directory.path();
    let devnet = Devnet::start(directory, "--shards 2 --validators 4");
    copy_public_files(directory);
    let mut host = NewHost::create(directory, "new --name new", "--verifiers 1 --collators 1");
    for (flags, expected_error) in [
        ("--remove-validator 0,1", "the limit is 1"),
        ("--remove-validator 4", "not below the member count 4"),
        ("--remove-collator 0", "would have no standby"),
        (
            "--add new/hosts/new.json",
            "the new collator 2 has no shard",
        ),
        ("--redraw-committees", "nothing to redraw"),
    ] {
        devnet.run_failing_client(
            &format!("reconfigure --deployment chain {flags}"),
            expected_error,
        );
    }
    run_under_load(&devnet, || {
        devnet.run_failing_client(
            "reconfigure --deployment chain --add new/hosts/new.json --collators 0=2,0 --sync-timeout-s 1",
            "epoch 2 has not started",
        );
        devnet.run_client("reconfigure --deployment chain --cancel-pending");
        assert_eq!(get_status(&devnet)["has_pending_epoch"], false);
        devnet.run_client(
            "reconfigure propose --add new/hosts/new.json --collators 0=2,0 --output change",
        );
        sign_change(directory);
        devnet.run_failing_client(
            "reconfigure submit change --sync-timeout-s 1",
            "epoch 2 has not started",
        );
        let output = devnet.run_client("status");
        assert!(
            output.contains("pending") && output.contains("validator 4 joins"),
            "{output}"
        );
        devnet.run_failing_client("reconfigure --deployment chain --fee 2", "--cancel-pending");
        host.start_processes(directory);
        wait_until("the new collator owns shard 0", || {
            get_status(&devnet)["shards"][0]["owner"] == 2
        });
        assert_eq!(get_status(&devnet)["validator_count"], 5);

        // Collator 1 has stopped its replica of shard 0, and starts another.
        devnet.run_client("reconfigure --deployment chain --remove-validator 0");
        let output = devnet.run_client("reconfigure members");
        let rows = output.lines().skip(1).map(|line| {
            let cells = Vec::from_iter(line.split_whitespace());
            [cells[0], cells[1], cells[2], cells[4]].join(" ")
        });
        assert_eq!(
            Vec::from_iter(rows),
            [
                "validator 0 verifier-1-0 0,1",
                "validator 1 verifier-2-0 0,1",
                "validator 2 verifier-3-0 0,1",
                "validator 3 new-verifier-0 0,1",
                "collator 0 collator-0 0,1",
                "collator 1 collator-1 1",
                "collator 2 new-collator-0 0",
            ]
        );
        wait_until("the status names the new owner's process", || {
            devnet.run_client("status").contains("new-collator-0")
        });
        host.kill_processes();
        devnet.run_client("reconfigure --deployment chain --remove-validator 3 --remove-collator 2 --collators 0=1,0");
        wait_until("the host may no longer connect", || {
            let topology = Deployment::open(&directory.join("chain")).unwrap().topology;
            topology.find_named_node("new-verifier-0").is_none()
        });
        host.start_processes(directory);
        let output = host.wait_for_exit();
        let mut lines = Vec::from_iter(output.lines());
        lines.sort_unstable();
        // No process became ready, so the host must not print `ready`.
        assert_eq!(
            lines,
            [
                "new-collator-0 has left the chain",
                "new-verifier-0 has left the chain",
                "started 2 processes",
            ]
        );
    });
    assert_eq!(get_status(&devnet)["validator_count"], 3);
}

#[test]
fn committees_are_redrawn_from_every_validators_share() {
    let temporary_directory = TempDir::new().unwrap();
    let directory = temporary_directory.path();
    let spec = ChainSpec {
        committee_size: Some(2),
        opening_balances: vec![(derive_account_key(1, 0).address(), 1_000_000)],
        ..ChainSpec::for_test_chain(1, 2, 4)
    };
    LocalCluster::create(
        &spec,
        &directory.join("chain"),
        crate::common::create_local_options(),
    )
    .unwrap();
    let devnet = Devnet::start(directory, "");
    run_under_load(&devnet, || {
        let output = devnet.run_client("reconfigure --deployment chain --redraw-committees");
        assert_eq!(output.matches(" committee: [").count(), 2, "{output}");

        let epoch_id = get_status(&devnet)["epoch_id"].take();
        for validator in 0..4 {
            let key = format!("chain/nodes/verifier-{validator}-0/key");
            let arguments = format!(
                "reconfigure seed --key {key} --epoch-id {}",
                epoch_id.as_str().unwrap()
            );
            fs::write(
                directory.join(format!("share-{validator}")),
                run_command(directory, &arguments),
            )
            .unwrap();
        }
        let proposal = "reconfigure propose --output change --redraw-committees --seed-share share-0 share-1 share-2";
        devnet.run_failing_client(proposal, "needs the seed share of validator 3");
        devnet.run_client(&format!("{proposal} share-3"));
        let mut forged = parse_json(&fs::read_to_string(directory.join("change")).unwrap());
        forged["change"]["next"]["shards"][0] = forged["change"]["previous"]["shards"][0].clone();
        fs::write(directory.join("forged"), forged.to_string()).unwrap();
        devnet.run_failing_client(
            "reconfigure submit forged",
            "do not follow from seed_shares",
        );
        sign_change(directory);
        devnet.run_client("reconfigure submit change");
    });
    assert_eq!(get_status(&devnet)["epoch"], 3);
}

#[test]
fn archive_alone_recovers_a_chain_whose_only_validator_was_replaced() {
    let temporary_directory = TempDir::new().unwrap();
    let directory = temporary_directory.path();
    let devnet = Devnet::start(directory, "--shards 2 --validators 1");
    let recipient = create_address(0);
    let pay_once = |devnet: &Devnet, receipt_name: &str| {
        let payment = devnet.pay_from_first_account(&recipient, 1);
        let receipt = devnet.run_client(&format!("receipt {}", payment["id"].as_str().unwrap()));
        fs::write(directory.join(receipt_name), receipt).unwrap();
    };
    pay_once(&devnet, "receipt-1");
    let mut host = NewHost::create(directory, "chain --name new", "--verifiers 1 --collators 1");
    host.start_processes(directory);
    devnet.run_client("reconfigure --deployment chain --add chain/hosts/new.json --remove-validator 0 --remove-collator 0");
    pay_once(&devnet, "receipt-2");
    let master_height = get_status(&devnet)["master_height"].as_u64().unwrap();
    // An archiver writes idle blocks only after minutes.
    devnet.pay_from_first_account(&create_address(1), 1);
    wait_until("the second payment is archived", || {
        get_status(&devnet)["archivers"][0]["master_height"].as_u64() >= Some(master_height)
    });
    assert!(devnet.stop(Signal::TERM));
    host.kill_processes();
    for entry in fs::read_dir(directory.join("chain/nodes")).unwrap() {
        let path = entry.unwrap().path().join("data");
        wait_until("the data is erased", || {
            let _ = fs::remove_dir_all(&path);
            !path.exists()
        });
    }
    let output = run_command(directory, "recover resume --deployment chain");
    assert!(output.contains("ready for epoch 3"), "{output}");

    host.start_processes(directory);
    let devnet = Devnet::start(directory, "");
    pay_once(&devnet, "receipt-3");
    assert_eq!(devnet.get_balance(&recipient), "3");
    wait_until("the rebuilt index has the payment of each epoch", || {
        let arguments = format!(
            "statement {recipient} --json --api {}",
            devnet.deployment.get_gateway_url().unwrap()
        );
        let output = create_command(directory, &arguments).output().unwrap();
        String::from_utf8_lossy(&output.stdout)
            .matches("\"credit\"")
            .count()
            == 3
    });
    let checkpoint = devnet.run_client("checkpoint --checkpoint chain/checkpoint.json");
    assert_eq!(
        parse_json(&checkpoint)["epoch_id"],
        get_status(&devnet)["epoch_id"]
    );
    fs::write(directory.join("checkpoint"), &checkpoint).unwrap();
    for epoch in 1..=3 {
        let arguments = format!(
            "verify receipt-{epoch} --genesis chain/genesis.json --checkpoint checkpoint --json"
        );
        assert_eq!(
            parse_json(&run_command(directory, &arguments))["has_retired_signers"],
            epoch == 1
        );
    }
    let mut truncated = parse_json(&checkpoint);
    truncated["epoch_starts"].as_array_mut().unwrap().pop();
    fs::write(directory.join("checkpoint"), truncated.to_string()).unwrap();
    devnet.run_failing_client("status --checkpoint checkpoint", "do not end with epoch 3");
}

#[test]
fn host_that_awaits_admission_is_healthy() {
    let directory = TempDir::new().unwrap();
    let spec = ChainSpec {
        opening_balances: [(derive_account_key(1, 0).address(), 1)].into(),
        ..ChainSpec::for_test_chain(1, 1, 1)
    };
    let _cluster = LocalCluster::create(&spec, directory.path(), create_local_options()).unwrap();
    let (first_port, _ports) = PortReservations::reserve_range(12).unwrap();
    let output = run_command(
        directory.path(),
        &format!("join . --name new --collators 1 --address 127.0.0.1 --first-port {first_port}"),
    );
    let request_path = directory
        .path()
        .join(output.split_whitespace().last().unwrap());
    let request = parse_json(&fs::read_to_string(request_path).unwrap());
    let url = format!(
        "http://{}/health",
        request["processes"][0]["admin_address"].as_str().unwrap()
    );

    let mut host = create_command(directory.path(), "host . --name new")
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(host.stderr.take().unwrap()).lines();
    let first_line = lines.next();
    let response = ureq::get(url).config().proxy(None).build().call();
    host.kill().unwrap();
    host.wait().unwrap();
    assert!(first_line.unwrap().unwrap().contains("waits for a change"));
    assert!(
        response.is_ok(),
        "a host that awaits admission fails /health: {response:?}"
    );
}
