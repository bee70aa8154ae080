//! Decides which parts of a shard's inbound queue are in memory.
//!
//! A *read point* is where planning reads next: `read_to`, or the start of an open range. The cache
//! lists the segments just after each read point, and the others only while they fit in its size.
//! Segments up to the final `master_ref` are a backlog: of those it loads, and when full keeps,
//! only the slices in the *window* of messages after a read point. The rest stays on the sources' disks.
//!
//! A dropped slice leaves a summary of its destinations. Slices without a message of an open range
//! are not part of a window, so a range passes any number of them without loading one.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rubicon_engine::{InboundQueue, InboundSlice, MissingInput, Segment};
use rubicon_shard::InboundView;
use rubicon_types::{Address, Header, ProcessingPosition, QueueKey};

use crate::segments::{Selection, estimate_slice_length, list_uncounted, merge_segment};

/// The number of segments from each read point that are listed whatever the cache's size.
const LOOKAHEAD_SEGMENTS: u64 = 6;
/// A window holds this many times the last block's inbound messages. That is twice the backlog
/// that back-pressure aims for, so a throttled destination loads nothing twice.
const WINDOW_BLOCKS: usize = 6;
/// A window also holds one message per this many bytes of the cache's size: about a ninth of it.
const LIMIT_BYTES_PER_WINDOW_MESSAGE: usize = 1024;
const MAX_CACHED_SEGMENTS: usize = 4096;
/// The summaries of 3 million destinations: four times what one block searches by default.
const MAX_SUMMARY_BYTES: usize = 24 << 20;

/// What the last final block and the plans since then say about the next reads.
#[derive(Default)]
pub(super) struct Demand {
    /// Segments below this height are dropped. It trails by a block, for the export of the last one.
    keep_from: u64,
    retain_from: u64,
    master_ref: u64,
    internal_count: usize,
    read_to: QueueKey,
    /// The read points of the last final block, and of its parent for the same reason.
    read_points: [BTreeSet<QueueKey>; 2],
    /// The accounts with an open range after the last final block, and after its parent.
    range_accounts: [Vec<Address>; 2],
    /// The parent's `read_to`. Only the ranges of `range_accounts` read below it.
    passed_to: QueueKey,
    /// The master heights of the last final block's read points, and of `missing_inputs`.
    read_heights: BTreeSet<u64>,
    missing_inputs: BTreeSet<MissingInput>,
}

impl Demand {
    pub fn set_position(&mut self, header: &Header, position: &ProcessingPosition) {
        let range_starts = position.open_ranges.iter().map(|range| range.from);
        let points: BTreeSet<_> = range_starts.chain([position.read_to]).collect();
        let accounts = Vec::from_iter(position.open_ranges.iter().map(|range| range.account));
        *self = Self {
            range_accounts: [accounts, std::mem::take(&mut self.range_accounts[0])],
            passed_to: self.read_to,
            keep_from: self.retain_from,
            retain_from: header.retain_from_master_height,
            master_ref: header.master_ref,
            internal_count: header.internal_count as usize,
            read_to: position.read_to,
            read_heights: points.iter().map(|key| key.master_height).collect(),
            read_points: [points, std::mem::take(&mut self.read_points[0])],
            missing_inputs: BTreeSet::new(),
        };
    }

    /// Returns whether `input` is new.
    pub fn add_input(&mut self, input: MissingInput) -> bool {
        self.read_heights.insert(input.get_master_height());
        self.missing_inputs.insert(input)
    }

    pub fn has_missing_input(&self) -> bool {
        !self.missing_inputs.is_empty()
    }

    pub fn oldest(&self) -> u64 {
        self.read_heights
            .first()
            .copied()
            .unwrap_or(self.read_to.master_height)
    }

    /// The number of segments between `master_height` and the read point at or before it.
    pub fn get_distance(&self, master_height: u64) -> u64 {
        self.read_heights
            .range(..=master_height)
            .next_back()
            .map_or(u64::MAX, |height| master_height - height)
    }

    /// Whether the reader may pass the whole segment soon. It stops between segments when it has
    /// work left, as while it skips a hot account's burst.
    fn needs_whole_segment(&self, master_height: u64) -> bool {
        let read_height = self.read_to.master_height;
        master_height > self.master_ref
            || (self.read_to == QueueKey::start_of(read_height)
                && (read_height..read_height + LOOKAHEAD_SEGMENTS).contains(&master_height))
    }

    /// Whether a plan counts the segment's messages.
    fn needs_lengths(&self, master_height: u64) -> bool {
        let is_match = |input: &MissingInput| matches!(input, MissingInput::SliceLength(key) if key.master_height == master_height);
        master_height == self.read_to.master_height || self.missing_inputs.iter().any(is_match)
    }
}

#[derive(Default)]
struct Entry {
    segment: Arc<Segment>,
    byte_count: usize,
    summary_bytes: usize,
    /// Whether every slice is in memory.
    is_complete: bool,
    /// For each slice, once the reader has passed it: whether no range reads it.
    consumed_flags: Vec<Option<bool>>,
}

impl Entry {
    fn set_segment(&mut self, segment: Segment) {
        let slices = &segment.slices;
        self.byte_count = segment.count_bytes();
        self.summary_bytes = slices.iter().map(InboundSlice::count_summary_bytes).sum();
        self.is_complete = slices.iter().all(|inbound| inbound.get_slice().is_some());
        self.consumed_flags.resize(slices.len(), None);
        self.segment = Arc::new(segment);
    }

    /// Decides each slice once: a range that opens later starts above it.
    fn mark_consumed(&mut self, master_height: u64, demand: &Demand) {
        let [accounts, parent_accounts] = &demand.range_accounts;
        for (inbound, flag) in self.segment.slices.iter().zip(&mut self.consumed_flags) {
            if flag.is_none()
                && inbound.get_key(master_height, u32::MAX as usize) < demand.passed_to
            {
                *flag = (inbound.may_contain(accounts))
                    .map(|is_read| !is_read && inbound.may_contain(parent_accounts) == Some(false));
            }
        }
    }
}

pub(super) struct Cache {
    entries: BTreeMap<u64, Entry>,
    limit_bytes: usize,
    /// Whether an unread segment was evicted since the last consumed one was dropped.
    has_overflowed: bool,
}

impl Cache {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            entries: BTreeMap::new(),
            limit_bytes,
            has_overflowed: false,
        }
    }

    pub fn insert(&mut self, master_height: u64, mut segment: Segment) {
        let entry = self.entries.entry(master_height).or_default();
        merge_segment(&mut segment, &entry.segment);
        entry.set_segment(segment);
    }

    fn count_bytes(&self) -> usize {
        self.entries.values().map(|entry| entry.byte_count).sum()
    }

    /// For each segment's master height, whether each of its slices must be in memory.
    fn find_needed_slices(&self, demand: &Demand) -> Vec<(u64, Vec<bool>)> {
        let window_length = (WINDOW_BLOCKS * demand.internal_count)
            .max(self.limit_bytes.div_ceil(LIMIT_BYTES_PER_WINDOW_MESSAGE));
        let mut points = demand.read_points[0]
            .union(&demand.read_points[1])
            .peekable();
        let (mut remaining_count, mut next_height) = (0, 0);
        let mark_slices = |(&height, entry): (&u64, &Entry)| {
            let segment = &entry.segment;
            if std::mem::replace(&mut next_height, height + 1) != height {
                remaining_count = 0;
                while points
                    .next_if(|point| point.master_height < height)
                    .is_some()
                {}
            }
            let estimated_length = estimate_slice_length(segment);
            let mut is_whole = demand.needs_whole_segment(height);
            let mut marks = Vec::new();
            for (inbound, consumed_flag) in segment.slices.iter().zip(&entry.consumed_flags) {
                let first_key = inbound.get_key(height, 0);
                let last_key = inbound.get_key(height, u32::MAX as usize);
                while let Some(point) = points.next_if(|point| **point <= last_key) {
                    let passed_count = if *point > first_key {
                        point.index_in_slice
                    } else {
                        0
                    };
                    remaining_count = window_length + passed_count as usize;
                }
                let is_consumed = *consumed_flag == Some(true);
                // A plan that has left the windows is skipping or searching, and will go on doing so.
                is_whole |= (remaining_count == 0 || is_consumed)
                    && demand
                        .missing_inputs
                        .contains(&MissingInput::Slice(first_key));
                marks.push(remaining_count > 0 && !is_consumed);
                if !is_consumed {
                    remaining_count = remaining_count
                        .saturating_sub(inbound.get_length().unwrap_or(estimated_length));
                }
            }
            marks.iter_mut().for_each(|mark| *mark |= is_whole);
            (height, marks)
        };
        self.entries.iter().map(mark_slices).collect()
    }

    /// Drops consumed segments. Then, while over the limit, it drops the slices that are not needed,
    /// and the segments farthest from a read point.
    pub fn evict(&mut self, demand: &Demand) {
        let previous_count = self.entries.len();
        self.entries = self.entries.split_off(&demand.keep_from);
        self.has_overflowed &= self.entries.len() == previous_count;
        for (&height, entry) in &mut self.entries {
            entry.mark_consumed(height, demand);
        }
        // New segments load only into a half-empty cache, so trimming starts well below that. A
        // quarter still holds an ordinary hot account's first burst.
        if self.count_bytes() >= self.limit_bytes / 4 {
            for (height, marks) in self.find_needed_slices(demand) {
                let entry = self.entries.entry(height).or_default();
                if entry.byte_count > 0 && marks.contains(&false) {
                    let mut segment = Segment::clone(&entry.segment);
                    (segment.slices.iter_mut().zip(marks))
                        .filter(|(_, is_needed)| !is_needed)
                        .for_each(|(inbound, _)| inbound.drop_messages());
                    entry.set_segment(segment);
                }
            }
        }
        self.evict_farthest(demand, self.limit_bytes, |entry| entry.byte_count);
        self.evict_farthest(demand, MAX_SUMMARY_BYTES, |entry| entry.summary_bytes);
        self.evict_farthest(demand, MAX_CACHED_SEGMENTS, |_| 1);
    }

    /// Drops the segments farthest from a read point, until the sum of `get_size` is within `limit`.
    fn evict_farthest(&mut self, demand: &Demand, limit: usize, get_size: fn(&Entry) -> usize) {
        let mut total: usize = self.entries.values().map(get_size).sum();
        while total > limit {
            let candidates = (self.entries.iter())
                .filter(|(_, entry)| get_size(entry) > 0)
                .map(|(&height, _)| (demand.get_distance(height), height));
            let Some((_, height)) = candidates
                .max()
                .filter(|(distance, _)| *distance >= LOOKAHEAD_SEGMENTS)
            else {
                return;
            };
            self.has_overflowed |= height >= demand.oldest();
            total -= self.entries.remove(&height).as_ref().map_or(0, get_size);
        }
    }

    /// What to load, by master height, most urgent first. The final master chain ends at `master_height`.
    pub fn list_loads(&self, demand: &Demand, master_height: u64) -> Vec<(u64, Selection)> {
        let select = |height| match demand.needs_whole_segment(height) {
            true => (height, Selection::All),
            false => (height, Selection::NONE),
        };
        let mut loads: Vec<_> = self
            .list_absent_segments(demand, master_height)
            .map(select)
            .collect();
        if self.has_incomplete_segment(demand) {
            loads.extend(self.list_absent_slices(demand));
        }
        loads.sort_by_key(|(height, _)| demand.get_distance(*height));
        loads
    }

    /// Beyond the lookahead, loading stops at half of the limit or after an eviction, so that a
    /// segment is not evicted and loaded again in a cycle.
    fn list_absent_segments(
        &self,
        demand: &Demand,
        master_height: u64,
    ) -> impl Iterator<Item = u64> {
        let has_capacity = !self.has_overflowed
            && self.count_bytes() < self.limit_bytes / 2
            && self.entries.len() < MAX_CACHED_SEGMENTS / 2;
        let span = if has_capacity {
            MAX_CACHED_SEGMENTS as u64 / 2
        } else {
            LOOKAHEAD_SEGMENTS
        };
        // Concurrent loads must fit in the other half, going by the largest segment so far.
        let sizes = self.entries.values().map(|entry| entry.byte_count.max(1));
        let mut extra_loads = 0..sizes
            .max()
            .map_or(0, |size| (self.limit_bytes / 2).div_ceil(size));
        let ends = demand
            .read_heights
            .iter()
            .skip(1)
            .copied()
            .chain([u64::MAX]);
        (demand.read_heights.iter().zip(ends))
            .flat_map(move |(&start, next)| start..next.min(start + span).min(master_height + 1))
            .filter(|height| !self.entries.contains_key(height))
            .filter(move |&height| {
                demand.get_distance(height) < LOOKAHEAD_SEGMENTS || extra_loads.next().is_some()
            })
    }

    /// For each segment, its needed slices, or else some of those that are needed for their length.
    fn list_absent_slices(&self, demand: &Demand) -> impl Iterator<Item = (u64, Selection)> {
        let select = |(height, marks): (u64, Vec<bool>)| {
            let segment = &self.entries[&height].segment;
            let is_absent =
                |&index: &usize| marks[index] && segment.slices[index].get_slice().is_none();
            let mut selection = Selection::Only((0..marks.len()).filter(is_absent).collect());
            if selection == Selection::NONE && demand.needs_lengths(height) {
                selection = Selection::limit(segment, list_uncounted(segment));
            }
            (height >= demand.oldest() && selection != Selection::NONE)
                .then_some((height, selection))
        };
        self.find_needed_slices(demand)
            .into_iter()
            .filter_map(select)
    }

    fn has_incomplete_segment(&self, demand: &Demand) -> bool {
        (self.entries.range(demand.oldest()..)).any(|(_, entry)| !entry.is_complete)
    }

    pub fn create_view(&self, demand: &Demand) -> InboundView {
        let mut queue = InboundQueue::default();
        for (height, entry) in &self.entries {
            queue.insert(*height, entry.segment.clone());
        }
        let find_gap = |start: u64| {
            (start..)
                .find(|height| !self.entries.contains_key(height))
                .expect("the cache is finite")
        };
        let read_height = demand.read_to.master_height;
        InboundView {
            queue,
            complete_master_height: find_gap(read_height).saturating_sub(1),
            missing_slice: None,
        }
    }
}

#[cfg(test)]
mod tests;
