//! The work of payments, and how many batches fit in a block.

use rubicon_ledger::SignedPayment;
use rubicon_types::Limits;

use crate::{batch::Batch, protocol::MAX_BLOCK_BATCHES, shard::Shard};

/// The work of some payments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Work {
    /// What they count against `max_external_work`.
    pub declared: u64,
    /// That, and the work of their credits.
    pub total: u64,
}

impl std::ops::Add for Work {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            declared: self.declared + other.declared,
            total: self.total + other.total,
        }
    }
}

impl std::iter::Sum for Work {
    fn sum<I: Iterator<Item = Self>>(works: I) -> Self {
        works.fold(Self::default(), std::ops::Add::add)
    }
}

impl Shard {
    pub fn sum_work<'a>(&self, payments: impl IntoIterator<Item = &'a SignedPayment>) -> Work {
        let executor = self.engine.executor();
        let measure_payment = |payment: &SignedPayment| {
            let declared = executor.declare_work(payment);
            let credit_work = payment.recipients().len() as u64 * executor.credit_work();
            Work {
                declared,
                total: declared + credit_work,
            }
        };
        payments.into_iter().map(measure_payment).sum()
    }
}

/// The length of the longest prefix of `batches` that is a legal block. It also ends with the batch
/// that exceeds `max_total_work`, so that a low limit still lets one batch through.
pub(crate) fn count_block_batches<'a>(
    batches: impl Iterator<Item = (&'a Batch, Work)>,
    limits: &Limits,
    max_total_work: Option<u64>,
) -> usize {
    let (mut work, mut bytes) = (Work::default(), 0);
    let fits = |(batch, batch_work): &(&Batch, Work)| {
        let has_capacity = work.total <= max_total_work.unwrap_or(u64::MAX);
        work = work + *batch_work;
        bytes += batch.bytes.len() as u64;
        has_capacity
            && work.declared <= limits.max_external_work
            && bytes <= limits.max_external_bytes
    };
    batches.take(MAX_BLOCK_BATCHES).take_while(fits).count()
}
