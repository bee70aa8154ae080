//! One term's [`Mempool`], shared by admission and the owner's driver.

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rubicon_engine::{Application, ExternalOf, ExternalSummary};
use rubicon_shard::{
    BlockSpace, Flush, Now,
    mempool::{Mempool, Rejection},
    window::{BindingLimit, Size},
};
use rubicon_types::TICK_MS;
use tokio::sync::Notify;

use crate::{
    batch::{Batch, MAX_BATCH_BYTES, MAX_BATCH_PAYMENTS},
    chain::SharedChain,
};

/// Without a master block for this long, a queue's waiting time is no sign of overload.
const MASTER_OUTAGE_MS: u64 = 8 * TICK_MS;

/// The mempool of one ownership term.
pub struct SharedMempool<A: Application> {
    pub(crate) term: u64,
    chain: Arc<SharedChain<A>>,
    mempool: Mutex<Mempool<ExternalOf<A>>>,
    pub(crate) flush_requested: Notify,
}

impl<A: Application> SharedMempool<A> {
    pub(crate) fn new(chain: Arc<SharedChain<A>>, term: u64) -> Self {
        let process = &chain.blocks.process;
        let (master, now) = (process.master.get_state(), process.read_clocks());
        let stalled_shard_count = (master.shards.iter())
            .filter(|entry| entry.header.height > 0 && is_stalled(now, entry.header.chain_time_ms))
            .count();
        Self {
            term,
            mempool: Mutex::new(Mempool::new(
                now,
                chain.blocks.engines.get_latest_engine().limits(),
                chain.blocks.id,
                master.config.shard_count(),
                stalled_shard_count,
            )),
            flush_requested: Notify::new(),
            chain,
        }
    }

    /// Locks the mempool, brings its window up to date, and returns it with the time. The lock delays
    /// the owner's flushes, so hold it briefly.
    pub fn lock(&self) -> (MutexGuard<'_, Mempool<ExternalOf<A>>>, Now) {
        let process = &self.chain.blocks.process;
        let verifiers = Vec::from_iter(self.chain.blocks.get_holders().verifiers.keys().copied());
        let quorum_grant = process.capacity.get_quorum_grant(&verifiers);
        let mut mempool = self.mempool.lock();
        mempool
            .window
            .set_grants(process.capacity.get_grant(), quorum_grant);
        (mempool.window).set_uplink_limit(
            process
                .uplink
                .get_limit(process.runtime.monotonic_ms(), self.chain.blocks.id),
        );
        if let Some(usage) = self.chain.inbound_usage.lock().take() {
            mempool.window.record_inbound_usage(usage);
        }
        let now = process.read_clocks();
        // The queue then waits for the master chain, or for the news that this term has ended.
        if process.master.get_state().time_ms + MASTER_OUTAGE_MS < now.chain_ms {
            mempool.expect_backlog(now);
        }
        (mempool, now)
    }

    /// Makes the owner take the ready externals now, without waiting for its schedule.
    pub fn request_flush(&self) {
        self.flush_requested.notify_one();
    }

    pub(crate) fn take_externals(&self, space: BlockSpace) -> Flush<Batch<A>> {
        let max_size = Size {
            count: MAX_BATCH_PAYMENTS as u64,
            bytes: MAX_BATCH_BYTES as u64,
            ..Size::MAX
        };
        let (shard, (mut mempool, now)) = (&self.chain.blocks, self.lock());
        if let Some(engine) = shard.engines.get_engine(space.parent_master_ref) {
            mempool.set_limits(engine.limits());
            mempool.reject_outdated_externals(now, ExternalSummary::new::<A>, |external| {
                A::exceeds_max_fee(engine.executor(), external).then(|| {
                    // Clients see a lower fee before blocks apply it, and resend after a gap.
                    let latest_engine = shard.engines.get_latest_engine();
                    match A::exceeds_max_fee(latest_engine.executor(), external) {
                        true => Rejection::FeeTooHigh,
                        false => Rejection::SequenceGap,
                    }
                })
            });
        }
        mempool.limit_block_work(space.external_work);
        let expected_external_work = mempool.predict_block_work();
        let batches: Vec<_> =
            std::iter::from_fn(|| mempool.take_batch(space.chain_time_ms, max_size))
                .take(space.batch_count)
                .collect();
        let mut limit = BindingLimit::None;
        if space.is_last_flush {
            limit = mempool.finish_block(space.chain_time_ms);
            metrics::counter!("rubicon_block_limits_total", "limit" => limit.as_str()).increment(1);
        }
        let inbound_work_budget = mempool.window.get_inbound_budget();
        drop(mempool);
        let size: Size = batches.iter().map(|(_, size)| *size).sum();
        (shard.process.capacity).record_externals(shard.id, space.chain_time_ms, size);
        Flush {
            batches: batches
                .iter()
                .map(|(externals, _)| shard.codec.encode_batch(externals))
                .collect(),
            inbound_work_budget,
            expected_external_work,
            binding_limit: limit.as_str(),
        }
    }

    /// Takes back the `batches` of abandoned blocks. `is_timeout` is set if the votes were missing.
    pub(crate) fn restore_batches(&self, batches: &[Arc<Batch<A>>], is_timeout: bool) {
        let (shard, (mut mempool, now)) = (&self.chain.blocks, self.lock());
        let externals = batches.iter().flat_map(|batch| batch.externals.iter());
        let measure_external = self.chain.create_external_meter();
        mempool.restore_externals(
            externals.map(|external| (external.clone(), measure_external(external))),
        );
        let is_master_live = !is_stalled(now, shard.process.master.get_state().time_ms);
        if is_timeout {
            mempool.window.record_timeout();
        }
        mempool.window.abandon_blocks(is_timeout && is_master_live);
    }

    /// Records that a quorum had stored the block at `chain_time_ms` by `stored_at_ms`.
    pub(crate) fn record_certificate(&self, chain_time_ms: u64, stored_at_ms: u64) {
        let (mut mempool, now) = self.lock();
        let certified_at_ms = stored_at_ms.max(chain_time_ms).min(now.chain_ms);
        (mempool.window).record_certificate(certified_at_ms, chain_time_ms);
    }
}

/// Whether a chain whose last final block has `chain_time_ms` has missed a block.
fn is_stalled(now: Now, chain_time_ms: u64) -> bool {
    chain_time_ms + 2 * TICK_MS < now.chain_ms
}
