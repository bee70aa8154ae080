//! The order in which a process's threads take the jobs of new blocks.
//!
//! Finality waits for the jobs of the last tick, while the inputs of the next one keep arriving. So
//! jobs start in the order of their ticks, and early signature checks take only threads that would be
//! idle. Thread priorities alone left the next tick a third of the cores (`journal/decisions/signatures/job-order.md`).

use std::collections::{BTreeMap, VecDeque};

use rubicon_runtime::Priority;
use rubicon_types::TICK_MS;

/// The jobs of one tick start in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    /// It is short, and both the build and the signature check wait for it.
    Decode,
    Execute,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum JobClass {
    /// Work for the block at this chain time.
    Block(u64, Stage),
    /// A signature check that no vote waits for yet.
    Precheck,
    /// Work of a shard that yields the cores. Only its thread's priority limits it.
    Background,
}

impl JobClass {
    /// The class of a job for the block at `tick_ms`, in a shard with `priority`.
    pub fn for_block(priority: Priority, tick_ms: u64, stage: Stage) -> Self {
        match priority {
            Priority::Critical => Self::Block(tick_ms, stage),
            _ => Self::Background,
        }
    }

    pub fn get_priority(self) -> Priority {
        match self {
            Self::Block(..) => Priority::Critical,
            Self::Precheck | Self::Background => Priority::Background,
        }
    }
}

/// Each shard has at most one job of each stage here, and each queue of signature checks one.
pub(crate) struct JobQueue<J> {
    thread_count: usize,
    /// By tick, stage and order of arrival.
    block_jobs: BTreeMap<(u64, Stage, u64), J>,
    prechecks: VecDeque<J>,
    background_jobs: VecDeque<J>,
    pushed_count: u64,
    running_block_count: usize,
    running_precheck_count: usize,
}

impl<J> JobQueue<J> {
    pub fn new(thread_count: usize) -> Self {
        Self {
            thread_count,
            block_jobs: BTreeMap::new(),
            prechecks: VecDeque::new(),
            background_jobs: VecDeque::new(),
            pushed_count: 0,
            running_block_count: 0,
            running_precheck_count: 0,
        }
    }

    /// `now_ms` is on the chain clock. An owner gains nothing by naming a tick before the last one.
    pub fn push_job(&mut self, now_ms: u64, class: JobClass, job: J) {
        self.pushed_count += 1;
        match class {
            JobClass::Block(tick_ms, stage) => {
                let tick_ms = tick_ms.max(now_ms - now_ms % TICK_MS);
                (self.block_jobs).insert((tick_ms, stage, self.pushed_count), job);
            }
            JobClass::Precheck => self.prechecks.push_back(job),
            JobClass::Background => self.background_jobs.push_back(job),
        }
    }

    /// Returns a job that may start now. A block's job never waits for a precheck, whose thread may
    /// not be running.
    pub fn pop_job(&mut self) -> Option<J> {
        if self.running_block_count < self.thread_count
            && let Some((_, job)) = self.block_jobs.pop_first()
        {
            self.running_block_count += 1;
            return Some(job);
        }
        if self.running_block_count + self.running_precheck_count < self.thread_count
            && let Some(job) = self.prechecks.pop_front()
        {
            self.running_precheck_count += 1;
            return Some(job);
        }
        self.background_jobs.pop_front()
    }

    pub fn finish_job(&mut self, class: JobClass) {
        match class {
            JobClass::Block(..) => self.running_block_count -= 1,
            JobClass::Precheck => self.running_precheck_count -= 1,
            JobClass::Background => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAST_TICK_MS: u64 = 10 * TICK_MS;
    const DUE_BUILD: JobClass = JobClass::Block(LAST_TICK_MS, Stage::Execute);
    const DRAFT_BUILD: JobClass = JobClass::Block(LAST_TICK_MS + TICK_MS, Stage::Execute);

    fn create_queue(thread_count: usize, classes: &[JobClass]) -> JobQueue<JobClass> {
        let mut queue = JobQueue::new(thread_count);
        (classes.iter()).for_each(|&class| queue.push_job(LAST_TICK_MS + 20, class, class));
        queue
    }

    #[test]
    fn jobs_of_the_last_tick_precede_drafts_and_prechecks() {
        let due_decode = JobClass::Block(LAST_TICK_MS, Stage::Decode);
        let backdated_build = JobClass::Block(LAST_TICK_MS - TICK_MS, Stage::Execute);
        let expected = [
            due_decode,
            DUE_BUILD,
            backdated_build,
            DRAFT_BUILD,
            JobClass::Precheck,
        ];
        let mut queue = create_queue(1, &[4, 3, 1, 2, 0].map(|index| expected[index]));
        for class in expected {
            assert_eq!([queue.pop_job(), queue.pop_job()], [Some(class), None]);
            queue.finish_job(class);
        }
    }

    #[test]
    fn running_prechecks_delay_only_other_prechecks() {
        let mut queue = create_queue(2, &[JobClass::Precheck; 3]);
        assert_eq!(std::iter::from_fn(|| queue.pop_job()).count(), 2);
        for class in [DUE_BUILD, JobClass::Background] {
            queue.push_job(LAST_TICK_MS, class, class);
            assert_eq!([queue.pop_job(), queue.pop_job()], [Some(class), None]);
        }
        queue.finish_job(JobClass::Precheck);
        assert_eq!(queue.pop_job(), None);
        queue.finish_job(DUE_BUILD);
        assert_eq!(queue.pop_job(), Some(JobClass::Precheck));
    }
}
