//! The archived master blocks that a recovery has abandoned without listing them.
//!
//! An empty object `epoch-E/abandoned/HEIGHT` says that in the directories of the epochs before E,
//! no master block from that height is an ancestor of E's parent.

use std::sync::Arc;

use rubicon_engine::Application;
use rubicon_master::BlockSummary;
use rubicon_types::{Epoch, Hash, StartReason};

use crate::{
    Archive, ArchiveError, ArchiveReader, Result, StateSummary,
    error::ignore_invalid,
    master_blocks::{MASTER_STREAM, MasterObject},
    object::encode_object,
    reader::format_epoch_start_name,
    stream::{Stream, format_epoch_directory, parse_epoch_directory},
};

fn format_directory(epoch: u32) -> String {
    format!("{}/abandoned", format_epoch_directory(epoch))
}

/// The recovered chain, where the archive lacks it.
pub(crate) trait RecoveredChain {
    /// The summary with `hash` at `height`, unless it is unobtainable.
    async fn fetch_summary(&self, height: u64, hash: Hash) -> Result<Option<BlockSummary>>;
    /// A state after the recovery, unless it is unobtainable.
    async fn fetch_state(&self) -> Result<Option<Arc<StateSummary>>>;
}

/// The recovered chain as far as the directories from `epoch` on show it.
struct ArchivedChain<'a, A> {
    reader: &'a ArchiveReader<A>,
    epoch: u32,
}

impl<A: Application> RecoveredChain for ArchivedChain<'_, A> {
    async fn fetch_summary(&self, _: u64, _: Hash) -> Result<Option<BlockSummary>> {
        Ok(None)
    }

    async fn fetch_state(&self) -> Result<Option<Arc<StateSummary>>> {
        let directories = self
            .reader
            .list_directories(|other| other >= self.epoch)
            .await?;
        let state = read_nearest_state(&directories, u64::MAX).await?;
        let problem = "nothing shows whether the archived blocks are its ancestors";
        state
            .map(Some)
            .ok_or_else(|| describe_unchecked_recovery(self.epoch, problem))
    }
}

fn describe_unchecked_recovery(epoch: u32, problem: &str) -> ArchiveError {
    let reason = format!("{problem}; start or restart an archiver, and wait until it is ready");
    ArchiveError::new_invalid(
        format!("the archive of the recovery to epoch {epoch}"),
        reason,
    )
}

impl<A: Application> ArchiveReader<A> {
    /// Fails if a reader could get blocks that a recovery has dropped: if an epoch start is damaged
    /// or missing, or no archiver has hidden an abandoned branch. The archive must be opened directly.
    pub async fn check_epochs(&self) -> Result<()> {
        let names = self.archive().list_directories("").await?;
        self.with_damage_policy(false).read_epoch_starts().await?;
        let next_epoch = self.verifier().latest_epoch().number() + 1;
        let mut epochs = names.iter().filter_map(|name| parse_epoch_directory(name));
        if epochs.any(|epoch| epoch >= next_epoch) {
            let name = format_epoch_start_name(next_epoch);
            return Err(ArchiveError::new_invalid(name, "it is missing"));
        }
        for approved in self.verifier().list_epoch_starts() {
            let number = approved.start.config.epoch;
            let chain = ArchivedChain {
                reader: self,
                epoch: number,
            };
            if approved.start.reason == StartReason::Recovery
                && (self
                    .archive()
                    .list_objects(&format_directory(number))
                    .await?)
                    .is_empty()
                && let Some(epoch) = self.verifier().get_epoch(number)
                && !self.verifier().is_undone(epoch)
                && let Some(height) = self.find_abandoned_height(epoch, &chain, false).await?
            {
                let problem =
                    format!("it has abandoned the archived master blocks from height {height}");
                return Err(describe_unchecked_recovery(number, &problem));
            }
        }
        Ok(())
    }

    /// The state at the end of the newest object that has one, and starts at or below `height`. It is
    /// of any protocol version, and not verified.
    pub async fn read_state_summary(&self, height: u64) -> Result<Option<Arc<StateSummary>>> {
        read_nearest_state(&self.list_directories(|_| true).await?, height).await
    }

    /// The height from which the master blocks in the directory of `epoch` are abandoned.
    pub(crate) async fn read_abandoned_height(&self, epoch: u32) -> Result<Option<u64>> {
        let mut heights = Vec::new();
        for later_epoch in self.list_restart_epochs(|other| other > epoch) {
            heights.extend(self.archive().list_abandoned_heights(later_epoch).await?);
        }
        Ok(heights.into_iter().min())
    }

    /// Hides the blocks that were archived before the recovery `epoch`, and are not its ancestors.
    pub(crate) async fn mark_abandoned_blocks(
        &self,
        epoch: &Epoch,
        chain: &impl RecoveredChain,
    ) -> Result<()> {
        // The markers claim the heights of hidden blocks until this object rewinds them.
        if let Some(height) = self.find_abandoned_height(epoch, chain, true).await? {
            let epoch = epoch.number();
            tracing::warn!(
                epoch,
                height,
                "a recovery has abandoned the archived master blocks from this height"
            );
            self.archive().write_abandoned_height(epoch, height).await?;
            self.clear_cache();
        }
        Ok(())
    }

    /// Follows parent hashes down from the parent of `epoch` until the archive matches. Below a
    /// lost block, the outages of the two branches decide. With `includes_dropped`, a block that a
    /// start already hides counts too.
    async fn find_abandoned_height(
        &self,
        epoch: &Epoch,
        chain: &impl RecoveredChain,
        includes_dropped: bool,
    ) -> Result<Option<u64>> {
        let number = epoch.number();
        let directories = self.list_directories(|other| other < number).await?;
        if directories.is_empty() {
            return Ok(None);
        }
        let read_summary = |height, is_earlier| async move {
            let found = self.find_block_in_epochs(height, |other| (other < number) == is_earlier);
            ignore_invalid(found.await).map(|found| found.map(|(block, _)| block.summary))
        };
        let (mut hash, mut abandoned_height) = (epoch.parent_hash, None);
        for height in (1..=epoch.parent_height).rev() {
            match read_summary(height, true).await? {
                Some(archived) if archived.hash() == hash => break,
                Some(_) => abandoned_height = Some(height),
                None if includes_dropped && self.has_dropped_block(height, number).await? => {
                    abandoned_height = Some(height);
                }
                None => {}
            }
            let summary = match read_summary(height, false).await? {
                Some(summary) if summary.hash() == hash => Some(summary),
                _ => chain.fetch_summary(height, hash).await?,
            };
            let Some(summary) = summary else {
                if let Some(archived) = read_nearest_state(&directories, height).await?
                    && let Some(recovered) = chain.fetch_state().await?
                {
                    let divergence = (recovered.outages)
                        .find_divergence(&archived.outages, height.min(archived.height));
                    abandoned_height = divergence.or(abandoned_height);
                }
                break;
            };
            hash = summary.parent_hash;
        }
        Ok(abandoned_height)
    }

    /// The stream and first height of each directory of master blocks in the selected epochs, newest first.
    async fn list_directories(
        &self,
        is_selected: impl Fn(u32) -> bool,
    ) -> Result<Vec<(Stream, u64)>> {
        let mut directories = Vec::new();
        for epoch in self.list_restart_epochs(is_selected).into_iter().rev() {
            directories.extend(self.archive().list_master_directories(epoch).await?);
        }
        Ok(directories)
    }

    fn list_restart_epochs(&self, is_selected: impl Fn(u32) -> bool) -> Vec<u32> {
        let numbers = self.verifier().iter_restart_epochs().map(Epoch::number);
        numbers.filter(|&number| is_selected(number)).collect()
    }
}

impl Archive {
    /// Makes the recovery `epoch` hide the master blocks from `height` in the earlier directories.
    pub(crate) async fn write_abandoned_height(&self, epoch: u32, height: u64) -> Result<()> {
        let name = format!("{}/{height:012}", format_directory(epoch));
        self.create_object(&name, encode_object(&()))
            .await
            .map(drop)
    }

    /// The heights from which the recovery `epoch` hides the master blocks of the earlier directories.
    pub(crate) async fn list_abandoned_heights(&self, epoch: u32) -> Result<Vec<u64>> {
        let names = self.list_objects(&format_directory(epoch)).await?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// The stream and first height of each directory of master blocks in `epoch`, newest first.
    pub(crate) async fn list_master_directories(&self, epoch: u32) -> Result<Vec<(Stream, u64)>> {
        let stream = Stream::new(self, epoch, MASTER_STREAM);
        let heights = stream.list_directory_heights().await?;
        Ok(heights
            .into_iter()
            .map(|height| (stream.clone(), height))
            .collect())
    }
}

/// The state at the end of the newest object that has one, and starts at or below `height`.
pub(crate) async fn read_nearest_state(
    directories: &[(Stream, u64)],
    height: u64,
) -> Result<Option<Arc<StateSummary>>> {
    for (stream, directory_height) in directories {
        for name in stream
            .list_names(*directory_height)
            .await?
            .into_iter()
            .rev()
        {
            if name.first_height <= height
                && let Some(object) =
                    ignore_invalid(stream.read_object::<MasterObject>(&name).await)?
                && let Some(state) = object.summarize_last_state()
            {
                return Ok(Some(state));
            }
        }
    }
    Ok(None)
}
