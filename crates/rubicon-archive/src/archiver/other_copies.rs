//! Refills what the replicas have pruned from the other copies of the archive.
//!
//! Each copy is written independently, so their objects differ. A scrubber copies the objects that
//! may hold a missing block, and then reads its own copy again.

use std::{
    ops::Range,
    sync::atomic::{AtomicBool, Ordering},
};

use rubicon_engine::Application;
use rubicon_types::{ApprovedEpochStart, Header, ShardId};

use super::Archiver;
use crate::{
    Archive, ArchiveError, ArchiveReader, Result,
    error::ignore_invalid,
    legacy::{IMPORT_EPOCH, format_trace_stream},
    master_blocks::{MASTER_STREAM, MasterObject},
    object::encode_object,
    reader::format_epoch_start_name,
    shard_blocks::{ShardObject, format_block_stream},
    stream::{Stream, StreamObject},
};

/// Has one object per archiver, with the master heights that it has yet to copy.
const MISSING_DIRECTORY: &str = "missing";

/// The other copies, during one pass of a scrubber. After a failure, it asks none of them again.
pub(super) struct OtherCopies<A> {
    archive: Archive,
    sources: Vec<ArchiveReader<A>>,
    has_failed: AtomicBool,
}

impl<A: Application> OtherCopies<A> {
    pub fn new(archive: Archive) -> Self {
        Self {
            archive,
            sources: Vec::new(),
            has_failed: AtomicBool::new(false),
        }
    }

    /// Adds `source`, unless it is unreachable or follows other epoch starts, as that of a drill does.
    pub async fn add_source(&mut self, source: &ArchiveReader<A>) {
        let compare_starts = async {
            for known in source.verifier().list_epoch_starts() {
                let name = format_epoch_start_name(known.start.config.epoch);
                let stored = source.archive().read_value::<ApprovedEpochStart>(&name);
                if ignore_invalid(stored.await)?.is_some_and(|stored| stored.start != known.start) {
                    let reason = format!("{name} of another copy is another epoch start");
                    return Err(ArchiveError::Conflict(reason));
                }
            }
            Ok(true)
        };
        if self.record_result(compare_starts.await) {
            self.sources.push(source.clone_without_cache());
        }
    }

    /// Whether a block that was not found may yet be in another copy.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    /// Returns whether it has added an object that may hold master block `height`.
    pub async fn copy_master_block(&self, height: u64) -> bool {
        let mut is_added = false;
        for source in self.list_sources() {
            let copy = async {
                let is_added =
                    (self.copy_objects::<MasterObject>(source, MASTER_STREAM, height)).await?;
                // An object may end with blocks that a recovery has abandoned.
                for epoch in source
                    .verifier()
                    .iter_restart_epochs()
                    .skip(1)
                    .filter(|_| is_added)
                {
                    for height in source
                        .archive()
                        .list_abandoned_heights(epoch.number())
                        .await?
                    {
                        self.archive
                            .write_abandoned_height(epoch.number(), height)
                            .await?;
                    }
                }
                Ok(is_added)
            };
            is_added |= self.record_result(copy.await);
        }
        is_added
    }

    /// Returns whether it has added an object that may hold the block with `header`, or its trace.
    pub async fn copy_shard_block(&self, header: &Header) -> bool {
        let mut streams = vec![format_block_stream(header.shard)];
        streams.extend((header.epoch == IMPORT_EPOCH).then(|| format_trace_stream(header.shard)));
        let mut is_added = false;
        for source in self.list_sources() {
            for stream in &streams {
                let copy = self.copy_objects::<ShardObject>(source, stream, header.height);
                is_added |= self.record_result(copy.await);
            }
        }
        is_added
    }

    /// Copies the opening state of `shard`, and its snapshots at `master_heights`.
    pub async fn copy_snapshots(
        &self,
        reader: &ArchiveReader<A>,
        shard: ShardId,
        master_heights: &Range<u64>,
    ) {
        for source in self.list_sources() {
            let copy = async {
                let own_ids = reader.list_snapshot_ids(shard).await?;
                for id in source.list_snapshot_ids(shard).await? {
                    if (id.height == 0 || master_heights.contains(&id.master_height))
                        && !own_ids
                            .iter()
                            .any(|own| own.format_name() == id.format_name())
                    {
                        self.archive.copy_snapshot(source.archive(), id).await?;
                    }
                }
                Ok(true)
            };
            self.record_result(copy.await);
        }
    }

    /// The lowest height above `height` at which a source has a master object, or else `end_height`.
    pub async fn find_next_master_object(&self, height: u64, mut end_height: u64) -> u64 {
        for source in self.list_sources() {
            let result = source.find_next_master_object(height, end_height).await;
            end_height = self.record_result(result).unwrap_or(end_height);
        }
        end_height
    }

    async fn copy_objects<T: StreamObject>(
        &self,
        source: &ArchiveReader<A>,
        stream: &str,
        height: u64,
    ) -> Result<bool> {
        let mut is_added = false;
        for epoch in source.verifier().iter_restart_epochs() {
            let open_stream = |archive| Stream::new(archive, epoch.number(), stream);
            let (own, other) = (open_stream(&self.archive), open_stream(source.archive()));
            is_added |= own.copy_objects_at::<T>(&other, height).await?;
        }
        Ok(is_added)
    }

    fn list_sources(&self) -> impl Iterator<Item = &ArchiveReader<A>> {
        self.sources.iter().take_while(|_| !self.has_failed())
    }

    fn record_result<T: Default>(&self, result: Result<T>) -> T {
        result.unwrap_or_else(|error| {
            error.report_failure();
            self.has_failed.store(true, Ordering::Relaxed);
            T::default()
        })
    }
}

impl Archive {
    /// The number of master heights that this copy is known to lack, summed over its archivers.
    pub(crate) async fn count_missing_heights(&self) -> Result<u64> {
        let mut count = 0_u64;
        for name in self.list_objects(MISSING_DIRECTORY).await? {
            let name = format!("{MISSING_DIRECTORY}/{name}");
            let ranges = ignore_invalid(self.read_value::<Vec<Range<u64>>>(&name).await)?;
            for range in ranges.unwrap_or_default() {
                count = count.saturating_add(range.end.saturating_sub(range.start));
            }
        }
        Ok(count)
    }
}

impl<A: Application> Archiver<A> {
    /// Resumes an interrupted refill. Otherwise only a slow pass over all older blocks would find its end.
    pub(super) async fn load_missing_heights(&self) -> Result<()> {
        if self.status.borrow().has_other_copy {
            let name = self.format_missing_name();
            let stored = self.history.archive().read_value::<Vec<Range<u64>>>(&name);
            for heights in ignore_invalid(stored.await)?.unwrap_or_default() {
                (self.status).send_modify(|status| {
                    status.set_lost_heights(&heights, std::slice::from_ref(&heights));
                });
            }
            (self.status).send_modify(|status| status.stored_lost_heights = None);
        }
        Ok(())
    }

    /// Stores the master heights that this copy lacks, if they have changed.
    pub(super) async fn store_missing_heights(&self) -> Result<()> {
        let Some(heights) = self.status.borrow().list_unstored_heights() else {
            return Ok(());
        };
        let archive = self.history.archive();
        (archive.replace_object(&self.format_missing_name(), encode_object(&heights))).await?;
        (self.status).send_modify(|status| status.stored_lost_heights = Some(heights));
        Ok(())
    }

    fn format_missing_name(&self) -> String {
        format!("{MISSING_DIRECTORY}/{}", self.get_name())
    }
}
