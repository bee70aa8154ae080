//! The encoding of a page of messages or payments.
//!
//! ```text
//! payment  = flags:u8 [length template] [lt:delta] [sender:32 sequence expires_at_ms:delta address:32 amount signature:64]
//!            [sequence_count]
//! template = outcome:u8 fee is_split:u8 the payment's other bytes
//! message  = flags:u8 [prior_change:delta] (input_index:delta | transfer | nothing)
//! transfer = [master_height:delta shard:u8 height:delta] emitted_lt:delta [lt:delta] amount [details] origin
//! details  = outcome:u8 kind:u8 borsh(emitted)
//! origin   = input_index | borsh(PaymentDetails)
//! ```
//!
//! An integer without a type is a varint. A delta is relative to the same field of the page's previous item.
//! The flags say which fields are present.

use borsh::BorshSerialize;
use rubicon_api::proto::EntryKind;
use rubicon_ledger::Outcome;
use rubicon_types::{ByteReader, Charge, DecodeError, ShardId, varint};

use crate::rows::{
    Emission, MessageBody, Origin, PaymentDetails, StoredMessage, StoredPayment, StoredTransfer,
};

type Result<T> = std::result::Result<T, DecodeError>;

/// The version and flags, which precede the sender.
const PREFIX_BYTES: usize = 2;
/// Those, the sender, the sequence number and the expiry.
const HEAD_BYTES: usize = PREFIX_BYTES + 48;
/// Most payments end with an address, an amount and a signature. The split is lossless for any other bytes too.
const TAIL_BYTES: usize = 104;

/// In a payment's or a message's flags: its logical time is not [`LT_STEP`] above the previous one.
const HAS_LT: u8 = 128;
/// A message with one transfer reserves two logical times.
const LT_STEP: u64 = 2;

/// The other flags of a payment. Without this one, it has the previous template.
const HAS_TEMPLATE: u8 = 1;
/// The sequence number is a delta, which is shorter for senders that derive it from the time.
const HAS_RELATIVE_SEQUENCE: u8 = 2;
/// It used every sequence number up to its own.
const USES_ALL_SEQUENCES: u8 = 4;
/// It used neither those nor exactly one.
const HAS_SEQUENCE_COUNT: u8 = 8;

/// The other flags of a message.
const KIND_MASK: u8 = 3;
const PAYMENT: u8 = 0;
const UNVERIFIED: u8 = 1;
const INLINE_TRANSFER: u8 = 2;
const LINKED_TRANSFER: u8 = 3;
/// The prior change is the previous message's, plus the amount of that transfer.
const CONTINUES_SLOT: u8 = 4;
const HAS_PRIOR_CHANGE: u8 = 8;
/// The transfer is not a credit that was kept whole.
const HAS_DETAILS: u8 = 16;
/// The transfer has another source block than the previous one.
const HAS_SOURCE: u8 = 32;

const PLAIN_CREDIT: (Outcome, u8) = (Outcome::Credited, EntryKind::Credit as u8);

fn append_borsh(output: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(output).expect("a vector accepts any write");
}

fn append_delta(output: &mut Vec<u8>, previous: &mut u64, value: u64) {
    varint::write_delta(output, std::mem::replace(previous, value), value);
}

fn read_delta(reader: &mut ByteReader<'_>, previous: &mut u64) -> Result<u64> {
    *previous = varint::read_delta(reader, *previous)?;
    Ok(*previous)
}

fn read_u64(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("the field has 8 bytes"))
}

/// Returns [`HAS_LT`] or 0.
fn append_lt(output: &mut Vec<u8>, previous: &mut u64, lt: u64) -> u8 {
    if lt == previous.wrapping_add(LT_STEP) {
        *previous = lt;
        return 0;
    }
    append_delta(output, previous, lt);
    HAS_LT
}

fn read_lt(reader: &mut ByteReader<'_>, previous: &mut u64, flags: u8) -> Result<u64> {
    if flags & HAS_LT == 0 {
        *previous = previous.wrapping_add(LT_STEP);
        return Ok(*previous);
    }
    read_delta(reader, previous)
}

pub(crate) fn encode_payments(payments: &[StoredPayment<'_>]) -> Vec<u8> {
    let mut output = Vec::with_capacity(payments.iter().map(|row| row.bytes.len()).sum());
    let (mut template, mut previous_template) = (Vec::new(), Vec::new());
    let (mut lt, mut sequence, mut expires_at_ms) = (0, 0, 0);
    for row in payments {
        let (bytes, flags_offset, mut flags) = (&row.bytes[..], output.len(), 0);
        output.push(0);
        let tail_offset = (bytes.len().checked_sub(TAIL_BYTES)).filter(|end| *end >= HEAD_BYTES);
        template.clear();
        template.push(row.outcome.into());
        varint::write(&mut template, row.charge.fee);
        template.push(tail_offset.is_some().into());
        match tail_offset {
            Some(end) => {
                template.extend(bytes[..PREFIX_BYTES].iter().chain(&bytes[HEAD_BYTES..end]))
            }
            None => template.extend_from_slice(bytes),
        }
        if template != previous_template {
            flags |= HAS_TEMPLATE;
            varint::write(&mut output, template.len() as u64);
            output.extend_from_slice(&template);
            std::mem::swap(&mut template, &mut previous_template);
        }
        flags |= append_lt(&mut output, &mut lt, row.lt);
        if let Some(tail_offset) = tail_offset {
            let (head, tail) = (&bytes[PREFIX_BYTES..HEAD_BYTES], &bytes[tail_offset..]);
            output.extend_from_slice(&head[..32]);
            let previous = std::mem::replace(&mut sequence, read_u64(&head[32..]));
            let delta = varint::encode_delta(previous, sequence);
            flags |= u8::from(delta < sequence) * HAS_RELATIVE_SEQUENCE;
            varint::write(&mut output, delta.min(sequence));
            append_delta(&mut output, &mut expires_at_ms, read_u64(&head[40..]));
            output.extend_from_slice(&tail[..32]);
            varint::write(&mut output, read_u64(&tail[32..]));
            output.extend_from_slice(&tail[40..]);
        }
        match row.charge.sequence_count {
            1 => {}
            count if count == sequence.wrapping_add(1) => flags |= USES_ALL_SEQUENCES,
            count => {
                flags |= HAS_SEQUENCE_COUNT;
                varint::write(&mut output, count);
            }
        }
        output[flags_offset] = flags;
    }
    output
}

/// Decodes the payments of a page whose index satisfies `is_selected`.
pub(crate) fn decode_payments(
    page: &[u8],
    is_selected: impl Fn(u32) -> bool,
) -> Result<Vec<StoredPayment<'static>>> {
    let (mut reader, mut payments) = (ByteReader::new(page), Vec::new());
    let (mut template, mut lt, mut sequence, mut expires_at_ms) = (&[][..], 0, 0, 0);
    for index in 0.. {
        let Ok(flags) = reader.read_u8() else {
            break;
        };
        if flags & HAS_TEMPLATE != 0 {
            let length = varint::read(&mut reader)?;
            template = reader.read_bytes(length as usize)?;
        }
        let mut fields = ByteReader::new(template);
        let (outcome, fee) = (fields.read_u8()?.try_into()?, varint::read(&mut fields)?);
        let lt = read_lt(&mut reader, &mut lt, flags)?;
        let mut read_sequence = |reader: &mut ByteReader<'_>| {
            sequence = match flags & HAS_RELATIVE_SEQUENCE {
                0 => varint::read(reader)?,
                _ => varint::read_delta(reader, sequence)?,
            };
            Ok::<_, DecodeError>(sequence)
        };
        let parts: &[&[u8]] = match fields.read_u8()? {
            0 => &[fields.remaining()],
            _ => &[
                fields.read_bytes(PREFIX_BYTES)?,
                reader.read_bytes(32)?,
                &read_sequence(&mut reader)?.to_le_bytes(),
                &read_delta(&mut reader, &mut expires_at_ms)?.to_le_bytes(),
                fields.remaining(),
                reader.read_bytes(32)?,
                &varint::read(&mut reader)?.to_le_bytes(),
                reader.read_bytes(64)?,
            ],
        };
        let sequence_count = match flags & (USES_ALL_SEQUENCES | HAS_SEQUENCE_COUNT) {
            0 => 1,
            USES_ALL_SEQUENCES => sequence.wrapping_add(1),
            _ => varint::read(&mut reader)?,
        };
        if is_selected(index) {
            payments.push(StoredPayment {
                lt,
                outcome,
                charge: Charge {
                    sequence_count,
                    fee,
                },
                bytes: parts.concat().into(),
            });
        }
    }
    Ok(payments)
}

/// The fields of a page's previous messages.
#[derive(Default)]
struct MessageContext {
    next_change: u64,
    input_index: u64,
    master_height: u64,
    shard: u8,
    emitted_lt: u64,
    lt: u64,
    source_height: u64,
}

impl MessageContext {
    fn predict_next_change(&mut self, message: &StoredMessage) {
        self.next_change = match &message.body {
            MessageBody::Transfer(transfer) => message.prior_change.wrapping_add(transfer.amount),
            MessageBody::Payment { .. } | MessageBody::Unverified => 0,
        };
    }

    /// Returns its flags.
    fn append_transfer(&mut self, output: &mut Vec<u8>, transfer: &StoredTransfer) -> u8 {
        let (
            Emission {
                master_height,
                shard,
                lt,
            },
            mut flags,
        ) = (transfer.emission, 0);
        let source_height = match transfer.origin {
            Origin::Inline(_) => self.source_height,
            Origin::Linked { height, .. } => height,
        };
        if (master_height, shard.0, source_height)
            != (self.master_height, self.shard, self.source_height)
        {
            flags |= HAS_SOURCE;
            append_delta(output, &mut self.master_height, master_height);
            self.shard = shard.0;
            output.push(shard.0);
            append_delta(output, &mut self.source_height, source_height);
        }
        append_delta(output, &mut self.emitted_lt, lt);
        flags |= append_lt(output, &mut self.lt, transfer.lt);
        varint::write(output, transfer.amount);
        if (transfer.outcome, transfer.kind) != PLAIN_CREDIT || transfer.emitted.is_some() {
            append_borsh(output, &(transfer.outcome, transfer.kind, transfer.emitted));
            flags |= HAS_DETAILS;
        }
        match &transfer.origin {
            Origin::Inline(details) => {
                append_borsh(output, details);
                flags | INLINE_TRANSFER
            }
            &Origin::Linked { input_index, .. } => {
                varint::write(output, input_index.into());
                flags | LINKED_TRANSFER
            }
        }
    }

    fn read_transfer(&mut self, reader: &mut ByteReader<'_>, flags: u8) -> Result<StoredTransfer> {
        if flags & HAS_SOURCE != 0 {
            read_delta(reader, &mut self.master_height)?;
            self.shard = reader.read_u8()?;
            read_delta(reader, &mut self.source_height)?;
        }
        let emission = Emission {
            master_height: self.master_height,
            shard: ShardId(self.shard),
            lt: read_delta(reader, &mut self.emitted_lt)?,
        };
        let (lt, amount) = (read_lt(reader, &mut self.lt, flags)?, varint::read(reader)?);
        let (outcome, kind, emitted) = match flags & HAS_DETAILS {
            0 => (PLAIN_CREDIT.0, PLAIN_CREDIT.1, None),
            _ => reader.read_borsh()?,
        };
        let origin = match flags & KIND_MASK {
            INLINE_TRANSFER => Origin::Inline(reader.read_borsh::<PaymentDetails>()?),
            _ => Origin::Linked {
                height: self.source_height,
                input_index: varint::read(reader)? as u32,
            },
        };
        Ok(StoredTransfer {
            emission,
            lt,
            outcome,
            kind,
            amount,
            emitted,
            origin,
        })
    }
}

pub(crate) fn encode_messages(messages: &[StoredMessage]) -> Vec<u8> {
    let (mut output, mut context) = (Vec::with_capacity(512), MessageContext::default());
    for message in messages {
        let flags_offset = output.len();
        output.push(0);
        let change_flag = match message.prior_change {
            0 => 0,
            change if change == context.next_change => CONTINUES_SLOT,
            change => {
                varint::write_delta(&mut output, 0, change);
                HAS_PRIOR_CHANGE
            }
        };
        let body_flags = match &message.body {
            &MessageBody::Payment { input_index } => {
                append_delta(&mut output, &mut context.input_index, input_index.into());
                PAYMENT
            }
            MessageBody::Transfer(transfer) => context.append_transfer(&mut output, transfer),
            MessageBody::Unverified => UNVERIFIED,
        };
        output[flags_offset] = change_flag | body_flags;
        context.predict_next_change(message);
    }
    output
}

pub(crate) fn decode_messages(page: &[u8]) -> Result<Vec<StoredMessage>> {
    let (mut reader, mut context) = (ByteReader::new(page), MessageContext::default());
    let mut messages = Vec::with_capacity(crate::rows::PAGE_LENGTH as usize);
    while !reader.remaining().is_empty() {
        let flags = reader.read_u8()?;
        let prior_change = match flags & (CONTINUES_SLOT | HAS_PRIOR_CHANGE) {
            0 => 0,
            CONTINUES_SLOT => context.next_change,
            _ => varint::read_delta(&mut reader, 0)?,
        };
        let body = match flags & KIND_MASK {
            PAYMENT => MessageBody::Payment {
                input_index: read_delta(&mut reader, &mut context.input_index)? as u32,
            },
            UNVERIFIED => MessageBody::Unverified,
            _ => MessageBody::Transfer(context.read_transfer(&mut reader, flags)?),
        };
        let message = StoredMessage { prior_change, body };
        context.predict_next_change(&message);
        messages.push(message);
    }
    Ok(messages)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use rubicon_types::{Address, Hash};

    use super::*;

    /// Each length of a varint is likely, and so are equal values.
    fn draw_integer(rng: &mut StdRng) -> u64 {
        (rng.random::<u64>()).unbounded_shr([0, 30, 50, 62, 64][rng.random_range(0..5)])
    }

    #[test]
    fn payments_of_any_length_round_trip() {
        let rng = &mut StdRng::seed_from_u64(1);
        let payments = Vec::from_iter((0..300).flat_map(|length| {
            let mut bytes = Vec::from_iter((0..length).map(|_| rng.random::<u8>()));
            if let Some(sequence) = bytes.get_mut(34..42) {
                sequence.copy_from_slice(&draw_integer(rng).to_le_bytes());
            }
            let row = StoredPayment {
                lt: draw_integer(rng),
                outcome: [Outcome::Executed, Outcome::Expired][rng.random_range(0..2)],
                charge: Charge {
                    sequence_count: draw_integer(rng),
                    fee: draw_integer(rng),
                },
                bytes: bytes.into(),
            };
            vec![row; rng.random_range(1..3)]
        }));
        let page = encode_payments(&payments);
        assert_eq!(decode_payments(&page, |_| true).unwrap(), payments);
        let selected = decode_payments(&page, |index| index == 400).unwrap();
        assert_eq!(selected, payments[400..=400]);
    }

    #[test]
    fn messages_of_every_form_round_trip() {
        let rng = &mut StdRng::seed_from_u64(1);
        let create_transfer = |rng: &mut StdRng| StoredTransfer {
            emission: Emission {
                master_height: draw_integer(rng),
                shard: ShardId(rng.random_range(0..2)),
                lt: draw_integer(rng),
            },
            lt: draw_integer(rng),
            outcome: [Outcome::Credited, Outcome::Bounced][rng.random_range(0..2)],
            kind: PLAIN_CREDIT.1 + rng.random_range(0..2),
            amount: draw_integer(rng),
            emitted: (rng.random::<bool>()).then(|| (Address(rng.random()), draw_integer(rng))),
            origin: match rng.random() {
                true => Origin::Linked {
                    height: draw_integer(rng),
                    input_index: rng.random(),
                },
                false => Origin::Inline(PaymentDetails {
                    reference: vec![7; rng.random_range(0..3)],
                    payment_id: Hash(rng.random()),
                    sender: Address(rng.random()),
                }),
            },
        };
        let messages = Vec::from_iter((0..2000).map(|_| StoredMessage {
            prior_change: draw_integer(rng),
            body: match rng.random_range(0..4) {
                0 => MessageBody::Unverified,
                1 => MessageBody::Payment {
                    input_index: rng.random(),
                },
                _ => MessageBody::Transfer(create_transfer(rng)),
            },
        }));
        assert_eq!(
            decode_messages(&encode_messages(&messages)).unwrap(),
            messages
        );
    }
}
