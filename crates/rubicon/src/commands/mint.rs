//! `rubicon mint`: creates money.

use rubicon_ledger::{Action, Recipient};
use rubicon_types::Address;

use crate::send_arguments::SendArguments;

/// The arguments of `rubicon mint`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The recipient
    #[arg(long, value_name = "ADDRESS")]
    to: Address,
    /// The amount: smallest units, such as 1500, or currency units with their code, such as "15.00 USD"
    #[arg(long, value_name = "N")]
    amount: String,
    /// Up to 64 bytes of text for the statements [default: random]
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    #[command(flatten)]
    send: SendArguments,
}

/// Mints and waits until settled.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let action = Action::Mint(Recipient {
        address: arguments.to,
        amount: arguments.send.session.api.parse_amount(&arguments.amount)?,
    });
    arguments.send.send_action(action, arguments.reference)
}
