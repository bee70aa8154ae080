//! Runs a schedule: groups in sequence, and the slots of a group in parallel.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    mem,
};

use rubicon_types::{Address, AddressFilter, Charge, ForwardingEdge, Progress};

use crate::{
    DECLARATION_EXCEEDED, Executor, Outbox, SlotContext,
    executor::{BlockContext, derive_messages, get_message, iterate_messages},
    planner::{Schedule, Slot, Source, Step},
    prefetch::{BATCH_LENGTH, prefetch, prefetch_start},
    workers::Workers,
};

/// More tasks than threads let the threads finish together when slots are uneven.
const TASKS_PER_THREAD: u64 = 32;

/// Everything that executing a schedule produced, apart from the accounts.
#[derive(Debug, Default)]
pub(crate) struct Effects {
    /// The outcome of each step.
    pub outcomes: Vec<u8>,
    /// The charge of each external, in the order of the steps.
    pub charges: Vec<Charge>,
    /// The encoded messages that the record stores, in logical-time order.
    pub emitted: Vec<u8>,
    /// The indexes in [`Schedule::accounts`] of the new accounts, by the logical time of creation.
    pub created_accounts: Vec<u32>,
    /// The steps whose account did not exist.
    pub missing_account_count: u64,
    pub fees: u64,
    /// In each account's order of execution. A count of 0 marks the end of its forwarding.
    pub edge_counts: Vec<(ForwardingEdge, u64)>,
}

/// The number of messages that a block forwarded along each edge, since its account's rule last ended.
#[derive(Default)]
pub(crate) struct EdgeCounts {
    counts: BTreeMap<ForwardingEdge, u64>,
    /// The accounts whose rule ended. Their earlier forwards are not counted.
    ended_accounts: BTreeSet<Address>,
}

impl EdgeCounts {
    pub fn add_counts(&mut self, counts: &[(ForwardingEdge, u64)]) {
        for &(edge, count) in counts {
            if count > 0 {
                *self.counts.entry(edge).or_default() += count;
                continue;
            }
            let [first, last] = [0, u8::MAX].map(|byte| ForwardingEdge {
                to: Address([byte; 32]),
                ..edge
            });
            (self.counts.extract_if(first..=last, |_, _| true)).for_each(drop);
            self.ended_accounts.insert(edge.from);
        }
    }

    /// Writes the ended rules, and the edges that carried the most messages, heaviest first. Up to
    /// half of the list is reserved for the bounce edges of congested accounts,
    /// because their throttle ends with the first header that omits them.
    pub fn write_summary(self, progress: &mut Progress) {
        let ended_rules = AddressFilter::new(self.ended_accounts.into_iter());
        let displaced_count = (ended_rules.byte_count()).div_ceil(size_of::<ForwardingEdge>());
        let mut edges = Vec::from_iter(self.counts);
        edges.sort_unstable_by_key(|&(edge, count)| (Reverse(count), edge));
        // One more edge makes room for the lengths of the filters.
        let max_count = Progress::MAX_LISTED - displaced_count - usize::from(displaced_count > 0);
        let edges = edges.into_iter().map(|(edge, _)| edge);
        let reserved_edges = BTreeSet::from_iter(
            (edges.clone())
                .filter(|edge| edge.from == edge.to)
                .filter(|edge| progress.is_account_congested(&edge.from))
                .take(max_count / 2),
        );
        let mut free_indexes = reserved_edges.len()..max_count;
        progress.forwarding_edges = edges
            .filter(|edge| reserved_edges.contains(edge) || free_indexes.next().is_some())
            .collect();
        progress.filters.ended_rules = ended_rules;
    }
}

/// What every task of a schedule reads.
pub(crate) struct Execution<'a, E: Executor> {
    pub executor: &'a E,
    pub schedule: &'a Schedule,
    pub externals: &'a [E::External],
    pub block: BlockContext,
}

/// Consecutive slots, with exclusive access to their accounts and outcomes.
struct Task<'a, A> {
    slots: &'a [Slot],
    work: u64,
    /// Starts at the first slot's account.
    accounts: &'a mut [Option<A>],
    outcomes: &'a mut [u8],
}

#[derive(Default)]
struct TaskEffects {
    first_step: u32,
    outbox: Outbox,
    charges: Vec<Charge>,
    /// The logical time of each creation, and the index of its account.
    creations: Vec<(u64, u32)>,
    missing_account_count: u64,
    fees: u64,
    edge_counts: Vec<(ForwardingEdge, u64)>,
}

impl<E: Executor> Execution<'_, E> {
    /// Runs the schedule on `accounts`, which correspond to the schedule's. The result does not
    /// depend on `workers`, because slots share no account and their effects are merged in order.
    pub fn run(&self, accounts: &mut [Option<E::Account>], workers: Workers<'_>) -> Effects {
        let mut effects = Effects {
            outcomes: vec![0; self.schedule.steps.len()],
            ..Effects::default()
        };
        let mut creations = Vec::new();
        for slots in self.schedule.groups() {
            let mut tasks = split_group(
                slots,
                accounts,
                &mut effects.outcomes,
                workers.thread_count(),
            );
            tasks.sort_by_key(|task| Reverse(task.work));
            let mut results = workers.map(tasks, |task| self.run_task(task));
            results.sort_by_key(|result| result.first_step);
            for result in results {
                effects.emitted.extend(result.outbox.bytes);
                effects.charges.extend(result.charges);
                effects.fees = effects.fees.saturating_add(result.fees);
                effects.edge_counts.extend(result.edge_counts);
                effects.missing_account_count += result.missing_account_count;
                creations.extend(result.creations);
            }
        }
        // The logical times of externals follow the input order, not the slots.
        sort_by_logical_time(&mut effects.emitted);
        creations.sort_unstable();
        effects.created_accounts = creations.into_iter().map(|(_, account)| account).collect();
        effects
    }

    fn run_task(&self, task: Task<'_, E::Account>) -> TaskEffects {
        let first = &task.slots[0];
        let mut effects = TaskEffects {
            first_step: first.steps.start,
            charges: Vec::with_capacity(task.outcomes.len().min(self.externals.len())),
            ..TaskEffects::default()
        };
        let mut outcomes = task.outcomes.iter_mut();
        let mut upcoming_steps = self
            .schedule
            .steps
            .iter()
            .skip(first.steps.start as usize + BATCH_LENGTH);
        for slot in task.slots {
            let address = &self.schedule.accounts[slot.account as usize];
            let account = &mut task.accounts[(slot.account - first.account) as usize];
            let mut context = SlotContext::new(address, account, &self.block);
            for (step, outcome) in self.schedule.get_steps(slot).iter().zip(&mut outcomes) {
                upcoming_steps
                    .next()
                    .inspect(|step| self.prefetch_message(step));
                let was_missing = context.account.is_none();
                *outcome = self.run_step(step, &mut context, &mut effects.outbox);
                effects.add_charge(step, mem::take(&mut context.charge));
                if mem::take(&mut context.has_ended_forwarding) {
                    effects.end_forwarding(*address);
                }
                if was_missing {
                    effects.missing_account_count += 1;
                    (effects.creations)
                        .extend(context.account.is_some().then_some((step.lt, slot.account)));
                }
            }
            if !effects.outbox.forwarded_offsets.is_empty() {
                effects.count_edges(*address);
            }
            if 2 * context.bounce_count > slot.steps.len() as u64 {
                let edge = ForwardingEdge {
                    from: *address,
                    to: *address,
                };
                effects.edge_counts.push((edge, context.bounce_count));
            }
        }
        effects
    }

    #[inline]
    fn prefetch_message(&self, step: &Step) {
        match step.source {
            Source::External(index) => prefetch(&self.externals[index as usize]),
            Source::Internal {
                segment,
                slice,
                index,
            } => prefetch_start(
                self.schedule
                    .get_slice(segment, slice)
                    .get_bytes_from(index as usize),
            ),
        }
    }

    /// Runs one message, undoes it if it exceeds its declaration, and returns its outcome.
    #[inline]
    fn run_step(
        &self,
        step: &Step,
        context: &mut SlotContext<'_, E::Account>,
        outbox: &mut Outbox,
    ) -> u8 {
        let (previous_account, start) = (context.account.clone(), outbox.bytes.len());
        context.remaining_work = Some(step.work.into());
        outbox.start_message(step.lt, step.max_emitted);
        let outcome = match step.source {
            Source::External(index) => {
                self.run_external(&self.externals[index as usize], context, outbox)
            }
            Source::Internal {
                segment,
                slice,
                index,
            } => {
                let payload = self.schedule.get_message(segment, slice, index).payload;
                self.executor.execute_internal(context, payload, outbox)
            }
        };
        if outcome == DECLARATION_EXCEEDED
            || outbox.has_overflowed
            || context.remaining_work.is_none()
        {
            (*context.account, context.charge) = (previous_account, Charge::default());
            outbox.truncate(start);
            return DECLARATION_EXCEEDED;
        }
        outcome
    }

    /// Leaves in `outbox` only the messages that the record stores. The others are just checked
    /// against the declaration, because the diff derives them again.
    #[inline]
    fn run_external(
        &self,
        external: &E::External,
        context: &mut SlotContext<'_, E::Account>,
        outbox: &mut Outbox,
    ) -> u8 {
        let start = outbox.bytes.len();
        let outcome = self.executor.execute_external(context, external, outbox);
        let has_derived = outbox
            .count_messages(|outbox| derive_messages(self.executor, external, outcome, outbox));
        outbox.has_overflowed |= has_derived && outbox.bytes.len() > start;
        outcome
    }
}

/// Sorts the concatenated encodings of messages in `bytes`.
fn sort_by_logical_time(bytes: &mut Vec<u8>) {
    if iterate_messages(bytes).is_sorted_by_key(|(_, message)| message.lt) {
        return;
    }
    let unsorted = mem::take(bytes);
    let mut messages = Vec::from_iter(iterate_messages(&unsorted));
    messages.sort_unstable_by_key(|(_, message)| message.lt);
    (messages.iter()).for_each(|(_, message)| message.write_to(bytes));
}

impl TaskEffects {
    #[inline]
    fn add_charge(&mut self, step: &Step, charge: Charge) {
        self.fees = self.fees.saturating_add(charge.fee);
        if let Source::External(_) = step.source {
            self.charges.push(charge);
        }
    }

    #[cold]
    fn end_forwarding(&mut self, from: Address) {
        self.count_edges(from);
        (self.edge_counts).push((ForwardingEdge { from, to: from }, 0));
    }

    /// Counts the messages that the slot of `from` forwarded.
    fn count_edges(&mut self, from: Address) {
        for offset in self.outbox.forwarded_offsets.drain(..) {
            let edge = ForwardingEdge {
                from,
                to: get_message(&self.outbox.bytes, offset).destination,
            };
            match self.edge_counts.last_mut() {
                Some((last, count)) if *last == edge && *count > 0 => *count += 1,
                _ => self.edge_counts.push((edge, 1)),
            }
        }
    }
}

/// Splits a group into tasks of about equal declared work. A heavier slot is a task of its own.
fn split_group<'a, A>(
    mut slots: &'a [Slot],
    accounts: &'a mut [Option<A>],
    outcomes: &'a mut [u8],
    thread_count: usize,
) -> Vec<Task<'a, A>> {
    let max_task_work = match thread_count {
        1 => u64::MAX,
        _ => {
            slots.iter().map(|slot| slot.work).sum::<u64>()
                / (thread_count as u64 * TASKS_PER_THREAD)
        }
    };
    let mut accounts = &mut accounts[slots[0].account as usize..];
    let mut outcomes = &mut outcomes[slots[0].steps.start as usize..];
    let mut tasks = Vec::new();
    while let Some(first) = slots.first() {
        let (mut length, mut work) = (1, first.work);
        while let Some(slot) = slots
            .get(length)
            .filter(|slot| work + slot.work <= max_task_work)
        {
            (length, work) = (length + 1, work + slot.work);
        }
        let (task_slots, rest) = slots.split_at(length);
        let account_count = rest.first().map_or(accounts.len(), |next| {
            (next.account - first.account) as usize
        });
        let step_count = (task_slots[length - 1].steps.end - first.steps.start) as usize;
        let (task_accounts, task_outcomes);
        (task_accounts, accounts) = mem::take(&mut accounts).split_at_mut(account_count);
        (task_outcomes, outcomes) = mem::take(&mut outcomes).split_at_mut(step_count);
        tasks.push(Task {
            slots: task_slots,
            work,
            accounts: task_accounts,
            outcomes: task_outcomes,
        });
        slots = rest;
    }
    tasks
}
