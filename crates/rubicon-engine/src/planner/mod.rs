//! The planner: a pure function from a position, a queue, externals and limits to execution groups.
//!
//! It never sees account state, results, a clock or the thread count, so a replica can derive a
//! block's plan again without executing it. The steps are:
//!
//! 1. Open a buffer for each external's sender ([`buffers`]).
//! 2. Read the queue from `read_to`, skipping accounts with an open range ([`reader`]).
//! 3. Divide the remaining work among the open ranges ([`ranges`]).
//! 4. Summarize the next position for back-pressure ([`progress`]).
//! 5. Pack the buffers into groups and assign logical times ([`groups`]).

mod buffers;
mod groups;
mod progress;
mod ranges;
mod reader;
mod segments;

use rubicon_types::{Header, Limits, OpenRange, ProcessingPosition};

pub use self::groups::BlockPlan;
pub(crate) use self::groups::{Slot, Source, Step};
use self::{buffers::Buffers, segments::OpenedSegments};
use crate::{Executor, InboundQueue, PlanError};

/// The work of opening a segment or searching a slice.
const SEARCH_WORK: u64 = 3;

/// Everything that a plan depends on.
pub(crate) struct PlanInputs<'a, E: Executor> {
    pub executor: &'a E,
    pub limits: &'a Limits,
    pub parent: &'a Header,
    pub position: &'a ProcessingPosition,
    pub queue: &'a InboundQueue,
    pub master_ref: u64,
    pub externals: &'a [E::External],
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
    /// The highest logical time of the parent block and the planned inbound messages.
    max_lt: u64,
}

/// Plans the next block without executing it.
pub(crate) fn plan_block<E: Executor>(inputs: &PlanInputs<'_, E>) -> Result<BlockPlan, PlanError> {
    let mut planner = Planner {
        inputs,
        buffers: Buffers::default(),
        segments: OpenedSegments::new(inputs.queue),
        ranges: Vec::new(),
        used_work: 0,
        max_lt: inputs.parent.end_lt,
    };
    let (externals, external_work) = planner
        .buffers
        .open_senders(inputs.executor, inputs.externals);
    let queue_work = inputs.limits.max_block_work.saturating_sub(external_work);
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
    Ok(planner.pack_groups(externals, position, progress))
}

impl<E: Executor> Planner<'_, E> {
    fn add_range(&mut self, range: OpenRange, buffer: u32) {
        self.buffers[buffer].range = Some(self.ranges.len() as u32);
        self.ranges.push((range, buffer));
    }

    /// Moves one inbound message into `buffer`, and charges its work.
    #[inline]
    fn take_message(&mut self, buffer: u32, source: Source, message: rubicon_types::Message<'_>) {
        let cost = self.inputs.executor.declare_internal(message.payload);
        self.buffers.push_internal(buffer, source, cost);
        self.charge(
            cost.work
                .saturating_add(self.inputs.limits.message_overhead_work)
                .max(1),
        );
        self.max_lt = self.max_lt.max(message.lt);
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
