//! Moves the old blocks that the archiver has not reached into the archive. No replica keeps them.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
};

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rayon::prelude::*;
use rubicon_archive::{Archive, ArchiveConfig, ArchiveReader, is_idle};
use rubicon_deploy::{Deployment, RoleKind, files};
use rubicon_types::{ApprovedEpochStart, Header, ShardId, encode};

use super::{
    Upgradable, conversion::Conversion, old_chain::OldChain, old_format::OldMasterBlock,
    old_shard::OldShard,
};
use crate::{approval::APPROVALS_DIRECTORY, sources::list_local_configs};

/// The master blocks whose shard blocks are in memory at once: one write interval of an archiver.
const MASTER_BLOCKS_PER_WRITE: usize = 8;

/// Keeps `min_height` for a repeated `apply`, because the upgrade's progress marker is above every old block.
const HEIGHT_FILE: &str = "archived_height_before_upgrade.json";

/// The archives that the processes of this machine write. Without an archiver, each indexer has one.
pub(super) struct LocalArchives<A> {
    readers: Vec<ArchiveReader<A>>,
    /// They hold every old block up to this master height.
    pub min_height: u64,
    /// One of them holds an old block of this master height.
    max_height: u64,
    /// Whether `min_height` comes from progress markers. Only then is a missing block above it a loss.
    is_height_exact: bool,
    height_path: PathBuf,
}

impl<A: Upgradable> LocalArchives<A> {
    /// Opens them for the chain with the old epoch `starts`.
    pub async fn open(
        application: &A,
        deployment: &Deployment,
        starts: &[ApprovedEpochStart],
    ) -> Result<Self> {
        let genesis = Arc::new(deployment.genesis.clone());
        let (mut readers, mut heights) = (Vec::new(), Vec::new());
        let (height_path, mut is_height_exact) = (
            deployment
                .directory
                .join(APPROVALS_DIRECTORY)
                .join(HEIGHT_FILE),
            true,
        );
        for config in list_configs(deployment)? {
            let archive = Archive::open(&config, genesis.compute_chain_id())?;
            let reader = ArchiveReader::new(application.clone(), archive, genesis.clone());
            reader.verifier().add_epoch_starts(starts)?;
            let progress = (reader.read_progress().await).context("cannot read the archive")?;
            let progress = match reader.verifier().find_upgrade_epoch() {
                None => Some(progress),
                Some(_) => files::read_json(&height_path)
                    .ok()
                    .map(|height| vec![height]),
            };
            // Release 0.3.0 pruned without an archive.
            is_height_exact &=
                progress.is_some() && (genesis.config.epoch > 0 || !starts.is_empty());
            heights.extend(progress.unwrap_or(vec![0]));
            readers.push(reader);
        }
        Ok(Self {
            is_height_exact: is_height_exact && !readers.is_empty(),
            readers,
            height_path,
            min_height: heights.iter().copied().min().unwrap_or(0),
            max_height: heights.iter().copied().max().unwrap_or(0),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.readers.is_empty()
    }

    /// Fails if an archive has an old block above `last_height`.
    pub fn check_end(&self, last_height: u64) -> Result<()> {
        ensure!(
            self.max_height <= last_height,
            "the old chain would end at master block {last_height}, but the archive reaches block {}; the validators' data is not their newest",
            self.max_height
        );
        Ok(())
    }

    /// Reads the old blocks that the archives may lack, which puts them in a plan.
    pub fn read_old_blocks(&self, chain: &OldChain, shards: &[OldShard<'_, A>]) {
        let mut complete_heights = BTreeSet::new();
        for master_blocks in self.list_unarchived(chain).chunks(MASTER_BLOCKS_PER_WRITE) {
            complete_heights.extend(list_complete_heights(
                master_blocks,
                &read_shard_blocks(master_blocks, shards),
            ));
        }
        self.report_missing_blocks(chain, &complete_heights);
    }

    fn report_missing_blocks(&self, chain: &OldChain, complete_heights: &BTreeSet<u64>) {
        let heights = (self.min_height + 1..=chain.end.height).filter(|_| self.is_height_exact);
        let missing = Vec::from_iter(heights.filter(|height| !complete_heights.contains(height)));
        if let Some((first, last)) = missing.first().zip(missing.last()) {
            eprintln!(
                "MISSING HISTORY: neither the archive nor a data directory here has all blocks of {} master heights from {first} to {last}. \
                 Keep the old files on every machine, and repeat this step with --source for a data directory that has them",
                missing.len()
            );
        }
    }

    /// Stores the surviving ones of those blocks in the directory of the restart epoch `epoch`.
    pub async fn write_old_blocks(
        &self,
        epoch: u32,
        chain: &OldChain,
        shards: &[OldShard<'_, A>],
    ) -> Result<()> {
        let mut complete_heights = BTreeSet::new();
        for master_blocks in self.list_unarchived(chain).chunks(MASTER_BLOCKS_PER_WRITE) {
            let shard_blocks = read_shard_blocks(master_blocks, shards);
            complete_heights.extend(list_complete_heights(master_blocks, &shard_blocks));
            let stored = Vec::from_iter(master_blocks.iter().map(|block| block.stored.clone()));
            for archive in self.readers.iter().map(ArchiveReader::archive) {
                for (shard, entries) in &shard_blocks {
                    archive.import_shard_blocks(epoch, *shard, entries).await?;
                }
                archive.import_master_blocks(epoch, &stored).await?;
            }
        }
        self.report_missing_blocks(chain, &complete_heights);
        Ok(())
    }

    /// Stores the blocks of `conversion`, and the approved `starts`, which end with its own.
    pub async fn write_conversion(
        &self,
        conversion: &Conversion<A>,
        starts: &[ApprovedEpochStart],
    ) -> Result<()> {
        if self.is_height_exact {
            files::write_json(&self.height_path, &self.min_height)?;
        }
        for reader in &self.readers {
            reader.verifier().add_epoch_starts(starts)?;
            for (shard, blocks) in conversion.iter_shard_blocks() {
                // A block without externals is archived as its record.
                let entries = (blocks.iter().filter(|block| !is_idle(&block.header)))
                    .map(|block| (block.header.height, encode(&block.record[..]).into()));
                (reader.archive())
                    .import_shard_blocks(
                        conversion.start.config.epoch,
                        shard,
                        &Vec::from_iter(entries),
                    )
                    .await?;
            }
            (reader.complete_upgrade(&conversion.master_blocks, &conversion.state)).await?;
        }
        Ok(())
    }

    fn list_unarchived<'a>(&self, chain: &'a OldChain) -> Vec<&'a OldMasterBlock> {
        Vec::from_iter((chain.blocks.range(self.min_height + 1..)).map(|(_, block)| block))
    }
}

fn list_configs(deployment: &Deployment) -> Result<Vec<ArchiveConfig>> {
    let has_archiver = !deployment.topology.list_archivers().is_empty();
    let mut archives = Vec::new();
    for config in list_local_configs(deployment)? {
        let archive = match config.role {
            _ if !config.key_file.exists() => None,
            RoleKind::Archiver => config.archive,
            RoleKind::Indexer if !has_archiver => (config.archive).or(Some(
                ArchiveConfig::Directory(config.data_directory.join("archive")),
            )),
            _ => None,
        };
        archives.extend(archive.filter(|archive| !archives.contains(archive)));
    }
    Ok(archives)
}

/// The heights and encodings of the surviving blocks that `master_blocks` list, unless they are idle.
fn read_shard_blocks<A: Upgradable>(
    master_blocks: &[&OldMasterBlock],
    shards: &[OldShard<'_, A>],
) -> BTreeMap<ShardId, Vec<(u64, Bytes)>> {
    let read_shard = |(index, shard): (usize, &OldShard<'_, A>)| {
        let id = ShardId(index as u8);
        let headers = (master_blocks.iter())
            .flat_map(|listing| listing.iter_shard_headers(id))
            .filter(|header| !is_idle(header));
        let entries = headers.filter_map(|header| {
            Some((
                header.height,
                shard.read_block(header)?.encode_for_archive(),
            ))
        });
        (id, entries.collect())
    };
    shards.par_iter().enumerate().map(read_shard).collect()
}

/// The heights of those `master_blocks` of which `shard_blocks` has every block that is not idle.
fn list_complete_heights(
    master_blocks: &[&OldMasterBlock],
    shard_blocks: &BTreeMap<ShardId, Vec<(u64, Bytes)>>,
) -> Vec<u64> {
    let is_present = |header: &Header| {
        is_idle(header)
            || (shard_blocks[&header.shard].iter()).any(|(height, _)| *height == header.height)
    };
    let complete = master_blocks
        .iter()
        .filter(|block| block.headers.iter().all(is_present));
    complete.map(|block| block.summary.height).collect()
}
