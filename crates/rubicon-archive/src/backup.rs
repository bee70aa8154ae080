//! Adds the objects of a backup to an archive, without replacing an intact one.

use bytes::Bytes;
use futures::TryStreamExt;
use rubicon_types::ApprovedEpochStart;

use crate::{
    Archive, ArchiveError, Result,
    error::ignore_invalid,
    master_blocks::{MASTER_STREAM, MasterObject},
    object::decode_object,
    shard_blocks::ShardObject,
    stream::{ObjectName, Stream},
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

impl Archive {
    /// Copies the blocks, snapshots and epoch starts of `backup`, but not its progress markers.
    /// Legacy objects get new names, because theirs may have other content here. Idempotent.
    pub async fn restore_backup(&self, backup: &Self) -> Result<RestoreReport> {
        let listing = backup.get_store()?.list(None);
        let mut names: Vec<_> = (listing.map_ok(|object| object.location.to_string()))
            .try_collect()
            .await?;
        names.sort_unstable();
        for name in names.iter().filter(|name| name.ends_with("/start")) {
            self.compare_epoch_start(backup, name).await?;
        }
        let mut report = RestoreReport::default();
        for name in names {
            match self.restore_object(backup, &name).await {
                Ok(Some(true)) => report.added_count += 1,
                Ok(Some(false)) => report.existing_count += 1,
                Ok(None) => {}
                Err(error @ ArchiveError::Invalid { .. }) => report.damage.push(error),
                Err(error) => return Err(error),
            }
        }
        Ok(report)
    }

    async fn compare_epoch_start(&self, backup: &Self, name: &str) -> Result<()> {
        let own = ignore_invalid(self.read_value::<ApprovedEpochStart>(name).await)?;
        let other = ignore_invalid(backup.read_value::<ApprovedEpochStart>(name).await)?;
        match own.zip(other) {
            Some((own, other)) if own.start != other.start => Err(ArchiveError::Conflict(format!(
                "the backup's {name} is another epoch start"
            ))),
            _ => Ok(()),
        }
    }

    /// Returns whether the object was written, or `None` if `name` is not part of the history.
    async fn restore_object(&self, backup: &Self, name: &str) -> Result<Option<bool>> {
        let components = Vec::from_iter(name.split('/'));
        let epoch = components[0].strip_prefix("epoch-").map(str::parse);
        let Some(Ok(epoch)) = epoch else {
            return Ok(None);
        };
        let Some(bytes) = backup.get_object(name).await? else {
            return Ok(None);
        };
        if ignore_invalid(self.get_object(name).await)?.as_ref() == Some(&bytes) {
            return Ok(Some(false));
        }
        let result = match components[1..] {
            ["start"] => self.copy_value::<ApprovedEpochStart>(name, bytes).await,
            ["abandoned", _] => self.create_object(name, bytes).await,
            [_, "snapshots", _] => self.copy_value::<Vec<u8>>(name, bytes).await,
            [.., last] if ObjectName::parse(last).is_none() => return Ok(None),
            [MASTER_STREAM, _, _] => {
                let stream = Stream::new(self, epoch, MASTER_STREAM);
                stream.copy_object::<MasterObject>(name, bytes).await
            }
            [shard, kind, _, _] => {
                let stream = Stream::new(self, epoch, &format!("{shard}/{kind}"));
                stream.copy_object::<ShardObject>(name, bytes).await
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
