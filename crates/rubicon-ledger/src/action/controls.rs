//! The controllers' orders, which are free. [`Action::Seize`] is `recipient:32 amount:u64`, and the others
//! have no fields.

use rubicon_types::{ByteReader, DecodeError};

use super::{Action, ActionContext, ActionRules, RECIPIENT_BYTES, transfers::read_recipients};
use crate::{Account, Counter, Freeze, Outcome, Recipient, cost::declare_storage_work};

/// [`Action::Freeze`] or [`Action::Unfreeze`]. Repeating either succeeds.
pub(super) struct SetFrozen<const IS_FROZEN: bool>;

impl<const IS_FROZEN: bool> ActionRules<'_> for SetFrozen<IS_FROZEN> {
    const NAME: &'static str = if IS_FROZEN { "freeze" } else { "unfreeze" };

    fn read_from(_reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        Ok(Self)
    }

    fn into_action(self) -> Action {
        match IS_FROZEN {
            true => Action::Freeze,
            false => Action::Unfreeze,
        }
    }

    fn count_fees(&self) -> u64 {
        0
    }

    fn declare_extra_work(&self) -> u64 {
        u64::from(IS_FROZEN) * declare_storage_work(Freeze::MAX_BYTES)
    }

    fn get_delegated_counter(&self) -> Option<Counter> {
        Some(Counter::Control)
    }

    fn apply_to(self, account: &mut Account, context: &ActionContext<'_>) -> Result<(), Outcome> {
        account.extensions.set(IS_FROZEN.then(|| Freeze {
            id: *context.payment.id(),
            frozen_at_ms: context.chain_time_ms,
            reference: context.payment.reference().to_vec(),
        }));
        Ok(())
    }
}

pub(super) struct Seize<'a>(&'a [[u8; RECIPIENT_BYTES]]);

impl<'a> ActionRules<'a> for Seize<'a> {
    const NAME: &'static str = "seize";

    fn read_from(reader: &mut ByteReader<'a>) -> Result<Self, DecodeError> {
        read_recipients(reader, 1).map(Self)
    }

    fn into_action(self) -> Action {
        Action::Seize(Recipient::from_bytes(&self.0[0]))
    }

    fn get_credits(&self) -> &'a [[u8; RECIPIENT_BYTES]] {
        self.0
    }

    fn count_fees(&self) -> u64 {
        0
    }

    fn get_delegated_counter(&self) -> Option<Counter> {
        Some(Counter::Control)
    }

    fn apply_to(self, account: &mut Account, _context: &ActionContext<'_>) -> Result<(), Outcome> {
        account.is_frozen().then_some(()).ok_or(Outcome::NotFrozen)
    }
}
