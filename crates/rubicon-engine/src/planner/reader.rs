//! Reads the queue in key order from `read_to` into the buffers.

use rubicon_types::{OpenRange, QueueKey, Slice};

use super::{Planner, SEARCH_WORK};
use crate::{
    Executor, InboundSlice, PlanError,
    prefetch::{prefetch, prefetch_start},
};

/// The look-ahead stops at this multiple of the messages that the reader passed.
const LOOK_AHEAD_BLOCKS: u64 = 4;
const MAX_PREFETCHED_OFFSETS: usize = 256;

/// Where the reader stopped.
pub(super) struct Reading {
    pub read_to: QueueKey,
    /// The messages that it took or skipped.
    pub passed_count: u64,
}

/// The messages between `read_to` and the end of the queue.
pub(super) struct Unread {
    pub count: u64,
    /// Whether the look-ahead stopped early, so that `count` is a lower bound.
    pub is_truncated: bool,
}

impl<E: Executor> Planner<'_, E> {
    /// Reads until the queue ends or a limit is reached. It always passes at least one message.
    pub(super) fn read_queue(&mut self, queue_work: u64) -> Result<Reading, PlanError> {
        let max_scanned_count = self.inputs.limits.max_scanned_messages;
        let mut reading = Reading {
            read_to: self.inputs.position.read_to,
            passed_count: 0,
        };
        while reading.read_to.master_height <= self.inputs.master_ref {
            let master_height = reading.read_to.master_height;
            if self.is_reader_exhausted(queue_work) {
                break;
            }
            let Some((first_slice_number, segment)) =
                self.segments.open(master_height, max_scanned_count)?
            else {
                break;
            };
            self.buffers.reserve(segment.count_messages());
            for (slice_index, inbound, start) in segment.iterate_from(reading.read_to) {
                let next = (segment.slices.get(slice_index + 1)).and_then(InboundSlice::get_slice);
                let next_bytes = next.map_or(&[][..], |next| next.as_bytes());
                next.inspect(|next| {
                    prefetch(&next.offsets()[..next.len().min(MAX_PREFETCHED_OFFSETS)])
                });
                let location = (master_height, first_slice_number + slice_index as u32);
                let slice = inbound.require_slice(master_height)?;
                let end =
                    self.read_slice((inbound, slice), location, start, next_bytes, queue_work);
                reading.passed_count += (end - start) as u64;
                if end < slice.len() {
                    reading.read_to = inbound.get_key(master_height, end);
                    return Ok(reading);
                }
            }
            self.charge(SEARCH_WORK);
            reading.read_to = QueueKey::start_of(master_height.saturating_add(1));
        }
        Ok(reading)
    }

    /// Reads from index `start`, and returns the index of the first message that stays unread. Meanwhile
    /// it prefetches `next_bytes`, the next slice.
    fn read_slice(
        &mut self,
        (inbound, slice): (&InboundSlice, &Slice),
        (master_height, slice_number): (u64, u32),
        start: usize,
        next_bytes: &[u8],
        queue_work: u64,
    ) -> usize {
        let limits = self.inputs.limits;
        let quota_work = limits.account_quota_work.min(limits.max_account_work);
        let (mut index, mut prefetched_length) = (start, 0);
        while index < slice.len() && !self.is_reader_exhausted(queue_work) {
            prefetch_upcoming(next_bytes, &mut prefetched_length);
            let buffer = self.buffers.open(slice.get_destination(index));
            let totals = self.buffers[buffer];
            if let Some(range) = totals.range {
                let end = find_run_end(slice, index);
                self.ranges[range as usize].0.pending_count += (end - index) as u64;
                self.charge(SEARCH_WORK);
                index = end;
            } else if totals.internal_work >= quota_work
                && self.ranges.len() < limits.max_open_ranges as usize
            {
                let from = inbound.get_key(master_height, index);
                let account = self.buffers.accounts.addresses[buffer as usize];
                let end = find_run_end(slice, index);
                self.add_range(
                    OpenRange {
                        account,
                        from,
                        pending_count: (end - index) as u64,
                    },
                    buffer,
                );
                self.charge(SEARCH_WORK);
                index = end;
            } else if self.is_at_cap(buffer) {
                break;
            } else {
                self.take_message(buffer, slice_number, slice, index);
                index += 1;
            }
        }
        index
    }

    #[inline]
    fn is_reader_exhausted(&self, queue_work: u64) -> bool {
        let reserved_work = if self.ranges.is_empty() {
            0
        } else {
            self.inputs.reserved_range_work
        };
        self.used_work >= queue_work.saturating_sub(reserved_work).max(1)
    }

    /// Counts the unread messages by slice lengths, for a bounded distance.
    pub(super) fn count_unread(&mut self, reading: &Reading) -> Result<Unread, PlanError> {
        let mut unread = Unread {
            count: 0,
            is_truncated: false,
        };
        let mut key = reading.read_to;
        while key.master_height <= self.inputs.master_ref {
            let opened = match unread.count > LOOK_AHEAD_BLOCKS * reading.passed_count {
                true => None,
                false => self
                    .segments
                    .open(key.master_height, self.inputs.limits.max_scanned_messages)?,
            };
            let Some((_, segment)) = opened else {
                unread.is_truncated = true;
                break;
            };
            for (_, inbound, start) in segment.iterate_from(key) {
                unread.count += (inbound.require_length(key.master_height)? - start) as u64;
            }
            key = QueueKey::start_of(key.master_height.saturating_add(1));
        }
        Ok(unread)
    }
}

/// Starts loading the next two cache lines of `bytes`, which is about one message. The processor predicts
/// the rest of a long slice.
#[inline(always)]
fn prefetch_upcoming(bytes: &[u8], prefetched_length: &mut usize) {
    const MAX_PREFETCHED_BYTES: usize = 32 << 10;
    prefetch_start(&bytes[bytes.len().min(*prefetched_length)..]);
    *prefetched_length = MAX_PREFETCHED_BYTES.min(*prefetched_length + 128);
}

/// The index after the last message with the same destination as the one at `start`.
fn find_run_end(slice: &Slice, start: usize) -> usize {
    let destination = slice.get_destination(start);
    if start + 1 == slice.len() || slice.get_destination(start + 1) != destination {
        return start + 1;
    }
    slice.find_run(&rubicon_types::Address(*destination)).end
}
