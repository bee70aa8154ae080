//! Batches as they are streamed and logged.
//!
//! ```text
//! batch    = 0x84 recipient_count:varint sender_count:varint sender_length:varint row_length:varint
//!            senders:sender_length rows:row_length bytes recipient:32{recipient_count}
//!          | payment*                                  wherever that is shorter
//! senders  = account_index:number{sender_count}
//! row      = is_changed:bit [flags:8 bits] (length:number payment, if flags == 0x80
//!            | fields other, if flags & 16
//!            | fields [transfer_count:number, if flags & 8] transfer{transfer_count} signature:64)
//! other    = has_named_counter:bit part transfer_count:number transfer{transfer_count} part
//!            signer_count:number address{signer_count} signature:64{signer_count, or 1}
//! part     = length:number bytes                        of the action, before and after its transfers
//! transfer = address amount:number
//! address  = is_repeated:bit [recipient_index:number]
//! ```
//!
//! `senders` and `rows` are bit streams, in which each kind of number has its own [`NumberCode`]. The
//! whole bytes of a row, such as its signature, are the next of `bytes`. A row with fields takes the next
//! sender, and an address that is not repeated takes the next recipient. The recipients come last, so
//! that the network can replace them by their indexes.

use std::collections::hash_map::Entry;

use bytes::Bytes;
use foldhash::{HashMap, HashMapExt};
use rubicon_types::{
    Address, ByteReader, DecodeError,
    bits::{BitReader, BitWriter, NumberCode},
    varint,
};

use super::{
    check_expanded_size, convert_number,
    fields::{Field, FieldCodec, FieldReader, FieldWriter, has_compact_fields},
    get_entry, read_number,
};
use crate::{
    MAX_PAYMENT_BYTES, Recipient, SignedPayment,
    action::RECIPIENT_BYTES,
    content::check_range,
    encode_payments,
    payment::{HAS_NAMED_COUNTER, HAS_SIGNERS, SIGNATURE_BYTES},
};

/// No payment starts with this byte.
const COMPACT_TAG: u8 = 0x84;
const HAS_TRANSFER_COUNT: u8 = 8;
const IS_OTHER_ROW: u8 = 16;
const PLAIN_ROW: u8 = 0x80;

/// See [`Application::compress_batch`](rubicon_engine::Application::compress_batch).
pub(crate) fn compress_batch(payments: &[SignedPayment], sender_indexes: &[Option<u32>]) -> Bytes {
    let mut writer = RowWriter {
        bytes: Vec::with_capacity(payments.len() * SIGNATURE_BYTES),
        recipients: Vec::with_capacity(payments.len()),
        recipient_indexes: HashMap::with_capacity(payments.len()),
        ..RowWriter::default()
    };
    let (mut senders, mut sender_code) = (BitWriter::default(), NumberCode::default());
    let (mut fields, mut sender_count, mut plain_length) = (FieldCodec::default(), 0, 0);
    for (payment, index) in payments.iter().zip(sender_indexes) {
        plain_length += payment.as_bytes().len();
        match *index {
            Some(index) => {
                sender_code.write_number(&mut senders, index.into());
                sender_count += 1;
                match has_compact_fields(payment) {
                    true => writer.write_row(&mut fields, payment),
                    false => writer.write_other_row(&mut fields, payment),
                }
            }
            None => writer.write_plain_row(payment),
        }
    }
    let (senders, rows) = (senders.into_bytes(), writer.bits.into_bytes());
    let mut header = vec![COMPACT_TAG];
    for number in [
        writer.recipients.len(),
        sender_count,
        senders.len(),
        rows.len(),
    ] {
        varint::write(&mut header, number as u64);
    }
    let recipients = writer.recipients.as_flattened();
    let output = [&header, &senders, &rows, &writer.bytes, recipients].concat();
    match output.len() < plain_length {
        true => output.into(),
        false => encode_payments(payments),
    }
}

#[derive(Default)]
struct RowWriter {
    bits: BitWriter,
    bytes: Vec<u8>,
    codes: [NumberCode; Field::COUNT],
    flags: u8,
    recipients: Vec<[u8; 32]>,
    recipient_indexes: HashMap<Address, u32>,
}

impl FieldWriter for RowWriter {
    #[inline]
    fn write_number(&mut self, field: Field, value: u64) {
        self.codes[field as usize].write_number(&mut self.bits, value);
    }

    #[inline]
    fn write_bytes(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }
}

impl RowWriter {
    fn write_flags(&mut self, flags: u8) {
        let is_changed = std::mem::replace(&mut self.flags, flags) != flags;
        self.bits.write_flag(is_changed);
        if is_changed {
            self.bits.write_bits(flags.into(), u8::BITS);
        }
    }

    fn write_plain_row(&mut self, payment: &SignedPayment) {
        self.write_flags(PLAIN_ROW);
        self.write_number(Field::PaymentLength, payment.as_bytes().len() as u64);
        self.write_bytes(payment.as_bytes());
    }

    fn write_row(&mut self, fields: &mut FieldCodec, payment: &SignedPayment) {
        let (flags, recipients) = (fields.compute_flags(payment), payment.recipients());
        let has_transfer_count = recipients.len() > 1;
        self.write_flags(flags | (u8::from(has_transfer_count) * HAS_TRANSFER_COUNT));
        fields.write_fields(self, flags, payment);
        if has_transfer_count {
            self.write_number(Field::TransferCount, recipients.len() as u64);
        }
        recipients.for_each(|recipient| self.write_transfer(recipient));
        self.write_bytes(&payment.signature().0);
    }

    /// Writes a payment with another action, or with signers.
    #[inline(never)]
    fn write_other_row(&mut self, fields: &mut FieldCodec, payment: &SignedPayment) {
        let flags = fields.compute_flags(payment);
        self.write_flags(flags | IS_OTHER_ROW);
        fields.write_fields(self, flags, payment);
        self.bits.write_flag(payment.has_named_counter());
        let (prefix, transfers, suffix) = payment.split_action();
        self.write_number(Field::PrefixLength, prefix.len() as u64);
        self.write_bytes(prefix);
        self.write_number(Field::TransferCount, transfers.len() as u64);
        (transfers.iter()).for_each(|bytes| self.write_transfer(Recipient::from_bytes(bytes)));
        self.write_number(Field::SuffixLength, suffix.len() as u64);
        self.write_bytes(suffix);
        let signers = if payment.has_signer_list() {
            payment.signers()
        } else {
            &[]
        };
        self.write_number(Field::SignerCount, signers.len() as u64);
        (signers.iter()).for_each(|key| self.write_address(Address(*key)));
        self.write_bytes(payment.signatures().as_flattened());
    }

    #[inline(always)]
    fn write_transfer(&mut self, recipient: Recipient) {
        self.write_address(recipient.address);
        self.write_number(Field::Amount, recipient.amount);
    }

    #[inline(always)]
    fn write_address(&mut self, address: Address) {
        match self.recipient_indexes.entry(address) {
            Entry::Occupied(entry) => {
                let index = *entry.get();
                self.bits.write_flag(true);
                self.write_number(Field::RecipientIndex, index.into());
            }
            Entry::Vacant(entry) => {
                entry.insert(self.recipients.len() as u32);
                self.recipients.push(address.0);
                self.bits.write_flag(false);
            }
        }
    }
}

/// The parts of a batch in the compact form.
struct Sections<'a> {
    sender_count: usize,
    senders: &'a [u8],
    rows: &'a [u8],
    bytes: &'a [u8],
    recipients: &'a [[u8; 32]],
}

/// Returns `None` for concatenated payments.
fn split_sections(batch: &[u8]) -> Result<Option<Sections<'_>>, DecodeError> {
    let [COMPACT_TAG, rest @ ..] = batch else {
        return Ok(None);
    };
    let reader = &mut ByteReader::new(rest);
    let recipient_count: usize = read_number(reader, "recipient_count")?;
    let sender_count: usize = read_number(reader, "sender_count")?;
    let sender_length = read_number(reader, "sender_length")?;
    let row_length = read_number(reader, "row_length")?;
    let (senders, rows) = (
        reader.read_bytes(sender_length)?,
        reader.read_bytes(row_length)?,
    );
    let rest = reader.remaining();
    let byte_count = (rest.len().checked_sub(recipient_count.saturating_mul(size_of::<Address>())))
        .filter(|byte_count| sender_count <= byte_count / SIGNATURE_BYTES)
        .ok_or_else(|| {
            DecodeError(format!(
                "recipient_count {recipient_count} and sender_count {sender_count} need more than {} bytes",
                rest.len()
            ))
        })?;
    Ok(Some(Sections {
        sender_count,
        senders,
        rows,
        bytes: &rest[..byte_count],
        recipients: rest[byte_count..].as_chunks().0,
    }))
}

/// See [`Application::count_batch_addresses`](rubicon_engine::Application::count_batch_addresses).
pub(crate) fn count_batch_addresses(batch: &[u8]) -> usize {
    (split_sections(batch).ok().flatten()).map_or(0, |sections| sections.recipients.len())
}

/// See [`Application::list_batch_accounts`](rubicon_engine::Application::list_batch_accounts).
pub(crate) fn list_batch_accounts(batch: &[u8]) -> Result<Vec<u32>, DecodeError> {
    let Some(sections) = split_sections(batch)? else {
        return Ok(Vec::new());
    };
    let (mut reader, mut code) = (BitReader::new(sections.senders), NumberCode::default());
    let mut indexes = Vec::with_capacity(sections.sender_count);
    for _ in 0..sections.sender_count {
        indexes.push(convert_number(
            code.read_number(&mut reader),
            "account index",
        )?);
    }
    match reader.is_at_end() {
        true => Ok(indexes),
        false => Err(describe_mismatch("sender_length", sections.senders.len())),
    }
}

#[cold]
fn describe_mismatch(name: &str, value: usize) -> DecodeError {
    DecodeError(format!("the rows do not match {name} {value}"))
}

/// See [`Application::expand_batch`](rubicon_engine::Application::expand_batch).
pub(crate) fn expand_batch(
    batch: &Bytes,
    senders: &[Address],
    max_bytes: usize,
) -> Result<Bytes, DecodeError> {
    let Some(sections) = split_sections(batch)? else {
        return Ok(batch.clone());
    };
    let mut rows = RowReader {
        bits: BitReader::new(sections.rows),
        bytes: ByteReader::new(sections.bytes),
        codes: Default::default(),
        recipients: sections.recipients,
        used_recipient_count: 0,
    };
    // A row with one transfer and a `max_fee` has 101 bytes besides those of `bytes`.
    let expected_length = sections.bytes.len()
        + senders.len() * 61
        + senders.len().max(sections.recipients.len()) * RECIPIENT_BYTES;
    let mut output = Vec::with_capacity(max_bytes.min(expected_length));
    let (mut fields, mut flags, mut unused_senders) = (FieldCodec::default(), 0, senders.iter());
    while !rows.bytes.remaining().is_empty() {
        if rows.bits.read_flag() {
            flags = rows.bits.read_bits(u8::BITS) as u8;
        }
        if flags == PLAIN_ROW {
            rows.expand_plain_row(&mut output)?;
        } else {
            let sender = (unused_senders.next())
                .ok_or_else(|| describe_mismatch("sender_count", senders.len()))?;
            let start = output.len();
            fields.expand_fields(&mut rows, flags, sender, &mut output)?;
            match flags & IS_OTHER_ROW {
                0 => rows.expand_transfers(flags, &mut output)?,
                _ => rows.expand_other_row(start, &mut output)?,
            }
        }
        check_expanded_size(&output, max_bytes)?;
    }
    if unused_senders.next().is_some() {
        Err(describe_mismatch("sender_count", senders.len()))
    } else if rows.used_recipient_count != sections.recipients.len() {
        Err(describe_mismatch(
            "recipient_count",
            sections.recipients.len(),
        ))
    } else if !rows.bits.is_at_end() {
        Err(describe_mismatch("row_length", sections.rows.len()))
    } else {
        Ok(output.into())
    }
}

struct RowReader<'a> {
    bits: BitReader<'a>,
    bytes: ByteReader<'a>,
    codes: [NumberCode; Field::COUNT],
    recipients: &'a [[u8; 32]],
    used_recipient_count: usize,
}

impl<'a> FieldReader<'a> for RowReader<'a> {
    #[inline(always)]
    fn read_number(&mut self, field: Field) -> Result<u64, DecodeError> {
        Ok(self.codes[field as usize].read_number(&mut self.bits))
    }

    #[inline(always)]
    fn get_bytes(&mut self) -> &mut ByteReader<'a> {
        &mut self.bytes
    }
}

impl RowReader<'_> {
    fn expand_plain_row(&mut self, output: &mut Vec<u8>) -> Result<(), DecodeError> {
        let length = convert_number(self.read_number(Field::PaymentLength)?, "payment length")?;
        // Each row must consume bytes, or a batch could have any number of them.
        check_range("payment length", length, SIGNATURE_BYTES, MAX_PAYMENT_BYTES)?;
        output.extend_from_slice(self.bytes.read_bytes(length)?);
        Ok(())
    }

    /// Appends the rest of a payment, from its transfer count on.
    #[inline(always)]
    fn expand_transfers(&mut self, flags: u8, output: &mut Vec<u8>) -> Result<(), DecodeError> {
        let transfer_count: u8 = match flags & HAS_TRANSFER_COUNT {
            0 => 1,
            _ => convert_number(self.read_number(Field::TransferCount)?, "transfer count")?,
        };
        output.push(transfer_count);
        (0..transfer_count).try_for_each(|_| self.expand_transfer(output))?;
        output.extend_from_slice(self.bytes.read_array::<SIGNATURE_BYTES>()?);
        Ok(())
    }

    /// Completes the payment at `start` of `output`, which so far ends with the tag of transfers.
    #[inline(never)]
    fn expand_other_row(&mut self, start: usize, output: &mut Vec<u8>) -> Result<(), DecodeError> {
        output.pop();
        output[start + 1] |= u8::from(self.bits.read_flag()) * HAS_NAMED_COUNTER;
        self.expand_part(Field::PrefixLength, output)?;
        let transfer_count: u8 =
            convert_number(self.read_number(Field::TransferCount)?, "transfer count")?;
        (0..transfer_count).try_for_each(|_| self.expand_transfer(output))?;
        self.expand_part(Field::SuffixLength, output)?;
        let signer_count: u8 =
            convert_number(self.read_number(Field::SignerCount)?, "signer count")?;
        if signer_count > 0 {
            output[start + 1] |= HAS_SIGNERS;
            output.push(signer_count);
        }
        (0..signer_count).try_for_each(|_| self.expand_address(output))?;
        let signature_bytes = usize::from(signer_count.max(1)) * SIGNATURE_BYTES;
        output.extend_from_slice(self.bytes.read_bytes(signature_bytes)?);
        Ok(())
    }

    fn expand_part(&mut self, field: Field, output: &mut Vec<u8>) -> Result<(), DecodeError> {
        let length = convert_number(self.read_number(field)?, "action length")?;
        output.extend_from_slice(self.bytes.read_bytes(length)?);
        Ok(())
    }

    #[inline(always)]
    fn expand_transfer(&mut self, output: &mut Vec<u8>) -> Result<(), DecodeError> {
        self.expand_address(output)?;
        output.extend_from_slice(&self.read_number(Field::Amount)?.to_le_bytes());
        Ok(())
    }

    #[inline(always)]
    fn expand_address(&mut self, output: &mut Vec<u8>) -> Result<(), DecodeError> {
        let is_repeated = self.bits.read_flag();
        let index = match is_repeated {
            true => self.read_number(Field::RecipientIndex)?,
            false => self.used_recipient_count as u64,
        };
        self.used_recipient_count += usize::from(!is_repeated);
        output.extend_from_slice(get_entry(self.recipients, index)?);
        Ok(())
    }
}
