//! Final blocks of any age: recent ones from the replicas, and older ones from the archive.
//!
//! Replicas keep a block until it is archived, so a reader that asks the replicas and then the
//! archive always finds it. A block is *lost* only if it was pruned while the topology had no
//! archiver, or if every copy was destroyed.

mod copies;
mod other_recovery;
mod peers;
mod search;
mod snapshot_source;
mod start_filter;
mod states;

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use rubicon_engine::{Application, Block};
use rubicon_master::{FinalityVerifier, MasterState, StateProof};
use rubicon_network::Network;
use rubicon_runtime::{Priority, Runtime};
use rubicon_types::{Genesis, Hash, Header, NodeId, Topology};

use crate::{
    Archive, ArchiveError, ArchiveReader, ArchivedMasterBlock, Result, Witness,
    error::ignore_invalid,
    is_idle,
    legacy::IMPORT_EPOCH,
    protocol::{ArchiverReport, MasterBlocks},
    reader::DamagePolicy,
    remote::RemoteArchive,
    storage::Backend,
};
pub use other_recovery::OtherRecovery;
use peers::Peers;
pub(crate) use search::Round;
use search::create_size_estimates;
pub(crate) use start_filter::StartFilter;

/// The pause after a failed archive operation.
pub(crate) const FAILURE_DELAY: Duration = Duration::from_secs(1);
/// A response has up to 64 master blocks.
const PREFETCHED_ANCESTOR_COUNT: u64 = 63;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Bounds the delay that a silent archive adds to data that a replica may have by then.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(2);

/// Reads and verifies final blocks, retrying until it has them. Cloning is cheap.
#[derive(Clone)]
pub struct History<A>(Arc<HistorySources<A>>);

struct HistorySources<A> {
    runtime: Runtime,
    topology: Arc<Topology>,
    /// One for each way to a copy of the archive. A local one is the first.
    readers: Vec<ArchiveReader<A>>,
    /// The index of the selected one.
    reader_index: Arc<AtomicUsize>,
    peers: Arc<Peers>,
    /// Whether replicas may prune a block that this reader skips.
    is_archiver: bool,
    /// The blocks of the last response from a replica.
    master_blocks: Mutex<BTreeMap<u64, Arc<ArchivedMasterBlock>>>,
    /// The last master state that was read for its revisions.
    revision_state: Mutex<Option<Arc<MasterState>>>,
    /// The proof of the last valid master state that a replica sent.
    state_proof: Mutex<Option<StateProof>>,
    /// The last range of master heights that the replicas were found to lack.
    unheld_heights: Mutex<Range<u64>>,
    /// The restart epoch in which `master_blocks` and `unheld_heights` were filled.
    cache_epoch: AtomicU32,
    /// Whether the last master block came from the archive, which is then asked first.
    is_master_archived: AtomicBool,
    /// The same for each shard.
    is_shard_archived: Vec<AtomicBool>,
    /// For each shard, the estimate of what one message adds to a block. It sets a request's timeout,
    /// so it doubles after a search without an answer, and halves after a success.
    message_bytes: Vec<AtomicU64>,
}

impl<A: Application> History<A> {
    /// Creates the history of the local process of `network`, an archiver or indexer. Without an
    /// `archive`, it reads the archive through the archivers.
    pub fn new(
        application: A,
        runtime: Runtime,
        network: Network,
        genesis: Arc<Genesis>,
        topology: Arc<Topology>,
        archive: Option<Archive>,
    ) -> Self {
        let open_remote = |archivers| {
            let network = network.clone();
            Archive(Backend::Archivers(Arc::new(RemoteArchive {
                network,
                archivers,
            })))
        };
        let (local_id, mut copies) = (network.local_id(), topology.list_archive_copies());
        let is_archiver = topology.list_archivers().contains(&local_id);
        if archive.is_some() && copies.len() == 1 {
            copies.clear();
        }
        copies.retain(|archivers| !archivers.contains(&local_id));
        let mut archives = archive
            .into_iter()
            .chain(copies.into_iter().map(open_remote));
        let archive = archives.next().unwrap_or_else(|| open_remote(Vec::new()));
        let other_archives = Vec::from_iter(archives);
        let is_shard_archived = genesis
            .shards
            .iter()
            .map(|_| AtomicBool::new(false))
            .collect();
        let message_bytes = create_size_estimates(&genesis);
        let reader = ArchiveReader::new(application, archive, genesis)
            .clone_with_policy(DamagePolicy::SkipBlocks);
        let peers = Peers::new(runtime.clone(), network, reader.verifier().clone());
        let mut readers = vec![reader.clone()];
        readers.extend((other_archives.into_iter()).map(|archive| reader.clone_for_copy(archive)));
        // An archiver's archive is its own disk, whose starts it must show to stale validators.
        for reader in &readers[usize::from(is_archiver)..] {
            reader.set_start_filter(peers.start_filter.clone());
        }
        let history = Self(Arc::new(HistorySources {
            peers: Arc::new(peers),
            runtime,
            topology,
            readers,
            reader_index: Arc::default(),
            is_archiver,
            master_blocks: Mutex::default(),
            revision_state: Mutex::default(),
            state_proof: Mutex::default(),
            unheld_heights: Mutex::default(),
            cache_epoch: AtomicU32::new(0),
            is_master_archived: AtomicBool::new(false),
            is_shard_archived,
            message_bytes,
        }));
        if !is_archiver && history.0.readers.len() > 1 {
            (history.0.runtime).spawn("archive_selection", history.clone().select_copies());
        }
        history
    }

    /// A history that asks the archive first, and has caches of its own. Readers at different heights would evict each other's objects.
    pub fn clone_for_old_blocks(&self) -> Self {
        let sources = &*self.0;
        Self(Arc::new(HistorySources {
            runtime: sources.runtime.clone(),
            topology: sources.topology.clone(),
            readers: sources
                .readers
                .iter()
                .map(ArchiveReader::clone_without_cache)
                .collect(),
            reader_index: sources.reader_index.clone(),
            peers: sources.peers.clone(),
            is_archiver: sources.is_archiver,
            master_blocks: Mutex::default(),
            revision_state: Mutex::new(sources.revision_state.lock().clone()),
            state_proof: Mutex::default(),
            unheld_heights: Mutex::default(),
            cache_epoch: AtomicU32::new(0),
            is_master_archived: AtomicBool::new(true),
            message_bytes: create_size_estimates(self.reader().genesis()),
            is_shard_archived: (sources
                .is_shard_archived
                .iter()
                .map(|_| AtomicBool::new(true)))
            .collect(),
        }))
    }

    /// The reader of the selected copy of the archive alone. Its calls do not retry, and a damaged block counts as missing.
    pub fn reader(&self) -> &ArchiveReader<A> {
        &self.0.readers[self.0.reader_index.load(Ordering::Relaxed)]
    }

    /// Makes the local process a witness for the validators.
    pub fn start_witness(&self) -> Witness {
        let HistorySources { runtime, peers, .. } = &*self.0;
        let witness = Witness::start(runtime, &peers.network, self.verifier().clone());
        *peers.start_filter.witness.lock() = Some(witness.clone());
        witness
    }

    /// Fails if the validators have continued without the last known recovery.
    pub(crate) async fn check_last_recovery(&self) -> Result<(), String> {
        let reviewer = &self.0.peers.start_filter.reviewer;
        reviewer.check_last_recovery(self.verifier()).await
    }

    /// The archive.
    pub fn archive(&self) -> &Archive {
        self.reader().archive()
    }

    /// The verifier, which learns each epoch start from the replicas and the archive.
    pub fn verifier(&self) -> &FinalityVerifier {
        self.reader().verifier()
    }

    /// The master block at `height`, from 1, once it is final. `None` if it is lost.
    pub async fn wait_for_master_block(&self, height: u64) -> Option<Arc<ArchivedMasterBlock>> {
        if let Some(block) = self.get_cached_master_block(height) {
            return Some(block);
        }
        let read_archive = || self.read_copies(|reader| reader.read_master_block(height));
        if self.0.unheld_heights.lock().contains(&height) {
            return self.retry_archive(read_archive).await;
        }
        let search = self.create_master_search(height);
        let list_replicas = || self.0.peers.list_master_replicas();
        let verify = |blocks| self.verify_master_blocks(height, blocks);
        let result = self
            .search_sources(search, list_replicas, verify, read_archive)
            .await;
        result
            .inspect_err(|end_height| *self.0.unheld_heights.lock() = height..*end_height)
            .ok()
    }

    /// The first master block from `height` that is not lost, once it is final.
    pub async fn wait_for_next_master_block(&self, mut height: u64) -> Arc<ArchivedMasterBlock> {
        loop {
            if let Some(block) = self.wait_for_master_block(height).await {
                return block;
            }
            let unheld = self.0.unheld_heights.lock().clone();
            let end_height = if unheld.contains(&height) {
                unheld.end
            } else {
                height + 1
            };
            let find_next = || {
                self.read_copies(|reader| reader.find_next_master_height(height + 1, end_height))
            };
            height = self.retry_archive(find_next).await.unwrap_or(end_height);
        }
    }

    /// The block with the final `header`. `None` if it is lost.
    pub async fn fetch_shard_block(&self, header: &Header) -> Option<Arc<Block<A::Executor>>> {
        Some(self.fetch_encoded_block(header).await?.1)
    }

    /// Like [`fetch_shard_block`](Self::fetch_shard_block), with the block's encoding.
    pub(crate) async fn fetch_encoded_block(
        &self,
        header: &Header,
    ) -> Option<(Bytes, Arc<Block<A::Executor>>)> {
        let read_archive = || async {
            match self
                .read_copies(|reader| reader.read_encoded_block(header))
                .await?
            {
                Some(bytes) => self.verify_shard_block(header, bytes).await.map(Some),
                None => Ok(None),
            }
        };
        if is_idle(header) {
            return self.retry_archive(read_archive).await;
        }
        let (shard, search) = (header.shard, self.create_shard_search(header));
        let list_replicas = || self.0.peers.list_shard_replicas(shard);
        let verify = |bytes: Vec<u8>| self.verify_shard_block(header, bytes.into());
        self.search_sources(search, list_replicas, verify, read_archive)
            .await
            .ok()
    }

    /// Asks each validator once for master block `height`.
    pub(crate) async fn ask_for_master_block(
        &self,
        height: u64,
    ) -> Round<Arc<ArchivedMasterBlock>> {
        if let Some(block) = self.get_cached_master_block(height) {
            return Round::Found(block);
        }
        let replicas = self.0.peers.list_master_replicas();
        let verify = |blocks| self.verify_master_blocks(height, blocks);
        self.ask_replicas(&self.create_master_search(height), &replicas, verify)
            .await
    }

    /// Like [`Self::ask_for_master_block`], for a caller that follows parent hashes downward.
    pub(crate) async fn ask_for_ancestor(
        &self,
        height: u64,
        hash: Hash,
    ) -> Round<Arc<ArchivedMasterBlock>> {
        if self.get_cached_master_block(height).is_none() {
            (self.ask_for_master_block(height.saturating_sub(PREFETCHED_ANCESTOR_COUNT).max(1)))
                .await;
        }
        let check_hash = |block: Arc<ArchivedMasterBlock>| match block.summary.hash() == hash {
            true => Ok(block),
            false => Err(ArchiveError::new_invalid(
                format!("master block {height}"),
                format!("expected the hash {hash}"),
            )),
        };
        if let Some(Ok(block)) = self.get_cached_master_block(height).map(check_hash) {
            return Round::Found(block);
        }
        let replicas = self.0.peers.list_master_replicas();
        let verify =
            |blocks| async { check_hash(self.verify_master_blocks(height, blocks).await?) };
        (self.ask_replicas(&self.create_master_search(height), &replicas, verify)).await
    }

    /// Asks each replica once for the block with the final `header`.
    pub(crate) async fn ask_for_shard_block(
        &self,
        header: &Header,
    ) -> Round<(Bytes, Arc<Block<A::Executor>>)> {
        let replicas = (self.0.peers).list_shard_replicas(header.shard);
        let verify = |bytes: Vec<u8>| self.verify_shard_block(header, bytes.into());
        self.ask_replicas(&self.create_shard_search(header), &replicas, verify)
            .await
    }

    /// The lowest master height that a validator claims to hold; 1 if none answers.
    pub(crate) async fn find_first_held_height(&self) -> u64 {
        let replicas = self.0.peers.list_master_replicas();
        let accept = |_: MasterBlocks| std::future::ready(Ok(()));
        match self
            .ask_replicas(&self.create_master_search(1), &replicas, accept)
            .await
        {
            Round::Lost { next_height } | Round::Pruned { next_height } => next_height,
            _ => 1,
        }
    }

    /// Each archiver's name, and its report unless it is unreachable.
    pub async fn fetch_archiver_reports(&self) -> Vec<(String, Option<ArchiverReport>)> {
        let HistorySources {
            topology, peers, ..
        } = &*self.0;
        let fetch = |node: NodeId| async move {
            let name = topology.nodes[node.index()].name.clone();
            (name, peers.fetch_archiver_report(node).await)
        };
        join_all(topology.list_archivers().into_iter().map(fetch)).await
    }

    /// The first master height after protocol version 1, which pruned without an archive.
    pub fn get_v1_end_height(&self) -> u64 {
        match self.reader().genesis().config.epoch {
            IMPORT_EPOCH => (self.verifier().get_epoch(IMPORT_EPOCH + 1))
                .map_or(u64::MAX, |epoch| epoch.parent_height + 1),
            _ => 1,
        }
    }

    /// Whether master block `height` belongs to protocol version 1.
    pub(crate) fn is_v1_height(&self, height: u64) -> bool {
        height < self.get_v1_end_height()
    }

    fn get_cached_master_block(&self, height: u64) -> Option<Arc<ArchivedMasterBlock>> {
        // A recovery may put other blocks at the same heights.
        let epoch = self.verifier().latest_restart_epoch().number();
        if self.0.cache_epoch.swap(epoch, Ordering::Relaxed) != epoch {
            self.0.master_blocks.lock().clear();
            *self.0.unheld_heights.lock() = 0..0;
        }
        let cached = self.0.master_blocks.lock().get(&height).cloned();
        cached.filter(|block| !self.verifier().is_dropped(&block.summary))
    }

    /// Repeats `read` while the archive is unavailable. A damaged object counts as missing.
    pub(crate) async fn retry_archive<T, F: Future<Output = Result<Option<T>>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Option<T> {
        loop {
            match ignore_invalid(read().await) {
                Ok(value) => return value,
                Err(error) => error.report_failure(),
            }
            self.0.runtime.sleep(FAILURE_DELAY).await;
        }
    }

    /// Verifies and caches `blocks`, and returns the one at `height`.
    async fn verify_master_blocks(
        &self,
        height: u64,
        blocks: MasterBlocks,
    ) -> Result<Arc<ArchivedMasterBlock>> {
        let verifier = self.verifier().clone();
        let verify = move |full| {
            let block = ArchivedMasterBlock::from(full);
            verifier
                .verify_proof(&block.summary, &block.proof)
                .map(|()| (block.summary.height, Arc::new(block)))
        };
        let verify_all = move || {
            blocks
                .into_iter()
                .map(verify)
                .collect::<Result<BTreeMap<_, _>, _>>()
        };
        let fail =
            |reason: String| ArchiveError::new_invalid(format!("master block {height}"), reason);
        let blocks = self
            .0
            .runtime
            .compute(Priority::Critical, verify_all)
            .await
            .map_err(|error| fail(error.to_string()))?;
        let block = blocks
            .get(&height)
            .cloned()
            .ok_or_else(|| fail("the response lacks it".into()))?;
        *self.0.master_blocks.lock() = blocks;
        Ok(block)
    }

    async fn verify_shard_block(
        &self,
        header: &Header,
        bytes: Bytes,
    ) -> Result<(Bytes, Arc<Block<A::Executor>>)> {
        let (reader, header) = (self.reader().clone(), header.clone());
        let decode = move || {
            reader
                .decode_block(&header, &bytes)
                .map(|block| (bytes, block))
        };
        self.0.runtime.compute(Priority::Background, decode).await
    }
}
