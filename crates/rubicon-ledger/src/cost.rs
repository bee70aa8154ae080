//! What a payment costs in work and in fees.

use rubicon_types::DEBIT_WORK;

use crate::SignedPayment;

/// The work that `payment` counts against `max_external_work` on a chain with `execution_rounds`.
#[inline]
pub fn declare_work(payment: &SignedPayment, execution_rounds: u32) -> u64 {
    declare_cost(payment, execution_rounds).0
}

/// The result of [`declare_work`], and the number of credits of `payment`.
#[inline(always)]
pub(crate) fn declare_cost(payment: &SignedPayment, execution_rounds: u32) -> (u64, usize) {
    let signer_count = match payment.has_signer_list() {
        true => payment.signers().len() as u64,
        false => 0,
    };
    let (credit_count, extra_work) = payment.encoded_action().declare_cost();
    let work = DEBIT_WORK * (count_fees(credit_count) + signer_count) + extra_work;
    (work + u64::from(execution_rounds), credit_count)
}

/// A payment costs one fee per credit, and one if it has none.
#[inline]
pub(crate) fn count_fees(credit_count: usize) -> u64 {
    credit_count.max(1) as u64
}
