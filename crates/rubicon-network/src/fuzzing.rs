//! Access to the frame format for the targets in `fuzz/`.

use bytes::Bytes;

use crate::frame::{Frame, FrameDecoder, FrameEncoder, FrameKind};
use crate::{Channel, Lane};

/// Encodes one message that fits in a record.
pub fn encode_frame(channel: Channel, payload: Bytes) -> Vec<u8> {
    let (mut frame, mut record) = (
        Some(Frame::new(FrameKind::Message, channel, payload)),
        Vec::new(),
    );
    FrameEncoder::default().fill_record(&mut record, || frame.take());
    record
}

/// Returns the payloads of the frames in `records`, up to the first error.
pub fn decode_frames<'a>(records: impl Iterator<Item = &'a [u8]>) -> Vec<Bytes> {
    let mut records = records.peekable();
    // The second byte of a frame is its channel.
    let channel = records
        .peek()
        .and_then(|record| Channel::ALL.get(usize::from(*record.get(1)?)));
    let lane = channel.map_or(Lane::Bulk, |channel| channel.get_lane());
    let (mut decoder, mut payloads) = (FrameDecoder::new(lane), Vec::new());
    for mut record in records {
        while let Some(result) = decoder.decode_frame(&mut record).transpose() {
            match result {
                Ok(frame) => payloads.push(frame.payload),
                Err(_) => return payloads,
            }
        }
    }
    payloads
}
