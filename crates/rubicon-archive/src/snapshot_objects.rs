//! The objects of a snapshot: its manifest, and one for each chunk.
//!
//! A chunk's name holds its hash, so the snapshots of one epoch share the chunks that are equal. A
//! snapshot of an earlier release is one object.

use std::{collections::BTreeSet, pin::pin};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rubicon_engine::{ChunkId, Column, Manifest};
use rubicon_types::{ByteReader, Header, ShardId};

use crate::{
    Archive, ArchiveError, Result, error::ignore_invalid, object::encode_object,
    stream::format_epoch_directory,
};

const MAX_CONCURRENT_CHUNKS: usize = 8;

/// Names a snapshot.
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
        let directory = format_directory(self.epoch, self.shard, "snapshots");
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

    fn format_chunk_name(self, manifest: &Manifest, id: ChunkId) -> String {
        let directory = format_directory(self.epoch, self.shard, "chunks");
        let hash = manifest.get_chunk_hash(id).expect("the manifest lists it");
        let column = match id.column {
            Column::Accounts => "accounts",
            Column::Addresses => "addresses",
            Column::Index => "index",
        };
        format!("{directory}/{column}-{:06}-{hash}", id.number)
    }
}

fn format_directory(epoch: u32, shard: ShardId, kind: &str) -> String {
    format!("{}/shard-{shard}/{kind}", format_epoch_directory(epoch))
}

/// The content of the object that [`SnapshotId`] names.
pub(crate) enum SnapshotObject {
    Manifest(Box<Manifest>),
    /// A whole state of protocol version 1 to 4.
    Old(Vec<u8>),
}

impl Archive {
    pub(crate) async fn list_snapshots(
        &self,
        epoch: u32,
        shard: ShardId,
    ) -> Result<Vec<SnapshotId>> {
        let names = (self.list_objects(&format_directory(epoch, shard, "snapshots"))).await?;
        let parse_name = |name: &String| SnapshotId::parse_name(epoch, shard, name);
        Ok(names.iter().filter_map(parse_name).collect())
    }

    /// Stores the snapshot with the final `manifest`, and repairs what exists of it.
    ///
    /// `read_chunks` gets the chunks that the archive lacks, and yields their verified bytes in that
    /// order. Returns `false` if it ends early; a later call then needs only the rest. The chunks in
    /// `intact_names` are not checked again, and it gains those that were.
    pub(crate) async fn write_snapshot<S: Stream<Item = Bytes>>(
        &self,
        id: SnapshotId,
        manifest: &Manifest,
        intact_names: &mut BTreeSet<String>,
        read_chunks: impl FnOnce(Vec<ChunkId>) -> S,
    ) -> Result<bool> {
        let format_name = |chunk_id| id.format_chunk_name(manifest, chunk_id);
        let unchecked_ids = Vec::from_iter(
            (manifest.list_chunks())
                .filter(|chunk_id| !intact_names.contains(&format_name(*chunk_id))),
        );
        let check_chunk = |chunk_id| async move {
            let stored = ignore_invalid(self.read_chunk(id, manifest, chunk_id).await)?;
            Ok::<_, ArchiveError>((chunk_id, stored.is_some()))
        };
        let mut checks =
            (stream::iter(unchecked_ids).map(check_chunk)).buffered(MAX_CONCURRENT_CHUNKS);
        let mut missing_ids = Vec::new();
        while let Some((chunk_id, is_intact)) = checks.try_next().await? {
            match is_intact {
                true => drop(intact_names.insert(format_name(chunk_id))),
                false => missing_ids.push(chunk_id),
            }
        }
        let write_chunk = |(chunk_id, bytes): (ChunkId, Bytes)| async move {
            (self.replace_object(&format_name(chunk_id), encode_object(&bytes[..]))).await
        };
        let chunks = stream::iter(missing_ids.clone()).zip(read_chunks(missing_ids.clone()));
        let written: Vec<()> = (chunks.map(write_chunk))
            .buffer_unordered(MAX_CONCURRENT_CHUNKS)
            .try_collect()
            .await?;
        if written.len() < missing_ids.len() {
            return Ok(false);
        }
        self.write_snapshot_object(id, &manifest.encode()).await?;
        Ok(true)
    }

    /// Stores a manifest or a verified old state, unless it exists and is intact.
    pub(crate) async fn write_snapshot_object(&self, id: SnapshotId, bytes: &[u8]) -> Result<()> {
        self.create_or_repair_object::<Vec<u8>>(&id.format_name(), encode_object(bytes))
            .await
            .map(drop)
    }

    /// Copies a snapshot from `source`, if that has all of it.
    pub(crate) async fn copy_snapshot(&self, source: &Self, id: SnapshotId) -> Result<()> {
        match ignore_invalid(source.read_snapshot_object(id).await)? {
            Some(SnapshotObject::Manifest(manifest)) => {
                let read_chunks = |chunk_ids| {
                    (source.stream_chunks(id, &manifest, chunk_ids)).scan((), |(), chunk| {
                        let bytes = chunk.inspect_err(ArchiveError::report_failure).ok();
                        std::future::ready(bytes.map(|(_, bytes)| bytes.into()))
                    })
                };
                (self
                    .write_snapshot(id, &manifest, &mut BTreeSet::new(), read_chunks)
                    .await)
                    .map(drop)
            }
            Some(SnapshotObject::Old(bytes)) => self.write_snapshot_object(id, &bytes).await,
            None => Ok(()),
        }
    }

    /// The caller checks that the header in the result is final.
    pub(crate) async fn read_snapshot_object(
        &self,
        id: SnapshotId,
    ) -> Result<Option<SnapshotObject>> {
        let Some(bytes) = self.read_value::<Vec<u8>>(&id.format_name()).await? else {
            return Ok(None);
        };
        let prefix = Header::read_prefix(&mut ByteReader::new(&bytes), "snapshot");
        if !prefix.is_ok_and(|(header, _)| !header.format.is_old()) {
            return Ok(Some(SnapshotObject::Old(bytes)));
        }
        let manifest = Manifest::decode(&bytes)
            .map_err(|error| ArchiveError::new_invalid(id.format_name(), error))?;
        Ok(Some(SnapshotObject::Manifest(manifest.into())))
    }

    /// Yields the verified chunks with `chunk_ids`, in that order. A missing one is invalid.
    pub(crate) fn stream_chunks<'a>(
        &'a self,
        id: SnapshotId,
        manifest: &'a Manifest,
        chunk_ids: Vec<ChunkId>,
    ) -> impl Stream<Item = Result<(ChunkId, Vec<u8>)>> + 'a {
        let read_chunk = move |chunk_id| async move {
            let describe =
                || ArchiveError::new_invalid(id.format_name(), format!("{chunk_id} is missing"));
            let bytes = self.read_chunk(id, manifest, chunk_id).await?;
            Ok((chunk_id, bytes.ok_or_else(describe)?))
        };
        (stream::iter(chunk_ids).map(read_chunk)).buffered(MAX_CONCURRENT_CHUNKS)
    }

    async fn read_chunk(
        &self,
        id: SnapshotId,
        manifest: &Manifest,
        chunk_id: ChunkId,
    ) -> Result<Option<Vec<u8>>> {
        let name = id.format_chunk_name(manifest, chunk_id);
        let bytes = self.read_value::<Vec<u8>>(&name).await?;
        (bytes
            .iter()
            .try_for_each(|bytes| manifest.verify_chunk(chunk_id, bytes)))
        .map_err(|error| ArchiveError::new_invalid(format!("archive object {name}"), error))?;
        Ok(bytes)
    }

    /// Whether a snapshot exists and is intact. It awaits `pace_reads` with the size of each object.
    pub(crate) async fn check_snapshot<F: Future<Output = ()>>(
        &self,
        id: SnapshotId,
        mut pace_reads: impl FnMut(u64) -> F,
    ) -> Result<bool> {
        let manifest = match ignore_invalid(self.read_snapshot_object(id).await)? {
            Some(SnapshotObject::Manifest(manifest)) => manifest,
            Some(SnapshotObject::Old(bytes)) => {
                pace_reads(bytes.len() as u64).await;
                return Ok(true);
            }
            None => return Ok(false),
        };
        let mut chunks = pin!(self.stream_chunks(id, &manifest, manifest.list_chunks().collect()));
        while let Some(chunk) = chunks.next().await {
            match ignore_invalid(chunk.map(Some))? {
                Some((_, bytes)) => pace_reads(bytes.len() as u64).await,
                None => return Ok(false),
            }
        }
        Ok(true)
    }
}
