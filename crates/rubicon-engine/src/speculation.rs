//! Executes the likely messages of the next block before its tick.
//!
//! An executor is a pure function of the account, the message and what it reads about the block.
//! A build takes a result from here only where these are equal, so a wrong guess costs time and
//! never changes a block (`journal/isolation.md`).

use std::{
    cmp::Reverse,
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
};

use foldhash::fast::RandomState;
use hashbrown::HashMap;
use rubicon_types::{Address, Charge};

use crate::{
    BlockPlan, Executor, Outbox, SlotContext, SlotPool,
    execution::Execution,
    executor::{BlockContext, ContextReads},
    planner::{Slot, Source, Step},
    workers::Workers,
};

/// A task takes slots until it has this much work (5 ms), so that shards take turns on the threads.
const TASK_WORK: u64 = 50_000;
/// The value of [`Speculation::next_task`] after cancellation. Further increments cannot wrap it.
const CANCELLED: usize = usize::MAX / 2;

/// The execution of a guess at the next block's inputs.
///
/// Create it with [`Engine::speculate`](crate::Engine::speculate), call
/// [`run_task`](Self::run_task) from any number of threads, and pass it to
/// [`Engine::build_speculated_block`](crate::Engine::build_speculated_block), finished or not.
#[derive(Debug)]
pub struct Speculation<E: Executor> {
    plan: BlockPlan,
    externals: Vec<E::External>,
    block: BlockContext,
    /// The plan's accounts before the block.
    accounts: Vec<Option<E::Account>>,
    /// The slots of the first group, heaviest first. Each starts from its entry in `accounts`.
    slots: Vec<Slot>,
    slot_indexes: HashMap<Address, usize, RandomState>,
    /// Ranges of `slots`.
    tasks: Vec<Range<usize>>,
    next_task: AtomicUsize,
    /// One per step. Those that are set are a prefix of each slot.
    results: Vec<OnceLock<StepResult<E::Account>>>,
}

/// Everything that one message did.
#[derive(Clone, Debug)]
pub(crate) struct StepResult<A> {
    account: Option<A>,
    reads: ContextReads,
    outcome: u8,
    charge: Charge,
    outbox: Outbox,
}

impl<A: Clone> StepResult<A> {
    /// Has the effects of running `step`, and returns its outcome.
    pub fn apply(&self, step: &Step, context: &mut SlotContext<'_, A>, outbox: &mut Outbox) -> u8 {
        context.account.clone_from(&self.account);
        context.charge = self.charge;
        outbox.start_message(step.lt, step.max_emitted);
        outbox.resend(&self.outbox);
        self.outcome
    }
}

impl<E: Executor> Speculation<E> {
    /// Starts with the results of `previous` that still apply.
    pub(crate) fn new(
        plan: BlockPlan,
        externals: Vec<E::External>,
        block: BlockContext,
        accounts: Vec<Option<E::Account>>,
        previous: Option<&Self>,
    ) -> Self {
        let mut slots = plan.groups().next().unwrap_or_default().to_vec();
        slots.sort_by_key(|slot| Reverse(slot.work));
        let addresses = slots
            .iter()
            .map(|slot| plan.accounts[slot.account as usize]);
        let mut speculation = Self {
            slot_indexes: addresses.zip(0..).collect(),
            tasks: Vec::new(),
            next_task: AtomicUsize::new(0),
            results: plan.steps.iter().map(|_| OnceLock::new()).collect(),
            plan,
            externals,
            block,
            accounts,
            slots,
        };
        if let Some(previous) = previous {
            speculation.inherit_results(previous);
        }
        speculation.tasks = speculation.split_tasks();
        speculation
    }

    fn inherit_results(&self, previous: &Self) {
        for slot in &self.slots {
            let account = &self.accounts[slot.account as usize];
            let inherited = previous.list_results(self.get_execution(), slot, account);
            for (cell, result) in self.get_results(slot).iter().zip(inherited) {
                cell.get_or_init(|| result.clone());
            }
        }
    }

    fn split_tasks(&self) -> Vec<Range<usize>> {
        let (mut tasks, mut start, mut work) = (Vec::new(), 0, 0);
        for (index, slot) in self.slots.iter().enumerate() {
            if self
                .get_results(slot)
                .last()
                .and_then(OnceLock::get)
                .is_none()
            {
                work += slot.work;
            }
            if work >= TASK_WORK || (work > 0 && index + 1 == self.slots.len()) {
                tasks.push(start..index + 1);
                (start, work) = (index + 1, 0);
            }
        }
        tasks
    }

    /// The number of tasks, which bounds the threads that are useful.
    pub fn task_count(&self) -> usize {
        self.tasks.len()
    }

    /// Runs the next task. Returns false if none was left.
    pub fn run_task(&self, executor: &E) -> bool {
        let Some(task) = self
            .tasks
            .get(self.next_task.fetch_add(1, Ordering::Relaxed))
        else {
            return false;
        };
        for slot in &self.slots[task.clone()] {
            self.run_slot(executor, slot);
        }
        true
    }

    /// Runs the remaining tasks on this thread and the idle ones of `pool`.
    pub fn finish(&self, executor: &E, pool: Option<&SlotPool>) {
        Workers::new(pool, true).map(vec![(); self.tasks.len()], |()| self.run_task(executor));
    }

    /// Makes every task stop after its current message.
    pub fn cancel(&self) {
        self.next_task.store(CANCELLED, Ordering::Relaxed);
    }

    fn run_slot(&self, executor: &E, slot: &Slot) {
        let execution = self.get_execution();
        let mut account = &self.accounts[slot.account as usize];
        for (step, cell) in self.plan.get_steps(slot).iter().zip(self.get_results(slot)) {
            if self.next_task.load(Ordering::Relaxed) >= CANCELLED {
                return;
            }
            let run_step = || {
                let (mut account, mut outbox) = (account.clone(), Outbox::default());
                let address = &self.plan.accounts[slot.account as usize];
                let mut context = SlotContext::new(address, &mut account, &self.block);
                let outcome = execution.run_step(executor, step, &mut context, &mut outbox);
                StepResult {
                    reads: context.reads.get(),
                    charge: context.charge,
                    account,
                    outcome,
                    outbox,
                }
            };
            account = &cell.get_or_init(run_step).account;
        }
    }

    /// The known results of the first steps of `slot`, which starts from `account` in `execution`.
    pub(crate) fn list_results<'a>(
        &'a self,
        execution: Execution<'a, E>,
        slot: &'a Slot,
        account: &Option<E::Account>,
    ) -> impl Iterator<Item = &'a StepResult<E::Account>> + use<'a, E> {
        let own_slot = (self.slot_indexes)
            .get(&execution.plan.accounts[slot.account as usize])
            .map(|&index| &self.slots[index])
            .filter(|own_slot| self.accounts[own_slot.account as usize] == *account);
        own_slot
            .into_iter()
            .flat_map(|own_slot| {
                self.plan
                    .get_steps(own_slot)
                    .iter()
                    .zip(self.get_results(own_slot))
            })
            .zip(execution.plan.get_steps(slot))
            .map_while(move |((own_step, cell), step)| {
                let is_same_message =
                    get_message(self.get_execution(), own_step) == get_message(execution, step);
                cell.get().filter(|result| {
                    is_same_message && result.reads.are_equal_in(&self.block, &execution.block)
                })
            })
    }

    fn get_results(&self, slot: &Slot) -> &[OnceLock<StepResult<E::Account>>] {
        &self.results[slot.steps.start as usize..slot.steps.end as usize]
    }

    fn get_execution(&self) -> Execution<'_, E> {
        Execution {
            plan: &self.plan,
            externals: &self.externals,
            block: self.block,
        }
    }
}

/// Whether the message of `step` is an external, and all that an executor sees of it.
fn get_message<'a, E: Executor>(execution: Execution<'a, E>, step: &Step) -> (bool, &'a [u8]) {
    match step.source {
        Source::External(index) => (true, execution.externals[index as usize].as_ref()),
        Source::Internal {
            segment,
            slice,
            index,
        } => (
            false,
            execution.plan.get_message(segment, slice, index).payload,
        ),
    }
}
