//! A chain of real processes whose disks a test can wipe, copy and restore.

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use rubicon_deploy::{
    AdminClient, ChainSpec, Deployment, LocalCluster, LocalOptions, RoleKind, Supervisor,
};
use rubicon_types::{Address, NodeId, ShardId, derive_account_key};
use serde_json::Value;
use tempfile::TempDir;

use crate::common::{TIMEOUT, create_command, parse_json, run_command};

pub const OPENING_BALANCE: u64 = 1_000_000;
const ACCOUNT_COUNT: u64 = 32;

/// A funded account.
#[derive(Clone, Copy)]
pub struct Account {
    pub index: usize,
    pub address: Address,
}

pub struct Chain {
    cluster: LocalCluster,
    directory: TempDir,
}

impl Chain {
    pub fn start(spec: ChainSpec) -> Self {
        let fund = |index| {
            (
                derive_account_key(spec.seed, index).address(),
                OPENING_BALANCE,
            )
        };
        let spec = ChainSpec {
            opening_balances: (0..ACCOUNT_COUNT).map(fund).collect(),
            ..spec
        };
        let (directory, mut options) = (TempDir::new().unwrap(), LocalOptions::default());
        options.supervisor.executable = Some(env!("CARGO_BIN_EXE_rubicon").into());
        let cluster = LocalCluster::create(&spec, directory.path(), options).unwrap();
        let chain = Self { cluster, directory };
        chain.start_all();
        chain
    }

    pub fn supervisor(&self) -> &Supervisor {
        &self.cluster.supervisor
    }

    pub fn deployment(&self) -> &Deployment {
        self.supervisor().deployment()
    }

    pub fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Starts the stopped processes, and waits until every process is ready.
    pub fn start_all(&self) {
        self.supervisor().start_all().unwrap();
        self.supervisor().wait_until_ready(TIMEOUT).unwrap();
    }

    pub fn start_nodes(&self, nodes: &[NodeId]) {
        nodes
            .iter()
            .for_each(|&node| self.supervisor().start_node(node).unwrap());
    }

    pub fn kill_nodes(&self, nodes: &[NodeId]) {
        self.supervisor().kill_nodes(nodes).unwrap();
    }

    /// Leaves the gateway, the indexer and the archiver running.
    pub fn kill_replicas(&self) {
        self.kill_nodes(&self.list_all_replicas());
    }

    pub fn list_all_replicas(&self) -> Vec<NodeId> {
        [RoleKind::Collator, RoleKind::Verifier]
            .map(|role| self.list_nodes(role))
            .concat()
    }

    pub fn list_nodes(&self, role: RoleKind) -> Vec<NodeId> {
        let nodes = self.deployment().topology.iter();
        nodes
            .filter(|(_, entry)| role == entry.role.into())
            .map(|(node, _)| node)
            .collect()
    }

    pub fn list_replicas(&self, shard: ShardId) -> Vec<NodeId> {
        let Deployment {
            genesis, topology, ..
        } = self.deployment();
        let nodes = topology.iter().map(|(node, _)| node);
        nodes
            .filter(|&node| topology.list_shards(&genesis.config, node).contains(shard))
            .collect()
    }

    pub fn back_up_disks(&self, nodes: &[NodeId]) {
        for &node in nodes {
            self.supervisor()
                .copy_data(node, &self.get_path(format!("backup-{node}")))
                .unwrap();
        }
    }

    pub fn restore_disks(&self, nodes: &[NodeId]) {
        for &node in nodes {
            self.supervisor()
                .restore_data(node, &self.get_path(format!("backup-{node}")))
                .unwrap();
        }
    }

    pub fn wipe_disks(&self, nodes: &[NodeId]) {
        self.kill_nodes(nodes);
        nodes
            .iter()
            .for_each(|&node| self.supervisor().wipe_data(node).unwrap());
    }

    pub fn is_ready(&self, node: NodeId) -> bool {
        AdminClient::new(TIMEOUT)
            .is_ready(&self.deployment().topology.nodes[node.index()].admin_address)
    }

    pub fn find_account(&self, shard: ShardId) -> Account {
        let keys = self
            .deployment()
            .create_account_keys(ACCOUNT_COUNT)
            .unwrap();
        (keys.iter().enumerate())
            .map(|(index, key)| Account {
                index,
                address: key.address(),
            })
            .find(|account| {
                account
                    .address
                    .shard(self.deployment().genesis.shard_count())
                    == shard
            })
            .unwrap()
    }

    pub fn run_command(&self, arguments: &str) -> String {
        run_command(self.directory.path(), arguments)
    }

    pub fn assert_refusal(&self, arguments: &str, expected: &str) {
        let output = create_command(self.directory.path(), arguments)
            .output()
            .unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && error.contains(expected),
            "{arguments}: {error}"
        );
    }

    pub fn inspect_sources(&self) -> Value {
        parse_json(&self.run_command("recover inspect --json"))
    }

    /// Returns the standard output, whatever the exit status.
    pub fn run_client(&self, arguments: &str) -> String {
        let arguments = format!(
            "{arguments} --api {}",
            self.deployment().get_gateway_url().unwrap()
        );
        let output = create_command(self.directory.path(), &arguments)
            .output()
            .unwrap();
        eprint!("{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn send_payment(
        &self,
        from: Account,
        to: Account,
        amount: u64,
        timeout: Duration,
    ) -> Value {
        let (index, address, timeout_s) = (from.index, to.address, timeout.as_secs());
        parse_json(&self.run_client(&format!(
            "pay --from accounts/{index}.key --to {address} --amount {amount} --timeout-s {timeout_s} --json"
        )))
    }

    /// Returns the payment's id.
    pub fn settle_payment(&self, from: Account, to: Account, amount: u64) -> String {
        let result = self.send_payment(from, to, amount, TIMEOUT);
        assert_eq!(result["status"], "settled");
        result["id"].as_str().unwrap().to_owned()
    }

    pub fn fetch_status(&self, id: &str) -> Value {
        parse_json(&self.run_client(&format!("status {id} --json")))
    }

    pub fn fetch_receipt(&self, id: &str) -> String {
        self.run_client(&format!("receipt {id}"))
    }

    /// Checks `receipt` offline, against the genesis alone.
    pub fn verify_receipt(&self, receipt: &str) {
        fs::write(self.get_path("receipt.json"), receipt).unwrap();
        self.run_command("verify --genesis genesis.json receipt.json");
    }

    /// Checks the proved balance, and waits until the indexer lists exactly the `expected` credits.
    pub fn assert_credits(&self, account: Account, expected: &[u64]) {
        let balance = parse_json(&self.run_client(&format!("balance {} --json", account.address)));
        assert_eq!(
            balance["balance"],
            (OPENING_BALANCE + expected.iter().sum::<u64>()).to_string()
        );
        wait_until("the statement lists the credits", || {
            let output = self.run_client(&format!("statement {} --json", account.address));
            let statement: Value = serde_json::from_str(&output).unwrap_or_default();
            let entries = statement["entries"].as_array().into_iter().flatten();
            entries
                .map(|entry| entry["amount"].clone())
                .eq(expected.iter().map(u64::to_string))
        });
    }
}

impl Drop for Chain {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("the logs are in {}", self.directory.path().display());
            self.directory.disable_cleanup(true);
        }
    }
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timeout until {description}");
        thread::sleep(Duration::from_millis(200));
    }
}
