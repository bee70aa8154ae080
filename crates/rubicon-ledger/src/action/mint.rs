//! [`Action::Mint`]: `recipient:32 amount:u64`.

use rubicon_types::{Address, ByteReader, DecodeError};

use super::{Action, ActionContext, ActionRules, RECIPIENT_BYTES, transfers::read_recipients};
use crate::{Account, BalanceKind, Outcome, Recipient, posting::Movement};

pub(super) struct Mint<'a>(&'a [[u8; RECIPIENT_BYTES]]);

impl Mint<'_> {
    fn get_recipient(&self) -> Recipient {
        Recipient::from_bytes(&self.0[0])
    }
}

impl<'a> ActionRules<'a> for Mint<'a> {
    const NAME: &'static str = "mint";

    fn read_from(reader: &mut ByteReader<'a>) -> Result<Self, DecodeError> {
        read_recipients(reader, 1).map(Self)
    }

    fn into_action(self) -> Action {
        Action::Mint(self.get_recipient())
    }

    fn get_credits(&self) -> &'a [[u8; RECIPIENT_BYTES]] {
        self.0
    }

    fn visit_movements(&self, sender: Address, mut visit: impl FnMut(Movement)) {
        visit(Movement::new_credit(
            sender,
            BalanceKind::Supply,
            self.get_recipient(),
        ));
    }

    fn apply_to(self, account: &mut Account, context: &ActionContext<'_>) -> Result<(), Outcome> {
        let mut issuance = account.issuance();
        issuance.minted += u128::from(self.get_recipient().amount);
        context.store_issuance(account, issuance)
    }
}
