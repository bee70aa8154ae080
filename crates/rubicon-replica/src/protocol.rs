//! The messages that replicas exchange. All are Borsh-encoded.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rubicon_archive::ArchivedMasterBlock;
use rubicon_engine::{Application, Block};
pub use rubicon_fetch::snapshot::{ChunkPiece, SnapshotOffer, SnapshotRequest};
use rubicon_master::{OwnerFault, Vote};
pub use rubicon_shard::{MAX_BLOCK_BATCHES, Probe, Proposal, QueueAnnouncement};
use rubicon_types::{Hash, Header, NodeId, QueueDiff, ShardId, Slice, SliceProof, encode};

/// The maximum number of slices in one request.
pub const MAX_REQUESTED_SLICES: usize = 1024;
/// The limit on `max_bytes` of [`Request::Records`].
pub const MAX_RECORDS_RESPONSE_BYTES: u64 = 16 << 20;
/// Above the largest slice that any valid limits allow.
const MAX_EXPANDED_SLICE_BYTES: usize = 64 << 20;

/// How a batch is encoded in its message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BatchForm {
    /// As it is hashed and logged.
    #[default]
    Stored,
    /// With account indexes instead of the addresses at its end.
    Indexed,
}

/// Encodes the signed part of a batch's message. The batch follows it in `form`, and must be at least eight
/// times as long as `hints`.
pub fn encode_batch_header(proposal: &Proposal, hints: &[u8], form: BatchForm) -> Vec<u8> {
    encode(&(proposal, form, hints))
}

/// What follows the proposal in a message. All is empty if that has no usable batch.
#[derive(Default)]
pub struct BatchAttachment {
    /// The signature hints of `batch`.
    pub hints: Bytes,
    /// The encoding of `batch`.
    pub form: BatchForm,
    /// The proposal's last batch. The network does not authenticate it.
    pub batch: Bytes,
}

/// Decodes a message of the channels `Batch` and `Proposal`.
pub fn decode_proposal_message(bytes: &Bytes) -> Option<(Proposal, BatchAttachment)> {
    let mut rest = &bytes[..];
    let proposal = Proposal::deserialize(&mut rest).ok()?;
    let mut read_attachment = || {
        let (form, hint_length) = <(BatchForm, u32)>::deserialize(&mut rest).ok()?;
        let (hints, batch) = rest.split_at_checked(hint_length as usize)?;
        // A batch keeps its whole message in memory, but only the batch counts against the quota.
        (hints.len() <= batch.len() / 8).then(|| BatchAttachment {
            hints: bytes.slice_ref(hints),
            form,
            batch: bytes.slice_ref(batch),
        })
    };
    Some((proposal, read_attachment().unwrap_or_default()))
}

/// A request for data. The response is a [`Response`] of the type that each variant names.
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
    /// Slices of final blocks, in order: `Vec<Option<CompactSlice>>`.
    Slices {
        /// The shard that the slices are addressed to.
        destination: ShardId,
        /// The shard and height of each source block.
        sources: Vec<(ShardId, u64)>,
    },
    /// Part of a shard's state.
    Snapshot {
        /// The shard.
        shard: ShardId,
        /// The part, which determines the type of the response.
        request: SnapshotRequest,
    },
    /// Final master blocks, from a replica or an archiver: `Vec<FinalMasterBlock>`, for a prefix of `heights`.
    MasterBlocks {
        /// Their heights.
        heights: Vec<u64>,
    },
    /// One slice, from an archiver: [`CompactSlice`].
    ArchivedSlice {
        /// The master block that lists the source block.
        master_height: u64,
        /// The shard and height of the source block.
        source_block: (ShardId, u64),
        /// The shard that the slice is addressed to.
        destination: ShardId,
    },
    /// Consecutive final blocks, at least one: `Vec<BlockWithBatches>`.
    Blocks {
        /// The shard.
        shard: ShardId,
        /// The height of the first block.
        first_height: u64,
        /// The response ends at this height, or earlier.
        last_height: u64,
        /// The response takes no further block once it is this large.
        max_bytes: u64,
        /// The batches that the response should leave out.
        known_batches: Vec<BatchPrefix>,
    },
    /// A final block, from an archiver: [`ArchivedBlock`].
    ArchivedBlock {
        /// The shard.
        shard: ShardId,
        /// The height.
        height: u64,
    },
    /// A master block of which the archive has only the idle headers, from an archiver: [`ArchivedMasterBlock`].
    ReducedMasterBlock {
        /// The height.
        height: u64,
    },
    /// One chunk of a shard's addresses, as far as the provider has it: `Vec<u8>`.
    Addresses {
        /// The shard.
        shard: ShardId,
        /// The chunk's number.
        number: u32,
    },
    /// The commit records of consecutive final blocks, newest first: `Vec<Vec<u8>>`.
    Records {
        /// The shard.
        shard: ShardId,
        /// The response ends at this height, or above. A provider that lacks this record sends none.
        first_height: u64,
        /// The height of the first record of the response.
        last_height: u64,
        /// The response takes no further record once it is this large.
        max_bytes: u64,
        /// A provider that would have to send a larger record sends none.
        max_record_bytes: u64,
    },
}

/// The first bytes of a batch's hash. A collision only costs another request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BatchPrefix([u8; 8]);

impl From<&Hash> for BatchPrefix {
    fn from(hash: &Hash) -> Self {
        Self(std::array::from_fn(|index| hash.0[index]))
    }
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Response<T> {
    /// The provider lacks the data.
    Absent,
    /// The data.
    Found(T),
    /// The provider's service queue is full, and it has done no work for the request.
    Busy {
        /// When to repeat the request.
        retry_after_ms: u16,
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

/// The response to [`Request::ArchivedBlock`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ArchivedBlock {
    /// The master block that made the block final.
    pub master_block: Arc<ArchivedMasterBlock>,
    /// The commit record.
    pub record: Vec<u8>,
    /// The concatenated externals.
    pub externals: Vec<u8>,
}

/// One block of the response to [`Request::Blocks`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockWithBatches {
    /// The block.
    pub block: BlockResponse,
    /// The encodings of some or all of its batches.
    pub batches: Vec<Vec<u8>>,
}

/// A slice with its path to the source header, as stored when it outlives its block.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProvenSlice {
    /// The path to the header's `diff_root`.
    pub proof: SliceProof,
    /// The encoded slice.
    pub bytes: Vec<u8>,
}

impl ProvenSlice {
    /// Returns the slice of `diff` for `destination`, if it is not empty.
    pub(crate) fn from_diff(diff: &QueueDiff, destination: ShardId) -> Option<Self> {
        Some(Self {
            proof: diff.prove_slice(destination)?,
            bytes: diff.get_slice(destination)?.as_bytes().to_vec(),
        })
    }
}

/// A slice with its path to the source header, as sent to peers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompactSlice {
    /// The path to the header's `diff_root`.
    pub proof: SliceProof,
    /// The length of the slice's encoding.
    pub expanded_length: u32,
    /// The application's compact form if that is shorter, else the encoding.
    pub bytes: Vec<u8>,
}

impl From<ProvenSlice> for CompactSlice {
    fn from(ProvenSlice { proof, bytes }: ProvenSlice) -> Self {
        Self {
            proof,
            expanded_length: bytes.len() as u32,
            bytes,
        }
    }
}

impl CompactSlice {
    /// Returns the slice of `block` for `destination`, if it is not empty.
    pub(crate) fn from_block<A: Application>(
        block: &Block<A::Executor>,
        destination: ShardId,
    ) -> Option<Self> {
        let slice = block.diff.get_slice(destination)?;
        let encoding = slice.as_bytes();
        let compact = A::compress_slice(block, slice).filter(|bytes| bytes.len() < encoding.len());
        Some(Self {
            proof: block.diff.prove_slice(destination)?,
            expanded_length: encoding.len() as u32,
            bytes: compact.unwrap_or_else(|| encoding.clone()).into(),
        })
    }

    /// Returns the slice if it is the one for `destination` of the block with `header`.
    pub(crate) fn verify<A: Application>(
        self,
        chain_id: &Hash,
        header: &Header,
        destination: ShardId,
        peer: NodeId,
    ) -> Option<Slice> {
        let (bytes, length) = (Bytes::from(self.bytes), self.expanded_length as usize);
        let encoding = match bytes.len() < length {
            true => A::expand_slice(chain_id, &bytes, length.min(MAX_EXPANDED_SLICE_BYTES)).ok(),
            false => Some(bytes),
        };
        let encoding = encoding.filter(|bytes| self.proof.verify(header, destination, bytes));
        if encoding.is_none() {
            tracing::warn!(
                shard = destination.0,
                source_shard = header.shard.0,
                source_height = header.height,
                peer = peer.0,
                "refused a slice that does not match its header"
            );
        }
        Slice::decode(encoding?).ok()
    }
}

/// A message of [`Channel::Failover`](rubicon_network::Channel::Failover).
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FailoverMessage {
    /// The subject.
    pub fault: OwnerFault,
    /// A verifier's vote. Without one, this is a standby's request.
    pub vote: Option<Vote>,
}
