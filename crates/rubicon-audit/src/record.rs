//! The record directory: `genesis.json`, and one file of entries per shard.
//!
//! ```text
//! file  = "RUBAUDIT" version:u32 chain_id:32 shard:u8 frame*
//! frame = length:u32 xxh3_64(entry):u64 borsh(entry)
//! ```

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, BufWriter, Read, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
};

use borsh::BorshDeserialize;
use rubicon_types::{BlockTrace, Genesis, Hash, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Entry, ShardPosition};

const MAGIC: [u8; 8] = *b"RUBAUDIT";
const FORMAT_VERSION: u32 = 2;
const GENESIS_FILE_NAME: &str = "genesis.json";
/// The Borsh tag of [`Entry::Block`].
const BLOCK_TAG: u8 = 1;

/// A record's file cannot be written, read or decoded.
#[derive(Debug, thiserror::Error)]
#[error("record file {}: {cause}", path.display())]
pub struct RecordError {
    path: PathBuf,
    cause: io::Error,
}

fn add_path<T>(path: &Path, result: io::Result<T>) -> Result<T, RecordError> {
    result.map_err(|cause| RecordError {
        path: path.to_owned(),
        cause,
    })
}

pub(crate) fn get_shard_path(directory: &Path, shard: ShardId) -> PathBuf {
    directory.join(format!("shard-{:02}.bin", shard.0))
}

pub(crate) fn write_genesis(directory: &Path, genesis: &Genesis) -> Result<(), RecordError> {
    let path = directory.join(GENESIS_FILE_NAME);
    let write = || {
        fs::create_dir_all(directory)?;
        fs::write(&path, serde_json::to_vec_pretty(genesis)?)
    };
    add_path(&path, write())
}

pub(crate) fn read_genesis(directory: &Path) -> Result<Genesis, RecordError> {
    let path = directory.join(GENESIS_FILE_NAME);
    let result =
        fs::read(&path).and_then(|json| Genesis::from_json(&json).map_err(io::Error::other));
    add_path(&path, result)
}

/// Writes one shard's file.
pub(crate) struct RecordWriter {
    path: PathBuf,
    file: BufWriter<File>,
}

impl RecordWriter {
    pub fn create(directory: &Path, chain_id: Hash, shard: ShardId) -> Result<Self, RecordError> {
        let path = get_shard_path(directory, shard);
        let mut file = BufWriter::new(add_path(&path, File::create(&path))?);
        add_path(
            &path,
            borsh::to_writer(&mut file, &(MAGIC, FORMAT_VERSION, chain_id, shard)),
        )?;
        Ok(Self { path, file })
    }

    pub fn write_entry(&mut self, entry: &Entry) -> Result<(), RecordError> {
        let mut write = || {
            let bytes = borsh::to_vec(entry)?;
            let length = u32::try_from(bytes.len()).map_err(io::Error::other)?;
            borsh::to_writer(&mut self.file, &(length, xxh3_64(&bytes)))?;
            self.file.write_all(&bytes)
        };
        add_path(&self.path, write())
    }

    pub fn finish(mut self) -> Result<(), RecordError> {
        add_path(&self.path, self.file.flush())
    }
}

/// Reads one shard's file.
pub(crate) struct RecordReader {
    path: PathBuf,
    file: BufReader<File>,
}

impl RecordReader {
    pub fn open(directory: &Path, chain_id: Hash, shard: ShardId) -> Result<Self, RecordError> {
        let path = get_shard_path(directory, shard);
        let open = || {
            let mut file = BufReader::new(File::open(&path)?);
            let (magic, version, actual_chain_id, actual_shard): ([u8; 8], u32, Hash, ShardId) =
                BorshDeserialize::deserialize_reader(&mut file)?;
            if (magic, version) != (MAGIC, FORMAT_VERSION) {
                return Err(io::Error::other(format!(
                    "expected record format version {FORMAT_VERSION}; the release that wrote a record audits it"
                )));
            }
            if (actual_chain_id, actual_shard) != (chain_id, shard) {
                return Err(io::Error::other(format!(
                    "holds shard {actual_shard} of chain {actual_chain_id}; \
                     expected shard {shard} of chain {chain_id}"
                )));
            }
            Ok(file)
        };
        Ok(Self {
            file: add_path(&path, open())?,
            path,
        })
    }

    /// Returns `None` at the end of the file.
    pub fn read_entry(&mut self) -> Result<Option<Entry>, RecordError> {
        add_path(&self.path, read_entry(&mut self.file))
    }

    /// Returns the position after the last block, skipping over all other entries.
    pub fn find_last_position(mut self) -> Result<Option<ShardPosition>, RecordError> {
        add_path(&self.path, seek_last_block(&mut self.file))?;
        let Some(Entry::Block { trace, .. }) = self.read_entry()? else {
            return Ok(None);
        };
        Ok(BlockTrace::decode(trace).ok().map(
            |BlockTrace {
                 header, position, ..
             }| {
                ShardPosition {
                    shard: header.shard,
                    height: header.height,
                    position,
                }
            },
        ))
    }
}

/// Returns the next frame's length and checksum, or `None` at the end of the file.
fn read_frame_header(file: &mut BufReader<File>) -> io::Result<Option<(u32, u64)>> {
    if file.fill_buf()?.is_empty() {
        return Ok(None);
    }
    BorshDeserialize::deserialize_reader(file).map(Some)
}

fn read_entry(file: &mut BufReader<File>) -> io::Result<Option<Entry>> {
    let Some((length, checksum)) = read_frame_header(file)? else {
        return Ok(None);
    };
    let mut bytes = Vec::new();
    file.take(length.into()).read_to_end(&mut bytes)?;
    if xxh3_64(&bytes) != checksum {
        let end = file.stream_position()?;
        return Err(io::Error::other(format!(
            "the entry before offset {end} is truncated or damaged"
        )));
    }
    borsh::from_slice(&bytes).map(Some)
}

/// Seeks to the last block's frame, or to the end of the file if there is none.
fn seek_last_block(file: &mut BufReader<File>) -> io::Result<()> {
    let mut target = SeekFrom::End(0);
    loop {
        let offset = file.stream_position()?;
        let Some((length, _)) = read_frame_header(file)? else {
            return file.seek(target).map(drop);
        };
        if file.fill_buf()?.first() == Some(&BLOCK_TAG) {
            target = SeekFrom::Start(offset);
        }
        file.seek_relative(length.into())?;
    }
}
