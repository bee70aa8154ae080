//! The actions that create and end a [`Hold`].
//!
//! ```text
//! authorize = payee:32 amount:u64 duration_s:u32 (0x00 | threshold:u8 keys)
//! capture   = hold_id:32 payee:32 amount:u64
//! void      = hold_id:32
//! ```

use rubicon_types::{Address, ByteReader, DEBIT_WORK, DecodeError, Hash};

use super::{Action, ActionContext, ActionRules, RECIPIENT_BYTES, transfers::read_recipients};
use crate::{
    Account, Counter, Hold, KeySet, MAX_HOLD_DURATION_S, Outcome, Recipient, content::check_range,
    cost::declare_storage_work,
};

/// What [`Action::Authorize`] reserves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldTerms {
    /// The only account that a capture can pay.
    pub payee: Address,
    /// The most that a capture can take, at least 1.
    pub amount: u64,
    /// From 1 to [`MAX_HOLD_DURATION_S`], counted from the chain time of the authorization.
    pub duration_s: u32,
    /// The keys that capture or void. `None` means the payee's address, so a payee that has replaced its
    /// keys needs its [key set](Account::key_set) here.
    pub capture_keys: Option<KeySet>,
}

impl HoldTerms {
    pub(super) fn write_to(&self, output: &mut Vec<u8>) -> Result<(), DecodeError> {
        output.extend(self.payee.0);
        output.extend(self.amount.to_le_bytes());
        output.extend(self.duration_s.to_le_bytes());
        match &self.capture_keys {
            None => output.push(0),
            Some(key_set) => {
                check_range("threshold", key_set.threshold, 1, u8::MAX)?;
                key_set.write_to(output);
            }
        }
        Ok(())
    }
}

impl ActionRules<'_> for HoldTerms {
    const NAME: &'static str = "authorize";

    #[inline(always)]
    fn read_from(reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            payee: Address(*reader.read_array()?),
            amount: check_range("amount", reader.read_u64()?, 1, u64::MAX)?,
            duration_s: check_range("duration_s", reader.read_u32()?, 1, MAX_HOLD_DURATION_S)?,
            capture_keys: match reader.remaining().first() {
                Some(0) => reader.read_u8().map(|_| None)?,
                _ => Some(KeySet::read_from(reader)?),
            },
        })
    }

    fn into_action(self) -> Action {
        Action::Authorize(self)
    }

    fn get_held_amount(&self) -> u64 {
        self.amount
    }

    fn list_addresses(&self) -> impl Iterator<Item = Address> {
        let keys = self.capture_keys.iter().flat_map(|key_set| &key_set.keys);
        std::iter::once(self.payee).chain(keys.copied())
    }

    /// It prepays the capture or the void.
    fn count_fees(&self) -> u64 {
        2
    }

    fn declare_extra_work(&self) -> u64 {
        let key_count = (self.capture_keys.as_ref()).map_or(0, |key_set| key_set.keys.len());
        declare_storage_work(Hold::ENCODED_BYTES) + DEBIT_WORK * key_count as u64
    }

    fn apply_to(self, account: &mut Account, context: &ActionContext<'_>) -> Result<(), Outcome> {
        if self.amount > context.remaining_funds {
            return Err(Outcome::InsufficientFunds);
        }
        let (time_ms, lifetime_ms) = (context.chain_time_ms, context.max_payment_lifetime_ms);
        let hold = Hold {
            id: *context.payment.id(),
            payee: self.payee,
            amount: self.amount,
            expires_at_ms: time_ms.saturating_add(u64::from(self.duration_s) * 1000),
        };
        (account.add_hold(hold, self.capture_keys, time_ms, lifetime_ms))
            .then_some(())
            .ok_or(Outcome::TooManyHolds)
    }
}

/// Its counter checks the payee and the amount, and deletes the hold.
pub(super) struct Capture<'a>(Hash, &'a [[u8; RECIPIENT_BYTES]]);

impl<'a> ActionRules<'a> for Capture<'a> {
    const NAME: &'static str = "capture";

    #[inline(always)]
    fn read_from(reader: &mut ByteReader<'a>) -> Result<Self, DecodeError> {
        let hold_id = Hash(*reader.read_array()?);
        Ok(Self(hold_id, read_recipients(reader, 1)?))
    }

    #[inline(always)]
    fn from_validated(bytes: &'a [u8]) -> Self {
        let (hold_id, rest) = bytes.split_first_chunk().expect("the layout was validated");
        Self(Hash(*hold_id), &rest.as_chunks().0[..1])
    }

    fn into_action(self) -> Action {
        Action::Capture {
            hold_id: self.0,
            recipient: Recipient::from_bytes(&self.1[0]),
        }
    }

    fn get_credits(&self) -> &'a [[u8; RECIPIENT_BYTES]] {
        self.1
    }

    fn count_fees(&self) -> u64 {
        0
    }

    fn get_delegated_counter(&self) -> Option<Counter> {
        Some(Counter::Hold(self.0))
    }
}

pub(super) struct Void(Hash);

impl ActionRules<'_> for Void {
    const NAME: &'static str = "void";

    fn read_from(reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        Ok(Self(Hash(*reader.read_array()?)))
    }

    fn into_action(self) -> Action {
        Action::Void { hold_id: self.0 }
    }

    fn count_fees(&self) -> u64 {
        0
    }

    fn get_delegated_counter(&self) -> Option<Counter> {
        Some(Counter::Hold(self.0))
    }
}
