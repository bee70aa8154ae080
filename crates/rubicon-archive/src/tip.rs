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
    stream::{DIRECTORY_HEIGHTS, ObjectName, Stream, StreamObject},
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
            for directory_height in stream.list_directory_heights().await? {
                let get_min_height = |tip: &Option<Arc<ArchivedMasterBlock>>| {
                    tip.as_ref().map_or(1, |tip| tip.summary.height + 1)
                };
                if directory_height + 2 * DIRECTORY_HEIGHTS <= get_min_height(&tip) {
                    break;
                }
                for name in stream.list_names(directory_height).await?.into_iter().rev() {
                    let mut result = self
                        .find_last_block(&stream, &name, get_min_height(&tip))
                        .await;
                    if skips_damaged_objects {
                        result = ignore_invalid(result);
                    }
                    tip = result?.or(tip);
                }
            }
        }
        Ok(tip)
    }

    /// The highest block from `min_height` within the range of the object `name`.
    async fn find_last_block(
        &self,
        stream: &Stream,
        name: &ObjectName,
        min_height: u64,
    ) -> Result<Option<Arc<ArchivedMasterBlock>>> {
        let (first_height, mut last_height) = name.get_height_range().into_inner();
        if name.last_height.is_none() && last_height >= min_height {
            let mut result = stream.read_object::<MasterObject>(name).await;
            // A damaged legacy object is taken to end below a block of another object.
            if first_height < min_height {
                result = ignore_invalid(result);
            }
            last_height = result?
                .and_then(|object| object.list_heights().pop())
                .unwrap_or(0);
        }
        for height in (first_height.max(min_height)..=last_height).rev() {
            if let Some(block) = self.read_master_block(height).await? {
                return Ok(Some(block));
            }
        }
        Ok(None)
    }
}
