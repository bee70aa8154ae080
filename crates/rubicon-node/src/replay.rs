//! Opens the data directories of some nodes for an offline replay.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use rubicon_engine::{Application, SlotPool};
use rubicon_master::FinalityVerifier;
use rubicon_replica::{ReplayReport, StoredChain};
use rubicon_store::{FileDisk, Store};
use rubicon_types::{Revisions, ShardId};

use crate::{NodeConfig, RoleKind, read_genesis};

/// Rebuilds the final block of `shard` at `height` on `thread_count` threads, and compares its
/// bytes with the stored ones. The nodes may be running.
pub async fn replay_block(
    application: impl Application,
    config_paths: &[PathBuf],
    shard: ShardId,
    height: u64,
    thread_count: usize,
) -> Result<ReplayReport> {
    let configs = config_paths
        .iter()
        .map(|path| NodeConfig::load(path))
        .collect::<Result<Vec<_>>>()?;
    let first_config = configs.first().context("the deployment has no nodes")?;
    let genesis = Arc::new(read_genesis(&first_config.genesis_file)?);
    ensure!(
        shard.0 < genesis.shard_count(),
        "shard is {shard}; the chain has {} shards",
        genesis.shard_count()
    );
    ensure!(
        height > 0,
        "height is 0, the genesis state; blocks start at height 1"
    );
    let mut chain = StoredChain {
        application,
        finality: FinalityVerifier::new(&genesis),
        genesis,
        revisions: Revisions::default(),
        stores: Vec::new(),
        master_blocks: BTreeMap::new(),
        load_genesis_state: first_config.create_genesis_loader(),
    };
    let holds_shards = |config: &&NodeConfig| {
        matches!(config.role, RoleKind::Collator | RoleKind::Verifier)
            && config.data_directory.is_dir()
    };
    for config in configs.iter().filter(holds_shards) {
        let opened = Store::open_read_only(
            Arc::new(FileDisk::open_read_only(&config.data_directory)?),
            chain.genesis.compute_chain_id(),
        );
        let (store, records) =
            opened.with_context(|| format!("cannot open {}", config.data_directory.display()))?;
        chain
            .master_blocks
            .append(&mut rubicon_consensus::read_stored_blocks(&store, &records).await);
        let epochs = rubicon_consensus::read_epoch_starts(&store, &records, &chain.genesis).await;
        (chain.finality).add_epoch_starts(&epochs.finality.list_epoch_starts())?;
        for (_, state) in rubicon_consensus::read_stored_checkpoints(&store, &records).await {
            if state.revisions.count() > chain.revisions.count() {
                chain.revisions = state.revisions.clone();
            }
        }
        chain.stores.push((store, records));
    }
    for (&master_height, final_block) in &chain.master_blocks {
        if let Some(signed) = &final_block.block.config_change {
            chain.revisions.record_change(
                master_height,
                final_block.block.summarize().time_ms,
                &signed.change,
            );
        }
    }
    if let Some(epoch) = chain.finality.find_upgrade_epoch() {
        let blocks = (chain.master_blocks.range(..=epoch.base_height)).map(|(_, block)| block);
        let entries = blocks.flat_map(|listing| listing.block.get_shard_headers(shard));
        ensure!(
            entries
                .last()
                .is_none_or(|last| height > last.header.height),
            "block {height} of shard {shard} precedes the end of the upgrade to protocol version {}; it can only be exported",
            epoch.config.protocol_version
        );
    }
    Ok(chain
        .replay_block(shard, height, Some(&SlotPool::new(thread_count, || {})?))
        .await?)
}
