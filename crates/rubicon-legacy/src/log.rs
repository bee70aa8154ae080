//! The payloads of a shard's records in a replica's log.

use borsh::BorshDeserialize;
use bytes::Bytes;
use rubicon_types::{Address, Hash, ShardId, decode, merkle};

use crate::{Application, Block, Header, Record, Result, Slice, check_condition};

/// The record of a block, whose key has its height and header hash.
#[derive(Clone, Debug)]
pub struct LoggedBlock {
    /// The hashes in the keys of the batches that hold the externals.
    pub batch_hashes: Vec<Hash>,
    /// The commit record.
    pub record: Record,
}

impl LoggedBlock {
    /// The kind of this record.
    pub const KIND: u8 = 17;
    /// The kind of a batch's record, whose key has the height 0.
    pub const BATCH_KIND: u8 = 16;

    /// Decodes an untrusted payload. The caller checks that its header is the expected one.
    pub fn decode(payload: &[u8]) -> Result<Self> {
        let (batch_hashes, record): (_, Vec<u8>) = decode(payload)?;
        Ok(Self {
            batch_hashes,
            record: Record::decode(record.into())?,
        })
    }

    /// Adds the externals of the untrusted `batches`. `get_address` resolves an account's index in
    /// any state of the shard from the block's parent on.
    pub fn into_block(
        self,
        application: &impl Application,
        chain_id: &Hash,
        shard_count: u8,
        batches: &[Bytes],
        get_address: &dyn Fn(u32) -> Option<Address>,
    ) -> Result<Block> {
        let mut externals = Vec::new();
        for batch in batches {
            let bytes = application.expand_batch(batch, get_address)?;
            externals.extend(application.decode_externals(chain_id, &bytes)?);
        }
        Block::assemble(application, shard_count, self.record, externals)
    }
}

/// The record of an outgoing slice that has outlived its block. Its key has the block's height, and
/// the destination shard in the first byte of the hash.
#[derive(Clone, Debug, BorshDeserialize)]
pub struct LoggedSlice {
    /// The path to the header's `diff_root`.
    pub siblings: Vec<Hash>,
    /// The encoded slice.
    pub bytes: Vec<u8>,
}

impl LoggedSlice {
    /// The kind of this record.
    pub const KIND: u8 = 19;

    /// Returns the slice, if the block with `header` emitted it to `destination`.
    pub fn verify(self, header: &Header, destination: ShardId) -> Result<Slice> {
        let (shards, leaf) = (header.destinations, Hash::of(&self.bytes));
        let is_valid = shards.find_index(destination).is_some_and(|index| {
            let (root, count) = (&header.diff_root, shards.len() as u64);
            merkle::verify_proof(root, count, index as u64, leaf, &self.siblings)
        });
        check_condition(is_valid, || {
            format!(
                "block {} of shard {} has another slice for shard {destination}",
                header.height, header.shard
            )
        })?;
        Slice::decode(self.bytes.into())
    }
}
