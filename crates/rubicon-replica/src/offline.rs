//! Reading and writing one shard's data in the store of a stopped process.

use std::{marker::PhantomData, sync::Arc};

use rubicon_engine::{Application, Block, EngineOf, ShardState};
use rubicon_master::CertifiedHeader;
use rubicon_store::{Location, RecordKey, Store, StoreError};
use rubicon_types::{Hash, Header, ShardId};

use crate::{
    archive::Archive,
    batch::Batch,
    blocks::create_finality,
    prepared_block::PreparedBlock,
    protocol::ProvenSlice,
    snapshot::{create_snapshot_writer, decode_snapshot},
};

/// One shard's records and snapshots in a store.
pub struct ShardStore<A> {
    store: Store,
    shard: ShardId,
    archive: Archive,
    application: PhantomData<A>,
}

impl<A: Application> ShardStore<A> {
    /// Indexes `records`, as listed by [`Store::open`].
    pub fn new(store: &Store, records: &[(RecordKey, Location)], shard: ShardId) -> Self {
        Self {
            store: store.clone(),
            shard,
            archive: Archive::new(store.clone(), shard, records),
            application: PhantomData,
        }
    }

    /// The block with `header`, verified against it, whether or not the process saw it become final.
    pub async fn read_block(
        &self,
        engine: &EngineOf<A>,
        chain_id: &Hash,
        header: &Header,
    ) -> Option<Arc<Block<A::Executor>>> {
        let hash = header.hash();
        let (record, batches) = self
            .archive
            .read_block(chain_id, header.height, hash)
            .await?;
        let prepared = PreparedBlock::<A>::decode(engine, hash, record, batches).ok()?;
        Some(prepared.block)
    }

    /// Appends `block`, which master block `master_height` lists as `certified`.
    pub fn append_final_block(
        &self,
        block: Arc<Block<A::Executor>>,
        master_height: u64,
        certified: &CertifiedHeader,
    ) {
        let prepared = PreparedBlock {
            hash: block.header.hash(),
            batches: Batch::<A>::encode_all(&block.externals),
            block,
        };
        (self.archive).store_final_block(&prepared, &create_finality(master_height, certified, 0));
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
    pub async fn read_snapshot(&self, height: u64) -> Option<ShardState<A::Executor>> {
        let bytes = self.store.read_snapshot(self.shard.0, height).await.ok()?;
        Some(decode_snapshot::<A>(&bytes).ok()?.state)
    }

    /// Writes `state`, whose last block became final in master block `master_height`.
    pub async fn write_snapshot(
        &self,
        state: &ShardState<A::Executor>,
        master_height: u64,
    ) -> Result<(), StoreError> {
        let write = create_snapshot_writer(state, master_height);
        (self.store)
            .write_snapshot(self.shard.0, state.final_header().height, write)
            .await
    }
}
