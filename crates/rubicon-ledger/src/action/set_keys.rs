//! [`Action::SetKeys`]: `threshold:u8 count:u8 key:32{count}`.

use rubicon_types::{Address, ByteReader, DEBIT_WORK, DecodeError};

use super::{Action, ActionContext, ActionRules};
use crate::{Account, KeySet, posting::Movement};

pub(super) struct SetKeys(KeySet);

impl ActionRules<'_> for SetKeys {
    const NAME: &'static str = "set_keys";

    fn read_from(reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        KeySet::read_from(reader).map(Self)
    }

    fn into_action(self) -> Action {
        Action::SetKeys(self.0)
    }

    fn visit_movements(&self, _sender: Address, _visit: impl FnMut(Movement)) {}

    fn list_addresses(&self) -> impl Iterator<Item = Address> {
        self.0.keys.iter().copied()
    }

    fn declare_extra_work(&self) -> u64 {
        DEBIT_WORK * self.0.keys.len() as u64
    }

    fn apply_to(self, account: &mut Account, _context: &ActionContext) -> bool {
        account.extensions.set(Some(self.0));
        true
    }
}
