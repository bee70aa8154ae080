//! Collects what a chain needs to continue from a master state: each shard's accounts, and the
//! messages in flight with the master blocks that order them.

use std::{cmp::Reverse, sync::Arc};

use anyhow::Result;
use bytes::Bytes;
use rubicon_archive::{BlockSource, restore_state};
use rubicon_engine::{Application, ShardState};
use rubicon_master::{CertifiedHeader, MasterState, ShardEntry};
use rubicon_replica::{BatchCodec, ShardStore};
use rubicon_store::Store;
use rubicon_types::{Header, ShardId, ShardSet};

use crate::{Sources, branch::Branch};

/// Archived master blocks that are copied too, so that collators can answer for recent payments.
const RECENT_BLOCK_COUNT: u64 = 300;
const MAX_PENDING_BYTES: u64 = 64 << 20;

/// The master height from which a new store gets every surviving block.
fn get_history_height(archived_height: u64) -> u64 {
    archived_height.saturating_sub(RECENT_BLOCK_COUNT - 1)
}

/// No state at or above `master_height` can be assembled.
#[derive(Debug, thiserror::Error)]
#[error("{item} is in no data directory and not in the archive")]
pub(crate) struct MissingData {
    pub master_height: u64,
    item: String,
}

impl MissingData {
    fn for_master_block(master_height: u64) -> Self {
        Self {
            master_height,
            item: format!("master block {master_height}"),
        }
    }

    fn for_shard_block(master_height: u64, header: &Header) -> Self {
        let Header { height, shard, .. } = header;
        let item =
            format!("block {height} of shard {shard}, which master block {master_height} lists,");
        Self {
            master_height,
            item,
        }
    }
}

/// Where a snapshot is.
#[derive(Clone)]
enum SnapshotSource<'a, A: Application> {
    Directory(&'a ShardStore<A>),
    Archive,
    OpeningState,
}

/// The blocks with `headers`, which are newest first, each with the master block that lists it.
struct ListedBlocks<'a, A: Application> {
    sources: &'a Sources<A>,
    headers: &'a [(u64, Header)],
}

impl<A: Application> BlockSource for ListedBlocks<'_, A> {
    type Error = anyhow::Error;

    async fn read_records(&mut self, _first_height: u64) -> Result<Vec<Bytes>> {
        let Some((master_height, header)) = self.headers.split_off_last() else {
            return Ok(Vec::new());
        };
        let record = self.sources.read_record(header).await?;
        Ok(vec![record.ok_or_else(|| {
            MissingData::for_shard_block(*master_height, header)
        })?])
    }
}

/// Verifies all of the data, and writes it if there is an output store.
pub(crate) struct Assembly<'a, A: Application> {
    branch: &'a Branch<'a, A>,
    state: &'a Arc<MasterState>,
    /// Receives the master blocks.
    output: Option<&'a Store>,
    /// The shards to assemble.
    shards: ShardSet,
    /// Indexed by shard. Empty without an output store.
    shard_outputs: Vec<ShardStore<A>>,
}

impl<'a, A: Application> Assembly<'a, A> {
    /// Fails with [`MissingData`] if `branch` cannot continue from `state`.
    pub async fn verify(branch: &'a Branch<'a, A>, state: &'a Arc<MasterState>) -> Result<()> {
        let shards = ShardSet::all(state.config.shard_count());
        let assembly = Self {
            branch,
            state,
            output: None,
            shards,
            shard_outputs: Vec::new(),
        };
        assembly.run(u64::MAX).await
    }

    /// Writes the master chain and `shards` to `store`, with the history above `archived_height`.
    pub async fn write(
        branch: &'a Branch<'a, A>,
        state: &'a Arc<MasterState>,
        store: &'a Store,
        shards: ShardSet,
        archived_height: u64,
    ) -> Result<()> {
        (Self::for_output(branch, state, store, shards))
            .run(get_history_height(archived_height))
            .await
    }

    /// Like [`Self::write`], for one `shard` and a `store` that has its own master chain. The snapshot
    /// comes last, so a store with it has the rest.
    pub async fn add_shard(
        branch: &'a Branch<'a, A>,
        state: &'a Arc<MasterState>,
        store: &'a Store,
        shard: ShardId,
        archived_height: u64,
    ) -> Result<()> {
        let assembly = Self {
            output: None,
            ..Self::for_output(branch, state, store, ShardSet::from_iter([shard]))
        };
        let (codecs, entry) = (assembly.create_codecs(), &state.shards[shard.index()]);
        let accounts = (assembly.restore_shard(&codecs[shard.index()], entry)).await?;
        (assembly.copy_blocks(&codecs, get_history_height(archived_height))).await?;
        store.sync().await?;
        let output = &assembly.shard_outputs[shard.index()];
        output.write_snapshot(&accounts, entry.finalized_at).await?;
        Ok(())
    }

    fn for_output(
        branch: &'a Branch<'a, A>,
        state: &'a Arc<MasterState>,
        store: &'a Store,
        shards: ShardSet,
    ) -> Self {
        let all_shards = ShardSet::all(state.config.shard_count()).iter();
        let shard_outputs = all_shards
            .map(|shard| ShardStore::new(store, &[], shard))
            .collect();
        Self {
            branch,
            state,
            output: Some(store),
            shards,
            shard_outputs,
        }
    }

    fn create_codecs(&self) -> Vec<BatchCodec> {
        Vec::from_iter((self.state.shards.iter()).map(|_| self.branch.sources.create_codec()))
    }

    async fn run(&self, history_height: u64) -> Result<()> {
        let codecs = self.create_codecs();
        for shard in self.shards.iter() {
            let entry = &self.state.shards[shard.index()];
            let accounts = self.restore_shard(&codecs[shard.index()], entry).await?;
            if let Some(output) = self.shard_outputs.get(shard.index()) {
                output.write_snapshot(&accounts, entry.finalized_at).await?;
            }
        }
        self.copy_blocks(&codecs, history_height).await
    }

    /// Copies the master blocks that a shard may still read, which are required. It also copies
    /// whatever survives from `history_height`.
    async fn copy_blocks(&self, codecs: &[BatchCodec], history_height: u64) -> Result<()> {
        let last_height = self.state.height;
        let required_height = self.state.retain_from_master_height().min(last_height);
        for height in required_height.min(history_height).max(1)..=last_height {
            let Some(block) = self.branch.read_block(height).await? else {
                anyhow::ensure!(
                    height < required_height,
                    MissingData::for_master_block(height)
                );
                continue;
            };
            // The next epoch's start consists of that finalization.
            anyhow::ensure!(
                block.block.epoch_end.is_none()
                    || !(self.branch.sources.notarized_blocks).contains_key(&block.block.hash()),
                MissingData {
                    master_height: height,
                    item: format!(
                        "the finalization of master block {height}, which ends its epoch,"
                    ),
                }
            );
            for certified in &block.block.headers {
                if self.shards.contains(certified.header.shard) {
                    let codec = &codecs[certified.header.shard.index()];
                    self.copy_shard_block(codec, height, certified).await?;
                }
            }
            if let Some(store) = self.output {
                let block = self.branch.prove_block(block, last_height).await?;
                rubicon_consensus::append_final_block(store, &block);
                if height == last_height {
                    rubicon_consensus::append_checkpoint(store, block, self.state.clone());
                }
                if store.pending_bytes() > MAX_PENDING_BYTES {
                    store.sync().await?;
                }
            }
        }
        Ok(())
    }

    /// Copies the block or, failing that, the slices of it that their destinations may still read.
    async fn copy_shard_block(
        &self,
        codec: &BatchCodec,
        master_height: u64,
        certified: &CertifiedHeader,
    ) -> Result<()> {
        let (sources, header) = (self.branch.sources, &certified.header);
        let output = self.shard_outputs.get(header.shard.index());
        if let Some(block) = sources.read_shard_block(codec, header).await? {
            if let Some(output) = output {
                output.append_final_block(block, master_height, certified);
            }
            return Ok(());
        }
        let is_in_flight = |destination: &ShardId| {
            self.state.shards[destination.index()]
                .header
                .retain_from_master_height
                <= master_height
        };
        for destination in header.destinations.iter().filter(is_in_flight) {
            let slice = sources.read_slice(header, destination).await;
            let slice = slice.ok_or_else(|| MissingData::for_shard_block(master_height, header))?;
            if let Some(output) = output {
                output.append_slice(header.height, destination, &slice);
            }
        }
        Ok(())
    }

    /// Applies the blocks up to `entry` to the newest snapshot that they descend from. `codec` learns the accounts.
    async fn restore_shard(
        &self,
        codec: &BatchCodec,
        entry: &ShardEntry,
    ) -> Result<ShardState<A::Executor>> {
        let shard = entry.header.shard;
        // The shard's headers in the master blocks above `master_height`, newest first.
        let (mut headers, mut master_height) = (Vec::new(), entry.finalized_at);
        for (height, source) in self.list_snapshots(&entry.header).await? {
            let block_count = (entry.header.height - height) as usize;
            while headers.len() < block_count {
                let listed = self.branch.read_headers(master_height).await?;
                let listed = listed.ok_or_else(|| MissingData::for_master_block(master_height))?;
                let own = listed
                    .into_iter()
                    .rev()
                    .filter(|header| header.shard == shard);
                headers.extend(own.map(|header| (master_height, header)));
                master_height -= 1;
            }
            let headers = &headers[..block_count];
            let expected_hash = headers
                .last()
                .map_or(entry.header_hash, |(_, header)| header.parent_hash);
            if let Some(state) = self.read_snapshot(shard, height, source).await?
                && state.final_header().hash() == expected_hash
            {
                let sources = self.branch.sources;
                let source = &mut ListedBlocks { sources, headers };
                let state = restore_state(state, source, None).await??;
                codec.add_accounts(&state);
                return Ok(state);
            }
        }
        Err(MissingData {
            master_height: 0,
            item: format!("a snapshot of shard {shard}"),
        }
        .into())
    }

    /// The saved states of the shard up to the height of `tip`, newest first.
    async fn list_snapshots(&self, tip: &Header) -> Result<Vec<(u64, SnapshotSource<'a, A>)>> {
        let (sources, mut snapshots) = (self.branch.sources, Vec::new());
        for directory in &sources.directories {
            let source = SnapshotSource::Directory(&directory.shards[tip.shard.index()]);
            let heights = directory.shards[tip.shard.index()].list_saved_heights(tip.height);
            snapshots.extend(heights.into_iter().map(|height| (height, source.clone())));
        }
        let heights = sources
            .read_archive(async |archive| archive.list_snapshots(tip.shard).await)
            .await?;
        snapshots.extend(
            heights
                .into_iter()
                .map(|height| (height, SnapshotSource::Archive)),
        );
        snapshots.push((0, SnapshotSource::OpeningState));
        snapshots.retain(|(height, _)| *height <= tip.height);
        snapshots.sort_by_key(|(height, _)| Reverse(*height));
        Ok(snapshots)
    }

    async fn read_snapshot(
        &self,
        shard: ShardId,
        height: u64,
        source: SnapshotSource<'_, A>,
    ) -> Result<Option<ShardState<A::Executor>>> {
        let sources = self.branch.sources;
        match source {
            SnapshotSource::Directory(store) => Ok(store
                .restore_state(height, || sources.load_opening_state(shard))
                .await),
            SnapshotSource::Archive => {
                sources
                    .read_archive(async |archive| archive.read_snapshot(shard, height).await)
                    .await
            }
            SnapshotSource::OpeningState => Ok(sources.load_opening_state(shard)),
        }
    }
}
