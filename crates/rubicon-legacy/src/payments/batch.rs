//! Expands the compact form in which replicas logged batches of payments.

use bytes::Bytes;
use rubicon_types::{Address, ByteReader, DecodeError, varint};

use super::payment::{self, ALLOW_GAPS, SIGNATURE_BYTES, read_list};
use crate::Result;

/// The first byte of a compact batch of each protocol version. No payment starts with one.
const VERSION_2_TAG: u8 = 0x82;
const VERSION_3_TAG: u8 = 0x83;
const VERSION_4_TAG: u8 = 0x84;

/// The flags of a row, after `ALLOW_GAPS`.
const HAS_SEQUENCE_DELTA: u8 = 2;
const HAS_REFERENCE: u8 = 4;
const HAS_TRANSFER_COUNT: u8 = 8;
const IS_RECIPIENT_REPEATED: u8 = 16;
const HAS_NONCE: u8 = 32;
const HAS_MAX_FEE: u8 = 64;
const IS_MAX_FEE_CHANGED: u8 = 128;
/// The flags of a row that holds a whole payment.
const PLAIN_ROW: u8 = 0x80;

/// A row grows by at most 21 times, so the input's length bounds the output's.
pub(super) fn expand_batch(
    batch: &Bytes,
    get_address: &dyn Fn(u32) -> Option<Address>,
) -> Result<Bytes> {
    let (ignored_flags, rest) = match &batch[..] {
        [VERSION_2_TAG, rest @ ..] => (HAS_NONCE | HAS_MAX_FEE | IS_MAX_FEE_CHANGED, rest),
        [VERSION_3_TAG, rest @ ..] => (HAS_NONCE, rest),
        [VERSION_4_TAG, rest @ ..] => (0, rest),
        _ => return Ok(batch.clone()),
    };
    let (reader, mut senders) = (&mut ByteReader::new(rest), Vec::new());
    for _ in 0..varint::read(reader)? {
        let index = varint::read(reader)?;
        let sender = u32::try_from(index).ok().and_then(get_address);
        senders.push(sender.ok_or_else(|| describe_unknown("account", index))?);
    }
    let (mut senders, mut rows) = (senders.iter(), RowExpander::default());
    while !reader.remaining().is_empty() {
        match reader.read_u8()? {
            PLAIN_ROW => {
                let length = usize::try_from(varint::read(reader)?).unwrap_or(usize::MAX);
                rows.output.extend(reader.read_bytes(length)?);
            }
            flags => {
                let describe = || DecodeError("a batch has more rows than senders".into());
                rows.expand_fields(
                    reader,
                    flags & !ignored_flags,
                    senders.next().ok_or_else(describe)?,
                )?;
                rows.expand_transfers(reader, flags)?;
                rows.output.extend(reader.read_array::<SIGNATURE_BYTES>()?);
            }
        }
    }
    Ok(rows.output.into())
}

fn describe_unknown(name: &str, index: u64) -> DecodeError {
    DecodeError(format!("a batch names the unknown {name} {index}"))
}

/// The expanded rows, and the values to which the next one refers.
#[derive(Default)]
struct RowExpander {
    output: Vec<u8>,
    /// Indexed by `allow_gaps`.
    sequences: [u64; 2],
    expires_at_ms: u64,
    max_fee: u64,
    recipients: Vec<Address>,
}

impl RowExpander {
    fn expand_fields(
        &mut self,
        reader: &mut ByteReader<'_>,
        flags: u8,
        sender: &Address,
    ) -> Result<()> {
        let has_flag = |flag: u8| flags & flag != 0;
        let sequence = &mut self.sequences[usize::from(flags & ALLOW_GAPS)];
        *sequence = match has_flag(HAS_SEQUENCE_DELTA) {
            true => varint::read_delta(reader, *sequence)?,
            false => varint::read(reader)?,
        };
        self.expires_at_ms = varint::read_delta(reader, self.expires_at_ms)?;
        let reference = match has_flag(HAS_REFERENCE) {
            true => read_list(reader, 1)?,
            false => &[],
        };
        if has_flag(IS_MAX_FEE_CHANGED) {
            self.max_fee = varint::read(reader)?;
        }
        let payment_flags = (flags & ALLOW_GAPS)
            | (u8::from(has_flag(HAS_MAX_FEE)) * payment::HAS_MAX_FEE)
            | (u8::from(has_flag(HAS_NONCE)) * payment::HAS_NONCE);
        let output = &mut self.output;
        output.extend([payment::VERSION, payment_flags]);
        output.extend(sender.0);
        output.extend(sequence.to_le_bytes());
        output.extend(self.expires_at_ms.to_le_bytes());
        output.push(reference.len() as u8);
        output.extend(reference);
        if has_flag(HAS_MAX_FEE) {
            output.extend(self.max_fee.to_le_bytes());
        }
        if has_flag(HAS_NONCE) {
            output.extend(reader.read_array::<8>()?);
        }
        Ok(())
    }

    fn expand_transfers(&mut self, reader: &mut ByteReader<'_>, flags: u8) -> Result<()> {
        let transfer_count = match flags & HAS_TRANSFER_COUNT {
            0 => 1,
            _ => reader.read_u8()?,
        };
        self.output.extend([payment::TRANSFERS_TAG, transfer_count]);
        for transfer_index in 0..transfer_count {
            let is_repeated = match transfer_index {
                0 => flags & IS_RECIPIENT_REPEATED != 0,
                _ => reader.read_u8()? != 0,
            };
            let index = match is_repeated {
                true => varint::read(reader)?,
                false => {
                    self.recipients.push(Address(*reader.read_array()?));
                    self.recipients.len() as u64 - 1
                }
            };
            let recipient =
                (usize::try_from(index).ok()).and_then(|index| self.recipients.get(index));
            (self.output).extend(
                recipient
                    .ok_or_else(|| describe_unknown("recipient", index))?
                    .0,
            );
            self.output.extend(varint::read(reader)?.to_le_bytes());
        }
        Ok(())
    }
}
