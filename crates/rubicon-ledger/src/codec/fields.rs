//! The fields of a payment between its sender and its action.
//!
//! ```text
//! fields = (sequence:varint | sequence:delta, if flags & 2) expires_at_ms:delta
//!          [reference_length:u8 reference, if flags & 4] [max_fee:varint, if flags & 128]
//!          [nonce:u64, if flags & 32]
//! ```
//!
//! Bit 0 of the row's `flags` is `allow_gaps`. A sequence number is a counter or a clock value, so the
//! encoder takes the shorter form; its delta is from the previous one with the same `allow_gaps`.
//! Bit 6 says that the payment has a `max_fee`. It is written only if it differs from the previous one.

use rubicon_types::{Address, ByteReader, DecodeError, varint};

use crate::{
    ActionKind, SignedPayment,
    payment::{self, ALLOW_GAPS, VERSION},
};

const HAS_SEQUENCE_DELTA: u8 = 2;
const HAS_REFERENCE: u8 = 4;
const HAS_NONCE: u8 = 32;
const HAS_MAX_FEE: u8 = 64;
const IS_MAX_FEE_CHANGED: u8 = 128;

/// Whether [`FieldCodec`] restores `payment`: it writes no other action, no signers, and no `uses_key_sequence`.
#[inline]
pub(super) fn has_compact_fields(payment: &SignedPayment) -> bool {
    payment.is_transfer() && !payment.has_signer_list() && !payment.uses_key_sequence()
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
        let mut flags = u8::from(payment.allow_gaps());
        let sequence = payment.sequence();
        let previous = std::mem::replace(&mut self.sequences[usize::from(flags)], sequence);
        if sequence.abs_diff(previous) < sequence / 2 {
            flags |= HAS_SEQUENCE_DELTA;
            varint::write_delta(output, previous, sequence);
        } else {
            varint::write(output, sequence);
        }
        varint::write_delta(output, self.expires_at_ms, payment.expires_at_ms());
        self.expires_at_ms = payment.expires_at_ms();
        let reference = payment.reference();
        if !reference.is_empty() {
            flags |= HAS_REFERENCE;
            output.push(reference.len() as u8);
            output.extend_from_slice(reference);
        }
        if let Some(max_fee) = payment.max_fee() {
            flags |= HAS_MAX_FEE;
            if max_fee != std::mem::replace(&mut self.max_fee, max_fee) {
                flags |= IS_MAX_FEE_CHANGED;
                varint::write(output, max_fee);
            }
        }
        if let Some(nonce) = payment.nonce() {
            flags |= HAS_NONCE;
            output.extend_from_slice(&nonce.to_le_bytes());
        }
        flags
    }

    /// Reads the fields of a row with `flags`, and appends the content of a payment of `sender` up to
    /// its transfer count.
    #[inline]
    pub fn expand_fields(
        &mut self,
        reader: &mut ByteReader<'_>,
        flags: u8,
        sender: &Address,
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let sequence = &mut self.sequences[usize::from(flags & ALLOW_GAPS)];
        *sequence = match flags & HAS_SEQUENCE_DELTA {
            0 => varint::read(reader)?,
            _ => varint::read_delta(reader, *sequence)?,
        };
        self.expires_at_ms = varint::read_delta(reader, self.expires_at_ms)?;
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
            let reference_length = reader.read_u8()?;
            output.push(reference_length);
            output.extend_from_slice(reader.read_bytes(reference_length.into())?);
        }
        if flags & IS_MAX_FEE_CHANGED != 0 {
            self.max_fee = varint::read(reader)?;
        }
        if has_max_fee {
            output.extend_from_slice(&self.max_fee.to_le_bytes());
        }
        if flags & HAS_NONCE != 0 {
            output.extend_from_slice(reader.read_array::<8>()?);
        }
        output.push(ActionKind::Transfers as u8);
        Ok(())
    }
}
