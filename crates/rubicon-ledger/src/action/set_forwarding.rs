//! [`Action::SetForwarding`]: `target:32 share_basis_points:u16`.

use rubicon_types::{Address, ByteReader, DecodeError};

use super::{Action, ActionContext, ActionRules};
use crate::{Account, FULL_SHARE_BASIS_POINTS, ForwardingRule, Outcome, content::check_range};

pub(super) fn write_rule(target: &Address, share_basis_points: u16, output: &mut Vec<u8>) {
    output.extend(target.0);
    output.extend(share_basis_points.to_le_bytes());
}

pub(super) struct SetForwarding(ForwardingRule);

impl SetForwarding {
    /// `None` if the action removes the rule.
    fn get_rule(&self) -> Option<ForwardingRule> {
        (self.0.share_basis_points > 0).then_some(self.0)
    }
}

impl ActionRules<'_> for SetForwarding {
    const NAME: &'static str = "set_forwarding";

    fn read_from(reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        let (target, share) = (Address(*reader.read_array()?), reader.read_u16()?);
        Ok(Self(ForwardingRule {
            target,
            share_basis_points: check_range(
                "share_basis_points",
                share,
                0,
                FULL_SHARE_BASIS_POINTS,
            )?,
        }))
    }

    fn into_action(self) -> Action {
        Action::SetForwarding {
            target: self.0.target,
            share_basis_points: self.0.share_basis_points,
        }
    }

    fn list_addresses(&self) -> impl Iterator<Item = Address> {
        self.get_rule().map(|rule| rule.target).into_iter()
    }

    fn apply_to(self, account: &mut Account, _context: &ActionContext<'_>) -> Result<(), Outcome> {
        account.extensions.set(self.get_rule());
        Ok(())
    }
}
