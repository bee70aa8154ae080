//! Runs a plan: groups in sequence, and the slots of a group in parallel.

use std::{cmp::Reverse, collections::BTreeMap, mem};

use rubicon_types::{Address, Charge, ForwardingEdge, Progress};

use crate::{
    BlockPlan, Executor, Outbox, SlotContext, Speculation,
    executor::{BlockContext, get_message},
    planner::{Slot, Source, Step},
    workers::Workers,
};

/// More tasks than threads let the threads finish together when slots are uneven.
const TASKS_PER_THREAD: u64 = 32;

/// Everything that executing a plan produced, apart from the accounts.
#[derive(Debug, Default)]
pub(crate) struct Effects {
    /// The outcome of each step.
    pub outcomes: Vec<u8>,
    /// The charge of each external, in execution order.
    pub charges: Vec<Charge>,
    /// The encoded messages that internal messages emitted, in logical-time order.
    pub emitted: Vec<u8>,
    pub fees: u64,
    edge_counts: BTreeMap<ForwardingEdge, u64>,
}

impl Effects {
    /// The edges that carried the most messages, heaviest first.
    pub fn list_forwarding_edges(&self) -> Vec<ForwardingEdge> {
        let mut edges: Vec<_> = self
            .edge_counts
            .iter()
            .map(|(&edge, &count)| (Reverse(count), edge))
            .collect();
        edges.sort_unstable();
        edges
            .into_iter()
            .take(Progress::MAX_LISTED)
            .map(|(_, edge)| edge)
            .collect()
    }
}

/// What every task of a block reads.
pub(crate) struct Execution<'a, E: Executor> {
    pub plan: &'a BlockPlan,
    pub externals: &'a [E::External],
    pub block: BlockContext,
}

impl<E: Executor> Clone for Execution<'_, E> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<E: Executor> Copy for Execution<'_, E> {}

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
    fees: u64,
    edge_counts: Vec<(ForwardingEdge, u64)>,
}

impl<E: Executor> Execution<'_, E> {
    /// Runs the plan on `accounts`, which correspond to the plan's. The result does not depend on
    /// `workers`, because slots share no account and their effects are merged in plan order.
    pub fn run(
        &self,
        executor: &E,
        accounts: &mut [Option<E::Account>],
        speculation: Option<&Speculation<E>>,
        workers: Workers<'_>,
    ) -> Effects {
        let mut effects = Effects {
            outcomes: vec![0; self.plan.steps.len()],
            ..Effects::default()
        };
        for slots in self.plan.groups() {
            let mut tasks = split_group(
                slots,
                accounts,
                &mut effects.outcomes,
                workers.thread_count(),
            );
            tasks.sort_by_key(|task| Reverse(task.work));
            let mut results = workers.map(tasks, |task| self.run_task(executor, task, speculation));
            results.sort_by_key(|result| result.first_step);
            for result in results {
                effects.emitted.extend_from_slice(&result.outbox.bytes);
                effects.charges.extend_from_slice(&result.charges);
                effects.fees = effects.fees.saturating_add(result.fees);
                for (edge, count) in result.edge_counts {
                    *effects.edge_counts.entry(edge).or_default() += count;
                }
            }
        }
        effects
    }

    fn run_task(
        &self,
        executor: &E,
        task: Task<'_, E::Account>,
        speculation: Option<&Speculation<E>>,
    ) -> TaskEffects {
        let first = &task.slots[0];
        let mut effects = TaskEffects {
            first_step: first.steps.start,
            ..TaskEffects::default()
        };
        let mut outcomes = task.outcomes.iter_mut();
        for slot in task.slots {
            let address = &self.plan.accounts[slot.account as usize];
            let account = &mut task.accounts[(slot.account - first.account) as usize];
            let mut context = SlotContext::new(address, account, &self.block);
            let mut steps = self.plan.get_steps(slot).iter().zip(&mut outcomes);
            if let Some(speculation) = speculation {
                let results = speculation.list_results(*self, slot, context.account);
                for (result, (step, outcome)) in results.zip(&mut steps) {
                    *outcome = result.apply(step, &mut context, &mut effects.outbox);
                    effects.add_charge(step, mem::take(&mut context.charge));
                }
            }
            for (step, outcome) in steps {
                *outcome = self.run_step(executor, step, &mut context, &mut effects.outbox);
                effects.add_charge(step, mem::take(&mut context.charge));
            }
            if !effects.outbox.forwarded_offsets.is_empty() {
                effects.count_edges(*address);
            }
        }
        effects
    }

    /// Runs one message, and returns its outcome.
    #[inline]
    pub fn run_step(
        &self,
        executor: &E,
        step: &Step,
        context: &mut SlotContext<'_, E::Account>,
        outbox: &mut Outbox,
    ) -> u8 {
        match step.source {
            Source::External(index) => {
                executor.execute_external(context, &self.externals[index as usize])
            }
            Source::Internal {
                segment,
                slice,
                index,
            } => {
                let payload = self.plan.get_message(segment, slice, index).payload;
                outbox.start_message(step.lt, step.max_emitted);
                executor.execute_internal(context, payload, outbox)
            }
        }
    }
}

impl TaskEffects {
    #[inline]
    fn add_charge(&mut self, step: &Step, charge: Charge) {
        self.fees = self.fees.saturating_add(charge.fee);
        if let Source::External(_) = step.source {
            self.charges.push(charge);
        }
    }

    /// Counts the messages that the slot of `from` forwarded.
    fn count_edges(&mut self, from: Address) {
        for offset in self.outbox.forwarded_offsets.drain(..) {
            let edge = ForwardingEdge {
                from,
                to: get_message(&self.outbox.bytes, offset).destination,
            };
            match self.edge_counts.last_mut() {
                Some((last, count)) if *last == edge => *count += 1,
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
