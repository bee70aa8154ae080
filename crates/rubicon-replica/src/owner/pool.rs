//! The batches that wait for a block, in order.

use std::{collections::VecDeque, sync::Arc};

use rubicon_types::{Limits, SignedPayment, TICK_MS};

use crate::{MAX_BATCH_BYTES, MAX_BATCH_PAYMENTS, batch::Batch, protocol::MAX_BLOCK_BATCHES};

/// A batch with its declared work.
pub(super) type PooledBatch = (Arc<Batch>, u64);

#[derive(Default)]
pub(super) struct Pool {
    batches: VecDeque<PooledBatch>,
    work: u64,
    /// Set after a block got no certificate. Retrying at the same size could fail forever.
    recovery_work: Option<u64>,
}

impl Pool {
    pub fn work(&self) -> u64 {
        self.work
    }

    pub fn push(&mut self, batch: PooledBatch) {
        self.work += batch.1;
        self.batches.push_back(batch);
    }

    /// Puts an abandoned block's batches back at the head.
    pub fn restore(&mut self, batches: Vec<PooledBatch>) {
        for batch in batches.into_iter().rev() {
            self.work += batch.1;
            self.batches.push_front(batch);
        }
    }

    /// Limits the next blocks to a fraction of `batches`, which the committee did not certify in time.
    pub fn record_timeout(&mut self, batches: &[PooledBatch]) {
        self.recovery_work = Some(batches.iter().map(|batch| batch.1).sum::<u64>() / 4);
    }

    /// Scales the limit of [`Self::record_timeout`] to what the committee certifies in a tick, and
    /// lifts it once the whole pool fits.
    pub fn record_certificate(&mut self, batches: &[PooledBatch], certification_ms: u64) {
        let work: u64 = batches.iter().map(|batch| batch.1).sum();
        let scaled_work = work.saturating_mul(TICK_MS) / certification_ms.max(1);
        self.recovery_work = self
            .recovery_work
            .filter(|_| scaled_work < self.work)
            .map(|_| scaled_work);
    }

    /// Removes the longest prefix that fits in one block.
    pub fn take_block(&mut self, limits: &Limits) -> Vec<PooledBatch> {
        let (mut work, mut bytes) = (0, 0);
        let fits = |(batch, batch_work): &&PooledBatch| {
            let is_below_recovery_limit = work <= self.recovery_work.unwrap_or(u64::MAX);
            work += batch_work;
            bytes += batch.bytes.len() as u64;
            is_below_recovery_limit
                && work <= limits.max_external_work
                && bytes <= limits.max_external_bytes
        };
        let count = self
            .batches
            .iter()
            .take(MAX_BLOCK_BATCHES)
            .take_while(fits)
            .count();
        self.batches
            .drain(..count)
            .inspect(|batch| self.work -= batch.1)
            .collect()
    }
}

/// The length and work of the longest prefix of `payments` that is a legal batch and fits in a
/// block. The length is 0 if the first payment fits in no block.
pub(super) fn measure_batch(
    payments: &[SignedPayment],
    limits: &Limits,
    declare_work: impl Fn(&SignedPayment) -> u64,
) -> (usize, u64) {
    let max_bytes = limits.max_external_bytes.min(MAX_BATCH_BYTES as u64);
    let (mut length, mut work, mut bytes) = (0, 0, 0);
    for payment in payments.iter().take(MAX_BATCH_PAYMENTS) {
        let next_work = work + declare_work(payment);
        bytes += payment.as_bytes().len() as u64;
        if next_work > limits.max_external_work || bytes > max_bytes {
            break;
        }
        (length, work) = (length + 1, next_work);
    }
    (length, work)
}
