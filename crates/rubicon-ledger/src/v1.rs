//! The rules of protocol version 1, for replay.
//!
//! Version 1 has no [`Outcome::Invalid`](crate::Outcome::Invalid), charges no fee for
//! insufficient funds, and bounces only credits to closed accounts.

use rubicon_engine::SlotContext;

use crate::Account;

/// Whether the running block follows these rules.
#[inline]
pub(crate) fn is_in_force(slot: &SlotContext<'_, Account>) -> bool {
    slot.epoch() == rubicon_types::v1::EPOCH
}
