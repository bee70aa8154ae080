//! What an outcome leaf or an account proves about a payment.

use rubicon_types::OutcomeLeaf;

use crate::{Outcome, SignedPayment};

/// What the sender's shard has decided about a payment. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The sender was debited.
    Executed,
    /// The payment used its sequence number and paid a fee, but sent no amount.
    Failed,
    /// Another payment used the sequence number, at a chain time up to the expiry.
    Superseded,
    /// Chain time passed the expiry while the sequence number was unused.
    Expired,
}

/// What `leaf`, of a final block at `chain_time_ms`, proves about `payment`.
///
/// Exactly one leaf ever uses a given sequence number of a sender, and only that leaf decides.
/// Others with the payment's id do not, since an owner can include a payment twice.
#[inline]
pub fn decide_payment(
    leaf: &OutcomeLeaf,
    payment: &SignedPayment,
    chain_time_ms: u64,
) -> Option<Verdict> {
    let has_used_number = leaf.sender == payment.sequence_owner()
        && (leaf.first_sequence..leaf.next_sequence).contains(&payment.sequence());
    (Outcome::try_from(leaf.outcome).ok()?.to_verdict())
        .filter(|_| leaf.id == *payment.id())
        .or_else(|| has_used_number.then(|| decide_displaced(payment, chain_time_ms)))
}

/// The verdict on `payment` if another payment used its sequence number at `chain_time_ms`.
#[inline]
pub fn decide_displaced(payment: &SignedPayment, chain_time_ms: u64) -> Verdict {
    match payment.expires_at_ms() < chain_time_ms {
        true => Verdict::Expired,
        false => Verdict::Superseded,
    }
}

/// Whether `payment` is expired, given the `next_sequence` of its counter after a final block at
/// `chain_time_ms`.
#[inline]
pub fn is_expired_unused(payment: &SignedPayment, chain_time_ms: u64, next_sequence: u64) -> bool {
    payment.expires_at_ms() < chain_time_ms && next_sequence <= payment.sequence()
}
