//! The archiver's work while one restart epoch is the newest: follow, buffer, write, acknowledge.

use std::{collections::BTreeMap, io::Read, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt, Stream as AsyncStream, StreamExt, TryStreamExt, future::join_all, stream,
};
use rubicon_engine::{Application, ChunkId, ChunkReader};
use rubicon_master::MasterState;
use rubicon_runtime::{Priority, Runtime};
use rubicon_types::{Header, ShardId};

use super::{
    Archiver, POLL_INTERVAL,
    buffer::{Buffer, FetchedBlocks},
};
use crate::{
    ArchiveError, ArchivedMasterBlock, History, Result,
    abandoned::read_nearest_state,
    is_idle, legacy,
    master_blocks::{FullEntry, MASTER_STREAM},
    open_opening_state,
    progress::ArchiveProgress,
    shard_blocks::{ShardObject, format_block_stream},
    snapshot_objects::SnapshotId,
    stream::{Stream, StreamWriter},
};

const MAX_CONCURRENT_WRITES: usize = 16;
/// A chain up to this master height is younger than the archiver's write interval, so it has no backup.
pub(super) const MAX_NEW_CHAIN_HEIGHT: u64 = 8;

/// Appends to the streams of one archiver and epoch.
pub(super) struct BlockWriter {
    master_writer: StreamWriter,
    shard_writers: BTreeMap<ShardId, StreamWriter>,
}

impl BlockWriter {
    pub fn new(archiver: &Archiver<impl Application>, epoch: u32) -> Self {
        let archive = archiver.history.archive();
        let create_writer = |name: &str| StreamWriter::new(Stream::new(archive, epoch, name));
        Self {
            master_writer: create_writer(MASTER_STREAM),
            shard_writers: (archiver.shards.iter())
                .map(|shard| (shard, create_writer(&format_block_stream(shard))))
                .collect(),
        }
    }

    /// Sets each stream's [`StreamWriter::max_refill_height`] to its height in `tip`, or to the
    /// maximum if that is unknown.
    pub fn set_refill_heights(&mut self, tip: Option<&MasterState>) {
        let get_height = |select: &dyn Fn(&MasterState) -> u64| match tip {
            Some(tip) if tip.height <= MAX_NEW_CHAIN_HEIGHT => 0,
            Some(tip) => select(tip),
            None => u64::MAX,
        };
        self.master_writer.max_refill_height = get_height(&|tip| tip.height);
        for (shard, writer) in &mut self.shard_writers {
            writer.max_refill_height = get_height(&|tip| tip.shards[shard.index()].header.height);
        }
    }

    /// Writes the shard blocks before the master blocks that list them.
    pub async fn write_blocks(
        &mut self,
        shard_entries: &BTreeMap<ShardId, Vec<(u64, Bytes)>>,
        master_entries: &[FullEntry],
    ) -> Result<()> {
        let mut writes = Vec::new();
        for (shard, writer) in &mut self.shard_writers {
            let entries = shard_entries.get(shard);
            writes.extend(
                entries.map(|entries| writer.append_entries::<ShardObject>(entries).boxed()),
            );
        }
        stream::iter(writes)
            .buffer_unordered(MAX_CONCURRENT_WRITES)
            .try_collect::<()>()
            .await?;
        self.master_writer
            .append_master_entries(master_entries)
            .await
    }
}

/// After an error it is dropped, and a new one resumes from the archive, as after a crash.
pub(super) struct EpochWriter<'a, A> {
    archiver: &'a Archiver<A>,
    buffer: Buffer,
    block_writer: BlockWriter,
    /// Whether `block_writer` knows how far the chain was when this writer started.
    has_refill_heights: bool,
    /// Whether the buffer has skipped a block.
    has_unrecorded_loss: bool,
    /// The state after the last buffered master block, or after a later one.
    state: Option<Arc<MasterState>>,
    /// The master height of each written snapshot that is unusable until that block is archived.
    pending_snapshots: BTreeMap<ShardId, u64>,
}

impl<'a, A: Application> EpochWriter<'a, A> {
    /// Resumes where the archive ends for the archiver's shards.
    pub async fn resume(archiver: &'a Archiver<A>) -> Result<Self> {
        let reader = archiver.history.reader();
        reader.clear_cache();
        let (lock, mut progress) = loop {
            let checked_epoch = archiver.check_recoveries().await?;
            let lock = archiver.check_marker().await?;
            let progress = reader.merge_markers(archiver.shards).await?;
            if reader.verifier().latest_restart_epoch().number() == checked_epoch {
                break (lock, progress);
            }
        };
        reader.write_epoch_starts(progress.master_height).await?;
        (archiver.create_migration_gaps(progress.master_height == 0)).await?;
        let mut state = None;
        if progress.master_height == 0 {
            state = Some(Arc::new(MasterState::genesis(reader.genesis())));
            for (&shard, shard_progress) in &mut progress.shards {
                if !archiver.write_opening_state(progress.epoch, shard).await? {
                    tracing::warn!(
                        shard = shard.0,
                        "genesis_state_directory has no valid opening state to archive"
                    );
                } else if progress.epoch == reader.genesis().config.epoch {
                    // A migrated or recovered chain also gets a snapshot of its current epoch.
                    shard_progress.replay_message_count = Some(0);
                }
            }
        }
        let archive = reader.archive();
        let skipped_end_height = archive.read_skipped_height(progress.epoch).await?;
        let directories = archive.list_master_directories(progress.epoch).await?;
        let checkpoint = read_nearest_state(&directories, progress.master_height).await?;
        archiver.status.send_modify(|status| {
            status.skipped_end_height = skipped_end_height;
            status.retain_from_height =
                checkpoint.map_or(0, |state| state.retain_from_master_height);
        });
        archiver.load_missing_heights().await?;
        archiver.write_marker(lock, &progress).await?;
        Ok(Self {
            has_unrecorded_loss: false,
            archiver,
            block_writer: BlockWriter::new(archiver, progress.epoch),
            has_refill_heights: false,
            state,
            pending_snapshots: BTreeMap::new(),
            buffer: archiver.create_buffer(progress),
        })
    }

    /// Archives blocks until another restart epoch starts, or the archiver is told to stop.
    pub async fn follow_chain(mut self) -> Result<()> {
        let Archiver {
            runtime,
            history,
            status,
            ..
        } = self.archiver;
        let start = &self.buffer.progress.clone();
        let mut fetches = stream::unfold(start.master_height, |height| async move {
            let fetched = fetch_blocks(history, start, height + 1).await;
            let height = fetched.master_block.summary.height;
            Some((fetched, height))
        })
        .boxed();
        let mut is_empty = start.master_height == 0;
        let mut written_epoch = start.epoch;
        while !status.borrow().should_stop {
            let fetched = runtime.timeout(POLL_INTERVAL, fetches.next()).await;
            if history.verifier().latest_restart_epoch().number() > start.epoch {
                break;
            }
            self.check_continuity()?;
            self.archiver.check_witness()?;
            for &shard in &status.borrow().due_snapshots {
                self.buffer.request_snapshot(shard, runtime.monotonic_us());
            }
            if let Some(Some(fetched)) = fetched {
                let master_block = fetched.master_block.clone();
                if master_block.summary.epoch > written_epoch {
                    self.buffer.check_parent(&master_block.summary)?;
                    written_epoch = master_block.summary.epoch;
                    self.write_blocks().await?;
                    // A marker in the new epoch shows the status that this archiver can follow it.
                    self.buffer.request_write(runtime.monotonic_us());
                    (history
                        .reader()
                        .write_epoch_starts(master_block.summary.height))
                    .await?;
                }
                if !self.has_refill_heights {
                    let tip = history
                        .fetch_master_state(master_block.summary.height)
                        .await;
                    self.block_writer.set_refill_heights(tip.as_deref());
                    self.has_refill_heights = tip.is_some();
                }
                let lost_heights = fetched.lost_heights.clone();
                self.buffer.push_blocks(fetched, runtime.monotonic_us())?;
                if !lost_heights.is_empty() {
                    self.has_unrecorded_loss = true;
                    // A snapshot from before a lost block does not lead to the current state.
                    (self.pending_snapshots)
                        .retain(|_, height| *height >= master_block.summary.height);
                    let shards = self.buffer.progress.iter_unrestorable_shards();
                    status.send_modify(|status| {
                        status.due_snapshots.extend(shards);
                        status.skipped_end_height = master_block.summary.height + 1;
                        // The scrubbers then search for these blocks without failing readiness.
                        let lost =
                            lost_heights.start.max(history.get_v1_end_height())..lost_heights.end;
                        if !lost.is_empty() {
                            status.set_lost_heights(&lost, std::slice::from_ref(&lost));
                        }
                    });
                }
                self.archiver.witness_block(Some(&master_block));
                if std::mem::take(&mut is_empty)
                    && !self.archiver.wait_for_synced_validator(start.epoch).await?
                {
                    return Ok(());
                }
                self.advance_state(&master_block).await;
                status.send_modify(|status| status.fetched_height = master_block.summary.height);
            }
            let pending_height = self.pending_snapshots.values().max();
            if self.buffer.is_due(runtime.monotonic_us())
                || pending_height
                    .is_some_and(|&height| height <= self.buffer.progress.master_height)
            {
                self.write_blocks().await?;
                self.write_snapshots().await?;
            }
        }
        self.write_blocks().await
    }

    async fn advance_state(&mut self, block: &ArchivedMasterBlock) {
        let history = &self.archiver.history;
        let advance = |state: Arc<MasterState>| {
            if state.height >= block.summary.height {
                return Some(state);
            }
            let config = &history.verifier().get_epoch(block.summary.epoch)?.config;
            state
                .apply(config, &block.full.as_ref()?.block)
                .ok()
                .map(Arc::new)
        };
        self.state = match self.state.take().and_then(advance) {
            Some(state) => Some(state),
            None => history.fetch_master_state(block.summary.height).await,
        };
        if let Some(state) = &self.state {
            history.update_membership(state);
        }
    }

    /// Fails if the archive has lost what this writer continues from.
    fn check_continuity(&self) -> Result<()> {
        match self.archiver.status.borrow().progress {
            Some(_) => Ok(()),
            None => Err(ArchiveError::Unavailable(
                "it was lost or rolled back, and is being refilled".into(),
            )),
        }
    }

    /// Writes the blocks, and then the marker.
    async fn write_blocks(&mut self) -> Result<()> {
        if let Some(state) = &self.state {
            self.buffer.attach_state(state.clone());
        }
        self.block_writer
            .write_blocks(&self.buffer.shard_entries, &self.buffer.master_entries)
            .await?;
        self.commit_progress().await
    }

    /// Stores and acknowledges the progress, and empties the buffer.
    async fn commit_progress(&mut self) -> Result<()> {
        let master_height = self.buffer.progress.master_height;
        let mut usable_shards = Vec::new();
        self.pending_snapshots.retain(|&shard, &mut height| {
            if height <= master_height {
                self.buffer.record_snapshot(shard);
                usable_shards.push(shard);
            }
            height > master_height
        });
        let (archiver, progress) = (self.archiver, self.buffer.progress.clone());
        let checkpoint = (self.buffer.master_entries.last()).and_then(|entry| entry.state.as_ref());
        let retain_from_height = checkpoint.map(|state| state.retain_from_master_height());
        let skipped_end_height = archiver.status.borrow().skipped_end_height;
        if std::mem::take(&mut self.has_unrecorded_loss)
            && retain_from_height < Some(skipped_end_height)
        {
            (archiver.history.archive())
                .write_skipped_height(progress.epoch, skipped_end_height)
                .await?;
        }
        let lock = archiver.check_marker().await?;
        self.check_continuity()?;
        archiver.write_marker(lock, &progress).await?;
        (archiver.status).send_modify(|status| {
            status.retain_from_height = retain_from_height.unwrap_or(status.retain_from_height);
            status
                .due_snapshots
                .retain(|shard| !usable_shards.contains(shard))
        });
        self.buffer = archiver.create_buffer(progress);
        Ok(())
    }

    /// Writes the snapshots that are due. One that no replica serves stays due.
    async fn write_snapshots(&mut self) -> Result<()> {
        let (history, progress) = (&self.archiver.history, &self.buffer.progress);
        let (epoch, master_height) = (progress.epoch, progress.master_height);
        let state = self
            .state
            .clone()
            .filter(|state| state.config.epoch >= epoch && state.height == master_height);
        for entry in state.as_ref().map_or(&[][..], |state| &state.shards) {
            let shard = entry.header.shard;
            if self.buffer.needs_snapshot(&entry.header)
                && !self.pending_snapshots.contains_key(&shard)
                && let Some(id) = history.archive_snapshot(epoch, &entry.header).await?
            {
                self.pending_snapshots.insert(shard, id.master_height);
                self.commit_progress().await?;
            }
        }
        Ok(())
    }
}

impl<A: Application> Archiver<A> {
    fn create_buffer(&self, progress: ArchiveProgress) -> Buffer {
        let is_unready = self.check_readiness().is_err();
        Buffer::new(progress, is_unready, self.runtime.monotonic_us())
    }

    /// Returns `false` if this machine has no valid opening state of `shard`.
    pub(super) async fn write_opening_state(&self, epoch: u32, shard: ShardId) -> Result<bool> {
        let (load, archive) = (self.load_opening_state.clone(), self.history.archive());
        let header = self.history.reader().genesis().get_header(shard);
        let id = SnapshotId {
            epoch,
            shard,
            height: 0,
            master_height: 0,
        };
        if header.format.is_old() {
            let read_state = move || {
                let mut bytes = Vec::new();
                load(shard)?.read_to_end(&mut bytes).ok()?;
                legacy::has_snapshot_header(&bytes, &header).then_some(bytes)
            };
            return match self.runtime.compute(Priority::Background, read_state).await {
                Some(bytes) => (archive.write_snapshot_object(id, &bytes).await).map(|()| true),
                None => Ok(false),
            };
        }
        let open = move || open_opening_state(load(shard)?, &header).ok();
        let Some(chunks) = self.runtime.compute(Priority::Background, open).await else {
            return Ok(false);
        };
        let manifest = chunks.manifest().clone();
        let read_chunks = |ids| select_chunks(&self.runtime, chunks, ids);
        (archive.write_snapshot(id, &manifest, &mut Default::default(), read_chunks)).await
    }
}

/// Yields the chunks with `ids`, which are in the order of `chunks`, up to an invalid one.
fn select_chunks<R: Read + Send + 'static>(
    runtime: &Runtime,
    chunks: ChunkReader<R>,
    ids: Vec<ChunkId>,
) -> impl AsyncStream<Item = Bytes> {
    stream::unfold((chunks, ids.into_iter()), |(mut chunks, mut ids)| {
        runtime.compute(Priority::Background, move || {
            let expected_id = ids.next()?;
            let mut valid_chunks = chunks.by_ref().map_while(Result::ok);
            let (id, bytes) = valid_chunks.find(|(id, _)| *id == expected_id)?;
            chunks.manifest().verify_chunk(id, &bytes).ok()?;
            Some((bytes.into(), (chunks, ids)))
        })
    })
}

/// Fetches the first master block from `height`, with the shard blocks that `start` lacks.
async fn fetch_blocks<A: Application>(
    history: &History<A>,
    start: &ArchiveProgress,
    height: u64,
) -> FetchedBlocks {
    let master_block = history.wait_for_next_master_block(height).await;
    let is_needed = |header: &&Header| {
        start
            .shards
            .get(&header.shard)
            .is_some_and(|shard| shard.height < header.height)
            // Only the archive has old blocks, and the scrubbers count those that it lacks.
            && !header.format.is_old()
            && !is_idle(header)
    };
    let headers: Vec<&Header> = master_block.headers.iter().filter(is_needed).collect();
    let blocks = join_all(
        headers
            .iter()
            .map(|header| history.fetch_encoded_block(header)),
    )
    .await;
    let entries = headers.iter().zip(blocks);
    let shard_blocks: Vec<_> = entries
        .map(|(header, block)| (header.shard, header.height, block.map(|(bytes, _)| bytes)))
        .collect();
    let lost_shard_count = shard_blocks
        .iter()
        .filter(|(.., bytes)| bytes.is_none())
        .count();
    let end_height = master_block.summary.height;
    let v1_heights = height..end_height.min(history.get_v1_end_height()).max(height);
    if !v1_heights.is_empty() {
        tracing::warn!(master_heights = ?v1_heights, "no replica that answers has these blocks of release 0.3.0; the archive skips them");
    }
    // Only a scrubber can tell whether a block of protocol version 1 has a trace, or was ever archived.
    let lost_count = end_height - v1_heights.end + lost_shard_count as u64;
    if lost_count > 0 && !history.list_other_copies().is_empty() {
        tracing::warn!(
            master_height = height,
            lost_count,
            "no replica has these blocks; they will be copied from another copy of the archive"
        );
    } else if lost_count > 0 && !history.is_v1_height(end_height) {
        metrics::counter!("rubicon_archiver_lost_blocks_total").increment(lost_count);
        tracing::error!(
            master_height = height,
            lost_count,
            "no replica has these blocks; the archive skips them"
        );
    }
    FetchedBlocks {
        master_block,
        shard_blocks,
        lost_heights: height..end_height + u64::from(lost_shard_count > 0),
    }
}
