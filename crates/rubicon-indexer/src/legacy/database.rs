//! Reads the fjall database of version 0.3.0. Integers in keys are big-endian.
//!
//! ```text
//! keyspace   key                                         value
//! summary    "format"                                    borsh(version:u32(1) chain_id)
//! blocks     shard:u8 height:u64                         borsh(master_height header position)
//! content    master_height:u64                           borsh(FinalMasterBlock)
//!            block 0 0 page:u32                          message{<= 32}
//!            block 1 destination_shard:u8 page:u32       (ordinal:u32 emission_index:u8){<= 1024}
//!
//! block      = master_height:u64 shard:u8 height:u64
//! message    = flags:u8 outcome:u8 lt:delta (external | internal)
//! external   = input_index:varint length:varint payment
//! internal   = master_height:delta source_shard:u8 source_height:delta index_in_slice:varint
//!              [inbound message] [emitted message]
//! ```
//!
//! An internal message usually holds only its queue key, which the source block's *origins* map to
//! the message that emitted it.

use std::{collections::HashMap, path::Path, rc::Rc};

use bytes::Bytes;
use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use rubicon_archive::is_idle;
use rubicon_ledger::{SignedPayment, list_credits};
use rubicon_legacy::master::FinalBlock;
use rubicon_types::{
    ByteReader, Charge, DecodeError, Genesis, Hash, Header, Message, ProcessingPosition, QueueKey,
    ShardId, SourceBlock, TraceWriter, TracedSource, decode, encode, varint,
};

use super::verify_imported_trace;
use crate::{IndexerError, database::verify_manifest};

const FORMAT_VERSION: u32 = 1;
const MESSAGES_PER_PAGE: u32 = 32;
const ORIGINS_PER_PAGE: u32 = 1024;
/// A batch for the archive ends once it has this size.
const BATCH_BYTES: usize = 8 << 20;
const MAX_CACHED_PAGES: usize = 16_384;

const STARTS_GROUP: u8 = 1;
const STARTS_SLOT: u8 = 2;
const IS_INTERNAL: u8 = 4;
const HAS_INBOUND: u8 = 8;
const HAS_EMITTED: u8 = 16;

#[derive(Debug, thiserror::Error)]
pub(super) enum ReadError {
    #[error(transparent)]
    Database(#[from] fjall::Error),
    /// A manifest is damaged or unreadable.
    #[error(transparent)]
    Manifest(#[from] std::io::Error),
    /// A row is missing or malformed.
    #[error(transparent)]
    Row(#[from] DecodeError),
}

type Result<T> = std::result::Result<T, ReadError>;

impl From<ReadError> for IndexerError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Database(fjall::Error::Locked) => Self::Locked,
            other => Self::Migration(other.to_string()),
        }
    }
}

pub(super) struct HistoryDatabase {
    blocks: Keyspace,
    content: Keyspace,
    chain_id: Hash,
    genesis: Genesis,
    _database: Database,
}

impl HistoryDatabase {
    pub fn open(directory: &Path, genesis: &Genesis) -> Result<Self> {
        for entry in directory.join("keyspaces").read_dir()? {
            let path = entry?.path();
            if path.is_dir() {
                verify_manifest(&path)?;
            }
        }
        let (database, chain_id) = (
            Database::builder(directory).open()?,
            genesis.compute_chain_id(),
        );
        // fjall discards a keyspace that has lost its `current` file.
        let open_keyspace = |name: &str| match database.keyspace_exists(name) {
            true => Ok(database.keyspace(name, KeyspaceCreateOptions::default)?),
            false => Result::Err(DecodeError(format!("keyspace {name} is missing")).into()),
        };
        if open_keyspace("summary")?.get("format")?.as_deref()
            != Some(&encode(&(FORMAT_VERSION, chain_id)))
        {
            return Err(DecodeError(format!(
                "expected format version {FORMAT_VERSION} and chain id {chain_id}"
            ))
            .into());
        }
        Ok(Self {
            blocks: open_keyspace("blocks")?,
            content: open_keyspace("content")?,
            chain_id,
            genesis: genesis.clone(),
            _database: database,
        })
    }

    /// One batch of the stored master blocks from `from_height` on.
    pub fn read_master_blocks(&self, mut from_height: u64) -> Result<Vec<FinalBlock>> {
        let (mut blocks, mut batch_bytes) = (Vec::new(), 0);
        while batch_bytes < BATCH_BYTES
            && let Some(row) = self.content.range(from_height.to_be_bytes()..).next()
        {
            let (key, value) = row.into_inner()?;
            from_height = u64::from_be_bytes(*ByteReader::new(&key).read_array()?) + 1;
            if key.len() == size_of::<u64>() {
                blocks.push(decode(&value)?);
                batch_bytes += value.len();
            }
        }
        Ok(blocks)
    }

    /// One batch of the traces of `shard` from `from_height` on. It leaves out idle blocks, and
    /// does not span a missing one.
    pub fn read_traces(&self, shard: ShardId, from_height: u64) -> Result<Vec<(u64, Bytes)>> {
        let encode_key = |height: u64| [&[shard.0][..], &height.to_be_bytes()].concat();
        let (mut traces, mut batch_bytes) = (Vec::new(), 0);
        let mut next_height = from_height;
        for row in self
            .blocks
            .range(encode_key(from_height)..=encode_key(u64::MAX))
        {
            let (master_height, header, position): (u64, Header, _) = decode(&row.value()?)?;
            if batch_bytes >= BATCH_BYTES || (header.height != next_height && !traces.is_empty()) {
                break;
            }
            if !is_idle(&header) {
                match self.read_trace(master_height, &header, &position) {
                    Ok(trace) => {
                        batch_bytes += trace.len();
                        traces.push((header.height, trace));
                    }
                    Err(ReadError::Row(error)) => {
                        tracing::error!(shard = shard.0, header.height, %error, "cannot migrate a block");
                        continue;
                    }
                    Err(error) => return Err(error),
                }
            }
            next_height = header.height + 1;
        }
        Ok(traces)
    }

    /// Rebuilds the trace of the block with `header`, and verifies it.
    fn read_trace(
        &self,
        master_height: u64,
        header: &Header,
        position: &ProcessingPosition,
    ) -> Result<Bytes> {
        let block = SourceBlock {
            master_height,
            shard: header.shard,
            height: header.height,
        };
        let mut pages = PageReader {
            database: self,
            pages: HashMap::new(),
        };
        let mut writer = TraceWriter::new(header, position);
        for page_index in
            0..(header.external_count + header.internal_count).div_ceil(MESSAGES_PER_PAGE)
        {
            for message in pages.read_page(block, page_index)?.iter() {
                pages.write_message(&mut writer, header.shard, message)?;
            }
        }
        Ok(verify_imported_trace(&self.genesis, &self.chain_id, header, writer.finish())?.bytes)
    }

    fn read_content(
        &self,
        block: SourceBlock,
        kind: [u8; 2],
        page_index: u32,
    ) -> Result<Option<Bytes>> {
        let (master_height, height) = (
            block.master_height.to_be_bytes(),
            block.height.to_be_bytes(),
        );
        let key = [
            &master_height[..],
            &[block.shard.0],
            &height,
            &kind,
            &page_index.to_be_bytes(),
        ];
        Ok(self.content.get(key.concat())?.map(Bytes::from_owner))
    }
}

struct StoredMessage {
    flags: u8,
    outcome: u8,
    lt: u64,
    source: StoredSource,
    /// Encoded [`Message`]s.
    emitted: Vec<Vec<u8>>,
}

enum StoredSource {
    External {
        input_index: u32,
        payment: SignedPayment,
    },
    /// `copy` is the collator's unverified encoding, kept if the source block was not stored first.
    Internal {
        key: QueueKey,
        copy: Option<Vec<u8>>,
    },
}

fn encode_message(message: Message<'_>) -> Vec<u8> {
    let mut bytes = Vec::new();
    message.write_to(&mut bytes);
    bytes
}

fn decode_message(bytes: &[u8]) -> Message<'_> {
    Message::read_from(&mut ByteReader::new(bytes)).expect("encode_message wrote it")
}

impl StoredMessage {
    fn read_from(
        reader: &mut ByteReader<'_>,
        chain_id: &Hash,
        block: SourceBlock,
        previous_lt: u64,
    ) -> Result<Self> {
        let (flags, outcome) = (reader.read_u8()?, reader.read_u8()?);
        let lt = varint::read_delta(reader, previous_lt)?;
        let (emitted, source) = if flags & IS_INTERNAL == 0 {
            let (input_index, length) =
                (varint::read(reader)? as u32, varint::read(reader)? as usize);
            let payment = SignedPayment::decode(
                chain_id,
                Bytes::copy_from_slice(reader.read_bytes(length)?),
            )?;
            let credits = list_credits(&payment, outcome).zip(lt.saturating_add(1)..);
            let credits = credits.map(|((destination, credit), lt)| {
                encode_message(Message {
                    destination,
                    lt,
                    payload: &credit.encode(),
                })
            });
            (
                credits.collect(),
                StoredSource::External {
                    input_index,
                    payment,
                },
            )
        } else {
            let key = QueueKey {
                master_height: varint::read_delta(reader, block.master_height)?,
                source_shard: ShardId(reader.read_u8()?),
                source_height: varint::read_delta(reader, block.height)?,
                index_in_slice: varint::read(reader)? as u32,
            };
            let mut read_optional = |flag: u8| {
                (flags & flag != 0)
                    .then(|| Message::read_from(reader).map(encode_message))
                    .transpose()
            };
            let copy = read_optional(HAS_INBOUND)?;
            (
                Vec::from_iter(read_optional(HAS_EMITTED)?),
                StoredSource::Internal { key, copy },
            )
        };
        Ok(Self {
            flags,
            outcome,
            lt,
            source,
            emitted,
        })
    }
}

/// Reads the pages of one block and of its source blocks.
struct PageReader<'a> {
    database: &'a HistoryDatabase,
    pages: HashMap<(SourceBlock, u32), Rc<[StoredMessage]>>,
}

impl PageReader<'_> {
    fn read_page(&mut self, block: SourceBlock, page_index: u32) -> Result<Rc<[StoredMessage]>> {
        if let Some(page) = self.pages.get(&(block, page_index)) {
            return Ok(page.clone());
        }
        let bytes = self.database.read_content(block, [0, 0], page_index)?;
        let bytes = bytes
            .ok_or_else(|| DecodeError(format!("page {page_index} of {block:?} is missing")))?;
        let (mut reader, mut page) = (ByteReader::new(&bytes), Vec::<StoredMessage>::new());
        while !reader.remaining().is_empty() {
            let previous_lt = page.last().map_or(0, |message| message.lt);
            page.push(StoredMessage::read_from(
                &mut reader,
                &self.database.chain_id,
                block,
                previous_lt,
            )?);
        }
        if self.pages.len() >= MAX_CACHED_PAGES {
            self.pages.clear();
        }
        Ok(self
            .pages
            .entry((block, page_index))
            .or_insert(page.into())
            .clone())
    }

    /// The encoded message at `key` of the queue of `shard`, if its source block is stored.
    fn read_inbound(&mut self, shard: ShardId, key: &QueueKey) -> Result<Option<Vec<u8>>> {
        let source = SourceBlock {
            master_height: key.master_height,
            shard: key.source_shard,
            height: key.source_height,
        };
        let origins = self
            .database
            .read_content(source, [1, shard.0], key.index_in_slice / ORIGINS_PER_PAGE)?
            .unwrap_or_default();
        let Some(origin) = origins
            .as_chunks::<5>()
            .0
            .get((key.index_in_slice % ORIGINS_PER_PAGE) as usize)
        else {
            return Ok(None);
        };
        let (ordinal, emission_index): (u32, u8) = decode(origin)?;
        let page = self.read_page(source, ordinal / MESSAGES_PER_PAGE)?;
        let emitter = page.get((ordinal % MESSAGES_PER_PAGE) as usize);
        Ok(emitter.and_then(|emitter| emitter.emitted.get(usize::from(emission_index)).cloned()))
    }

    /// Appends `message`, of a block of `shard`, to its trace.
    fn write_message(
        &mut self,
        writer: &mut TraceWriter,
        shard: ShardId,
        message: &StoredMessage,
    ) -> Result<()> {
        let inbound_bytes;
        let (account, source) = match &message.source {
            StoredSource::External {
                input_index,
                payment,
            } => (
                payment.sender(),
                TracedSource::External {
                    input_index: *input_index,
                    bytes: payment.as_bytes(),
                },
            ),
            StoredSource::Internal { key, copy } => {
                let bytes = self.read_inbound(shard, key)?.or_else(|| copy.clone());
                inbound_bytes = bytes
                    .ok_or_else(|| DecodeError(format!("the source of {key:?} is missing")))?;
                let Message {
                    destination,
                    lt,
                    payload,
                } = decode_message(&inbound_bytes);
                (
                    destination,
                    TracedSource::Internal {
                        key: *key,
                        emitted_lt: lt,
                        payload,
                    },
                )
            }
        };
        if message.flags & STARTS_GROUP != 0 {
            writer.start_group();
        }
        if message.flags & STARTS_SLOT != 0 {
            writer.start_slot(&account);
        }
        let emitted = message.emitted.iter().map(|bytes| decode_message(bytes));
        writer.write_message(
            source,
            message.lt,
            message.outcome,
            Charge::default(),
            emitted,
        );
        Ok(())
    }
}
