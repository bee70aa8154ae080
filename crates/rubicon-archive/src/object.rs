//! The container of every object: `version:u8(1) zstd(borsh(value))`, with zstd's checksum.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rubicon_types::{decode, encode};

use crate::{Archive, ArchiveError, Result};

const FORMAT_VERSION: u8 = 1;
const COMPRESSION_LEVEL: i32 = 1;
/// The limit on an object's content, which bounds the memory that a damaged one can take.
pub(crate) const MAX_OBJECT_BYTES: u64 = 4 << 30;

pub(crate) fn encode_object(value: &(impl BorshSerialize + ?Sized)) -> Bytes {
    let compress = || -> io::Result<Vec<u8>> {
        let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
        compressor.include_checksum(true)?;
        compressor.compress(&encode(value))
    };
    let frame = compress().expect("compressing in memory cannot fail");
    [&[FORMAT_VERSION], &frame[..]].concat().into()
}

pub(crate) fn decode_object<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, String> {
    let Some((&FORMAT_VERSION, frame)) = bytes.split_first() else {
        return Err(format!(
            "its format version is {:?}; expected {FORMAT_VERSION}",
            bytes.first()
        ));
    };
    let mut content = Vec::with_capacity(2 * frame.len());
    zstd::Decoder::with_buffer(frame)
        .and_then(|decoder| decoder.take(MAX_OBJECT_BYTES).read_to_end(&mut content))
        .map_err(|error| error.to_string())?;
    decode(&content).map_err(|error| error.to_string())
}

impl Archive {
    /// Reads and decodes an object. Returns `None` if it does not exist.
    pub(crate) async fn read_value<T: BorshDeserialize>(&self, name: &str) -> Result<Option<T>> {
        let value = self
            .get_object(name)
            .await?
            .map(|bytes| decode_object(&bytes));
        value
            .transpose()
            .map_err(|reason| ArchiveError::new_invalid(format!("archive object {name}"), reason))
    }
}
