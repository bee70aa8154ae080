//! [`Action::Transfers`]: `count:u8 (recipient:32 amount:u64){count}`.

use rubicon_types::{Address, ByteReader, DecodeError};

use super::{Action, ActionRules};
use crate::content::{check_range, encode_length};

/// The maximum number of transfers under one signature.
pub const MAX_TRANSFERS: usize = 255;
pub(crate) const RECIPIENT_BYTES: usize = 40;

/// One transfer of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recipient {
    /// The account to credit.
    pub address: Address,
    /// The amount, at least 1.
    pub amount: u64,
}

impl Recipient {
    pub(super) fn write_to(&self, output: &mut Vec<u8>) {
        output.extend(self.address.0);
        output.extend(self.amount.to_le_bytes());
    }

    #[inline(always)]
    pub(crate) fn from_bytes(bytes: &[u8; RECIPIENT_BYTES]) -> Self {
        Self {
            address: Address(*bytes.first_chunk().expect("a recipient has 40 bytes")),
            amount: u64::from_le_bytes(*bytes.last_chunk().expect("a recipient has 40 bytes")),
        }
    }
}

/// Reads and validates `count` recipients.
#[inline(always)]
pub(super) fn read_recipients<'a>(
    reader: &mut ByteReader<'a>,
    count: usize,
) -> Result<&'a [[u8; RECIPIENT_BYTES]], DecodeError> {
    let (recipients, _) = reader.read_bytes(count * RECIPIENT_BYTES)?.as_chunks();
    for bytes in recipients {
        check_range("amount", Recipient::from_bytes(bytes).amount, 1, u64::MAX)?;
    }
    Ok(recipients)
}

pub(super) fn write_transfers(
    recipients: &[Recipient],
    output: &mut Vec<u8>,
) -> Result<(), DecodeError> {
    output.push(encode_length(
        "transfer count",
        recipients.len(),
        MAX_TRANSFERS,
    )?);
    (recipients.iter()).for_each(|recipient| recipient.write_to(output));
    Ok(())
}

pub(super) struct Transfers<'a>(&'a [[u8; RECIPIENT_BYTES]]);

impl<'a> ActionRules<'a> for Transfers<'a> {
    const NAME: &'static str = "debit";

    #[inline(always)]
    fn read_from(reader: &mut ByteReader<'a>) -> Result<Self, DecodeError> {
        let count = check_range("transfer count", reader.read_u8()?.into(), 1, MAX_TRANSFERS)?;
        read_recipients(reader, count).map(Self)
    }

    #[inline(always)]
    fn from_validated(bytes: &'a [u8]) -> Self {
        Self(
            bytes[1..][..usize::from(bytes[0]) * RECIPIENT_BYTES]
                .as_chunks()
                .0,
        )
    }

    fn into_action(self) -> Action {
        Action::Transfers(self.0.iter().map(Recipient::from_bytes).collect())
    }

    #[inline(always)]
    fn get_credits(&self) -> &'a [[u8; RECIPIENT_BYTES]] {
        self.0
    }
}
