//! The formats of the payments application.

mod account;
mod batch;
mod payment;

pub use account::{Account, Extension};
use bytes::Bytes;
pub(crate) use payment::{Payment, to_externals};
use rubicon_types::{Address, ByteReader, Hash};

use crate::{Application, External, Result};

/// The declared work of one transfer, and of one credit.
pub(crate) const DEBIT_WORK: u64 = 20;
pub(crate) const CREDIT_WORK: u64 = 4;

/// The outcome codes that readers tell apart.
pub(crate) const EXECUTED: u8 = 0;
pub(crate) const CREDITED: u8 = 7;
pub(crate) const FORWARDED: u8 = 8;
pub(crate) const BOUNCED: u8 = 9;

/// The first byte of a message's payload.
pub(crate) const CREDIT_KIND: u8 = 0;

/// The payments application.
#[derive(Clone, Copy, Debug, Default)]
pub struct Payments;

impl Application for Payments {
    type Account = Account;

    fn read_account(&self, reader: &mut ByteReader<'_>) -> Result<Account> {
        Account::read_from(reader)
    }

    fn write_account(&self, account: &Account, output: &mut Vec<u8>) {
        account.write_to(output);
    }

    fn apply_change(&self, account: &mut Account, reader: &mut ByteReader<'_>) -> Result<()> {
        account.apply_change(reader)
    }

    fn expand_batch(
        &self,
        batch: &Bytes,
        get_address: &dyn Fn(u32) -> Option<Address>,
    ) -> Result<Bytes> {
        batch::expand_batch(batch, get_address)
    }

    fn decode_externals(&self, chain_id: &Hash, bytes: &Bytes) -> Result<Vec<External>> {
        let (mut reader, mut payments) = (ByteReader::new(bytes), Vec::new());
        while !reader.remaining().is_empty() {
            payments.push(Payment::read_from(&mut reader)?);
        }
        Ok(payment::to_externals(chain_id, bytes, &payments))
    }

    /// A payload is `kind:u8 hops:u8 payment_id:32 sender:32 amount:u64`.
    fn emit_messages(
        &self,
        external: &External,
        outcome: u8,
        emit: &mut dyn FnMut(Address, &[u8]),
    ) {
        let (EXECUTED, Ok(payment)) = (outcome, Payment::decode(&external.bytes)) else {
            return;
        };
        let mut payload = [CREDIT_KIND; 74];
        payload[2..34].copy_from_slice(&external.id.0);
        payload[34..66].copy_from_slice(&payment.sender.0);
        for transfer in payment.transfers {
            let mut recipient = Address::default();
            recipient.0.copy_from_slice(&transfer[..32]);
            payload[66..].copy_from_slice(&transfer[32..]);
            emit(recipient, &payload);
        }
    }
}
