//! LEB128 integers, for commit records and account changes.

use crate::{ByteReader, DecodeError};

/// Appends `value`, seven bits per byte, lowest first.
#[inline(always)]
pub fn write(output: &mut Vec<u8>, mut value: u64) {
    // Lengths up to four bytes vary too much for a loop's branch to be predicted.
    if value < 1 << 28 {
        let (value, length) = (value as u32, (value | 1).ilog2() / 7 + 1);
        let groups = (0..4).fold(0, |groups, index| {
            groups | (value << index) & (0x7f << (8 * index))
        });
        let continuation_bits = 0x0080_8080 >> (8 * (4 - length));
        let end = output.len() + length as usize;
        output.extend_from_slice(&u32::to_le_bytes(groups | continuation_bits));
        return output.truncate(end);
    }
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Reads a value that [`write()`] wrote.
#[inline(always)]
pub fn read(reader: &mut ByteReader<'_>) -> Result<u64, DecodeError> {
    // Up to eight bytes are read without a branch on their number.
    let word =
        (reader.remaining().first_chunk()).map_or(u64::MAX, |&word| u64::from_le_bytes(word));
    let end_bits = !word & 0x8080_8080_8080_8080;
    if end_bits == 0 {
        let mut copy = reader.clone();
        let result = read_bytewise(&mut copy);
        *reader = copy;
        return result;
    }
    reader.read_bytes(end_bits.trailing_zeros() as usize / 8 + 1)?;
    let mut value = word & (end_bits ^ (end_bits - 1));
    value = (value & 0x007f_007f_007f_007f) | (value & 0x7f00_7f00_7f00_7f00) >> 1;
    value = (value & 0x0000_3fff_0000_3fff) | (value & 0x3fff_0000_3fff_0000) >> 2;
    Ok((value & 0x0fff_ffff) | (value >> 32) << 28)
}

#[inline(never)]
fn read_bytewise(reader: &mut ByteReader<'_>) -> Result<u64, DecodeError> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = reader.read_u8()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(DecodeError("varint is longer than 10 bytes".into()))
}

/// The wrapping difference `new - old` in zigzag encoding.
#[inline]
pub fn encode_delta(old: u64, new: u64) -> u64 {
    let delta = new.wrapping_sub(old) as i64;
    ((delta << 1) ^ (delta >> 63)) as u64
}

/// The new value for a result of [`encode_delta`].
#[inline(always)]
pub fn apply_delta(old: u64, zigzag: u64) -> u64 {
    old.wrapping_add((zigzag >> 1) ^ (zigzag & 1).wrapping_neg())
}

/// Appends the result of [`encode_delta`].
#[inline(always)]
pub fn write_delta(output: &mut Vec<u8>, old: u64, new: u64) {
    write(output, encode_delta(old, new));
}

/// Reads a difference that [`write_delta`] wrote, and returns the new value.
#[inline(always)]
pub fn read_delta(reader: &mut ByteReader<'_>, old: u64) -> Result<u64, DecodeError> {
    Ok(apply_delta(old, read(reader)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_around_every_power_of_two_round_trip_in_the_fewest_bytes() {
        for value in
            (0..64).flat_map(|shift| [(1 << shift) - 1, 1 << shift, (u64::MAX / 3) >> shift])
        {
            let mut bytes = Vec::new();
            write(&mut bytes, value);
            let bit_count = (u64::BITS - value.leading_zeros()).max(1);
            assert_eq!(bytes.len() as u32, bit_count.div_ceil(7));
            for rest in [&[][..], &[0; 8], &[0xff; 8]] {
                let input = [&bytes, rest].concat();
                let mut reader = ByteReader::new(&input);
                assert_eq!((read(&mut reader), reader.remaining()), (Ok(value), rest));
            }
        }
    }
}
