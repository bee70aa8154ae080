//! The messages that replicas exchange. All are Borsh-encoded, except that a batch is
//! `shard:u8` followed by concatenated payments.

use borsh::{BorshDeserialize, BorshSerialize};
pub use rubicon_archive::protocol::SnapshotChunk;
use rubicon_master::Vote;
use rubicon_network::{Channel, Lane};
use rubicon_types::{Hash, ShardId, SliceProof};

/// Batches of externals, from an owner to the shard's other replicas.
pub const BATCH_CHANNEL: Channel = Channel {
    id: 16,
    lane: Lane::Bulk,
};
/// [`Proposal`]s, from an owner to the shard's other replicas.
pub const PROPOSAL_CHANNEL: Channel = Channel {
    id: 17,
    lane: Lane::Control,
};
/// [`VoteMessage`]s, from a verifier to the owner.
pub const VOTE_CHANNEL: Channel = Channel {
    id: 18,
    lane: Lane::Control,
};
/// Requests to pause and resume streaming, from a verifier to the owner.
pub const FLOW_CHANNEL: Channel = Channel {
    id: 20,
    lane: Lane::Control,
};
/// Limits on the next block's work, from a verifier to the owner.
pub const WORK_LIMIT_CHANNEL: Channel = Channel {
    id: 21,
    lane: Lane::Control,
};
/// Whether a verifier's disk is filling with unarchived blocks, as a `bool`, to the other replicas.
pub const STORAGE_CHANNEL: Channel = Channel {
    id: 35,
    lane: Lane::Control,
};
/// [`Request`]s and their responses.
pub const REQUEST_CHANNEL: Channel = Channel {
    id: 19,
    lane: Lane::Bulk,
};

/// The maximum number of batches in one block.
pub const MAX_BLOCK_BATCHES: usize = 1024;
/// The maximum number of slices in one request.
pub const MAX_REQUESTED_SLICES: usize = 1024;

/// A block's inputs. The network authenticates the owner as their origin.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The shard.
    pub shard: ShardId,
    /// The ownership term under which the sender proposes.
    pub term: u64,
    /// The height of the block.
    pub height: u64,
    /// The block to build on.
    pub parent_hash: Hash,
    /// The tick.
    pub chain_time_ms: u64,
    /// The end of the inbound queue.
    pub master_ref: u64,
    /// The externals are the concatenation of these batches.
    pub batch_hashes: Vec<Hash>,
}

/// A verifier's vote for the block that it built and stored.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct VoteMessage {
    /// The shard.
    pub shard: ShardId,
    /// The hash of the header that the verifier computed.
    pub block_hash: Hash,
    /// The signature.
    pub vote: Vote,
}

/// A request for data. The response is an `Option` of the type that each variant names.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// The encodings of batches, in order: `Vec<Vec<u8>>`.
    Batches {
        /// The shard of the batches.
        shard: ShardId,
        /// Their hashes.
        hashes: Vec<Hash>,
    },
    /// A final block: [`BlockResponse`].
    Block {
        /// The shard.
        shard: ShardId,
        /// The height.
        height: u64,
    },
    /// Slices of final blocks, in order: `Vec<Option<ProvenSlice>>`.
    Slices {
        /// The shard that the slices are addressed to.
        destination: ShardId,
        /// The shard and height of each source block.
        sources: Vec<(ShardId, u64)>,
    },
    /// Part of a snapshot: [`SnapshotChunk`].
    Snapshot {
        /// The shard.
        shard: ShardId,
        /// The snapshot of an earlier chunk, or `None` to start a download.
        height: Option<u64>,
        /// The offset of the chunk.
        offset: u64,
    },
}

/// A block without its externals, as stored in the log and sent to peers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockBody {
    /// The batches that hold the externals.
    pub batch_hashes: Vec<Hash>,
    /// The commit record.
    pub record: Vec<u8>,
}

/// The response to [`Request::Block`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockResponse {
    /// The master block that made the block final.
    pub master_height: u64,
    /// The block.
    pub body: BlockBody,
}

/// A slice with its path to the source header, as sent to peers and stored when it outlives its block.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProvenSlice {
    /// The path to the header's `diff_root`.
    pub proof: SliceProof,
    /// The encoded slice.
    pub bytes: Vec<u8>,
}
