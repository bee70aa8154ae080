//! The Borsh-encoded messages between replicas, archivers and indexers.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rubicon_fetch::snapshot::SnapshotRequest;
use rubicon_master::FinalMasterBlock;
use rubicon_network::MAX_MESSAGE_BYTES;
use rubicon_types::{Hash, ShardId};

pub use crate::progress::{ArchiveProgress, ShardProgress};

/// An archiver's description of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiverReport {
    /// The master height of its marker.
    pub master_height: u64,
    /// The number of master heights of which a block is neither archived nor on a replica.
    pub incomplete_height_count: u64,
    /// Whether it is ready, or only awaits a snapshot.
    /// The reason can name the storage, so clients do not get it.
    pub is_ready: bool,
}

/// A request for final data. The response is a [`HistoryResponse`] of the type that each variant names.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum HistoryRequest {
    /// Every known epoch start: `Vec<ApprovedEpochStart>`.
    EpochStarts,
    /// Consecutive master blocks: [`MasterBlocks`].
    MasterBlocks {
        /// The height of the first one.
        height: u64,
    },
    /// The latest master state: `StateProof`.
    MasterState,
    /// A shard block: `Vec<u8>` with `record_length:u32 record payment*`.
    Block {
        /// The shard.
        shard: ShardId,
        /// The height.
        height: u64,
        /// The hash of the header.
        hash: Hash,
    },
    /// Part of a shard's state.
    Snapshot {
        /// The shard.
        shard: ShardId,
        /// The part, which determines the type of the response.
        request: SnapshotRequest,
    },
    /// Part of a block for which [`Self::Block`] got [`Answer::Oversized`]: `Vec<u8>`. The last
    /// chunk is the one that is shorter than [`BLOCK_CHUNK_BYTES`].
    BlockChunk {
        /// The shard.
        shard: ShardId,
        /// The height.
        height: u64,
        /// The hash of the header.
        hash: Hash,
        /// The offset of the chunk.
        offset: u32,
    },
}

/// How long a replica holds a request for the next master block. It exceeds a tick.
pub const MASTER_WAIT: Duration = Duration::from_millis(900);
/// The size of every chunk of a block but the last.
pub const BLOCK_CHUNK_BYTES: usize = MAX_MESSAGE_BYTES / 2;
/// A block's commit record and its payments each fit one message.
pub(crate) const MAX_BLOCK_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// Leaves room for the other fields of a [`HistoryResponse`].
const MAX_UNCHUNKED_BLOCK_BYTES: usize = MAX_MESSAGE_BYTES - 64;

impl HistoryRequest {
    /// Answers a request for a block or for one of its chunks, given the whole encoded `block`.
    pub fn create_block_answer(&self, block: Bytes) -> Answer<Bytes> {
        match *self {
            Self::BlockChunk { offset, .. } => {
                let start = block.len().min(offset as usize);
                Answer::Found(block.slice(start..block.len().min(start + BLOCK_CHUNK_BYTES)))
            }
            _ if block.len() > MAX_UNCHUNKED_BLOCK_BYTES => Answer::Oversized,
            _ => Answer::Found(block),
        }
    }
}

/// A replica's newest known epoch, and its answer.
pub type HistoryResponse<T> = (u32, Answer<T>);

/// The value of [`HistoryRequest::MasterBlocks`].
pub type MasterBlocks = Vec<Arc<FinalMasterBlock>>;

/// Whether a replica has the requested data.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer<T> {
    /// It has the data.
    Found(T),
    /// It has not reached the requested height.
    Pending,
    /// It is past the requested height, and lacks the data.
    Absent {
        /// It has nothing from the requested height to just below this one.
        next_height: u64,
    },
    /// It has the block, which does not fit one message.
    Oversized,
}
