//! The rows of releases 0.4.0 to 0.6.0 that differ from today's. Their values are Borsh-encoded.
//!
//! ```text
//! 2 id[..16]    shard:u8 location
//! location    = height:u40 ordinal:u24, big-endian in a key
//! ```

use borsh::BorshDeserialize;
use rubicon_ledger::Outcome;
use rubicon_types::{Address, Charge, DecodeError, Hash, decode};

use crate::{
    keys::PAYMENT_TAG,
    rows::{
        Emission, MessageBody, Origin, PaymentDetails, StoredMessage, StoredPayment, StoredTransfer,
    },
};

#[derive(BorshDeserialize)]
enum OldBody {
    Payment(u32),
    Transfer {
        emission: Emission,
        lt: u64,
        outcome: Outcome,
        kind: u8,
        amount: u64,
        emitted: Option<(Address, u64)>,
        details: PaymentDetails,
    },
    Unverified,
}

pub(crate) fn encode_payment_key(id: &Hash) -> Vec<u8> {
    [&[PAYMENT_TAG], &id.0[..16]].concat()
}

pub(crate) fn decode_messages(page: &[u8]) -> Result<Vec<StoredMessage>, DecodeError> {
    let convert = |(prior_change, body)| StoredMessage {
        prior_change,
        body: match body {
            OldBody::Payment(input_index) => MessageBody::Payment { input_index },
            OldBody::Unverified => MessageBody::Unverified,
            OldBody::Transfer {
                emission,
                lt,
                outcome,
                kind,
                amount,
                emitted,
                details,
            } => MessageBody::Transfer(StoredTransfer {
                emission,
                lt,
                outcome,
                kind,
                amount,
                emitted,
                origin: Origin::Inline(details),
            }),
        },
    };
    Ok(decode::<Vec<_>>(page)?.into_iter().map(convert).collect())
}

pub(crate) fn decode_payments(page: &[u8]) -> Result<Vec<StoredPayment<'static>>, DecodeError> {
    let rows = decode::<Vec<(u64, Outcome, Charge, Vec<u8>)>>(page)?.into_iter();
    let payments = rows.map(|(lt, outcome, charge, bytes)| StoredPayment {
        lt,
        outcome,
        charge,
        bytes: bytes.into(),
    });
    Ok(payments.collect())
}
