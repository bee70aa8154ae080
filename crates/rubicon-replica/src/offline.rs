//! Reading and writing one shard's data in the store of a stopped process.

use std::{marker::PhantomData, sync::Arc};

use bytes::Bytes;
use rubicon_engine::{
    AccountDirectory, Application, Block, BlockError, EngineOf, ShardState, decode_record_header,
};
use rubicon_master::CertifiedHeader;
use rubicon_store::{Location, RecordKey, Store};
use rubicon_types::{Hash, Header, ShardId};
use tokio::sync::OnceCell;

use crate::{
    batch::BatchCodec,
    blocks::create_finality,
    captures::Capture,
    prepared_block::PreparedBlock,
    protocol::ProvenSlice,
    shard_log::ShardLog,
    state_files::{FinalState, StateFiles},
};

/// One shard's records and snapshots in a store.
pub struct ShardStore<A> {
    files: StateFiles,
    pub(crate) log: ShardLog,
    codec: OnceCell<BatchCodec>,
    application: PhantomData<A>,
}

impl<A: Application> ShardStore<A> {
    /// Indexes `records`, as listed by [`Store::open`].
    pub fn new(store: &Store, records: &[(RecordKey, Location)], shard: ShardId) -> Self {
        Self {
            files: StateFiles::new(store.clone(), shard),
            log: ShardLog::new(store.clone(), shard, records),
            codec: OnceCell::new(),
            application: PhantomData,
        }
    }

    /// The codec with the accounts that the process would have after a restart. Loaded on first use.
    pub async fn load_codec(
        &self,
        chain_id: Hash,
        read_opening_state: impl FnOnce() -> Option<ShardState<A::Executor>>,
    ) -> &BatchCodec {
        let load = async || {
            let codec = BatchCodec::new(chain_id, AccountDirectory::default());
            if let Some(state) = self.restore_state(u64::MAX, read_opening_state).await {
                codec.add_accounts(&state);
            }
            codec
        };
        self.codec.get_or_init(load).await
    }

    /// The heights up to `max_height` whose states the store has without its log, descending.
    pub fn list_saved_heights(&self, max_height: u64) -> Vec<u64> {
        self.files.list_saved_heights(max_height)
    }

    /// The newest state up to `max_height` that the store leads to. The caller verifies its header.
    pub async fn restore_state(
        &self,
        max_height: u64,
        read_opening_state: impl FnOnce() -> Option<ShardState<A::Executor>>,
    ) -> Option<ShardState<A::Executor>> {
        let apply_records = async |start| {
            let restore = (self.files).apply_records(&self.log, start, max_height, None);
            Some(restore.await.ok()?.0.state)
        };
        for height in self.files.list_snapshots() {
            if height <= max_height
                && let Ok(start) = self.files.read_snapshot(height).await
                && let Some(state) = apply_records(start).await
            {
                return Some(state);
            }
        }
        let state = read_opening_state()?;
        apply_records(FinalState {
            state,
            master_height: 0,
        })
        .await
    }

    /// The commit record of the block with `header`, whether or not the process saw it become final.
    pub async fn read_record(&self, header: &Header) -> Option<Bytes> {
        let record = (self
            .log
            .read_body(header.height, header.hash())
            .await?
            .record)
            .into();
        (decode_record_header(&record).ok()? == *header).then_some(record)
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

    /// Writes `state`, whose last block became final in master block `master_height`.
    pub async fn write_snapshot(
        &self,
        state: &ShardState<A::Executor>,
        master_height: u64,
    ) -> Result<(), BlockError> {
        let capture = Capture::new(state, master_height);
        self.files.copy_addresses(&capture)?;
        (self.files.write_snapshot(capture).await)
            .map_err(|error| BlockError::Storage(error.to_string()))
    }
}
