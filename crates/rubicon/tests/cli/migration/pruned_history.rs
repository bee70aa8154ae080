//! The archive of a 0.3.0 chain that had pruned blocks. `scripts/create_pruned_fixture.py` describes it.

use std::{process::Command, thread, time::Duration};

use rubicon_deploy::{AdminClient, LocalCluster};
use rubicon_types::NodeId;

use super::Fixture;
use crate::common::{TIMEOUT, create_local_options, parquet_rows::export_rows, wait_until};

const ARCHIVER: &str = "archiver-0";
const UNPRUNED_NODE: &str = "verifier-3-0";
const LOSS_GAUGE: &str = "rubicon_archiver_incomplete_heights";
const GAP_GAUGE: &str = "rubicon_archiver_migration_gap_heights";

struct PrunedChain {
    cluster: LocalCluster,
    fixture: Fixture,
}

impl PrunedChain {
    /// Runs `script` in the fixture's directory, upgrades the chain, and starts every process except [`UNPRUNED_NODE`].
    fn start(script: &str) -> Self {
        let fixture = Fixture::unpack_file("chain-pruned.tar.xz");
        let directory = fixture.directory().join("chain");
        let cluster = LocalCluster::resume(&directory, create_local_options()).unwrap();
        let chain = Self { cluster, fixture };
        chain.run_script(script);
        let mut nodes = chain.cluster.supervisor.list_nodes();
        rubicon_deploy::confirm_start(chain.cluster.supervisor.deployment(), &nodes).unwrap();
        for step in ["propose", "approve", "apply"] {
            chain.run_upgrade_step(step);
        }
        nodes.retain(|node| *node != chain.find_node(UNPRUNED_NODE));
        nodes.iter().rev().for_each(|node| chain.start_node(*node));
        chain
    }

    fn run_upgrade_step(&self, step: &str) {
        let arguments = format!("upgrade {step} --deployment chain --plan plan");
        super::run_command(self.fixture.directory(), &arguments);
    }

    fn find_node(&self, name: &str) -> NodeId {
        let mut nodes = self.cluster.supervisor.list_nodes().into_iter();
        let topology = &self.cluster.supervisor.deployment().topology;
        (nodes.find(|node| topology.nodes[node.index()].name == name)).unwrap()
    }

    fn start_node(&self, node: NodeId) {
        let supervisor = &self.cluster.supervisor;
        rubicon_deploy::confirm_start(supervisor.deployment(), &[node]).unwrap();
        supervisor.start_node(node).unwrap();
    }

    /// Runs `script` while the process `name` is stopped.
    fn restart_node(&self, name: &str, script: &str) {
        let node = self.find_node(name);
        self.cluster.supervisor.stop_nodes(&[node]).unwrap();
        self.run_script(script);
        self.start_node(node);
    }

    fn run_script(&self, script: &str) {
        let mut command = Command::new("sh");
        command.args(["-ec", script]);
        let status = command.current_dir(self.fixture.directory()).status();
        assert!(status.unwrap().success(), "{script}");
    }

    fn get_admin_address(&self, name: &str) -> &str {
        let topology = &self.cluster.supervisor.deployment().topology;
        &topology.nodes[self.find_node(name).index()].admin_address
    }

    fn wait_until_ready(&self, name: &str) {
        let is_ready = || AdminClient::new(TIMEOUT).is_ready(self.get_admin_address(name));
        wait_until(&format!("{name} is ready"), is_ready);
    }

    /// The sum of a metric over its labels, if the process `name` reports it.
    fn read_metric(&self, name: &str, metric: &str) -> Option<f64> {
        let response = ureq::get(format!("http://{}/metrics", self.get_admin_address(name))).call();
        let text = response.ok()?.body_mut().read_to_string().ok()?;
        let lines = text.lines().filter(|line| line.starts_with(metric));
        let values = lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap());
        values.reduce(|sum, value| sum + value)
    }

    fn wait_for_complete_export(&self) {
        let expected = self.fixture.expected["row_count"].as_u64().unwrap();
        wait_until("the export has every row", || {
            thread::sleep(Duration::from_millis(500));
            export_rows(self.fixture.directory(), "", &[])
                .is_some_and(|rows| rows.len() as u64 == expected)
        });
    }

    fn wait_for_index_rebuild(&self) {
        let is_rebuilt =
            || self.read_metric("indexer-0", "rubicon_indexer_rebuilds_total") > Some(0.0);
        wait_until("the indexer fills its gap", is_rebuilt);
    }

    /// Asserts that the archiver then counts no loss.
    fn wait_for_checked_gaps(&self) {
        // The chain has 2 shards and over 380 old master blocks, of which the replicas have pruned 33.
        wait_until("the archiver has checked the old blocks", || {
            let count = self.read_metric(ARCHIVER, GAP_GAUGE);
            count > Some(0.0) && count < Some(380.0)
        });
        self.wait_until_ready(ARCHIVER);
        assert_eq!(self.read_metric(ARCHIVER, LOSS_GAUGE), Some(0.0));
    }

    fn wait_until_migration_is_old(&self) {
        let read_height = || self.read_metric("indexer-0", "rubicon_indexer_master_height");
        let end_height = self
            .read_metric(ARCHIVER, "rubicon_archiver_master_height")
            .unwrap()
            + 30.0;
        wait_until("the migration is old", || read_height() > Some(end_height));
    }

    fn wait_for_reported_loss(&self) {
        let is_reported = || self.read_metric(ARCHIVER, LOSS_GAUGE) > Some(0.0);
        wait_until("the archiver reports the loss", is_reported);
    }
}

#[test]
fn archiver_notices_lost_history_of_version_1() {
    let chain = PrunedChain::start("rm -r chain/nodes/verifier-3-0/data");
    // The archiver waits for no absent replica, since it has a trace of each pruned block.
    chain.wait_for_complete_export();
    chain.start_node(chain.find_node(UNPRUNED_NODE));
    chain.restart_node(ARCHIVER, "");
    let has_no_gap = || chain.read_metric(ARCHIVER, GAP_GAUGE) == Some(0.0);
    wait_until("the archiver has found every old block", has_no_gap);
    assert_eq!(chain.read_metric(ARCHIVER, LOSS_GAUGE), Some(0.0));

    chain.restart_node(ARCHIVER, "rm -r chain/archive/*/epoch-0/shard-0");
    chain.wait_for_reported_loss();
}

#[test]
fn blocks_that_only_one_validator_holds_are_archived() {
    let chain = PrunedChain::start("rm -r chain/nodes/indexer-0/data");
    chain.wait_for_complete_export();
}

#[test]
fn blocks_that_were_pruned_before_the_migration_are_no_loss_and_can_return() {
    let chain = PrunedChain::start(
        "rm -r chain/nodes/indexer-0/data; mv chain/nodes/verifier-3-0/data old",
    );
    chain.start_node(chain.find_node(UNPRUNED_NODE));
    chain.wait_until_ready(ARCHIVER);
    chain.wait_until_ready("indexer-0");
    chain.restart_node(ARCHIVER, "");
    chain.wait_for_checked_gaps();
    assert!(export_rows(chain.fixture.directory(), "", &[]).is_none());

    chain.cluster.supervisor.stop_all().unwrap();
    chain.run_script("cd chain/nodes/verifier-3-0; rm -r data; mv ../../../old data");
    chain.run_upgrade_step("apply");
    chain.cluster.supervisor.start_all().unwrap();
    chain.wait_for_complete_export();
    chain.wait_for_index_rebuild();
}

#[test]
fn restored_backup_brings_its_list_of_old_gaps() {
    let chain =
        PrunedChain::start("rm -r chain/nodes/indexer-0/data chain/nodes/verifier-3-0/data");
    chain.start_node(chain.find_node(UNPRUNED_NODE));
    chain.wait_until_ready(ARCHIVER);
    chain.wait_until_migration_is_old();
    chain.restart_node(ARCHIVER, "mv chain/archive backup");
    chain.wait_until_ready(ARCHIVER);
    chain.restart_node(ARCHIVER, "");
    chain.wait_for_reported_loss();
    let restore = "restore-archive backup --config chain/nodes/archiver-0/config.toml";
    super::run_command(chain.fixture.directory(), restore);
    chain.restart_node(ARCHIVER, "");
    chain.wait_for_checked_gaps();
}

#[test]
fn loss_of_the_whole_archive_is_reported_for_version_1() {
    let chain = PrunedChain::start("rm -r chain/nodes/verifier-3-0/data");
    chain.start_node(chain.find_node(UNPRUNED_NODE));
    chain.wait_for_complete_export();
    chain.wait_until_migration_is_old();
    chain.restart_node(ARCHIVER, "rm -r chain/archive");
    chain.wait_until_ready(ARCHIVER);
    chain.restart_node(ARCHIVER, "");
    chain.wait_for_reported_loss();
}
