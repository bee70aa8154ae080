//! Batches of externals: the unit in which they are streamed, verified and logged before the tick.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_engine::{Application, ExternalOf};
use rubicon_shard::BatchSummary;
use rubicon_types::{DecodeError, Hash};

/// The maximum number of payments in a batch.
pub const MAX_BATCH_PAYMENTS: usize = 2048;
/// The maximum encoded size of a batch.
pub const MAX_BATCH_BYTES: usize = 1 << 20;

pub(crate) struct Batch<A: Application> {
    pub hash: Hash,
    pub bytes: Bytes,
    pub externals: Vec<ExternalOf<A>>,
    has_valid_signatures: OnceLock<bool>,
    /// Held while the signatures are verified, so that no other thread repeats the work.
    check_lock: Mutex<()>,
}

impl<A: Application> BatchSummary for Batch<A> {
    fn hash(&self) -> Hash {
        self.hash
    }

    fn byte_count(&self) -> u64 {
        self.bytes.len() as u64
    }
}

impl<A: Application> Batch<A> {
    fn new(bytes: Bytes, externals: Vec<ExternalOf<A>>) -> Arc<Self> {
        Arc::new(Self {
            hash: Hash::of(&bytes),
            bytes,
            externals,
            has_valid_signatures: OnceLock::new(),
            check_lock: Mutex::new(()),
        })
    }

    pub fn decode(chain_id: &Hash, bytes: Bytes) -> Result<Arc<Self>, DecodeError> {
        if bytes.len() > MAX_BATCH_BYTES {
            return Err(DecodeError(format!(
                "batch has {} bytes; the limit is {MAX_BATCH_BYTES}",
                bytes.len()
            )));
        }
        Ok(Self::new(
            bytes.clone(),
            A::decode_externals(chain_id, bytes)?,
        ))
    }

    pub fn encode(externals: &[ExternalOf<A>]) -> Arc<Self> {
        let encodings: Vec<&[u8]> = externals.iter().map(AsRef::as_ref).collect();
        let bytes = Bytes::from(encodings.concat());
        let mut rest = bytes.clone();
        // Each external was a view of a client's request, which can be far larger.
        let move_external = |external: &ExternalOf<A>| {
            A::move_external(external, rest.split_to(external.as_ref().len()))
        };
        Self::new(bytes, externals.iter().map(move_external).collect())
    }

    /// Encodes `externals` as the fewest batches within the limits.
    pub fn encode_all(mut externals: &[ExternalOf<A>]) -> Vec<Arc<Self>> {
        let mut batches = Vec::new();
        while !externals.is_empty() {
            let mut total_bytes = 0;
            let is_within_limit = |external: &&ExternalOf<A>| {
                total_bytes += external.as_ref().len();
                total_bytes <= MAX_BATCH_BYTES
            };
            let count = (externals.iter().take(MAX_BATCH_PAYMENTS))
                .take_while(is_within_limit)
                .count();
            batches.push(Self::encode(&externals[..count]));
            externals = &externals[count..];
        }
        batches
    }

    /// Verifies the signatures once, however often it is called.
    pub fn verify_signatures(&self) -> bool {
        let _guard = self.check_lock.lock();
        *self
            .has_valid_signatures
            .get_or_init(|| A::verify_signatures(self.externals.iter()))
    }

    pub fn get_verdict(&self) -> Option<bool> {
        self.has_valid_signatures.get().copied()
    }
}

/// Gives a verdict to each of `batches` that has none and that no other thread is verifying. They
/// are checked as one, and separately only if that fails. Returns the number of their externals.
pub(crate) fn verify_batches<A: Application>(batches: &[Arc<Batch<A>>]) -> u64 {
    let claimed: Vec<_> = (batches.iter())
        .filter_map(|batch| Some((batch, batch.check_lock.try_lock()?)))
        .filter(|(batch, _)| batch.get_verdict().is_none())
        .collect();
    let externals = claimed.iter().flat_map(|(batch, _)| &batch.externals);
    let are_all_valid = claimed.len() > 1 && A::verify_signatures(externals);
    let mut external_count = 0;
    for (batch, _guard) in claimed {
        external_count += batch.externals.len() as u64;
        (batch.has_valid_signatures)
            .get_or_init(|| are_all_valid || A::verify_signatures(batch.externals.iter()));
    }
    external_count
}

#[cfg(test)]
mod tests {
    use rubicon_ledger::{Action, PaymentContent, PaymentsApplication};
    use rubicon_types::derive_account_key;

    use super::*;

    /// A batch of account 0's payments. Account `last_signer` signs the last one.
    fn create_batch(last_signer: u64) -> Arc<Batch<PaymentsApplication>> {
        let sign_payment = |(sequence, signer)| {
            let content = PaymentContent {
                sender: derive_account_key(1, 0).address(),
                sequence,
                allow_gaps: false,
                expires_at_ms: 0,
                reference: Vec::new(),
                action: Action::Close,
            };
            (content.sign(&Hash::ZERO, &derive_account_key(1, signer))).unwrap()
        };
        let payments: Vec<_> = (0..)
            .zip([0, 0, 0, 0, 0, last_signer])
            .map(sign_payment)
            .collect();
        Batch::encode(&payments)
    }

    #[test]
    fn forged_signature_fails_only_its_own_batch() {
        for signers in [&[0, 0, 0][..], &[0, 1, 0], &[1], &[0]] {
            let batches: Vec<_> = signers.iter().copied().map(create_batch).collect();
            verify_batches(&batches);
            for (batch, signer) in batches.iter().zip(signers) {
                assert_eq!(batch.get_verdict(), Some(*signer == 0));
            }
        }
    }

    #[test]
    fn batch_that_another_thread_holds_gets_no_verdict() {
        let batches = [0, 1, 0].map(create_batch);
        let _guard = batches[1].check_lock.lock();
        verify_batches(&batches);
        let verdicts = batches.each_ref().map(|batch| batch.get_verdict());
        assert_eq!(verdicts, [Some(true), None, Some(true)]);
    }
}
