//! Finds the sizes of gRPC messages from their headers, before their contents have arrived.

/// A compression flag and a big-endian length.
pub const MESSAGE_HEADER_BYTES: usize = 5;

/// Finds the boundaries of gRPC messages.
#[derive(Default)]
pub struct MessageParser {
    header: Vec<u8>,
    /// What the current message still lacks.
    pub remaining_bytes: usize,
    /// The largest size that a header has declared.
    pub max_message_bytes: usize,
}

impl MessageParser {
    /// Returns whether `bytes` completes a message.
    pub fn parse_bytes(&mut self, mut bytes: &[u8]) -> bool {
        let mut has_completed = false;
        while let [first, ..] = bytes {
            let count = self.remaining_bytes.clamp(1, bytes.len());
            match self.remaining_bytes {
                0 => self.header.push(*first),
                _ => self.remaining_bytes -= count,
            }
            if let Ok([_, length @ ..]) = <[u8; MESSAGE_HEADER_BYTES]>::try_from(&self.header[..]) {
                self.header.clear();
                self.remaining_bytes = u32::from_be_bytes(length) as usize;
                self.max_message_bytes = self.max_message_bytes.max(self.remaining_bytes);
            }
            bytes = &bytes[count..];
            has_completed |= self.is_at_boundary();
        }
        has_completed
    }

    /// Whether no message is incomplete.
    pub fn is_at_boundary(&self) -> bool {
        self.header.is_empty() && self.remaining_bytes == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn boundaries_are_found_at_any_chunk_size() {
        let bytes = [&[0, 0, 0, 0, 3, 7, 7, 7][..], &[0; 5], &[0, 0, 0, 1, 0, 7]].concat();
        for chunk_bytes in 1..=bytes.len() {
            let (mut parser, mut end) = (MessageParser::default(), 0);
            for chunk in bytes.chunks(chunk_bytes) {
                let offsets = end + 1..=end + chunk.len();
                end += chunk.len();
                assert_eq!(
                    parser.parse_bytes(chunk),
                    offsets.contains(&8) || offsets.contains(&13)
                );
                assert_eq!(parser.is_at_boundary(), end == 8 || end == 13);
            }
            assert_eq!(
                (parser.max_message_bytes, parser.remaining_bytes),
                (256, 255)
            );
        }
    }
}
