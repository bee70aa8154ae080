//! The actions that create, end and use a [`Grant`](crate::Grant).
//!
//! ```text
//! grant             = key:32 limit:u64 period_s:u32 expires_at_ms:u64 (0x00 | 0x01 payee:32)
//! revoke            = key:32
//! granted transfers = grant_id:32 count:u8 (recipient:32 amount:u64){count}
//! ```

use rubicon_types::{Address, ByteReader, DecodeError, Hash};

use super::{
    Action, ActionContext, ActionRules, RECIPIENT_BYTES, read_optional, transfers::Transfers,
    write_optional,
};
use crate::{
    Account, Counter, GrantScope, GrantUsage, Outcome, Recipient, content::check_range,
    cost::declare_storage_work,
};

/// What [`Action::Grant`] allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GrantTerms {
    /// The key that may pay.
    pub key: Address,
    /// The most that its payments can take in one period, fees included. At least 1.
    pub limit: u64,
    /// The length of a period, at least 1. The first one starts with the grant.
    pub period_s: u32,
    /// The last chain time at which the key may pay, if there is one. Below 2^53.
    pub expires_at_ms: Option<u64>,
    /// The only account that the key may pay, if there is one.
    pub payee: Option<Address>,
}

impl GrantTerms {
    pub(super) fn write_to(&self, output: &mut Vec<u8>) -> Result<(), DecodeError> {
        let expires_at_ms = self.expires_at_ms.map(check_expiry).transpose()?;
        output.extend(self.key.0);
        output.extend(self.limit.to_le_bytes());
        output.extend(self.period_s.to_le_bytes());
        output.extend(expires_at_ms.unwrap_or(0).to_le_bytes());
        write_optional(self.payee.map(|payee| payee.0), output);
        Ok(())
    }
}

/// A larger time would not survive a JSON parser that uses doubles. The encoding has 0 for no expiry.
fn check_expiry(expires_at_ms: u64) -> Result<u64, DecodeError> {
    check_range("the grant's expires_at_ms", expires_at_ms, 1, (1 << 53) - 1)
}

impl ActionRules<'_> for GrantTerms {
    const NAME: &'static str = "grant";

    fn read_from(reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            key: Address(*reader.read_array()?),
            limit: check_range("limit", reader.read_u64()?, 1, u64::MAX)?,
            period_s: check_range("period_s", reader.read_u32()?, 1, u32::MAX)?,
            expires_at_ms: Some(reader.read_u64()?)
                .filter(|&time_ms| time_ms > 0)
                .map(check_expiry)
                .transpose()?,
            payee: read_optional(reader, "has_payee")?.map(Address),
        })
    }

    fn into_action(self) -> Action {
        Action::Grant(self)
    }

    fn list_addresses(&self) -> impl Iterator<Item = Address> {
        std::iter::once(self.key).chain(self.payee)
    }

    fn declare_extra_work(&self) -> u64 {
        declare_storage_work(GrantScope::MAX_BYTES)
            + declare_storage_work(GrantUsage::ENCODED_BYTES)
    }

    fn apply_to(self, account: &mut Account, context: &ActionContext<'_>) -> Result<(), Outcome> {
        let (time_ms, lifetime_ms) = (context.chain_time_ms, context.max_payment_lifetime_ms);
        (account.store_grant(*context.payment.id(), self, time_ms, lifetime_ms))
            .then_some(())
            .ok_or(Outcome::TooManyGrants)
    }
}

pub(super) struct Revoke(Address);

impl ActionRules<'_> for Revoke {
    const NAME: &'static str = "revoke";

    fn read_from(reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        Ok(Self(Address(*reader.read_array()?)))
    }

    fn into_action(self) -> Action {
        Action::Revoke { key: self.0 }
    }

    fn apply_to(self, account: &mut Account, context: &ActionContext<'_>) -> Result<(), Outcome> {
        match account.end_grants(context.chain_time_ms, |grant| grant.scope.key == self.0) {
            0 => Err(Outcome::NoActiveGrant),
            _ => Ok(()),
        }
    }
}

/// Its counter checks the recipients and the limit.
pub(super) struct GrantedTransfers<'a>(Hash, Transfers<'a>);

impl<'a> ActionRules<'a> for GrantedTransfers<'a> {
    const NAME: &'static str = Transfers::NAME;

    fn read_from(reader: &mut ByteReader<'a>) -> Result<Self, DecodeError> {
        let grant_id = Hash(*reader.read_array()?);
        Ok(Self(grant_id, Transfers::read_from(reader)?))
    }

    fn into_action(self) -> Action {
        Action::GrantedTransfers {
            grant_id: self.0,
            recipients: (self.get_credits().iter().map(Recipient::from_bytes)).collect(),
        }
    }

    fn get_credits(&self) -> &'a [[u8; RECIPIENT_BYTES]] {
        self.1.get_credits()
    }

    fn get_delegated_counter(&self) -> Option<Counter> {
        Some(Counter::Grant(self.0))
    }
}
