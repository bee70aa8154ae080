//! Reading and writing one shard's data in the store of a stopped process.

use std::sync::Arc;

use rubicon_engine::Block;
use rubicon_ledger::{Payments, PaymentsEngine, PaymentsState, SignedPayment};
use rubicon_master::CertifiedHeader;
use rubicon_store::{Location, RecordKey, Store, StoreError};
use rubicon_types::{Hash, Header, ShardId};

use crate::{
    Finality, MAX_BATCH_BYTES, MAX_BATCH_PAYMENTS,
    archive::Archive,
    batch::Batch,
    chain::PreparedBlock,
    protocol::ProvenSlice,
    snapshot::{create_snapshot_writer, decode_snapshot},
};

/// One shard's records and snapshots in a store.
pub struct ShardStore {
    store: Store,
    shard: ShardId,
    archive: Archive,
}

impl ShardStore {
    /// Indexes `records`, as listed by [`Store::open`].
    pub fn new(store: &Store, records: &[(RecordKey, Location)], shard: ShardId) -> Self {
        Self {
            store: store.clone(),
            shard,
            archive: Archive::new(store.clone(), shard, records),
        }
    }

    /// The block with `header`, verified against it, whether or not the process saw it become final.
    pub async fn read_block(
        &self,
        engine: &PaymentsEngine,
        chain_id: &Hash,
        header: &Header,
    ) -> Option<Arc<Block<Payments>>> {
        let hash = header.hash();
        let (record, batches) = self
            .archive
            .read_block(chain_id, header.height, hash)
            .await?;
        let prepared = PreparedBlock::decode(engine, hash, record, batches).ok()?;
        Some(prepared.block.clone())
    }

    /// Appends `block`, which master block `master_height` lists as `certified`.
    pub fn append_final_block(
        &self,
        block: Arc<Block<Payments>>,
        master_height: u64,
        certified: &CertifiedHeader,
    ) {
        let prepared = PreparedBlock {
            hash: block.header.hash(),
            batches: split_batches(self.shard, &block.externals),
            block,
        };
        (self.archive).store_final_block(&prepared, &Finality::new(master_height, certified, 0));
    }

    /// An outgoing slice that has outlived its block in the log, verified against `header`.
    pub async fn read_slice(&self, header: &Header, destination: ShardId) -> Option<ProvenSlice> {
        let slice = self.archive.read_slice(header.height, destination).await?;
        slice
            .proof
            .verify(header, destination, &slice.bytes)
            .then_some(slice)
    }

    /// Appends the slice that the block at `height` sent to `destination`.
    pub fn append_slice(&self, height: u64, destination: ShardId, slice: &ProvenSlice) {
        self.archive.store_slice(height, destination, slice);
    }

    /// The state in the snapshot at `height`, if it is intact. The caller verifies its header.
    pub async fn read_snapshot(&self, height: u64) -> Option<PaymentsState> {
        let bytes = self.store.read_snapshot(self.shard.0, height).await.ok()?;
        Some(decode_snapshot(&bytes).ok()?.state)
    }

    /// Writes `state`, whose last block became final in master block `master_height`.
    pub async fn write_snapshot(
        &self,
        state: &PaymentsState,
        master_height: u64,
    ) -> Result<(), StoreError> {
        let write = create_snapshot_writer(state, master_height);
        (self.store)
            .write_snapshot(self.shard.0, state.final_header().height, write)
            .await
    }
}

fn split_batches(shard: ShardId, mut payments: &[SignedPayment]) -> Vec<Arc<Batch>> {
    let mut batches = Vec::new();
    while !payments.is_empty() {
        let mut total_bytes = 0;
        let is_within_limit = |payment: &&SignedPayment| {
            total_bytes += payment.as_bytes().len();
            total_bytes <= MAX_BATCH_BYTES
        };
        let count = payments
            .iter()
            .take(MAX_BATCH_PAYMENTS)
            .take_while(is_within_limit)
            .count();
        batches.push(Batch::encode(shard, &payments[..count]).0);
        payments = &payments[count..];
    }
    batches
}
