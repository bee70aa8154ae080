//! Runs a schedule: groups in sequence, and the slots of a group in parallel.
//!
//! One thread runs the steps in their order, which need not be packed into slots.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    hint::select_unpredictable,
    mem,
};

use rubicon_types::{Address, AddressFilter, Charge, ForwardingEdge, Progress};

use crate::{
    DECLARATION_EXCEEDED, Executor, Outbox, SlotContext,
    executor::{BlockContext, derive_messages, get_message, iterate_messages},
    planner::{PlannedSlice, Schedule, Slot, Step},
    prefetch::{BATCH_LENGTH, prefetch_start},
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
    /// Empty for the queue.
    pub externals: &'a [E::External],
    pub slices: &'a [PlannedSlice<'a>],
    pub block: BlockContext,
}

/// Consecutive steps, with exclusive access to their accounts and outcomes.
struct Task<'a, A> {
    first_step: u32,
    first_account: u32,
    work: u64,
    /// Starts at `first_account`.
    accounts: &'a mut [Option<A>],
    /// One for each step.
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
        let mut outcomes = vec![0; self.schedule.steps.len()];
        let mut results = Vec::new();
        let run_task = |task: Task<'_, E::Account>| match self.externals {
            [] => self.run_task::<false>(task),
            _ => self.run_task::<true>(task),
        };
        if workers.thread_count() == 1 {
            results.push(run_task(Task {
                first_step: 0,
                first_account: 0,
                work: 0,
                accounts,
                outcomes: &mut outcomes,
            }));
        } else {
            assert!(
                self.schedule.groups().next().is_some(),
                "parallel steps must be packed"
            );
            for slots in self.schedule.groups() {
                let mut tasks = split_group(slots, accounts, &mut outcomes, workers.thread_count());
                tasks.sort_by_key(|task| Reverse(task.work));
                results.extend(workers.map(tasks, run_task));
            }
            results.sort_by_key(|result| result.first_step);
        }
        let (mut effects, mut creations) = (Effects::default(), Vec::new());
        for result in results {
            append_items(&mut effects.emitted, result.outbox.bytes);
            append_items(&mut effects.charges, result.charges);
            append_items(&mut effects.edge_counts, result.edge_counts);
            append_items(&mut creations, result.creations);
            effects.fees = effects.fees.saturating_add(result.fees);
            effects.missing_account_count += result.missing_account_count;
        }
        // The logical times of externals follow the input order, not the slots.
        sort_by_logical_time(&mut effects.emitted);
        creations.sort_unstable();
        effects.created_accounts = creations.into_iter().map(|(_, account)| account).collect();
        Effects {
            outcomes,
            ..effects
        }
    }

    /// One loop over the steps has no branch on a slot's length, which the processor could not predict.
    #[inline(never)]
    fn run_task<const IS_EXTERNAL: bool>(&self, task: Task<'_, E::Account>) -> TaskEffects {
        let mut effects = TaskEffects {
            first_step: task.first_step,
            charges: Vec::with_capacity(task.outcomes.len().min(self.externals.len())),
            ..TaskEffects::default()
        };
        let steps = &self.schedule.steps[task.first_step as usize..][..task.outcomes.len()];
        let (mut slot_start, mut bounce_count) = (0, 0);
        for (position, (step, outcome)) in steps.iter().zip(task.outcomes).enumerate() {
            if !IS_EXTERNAL && let Some(upcoming) = steps.get(position + BATCH_LENGTH) {
                prefetch_start(self.slices[upcoming.slice as usize].get_bytes_from(upcoming));
            }
            let address = &self.schedule.accounts[step.account as usize];
            let account = &mut task.accounts[(step.account - task.first_account) as usize];
            let was_missing = account.is_none();
            let mut context = SlotContext::new(address, account, &self.block, step.work.into());
            *outcome = self.run_step::<IS_EXTERNAL>(step, &mut context, &mut effects.outbox);
            effects.fees = effects.fees.saturating_add(context.charge.fee);
            match IS_EXTERNAL {
                true => effects.charges.push(context.charge),
                false => bounce_count += context.bounce_count,
            }
            if context.has_ended_forwarding {
                effects.end_forwarding(*address);
            }
            if was_missing {
                effects.missing_account_count += 1;
                (effects.creations).extend(account.is_some().then_some((step.lt, step.account)));
            }
            let has_edges = bounce_count > 0 || !effects.outbox.forwarded_offsets.is_empty();
            if has_edges && step.is_slot_end {
                let step_count = position + 1 - slot_start;
                effects.end_slot(*address, step_count, mem::take(&mut bounce_count));
            }
            slot_start = select_unpredictable(step.is_slot_end, position + 1, slot_start);
        }
        effects
    }

    /// Runs one message, undoes it if it exceeds its declaration, and returns its outcome.
    #[inline(always)]
    fn run_step<const IS_EXTERNAL: bool>(
        &self,
        step: &Step,
        context: &mut SlotContext<'_, E::Account>,
        outbox: &mut Outbox,
    ) -> u8 {
        let (previous_account, start) = (context.account.clone(), outbox.bytes.len());
        outbox.start_message(step.lt, step.max_emitted);
        let outcome = if IS_EXTERNAL {
            self.run_external(&self.externals[step.index as usize], context, outbox)
        } else {
            let payload = self.slices[step.slice as usize].get_message(step).payload;
            self.executor.execute_internal(context, payload, outbox)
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
    #[inline(always)]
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

/// Moves the buffer of `items` if `list` is empty.
fn append_items<T>(list: &mut Vec<T>, mut items: Vec<T>) {
    match list.is_empty() {
        true => *list = items,
        false => list.append(&mut items),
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
    /// Counts the edges of a slot of `from`, of whose `step_count` messages `bounce_count` were its own bounces.
    #[cold]
    fn end_slot(&mut self, from: Address, step_count: usize, bounce_count: u64) {
        self.count_edges(from);
        if 2 * bounce_count > step_count as u64 {
            (self.edge_counts).push((ForwardingEdge { from, to: from }, bounce_count));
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
    mut slots: &[Slot],
    accounts: &'a mut [Option<A>],
    outcomes: &'a mut [u8],
    thread_count: usize,
) -> Vec<Task<'a, A>> {
    let max_task_work =
        slots.iter().map(|slot| slot.work).sum::<u64>() / (thread_count as u64 * TASKS_PER_THREAD);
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
            first_step: first.steps.start,
            first_account: first.account,
            work,
            accounts: task_accounts,
            outcomes: task_outcomes,
        });
        slots = rest;
    }
    tasks
}
