//! What a payment costs in work and in fees.

use rubicon_types::DEBIT_WORK;

use crate::SignedPayment;

/// The work that `payment` counts against `max_external_work` on a chain with `execution_rounds`.
#[inline]
pub fn declare_work(payment: &SignedPayment, execution_rounds: u32) -> u64 {
    let signer_count = match payment.has_signer_list() {
        true => payment.signers().len() as u64,
        false => 0,
    };
    let key_count = signer_count + u64::from(payment.count_new_keys());
    DEBIT_WORK * (count_fees(payment) + key_count) + u64::from(execution_rounds)
}

/// A payment costs one fee per transfer, and one if it has none.
#[inline]
pub(crate) fn count_fees(payment: &SignedPayment) -> u64 {
    payment.recipients().len().max(1) as u64
}
