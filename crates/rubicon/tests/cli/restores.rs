//! Restored, wiped and duplicated validators, as real processes.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::Path,
    process::{Command, Stdio},
};

use crate::common::{
    Devnet, TIMEOUT, create_command, create_local_options, run_command, wait_until,
};
use rubicon_deploy::{AdminClient, LocalCluster, Supervisor};
use rubicon_types::{NodeId, Role, derive_account_key};
use rustix::process::Signal;
use tempfile::TempDir;

const FLAGS: &str = "--shards 1";
const INTACT_VALIDATOR: u16 = 3;
const IS_WAITING: &str = "\nrubicon_master_awaiting_confirmation 1";
const LATER_BLOCK: &str = "a witness holds final master block";
const RESTORE: &str = "for node in verifier-[012]-0 collator-*; do \
                       rm -r $node/data; cp -Rp ../../backup/nodes/$node/data $node; done";
const HAS_FORKED: &str = "\nrubicon_master_fork_detected 1";

fn run_script(directory: &Path, script: &str) {
    let status = Command::new("sh")
        .args(["-ec", script])
        .current_dir(directory)
        .status();
    assert!(status.unwrap().success(), "{script}");
}

/// Runs the devnet for one payment of 100, and checks the recipient's balance after it.
fn run_devnet(directory: &Path, expected_balance: &str) {
    let (devnet, recipient) = (
        Devnet::start(directory, FLAGS),
        derive_account_key(0, 0).address(),
    );
    devnet.pay_from_first_account(&recipient, 100);
    assert_eq!(devnet.get_balance(&recipient), expected_balance);
    assert!(devnet.stop(Signal::TERM));
}

/// The processes of a devnet's directory, started as `rubicon host` would: without a confirmation.
struct Hosts(LocalCluster);

impl Hosts {
    fn open(directory: &Path) -> Self {
        Self(LocalCluster::resume(&directory.join("chain"), create_local_options()).unwrap())
    }

    fn supervisor(&self) -> &Supervisor {
        &self.0.supervisor
    }

    fn get_validator(&self, index: u16) -> NodeId {
        let topology = &self.supervisor().deployment().topology;
        topology.find_consensus_node(index).unwrap()
    }

    fn find_node(&self, name: &str) -> NodeId {
        let mut nodes = self.supervisor().deployment().topology.iter();
        nodes.find(|(_, entry)| entry.name == name).unwrap().0
    }

    fn get_admin_address(&self, node: NodeId) -> &str {
        &self.supervisor().deployment().topology.nodes[node.index()].admin_address
    }

    fn get_height(&self, node: NodeId) -> Option<u64> {
        let status = AdminClient::new(TIMEOUT).get_status(self.get_admin_address(node));
        status.ok().map(|status| status.master_height)
    }

    /// Waits until the response to `GET path`, with its status line, contains `expected`.
    fn wait_for_response(&self, node: NodeId, path: &str, expected: &str) {
        let fetch_response = || {
            let mut socket = TcpStream::connect(self.get_admin_address(node))?;
            write!(socket, "GET {path} HTTP/1.0\r\n\r\n")?;
            let mut response = String::new();
            socket.read_to_string(&mut response).map(|_| response)
        };
        wait_until(&format!("{path} of node {node} has {expected:?}"), || {
            fetch_response().is_ok_and(|response| response.contains(expected))
        });
    }
}

/// Runs `script`, which takes data from the first three validators, on a stopped chain. They must
/// wait for as long as `witnesses`, or intact collators, show the original, even if operators
/// confirm the start. Without such a witness they can be forced to fork, until one appears.
fn check_lost_quorum(script: &str, is_witnessed: bool, witnesses: &[&str]) {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path();
    run_devnet(directory, "100");
    // The second run is that of a copied devnet.
    run_script(directory, "mv chain backup; cp -Rp backup chain");
    run_devnet(directory, "200");
    run_script(&directory.join("chain/nodes"), script);
    let refused = create_command(directory, "devnet --data-dir chain --api-port 0").output();
    let error = String::from_utf8(refused.unwrap().stderr).unwrap();
    assert!(
        error.contains("of 4 validators") && error.contains("rubicon recover"),
        "{error}"
    );

    let hosts = Hosts::open(directory);
    let (supervisor, intact) = (hosts.supervisor(), hosts.get_validator(INTACT_VALIDATOR));
    supervisor.start_node(intact).unwrap();
    wait_until("the intact validator starts", || {
        hosts.get_height(intact) > Some(0)
    });
    let intact_height = hosts.get_height(intact).unwrap();
    supervisor.kill_nodes(&[intact]).unwrap();
    let nodes: Vec<_> = (supervisor.deployment().topology.iter())
        .filter(|(_, entry)| matches!(entry.role, Role::Collator { .. } | Role::Verifier { .. }))
        .map(|(node, _)| node)
        .collect();
    for node in witnesses.iter().map(|name| hosts.find_node(name)) {
        supervisor.start_node(node).unwrap();
        hosts.wait_for_response(node, "/metrics", "200 OK");
    }
    for &node in nodes.iter().filter(|&&node| node != intact) {
        supervisor.start_node(node).unwrap();
    }
    let check_wait = |reason| {
        for node in (0..INTACT_VALIDATOR).map(|index| hosts.get_validator(index)) {
            hosts.wait_for_response(node, "/metrics", IS_WAITING);
            hosts.wait_for_response(node, "/ready", reason);
            assert!(hosts.get_height(node).unwrap() < intact_height);
        }
    };
    check_wait(if is_witnessed {
        LATER_BLOCK
    } else {
        "rubicon confirm-start"
    });

    run_command(directory, "confirm-start chain --name local");
    if is_witnessed {
        for node in (0..INTACT_VALIDATOR).map(|index| hosts.get_validator(index)) {
            let path = supervisor
                .get_data_directory(node)
                .unwrap()
                .join("confirm_start");
            wait_until("the validator has read the confirmation", || !path.exists());
        }
        // A validator that obeyed the confirmation would fork within this time.
        std::thread::sleep(std::time::Duration::from_secs(3));
        let gateway = hosts.find_node("gateway-0");
        supervisor.start_node(gateway).unwrap();
        let url = supervisor.deployment().topology.nodes[gateway.index()]
            .api_url
            .as_ref();
        let arguments = format!("status --api {}", url.unwrap());
        wait_until("`rubicon status` names the reason", || {
            let output = create_command(directory, &arguments).output().unwrap();
            !output.status.success()
                && String::from_utf8_lossy(&output.stderr).contains(LATER_BLOCK)
        });
        check_wait(LATER_BLOCK);
        supervisor.start_node(intact).unwrap();
        return wait_until("the original chain continues", || {
            hosts.get_height(intact) > Some(intact_height + 2)
        });
    }
    let is_longer = || hosts.get_height(nodes[0]) > Some(intact_height + 10);
    wait_until("the fork is longer than the original", is_longer);
    supervisor.start_node(intact).unwrap();
    hosts.wait_for_response(intact, "/metrics", HAS_FORKED);
    assert_eq!(hosts.get_height(intact), Some(intact_height));
    for node in ["archiver-0", "indexer-0"].map(|name| hosts.find_node(name)) {
        supervisor.start_node(node).unwrap();
        hosts.wait_for_response(node, "/metrics", HAS_FORKED);
        hosts.wait_for_response(node, "/ready", "conflicts with");
    }
    for &node in nodes
        .iter()
        .filter(|&&node| supervisor.get_pid(node).is_some())
    {
        hosts.wait_for_response(node, "/metrics", HAS_FORKED);
        hosts.wait_for_response(node, "/ready", "503 Service Unavailable");
        hosts.wait_for_response(node, "/status", r#""is_synced":false"#);
    }
    supervisor.stop_all().unwrap();
    supervisor.start_node(nodes[0]).unwrap();
    hosts.wait_for_response(nodes[0], "/ready", "the chain has forked");
}

#[test]
fn restored_quorum_and_collators_wait_and_are_halted_by_the_intact_validator() {
    check_lost_quorum(RESTORE, false, &[]);
}

#[test]
fn wiped_quorum_waits_for_the_block_that_the_intact_collators_show() {
    check_lost_quorum("rm -r verifier-[012]-0/data", true, &[]);
}

#[test]
fn quorum_restored_without_markers_waits_for_the_archived_block() {
    check_lost_quorum(
        &format!("{RESTORE}; rm verifier-[012]-0/data/log.v2-origin.*"),
        true,
        &["archiver-0"],
    );
}

#[test]
fn restored_quorum_waits_for_the_indexed_block() {
    check_lost_quorum(RESTORE, true, &["indexer-0"]);
}

#[test]
fn links_and_chown_do_not_stop_a_start_but_a_restore_of_every_process_in_place_does() {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path();
    run_devnet(directory, "100");
    run_script(
        directory,
        "cp -a chain backup; cp -al chain links; rm -r links; chown -R $(id -u) chain",
    );
    let hosts = Hosts::open(directory);
    let supervisor = hosts.supervisor();
    supervisor.start_all().unwrap();
    supervisor.wait_until_ready(crate::common::TIMEOUT).unwrap();
    supervisor.stop_all().unwrap();

    // No witness keeps a later block, so only file metadata shows the restore.
    run_script(
        directory,
        "rm -r chain/archive chain/nodes/indexer-0/data; cd backup; \
         for path in archive nodes/*/data; do cp -a $path/. ../chain/$path; done",
    );
    supervisor.start_all().unwrap();
    for node in (0..4).map(|index| hosts.get_validator(index)) {
        hosts.wait_for_response(node, "/ready", "restored or damaged data directories");
    }
}

#[test]
fn second_process_with_a_validator_key_is_reported() {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path();
    run_devnet(directory, "100");
    let hosts = Hosts::open(directory);
    hosts.supervisor().start_all().unwrap();
    run_script(
        directory,
        "mkdir chain/nodes/duplicate; cp -p chain/nodes/verifier-0-0/key chain/nodes/duplicate",
    );
    let config =
        fs::read_to_string(directory.join("chain/nodes/verifier-0-0/config.toml")).unwrap();
    let addresses = "peer_listen_address = '127.0.0.1:0'\nadmin_listen_address = '127.0.0.1:0'";
    fs::write(
        directory.join("chain/nodes/duplicate/config.toml"),
        format!("{addresses}\n{config}"),
    )
    .unwrap();
    let mut command = create_command(
        directory,
        "verifier --config chain/nodes/duplicate/config.toml",
    );
    let mut duplicate = command.stderr(Stdio::null()).spawn().unwrap();
    let log_path = directory.join("chain/nodes/verifier-1-0/log");
    let result = std::panic::catch_unwind(|| {
        wait_until("a peer reports the duplicate", || {
            (fs::read_to_string(&log_path).unwrap())
                .contains("two processes use the key of one peer")
        });
    });
    duplicate.kill().unwrap();
    duplicate.wait().unwrap();
    result.unwrap();
}
