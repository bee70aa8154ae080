//! Decodes hexadecimal digits with a table. The `hex` crate branches on each, which random digits mispredict.

use hex::{FromHex, FromHexError};
use serde::Deserializer;

const DIGIT_VALUES: [u8; 256] = create_value_table(&[b"0123456789abcdef", b"0123456789ABCDEF"]);

/// Maps each character of `alphabets` to its index there, and any other byte to `u8::MAX`.
pub(crate) const fn create_value_table<const N: usize>(alphabets: &[&[u8; N]]) -> [u8; 256] {
    let (mut values, mut index) = ([u8::MAX; 256], 0);
    while index < N * alphabets.len() {
        values[alphabets[index / N][index % N] as usize] = (index % N) as u8;
        index += 1;
    }
    values
}

/// `N` bytes, with the same accepted text and the same errors as `[u8; N]`.
pub(crate) struct HexArray<const N: usize>(pub [u8; N]);

impl<const N: usize> FromHex for HexArray<N> {
    type Error = FromHexError;

    fn from_hex<T: AsRef<[u8]>>(text: T) -> Result<Self, FromHexError> {
        let (text, mut bytes, mut all_values) = (text.as_ref(), [0; N], 0);
        for (byte, pair) in bytes.iter_mut().zip(text.as_chunks::<2>().0) {
            let [high, low] = pair.map(|digit| DIGIT_VALUES[usize::from(digit)]);
            all_values |= high | low;
            *byte = high << 4 | low;
        }
        if text.len() != 2 * N || all_values == u8::MAX {
            hex::decode_to_slice(text, &mut bytes)?;
        }
        Ok(Self(bytes))
    }
}

pub(crate) fn deserialize_array<'de, D: Deserializer<'de>, const N: usize>(
    deserializer: D,
) -> Result<[u8; N], D::Error> {
    hex::deserialize(deserializer).map(|HexArray(bytes)| bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_equal_those_of_the_hex_crate() {
        for [first, second] in (0..=u16::MAX).map(u16::to_le_bytes) {
            let text = [b'7', first, second, b'F', b'0', b'a'];
            for text in (0..=text.len()).map(|length| &text[..length]) {
                let bytes = HexArray::from_hex(text).map(|HexArray(bytes)| bytes);
                assert_eq!(bytes, <[u8; 2]>::from_hex(text), "{text:?}");
            }
        }
    }
}
