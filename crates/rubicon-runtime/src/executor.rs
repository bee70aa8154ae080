//! A single-threaded executor in simulated time.
//!
//! Each round polls the ready tasks in a seeded order that depends only on which tasks are ready.
//! It must not depend on the order of wakeups: a tokio `watch` channel wakes its receivers in an
//! order drawn from an unseeded thread-local generator.

use std::collections::{BTreeMap, BTreeSet};
use std::future::Future;
use std::pin::{Pin, pin};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

/// Simulated time that one round of polls takes.
const ROUND_US: u64 = 10;
/// Simulated time after which the executor panics, so that a livelock ends.
const TIMEOUT_US: u64 = 3_600_000_000;
const ROOT_TASK_ID: u64 = 0;

pub(crate) type ProcessId = usize;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ProcessStatus {
    Running,
    Paused,
    Killed,
}

pub(crate) struct Executor {
    state: Mutex<State>,
}

struct State {
    elapsed_us: u64,
    rng: Xoshiro256PlusPlus,
    /// The last id given to a task or timer.
    last_id: u64,
    processes: Vec<ProcessStatus>,
    /// The time until which each process that has been charged polls no task.
    busy_until_us: BTreeMap<ProcessId, u64>,
    /// Every task except the root and the one being polled.
    tasks: BTreeMap<u64, Task>,
    ready_tasks: BTreeSet<u64>,
    /// Keyed by (deadline, id).
    timers: BTreeMap<(u64, u64), Waker>,
}

struct Task {
    process: ProcessId,
    waker: Waker,
    future: BoxFuture<'static, ()>,
}

struct TaskWaker {
    executor: Weak<Executor>,
    task_id: u64,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        if let Some(executor) = self.executor.upgrade() {
            executor.state.lock().ready_tasks.insert(self.task_id);
        }
    }
}

impl Executor {
    pub(crate) fn new(seed: u64) -> Arc<Self> {
        let state = Mutex::new(State {
            elapsed_us: 0,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            last_id: ROOT_TASK_ID,
            processes: Vec::new(),
            busy_until_us: BTreeMap::new(),
            tasks: BTreeMap::new(),
            ready_tasks: BTreeSet::from([ROOT_TASK_ID]),
            timers: BTreeMap::new(),
        });
        Arc::new(Self { state })
    }

    pub(crate) fn get_elapsed_us(&self) -> u64 {
        self.state.lock().elapsed_us
    }

    pub(crate) fn generate_u64(&self) -> u64 {
        self.state.lock().rng.next_u64()
    }

    pub(crate) fn add_process(&self) -> ProcessId {
        let mut state = self.state.lock();
        state.processes.push(ProcessStatus::Running);
        state.processes.len() - 1
    }

    /// Changes the status of a process that is not killed, and schedules all its tasks.
    pub(crate) fn set_status(&self, process: ProcessId, status: ProcessStatus) {
        let state = &mut *self.state.lock();
        if state.processes[process] != ProcessStatus::Killed {
            state.processes[process] = status;
            let tasks = state
                .tasks
                .iter()
                .filter(|(_, task)| task.process == process);
            state.ready_tasks.extend(tasks.map(|(id, _)| *id));
        }
    }

    pub(crate) fn charge_cpu_time(&self, process: ProcessId, duration_us: u64) {
        let state = &mut *self.state.lock();
        let busy_until_us = state.busy_until_us.entry(process).or_default();
        *busy_until_us = state.elapsed_us.max(*busy_until_us) + duration_us;
    }

    pub(crate) fn spawn(self: &Arc<Self>, process: ProcessId, future: BoxFuture<'static, ()>) {
        let mut state = self.state.lock();
        if state.processes[process] == ProcessStatus::Killed {
            return;
        }
        state.last_id += 1;
        let task_id = state.last_id;
        let waker = self.create_waker(task_id);
        state.tasks.insert(
            task_id,
            Task {
                process,
                waker,
                future,
            },
        );
        state.ready_tasks.insert(task_id);
    }

    pub(crate) fn sleep(self: &Arc<Self>, duration_us: u64) -> Timer {
        let mut state = self.state.lock();
        state.last_id += 1;
        Timer {
            executor: Arc::clone(self),
            key: (state.elapsed_us.saturating_add(duration_us), state.last_id),
        }
    }

    /// Runs all tasks until `root` completes, then drops them.
    pub(crate) fn block_on<F: Future>(self: &Arc<Self>, root: F) -> F::Output {
        let _guard = ShutdownGuard(self);
        let mut root = pin!(root);
        let root_waker = self.create_waker(ROOT_TASK_ID);
        loop {
            for task_id in self.take_ready_tasks() {
                if task_id != ROOT_TASK_ID {
                    self.poll_task(task_id);
                } else if let Poll::Ready(output) =
                    root.as_mut().poll(&mut Context::from_waker(&root_waker))
                {
                    return output;
                }
            }
            self.advance_time();
        }
    }

    fn create_waker(self: &Arc<Self>, task_id: u64) -> Waker {
        let executor = Arc::downgrade(self);
        Arc::new(TaskWaker { executor, task_id }).into()
    }

    fn take_ready_tasks(&self) -> Vec<u64> {
        let mut state = self.state.lock();
        let mut task_ids = Vec::from_iter(std::mem::take(&mut state.ready_tasks));
        task_ids.retain(|id| *id == ROOT_TASK_ID || state.tasks.contains_key(id));
        task_ids.shuffle(&mut state.rng);
        task_ids
    }

    /// Futures are polled and dropped without the lock, because both can wake or spawn tasks.
    fn poll_task(&self, task_id: u64) {
        let mut state = self.state.lock();
        let Some(mut task) = state.tasks.remove(&task_id) else {
            return;
        };
        let mut status = state.processes[task.process];
        if let Some(&busy_until_us) = state.busy_until_us.get(&task.process)
            && busy_until_us > state.elapsed_us
            && status == ProcessStatus::Running
        {
            (state.timers).insert((busy_until_us, task_id), task.waker.clone());
            status = ProcessStatus::Paused;
        }
        drop(state);
        let is_pending = match status {
            ProcessStatus::Running => task
                .future
                .as_mut()
                .poll(&mut Context::from_waker(&task.waker))
                .is_pending(),
            ProcessStatus::Paused => true,
            ProcessStatus::Killed => false,
        };
        let mut state = self.state.lock();
        if is_pending && state.processes[task.process] != ProcessStatus::Killed {
            state.tasks.insert(task_id, task);
        }
    }

    fn advance_time(&self) {
        let mut state = self.state.lock();
        state.elapsed_us += ROUND_US;
        if state.ready_tasks.is_empty() {
            let next_timer = state.timers.keys().next();
            let (deadline_us, _) =
                *next_timer.expect("simulation stalled: no task is ready and no timer is set");
            state.elapsed_us = state.elapsed_us.max(deadline_us);
        }
        let elapsed_us = state.elapsed_us;
        assert!(
            elapsed_us < TIMEOUT_US,
            "simulation exceeded {TIMEOUT_US} us of simulated time"
        );
        let expired: Vec<_> = state
            .timers
            .extract_if(..(elapsed_us + 1, 0), |_, _| true)
            .collect();
        drop(state);
        expired.into_iter().for_each(|(_, waker)| waker.wake());
    }
}

/// Drops all tasks, which hold references to the executor, even if one of them panics.
struct ShutdownGuard<'a>(&'a Executor);

impl Drop for ShutdownGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.processes.fill(ProcessStatus::Killed);
        let remaining = (
            std::mem::take(&mut state.tasks),
            std::mem::take(&mut state.timers),
        );
        drop(state);
        drop(remaining);
    }
}

pub(crate) struct Timer {
    executor: Arc<Executor>,
    key: (u64, u64),
}

impl Future for Timer {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let mut state = self.executor.state.lock();
        if state.elapsed_us >= self.key.0 {
            return Poll::Ready(());
        }
        let previous_waker = state.timers.insert(self.key, context.waker().clone());
        drop(state);
        drop(previous_waker);
        Poll::Pending
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        let waker = self.executor.state.lock().timers.remove(&self.key);
        drop(waker);
    }
}
