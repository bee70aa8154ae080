//! [`Action::Close`], which has no fields.

use rubicon_types::{Address, ByteReader, DecodeError};

use super::{Action, ActionContext, ActionRules};
use crate::{Account, extension::Closed, posting::Movement};

pub(super) struct Close;

impl ActionRules<'_> for Close {
    const NAME: &'static str = "close";

    fn read_from(_reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        Ok(Self)
    }

    fn into_action(self) -> Action {
        Action::Close
    }

    fn visit_movements(&self, _sender: Address, _visit: impl FnMut(Movement)) {}

    fn list_addresses(&self) -> impl Iterator<Item = Address> {
        std::iter::empty()
    }

    fn apply_to(self, account: &mut Account, _context: &ActionContext) -> bool {
        account.extensions.set(Some(Closed));
        true
    }
}
