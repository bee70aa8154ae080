//! Collects a phase's messages per account, and packs them into groups and slots.

use std::collections::VecDeque;

use foldhash::HashMap;
use rubicon_types::Address;

use crate::{Limits, Message, QueueKey, Rules, payments::Payment};

/// A planned message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source<'a> {
    /// The external with this input index.
    External(u32),
    Internal(QueueKey, Message<'a>),
}

/// A message at its position in the execution order.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Step<'a> {
    pub source: Source<'a>,
    pub account: Address,
    pub starts_group: bool,
    pub starts_slot: bool,
    pub lt: u64,
    /// The logical times that it takes: its own, and one for each message that it may emit.
    pub lt_count: u64,
}

/// One phase in execution order.
pub(crate) struct Schedule<'a> {
    pub steps: Vec<Step<'a>>,
    pub end_lt: u64,
}

#[derive(Default)]
pub(super) struct Buffer<'a> {
    pub account: Address,
    pub internal_work: u64,
    /// The index of the account's open range.
    pub range_index: Option<usize>,
    /// Each message, its work and its `lt_count`. The internal ones are first.
    messages: VecDeque<(Source<'a>, u64, u64)>,
    internal_count: usize,
}

impl<'a> Buffer<'a> {
    pub fn push_internal(&mut self, key: QueueKey, message: Message<'a>, work: u64) {
        let entry = (Source::Internal(key, message), work, 2);
        self.messages.insert(self.internal_count, entry);
        self.internal_count += 1;
        self.internal_work = self.internal_work.saturating_add(work);
    }
}

/// Buffers in the order in which they were opened.
#[derive(Default)]
pub(crate) struct Buffers<'a> {
    pub(super) list: Vec<Buffer<'a>>,
    indexes: HashMap<Address, usize>,
}

impl<'a> Buffers<'a> {
    /// Opens the buffers of the senders of `payments`, each of which has its input index.
    pub fn from_externals<'p>(
        rules: &Rules,
        payments: impl Iterator<Item = (u32, &'p Payment<'p>)>,
    ) -> Self {
        let mut buffers = Self::default();
        for (input_index, payment) in payments {
            let (index, work) = (
                buffers.open(payment.sender),
                payment.declare_work(rules.execution_rounds),
            );
            let entry = (
                Source::External(input_index),
                work,
                1 + payment.transfers.len() as u64,
            );
            buffers.list[index].messages.push_back(entry);
        }
        buffers
    }

    /// The index of the buffer of `account`, which is created if it is missing.
    pub(super) fn open(&mut self, account: Address) -> usize {
        *self.indexes.entry(account).or_insert_with(|| {
            self.list.push(Buffer {
                account,
                ..Buffer::default()
            });
            self.list.len() - 1
        })
    }

    /// Takes one slot from every buffer in turn until all are empty. A turn starts a new group.
    pub(super) fn pack(mut self, limits: &Limits, mut lt: u64) -> Schedule<'a> {
        let mut steps = Vec::new();
        loop {
            self.list.retain(|buffer| !buffer.messages.is_empty());
            if self.list.is_empty() {
                return Schedule { steps, end_lt: lt };
            }
            for (index, buffer) in self.list.iter_mut().enumerate() {
                // Every message declares some work.
                let mut slot_work = 0;
                while slot_work < limits.max_slot_work.max(1)
                    && let Some((source, work, lt_count)) = buffer.messages.pop_front()
                {
                    steps.push(Step {
                        source,
                        account: buffer.account,
                        starts_group: slot_work == 0
                            && index.is_multiple_of(limits.max_group_slots.max(1) as usize),
                        starts_slot: slot_work == 0,
                        lt,
                        lt_count,
                    });
                    slot_work += work.min(u32::MAX.into());
                    lt = lt.saturating_add(lt_count);
                }
            }
        }
    }

    /// Like [`Self::pack`], for a phase of externals, whose logical times follow the input order.
    pub fn pack_externals(self, limits: &Limits, mut lt: u64) -> Schedule<'a> {
        let mut schedule = self.pack(limits, lt);
        let mut steps = Vec::from_iter(&mut schedule.steps);
        steps.sort_unstable_by_key(|step| match step.source {
            Source::External(input_index) => input_index,
            Source::Internal(..) => u32::MAX,
        });
        for step in steps {
            (step.lt, lt) = (lt, lt.saturating_add(step.lt_count));
        }
        schedule
    }
}
