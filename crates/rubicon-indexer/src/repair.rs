//! Rebuilds the damaged partitions beside the follower, and finds where an index can resume.

use std::{collections::BTreeSet, convert::Infallible, num::NonZero, sync::Arc};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::task::spawn_blocking;

use crate::{
    History, IndexerError,
    checkpoints::Checkpoints,
    database::{Database, PartitionState},
    error::Result,
    follower::index_master_block,
    inbound::Inbound,
    prefetch::Prefetcher,
    tip::Tip,
};

/// One rebuild keeps about this many cores busy.
const CORES_PER_REBUILD: usize = 4;

pub(crate) fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

/// Builds the incomplete partitions, several at a time. The oldest are first, because a gap in one discards all later ones.
///
/// # Errors
///
/// Returns [`IndexerError::InvalidPartitions`] if the archive lacks a block that the partition had.
pub(crate) async fn repair_partitions(
    database: &Arc<Database>,
    history: &History,
) -> Result<Infallible> {
    let max_rebuilds = (count_cores() / CORES_PER_REBUILD).max(2);
    let mut changes = database.partitions.subscribe();
    let (mut rebuilds, mut running) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        let partitions = changes.borrow_and_update().clone();
        let incomplete = partitions
            .windows(2)
            .filter(|pair| pair[0].get_trees().is_err());
        metrics::gauge!("rubicon_indexer_rebuilding_partitions")
            .set(incomplete.clone().count() as f64);
        for pair in incomplete {
            let height = pair[0].get_start_height();
            if running.len() < max_rebuilds && running.insert(height) {
                let end = pair[1].start.tip.clone();
                let rebuild = rebuild_partition(database, history, height, end);
                rebuilds.push(rebuild.map(move |result| (height, result)));
            }
        }
        tokio::select! {
            _ = changes.changed() => {}
            Some((height, result)) = rebuilds.next() => {
                running.remove(&height);
                match result {
                    Err(error @ IndexerError::DamagedPartition { .. }) => {
                        database.report_damage(&partitions, &error);
                    }
                    result => result?,
                }
            }
        }
    }
}

/// Indexes the master blocks after `start_height` up to that of `end`.
async fn rebuild_partition(
    database: &Arc<Database>,
    history: &History,
    start_height: u64,
    end: Arc<Tip>,
) -> Result<()> {
    let source = database.clone();
    let Some(rebuild) = spawn_blocking(move || source.open_rebuild(start_height)).await?? else {
        return Ok(());
    };
    let (rebuild, history) = (Arc::new(rebuild), &history.clone_for_old_blocks());
    // The head may return to its start, so what has expired only since then must stay.
    let retained = database.get_head().start.tip.clone();
    let (tip, end_height) = (rebuild.get_tip(), end.get_master_height());
    let first_height = (retained.first_master_height).clamp(start_height + 1, end_height);
    let next_height = first_height.max(tip.get_master_height() + 1);
    let mut prefetcher = Prefetcher::start(history.clone(), tip.clone(), Some(next_height));
    let mut inbounds = Vec::from_iter(tip.shards.keys().copied().map(Inbound::new));
    let mut checkpoints = Checkpoints::new(rebuild.clone());
    loop {
        let next = prefetcher.wait_for_block().await?;
        let is_last = next.loaded.master.summary.height >= end_height;
        let has_conflict = rebuild
            .get_tip()
            .conflicts_with(&next.loaded.master.summary);
        index_master_block(&rebuild, history, &mut inbounds, next).await?;
        let tip = rebuild.get_tip();
        // The tip, and rows of later partitions, count on every block that this one had.
        if has_conflict
            || tip.has_gap_outside(&retained, first_height)
            || (is_last && tip.get_summary() != end.get_summary())
        {
            return Err(IndexerError::InvalidPartitions {
                start_height,
                reason: "the archive lacks a block of an incomplete partition".to_owned(),
            });
        }
        if is_last {
            break;
        } else if checkpoints.is_due(false) {
            checkpoints.start_checkpoint().await?;
        }
    }
    checkpoints.close().await?;
    database.set_partition_state(
        start_height,
        PartitionState::Complete(rebuild.get_head_trees()),
    );
    tracing::info!(start_height, end_height, "rebuilt a partition of the index");
    Ok(())
}

/// The start height of the newest partition whose start is on the chain of `history`; 0 if none is.
pub(crate) async fn find_common_start(database: &Database, history: &History) -> u64 {
    for partition in database.get_partitions().iter().rev() {
        if let Some(summary) = partition.start.tip.get_summary()
            && !database.verifier.is_dropped(summary)
            && (history.wait_for_master_block(summary.height).await)
                .is_some_and(|block| block.summary == *summary)
        {
            return summary.height;
        }
    }
    0
}
