//! The hints of payments' signatures, and the search for invalid ones.

use bytes::Bytes;
use rubicon_types::{compute_signature_hints, find_forged_signatures, verify_hinted_signatures};

use crate::{PAYMENT_NAMESPACE, SignedPayment};

pub(crate) fn compute_payment_hints(payments: &[SignedPayment]) -> Bytes {
    compute_signature_hints(
        payments
            .iter()
            .flat_map(SignedPayment::list_signature_checks),
    )
    .into()
}

pub(crate) fn verify_hinted_payments(lists: &[(&[SignedPayment], &[u8])]) -> bool {
    let payment_count = lists.iter().map(|(payments, _)| payments.len()).sum();
    let lists = (lists.iter()).map(|(payments, hints)| {
        (
            payments
                .iter()
                .flat_map(SignedPayment::list_signature_checks),
            *hints,
        )
    });
    verify_hinted_signatures(PAYMENT_NAMESPACE, payment_count, lists)
}

/// Returns the indexes of the payments that probably have an invalid signature, ascending.
pub(crate) fn find_forged_payments(payments: &[&SignedPayment]) -> Vec<usize> {
    let (mut payment_indexes, mut checks) = (Vec::new(), Vec::new());
    for (index, payment) in payments.iter().enumerate() {
        checks.extend(payment.list_signature_checks());
        payment_indexes.resize(checks.len(), index);
    }
    let mut indexes = find_forged_signatures(PAYMENT_NAMESPACE, checks);
    indexes
        .iter_mut()
        .for_each(|index| *index = payment_indexes[*index]);
    indexes.dedup();
    indexes
}
