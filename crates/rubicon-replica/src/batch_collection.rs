//! Collecting a block's batches from memory, the log and a peer, within one block's size limit.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rubicon_engine::Application;
use rubicon_fetch::{Demand, FetchError};
use rubicon_runtime::Priority;
use rubicon_shard::{BatchSummary, MAX_BLOCK_BATCHES};
use rubicon_types::{Hash, NodeId};

use crate::{batch::Batch, blocks::BlockStore, protocol::Request};

/// A batch whose hash has been checked.
pub(crate) enum CollectedBatch<A: Application> {
    Decoded(Arc<Batch<A>>),
    Encoded(Bytes),
}

impl<A: Application> BlockStore<A> {
    /// Returns the batches `hashes` in order, from `known`, the log or `peer`. Fails if one is
    /// unavailable, or if they exceed the number or size of one block's batches.
    pub async fn collect_batches(
        &self,
        hashes: &[Hash],
        known: &[Arc<Batch<A>>],
        peer: NodeId,
        demand: Demand<'_>,
    ) -> Result<Vec<CollectedBatch<A>>, FetchError> {
        if hashes.len() > MAX_BLOCK_BATCHES {
            return Err(FetchError::Failed);
        }
        let find_batch = |hash: &Hash| known.iter().find(|batch| batch.hash == *hash).cloned();
        let mut missing = hashes.to_vec();
        missing.retain(|hash| find_batch(hash).is_none());
        let encodings = self
            .collect_encoded_batches(&missing, &BTreeMap::new(), peer, demand)
            .await;
        let mut encodings = encodings?.into_iter();
        let select_batch = |hash| match find_batch(hash) {
            Some(batch) => CollectedBatch::Decoded(batch),
            None => CollectedBatch::Encoded(encodings.next().expect("one per missing hash")),
        };
        Ok(hashes.iter().map(select_batch).collect())
    }

    /// Returns `None` if one of `batches` is invalid, or if they exceed the size of one block's.
    pub async fn decode_batches(
        self: &Arc<Self>,
        priority: Priority,
        batches: Vec<CollectedBatch<A>>,
    ) -> Option<Vec<Arc<Batch<A>>>> {
        let is_decoded = (batches.iter()).all(|batch| matches!(batch, CollectedBatch::Decoded(_)));
        let (shard, mut remaining_bytes) = (self.clone(), self.get_max_external_bytes());
        let decode_batch = move |batch| {
            let batch: Arc<Batch<A>> = match batch {
                CollectedBatch::Decoded(batch) => batch,
                CollectedBatch::Encoded(bytes) => shard.codec.decode_batch(bytes).ok()?,
            };
            remaining_bytes = remaining_bytes.checked_sub(batch.byte_count())?;
            Some(batch)
        };
        let decode = move || batches.into_iter().map(decode_batch).collect();
        match is_decoded {
            true => decode(),
            false => self.process.runtime.compute(priority, decode).await,
        }
    }

    /// Like [`Self::collect_batches`], for the batches as they are stored. `received` needs no fetch.
    pub async fn collect_encoded_batches(
        &self,
        hashes: &[Hash],
        received: &BTreeMap<Hash, Bytes>,
        peer: NodeId,
        demand: Demand<'_>,
    ) -> Result<Vec<Bytes>, FetchError> {
        let mut remaining_bytes = self.get_max_external_bytes();
        let mut charge_batch = |bytes: Bytes| {
            remaining_bytes =
                (remaining_bytes.checked_sub(bytes.len() as u64)).ok_or(FetchError::Failed)?;
            Ok(bytes)
        };
        let (mut batches, mut missing) = (Vec::new(), Vec::new());
        for hash in hashes {
            let stored = match received.get(hash) {
                Some(bytes) => Some(bytes.clone()),
                None => self.log.read_encoded_batch(hash).await,
            };
            missing.extend(stored.is_none().then_some(*hash));
            batches.push(stored.map(&mut charge_batch).transpose()?);
        }
        let mut fetched: Vec<Vec<u8>> = Vec::new();
        if !missing.is_empty() {
            metrics::counter!("rubicon_batches_fetched_total").increment(missing.len() as u64);
            let request = Request::Batches {
                shard: self.id,
                hashes: missing,
            };
            fetched = self
                .process
                .peers
                .request_from(peer, &request, demand)
                .await?;
        }
        let mut fetched = fetched.into_iter();
        let fill_gap = |(stored, hash): (Option<Bytes>, &Hash)| match stored {
            Some(bytes) => Ok(bytes),
            None => {
                let bytes = fetched.next().filter(|bytes| Hash::of(bytes) == *hash);
                charge_batch(bytes.ok_or(FetchError::Failed)?.into())
            }
        };
        batches.into_iter().zip(hashes).map(fill_gap).collect()
    }
}
