//! The archive's newest master block, according to its objects.
//!
//! The progress markers can be lower: blocks are written before the marker, and a restore in place
//! resets the markers but deletes no object.

use std::{ops::RangeInclusive, sync::Arc};

use futures::{StreamExt, stream};
use rubicon_engine::Application;

use crate::{
    ArchiveError, ArchiveReader, ArchivedMasterBlock, Result,
    error::ignore_invalid,
    master_blocks::{MASTER_STREAM, MasterObject},
    stream::{DIRECTORY_HEIGHTS, ObjectName, Stream, StreamObject},
};

/// The name of a primary object does not say where it ends, so every one near the tip is read.
const MAX_CONCURRENT_READS: usize = 16;

/// The last height of the master object `name`, or any height below `min_height` if it ends there.
async fn read_last_height(stream: &Stream, name: &ObjectName, min_height: u64) -> Result<u64> {
    let max_height = *name.get_height_range().end();
    if !name.is_primary() || max_height < min_height {
        return Ok(max_height);
    }
    let object = stream.read_object::<MasterObject>(name).await?;
    Ok(object
        .and_then(|object| object.list_heights().pop())
        .unwrap_or(0))
}

impl<A: Application> ArchiveReader<A> {
    /// The highest master block that no epoch start has dropped. A damaged object above it is an
    /// error, unless `skips_damaged_objects`, which also skips the blocks whose epoch start is
    /// missing. The archive must be opened directly.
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
                let (stream, names) = (&stream, stream.list_names(directory_height).await?);
                let min_height = get_min_height(&tip);
                let mut objects = stream::iter(names.into_iter().rev())
                    .map(|name| async move {
                        let last_height = read_last_height(stream, &name, min_height).await;
                        (name.first_height, last_height)
                    })
                    .buffered(MAX_CONCURRENT_READS);
                while let Some((first_height, last_height)) = objects.next().await {
                    let min_height = get_min_height(&tip);
                    let mut result = match last_height {
                        Ok(last_height) => {
                            let heights = first_height.max(min_height)..=last_height;
                            self.find_last_block(heights, !skips_damaged_objects).await
                        }
                        // A damaged object is taken to end below a block of another object.
                        Err(ArchiveError::Invalid { .. }) if first_height < min_height => Ok(None),
                        Err(error) => Err(error),
                    };
                    if skips_damaged_objects {
                        result = ignore_invalid(result);
                    }
                    tip = result?.or(tip);
                }
            }
        }
        Ok(tip)
    }

    /// The highest block in `heights`.
    async fn find_last_block(
        &self,
        heights: RangeInclusive<u64>,
        derives_starts: bool,
    ) -> Result<Option<Arc<ArchivedMasterBlock>>> {
        for height in heights.rev() {
            if derives_starts {
                self.derive_epoch_starts(height).await?;
            }
            if let Some(block) = self.read_master_block(height).await? {
                return Ok(Some(block));
            }
        }
        Ok(None)
    }

    /// Takes the starts that master block `height` needs from the last blocks of the earlier epochs.
    /// A copy of a running archive can have a reconfiguration's blocks, and lack its directory.
    async fn derive_epoch_starts(&self, height: u64) -> Result<()> {
        let (known_epoch, mut last_blocks) = (self.verifier().latest_epoch().number(), Vec::new());
        for ancestor_height in (1..=height).rev() {
            let Some((block, _)) = self.find_unverified_block(ancestor_height).await? else {
                return Ok(());
            };
            last_blocks.extend(
                (block.full)
                    .filter(|full| ancestor_height < height && full.block.epoch_end.is_some()),
            );
            if block.summary.epoch <= known_epoch {
                break;
            }
        }
        last_blocks.iter().rev().try_for_each(|block| {
            let name = format!("archived master block {}", block.block.height);
            (self.verifier().add_epoch_end(block))
                .map_err(|error| ArchiveError::new_invalid(name, error))
        })
    }
}
