//! The single submissions that no block is known to have executed.
//!
//! An id is a hash, and no block has a payment that expired or was superseded. Only its bytes let a
//! search by id prove such a result, or name the recipients of a pending payment.

use std::collections::HashMap;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rubicon_client::proto::{PaymentResult, PaymentStatus, Reason};
use rubicon_ledger::SignedPayment;
use rubicon_types::Hash;

/// The separately locked parts, since every single submission uses one twice.
const STRIPE_COUNT: usize = 32;
/// The size of one generation. All stripes together have about 110,000 payments with one transfer,
/// which is more than can be in flight.
const MAX_GENERATION_BYTES: usize = 1 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 128;

struct Entry {
    /// The first copy. Copies differ only in their signatures, on which no status depends.
    bytes: Bytes,
    /// The submissions that were not refused for their signature.
    copy_count: u64,
    /// The reason if the last of those submissions was refused.
    refusal: Option<Reason>,
}

#[derive(Default)]
pub(crate) struct UnexecutedStripes([Mutex<UnexecutedPayments>; STRIPE_COUNT]);

impl UnexecutedStripes {
    /// Locks the stripe that has the payment `id`.
    pub fn lock_stripe(&self, id: &Hash) -> MutexGuard<'_, UnexecutedPayments> {
        self.0[usize::from(id.0[0]) % STRIPE_COUNT].lock()
    }
}

/// Two generations of encoded payments by id. A full `current` one replaces `previous`.
#[derive(Default)]
pub(crate) struct UnexecutedPayments {
    current: HashMap<Hash, Entry>,
    current_byte_count: usize,
    previous: HashMap<Hash, Entry>,
}

impl UnexecutedPayments {
    pub fn add_payment(&mut self, payment: &SignedPayment) {
        self.insert_entry(*payment.id(), payment.as_bytes());
    }

    /// Forgets the payment `id` if a block has it, or if its sender signed no copy of it.
    pub fn record_result(&mut self, id: &Hash, result: &PaymentResult) {
        let Some(entry) = self.current.get_mut(id).or(self.previous.get_mut(id)) else {
            return;
        };
        match result.reason() {
            Reason::BadSignature => entry.copy_count -= 1,
            reason => entry.refusal = (result.status() == PaymentStatus::Refused).then_some(reason),
        }
        if result.status().is_executed() || entry.copy_count == 0 {
            self.remove_entry(id);
        }
    }

    pub fn get_payment(&self, id: &Hash) -> Option<Bytes> {
        Some(self.get_entry(id)?.bytes.clone())
    }

    pub fn get_refusal(&self, id: &Hash) -> Option<Reason> {
        self.get_entry(id)?.refusal
    }

    fn get_entry(&self, id: &Hash) -> Option<&Entry> {
        self.current.get(id).or(self.previous.get(id))
    }

    fn insert_entry(&mut self, id: Hash, bytes: &[u8]) {
        let mut entry = self.remove_entry(&id).unwrap_or_else(|| Entry {
            // A slice of the request would keep the connection's whole buffer allocated.
            bytes: Bytes::copy_from_slice(bytes),
            copy_count: 0,
            refusal: None,
        });
        entry.copy_count += 1;
        if self.current_byte_count >= MAX_GENERATION_BYTES {
            self.previous = std::mem::take(&mut self.current);
            self.current_byte_count = 0;
        }
        self.current_byte_count += entry.bytes.len() + ENTRY_OVERHEAD_BYTES;
        self.current.insert(id, entry);
    }

    fn remove_entry(&mut self, id: &Hash) -> Option<Entry> {
        let Some(entry) = self.current.remove(id) else {
            return self.previous.remove(id);
        };
        self.current_byte_count -= entry.bytes.len() + ENTRY_OVERHEAD_BYTES;
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUARTER_GENERATION: &[u8] = &[0; MAX_GENERATION_BYTES / 4];

    fn list_known_ids(payments: &UnexecutedPayments) -> Vec<u8> {
        let is_known = |&byte: &u8| payments.get_payment(&Hash([byte; 32])).is_some();
        (0..=u8::MAX).filter(is_known).collect()
    }

    #[test]
    fn oldest_generation_is_evicted() {
        let mut payments = UnexecutedPayments::default();
        for byte in 0..10 {
            payments.insert_entry(Hash([byte; 32]), QUARTER_GENERATION);
        }
        assert_eq!(list_known_ids(&payments), [4, 5, 6, 7, 8, 9]);
    }

    #[test]
    fn forged_copy_does_not_remove_the_payment() {
        for copies in [[b"signed", b"forged"], [b"forged", b"signed"]] {
            let mut payments = UnexecutedPayments::default();
            for bytes in copies {
                payments.insert_entry(Hash::ZERO, bytes);
            }
            payments.record_result(
                &Hash::ZERO,
                &PaymentResult::from_refusal(Reason::BadSignature),
            );
            assert_eq!(list_known_ids(&payments), [0]);
        }
    }

    #[test]
    fn executed_forged_and_resent_payments_evict_nothing() {
        let mut payments = UnexecutedPayments::default();
        let create_result = |status: PaymentStatus| PaymentResult {
            status: status.into(),
            ..PaymentResult::default()
        };
        let results = [
            (0, create_result(PaymentStatus::Expired)),
            (1, PaymentResult::from_refusal(Reason::Overloaded)),
            (2, create_result(PaymentStatus::Settled)),
            (3, create_result(PaymentStatus::Failed)),
            (4, PaymentResult::from_refusal(Reason::BadSignature)),
        ];
        for (byte, result) in results.iter().chain(results[1..].iter().cycle().take(40)) {
            payments.insert_entry(Hash([*byte; 32]), QUARTER_GENERATION);
            payments.record_result(&Hash([*byte; 32]), result);
        }
        assert_eq!(list_known_ids(&payments), [0, 1]);
    }
}
