//! Packs the buffers into execution groups, and assigns logical times.

use std::{ops::Range, sync::Arc};

use rubicon_types::{Address, Hash, Limits, Message, QueueKey};

use crate::{Cost, InboundSlice, Segment, hashing::StreamHasher};

/// One planned message.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Step {
    pub lt: u64,
    /// The index in [`Schedule::accounts`].
    pub account: u32,
    pub work: u32,
    /// The index among the schedule's externals, or in the message's slice.
    pub index: u32,
    /// For an internal message: the index in [`Schedule::list_slices`], and its offset in that slice.
    pub slice: u32,
    pub offset: u32,
    pub max_emitted: u8,
    pub is_slot_end: bool,
}

impl Step {
    #[inline(always)]
    pub(super) fn new(account: u32, index: u32, cost: Cost) -> Self {
        Self {
            lt: 0,
            account,
            work: u32::try_from(cost.work).unwrap_or(u32::MAX),
            index,
            slice: 0,
            offset: 0,
            max_emitted: cost.max_emitted,
            is_slot_end: false,
        }
    }
}

/// Consecutive steps of one account.
#[derive(Clone, Debug)]
pub(crate) struct Slot {
    /// The index in [`Schedule::accounts`]. It rises within a group.
    pub account: u32,
    pub steps: Range<u32>,
    pub work: u64,
}

/// The messages of the queue, or consecutive externals. Each account's are in their order of execution.
#[derive(Clone, Debug, Default)]
pub(crate) struct Schedule {
    /// An exclusive upper bound on the logical times.
    pub end_lt: u64,
    pub accounts: Vec<Address>,
    pub steps: Vec<Step>,
    /// Empty until the steps are packed.
    slots: Vec<Slot>,
    group_ends: Vec<usize>,
    segments: Vec<(u64, Arc<Segment>)>,
}

/// A slice of one of a schedule's segments.
#[derive(Clone, Copy)]
pub(crate) struct PlannedSlice<'a> {
    master_height: u64,
    inbound: &'a InboundSlice,
    /// Empty if it is not in memory. No step then names the slice.
    bytes: &'a [u8],
}

impl<'a> PlannedSlice<'a> {
    /// The encoding from the message of `step` on.
    #[inline(always)]
    pub fn get_bytes_from(&self, step: &Step) -> &'a [u8] {
        &self.bytes[step.offset as usize..]
    }

    #[inline(always)]
    pub fn get_message(&self, step: &Step) -> Message<'a> {
        Message::from_validated(self.get_bytes_from(step))
    }

    #[inline]
    pub fn get_key(&self, step: &Step) -> QueueKey {
        self.inbound
            .get_key(self.master_height, step.index as usize)
    }
}

/// The logical time after a message at `lt` and its emissions.
#[inline]
pub(super) fn get_next_lt(lt: u64, max_emitted: u8) -> u64 {
    lt.saturating_add(1 + u64::from(max_emitted))
}

/// A stable counting sort. Returns the indexes of `messages` by buffer, and each non-empty
/// buffer's range in that order.
fn sort_by_buffer(messages: &[Step], buffer_count: usize) -> (Vec<u32>, Vec<Range<u32>>) {
    let mut ranges = vec![0..0; buffer_count];
    messages
        .iter()
        .for_each(|message| ranges[message.account as usize].end += 1);
    let mut start = 0;
    for range in &mut ranges {
        let count = range.end;
        *range = start..start;
        start += count;
    }
    let mut order = vec![0; messages.len()];
    for (index, message) in (0..).zip(messages) {
        let range = &mut ranges[message.account as usize];
        order[range.end as usize] = index;
        range.end += 1;
    }
    ranges.retain(|range| !range.is_empty());
    (order, ranges)
}

impl Schedule {
    /// The unpacked `steps`, which name the buffers of `accounts`.
    pub(super) fn new(accounts: Vec<Address>, steps: Vec<Step>, end_lt: u64) -> Self {
        Self {
            end_lt,
            accounts,
            steps,
            ..Self::default()
        }
    }

    /// Packs externals, which keep their logical times.
    pub fn pack_externals(mut self, limits: &Limits) -> Self {
        self.fill_groups(limits, |step| step.lt);
        self
    }

    /// Packs the messages of `segments`. Their logical times follow the slots, from `end_lt` on.
    pub(super) fn pack_queue(
        mut self,
        segments: Vec<(u64, Arc<Segment>)>,
        limits: &Limits,
    ) -> Self {
        let mut end_lt = self.end_lt;
        self.fill_groups(limits, |step| {
            let lt = end_lt;
            end_lt = get_next_lt(lt, step.max_emitted);
            lt
        });
        Self {
            end_lt,
            segments,
            ..self
        }
    }

    /// Takes one slot from every buffer in turn until all are empty. A turn starts a new group.
    #[inline]
    fn fill_groups(&mut self, limits: &Limits, mut take_lt: impl FnMut(&Step) -> u64) {
        let messages = std::mem::take(&mut self.steps);
        let (order, mut buffers) = sort_by_buffer(&messages, self.accounts.len());
        let get_message = |index: u32| &messages[order[index as usize] as usize];
        let max_slot_work = limits.max_slot_work.max(1);
        let (mut steps, mut slots) = (
            Vec::with_capacity(messages.len()),
            Vec::with_capacity(buffers.len()),
        );
        while !buffers.is_empty() {
            for group in buffers.chunks_mut(limits.max_group_slots.max(1) as usize) {
                for buffer in group {
                    let (account, first_step) =
                        (get_message(buffer.start).account, steps.len() as u32);
                    let (mut work, mut is_slot_end) = (0, false);
                    while !is_slot_end {
                        let message = get_message(buffer.start);
                        (work, buffer.start) = (work + u64::from(message.work), buffer.start + 1);
                        is_slot_end = (work >= max_slot_work) | (buffer.start == buffer.end);
                        steps.push(Step {
                            lt: take_lt(message),
                            is_slot_end,
                            ..*message
                        });
                    }
                    slots.push(Slot {
                        account,
                        steps: first_step..steps.len() as u32,
                        work,
                    });
                }
                self.group_ends.push(slots.len());
            }
            buffers.retain(|buffer| !buffer.is_empty());
        }
        (self.steps, self.slots) = (steps, slots);
    }

    /// The declared work beyond `overhead_work` for each message, or for each that it can emit.
    /// Only that part is spent in the slots.
    pub fn sum_work_beyond(&self, overhead_work: u64) -> u64 {
        let get_excess = |step: &Step| {
            u64::from(step.work)
                .saturating_sub(overhead_work.saturating_mul(step.max_emitted.max(1).into()))
        };
        self.steps.iter().map(get_excess).sum()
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

    /// The slices of all segments, which steps name by their index.
    pub fn list_slices(&self) -> Vec<PlannedSlice<'_>> {
        let mut slices = Vec::new();
        for &(master_height, ref segment) in &self.segments {
            slices.extend(segment.slices.iter().map(|inbound| PlannedSlice {
                master_height,
                inbound,
                bytes: inbound.get_slice().map_or(&[], |slice| slice.as_bytes()),
            }));
        }
        slices
    }

    /// Writes the input of [`Header::groups_hash`](rubicon_types::Header::groups_hash), except its end.
    pub fn hash_groups(&self, hasher: &mut StreamHasher) {
        let mut slices = Vec::from_iter(self.list_slices().into_iter().map(SliceUse::new));
        for group in self.groups() {
            hasher.write(&[0]);
            let (start, end) = (group[0].steps.start, group[group.len() - 1].steps.end);
            let mut is_slot_start = true;
            for step in &self.steps[start as usize..end as usize] {
                let slice = &mut slices[step.slice as usize];
                slice.message_count += 1;
                hasher.write_if(1, is_slot_start);
                hasher.write(&slice.key_prefix);
                hasher.write(&step.index.to_le_bytes());
                is_slot_start = step.is_slot_end;
            }
        }
        if slices.iter().any(SliceUse::is_partial) {
            for step in &self.steps {
                let slice = &mut slices[step.slice as usize];
                (slice.indexes).extend(slice.is_partial().then_some(step.index));
            }
        }
        slices.retain(|slice| slice.message_count > 0);
        slices.sort_unstable_by_key(|slice| slice.first_key);
        (slices.into_iter()).for_each(|slice| hasher.write(&slice.hash_messages().0));
    }

    /// Completes the hash that [`hash_groups`](Self::hash_groups) started, with the block's `end_lt`.
    pub fn finish_groups_hash(mut hasher: StreamHasher, end_lt: u64) -> Hash {
        hasher.write(&end_lt.to_le_bytes());
        hasher.finish()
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
    fn new(
        PlannedSlice {
            master_height,
            inbound,
            ..
        }: PlannedSlice<'a>,
    ) -> Self {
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
