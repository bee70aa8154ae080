//! A chain whose collators, gateway and indexer all serve TLS, set up as `docs/operations/deployment.md` says.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use crate::common::{Devnet, TIMEOUT, create_command, parse_json, run_command};
use rubicon_types::NodeId;
use rustix::process::{Signal, kill_process};
use tempfile::TempDir;

const API_TLS_TABLE: &str =
    "\n[api_tls]\ncertificate_file = '../../../api.pem'\nkey_file = '../../../api.key'\n";

#[test]
fn payment_settles_over_tls_an_untrusted_certificate_is_logged_and_sighup_reloads() {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path();
    let devnet = Devnet::start(directory, "--shards 2");
    let deployment = rubicon_deploy::Deployment::open(&directory.join("chain")).unwrap();
    assert!(devnet.stop(Signal::TERM));

    for name in ["api", "other"] {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        fs::write(directory.join(format!("{name}.pem")), identity.cert.pem()).unwrap();
        fs::write(
            directory.join(format!("{name}.key")),
            identity.signing_key.serialize_pem(),
        )
        .unwrap();
    }
    for (id, node) in (0..).map(NodeId).zip(&deployment.topology.nodes) {
        if node.api_url.is_some() {
            let path = deployment.get_config_path(id);
            fs::write(&path, fs::read_to_string(&path).unwrap() + API_TLS_TABLE).unwrap();
        }
    }
    let topology_path = directory.join("chain/topology.json");
    let topology = fs::read_to_string(&topology_path).unwrap();
    fs::write(topology_path, topology.replace("http://", "https://")).unwrap();
    let create_trusting_command = |arguments: &str, certificate_file: &str| {
        let mut command = create_command(directory, arguments);
        command.env("SSL_CERT_FILE", directory.join(certificate_file));
        command
    };
    let start_host = |certificate_file| {
        Devnet::spawn(
            directory,
            create_trusting_command("host chain --name local", certificate_file),
        )
    };

    let (host, start) = (start_host("other.pem"), Instant::now());
    let log_path = directory.join("chain/nodes/gateway-0/log");
    while !fs::read_to_string(&log_path)
        .unwrap()
        .contains("invalid peer certificate")
    {
        assert!(
            start.elapsed() < TIMEOUT,
            "the gateway does not log why it is not ready"
        );
        thread::sleep(Duration::from_millis(20));
    }
    assert!(host.stop(Signal::TERM));

    let host = start_host("api.pem");
    host.wait_for_line("ready");
    let url = host.deployment.get_gateway_url().unwrap();
    assert!(url.starts_with("https://"));
    let recipient = run_command(directory, "address chain/accounts/1.key");
    let run_client = |arguments: String| {
        let output =
            create_trusting_command(&format!("{arguments} --json --api {url}"), "api.pem").output();
        output
            .ok()
            .filter(|output| output.status.success())
            .map(|output| parse_json(&String::from_utf8_lossy(&output.stdout)))
    };
    let payment = run_client(format!(
        "pay --from chain/accounts/0.key --to {recipient} --amount 5"
    ))
    .unwrap();
    assert_eq!(payment["status"], "settled");
    // The indexer reads the collators, and the gateway the indexer, over TLS.
    while run_client(format!("trace {}", payment["id"].as_str().unwrap())).is_none() {
        assert!(
            start.elapsed() < TIMEOUT,
            "the indexer does not trace the payment"
        );
    }

    // A certificate without its key is rejected. With the key, it replaces the previous one.
    for (extension, message, trusted_file) in [
        ("pem", "certificate not reloaded", "previous.pem"),
        ("key", "certificate reloaded", "other.pem"),
    ] {
        let get_path = |name: &str| directory.join(name).with_extension(extension);
        fs::rename(get_path("api"), get_path("previous")).unwrap();
        fs::copy(get_path("other"), get_path("api")).unwrap();
        kill_process(host.pid(), Signal::HUP).unwrap();
        crate::common::wait_until(message, || {
            fs::read_to_string(&log_path).unwrap().contains(message)
        });
        let output =
            create_trusting_command(&format!("balance {recipient} --api {url}"), trusted_file)
                .output();
        assert!(output.unwrap().status.success(), "{trusted_file}");
    }
    assert!(host.stop(Signal::TERM));
}
