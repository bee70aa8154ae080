//! Compact forms of batches and slices. Each expands to the exact bytes that headers commit to, so
//! no hash, proof or rule depends on them (`journal/decisions/protocol/compact-encodings.md`).

pub(crate) mod batch;
mod fields;
pub(crate) mod slice;

use rubicon_types::{ByteReader, DecodeError, varint};

/// Reads a varint that must fit `T`.
#[inline]
fn read_number<T: TryFrom<u64>>(reader: &mut ByteReader<'_>, name: &str) -> Result<T, DecodeError> {
    convert_number(varint::read(reader)?, name)
}

#[inline]
fn convert_number<T: TryFrom<u64>>(value: u64, name: &str) -> Result<T, DecodeError> {
    T::try_from(value).map_err(|_| DecodeError(format!("{name} {value} is out of range")))
}

/// Reads an index into `dictionary`, and returns that entry.
#[inline]
fn read_entry<T: Copy>(reader: &mut ByteReader<'_>, dictionary: &[T]) -> Result<T, DecodeError> {
    get_entry(dictionary, varint::read(reader)?).copied()
}

#[inline]
fn get_entry<T>(dictionary: &[T], index: u64) -> Result<&T, DecodeError> {
    let entry = usize::try_from(index)
        .ok()
        .and_then(|index| dictionary.get(index));
    entry.ok_or_else(|| {
        let length = dictionary.len();
        DecodeError(format!(
            "dictionary index {index} is not below the length {length}"
        ))
    })
}

#[inline]
fn check_expanded_size(output: &[u8], max_bytes: usize) -> Result<(), DecodeError> {
    if output.len() > max_bytes {
        return Err(DecodeError(format!(
            "the expansion exceeds the limit of {max_bytes} bytes"
        )));
    }
    Ok(())
}
