//! Archivers on a simulated cluster, with an archive in a real directory.

mod objects;
mod retention;

use std::{fs, path::PathBuf, sync::Arc};

use rubicon_archive::{Archive, ArchiveConfig, ArchiveReader, Archiver, History};
use rubicon_ledger::PaymentsApplication;
use rubicon_simulation::{ChainParameters, Cluster};
use rubicon_types::{NodeId, Role};
use tempfile::TempDir;

use crate::{DESTINATION, create_hot_traffic, create_pruning_parameters, warm_up};

/// Small disk budgets, an indexer, and one archiver of every shard.
fn create_archived_parameters() -> ChainParameters {
    ChainParameters {
        history_roles: vec![
            Role::Indexer { shards: None },
            Role::Archiver { shards: None },
        ],
        ..create_pruning_parameters()
    }
}

struct ArchiveDirectory(TempDir);

impl ArchiveDirectory {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn get_path(&self) -> PathBuf {
        self.0.path().join("archive")
    }

    fn open_archive(&self, cluster: &Cluster) -> Archive {
        Archive::open(
            &ArchiveConfig::Directory(self.get_path()),
            cluster.chain.chain_id,
        )
        .unwrap()
    }

    fn create_reader(&self, cluster: &Cluster) -> ArchiveReader<PaymentsApplication> {
        ArchiveReader::new(
            PaymentsApplication,
            self.open_archive(cluster),
            cluster.chain.genesis.clone(),
        )
    }

    /// Starts archiver `index`, killing it first if it is running.
    fn start_archiver(&self, cluster: &Cluster, index: usize) -> Archiver<PaymentsApplication> {
        let chain = &cluster.chain;
        let (runtime, network) = cluster.start_process(chain.topology.list_archivers()[index]);
        let snapshots = chain.opening_snapshots.clone();
        Archiver::start(
            PaymentsApplication,
            runtime,
            network,
            chain.genesis.clone(),
            chain.topology.clone(),
            self.open_archive(cluster),
            Arc::new(move |shard| snapshots.get(shard.index()).cloned()),
        )
    }

    /// Makes every operation fail, by putting a file in the directory's position.
    fn start_outage(&self) {
        fs::rename(self.get_path(), self.0.path().join("moved")).unwrap();
        fs::write(self.get_path(), "").unwrap();
    }

    fn end_outage(&self) {
        fs::remove_file(self.get_path()).unwrap();
        fs::rename(self.0.path().join("moved"), self.get_path()).unwrap();
    }

    /// The objects whose names contain `pattern`, in name order.
    fn list_objects(&self, pattern: &str) -> Vec<PathBuf> {
        let entries = walkdir::WalkDir::new(self.get_path())
            .sort_by_file_name()
            .into_iter();
        let paths = entries.map(|entry| entry.unwrap().into_path());
        paths
            .filter(|path| path.is_file() && path.to_str().unwrap().contains(pattern))
            .collect()
    }

    /// Waits until the current master block is archived for every shard, and returns its height.
    async fn wait_until_archived(&self, cluster: &Cluster, timeout_ms: u64) -> u64 {
        let (height, reader) = (
            cluster.get_master_state().height,
            self.create_reader(cluster),
        );
        let deadline_ms = cluster.get_elapsed_ms() + timeout_ms;
        while reader.read_progress().await.unwrap().into_iter().min() < Some(height) {
            assert!(
                cluster.get_elapsed_ms() < deadline_ms,
                "master block {height} is not archived"
            );
            cluster.sleep_ms(500).await;
        }
        height
    }

    /// Waits for the archivers, and checks the whole archive against what the nodes made final.
    async fn assert_complete(&self, cluster: &Cluster) {
        let height = self.wait_until_archived(cluster, 30_000).await;
        assert_blocks_match(cluster, &self.create_reader(cluster), height).await;
        assert_states_restore(&self.create_reader(cluster)).await;
    }
}

async fn assert_blocks_match(
    cluster: &Cluster,
    reader: &ArchiveReader<PaymentsApplication>,
    last_height: u64,
) {
    let mut parent_hash = cluster.chain.chain_id;
    for height in 1..=last_height {
        let master_block = reader.read_master_block(height).await.unwrap().unwrap();
        assert_eq!(master_block.summary.parent_hash, parent_hash);
        parent_hash = master_block.summary.hash();
        for (index, header) in master_block.headers.iter().enumerate() {
            assert!(master_block.prove_header(index).unwrap().verify(header));
            let block = reader.read_shard_block(header).await.unwrap().unwrap();
            let expected =
                &cluster.history.list_blocks(header.shard)[header.height as usize - 1].block;
            assert!(block.record == expected.record && block.externals == expected.externals);
        }
    }
}

/// Checks that the archive alone gives every shard's state, and every message in flight.
async fn assert_states_restore(reader: &ArchiveReader<PaymentsApplication>) {
    let height = reader
        .read_progress()
        .await
        .unwrap()
        .into_iter()
        .min()
        .unwrap();
    let (_, master_state) = reader.read_checkpoint(height).await.unwrap().unwrap();
    for entry in &master_state.shards {
        let state = reader.restore_state(&entry.header).await.unwrap().unwrap();
        assert_eq!(*state.final_header(), entry.header);
    }
    for height in master_state.retain_from_master_height()..=master_state.height {
        let master_block = reader.read_master_block(height).await.unwrap().unwrap();
        assert!(master_block.full.is_some());
        for header in &master_block.headers {
            let block = reader.read_shard_block(header).await.unwrap().unwrap();
            assert_eq!(block.diff.root(), header.diff_root);
        }
    }
}

/// The history of an indexer on another host than the archive.
fn start_remote_history(cluster: &Cluster) -> History<PaymentsApplication> {
    let chain = &cluster.chain;
    let (runtime, network) = cluster.start_process(NodeId(chain.list_nodes().len() as u16));
    History::new(
        PaymentsApplication,
        runtime,
        network,
        chain.genesis.clone(),
        chain.topology.clone(),
        None,
    )
}

async fn start_traffic(cluster: &Cluster) {
    warm_up(cluster, create_hot_traffic(cluster, &[DESTINATION], 1)).await;
}

fn get_first_segment(cluster: &Cluster, node: NodeId) -> u64 {
    cluster.get_node(node).unwrap().store.first_segment()
}

/// Waits until every replica has pruned some more of its log.
async fn wait_for_pruning(cluster: &Cluster) {
    for node in cluster.chain.list_nodes() {
        let segment = get_first_segment(cluster, node);
        cluster
            .wait_until("the log is pruned", 60_000, || {
                get_first_segment(cluster, node) > segment
            })
            .await;
    }
}
