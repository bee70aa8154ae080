//! `rubicon forward`: sets an account's forwarding rule.

use rubicon_ledger::{Action, FULL_SHARE_BASIS_POINTS};
use rubicon_types::Address;

use crate::send_arguments::SendArguments;

/// The arguments of `rubicon forward`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The account that receives the share
    #[arg(long, value_name = "ADDRESS")]
    to: Address,
    /// The share of each credit, in hundredths of a percent. 0 removes the rule
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(..=i64::from(FULL_SHARE_BASIS_POINTS)))]
    share_basis_points: u16,
    #[command(flatten)]
    send: SendArguments,
}

/// Sets the rule.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let action = Action::SetForwarding {
        target: arguments.to,
        share_basis_points: arguments.share_basis_points,
    };
    arguments.send.send_action(action, None)
}
