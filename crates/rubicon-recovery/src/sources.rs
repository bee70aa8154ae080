//! The data directories, indexes and archive from which a recovery reads. Nothing in them is trusted.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use rubicon_archive::{
    Archive, ArchiveConfig, ArchiveError, ArchiveReader, ArchivedMasterBlock, derive_idle_block,
    load_opening_state,
};
use rubicon_deploy::{Deployment, NodeConfig, RoleKind};
use rubicon_engine::{Application, Block, Engine, EngineOf, ShardState};
use rubicon_indexer::IndexedMasterBlock;
use rubicon_master::{
    BlockSummary, FinalMasterBlock, FinalityVerifier, ForkEvidence, ProvenBlock, StateProof,
};
use rubicon_replica::{BatchCodec, ShardStore, protocol::ProvenSlice};
use rubicon_store::{FileDisk, Location, RETIRED_DIRECTORY_PREFIX, RecordKey, Store};
use rubicon_types::{Genesis, Hash, Header, ShardId, ShardSet, StartReason};

use crate::{
    approval::add_applied_starts,
    branch::Branch,
    indexes::{IndexSource, check_migrated},
    loss::{is_at_stake, is_unlisted_block},
    notarized::LastBlocks,
    plan::read_ancestors,
};

/// Selects what [`Sources::open`] reads, besides the deployment's data directories on this machine.
#[derive(Clone, Debug, Default)]
pub struct SourceOptions {
    /// Further data directories, such as copies from other machines.
    pub data_directories: Vec<PathBuf>,
    /// A copy of the archive directory, to read in place of the configured archive.
    pub archive_directory: Option<PathBuf>,
    /// Reads no archive.
    pub skips_archive: bool,
    /// On a chain without an archiver, accepts that this machine has no indexer's archive.
    pub is_indexer_archive_optional: bool,
    /// Reads no indexer's database.
    pub skips_indexers: bool,
    /// Treats damaged objects of the archive as missing.
    pub skips_damaged_objects: bool,
}

/// One opened data directory.
pub(crate) struct DataDirectory<A: Application> {
    pub path: PathBuf,
    pub store: Store,
    pub records: Vec<(RecordKey, Location)>,
    /// Indexed by shard.
    pub shards: Vec<ShardStore<A>>,
    /// The hash of the highest verified master block.
    pub tip: Option<Hash>,
    pub has_fork_evidence: bool,
}

impl<A: Application> DataDirectory<A> {
    pub fn open(path: &Path, genesis: &Genesis) -> Result<Self> {
        let disk = Arc::new(FileDisk::open_read_only(path)?);
        let (store, records) = Store::open_read_only(disk, genesis.compute_chain_id())
            .with_context(|| format!("cannot read {}", path.display()))?;
        let shards = ShardSet::all(genesis.shard_count()).iter();
        Ok(Self {
            path: path.to_owned(),
            shards: shards
                .map(|shard| ShardStore::new(&store, &records, shard))
                .collect(),
            store,
            records,
            tip: None,
            has_fork_evidence: false,
        })
    }
}

/// A verified final master block from a data directory.
pub(crate) struct KnownBlock {
    /// It has a state if the block is a checkpoint.
    pub proven: ProvenBlock,
    /// `None` if only the evidence of a fork or an index shows the block.
    pub full: Option<Arc<FinalMasterBlock>>,
}

/// Verified access to everything that has survived.
pub struct Sources<A: Application> {
    application: A,
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) chain_id: Hash,
    pub(crate) finality: FinalityVerifier,
    pub(crate) directories: Vec<DataDirectory<A>>,
    pub(crate) indexes: Vec<IndexSource>,
    pub(crate) archive: Option<ArchiveReader<A>>,
    skips_damaged_objects: bool,
    /// For each shard, the master height up to which it is archived.
    pub(crate) archive_progress: Vec<u64>,
    /// The archive's highest master block that no earlier recovery has dropped.
    pub(crate) archive_tip: Option<BlockSummary>,
    /// The archive's master blocks that another source's epoch start excludes, which shows a fork.
    pub(crate) excluded_blocks: BTreeMap<Hash, Arc<ArchivedMasterBlock>>,
    /// The result of [`Branch::collect_archive_hashes`].
    pub(crate) archive_hashes: BTreeMap<u64, Hash>,
    /// The local configurations, which locate the opening states.
    pub(crate) configs: Vec<NodeConfig>,
    pub(crate) blocks: BTreeMap<Hash, KnownBlock>,
    /// The hashes of those `blocks` that are only notarized, each with its evidence.
    pub(crate) notarized_blocks: BTreeMap<Hash, Arc<LastBlocks>>,
    /// Unverified summaries of pruned blocks. One counts only as the parent of a verified block.
    ancestors: BTreeMap<Hash, BlockSummary>,
}

impl<A: Application> Sources<A> {
    /// Reads the deployment's data directories, their retired stores and its archive.
    pub async fn open(
        application: &A,
        deployment: &Deployment,
        options: &SourceOptions,
    ) -> Result<Self> {
        let mut paths = options.data_directories.clone();
        let local_paths = list_local_replicas(deployment)?
            .into_iter()
            .map(|config| config.data_directory);
        paths.extend(local_paths.filter(|path| path.is_dir()));
        for path in paths.clone() {
            paths.extend(list_retired_directories(&path)?);
        }
        let configs = list_local_configs(deployment)?;
        let archive = match &options.archive_directory {
            _ if options.skips_archive => None,
            Some(path) => Some(ArchiveConfig::Directory(path.clone())),
            None => (crate::archive_copies::select_copy(application, deployment, &configs).await)
                .or(find_archive(deployment, &configs, options)?),
        };
        if let Some(ArchiveConfig::Directory(path)) = &archive {
            ensure!(
                path.is_dir(),
                "{ARCHIVE_FAILURE}: {} is not a directory",
                path.display()
            );
        }
        let mut sources = Self {
            configs,
            ..Self::new(
                application,
                &deployment.genesis,
                archive,
                options.skips_damaged_objects,
            )?
        };
        // The archive's starts come first, so that another source's cannot hide a conflicting one.
        sources
            .read_archive(async |archive| archive.read_epoch_starts().await)
            .await?;
        add_applied_starts(deployment, &sources.finality)?;
        if !options.skips_indexers {
            sources.open_indexes(&options.data_directories).await?;
        }
        sources.read_directories(&paths).await?;
        // A later epoch's start shows the last block of epoch 0.
        if !options.skips_indexers && sources.finality.latest_epoch().number() == 0 {
            check_migrated(sources.list_index_paths(&options.data_directories))?;
        }
        sources.archive_progress = sources
            .read_archive(async |archive| archive.read_progress().await)
            .await?;
        let tip = sources
            .read_archive(async |archive| archive.read_tip(options.skips_damaged_objects).await);
        sources.archive_tip = tip.await?.map(|block| block.summary.clone());
        sources.add_excluded_blocks().await?;
        sources.add_epoch_parents().await;
        sources.add_notarized_tip().await;
        sources.check_archive().await?;
        sources.archive_hashes = Branch::collect_archive_hashes(&sources).await?;
        Ok(sources)
    }

    /// The archive's reader hides the blocks that a known start excludes, although only a recovery may
    /// drop one. So a reader that knows only the archive's own starts looks for them.
    async fn add_excluded_blocks(&mut self) -> Result<()> {
        let read_blocks = async |archive: &ArchiveReader<A>| {
            let archive = ArchiveReader::new(
                self.application.clone(),
                archive.archive().clone(),
                self.genesis.clone(),
            )
            .with_damage_policy(self.skips_damaged_objects);
            let mut blocks = Vec::new();
            if archive.read_epoch_starts().await?.len() == self.finality.list_epoch_starts().len() {
                return Ok(blocks);
            }
            let mut next = archive.read_tip(self.skips_damaged_objects).await?;
            let has_unlisted_tip = (next.iter())
                .any(|tip| is_unlisted_block(&self.finality, &tip.summary, &tip.proof));
            while let Some(block) = next.filter(|block| {
                self.finality.is_dropped(&block.summary)
                    && is_at_stake(
                        &self.finality,
                        &block.summary,
                        &block.proof,
                        has_unlisted_tip,
                    )
            }) {
                next = archive.read_master_block(block.summary.height - 1).await?;
                blocks.push(block);
            }
            Ok(blocks)
        };
        for block in self.read_archive(read_blocks).await? {
            let (hash, proven) = (
                block.summary.hash(),
                ProvenBlock::new(block.summary.clone(), block.proof.clone()),
            );
            let known = (self.blocks.entry(hash)).or_insert(KnownBlock { proven, full: None });
            known.full = known.full.take().or(block.full.clone());
            self.excluded_blocks.insert(hash, block);
        }
        Ok(())
    }

    /// Fails unless the archive says how far it reaches, and holds that master block.
    async fn check_archive(&self) -> Result<()> {
        let height = self.archive_progress.iter().copied().max().unwrap_or(0);
        let is_excluded =
            (self.excluded_blocks.values()).any(|block| block.summary.height == height);
        self.read_archive(async |archive| {
            archive.check_markers().await?;
            if !is_excluded
                && (height > self.get_max_archive_height()
                    || (height > 0 && archive.read_master_block(height).await?.is_none()))
            {
                return Err(ArchiveError::Invalid {
                    name: "the archive".into(),
                    reason: format!(
                        "master block {height}, which a progress marker names, is missing"
                    ),
                });
            }
            Ok(())
        })
        .await
    }

    /// Reads exactly the data directories at `paths`.
    pub(crate) async fn read(
        application: &A,
        genesis: &Genesis,
        paths: &[PathBuf],
    ) -> Result<Self> {
        let mut sources = Self::new(application, genesis, None, false)?;
        sources.read_directories(paths).await?;
        Ok(sources)
    }

    fn new(
        application: &A,
        genesis: &Genesis,
        archive: Option<ArchiveConfig>,
        skips_damaged_objects: bool,
    ) -> Result<Self> {
        let (genesis, chain_id) = (Arc::new(genesis.clone()), genesis.compute_chain_id());
        let archive = archive
            .map(|config| Archive::open(&config, chain_id))
            .transpose()?;
        let archive = archive.map(|archive| {
            ArchiveReader::new(application.clone(), archive, genesis.clone())
                .with_damage_policy(skips_damaged_objects)
        });
        Ok(Self {
            application: application.clone(),
            finality: match &archive {
                Some(archive) => archive.verifier().clone(),
                None => FinalityVerifier::new(&genesis),
            },
            genesis,
            chain_id,
            archive,
            skips_damaged_objects,
            directories: Vec::new(),
            indexes: Vec::new(),
            archive_progress: Vec::new(),
            archive_tip: None,
            excluded_blocks: BTreeMap::new(),
            archive_hashes: BTreeMap::new(),
            configs: Vec::new(),
            blocks: BTreeMap::new(),
            notarized_blocks: BTreeMap::new(),
            ancestors: BTreeMap::new(),
        })
    }

    /// The data directories of the local indexers, and `data_directories`.
    fn list_index_paths(&self, data_directories: &[PathBuf]) -> Vec<PathBuf> {
        let indexers = (self.configs.iter()).filter(|config| config.role == RoleKind::Indexer);
        let paths = (indexers.map(|config| &config.data_directory)).chain(data_directories);
        paths.cloned().collect()
    }

    async fn open_indexes(&mut self, data_directories: &[PathBuf]) -> Result<()> {
        for path in &self.list_index_paths(data_directories) {
            (self.indexes).extend(IndexSource::open(path, &self.genesis, &self.finality).await?);
        }
        Ok(())
    }

    async fn read_directories(&mut self, paths: &[PathBuf]) -> Result<()> {
        let mut directories = (paths.iter())
            .filter(|path| self.indexes.iter().all(|index| index.path != **path))
            .map(|path| DataDirectory::open(path, &self.genesis))
            .collect::<Result<Vec<_>>>()?;
        self.add_epoch_starts(&directories).await?;
        for directory in &mut directories {
            self.add_master_blocks(directory).await;
            let evidence =
                rubicon_consensus::read_fork_evidence(&directory.store, &directory.records).await;
            directory.has_fork_evidence = self.add_fork_evidence(evidence);
            let summaries = rubicon_consensus::read_stored_summaries(&directory.store).await;
            let summaries = summaries
                .into_iter()
                .chain(read_ancestors(&directory.path)?);
            (self.ancestors).extend(summaries.map(|summary| (summary.hash(), summary)));
        }
        for source_index in 0..self.indexes.len() {
            if !self.add_fork_evidence(self.indexes[source_index].fork_evidence.clone()) {
                self.indexes[source_index].fork_evidence = None;
            }
        }
        for index in &self.indexes {
            if let Some(IndexedMasterBlock { proven, .. }) =
                index.find_final_block(u64::MAX).await?
            {
                (self.blocks.entry(proven.summary.hash()))
                    .or_insert(KnownBlock { proven, full: None });
            }
        }
        for directory in &directories {
            self.add_notarized_blocks(directory).await;
            self.add_planned_blocks(directory).await?;
        }
        self.directories = directories;
        Ok(())
    }

    /// Completes the blocks whose finality a validator had not yet logged when it stopped.
    async fn add_notarized_blocks(
        &mut self,
        DataDirectory { store, records, .. }: &DataDirectory<A>,
    ) {
        if self.blocks.values().all(|known| known.full.is_some()) {
            return;
        }
        for block in rubicon_consensus::read_stored_notarizations(store, records)
            .await
            .1
        {
            if let Some(known) = self.blocks.get_mut(&block.hash()) {
                let proof = known.proven.finality.clone();
                (known.full).get_or_insert_with(|| Arc::new(FinalMasterBlock { block, proof }));
            }
        }
    }

    pub(crate) fn find_summary(&self, hash: &Hash) -> Option<&BlockSummary> {
        let known = self.blocks.get(hash).map(|known| &known.proven.summary);
        known.or_else(|| self.ancestors.get(hash))
    }

    /// The archive's tip, and each of `blocks` that is not the parent of another, highest first.
    pub(crate) fn list_tips(&self) -> Vec<BlockSummary> {
        let summaries = self.blocks.values().map(|known| &known.proven.summary);
        let parents = BTreeSet::from_iter(summaries.clone().map(|summary| summary.parent_hash));
        let tips = summaries.filter(|summary| !parents.contains(&summary.hash()));
        let mut tips = Vec::from_iter(tips.chain(&self.archive_tip).cloned());
        tips.sort_by_key(|tip| Reverse(tip.height));
        tips
    }

    /// The `parent_height` of the latest recovery, or 0.
    pub(crate) fn get_last_recovery_height(&self) -> u64 {
        let starts = self
            .finality
            .iter_starts_after(0)
            .map(|approved| &approved.start);
        let recovery = starts
            .filter(|start| start.reason == StartReason::Recovery)
            .last();
        recovery.map_or(0, |start| start.parent_height)
    }

    async fn add_epoch_starts(&self, directories: &[DataDirectory<A>]) -> Result<()> {
        for DataDirectory {
            path,
            store,
            records,
            ..
        } in directories
        {
            let epochs = rubicon_consensus::read_epoch_starts(store, records, &self.genesis).await;
            (self
                .finality
                .add_epoch_starts(&epochs.finality.list_epoch_starts()))
            .with_context(|| format!("in {}", path.display()))?;
        }
        Ok(())
    }

    /// Skips the blocks that are not final, and those that an earlier recovery knowingly dropped.
    async fn add_master_blocks(&mut self, directory: &mut DataDirectory<A>) {
        let (store, records) = (&directory.store, &directory.records);
        let mut blocks = rubicon_consensus::read_stored_blocks(store, records).await;
        let checkpoints = rubicon_consensus::read_stored_checkpoints(store, records).await;
        blocks.extend(
            checkpoints
                .iter()
                .map(|(block, _)| (block.block.height, block.clone())),
        );
        let has_unlisted_tip = (blocks.last_key_value()).is_some_and(|(_, tip)| {
            is_unlisted_block(&self.finality, &tip.block.summarize(), &tip.proof)
        });
        for block in blocks.into_values() {
            let proven = ProvenBlock::from(&*block);
            let hash = proven.summary.hash();
            if self
                .blocks
                .get(&hash)
                .is_none_or(|known| known.full.is_none())
            {
                if !is_at_stake(
                    &self.finality,
                    &proven.summary,
                    &proven.finality,
                    has_unlisted_tip,
                ) {
                    continue;
                }
                self.blocks.insert(
                    hash,
                    KnownBlock {
                        proven,
                        full: Some(block),
                    },
                );
            }
            directory.tip = Some(hash);
        }
        for (block, state) in checkpoints {
            if let Some(known) = self.blocks.get_mut(&state.block_hash)
                && known.proven.state.is_none()
            {
                known.proven.state = StateProof::new(state, &block)
                    .verify_state(&self.finality)
                    .ok();
            }
        }
    }

    /// Returns whether `evidence` shows a fork that no recovery has resolved.
    fn add_fork_evidence(&mut self, evidence: Option<ForkEvidence>) -> bool {
        let Some(evidence) = evidence.filter(|evidence| evidence.verify(&self.finality)) else {
            return false;
        };
        for proven in [evidence.known, evidence.conflicting] {
            let proven = ProvenBlock {
                state: None,
                ..proven
            };
            (self.blocks.entry(proven.summary.hash())).or_insert(KnownBlock { proven, full: None });
        }
        true
    }

    /// Calls `read` if there is an archive. Damage and outages are errors, because they must not
    /// make a recovery choose an older state.
    pub(crate) async fn read_archive<T: Default>(
        &self,
        read: impl AsyncFnOnce(&ArchiveReader<A>) -> Result<T, ArchiveError>,
    ) -> Result<T> {
        let Some(archive) = &self.archive else {
            return Ok(T::default());
        };
        match read(archive).await {
            Err(ArchiveError::Invalid { .. }) if self.skips_damaged_objects => Ok(T::default()),
            result @ Err(ArchiveError::Invalid { .. }) => result.context(ARCHIVE_DAMAGE),
            result => result.context(ARCHIVE_FAILURE),
        }
    }

    pub(crate) fn get_max_archive_height(&self) -> u64 {
        self.archive_tip.as_ref().map_or(0, |tip| tip.height)
    }

    pub(crate) async fn read_archived_block(
        &self,
        height: u64,
    ) -> Result<Option<Arc<ArchivedMasterBlock>>> {
        self.read_archive(async |archive| archive.read_master_block(height).await)
            .await
    }

    /// An engine that decodes and applies the blocks of `shard`, of any epoch.
    pub(crate) fn create_engine(&self, shard: ShardId) -> EngineOf<A> {
        let config = &self.finality.latest_epoch().config.to_unrevised_config();
        Engine::new(self.application.create_executor(config), shard, config)
    }

    /// A codec that knows no account yet.
    pub(crate) fn create_codec(&self) -> BatchCodec {
        BatchCodec::new(self.chain_id, Default::default())
    }

    /// Reads a block of any branch, with `codec` or the accounts of any data directory.
    pub(crate) async fn read_dropped_block(
        &self,
        codec: &BatchCodec,
        header: &Header,
    ) -> Result<Option<Arc<Block<A::Executor>>>> {
        if let Some(block) = self.read_shard_block(codec, header).await? {
            return Ok(Some(block));
        }
        for directory in &self.directories {
            let codec = directory.shards[header.shard.index()]
                .load_codec(self.chain_id, || self.load_opening_state(header.shard));
            if let Some(block) = self.read_shard_block(codec.await, header).await? {
                return Ok(Some(block));
            }
        }
        Ok(None)
    }

    pub(crate) fn load_opening_state(&self, shard: ShardId) -> Option<ShardState<A::Executor>> {
        let header = self.genesis.get_header(shard);
        (self.configs.iter()).find_map(|config| {
            load_opening_state(|shard| config.open_genesis_state(shard), &header)
        })
    }

    /// Reads a block whose parent's accounts `codec` knows.
    pub(crate) async fn read_shard_block(
        &self,
        codec: &BatchCodec,
        header: &Header,
    ) -> Result<Option<Arc<Block<A::Executor>>>> {
        let engine = self.create_engine(header.shard);
        for directory in &self.directories {
            let shard = &directory.shards[header.shard.index()];
            if let Some(block) = shard.read_block(&engine, codec, header).await {
                return Ok(Some(block));
            }
        }
        if let Some(block) = derive_idle_block::<A>(&self.chain_id, &engine, header)? {
            return Ok(Some(Arc::new(block)));
        }
        self.read_archive(async |archive| archive.read_shard_block(header).await)
            .await
    }

    /// Reads the commit record of a block, which needs no accounts.
    pub(crate) async fn read_record(&self, header: &Header) -> Result<Option<bytes::Bytes>> {
        for directory in &self.directories {
            if let Some(record) = directory.shards[header.shard.index()]
                .read_record(header)
                .await
            {
                return Ok(Some(record));
            }
        }
        let block = self.read_shard_block(&self.create_codec(), header).await?;
        Ok(block.map(|block| block.record.clone()))
    }

    /// A slice whose block may have been pruned.
    pub(crate) async fn read_slice(
        &self,
        header: &Header,
        destination: ShardId,
    ) -> Option<ProvenSlice> {
        for directory in &self.directories {
            let shard = &directory.shards[header.shard.index()];
            if let Some(slice) = shard.read_slice(header, destination).await {
                return Some(slice);
            }
        }
        None
    }
}

const ARCHIVE_DAMAGE: &str =
    "the archive is empty or damaged; if no intact copy exists, pass --skip-damaged-objects";
const ARCHIVE_FAILURE: &str = "cannot read the archive; if it is lost for good, pass --no-archive";

/// The chain's archive, unless it has none. Without an archiver, each indexer writes its own.
fn find_archive(
    deployment: &Deployment,
    configs: &[NodeConfig],
    options: &SourceOptions,
) -> Result<Option<ArchiveConfig>> {
    let has_role =
        |role: RoleKind| (deployment.topology.iter()).any(|(_, entry)| role == entry.role.into());
    let select_configs = |role| configs.iter().filter(move |config| config.role == role);
    let archive = if has_role(RoleKind::Archiver) {
        (select_configs(RoleKind::Archiver).chain(configs))
            .find_map(|config| config.archive.clone())
    } else if has_role(RoleKind::Indexer) {
        let archive = select_configs(RoleKind::Indexer).find_map(|config| {
            let path = Some(config.data_directory.join("archive")).filter(|path| path.is_dir());
            path.map(ArchiveConfig::Directory)
                .or(config.archive.clone())
        });
        if options.is_indexer_archive_optional {
            return Ok(archive);
        }
        archive
    } else {
        return Ok(None);
    };
    archive.map(Some).context(
        "no configuration on this machine names the chain's archive; pass --archive with a copy of it, or --no-archive",
    )
}

/// The processes of `deployment` whose configuration is on this machine.
pub(crate) fn list_local_configs(deployment: &Deployment) -> Result<Vec<NodeConfig>> {
    (deployment.list_local_config_paths()?.iter())
        .map(|path| NodeConfig::load(path))
        .collect()
}

/// The collators and verifiers of `deployment` whose configuration, and key or data, are on this machine.
pub(crate) fn list_local_replicas(deployment: &Deployment) -> Result<Vec<NodeConfig>> {
    let mut configs = list_local_configs(deployment)?;
    configs.retain(|config| {
        matches!(config.role, RoleKind::Collator | RoleKind::Verifier)
            && (config.key_file.exists() || config.data_directory.exists())
    });
    Ok(configs)
}

/// Fails if a collator or verifier of `deployment` is running on this machine.
pub(crate) fn check_stopped(deployment: &Deployment) -> Result<()> {
    for config in list_local_replicas(deployment)? {
        if config.data_directory.is_dir() {
            FileDisk::open(&config.data_directory).with_context(|| {
                format!(
                    "{} must be stopped during a recovery or an upgrade",
                    config.name
                )
            })?;
        }
    }
    Ok(())
}

/// Whether `path` is a directory with the files of an earlier release.
pub(crate) fn has_old_store(path: &Path) -> bool {
    (FileDisk::open_read_only(path).and_then(|disk| rubicon_store::contains_old_store(&disk)))
        .unwrap_or(false)
}

/// The retired stores in `data_directory`, except those from before an upgrade.
pub(crate) fn list_retired_directories(data_directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = list_all_retired_directories(data_directory)?;
    paths.retain(|path| !has_old_store(path));
    Ok(paths)
}

pub(crate) fn list_all_retired_directories(data_directory: &Path) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(data_directory)
        .with_context(|| format!("cannot list {}", data_directory.display()))?;
    let mut paths = Vec::new();
    for entry in entries {
        let entry = entry?;
        if entry
            .file_name()
            .to_string_lossy()
            .starts_with(RETIRED_DIRECTORY_PREFIX)
        {
            paths.push(entry.path());
        }
    }
    paths.sort();
    Ok(paths)
}
