//! The planner: pure functions from a position, a queue, externals and limits to execution groups.
//!
//! It never sees account state, results, a clock or the thread count, so a replica can derive a
//! block's plan again without executing it. The steps for the queue are:
//!
//! 1. Open a buffer for each account with an open range ([`buffers`]).
//! 2. Read the queue from `read_to`, skipping accounts with an open range ([`reader`]).
//! 3. Divide the remaining work among the open ranges ([`ranges`]).
//! 4. Summarize the next position for back-pressure ([`progress`]).
//! 5. Pack the buffers into groups and assign logical times ([`groups`]).
//!
//! Externals go straight into their senders' buffers. They need step 5 only to run in parallel or to be traced,
//! because their logical times follow the input order.

mod buffers;
mod groups;
mod progress;
mod ranges;
mod reader;
mod segments;

use rubicon_types::{Header, Limits, OpenRange, ProcessingPosition, Progress, Slice};

pub(crate) use self::groups::{PlannedSlice, Schedule, Slot, Step};
use self::{
    buffers::{AccountTable, Buffers},
    groups::get_next_lt,
    segments::OpenedSegments,
};
use crate::{
    Executor, InboundQueue, PlanError,
    prefetch::{BATCH_LENGTH, PREFETCH_DISTANCE, prefetch, prefetch_start},
};

/// The work of opening a segment or searching a slice.
const SEARCH_WORK: u64 = 3;

/// Everything that the queue's plan depends on.
pub(crate) struct PlanInputs<'a, E: Executor> {
    pub executor: &'a E,
    pub limits: &'a Limits,
    pub parent: &'a Header,
    pub position: &'a ProcessingPosition,
    pub queue: &'a InboundQueue,
    pub master_ref: u64,
    /// The work that the internal messages may use.
    pub queue_work: u64,
    /// The part of `queue_work` that the reader leaves to the open ranges, if there are any.
    pub reserved_range_work: u64,
    /// The lowest free logical time.
    pub start_lt: u64,
}

/// A block's internal messages, and the position after them.
pub(crate) struct QueuePlan {
    pub schedule: Schedule,
    pub position: ProcessingPosition,
    pub progress: Progress,
    pub internal_count: u32,
    pub used_work: u64,
}

/// The state of one planning run.
struct Planner<'a, E: Executor> {
    inputs: &'a PlanInputs<'a, E>,
    buffers: Buffers,
    segments: OpenedSegments<'a>,
    /// The open ranges with the indexes of their buffers. A drained range has `pending_count` 0.
    ranges: Vec<(OpenRange, u32)>,
    /// The work charged to the inbound queue so far.
    used_work: u64,
    /// The lowest free logical time that is above those of the planned inbound messages.
    start_lt: u64,
}

/// Consecutive externals in input order, and their totals.
pub(crate) struct ExternalsPlan {
    /// Not yet [packed](Schedule::pack_externals).
    pub schedule: Schedule,
    pub work: u64,
    pub byte_count: u64,
}

/// Plans consecutive externals. They take logical times from `start_lt` in input order, so a part of
/// a list gets the same times as it has in the whole.
pub(crate) fn plan_externals<E: Executor>(
    executor: &E,
    externals: &[E::External],
    start_lt: u64,
) -> ExternalsPlan {
    let (mut accounts, mut steps) = (AccountTable::default(), Vec::with_capacity(externals.len()));
    accounts.reserve(externals.len());
    let (mut lt, mut work, mut byte_count) = (start_lt, 0u64, 0);
    for (index, external) in externals.iter().enumerate() {
        (externals.get(index + PREFETCH_DISTANCE)).inspect(|&upcoming| prefetch(upcoming));
        (externals.get(index + BATCH_LENGTH)).inspect(|upcoming| prefetch_start(upcoming.as_ref()));
        let cost = executor.declare_external(external);
        let account = accounts.insert(&E::get_sender(external).0);
        steps.push(Step {
            lt,
            is_slot_end: true,
            ..Step::new(account, index as u32, cost)
        });
        (lt, work) = (
            get_next_lt(lt, cost.max_emitted),
            work.saturating_add(cost.work),
        );
        byte_count += external.as_ref().len() as u64;
    }
    ExternalsPlan {
        schedule: Schedule::new(accounts.addresses, steps, lt),
        work,
        byte_count,
    }
}

/// Plans the internal messages of the next block without executing them.
pub(crate) fn plan_queue<E: Executor>(inputs: &PlanInputs<'_, E>) -> Result<QueuePlan, PlanError> {
    let mut planner = Planner {
        inputs,
        buffers: Buffers::default(),
        segments: OpenedSegments::new(inputs.queue),
        ranges: Vec::new(),
        used_work: 0,
        start_lt: inputs.start_lt,
    };
    let queue_work = inputs.queue_work;
    for &range in &inputs.position.open_ranges {
        let buffer = planner.buffers.open(&range.account.0);
        planner.add_range(range, buffer);
    }

    let reading = planner.read_queue(queue_work)?;
    let unread = planner.count_unread(&reading)?;
    let cursor = planner.serve_ranges(queue_work)?;
    planner.ranges.retain(|(range, _)| range.pending_count > 0);
    let position = ProcessingPosition {
        read_to: reading.read_to,
        open_ranges: planner.ranges.iter().map(|&(range, _)| range).collect(),
        cursor,
    };
    let progress = planner.summarize_progress(&position, &reading, &unread);
    let (accounts, steps) = (planner.buffers.accounts.addresses, planner.buffers.steps);
    let internal_count = steps.len() as u32;
    let schedule = Schedule::new(accounts, steps, planner.start_lt);
    Ok(QueuePlan {
        schedule: schedule.pack_queue(planner.segments.list, inputs.limits),
        position,
        progress,
        internal_count,
        used_work: planner.used_work,
    })
}

impl<E: Executor> Planner<'_, E> {
    fn add_range(&mut self, range: OpenRange, buffer: u32) {
        self.buffers[buffer].range = Some(self.ranges.len() as u32);
        self.ranges.push((range, buffer));
    }

    /// Moves the message at `index` of `slice`, which has `slice_number`, into `buffer`, and charges its work.
    #[inline(always)]
    fn take_message(&mut self, buffer: u32, slice_number: u32, slice: &Slice, index: usize) {
        let message = slice.get_message(index);
        let cost = self.inputs.executor.declare_internal(message.payload);
        let step = Step {
            slice: slice_number,
            offset: slice.offsets()[index],
            ..Step::new(buffer, index as u32, cost)
        };
        self.buffers.push_step(step, cost.work);
        self.charge(
            cost.work
                .saturating_add(self.inputs.limits.message_overhead_work)
                .max(1),
        );
        self.start_lt = self.start_lt.max(message.lt.saturating_add(1));
    }

    #[inline]
    fn charge(&mut self, work: u64) {
        self.used_work = self.used_work.saturating_add(work);
    }

    /// Whether `buffer` has reached the per-account cap. An empty buffer never has.
    #[inline]
    fn is_at_cap(&self, buffer: u32) -> bool {
        self.buffers[buffer].internal_work >= self.inputs.limits.max_account_work.max(1)
    }
}
