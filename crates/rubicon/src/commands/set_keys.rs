//! `rubicon set-keys`: replaces the keys that control an account.

use anyhow::{Context, bail};
use rubicon_ledger::{Action, KeySet};
use rubicon_types::Address;

use crate::send_arguments::SendArguments;

/// The arguments of `rubicon set-keys`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The addresses of the 1 to 8 new keys, as `rubicon keygen` prints them
    #[arg(long, value_name = "ADDRESS", required = true, num_args = 1..)]
    key: Vec<Address>,
    /// How many of the keys must sign a payment. It is required for several keys
    #[arg(long, value_name = "N")]
    threshold: Option<u8>,
    /// Leave the account's grants active. The change then waits behind the account's payments, so do not
    /// use it to replace a leaked key
    #[arg(long)]
    keep_grants: bool,
    #[command(flatten)]
    send: SendArguments,
}

/// Replaces the keys and waits until that is final.
pub fn run(mut arguments: Arguments) -> anyhow::Result<()> {
    let keys = arguments.key;
    let is_repeated = |(index, key): &(usize, &Address)| keys[..*index].contains(key);
    if let Some((_, key)) = keys.iter().enumerate().find(is_repeated) {
        bail!("--key has {key} twice");
    }
    let threshold = (arguments.threshold.or((keys.len() == 1).then_some(1)))
        .with_context(|| format!("--key has {} keys; add --threshold", keys.len()))?;
    let action = Action::SetKeys(KeySet::new(threshold, keys));
    arguments.send.keeps_grants = arguments.keep_grants;
    arguments.send.send_action(action, None)
}
