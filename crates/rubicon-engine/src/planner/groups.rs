//! Packs the buffers into execution groups, and assigns logical times.

use std::{ops::Range, sync::Arc};

use rubicon_types::{Address, Hash, Limits, Message, QueueKey, Slice};

use super::buffers::BufferedMessage;
use crate::{InboundSlice, Segment, hashing::StreamHasher};

/// Where a planned message is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// At this index of the schedule's externals.
    External(u32),
    /// At `index` of a `slice` of one of the schedule's segments.
    Internal {
        segment: u32,
        slice: u32,
        index: u32,
    },
}

/// One planned message.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Step {
    pub source: Source,
    pub lt: u64,
    pub work: u32,
    pub max_emitted: u8,
}

/// Consecutive steps of one account.
#[derive(Clone, Debug)]
pub(crate) struct Slot {
    /// The index in [`Schedule::accounts`]. It rises within a group.
    pub account: u32,
    pub steps: Range<u32>,
    pub work: u64,
}

/// Messages packed into groups: those of the queue, or consecutive externals.
#[derive(Clone, Debug, Default)]
pub(crate) struct Schedule {
    /// An exclusive upper bound on the logical times.
    pub end_lt: u64,
    /// The most messages that the externals can emit.
    pub external_emission_count: usize,
    pub accounts: Vec<Address>,
    pub steps: Vec<Step>,
    slots: Vec<Slot>,
    group_ends: Vec<usize>,
    segments: Vec<(u64, Arc<Segment>)>,
}

/// The logical time after a message at `lt` and its emissions.
#[inline]
fn get_next_lt(lt: u64, max_emitted: u8) -> u64 {
    lt.saturating_add(1 + u64::from(max_emitted))
}

/// A stable counting sort. Returns the indexes of `messages` by buffer, and each non-empty
/// buffer's range in that order.
fn sort_by_buffer(
    messages: &[BufferedMessage],
    buffer_count: usize,
) -> (Vec<u32>, Vec<Range<u32>>) {
    let mut ranges = vec![0..0; buffer_count];
    messages
        .iter()
        .for_each(|message| ranges[message.buffer as usize].end += 1);
    let mut start = 0;
    for range in &mut ranges {
        let count = range.end;
        *range = start..start;
        start += count;
    }
    let mut order = vec![0; messages.len()];
    for (index, message) in (0..).zip(messages) {
        let range = &mut ranges[message.buffer as usize];
        order[range.end as usize] = index;
        range.end += 1;
    }
    ranges.retain(|range| !range.is_empty());
    (order, ranges)
}

impl Schedule {
    /// Packs `messages`, which name the buffers of `accounts`. Their logical times follow the slots.
    pub(super) fn pack(
        accounts: Vec<Address>,
        messages: &[BufferedMessage],
        segments: Vec<(u64, Arc<Segment>)>,
        start_lt: u64,
        limits: &Limits,
    ) -> Self {
        let external_emission_count = (messages.iter().rev())
            .take_while(|message| matches!(message.source, Source::External(_)))
            .map(|external| usize::from(external.max_emitted))
            .sum();
        let (order, buffers) = sort_by_buffer(messages, accounts.len());
        let mut schedule = Self {
            end_lt: start_lt,
            external_emission_count,
            steps: Vec::with_capacity(messages.len()),
            slots: Vec::with_capacity(accounts.len()),
            group_ends: Vec::new(),
            accounts,
            segments,
        };
        schedule.fill_groups(messages, &order, buffers, limits);
        schedule
    }

    /// Gives the schedule's `externals` their logical times in input order.
    pub(super) fn assign_times_in_input_order(
        &mut self,
        externals: &[BufferedMessage],
        start_lt: u64,
    ) {
        let mut next_lt = start_lt;
        let take_lt = |external: &BufferedMessage| {
            let lt = next_lt;
            next_lt = get_next_lt(lt, external.max_emitted);
            lt
        };
        let lts: Vec<u64> = externals.iter().map(take_lt).collect();
        for step in &mut self.steps {
            if let Source::External(index) = step.source {
                step.lt = lts[index as usize];
            }
        }
    }

    /// Takes one slot from every buffer in turn until all are empty. A turn starts a new group.
    fn fill_groups(
        &mut self,
        messages: &[BufferedMessage],
        order: &[u32],
        mut buffers: Vec<Range<u32>>,
        limits: &Limits,
    ) {
        let get_message = |index: u32| &messages[order[index as usize] as usize];
        while !buffers.is_empty() {
            for group in buffers.chunks_mut(limits.max_group_slots.max(1) as usize) {
                for buffer in group {
                    let account = get_message(buffer.start).buffer;
                    let first_step = self.steps.len() as u32;
                    let mut work = 0;
                    while work < limits.max_slot_work.max(1)
                        && let Some(index) = buffer.next()
                    {
                        let &BufferedMessage {
                            source,
                            max_emitted,
                            work: message_work,
                            ..
                        } = get_message(index);
                        self.steps.push(Step {
                            source,
                            lt: self.end_lt,
                            work: message_work,
                            max_emitted,
                        });
                        self.end_lt = get_next_lt(self.end_lt, max_emitted);
                        work += u64::from(message_work);
                    }
                    self.slots.push(Slot {
                        account,
                        steps: first_step..self.steps.len() as u32,
                        work,
                    });
                }
                self.group_ends.push(self.slots.len());
            }
            buffers.retain(|buffer| !buffer.is_empty());
        }
    }

    /// The slots' declared work beyond `overhead_work` for each message, or for each that it can emit.
    /// Only that part is spent in the slots.
    pub fn sum_work_beyond(&self, overhead_work: u64) -> u64 {
        let get_excess = |slot: &Slot| {
            let counts = self
                .get_steps(slot)
                .iter()
                .map(|step| u64::from(step.max_emitted.max(1)));
            slot.work
                .saturating_sub(overhead_work.saturating_mul(counts.sum()))
        };
        self.slots.iter().map(get_excess).sum()
    }

    /// The master heights of the segments that planning needed.
    pub fn list_master_heights(&self) -> impl ExactSizeIterator<Item = u64> {
        self.segments
            .iter()
            .map(|&(master_height, _)| master_height)
    }

    /// The slots of each group.
    pub fn groups(&self) -> impl Iterator<Item = &[Slot]> {
        let starts = std::iter::once(&0).chain(&self.group_ends);
        starts
            .zip(&self.group_ends)
            .map(|(&start, &end)| &self.slots[start..end])
    }

    #[inline]
    pub fn get_steps(&self, slot: &Slot) -> &[Step] {
        &self.steps[slot.steps.start as usize..slot.steps.end as usize]
    }

    #[inline]
    pub fn get_slice(&self, segment: u32, slice: u32) -> &Slice {
        self.segments[segment as usize].1.slices[slice as usize]
            .get_slice()
            .expect("the planner has read the slice")
    }

    #[inline]
    pub fn get_message(&self, segment: u32, slice: u32, index: u32) -> Message<'_> {
        self.get_slice(segment, slice).get_message(index as usize)
    }

    #[inline]
    pub fn get_key(&self, segment: u32, slice: u32, index: u32) -> QueueKey {
        let (master_height, segment) = &self.segments[segment as usize];
        segment.slices[slice as usize].get_key(*master_height, index as usize)
    }

    /// Writes the input of [`Header::groups_hash`](rubicon_types::Header::groups_hash), except its end.
    pub fn hash_groups(&self, hasher: &mut StreamHasher) {
        let mut slices = Vec::from_iter(self.segments.iter().map(|(master_height, segment)| {
            let create_use = |inbound| SliceUse::new(*master_height, inbound);
            Vec::from_iter(segment.slices.iter().map(create_use))
        }));
        for group in self.groups() {
            hasher.write(&[0]);
            for slot in group {
                hasher.write(&[1]);
                for (segment, slice, index) in self.get_steps(slot).iter().map(locate_internal) {
                    let slice = &mut slices[segment][slice];
                    slice.message_count += 1;
                    hasher.write(&slice.key_prefix);
                    hasher.write(&index.to_le_bytes());
                }
            }
        }
        if slices.iter().flatten().any(SliceUse::is_partial) {
            for (segment, slice, index) in self.steps.iter().map(locate_internal) {
                let slice = &mut slices[segment][slice];
                (slice.indexes).extend(slice.is_partial().then_some(index));
            }
        }
        let mut slices = Vec::from_iter(
            slices
                .into_iter()
                .flatten()
                .filter(|slice| slice.message_count > 0),
        );
        slices.sort_unstable_by_key(|slice| slice.first_key);
        (slices.into_iter()).for_each(|slice| hasher.write(&slice.hash_messages().0));
    }

    /// Completes the hash that [`hash_groups`](Self::hash_groups) started, with the block's `end_lt`.
    pub fn finish_groups_hash(mut hasher: StreamHasher, end_lt: u64) -> Hash {
        hasher.write(&end_lt.to_le_bytes());
        hasher.finish()
    }
}

/// The segment, the slice and the index of the message of `step`.
#[inline]
fn locate_internal(step: &Step) -> (usize, usize, u32) {
    match step.source {
        Source::Internal {
            segment,
            slice,
            index,
        } => (segment as usize, slice as usize, index),
        Source::External(_) => unreachable!("only the queue's schedule is hashed"),
    }
}

/// The messages that a block runs of one inbound slice.
struct SliceUse<'a> {
    inbound: &'a InboundSlice,
    first_key: QueueKey,
    /// The tag of a message, and its key without the index.
    key_prefix: [u8; 18],
    message_count: usize,
    /// Listed only if the block does not run the whole slice.
    indexes: Vec<u32>,
}

impl<'a> SliceUse<'a> {
    fn new(master_height: u64, inbound: &'a InboundSlice) -> Self {
        let mut key_prefix = [4; 18];
        key_prefix[1..9].copy_from_slice(&master_height.to_le_bytes());
        key_prefix[9] = inbound.source_shard.0;
        key_prefix[10..].copy_from_slice(&inbound.source_height.to_le_bytes());
        Self {
            inbound,
            first_key: inbound.get_key(master_height, 0),
            key_prefix,
            message_count: 0,
            indexes: Vec::new(),
        }
    }

    #[inline]
    fn is_partial(&self) -> bool {
        self.message_count > 0 && self.inbound.get_length() != Some(self.message_count)
    }

    /// See [`hash_inbound_messages`](rubicon_types::hash_inbound_messages).
    fn hash_messages(mut self) -> Hash {
        let slice = self
            .inbound
            .get_slice()
            .expect("the planner has read the slice");
        if !self.is_partial() {
            return slice.compute_hash();
        }
        self.indexes.sort_unstable();
        let (offsets, bytes) = (slice.offsets(), slice.as_bytes());
        let get_offset = |index: u32| {
            offsets
                .get(index as usize)
                .map_or(bytes.len(), |&offset| offset as usize)
        };
        let mut hasher = StreamHasher::default();
        for run in self.indexes.chunk_by(|left, right| left + 1 == *right) {
            hasher.write(&bytes[get_offset(run[0])..get_offset(run[run.len() - 1] + 1)]);
        }
        hasher.finish()
    }
}
