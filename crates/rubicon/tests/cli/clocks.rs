//! Wall-clock steps under real processes, through the fault hook.

use std::{fs, path::Path};

use crate::common::{TIMEOUT, create_local_options, parse_json, run_command, wait_until};
use rubicon_client::get_unix_time_ms;
use rubicon_deploy::{ChainSpec, LocalCluster, LocalOptions, Supervisor};
use rubicon_types::{NodeId, derive_account_key};
use tempfile::TempDir;

const SEED: u64 = 15;
const DAY_MS: i64 = 86_400_000;

fn start_cluster(directory: &Path) -> LocalCluster {
    let spec = ChainSpec {
        opening_balances: vec![(derive_account_key(SEED, 0).address(), 1_000)],
        ..ChainSpec::for_test_chain(SEED, 2, 4)
    };
    let options = LocalOptions {
        enable_fault_hooks: true,
        ..create_local_options()
    };
    let cluster = LocalCluster::create(&spec, directory, options).unwrap();
    cluster
        .supervisor
        .deployment()
        .create_account_keys(1)
        .unwrap();
    cluster.supervisor.start_all().unwrap();
    cluster.supervisor.wait_until_ready(TIMEOUT).unwrap();
    cluster
}

fn set_clock_offsets(supervisor: &Supervisor, offset_ms: i64) {
    for node in supervisor.list_nodes() {
        let directory = supervisor.deployment().get_node_directory(node);
        fs::write(directory.join("clock_offset_ms"), offset_ms.to_string()).unwrap();
    }
}

fn wait_for_reported_offset(supervisor: &Supervisor, node: NodeId, offset_ms: i64) {
    let admin_address = &supervisor.deployment().topology.nodes[node.index()].admin_address;
    wait_until(
        &format!("node {node} reports an offset of {offset_ms} ms"),
        || {
            let mut response = ureq::get(format!("http://{admin_address}/metrics"))
                .config()
                .proxy(None)
                .build()
                .call()
                .unwrap();
            let metrics = response.body_mut().read_to_string().unwrap();
            (metrics.lines())
                .find_map(|line| line.strip_prefix("rubicon_clock_offset_seconds "))
                .is_some_and(|value| {
                    (value.parse::<f64>().unwrap() * 1e3 - offset_ms as f64).abs() < 3e3
                })
        },
    );
}

fn settle_payment(supervisor: &Supervisor) {
    settle_payment_with_lead(supervisor, 0);
}

/// Settles a payment, and checks that chain time is `lead_ms` ahead of the true time.
fn settle_payment_with_lead(supervisor: &Supervisor, lead_ms: u64) {
    let deployment = supervisor.deployment();
    let run_client = |arguments: &str| {
        let url = deployment.get_gateway_url().unwrap();
        parse_json(&run_command(
            &deployment.directory,
            &format!("{arguments} --json --api {url}"),
        ))
    };
    let (recipient, sent_at_ms) = (derive_account_key(SEED, 1).address(), get_unix_time_ms());
    let payment = run_client(&format!(
        "pay --from accounts/0.key --to {recipient} --amount 1"
    ));
    assert_eq!(payment["status"], "settled");
    let time_ms = run_client("status")["time_ms"].as_u64().unwrap() - lead_ms;
    assert!((sent_at_ms - 3_000..get_unix_time_ms() + 3_000).contains(&time_ms));
}

fn restart_nodes(supervisor: &Supervisor, nodes: &[NodeId]) {
    supervisor.kill_nodes(nodes).unwrap();
    nodes
        .iter()
        .for_each(|node| supervisor.start_node(*node).unwrap());
    supervisor.wait_until_ready(TIMEOUT).unwrap();
}

#[test]
fn payments_settle_at_the_true_time_through_clock_steps_and_restarts() {
    let temporary = TempDir::new().unwrap();
    let cluster = start_cluster(temporary.path());
    let (supervisor, topology) = (
        &cluster.supervisor,
        &cluster.supervisor.deployment().topology,
    );
    let validator = topology.find_consensus_node(0).unwrap();
    for offset_ms in [-30_000, DAY_MS] {
        set_clock_offsets(supervisor, offset_ms);
        wait_for_reported_offset(supervisor, validator, offset_ms);
        settle_payment(supervisor);
    }

    // With an empty disk, only its peers can tell it the time.
    supervisor.kill_nodes(&[validator]).unwrap();
    supervisor.wipe_data(validator).unwrap();
    restart_nodes(supervisor, &[validator]);
    wait_for_reported_offset(supervisor, validator, DAY_MS);

    // Only Linux has a boot id.
    if cfg!(target_os = "linux") {
        restart_nodes(supervisor, &supervisor.list_nodes());
        settle_payment(supervisor);
    }

    set_clock_offsets(supervisor, 0);
    wait_for_reported_offset(supervisor, validator, 0);
    settle_payment(supervisor);
}

#[test]
#[cfg(target_os = "linux")]
fn recovery_resumes_at_the_later_of_the_chain_clock_and_the_wall_clock() {
    let temporary = TempDir::new().unwrap();
    let cluster = start_cluster(temporary.path());
    let supervisor = &cluster.supervisor;
    let deployment = supervisor.deployment();
    let validator = deployment.topology.find_consensus_node(0).unwrap();
    settle_payment(supervisor);
    for (offset_ms, lead_ms) in [(-600_000, 0), (600_000, 600_000)] {
        set_clock_offsets(supervisor, offset_ms);
        wait_for_reported_offset(supervisor, validator, offset_ms);
        supervisor.stop_all().unwrap();
        run_command(&deployment.directory, "recover resume");
        supervisor.start_all().unwrap();
        supervisor.wait_until_ready(TIMEOUT).unwrap();
        wait_for_reported_offset(supervisor, validator, offset_ms - lead_ms as i64);
        settle_payment_with_lead(supervisor, lead_ms);
    }
}

#[cfg(target_os = "linux")]
mod known_issues {
    use std::time::Duration;

    use super::*;

    /// Recovers with `offset_ms` on the wall clocks of two validators, and returns whether the chain
    /// resumes before they are corrected. It must resume afterwards.
    fn recover_with_two_wrong_clocks(offset_ms: i64, is_wiped: bool) -> bool {
        let temporary = TempDir::new().unwrap();
        let cluster = start_cluster(temporary.path());
        let supervisor = &cluster.supervisor;
        let deployment = supervisor.deployment();
        settle_payment(supervisor);
        supervisor.stop_all().unwrap();
        for index in 0..2 {
            let validator = deployment.topology.find_consensus_node(index).unwrap();
            let directory = deployment.get_node_directory(validator);
            fs::write(directory.join("clock_offset_ms"), offset_ms.to_string()).unwrap();
            if is_wiped {
                fs::remove_dir_all(directory.join("data")).unwrap();
            }
        }
        run_command(&deployment.directory, "recover resume");
        supervisor.start_all().unwrap();
        let has_resumed = supervisor.wait_until_ready(Duration::from_secs(10)).is_ok();
        set_clock_offsets(supervisor, 0);
        supervisor.wait_until_ready(TIMEOUT).unwrap();
        settle_payment(supervisor);
        has_resumed
    }

    /// clocks-4: each validator resumes at the later of its two clocks, so no quorum agrees on the time.
    #[test]
    #[should_panic(expected = "a recovery does not resume while two wall clocks of four are ahead")]
    fn recovery_resumes_although_two_wall_clocks_are_ahead() {
        assert!(
            recover_with_two_wrong_clocks(DAY_MS, false),
            "a recovery does not resume while two wall clocks of four are ahead"
        );
    }

    /// clocks-4: a wiped validator has only its wall clock, and proposes no time before the last block.
    #[test]
    #[should_panic(expected = "a recovery does not resume while two wiped validators are behind")]
    fn recovery_resumes_although_two_wiped_validators_are_behind() {
        assert!(
            recover_with_two_wrong_clocks(-DAY_MS, true),
            "a recovery does not resume while two wiped validators are behind"
        );
    }
}
