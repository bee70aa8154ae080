//! What users see while the indexer of a real chain is paused, and after its disk is damaged.

use std::{
    fs::{self, File},
    process::Child,
};

use crate::common::{
    Devnet, TIMEOUT, create_command, create_local_options, parse_json, run_command, wait_until,
};
use rubicon_deploy::LocalCluster;
use rustix::process::Signal;
use tempfile::TempDir;

struct KillOnDrop(Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
fn paused_indexer_is_reported_and_a_damaged_one_rebuilds_itself() {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path();
    assert!(Devnet::start(directory, "--shards 2").stop(Signal::TERM));
    let cluster = LocalCluster::resume(&directory.join("chain"), create_local_options()).unwrap();
    let (supervisor, deployment) = (&cluster.supervisor, cluster.supervisor.deployment());
    let (indexer, _) = deployment
        .topology
        .iter()
        .find(|(_, node)| node.name == "indexer-0")
        .unwrap();
    supervisor.start_all().unwrap();
    supervisor.wait_until_ready(TIMEOUT).unwrap();
    let url = deployment.get_gateway_url().unwrap();
    let create_client =
        |arguments: &str| create_command(directory, &format!("{arguments} --api {url}"));
    let run_client = |arguments: &str| run_command(directory, &format!("{arguments} --api {url}"));

    let key = parse_json(&run_command(directory, "keygen --output payee.key --json"));
    let payee = key["address"].as_str().unwrap();
    let send_payment = |amount: u64| {
        parse_json(&run_client(&format!(
            "pay --from chain/accounts/0.key --to {payee} --amount {amount} --reference r{amount} --json"
        )))
    };
    let pages_path = directory.join("pages.jsonl");
    let mut subscriber = create_client(&format!("statement {payee} --follow --json"));
    let _subscriber = KillOnDrop(
        subscriber
            .stdout(File::create(&pages_path).unwrap())
            .spawn()
            .unwrap(),
    );
    let wait_for_page = |expected: &str| {
        wait_until(&format!("the last page contains {expected}"), || {
            let pages = fs::read_to_string(&pages_path).unwrap();
            pages
                .lines()
                .last()
                .is_some_and(|page| page.contains(expected))
        });
    };
    send_payment(70);
    wait_for_page(r#""closing_balance":"70""#);

    supervisor.pause_node(indexer).unwrap();
    wait_for_page(r#""is_lagging":true"#);
    let status = create_client("status --json").output().unwrap();
    assert!(!status.status.success());
    assert_eq!(
        parse_json(&String::from_utf8_lossy(&status.stdout))["indexers"][0]["state"],
        "unreachable"
    );
    supervisor.resume_node(indexer).unwrap();
    wait_for_page(r#""is_lagging":false"#);

    supervisor.stop_nodes(&[indexer]).unwrap();
    send_payment(5);
    // No collator knows this id, so only the indexer could tell whether it settled long ago.
    let status = create_client(&format!("status {} --json", "7".repeat(64)))
        .output()
        .unwrap();
    let result = parse_json(&String::from_utf8_lossy(&status.stdout));
    assert_eq!(result["reason"], "history_unavailable");
    let tables = supervisor
        .get_data_directory(indexer)
        .unwrap()
        .join("index/0/content/tables");
    for table in fs::read_dir(&tables).unwrap() {
        fs::write(table.unwrap().path(), "damaged").unwrap();
    }
    supervisor.start_node(indexer).unwrap();
    wait_for_page(r#""closing_balance":"75""#);
    assert!(!tables.exists());
    assert_eq!(
        fs::read_to_string(&pages_path)
            .unwrap()
            .matches("payment_id")
            .count(),
        2
    );

    let csv = run_client(&format!(
        "statement {payee} --csv --since 2020-01-01 --reference r5"
    ));
    let rows = Vec::from_iter(csv.lines().skip(1));
    assert!(
        matches!(rows[..], [row] if row.contains(",credit,credited,5,0,0,5,75,r5,")),
        "{csv}"
    );
}
