//! [`Action::Close`], which has no fields.

use rubicon_types::{ByteReader, DecodeError};

use super::{Action, ActionContext, ActionRules};
use crate::{Account, Outcome, extension::Closed};

pub(super) struct Close;

impl ActionRules<'_> for Close {
    const NAME: &'static str = "close";

    fn read_from(_reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        Ok(Self)
    }

    fn into_action(self) -> Action {
        Action::Close
    }

    fn apply_to(self, account: &mut Account, _context: &ActionContext<'_>) -> Result<(), Outcome> {
        account.extensions.set(Some(Closed));
        Ok(())
    }
}
