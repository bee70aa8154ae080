//! Adds the objects of a backup to an archive, without replacing an intact one.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::TryStreamExt;
use rubicon_types::{ApprovedEpochStart, EpochStart, StartReason};

use crate::{
    Archive, ArchiveError, Result, StateSummary,
    abandoned::read_nearest_state,
    error::ignore_invalid,
    master_blocks::{MASTER_STREAM, MasterObject},
    object::decode_object,
    reader::format_epoch_start_name,
    shard_blocks::ShardObject,
    stream::{
        ObjectName, Stream, StreamObject, StreamReader, UNIQUE_DIRECTORY, format_epoch_directory,
        parse_epoch_directory,
    },
};

/// The result of [`Archive::restore_backup`].
#[derive(Debug, Default)]
pub struct RestoreReport {
    /// The objects that were written.
    pub added_count: u64,
    /// The objects that the archive already had.
    pub existing_count: u64,
    /// One error for each damaged object of the backup.
    pub damage: Vec<ArchiveError>,
}

fn parse_epoch(name: &str) -> Option<u32> {
    parse_epoch_directory(name.split_once('/')?.0)
}

impl Archive {
    /// Copies the blocks, snapshots and epoch starts of `backup`, and then each progress marker that
    /// is missing or older here. It writes nothing if `backup` holds another branch than the kept one, or a start
    /// that the chain may not have taken, unless that is among `applied_starts`.
    /// An object whose name or heights are taken here gets a unique name. Idempotent.
    pub async fn restore_backup(
        &self,
        backup: &Self,
        applied_starts: &[ApprovedEpochStart],
    ) -> Result<RestoreReport> {
        let listing = backup.get_store()?.list(None);
        let mut names: Vec<_> = (listing.map_ok(|object| object.location.to_string()))
            .try_collect()
            .await?;
        names.sort_unstable();
        for name in names.iter().filter(|name| name.ends_with("/start")) {
            self.compare_epoch_start(backup, name, applied_starts)
                .await?;
        }
        let mut recoveries = BTreeMap::new();
        for epoch in BTreeSet::from_iter(names.iter().filter_map(|name| parse_epoch(name))) {
            match self.compare_master_blocks(backup, epoch).await {
                Err(error @ ArchiveError::Conflict(_)) => {
                    let recovery = self.find_recovery_onto(backup, epoch).await?;
                    recoveries.insert(epoch, recovery.ok_or(error)?);
                }
                result => result?,
            }
        }
        let mut report = RestoreReport::default();
        // The markers sort after the objects that they claim. The starts come first, because the
        // rerun of an interrupted restore would refuse to add a recovery's to the copied blocks.
        names.sort_by_key(|name| !name.ends_with("/start"));
        for name in names {
            match self.restore_object(backup, &name, &recoveries).await {
                Ok(Some(true)) => report.added_count += 1,
                Ok(Some(false)) => report.existing_count += 1,
                Ok(None) => {}
                Err(error @ ArchiveError::Invalid { .. }) => report.damage.push(error),
                Err(error) => return Err(error),
            }
        }
        Ok(report)
    }

    async fn compare_epoch_start(
        &self,
        backup: &Self,
        name: &str,
        applied_starts: &[ApprovedEpochStart],
    ) -> Result<()> {
        let own = ignore_invalid(self.read_value::<ApprovedEpochStart>(name).await)?;
        let other = ignore_invalid(backup.read_value::<ApprovedEpochStart>(name).await)?;
        match (own, other) {
            (Some(own), Some(other)) if own.start != other.start => Err(ArchiveError::Conflict(
                format!("the backup's {name} is another epoch start"),
            )),
            (None, Some(other))
                if applied_starts
                    .iter()
                    .all(|applied| applied.start != other.start) =>
            {
                self.check_added_start(backup, &other.start).await
            }
            _ => Ok(()),
        }
    }

    /// Fails if the chain of this archive may have continued without `start`: if that is a recovery's,
    /// or would drop the newest block of this archive and `backup` lacks that block.
    async fn check_added_start(&self, backup: &Self, start: &EpochStart) -> Result<()> {
        let Some((epoch, tip)) = self.read_newest_state().await? else {
            return Ok(());
        };
        if tip.epoch >= start.config.epoch {
            return Ok(());
        }
        let reader = StreamReader::new(
            Stream::new(backup, epoch, MASTER_STREAM),
            Default::default(),
        );
        let select = |object: &Arc<MasterObject>| object.get_block(tip.height);
        if start.reason != StartReason::Recovery
            && (tip.height <= start.parent_height
                || ignore_invalid(reader.find_entry(tip.height, select).await)?.is_some())
        {
            return Ok(());
        }
        Err(ArchiveError::Conflict(format!(
            "the backup's epoch {} starts after master block {}, but the archive ends in epoch {} \
             at {} and this machine has not applied that start, so nothing was restored. \
             If the chain has not taken it, use a backup from before it. Otherwise restore this backup first, into an empty archive",
            start.config.epoch, start.parent_height, tip.epoch, tip.height
        )))
    }

    /// The newest stored master state, and the epoch of its directory.
    async fn read_newest_state(&self) -> Result<Option<(u32, Arc<StateSummary>)>> {
        let names = self.list_directories("").await?;
        let epochs =
            BTreeSet::from_iter(names.iter().filter_map(|name| parse_epoch_directory(name)));
        for epoch in epochs.into_iter().rev() {
            let directories = self.list_master_directories(epoch).await?;
            if let Some(state) = read_nearest_state(&directories, u64::MAX).await? {
                return Ok(Some((epoch, state)));
            }
        }
        Ok(None)
    }

    /// Fails if the two archives hold different branches in the directory of `epoch`.
    async fn compare_master_blocks(&self, backup: &Self, epoch: u32) -> Result<()> {
        let create_conflict = |height: u64| {
            ArchiveError::Conflict(format!(
                "in epoch {epoch}, the backup is on another branch at master height {height}, so \
                 nothing was restored; use a backup from before the fork"
            ))
        };
        let own_directories = self.list_master_directories(epoch).await?;
        let backup_directories = backup.list_master_directories(epoch).await?;
        let own = read_nearest_state(&own_directories, u64::MAX).await?;
        let reader = StreamReader::new(Stream::new(self, epoch, MASTER_STREAM), Default::default());
        for (stream, directory_height) in backup_directories.iter().rev() {
            for name in stream.list_names(*directory_height).await? {
                let object = stream.read_object::<MasterObject>(&name).await;
                let Some(object) = ignore_invalid(object)? else {
                    continue;
                };
                // The hash of the last block covers the earlier ones. If the archive ends within
                // the object, its own last block is compared.
                let max_height = own.as_ref().map_or(u64::MAX, |own| own.height);
                let heights = object.list_heights();
                let height = heights
                    .iter()
                    .rfind(|&&height| height <= max_height)
                    .or(heights.last());
                let Some(block) = height.and_then(|&height| object.get_block(height)) else {
                    continue;
                };
                let (height, hash) = (block.summary.height, block.summary.hash());
                for own_height in [height, height.saturating_add(1)] {
                    let select = |own: &Arc<MasterObject>| Some(own.get_block(own_height)?.summary);
                    let summary = ignore_invalid(reader.find_entry(own_height, select).await)?;
                    if summary.is_some_and(|own| own.hash() != hash && own.parent_hash != hash) {
                        return Err(create_conflict(height));
                    }
                }
            }
        }
        // Across a gap, only the outages show a fork.
        let other = read_nearest_state(&backup_directories, u64::MAX).await?;
        let divergence = own.zip(other).and_then(|(own, other)| {
            (own.outages).find_divergence(&other.outages, own.height.min(other.height))
        });
        divergence.map_or(Ok(()), |height| Err(create_conflict(height)))
    }

    /// The start of the newest directory's recovery, if that has hidden this archive's branch of
    /// `epoch`, and its outages show that it kept the branch of `backup`.
    async fn find_recovery_onto(&self, backup: &Self, epoch: u32) -> Result<Option<EpochStart>> {
        let directories = backup.list_master_directories(epoch).await?;
        let (Some((recovery_epoch, kept)), Some(other)) = (
            self.read_newest_state()
                .await?
                .filter(|(number, _)| *number > epoch),
            read_nearest_state(&directories, u64::MAX).await?,
        ) else {
            return Ok(None);
        };
        let name = format_epoch_start_name(recovery_epoch);
        let approved = ignore_invalid(self.read_value::<ApprovedEpochStart>(&name).await)?;
        let is_hidden = !self
            .list_abandoned_heights(recovery_epoch)
            .await?
            .is_empty();
        Ok(approved.map(|approved| approved.start).filter(|start| {
            let height = other.height.min(start.parent_height);
            // The last outage of the backup's branch tells it from any other.
            let resumption =
                (other.outages.iter_resumptions()).rfind(|(first, _)| *first <= height);
            is_hidden
                && kept.height >= height
                && (kept.outages).covers_height(resumption.map_or(0, |(first, _)| first))
                && kept
                    .outages
                    .find_divergence(&other.outages, height)
                    .is_none()
        }))
    }

    /// Returns whether the object was written, or `None` if `name` is not part of the history. The master
    /// blocks of an epoch in `recoveries` go to the directory of that recovery, since it hides their own.
    async fn restore_object(
        &self,
        backup: &Self,
        name: &str,
        recoveries: &BTreeMap<u32, EpochStart>,
    ) -> Result<Option<bool>> {
        let mut components = Vec::from_iter(name.split('/'));
        if let ["progress", archiver_name] = components[..] {
            let own = ignore_invalid(self.read_marker(archiver_name).await)?;
            if let Some(marker) = backup.read_marker(archiver_name).await?
                && own.is_none_or(|own| {
                    own.master_height == 0
                        || (own.epoch, own.master_height) < (marker.epoch, marker.master_height)
                })
            {
                self.write_progress(archiver_name, &marker).await?;
            }
        }
        if let ["migration-gaps", _] = components[..] {
            self.restore_migration_gaps(backup, name).await?;
        }
        let Some(epoch) = parse_epoch(name) else {
            return Ok(None);
        };
        let Some(bytes) = backup.get_object(name).await? else {
            return Ok(None);
        };
        let recovery = (recoveries.get(&epoch)).filter(|_| components[1] == MASTER_STREAM);
        let epoch = recovery.map_or(epoch, |start| start.config.epoch);
        let own_name = format!(
            "{}/{}",
            format_epoch_directory(epoch),
            components[1..].join("/")
        );
        if ignore_invalid(self.get_object(&own_name).await)?.as_ref() == Some(&bytes) {
            return Ok(Some(false));
        }
        components.retain(|component| *component != UNIQUE_DIRECTORY);
        let object_name = components.last().and_then(|last| ObjectName::parse(last));
        let result = match (&components[1..], object_name) {
            (["start"], _) => self.copy_value::<ApprovedEpochStart>(name, bytes).await,
            (["abandoned", _], _) => self.create_object(name, bytes).await,
            ([_, "snapshots" | "chunks", _], _) => self.copy_value::<Vec<u8>>(name, bytes).await,
            ([MASTER_STREAM, _, _], Some(object_name)) => {
                if recovery.is_some_and(|start| object_name.first_height > start.parent_height) {
                    return Ok(None);
                }
                let stream = Stream::new(self, epoch, MASTER_STREAM);
                stream
                    .copy_object::<MasterObject>(name, &object_name, bytes)
                    .await
            }
            ([shard, kind, _, _], Some(object_name)) => {
                let stream = Stream::new(self, epoch, &format!("{shard}/{kind}"));
                stream
                    .copy_object::<ShardObject>(name, &object_name, bytes)
                    .await
            }
            _ => return Ok(None),
        };
        result.map(Some)
    }

    async fn copy_value<T: borsh::BorshDeserialize>(
        &self,
        name: &str,
        bytes: Bytes,
    ) -> Result<bool> {
        decode_object::<T>(&bytes).map_err(|reason| ArchiveError::new_invalid(name, reason))?;
        self.create_or_repair_object::<T>(name, bytes).await
    }
}
