//! States restored from the archive's snapshots and blocks.

use std::{cmp::Reverse, collections::VecDeque, ops::RangeInclusive, pin::pin, sync::Arc};

use bytes::Bytes;
use futures::TryStreamExt;
use rubicon_engine::{Application, ShardState, StateImport};
use rubicon_store::AddressFile;
use rubicon_types::{Header, ShardId};

use crate::{
    ArchiveError, ArchiveReader, BlockSource, Result, restore_state,
    shard_blocks::describe_block,
    snapshot_objects::{SnapshotId, SnapshotObject},
};

impl<A: Application> ArchiveReader<A> {
    /// The heights of the snapshots of `shard`, ascending. The opening state has height 0.
    pub async fn list_snapshots(&self, shard: ShardId) -> Result<Vec<u64>> {
        let mut heights: Vec<_> = self
            .list_snapshot_ids(shard)
            .await?
            .iter()
            .rev()
            .map(|id| id.height)
            .collect();
        heights.dedup();
        Ok(heights)
    }

    /// The state of `shard` after its final block at `height`, if that has a snapshot.
    pub async fn read_snapshot(
        &self,
        shard: ShardId,
        height: u64,
    ) -> Result<Option<ShardState<A::Executor>>> {
        for id in self.list_snapshot_ids(shard).await? {
            if id.height == height
                && let Some(state) = self.load_snapshot(id).await?
            {
                return Ok(Some(state));
            }
        }
        Ok(None)
    }

    /// The state after the block with the final `header`: the newest intact snapshot up to it, with
    /// the account changes of the later blocks. `None` if the archive lacks any of these.
    pub async fn restore_state(&self, header: &Header) -> Result<Option<ShardState<A::Executor>>> {
        let mut result = Ok(None);
        for id in self.list_snapshot_ids(header.shard).await? {
            if id.height <= header.height {
                match self.load_snapshot(id).await {
                    Ok(Some(state)) => return self.apply_blocks(state, id, header).await,
                    Ok(None) => {}
                    Err(error @ ArchiveError::Invalid { .. }) => result = Err(error),
                    Err(error) => return Err(error),
                }
            }
        }
        result
    }

    /// Advances `state` to `target` with the blocks after its snapshot `id`.
    async fn apply_blocks(
        &self,
        state: ShardState<A::Executor>,
        id: SnapshotId,
        target: &Header,
    ) -> Result<Option<ShardState<A::Executor>>> {
        let mut descendants = self.list_descendants(id, target);
        let state = (restore_state(state, &mut descendants, None).await?)
            .map_err(|error| ArchiveError::new_invalid(describe_block(target), error))?;
        Ok((state.final_header() == target).then_some(state))
    }

    pub(crate) fn list_descendants(&self, id: SnapshotId, target: &Header) -> Descendants<'_, A> {
        Descendants {
            reader: self,
            shard: id.shard,
            heights: id.height + 1..=target.height,
            next_master_height: id.master_height.max(1),
            headers: VecDeque::new(),
        }
    }

    /// Returns `None` if the snapshot is old, or its block is not in the archived master chain.
    async fn load_snapshot(&self, id: SnapshotId) -> Result<Option<ShardState<A::Executor>>> {
        if self.is_old_height(id.master_height) {
            return Ok(None);
        }
        let describe =
            |error: &dyn std::fmt::Display| ArchiveError::new_invalid(id.format_name(), error);
        let manifest = match self.archive().read_snapshot_object(id).await? {
            Some(SnapshotObject::Manifest(manifest)) => manifest,
            Some(SnapshotObject::Old(_)) => return Err(describe(&"it is not a manifest")),
            None => return Ok(None),
        };
        let header = manifest.header();
        let is_final = match id.height {
            0 => *header == self.genesis().get_header(id.shard),
            _ => self
                .read_master_block(id.master_height)
                .await?
                .is_some_and(|block| block.headers.contains(header)),
        };
        if !is_final || (header.shard, header.height) != (id.shard, id.height) {
            return Ok(None);
        }
        let import = StateImport::new(*manifest.clone(), Arc::new(AddressFile::create_temporary()));
        let mut chunks =
            pin!((self.archive()).stream_chunks(id, &manifest, import.list_missing_chunks()));
        while let Some((chunk_id, bytes)) = chunks.try_next().await? {
            // The chunk is verified, so only the temporary file can fail.
            (import.add_chunk(chunk_id, &bytes))
                .map_err(|error| ArchiveError::Unavailable(error.to_string()))?;
        }
        import.finish().map(Some).map_err(|error| describe(&error))
    }

    /// Lists the snapshots of `shard` that no epoch start has cut off, newest first.
    pub(crate) async fn list_snapshot_ids(&self, shard: ShardId) -> Result<Vec<SnapshotId>> {
        self.read_epoch_starts().await?;
        let mut ids: Vec<SnapshotId> = Vec::new();
        for epoch in self.verifier().iter_restart_epochs().collect::<Vec<_>>() {
            ids.retain(|id| id.master_height <= epoch.parent_height);
            ids.extend(self.archive().list_snapshots(epoch.number(), shard).await?);
        }
        ids.sort_by_key(|id| Reverse(id.height));
        Ok(ids)
    }
}

/// Reads the final headers after a snapshot from the archived master blocks.
pub(crate) struct Descendants<'a, A> {
    reader: &'a ArchiveReader<A>,
    shard: ShardId,
    /// The heights that have not been returned.
    heights: RangeInclusive<u64>,
    next_master_height: u64,
    headers: VecDeque<Header>,
}

impl<A: Application> Descendants<'_, A> {
    /// Returns `None` after the last header, and at a missing master block.
    pub async fn read_next_header(&mut self) -> Result<Option<Header>> {
        let Some(height) = self.heights.next() else {
            return Ok(None);
        };
        while self.headers.is_empty() {
            let Some(block) = self
                .reader
                .read_master_block(self.next_master_height)
                .await?
            else {
                return Ok(None);
            };
            let is_later = |header: &&Header| header.shard == self.shard && header.height >= height;
            self.headers
                .extend(block.headers.iter().filter(is_later).cloned());
            self.next_master_height += 1;
        }
        Ok(self.headers.pop_front())
    }
}

impl<A: Application> BlockSource for Descendants<'_, A> {
    type Error = ArchiveError;

    async fn read_records(&mut self, _first_height: u64) -> Result<Vec<Bytes>> {
        let Some(header) = self.read_next_header().await? else {
            return Ok(Vec::new());
        };
        let block = self.reader.read_shard_block(&header).await?;
        Ok(Vec::from_iter(block.map(|block| block.record.clone())))
    }
}
