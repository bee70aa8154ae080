//! A block's outgoing messages, as one slice per destination shard.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use rubicon_types::{Address, ByteReader, DecodeError, Hash, ShardId, ShardSet, merkle};

use crate::{Header, Result};

/// An internal message: `destination:32 lt:u64 payload_length:u8 payload`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message<'a> {
    /// The receiving account.
    pub destination: Address,
    /// The logical time of emission.
    pub lt: u64,
    /// The application's content.
    pub payload: &'a [u8],
}

impl<'a> Message<'a> {
    fn read_from(reader: &mut ByteReader<'a>) -> Result<Self> {
        let (destination, lt) = (Address(*reader.read_array()?), reader.read_u64()?);
        let length = reader.read_u8()?;
        Ok(Self {
            destination,
            lt,
            payload: reader.read_bytes(length.into())?,
        })
    }

    /// Decodes a concatenation of messages.
    pub(crate) fn decode_all(bytes: &'a [u8]) -> Result<Vec<Self>> {
        let mut reader = ByteReader::new(bytes);
        std::iter::from_fn(|| {
            (!reader.remaining().is_empty()).then(|| Self::read_from(&mut reader))
        })
        .collect()
    }

    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.destination.0);
        output.extend_from_slice(&self.lt.to_le_bytes());
        output.push(self.payload.len() as u8);
        output.extend_from_slice(self.payload);
    }
}

/// One block's messages to one shard, in (destination, lt) order. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    bytes: Bytes,
    offsets: Arc<[u32]>,
}

impl Slice {
    /// Decodes a slice that has been, or will be, checked against a header.
    pub fn decode(bytes: Bytes) -> Result<Self> {
        let length = u32::try_from(bytes.len())
            .map_err(|_| DecodeError(format!("a slice has {} bytes", bytes.len())))?;
        let (mut reader, mut offsets) = (ByteReader::new(&bytes), Vec::new());
        while !reader.remaining().is_empty() {
            offsets.push(length - reader.remaining().len() as u32);
            Message::read_from(&mut reader)?;
        }
        let offsets = offsets.into();
        Ok(Self { bytes, offsets })
    }

    /// The encoding.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The number of messages.
    pub fn count_messages(&self) -> usize {
        self.offsets.len()
    }

    /// The message at `index`, if there is one.
    pub fn get_message(&self, index: usize) -> Option<Message<'_>> {
        let bytes = &self.bytes[*self.offsets.get(index)? as usize..];
        Message::read_from(&mut ByteReader::new(bytes)).ok()
    }

    /// The messages in order.
    pub fn iter(&self) -> impl Iterator<Item = Message<'_>> {
        (0..).map_while(|index| self.get_message(index))
    }

    /// The indexes of the messages to `account`.
    pub(crate) fn find_run(&self, account: &Address) -> Range<usize> {
        let get_destination = |offset: &u32| &self.bytes[*offset as usize..][..32];
        let offsets = &self.offsets;
        offsets.partition_point(|offset| get_destination(offset) < &account.0[..])
            ..offsets.partition_point(|offset| get_destination(offset) <= &account.0[..])
    }
}

/// Divides the `messages` that the block with `header` emitted into its non-empty slices, in shard
/// order, and checks them against the header.
pub(crate) fn build_slices(
    header: &Header,
    mut messages: Vec<Message<'_>>,
    shard_count: u8,
) -> Result<Vec<(ShardId, Slice)>> {
    let get_shard = |message: &Message<'_>| message.destination.shard(shard_count);
    messages.sort_by_cached_key(|message| (get_shard(message), message.destination, message.lt));
    let mut slices = Vec::new();
    for run in messages.chunk_by(|left, right| get_shard(left) == get_shard(right)) {
        let mut bytes = Vec::new();
        run.iter().for_each(|message| message.write_to(&mut bytes));
        slices.push((get_shard(&run[0]), Slice::decode(bytes.into())?));
    }
    let destinations = ShardSet::from_iter(slices.iter().map(|(shard, _)| *shard));
    header.check_field("diff_root", header.diff_root, build_tree(&slices).root())?;
    header.check_field("destinations", header.destinations, destinations)?;
    Ok(slices)
}

/// The tree of [`Header::diff_root`].
pub(crate) fn build_tree(slices: &[(ShardId, Slice)]) -> merkle::Tree {
    let hashes = slices.iter().map(|(_, slice)| Hash::of(&slice.bytes));
    merkle::Tree::new(hashes.collect())
}
