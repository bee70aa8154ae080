//! Follows the master chain, and indexes one master block at a time.

use std::{fs, path::Path, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use rubicon_types::{ShardId, TICK_MS, encode};

use crate::{
    History,
    checkpoints::Checkpoints,
    database::Database,
    error::Result,
    fork::ForkGuard,
    gaps::Gap,
    inbound::{Inbound, limit_caches},
    ingest::TracedBlock,
    keys::{FIRST_TIME_KEY, encode_master_key},
    prefetch::{Prefetched, Prefetcher},
    reader::Reader,
    references::write_recent_references,
    rows::{BlockRow, RowFormat},
    skip::predict_boundaries,
    source::{LoadedMasterBlock, find_parent},
    tip::ShardTip,
};

/// Shard blocks that are indexed at the same time.
const MAX_CONCURRENT_BLOCKS: usize = 4;
/// The size of all shards' inbound caches, beyond what their current blocks read.
const MAX_INBOUND_BYTES: usize = 512 << 20;
/// How often the follower looks for a recovery or a due checkpoint while no block arrives.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The chain time between two moves of the retention window.
const EXPIRY_INTERVAL_MS: u64 = 60_000;

/// The fewest partitions in a retention window.
const PARTITIONS_PER_WINDOW: u64 = 8;

/// How the follower divides the chain into partitions.
#[derive(Clone, Copy)]
pub(crate) struct PartitionPolicy {
    pub max_duration_ms: u64,
    /// No partition that starts below this master height is skipped.
    pub min_skipped_height: u64,
}

/// Why the follower has stopped.
pub(crate) enum Exit {
    /// It was told to stop, and its tip is durable.
    Closed,
    /// A recovery has dropped its tip from the chain.
    Dropped,
    /// It has seen a fork, and its tip is durable.
    Halted,
}

/// Indexes final blocks until `shutdown` completes, the tip is dropped or the database fails.
pub(crate) async fn follow_chain(
    database: &Arc<Database>,
    history: &History,
    forks: &ForkGuard,
    checkpoint_request_path: &Path,
    policy: PartitionPolicy,
    mut shutdown: impl Future<Output = ()> + Unpin,
) -> Result<Exit> {
    let tip = database.get_tip();
    let mut prefetcher = Prefetcher::start(history.clone(), tip.clone(), None);
    let mut inbounds = Vec::from_iter(tip.shards.keys().copied().map(Inbound::new));
    let mut checkpoints = Checkpoints::new(database.clone());
    let duration_ms = (policy.max_duration_ms).min(tip.retention_ms / PARTITIONS_PER_WINDOW);
    if let Some(block) = &tip.master_block {
        forks.observe_block(&block.0, &block.1)?;
    }
    loop {
        let next = tokio::select! {
            () = &mut shutdown => return checkpoints.close().await.map(|()| Exit::Closed),
            next = prefetcher.wait_for_block() => Some(next?),
            () = tokio::time::sleep(POLL_INTERVAL) => None,
        };
        let tip = database.get_tip();
        if let Some(block) = tip.master_block.as_ref().filter(|_| database.is_dropped()) {
            // A reconfiguration that excludes the tip is a fork, unless retired keys signed the tip.
            forks.observe_block(&block.0, &block.1)?;
            if forks.check_chain().is_ok() {
                return checkpoints.close().await.map(|()| Exit::Dropped);
            }
        }
        if prefetcher.epoch != history.verifier().latest_restart_epoch().number() {
            prefetcher = Prefetcher::start(history.clone(), tip, None);
            continue;
        }
        if let Some(master) = next.as_ref().map(|next| &next.loaded.master) {
            forks.observe_block(&master.summary, &master.proof)?;
        }
        if forks.check_chain().is_err() {
            return checkpoints.close().await.map(|()| Exit::Halted);
        }
        // A conflict that is no fork: a recovery has abandoned the tip without listing it.
        if (next.as_ref()).is_some_and(|next| tip.conflicts_with(&next.loaded.master.summary)) {
            return checkpoints.close().await.map(|()| Exit::Dropped);
        }
        let is_stalled = next.is_none();
        if let Some(next) = next {
            let time_ms = next.loaded.master.summary.time_ms;
            while is_head_finished(database, time_ms, duration_ms).await? {
                checkpoints.start_partition().await?;
            }
            let height = tip.get_master_height();
            if height == database.get_head().get_start_height()
                && height >= policy.min_skipped_height
                && height + 1 == next.loaded.master.summary.height
            {
                let boundaries = tokio::select! {
                    () = &mut shutdown => return checkpoints.close().await.map(|()| Exit::Closed),
                    boundaries = predict_boundaries(history.reader(), &tip, duration_ms) => boundaries,
                };
                if !boundaries.is_empty() {
                    checkpoints.close().await?;
                    let skip =
                        move |reader: &mut Reader<'_>| reader.database.skip_partitions(&boundaries);
                    database.run_job(skip).await?;
                    let tip = database.get_tip();
                    tracing::info!(
                        start_height = height,
                        end_height = tip.get_master_height(),
                        "building the archived partitions beside the head"
                    );
                    inbounds = Vec::from_iter(tip.shards.keys().copied().map(Inbound::new));
                    prefetcher = Prefetcher::start(history.clone(), tip, None);
                    checkpoints = Checkpoints::new(database.clone());
                    continue;
                }
            }
            index_master_block(database, history, &mut inbounds, next).await?;
        }
        if database.get_tip().get_time_ms() / EXPIRY_INTERVAL_MS
            > tip.get_time_ms() / EXPIRY_INTERVAL_MS
        {
            match database.run_job(|reader| reader.expire_blocks()).await {
                // The window moves again once that partition is rebuilt.
                Err(error) if error.is_rebuilding() => {}
                result => result?,
            }
            // Only the newest boundary decides which partitions have expired.
            if let Some(second) = database.get_partitions().get(1)
                && (database.get_tip()).has_expired_blocks_up_to(&second.start.tip)
            {
                checkpoints.start_partition().await?;
            }
        }
        if checkpoint_request_path.exists() {
            checkpoints.close().await?;
            checkpoints = Checkpoints::new(database.clone());
            // If this fails, the requester reports its timeout.
            let _ = fs::remove_file(checkpoint_request_path);
        } else if checkpoints.is_due(is_stalled) {
            checkpoints.start_checkpoint().await?;
        }
    }
}

/// Whether the head must end before the master block at `time_ms`.
async fn is_head_finished(
    database: &Arc<Database>,
    time_ms: u64,
    duration_ms: u64,
) -> Result<bool> {
    let job = database.run_job(move |reader| {
        let head = reader.database.get_head();
        if head.get_trees()?.format == RowFormat::Old {
            return Ok(true);
        }
        let Some(first_time_ms) = head.get_index_row::<u64>(&FIRST_TIME_KEY)? else {
            let row = (FIRST_TIME_KEY.into(), encode(&time_ms).into());
            reader.database.insert_index_rows(vec![row]);
            return Ok(false);
        };
        Ok(time_ms.saturating_sub(first_time_ms) >= duration_ms
            && reader.tip.get_master_height() > head.get_start_height())
    });
    job.await
}

/// Writes the rows of the next master block, and then publishes the tip that includes them.
pub(crate) async fn index_master_block(
    database: &Arc<Database>,
    history: &History,
    inbounds: &mut [Inbound],
    next: Prefetched,
) -> Result<()> {
    let (tip, master) = (database.get_tip(), &next.loaded.master);
    let is_rebuilding = write_recent_references(database, history, master.summary.height).await?;
    let other_blocks = Vec::from_iter(
        std::iter::zip(&master.headers, &next.loaded.blocks)
            .filter(|(header, _)| !tip.shards.contains_key(&header.shard))
            .filter_map(|(_, block)| block.clone()),
    );
    if !other_blocks.is_empty() {
        let job = database.run_job(move |reader| {
            reader.write_references(&other_blocks, is_rebuilding || reader.may_lack_debits());
            Ok(())
        });
        job.await?;
    }
    let mut shard_indexers = Vec::new();
    limit_caches(inbounds, MAX_INBOUND_BYTES);
    for (((&shard, shard_tip), inbound), segment) in
        tip.shards.iter().zip(inbounds).zip(next.segments)
    {
        inbound.add_segment(master.summary.height, segment);
        let mut shard_tip = shard_tip.clone();
        if master.summary.height > tip.get_master_height() + 1 {
            let next_header = master.headers.iter().find(|header| header.shard == shard);
            let end_time_ms = next_header.map_or(master.summary.time_ms + TICK_MS, |header| {
                header.chain_time_ms
            });
            Gap::new(
                tip.get_master_height() + 1..=master.summary.height - 1,
                shard_tip.chain_time_ms + 1..=end_time_ms - 1,
            )
            .merge_into(&mut shard_tip.gaps);
        }
        let indexer = ShardIndexer {
            database,
            history,
            shard,
            tip: shard_tip,
            inbound,
        };
        shard_indexers.push(indexer.index_blocks(&next.loaded));
    }
    let shard_tips: Vec<_> = stream::iter(shard_indexers)
        .buffer_unordered(MAX_CONCURRENT_BLOCKS)
        .try_collect()
        .await?;
    if shard_tips
        .iter()
        .any(|(shard, new)| new.stored_run != tip.shards[shard].stored_run)
    {
        let row = (
            encode_master_key(master.summary.height).into(),
            encode(&master.proof).into(),
        );
        database.insert_content_rows(vec![row]);
    }
    let has_all_blocks = next.loaded.blocks.iter().all(Option::is_some);
    let lost_heights = next.requested_height..=master.summary.height - u64::from(has_all_blocks);
    database.update_tip(|tip| {
        if !lost_heights.is_empty() {
            Gap::new(lost_heights, 0..=master.summary.time_ms).merge_into(&mut tip.lost_blocks);
        }
        tip.master_block = Some(Arc::new((master.summary.clone(), master.proof.clone())));
        tip.replace_shards(shard_tips);
    });
    Ok(())
}

/// Indexes one shard's blocks of one master block.
struct ShardIndexer<'a> {
    database: &'a Arc<Database>,
    history: &'a History,
    shard: ShardId,
    tip: ShardTip,
    inbound: &'a mut Inbound,
}

impl ShardIndexer<'_> {
    /// Returns the shard's new tip.
    async fn index_blocks(mut self, loaded: &LoadedMasterBlock) -> Result<(ShardId, ShardTip)> {
        for (header_index, header) in loaded.master.headers.iter().enumerate() {
            if header.shard == self.shard && !self.index_block(loaded, header_index).await? {
                self.tip.mark_incomplete(loaded.master.summary.height);
                metrics::counter!("rubicon_indexer_incomplete_blocks_total").increment(1);
            }
        }
        if let Some(head) = &self.tip.head {
            self.inbound.release_segments(head);
        }
        Ok((self.shard, self.tip))
    }

    /// Returns false if entries of the block are missing, because it or one of its inputs is lost.
    async fn index_block(
        &mut self,
        loaded: &LoadedMasterBlock,
        header_index: usize,
    ) -> Result<bool> {
        let (header, previous) = (&loaded.master.headers[header_index], self.tip.head.take());
        self.tip.advance_to(header);
        let Some(block) = loaded.blocks[header_index].clone() else {
            return Ok(false);
        };
        let head = self.tip.head.insert(block.to_head()).clone();
        if !head.is_busy() && !previous.as_ref().is_some_and(|previous| previous.is_busy()) {
            return Ok(true);
        }
        let parent = find_parent(self.history, header, previous).await;
        let Some(trace) = self
            .inbound
            .trace_block(self.history, parent.as_ref(), &block)
            .await?
        else {
            return Ok(false);
        };
        let run_start_height = self.tip.extend_run();
        let traced = TracedBlock {
            row: BlockRow {
                head: Arc::unwrap_or_clone(head),
                inclusion: loaded
                    .master
                    .prove_header(header_index)
                    .expect("the index is that of a header"),
                run_start_height,
                parent: parent
                    .filter(|_| run_start_height == header.height)
                    .map(Arc::unwrap_or_clone),
            },
            block,
            trace,
            inbound: self.inbound.clone(),
            genesis_fee: self.history.reader().genesis().config.fee,
        };
        self.database
            .run_job(move |reader| reader.write_block(&traced))
            .await
    }
}
