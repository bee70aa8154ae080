//! A block in memory, with the batches that hold its externals.

use std::sync::Arc;

use rubicon_engine::{Application, Block, EngineOf, ExternalList};
use rubicon_types::Hash;

use crate::{batch::Batch, protocol::BlockBody};

pub(crate) struct PreparedBlock<A: Application> {
    pub block: Arc<Block<A::Executor>>,
    pub hash: Hash,
    pub batches: Vec<Arc<Batch<A>>>,
}

impl<A: Application> PreparedBlock<A> {
    pub fn new(block: Block<A::Executor>, batches: Vec<Arc<Batch<A>>>) -> Self {
        Self {
            hash: block.header.hash(),
            block: Arc::new(block),
            batches,
        }
    }

    /// Decodes a commit record, and checks it and `batches` against the header with `hash`.
    pub fn decode(
        engine: &EngineOf<A>,
        hash: Hash,
        record: Vec<u8>,
        batches: Vec<Arc<Batch<A>>>,
    ) -> Result<Self, String> {
        let externals =
            ExternalList::from_iter(batches.iter().map(|batch| batch.externals.clone()));
        let block = engine
            .decode_block(record.into(), externals)
            .map_err(|error| error.to_string())?;
        let prepared = Self::new(block, batches);
        if prepared.hash != hash {
            return Err(format!("block hash is {}; expected {hash}", prepared.hash));
        }
        Ok(prepared)
    }

    pub fn to_body(&self) -> BlockBody {
        BlockBody {
            batch_hashes: self.batches.iter().map(|batch| batch.hash).collect(),
            record: self.block.record.to_vec(),
        }
    }
}
