//! The encoding of log records.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::Hash;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::file_name::FileName;

/// The largest payload of one record.
pub const MAX_RECORD_BYTES: usize = 1 << 30;

pub(crate) const HEADER_BYTES: usize = 64;
const CHECKSUM_BYTES: usize = size_of::<u64>();
const MAGIC: [u8; 2] = [0xB1, 0xC0];

/// The last record of a sealed segment: the keys and locations of its records, then its own offset.
pub(crate) const INDEX_KIND: u8 = 254;
/// An empty record that states that the first `height` bytes of its segment were durable.
pub(crate) const SYNC_MARKER_KIND: u8 = 255;

/// What a record holds. The store does not interpret keys, and they need not be unique.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct RecordKey {
    /// The record type: 0-15 for consensus, 16-31 for replicas. The store reserves 254 and 255.
    pub kind: u8,
    /// The shard that the record belongs to.
    pub shard: u8,
    /// The block height that the record belongs to.
    pub height: u64,
    /// A hash that identifies the content.
    pub hash: Hash,
}

impl RecordKey {
    pub(crate) fn new_internal(kind: u8, height: u64, chain_id: Hash) -> Self {
        Self {
            kind,
            shard: 0,
            height,
            hash: chain_id,
        }
    }

    pub(crate) fn is_internal(&self) -> bool {
        self.kind >= INDEX_KIND
    }
}

/// Where a record is in the log. Locations are ordered like the appends that returned them.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Location {
    /// The segment number.
    pub segment: u64,
    /// The offset of the record's header in the segment.
    pub offset: u32,
    /// The length of the payload.
    pub length_bytes: u32,
}

impl Location {
    /// Returns the length of the header and the payload.
    pub(crate) fn get_encoded_length(&self) -> usize {
        HEADER_BYTES + self.length_bytes as usize
    }
}

/// Identifies a segment file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentId {
    pub number: u64,
    /// A random seed for the checksums, so that payload bytes cannot pass for a record header.
    pub salt: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct RecordHeader {
    magic: [u8; 2],
    key: RecordKey,
    length_bytes: u32,
    payload_checksum: u64,
}

/// A record whose header is valid.
pub(crate) struct DecodedRecord {
    pub key: RecordKey,
    pub location: Location,
    /// Whether the payload is complete and matches its checksum.
    pub is_intact: bool,
}

impl SegmentId {
    pub fn to_file_name(self) -> String {
        FileName::Segment(self).to_string()
    }

    /// Binds a checksum to its segment and offset, so that a misdirected write is detected.
    fn compute_checksum(self, offset: u32, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.salt ^ (self.number << 32) ^ u64::from(offset))
    }

    /// Returns the header of the record at `offset`.
    pub fn encode_header(self, offset: u32, key: RecordKey, payload: &[u8]) -> [u8; HEADER_BYTES] {
        let header = RecordHeader {
            magic: MAGIC,
            key,
            length_bytes: payload.len() as u32,
            payload_checksum: self.compute_checksum(offset, payload),
        };
        let mut bytes = [0; HEADER_BYTES];
        let (fields, checksum) = bytes.split_at_mut(HEADER_BYTES - CHECKSUM_BYTES);
        header
            .serialize(&mut &mut *fields)
            .expect("the header fields have a fixed length");
        checksum.copy_from_slice(&self.compute_checksum(offset, fields).to_le_bytes());
        bytes
    }

    /// Decodes the record at the start of `bytes`, which were read from `offset`.
    pub fn decode_record(self, offset: u32, bytes: &[u8]) -> Option<DecodedRecord> {
        let (header, remainder) = bytes.split_at_checked(HEADER_BYTES)?;
        let (fields, checksum) = header.split_at(HEADER_BYTES - CHECKSUM_BYTES);
        if !fields.starts_with(&MAGIC)
            || checksum != self.compute_checksum(offset, fields).to_le_bytes()
        {
            return None;
        }
        let RecordHeader {
            key,
            length_bytes,
            payload_checksum,
            ..
        } = borsh::from_slice(fields).ok()?;
        let is_intact = remainder
            .get(..length_bytes as usize)
            .is_some_and(|payload| self.compute_checksum(offset, payload) == payload_checksum);
        let location = Location {
            segment: self.number,
            offset,
            length_bytes,
        };
        Some(DecodedRecord {
            key,
            location,
            is_intact,
        })
    }
}

/// The payload of an index record.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentIndex {
    pub records: Vec<(RecordKey, Location)>,
    /// The offset of the index record. It is the last field, and thus the end of the file.
    pub index_offset: u32,
}
