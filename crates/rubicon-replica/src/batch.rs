//! Batches of externals: the unit in which they are streamed, verified and logged before the tick.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use bytes::Bytes;
use parking_lot::RwLock;
use rubicon_engine::{
    AccountDirectory, Application, Executor, ExternalBatch, ExternalOf, MappedAddresses, ShardState,
};
use rubicon_shard::BatchSummary;
use rubicon_types::{Address, DecodeError, Hash};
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
    pub externals: ExternalBatch<ExternalOf<A>>,
    pub delivery: Delivery,
    pub has_valid_signatures: SetOnce<bool>,
    /// Set by the one job that verifies the signatures.
    is_check_started: AtomicBool,
}

/// What came with a streamed batch. It is not stored or hashed, and affects only the time of the checks.
#[derive(Clone, Default)]
pub(crate) struct Delivery {
    /// See [`Application::compute_signature_hints`].
    pub hints: Bytes,
    /// The chain time of the proposal, or 0 for a fetched batch.
    pub tick_ms: u64,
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

    /// See [`AccountDirectory::find_indexes_by_key`].
    pub(crate) fn find_indexes_by_key(&self, keys: &[u32]) -> Vec<Option<u32>> {
        self.directory.read().find_indexes_by_key(keys)
    }

    /// See [`AccountDirectory::read_unchecked_addresses`].
    pub(crate) fn read_unchecked_addresses(&self, indexes: &[u32]) -> Option<Vec<Address>> {
        self.directory.read().read_unchecked_addresses(indexes)
    }

    /// See [`AccountDirectory::map_addresses`].
    pub(crate) fn map_addresses(&self) -> Option<Arc<dyn MappedAddresses>> {
        self.directory.read().map_addresses()
    }

    /// Restores the concatenated externals of the untrusted `batch`.
    pub(crate) fn expand_batch<A: Application>(&self, batch: &Bytes) -> Result<Bytes, DecodeError> {
        Ok(self.resolve_batch::<A>(batch)?.0)
    }

    /// Like [`Self::expand_batch`], and also returns the indexes and addresses of the accounts that `batch` names.
    fn resolve_batch<A: Application>(
        &self,
        batch: &Bytes,
    ) -> Result<(Bytes, Vec<u32>, Vec<Address>), DecodeError> {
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
        Ok((expanded, indexes, addresses))
    }

    pub(crate) fn decode_batch<A: Application>(
        &self,
        bytes: Bytes,
    ) -> Result<Arc<Batch<A>>, DecodeError> {
        self.decode_hashed_batch(Hash::of(&bytes), bytes, Delivery::default())
    }

    /// `hash` must be that of `bytes`.
    pub(crate) fn decode_hashed_batch<A: Application>(
        &self,
        hash: Hash,
        bytes: Bytes,
        delivery: Delivery,
    ) -> Result<Arc<Batch<A>>, DecodeError> {
        let (expanded, indexes, addresses) = self.resolve_batch::<A>(&bytes)?;
        let externals = A::decode_externals(&self.chain_id, expanded)?;
        // The named accounts are usually the senders, in order. An index counts only for its own address.
        let mut accounts = addresses.iter().zip(indexes).peekable();
        let externals = ExternalBatch::with_sender_indexes(externals, |external| {
            let sender = A::Executor::get_sender(external);
            Some(accounts.next_if(|(address, _)| **address == sender)?.1)
        });
        Ok(Batch::new(hash, bytes, externals, delivery))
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
        let bytes = A::compress_batch(&externals, &sender_indexes);
        let mut sender_indexes = sender_indexes.into_iter();
        let externals = ExternalBatch::with_sender_indexes(externals, |_| sender_indexes.next()?);
        Batch::new(Hash::of(&bytes), bytes, externals, Delivery::default())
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
    pub fn new(
        hash: Hash,
        bytes: Bytes,
        externals: impl Into<ExternalBatch<ExternalOf<A>>>,
        delivery: Delivery,
    ) -> Arc<Self> {
        let externals = externals.into();
        Arc::new(Self {
            hash,
            bytes,
            expanded_bytes: externals
                .iter()
                .map(|external| external.as_ref().len())
                .sum(),
            externals,
            delivery,
            has_valid_signatures: SetOnce::new(),
            is_check_started: AtomicBool::new(false),
        })
    }

    /// Whether a job has claimed the signature check.
    pub fn is_claimed(&self) -> bool {
        self.is_check_started.load(Ordering::Relaxed)
    }

    /// Returns whether the caller is the one that must set `has_valid_signatures`.
    pub fn claim_check(&self) -> bool {
        !self.is_check_started.swap(true, Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use rubicon_ledger::{Action, PaymentContent, PaymentsApplication};
    use rubicon_types::derive_account_key;

    use super::*;

    fn create_batch() -> Arc<Batch<PaymentsApplication>> {
        let sign_payment = |sequence| {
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
            (content.sign(&Hash::ZERO, &derive_account_key(1, 0))).unwrap()
        };
        let payments: Vec<_> = (0..6).map(sign_payment).collect();
        BatchCodec::default().encode_batch(&payments)
    }

    #[test]
    fn padded_oversized_and_unresolvable_batches_are_refused() {
        let payments = create_batch().bytes.clone();
        let get_error = |bytes: Vec<u8>| {
            let result = BatchCodec::default().decode_batch::<PaymentsApplication>(bytes.into());
            result.err().expect("the batch is invalid").0
        };
        assert_eq!(
            get_error(vec![0x84, 0, 0, 0, 0]),
            "batch has 5 bytes; the limit is 0"
        );
        assert!(get_error(payments.repeat(2000)).ends_with("the limit is 1048576"));
        assert!(
            get_error([&[0x84, 0, 1, 1, 0, 1], &payments[..]].concat()).ends_with("not final here")
        );
    }
}
