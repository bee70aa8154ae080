//! The batches that wait for a block, in order.

use std::{collections::VecDeque, sync::Arc};

use rubicon_ledger::SignedPayment;
use rubicon_types::{Limits, TICK_MS};

use crate::{
    MAX_BATCH_BYTES, MAX_BATCH_PAYMENTS,
    batch::Batch,
    work::{Work, count_block_batches},
};

/// A batch ends at this total work, because a block can exceed its limit by one batch.
const BATCH_TOTAL_WORK: u64 = 200_000;

pub(super) struct PooledBatch {
    pub batch: Arc<Batch>,
    pub work: Work,
    pub submitted_at_ms: u64,
}

fn sum_work<'a>(batches: impl IntoIterator<Item = &'a PooledBatch>) -> Work {
    batches.into_iter().map(|pooled| pooled.work).sum()
}

#[derive(Default)]
pub(super) struct Pool {
    batches: VecDeque<PooledBatch>,
    last_block_work: Work,
    /// Set after a block got no certificate. Retrying at the same size could fail forever.
    recovery_work: Option<u64>,
}

impl Pool {
    pub fn get_work(&self) -> Work {
        sum_work(&self.batches)
    }

    /// The declared work of payments that are like the recent ones and have `total_work`.
    pub fn estimate_declared_work(&self, total_work: u64) -> u64 {
        let recent = self.get_work() + self.last_block_work;
        let declared_percent = (recent.declared * 100).checked_div(recent.total);
        (total_work / 100)
            .saturating_mul(declared_percent.unwrap_or(100))
            .max(1)
    }

    pub fn push(&mut self, batch: PooledBatch) {
        self.batches.push_back(batch);
    }

    /// Puts an abandoned block's batches back at the head.
    pub fn restore(&mut self, batches: Vec<PooledBatch>) {
        for batch in batches.into_iter().rev() {
            self.batches.push_front(batch);
        }
    }

    /// Limits the next blocks to a fraction of `batches`, which the committee did not certify in time.
    pub fn record_timeout(&mut self, batches: &[PooledBatch]) {
        self.recovery_work = Some(sum_work(batches).total / 4);
    }

    /// Scales the limit of [`Self::record_timeout`] to what the committee certifies in a tick, and
    /// lifts it once the whole pool fits.
    pub fn record_certificate(&mut self, batches: &[PooledBatch], certification_ms: u64) {
        let work = sum_work(batches).total;
        let scaled_work = work.saturating_mul(TICK_MS) / certification_ms.max(1);
        self.recovery_work = self
            .recovery_work
            .filter(|_| scaled_work < self.get_work().total)
            .map(|_| scaled_work);
    }

    /// Removes the batches of the block of `tick_ms`. Those submitted after that time stay, even if
    /// the block is late, so that no payment executes at a chain time before it was sent.
    pub fn take_block(
        &mut self,
        tick_ms: u64,
        limits: &Limits,
        max_total_work: Option<u64>,
    ) -> Vec<PooledBatch> {
        let max_total_work = max_total_work.into_iter().chain(self.recovery_work).min();
        let batches = (self.batches.iter())
            .take_while(|pooled| pooled.submitted_at_ms <= tick_ms)
            .map(|pooled| (&*pooled.batch, pooled.work));
        let count = count_block_batches(batches, limits, max_total_work);
        self.last_block_work = sum_work(self.batches.range(..count));
        self.batches.drain(..count).collect()
    }
}

/// The length and work of the longest prefix of `payments` that is a legal batch and fits in a
/// block. The length is 0 if the first payment fits in no block.
pub(super) fn measure_batch(
    payments: &[SignedPayment],
    limits: &Limits,
    measure_payment: impl Fn(&SignedPayment) -> Work,
) -> (usize, Work) {
    let max_bytes = limits.max_external_bytes.min(MAX_BATCH_BYTES as u64);
    let (mut length, mut work, mut bytes) = (0, Work::default(), 0);
    for payment in payments.iter().take(MAX_BATCH_PAYMENTS) {
        let next_work = work + measure_payment(payment);
        bytes += payment.as_bytes().len() as u64;
        if work.total >= BATCH_TOTAL_WORK
            || next_work.declared > limits.max_external_work
            || bytes > max_bytes
        {
            break;
        }
        (length, work) = (length + 1, next_work);
    }
    (length, work)
}
