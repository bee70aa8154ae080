//! Executes costly messages between ticks, on otherwise idle cores, so that the build at the tick
//! only has to run those that arrived last.

use std::sync::Arc;

use futures::future::join_all;
use rubicon_engine::{BlockInputs, InboundQueue, Speculation};
use rubicon_ledger::{Payments, PaymentsState, SignedPayment};
use rubicon_runtime::Priority;
use rubicon_types::TICK_MS;

use crate::{
    ReplicaConfig,
    batch::{FLUSH_OFFSETS_MS, concatenate_payments},
    capacity::{Job, MeteredJob},
    shard::Shard,
    work::count_block_batches,
};

/// Below this, planning a block several times costs more than its execution.
const MIN_EXECUTION_ROUNDS: u32 = 25;
/// The first guess starts this long after the tick, once slices have arrived.
const FIRST_OFFSET_MS: u64 = 120;
/// The others start this long after a flush, once its batches have arrived.
const FLUSH_ARRIVAL_MS: u64 = 28;

impl ReplicaConfig {
    pub(crate) fn has_costly_messages(&self) -> bool {
        self.epoch.config.execution_rounds >= MIN_EXECUTION_ROUNDS
    }
}

impl Shard {
    /// Plans `inputs`, keeping the results so far. Borrowing `state` from the locked chain keeps
    /// builds out meanwhile.
    fn replace_speculation(
        &self,
        state: &PaymentsState,
        inputs: BlockInputs<SignedPayment>,
        queue: &InboundQueue,
    ) -> Option<Arc<Speculation<Payments>>> {
        let mut current = self.speculation.lock();
        let speculation = (self.engine)
            .speculate(state, inputs, queue, current.as_deref())
            .ok()?;
        Some(current.insert(Arc::new(speculation)).clone())
    }

    /// Stops speculating, and returns the results for the build of `inputs`.
    ///
    /// After a missed tick the whole block runs as a speculation, whose results outlive the attempt.
    /// A block that is too slow for its certificate would otherwise fail in every attempt.
    pub fn conclude_speculation(
        &self,
        state: &PaymentsState,
        inputs: &BlockInputs<SignedPayment>,
        queue: &InboundQueue,
    ) -> Option<Arc<Speculation<Payments>>> {
        let current = self.speculation.lock().clone();
        current.iter().for_each(|speculation| speculation.cancel());
        if !self.process.has_costly_messages()
            || inputs.chain_time_ms <= state.tip_header().chain_time_ms + TICK_MS
        {
            return current;
        }
        let complete = self.replace_speculation(state, inputs.clone(), queue)?;
        complete.finish(self.engine.executor(), self.process.slot_pool.as_deref());
        Some(complete)
    }
}

pub(crate) async fn run(shard: Arc<Shard>) {
    let runtime = &shard.process.runtime;
    if !shard.process.has_costly_messages() {
        return;
    }
    loop {
        let now_ms = runtime.now_ms();
        let next_offset_ms = std::iter::once(FIRST_OFFSET_MS)
            .chain(FLUSH_OFFSETS_MS.map(|offset_ms| offset_ms + FLUSH_ARRIVAL_MS))
            .find(|offset_ms| *offset_ms > now_ms % TICK_MS)
            .unwrap_or(TICK_MS + FIRST_OFFSET_MS);
        let start_ms = now_ms / TICK_MS * TICK_MS + next_offset_ms;
        runtime.sleep_until_ms(start_ms).await;
        if shard.is_standby() {
            // Frees the last guess of an ended term.
            shard.speculation.lock().take();
            continue;
        }
        let Some(speculation) = start_speculation(&shard, start_ms).await else {
            continue;
        };
        let _job = MeteredJob::start(&shard.process, Job::Speculation);
        let thread_count = speculation.task_count().min(runtime.build_thread_count());
        join_all((0..thread_count).map(|_| run_tasks(&shard, &speculation))).await;
    }
}

/// Plans the block of the tick after `start_ms`, provided that this tick's block has been built.
async fn start_speculation(
    shard: &Arc<Shard>,
    start_ms: u64,
) -> Option<Arc<Speculation<Payments>>> {
    let (shard, guard) = (shard.clone(), shard.chain.clone().read_owned().await);
    let runtime = shard.process.runtime.clone();
    let chain_time_ms = start_ms.next_multiple_of(TICK_MS);
    if guard.as_ref()?.state.tip_header().chain_time_ms + TICK_MS != chain_time_ms {
        return None;
    }
    let plan = move || {
        let (chain, view) = (guard.as_ref()?, shard.inbound.get_view());
        let mut batches = shard.batches.list_by_arrival();
        batches.retain(|batch| !chain.contains_batch(&batch.hash));
        batches.truncate(count_block_batches(
            (batches.iter()).map(|batch| (&**batch, shard.sum_work(&batch.payments))),
            &shard.process.epoch.config.limits,
            shard.get_work_limit(),
        ));
        let inputs = BlockInputs {
            chain_time_ms,
            master_ref: (view.complete_master_height).max(chain.state.tip_header().master_ref),
            externals: concatenate_payments(&batches),
        };
        shard.replace_speculation(&chain.state, inputs, &view.queue)
    };
    // A build waits for the lock that this holds, so it cannot run at a lower priority.
    runtime.compute(Priority::Critical, plan).await
}

/// Submits one task at a time, so that the shards of a process take turns.
async fn run_tasks(shard: &Arc<Shard>, speculation: &Arc<Speculation<Payments>>) {
    let runtime = &shard.process.runtime;
    loop {
        let (shard, speculation) = (shard.clone(), speculation.clone());
        let run_task = move || speculation.run_task(shard.engine.executor());
        if !runtime.compute(Priority::Idle, run_task).await {
            return;
        }
    }
}
