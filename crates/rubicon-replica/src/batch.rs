//! Batches of externals: the unit in which they are streamed, verified and logged before the tick.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use bytes::Bytes;
use parking_lot::RwLock;
use rubicon_engine::{AccountDirectory, Application, Executor, ExternalOf, ShardState};
use rubicon_shard::BatchSummary;
use rubicon_types::{DecodeError, Hash};
use tokio::sync::SetOnce;

/// The maximum number of payments in a batch.
pub const MAX_BATCH_PAYMENTS: usize = 4096;
/// The maximum size of a batch's concatenated externals.
pub const MAX_BATCH_BYTES: usize = 1 << 20;

pub(crate) struct Batch<A: Application> {
    pub hash: Hash,
    /// The compact form, which is sent, logged and hashed.
    pub bytes: Bytes,
    /// The size of the concatenated externals.
    expanded_bytes: usize,
    pub externals: Vec<ExternalOf<A>>,
    pub has_valid_signatures: SetOnce<bool>,
    /// Set by the one thread that verifies the signatures.
    is_check_started: AtomicBool,
}

impl<A: Application> BatchSummary for Batch<A> {
    fn hash(&self) -> Hash {
        self.hash
    }

    fn byte_count(&self) -> u64 {
        self.expanded_bytes as u64
    }
}

/// Encodes and decodes one shard's batches, which name final accounts by index. The default encodes
/// batches that name none.
#[derive(Default)]
pub struct BatchCodec {
    chain_id: Hash,
    directory: RwLock<AccountDirectory>,
}

impl BatchCodec {
    /// Creates a codec that knows the accounts of `directory`.
    pub fn new(chain_id: Hash, directory: AccountDirectory) -> Self {
        Self {
            chain_id,
            directory: RwLock::new(directory),
        }
    }

    /// Learns the final accounts of `state`. They suffice to decode every block up to its final block's child.
    pub fn add_accounts(&self, state: &ShardState<impl Executor>) {
        self.directory.write().add_accounts(state);
    }

    /// Restores the concatenated externals of the untrusted `batch`.
    pub(crate) fn expand_batch<A: Application>(&self, batch: &Bytes) -> Result<Bytes, DecodeError> {
        let check_size = |byte_count: usize, limit: usize| match byte_count <= limit {
            true => Ok(()),
            false => Err(DecodeError(format!(
                "batch has {byte_count} bytes; the limit is {limit}"
            ))),
        };
        check_size(batch.len(), MAX_BATCH_BYTES)?;
        let indexes = A::list_batch_accounts(batch)?;
        let addresses = (self.directory.read().get_addresses(&indexes))
            .ok_or_else(|| DecodeError("batch names an account that is not final here".into()))?;
        let expanded = A::expand_batch(batch, &addresses, MAX_BATCH_BYTES)?;
        check_size(expanded.len(), MAX_BATCH_BYTES)?;
        // With this, `max_external_bytes` also limits what is sent and logged.
        check_size(batch.len(), expanded.len())?;
        Ok(expanded)
    }

    pub(crate) fn decode_batch<A: Application>(
        &self,
        bytes: Bytes,
    ) -> Result<Arc<Batch<A>>, DecodeError> {
        let expanded = self.expand_batch::<A>(&bytes)?;
        Ok(Batch::new(
            bytes,
            A::decode_externals(&self.chain_id, expanded)?,
        ))
    }

    pub(crate) fn decode_batches<A: Application>(
        &self,
        batches: Vec<Bytes>,
    ) -> Option<Vec<Arc<Batch<A>>>> {
        (batches
            .into_iter()
            .map(|bytes| self.decode_batch(bytes).ok()))
        .collect()
    }

    pub(crate) fn encode_batch<A: Application>(
        &self,
        externals: &[ExternalOf<A>],
    ) -> Arc<Batch<A>> {
        let encodings: Vec<&[u8]> = externals.iter().map(AsRef::as_ref).collect();
        let mut rest = Bytes::from(encodings.concat());
        // Each external was a view of a client's request, which can be far larger.
        let move_external = |external: &ExternalOf<A>| {
            A::move_external(external, rest.split_to(external.as_ref().len()))
        };
        let externals: Vec<_> = externals.iter().map(move_external).collect();
        let senders: Vec<_> = externals.iter().map(A::Executor::get_sender).collect();
        let sender_indexes = self.directory.read().find_indexes(&senders);
        Batch::new(A::compress_batch(&externals, &sender_indexes), externals)
    }

    /// Encodes `externals` as the fewest batches within the limits.
    pub(crate) fn encode_batches<A: Application>(
        &self,
        mut externals: &[ExternalOf<A>],
    ) -> Vec<Arc<Batch<A>>> {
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
            batches.push(self.encode_batch(&externals[..count]));
            externals = &externals[count..];
        }
        batches
    }
}

impl<A: Application> Batch<A> {
    fn new(bytes: Bytes, externals: Vec<ExternalOf<A>>) -> Arc<Self> {
        Arc::new(Self {
            hash: Hash::of(&bytes),
            bytes,
            expanded_bytes: externals
                .iter()
                .map(|external| external.as_ref().len())
                .sum(),
            externals,
            has_valid_signatures: SetOnce::new(),
            is_check_started: AtomicBool::new(false),
        })
    }
}

/// Gives a verdict to each of `batches` that has none and that no other thread is verifying. They
/// are checked as one, and separately only if that fails. Returns the number of their externals.
pub(crate) fn verify_batches<A: Application>(batches: &[Arc<Batch<A>>]) -> u64 {
    let claimed: Vec<_> = (batches.iter())
        .filter(|batch| !batch.is_check_started.swap(true, Ordering::Relaxed))
        .collect();
    let externals = claimed.iter().flat_map(|batch| &batch.externals);
    let are_all_valid = claimed.len() > 1 && A::verify_signatures(externals);
    let mut external_count = 0;
    for batch in claimed {
        external_count += batch.externals.len() as u64;
        let is_valid = are_all_valid || A::verify_signatures(batch.externals.iter());
        (batch.has_valid_signatures.set(is_valid)).expect("this thread claimed the batch");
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
                uses_key_sequence: false,
                nonce: None,
                max_fee: None,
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
        BatchCodec::default().encode_batch(&payments)
    }

    #[test]
    fn padded_oversized_and_unresolvable_batches_are_refused() {
        let payments = create_batch(0).bytes.clone();
        let get_error = |bytes: Vec<u8>| {
            let result = BatchCodec::default().decode_batch::<PaymentsApplication>(bytes.into());
            result.err().expect("the batch is invalid").0
        };
        assert_eq!(
            get_error(vec![0x82, 0, 0x80, 0]),
            "batch has 4 bytes; the limit is 0"
        );
        assert!(get_error(payments.repeat(2000)).ends_with("the limit is 1048576"));
        assert!(get_error([&[0x82, 1, 0], &payments[..]].concat()).ends_with("not final here"));
    }

    #[test]
    fn forged_signature_fails_only_its_own_batch() {
        for signers in [&[0, 0, 0][..], &[0, 1, 0], &[1], &[0]] {
            let batches: Vec<_> = signers.iter().copied().map(create_batch).collect();
            verify_batches(&batches);
            for (batch, signer) in batches.iter().zip(signers) {
                assert_eq!(
                    batch.has_valid_signatures.get().copied(),
                    Some(*signer == 0)
                );
            }
        }
    }

    #[test]
    fn batch_that_another_thread_holds_gets_no_verdict() {
        let batches = [0, 1, 0].map(create_batch);
        batches[1].is_check_started.store(true, Ordering::Relaxed);
        verify_batches(&batches);
        let verdicts = batches
            .each_ref()
            .map(|batch| batch.has_valid_signatures.get().copied());
        assert_eq!(verdicts, [Some(true), None, Some(true)]);
    }
}
