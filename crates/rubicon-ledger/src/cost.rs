//! What a payment costs in work, in fees and in bytes.

use rubicon_types::{CREDIT_WORK, DEBIT_WORK, Message, SizeBounds};

use crate::{SignedPayment, Transfer};

/// An outcome, a logical time, a charge, and the change of a balance and a sequence number.
const EXTERNAL_RECORD_BYTES: u64 = 59;
/// An outcome, and the change of a balance.
const INTERNAL_RECORD_BYTES: u64 = 16;
/// The edits of a payment of the least work: their count, a forwarding rule and a key counter. An action
/// that stores more [declares the work](declare_storage_work).
const MAX_EDIT_BYTES: u64 = 1 + (3 + 34) + (3 + 16);
const BYTES_PER_WORK: u64 = 7;
const DIGEST_EDIT_BYTES: u64 = 3 + 32;

/// The most that payments and their credits add to a block, for their work on a chain with `execution_rounds`.
pub fn compute_size_bounds(execution_rounds: u32) -> SizeBounds {
    let emitted_bytes = (Message::FRAMING_BYTES + Transfer::ENCODED_BYTES) as u64;
    let digest_bytes = u64::from(execution_rounds > 0) * (1 + DIGEST_EDIT_BYTES);
    SizeBounds {
        min_external_work: DEBIT_WORK + u64::from(execution_rounds),
        min_emission_work: DEBIT_WORK,
        min_internal_work: CREDIT_WORK + u64::from(execution_rounds),
        max_internal_emission_count: 1,
        max_payload_bytes: Transfer::ENCODED_BYTES as u8,
        max_external_record_bytes: EXTERNAL_RECORD_BYTES + MAX_EDIT_BYTES + DIGEST_EDIT_BYTES,
        max_internal_record_bytes: INTERNAL_RECORD_BYTES + emitted_bytes + digest_bytes,
    }
}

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
    let work = DEBIT_WORK * (credit_count.max(1) as u64 + signer_count) + extra_work;
    (work + u64::from(execution_rounds), credit_count)
}

/// The extra work of writing one extension of `value_bytes`.
pub(crate) fn declare_storage_work(value_bytes: usize) -> u64 {
    (3 + value_bytes as u64).div_ceil(BYTES_PER_WORK)
}

#[cfg(test)]
mod tests {
    use rubicon_types::Limits;

    use super::*;

    #[test]
    fn default_limits_fit_with_any_execution_rounds() {
        for execution_rounds in (0..100).chain([u32::MAX]) {
            (compute_size_bounds(execution_rounds).check_limits(&Limits::default())).unwrap();
        }
    }
}
