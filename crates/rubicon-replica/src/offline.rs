//! Reading and writing one shard's data in the store of a stopped process.

use std::{marker::PhantomData, sync::Arc};

use bytes::Bytes;
use rubicon_engine::{AccountDirectory, Application, Block, EngineOf, ShardState};
use rubicon_master::CertifiedHeader;
use rubicon_store::{Location, RecordKey, Store, StoreError};
use rubicon_types::{Hash, Header, ShardId};
use tokio::sync::OnceCell;

use crate::{
    batch::BatchCodec,
    blocks::create_finality,
    prepared_block::PreparedBlock,
    protocol::ProvenSlice,
    shard_log::ShardLog,
    snapshot::{create_snapshot_writer, decode_snapshot},
};

/// One shard's records and snapshots in a store.
pub struct ShardStore<A> {
    store: Store,
    shard: ShardId,
    pub(crate) log: ShardLog,
    codec: OnceCell<BatchCodec>,
    application: PhantomData<A>,
}

impl<A: Application> ShardStore<A> {
    /// Indexes `records`, as listed by [`Store::open`].
    pub fn new(store: &Store, records: &[(RecordKey, Location)], shard: ShardId) -> Self {
        Self {
            store: store.clone(),
            shard,
            log: ShardLog::new(store.clone(), shard, records),
            codec: OnceCell::new(),
            application: PhantomData,
        }
    }

    /// The codec with the accounts that the process would have after a restart. Loaded on first use.
    pub async fn load_codec(
        &self,
        engine: &EngineOf<A>,
        chain_id: Hash,
        read_genesis_state: impl FnOnce() -> Option<Bytes>,
    ) -> &BatchCodec {
        let load = async || {
            let codec = BatchCodec::new(chain_id, AccountDirectory::default());
            if let Some(state) = self.restore_state(engine, read_genesis_state).await {
                codec.add_accounts(&state);
            }
            codec
        };
        self.codec.get_or_init(load).await
    }

    /// Applies the logged final blocks to the newest intact snapshot.
    async fn restore_state(
        &self,
        engine: &EngineOf<A>,
        read_genesis_state: impl FnOnce() -> Option<Bytes>,
    ) -> Option<ShardState<A::Executor>> {
        let (mut heights, mut state) = (self.store.list_snapshots(self.shard.0), None);
        while state.is_none()
            && let Some(height) = heights.pop()
        {
            state = self.read_snapshot(height).await;
        }
        let mut state = state.or_else(|| ShardState::from_snapshot(&read_genesis_state()?).ok())?;
        while let Some(record) = self
            .read_final_record(state.final_header().height + 1)
            .await
            && engine.apply_record(&mut state, &record.into()).is_ok()
        {
            state.finalize_oldest();
        }
        Some(state)
    }

    async fn read_final_record(&self, height: u64) -> Option<Vec<u8>> {
        let hash = self.log.get_final_hash(height)?;
        Some(self.log.read_body(height, hash).await?.record)
    }

    /// The block with `header`, verified against it, whether or not the process saw it become final.
    pub async fn read_block(
        &self,
        engine: &EngineOf<A>,
        codec: &BatchCodec,
        header: &Header,
    ) -> Option<Arc<Block<A::Executor>>> {
        let hash = header.hash();
        let (body, batches) = self.log.read_block(header.height, hash).await?;
        let batches = codec.decode_batches(batches)?;
        let prepared = PreparedBlock::<A>::decode(engine, hash, body.record, batches).ok()?;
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
            batches: BatchCodec::default().encode_batches::<A>(&block.externals),
            block,
        };
        (self.log).store_final_block(&prepared, &create_finality(master_height, certified, 0));
    }

    /// An outgoing slice that has outlived its block in the log, verified against `header`.
    pub async fn read_slice(&self, header: &Header, destination: ShardId) -> Option<ProvenSlice> {
        let slice = self.log.read_slice(header.height, destination).await?;
        slice
            .proof
            .verify(header, destination, &slice.bytes)
            .then_some(slice)
    }

    /// Appends the slice that the block at `height` sent to `destination`.
    pub fn append_slice(&self, height: u64, destination: ShardId, slice: &ProvenSlice) {
        self.log.store_slice(height, destination, slice);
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
