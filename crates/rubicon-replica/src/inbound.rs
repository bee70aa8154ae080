//! The cache of a shard's inbound queue, and the task that fills it.
//!
//! A *read point* is a master height at which planning reads next: that of `read_to`, or of an open
//! range. The cache holds the segments just after each read point, and the others only while they
//! fit in the configured size. A longer backlog stays on the source replicas' disks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{
    StreamExt,
    future::{AbortHandle, abortable},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use rubicon_collator::{BuildError, InboundQueue, PlanError, Segment};
use rubicon_types::{Header, ProcessingPosition};
use tokio::sync::watch;

use crate::{MissingSlice, shard::Shard, slices};

/// The default of [`crate::ReplicaConfig::inbound_cache_bytes`].
pub const DEFAULT_INBOUND_CACHE_BYTES: usize = 48 << 20;
/// The number of segments from each read point that are cached whatever their size.
const LOOKAHEAD_SEGMENTS: u64 = 6;
const MAX_CACHED_SEGMENTS: usize = 4096;
const MAX_CONCURRENT_LOADS: usize = 32;

/// The cached segments at one moment.
#[derive(Clone, Default)]
pub(crate) struct InboundView {
    pub queue: InboundQueue,
    /// Every segment from `read_to` up to this master height is cached.
    pub complete_master_height: u64,
    /// Whether the segments between the oldest open range and `read_to` are all cached too.
    pub covers_ranges: bool,
}

#[derive(Default)]
struct Demand {
    /// Segments below this height are dropped. It trails by a block, for the export of the last one.
    keep_from: u64,
    retain_from: u64,
    read_to: u64,
    read_points: BTreeSet<u64>,
}

#[derive(Default)]
pub(crate) struct Inbound {
    view: watch::Sender<InboundView>,
    demand: watch::Sender<Demand>,
    missing: Mutex<BTreeMap<u64, MissingSlice>>,
}

impl Inbound {
    pub fn get_view(&self) -> InboundView {
        self.view.borrow().clone()
    }

    pub fn watch_view(&self) -> watch::Receiver<InboundView> {
        self.view.subscribe()
    }

    /// Moves the read points to those of a new final block.
    pub fn set_position(&self, header: &Header, position: &ProcessingPosition) {
        let keys = position
            .open_ranges
            .iter()
            .map(|range| range.from)
            .chain([position.read_to]);
        self.demand.send_modify(|demand| {
            *demand = Demand {
                keep_from: demand.retain_from,
                retain_from: header.retain_from_master_height,
                read_to: position.read_to.master_height,
                read_points: keys.map(|key| key.master_height).collect(),
            };
        });
    }

    /// Adds a read point until the next final block, because a plan needed that segment.
    pub fn demand_segment(&self, master_height: u64) {
        self.demand
            .send_if_modified(|demand| demand.read_points.insert(master_height));
    }

    pub fn report_missing_slice(&self, slice: MissingSlice) {
        self.missing.lock().insert(slice.master_height, slice);
    }

    pub fn get_missing_slice(&self) -> Option<MissingSlice> {
        self.missing.lock().values().next().copied()
    }
}

/// The master height whose absence from the queue caused `error`, if that is the cause.
pub(crate) fn get_missing_master_height(error: &BuildError) -> Option<u64> {
    match error {
        BuildError::Plan(PlanError::MissingSegment { master_height }) => Some(*master_height),
        _ => None,
    }
}

impl Demand {
    fn oldest(&self) -> u64 {
        self.read_points.first().copied().unwrap_or(self.read_to)
    }

    /// The number of segments between `master_height` and the read point at or before it.
    fn get_distance(&self, master_height: u64) -> u64 {
        self.read_points
            .range(..=master_height)
            .next_back()
            .map_or(u64::MAX, |point| master_height - point)
    }
}

/// The cached segments with their sizes.
#[derive(Default)]
struct Cache {
    segments: BTreeMap<u64, (Arc<Segment>, usize)>,
    total_bytes: usize,
    limit_bytes: usize,
    /// Whether an unread segment was evicted since the last consumed one was dropped.
    has_overflowed: bool,
}

impl Cache {
    fn insert(&mut self, master_height: u64, segment: Arc<Segment>) {
        let bytes = segment.count_bytes();
        self.total_bytes += bytes;
        self.segments.insert(master_height, (segment, bytes));
    }

    /// Drops consumed segments, and then, while over the limit, those farthest from a read point.
    fn evict(&mut self, demand: &Demand) {
        let previous_count = self.segments.len();
        self.segments = self.segments.split_off(&demand.keep_from);
        self.has_overflowed &= self.segments.len() == previous_count;
        self.total_bytes = self.segments.values().map(|(_, bytes)| bytes).sum();
        while self.total_bytes > self.limit_bytes || self.segments.len() > MAX_CACHED_SEGMENTS {
            let candidates = self
                .segments
                .keys()
                .map(|&height| (demand.get_distance(height), height));
            let Some((_, height)) = candidates
                .max()
                .filter(|(distance, _)| *distance >= LOOKAHEAD_SEGMENTS)
            else {
                return;
            };
            self.has_overflowed |= height >= demand.oldest();
            self.total_bytes -= self.segments.remove(&height).map_or(0, |(_, bytes)| bytes);
        }
    }

    /// The absent segments worth loading, most urgent first. Beyond the lookahead, loading stops at
    /// half of the limit or after an eviction, so that a segment is not evicted and loaded again in a cycle.
    fn list_absent(&self, demand: &Demand, master_height: u64) -> Vec<u64> {
        let has_room = !self.has_overflowed
            && self.total_bytes < self.limit_bytes / 2
            && self.segments.len() < MAX_CACHED_SEGMENTS / 2;
        let span = if has_room {
            MAX_CACHED_SEGMENTS as u64 / 2
        } else {
            LOOKAHEAD_SEGMENTS
        };
        let ends = demand.read_points.iter().skip(1).copied().chain([u64::MAX]);
        let heights = demand
            .read_points
            .iter()
            .zip(ends)
            .flat_map(|(&point, next_point)| {
                point..next_point.min(point + span).min(master_height + 1)
            });
        let mut absent: Vec<u64> = heights
            .filter(|height| !self.segments.contains_key(height))
            .collect();
        absent.sort_by_key(|&height| demand.get_distance(height));
        absent.truncate(MAX_CONCURRENT_LOADS);
        absent
    }

    fn create_view(&self, demand: &Demand) -> InboundView {
        let mut queue = InboundQueue::default();
        self.segments
            .iter()
            .for_each(|(height, (segment, _))| queue.insert(*height, segment.clone()));
        let find_gap = |start: u64| {
            (start..)
                .find(|height| !self.segments.contains_key(height))
                .expect("the cache is finite")
        };
        InboundView {
            queue,
            complete_master_height: find_gap(demand.read_to).saturating_sub(1),
            covers_ranges: find_gap(demand.oldest()) >= demand.read_to,
        }
    }
}

pub(crate) async fn run(shard: Arc<Shard>) {
    shard.wait_for_status(|status| status.is_synced).await;
    let inbound = &shard.inbound;
    let (mut master_state, mut demand) = (
        shard.process.master.watch_state(),
        inbound.demand.subscribe(),
    );
    let mut cache = Cache {
        limit_bytes: shard.process.inbound_cache_bytes,
        ..Cache::default()
    };
    let mut loads = FuturesUnordered::new();
    let mut loading: BTreeMap<u64, AbortHandle> = BTreeMap::new();
    loop {
        let master_height = master_state.borrow_and_update().height;
        {
            let demand = demand.borrow_and_update();
            cache.evict(&demand);
            let needed = loading.split_off(&demand.oldest());
            std::mem::replace(&mut loading, needed)
                .values()
                .for_each(AbortHandle::abort);
            inbound
                .missing
                .lock()
                .retain(|height, _| loading.contains_key(height));
            for height in cache.list_absent(&demand, master_height) {
                let has_capacity =
                    loading.len() < MAX_CONCURRENT_LOADS || demand.get_distance(height) == 0;
                if has_capacity && !loading.contains_key(&height) {
                    let shard = &shard;
                    let (load, handle) =
                        abortable(
                            async move { (height, slices::load_segment(shard, height).await) },
                        );
                    loads.push(load);
                    loading.insert(height, handle);
                }
            }
            inbound.view.send_replace(cache.create_view(&demand));
        }
        tokio::select! {
            biased;
            Some(result) = loads.next() => {
                if let Ok((height, segment)) = result {
                    loading.remove(&height);
                    cache.insert(height, segment);
                }
            }
            _ = demand.changed() => {}
            Ok(()) = master_state.changed() => {}
        }
    }
}
