//! The framing of a signed payment, and the fields on which a block depends.

use bytes::Bytes;
use rubicon_types::{Address, ByteReader, DecodeError, Hash};

use super::DEBIT_WORK;
use crate::{External, Result, check_condition};

pub(super) const VERSION: u8 = 1;
pub(super) const ALLOW_GAPS: u8 = 1;
const HAS_SIGNERS: u8 = 2;
pub(super) const HAS_MAX_FEE: u8 = 4;
const USES_KEY_SEQUENCE: u8 = 8;
pub(super) const HAS_NONCE: u8 = 16;

pub(super) const TRANSFERS_TAG: u8 = 0;
const CLOSE_TAG: u8 = 1;
const FORWARDING_TAG: u8 = 2;
const MINT_TAG: u8 = 3;
const BURN_TAG: u8 = 4;
const KEYS_TAG: u8 = 5;

/// `recipient:32 amount:u64`.
const TRANSFER_BYTES: usize = 40;
pub(super) const SIGNATURE_BYTES: usize = 64;

/// A view of an encoded payment. Its values are not validated, since a final header commits to them.
pub(crate) struct Payment<'a> {
    pub sender: Address,
    /// Those of a payment with transfers, or of a mint.
    pub transfers: &'a [[u8; TRANSFER_BYTES]],
    bytes: &'a [u8],
    content_length: usize,
    flags: u8,
    sequence: u64,
    /// The listed signers, and the keys of a change of keys.
    key_count: u64,
}

impl<'a> Payment<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self> {
        let mut reader = ByteReader::new(bytes);
        let payment = Self::read_from(&mut reader)?;
        reader.expect_end().map(|()| payment)
    }

    pub(super) fn read_from(reader: &mut ByteReader<'a>) -> Result<Self> {
        let start = reader.remaining();
        let (version, flags) = (reader.read_u8()?, reader.read_u8()?);
        check_condition(version == VERSION && flags < 2 * HAS_NONCE, || {
            format!("a payment has the unknown version {version} or flags {flags}")
        })?;
        let (sender, sequence) = (Address(*reader.read_array()?), reader.read_u64()?);
        let _expires_at_ms = reader.read_u64()?;
        let _reference = read_list(reader, 1)?;
        reader.read_bytes(8 * (flags & (HAS_MAX_FEE | HAS_NONCE)).count_ones() as usize)?;
        let (mut transfers, mut keys) = (&[][..], &[][..]);
        match reader.read_u8()? {
            TRANSFERS_TAG => transfers = read_list(reader, TRANSFER_BYTES)?,
            CLOSE_TAG => {}
            FORWARDING_TAG => _ = reader.read_array::<34>()?,
            MINT_TAG => transfers = reader.read_bytes(TRANSFER_BYTES)?,
            BURN_TAG => _ = reader.read_u64()?,
            KEYS_TAG => {
                let _threshold = reader.read_u8()?;
                keys = read_list(reader, 32)?;
            }
            tag => return Err(DecodeError(format!("unknown action tag {tag}"))),
        }
        let signer_count = match flags & HAS_SIGNERS {
            0 => 0,
            _ => read_list(reader, 32)?.len() / 32,
        };
        let content_length = start.len() - reader.remaining().len();
        let signatures = reader.read_bytes(signer_count.max(1) * SIGNATURE_BYTES)?;
        Ok(Self {
            sender,
            transfers: transfers.as_chunks().0,
            bytes: &start[..content_length + signatures.len()],
            content_length,
            flags,
            sequence,
            key_count: (signer_count + keys.len() / 32) as u64,
        })
    }

    pub fn declare_work(&self, execution_rounds: u32) -> u64 {
        let transfer_count = self.transfers.len().max(1) as u64;
        DEBIT_WORK * (transfer_count + self.key_count) + u64::from(execution_rounds)
    }

    fn derive_sequence_owner(&self) -> Address {
        if self.flags & USES_KEY_SEQUENCE == 0 {
            return self.sender;
        }
        let mut owner = Hash::of_prefixed(b"rubicon/key-sequence", &self.sender.0).0;
        owner[..4].copy_from_slice(&self.sender.0[..4]);
        Address(owner)
    }
}

/// Reads `count:u8`, and that many items of `item_bytes`.
pub(super) fn read_list<'a>(reader: &mut ByteReader<'a>, item_bytes: usize) -> Result<&'a [u8]> {
    let count = reader.read_u8()?;
    reader.read_bytes(usize::from(count) * item_bytes)
}

/// Computes the ids of `payments`, which are views of `buffer`.
pub(crate) fn to_externals(
    chain_id: &Hash,
    buffer: &Bytes,
    payments: &[Payment<'_>],
) -> Vec<External> {
    let contents = (payments.iter()).map(|payment| &payment.bytes[..payment.content_length]);
    let ids = Hash::of_many(&chain_id.0, &Vec::from_iter(contents));
    let create_external = |(payment, id): (&Payment<'_>, Hash)| External {
        bytes: buffer.slice_ref(payment.bytes),
        witness: buffer.slice_ref(&payment.bytes[payment.content_length..]),
        id,
        sequence_owner: payment.derive_sequence_owner(),
        sequence: payment.sequence,
    };
    payments.iter().zip(ids).map(create_external).collect()
}
