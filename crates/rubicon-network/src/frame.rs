//! Frames: the messages of a connection, packed into or split across records.
//!
//! A frame is a [`FrameHeader`] and a body. A record never splits a header.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};

use crate::send_progress::SendProgress;
use crate::transport::{MAX_RECORD_BYTES, RECORD_TRAILER_BYTES, create_invalid_data_error};
use crate::{Channel, Lane};

const HEADER_BYTES: usize = 18;
/// The epoch of a process that has not called [`crate::Network::set_epoch`]. It matches every epoch.
pub(crate) const UNKNOWN_EPOCH: u32 = u32::MAX;
/// The maximum length of a multicast envelope, which is not counted as payload.
const MAX_PREFIX_BYTES: usize = 256 << 10;

/// The most that is allocated for a body on its header's word alone.
const MAX_INITIAL_BODY_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum FrameKind {
    Message,
    Request,
    Response,
    Refusal,
    /// A request to deliver a multicast and forward it to the recipient's group.
    Relay,
    /// A multicast that a relay has forwarded.
    Forward,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct FrameHeader {
    kind: FrameKind,
    channel: Channel,
    epoch: u32,
    request_id: u64,
    body_bytes: u32,
}

/// The body is `prefix` followed by `payload`. Received frames have an empty `prefix`.
#[derive(Clone, Debug)]
pub(crate) struct Frame {
    pub(crate) kind: FrameKind,
    pub(crate) channel: Channel,
    /// The epoch of the origin of a [`FrameKind::Message`].
    pub(crate) epoch: u32,
    pub(crate) request_id: u64,
    pub(crate) prefix: Bytes,
    pub(crate) payload: Bytes,
    /// Present in the origin's copies of a measured multicast.
    pub(crate) progress: Option<SendProgress>,
}

impl Frame {
    pub(crate) fn new(kind: FrameKind, channel: Channel, payload: Bytes) -> Self {
        Self {
            kind,
            channel,
            epoch: UNKNOWN_EPOCH,
            request_id: 0,
            prefix: Bytes::new(),
            payload,
            progress: None,
        }
    }

    pub(crate) fn is_oversized(&self) -> bool {
        let policy = self.channel.get_policy();
        match self.kind {
            FrameKind::Response => self.payload.len() > policy.lane.get_max_message_bytes(),
            // Its payload includes the envelope, and the relay has checked the rest.
            FrameKind::Forward => false,
            _ => self.payload.len() > policy.max_bytes,
        }
    }

    pub(crate) fn get_encoded_length(&self) -> usize {
        HEADER_BYTES + self.prefix.len() + self.payload.len()
    }
}

/// Packs frames into records, and holds the remainder of a frame that did not fit.
#[derive(Default)]
pub(crate) struct FrameEncoder {
    remainder: [Bytes; 2],
    /// That of the frame in `remainder`.
    progress: Option<SendProgress>,
    /// That of each frame whose end is in the last record.
    pub(crate) finished: Vec<SendProgress>,
}

impl FrameEncoder {
    /// Appends to `record` until it is full or `next_frame` returns `None`.
    pub(crate) fn fill_record(
        &mut self,
        record: &mut Vec<u8>,
        mut next_frame: impl FnMut() -> Option<Frame>,
    ) {
        loop {
            for part in &mut self.remainder {
                let byte_count = part.len().min(MAX_RECORD_BYTES - record.len());
                record.reserve(byte_count + RECORD_TRAILER_BYTES);
                record.extend_from_slice(&part.split_to(byte_count));
            }
            let is_finished = self.remainder.iter().all(Bytes::is_empty);
            self.finished.extend(self.progress.take_if(|_| is_finished));
            if record.len() + HEADER_BYTES > MAX_RECORD_BYTES {
                return;
            }
            let Some(frame) = next_frame() else { return };
            let header = FrameHeader {
                kind: frame.kind,
                channel: frame.channel,
                epoch: frame.epoch,
                request_id: frame.request_id,
                body_bytes: (frame.get_encoded_length() - HEADER_BYTES) as u32,
            };
            header.serialize(record).expect("a Vec accepts every write");
            (self.remainder, self.progress) = ([frame.prefix, frame.payload], frame.progress);
        }
    }
}

/// Reassembles frames. Each body gets its own allocation, so it pins no record in memory.
pub(crate) struct FrameDecoder {
    lane: Lane,
    partial_frame: Option<(FrameHeader, Vec<u8>)>,
}

impl FrameDecoder {
    pub(crate) fn new(lane: Lane) -> Self {
        Self {
            lane,
            partial_frame: None,
        }
    }

    /// The bytes received of the unfinished frame, if there is one.
    pub(crate) fn get_unfinished_bytes(&self) -> Option<usize> {
        self.partial_frame.as_ref().map(|(_, body)| body.len())
    }

    /// Consumes `input` up to the end of the next frame. Returns `None` once it is exhausted.
    pub(crate) fn decode_frame(&mut self, input: &mut &[u8]) -> io::Result<Option<Frame>> {
        let (header, mut body) = match self.partial_frame.take() {
            Some(partial_frame) => partial_frame,
            None if input.is_empty() => return Ok(None),
            None => (self.decode_header(input)?, Vec::new()),
        };
        let missing_bytes = header.body_bytes as usize - body.len();
        let byte_count = input.len().min(missing_bytes);
        if body.len() + byte_count > body.capacity() {
            body.reserve_exact(missing_bytes.min(MAX_INITIAL_BODY_BYTES.max(3 * body.len())));
        }
        body.extend_from_slice(&input[..byte_count]);
        input.advance(byte_count);
        if body.len() < header.body_bytes as usize {
            self.partial_frame = Some((header, body));
            return Ok(None);
        }

        Ok(Some(Frame {
            epoch: header.epoch,
            request_id: header.request_id,
            ..Frame::new(header.kind, header.channel, body.into())
        }))
    }

    fn decode_header(&self, input: &mut &[u8]) -> io::Result<FrameHeader> {
        let header = FrameHeader::deserialize(input)?;
        if header.channel.get_lane() != self.lane {
            return Err(create_invalid_data_error(format!(
                "channel {:?} does not use lane {:?}",
                header.channel, self.lane
            )));
        }
        let max_bytes = self.lane.get_max_message_bytes() + MAX_PREFIX_BYTES;
        if header.body_bytes as usize > max_bytes {
            return Err(create_invalid_data_error(format!(
                "frame of {} bytes exceeds the limit of {max_bytes} bytes",
                header.body_bytes
            )));
        }
        Ok(header)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHANNEL: Channel = Channel::Tick;

    #[test]
    fn encoding_matches_golden_bytes() {
        let mut frame = Some(Frame {
            request_id: 9,
            ..Frame::new(FrameKind::Request, CHANNEL, Bytes::from_static(b"ab"))
        });
        let mut record = Vec::new();
        FrameEncoder::default().fill_record(&mut record, || frame.take());
        assert_eq!(
            record,
            b"\x01\x07\xff\xff\xff\xff\x09\0\0\0\0\0\0\0\x02\0\0\0ab"
        );
    }

    #[test]
    fn frames_round_trip_at_every_record_boundary() {
        for first_length in MAX_RECORD_BYTES - 3 * HEADER_BYTES..MAX_RECORD_BYTES + 2 {
            let expected =
                [first_length, 0, 5].map(|length| Bytes::from(vec![length as u8; length]));
            let mut payloads = expected.iter().cloned();
            let mut encoder = FrameEncoder::default();
            let mut decoder = FrameDecoder::new(Lane::Control);
            let mut received = Vec::new();
            for _ in 0..3 {
                let mut record = Vec::new();
                encoder.fill_record(&mut record, || {
                    Some(Frame::new(FrameKind::Message, CHANNEL, payloads.next()?))
                });
                assert!(record.len() <= MAX_RECORD_BYTES);
                let mut input = &record[..];
                while let Some(frame) = decoder.decode_frame(&mut input).unwrap() {
                    received.push(frame.payload);
                }
            }
            assert!(received == expected, "first_length {first_length}");
        }
    }

    #[test]
    fn malformed_headers_are_errors() {
        let unknown_kind = [9; HEADER_BYTES];
        let oversized = [&[0; HEADER_BYTES - 4][..], &[0xff; 4]].concat();
        let [unknown_channel, wrong_lane] = [u8::MAX, Channel::Batch as u8]
            .map(|channel| [&[0, channel][..], &[0; HEADER_BYTES - 2]].concat());
        for mut input in [
            &unknown_kind[..],
            &oversized,
            &unknown_channel,
            &wrong_lane,
            &[0; 3],
        ] {
            let mut decoder = FrameDecoder::new(Lane::Control);
            assert!(decoder.decode_frame(&mut input).is_err());
        }
    }
}
