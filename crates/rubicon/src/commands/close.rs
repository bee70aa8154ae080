//! `rubicon close`: closes an account.

use rubicon_ledger::Action;

use crate::send_arguments::SendArguments;

/// The arguments of `rubicon close`.
#[derive(clap::Args)]
pub struct Arguments {
    /// Confirm that the account can never receive payments again. It can still pay out its balance
    #[arg(long, required = true)]
    yes: bool,
    #[command(flatten)]
    send: SendArguments,
}

/// Closes the account.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    arguments.send.send_action(Action::Close, None)
}
