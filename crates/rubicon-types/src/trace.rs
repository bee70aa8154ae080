//! Block traces: everything that a block did, message by message, for export and audit.
//!
//! ```text
//! trace    = format:u8 borsh(header) borsh(position) event*
//! event    = 0                                                       group
//!          | 1 account:32                                            slot
//!          | 2 input_index:u32 length:u16 payment charge result      external
//!          | 3 borsh(queue_key) emitted_lt:u64 length:u8 payload result   internal
//! charge   = sequence_count:u64 fee:u64                              absent in format 1
//! result   = lt:u64 outcome:u8 emitted_length:u32 message*
//! ```

use bytes::Bytes;

use crate::{
    Address, BlockFormat, ByteReader, Charge, DecodeError, Header, Message, ProcessingPosition,
    QueueKey,
};

const GROUP_TAG: u8 = 0;
const SLOT_TAG: u8 = 1;
const EXTERNAL_TAG: u8 = 2;
const INTERNAL_TAG: u8 = 3;

/// Where a traced message came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TracedSource<'a> {
    /// An external from the block's inputs.
    External {
        /// The index in the inputs.
        input_index: u32,
        /// The encoded payment. `trace.bytes.slice_ref(bytes)` gives it without a copy.
        bytes: &'a [u8],
    },
    /// A message from the inbound queue, addressed to the slot's account.
    Internal {
        /// The key in the inbound queue.
        key: QueueKey,
        /// The logical time at which the source emitted it.
        emitted_lt: u64,
        /// The payload; the application defines it.
        payload: &'a [u8],
    },
}

/// One executed message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TracedMessage<'a> {
    /// The message.
    pub source: TracedSource<'a>,
    /// The logical time of its execution. Its emitted messages have `lt + 1`, `lt + 2`, and so on.
    pub lt: u64,
    /// The outcome code; the application defines it.
    pub outcome: u8,
    /// What an external took from its sender. Zeros for an internal message, and in [`BlockFormat::V1`].
    pub charge: Charge,
    emitted: &'a [u8],
}

impl<'a> TracedMessage<'a> {
    /// The emitted messages in logical-time order.
    pub fn emitted(&self) -> impl Iterator<Item = Message<'a>> + use<'a> {
        let mut reader = ByteReader::new(self.emitted);
        std::iter::from_fn(move || {
            (!reader.remaining().is_empty())
                .then(|| Message::read_from(&mut reader).expect("the framing was validated"))
        })
    }
}

/// One step of a trace, in execution order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TraceEvent<'a> {
    /// The next execution group starts.
    Group,
    /// The current group's next slot starts. A slot holds the messages of one account.
    Slot(Address),
    /// The current slot's next message.
    Message(TracedMessage<'a>),
}

/// A decoded trace. Its events are decoded on demand, without allocation.
#[derive(Clone, Debug)]
pub struct BlockTrace {
    /// The block's header.
    pub header: Header,
    /// The processing position after the block.
    pub position: ProcessingPosition,
    /// The whole encoding.
    pub bytes: Bytes,
    events_offset: usize,
}

impl BlockTrace {
    /// Decodes the header and position of a trace.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let mut reader = ByteReader::new(&bytes);
        let (header, position) = Header::read_prefix(&mut reader, "trace")?;
        let events_offset = bytes.len() - reader.remaining().len();
        Ok(Self {
            header,
            position,
            bytes,
            events_offset,
        })
    }

    /// The events. The iterator ends after the first error.
    pub fn events(&self) -> TraceReader<'_> {
        TraceReader {
            reader: ByteReader::new(&self.bytes[self.events_offset..]),
            has_charges: self.header.format != BlockFormat::V1,
        }
    }
}

/// The iterator of [`BlockTrace::events`].
#[derive(Clone, Debug)]
pub struct TraceReader<'a> {
    reader: ByteReader<'a>,
    has_charges: bool,
}

impl<'a> TraceReader<'a> {
    #[inline]
    fn read_event(&mut self) -> Result<TraceEvent<'a>, DecodeError> {
        let reader = &mut self.reader;
        let source = match reader.read_u8()? {
            GROUP_TAG => return Ok(TraceEvent::Group),
            SLOT_TAG => return Ok(TraceEvent::Slot(Address(*reader.read_array()?))),
            EXTERNAL_TAG => {
                let (input_index, length) = (reader.read_u32()?, reader.read_u16()?);
                TracedSource::External {
                    input_index,
                    bytes: reader.read_bytes(length.into())?,
                }
            }
            INTERNAL_TAG => {
                let (key, emitted_lt, length) =
                    (reader.read_borsh()?, reader.read_u64()?, reader.read_u8()?);
                TracedSource::Internal {
                    key,
                    emitted_lt,
                    payload: reader.read_bytes(length.into())?,
                }
            }
            tag => return Err(DecodeError(format!("unknown trace event tag {tag}"))),
        };
        let mut charge = Charge::default();
        if self.has_charges && matches!(source, TracedSource::External { .. }) {
            (charge.sequence_count, charge.fee) = (reader.read_u64()?, reader.read_u64()?);
        }
        let (lt, outcome, emitted_length) =
            (reader.read_u64()?, reader.read_u8()?, reader.read_u32()?);
        let emitted = reader.read_bytes(emitted_length as usize)?;
        let mut framing = ByteReader::new(emitted);
        while !framing.remaining().is_empty() {
            Message::read_from(&mut framing)?;
        }
        Ok(TraceEvent::Message(TracedMessage {
            source,
            lt,
            outcome,
            charge,
            emitted,
        }))
    }
}

impl<'a> Iterator for TraceReader<'a> {
    type Item = Result<TraceEvent<'a>, DecodeError>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.reader.remaining().is_empty() {
            return None;
        }
        Some(
            self.read_event()
                .inspect_err(|_| self.reader = ByteReader::new(&[])),
        )
    }
}

/// Encodes a trace. Call the methods in execution order.
#[derive(Debug)]
pub struct TraceWriter {
    bytes: Vec<u8>,
    has_charges: bool,
}

impl TraceWriter {
    /// Starts the trace of the block with `header`, which ends at `position`.
    pub fn new(header: &Header, position: &ProcessingPosition) -> Self {
        let mut bytes = header.encode_prefix(position);
        // Enough for payments with one transfer and any reference. Growing would copy the trace.
        bytes.reserve(header.external_count as usize * 416 + header.internal_count as usize * 160);
        Self {
            bytes,
            has_charges: header.format != BlockFormat::V1,
        }
    }

    /// Starts a group.
    pub fn start_group(&mut self) {
        self.bytes.push(GROUP_TAG);
    }

    /// Starts the slot of `account`.
    pub fn start_slot(&mut self, account: &Address) {
        self.bytes.push(SLOT_TAG);
        self.bytes.extend_from_slice(&account.0);
    }

    /// Appends a message to the current slot. Only an external has a `charge`.
    #[inline]
    pub fn write_message<'a>(
        &mut self,
        source: TracedSource<'_>,
        lt: u64,
        outcome: u8,
        charge: Charge,
        emitted: impl IntoIterator<Item = Message<'a>>,
    ) {
        let output = &mut self.bytes;
        match source {
            TracedSource::External { input_index, bytes } => {
                output.push(EXTERNAL_TAG);
                output.extend(input_index.to_le_bytes());
                output.extend(
                    u16::try_from(bytes.len())
                        .expect("an external is below 64 KiB")
                        .to_le_bytes(),
                );
                output.extend_from_slice(bytes);
                if self.has_charges {
                    output.extend(charge.sequence_count.to_le_bytes());
                    output.extend(charge.fee.to_le_bytes());
                }
            }
            TracedSource::Internal {
                key,
                emitted_lt,
                payload,
            } => {
                let length =
                    u8::try_from(payload.len()).expect("payload exceeds MAX_PAYLOAD_BYTES");
                borsh::to_writer(&mut *output, &(INTERNAL_TAG, key, emitted_lt, length))
                    .expect("writing to a vector cannot fail");
                output.extend_from_slice(payload);
            }
        }
        output.extend(lt.to_le_bytes());
        output.extend([outcome, 0, 0, 0, 0]);
        let start = output.len();
        emitted
            .into_iter()
            .for_each(|message| message.write_to(output));
        let emitted_length = (output.len() - start) as u32;
        output[start - 4..start].copy_from_slice(&emitted_length.to_le_bytes());
    }

    /// Returns the encoding.
    pub fn finish(self) -> Bytes {
        self.bytes.into()
    }
}
