//! `rubicon burn`: destroys money that the issuer holds.

use rubicon_ledger::Action;

use crate::send_arguments::SendArguments;

/// The arguments of `rubicon burn`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The amount: smallest units, such as 1500, or currency units with their code, such as "15.00 USD"
    #[arg(long, value_name = "N")]
    amount: String,
    /// Up to 64 bytes of text for the statements [default: random]
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    #[command(flatten)]
    send: SendArguments,
}

/// Burns and waits until that is final.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let action = Action::Burn(arguments.send.session.api.parse_amount(&arguments.amount)?);
    arguments.send.send_action(action, arguments.reference)
}
