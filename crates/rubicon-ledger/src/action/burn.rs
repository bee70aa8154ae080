//! [`Action::Burn`]: `amount:u64`.

use rubicon_types::{Address, ByteReader, DecodeError};

use super::{Action, ActionContext, ActionRules};
use crate::{Account, BalanceKind, Outcome, content::check_range, posting::Movement};

pub(super) struct Burn(u64);

impl ActionRules<'_> for Burn {
    const NAME: &'static str = "burn";

    fn read_from(reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        check_range("amount", reader.read_u64()?, 1, u64::MAX).map(Self)
    }

    fn into_action(self) -> Action {
        Action::Burn(self.0)
    }

    fn visit_movements(&self, sender: Address, mut visit: impl FnMut(Movement)) {
        visit(Movement::new(
            sender,
            BalanceKind::Posted,
            BalanceKind::Supply,
            self.0,
        ));
    }

    fn apply_to(self, account: &mut Account, context: &ActionContext<'_>) -> Result<(), Outcome> {
        let mut issuance = account.issuance();
        issuance.burned += u128::from(self.0);
        context.store_issuance(account, issuance)
    }
}
