//! Batches as they are streamed and logged.
//!
//! ```text
//! batch     = 0x84 sender_count:varint account_index:varint{sender_count} row*
//!           | payment*                    wherever that is shorter
//! row       = flags:u8 fields [transfer_count:u8, if flags & 8] transfer{transfer_count} signature:64
//!           | 0x80 length:varint payment
//! transfer  = [is_repeated:u8] (recipient:32 | dictionary_index:varint) amount:varint
//! ```
//!
//! Each row of the first form takes the next sender. Its first transfer has `is_repeated` in bit 4 of
//! `flags`. The dictionary holds the batch's earlier recipients, in order of first appearance.

use std::collections::hash_map::Entry;

use bytes::Bytes;
use foldhash::{HashMap, HashMapExt};
use rubicon_types::{Address, ByteReader, DecodeError, varint};

use super::{
    check_expanded_size,
    fields::{FieldCodec, has_compact_fields},
    read_entry, read_number,
};
use crate::{SignedPayment, encode_payments, payment::SIGNATURE_BYTES};

/// No payment starts with this byte.
const COMPACT_TAG: u8 = 0x84;
const HAS_TRANSFER_COUNT: u8 = 8;
const IS_RECIPIENT_REPEATED: u8 = 16;
const PLAIN_ROW: u8 = 0x80;

/// See [`Application::compress_batch`](rubicon_engine::Application::compress_batch).
pub(crate) fn compress_batch(payments: &[SignedPayment], sender_indexes: &[Option<u32>]) -> Bytes {
    const TYPICAL_ROW_BYTES: usize = 110;
    let rows = (payments.iter().zip(sender_indexes))
        .map(|(payment, index)| (payment, index.filter(|_| has_compact_fields(payment))));
    let indexes: Vec<u32> = rows.clone().filter_map(|(_, index)| index).collect();
    let mut writer = RowWriter {
        output: Vec::with_capacity(payments.len() * TYPICAL_ROW_BYTES + 32),
        fields: FieldCodec::default(),
        dictionary: HashMap::with_capacity(payments.len()),
    };
    writer.output.push(COMPACT_TAG);
    varint::write(&mut writer.output, indexes.len() as u64);
    for index in indexes {
        varint::write(&mut writer.output, index.into());
    }
    for (payment, index) in rows {
        match index {
            Some(_) => writer.write_row(payment),
            None => writer.write_plain_row(payment),
        }
    }
    let plain_bytes = payments.iter().map(|payment| payment.as_bytes().len());
    match writer.output.len() < plain_bytes.sum() {
        true => writer.output.into(),
        false => encode_payments(payments),
    }
}

struct RowWriter {
    output: Vec<u8>,
    fields: FieldCodec,
    dictionary: HashMap<Address, u32>,
}

impl RowWriter {
    fn write_plain_row(&mut self, payment: &SignedPayment) {
        self.output.push(PLAIN_ROW);
        varint::write(&mut self.output, payment.as_bytes().len() as u64);
        self.output.extend_from_slice(payment.as_bytes());
    }

    fn write_row(&mut self, payment: &SignedPayment) {
        let output = &mut self.output;
        let flags_offset = output.len();
        output.push(0);
        let mut flags = self.fields.compress_fields(payment, output);
        let recipients = payment.recipients();
        if recipients.len() > 1 {
            flags |= HAS_TRANSFER_COUNT;
            output.push(recipients.len() as u8);
        }
        for (transfer_index, recipient) in recipients.enumerate() {
            let next_index = self.dictionary.len() as u32;
            let entry = self.dictionary.entry(recipient.address);
            let is_repeated = u8::from(matches!(entry, Entry::Occupied(_)));
            match transfer_index {
                0 => flags |= is_repeated * IS_RECIPIENT_REPEATED,
                _ => output.push(is_repeated),
            }
            match entry {
                Entry::Occupied(entry) => varint::write(output, (*entry.get()).into()),
                Entry::Vacant(entry) => {
                    entry.insert(next_index);
                    output.extend_from_slice(&recipient.address.0);
                }
            }
            varint::write(output, recipient.amount);
        }
        output.extend_from_slice(&payment.signature().0);
        output[flags_offset] = flags;
    }
}

/// See [`Application::list_batch_accounts`](rubicon_engine::Application::list_batch_accounts).
pub(crate) fn list_batch_accounts(batch: &[u8]) -> Result<Vec<u32>, DecodeError> {
    match batch {
        [COMPACT_TAG, rest @ ..] => read_sender_indexes(&mut ByteReader::new(rest)),
        _ => Ok(Vec::new()),
    }
}

fn read_sender_indexes(reader: &mut ByteReader<'_>) -> Result<Vec<u32>, DecodeError> {
    let sender_count: usize = read_number(reader, "sender_count")?;
    let max_count = reader.remaining().len() / SIGNATURE_BYTES;
    if sender_count > max_count {
        return Err(DecodeError(format!(
            "sender_count is {sender_count}; the batch has at most {max_count} rows"
        )));
    }
    let mut indexes = Vec::with_capacity(sender_count);
    for _ in 0..sender_count {
        indexes.push(read_number(reader, "account index")?);
    }
    Ok(indexes)
}

/// See [`Application::expand_batch`](rubicon_engine::Application::expand_batch).
pub(crate) fn expand_batch(
    batch: &Bytes,
    senders: &[Address],
    max_bytes: usize,
) -> Result<Bytes, DecodeError> {
    let [COMPACT_TAG, rest @ ..] = &batch[..] else {
        return Ok(batch.clone());
    };
    let mut rows = RowReader {
        reader: ByteReader::new(rest),
        // A row with one transfer grows by about 60 bytes, or 84 if its recipient is repeated.
        output: Vec::with_capacity(max_bytes.min(batch.len() + senders.len() * 64)),
        fields: FieldCodec::default(),
        dictionary: Vec::with_capacity(senders.len()),
    };
    read_sender_indexes(&mut rows.reader)?;
    let describe_mismatch = || {
        let sender_count = senders.len();
        DecodeError(format!("the rows do not match sender_count {sender_count}"))
    };
    let mut unused_senders = senders.iter();
    while !rows.reader.remaining().is_empty() {
        match rows.reader.read_u8()? {
            PLAIN_ROW => rows.expand_plain_row()?,
            flags => {
                let sender = unused_senders.next().ok_or_else(describe_mismatch)?;
                rows.expand_row(flags, sender)?
            }
        }
        check_expanded_size(&rows.output, max_bytes)?;
    }
    match unused_senders.next() {
        Some(_) => Err(describe_mismatch()),
        None => Ok(rows.output.into()),
    }
}

struct RowReader<'a> {
    reader: ByteReader<'a>,
    output: Vec<u8>,
    fields: FieldCodec,
    dictionary: Vec<&'a [u8; 32]>,
}

impl RowReader<'_> {
    fn expand_plain_row(&mut self) -> Result<(), DecodeError> {
        let length = read_number(&mut self.reader, "payment length")?;
        (self.output).extend_from_slice(self.reader.read_bytes(length)?);
        Ok(())
    }

    fn expand_row(&mut self, flags: u8, sender: &Address) -> Result<(), DecodeError> {
        let (reader, output) = (&mut self.reader, &mut self.output);
        self.fields.expand_fields(reader, flags, sender, output)?;
        let transfer_count = match flags & HAS_TRANSFER_COUNT {
            0 => 1,
            _ => reader.read_u8()?,
        };
        output.push(transfer_count);
        for transfer_index in 0..transfer_count {
            let is_repeated = match transfer_index {
                0 => flags & IS_RECIPIENT_REPEATED != 0,
                _ => reader.read_u8()? != 0,
            };
            let recipient = if is_repeated {
                read_entry(reader, &self.dictionary)?
            } else {
                let recipient = reader.read_array()?;
                self.dictionary.push(recipient);
                recipient
            };
            output.extend_from_slice(recipient);
            output.extend_from_slice(&varint::read(reader)?.to_le_bytes());
        }
        output.extend_from_slice(reader.read_array::<SIGNATURE_BYTES>()?);
        Ok(())
    }
}
