//! Batches of externals: the unit in which they are streamed, verified and logged before the tick.

use std::{
    collections::BTreeMap,
    convert::identity,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_ledger::{SignedPayment, decode_payments, verify_payments};
use rubicon_types::{DecodeError, Hash, NodeId, ShardId};
use tokio::sync::watch;

use crate::{
    Duty,
    archive::MAX_UNWRITTEN_BYTES,
    protocol::{MAX_BLOCK_BATCHES, Request},
    shard::Shard,
};

/// The maximum number of payments in a batch.
pub const MAX_BATCH_PAYMENTS: usize = 2048;
/// The maximum encoded size of a batch.
pub const MAX_BATCH_BYTES: usize = 1 << 20;
/// When in the tick an owner streams batches, besides just before its end. The intervals shrink, so
/// that few signatures remain to be verified at the tick (`journal/signature-batches.md`).
pub const FLUSH_OFFSETS_MS: [u64; 3] = [200, 380, 520];
/// A batch that no final block has used is forgotten after this long, and fetched again if needed.
const LIVE_DURATION_MS: u64 = 5_000;
const MAX_LIVE_BYTES: usize = 96 << 20;
const MAX_LIVE_BATCHES: usize = 4096;

pub(crate) struct Batch {
    pub hash: Hash,
    pub bytes: Bytes,
    pub payments: Vec<SignedPayment>,
    has_valid_signatures: OnceLock<bool>,
    /// Held while the signatures are verified, so that no other thread repeats the work.
    check_lock: Mutex<()>,
}

impl Batch {
    pub fn decode(chain_id: &Hash, bytes: Bytes) -> Result<Arc<Self>, DecodeError> {
        if bytes.len() > MAX_BATCH_BYTES {
            return Err(DecodeError(format!(
                "batch has {} bytes; the limit is {MAX_BATCH_BYTES}",
                bytes.len()
            )));
        }
        let payments = decode_payments(chain_id, bytes.clone())?;
        Ok(Arc::new(Self {
            hash: Hash::of(&bytes),
            bytes,
            payments,
            has_valid_signatures: OnceLock::new(),
            check_lock: Mutex::new(()),
        }))
    }

    /// Makes a batch of `payments`. Also returns its network message, with which it shares memory.
    pub fn encode(shard: ShardId, payments: &[SignedPayment]) -> (Arc<Self>, Bytes) {
        let mut message = Vec::with_capacity(
            1 + payments
                .iter()
                .map(|payment| payment.as_bytes().len())
                .sum::<usize>(),
        );
        message.push(shard.0);
        payments
            .iter()
            .for_each(|payment| message.extend_from_slice(payment.as_bytes()));
        let message = Bytes::from(message);
        let bytes = message.slice(1..);
        let mut rest = bytes.clone();
        // Each payment was a view of a client's request, which can be far larger.
        let payments = payments
            .iter()
            .map(|payment| payment.move_to(rest.split_to(payment.as_bytes().len())))
            .collect();
        (
            Arc::new(Self {
                hash: Hash::of(&bytes),
                bytes,
                payments,
                has_valid_signatures: OnceLock::new(),
                check_lock: Mutex::new(()),
            }),
            message,
        )
    }

    /// Verifies the signatures once, however often it is called.
    pub fn verify_signatures(&self) -> bool {
        let _guard = self.check_lock.lock();
        *self
            .has_valid_signatures
            .get_or_init(|| verify_payments(&self.payments))
    }

    pub fn get_verdict(&self) -> Option<bool> {
        self.has_valid_signatures.get().copied()
    }
}

/// Gives a verdict to each of `batches` that has none and that no other thread is verifying. They
/// are checked as one, and separately only if that fails.
pub(crate) fn verify_batches(batches: &[Arc<Batch>]) {
    let claimed: Vec<_> = (batches.iter())
        .filter_map(|batch| Some((batch, batch.check_lock.try_lock()?)))
        .filter(|(batch, _)| batch.get_verdict().is_none())
        .collect();
    let payments = claimed.iter().flat_map(|(batch, _)| &batch.payments);
    let are_all_valid = claimed.len() > 1 && verify_payments(payments);
    for (batch, _guard) in claimed {
        (batch.has_valid_signatures)
            .get_or_init(|| are_all_valid || verify_payments(&batch.payments));
    }
}

/// The externals of a block.
pub(crate) fn concatenate_payments(batches: &[Arc<Batch>]) -> Vec<SignedPayment> {
    let mut payments = Vec::with_capacity(batches.iter().map(|batch| batch.payments.len()).sum());
    batches
        .iter()
        .for_each(|batch| payments.extend_from_slice(&batch.payments));
    payments
}

/// The batches in memory that wait for a block or for finality, each with its arrival time.
#[derive(Default)]
pub(crate) struct LiveBatches(watch::Sender<BTreeMap<Hash, (Arc<Batch>, u64)>>);

impl LiveBatches {
    pub fn get(&self, hash: &Hash) -> Option<Arc<Batch>> {
        self.0.borrow().get(hash).map(|(batch, _)| batch.clone())
    }

    /// Adds `batch`, unless it is present or the memory limit is reached.
    fn insert(&self, batch: &Arc<Batch>, now_ms: u64) -> bool {
        self.0.send_if_modified(|live| {
            live.retain(|_, (_, arrived_at_ms)| now_ms < *arrived_at_ms + LIVE_DURATION_MS);
            let live_bytes: usize = live.values().map(|(batch, _)| batch.bytes.len()).sum();
            let is_accepted = live.len() < MAX_LIVE_BATCHES
                && live_bytes < MAX_LIVE_BYTES
                && !live.contains_key(&batch.hash);
            if is_accepted {
                live.insert(batch.hash, (batch.clone(), now_ms));
            }
            is_accepted
        })
    }

    pub fn remove_all(&self, batches: &[Arc<Batch>]) {
        self.0.send_if_modified(|live| {
            batches
                .iter()
                .for_each(|batch| drop(live.remove(&batch.hash)));
            false
        });
    }

    pub async fn wait_for_all(&self, hashes: &[Hash]) {
        let _ = self
            .0
            .subscribe()
            .wait_for(|live| hashes.iter().all(|hash| live.contains_key(hash)))
            .await;
    }
}

impl Shard {
    /// Logs a streamed batch, and on a verifier starts to check its signatures.
    pub fn accept_batch(self: &Arc<Self>, batch: &Arc<Batch>) {
        if !self.batches.insert(batch, self.process.runtime.now_ms()) {
            return;
        }
        if self.process.store.pending_bytes() < MAX_UNWRITTEN_BYTES {
            self.archive.store_batch(batch);
        }
        if matches!(self.process.duty, Duty::Verifier { .. }) {
            self.start_signature_check(batch);
        }
        self.record_streamed_batch(batch);
    }

    /// Looks up each of `hashes` in memory and then in the log, and converts it with `map_live` or
    /// `map_logged`. Returns `None` if they exceed the number or size of one block's batches.
    pub async fn read_local_batches<T>(
        &self,
        hashes: &[Hash],
        map_live: impl Fn(Arc<Batch>) -> T,
        map_logged: impl Fn(Bytes) -> Option<T>,
    ) -> Option<Vec<Option<T>>> {
        if hashes.len() > MAX_BLOCK_BATCHES {
            return None;
        }
        let mut batches = Vec::with_capacity(hashes.len());
        let mut remaining_bytes = self.process.epoch.config.limits.max_external_bytes;
        for hash in hashes {
            let (byte_count, batch) = match self.batches.get(hash) {
                Some(batch) => (batch.bytes.len(), Some(map_live(batch))),
                None => (self.archive.read_encoded_batch(hash).await)
                    .map_or((0, None), |bytes| (bytes.len(), map_logged(bytes))),
            };
            remaining_bytes = remaining_bytes.checked_sub(byte_count as u64)?;
            batches.push(batch);
        }
        Some(batches)
    }

    /// Returns the batches `hashes` in order. Those that are not local come from `peer`.
    pub async fn collect_batches(
        &self,
        hashes: &[Hash],
        peer: Option<NodeId>,
    ) -> Option<Vec<Arc<Batch>>> {
        let decode_batch = |bytes| Batch::decode(&self.process.chain_id, bytes).ok();
        let batches = self
            .read_local_batches(hashes, identity, decode_batch)
            .await?;
        let missing: Vec<Hash> = hashes
            .iter()
            .zip(&batches)
            .filter(|(_, batch)| batch.is_none())
            .map(|(hash, _)| *hash)
            .collect();
        let mut fetched = Vec::new().into_iter();
        if !missing.is_empty() {
            metrics::counter!("rubicon_batches_fetched_total").increment(missing.len() as u64);
            let request = Request::Batches {
                shard: self.id,
                hashes: missing,
            };
            fetched = self
                .process
                .request_from::<Vec<Vec<u8>>>(peer?, &request)
                .await?
                .into_iter();
        }
        let fill_gap = |(batch, hash): (Option<Arc<Batch>>, &Hash)| {
            batch.or_else(|| {
                decode_batch(fetched.next()?.into()).filter(|batch| batch.hash == *hash)
            })
        };
        batches.into_iter().zip(hashes).map(fill_gap).collect()
    }
}

#[cfg(test)]
mod tests {
    use rubicon_ledger::{Action, PaymentContent};
    use rubicon_types::derive_account_key;

    use super::*;

    /// A batch of account 0's payments. Account `last_signer` signs the last one.
    fn create_batch(last_signer: u64) -> Arc<Batch> {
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
        Batch::encode(ShardId(0), &payments).0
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
