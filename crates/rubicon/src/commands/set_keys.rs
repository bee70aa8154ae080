//! `rubicon set-keys`: replaces the keys that control an account.

use rubicon_ledger::{Action, KeySet};
use rubicon_types::Address;

use crate::send_arguments::SendArguments;

/// The arguments of `rubicon set-keys`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The addresses of the 1 to 8 new keys, as `rubicon keygen` prints them
    #[arg(long, value_name = "ADDRESS", required = true, num_args = 1..)]
    key: Vec<Address>,
    /// How many of the keys must sign a payment
    #[arg(long, value_name = "N")]
    threshold: u8,
    #[command(flatten)]
    send: SendArguments,
}

/// Replaces the keys and waits until that is final.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let action = Action::SetKeys(KeySet::new(arguments.threshold, arguments.key));
    arguments.send.send_action(action, None)
}
