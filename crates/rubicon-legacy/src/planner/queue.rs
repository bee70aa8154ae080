//! Selects a block's inbound messages: first in key order, and then from the open ranges.

use std::collections::BTreeSet;

use rubicon_types::{Address, DecodeError};

use super::{Buffers, InboundQueue, InboundSlice, PlanError, Schedule};
use crate::{Message, OpenRange, Position, QueueKey, Rules, Slice, payments::CREDIT_WORK};

/// The work of opening a segment or searching a slice.
const SEARCH_WORK: u64 = 3;
/// The look-ahead stops at this multiple of the messages that the reader passed.
const LOOK_AHEAD_BLOCKS: usize = 4;

pub(super) struct Inputs<'a, 'p> {
    pub rules: &'p Rules,
    pub queue: &'a InboundQueue,
    pub position: &'p Position,
    pub master_ref: u64,
    /// The work that the internal messages may use.
    pub queue_work: u64,
    /// The part of it that the reader leaves to the open ranges, if there are any.
    pub reserved_work: u64,
}

struct Planner<'a, 'p> {
    inputs: Inputs<'a, 'p>,
    buffers: Buffers<'a>,
    /// The open ranges with the indexes of their buffers.
    ranges: Vec<(OpenRange, usize)>,
    used_work: u64,
    /// The lowest free logical time that is above those of the planned messages.
    start_lt: u64,
    opened_heights: BTreeSet<u64>,
    /// The messages in the segments that the current step has opened, plus one per segment.
    scanned_count: u64,
    /// A segment with a lost slice, which makes `scanned_count` a lower bound.
    uncounted_height: Option<u64>,
}

/// Returns the schedule of `buffers` with the inbound messages, and the position after them.
pub(super) fn plan_queue<'a>(
    inputs: Inputs<'a, '_>,
    buffers: Buffers<'a>,
    start_lt: u64,
) -> Result<(Schedule<'a>, Position), PlanError> {
    let (rules, position) = (inputs.rules, inputs.position);
    let mut planner = Planner {
        inputs,
        buffers,
        ranges: Vec::new(),
        used_work: 0,
        start_lt,
        opened_heights: BTreeSet::new(),
        scanned_count: 0,
        uncounted_height: None,
    };
    for &range in &position.open_ranges {
        planner.add_range(range);
    }
    let (read_to, passed_count) = planner.read_queue()?;
    planner.look_ahead(read_to, passed_count)?;
    let cursor = planner.serve_ranges()?;
    let ranges = planner.ranges.iter().map(|(range, _)| *range);
    let position = Position {
        read_to,
        open_ranges: ranges.filter(|range| range.pending_count > 0).collect(),
        cursor,
    };
    Ok((
        planner.buffers.pack(&rules.limits, planner.start_lt),
        position,
    ))
}

/// The slices of `segment` that may have messages from `key` on, each with the key of the first.
fn iterate_slices(
    segment: &[InboundSlice],
    key: QueueKey,
) -> impl Iterator<Item = (QueueKey, Result<&Slice, PlanError>)> {
    segment.iter().filter_map(move |inbound| {
        let slice_key = QueueKey {
            source_shard: inbound.source_shard,
            source_height: inbound.source_height,
            ..key
        };
        let first_key = QueueKey {
            index_in_slice: if slice_key == key {
                key.index_in_slice
            } else {
                0
            },
            ..slice_key
        };
        let slice = (inbound.slice.as_ref()).ok_or(PlanError::MissingSegment(key.master_height));
        (slice_key >= key).then_some((first_key, slice))
    })
}

impl<'a> Planner<'a, '_> {
    fn add_range(&mut self, range: OpenRange) {
        let index = self.buffers.open(range.account);
        self.buffers.list[index].range_index = Some(self.ranges.len());
        self.ranges.push((range, index));
    }

    fn charge_work(&mut self, work: u64) {
        self.used_work = self.used_work.saturating_add(work);
    }

    fn take_message(&mut self, buffer_index: usize, key: QueueKey, message: Message<'a>) {
        let rules = self.inputs.rules;
        let work = CREDIT_WORK + u64::from(rules.execution_rounds);
        self.buffers.list[buffer_index].push_internal(key, message, work);
        self.charge_work(work.saturating_add(rules.limits.message_overhead_work));
        self.start_lt = self.start_lt.max(message.lt.saturating_add(1));
    }

    fn is_at_cap(&self, buffer_index: usize) -> bool {
        let max_work = self.inputs.rules.limits.max_account_work.max(1);
        self.buffers.list[buffer_index].internal_work >= max_work
    }

    /// `None` if the segment is not open yet, and this step has scanned enough messages.
    fn open_segment(&mut self, height: u64) -> Result<Option<&'a [InboundSlice]>, PlanError> {
        if !self.opened_heights.contains(&height) {
            if self.scanned_count >= self.inputs.rules.limits.max_scanned_messages.max(1) {
                return Ok(None);
            }
            if let Some(uncounted_height) = self.uncounted_height {
                return Err(PlanError::MissingSegment(uncounted_height));
            }
        }
        let segment = (self.inputs.queue.get(&height)).ok_or(PlanError::MissingSegment(height))?;
        if self.opened_heights.insert(height) {
            self.scanned_count += 1;
            for inbound in segment {
                match &inbound.slice {
                    Some(slice) => self.scanned_count += slice.count_messages() as u64,
                    None => self.uncounted_height = Some(height),
                }
            }
        }
        Ok(Some(segment))
    }

    fn is_reader_exhausted(&self) -> bool {
        let reserved_work = match self.ranges.is_empty() {
            true => 0,
            false => self.inputs.reserved_work,
        };
        self.used_work >= self.inputs.queue_work.saturating_sub(reserved_work).max(1)
    }

    /// Returns the next `read_to`, and the number of messages that were taken or skipped.
    fn read_queue(&mut self) -> Result<(QueueKey, usize), PlanError> {
        let (mut read_to, mut passed_count) = (self.inputs.position.read_to, 0);
        while read_to.master_height <= self.inputs.master_ref
            && !self.is_reader_exhausted()
            && let Some(segment) = self.open_segment(read_to.master_height)?
        {
            for (first_key, slice) in iterate_slices(segment, read_to) {
                let slice = slice?;
                let end_key = self.read_slice(slice, first_key);
                passed_count += (end_key.index_in_slice - first_key.index_in_slice) as usize;
                if (end_key.index_in_slice as usize) < slice.count_messages() {
                    return Ok((end_key, passed_count));
                }
            }
            self.charge_work(SEARCH_WORK);
            read_to = QueueKey::start_of(read_to.master_height.saturating_add(1));
        }
        Ok((read_to, passed_count))
    }

    /// Reads from `key`, and returns the key of the first message that stays unread.
    fn read_slice(&mut self, slice: &'a Slice, mut key: QueueKey) -> QueueKey {
        let limits = &self.inputs.rules.limits;
        let quota_work = limits.account_quota_work.min(limits.max_account_work);
        while !self.is_reader_exhausted()
            && let Some(message) = slice.get_message(key.index_in_slice as usize)
        {
            let account = message.destination;
            let buffer_index = self.buffers.open(account);
            let buffer = &self.buffers.list[buffer_index];
            if buffer.range_index.is_none()
                && buffer.internal_work >= quota_work
                && self.ranges.len() < limits.max_open_ranges as usize
            {
                self.add_range(OpenRange {
                    account,
                    from: key,
                    pending_count: 0,
                });
            }
            if let Some(range_index) = self.buffers.list[buffer_index].range_index {
                let end = (slice.find_run(&account).end as u32).max(key.index_in_slice + 1);
                let pending_count = &mut self.ranges[range_index].0.pending_count;
                *pending_count = pending_count.saturating_add((end - key.index_in_slice).into());
                self.charge_work(SEARCH_WORK);
                key.index_in_slice = end;
            } else if self.is_at_cap(buffer_index) {
                break;
            } else {
                self.take_message(buffer_index, key, message);
                key.index_in_slice += 1;
            }
        }
        key
    }

    /// Opens the segments in which the engine counted unread messages. The ranges read them for free.
    fn look_ahead(&mut self, mut key: QueueKey, passed_count: usize) -> Result<(), PlanError> {
        let mut unread_count = 0;
        while key.master_height <= self.inputs.master_ref
            && unread_count <= LOOK_AHEAD_BLOCKS * passed_count
            && let Some(segment) = self.open_segment(key.master_height)?
        {
            for (first_key, slice) in iterate_slices(segment, key) {
                unread_count +=
                    (slice?.count_messages()).saturating_sub(first_key.index_in_slice as usize);
            }
            key = QueueKey::start_of(key.master_height.saturating_add(1));
        }
        Ok(())
    }

    /// Serves the ranges in passes, each of which shares the remaining work evenly among those
    /// that can still advance. Leaves them in account order, and returns the next cursor.
    fn serve_ranges(&mut self) -> Result<Address, PlanError> {
        let quota_work = self.inputs.rules.limits.account_quota_work;
        // The first range advances even if the reader's last step exceeded the budget.
        let end_work = self.inputs.queue_work.max(self.used_work.saturating_add(1));
        (self.scanned_count, self.uncounted_height) = (0, None);
        self.ranges.sort_unstable_by_key(|(range, _)| range.account);
        let cursor = self.inputs.position.cursor;
        let first = (self.ranges).partition_point(|(range, _)| range.account < cursor);
        let mut active = Vec::from_iter((first..self.ranges.len()).chain(0..first));
        active.retain(|&index| !self.is_at_cap(self.ranges[index].1));

        let (mut first_unserved, mut is_first_pass) = (None, true);
        while !active.is_empty() && self.used_work < end_work {
            let share_work =
                ((end_work - self.used_work).div_ceil(active.len() as u64)).max(quota_work);
            for index in std::mem::take(&mut active) {
                let start_work = self.used_work;
                self.drain_range(index, end_work.min(start_work.saturating_add(share_work)))?;
                let (range, buffer_index) = self.ranges[index];
                if self.used_work == start_work {
                    first_unserved = first_unserved.or(is_first_pass.then_some(range.account));
                } else if range.pending_count > 0 && !self.is_at_cap(buffer_index) {
                    active.push(index);
                }
            }
            is_first_pass = false;
        }
        Ok(first_unserved.unwrap_or_default())
    }

    /// Takes messages of the range at `range_index` until it is drained, its account is at the
    /// cap, or the used work reaches `end_work`.
    fn drain_range(&mut self, range_index: usize, end_work: u64) -> Result<(), PlanError> {
        let (mut range, buffer_index) = self.ranges[range_index];
        let can_continue = |planner: &Self, range: &OpenRange| {
            range.pending_count > 0
                && planner.used_work < end_work
                && !planner.is_at_cap(buffer_index)
        };
        'segments: while can_continue(self, &range) {
            let master_height = range.from.master_height;
            if master_height > self.inputs.master_ref {
                let reason = format!("the range of {} ends after master_ref", range.account);
                return Err(DecodeError(reason).into());
            }
            let Some(segment) = self.open_segment(master_height)? else {
                break;
            };
            for (first_key, slice) in iterate_slices(segment, range.from) {
                if !can_continue(self, &range) {
                    break 'segments;
                }
                let slice = slice?;
                let run = slice.find_run(&range.account);
                for index in run.start.max(first_key.index_in_slice as usize)..run.end {
                    let key = QueueKey {
                        index_in_slice: index as u32,
                        ..first_key
                    };
                    if !can_continue(self, &range) {
                        range.from = key;
                        break 'segments;
                    }
                    let message = slice.get_message(index).expect("the run is in the slice");
                    self.take_message(buffer_index, key, message);
                    range.pending_count -= 1;
                }
                self.charge_work(SEARCH_WORK);
                range.from = QueueKey {
                    source_height: first_key.source_height.saturating_add(1),
                    index_in_slice: 0,
                    ..first_key
                };
            }
            self.charge_work(SEARCH_WORK);
            range.from = QueueKey::start_of(master_height.saturating_add(1));
        }
        self.ranges[range_index].0 = range;
        Ok(())
    }
}
