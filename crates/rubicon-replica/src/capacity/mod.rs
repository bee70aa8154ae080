//! Keeps the blocks of a process's shards within what its cores execute in a tick.
//!
//! The shards share those cores, and no owner sees the others' load. So each process measures its
//! capacity, and while the streamed payments exceed it, gives every owner a limit for the next block.
//! An owner obeys its own process and a quorum of its verifiers (`journal/execution-capacity.md`).
//!
//! Work here is a payment's total work, which includes its credits. Their shard cannot refuse them.

mod meter;
mod shares;

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rubicon_types::{Header, ShardId, TICK_MS};

pub(crate) use self::meter::Job;
use self::{meter::Meter, shares::Shares};
use crate::{
    Duty, ReplicaConfig, batch::Batch, process::Process, protocol::WORK_LIMIT_CHANNEL, shard::Shard,
};

/// The first estimates of what one thread executes, with costly messages and without.
const COSTLY_WORK_PER_MS: u64 = 5_000;
const PLAIN_WORK_PER_MS: u64 = 10_000;
/// When in the tick the capacity is updated: late, but in time for the next proposal.
const UPDATE_OFFSET_MS: u64 = 550;
/// A limit ends by itself after this long, in case its sender has stopped.
const LIMIT_TIMEOUT_MS: u64 = 2 * TICK_MS;
/// Between updates, a limit is sent again only if it has fallen below this much of the last one.
const RESEND_PERCENT: u64 = 80;

/// From a verifier to a shard's owner.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct WorkLimitMessage {
    pub shard: ShardId,
    /// The total work of a block's externals. `None` lifts the limit.
    pub max_work: Option<u64>,
}

pub(crate) struct Capacity {
    meter: Mutex<Meter>,
    shares: Mutex<Shares>,
}

impl ReplicaConfig {
    pub(crate) fn has_costly_messages(&self) -> bool {
        self.epoch.config.execution_rounds >= 25
    }
}

impl Capacity {
    pub fn new(config: &ReplicaConfig) -> Self {
        // A host's verifiers are all busy at once, but usually only some of its collators.
        let thread_count = match config.duty {
            Duty::Verifier { .. } => config.runtime.thread_count(),
            Duty::Collator { .. } => config.runtime.build_thread_count(),
        };
        let work_per_ms = match config.has_costly_messages() {
            true => COSTLY_WORK_PER_MS,
            false => PLAIN_WORK_PER_MS,
        };
        Self {
            meter: Mutex::new(Meter::new(thread_count as u64 * work_per_ms * TICK_MS)),
            shares: Mutex::default(),
        }
    }
}

/// On a collator: each validator's limit for a shard, with the time at which it ends.
pub(crate) type WorkLimits = Mutex<BTreeMap<u16, (u64, u64)>>;

/// Counts a job as outstanding until it is dropped.
pub(crate) struct MeteredJob {
    process: Arc<Process>,
    job: Job,
    work: u64,
}

impl MeteredJob {
    pub fn start(process: &Arc<Process>, job: Job) -> Self {
        let mut meter = process.capacity.meter.lock();
        meter.start_job(job, process.runtime.monotonic_us() / 1000);
        Self {
            process: process.clone(),
            job,
            work: 0,
        }
    }
}

impl Drop for MeteredJob {
    fn drop(&mut self) {
        let mut meter = self.process.capacity.meter.lock();
        let now_ms = self.process.runtime.monotonic_us() / 1000;
        meter.finish_job(self.job, self.work, now_ms);
    }
}

pub(crate) async fn run(process: Arc<Process>) {
    let runtime = &process.runtime;
    loop {
        let update_at_ms = (runtime.now_ms() + 1)
            .saturating_sub(UPDATE_OFFSET_MS)
            .next_multiple_of(TICK_MS)
            + UPDATE_OFFSET_MS;
        runtime.sleep_until_ms(update_at_ms).await;
        {
            let mut meter = process.capacity.meter.lock();
            meter.finish_interval(runtime.monotonic_us() / 1000);
            metrics::gauge!("rubicon_execution_capacity_work").set(meter.capacity() as f64);
        }
        process.capacity.shares.lock().finish_tick();
        update_limit(&process, |old, new| old.or(new).is_some());
    }
}

/// Computes the limit, and gives it to the owners if `is_due(old_limit, new_limit)`.
fn update_limit(process: &Process, is_due: impl FnOnce(Option<u64>, Option<u64>) -> bool) {
    let capacity = process.capacity.meter.lock().capacity();
    let mut shares = process.capacity.shares.lock();
    let max_work = shares.compute_limit(capacity);
    if !is_due(shares.limit, max_work) {
        return;
    }
    shares.limit = max_work;
    metrics::counter!("rubicon_work_limits_total").increment(1);
    if matches!(process.duty, Duty::Verifier { .. }) {
        for shard in process.list_shards() {
            let message = WorkLimitMessage {
                shard: shard.id,
                max_work,
            };
            shard.send_to_owner(WORK_LIMIT_CHANNEL, &message);
        }
    }
}

impl Shard {
    /// Counts `batch` toward this shard's next block.
    pub fn record_streamed_batch(&self, batch: &Batch) {
        if self.is_standby() {
            return;
        }
        let work = self.sum_work(&batch.payments);
        (self.process.capacity.shares.lock()).record_batch(self.id, work);
        update_limit(&self.process, |old, new| {
            new.is_some_and(|new| old.is_none_or(|old| new * 100 < old * RESEND_PERCENT))
        });
    }

    /// Starts to meter the build of a block with `batches`. A standby's build yields its core, so it
    /// is not metered.
    pub fn start_metered_build(&self, batches: &[Arc<Batch>]) -> Option<MeteredBuild> {
        if self.is_standby() {
            return None;
        }
        let work = self.sum_work(batches.iter().flat_map(|batch| &batch.payments));
        (self.process.capacity.shares.lock()).record_proposal(self.id, work);
        Some(MeteredBuild {
            job: MeteredJob::start(&self.process, Job::Build),
            external_work: work.declared,
            credit_work: self.engine.executor().credit_work(),
        })
    }

    pub fn handle_work_limit(&self, validator: u16, message: &WorkLimitMessage) {
        let ends_at_ms = self.process.runtime.now_ms() + LIMIT_TIMEOUT_MS;
        let mut limits = self.work_limits.lock();
        match message.max_work {
            Some(max_work) => limits.insert(validator, (max_work, ends_at_ms)),
            None => limits.remove(&validator),
        };
    }

    /// The most total work that this process, and on a collator also a quorum, takes in the next block.
    pub fn get_work_limit(&self) -> Option<u64> {
        let now_ms = self.process.runtime.now_ms();
        let own_limit = self.process.capacity.shares.lock().limit;
        let mut limits = self.work_limits.lock();
        limits.retain(|_, (_, ends_at_ms)| now_ms < *ends_at_ms);
        let quorum_limit = self.find_blocking_value(limits.values().map(|(work, _)| *work));
        own_limit.into_iter().chain(quorum_limit).min()
    }
}

/// A build that is outstanding. It counts as work done only if it finishes.
pub(crate) struct MeteredBuild {
    job: MeteredJob,
    external_work: u64,
    credit_work: u64,
}

impl MeteredBuild {
    pub fn finish(mut self, header: &Header) {
        let inbound_work = u64::from(header.internal_count) * self.credit_work;
        (self.job.process.capacity.shares.lock()).record_block(header.shard, inbound_work);
        self.job.work = self.external_work + inbound_work;
    }
}
