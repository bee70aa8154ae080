//! A gateway that was down while every collator was replaced, on a chain without an indexer.

use std::{fs, net::TcpStream, process::Command, thread, time::Duration};

use rubicon_deploy::{ChainSpec, PortReservations, RoleKind};

use super::{chain::Chain, known_issues::is_successful};
use crate::common::{TIMEOUT, create_command};

/// Returns whether the first gateway is ready within `timeout`. With `shares_members_file`, its
/// `members.json` becomes current after its start, as on a host with a validator.
pub fn restart_outdated_gateway(
    gateway_count: u16,
    shares_members_file: bool,
    timeout: Duration,
) -> bool {
    let chain = Chain::start(ChainSpec {
        indexer_count: 0,
        gateway_count,
        ..ChainSpec::for_test_chain(25, 1, 1)
    });
    let gateways = chain.list_nodes(RoleKind::Gateway);
    let (first_port, _ports) = PortReservations::reserve_range(12).unwrap();
    let output = chain.run_command(&format!(
        "join . --name new --collators 2 --address 127.0.0.1 --first-port {first_port} --cores 2"
    ));
    let request_path = output.split_whitespace().last().unwrap();
    let mut host = create_command(&chain.get_path(""), "host . --name new")
        .spawn()
        .unwrap();
    let url = chain.deployment().get_gateway_url().unwrap();
    let is_replaced = is_successful(
        &chain,
        &format!(
            "reconfigure --deployment . --add {request_path} --remove-collator 0,1 --api {url}"
        ),
    );

    // The gateway restarts on a host that has only the files of the genesis.
    chain.kill_nodes(&gateways[..1]);
    let copy = "mkdir old && cp -a --parents genesis.json topology.json nodes/gateway-0/key nodes/gateway-0/config.toml old";
    let status = Command::new("sh")
        .args(["-c", copy])
        .current_dir(chain.get_path(""))
        .status();
    let mut gateway = create_command(
        &chain.get_path(""),
        "gateway --config old/nodes/gateway-0/config.toml",
    )
    .spawn()
    .unwrap();
    let admin_address = &chain.deployment().topology.nodes[gateways[0].index()].admin_address;
    let is_started = || TcpStream::connect(admin_address).is_ok();
    let is_ready = (0..timeout.as_millis() / 100).any(|_| {
        if shares_members_file && is_started() {
            fs::copy(
                chain.get_path("members.json"),
                chain.get_path("old/members.json"),
            )
            .unwrap();
        }
        thread::sleep(Duration::from_millis(100));
        chain.is_ready(gateways[0])
    });
    let exit_statuses = [&mut host, &mut gateway].map(|process| {
        let exit_status = process.try_wait().unwrap();
        process.kill().unwrap();
        process.wait().unwrap();
        exit_status
    });
    assert!(is_replaced && status.unwrap().success());
    assert_eq!(exit_statuses, [None; 2]);
    is_ready
}

#[test]
fn gateway_learns_of_replaced_collators_from_another_gateway() {
    assert!(restart_outdated_gateway(2, false, TIMEOUT));
}

#[test]
fn gateway_learns_of_replaced_collators_from_the_members_file() {
    assert!(restart_outdated_gateway(1, true, TIMEOUT));
}
