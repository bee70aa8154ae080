//! Archivers as real processes, on hosts that each have only their own directory.

use std::{
    env, fs,
    io::Write,
    net::TcpStream,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use crate::common::{TIMEOUT, create_command, parse_json, run_command};
use rubicon_archive::{Archive, ArchiveReader};
use rubicon_deploy::{Deployment, NodeConfig, PortReservations, Supervisor, SupervisorOptions};
use rubicon_ledger::PaymentsApplication;
use rubicon_types::{Address, NodeId};
use tempfile::TempDir;

const PORTS_PER_HOST: u16 = 16;

fn wait_until(description: &str, mut is_satisfied: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_satisfied() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        thread::sleep(Duration::from_millis(200));
    }
}

/// Moves the directory of `host` out of the deployment, and starts its processes.
fn start_host(directory: &Path, host: &str) -> Supervisor {
    fs::rename(
        directory.join("chain/hosts").join(host),
        directory.join(host),
    )
    .unwrap();
    let deployment = Deployment::open(&directory.join(host)).unwrap();
    let nodes = deployment.list_host_nodes(host).unwrap();
    assert_eq!(
        fs::read_dir(deployment.directory.join("nodes"))
            .unwrap()
            .count(),
        nodes.len()
    );
    let options = SupervisorOptions {
        executable: Some(env!("CARGO_BIN_EXE_rubicon").into()),
        ..SupervisorOptions::default()
    };
    let supervisor = Supervisor::new(deployment, &nodes, options).unwrap();
    supervisor.start_all().unwrap();
    supervisor
}

fn find_node(supervisor: &Supervisor, name: &str) -> NodeId {
    let mut nodes = supervisor.deployment().topology.iter();
    nodes.find(|(_, entry)| entry.name == name).unwrap().0
}

fn create_account(directory: &Path, name: &str) -> Address {
    let key = parse_json(&run_command(
        directory,
        &format!("keygen --output {name} --json"),
    ));
    key["address"].as_str().unwrap().parse().unwrap()
}

/// Opens more endless exports than the collators accept.
fn open_exports(deployment: &Deployment) -> Vec<TcpStream> {
    let address = deployment
        .get_gateway_url()
        .unwrap()
        .trim_start_matches("http://");
    let open_export = |index| {
        let mut stream = TcpStream::connect(address).unwrap();
        let target = format!("/v1/shards/{}/blocks?from=1000000&follow=true", index % 2);
        write!(stream, "GET {target} HTTP/1.1\r\nHost: {address}\r\n\r\n").unwrap();
        stream
    };
    (0..280).map(open_export).collect()
}

/// The balance of `address` in the newest state that the archive alone determines.
async fn read_archived_balance(
    reader: &ArchiveReader<PaymentsApplication>,
    address: &Address,
) -> Option<u64> {
    let height = reader.read_progress().await.unwrap().into_iter().min()?;
    let (_, master_state) = reader.read_checkpoint(height).await.unwrap()?;
    let header = &master_state.shards[address.shard(2).index()].header;
    let state = reader.restore_state(header).await.unwrap().unwrap();
    Some(state.get_account(address)?.balance)
}

/// Leaves the hosts `a` and `b` with one copy of the archive, on `a`, as release 0.6.0 generated them.
fn remove_second_copy(directory: &Path) {
    for host in ["a", "b"] {
        let root = directory.join("chain/hosts").join(host);
        let mut topology = Deployment::open(&root).unwrap().topology;
        let host_path = root.join(format!("hosts/{host}.toml"));
        let mut host_file = fs::read_to_string(&host_path).unwrap();
        for entry in topology
            .nodes
            .extract_if(.., |entry| entry.archive_copy > 0)
        {
            host_file = host_file.replace(&format!(", \"{}\"", entry.name), "");
            let _ = fs::remove_dir_all(root.join("nodes").join(entry.name));
        }
        fs::write(host_path, host_file).unwrap();
        let indexer_path = root.join("nodes/indexer-0/config.toml");
        if let Ok(config) = fs::read_to_string(&indexer_path) {
            let table = "[archive]\ndirectory = \"../../archive-1\"";
            fs::write(indexer_path, config.replace(table, "")).unwrap();
        }
        let topology = serde_json::to_string(&topology).unwrap();
        fs::write(root.join("topology.json"), topology).unwrap();
    }
}

/// Pays while the archivers are down, lets the replicas prune, and reads the payment back from the
/// archive and from a rebuilt indexer, while clients use up the exports.
/// `archive_table` starts the host list.
fn check_pruned_history_survives(directory: &Path, archive_table: &str) {
    // Otherwise another test can take the port of a stopped process.
    let (first_port, _ports) = PortReservations::reserve_range(2 * PORTS_PER_HOST).unwrap();
    let hosts = format!(
        "{archive_table}
        [[host]]\nname = 'a'\naddress = '127.0.0.1'\nfirst_port = {first_port}\ndisk_budget_mib = 1\ncores = 2
        roles = ['collator', 'verifier', 'gateway', 'archiver']
        [[host]]\nname = 'b'\naddress = '127.0.0.1'\nfirst_port = {}\ncores = 2\nroles = ['indexer']",
        first_port + PORTS_PER_HOST
    );
    let [payer, payee, other] =
        ["payer.key", "payee.key", "other.key"].map(|name| create_account(directory, name));
    // These exceed the disk budget, so pruning does not wait for idle blocks.
    let payouts: String = (1..=20_000)
        .map(|amount| format!("{other};{amount};{amount}\n"))
        .collect();
    fs::write(directory.join("hosts.toml"), hosts).unwrap();
    fs::write(
        directory.join("balances.csv"),
        format!("address,balance\n{payer},1000000000\n"),
    )
    .unwrap();
    fs::write(
        directory.join("payouts.csv"),
        format!("to;amount;reference\n{payouts}"),
    )
    .unwrap();
    run_command(
        directory,
        "genesis --hosts hosts.toml --output chain --shards 2 --validators 1 --balances balances.csv --archivers 2 --archiver-shard-groups 2",
    );
    remove_second_copy(directory);
    let [chain_host, indexer_host] = ["a", "b"].map(|host| start_host(directory, host));
    chain_host.wait_until_ready(TIMEOUT).unwrap();
    let deployment = chain_host.deployment();
    let (archivers, indexer) = (
        deployment.topology.list_archivers(),
        find_node(&indexer_host, "indexer-0"),
    );
    chain_host.kill_nodes(&archivers).unwrap();
    indexer_host.kill_nodes(&[indexer]).unwrap();
    indexer_host.wipe_data(indexer).unwrap();

    let api = format!("--api {}", deployment.get_gateway_url().unwrap());
    let payment = parse_json(&run_command(
        directory,
        &format!("pay --from payer.key --to {payee} --amount 1234 --json {api}"),
    ));
    let mut old_segments = Vec::new();
    for name in ["collator-0", "collator-1", "verifier-0-0"] {
        let entries = fs::read_dir(
            chain_host
                .get_data_directory(find_node(&chain_host, name))
                .unwrap(),
        )
        .unwrap();
        old_segments.extend(
            entries
                .map(|entry| entry.unwrap().path())
                .filter(|path| path.to_str().unwrap().contains("log.v5.")),
        );
    }
    assert!(old_segments.len() >= 3);
    run_command(
        directory,
        &format!("pay --from payer.key --batch payouts.csv {api}"),
    );
    assert!(old_segments.iter().all(|path| path.exists()));
    let _exports = open_exports(deployment);
    chain_host.start_all().unwrap();
    wait_until("the replicas prune the payment", || {
        !old_segments.iter().any(|path| path.exists())
    });

    if archive_table.is_empty() {
        chain_host.kill_nodes(&archivers).unwrap();
        let chain_id = deployment.genesis.compute_chain_id();
        let [objects, backup] = ["a/archive", "backup"]
            .map(|root| directory.join(format!("{root}/{chain_id}/epoch-1")));
        fs::create_dir_all(&backup).unwrap();
        fs::rename(objects, backup).unwrap();
        run_command(
            directory,
            "restore-archive backup --config a/nodes/archiver-0/config.toml",
        );
        chain_host.start_all().unwrap();
    }

    indexer_host.start_all().unwrap();
    wait_until("the rebuilt statement has the payment", || {
        let output = create_command(directory, &format!("statement {payee} --json {api}"))
            .output()
            .unwrap();
        String::from_utf8(output.stdout)
            .unwrap()
            .contains(payment["id"].as_str().unwrap())
    });
    let config = NodeConfig::load(&deployment.get_config_path(archivers[0])).unwrap();
    let archive = Archive::open(
        &config.archive.unwrap(),
        deployment.genesis.compute_chain_id(),
    )
    .unwrap();
    let reader = ArchiveReader::new(
        PaymentsApplication,
        archive,
        Arc::new(deployment.genesis.clone()),
    );
    let balance = tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(read_archived_balance(&reader, &payee));
    assert_eq!(balance, Some(1234));
}

#[test]
fn pruned_history_survives_in_a_directory_on_another_host_than_the_indexer() {
    check_pruned_history_survives(TempDir::new().unwrap().path(), "");
}

#[test]
fn added_second_copy_gets_the_pruned_history_and_serves_it_alone() {
    let root = TempDir::new().unwrap();
    let directory = root.path();
    let (first_port, _ports) = PortReservations::reserve_range(2 * PORTS_PER_HOST).unwrap();
    let hosts = format!(
        "[[host]]\nname = 'a'\naddress = '127.0.0.1'\nfirst_port = {first_port}\ndisk_budget_mib = 1\ncores = 2
        roles = ['collator', 'verifier', 'gateway', 'archiver']
        [[host]]\nname = 'b'\naddress = '127.0.0.1'\nfirst_port = {}\ncores = 2\nroles = ['indexer']",
        first_port + PORTS_PER_HOST
    );
    let [payer, payee, other] =
        ["payer.key", "payee.key", "other.key"].map(|name| create_account(directory, name));
    let payouts =
        String::from_iter((1..=20_000).map(|amount| format!("{other};{amount};{amount}\n")));
    for (name, content) in [
        ("hosts.toml", hosts),
        (
            "balances.csv",
            format!("address,balance\n{payer},1000000000\n"),
        ),
        ("payouts.csv", format!("to;amount;reference\n{payouts}")),
    ] {
        fs::write(directory.join(name), content).unwrap();
    }
    run_command(
        directory,
        "genesis --hosts hosts.toml --output chain --shards 2 --validators 1 --balances balances.csv",
    );
    remove_second_copy(directory);
    let chain_host = start_host(directory, "a");
    chain_host.wait_until_ready(TIMEOUT).unwrap();
    let api = format!(
        "--api {}",
        chain_host.deployment().get_gateway_url().unwrap()
    );
    let pay = format!("pay --from payer.key --to {payee} --amount 1234 --json {api}");
    let payment = parse_json(&run_command(directory, &pay));
    run_command(
        directory,
        &format!("pay --from payer.key --batch payouts.csv {api}"),
    );
    for name in ["collator-0", "collator-1", "verifier-0-0"] {
        let path = chain_host
            .get_data_directory(find_node(&chain_host, name))
            .unwrap();
        wait_until("the replica prunes the payment", || {
            (fs::read_dir(&path).unwrap()).all(|entry| {
                !entry
                    .unwrap()
                    .file_name()
                    .to_string_lossy()
                    .starts_with("log.v1.000000000000")
            })
        });
    }

    run_command(directory, "add-archiver chain/hosts/b --name b");
    fs::copy(
        directory.join("chain/hosts/b/topology.json"),
        directory.join("a/topology.json"),
    )
    .unwrap();
    chain_host.stop_all().unwrap();
    chain_host.start_all().unwrap();
    let second_host = start_host(directory, "b");
    second_host.wait_until_ready(TIMEOUT).unwrap();

    chain_host
        .kill_nodes(&[find_node(&chain_host, "archiver-0")])
        .unwrap();
    fs::remove_dir_all(directory.join("a/archive")).unwrap();
    let indexer = find_node(&second_host, "indexer-0");
    second_host.kill_nodes(&[indexer]).unwrap();
    second_host.wipe_data(indexer).unwrap();
    second_host.start_all().unwrap();
    wait_until("the rebuilt statement has the payment", || {
        let output = create_command(directory, &format!("statement {payee} --json {api}")).output();
        (String::from_utf8(output.unwrap().stdout).unwrap())
            .contains(payment["id"].as_str().unwrap())
    });
    // An export fails if a block is missing.
    let export = |config| {
        run_command(
            directory,
            &format!("export --parquet all.parquet --config {config}"),
        )
    };
    export("b/nodes/archiver-1/config.toml");
    let report = parse_json(&run_command(
        directory,
        "recover inspect --deployment b --no-indexer --json",
    ));
    assert!(report["branches"][0]["restorable"].is_object(), "{report}");

    chain_host.start_all().unwrap();
    chain_host.wait_until_ready(TIMEOUT).unwrap();
    fs::remove_file(directory.join("all.parquet")).unwrap();
    export("a/nodes/archiver-0/config.toml");
}

#[test]
#[ignore = "needs the server that scripts/test_s3_archive.sh starts"]
fn pruned_history_survives_in_s3() {
    let [endpoint, key_id, secret] = [
        "RUBICON_TEST_S3_ENDPOINT",
        "MINIO_ROOT_USER",
        "MINIO_ROOT_PASSWORD",
    ]
    .map(|name| env::var(name).expect(name));
    let directory = TempDir::new().unwrap();
    let credentials_path = directory.path().join("credentials.toml");
    fs::write(
        &credentials_path,
        format!("access_key_id = '{key_id}'\nsecret_access_key = '{secret}'"),
    )
    .unwrap();
    let table = format!(
        "[archive.s3]\nendpoint = '{endpoint}'\nregion = 'us-east-1'\nbucket = 'rubicon'\ncredentials_file = '{}'",
        credentials_path.display()
    );
    check_pruned_history_survives(directory.path(), &table);
}
