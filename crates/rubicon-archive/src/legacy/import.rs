//! Stores the old blocks that an earlier release left unarchived: those in the replicas' logs, which
//! `rubicon upgrade` reads, and those in the database of a 0.3.0 indexer. That has traces in place of
//! commit records, and may have gaps.

use bytes::Bytes;
use rubicon_engine::Application;
use rubicon_legacy::master::FinalBlock;
use rubicon_types::{Header, ShardId};

use super::master_blocks::OldMasterObject;
use crate::{
    Archive, ArchiveReader, Result,
    master_blocks::MASTER_STREAM,
    shard_blocks::ShardObject,
    stream::{Stream, StreamWriter},
};

/// No archiver runs in this epoch, so its directory holds only imported history.
pub(crate) const IMPORT_EPOCH: u32 = 0;

pub(crate) fn format_trace_stream(shard: ShardId) -> String {
    format!("shard-{shard}/traces")
}

impl Archive {
    /// Durably stores verified master blocks, in ascending order, in the directory of the restart
    /// epoch `epoch`. Idempotent. Through the archivers, one call takes up to 60 MiB.
    pub async fn import_master_blocks(&self, epoch: u32, blocks: &[FinalBlock]) -> Result<()> {
        let mut writer = StreamWriter::new(Stream::new(self, epoch, MASTER_STREAM));
        let is_child =
            |parent: &FinalBlock, child: &FinalBlock| parent.block.height + 1 == child.block.height;
        for run in Vec::from_iter(blocks.chunk_by(is_child)) {
            writer.append_entries::<OldMasterObject>(run).await?;
        }
        Ok(())
    }

    /// Like [`import_master_blocks`](Self::import_master_blocks), for the heights and traces of
    /// blocks of `shard`. Idle blocks may be left out, but one call must not span a gap.
    pub async fn import_traces(&self, shard: ShardId, traces: &[(u64, Bytes)]) -> Result<()> {
        let stream = Stream::new(self, IMPORT_EPOCH, &format_trace_stream(shard));
        StreamWriter::new(stream)
            .append_entries::<ShardObject>(traces)
            .await
    }
}

impl<A: Application> ArchiveReader<A> {
    /// The imported trace of the block with `header`. The caller checks it against `header`.
    pub async fn read_imported_trace(&self, header: &Header) -> Result<Option<Bytes>> {
        self.apply_damage_policy(self.read_trace_entry(header).await)
    }

    /// Like [`Self::read_imported_trace`], but a damaged object is always an error.
    pub(crate) async fn read_trace_entry(&self, header: &Header) -> Result<Option<Bytes>> {
        match header.epoch {
            IMPORT_EPOCH => {
                let stream = format_trace_stream(header.shard);
                (self.read_shard_entry(IMPORT_EPOCH, stream, header.height, |_| true)).await
            }
            _ => Ok(None),
        }
    }
}
