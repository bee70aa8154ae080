//! The fields of a payment between its sender and its action.
//!
//! ```text
//! fields = (sequence:number | sequence:delta, if flags & 2) expires_at_ms:delta
//!          [reference_length:number reference, if flags & 4] [max_fee:number, if flags & 128]
//!          [nonce:u64, if flags & 32]
//! ```
//!
//! A number is a varint in a slice, and a code of bits in a batch. A delta is the number of a difference.
//! Bit 0 of the row's `flags` is `allow_gaps`. A sequence number is a counter or a clock value, so the
//! encoder takes the shorter form; its delta is from the previous one with the same `allow_gaps`.
//! Bit 6 says that the payment has a `max_fee`. It is written only if it differs from the previous one.

use std::mem::replace;

use rubicon_types::{Address, ByteReader, DecodeError, varint};

use super::convert_number;
use crate::{
    ActionKind, SignedPayment,
    payment::{self, ALLOW_GAPS, VERSION},
};

const HAS_SEQUENCE_DELTA: u8 = 2;
const HAS_REFERENCE: u8 = 4;
const HAS_NONCE: u8 = 32;
const HAS_MAX_FEE: u8 = 64;
const IS_MAX_FEE_CHANGED: u8 = 128;

/// Whether [`FieldCodec`] and transfers restore `payment`: it has no other action, no signers and no named counter.
#[inline]
pub(super) fn has_compact_fields(payment: &SignedPayment) -> bool {
    payment.is_transfer() && !payment.has_signer_list() && !payment.has_named_counter()
}

/// The kinds of numbers in a row.
#[derive(Clone, Copy)]
pub(super) enum Field {
    Sequence,
    SequenceDelta,
    ExpiryDelta,
    ReferenceLength,
    MaxFee,
    TransferCount,
    RecipientIndex,
    Amount,
    PrefixLength,
    SuffixLength,
    SignerCount,
    PaymentLength,
}

impl Field {
    pub const COUNT: usize = Self::PaymentLength as usize + 1;
}

pub(super) trait FieldWriter {
    fn write_number(&mut self, field: Field, value: u64);
    fn write_bytes(&mut self, bytes: &[u8]);
}

pub(super) trait FieldReader<'a> {
    fn read_number(&mut self, field: Field) -> Result<u64, DecodeError>;
    /// The reader of what [`FieldWriter::write_bytes`] wrote.
    fn get_bytes(&mut self) -> &mut ByteReader<'a>;
}

impl FieldWriter for Vec<u8> {
    #[inline]
    fn write_number(&mut self, _field: Field, value: u64) {
        varint::write(self, value);
    }

    #[inline]
    fn write_bytes(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

impl<'a> FieldReader<'a> for ByteReader<'a> {
    #[inline(always)]
    fn read_number(&mut self, _field: Field) -> Result<u64, DecodeError> {
        varint::read(self)
    }

    #[inline(always)]
    fn get_bytes(&mut self) -> &mut Self {
        self
    }
}

/// The values from which the next row's deltas are taken.
#[derive(Default)]
pub(super) struct FieldCodec {
    /// Indexed by `allow_gaps`.
    sequences: [u64; 2],
    expires_at_ms: u64,
    max_fee: u64,
}

impl FieldCodec {
    /// Appends the fields of `payment`, and returns bits 0 to 2 and 5 to 7 of its row's flags.
    #[inline]
    pub fn compress_fields(&mut self, payment: &SignedPayment, output: &mut Vec<u8>) -> u8 {
        let flags = self.compute_flags(payment);
        self.write_fields(output, flags, payment);
        flags
    }

    /// The flags that [`Self::compress_fields`] would return.
    #[inline]
    pub fn compute_flags(&self, payment: &SignedPayment) -> u8 {
        let (sequence, max_fee) = (payment.sequence(), payment.max_fee());
        let previous = self.sequences[usize::from(payment.allow_gaps())];
        let is_max_fee_changed = max_fee.is_some_and(|max_fee| max_fee != self.max_fee);
        u8::from(payment.allow_gaps())
            | (u8::from(sequence.abs_diff(previous) < sequence / 2) * HAS_SEQUENCE_DELTA)
            | (u8::from(!payment.reference().is_empty()) * HAS_REFERENCE)
            | (u8::from(payment.nonce().is_some()) * HAS_NONCE)
            | (u8::from(max_fee.is_some()) * HAS_MAX_FEE)
            | (u8::from(is_max_fee_changed) * IS_MAX_FEE_CHANGED)
    }

    /// Appends the fields of `payment`, which has `flags`.
    #[inline]
    pub fn write_fields(
        &mut self,
        writer: &mut impl FieldWriter,
        flags: u8,
        payment: &SignedPayment,
    ) {
        let (sequence, expires_at_ms) = (payment.sequence(), payment.expires_at_ms());
        let previous = replace(
            &mut self.sequences[usize::from(flags & ALLOW_GAPS)],
            sequence,
        );
        match flags & HAS_SEQUENCE_DELTA {
            0 => writer.write_number(Field::Sequence, sequence),
            _ => writer.write_number(
                Field::SequenceDelta,
                varint::encode_delta(previous, sequence),
            ),
        }
        let previous = replace(&mut self.expires_at_ms, expires_at_ms);
        writer.write_number(
            Field::ExpiryDelta,
            varint::encode_delta(previous, expires_at_ms),
        );
        if flags & HAS_REFERENCE != 0 {
            writer.write_number(Field::ReferenceLength, payment.reference().len() as u64);
            writer.write_bytes(payment.reference());
        }
        if flags & IS_MAX_FEE_CHANGED != 0 {
            self.max_fee = payment.max_fee().expect("flags are those of payment");
            writer.write_number(Field::MaxFee, self.max_fee);
        }
        if let Some(nonce) = payment.nonce() {
            writer.write_bytes(&nonce.to_le_bytes());
        }
    }

    /// Reads the fields of a row with `flags`, and appends the content of a payment of `sender` up to
    /// its transfer count.
    #[inline(always)]
    pub fn expand_fields<'a>(
        &mut self,
        reader: &mut impl FieldReader<'a>,
        flags: u8,
        sender: &Address,
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let sequence = &mut self.sequences[usize::from(flags & ALLOW_GAPS)];
        *sequence = match flags & HAS_SEQUENCE_DELTA {
            0 => reader.read_number(Field::Sequence)?,
            _ => varint::apply_delta(*sequence, reader.read_number(Field::SequenceDelta)?),
        };
        self.expires_at_ms =
            varint::apply_delta(self.expires_at_ms, reader.read_number(Field::ExpiryDelta)?);
        let has_max_fee = flags & HAS_MAX_FEE != 0;
        let payment_flags = (flags & ALLOW_GAPS)
            | (u8::from(has_max_fee) * payment::HAS_MAX_FEE)
            | (u8::from(flags & HAS_NONCE != 0) * payment::HAS_NONCE);
        output.extend_from_slice(&[VERSION, payment_flags]);
        output.extend_from_slice(&sender.0);
        output.extend_from_slice(&sequence.to_le_bytes());
        output.extend_from_slice(&self.expires_at_ms.to_le_bytes());
        if flags & HAS_REFERENCE == 0 {
            output.push(0);
        } else {
            let reference_length: u8 = convert_number(
                reader.read_number(Field::ReferenceLength)?,
                "reference length",
            )?;
            output.push(reference_length);
            output.extend_from_slice(reader.get_bytes().read_bytes(reference_length.into())?);
        }
        if flags & IS_MAX_FEE_CHANGED != 0 {
            self.max_fee = reader.read_number(Field::MaxFee)?;
        }
        if has_max_fee {
            output.extend_from_slice(&self.max_fee.to_le_bytes());
        }
        if flags & HAS_NONCE != 0 {
            output.extend_from_slice(reader.get_bytes().read_array::<8>()?);
        }
        output.push(ActionKind::Transfers as u8);
        Ok(())
    }
}
