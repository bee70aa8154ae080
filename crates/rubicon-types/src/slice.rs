//! Queue diffs: a block's outgoing messages, as one slice per destination shard.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    Address, ByteReader, DecodeError, Hash, Header, QueueKey, ShardId, ShardSet,
    batch_hash::hash_inputs, merkle,
};

/// The maximum size of an internal message's payload.
pub const MAX_PAYLOAD_BYTES: usize = 255;

/// An internal message: `destination:32 lt:u64 payload_length:u8 payload`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message<'a> {
    /// The receiving account.
    pub destination: Address,
    /// The logical time of emission, unique within the source shard.
    pub lt: u64,
    /// Executor-defined content, at most [`MAX_PAYLOAD_BYTES`].
    pub payload: &'a [u8],
}

impl<'a> Message<'a> {
    /// The size of the encoding without the payload.
    pub const FRAMING_BYTES: usize = 41;

    /// The message at the start of `bytes`, which [`read_from`](Self::read_from) must accept.
    #[inline(always)]
    pub fn from_validated(bytes: &'a [u8]) -> Self {
        let (framing, rest) = bytes.split_at(Self::FRAMING_BYTES);
        Self {
            destination: Address(framing[..32].try_into().expect("the length is 32")),
            lt: u64::from_le_bytes(framing[32..40].try_into().expect("the length is 8")),
            payload: &rest[..framing[40].into()],
        }
    }

    /// Appends the encoding to `output`.
    #[inline(always)]
    pub fn write_to(&self, output: &mut Vec<u8>) {
        output.reserve(Self::FRAMING_BYTES + self.payload.len());
        output.extend_from_slice(&self.destination.0);
        output.extend_from_slice(&self.lt.to_le_bytes());
        output.push(u8::try_from(self.payload.len()).expect("payload exceeds MAX_PAYLOAD_BYTES"));
        output.extend_from_slice(self.payload);
    }

    /// Reads one message.
    #[inline]
    pub fn read_from(reader: &mut ByteReader<'a>) -> Result<Self, DecodeError> {
        let payload_length = reader.remaining().get(Self::FRAMING_BYTES - 1).copied();
        let length = Self::FRAMING_BYTES + usize::from(payload_length.unwrap_or(0));
        reader.read_bytes(length).map(Self::from_validated)
    }
}

/// One block's messages to one shard, concatenated in (destination, lt) order. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Slice {
    bytes: Bytes,
    offsets: Arc<[u32]>,
    /// Known for the slices of a [`QueueDiff`], and their later clones.
    hash: Option<Hash>,
}

impl PartialEq for Slice {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Slice {}

impl Slice {
    /// Decodes a slice, checking its framing and order.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let total =
            u32::try_from(bytes.len()).map_err(|_| DecodeError("slice exceeds 4 GiB".into()))?;
        let mut reader = ByteReader::new(&bytes);
        let mut offsets = Vec::new();
        let mut previous = None;
        while !reader.remaining().is_empty() {
            offsets.push(total - reader.remaining().len() as u32);
            let message = Message::read_from(&mut reader)?;
            let key = Some((message.destination, message.lt));
            if key <= previous {
                return Err(DecodeError(format!(
                    "slice message {} is out of order",
                    offsets.len() - 1
                )));
            }
            previous = key;
        }
        Ok(Self {
            bytes,
            offsets: offsets.into(),
            hash: None,
        })
    }

    /// Writes a slice over `buffer`. Each of `encodings` must start with a valid message, and those must be in order.
    #[inline]
    pub fn from_encodings<'a>(
        mut buffer: Vec<u8>,
        encodings: impl Iterator<Item = &'a [u8]>,
    ) -> Self {
        buffer.clear();
        let append_message = |bytes: &[u8]| {
            let offset = buffer.len() as u32;
            let length = Message::FRAMING_BYTES + Message::from_validated(bytes).payload.len();
            buffer.extend_from_slice(&bytes[..length]);
            offset
        };
        Self {
            offsets: encodings.map(append_message).collect(),
            bytes: buffer.into(),
            hash: None,
        }
    }

    /// The BLAKE3 hash of the encoding.
    pub fn compute_hash(&self) -> Hash {
        self.hash.unwrap_or_else(|| Hash::of(&self.bytes))
    }

    /// The encoding.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Where each message starts in the encoding.
    #[inline]
    pub fn offsets(&self) -> &[u32] {
        &self.offsets
    }

    /// The number of messages.
    #[inline]
    pub fn len(&self) -> usize {
        self.offsets.len()
    }

    /// Whether the slice has no messages.
    pub fn is_empty(&self) -> bool {
        self.offsets.is_empty()
    }

    /// The encoding from the message at `index` on, which must be below [`len`](Self::len).
    #[inline]
    pub fn get_bytes_from(&self, index: usize) -> &[u8] {
        &self.bytes[self.offsets[index] as usize..]
    }

    /// The message at `index`, which must be below [`len`](Self::len).
    #[inline]
    pub fn get_message(&self, index: usize) -> Message<'_> {
        Message::from_validated(self.get_bytes_from(index))
    }

    /// The destination of the message at `index`, which must be below [`len`](Self::len).
    #[inline]
    pub fn get_destination(&self, index: usize) -> &[u8; 32] {
        self.get_bytes_from(index)
            .first_chunk()
            .expect("the framing was validated")
    }

    /// The messages in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Message<'_>> {
        (0..self.len()).map(|index| self.get_message(index))
    }

    /// The indexes of the messages to `account`, by binary search.
    pub fn find_run(&self, account: &Address) -> Range<usize> {
        let get_destination = |offset: u32| &self.bytes[offset as usize..][..32];
        let start = self
            .offsets
            .partition_point(|&offset| get_destination(offset) < &account.0[..]);
        start
            ..start
                + self.offsets[start..]
                    .partition_point(|&offset| get_destination(offset) == account.0)
    }
}

/// The part of [`Header::groups_hash`] that has the content of a block's inbound `messages`: for each source
/// slice in key order, the hash of those of its messages. So a replica hashes no slice again that it runs whole.
pub fn hash_inbound_messages(mut messages: Vec<(QueueKey, Message<'_>)>) -> Vec<u8> {
    messages.sort_unstable_by_key(|(key, _)| *key);
    let get_source = |key: &QueueKey| (key.master_height, key.source_shard, key.source_height);
    let (mut hashes, mut bytes) = (Vec::new(), Vec::new());
    for messages in messages.chunk_by(|left, right| get_source(&left.0) == get_source(&right.0)) {
        bytes.clear();
        (messages.iter()).for_each(|(_, message)| message.write_to(&mut bytes));
        hashes.extend(Hash::of(&bytes).0);
    }
    hashes
}

/// Builds a [`Slice`] from messages that are already in order.
#[derive(Debug, Default)]
pub struct SliceBuilder {
    bytes: Vec<u8>,
    offsets: Vec<u32>,
}

impl SliceBuilder {
    /// Reserves space for `message_count` messages with `payload_bytes` of payload in total.
    pub fn with_capacity(message_count: usize, payload_bytes: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(message_count * Message::FRAMING_BYTES + payload_bytes),
            offsets: Vec::with_capacity(message_count),
        }
    }

    /// Appends `message`, which must follow the previous one in (destination, lt) order.
    #[inline]
    pub fn push(&mut self, message: Message<'_>) {
        self.offsets.push(self.bytes.len() as u32);
        message.write_to(&mut self.bytes);
    }

    /// Returns the slice.
    pub fn finish(self) -> Slice {
        Slice {
            bytes: self.bytes.into(),
            offsets: self.offsets.into(),
            hash: None,
        }
    }
}

/// A block's non-empty slices. The root is the Merkle root of their BLAKE3 hashes, in shard order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct QueueDiff {
    destinations: ShardSet,
    slices: Vec<Slice>,
    tree: merkle::Tree,
}

impl QueueDiff {
    /// Hashes `slices`, which must be in ascending shard order. Empty slices are left out.
    pub fn new(slices: impl IntoIterator<Item = (ShardId, Slice)>) -> Self {
        let (shards, mut slices): (Vec<ShardId>, Vec<Slice>) = slices
            .into_iter()
            .filter(|(_, slice)| !slice.is_empty())
            .unzip();
        assert!(
            shards.is_sorted_by(|left, right| left < right),
            "slices are not in shard order"
        );
        let encodings = Vec::from_iter(slices.iter().map(|slice| &slice.bytes[..]));
        let tree = merkle::Tree::new(hash_inputs(&encodings));
        (slices.iter_mut().zip(tree.leaves())).for_each(|(slice, hash)| slice.hash = Some(*hash));
        Self {
            destinations: shards.into_iter().collect(),
            slices,
            tree,
        }
    }

    /// The value of [`Header::diff_root`].
    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    /// The value of [`Header::destinations`].
    pub fn destinations(&self) -> ShardSet {
        self.destinations
    }

    /// The slice for `destination`, unless it is empty.
    pub fn get_slice(&self, destination: ShardId) -> Option<&Slice> {
        Some(&self.slices[self.destinations.find_index(destination)?])
    }

    /// The proof of the slice for `destination`, unless it is empty.
    pub fn prove_slice(&self, destination: ShardId) -> Option<SliceProof> {
        Some(SliceProof(
            self.tree
                .prove_leaf(self.destinations.find_index(destination)?),
        ))
    }

    /// The non-empty slices in shard order.
    pub fn iter(&self) -> impl Iterator<Item = (ShardId, &Slice)> {
        self.destinations.iter().zip(&self.slices)
    }
}

/// The Merkle path from a slice to its block's [`Header::diff_root`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SliceProof(pub Vec<Hash>);

impl SliceProof {
    /// Whether `slice_bytes` is the slice for `destination` of the block with `header`.
    #[must_use]
    pub fn verify(&self, header: &Header, destination: ShardId, slice_bytes: &[u8]) -> bool {
        header
            .destinations
            .find_index(destination)
            .is_some_and(|index| {
                let leaf_count = header.destinations.len() as u64;
                merkle::verify_proof(
                    &header.diff_root,
                    leaf_count,
                    index as u64,
                    Hash::of(slice_bytes),
                    &self.0,
                )
            })
    }
}
