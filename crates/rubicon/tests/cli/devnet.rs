//! The command line against real processes, sockets and disks.

use std::path::Path;

use crate::common::{Devnet, create_command, parse_json, run_command};
use rubicon_types::Address;
use rustix::process::Signal;
use tempfile::TempDir;

const SHARD_COUNT: u8 = 2;

/// Creates accounts until one is outside the shard of `other`.
fn create_account_in_another_shard(directory: &Path, other: &Address) -> Address {
    let create_account = |index: u32| {
        let key = parse_json(&run_command(
            directory,
            &format!("keygen --output {index}.key --json"),
        ));
        key["address"].as_str().unwrap().parse::<Address>().unwrap()
    };
    (0..64)
        .map(create_account)
        .find(|address| address.shard(SHARD_COUNT) != other.shard(SHARD_COUNT))
        .unwrap()
}

#[test]
fn cross_shard_payment_survives_restarts_and_is_exported_and_replayed() {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path();
    let devnet = Devnet::start(directory, &format!("--shards {SHARD_COUNT} --demo"));
    devnet.wait_for_line("settled");
    let sender: Address = run_command(directory, "address chain/accounts/0.key")
        .trim()
        .parse()
        .unwrap();
    let recipient = create_account_in_another_shard(directory, &sender);
    assert_eq!(devnet.get_balance(&recipient), "0");
    let payment = devnet.pay_from_first_account(&recipient, 1234);
    assert_eq!(devnet.get_balance(&recipient), "1234");
    assert!(devnet.stop(Signal::TERM));

    let refused = create_command(directory, "devnet --data-dir chain --api-port 0 --shards 3")
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("holds a chain with 2 shards"));

    let devnet = Devnet::start(directory, "");
    assert_eq!(devnet.get_balance(&recipient), "1234");
    devnet.pay_from_first_account(&recipient, 6);
    for shard in [sender, recipient].map(|address| address.shard(SHARD_COUNT)) {
        let export = devnet.run_client(&format!("export --shard {shard} --from 1"));
        let block = export
            .lines()
            .find(|line| line.contains(payment["id"].as_str().unwrap()));
        let height = parse_json(block.expect("the export has the debit and the credit"))["header"]
            ["height"]
            .take();
        let report = run_command(
            directory,
            &format!("replay --data-dir chain --shard {shard} --height {height} --threads 2"),
        );
        assert!(report.contains("identical"), "{report}");
    }

    // Only Linux ends the children of a killed supervisor.
    let signal = if cfg!(target_os = "linux") {
        Signal::KILL
    } else {
        Signal::INT
    };
    devnet.stop(signal);
    let devnet = Devnet::start(directory, "");
    assert_eq!(devnet.get_balance(&recipient), "1240");
    assert!(devnet.stop(Signal::INT));
}

#[test]
fn bench_sends_every_payment_through_the_given_gateway() {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path();
    let devnet = Devnet::start(directory, &format!("--shards {SHARD_COUNT}"));
    let workload = r#"name = "test"
        seed = 1
        shards = 2
        accounts = 100
        validators = 4
        class = [{ name = "retail", sender = { dist = "uniform" }, receiver = { dist = "uniform" }, ttl_s = 120 }]
        phase = [{ name = "steady", duration_s = 2, rate = 50, weights = { retail = 1 } }]"#;
    std::fs::write(directory.join("workload.toml"), workload).unwrap();
    let url = devnet.deployment.get_gateway_url().unwrap();
    devnet.run_client(&format!(
        "bench workload.toml --gateway {url} --report report.json"
    ));
    let report = parse_json(&std::fs::read_to_string(directory.join("report.json")).unwrap());
    let total = &report["phases"][0]["total"];
    assert_eq!(total["settled"], total["good"]);
    let mut nodes = devnet.deployment.topology.nodes.iter();
    let gateway = nodes.find(|node| node.name == "gateway-0").unwrap();
    let metrics = ureq::get(format!("http://{}/metrics", gateway.admin_address)).call();
    let metrics = metrics.unwrap().body_mut().read_to_string().unwrap();
    let forwarded_count: u64 = (metrics.lines())
        .filter(|line| line.starts_with("rubicon_gateway_payments_total"))
        .map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap())
        .sum();
    assert_eq!(total["good"], forwarded_count, "{metrics}");
    assert!(forwarded_count > 0);
}
