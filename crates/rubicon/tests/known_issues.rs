//! Expected failures for the README's known issues.

mod common;

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
};

use common::{create_command, create_local_options, parse_json, run_command};
use rubicon_deploy::{ChainSpec, LocalCluster, PortReservations};
use rubicon_types::derive_account_key;
use tempfile::tempdir;

/// known-25: a joining process opens its admin port only after its admission.
#[test]
#[should_panic(expected = "a host that awaits admission fails /health")]
fn host_that_awaits_admission_is_healthy() {
    let directory = tempdir().unwrap();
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
