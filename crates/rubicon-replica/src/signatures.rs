//! A verifier's signature checks ahead of the tick.
//!
//! Batches of all shards share one queue. A job verifies several as one, because the cost per
//! signature falls with the size of a check (`journal/signature-batches.md`).

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use rubicon_runtime::Priority;
use rubicon_types::Hash;

use crate::{
    batch::{Batch, verify_batches},
    process::Process,
    shard::Shard,
};

/// A job takes batches until it has this many payments.
const JOB_PAYMENTS: usize = 1024;
/// A verifier that is further behind the master chain checks no signatures ahead of a proposal.
const MAX_CHECK_LAG_BLOCKS: u64 = 1;

/// A verifier process's unfinished checks. The shards' limits on live batches bound them.
#[derive(Default)]
pub(crate) struct CheckQueue(Mutex<QueueState>);

#[derive(Default)]
struct QueueState {
    waiting: VecDeque<Check>,
    /// The waiting and running checks, by the time at which they were queued.
    unfinished: BTreeSet<(u64, Hash)>,
    /// The jobs that are submitted or running. It is not zero while a check waits.
    job_count: usize,
    /// The payments queued since the last job was submitted.
    unassigned_payment_count: usize,
}

struct Check {
    shard: Arc<Shard>,
    hash: Hash,
    payment_count: usize,
    queued_at_ms: u64,
}

impl Check {
    /// Returns `None` if the batch became final or expired meanwhile, or the shard lags, so that a
    /// verifier that is behind the quorum does not fall further behind.
    fn find_batch(&self) -> Option<Arc<Batch>> {
        let master_final_height = self.shard.read_master_entry(|entry| entry.header.height);
        let is_current = master_final_height <= self.shard.final_height() + MAX_CHECK_LAG_BLOCKS;
        self.shard.batches.get(&self.hash).filter(|_| is_current)
    }
}

impl QueueState {
    /// Returns whether the caller must submit a job.
    fn push_check(&mut self, check: Check) -> bool {
        self.unfinished.insert((check.queued_at_ms, check.hash));
        self.unassigned_payment_count += check.payment_count;
        self.waiting.push_back(check);
        self.reserve_job()
    }

    /// Returns whether another job is needed, and if so counts it.
    fn reserve_job(&mut self) -> bool {
        let is_needed = !self.waiting.is_empty()
            && (self.job_count == 0 || self.unassigned_payment_count >= JOB_PAYMENTS);
        if is_needed {
            self.job_count += 1;
            self.unassigned_payment_count = 0;
        }
        is_needed
    }

    fn take_checks(&mut self) -> Vec<Check> {
        let mut payment_count = 0;
        std::iter::from_fn(|| {
            let check = self
                .waiting
                .pop_front_if(|_| payment_count < JOB_PAYMENTS)?;
            payment_count += check.payment_count;
            Some(check)
        })
        .collect()
    }

    /// Returns whether the caller must submit a job.
    fn finish_job(&mut self, checks: &[Check]) -> bool {
        for check in checks {
            self.unfinished.remove(&(check.queued_at_ms, check.hash));
        }
        self.job_count -= 1;
        self.reserve_job()
    }
}

impl Shard {
    /// Checks the signatures of the live batch `batch` in the background.
    pub fn start_signature_check(self: &Arc<Self>, batch: &Batch) {
        let (queue, now_ms) = (&self.process.checks.0, self.process.runtime.now_ms());
        let oldest_queued_at_ms = queue.lock().unfinished.first().map(|(at_ms, _)| *at_ms);
        self.record_queued_check(oldest_queued_at_ms.unwrap_or(now_ms), now_ms);
        let needs_job = queue.lock().push_check(Check {
            shard: self.clone(),
            hash: batch.hash,
            payment_count: batch.payments.len(),
            queued_at_ms: now_ms,
        });
        if needs_job {
            submit_job(&self.process);
        }
    }
}

fn submit_job(process: &Arc<Process>) {
    let job_process = process.clone();
    drop((process.runtime).compute(Priority::Background, move || run_job(&job_process)));
}

fn run_job(process: &Arc<Process>) {
    let checks = process.checks.0.lock().take_checks();
    let batches: Vec<_> = checks.iter().filter_map(Check::find_batch).collect();
    verify_batches(&batches);
    let needs_job = process.checks.0.lock().finish_job(&checks);
    for check in checks {
        check.shard.record_finished_check();
    }
    if needs_job {
        submit_job(process);
    }
}
