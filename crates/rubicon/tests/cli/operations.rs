//! What an operator sees of real processes: readiness, draining, reserved capacity and a full disk.

use std::{
    fs,
    io::{self, Read, Write},
    net::TcpStream,
    process::Command,
};

use crate::common::{
    Devnet, EXECUTABLE, TIMEOUT, create_command, parse_json, run_command, wait_until,
};
use rubicon_deploy::{Deployment, LocalCluster, LocalOptions};
use rubicon_types::{NodeEntry, NodeId};
use rustix::process::Signal;
use tempfile::TempDir;

fn find_node<'a>(deployment: &'a Deployment, name: &str) -> (NodeId, &'a NodeEntry) {
    (deployment.topology.iter())
        .find(|(_, node)| node.name == name)
        .unwrap()
}

fn send_request(address: &str, target: &str, body: &str) -> io::Result<TcpStream> {
    let mut stream = TcpStream::connect(address.trim_start_matches("http://"))?;
    let request = format!(
        "{target} HTTP/1.0\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(request.as_bytes())?;
    Ok(stream)
}

/// Waits until the response of process `name` to `GET path` on its admin port contains `expected`.
fn wait_for_admin_text(deployment: &Deployment, name: &str, path: &str, expected: &str) {
    let address = &find_node(deployment, name).1.admin_address;
    wait_until(&format!("{path} of {name} contains {expected:?}"), || {
        let response =
            send_request(address, &format!("GET {path}"), "").and_then(io::read_to_string);
        response.is_ok_and(|response| response.contains(expected))
    });
}

/// Creates a stopped chain of 2 shards.
fn create_chain() -> TempDir {
    let temporary = TempDir::new().unwrap();
    assert!(Devnet::start(temporary.path(), "--shards 2").stop(Signal::TERM));
    temporary
}

#[test]
fn indexer_passes_an_export_flood_and_a_stall_is_reported_and_drained() {
    let temporary = create_chain();
    let directory = temporary.path();
    let mut options = LocalOptions::default();
    options.supervisor.executable = Some(EXECUTABLE.into());
    let cluster = LocalCluster::resume(&directory.join("chain"), options).unwrap();
    let (supervisor, deployment) = (&cluster.supervisor, cluster.supervisor.deployment());
    let get_id = |name| find_node(deployment, name).0;
    supervisor.start_all().unwrap();
    supervisor.wait_until_ready(TIMEOUT).unwrap();
    let url = deployment.get_gateway_url().unwrap();
    let recipient = run_command(directory, "address chain/accounts/1.key");
    let payment_flags =
        format!("--from chain/accounts/0.key --to {recipient} --amount 5 --api {url}");

    supervisor.kill_nodes(&[get_id("indexer-0")]).unwrap();
    let follow_shard = |index: u32| {
        let target = format!(
            "GET /v1/shards/{}/blocks?from=1000000000&follow=true",
            index % 2
        );
        send_request(url, &target, "").unwrap()
    };
    let followers: Vec<_> = (0..140).map(follow_shard).collect();
    for name in ["collator-0", "collator-1"] {
        wait_for_admin_text(
            deployment,
            name,
            "/metrics",
            "rubicon_api_refusals_total{limit=\"max_exports\"}",
        );
    }
    supervisor.start_node(get_id("indexer-0")).unwrap();
    let payment = parse_json(&run_command(
        directory,
        &format!("pay {payment_flags} --json"),
    ));
    let trace = format!("trace {} --api {url}", payment["id"].as_str().unwrap());
    wait_until("the indexer traces the payment", || {
        create_command(directory, &trace)
            .output()
            .unwrap()
            .status
            .success()
    });
    drop(followers);

    let expires_at_ms = rubicon_client::get_unix_time_ms() + 60_000;
    let body = run_command(
        directory,
        &format!("sign {payment_flags} --sequence 1 --expires-at-ms {expires_at_ms}"),
    );
    supervisor
        .kill_nodes(&["collator-0", "collator-1"].map(get_id))
        .unwrap();
    wait_for_admin_text(deployment, "verifier-0-0", "/ready", "is stalled");
    wait_for_admin_text(deployment, "gateway-0", "/ready", "no new final");

    let submission = send_request(url, "POST /v1/payments", &body).unwrap();
    wait_for_admin_text(
        deployment,
        "gateway-0",
        "/metrics",
        "rubicon_gateway_payments_total 2",
    );
    supervisor.stop_nodes(&[get_id("gateway-0")]).unwrap();
    let response = io::read_to_string(submission).unwrap();
    let result = parse_json(response.split_once("\r\n\r\n").unwrap().1);
    assert!(response.starts_with("HTTP/1.0 504"), "{response}");
    assert_eq!(
        [&result["status"], &result["id"]],
        [&"unknown".into(), &parse_json(&body)["id"]]
    );
}

#[test]
fn process_reports_a_full_disk_and_resumes_when_there_is_space() {
    // A private mount namespace gives one process a small file system, and needs no privileges.
    let create_mounting_command = |mount_point: &str, command: &str| {
        let mut unshare = Command::new("unshare");
        let script = format!("mount -t tmpfs -o size=256m tmpfs {mount_point} && exec {command}");
        unshare.args([
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            &script,
            EXECUTABLE,
        ]);
        unshare
    };
    assert!(
        (create_mounting_command("/mnt", "true").status()).is_ok_and(|status| status.success()),
        "this test needs `unshare` and permission to create user and mount namespaces"
    );
    let temporary = create_chain();
    let data_directory = "chain/nodes/collator-0/data";
    let mut command = create_mounting_command(data_directory, "\"$0\" host chain --name local");
    command.current_dir(temporary.path());
    let host = Devnet::spawn(temporary.path(), command);
    host.wait_for_line("ready");

    let filler_path = format!("/proc/{}/cwd/{data_directory}/filler", host.pid());
    let error = io::copy(
        &mut io::repeat(0).take(257 << 20),
        &mut fs::File::create(&filler_path).unwrap(),
    )
    .unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    let log_path = temporary.path().join("chain/nodes/collator-0/log");
    wait_until("the collator waits for space", || {
        fs::read_to_string(&log_path)
            .unwrap()
            .contains("waiting for disk space")
    });
    wait_for_admin_text(&host.deployment, "collator-0", "/ready", "the disk is full");
    let recipient = run_command(temporary.path(), "address chain/accounts/1.key");
    host.pay_from_first_account(&recipient.trim().parse().unwrap(), 5);

    fs::remove_file(filler_path).unwrap();
    wait_for_admin_text(&host.deployment, "collator-0", "/ready", "200 OK");
    assert!(host.stop(Signal::TERM));
}
