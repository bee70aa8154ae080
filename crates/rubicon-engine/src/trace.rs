//! Combines a block's plan and recorded results into a trace, without execution.

use bytes::Bytes;
use rubicon_types::{Charge, TraceWriter, TracedSource};

use crate::{
    Block, BlockPlan, Executor, Outbox, executor::iterate_messages, planner::Source,
    record::Results,
};

/// Encodes the trace of `block`. The `plan` and `results` must have been checked against its header.
pub(crate) fn encode_trace<E: Executor>(
    executor: &E,
    block: &Block<E>,
    plan: &BlockPlan,
    results: &Results,
) -> Bytes {
    let mut writer = TraceWriter::new(&block.header, &block.position);
    let runs = results.internal_outcomes.iter();
    let mut internal_outcomes =
        runs.flat_map(|&(outcome, length)| std::iter::repeat_n(outcome, length as usize));
    let mut emitted = iterate_messages(&results.emitted)
        .map(|(_, message)| message)
        .peekable();
    let mut outbox = Outbox::default();
    for group in plan.groups() {
        writer.start_group();
        for slot in group {
            writer.start_slot(&plan.accounts[slot.account as usize]);
            for step in plan.get_steps(slot) {
                match step.source {
                    Source::External(input_index) => {
                        let external = &block.externals[input_index as usize];
                        let outcome = results.external_outcomes[input_index as usize];
                        outbox.bytes.clear();
                        outbox.start_message(step.lt, u8::MAX);
                        executor.emit_external(external, outcome, &mut outbox);
                        let source = TracedSource::External {
                            input_index,
                            bytes: external.as_ref(),
                        };
                        let messages = iterate_messages(&outbox.bytes).map(|(_, message)| message);
                        writer.write_message(
                            source,
                            step.lt,
                            outcome,
                            results.charges[input_index as usize],
                            messages,
                        );
                    }
                    Source::Internal {
                        segment,
                        slice,
                        index,
                    } => {
                        let (key, message) = (
                            plan.get_key(segment, slice, index),
                            plan.get_message(segment, slice, index),
                        );
                        let source = TracedSource::Internal {
                            key,
                            emitted_lt: message.lt,
                            payload: message.payload,
                        };
                        let outcome = internal_outcomes
                            .next()
                            .expect("internal_count was checked");
                        let last_lt = step.lt.saturating_add(step.max_emitted.into());
                        let messages =
                            std::iter::from_fn(|| emitted.next_if(|message| message.lt <= last_lt));
                        writer.write_message(source, step.lt, outcome, Charge::default(), messages);
                    }
                }
            }
        }
    }
    writer.finish()
}
