//! Verifies a verifier's unarchived blocks, and copies those that its log lacks from its peers.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use rubicon_engine::Application;
use rubicon_master::CertifiedHeader;
use rubicon_runtime::Priority;
use rubicon_types::ShardId;

use crate::{
    blocks::{BlockStore, create_finality},
    context::{ShardMap, wait_for_disk},
    master_blocks::restore_master_block,
    process::Process,
};

const MAX_CONCURRENT_BLOCKS: usize = 4;
/// The rate at which a [`RepairKind::PacedScrub`] reads each of those.
const SCRUB_BYTES_PER_US: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RepairKind {
    /// Trusts the log's index for the required blocks.
    Copy,
    /// Reads every stored block to find damage.
    Scrub,
    /// The same at a limited rate.
    PacedScrub,
}

/// The master heights whose blocks of one shard a [`Repair`] covers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct RepairRange {
    /// The blocks above this height are required. Below it, the repair goes on as far as the log has
    /// every block. If it is `None`, the repair goes on as far as the log or a peer has every block.
    pub required_height: Option<u64>,
    /// The repair ends above this height in any case.
    pub min_height: u64,
}

/// One pass over some shards' blocks, newest first.
#[derive(Clone)]
pub(super) struct Repair {
    pub kind: RepairKind,
    /// Clones share them, so that a running pass skips what has been archived since its start.
    ranges: Arc<Mutex<BTreeMap<ShardId, RepairRange>>>,
}

/// For each shard, the master height above which every block of a [`Repair`] is durable here.
pub(super) type FloorHeights = BTreeMap<ShardId, u64>;

impl Repair {
    pub fn new(kind: RepairKind, ranges: BTreeMap<ShardId, RepairRange>) -> Self {
        let ranges = Arc::new(Mutex::new(ranges));
        Self { kind, ranges }
    }

    pub fn get_ranges(&self) -> BTreeMap<ShardId, RepairRange> {
        self.ranges.lock().clone()
    }

    /// Takes the ranges of `due` if that has the same kind and covers no further block. Returns whether it did.
    pub fn narrow_ranges(&self, due: &Self) -> bool {
        let (due_ranges, mut ranges) = (due.get_ranges(), self.ranges.lock());
        let is_covered = |(shard, due): (&ShardId, &RepairRange)| {
            ranges.get(shard).is_some_and(|range| {
                range.min_height <= due.min_height
                    && range.required_height <= due.required_height
                    && range.required_height.is_some() == due.required_height.is_some()
            })
        };
        let is_narrower = self.kind == due.kind && due_ranges.iter().all(is_covered);
        if is_narrower {
            *ranges = due_ranges;
        }
        is_narrower
    }

    /// Restores the blocks from master block `start_height` down. Returns `None` if the store has failed.
    pub async fn restore_blocks<A: Application>(
        self,
        process: Arc<Process>,
        shards: ShardMap<BlockStore<A>>,
        start_height: u64,
    ) -> Option<FloorHeights> {
        // The highest master height with a missing block of each shard.
        let mut floor_heights = FloorHeights::new();
        for height in (1..=start_height).rev() {
            let is_required =
                |range: &RepairRange| range.required_height.is_some_and(|floor| height > floor);
            let may_fetch = |range: &RepairRange| range.required_height < Some(height);
            let mut ranges = self.get_ranges();
            ranges.retain(|shard, range| {
                height > range.min_height
                    && (is_required(range) || !floor_heights.contains_key(shard))
            });
            let get_end_height =
                |range: &RepairRange| range.required_height.unwrap_or(range.min_height);
            let Some(end_height) = ranges.values().map(get_end_height).min() else {
                break;
            };
            let master_block = match height > end_height {
                true => restore_master_block(&process, (end_height + 1..=height).rev()).await,
                false => process.master.read_block(height).await,
            };
            let Some(master_block) = master_block else {
                for shard in ranges.into_keys() {
                    floor_heights.entry(shard).or_insert(height);
                }
                break;
            };
            let mut jobs = Vec::new();
            for certified in master_block.block.headers.iter().rev() {
                let id = certified.header.shard;
                if let (Some(range), Some(shard)) = (ranges.get(&id), shards.get(&id))
                    && !(self.kind == RepairKind::Copy
                        && is_required(range)
                        && shard.log.has_final_block(certified.header.height))
                {
                    let job = self.restore_block(shard, height, certified, may_fetch(range));
                    jobs.push(job.map(move |result| (id, result)).boxed());
                }
            }
            let mut results = stream::iter(jobs).buffer_unordered(MAX_CONCURRENT_BLOCKS);
            while let Some((shard, result)) = results.next().await {
                if result.is_none() {
                    floor_heights.entry(shard).or_insert(height);
                }
            }
        }
        process.store.sync().await.ok()?;
        let get_floor_height = |(shard, range): (ShardId, RepairRange)| {
            let missing_height = floor_heights.get(&shard).copied().unwrap_or(0);
            (shard, missing_height.max(range.min_height))
        };
        Some(
            self.get_ranges()
                .into_iter()
                .map(get_floor_height)
                .collect(),
        )
    }

    /// Returns `None` unless the log has an intact copy of the block, or `may_fetch` and a peer sends one.
    async fn restore_block(
        &self,
        shard: &Arc<BlockStore<impl Application>>,
        master_height: u64,
        certified: &CertifiedHeader,
        may_fetch: bool,
    ) -> Option<()> {
        let (height, hash, log) = (certified.header.height, certified.header.hash(), &shard.log);
        // The driver stores the blocks above its state.
        if height > shard.final_height() {
            return Some(());
        }
        if log.read_finality(height).await.is_some()
            && let Some((body, batches)) = log.read_block(height, hash).await
        {
            if self.kind == RepairKind::PacedScrub {
                let byte_count =
                    body.record.len() + batches.iter().map(|batch| batch.len()).sum::<usize>();
                let delay = Duration::from_micros((byte_count / SCRUB_BYTES_PER_US) as u64);
                shard.process.runtime.sleep(delay).await;
            }
            return Some(());
        }
        if !may_fetch {
            return None;
        }
        let known = Some((hash, create_finality(master_height, certified, 0)));
        let fetch = shard.fetch_block(Priority::Service, usize::MAX, height, known, &[]);
        let (prepared, finality) = fetch.await.ok()?;
        wait_for_disk(shard).await;
        log.replace_block(&prepared);
        log.store_final_block(&prepared, &finality);
        Some(())
    }
}
