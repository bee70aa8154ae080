//! Shard blocks as they are sent and archived: `record_length:u32 record external*`.
//!
//! An *idle* block executes nothing and leaves no open range. Its header determines all of it, so
//! it is neither sent nor archived.

use bytes::Bytes;
use rubicon_engine::{Application, Block, EngineOf};
use rubicon_types::{ByteReader, Hash, Header, ProcessingPosition, ShardId};

use crate::{
    ArchiveError, Result, legacy,
    stream::{EntryStatus, StreamObject},
};

/// The body of a commit record that counts no emitted message, bounce or changed account.
pub(crate) const IDLE_BODY: [u8; 3] = [0; 3];

pub(crate) fn format_block_stream(shard: ShardId) -> String {
    format!("shard-{shard}/blocks")
}

/// Whether `header` determines its whole block, which then needs no storage.
pub fn is_idle(header: &Header) -> bool {
    if header.format.is_old() {
        return legacy::encode_idle_block(header).is_some();
    }
    header.external_count == 0
        && header.internal_count == 0
        && header.record_hash == Hash::of(&IDLE_BODY)
        && header.position_hash == derive_idle_position(header).hash()
}

/// The position after the block with `header`, if it leaves no open range.
pub(crate) fn derive_idle_position(header: &Header) -> ProcessingPosition {
    ProcessingPosition {
        read_to: header.progress.executed_to,
        ..ProcessingPosition::default()
    }
}

/// The encoding of the idle block with `header`.
pub(crate) fn encode_idle_block(header: &Header) -> Bytes {
    if let Some(bytes) = legacy::encode_idle_block(header) {
        return bytes;
    }
    let mut record = header.encode_prefix(&derive_idle_position(header));
    record.extend(IDLE_BODY);
    rubicon_types::encode(&record).into()
}

/// The block with `header`, if it is idle and has the current format.
pub fn derive_idle_block<A: Application>(
    chain_id: &Hash,
    engine: &EngineOf<A>,
    header: &Header,
) -> Result<Option<Block<A::Executor>>> {
    let decode = || decode_block::<A>(chain_id, engine, header, &encode_idle_block(header));
    (!header.format.is_old() && is_idle(header))
        .then(decode)
        .transpose()
}

/// Whether the encoded block `bytes` starts with `header`.
pub(crate) fn has_header(bytes: &[u8], header: &Header) -> bool {
    // It follows `record_length:u32` and the record's format version.
    const HEADER_OFFSET: usize = 5;
    (bytes.get(HEADER_OFFSET..))
        .is_some_and(|rest| rest.starts_with(&rubicon_types::encode(header)))
}

/// Decodes untrusted `bytes`, and checks that they are the block with `header`.
pub(crate) fn decode_block<A: Application>(
    chain_id: &Hash,
    engine: &EngineOf<A>,
    header: &Header,
    bytes: &Bytes,
) -> Result<Block<A::Executor>> {
    let decode = || -> Result<_, Box<dyn std::error::Error>> {
        // Decoding can allocate many times the size of `bytes`, so the header is compared first.
        if !has_header(bytes, header) {
            return Err(format!("its header does not have the hash {}", header.hash()).into());
        }
        let mut reader = ByteReader::new(bytes);
        let record_length = reader.read_u32()?;
        let record = bytes.slice_ref(reader.read_bytes(record_length as usize)?);
        let externals = A::decode_externals(chain_id, bytes.slice_ref(reader.remaining()))?;
        Ok(engine.decode_block(record, externals)?)
    };
    decode().map_err(|error| ArchiveError::new_invalid(describe_block(header), error))
}

pub(crate) fn describe_block(header: &Header) -> String {
    format!("block {} of shard {}", header.height, header.shard)
}

/// The encoded blocks or traces of one object, each with its height, ascending. An object of
/// version 0.5.0 has an empty entry for a lost block.
pub(crate) struct ShardObject(Vec<(u64, Bytes)>);

impl ShardObject {
    pub fn get_entry(&self, height: u64) -> Option<&Bytes> {
        let index = self.0.binary_search_by_key(&height, |entry| entry.0).ok()?;
        Some(&self.0[index].1).filter(|bytes| !bytes.is_empty())
    }
}

impl StreamObject for ShardObject {
    type Entry = (u64, Bytes);
    type Stored = Vec<(u64, Vec<u8>)>;

    fn get_height(entry: &Self::Entry) -> u64 {
        entry.0
    }

    fn pack_entries(entries: &[Self::Entry]) -> Self::Stored {
        entries
            .iter()
            .map(|(height, bytes)| (*height, bytes.to_vec()))
            .collect()
    }

    fn unpack_entries(stored: Self::Stored) -> Self {
        Self(
            stored
                .into_iter()
                .map(|(height, bytes)| (height, bytes.into()))
                .collect(),
        )
    }

    fn list_heights(&self) -> Vec<u64> {
        let entries = self.0.iter().filter(|(_, bytes)| !bytes.is_empty());
        entries.map(Self::get_height).collect()
    }

    fn compare_entry(&self, (height, bytes): &Self::Entry) -> EntryStatus {
        match self.get_entry(*height) {
            _ if bytes.is_empty() => EntryStatus::Stored,
            Some(stored) if stored == bytes => EntryStatus::Stored,
            Some(_) => EntryStatus::Conflicting,
            None => EntryStatus::Skipped,
        }
    }
}
