//! `rubicon freeze`, `unfreeze` and `seize`: the orders of the chain's controllers.

use anyhow::Result;
use rubicon_ledger::{Action, Recipient};
use rubicon_types::Address;

use crate::send_arguments::{ReferenceArguments, SendArguments};

/// The arguments of `rubicon freeze` and `rubicon unfreeze`.
#[derive(clap::Args)]
#[command(mut_arg("account", |argument| argument.required(true).help("The account that the order affects")))]
pub struct OrderArguments {
    #[command(flatten)]
    reference: ReferenceArguments,
    #[command(flatten)]
    send: SendArguments,
}

/// The arguments of `rubicon seize`.
#[derive(clap::Args)]
pub struct SeizeArguments {
    /// The recipient
    #[arg(long, value_name = "ADDRESS")]
    to: Address,
    /// The amount: smallest units, such as 1500, or currency units with their code, such as "15.00 USD"
    #[arg(long, value_name = "N")]
    amount: String,
    #[command(flatten)]
    order: OrderArguments,
}

/// Sends the order `action` and waits until settled.
pub fn send_order(arguments: OrderArguments, action: Action) -> Result<()> {
    arguments.send.send_action(action, arguments.reference.text)
}

/// Moves money from a frozen account, and waits until settled.
pub fn seize(arguments: SeizeArguments) -> Result<()> {
    let amount = arguments
        .order
        .send
        .session
        .api
        .parse_amount(&arguments.amount)?;
    let address = arguments.to;
    send_order(
        arguments.order,
        Action::Seize(Recipient { address, amount }),
    )
}
