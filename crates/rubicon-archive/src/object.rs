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
    /// Durably creates an object with the encoded `T` in `bytes`. Returns `false`, and changes
    /// nothing, if an intact one exists. A damaged one is copied below `damaged/`, and replaced.
    pub(crate) async fn create_or_repair_object<T: BorshDeserialize>(
        &self,
        name: &str,
        bytes: Bytes,
    ) -> Result<bool> {
        if self.create_object(name, bytes.clone()).await? {
            return Ok(true);
        }
        let reason = match self.get_object(name).await {
            Ok(Some(stored)) => {
                let Some(reason) = decode_object::<T>(&stored).err() else {
                    return Ok(false);
                };
                self.create_object(&format!("damaged/{name}"), stored)
                    .await?;
                reason
            }
            Ok(None) => {
                let reason = format!("{name} can be neither created nor read");
                return Err(ArchiveError::Unavailable(reason));
            }
            Err(ArchiveError::Invalid { reason, .. }) => reason,
            Err(error) => return Err(error),
        };
        tracing::error!(name, reason, "replacing a damaged archive object");
        self.replace_object(name, bytes).await?;
        Ok(true)
    }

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
