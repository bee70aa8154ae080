//! Combines a block's plan and recorded results into a trace, without execution.

use bytes::Bytes;
use rubicon_types::{Charge, Message, TraceWriter, TracedSource};

use crate::{
    Block, BlockPlan, Executor, Outbox,
    executor::{derive_messages, iterate_messages},
    planner::{PlannedSlice, Schedule, Step},
    record::Results,
};

/// Encodes the trace of `block`. The `plan` and `results` must have been checked against its header.
pub(crate) fn encode_trace<E: Executor>(
    executor: &E,
    block: &Block<E>,
    plan: &BlockPlan,
    results: &Results,
) -> Bytes {
    let runs = results.internal_outcomes.iter();
    let mut tracer = Tracer {
        executor,
        block,
        slices: plan.queue.list_slices(),
        stored_messages: (iterate_messages(&results.emitted).map(|(_, message)| message)).collect(),
        internal_outcomes: runs
            .flat_map(|&(outcome, length)| std::iter::repeat_n(outcome, length as usize)),
        outbox: Outbox::default(),
        writer: TraceWriter::new(&block.header, &block.position),
    };
    tracer.write_groups(&plan.leading, Some(0));
    tracer.write_groups(&plan.queue, None);
    tracer.write_groups(&plan.trailing, Some(block.header.leading_external_count));
    tracer.writer.finish()
}

struct Tracer<'a, E: Executor, I> {
    executor: &'a E,
    block: &'a Block<E>,
    slices: Vec<PlannedSlice<'a>>,
    /// The emitted messages that the record stores, by logical time.
    stored_messages: Vec<Message<'a>>,
    internal_outcomes: I,
    outbox: Outbox,
    writer: TraceWriter,
}

impl<E: Executor, I: Iterator<Item = u8>> Tracer<'_, E, I> {
    /// Writes `schedule`, whose externals start at `first_input_index` of the block's. That is `None` for the queue.
    fn write_groups(&mut self, schedule: &Schedule, first_input_index: Option<u32>) {
        for group in schedule.groups() {
            self.writer.start_group();
            for slot in group {
                self.writer
                    .start_slot(&schedule.accounts[slot.account as usize]);
                for step in schedule.get_steps(slot) {
                    self.write_step(step, first_input_index);
                }
            }
        }
    }

    fn write_step(&mut self, step: &Step, first_input_index: Option<u32>) {
        self.outbox.truncate(0);
        let (source, outcome, charge) = match first_input_index {
            Some(first_input_index) => {
                let input_index = first_input_index + step.index;
                let (block, index) = (self.block, input_index as usize);
                let (external, outcome) = (&block.externals[index], block.outcomes[index]);
                self.outbox.start_message(step.lt, u8::MAX);
                derive_messages(self.executor, external, outcome, &mut self.outbox);
                let bytes = external.as_ref();
                let source = TracedSource::External { input_index, bytes };
                (source, outcome, block.charges[index])
            }
            None => {
                let slice = self.slices[step.slice as usize];
                let message = slice.get_message(step);
                let source = TracedSource::Internal {
                    key: slice.get_key(step),
                    emitted_lt: message.lt,
                    payload: message.payload,
                };
                let outcome = self.internal_outcomes.next();
                let outcome = outcome.expect("internal_count was checked");
                (source, outcome, Charge::default())
            }
        };
        let first = (self.stored_messages).partition_point(|message| message.lt <= step.lt);
        let last_lt = step.lt.saturating_add(step.max_emitted.into());
        let stored = self.stored_messages[first..].iter().copied();
        let messages = (stored.take_while(|message| message.lt <= last_lt))
            .chain(iterate_messages(&self.outbox.bytes).map(|(_, message)| message));
        self.writer
            .write_message(source, step.lt, outcome, charge, messages);
    }
}
