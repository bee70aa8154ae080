//! What `rubicon upgrade` stores: the last blocks of an earlier protocol version, which no replica
//! keeps, and the blocks that it has built. So an archiver never has to fetch an old block.

use std::sync::Arc;

use bytes::Bytes;
use rubicon_engine::Application;
use rubicon_master::{FinalMasterBlock, MasterState, ShardEntry};
use rubicon_types::ShardId;

use crate::{
    Archive, ArchiveReader, Result,
    master_blocks::{FullEntry, MASTER_STREAM},
    progress::{ArchiveProgress, ShardProgress},
    shard_blocks::{ShardObject, format_block_stream},
    stream::{Stream, StreamWriter},
};

/// The progress marker from which the archivers continue. No process has this name.
const MARKER_NAME: &str = "rubicon-upgrade";

impl Archive {
    /// Like [`import_master_blocks`](Self::import_master_blocks), for the heights and encodings of
    /// blocks of `shard`, in any format. Idle blocks may be left out.
    pub async fn import_shard_blocks(
        &self,
        epoch: u32,
        shard: ShardId,
        blocks: &[(u64, Bytes)],
    ) -> Result<()> {
        StreamWriter::new(Stream::new(self, epoch, &format_block_stream(shard)))
            .append_entries::<ShardObject>(blocks)
            .await
    }
}

impl<A: Application> ArchiveReader<A> {
    /// Stores the `blocks` of an upgrade with the `state` after them, the verifier's epoch starts, and a
    /// progress marker. The shard blocks that they list, and all earlier blocks, must have been imported.
    pub async fn complete_upgrade(
        &self,
        blocks: &[Arc<FinalMasterBlock>],
        state: &Arc<MasterState>,
    ) -> Result<()> {
        let epoch = state.config.epoch;
        let create_entry = |block: &Arc<FinalMasterBlock>| FullEntry {
            block: block.clone(),
            state: (block.block.height == state.height).then(|| state.clone()),
        };
        StreamWriter::new(Stream::new(self.archive(), epoch, MASTER_STREAM))
            .append_master_entries(&Vec::from_iter(blocks.iter().map(create_entry)))
            .await?;
        self.write_epoch_starts(state.height).await?;
        let describe_shard = |ShardEntry { header, .. }: &ShardEntry| {
            let progress = ShardProgress {
                height: header.height,
                replay_message_count: None,
            };
            (header.shard, progress)
        };
        let progress = ArchiveProgress {
            epoch,
            master_height: state.height,
            master_hash: Some(state.block_hash),
            shards: state.shards.iter().map(describe_shard).collect(),
        };
        self.archive().write_progress(MARKER_NAME, &progress).await
    }
}
