//! An archive in a real directory: its archivers, its faults, and the check of its content.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rubicon_archive::{Archive, ArchiveConfig, ArchiveReader, Archiver};
use rubicon_ledger::PaymentsApplication;
use tempfile::TempDir;

use crate::Cluster;

/// An archive in a temporary directory.
pub struct ArchiveDirectory(TempDir);

impl Default for ArchiveDirectory {
    fn default() -> Self {
        Self::new()
    }
}

impl ArchiveDirectory {
    /// Creates an empty one.
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    /// The archive's directory.
    pub fn get_path(&self) -> PathBuf {
        self.0.path().join("archive")
    }

    fn open_archive(&self, cluster: &Cluster) -> Archive {
        Archive::open(
            &ArchiveConfig::Directory(self.get_path()),
            cluster.chain.chain_id,
        )
        .unwrap()
    }

    /// Creates a reader without cached objects.
    pub fn create_reader(&self, cluster: &Cluster) -> ArchiveReader<PaymentsApplication> {
        ArchiveReader::new(
            PaymentsApplication,
            self.open_archive(cluster),
            cluster.chain.genesis.clone(),
        )
    }

    /// Starts archiver `index`, killing it first if it is running.
    pub fn start_archiver(&self, cluster: &Cluster, index: usize) -> Archiver<PaymentsApplication> {
        let chain = &cluster.chain;
        let (runtime, network) = cluster.start_process(chain.topology.list_archivers()[index]);
        let snapshots = chain.opening_snapshots.clone();
        rubicon_replica::start_archive_provider(&runtime, &network, self.create_reader(cluster));
        Archiver::start(
            PaymentsApplication,
            runtime,
            network,
            chain.genesis.clone(),
            chain.topology.clone(),
            self.open_archive(cluster),
            rubicon_archive::create_opening_loader(snapshots),
        )
    }

    /// Makes every operation fail, by putting a file in the directory's position.
    pub fn start_outage(&self) {
        fs::rename(self.get_path(), self.0.path().join("moved")).unwrap();
        fs::write(self.get_path(), "").unwrap();
    }

    /// Undoes [`Self::start_outage`].
    pub fn end_outage(&self) {
        fs::remove_file(self.get_path()).unwrap();
        fs::rename(self.0.path().join("moved"), self.get_path()).unwrap();
    }

    /// Copies every object to memory.
    pub fn create_backup(&self) -> Vec<(PathBuf, Vec<u8>)> {
        let read_object = |path: PathBuf| (path.clone(), fs::read(path).unwrap());
        self.list_objects("").into_iter().map(read_object).collect()
    }

    /// Replaces every object with those of `backup`.
    pub fn restore_backup(&self, backup: &[(PathBuf, Vec<u8>)]) {
        fs::remove_dir_all(self.get_path()).unwrap();
        fs::create_dir(self.get_path()).unwrap();
        for (path, bytes) in backup {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }

    /// Flips a bit in the middle of the object at `path`.
    pub fn flip_bit(path: &Path) {
        let mut bytes = fs::read(path).unwrap();
        let index = bytes.len() / 2;
        bytes[index] ^= 1;
        fs::write(path, bytes).unwrap();
    }

    /// The objects whose names contain `pattern`, in name order.
    pub fn list_objects(&self, pattern: &str) -> Vec<PathBuf> {
        let entries = walkdir::WalkDir::new(self.get_path())
            .sort_by_file_name()
            .into_iter();
        let paths = entries.map(|entry| entry.unwrap().into_path());
        paths
            .filter(|path| path.is_file() && path.to_str().unwrap().contains(pattern))
            .collect()
    }

    /// Waits until the current master block is archived for every shard, and returns its height.
    pub async fn wait_until_archived(&self, cluster: &Cluster, timeout_ms: u64) -> u64 {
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
    pub async fn assert_complete(&self, cluster: &Cluster) {
        let height = self.wait_until_archived(cluster, 30_000).await;
        assert_blocks_match(cluster, &self.create_reader(cluster), height).await;
        assert_states_restore(&self.create_reader(cluster)).await;
    }
}

/// Checks every block up to master block `last_height` against what the nodes made final.
pub async fn assert_blocks_match(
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
pub async fn assert_states_restore(reader: &ArchiveReader<PaymentsApplication>) {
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
