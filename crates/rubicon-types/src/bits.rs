//! Bit streams, and a code for columns of numbers of similar magnitude. Bits are in little-endian order.

/// Appends bits to a buffer.
#[derive(Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    /// The last `pending_count` bits, fewer than 64.
    pending: u64,
    pending_count: u32,
}

impl BitWriter {
    /// Appends the low `bit_count` bits of `value`, at most 64.
    #[inline]
    pub fn write_bits(&mut self, value: u64, bit_count: u32) {
        let bits = u128::from(keep_low_bits(value, bit_count)) << self.pending_count;
        self.pending |= bits as u64;
        self.pending_count += bit_count;
        if self.pending_count >= u64::BITS {
            self.bytes.extend_from_slice(&self.pending.to_le_bytes());
            self.pending = (bits >> u64::BITS) as u64;
            self.pending_count -= u64::BITS;
        }
    }

    /// Appends one bit.
    #[inline]
    pub fn write_flag(&mut self, is_set: bool) {
        self.write_bits(is_set.into(), 1);
    }

    /// Pads the last byte with zeros.
    pub fn into_bytes(mut self) -> Vec<u8> {
        let byte_count = self.pending_count.div_ceil(8) as usize;
        (self.bytes).extend_from_slice(&self.pending.to_le_bytes()[..byte_count]);
        self.bytes
    }
}

/// The bits that one load of a word gives at any offset.
const PEEKED_BITS: u32 = 57;

/// Reads what a [`BitWriter`] wrote. Beyond the end it reads zeros, so check [`Self::is_at_end`] last.
pub struct BitReader<'a> {
    bytes: &'a [u8],
    bit_offset: usize,
}

impl<'a> BitReader<'a> {
    /// Starts at the first bit of `bytes`.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            bit_offset: 0,
        }
    }

    /// At least the next [`PEEKED_BITS`] bits.
    #[inline(always)]
    fn peek_bits(&self) -> u64 {
        let offset = self.bit_offset / 8;
        let word = match self.bytes.get(offset..offset + 8) {
            Some(bytes) => u64::from_le_bytes(bytes.try_into().expect("the range has 8 bytes")),
            None => pad_word(self.bytes, offset),
        };
        word >> (self.bit_offset % 8)
    }

    /// Reads `bit_count` bits, at most 64.
    #[inline(always)]
    pub fn read_bits(&mut self, bit_count: u32) -> u64 {
        let mut bits = self.peek_bits();
        if bit_count > PEEKED_BITS {
            bits = peek_word(self.bytes, self.bit_offset);
        }
        self.bit_offset += bit_count as usize;
        keep_low_bits(bits, bit_count)
    }

    /// Reads one bit.
    #[inline(always)]
    pub fn read_flag(&mut self) -> bool {
        self.read_bits(1) != 0
    }

    /// Whether the reads have ended in the last byte.
    pub fn is_at_end(&self) -> bool {
        self.bit_offset.div_ceil(8) == self.bytes.len()
    }
}

/// The 8 bytes from `offset`, with zeros beyond the end.
#[cold]
fn pad_word(bytes: &[u8], offset: usize) -> u64 {
    let get_byte = |index| bytes.get(offset + index).copied().unwrap_or(0);
    u64::from_le_bytes(std::array::from_fn(get_byte))
}

/// The 64 bits from `bit_offset`.
#[cold]
fn peek_word(bytes: &[u8], bit_offset: usize) -> u64 {
    let [low, high] = [0, 8].map(|offset| u128::from(pad_word(bytes, bit_offset / 8 + offset)));
    ((high << 64 | low) >> (bit_offset % 8)) as u64
}

#[inline(always)]
fn keep_low_bits(value: u64, bit_count: u32) -> u64 {
    value & !u64::MAX.unbounded_shl(bit_count)
}

/// An adaptive Elias gamma code. Let `k` be the recent mean of the values' lengths in bits. A value that
/// is `n` bits longer takes `n` zeros, a one, and its bits without the leading one. If `n` is not
/// positive, it takes a one and `k` bits.
#[derive(Clone, Copy, Default)]
pub struct NumberCode {
    /// Four times the mean, in which each new value has a weight of a quarter.
    length_sum: u32,
}

impl NumberCode {
    /// Appends `value`.
    #[inline]
    pub fn write_number(&mut self, writer: &mut BitWriter, value: u64) {
        let base_length = self.add_value(value);
        let excess_length = count_bits(value).saturating_sub(base_length);
        writer.write_bits(0, excess_length);
        writer.write_flag(true);
        writer.write_bits(value, base_length + excess_length.saturating_sub(1));
    }

    /// Reads a value that [`Self::write_number`] wrote after the same earlier values.
    #[inline(always)]
    pub fn read_number(&mut self, reader: &mut BitReader<'_>) -> u64 {
        let bits = reader.peek_bits();
        let excess_length = bits.trailing_zeros();
        let bit_count = self.length_sum / 4 + excess_length.saturating_sub(1);
        let value = if excess_length + bit_count < PEEKED_BITS {
            reader.bit_offset += (excess_length + 1 + bit_count) as usize;
            let leading_bit = u64::from(excess_length > 0) << bit_count;
            bits >> (excess_length + 1) & ((1 << bit_count) - 1) | leading_bit
        } else {
            let excess_length = peek_word(reader.bytes, reader.bit_offset).trailing_zeros();
            reader.bit_offset += excess_length as usize + 1;
            let bit_count = (self.length_sum / 4 + excess_length.saturating_sub(1)).min(u64::BITS);
            reader.read_bits(bit_count) | u64::from(excess_length > 0).unbounded_shl(bit_count)
        };
        self.add_value(value);
        value
    }

    /// Returns the mean before `value`, at most 64.
    #[inline(always)]
    fn add_value(&mut self, value: u64) -> u32 {
        let mean_length = self.length_sum / 4;
        self.length_sum = self.length_sum - mean_length + count_bits(value);
        mean_length
    }
}

/// The length of `value` without its leading zeros.
#[inline(always)]
pub fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    fn encode_numbers(values: &[u64]) -> Vec<u8> {
        let (mut writer, mut code) = (BitWriter::default(), NumberCode::default());
        (values.iter()).for_each(|&value| code.write_number(&mut writer, value));
        writer.into_bytes()
    }

    #[test]
    fn numbers_of_every_length_round_trip_after_runs_of_every_length() {
        let edges =
            (0..=64).flat_map(|shift| [1u64.unbounded_shl(shift), u64::MAX.unbounded_shr(shift)]);
        for earlier_value in edges.clone() {
            for value in edges.clone() {
                let values = [&[earlier_value; 30][..], &[value, 1]].concat();
                let bytes = encode_numbers(&values);
                let (mut reader, mut code) = (BitReader::new(&bytes), NumberCode::default());
                let decoded = Vec::from_iter(values.iter().map(|_| code.read_number(&mut reader)));
                assert_eq!((decoded, reader.is_at_end()), (values, true));
            }
        }
    }

    #[test]
    fn uniform_numbers_take_at_most_one_and_a_half_bits_above_their_entropy() {
        let mut random = StdRng::seed_from_u64(1);
        for limit in [1, 100, 78_125, 1_000_000, 1 << 40] {
            let values = Vec::from_iter((0..1000).map(|_| random.random_range(0..limit)));
            let bits_per_value = encode_numbers(&values).len() as f64 * 8.0 / 1000.0;
            assert!(
                bits_per_value < (limit as f64).log2() + 1.5,
                "values below {limit} take {bits_per_value} bits"
            );
        }
    }

    #[test]
    fn read_beyond_the_end_is_detected() {
        let mut reader = BitReader::new(&[0xff]);
        assert_eq!((reader.read_bits(3), reader.is_at_end()), (7, true));
        assert_eq!((reader.read_bits(64), reader.is_at_end()), (31, false));
        NumberCode::default().read_number(&mut reader);
        assert!(!reader.is_at_end());
    }
}
