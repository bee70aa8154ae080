//! Checks how a trace groups its payments. No header commits to that, but the
//! payments determine it. The rule is the planner's, on which clients do not depend.

use std::collections::{HashMap, VecDeque};

use rubicon_types::{BlockTrace, DecodeError, EpochConfig, TraceEvent, TracedSource};

use crate::{SignedPayment, declare_work};

/// A payment's input index, and whether it is the first of its group and of its slot.
type Placement = (u32, bool, bool);

/// Checks the groups and slots of `trace`, which has passed [`verify_trace`](crate::verify_trace) with these
/// `payments`. `config` may be that of any epoch, because the fields that it needs never change.
pub fn verify_external_groups(
    trace: &BlockTrace,
    payments: &[SignedPayment],
    config: &EpochConfig,
) -> Result<(), DecodeError> {
    let (mut placements, mut starts) = (Vec::with_capacity(payments.len()), (false, false));
    for event in trace.events() {
        match event? {
            TraceEvent::Group => starts.0 = true,
            TraceEvent::Slot(_) => starts.1 = true,
            TraceEvent::Message(traced) => {
                let (starts_group, starts_slot) = std::mem::take(&mut starts);
                if let TracedSource::External { input_index, .. } = traced.source {
                    placements.push((input_index, starts_group, starts_slot));
                }
            }
        }
    }
    let mut inputs = (0..).zip(payments);
    let leading_count = trace.header.leading_external_count as usize;
    let mut expected = plan_phase(inputs.by_ref().take(leading_count), config);
    expected.extend(plan_phase(inputs, config));
    (placements == expected).then_some(()).ok_or_else(|| {
        DecodeError("the trace's groups are not those that its externals determine".into())
    })
}

/// Takes one slot from every sender in turn, in the order of their first payments.
fn plan_phase<'a>(
    inputs: impl Iterator<Item = (u32, &'a SignedPayment)>,
    config: &EpochConfig,
) -> Vec<Placement> {
    let (mut buffer_indexes, mut buffers) = (HashMap::new(), Vec::<VecDeque<_>>::new());
    for (input_index, payment) in inputs {
        let index = *buffer_indexes.entry(payment.sender()).or_insert_with(|| {
            buffers.push(VecDeque::new());
            buffers.len() - 1
        });
        let work = declare_work(payment, config.execution_rounds).min(u32::MAX.into());
        buffers[index].push_back((input_index, work));
    }
    let (limits, mut placements) = (&config.limits, Vec::new());
    while !buffers.is_empty() {
        for (index, buffer) in buffers.iter_mut().enumerate() {
            let is_first_slot = index.is_multiple_of(limits.max_group_slots.max(1) as usize);
            // Every payment declares some work.
            let mut slot_work = 0;
            while slot_work < limits.max_slot_work.max(1)
                && let Some((input_index, work)) = buffer.pop_front()
            {
                placements.push((input_index, is_first_slot && slot_work == 0, slot_work == 0));
                slot_work += work;
            }
        }
        buffers.retain(|buffer| !buffer.is_empty());
    }
    placements
}
