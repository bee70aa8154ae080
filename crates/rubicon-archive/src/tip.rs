//! The archive's newest master block, according to its objects.
//!
//! The progress markers can be lower: blocks are written before the marker, and a restore in place
//! resets the markers but deletes no object.

use std::sync::Arc;

use rubicon_engine::Application;

use crate::{
    ArchiveReader, ArchivedMasterBlock, Result,
    error::ignore_invalid,
    master_blocks::{MASTER_STREAM, MasterObject},
    stream::{DIRECTORY_HEIGHTS, Stream, StreamObject},
};

impl<A: Application> ArchiveReader<A> {
    /// The highest master block that no epoch start has dropped. A damaged object above it is an
    /// error, unless `skips_damaged_objects`. The archive must be opened directly.
    pub async fn read_tip(
        &self,
        skips_damaged_objects: bool,
    ) -> Result<Option<Arc<ArchivedMasterBlock>>> {
        self.read_epoch_starts().await?;
        let mut tip: Option<Arc<ArchivedMasterBlock>> = None;
        let epochs = Vec::from_iter(
            self.verifier()
                .iter_restart_epochs()
                .map(|epoch| epoch.number()),
        );
        for epoch in epochs.into_iter().rev() {
            let stream = Stream::new(self.archive(), epoch, MASTER_STREAM);
            'stream: for directory_height in stream.list_directory_heights().await? {
                let first_heights = stream.list_first_heights(directory_height).await?;
                for first_height in first_heights.into_iter().rev() {
                    let min_height = tip.as_ref().map_or(1, |tip| tip.summary.height + 1);
                    if first_height + DIRECTORY_HEIGHTS <= min_height {
                        break 'stream;
                    }
                    let mut result = self
                        .find_last_block(&stream, first_height, min_height)
                        .await;
                    if skips_damaged_objects {
                        result = ignore_invalid(result);
                    }
                    let block = result?;
                    let is_done = block.is_some() || first_height <= min_height;
                    tip = block.or(tip);
                    if is_done {
                        break 'stream;
                    }
                }
            }
        }
        Ok(tip)
    }

    /// The highest block from `min_height` within the range of the object at `first_height`.
    async fn find_last_block(
        &self,
        stream: &Stream,
        first_height: u64,
        min_height: u64,
    ) -> Result<Option<Arc<ArchivedMasterBlock>>> {
        let object = stream.read_object::<MasterObject>(Some(first_height), min_height);
        let last_height = (object.await?).map_or(0, |(_, object)| object.get_last_height());
        for height in (first_height.max(min_height)..=last_height).rev() {
            if let Some(block) = self.read_master_block(height).await? {
                return Ok(Some(block));
            }
        }
        Ok(None)
    }
}
