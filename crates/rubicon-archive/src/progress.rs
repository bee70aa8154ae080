//! Progress markers: how far each archiver has got.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_engine::Application;
use rubicon_master::FinalityVerifier;
use rubicon_types::{Hash, ShardId, ShardSet, StartReason};

use crate::{
    Archive, ArchiveError, ArchiveReader, Result, error::ignore_invalid, object::encode_object,
    stream::format_epoch_directory,
};

const DIRECTORY: &str = "progress";

/// What an archiver has made durable. It is stored as its marker, and sent as its acknowledgement.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveProgress {
    /// The newest restart epoch that the archiver knows. A later one may reuse these heights.
    pub epoch: u32,
    /// Every master block up to this one is archived, with the blocks of `shards` that it lists.
    pub master_height: u64,
    /// The hash of that master block, unless it is unknown.
    pub master_hash: Option<Hash>,
    /// The archiver's shards.
    pub shards: BTreeMap<ShardId, ShardProgress>,
}

/// One shard's part of an [`ArchiveProgress`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardProgress {
    /// Every block of the shard up to this one is archived.
    pub height: u64,
    /// The messages since the shard's newest snapshot. `None` if no snapshot leads to `height`.
    pub replay_message_count: Option<u64>,
}

impl ArchiveProgress {
    /// The shards for which no snapshot leads to their height.
    pub(crate) fn iter_unrestorable_shards(&self) -> impl Iterator<Item = ShardId> {
        (self.shards.iter())
            .filter(|(_, progress)| progress.replay_message_count.is_none())
            .map(|(&shard, _)| shard)
    }

    /// Rewinds to the part that no later epoch start can have dropped.
    fn rewind_to_latest_epoch(&mut self, verifier: &FinalityVerifier) {
        for approved in verifier.list_epoch_starts() {
            let start = approved.start;
            if start.config.epoch > self.epoch && start.reason != StartReason::Reconfiguration {
                let kept_height = self.master_height.min(start.parent_height);
                // The block at `parent_height` is not among `dropped_blocks`, but may be dropped.
                self.master_height =
                    kept_height.saturating_sub(start.dropped_blocks.len() as u64 + 1);
                (self.epoch, self.master_hash) = (start.config.epoch, None);
                self.shards
                    .values_mut()
                    .for_each(|shard| *shard = ShardProgress::default());
            }
        }
    }
}

fn format_skipped_directory(epoch: u32) -> String {
    format!("{}/skipped", format_epoch_directory(epoch))
}

impl Archive {
    /// Records that a shard's backlog needs skipped blocks below master height `end_height`.
    pub(crate) async fn write_skipped_height(&self, epoch: u32, end_height: u64) -> Result<()> {
        let name = format!("{}/{end_height:012}", format_skipped_directory(epoch));
        self.create_object(&name, encode_object(&()))
            .await
            .map(drop)
    }

    /// The highest `end_height` of [`Self::write_skipped_height`], or 0.
    pub(crate) async fn read_skipped_height(&self, epoch: u32) -> Result<u64> {
        let names = self.list_objects(&format_skipped_directory(epoch)).await?;
        let heights = names.iter().filter_map(|name| name.parse().ok());
        Ok(heights.max().unwrap_or(0))
    }

    pub(crate) async fn read_marker(&self, archiver_name: &str) -> Result<Option<ArchiveProgress>> {
        self.read_value(&format!("{DIRECTORY}/{archiver_name}"))
            .await
    }

    pub(crate) async fn write_progress(
        &self,
        archiver_name: &str,
        progress: &ArchiveProgress,
    ) -> Result<()> {
        self.replace_object(
            &format!("{DIRECTORY}/{archiver_name}"),
            encode_object(progress),
        )
        .await
    }
}

impl<A: Application> ArchiveReader<A> {
    /// For each shard, the master height up to which its blocks are archived.
    pub async fn read_progress(&self) -> Result<Vec<u64>> {
        let markers = self.read_markers().await?;
        let shards = ShardSet::all(self.genesis().shard_count()).iter();
        Ok(shards
            .map(|shard| find_best_marker(&markers, shard).map_or(0, |marker| marker.master_height))
            .collect())
    }

    /// Fails unless every progress marker is intact, and each shard is in one of them.
    pub async fn check_markers(&self) -> Result<()> {
        let mut markers = Vec::new();
        for name in self.archive().list_objects(DIRECTORY).await? {
            markers.extend(self.archive().read_marker(&name).await?);
        }
        for shard in ShardSet::all(self.genesis().shard_count()).iter() {
            find_best_marker(&markers, shard).ok_or_else(|| {
                ArchiveError::new_invalid(DIRECTORY, format!("no marker has shard {shard}"))
            })?;
        }
        Ok(())
    }

    /// The progress that the markers of all archivers establish for all of `shards`.
    pub(crate) async fn merge_markers(&self, shards: ShardSet) -> Result<ArchiveProgress> {
        let markers = self.read_markers().await?;
        let best_markers = shards
            .iter()
            .map(|shard| (shard, find_best_marker(&markers, shard)));
        let get_tip = |marker: &ArchiveProgress| (marker.master_height, marker.master_hash);
        let tips = best_markers.clone().map(|(_, marker)| marker.map(get_tip));
        let (master_height, master_hash) = tips.min().flatten().unwrap_or_default();
        let get_entry = |(shard, marker): (_, Option<&ArchiveProgress>)| {
            (
                shard,
                marker
                    .map(|marker| marker.shards[&shard])
                    .unwrap_or_default(),
            )
        };
        // A start may be added while the markers are read, so their own epoch is the safe one.
        let latest_epoch = self.verifier().latest_restart_epoch().number();
        let epoch = markers
            .iter()
            .map(|marker| marker.epoch)
            .fold(latest_epoch, u32::min);
        Ok(ArchiveProgress {
            epoch,
            master_height,
            master_hash,
            shards: best_markers.map(get_entry).collect(),
        })
    }

    async fn read_markers(&self) -> Result<Vec<ArchiveProgress>> {
        let mut markers: Vec<ArchiveProgress> = Vec::new();
        for name in self.archive().list_objects(DIRECTORY).await? {
            let marker = self
                .archive()
                .read_value(&format!("{DIRECTORY}/{name}"))
                .await;
            markers.extend(ignore_invalid(marker)?);
        }
        self.read_epoch_starts().await?;
        for marker in &mut markers {
            let abandoned_height = self.read_abandoned_height(marker.epoch).await?;
            marker.rewind_to_latest_epoch(self.verifier());
            if let Some(height) = abandoned_height {
                marker.master_height = marker.master_height.min(height.saturating_sub(1));
            }
        }
        Ok(markers)
    }
}

fn find_best_marker(markers: &[ArchiveProgress], shard: ShardId) -> Option<&ArchiveProgress> {
    let markers = markers
        .iter()
        .filter(|marker| marker.shards.contains_key(&shard));
    markers.max_by_key(|marker| marker.master_height)
}
