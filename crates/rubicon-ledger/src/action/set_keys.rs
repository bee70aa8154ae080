//! [`Action::SetKeys`]: `threshold:u8 count:u8 key:32{count}`.

use rubicon_types::{Address, ByteReader, DEBIT_WORK, DecodeError};

use super::{Action, ActionContext, ActionRules};
use crate::{Account, GrantUsage, KeySet, MAX_GRANTS, Outcome, cost::declare_storage_work};

pub(super) struct SetKeys(KeySet);

impl ActionRules<'_> for SetKeys {
    const NAME: &'static str = "set_keys";

    fn read_from(reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        KeySet::read_from(reader).map(Self)
    }

    fn into_action(self) -> Action {
        Action::SetKeys(self.0)
    }

    fn list_addresses(&self) -> impl Iterator<Item = Address> {
        self.0.keys.iter().copied()
    }

    fn declare_extra_work(&self) -> u64 {
        DEBIT_WORK * self.0.keys.len() as u64
            + MAX_GRANTS as u64 * declare_storage_work(GrantUsage::ENCODED_BYTES)
    }

    fn apply_to(self, account: &mut Account, context: &ActionContext<'_>) -> Result<(), Outcome> {
        account.extensions.set(Some(self.0));
        // A leaked key may have granted to its holder.
        if context.payment.uses_key_sequence() {
            account.end_grants(context.chain_time_ms, |_| true);
        }
        Ok(())
    }
}
