//! Shard snapshots in the archive, and states restored from them.

use std::{cmp::Reverse, collections::VecDeque, ops::RangeInclusive};

use rubicon_engine::{Application, ShardState};
use rubicon_types::{Header, ShardId};

use crate::{
    Archive, ArchiveError, ArchiveReader, Result, error::ignore_invalid, object::encode_object,
    shard_blocks::describe_block, stream::format_epoch_directory,
};

/// Names a snapshot object.
#[derive(Clone, Copy)]
pub(crate) struct SnapshotId {
    pub epoch: u32,
    pub shard: ShardId,
    pub height: u64,
    /// The master block that made block `height` final; 0 for the opening state.
    pub master_height: u64,
}

impl SnapshotId {
    pub fn format_name(self) -> String {
        let directory = format_directory(self.epoch, self.shard);
        format!("{directory}/{:012}-{:012}", self.height, self.master_height)
    }

    fn parse_name(epoch: u32, shard: ShardId, name: &str) -> Option<Self> {
        let (height, master_height) = name.split_once('-')?;
        Some(Self {
            epoch,
            shard,
            height: height.parse().ok()?,
            master_height: master_height.parse().ok()?,
        })
    }
}

fn format_directory(epoch: u32, shard: ShardId) -> String {
    format!("{}/shard-{shard}/snapshots", format_epoch_directory(epoch))
}

impl Archive {
    /// Stores a verified state `snapshot`, unless it exists and is intact.
    pub(crate) async fn write_snapshot(&self, id: SnapshotId, snapshot: &[u8]) -> Result<()> {
        self.create_or_repair_object::<Vec<u8>>(&id.format_name(), encode_object(snapshot))
            .await
            .map(drop)
    }

    pub(crate) async fn read_snapshot_bytes(&self, id: SnapshotId) -> Result<Option<Vec<u8>>> {
        self.read_value(&id.format_name()).await
    }

    /// The size of a snapshot, if it exists and its checksum is right.
    pub(crate) async fn check_snapshot(&self, id: SnapshotId) -> Result<Option<u64>> {
        let bytes = ignore_invalid(self.read_snapshot_bytes(id).await)?;
        Ok(bytes.map(|bytes| bytes.len() as u64))
    }
}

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
        mut state: ShardState<A::Executor>,
        id: SnapshotId,
        target: &Header,
    ) -> Result<Option<ShardState<A::Executor>>> {
        let engine = self.create_engine(&self.verifier().latest_epoch().config, target.shard);
        let mut descendants = self.list_descendants(id, target);
        while let Some(header) = descendants.read_next_header().await? {
            let Some(block) = self.read_shard_block(&header).await? else {
                return Ok(None);
            };
            (engine.apply_block(&mut state, &block))
                .map_err(|error| ArchiveError::new_invalid(describe_block(&header), error))?;
            state.finalize_oldest();
        }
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
        let Some(bytes) = self.archive().read_snapshot_bytes(id).await? else {
            return Ok(None);
        };
        let state = ShardState::<A::Executor>::from_snapshot(&bytes)
            .map_err(|error| ArchiveError::new_invalid(id.format_name(), error))?;
        let header = state.final_header();
        let is_final = match id.height {
            0 => *header == self.genesis().get_header(id.shard),
            _ => self
                .read_master_block(id.master_height)
                .await?
                .is_some_and(|block| block.headers.contains(header)),
        };
        Ok((is_final && (header.shard, header.height) == (id.shard, id.height)).then_some(state))
    }

    /// Lists the snapshots of `shard` that no epoch start has cut off, newest first.
    pub(crate) async fn list_snapshot_ids(&self, shard: ShardId) -> Result<Vec<SnapshotId>> {
        self.read_epoch_starts().await?;
        let mut ids: Vec<SnapshotId> = Vec::new();
        for epoch in self.verifier().iter_restart_epochs().collect::<Vec<_>>() {
            ids.retain(|id| id.master_height <= epoch.parent_height);
            let names = self
                .archive()
                .list_objects(&format_directory(epoch.number(), shard))
                .await?;
            ids.extend(
                names
                    .iter()
                    .filter_map(|name| SnapshotId::parse_name(epoch.number(), shard, name)),
            );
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
