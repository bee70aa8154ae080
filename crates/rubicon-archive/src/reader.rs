//! Reads blocks from the archive, and verifies them against the genesis.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_consensus::RecoveryVerdict;
use rubicon_engine::{Application, Block, Engine, EngineOf};
use rubicon_master::{
    BlockSummary, FinalMasterBlock, FinalityError, FinalityVerifier, MasterState, StateProof,
};
use rubicon_types::{ApprovedEpochStart, BaseConfig, Genesis, Hash, Header, ShardId};
use tokio::sync::OnceCell;

use crate::{
    Archive, ArchiveError, ArchivedMasterBlock, Result,
    error::ignore_invalid,
    master_blocks::{MASTER_STREAM, MasterObject},
    object::encode_object,
    shard_blocks::{
        ShardObject, decode_block, encode_idle_block, format_block_stream, has_header, is_idle,
    },
    stream::{
        DIRECTORY_HEIGHTS, ObjectEnds, Stream, StreamObject, StreamReader, format_epoch_directory,
    },
};

/// The readers of streams, by epoch and name.
type StreamReaders<T> = Mutex<BTreeMap<(u32, String), Arc<StreamReader<T>>>>;

/// Verifies everything that it returns. Clones share their epochs and their cache of objects.
#[derive(Clone)]
pub struct ArchiveReader<A>(Arc<ReaderState<A>>);

/// What counts as missing if it is damaged. Other damage is an error.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DamagePolicy {
    Strict,
    /// The damage is logged.
    SkipBlocks,
    SkipBlocksAndStarts,
}

struct ReaderState<A> {
    application: A,
    archive: Archive,
    genesis: Arc<Genesis>,
    chain_id: Hash,
    verifier: FinalityVerifier,
    damage_policy: DamagePolicy,
    /// Set once the epoch starts have been read.
    epochs_read: OnceCell<()>,
    /// The last master object and latest restart epoch for which the abandoned height was read, and
    /// that height. It is read again for each object, since an archiver may add one.
    abandoned_height: Mutex<(Weak<MasterObject>, u32, Option<u64>)>,
    master_streams: StreamReaders<MasterObject>,
    shard_streams: StreamReaders<ShardObject>,
    object_ends: ObjectEnds,
    /// Reviews each stored recovery, if the reader belongs to an indexer. Clones share it.
    start_filter: SharedFilter,
}

type SharedFilter = Arc<std::sync::OnceLock<Arc<crate::history::StartFilter>>>;

pub(crate) fn format_epoch_start_name(epoch: u32) -> String {
    format!("{}/start", format_epoch_directory(epoch))
}

impl<A: Application> ArchiveReader<A> {
    /// Creates a reader. It sends no request.
    pub fn new(application: A, archive: Archive, genesis: Arc<Genesis>) -> Self {
        let verifier = FinalityVerifier::new(&genesis);
        Self::from_verifier(
            application,
            archive,
            genesis,
            verifier,
            DamagePolicy::Strict,
            ObjectEnds::default(),
            SharedFilter::default(),
        )
    }

    /// A reader that shares the epochs, but reads each object that may hold a block from the storage again.
    pub fn clone_without_cache(&self) -> Self {
        self.clone_with_policy(self.0.damage_policy)
    }

    /// Like [`Self::clone_without_cache`]. With `skips_damaged_objects`, a damaged epoch start or
    /// block counts as missing, so a search continues past it.
    pub fn with_damage_policy(&self, skips_damaged_objects: bool) -> Self {
        self.clone_with_policy(match skips_damaged_objects {
            true => DamagePolicy::SkipBlocksAndStarts,
            false => DamagePolicy::Strict,
        })
    }

    pub(crate) fn clone_with_policy(&self, damage_policy: DamagePolicy) -> Self {
        let ReaderState {
            application,
            archive,
            genesis,
            verifier,
            ..
        } = &*self.0;
        Self::from_verifier(
            application.clone(),
            archive.clone(),
            genesis.clone(),
            verifier.clone(),
            damage_policy,
            self.0.object_ends.clone(),
            self.0.start_filter.clone(),
        )
    }

    /// A reader of another copy of the archive. It shares the epochs, but not the start filter.
    pub(crate) fn clone_for_copy(&self, archive: Archive) -> Self {
        Self::from_verifier(
            self.0.application.clone(),
            archive,
            self.0.genesis.clone(),
            self.0.verifier.clone(),
            self.0.damage_policy,
            ObjectEnds::default(),
            SharedFilter::default(),
        )
    }

    pub(crate) fn set_start_filter(&self, filter: Arc<crate::history::StartFilter>) {
        self.0.start_filter.get_or_init(|| filter);
    }

    pub(crate) fn apply_damage_policy<T>(&self, result: Result<Option<T>>) -> Result<Option<T>> {
        match (self.0.damage_policy, result) {
            (DamagePolicy::SkipBlocks, result) => ignore_invalid(result),
            (DamagePolicy::SkipBlocksAndStarts, Err(ArchiveError::Invalid { .. })) => Ok(None),
            (_, result) => result,
        }
    }

    /// Makes this reader and its clones read every object from the storage again.
    pub fn clear_cache(&self) {
        self.0.master_streams.lock().clear();
        self.0.shard_streams.lock().clear();
        self.0.object_ends.lock().clear();
    }

    fn from_verifier(
        application: A,
        archive: Archive,
        genesis: Arc<Genesis>,
        verifier: FinalityVerifier,
        damage_policy: DamagePolicy,
        object_ends: ObjectEnds,
        start_filter: SharedFilter,
    ) -> Self {
        Self(Arc::new(ReaderState {
            application,
            archive,
            chain_id: genesis.compute_chain_id(),
            verifier,
            genesis,
            damage_policy,
            epochs_read: OnceCell::new(),
            abandoned_height: Mutex::default(),
            master_streams: Mutex::default(),
            shard_streams: Mutex::default(),
            object_ends,
            start_filter,
        }))
    }

    /// The archive.
    pub fn archive(&self) -> &Archive {
        &self.0.archive
    }

    /// The genesis.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.0.genesis
    }

    /// The hash of the genesis.
    pub fn chain_id(&self) -> &Hash {
        &self.0.chain_id
    }

    /// Whether master block `height`, or at 0 the genesis, has protocol version 1 to 4.
    pub(crate) fn is_old_height(&self, height: u64) -> bool {
        self.verifier()
            .find_epoch_at(height)
            .config
            .has_old_version()
    }

    /// The verifier, which knows the epoch starts that have been read.
    pub fn verifier(&self) -> &FinalityVerifier {
        &self.0.verifier
    }

    /// Adds the archive's epoch starts to the verifier, and returns all that it knows.
    pub async fn read_epoch_starts(&self) -> Result<Vec<ApprovedEpochStart>> {
        for epoch in self.verifier().latest_epoch().number() + 1.. {
            let name = format_epoch_start_name(epoch);
            let mut start = self.archive().read_value(&name).await;
            if self.0.damage_policy == DamagePolicy::SkipBlocksAndStarts {
                start = self.apply_damage_policy(start);
            }
            let Some(start) = start? else {
                break;
            };
            let starts = [start];
            // The archive is the only source while the validators are down.
            if let Some(filter) = self.0.start_filter.get()
                && filter.review_start(self.verifier(), &starts).await == RecoveryVerdict::Refused
            {
                break;
            }
            self.verifier()
                .add_epoch_starts(&starts)
                .map_err(|error| ArchiveError::new_invalid(name, error))?;
        }
        Ok(self.verifier().list_epoch_starts())
    }

    /// Stores the starts up to the latest restart epoch, and those that the master blocks up to
    /// `master_height` need, unless the archive has others. A stored start without its parent makes
    /// a recovery drop known final blocks, so a reconfiguration's is not stored before its parent.
    pub(crate) async fn write_epoch_starts(&self, master_height: u64) -> Result<()> {
        let restart_epoch = self.verifier().latest_restart_epoch().number();
        for approved in self.verifier().list_epoch_starts() {
            if approved.start.config.epoch > restart_epoch
                && approved.start.parent_height >= master_height
            {
                break;
            }
            let name = format_epoch_start_name(approved.start.config.epoch);
            self.archive()
                .create_or_repair_object::<ApprovedEpochStart>(&name, encode_object(&approved))
                .await?;
            let stored: Option<ApprovedEpochStart> = self.archive().read_value(&name).await?;
            if stored.is_some_and(|stored| stored.start != approved.start) {
                return Err(ArchiveError::Conflict(format!(
                    "{name} is another epoch start"
                )));
            }
        }
        Ok(())
    }

    /// The final master block at `height`, if the archive has it.
    pub async fn read_master_block(&self, height: u64) -> Result<Option<Arc<ArchivedMasterBlock>>> {
        Ok(self
            .find_master_block(height)
            .await?
            .map(|(block, _)| Arc::new(block)))
    }

    /// The summary of the master block at `height`, if it has `hash`. No signature is checked.
    pub async fn read_summary(&self, height: u64, hash: Hash) -> Result<Option<BlockSummary>> {
        let found = self.apply_damage_policy(self.find_unverified_block(height).await)?;
        let summary = found.map(|(block, _)| block.summary);
        Ok(summary.filter(|summary| summary.hash() == hash))
    }

    /// The lowest height in `from_height..end_height` at which the archive may have a master block.
    pub async fn find_next_master_height(
        &self,
        from_height: u64,
        end_height: u64,
    ) -> Result<Option<u64>> {
        if self.read_master_block(from_height).await?.is_some() {
            return Ok(Some(from_height).filter(|height| *height < end_height));
        }
        self.find_next_master_object(from_height, end_height).await
    }

    /// The lowest height above `from_height` and below `end_height` at which a master object starts.
    pub(crate) async fn find_next_master_object(
        &self,
        from_height: u64,
        end_height: u64,
    ) -> Result<Option<u64>> {
        for directory in from_height / DIRECTORY_HEIGHTS..end_height.div_ceil(DIRECTORY_HEIGHTS) {
            let mut heights = Vec::new();
            for epoch in self.order_epochs(end_height) {
                let stream = Stream::new(self.archive(), epoch, MASTER_STREAM);
                heights.extend(
                    stream
                        .list_first_heights(directory * DIRECTORY_HEIGHTS)
                        .await?,
                );
            }
            heights.retain(|height| (from_height + 1..end_height).contains(height));
            if let Some(height) = heights.into_iter().min() {
                return Ok(Some(height));
            }
        }
        Ok(None)
    }

    /// The newest master block up to `max_height` whose state the archive determines, and that
    /// state. Every master block from the state's `retain_from_master_height` is archived in full.
    /// It is never a block of an old protocol version.
    pub async fn read_checkpoint(
        &self,
        max_height: u64,
    ) -> Result<Option<(Arc<FinalMasterBlock>, Arc<MasterState>)>> {
        let tip_height = self.read_progress().await?.into_iter().max().unwrap_or(0);
        self.find_checkpoint(max_height.min(tip_height)).await
    }

    /// Like [`Self::read_checkpoint`], also beyond the progress markers. It tries every height.
    pub async fn find_checkpoint(
        &self,
        max_height: u64,
    ) -> Result<Option<(Arc<FinalMasterBlock>, Arc<MasterState>)>> {
        // The consecutive full blocks above the current height, newest first.
        let mut descendants: Vec<Arc<FinalMasterBlock>> = Vec::new();
        for height in (1..=max_height).rev() {
            let found = self.find_master_block(height).await?;
            if self.is_old_height(height) {
                break;
            }
            let Some((Some(block), state)) =
                found.map(|(block, object)| (block.full, object.get_state(height)))
            else {
                descendants.clear();
                continue;
            };
            let Some(state) = state else {
                descendants.push(block);
                continue;
            };
            let fail =
                |reason: String| ArchiveError::new_invalid(format!("checkpoint {height}"), reason);
            // The state after an epoch's last block can be read without the next epoch's start.
            let mut state =
                match block.block.epoch_end.is_some() && state.is_result_of(&block.block) {
                    true => state,
                    false => StateProof::new(state, &block)
                        .verify_state(self.verifier())
                        .map_err(|error| fail(error.to_string()))?,
                };
            for child in descendants.iter().rev() {
                let epoch = self
                    .verifier()
                    .get_epoch(child.block.epoch)
                    .expect("the block was verified");
                state = Arc::new(
                    state
                        .apply(&epoch.config, &child.block)
                        .map_err(|error| fail(error.to_string()))?,
                );
            }
            return Ok(Some((
                descendants.into_iter().next().unwrap_or(block),
                state,
            )));
        }
        Ok(None)
    }

    /// The master block that lists block `height` of `shard`, and the index of that header.
    pub async fn find_header(
        &self,
        shard: ShardId,
        height: u64,
    ) -> Result<Option<(Arc<ArchivedMasterBlock>, usize)>> {
        let tip_height = self.read_progress().await?.into_iter().max().unwrap_or(0);
        let (mut low, mut high) = (1, tip_height + 1);
        while low < high {
            let middle = low.midpoint(high);
            let Some(block) = self.find_block_listing(shard, middle, high).await? else {
                high = middle;
                continue;
            };
            let key = (shard, height);
            match block
                .headers
                .binary_search_by_key(&key, |header| (header.shard, header.height))
            {
                Ok(index) => return Ok(Some((block, index))),
                Err(index)
                    if block
                        .headers
                        .get(index)
                        .is_some_and(|next| next.shard == shard) =>
                {
                    high = middle
                }
                Err(_) => low = block.summary.height + 1,
            }
        }
        Ok(None)
    }

    /// The block with the final `header`, if it has the current format, and is idle or archived.
    pub async fn read_shard_block(
        &self,
        header: &Header,
    ) -> Result<Option<Arc<Block<A::Executor>>>> {
        if header.format.is_old() {
            return Ok(None);
        }
        let bytes = self.apply_damage_policy(self.read_encoded_block(header).await)?;
        let block = bytes.map(|bytes| self.decode_block(header, &bytes));
        self.apply_damage_policy(block.transpose())
    }

    /// The unverified encoding of the block with `header`.
    pub(crate) async fn read_encoded_block(&self, header: &Header) -> Result<Option<Bytes>> {
        if is_idle(header) {
            return Ok(Some(encode_idle_block(header)));
        }
        self.read_epochs_once().await?;
        // A later epoch's directory may hold the replacement of a damaged object.
        let mut result = Ok(None);
        let epochs = Vec::from_iter(
            self.verifier()
                .iter_restart_epochs()
                .map(|epoch| epoch.number()),
        );
        let own_index = epochs.iter().rposition(|epoch| *epoch <= header.epoch);
        for &epoch in &epochs[own_index.unwrap_or(0)..] {
            let stream = format_block_stream(header.shard);
            // An entry with another header belongs to a branch that an epoch start dropped.
            let is_expected = |bytes: &[u8]| has_header(bytes, header);
            match self
                .read_shard_entry(epoch, stream, header.height, is_expected)
                .await
            {
                Ok(Some(bytes)) => return Ok(Some(bytes)),
                Ok(None) => {}
                Err(error @ ArchiveError::Invalid { .. }) => result = Err(error),
                Err(error) => return Err(error),
            }
        }
        result
    }

    pub(crate) fn decode_block(
        &self,
        header: &Header,
        bytes: &Bytes,
    ) -> Result<Arc<Block<A::Executor>>> {
        let epoch = self
            .verifier()
            .get_epoch(header.epoch)
            .unwrap_or(self.verifier().latest_epoch());
        let engine = self.create_engine(&epoch.config, header.shard);
        decode_block::<A>(&self.0.chain_id, &engine, header, bytes).map(Arc::new)
    }

    pub(crate) fn create_engine(&self, config: &BaseConfig, shard: ShardId) -> EngineOf<A> {
        let config = &config.to_unrevised_config();
        Engine::new(self.0.application.create_executor(config), shard, config)
    }

    pub(crate) async fn read_shard_entry(
        &self,
        epoch: u32,
        stream: String,
        height: u64,
        is_expected: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<Bytes>> {
        let reader = self.get_stream(&self.0.shard_streams, epoch, stream);
        let select = |object: &Arc<ShardObject>| {
            object
                .get_entry(height)
                .filter(|bytes| is_expected(bytes))
                .cloned()
        };
        reader.find_entry(height, select).await
    }

    async fn find_master_block(
        &self,
        height: u64,
    ) -> Result<Option<(ArchivedMasterBlock, Arc<MasterObject>)>> {
        let found = self.apply_damage_policy(self.find_unverified_block(height).await)?;
        if let Some((block, _)) = &found {
            let verify = || self.verifier().verify_proof(&block.summary, &block.proof);
            let mut result = verify();
            if let Err(FinalityError::UnknownEpoch { .. }) = result {
                self.read_epoch_starts().await?;
                result = verify();
            }
            if let Err(error) = result {
                let name = format_args!("archived master block {height}");
                return self.apply_damage_policy(Err(ArchiveError::new_invalid(name, error)));
            }
        }
        Ok(found)
    }

    /// The master block at `height` that no epoch start has dropped, and its object.
    pub(crate) async fn find_unverified_block(
        &self,
        height: u64,
    ) -> Result<Option<(ArchivedMasterBlock, Arc<MasterObject>)>> {
        self.find_block_in_epochs(height, |_| true).await
    }

    /// Like [`Self::find_unverified_block`], in the directories of the selected epochs.
    pub(crate) async fn find_block_in_epochs(
        &self,
        height: u64,
        is_selected: impl Fn(u32) -> bool,
    ) -> Result<Option<(ArchivedMasterBlock, Arc<MasterObject>)>> {
        self.read_epochs_once().await?;
        let (mut result, mut epochs) = (Ok(None), self.order_epochs(height));
        epochs.retain(|&epoch| is_selected(epoch));
        for epoch in epochs {
            match self.read_master_entry(epoch, height).await {
                Ok(Some(found)) if !self.is_abandoned(epoch, height, &found.1).await? => {
                    return Ok(Some(found));
                }
                Ok(_) => {}
                Err(error @ ArchiveError::Invalid { .. }) => result = Err(error),
                Err(error) => return Err(error),
            }
        }
        result
    }

    async fn is_abandoned(
        &self,
        epoch: u32,
        height: u64,
        object: &Arc<MasterObject>,
    ) -> Result<bool> {
        let object = Arc::downgrade(object);
        let latest_epoch = self.verifier().latest_restart_epoch().number();
        let (cached_object, cached_epoch, mut abandoned_height) =
            self.0.abandoned_height.lock().clone();
        if !cached_object.ptr_eq(&object) || cached_epoch != latest_epoch {
            abandoned_height = self.read_abandoned_height(epoch).await?;
            *self.0.abandoned_height.lock() = (object, latest_epoch, abandoned_height);
        }
        Ok(abandoned_height.is_some_and(|abandoned_height| height >= abandoned_height))
    }

    async fn read_master_entry(
        &self,
        epoch: u32,
        height: u64,
    ) -> Result<Option<(ArchivedMasterBlock, Arc<MasterObject>)>> {
        let reader = self.get_stream(&self.0.master_streams, epoch, MASTER_STREAM.to_owned());
        let select = |object: &Arc<MasterObject>| {
            let block = object.get_block(height)?;
            (!self.verifier().is_dropped(&block.summary)).then(|| (block, Arc::clone(object)))
        };
        reader.find_entry(height, select).await
    }

    /// Whether a directory before `end_epoch` has a master block at `height` that a start has dropped.
    pub(crate) async fn has_dropped_block(&self, height: u64, end_epoch: u32) -> Result<bool> {
        let select = |object: &Arc<MasterObject>| {
            (object.get_block(height)).filter(|block| self.verifier().is_dropped(&block.summary))
        };
        for epoch in self.order_epochs(height) {
            let reader = self.get_stream(&self.0.master_streams, epoch, MASTER_STREAM.to_owned());
            if epoch < end_epoch
                && ignore_invalid(reader.find_entry(height, select).await)?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The first master block in `height..end_height` that lists a block of `shard`.
    async fn find_block_listing(
        &self,
        shard: ShardId,
        mut height: u64,
        end_height: u64,
    ) -> Result<Option<Arc<ArchivedMasterBlock>>> {
        while height < end_height {
            height = match self.read_master_block(height).await? {
                Some(block) if block.headers.iter().any(|header| header.shard == shard) => {
                    return Ok(Some(block));
                }
                Some(_) => height + 1,
                None => self
                    .find_next_master_height(height, end_height)
                    .await?
                    .unwrap_or(end_height),
            };
        }
        Ok(None)
    }

    /// The epochs whose directories may hold master block `height`: its own, then every other one.
    fn order_epochs(&self, height: u64) -> Vec<u32> {
        let mut epochs: Vec<_> = self.verifier().iter_restart_epochs().collect();
        let own_index = epochs
            .iter()
            .rposition(|epoch| epoch.parent_height < height);
        epochs.rotate_left(own_index.unwrap_or(0));
        epochs.iter().map(|epoch| epoch.number()).collect()
    }

    async fn read_epochs_once(&self) -> Result<()> {
        let read = || async { self.read_epoch_starts().await.map(drop) };
        self.0.epochs_read.get_or_try_init(read).await.copied()
    }

    fn get_stream<T: StreamObject>(
        &self,
        streams: &StreamReaders<T>,
        epoch: u32,
        name: String,
    ) -> Arc<StreamReader<T>> {
        let create = |(_, name): &(u32, String)| {
            let stream = Stream::new(self.archive(), epoch, name);
            Arc::new(StreamReader::new(stream, self.0.object_ends.clone()))
        };
        streams
            .lock()
            .entry((epoch, name))
            .or_insert_with_key(create)
            .clone()
    }
}
